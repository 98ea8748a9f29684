//! Progress: actors never wait for each other's room in a cycle.
//!
//! Lanes and outboxes drain without any actor's help, so an actor waits only for room at one
//! recipient or for a message from one sender. Probes follow these waits from the actors that lack
//! room. Each target confirms that nothing is in flight which would end the wait, so a probe that
//! repeats a wait has found a deadlock. The shortest full queue in it then gets twice its allowance,
//! as in Parks' scheduling of process networks, and its sender can run.
//!
//! A wait can also end at an idle actor. The probe then guesses one of that actor's recent senders.
//! Any other actor could be its next, and a busy actor's work may be unrelated to the awaited message.
//! So after a long wait that ends at either, the nearest full queue grows too.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;

use super::allowances::{CycleAllowance, GROWTH_DELAY, get_growth_limit};
use crate::config::{Limits, NodeConfig};
use crate::format::waits::{FullQueue, Probe, Wait, WaitMessage};
use crate::id::{ActorId, CLIENT_GROUP, SequenceNumber, Slot};
use crate::image::ShardLog;
use crate::shard::scheduler::TurnState;
use crate::shard::{SendCredit, ShardHost};
use crate::time::{Instant, Now, WallTime};

/// These bound the traffic of a shard whose actors wait for a hung one.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
const PROBES_PER_INTERVAL: usize = 4;
/// Only waits that keep changing can take a probe this far.
const MAX_HOP_COUNT: u32 = 1 << 22;

#[derive(Default)]
pub(super) struct ProbeSchedule {
    next_start_at: Instant,
    started_count: u32,
}

impl ShardHost {
    /// Returns the probes that are due, from the next few actors that wait for room.
    pub fn start_probes(
        &mut self,
        now: Now,
        credit: SendCredit<'_>,
        log: &ShardLog,
    ) -> Vec<WaitMessage> {
        let (waiters, schedule) = (self.room_waiters.get_slots(), &mut self.flow.probe_schedule);
        if waiters.is_empty() {
            schedule.next_start_at = now.monotonic + PROBE_INTERVAL;
        }
        if now.monotonic < schedule.next_start_at {
            return Vec::new();
        }
        let first_number = schedule.started_count;
        let count = waiters.len().min(PROBES_PER_INTERVAL) as u32;
        schedule.next_start_at = now.monotonic + PROBE_INTERVAL;
        schedule.started_count = first_number.wrapping_add(count);
        let build_probe = |offset| {
            let seed = first_number.wrapping_add(offset);
            let slot = waiters[seed as usize % waiters.len()];
            let (wait, is_certain) = self.choose_wait(slot, true, seed, now.wall, credit, log)?;
            Some(WaitMessage::Probe(Probe {
                wait,
                anchor: wait,
                hop_count: 0,
                seed,
                shortest_queue: None,
                is_certain,
                last_queue: None,
                is_overdue: false,
            }))
        };
        (0..count).filter_map(build_probe).collect()
    }

    /// Returns the message that follows from `message`, if any.
    pub fn handle_wait_message(
        &mut self,
        message: WaitMessage,
        now: Now,
        credit: SendCredit<'_>,
        config: &NodeConfig,
        log: &ShardLog,
    ) -> Option<WaitMessage> {
        match message {
            WaitMessage::Probe(probe) => self.advance_probe(probe, now, credit, log),
            WaitMessage::Grow { queue, is_certain } => {
                let slot = *self.slots.get(&queue.recipient)?;
                if !self.grow_queue(slot, queue, is_certain, &config.limits, log) {
                    self.flow.bounded_actors.entry(slot).or_insert(now.monotonic);
                }
                None
            }
        }
    }

    fn advance_probe(
        &self,
        mut probe: Probe,
        now: Now,
        credit: SendCredit<'_>,
        log: &ShardLog,
    ) -> Option<WaitMessage> {
        let Wait { waiter, target, is_for_room, sequence } = probe.wait;
        let overdue_growth = (probe.last_queue.filter(|_| probe.is_overdue && !is_for_room))
            .map(|queue| WaitMessage::Grow { queue, is_certain: false });
        let Some(&slot) = self.slots.get(&target) else { return overdue_growth };
        if is_for_room {
            let queue = self.find_full_queue(slot, waiter, log)?;
            probe.shortest_queue =
                Some(probe.shortest_queue.map_or(queue, |other| other.min(queue)));
            (probe.last_queue, probe.is_overdue) = (Some(queue), false);
        } else if log.image.get_actor(slot).outbound.find_last_recorded(waiter)
            > SequenceNumber(sequence)
            || (overdue_growth.is_some() && self.is_idle(slot, log))
        {
            return overdue_growth;
        }
        probe.is_overdue |= (self.runtimes[slot].step.as_ref())
            .is_some_and(|step| self.get_wait_time(now.monotonic, step) >= GROWTH_DELAY);
        let Some((wait, is_certain)) =
            self.choose_wait(slot, !is_for_room, probe.seed, now.wall, credit, log)
        else {
            return overdue_growth.filter(|_| !self.is_stalled(slot, now.wall));
        };
        probe.is_certain &= is_certain;
        if wait == probe.anchor {
            // Without a full queue, the cycle waits for a message from outside.
            let Some(queue) = probe.shortest_queue else { return overdue_growth };
            return Some(WaitMessage::Grow { queue, is_certain: probe.is_certain });
        } else if probe.hop_count >= MAX_HOP_COUNT {
            return None;
        }
        (probe.wait, probe.hop_count) = (wait, probe.hop_count + 1);
        if probe.hop_count.is_power_of_two() {
            (probe.anchor, probe.shortest_queue, probe.is_certain) = (wait, None, true);
        }
        Some(WaitMessage::Probe(probe))
    }

