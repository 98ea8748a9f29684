//! The record of how a program encodes its states, messages, votes and outputs.
//!
//! Stored bytes do not name their type. `journal/design/type-formats.md` has the design.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::Schema;
use crate::id::{ActorId, GroupId};

/// The stored values that share one format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FormatKey {
    State(GroupId),
    /// With the recipient's group.
    Message(GroupId),
    /// Also the values and results of a reduction.
    Vote {
        voter_group: GroupId,
        group: GroupId,
    },
    /// With the client.
    Output(ActorId),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TypeFormats(BTreeMap<FormatKey, Schema>);

/// A program would misread or reject values that another has encoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("another format for {key}: {difference}")]
pub struct FormatChange {
    pub key: FormatKey,
    pub difference: String,
}

impl TypeFormats {
    pub fn set_schema(&mut self, key: FormatKey, schema: Schema) {
        self.0.insert(key, schema);
    }

    /// Adds the keys that only `other` has, such as those of a removed type.
    pub fn add_missing_keys(&mut self, other: &Self) {
        for (key, schema) in &other.0 {
            self.0.entry(*key).or_insert_with(|| schema.clone());
        }
    }

    /// Like `add_missing_keys`, and also takes each schema of `other` whose values `self` cannot read.
    pub(crate) fn add_newer_schemas(&mut self, other: &Self) {
        let changes = other.iter_changes(self).map(|change| change.key).collect::<Vec<_>>();
        self.0.retain(|key, _| !changes.contains(key));
        self.add_missing_keys(other);
    }

    /// Returns the formats whose keys `other` lacks.
    pub fn select_missing_keys(&self, other: &Self) -> Self {
        let mut formats = self.clone();
        formats.0.retain(|key, _| !other.0.contains_key(key));
        formats
    }

    /// Iterates over the formats of `self` that `next` cannot read. A missing key is trusted.
    pub fn iter_changes<'a>(&'a self, next: &'a Self) -> impl Iterator<Item = FormatChange> {
        self.0.iter().filter_map(|(&key, schema)| {
            let next_schema = next.0.get(&key).filter(|next_schema| *next_schema != schema)?;
            Some(FormatChange { key, difference: schema.find_difference(next_schema)? })
        })
    }

    /// Returns a format that neither reads from the other. Either may be the upgraded one.
    pub fn find_conflict(&self, peer: &Self) -> Option<FormatChange> {
        (self.iter_changes(peer))
            .find(|change| peer.0[&change.key].find_difference(&self.0[&change.key]).is_some())
    }
}

impl FormatKey {
    /// Says how a program can change, and still read the stored values.
    pub fn get_remedy(self) -> &'static str {
        match self {
            Self::State(_) => {
                "Keep the stored type, or implement State by hand with a load that reads both \
                 encodings. Variants can be appended, integers of 16 bits or more widened, and \
                 names changed with #[serde(alias)]"
            }
            Self::Message(_) => {
                "Keep the stored format and convert in the handler, or restore with this program \
                 from a checkpoint at which those messages are handled"
            }
            Self::Vote { .. } => {
                "Keep the stored format and convert in the handler, or restore with this program \
                 from a checkpoint at which only empty votes are queued"
            }
            Self::Output(_) => "Keep the stored type, and emit the new one to another client name",
        }
    }
}

impl fmt::Display for FormatKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::State(group) => write!(formatter, "the states of group {group}"),
            Self::Message(group) => write!(formatter, "the messages to group {group}"),
            Self::Vote { voter_group, group } => {
                write!(formatter, "the votes of group {voter_group} for group {group}")
            }
            Self::Output(client) => write!(formatter, "the outputs to client {client}"),
        }
    }
}
