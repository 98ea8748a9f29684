//! The identity of the code that a node runs.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::id::GroupId;
use crate::types::VoterGroups;

/// The content of a program, independent of its path and of its declared name and version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodeVersion {
    /// A digest of `parts`.
    pub id: String,
    /// The digest of each part, such as a source file, by its name.
    pub parts: BTreeMap<String, String>,
}

/// What a node tells its peers about its code.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeCode {
    pub version: CodeVersion,
    /// The id of the code that this node may run beside, during a rolling upgrade.
    pub replaced_id: Option<String>,
    /// For each group that this code or any earlier one on the node's data directory has registered.
    pub is_graph_placed: BTreeMap<GroupId, bool>,
    /// For the same groups, and for those of the table.
    pub voter_groups: VoterGroups,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the peer runs code {}, which differs in {} from code {}",
    peer.id, local.format_differences(peer), local.id
)]
pub struct CodeMismatch {
    pub local: CodeVersion,
    pub peer: CodeVersion,
}

impl CodeVersion {
    /// Names the parts that differ from those of `other`, or that only one of the two has.
    pub fn format_differences(&self, other: &Self) -> String {
        const MAX_LISTED_COUNT: usize = 8;
        let names: BTreeSet<_> = (self.parts.keys().chain(other.parts.keys()))
            .filter(|name| self.parts.get(*name) != other.parts.get(*name))
            .map(String::as_str)
            .collect();
        let listed = names.iter().copied().take(MAX_LISTED_COUNT).collect::<Vec<_>>().join(", ");
        match names.len().saturating_sub(MAX_LISTED_COUNT) {
            0 => listed,
            omitted_count => format!("{listed} and {omitted_count} more"),
        }
    }
}

impl NodeCode {
    /// Returns a group whose placement an upgrade has changed. An empty data directory takes any
    /// placement, so only its peers can refuse one.
    pub(crate) fn find_changed_placement(&self, peer: &Self) -> Option<GroupId> {
        let is_changed = |group: &GroupId| {
            peer.is_graph_placed.get(group) == Some(&!self.is_graph_placed[group])
        };
        let group = self.is_graph_placed.keys().copied().find(is_changed);
        group.filter(|_| self.version.id != peer.version.id)
    }
}

/// Fails if two nodes must not be in one cluster. The relation is symmetric.
pub(crate) fn check_code(
    local: Option<&NodeCode>,
    peer: Option<&NodeCode>,
) -> Result<(), Box<CodeMismatch>> {
    let Some((local, peer)) = local.zip(peer) else { return Ok(()) };
    let replaces =
        |new: &NodeCode, old: &NodeCode| new.replaced_id.as_ref() == Some(&old.version.id);
    if local.version.id == peer.version.id || replaces(local, peer) || replaces(peer, local) {
        return Ok(());
    }
    Err(Box::new(CodeMismatch { local: local.version.clone(), peer: peer.version.clone() }))
}
