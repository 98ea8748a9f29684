//! What a step model needs from the world. Its actors are not in the history.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use seqmail_core::checkpoint::{Backlog, BacklogCounter, decode_records};
use seqmail_core::client::{SnapshotKind, SnapshotStep};
use seqmail_core::format::client::{Administration, ReadKind, SnapshotContent};
use seqmail_core::id::{ActorId, GroupId};
use seqmail_core::placement::{LimitOwner, RunLimits, StepCounts};
use seqmail_core::status::{ActorFault, NodeStatus};
use seqmail_core::turn::Group;

use super::{WAIT_TIMEOUT, World};
use crate::checker::{Violation, ensure};
use crate::random::millis;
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

    /// Runs until the administrator's table has `limits`.
    pub fn set_run_limits(&mut self, limits: RunLimits) -> Result<(), Violation> {
        self.set_owned_limits(LimitOwner::Launch, limits)
    }

    pub(crate) fn set_owned_limits(
        &mut self,
        owner: LimitOwner,
        limits: RunLimits,
    ) -> Result<(), Violation> {
        let deadline = self.get_time() + WAIT_TIMEOUT;
        // An earlier request may take the version first.
        loop {
            self.apply_administration(self.build_limit_request(owner, limits.clone()))?;
            if self.get_table().limits.get_limits(owner) == limits {
                return Ok(());
            }
            ensure!(self.get_time() < deadline, Liveness, "the limits have not been set");
            self.run_for(millis(5))?;
        }
    }

    /// Like `set_owned_limits`, without waiting.
    pub(crate) fn request_limits(&mut self, owner: LimitOwner, limits: RunLimits) {
        let request = self.build_limit_request(owner, limits);
        self.administrator.start_operation(&mut self.environment, |core| core.administer(request));
    }

    fn build_limit_request(&self, owner: LimitOwner, limits: RunLimits) -> Administration {
        Administration::SetRunLimits(self.get_table().limits.with_limits(owner, &limits))
    }

    /// Runs until the administrator has read a cut.
    pub fn measure_backlog(&mut self) -> Result<Backlog, Violation> {
        self.measure_lag(None)
    }

    pub(crate) fn measure_lag(
        &mut self,
        limits: Option<&StepCounts>,
    ) -> Result<Backlog, Violation> {
        let (application, deadline) =
            (self.environment.application.clone(), self.get_time() + WAIT_TIMEOUT);
        let kind = SnapshotKind::Live(SnapshotContent::Counters);
        let operation = self
            .administrator
            .start_operation(&mut self.environment, |core| core.start_snapshot(kind));
        let mut counter = BacklogCounter::new(&application);
        loop {
            match self.administrator.poll_snapshot(operation, &mut self.environment) {
                Some(SnapshotStep::Started { .. }) => counter = BacklogCounter::new(&application),
                Some(SnapshotStep::Records(records)) => decode_records(&records)
                    .for_each(|record| counter.add_record(&record.expect("a node has encoded it"))),
                Some(_) => break,
                None => {
                    ensure!(self.get_time() < deadline, Liveness, "no cut has completed");
                    self.run_for(millis(5))?;
                }
            }
        }
        self.administrator.cancel_operation(operation);
        Ok(counter.with_step_limits(limits).finish())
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
