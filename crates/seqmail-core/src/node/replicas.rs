//! Executes the effects of the node's replicas on its journal, links and floors.

use super::Node;
use super::portability::has_matching_actor;
use super::state_conversions::build_actor_filter;
use crate::format::peer::PeerMessage;
use crate::frame::FrameWriter;
use crate::id::{Position, ShardId};
use crate::image::ShardLog;
use crate::replication::{Effect, Replica, Transmit, select_next_delta};
use crate::shard::{PromptSaves, ShardHost};
use crate::storage::{Owner, Storage};

impl Node {
    /// Gives an input to the replica of `shard`, if the node has one, and executes its effects.
    pub(super) fn update_replica<T>(
        &mut self,
        shard: ShardId,
        update: impl FnOnce(&mut Replica) -> T,
    ) -> Option<T> {
        let result = update(&mut self.shards.get_mut(shard)?.replica);
        self.execute_effects(shard);
        Some(result)
    }

    /// Advances the takeover or the commit index, and sends what the links have room for.
    pub(super) fn advance_replica(&mut self, shard: ShardId) {
        let (now, floor) = (self.now, self.evidence.floors.get_floor(shard));
        self.update_replica(shard, |replica| replica.advance(now, floor));
        while let Some(transmit) = self.shards[shard].replica.poll_fragment(
            now,
            |peer| self.links.sender.get_backlog(peer),
            &mut self.repair_limit,
        ) {
            self.send_transmit(shard, transmit);
        }
    }

    /// Call once for each tick.
    pub(super) fn start_next_large_delta(&mut self) {
        let permits = self.shards.iter().map(|local| (local.id, local.replica.get_delta_permit()));
        let now = self.now;
        if let Some(shard) = select_next_delta(now, permits) {
            self.update_replica(shard, |replica| replica.start_large_delta(now));
            self.advance_replica(shard);
        }
    }

    /// Starts the host of a primary whose takeover has ended. An incoming one first measures its clock.
    /// It refuses a state with events, which only the previous replicas are known to reproduce.
    pub(super) fn start_host_if_due(&mut self, shard: ShardId) {
        let (node_id, local) = (self.config.node_id, &mut self.shards[shard]);
        let table = self.tables.table.as_ref().filter(|table| !table.run.is_restoring());
        let primary_epoch = local.replica.get_primary_epoch().filter(|_| local.host.is_none());
        let Some((table, primary_epoch)) = table.zip(primary_epoch) else { return };
        let has_events = build_actor_filter(&self.application, self.state_filter);
        let assignment = local.replica.copy.get_assignment();
        if assignment.has_incoming_primary() {
            if !self.clocks.has_samples(assignment, table) {
                self.clocks.waiting_shards.insert(shard);
                return;
            }
            self.clocks.waiting_shards.remove(&shard);
            self.is_report_due = true;
            if has_matching_actor(&mut local.replica.copy.log, &has_events) {
                return;
            }
        }
        tracing::debug!(%shard, epoch = primary_epoch.0, "started a primary");
        local.check_portability(self.now, &self.config.limits, &has_events);
        let log = &mut local.replica.copy.log;
        self.clocks.correct_own_offset(node_id, shard, table, log);
        log.adopt_timers(node_id, self.wall_time);
        self.clocks.last_update = None;
        let application = self.application.clone();
        let mut host =
            ShardHost::new(shard, primary_epoch, table.version, application, self.now, log);
        host.set_window_budget(self.window_budget);
        host.prompt_saves = self.has_prompt_saves.then(PromptSaves::new).unwrap_or_default();
        for ((_, actor), turn) in self.discarded_turns.iter().filter(|(key, _)| key.0 == shard) {
            host.add_discarded_turn(*actor, turn);
        }
        host.defer_first_steps(self.wall_time, log);
        host.start_resaves(table, log, has_events);
        self.early_lanes.transfer_lanes(&mut host, self.config.limits.get_min_window_bytes(), log);
        local.host = Some(Box::new(host));
    }

