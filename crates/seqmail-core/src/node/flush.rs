//! The node's batched work: group commit, release of committed output, transmission and timeouts.

use std::mem;

use super::Node;
use super::divergence::{find_lost_records, read_disk_positions};
use super::partial_flush::PendingInputs;
use super::tick_timer::TICK_INTERVAL;
use crate::controller::SpeedInput;
use crate::controller::reporter::ReportInput;
use crate::format::peer::ShardReport;
use crate::id::ShardId;
use crate::metrics::Work;
use crate::outbox::ChunkChange;
use crate::placement::DiskPositions;
use crate::shard::ShardHost;

impl Node {
    /// Call after a batch of events, when no turn is ready, at least every millisecond while turns
    /// keep coming, and at [`Node::get_deadline`]. It can make turns ready.
    pub fn flush(&mut self) {
        let now = self.now;
        self.tables.conflicts.expire_discard_request(now);
        let has_lent_round = self.schedule.has_unfinished_round() && self.shards.has_loan();
        if self.tick_timer.poll_tick(now, has_lent_round) {
            self.handle_tick();
        }
        self.deadline = self.tick_timer.get_deadline();
        self.check_partners();
        self.handle_deferred_requests();
        self.schedule.handle_flush(self.links.sender.pacer.get_commit_latency());
        self.end_round_if_finished();
        loop {
            while let Some((message, body)) = self.links.sender.loopback.pop_front() {
                let result = self.handle_peer_message(self.config.node_id, message, (&body).into());
                result.expect("a node's messages to itself are well formed");
            }
            self.controller.flush(
                now,
                &self.config,
                &mut self.tables,
                &|| read_disk_positions(&self.config, &self.evidence, &self.shards),
                &mut self.links,
                &mut self.storage,
            );
            self.apply_table();
            self.answer_probes();
            self.record_chunk_changes();
            self.update_clock_offsets();
            self.handle_deferred_acks();
            self.flush_shards();
            self.flush_witnesses();
            self.answer_committed_imports();
            self.handle_link_events();
            let has_transmitted = self.transmit_data();
            self.send_acks();
            self.request_acks(has_transmitted);
            self.send_report();
            if self.links.sender.loopback.is_empty() {
                break;
            }
        }
        if self.outbox.is_admission_changed() {
            self.update_admission();
        }
        self.wake_actors();
        self.truncate_journal();
        self.load.record_flush(now, self.is_busy());
        self.flush_links();
        self.write_journal();
        self.record_activity();
        self.shards.find_idle_shards(&self.config.limits);
        self.deadline =
            self.deadline.min(self.controller.get_deadline()).min(self.links.get_deadline());
        self.pending_inputs = PendingInputs::default();
    }

    pub(super) fn flush_links(&mut self) {
        let (is_disk_stalled, is_joined) = (self.is_disk_stalled(), self.is_joined);
        let Self { now, links, evidence, .. } = self;
        links.flush(*now, self.tables.table.as_ref(), is_disk_stalled, |peer| {
            if is_joined { evidence.floors.encode_for_peer(peer) } else { Vec::new() }
        });
    }

