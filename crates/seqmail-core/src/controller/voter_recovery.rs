//! How a controller member continues without a lost voter, and what it does about other generations.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::generation::{draw_generation, start_generation};
use super::{Controller, recover_consensus};
use crate::config::NodeConfig;
use crate::consensus::Consensus;
use crate::format::handshake::NodeHello;
use crate::gossip::TableCopy;
use crate::id::NodeId;
use crate::link::Links;
use crate::placement::{Stored, Table, TableDelta, get_generation};
use crate::time::Instant;

const GENERATION_PROBE_INTERVAL: Duration = Duration::from_secs(1);

impl Controller {
    /// Omits the lost voters while the member waits only for other addresses, or for the end of a conflict.
    pub fn list_awaited_voters(&self, tables: &TableCopy) -> Vec<NodeId> {
        let mut voters = self.list_missing_voters();
        if !self.list_awaited_addresses().is_empty() || tables.has_conflict() {
            voters.retain(|voter| !self.lost_nodes.is_settled(*voter));
        }
        voters
    }

    pub fn list_awaited_addresses(&self) -> Vec<String> {
        let addresses = self.lost_nodes.survey.get_silent_addresses();
        let is_waiting = !self.list_missing_voters().is_empty()
            || (self.is_current_member()
                && self.lost_nodes.is_survey_overdue
                && self.consensus.as_ref().is_some_and(Consensus::needs_survey));
        if is_waiting { addresses.to_vec() } else { Vec::new() }
    }

    pub fn list_declared_addresses(&self) -> Vec<String> {
        let addresses = self.lost_nodes.survey.get_declared_addresses().iter().cloned();
        if self.list_awaited_addresses().is_empty() { Vec::new() } else { addresses.collect() }
    }

    /// A dial of a replaced disk opens no link, so only its answer shows the new disk and its version.
    pub fn handle_dial_answer(&mut self, tables: &TableCopy, address: String, hello: &NodeHello) {
        if let Some(table) = tables.table.as_ref().filter(|_| self.consensus.is_some()) {
            self.observe_version(hello.table_version, tables);
            self.lost_nodes.declare_replaced(table, hello);
            self.lost_nodes.survey.record_answer(address, hello.node_id);
        }
    }

    pub fn handle_other_creation(&mut self, tables: &TableCopy, address: &str) {
        if let Some(table) = &tables.table {
            self.lost_nodes.revoke_replacement(table, address);
        }
    }

    pub fn handle_seed_addresses(
        &mut self,
        tables: &TableCopy,
        hello: &NodeHello,
        addresses: &[String],
    ) {
        if let Some(table) = tables.table.as_ref().filter(|_| self.consensus.is_some()) {
            self.lost_nodes.record_seed_addresses(table, hello, addresses);
        }
    }

    /// Keeps the member from campaigning behind `version`, unless the node rejects that table.
    pub fn observe_version(&mut self, version: u64, tables: &TableCopy) {
        let Some(consensus) = &mut self.consensus else { return };
        let is_later = |version| get_generation(version) > tables.get_generation();
        if !is_later(version) {
            consensus.observe_version(version);
        }
        let versions = [self.unresolved_version, version].into_iter();
        let unresolved = versions.filter(|&it| is_later(it) && !tables.conflicts.is_rejected(it));
        self.unresolved_version = unresolved.max().unwrap_or(0);
        consensus.set_required_version(self.unresolved_version);
    }

    pub(super) fn update_lost_voters(
        &mut self,
        now: Instant,
        tables: &TableCopy,
        config: &NodeConfig,
        links: &mut Links,
    ) {
        if self.consensus.is_none() {
            return;
        }
        links.iter_links().for_each(|(_, link)| self.observe_version(link.table_version, tables));
        let is_awaiting_voters = !self.list_missing_voters().is_empty();
        let is_member = self.is_current_member();
        let Some(consensus) = &mut self.consensus else { return };
        consensus.handle_time(now);
        let lost_voters = match is_member {
            true => {
                self.lost_nodes.update(now, tables, consensus, is_awaiting_voters, config, links)
            }
            false => Vec::new(),
        };
        // Relying on a loss starts a generation, and the operator must be able to name this one.
        let is_undecided =
            tables.has_conflict() && tables.conflicts.get_discarded_generation().is_none();
        consensus.set_lost_members(if is_undecided { &[] } else { &lost_voters });
    }

