//! The node's batched work: group commit, release of committed output, transmission and timeouts.

use std::mem;
use std::time::Duration;

use super::Node;
use super::divergence::find_lost_records;
use crate::outbox::ChunkChange;
use crate::replication::Environment;
use crate::shard::ShardHost;
use crate::storage::Owner;

/// The resolution of heartbeats, failure detection, delayed receipts and parking.
const TICK_INTERVAL: Duration = Duration::from_millis(50);

impl Node {
    /// Call after a batch of events, when no turn is ready, at least every millisecond while turns
    /// keep coming, and at [`Node::get_deadline`]. It can make turns ready.
    pub fn flush(&mut self) {
        let now = self.environment.now;
        if now - self.last_tick_at >= TICK_INTERVAL {
            self.handle_tick();
        }
        self.deadline = self.last_tick_at + TICK_INTERVAL;
        self.schedule.handle_flush(now, self.is_busy());
        loop {
            while let Some((message, body)) = self.environment.links.loopback.pop_front() {
                let result =
                    self.handle_peer_message(self.environment.config.node_id, message, body);
                result.expect("a node's messages to itself are well formed");
            }
            self.controller.flush(&mut self.tables, &mut self.environment);
            self.apply_table();
            self.answer_probes();
            let Environment { evidence, storage, links, .. } = &mut self.environment;
            evidence.answer_witness_requests(storage, links);
            self.record_chunk_changes();
            self.update_clock_offsets();
            self.handle_deferred_acks();
            self.flush_shards();
            self.answer_committed_imports();
            self.handle_link_events();
            let has_transmitted = self.transmit_data();
            self.request_acks(has_transmitted);
            self.send_report();
            if self.environment.links.loopback.is_empty() {
                break;
            }
        }
        if self.outbox.is_admission_changed {
            self.update_admission();
        }
        self.wake_actors();
        self.truncate_journal();
        self.load.record_flush(now, self.is_busy());
        let is_disk_stalled = self.is_disk_stalled();
        let Environment { links, evidence, .. } = &mut self.environment;
        let is_joined = self.is_joined;
        links.flush(now, self.tables.table.as_ref(), is_disk_stalled, |peer| {
            if is_joined { evidence.floors.encode_for_peer(peer) } else { Vec::new() }
        });
        self.write_journal();
        self.deadline = self
            .deadline
            .min(self.controller.get_deadline())
            .min(self.environment.links.get_deadline());
    }

    fn handle_tick(&mut self) {
        let is_disk_stalled = self.is_disk_stalled();
        let environment = &mut self.environment;
        let now = environment.now;
        // A node that was paused, or whose disk has stalled, cannot tell whether others are late.
        let was_paused = now - mem::replace(&mut self.last_tick_at, now)
            > TICK_INTERVAL + environment.config.timeouts.failure / 4;
        if was_paused || is_disk_stalled {
            environment.links.restart_timeouts(now);
        }
        // A frame requests an echo by itself, so only a link that has been idle needs this.
        if environment.links.has_idle_unmonitored_link(now) {
            for peer in self.outbox.iter_awaited_peers() {
                environment.links.request_echo(now, peer);
            }
        }
        environment.storage.append_sync_marker_if_idle();
        if let Some(table) = self.tables.table.as_ref().filter(|_| self.is_joined) {
            let Environment { storage, links, evidence, .. } = environment;
            evidence.handle_tick(now, table, storage, links);
        }
        environment.links.handle_tick(now, self.tables.table.as_ref());
        if !self.is_joined {
            self.reporter.contact_seed(environment);
        }
        self.controller.handle_tick(now, self.tables.table.as_ref(), &environment.links);
        let delivery_count = self.received_count + self.outbox.routed_count;
        self.schedule.handle_tick(now, delivery_count, &environment.config.limits);
        environment.links.max_deferred_bytes =
            if self.schedule.is_batching() { environment.config.limits.part_bytes } else { 0 };
        self.is_report_due = true;
        for local in self.shards.iter_mut() {
            let is_committing = local.is_committing;
            let Some((host, log)) = local.get_host() else { continue };
            host.decay_traffic();
            if is_committing && let Some(admission) = &self.admission {
                // If no thread is free for turns, messages must still reach parking.
                host.deliver_arrivals(log);
                host.reclaim_idle_pairs(now, &environment.config, admission, log);
                host.wake_overdue_actors(now, &environment.config);
                host.park_stalled_mailboxes(now, &environment.config, log);
            }
        }
        self.outbox.compact_chunks(now, &environment.config.timeouts);
        self.outbox.measure_held_bytes();
        self.handle_link_events();
        self.measure_load();
        self.measure_backlog();
        self.expire_snapshots();
        self.expire_pause();
        self.process_crashes();
    }

    fn is_disk_stalled(&self) -> bool {
        let limit = self.environment.config.timeouts.failure / 4;
        self.environment
            .storage
            .get_write_started_at()
            .is_some_and(|since| self.environment.now - since > limit)
    }