    fn handle_tick(&mut self) {
        let now = self.now;
        let delay = self.tick_timer.start_tick(now, self.links.get_failure_timeout());
        self.links.sender.pacer.set_slowdown(self.tick_timer.get_slowdown());
        self.detector.handle_tick(now, delay, self.storage.get_write_started_at(), &mut self.links);
        // A frame requests an echo by itself, so only a link that has been idle needs this.
        if self.links.poll_idle_link_check(now) {
            for peer in self.outbox.iter_awaited_peers() {
                self.links.request_echo(now, peer);
            }
        }
        self.storage.append_sync_marker_if_idle();
        if self.storage.get_write_started_at().is_none()
            && self.detector.poll_disk_test(now, &self.links)
        {
            self.storage.append_sync_marker();
        }
        if let Some(table) = self.tables.table.as_ref().filter(|_| self.is_joined) {
            self.evidence.handle_tick(now, table, &mut self.storage, &mut self.links.sender);
        }
        self.links.handle_tick(now, self.tables.table.as_ref());
        self.tick_timer.set_load_factor(self.links.get_load_factor());
        if !self.is_joined {
            self.reporter.contact_seed(now, &self.config, &mut self.links);
        }
        if let Some(table) = &self.tables.table {
            self.tables.conflicts.send_reports(now, table, &mut self.links, &self.storage);
        }
        self.request_voter_group_record();
        let (slow_nodes, round) = (self.speed.get_slow_nodes(), self.speed.get_round_times());
        let has_steps = self.shards.iter_present_hosts().any(|host| host.cohorts.has_members());
        let step_count = Some(self.schedule.get_step_count())
            .filter(|count| has_steps || (*count > 0 && self.shards.has_loan()));
        let speed =
            SpeedInput { slow_nodes, round, step_count, is_starved: self.tick_timer.is_starved() };
        self.controller.handle_tick(now, &self.tables, speed, &self.config, &mut self.links);
        self.schedule.handle_tick(now);
        let overload_time =
            self.links.get_failure_timeout().saturating_sub(self.config.timeouts.failure);
        self.schedule.overload_time = overload_time;
        self.links.sender.max_deferred_bytes =
            if self.schedule.is_running_rounds(now) { self.config.limits.part_bytes } else { 0 };
        self.reporter.expire_suspects();
        self.is_report_due = true;
        self.start_next_large_delta();
        let mut pass_cost = 0;
        for local in self.shards.iter_mut() {
            let is_committing = local.is_committing;
            let Some((host, log)) = local.get_host() else { continue };
            host.decay_traffic();
            host.check_long_turns(now);
            host.overload_time = overload_time;
            if is_committing && let Some(admission) = &self.admission {
                // If no thread is free for turns, messages must still reach parking.
                host.deliver_arrivals(&mut pass_cost, log);
                host.reclaim_idle_pairs(now, &self.config, admission, log);
                host.wake_overdue_actors(now, &self.config);
                host.park_stalled_mailboxes(now, &self.config, log);
                host.update_voterless_queues(now, &self.config, log);
                if self.run.is_running()
                    && let Some(table) = &self.tables.table
                {
                    host.abandon_orphaned_mailboxes(&table.shard_map, &self.config.limits, log);
                    host.expire_replies(&self.config.limits, log);
                }
            }
        }
        self.abandon_discarded_batches();
        self.start_resave_conversions();
        self.check_portability();
        self.early_lanes.discard_old_sections(now, self.config.timeouts.failure);
        // A vote is acknowledged with the votes of its recipient's next step.
        let min_age = self.config.timeouts.park_delay.max(self.schedule.get_vote_ack_time());
        self.outbox.compact_chunks(now, min_age);
        self.outbox.measure_held_bytes();
        self.handle_link_events();
        self.send_waiting_acks(TICK_INTERVAL);
        self.measure_load();
        self.measure_speed();
        self.measure_backlog();
        self.expire_snapshots();
        self.continue_snapshots();
        self.reset_copied_bytes();
        self.expire_pause();
        self.expire_freezes();
        self.process_crashes();
    }

    fn is_disk_stalled(&self) -> bool {
        self.detector.is_disk_stalled(self.now, self.storage.get_write_started_at())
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
        if self.tables.table.is_none() {
            return;
        }
        let (is_busy, durable_end) = (self.is_busy(), self.storage.get_durable_end());
        for shard in self.shards.list_active_ids() {
            self.update_replica(shard, |replica| replica.handle_synced(durable_end));
            self.park_messages(shard, is_busy);
            self.seal_record_if_due(shard, is_busy);
            self.advance_replica(shard);
            let local = &mut self.shards[shard];
            local.is_committing = local.replica.is_committing(self.now);
            self.is_report_due |= local.replica.get_report().is_some();
            self.publish_output(shard);
            self.shards.mark_flushed(shard);
        }
    }