    /// Probes the listed addresses without a member that is up, one at a time. If this generation
    /// relies on a wrong declaration, another history may run there, whose nodes dial none of this one.
    pub(super) fn probe_other_generations(
        &mut self,
        now: Instant,
        tables: &TableCopy,
        config: &NodeConfig,
        links: &mut Links,
    ) {
        if !self.is_listed || tables.get_generation() == 0 || now < self.next_probe_at {
            return;
        }
        self.next_probe_at = now + GENERATION_PROBE_INTERVAL;
        let mut addresses: BTreeSet<_> = config.seed_addresses.iter().collect();
        let members = tables.table.iter().flat_map(|table| table.members.values());
        for member in members.filter(|member| member.is_up) {
            addresses.remove(&member.address);
        }
        self.probe_count += 1;
        if let Some(address) = addresses.iter().nth(self.probe_count % addresses.len().max(1)) {
            links.probe_generation(now, address);
        }
    }

    /// Makes the member blank if its log does not lead to the generation of `table`. That log may
    /// conflict with the generation's, and a quorum has committed the generation without it.
    pub(super) fn discard_superseded_log(
        &mut self,
        now: Instant,
        table: &Table,
        config: &NodeConfig,
    ) {
        let Some(consensus) = &self.consensus else { return };
        let generation = table.get_generation();
        let starts_generation = |delta: TableDelta| {
            let version = delta.recovery.map_or(0, |recovery| recovery.fork_version);
            delta.is_new_generation && get_generation(version) == generation
        };
        if consensus.get_state().is_some_and(|state| state.get_generation() < generation)
            && !(consensus.iter_unapplied_commands())
                .any(|command| TableDelta::decode_stored(&command).is_ok_and(starts_generation))
        {
            let mut blank =
                recover_consensus(now, &[], table.version, config).expect("no entry is malformed");
            blank.inherit_vote(consensus);
            blank.request_checkpoint();
            (self.consensus, self.unsynced) = (Some(blank), VecDeque::new());
        }
    }

    /// Starts a generation after a commit that has relied on a lost voter, above a superseded one, or
    /// to give a number to each side of a conflict.
    pub(super) fn propose_generation(&mut self, config: &NodeConfig, tables: &TableCopy) {
        let Some(consensus) = self.consensus.as_mut().filter(|member| member.can_propose()) else {
            return;
        };
        let mut lost_voters = consensus.take_overruled_voters();
        let Some(table) = consensus.get_state() else { return };
        // A generation that an earlier run has started may have versions that this disk lacks.
        if self.proposed_generation == Some(table.get_generation()) {
            lost_voters.retain(|node_id| !table.is_lost(*node_id));
        }
        // The conflicts are about the node's table, which may have rejected the log's.
        let is_current = table.get_generation() == tables.get_generation();
        let superseded = tables.conflicts.list_superseded_generations(table);
        let superseded = superseded.last().filter(|_| is_current);
        let is_contested = self.contested_generation == Some(table.get_generation());
        if lost_voters.is_empty() && superseded.is_none() && !is_contested {
            return;
        }
        let previous = table.get_generation().max(superseded.copied().unwrap_or(0));
        let generation = draw_generation(previous, config.incarnation.0);
        let mut next = start_generation(table, generation, lost_voters);
        if let Some(discarded) = tables.conflicts.get_discarded_generation().filter(|_| is_current)
        {
            next.discard_generation(discarded);
        }
        let delta = table.compute_delta(&next).expect("a generation changes the table");
        self.proposed_generation = Some(generation);
        consensus.propose(delta.encode_stored());
    }

    /// A member that has missed its removal polls former voters, for which nothing waits.
    fn is_current_member(&self) -> bool {
        self.consensus.as_ref().is_some_and(|member| self.is_listed || member.has_current_log())
    }

    fn list_missing_voters(&self) -> Vec<NodeId> {
        let member = self.consensus.as_ref().filter(|_| self.is_current_member());
        member.map_or_else(Vec::new, Consensus::list_awaited_members)
    }
}
