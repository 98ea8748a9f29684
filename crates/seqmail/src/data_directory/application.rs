//! Which programs may run on a data directory.

use std::collections::BTreeMap;
use std::path::Path;

use seqmail_core::id::GroupId;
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
}

impl ApplicationRecord {
    pub fn new(app: &App) -> Self {
        let groups = app.build_application().groups.into_iter();
        let placements = groups.map(|(id, group)| (id, group.placement == Placement::Graph));
        Self { name: app.name.clone(), is_graph_placed: placements.collect() }
    }

    /// Returns the record that covers this one and `next`, if `next` may use this one's data.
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
        Ok(next)
    }
}