    /// Returns the pair from `sender`, if it is restricted until the actor's waits end.
    fn find_full_queue(&self, slot: Slot, sender: ActorId, log: &ShardLog) -> Option<FullQueue> {
        let (runtime, actor) = (&self.runtimes[slot], log.image.get_actor(slot));
        let is_vote = runtime.step.as_ref().is_some_and(|step| step.is_voter_group(sender.group));
        let is_stuck = is_vote
            || runtime.schedule.has_blocked_messages && !planted_bug!(RelayFeedbackDeadlock);
        let is_stuck = is_stuck && !(is_vote && planted_bug!(VotesAheadDeadlock));
        (is_stuck && self.flow.is_restricted(slot, sender)).then(|| {
            let pair_index = actor.inbound.find_index(sender);
            let pending_count =
                pair_index.map_or(0, |index| actor.inbound.get_pending_count(index));
            let length = pending_count.max(self.flow.allowances.get_allowance(runtime, sender));
            FullQueue { length, recipient: actor.id, sender }
        })
    }

    /// Returns a wait that keeps the actor from taking its messages or, with `is_output_awaited`,
    /// from sending. Also returns whether the actor cannot continue before that wait has ended.
    fn choose_wait(
        &self,
        slot: Slot,
        is_output_awaited: bool,
        seed: u32,
        now: WallTime,
        credit: SendCredit<'_>,
        log: &ShardLog,
    ) -> Option<(Wait, bool)> {
        let (runtime, actor) = (&self.runtimes[slot], log.image.get_actor(slot));
        if runtime.schedule.state == TurnState::Suspended || actor.id.group == CLIENT_GROUP {
            return None;
        }
        let wait_for_room = |target| {
            let sequence = actor.outbound.find_last_recorded(target).0;
            Wait { waiter: actor.id, target, is_for_room: true, sequence }
        };
        let wait_for_message = |index| {
            let sequence = actor.inbound.get_last_received(index).0;
            Wait {
                waiter: actor.id,
                target: actor.inbound.get_peer(index),
                is_for_room: false,
                sequence,
            }
        };
        let mut waits = Vec::new();
        if runtime.schedule.has_blocked_messages {
            waits.extend(credit.find_relay_blocker(actor, runtime).map(wait_for_room));
        } else if let Some(index) = runtime.inputs.iter_missing_pairs(actor).next() {
            waits.push(wait_for_message(index));
        } else if runtime.step.as_ref().is_some_and(|step| step.is_waiting_for_room) {
            waits.extend(credit.find_step_blocker(actor, runtime).map(wait_for_room));
        }
        if is_output_awaited && runtime.schedule.is_waiting_for_room {
            waits.extend(
                credit.list_timer_blockers(now, actor, runtime).into_iter().map(wait_for_room),
            );
        }
        let is_certain = waits.len() == 1;
        // An idle actor may send after a message from any of its senders.
        if waits.is_empty() && is_output_awaited && self.is_idle(slot, log) {
            let senders = (0..actor.inbound.get_length()).map(wait_for_message);
            waits.extend(senders.filter(|wait| wait.target.group != CLIENT_GROUP));
        }
        let index = (FxBuildHasher.hash_one((seed, actor.id)) as usize).checked_rem(waits.len())?;
        Some((waits[index], is_certain))
    }

    /// Whether the actor is suspended or in a long turn, so that no message could make it send sooner.
    fn is_stalled(&self, slot: Slot, now: WallTime) -> bool {
        let schedule = &self.runtimes[slot].schedule;
        let turn_age = Duration::from_micros(now.saturating_sub(schedule.started_at));
        schedule.state == TurnState::Suspended
            || (schedule.state == TurnState::Running && turn_age >= GROWTH_DELAY / 2)
    }

