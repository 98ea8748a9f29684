//! Starts the work that the schedule and the frame pacer allow.

use std::time::Duration;

use super::schedule::ShardList;
use super::shards::{LocalShard, Shards};
use super::{Node, Output};
use crate::format::peer::{LaneMessage, PeerMessage};
use crate::format::waits::WaitMessage;
use crate::metrics::Work;
use crate::shard::{CohortId, CohortState, SendCredit, ShardHost};
use crate::storage::Priority;
use crate::time::{Instant, Now, WallTime};

impl Node {
    /// For tests: expands parts or drops routes, as `random_bits` select. It changes only costs.
    pub fn force_route_fallback(&mut self, random_bits: u64) {
        self.outbox.force_fallback(random_bits);
    }

    /// Queues the actors that have arrivals, due timers, a due step or the room that they waited for.
    pub(super) fn wake_actors(&mut self) {
        self.release_arrivals();
        self.wake_timers();
        self.release_steps();
        self.wake_late_timers();
        self.start_probes();
    }

    /// Call before the records are sealed. A shard that cannot run its turns is not awaited.
    pub(super) fn end_round_if_finished(&mut self) {
        let Self { now, shards, admission, deadline, .. } = self;
        let is_finished = self.schedule.poll_turns_finished(|&mut shard| {
            if shards.is_lent(shard) {
                return true;
            }
            let local = shards.get_mut(shard).filter(|it| it.is_committing && admission.is_some());
            let Some((host, _)) = local.and_then(LocalShard::get_host) else { return false };
            let end = host.poll_round_end(*now);
            if end > *now {
                *deadline = end.min(*deadline);
            }
            end > *now
        });
        if !is_finished {
            return;
        }
        self.subtract_early_votes();
        if self.schedule.should_extend_round(self.now, self.received_count) {
            self.release_arrivals();
            self.release_steps();
            // Turns of the next step are ready, or the shards have yet to find its ready actors.
            if self.is_busy() {
                return;
            }
        }
        self.schedule.end_round(self.now);
    }

    /// Passes `message` and its successors to this node's shards, until one is for another node.
    pub(super) fn route_wait_message(&mut self, mut message: WaitMessage) {
        let (Some(table), Some(admission)) = (&self.tables.table, &self.admission) else { return };
        let (now, limits) = (self.get_now(), &self.config.limits);
        loop {
            let shard = table.shard_map.get_shard(message.get_actor());
            let Some((host, log)) = self.shards.get_host(shard) else {
                let primary = table.get_assignment(shard).and_then(|it| it.get_serving_primary());
                if let Some(peer) = primary.filter(|peer| *peer != self.config.node_id)
                    && self.links.sender.get_backlog(peer) < 2 * limits.part_bytes
                {
                    let message = PeerMessage::Lane(LaneMessage::Wait(Box::new(message)));
                    self.links.sender.send_paced(peer, message);
                }
                return;
            };
            let credit = SendCredit::new(admission, limits, shard, log);
            match host.handle_wait_message(message, now, credit, &self.config, log) {
                Some(next) => message = next,
                None => return,
            }
        }
    }

    /// Call once for each tick, since it reads every lane of a node with a backlog.
    pub(super) fn measure_backlog(&mut self) {
        let now = self.now;
        let primaries = self.shards.iter_present().filter(|local| local.host.is_some());
        let replicas = primaries.map(|local| &local.replica);
        self.schedule.timer_credit.update_backlog(
            replicas.clone().map(|replica| replica.copy.log.get_outbox_bytes()).sum(),
            replicas.map(|replica| now - replica.get_uncommitted_since().unwrap_or(now)),
            self.outbox.iter_lane_waits(now),
        );
    }