    fn park_messages(&mut self, shard: ShardId, is_busy: bool) {
        let local = &mut self.shards[shard];
        let is_committing = local.is_committing;
        let Some((host, log)) = local.get_host() else { return };
        host.park_client_mailboxes(self.now, &self.config, log);
        if is_committing && !is_busy && self.admission.is_some() {
            let latency = self.links.sender.pacer.get_commit_latency();
            let deadline = host.park_blocking_votes(self.now, latency, &self.config, log);
            self.deadline = self.deadline.min(deadline);
        }
    }

    fn seal_record_if_due(&mut self, shard: ShardId, is_busy: bool) {
        let (now, local) = (self.now, &mut self.shards[shard]);
        let log = &local.replica.copy.log;
        // Cleanup opens a record long before the turns that it must then collect.
        let unchanged =
            local.open_since.filter(|(was_awaited, _)| *was_awaited == log.is_awaited());
        local.open_since =
            log.has_open_record().then(|| unchanged.unwrap_or((log.is_awaited(), now)));
        let Some((is_awaited, open_since)) = local.open_since else { return };
        let mut delay = self.schedule.get_seal_delay(now, shard, is_awaited, is_busy);
        // The ack of a close waits for cleanup, and the step's votes may be behind it.
        let may_wait =
            |host: &ShardHost| host.has_pending_step_input() && !host.has_blocked_sender();
        if !is_awaited && local.host.as_deref().is_some_and(may_wait) {
            delay = delay.max(self.schedule.get_cleanup_step_wait());
        }
        if now - open_since >= delay
            || local.is_record_full(&self.config.limits)
            || (is_awaited
                && self.schedule.poll_early_seal(
                    now,
                    shard,
                    log.get_open_bytes(),
                    self.received_count,
                ))
        {
            local.open_since = None;
            self.update_replica(shard, |replica| replica.seal_record(now));
            self.meter.work_counts[Work::Record] += 1;
        } else {
            self.deadline = self.deadline.min(open_since + delay);
        }
    }

    /// Starts the host of a new primary, and publishes what its commits cover.
    fn publish_output(&mut self, shard: ShardId) {
        self.start_host_if_due(shard);
        let (now, local) = (self.now, &mut self.shards[shard]);
        let commit_index = local.replica.get_commit_index();
        let Some((table, (host, log))) = self.tables.table.as_ref().zip(local.get_host()) else {
            return;
        };
        self.is_report_due |= host.advance_resaves(commit_index, log);
        host.set_window_budget(self.window_budget);
        self.meter.work_counts += mem::take(&mut host.work_counts);
        let (outbox, sender) = (&mut self.outbox, &mut self.links.sender);
        host.publish_committed_output(now, commit_index, log, &table.shard_map, outbox, sender);
        while let Some(peer) = host.poll_rejected_peer() {
            self.links.close_link(peer);
        }
    }

    fn send_report(&mut self) {
        let Some(table) = self.tables.table.as_ref().filter(|_| mem::take(&mut self.is_report_due))
        else {
            return;
        };
        if !self.is_joined {
            let DiskPositions { node_id, floors, copies } =
                read_disk_positions(&self.config, &self.evidence, &self.shards);
            let (floors, copies) = (floors.into_iter(), copies.into_iter());
            self.reporter.set_lost_records(find_lost_records(node_id, table, floors, copies));
        }
        let shards = self.shards.iter().flat_map(|local| self.list_shard_reports(local));
        let long_turns = self.shards.iter().filter_map(|local| {
            let host = local.host.as_ref().filter(|host| host.has_inherited_long_turn())?;
            Some((local.id, table.get_assignment(host.shard)?.epoch, ShardReport::LongTurn))
        });
        let shards = shards.chain(long_turns).chain(self.build_overload_report(table)).collect();
        let input = ReportInput {
            is_joined: self.is_joined,
            is_table_durable: self.storage.is_table_durable(),
            has_unrecorded_conflict: self.tables.has_unrecorded_conflict(),
            shards,
            floors: self.evidence.build_report(table),
        };
        self.reporter.send_report(
            self.now,
            table,
            input,
            &self.detector,
            &self.config,
            &mut self.links,
        );
    }
}
