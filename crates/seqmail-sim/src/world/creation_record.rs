//! The creation id that is recorded beside the cluster file, and which processes can read it.

use seqmail_core::id::CreationId;

use super::World;
use crate::checker::{Violation, ensure};
use crate::network::HostState;

#[derive(Default)]
pub(crate) struct CreationRecord {
    creation_id: Option<CreationId>,
    /// Otherwise half of the processes start with a copy of the cluster file that lacks it.
    is_distributed: bool,
}

impl CreationRecord {
    /// `instance` is the random number of the process that starts.
    pub fn read_id(&self, instance: u64) -> Option<CreationId> {
        self.creation_id.filter(|_| self.is_distributed || instance >> 63 == 0)
    }

    pub fn save_id(&mut self, creation_id: CreationId) -> Result<(), Violation> {
        let recorded = *self.creation_id.get_or_insert(creation_id);
        ensure!(
            recorded == creation_id,
            Placement,
            "a node of {recorded} has joined {creation_id}"
        );
        Ok(())
    }
}

impl World {
    /// Gives the record to every process that starts from now on, and restarts the named clients.
    /// Without it, a process that meets two creations stops.
    pub fn distribute_creation_record(&mut self) -> Result<(), Violation> {
        self.environment.creation_record.is_distributed = true;
        for client in &mut self.clients {
            client.set_state(HostState::Stopped, &mut self.environment);
        }
        self.apply_faults()
    }
}