    /// Returns whether it has transmitted.
    pub(super) fn transmit_data(&mut self) -> bool {
        let Self { now, links, config, .. } = self;
        let has_data = self.outbox.can_transmit(|peer| links.sender.get_backlog(peer));
        let commit_starts = self.shards.iter_commit_starts();
        let round_end = self.schedule.poll_transmit_deadline(*now, has_data, commit_starts);
        if self.schedule.has_unsent_step_round() {
            links.sender.pacer.allow_sweep(*now);
        }
        let transmit_at = round_end.max(links.sender.pacer.get_next_sweep());
        if *now < transmit_at {
            self.deadline = self.deadline.min(transmit_at);
            return false;
        }
        self.outbox.start_sweep(*now, |peer| links.sender.get_backlog(peer));
        links.pace_frames(|links| {
            let mut last_peer = None;
            while let Some(mut data) = self.outbox.poll_data() {
                let (peer, table_version) = (data.peer, data.table_version);
                for message in data.acks.take().into_iter().chain(data.lane_openings.drain(..)) {
                    links.sender.send(peer, PeerMessage::Lane(message));
                }
                let message = PeerMessage::Lane(LaneMessage::Data { table_version });
                links.sender.send_with_body(peer, message, |frame| data.write_body(frame));
                let is_new_frame = last_peer.replace(peer) != Some(peer) && peer != config.node_id;
                self.meter.work_counts[Work::SentDataFrame] += u64::from(is_new_frame);
            }
        });
        let has_more_data = self.outbox.can_transmit(|peer| links.sender.get_backlog(peer));
        self.schedule.handle_transmitted(has_more_data);
        if has_more_data {
            self.deadline = *now;
        }
        true
    }

    /// Sends the acks that no data has taken along, once no more acks and no data are about to follow.
    pub(super) fn send_acks(&mut self) {
        let is_complete = !self.iter_active_hosts().any(ShardHost::has_uncommitted_acks)
            && !self.shards.iter_idle().any(|summary| summary.has_uncommitted_acks)
            && !self.outbox.can_transmit(|peer| self.links.sender.get_backlog(peer));
        // A vote delay keeps lanes half full. Their acks leave with the round's frames.
        let may_wait = self.schedule.has_uncommitted_step_round() && !self.has_blocked_sender();
        while !may_wait
            && let Some((peer, acks)) = self.outbox.get_pending_acks().poll_urgent_acks(self.now)
        {
            acks.into_iter()
                .for_each(|it| self.links.sender.send_with_next_frame(peer, PeerMessage::Lane(it)));
            self.links.sender.request_paced_frame(peer);
        }
        if is_complete {
            self.send_waiting_acks(Duration::ZERO);
        }
    }

    /// Puts the acks that have waited for `min_age` into their links' next frames.
    pub(super) fn send_waiting_acks(&mut self, min_age: Duration) {
        self.outbox.get_pending_acks().drain_acks(self.now, min_age, |peer, acks| {
            self.links.sender.send_with_next_frame(peer, PeerMessage::Lane(acks))
        });
    }

    /// Looks at the lanes only when they have new sections, or something else has become full.
    pub(super) fn request_acks(&mut self, has_transmitted: bool) {
        let Some(admission) = &self.admission else { return };
        let Self { config, links, .. } = self;
        let is_full = |local: &&LocalShard| {
            let log = &local.replica.copy.log;
            local.host.is_some()
                && SendCredit::new(admission, &config.limits, local.id, log).outbox_bytes == 0
        };
        let full_shards: Vec<_> =
            self.shards.iter_active().filter(is_full).map(|local| local.id).collect();
        if !full_shards.is_empty() {
            self.outbox.measure_few_held_bytes();
        }
        if has_transmitted || self.outbox.may_need_ack_request() || full_shards != self.full_shards
        {
            for (peer, request) in self.outbox.take_ack_requests(&full_shards) {
                links.sender.send_paced(peer, PeerMessage::Lane(request));
            }
            self.full_shards = full_shards;
        }
    }

    /// Starts the next journal write, unless its entries can share a later one.
    pub(super) fn write_journal(&mut self) {
        let now = self.now;
        self.write_deadline = Instant::NEVER;
        let Some((priority, since)) = self.storage.poll_priority(now) else { return };
        let write_at = self.schedule.get_write_deadline(now, priority, since);
        let is_large = priority == Priority::Record
            && self.schedule.is_write_large(self.storage.get_queued_bytes());
        if now < write_at && !is_large {
            self.write_deadline = write_at;
        } else {
            self.is_control_write = priority == Priority::Immediate;
            self.meter.work_counts[Work::JournalWrite] += 1;
            self.meter.work_counts[Work::WitnessWrite] += u64::from(priority == Priority::Commit);
            self.schedule.handle_write_started();
            self.outputs.extend(self.storage.poll_write(now).map(Output::Write));
        }
    }

