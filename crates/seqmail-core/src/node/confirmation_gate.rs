//! Keeps a node from confirming sends while its stored table says that its history has none.
//!
//! Of two histories, an idle one gives way. So the table must show a send before its client knows of it.

use crate::placement::Table;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum ConfirmationGate {
    /// The table is idle.
    Closed,
    /// The table that has ended that is not durable yet.
    Syncing,
    #[default]
    Open,
}

impl ConfirmationGate {
    pub fn handle_table(&mut self, table: &Table) {
        if table.is_idle() {
            *self = Self::Closed;
        } else if *self == Self::Closed {
            *self = Self::Syncing;
        }
    }

    pub fn handle_durable_table(&mut self) {
        if *self == Self::Syncing {
            *self = Self::Open;
        }
    }
}
