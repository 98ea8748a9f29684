//! The liveness check: once faults end, the cluster repairs itself, drains, and goes quiet.

use std::collections::BTreeSet;
use std::time::Duration;

use seqmail_core::id::NodeId;
use seqmail_core::placement::{CopyCount, ShardHealth};

use super::{WAIT_TIMEOUT, World};
use crate::checker::tables::{describe_assignment, describe_node, describe_nodes};
use crate::checker::{Violation, ensure, violation};
use crate::client_process::ClientProcess;
use crate::config::WorldConfig;
use crate::random::millis;

/// The conditions below read every node's status, so they are not tested after each event.
const SAMPLE_INTERVAL: Duration = millis(100);
/// An idle node polls for its timeouts and for heartbeats: a few for each of at most 20 peers.
const MAX_IDLE_POLLS_PER_SECOND: f64 = 1500.0;

impl World {
    /// Ends all faults and the load, and checks the promises that hold only at the end of a run.
    pub fn check_convergence(&mut self) -> Result<(), Violation> {
        self.set_load(false);
        self.lift_all()?;
        self.place_graph();
        self.wait_for_streams(|world| {
            world.find_missing_redundancy().or_else(|| world.find_backlog())
        })?;
        self.probe_pairs();
        self.wait_until_none(Self::find_backlog)?;
        self.read_until(Self::check_drained)?;
        let actors = self.environment.workload.lock().actors.clone();
        self.administrator.read_pair_counts(actors, &mut self.environment);
        self.wait_until_none(|world| world.administrator.find_pending_work())?;
        for client in &self.clients {
            client.check_accepted_count(&self.environment.workload.lock())?;
        }
        self.wait_until_quiet()
    }

    /// Runs until every node has joined and every shard has all the copies that it can have.
    pub fn wait_until_redundant(&mut self) -> Result<(), Violation> {
        self.wait_until_none(Self::find_missing_redundancy)
    }

    /// Returns a node, replica or controller member that is not repaired yet, if there is one.
    pub fn find_missing_redundancy(&self) -> Option<String> {
        self.find_missing_redundancy_without(&BTreeSet::new())
    }

    /// The same for a cluster that continues while `absent_machines` are off.
    pub fn find_missing_redundancy_without(
        &self,
        absent_machines: &BTreeSet<usize>,
    ) -> Option<String> {
        let table = self.get_table();
        for index in self.iter_surviving_nodes() {
            if absent_machines.contains(&self.get_machine(index)) {
                if table.is_up(self.get_node_id(index)) {
                    return Some(format!("absent node {index} is up"));
                }
                continue;
            }
            let status = self.get_status(index);
            let is_current = |(is_joined, version)| is_joined && version == table.version;
            let progress = status.map(|status| (status.is_joined, status.table_version));
            if !progress.is_some_and(is_current) || !table.is_up(self.get_node_id(index)) {
                return Some(format!(
                    "node {index} has not joined table {}: {progress:?}",
                    table.version
                ));
            }
        }
        let eligible_machines: BTreeSet<_> = (table.members.values())
            .filter(|member| member.is_up && !member.is_draining)
            .map(|member| &member.machine)
            .collect();
        for (shard, assignment) in table.iter_assignments() {
            if assignment.get_health() != ShardHealth::Redundant
                || assignment.iter_replicas().any(|node_id| self.find_node(node_id).is_none())
                || (assignment.standby.is_none()
                    && eligible_machines.len() > table.copy_count.into())
                || assignment.witnesses.iter_all().any(|node_id| self.find_node(node_id).is_none())
            {
                return Some(format!(
                    "shard {shard} is not redundant: {}",
                    describe_assignment(assignment)
                ));
            }
        }
        if self.get_settled_voters().is_none() {
            let expected = describe_nodes(&table.controllers);
            return Some(format!("no controller leader has the voters {expected}"));
        }
        let mut members = table.members.iter();
        // With three copies, a member that is down stays until another machine can replace it.
        let has_replacement = table.copy_count == CopyCount::Two
            || eligible_machines.len() >= table.copy_count.get_min_machine_count();
        let lost = members.find(|(id, member)| {
            let must_leave = table.controllers.contains(id) && (has_replacement || member.is_lost);
            self.find_node(**id).is_none() && (member.is_up || must_leave)
        });
        lost.map(|(node_id, _)| {
            format!("lost disk {} is up or is a controller member", describe_node(*node_id))
        })
        .or_else(|| table.compute_failure_tolerance().describe_missing_separation())
    }

    /// Returns the Raft voters once they all agree, and include every controller of the table whose
    /// disk exists. A lost disk is never promoted, so the voter that it was to replace stays.
    pub(crate) fn get_settled_voters(&self) -> Option<Vec<NodeId>> {
        let voters = self.get_status(self.find_leader()?)?.controller_voters;
        let controllers = &self.get_table().controllers;
        let mut members = voters.iter().filter_map(|node_id| self.find_node(*node_id));
        let is_known = members.all(|index| {
            self.get_status(index).is_some_and(|status| status.controller_voters == voters)
        });
        let has_voter =
            |node_id: &NodeId| voters.contains(node_id) || self.find_node(*node_id).is_none();
        (is_known && voters.len() <= controllers.len() && controllers.iter().all(has_voter))
            .then_some(voters)
    }

    /// Stops the load, and runs until everything accepted is handled although the faults go on.
    pub fn wait_until_delivered(&mut self) -> Result<(), Violation> {
        self.set_load(false);
        self.place_graph();
        self.wait_for_streams(Self::find_client_work)?;
        self.read_until(|world| world.environment.workload.lock().history.check_all_handled())
    }