    fn start_probes(&mut self) {
        let (now, Some(admission)) = (self.get_now(), &self.admission) else { return };
        let mut probes = Vec::new();
        for (host, log) in self.shards.iter_active_hosts_mut() {
            let credit = SendCredit::new(admission, &self.config.limits, host.shard, log);
            probes.extend(host.start_probes(now, credit, log));
        }
        probes.into_iter().for_each(|probe| self.route_wait_message(probe));
    }

    fn release_arrivals(&mut self) {
        self.subtract_early_votes();
        let has_ordinary_message = self.iter_active_hosts().any(ShardHost::has_ordinary_arrival);
        let deadline =
            self.schedule.get_arrival_deadline(self.received_count, has_ordinary_message);
        let is_urgent = match has_ordinary_message {
            true => self.iter_active_hosts().any(ShardHost::is_congested),
            false => self.has_blocked_sender(),
        };
        if is_urgent || self.is_due(deadline) {
            self.schedule.handle_arrivals_released();
            self.shards.activate(|summary| summary.has_arrivals);
            self.shards.update_active_hosts(ShardHost::release_arrivals);
        }
        for (host, _) in self.shards.iter_active_hosts_mut() {
            host.resume_arrivals();
        }
    }

    /// Returns when the next timer is due, or a period ends for which a step waits.
    pub fn find_next_wakeup(&mut self) -> Option<WallTime> {
        let idle_times = self.shards.iter_idle().flat_map(|it| [it.next_timer, it.next_step]);
        let idle_time = idle_times.filter(|time| *time != WallTime::MAX).min();
        let hosts = self.shards.iter_active_hosts_mut();
        let times = hosts.flat_map(|(host, _)| [host.get_next_timer(), host.get_period_end()]);
        times.chain([idle_time]).flatten().min()
    }

    fn wake_timers(&mut self) {
        let now = self.get_now();
        let timer_start = self.schedule.poll_timer_start(now.monotonic);
        let may_fire = timer_start <= now.monotonic;
        self.shards.activate(|summary| may_fire && summary.next_timer <= now.wall);
        let idle_timers = self.shards.iter_idle().map(|summary| summary.next_timer);
        let (mut next_timer, mut timer_count) = (idle_timers.min().unwrap_or(WallTime::MAX), 0);
        let mut shards = ShardList::new();
        for (host, log) in self.shards.iter_active_hosts_mut() {
            let fired_count = if may_fire { host.wake_due_timers(now.wall) } else { 0 };
            timer_count += fired_count;
            shards.extend((fired_count > 0).then_some(host.shard));
            next_timer = next_timer.min(host.get_next_timer().unwrap_or(WallTime::MAX));
            if let Some(admission) = &self.admission {
                let credit = SendCredit::new(admission, &self.config.limits, host.shard, log);
                self.deadline = self.deadline.min(host.wake_room_waiters(now, credit, log));
            }
        }
        if timer_count > 0 {
            self.schedule.start_timer_round(now, timer_count, &shards);
        }
        let timer_due = now.monotonic + Duration::from_micros(next_timer.saturating_sub(now.wall));
        let next_timer_at = timer_due.max(timer_start);
        self.schedule.set_next_timer(next_timer_at);
        self.deadline = self.deadline.min(next_timer_at);
    }

