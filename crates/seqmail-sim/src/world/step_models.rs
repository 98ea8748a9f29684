//! What a step model needs from the world. Its actors are not in the history.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use seqmail_core::format::client::ReadKind;
use seqmail_core::id::{ActorId, GroupId};
use seqmail_core::status::{ActorFault, NodeStatus};
use seqmail_core::turn::Group;

use super::World;
use crate::checker::{Violation, ensure};
use crate::step_model::{INJECTED_ERROR, is_model_actor};
use crate::workload::SharedWorkload;

impl World {
    pub(crate) fn get_workload(&self) -> SharedWorkload {
        self.environment.workload.clone()
    }

    /// Call before the first node starts.
    pub(crate) fn add_groups(&mut self, groups: BTreeMap<GroupId, Group>) {
        let application = Arc::get_mut(&mut self.environment.application);
        application.expect("no node has started").groups.extend(groups);
    }

    /// Runs until the administrator has read `actors`.
    pub(crate) fn read_values(
        &mut self,
        actors: Vec<ActorId>,
        kind: ReadKind,
    ) -> Result<Vec<Option<Bytes>>, Violation> {
        let operation = self
            .administrator
            .start_operation(&mut self.environment, |core| core.read(actors, kind));
        self.run_until("a read completes", |world| !world.administrator.is_outstanding(operation))?;
        Ok(self.administrator.take_read_values())
    }
}

pub(super) fn check_suspensions(status: &NodeStatus) -> Result<(), Violation> {
    for fault in status.shards.iter().flat_map(|shard| &shard.faults) {
        if let ActorFault::Suspended { actor, error } = fault {
            let is_expected = !is_model_actor(*actor) || error.contains(INJECTED_ERROR);
            ensure!(is_expected, Step, "{actor} is suspended: {error}");
        }
    }
    Ok(())
}