    fn record_chunk_changes(&mut self) {
        for ChunkChange { shard, id, bytes } in self.outbox.take_chunk_changes() {
            self.shards.update_host(shard, move |_, log| match bytes {
                Some(bytes) => log.put_chunk(id, bytes),
                None => log.remove_chunk(id),
            });
        }
    }

    fn flush_shards(&mut self) {
        let is_busy = self.is_busy();
        let Some(table) = &self.tables.table else { return };
        let environment = &mut self.environment;
        let now = environment.now;
        for local in self.shards.iter_present_mut() {
            local.flushed_at = now;
            local.replica.handle_synced(environment);
            let (limits, is_committing) = (&environment.config.limits, local.is_committing);
            if let Some((host, log)) = local.get_host() {
                host.park_client_mailboxes(now, &environment.config, log);
                if is_committing && !is_busy && self.admission.is_some() {
                    let latency = environment.links.pacer.get_commit_latency();
                    let deadline = host.park_blocking_votes(now, latency, &environment.config, log);
                    self.deadline = self.deadline.min(deadline);
                }
            }
            let log = &local.replica.copy.log;
            // Cleanup opens a record long before the turns that it must then collect.
            let unchanged =
                local.open_since.filter(|(was_awaited, _)| *was_awaited == log.is_awaited());
            local.open_since =
                log.has_open_record().then(|| unchanged.unwrap_or((log.is_awaited(), now)));
            if let Some((is_awaited, open_since)) = local.open_since {
                let delay = self.schedule.get_seal_delay(is_awaited, is_busy);
                if now - open_since >= delay || local.is_record_full(limits) {
                    local.replica.seal_record(environment);
                    local.open_since = None;
                    self.schedule.counts.records += 1;
                } else {
                    self.deadline = self.deadline.min(open_since + delay);
                }
            }
            local.replica.flush(environment);
            local.is_committing = local.replica.is_committing(environment);
            self.is_report_due |= local.replica.get_report().is_some();
            let Some(primary_epoch) = local.replica.get_primary_epoch() else { continue };
            if table.run.is_restoring() {
                continue;
            }
            let log = &mut local.replica.copy.log;
            let host = local.host.get_or_insert_with(|| {
                tracing::debug!(shard = %local.id, epoch = primary_epoch.0, "started a primary");
                log.adopt_timers(environment.config.node_id, self.wall_time);
                self.clocks.last_update = None;
                Box::new(ShardHost::new(
                    local.id,
                    primary_epoch,
                    table.version,
                    self.application.clone(),
                    now,
                    log,
                ))
            });
            host.set_window_budget(self.window_budget);
            host.release_committed(log, &table.shard_map, &mut self.outbox, environment);
            let awaited_index = host.get_response_index();
            let index = local.replica.poll_witnessed_index(awaited_index, &mut environment.links);
            host.release_responses(index, environment.now, &mut environment.links);
        }
    }

    fn send_report(&mut self) {
        let Some(table) = self.tables.table.as_ref().filter(|_| mem::take(&mut self.is_report_due))
        else {
            return;
        };
        if !self.is_joined {
            let floors = self.environment.evidence.floors.iter_floors();
            let copies =
                self.shards.iter().map(|local| (local.id, local.replica.copy.log.image.position));
            let node_id = self.environment.config.node_id;
            self.reporter.set_lost_records(find_lost_records(node_id, table, floors, copies));
        }
        let shards = self.shards.iter().filter_map(|local| local.replica.get_report());
        let shards = shards.chain(self.build_overload_report(table)).collect();
        self.reporter.send_report(table, self.is_joined, shards, &mut self.environment);
    }

    /// Copies the oldest live data forward when the journal is too long.
    fn truncate_journal(&mut self) {
        let environment = &mut self.environment;
        if environment.storage.poll_estimate_due(environment.now) {
            self.shards.iter().for_each(|local| local.replica.report_live_bytes(environment));
        }
        let replicas = self.shards.iter_present().map(|local| &local.replica);
        let outbox_bytes = replicas.map(|replica| replica.copy.log.get_outbox_bytes()).sum();
        if let Some(shard) = environment.storage.get_upcoming_shard(outbox_bytes)
            && let Some(local) = self.shards.get_mut(shard)
        {
            local.replica.prepare_checkpoint(environment);
            local.replica.flush(environment);
        }
        for local in self.shards.iter_present() {
            local.replica.write_checkpoint_if_ready(&mut environment.storage);
        }
        match environment.storage.get_overdue_owner() {
            Some(Owner::Shard(shard)) => {
                if let Some(local) = self.shards.get_mut(shard) {
                    local.replica.force_checkpoint(environment);
                    local.replica.flush(environment);
                }
            }
            Some(Owner::Table) => {
                self.tables.table.iter().for_each(|table| environment.storage.append_table(table))
            }
            Some(Owner::Consensus) => self.controller.request_checkpoint(),
            Some(Owner::Evidence) => {
                environment.evidence.write_checkpoint(&mut environment.storage)
            }
            Some(Owner::Crashes) => self.crashes.store_ledger(&mut environment.storage),
            None => {}
        }
    }
}