    fn release_steps(&mut self) {
        let Now { monotonic: now, wall } = self.get_now();
        self.shards.activate(|summary| summary.next_step <= wall);
        let idle_ends = self.shards.iter_idle().map(|summary| summary.next_step);
        let mut period_end = idle_ends.min().unwrap_or(WallTime::MAX);
        for (host, log) in self.shards.iter_active_hosts_mut() {
            host.wake_deferred_steps(wall, log);
            period_end = period_end.min(host.get_period_end().unwrap_or(WallTime::MAX));
            for id in host.cohorts.take_started() {
                self.schedule.add_cohort(now, id);
            }
        }
        self.deadline = self.deadline.min(now + Duration::from_micros(period_end - wall));
        let mut previous = None;
        while let Some(id) = self.schedule.find_next_cohort(previous) {
            previous = Some(id);
            let mut state = get_cohort_state(&self.shards, id);
            if self.shards.has_loan() {
                (state.held_rank, state.missing_rank) = (0, 0);
            }
            let start = self.schedule.poll_cohort_start(self.get_now(), id, state);
            // Held votes occupy their lanes, and the missing ones may be behind them.
            if self.is_due(start) || !state.has_held_actor() || self.has_blocked_sender() {
                self.release_cohort(id, start <= now);
            }
        }
    }

    fn release_cohort(&mut self, id: CohortId, is_due: bool) {
        self.shards.iter_hosts_mut().for_each(drop);
        self.subtract_early_votes();
        let state = get_cohort_state(&self.shards, id);
        if !state.has_held_actor() {
            return self.schedule.remove_cohort(id, |id| get_cohort_state(&self.shards, id));
        }
        let (rank, is_timeout) = (state.held_rank, is_due && !state.is_complete());
        let next_rank = self.schedule.record_cohort(self.now, id, rank, is_timeout);
        let (mut threshold, mut staged_count, mut shards) =
            (self.received_count, 0, ShardList::new());
        for (host, log) in self.shards.iter_hosts_mut() {
            if is_timeout {
                host.cohorts.demote_missing(id, rank);
            }
            shards.extend(host.cohorts.get_state(id).has_held_actor().then_some(host.shard));
            threshold += host.release_cohort(id, next_rank, log) as u64;
            staged_count += host.count_arrivals() as u64;
        }
        self.schedule.remove_cohort(id, |id| get_cohort_state(&self.shards, id));
        let threshold = threshold.saturating_sub(staged_count);
        self.schedule.start_step_round(self.now, id, next_rank, threshold, &shards);
        let step = self.schedule.get_last_awaited_step();
        self.shards.iter_active_hosts_mut().for_each(|(host, _)| host.set_awaited_step(step));
    }

    fn subtract_early_votes(&mut self) {
        for (host, _) in self.shards.iter_active_hosts_mut() {
            self.received_count -= host.take_early_count();
        }
    }

    fn wake_late_timers(&mut self) {
        if !self.iter_active_hosts().any(ShardHost::has_late_timers) {
            return self.schedule.timer_credit.finish_late_wait();
        }
        let (now, is_busy) = (self.now, self.is_busy());
        let part_bytes = self.config.limits.part_bytes;
        // With many peers, the pacer merges several rounds into one frame for each.
        let max_unsent_bytes = part_bytes * (self.schedule.get_peer_count() / 4).max(16);
        let is_drained = || {
            let committing = self.shards.iter_present().filter(|local| local.is_committing);
            let uncommitted_bytes = committing.map(|local| local.replica.get_uncommitted_bytes());
            !is_busy
                && uncommitted_bytes.sum::<usize>() < 4 * part_bytes
                && self.outbox.get_unsent_bytes(now) < max_unsent_bytes
        };
        let start = self.schedule.timer_credit.poll_late_start(now, is_drained);
        if self.is_due(start) {
            self.schedule.timer_credit.finish_late_wait();
            self.shards.update_active_hosts(ShardHost::wake_late_timers);
        }
    }

    /// Whether `time` has come. If not, the node flushes again then.
    fn is_due(&mut self, time: Instant) -> bool {
        if time > self.now {
            self.deadline = self.deadline.min(time);
        }
        time <= self.now
    }

    fn has_blocked_sender(&self) -> bool {
        self.iter_active_hosts().any(ShardHost::has_blocked_sender)
    }

    pub(super) fn iter_active_hosts(&self) -> impl Iterator<Item = &ShardHost> {
        self.shards.iter_active().filter_map(|local| local.host.as_deref())
    }
}

/// Skips the lent shards.
fn get_cohort_state(shards: &Shards, id: CohortId) -> CohortState {
    let states = shards.iter_present_hosts().map(|host| host.cohorts.get_state(id));
    states.fold(CohortState::EMPTY, CohortState::merge)
}