    /// Whether the actor has neither a message to handle nor a step to wait for.
    fn is_idle(&self, slot: Slot, log: &ShardLog) -> bool {
        let runtime = &self.runtimes[slot];
        let has_input = match &runtime.step {
            Some(step) => {
                step.has_ordinary_message() || !log.image.get_actor(slot).voters.is_empty()
            }
            None => runtime.inputs.get_counts().get_unhandled_count() > 0,
        };
        runtime.schedule.state == TurnState::Idle && !has_input
    }

    /// Doubles the queue's allowance, unless the inbox has reached its bound for cycles. Returns false
    /// if the sender of an uncertain cycle keeps waiting for that reason.
    fn grow_queue(
        &mut self,
        slot: Slot,
        queue: FullQueue,
        is_certain: bool,
        limits: &Limits,
        log: &ShardLog,
    ) -> bool {
        let FullQueue { length, sender, .. } = queue;
        // Several probes can report one cycle.
        if self.find_full_queue(slot, sender, log).is_none_or(|current| current.length > length) {
            return true;
        }
        let message_bytes = self.measure_message_bytes(slot, sender, log);
        let (allowances, max_bytes) = (&self.flow.allowances, get_growth_limit(limits, true));
        let message_count = match is_certain {
            true => (allowances.cycle_bytes < max_bytes).then(|| length.saturating_mul(2)),
            false => allowances.plan_uncertain_growth(queue, message_bytes, limits),
        };
        if let Some(message_count) = message_count {
            tracing::debug!(?queue, is_certain, "raised an allowance to end a cycle of waits");
            self.flow.allowances.has_uncertain_growth |= !is_certain;
            let allowance = CycleAllowance { message_count, message_bytes };
            self.raise_allowance(slot, queue, allowance, is_certain, limits, log);
        } else if !is_certain {
            return false;
        } else if self.runtimes[slot].schedule.state == TurnState::Idle {
            let error = format!(
                "it is in a cycle of actors that wait for each other's room, with {length} messages \
                 from {sender} waiting, and such cycles hold over {max_bytes} bytes of its shard's \
                 inbox. Send less ahead, or raise limits.shard_inbox_bytes above {}",
                max_bytes / 2
            );
            self.suspend_actor(slot, error);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::chunk::ChunkWriter;
    use crate::format::message::Message;
    use crate::format::tag::{DeliveryKind, DeliveryTag};
    use crate::id::NodeId;
    use crate::link::tests::build_links;
    use crate::placement::ShardMap;
    use crate::shard::direct_delivery::tests::{CELL_GROUP, Shard, Source, VOTER_GROUP};
    use crate::turn::{Vote, VoteStep};

    /// Three of the four queues fill the bound of 4 MiB, and each exceeds an equal share.
    #[test]
    fn long_queues_that_grow_within_one_tick_count_toward_the_bound() {
        const VOTE_COUNT: u32 = 7;
        let recipient = ActorId { group: CELL_GROUP, key: 0 };
        let senders = [0, 1, 2, 3].map(|key| ActorId { group: VOTER_GROUP, key });
        let mut chunks = Vec::new();
        for (step, actor) in (0..VOTE_COUNT.into()).flat_map(|step| senders.map(|it| (step, it))) {
            let (mut chunk, mut payload) = (ChunkWriter::default(), Vec::new());
            Vote { step: VoteStep::new(step, 2), value: Some(&[]) }.write_header(&mut payload);
            payload.resize(200_000, 0);
            let kind = if step == 0 { DeliveryKind::First } else { DeliveryKind::Next };
            let tag = DeliveryTag::new(recipient, SequenceNumber(step + 1), kind);
            chunk.write_message(Message { actor, payload: &payload }, vec![tag]);
            chunks.push(chunk.finish().into());
        }
        let shard_map = ShardMap { shard_count: 1, graphs: Default::default() };
        let (mut source, mut shards) = (Source::new(), [Shard::new()]);
        chunks.chunks(1).for_each(|it| source.send_chunks(NodeId(1), it, &shard_map, &mut shards));
        let [Shard { host, log, .. }] = &mut shards;
        host.release_arrivals();
        host.deliver_arrivals(&mut 0, log);
        let mut config = build_links().1;
        config.limits.shard_inbox_bytes = 8 << 20;
        host.park_stalled_mailboxes(Instant(0) + GROWTH_DELAY, &config, log);

        let slot = host.slots[&recipient];
        let queues = senders.map(|sender| {
            let queue = host.find_full_queue(slot, sender, log).expect("the sender is paused");
            assert_eq!(queue.length, VOTE_COUNT);
            queue
        });
        for queue in queues {
            host.grow_queue(slot, queue, false, &config.limits, log);
        }
        let allowances =
            senders.map(|sender| host.flow.allowances.get_allowance(&host.runtimes[slot], sender));
        assert_eq!(allowances.map(|allowance| allowance > VOTE_COUNT), [true, true, true, false]);
    }
}
