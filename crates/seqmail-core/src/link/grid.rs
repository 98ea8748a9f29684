//! Arranges the members in a square, in which any two nodes are a row and a column apart.

use crate::id::NodeId;
use crate::placement::Table;

#[derive(Default)]
pub(super) struct Grid {
    /// Sorted. Members that are down keep their cell, so a failure moves no other node.
    members: Vec<NodeId>,
    is_up: Vec<bool>,
    controllers: Vec<NodeId>,
    width: usize,
}

impl Grid {
    pub fn new(table: &Table) -> Self {
        Self {
            members: table.members.keys().copied().collect(),
            is_up: table.members.values().map(|member| member.is_up).collect(),
            controllers: table.controllers.clone(),
            width: (table.members.len() as f64).sqrt().ceil() as usize,
        }
    }

    /// Returns the most socket writes that `link_count` frames cause: one row, and one column.
    pub fn count_writes(&self, link_count: usize) -> usize {
        if self.members.is_empty() { link_count } else { link_count.min(2 * self.width) }
    }

    /// Returns the node in the source's row and the destination's column, or failing that the other
    /// way around. `None` means a direct link, which reports to the controller always take.
    pub fn choose_relay(&self, source: NodeId, destination: NodeId) -> Option<NodeId> {
        let find_cell = |node_id| {
            let index = self.members.binary_search(&node_id).ok()?;
            (!self.controllers.contains(&node_id)).then(|| (index / self.width, index % self.width))
        };
        let ((row, column), (other_row, other_column)) =
            (find_cell(source)?, find_cell(destination)?);
        if row == other_row || column == other_column {
            return None;
        }
        let corners = [row * self.width + other_column, other_row * self.width + column];
        corners
            .into_iter()
            .find(|index| self.is_up.get(*index) == Some(&true))
            .map(|index| self.members[index])
    }
}