    /// Runs until `find_obstacle` returns `None`. On timeout, its last result is the violation.
    pub(crate) fn wait_until_none(
        &mut self,
        find_obstacle: impl Fn(&Self) -> Option<String>,
    ) -> Result<(), Violation> {
        self.wait_with_extension(find_obstacle, |_| Duration::ZERO)
    }

    /// Like `wait_until_none`, for an obstacle that includes the clients' streams.
    ///
    /// A tiny client backlog admits about one message for each acknowledgement, so a stream takes
    /// time in proportion to its length. Each consumed message therefore extends the timeout, but
    /// only while every shard is active.
    fn wait_for_streams(
        &mut self,
        find_obstacle: impl Fn(&Self) -> Option<String>,
    ) -> Result<(), Violation> {
        let count_consumed =
            |world: &Self| world.clients.iter().map(|client| client.consumed_count).sum::<u64>();
        let initial_count = count_consumed(self);
        let WorldConfig { network, process, .. } = self.get_config();
        let acknowledgement_time = 2 * network.max_delay + process.max_sync_time;
        self.wait_with_extension(find_obstacle, |world| {
            let is_active = world.get_table().assignments.iter().all(|it| it.is_active());
            let count = if is_active { count_consumed(world) - initial_count } else { 0 };
            (acknowledgement_time * count as u32).min(WAIT_TIMEOUT)
        })
    }

    fn wait_with_extension(
        &mut self,
        find_obstacle: impl Fn(&Self) -> Option<String>,
        get_extension: impl Fn(&Self) -> Duration,
    ) -> Result<(), Violation> {
        let start = self.get_time();
        while let Some(obstacle) = find_obstacle(self) {
            let timeout = WAIT_TIMEOUT + get_extension(self);
            ensure!(self.get_time() - start < timeout, Liveness, "after {timeout:?}, {obstacle}");
            self.run_for(SAMPLE_INTERVAL)?;
        }
        Ok(())
    }

    /// Reads every actor, which confirms all committed turns, until `check` passes.
    pub(super) fn read_until(
        &mut self,
        check: impl Fn(&Self) -> Result<(), Violation>,
    ) -> Result<(), Violation> {
        let end = self.get_time() + WAIT_TIMEOUT;
        loop {
            let turn_count = self.get_totals().turn_count;
            let actors = self.environment.workload.lock().actors.clone();
            self.administrator.read_states(actors, &mut self.environment);
            self.wait_until_none(|world| world.administrator.find_pending_work())?;
            let has_new_turns = turn_count != self.get_totals().turn_count;
            let result = if has_new_turns {
                Err(violation!(Liveness, "turns still run"))
            } else {
                check(self)
            };
            if result.is_ok() || self.get_time() >= end {
                return result;
            }
            self.run_for(5 * SAMPLE_INTERVAL)?;
        }
    }

    fn check_drained(&self) -> Result<(), Violation> {
        let obstacle = self.find_missing_redundancy().or_else(|| self.find_backlog());
        obstacle.map_or(Ok(()), |obstacle| Err(violation!(Liveness, "{obstacle}")))?;
        let count = self.administrator.timer_actor_count;
        ensure!(count == 0, Timer, "{count} actors have a timer that never fired");
        let workload = self.environment.workload.lock();
        workload.history.check_all_handled().and_then(|()| workload.check_steps_finished())
    }

    fn find_client_work(&self) -> Option<String> {
        self.clients.iter().chain([&self.administrator]).find_map(ClientProcess::find_pending_work)
    }

    fn find_backlog(&self) -> Option<String> {
        let statuses = (0..self.nodes.len()).filter_map(|index| self.get_status(index));
        let shards: Vec<_> = statuses.flat_map(|status| status.shards).collect();
        if shards.len() != self.get_table().assignments.len() {
            return Some(format!("{} primaries are running", shards.len()));
        }
        if !self.commands.is_empty() {
            return Some(format!("{} commands are not accepted", self.commands.len()));
        }
        let busy = shards.iter().find(|shard| {
            shard.mailbox_count
                + shard.outbox_bytes
                + shard.parked_bytes
                + shard.uncommitted_records
                > 0
        });
        let work = self.find_client_work().or_else(|| self.find_checkpoint_work());
        work.or(busy.map(|shard| format!("a shard is not drained: {shard:?}")))
    }

    /// Waits for a period, longer than any timeout, without a table change or a disk write.
    fn wait_until_quiet(&mut self) -> Result<(), Violation> {
        let timeouts = &self.environment.config.timeouts;
        let period = timeouts.rebalance_delay.max(timeouts.standby_interval) + timeouts.failure;
        let end = self.get_time() + WAIT_TIMEOUT;
        let get_activity = |world: &Self| {
            let write_count: u64 = world.nodes.iter().map(|node| node.disk.write_count).sum();
            (world.get_table().version, write_count)
        };
        loop {
            let activity = get_activity(self);
            self.nodes.iter_mut().for_each(|node| node.poll_count = 0);
            if !self.run_for_at_most(period, |world| get_activity(world) != activity)? {
                break;
            }
            let is_in_time = self.get_time() < end;
            ensure!(is_in_time, Liveness, "(table version, write count) still rises: {activity:?}");
        }
        self.check_drained()?;
        self.environment.tables.check_standbys(self.get_table())?;
        for node in &self.nodes {
            let rate = node.poll_count as f64 / period.as_secs_f64();
            let is_idle = rate < MAX_IDLE_POLLS_PER_SECOND;
            ensure!(is_idle, Liveness, "idle node {} polls {rate:.0} times a second", node.index);
            if let Some(status) = self.get_status(node.index) {
                self.get_bounds().check_idle_journal(&status)?;
            }
        }
        Ok(())
    }
}