    pub(super) fn execute_effects(&mut self, shard: ShardId) {
        while let Some(effect) = self.shards[shard].replica.poll_effect() {
            match effect {
                Effect::Send(transmit) => self.send_transmit(shard, transmit),
                Effect::AppendUpdate { update, priority } => {
                    self.evidence.store_floors(&mut self.storage);
                    let end = update.end;
                    let lsn = self.storage.append_update(shard, update, priority);
                    self.shards[shard].replica.handle_appended(lsn, end);
                }
                Effect::AppendCopyFragment { header, body } => {
                    self.evidence.store_floors(&mut self.storage);
                    let lsn = self.storage.append_received_copy(shard, header, body);
                    if header.is_last {
                        self.shards[shard].replica.handle_appended(lsn, header.end);
                    }
                }
                Effect::DiscardCopyFragments => self.storage.discard_received_copy(shard),
                Effect::RequestWitness { position, replication_time } => {
                    self.witness_requests.add_position(self.now, shard, position, replication_time)
                }
                Effect::Committed(position) => self.record_commit(shard, position),
                Effect::CommitLatency(times) => {
                    self.meter.record_commit(self.now, &times);
                    self.links.sender.pacer.record_commit(times.total);
                }
            }
        }
    }

    /// Copies the oldest live data forward when the journal is too long.
    pub(super) fn truncate_journal(&mut self) {
        if self.storage.poll_estimate_due(self.now) {
            let mut actor_count = 0;
            for local in self.shards.iter() {
                let image = &local.replica.copy.log.image;
                self.storage.limit_live_bytes(local.id, image.estimate_copy_bytes());
                actor_count += image.get_actor_count();
            }
            self.storage.defer_next_estimate(self.now, actor_count);
        }
        if let Some(shard) = self.storage.poll_stalled_copy() {
            tracing::info!(%shard, "discarding a stalled full copy, which blocks the journal's truncation");
            self.update_replica(shard, Replica::discard_stalled_copy);
        }
        let sizes =
            self.shards.iter_active().map(|local| local.replica.copy.log.get_outbox_bytes());
        let outbox_bytes = sizes.chain(self.shards.iter_idle().map(|it| it.outbox_bytes)).sum();
        if let Some(shard) = self.storage.get_upcoming_shard(outbox_bytes) {
            self.copy_shard(shard, Storage::prepare_checkpoint);
        }
        for local in self.shards.iter_active() {
            self.storage.write_checkpoint_if_ready(local.id, &local.replica.copy.log);
        }
        match self.storage.get_overdue_owner() {
            Some(Owner::Shard(shard)) => self.copy_shard(shard, Storage::force_checkpoint),
            Some(Owner::Table) => {
                self.tables.table.iter().for_each(|table| self.storage.append_table(table))
            }
            Some(Owner::Consensus) => self.controller.request_checkpoint(),
            Some(Owner::Evidence) => self.evidence.write_checkpoint(&mut self.storage),
            Some(Owner::Conflicts) => self.tables.conflicts.store_record(&mut self.storage),
            Some(Owner::Crashes) => self.crashes.store_ledger(&mut self.storage),
            None => {}
        }
    }

    /// Calls `copy_log` once every change to the shard is appended to the journal.
    fn copy_shard(&mut self, shard: ShardId, copy_log: fn(&mut Storage, ShardId, &mut ShardLog)) {
        let now = self.now;
        if self.update_replica(shard, |replica| replica.seal_record(now)).is_some() {
            copy_log(&mut self.storage, shard, &mut self.shards[shard].replica.copy.log);
            self.advance_replica(shard);
        }
    }

    fn record_commit(&mut self, shard: ShardId, position: Position) {
        self.witness_requests.handle_commit(shard, position);
        self.evidence.floors.record_commit(shard, position);
    }

    pub(super) fn send_transmit(&mut self, shard: ShardId, transmit: Transmit) {
        let Transmit { peer, epoch, message, body, is_background } = transmit;
        self.evidence.attach_floors(peer, &message);
        let message = PeerMessage::Replication { shard, epoch, message };
        let write_body =
            |writer: &mut FrameWriter| body.iter().for_each(|part| writer.write_shared(part));
        if is_background {
            self.links.sender.send_in_background(peer, message, write_body);
        } else if body.is_empty() {
            self.links.sender.send(peer, message);
        } else {
            self.links.sender.send_with_body(peer, message, write_body);
        }
    }
}
