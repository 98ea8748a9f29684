//! The checks for two histories that each have commits that the other lacks.

use std::collections::BTreeSet;
use std::time::Duration;

use seqmail_core::format::client::Administration;
use seqmail_core::id::NodeId;
use seqmail_core::placement::DISCARD_REQUEST_LIFETIME;
use seqmail_core::status::count_missing_shards;

use super::{Fault, World};
use crate::checker::{Violation, ensure};

/// Far longer than any election or takeover.
const OBSERVATION_TIME: Duration = Duration::from_secs(5);

impl World {
    /// Returns the generation of a running node's table.
    pub fn get_generation(&self, node_index: usize) -> u64 {
        self.get_status(node_index).expect("the node runs").get_generation()
    }

    /// Runs until every running node reports a conflict. No restart may then end it, also if each
    /// generation starts alone, or make a node change its generation or set its journal aside.
    pub fn check_conflict(&mut self) -> Result<(), Violation> {
        self.wait_until_none(Self::find_node_without_conflict)?;
        self.run_for(OBSERVATION_TIME)?;
        let disks = self.list_running_disks();
        let generations: BTreeSet<_> = disks.iter().map(|(.., generation)| *generation).collect();
        for started in generations.into_iter().map(Some).chain([None]) {
            let running = self.list_running_disks();
            self.inject_all(running.iter().map(|(node, ..)| Fault::Kill(*node)))?;
            for (node, ..) in disks.iter().filter(|disk| started.is_none_or(|it| it == disk.2)) {
                self.lift(&Fault::Kill(*node))?;
            }
            self.run_for(OBSERVATION_TIME)?;
            let finding = self.find_node_without_conflict();
            ensure!(
                finding.is_none(),
                Recovery,
                "after a restart, {}",
                finding.unwrap_or_default()
            );
        }
        let later_disks = self.list_running_disks();
        ensure!(later_disks == disks, Recovery, "a conflict changed {disks:?} to {later_disks:?}");
        Ok(())
    }

    /// Returns the number of shards of which no running node of `generation` has a complete copy.
    pub fn count_missing_shards(&self, generation: u64) -> usize {
        let statuses: Vec<_> =
            self.iter_surviving_nodes().filter_map(|node| self.get_status(node)).collect();
        count_missing_shards(statuses.iter(), generation, self.get_table().assignments.len())
    }

    /// Runs until another generation has recorded that `generation` is discarded. Fails if the
    /// command would refuse that.
    pub fn discard_generation(&mut self, generation: u64) -> Result<(), Violation> {
        let mut others = self.list_running_disks().into_iter().filter(|disk| disk.2 != generation);
        let is_complete = others.any(|(.., other)| self.count_missing_shards(other) == 0);
        ensure!(is_complete, Recovery, "only generation {generation} has a copy of some shard");
        tracing::info!(us = self.get_time().0, "discards generation {generation}");
        self.connect_administrator();
        self.apply_administration(Administration::DiscardGeneration { generation, clock: None })
    }

    /// Runs the command for `duration`, and then until its last request has expired.
    pub fn request_discard(
        &mut self,
        generation: u64,
        duration: Duration,
    ) -> Result<(), Violation> {
        self.request_discard_during(generation, |world| world.run_for(duration))
    }

    /// Runs the command during `action`, and then until its last request has expired.
    pub fn request_discard_during(
        &mut self,
        generation: u64,
        action: impl FnOnce(&mut Self) -> Result<(), Violation>,
    ) -> Result<(), Violation> {
        self.connect_administrator();
        let request = Administration::DiscardGeneration { generation, clock: None };
        let operation = (self.administrator)
            .start_operation(&mut self.environment, |core| core.administer(request));
        action(self)?;
        self.administrator.cancel_operation(operation);
        self.run_for(2 * DISCARD_REQUEST_LIFETIME)
    }

    /// A discard request is not forwarded, so the command first requests the status of every address
    /// in the current cluster file. The administrator's own list lacks the nodes added since its start.
    fn connect_administrator(&mut self) {
        for address in self.environment.seed_addresses.clone() {
            let operation = self.administrator.start_operation(&mut self.environment, |core| {
                core.request_status(&address, OBSERVATION_TIME)
            });
            self.administrator.cancel_operation(operation);
        }
    }

    pub(super) fn has_conflict(&self) -> bool {
        let mut statuses = self.iter_surviving_nodes().filter_map(|node| self.get_status(node));
        statuses.any(|status| !status.conflicting_generations.is_empty())
    }

    fn find_node_without_conflict(&self) -> Option<String> {
        let node = self.iter_surviving_nodes().find(|node| {
            self.get_status(*node).is_some_and(|status| status.conflicting_generations.is_empty())
        })?;
        Some(format!("node {node} reports no conflict"))
    }

    /// Returns the index, id and generation of each running node.
    fn list_running_disks(&self) -> BTreeSet<(usize, NodeId, u64)> {
        let statuses =
            self.iter_surviving_nodes().filter_map(|node| Some((node, self.get_status(node)?)));
        statuses.map(|(node, status)| (node, status.node_id, status.get_generation())).collect()
    }
}
