//! Which programs may run on a data directory.

use std::collections::BTreeMap;
use std::path::Path;

use seqmail_core::id::GroupId;
use seqmail_core::node::Node as Core;
use seqmail_core::turn::{TypeFormats, VoterGroupMismatch, VoterGroups};
use serde::{Deserialize, Serialize};

use super::DataDirectoryError;
use crate::{App, Placement};

/// What every version of an application must keep. The version itself is free to change.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ApplicationRecord {
    name: String,
    /// Whether each group that any version has registered is placed by a graph. A graph for a
    /// group that was hashed would move its actors' addresses away from their states.
    pub is_graph_placed: BTreeMap<GroupId, bool>,
    /// For the same groups. They decide which of the stored messages are votes.
    pub voter_groups: VoterGroups,
    /// In a directory of an earlier release, the table version at this release's first start. Until
    /// every shard has run since then, the other nodes may still refuse `voter_groups`.
    upgrade_version: Option<u64>,
    /// Each is that of the last version that had it, which reads those of the earlier ones.
    pub formats: TypeFormats,
}

#[derive(Deserialize)]
pub(super) struct ApplicationRecordVersion4 {
    name: String,
    is_graph_placed: BTreeMap<GroupId, bool>,
    voter_groups: VoterGroups,
    upgrade_version: Option<u64>,
}

/// Also the layout of versions 1 and 2.
#[derive(Deserialize)]
pub(super) struct ApplicationRecordVersion3 {
    name: String,
    is_graph_placed: BTreeMap<GroupId, bool>,
}

impl ApplicationRecord {
    pub fn new(app: &App) -> Self {
        let application = app.build_application();
        let groups = application.groups.iter();
        let placements = groups.map(|(id, group)| (*id, group.placement == Placement::Graph));
        Self {
            name: app.name.clone(),
            is_graph_placed: placements.collect(),
            voter_groups: application.list_voter_groups(),
            upgrade_version: None,
            formats: app.formats.clone(),
        }
    }

    /// Returns the record that covers this one and `next`, if `next` may use this one's data.
    /// `merge_voter_groups` must follow.
    pub fn merge(&self, mut next: Self, path: &Path) -> Result<Self, DataDirectoryError> {
        if self.name != next.name {
            let (path, found, expected) = (path.into(), self.name.clone(), next.name);
            return Err(DataDirectoryError::OtherApplication { path, found, expected });
        }
        for (&group, &was_graph) in &self.is_graph_placed {
            if *next.is_graph_placed.entry(group).or_insert(was_graph) != was_graph {
                let found = if was_graph { Placement::Graph } else { Placement::Hash };
                return Err(DataDirectoryError::OtherPlacement { path: path.into(), group, found });
            }
        }
        if let Some(change) = self.formats.iter_changes(&next.formats).next() {
            return Err(DataDirectoryError::OtherFormat { path: path.into(), change });
        }
        next.formats.add_missing_keys(&self.formats);
        Ok(next)
    }

    /// Like `merge`, for the voter groups. `core` has recovered the directory's journal.
    pub fn merge_voter_groups(
        &self,
        mut next: Self,
        core: &Core,
        path: &Path,
    ) -> Result<Self, DataDirectoryError> {
        let table = core.get_table();
        next.upgrade_version = self.upgrade_version.zip(table).and_then(|(version, table)| {
            let version = version.min(table.version);
            (!table.has_every_shard_restarted(version)).then_some(version)
        });
        // The table has precedence: a node has run no turn with groups that differ from it.
        let mut recorded = table.map(|table| table.voter_groups.clone()).unwrap_or_default();
        recorded.add_missing_types(&match next.upgrade_version {
            Some(_) => core.derive_stored_voter_groups(),
            None => self.voter_groups.clone(),
        });
        if let Err(mismatch) = recorded.check_agreement(&next.voter_groups) {
            let VoterGroupMismatch { group, expected: found, found: expected } = mismatch;
            let path = path.into();
            return Err(DataDirectoryError::OtherVoterGroups { path, group, found, expected });
        }
        next.voter_groups.add_missing_types(&recorded);
        Ok(next)
    }
}

impl From<ApplicationRecordVersion3> for ApplicationRecord {
    fn from(
        ApplicationRecordVersion3 { name, is_graph_placed }: ApplicationRecordVersion3,
    ) -> Self {
        let (voter_groups, upgrade_version) = (VoterGroups::default(), Some(u64::MAX));
        ApplicationRecordVersion4 { name, is_graph_placed, voter_groups, upgrade_version }.into()
    }
}

impl From<ApplicationRecordVersion4> for ApplicationRecord {
    fn from(record: ApplicationRecordVersion4) -> Self {
        let ApplicationRecordVersion4 { name, is_graph_placed, voter_groups, upgrade_version } =
            record;
        Self {
            name,
            is_graph_placed,
            voter_groups,
            upgrade_version,
            formats: TypeFormats::default(),
        }
    }
}
