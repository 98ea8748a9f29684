//! The messages that a pair may have in a mailbox without being paused or held.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::config::{Limits, MAX_TURN_SEND_BYTES, PAIR_ALLOWANCE};
use crate::format::peer::LaneMessage;
use crate::format::waits::FullQueue;
use crate::id::{ActorId, GroupId, Slot};
use crate::image::{ActorImage, ActorMut, ShardLog};
use crate::shard::mailbox::Envelope;
use crate::shard::scheduler::TurnState;
use crate::shard::unused_votes::VoterlessQueues;
use crate::shard::{ActorRuntime, ShardHost};

/// How long a wait lasts before a queue grows for a cycle that no probe can confirm.
pub(in crate::shard) const GROWTH_DELAY: Duration = Duration::from_secs(10);
/// The least bound of `get_growth_limit`, so that progress does not depend on the inbox's size.
const MIN_GROWTH_BYTES: usize = 4 << 20;
/// The least `GroupAllowance::max_parked_bytes`. Few actors of a shard can exceed it, so few need
/// their pairs raised one at a time.
const MIN_GROUP_PARKED_BYTES: usize = 4 << 20;

/// The allowances that cycles of waits have raised, by recipient and sender. A new primary finds
/// them again.
#[derive(Default)]
pub(super) struct Allowances {
    /// The step actors of a group move together, so each of their pairs probably needs the same growth.
    /// No entry of a list covers another.
    groups: BTreeMap<(GroupId, GroupId), Vec<GroupAllowance>>,
    /// A step waits for all its recipients, so a certain cycle raises a step actor's pairs for their
    /// whole group. A guess must not, since those pairs together could exceed the bound for cycles.
    step_senders: BTreeMap<(GroupId, ActorId), CycleAllowance>,
    pairs: BTreeMap<(ActorId, ActorId), CycleAllowance>,
    /// What the queues of `step_senders` and `pairs` had parked at the last tick, or when added since.
    pub cycle_bytes: usize,
    /// How many of those queues had messages. It is counted only beyond the bound for uncertain cycles.
    cycle_queue_count: usize,
    /// `cycle_bytes` has reached its bound, so the initial allowances apply.
    is_full: bool,
    /// The queues of `groups` have a bound of the same size, so that a wrong guess stops no cycle.
    are_groups_full: bool,
    pub has_uncertain_growth: bool,
    /// They have a bound of their own.
    pub voterless_queues: VoterlessQueues,
}

/// For a sender that a probe has named.
#[derive(Clone, Copy)]
pub(super) struct CycleAllowance {
    pub message_count: u32,
    /// The mean cost of its messages at that time.
    pub message_bytes: usize,
}

struct GroupAllowance {
    message_count: u32,
    /// It applies to a recipient that has parked less. Otherwise a voter with far larger votes than
    /// those of the cycle could use up the bound for groups.
    max_parked_bytes: usize,
}

impl GroupAllowance {
    fn covers(&self, other: &Self) -> bool {
        self.message_count >= other.message_count && self.max_parked_bytes >= other.max_parked_bytes
    }
}

/// Returns the `Allowances::cycle_bytes` from which no queue grows for a deadlock that `is_certain`,
/// or for one that is only possible.
pub(in crate::shard) fn get_growth_limit(limits: &Limits, is_certain: bool) -> usize {
    match is_certain {
        true => limits.shard_inbox_bytes.max(MAX_TURN_SEND_BYTES).saturating_mul(2),
        false => (limits.shard_inbox_bytes / 2).max(MIN_GROWTH_BYTES),
    }
}

impl Allowances {
    pub fn get_allowance(&self, runtime: &ActorRuntime, sender: ActorId) -> u32 {
        let recipient = runtime.schedule.id;
        let minimum = if planted_bug!(PauseIgnoresAllowance) { 0 } else { PAIR_ALLOWANCE };
        let initial = runtime.step.as_ref().map_or(minimum, |step| step.get_pair_allowance());
        let initial =
            initial.max(self.voterless_queues.find_allowance(recipient, sender).unwrap_or(0));
        if self.is_full {
            return initial;
        }
        let of_group = (self.groups.get(&(recipient.group, sender.group)).into_iter().flatten())
            .filter(|it| {
                !self.are_groups_full
                    && runtime.inputs.get_counts().parked_bytes < it.max_parked_bytes
            })
            .map(|allowance| allowance.message_count);
        let of_cycle = self.find_cycle_allowance(recipient, sender).map(|it| it.message_count);
        of_group.chain(of_cycle).fold(initial, u32::max)
    }

    fn find_cycle_allowance(&self, recipient: ActorId, sender: ActorId) -> Option<&CycleAllowance> {
        let of_sender = self.step_senders.get(&(recipient.group, sender));
        let allowances = of_sender.into_iter().chain(self.pairs.get(&(recipient, sender)));
        allowances.max_by_key(|allowance| allowance.message_count)
    }

    /// Returns the allowance that `queue` gets in an uncertain cycle, if any. Its messages have a mean
    /// cost of `message_bytes`.
    pub fn plan_uncertain_growth(
        &self,
        FullQueue { recipient, sender, length }: FullQueue,
        message_bytes: usize,
        limits: &Limits,
    ) -> Option<u32> {
        let [soft_limit, hard_limit] = [false, true].map(|it| get_growth_limit(limits, it));
        let queue_bytes = message_bytes * length as usize;
        // Other queues may be outside the cycle, and drain only after it ends. So one with less than an
        // equal share grows beyond the bound. The last eighth is left to certain cycles.
        if queue_bytes < soft_limit / (self.cycle_queue_count + 1)
            && self.cycle_bytes < hard_limit / 8 * 7
        {
            return Some(length.saturating_mul(2));
        }
        // A longer one is charged its new size. With those that have yet to fill their allowances, the
        // long queues then stay below three quarters.
        let is_counted = self.find_cycle_allowance(recipient, sender).is_some();
        let used_bytes = self.cycle_bytes + if is_counted { 0 } else { queue_bytes };
        let free_count = (hard_limit / 2).saturating_sub(used_bytes) / message_bytes.max(1);
        let added_count = free_count.min(length as usize) as u32;
        (self.cycle_bytes < soft_limit && added_count > 0)
            .then(|| length.saturating_add(added_count))
    }

    /// Whether any pair that ends at `recipient` may have a raised allowance.
    pub fn is_raised(&self, recipient: ActorId) -> bool {
        let first_group = self.groups.range((recipient.group, 0)..).next();
        let first_pair = self.pairs.range((recipient, ActorId::default())..).next();
        first_group.is_some_and(|((group, _), _)| *group == recipient.group)
            || first_pair.is_some_and(|((other, _), _)| *other == recipient)
    }

    /// Whether `remove_excess` would remove the next message from `sender`.
    pub fn is_exhausted(
        &self,
        runtime: &ActorRuntime,
        actor: &ActorImage,
        sender: ActorId,
    ) -> bool {
        match self.find_hold_allowance(runtime, sender) {
            None => runtime.step.as_ref().is_some_and(|step| step.has_ordinary_message()),
            Some(allowance) => (actor.inbound.find_index(sender))
                .is_some_and(|index| actor.inbound.get_pending_count(index) >= allowance),
        }
    }

    /// Removes and returns the messages beyond each pair's allowance. The first `min_count` stay,
    /// and so does the input of a turn that is running or unrecorded.
    pub fn remove_excess(
        &self,
        min_count: usize,
        runtime: &mut ActorRuntime,
        actor: &mut ActorMut<'_>,
    ) -> Vec<Envelope> {
        let mut mailbox = std::mem::take(runtime.inputs.open_mailbox());
        let min_count = min_count.max(mailbox.get_taken_count());
        let mut selection = std::mem::take(&mut runtime.inputs.selection);
        if runtime.schedule.state != TurnState::Running {
            selection.clear();
        }
        let mut selected: FxHashMap<_, _> =
            selection.iter_mut().map(|index| (*index, index)).collect();
        // The count and the allowance of each pair.
        let mut pairs = FxHashMap::<u32, (u32, Option<u32>)>::default();
        let (mut index, mut ordinary_count, mut excess) = (0, 0, Vec::new());
        mailbox.retain_envelopes(|envelope| {
            let pair_index = envelope.pair_index as usize;
            let sender = actor.inbound.get_peer(pair_index);
            let (count, allowance) = (pairs.entry(envelope.pair_index))
                .or_insert_with(|| (0, self.find_hold_allowance(runtime, sender)));
            let has_room = allowance.map_or(ordinary_count == 0, |allowance| *count < allowance);
            let selected_index = selected.remove(&index);
            let is_kept = (index as usize) < min_count || selected_index.is_some() || has_room;
            if let Some(selected_index) = selected_index {
                *selected_index -= excess.len() as u32;
            }
            if is_kept {
                *count += 1;
                ordinary_count += usize::from(!is_voter(runtime, sender));
            } else {
                actor.get_inbound_mut().remove_last_pending(pair_index);
                excess.push(*envelope);
            }
            index += 1;
            is_kept
        });
        *runtime.inputs.open_mailbox() = mailbox;
        runtime.inputs.selection = selection;
        runtime.step.iter_mut().for_each(|step| step.ordinary_count = ordinary_count);
        excess
    }

    /// Returns `None` for the ordinary senders of a step actor, which share one message.
    fn find_hold_allowance(&self, runtime: &ActorRuntime, sender: ActorId) -> Option<u32> {
        (is_voter(runtime, sender) || self.is_raised(runtime.schedule.id))
            .then(|| self.get_allowance(runtime, sender))
    }
}

fn is_voter(runtime: &ActorRuntime, sender: ActorId) -> bool {
    runtime.step.as_ref().is_some_and(|step| step.is_voter_group(sender.group))
}

impl ShardHost {
    /// Whether a queue has grown beyond the limits without a confirmed cycle.
    pub fn has_uncertain_growth(&self) -> bool {
        self.flow.allowances.has_uncertain_growth || self.has_grown_voterless_queue()
    }

    /// Call once for each tick of the node.
    pub(in crate::shard) fn measure_raised_queues(&mut self, limits: &Limits, log: &ShardLog) {
        let allowances = &self.flow.allowances;
        // Every actor of a large model can have parked votes.
        let has_raised_queue = !allowances.groups.is_empty() || !allowances.pairs.is_empty();
        let slots = self.flow.drain_rates.keys().copied().take_while(|_| has_raised_queue);
        let slots = slots.filter(|slot| {
            let actor = self.runtimes[*slot].schedule.id;
            allowances.is_raised(actor) && !allowances.voterless_queues.has_actor(actor)
        });
        let mut cycle_queue_count = 0;
        let estimate_cycle_bytes = |slot: Slot| -> usize {
            let ActorImage { id, inbound, .. } = log.image.get_actor(slot);
            let estimate_pair_bytes = |index| {
                let allowance = allowances.find_cycle_allowance(*id, inbound.get_peer(index))?;
                Some(allowance.message_bytes * inbound.get_pending_count(index) as usize)
            };
            let sizes = (0..inbound.get_length()).filter_map(estimate_pair_bytes);
            sizes.inspect(|bytes| cycle_queue_count += usize::from(*bytes > 0)).sum()
        };
        let get_parked_bytes = |slot: Slot| self.runtimes[slot].inputs.get_counts().parked_bytes;
        let parked_bytes: usize = slots.clone().map(get_parked_bytes).sum();
        // Each recipient counts a shared multicast in full.
        let stored_bytes = parked_bytes.min(log.image.get_inbox_bytes());
        let max_bytes = get_growth_limit(limits, true);
        // The estimate reads every pair, and matters only beyond the lower bound.
        let cycle_bytes = match parked_bytes < get_growth_limit(limits, false) {
            true => parked_bytes,
            false => slots.map(estimate_cycle_bytes).sum(),
        };
        let allowances = &mut self.flow.allowances;
        allowances.cycle_bytes =
            cycle_bytes.clamp(stored_bytes.saturating_sub(max_bytes), stored_bytes);
        allowances.cycle_queue_count = cycle_queue_count;
        allowances.is_full = allowances.cycle_bytes >= max_bytes;
        allowances.are_groups_full = stored_bytes >= max_bytes;
    }

    /// Returns the mean cost of the messages from `sender` in the actor's mailbox.
    pub(super) fn measure_message_bytes(
        &mut self,
        slot: Slot,
        sender: ActorId,
        log: &ShardLog,
    ) -> usize {
        let inbound = &log.image.get_actor(slot).inbound;
        let (mut message_count, mut byte_count) = (0, 0);
        for envelope in self.runtimes[slot].inputs.open_mailbox().iter_envelopes(..) {
            if inbound.get_peer(envelope.pair_index as usize) == sender {
                byte_count += envelope.read_message(&self.inbox).get_cost();
                message_count += 1;
            }
        }
        byte_count / message_count.max(1)
    }

    /// Also lifts the pauses and holds that `cycle_allowance` makes unnecessary.
    pub(super) fn raise_allowance(
        &mut self,
        slot: Slot,
        FullQueue { recipient, sender, length }: FullQueue,
        cycle_allowance: CycleAllowance,
        is_certain: bool,
        limits: &Limits,
        log: &ShardLog,
    ) {
        let CycleAllowance { message_count: allowance, message_bytes } = cycle_allowance;
        let allowances = &mut self.flow.allowances;
        if !is_certain && allowances.find_cycle_allowance(recipient, sender).is_none() {
            // The queue may already be long, from its group's allowance. Unless it counts before the
            // next tick, a burst of probes moves all such queues into the bound for cycles.
            let cycle_bytes = allowances.cycle_bytes + message_bytes * length as usize;
            allowances.cycle_bytes = cycle_bytes.min(log.image.get_inbox_bytes());
            allowances.cycle_queue_count += 1;
        }
        let sender_group = self.application.groups.get(&sender.group);
        let is_step_sender = sender_group.is_some_and(|group| !group.voter_groups.is_empty());
        if is_step_sender && is_certain {
            self.flow.allowances.step_senders.insert((recipient.group, sender), cycle_allowance);
        } else {
            self.flow.allowances.pairs.insert((recipient, sender), cycle_allowance);
        }
        if is_step_sender {
            let pair_count = log.image.get_actor(slot).inbound.get_length();
            let parked_bytes = (message_bytes * pair_count).saturating_mul(allowance as usize);
            let group =
                self.flow.allowances.groups.entry((recipient.group, sender.group)).or_default();
            let max_parked_bytes = parked_bytes.max(MIN_GROUP_PARKED_BYTES);
            let added = GroupAllowance { message_count: allowance, max_parked_bytes };
            // Merging them would give a voter with large votes the count of one with small votes.
            if !group.iter().any(|other| other.covers(&added)) {
                group.retain(|other| !added.covers(other));
                group.push(added);
            }
        }
        let restricting = self.flow.paused.keys().chain(self.flow.holders.keys()).copied();
        let is_raised =
            |slot: &Slot| self.flow.allowances.is_raised(self.runtimes[*slot].schedule.id);
        for slot in restricting.filter(is_raised).collect::<Vec<_>>() {
            // From now on the actor holds single pairs.
            if let Some(holds) = self.flow.holders.get_mut(&slot) {
                holds.retain(|&(hold, peer)| {
                    if hold.sender.is_none() {
                        let release = LaneMessage::Release { shard: self.shard, hold };
                        self.flow.messages.push((peer, release));
                    }
                    hold.sender.is_some()
                });
            }
            let pair_count = log.image.get_actor(slot).inbound.get_length();
            self.flow.record_handled_pairs(slot, 0..pair_count as u32);
            self.resume_senders(slot, limits, log);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_queues_leave_room_for_a_short_one() {
        const MIB: usize = 1 << 20;
        let (mut allowances, limits) = (Allowances::default(), Limits::default());
        let build_queue = |key, length| FullQueue {
            length,
            recipient: ActorId::default(),
            sender: ActorId { group: 1, key },
        };
        // The first is just below the bound, and the second is long from its group's allowance.
        let first = build_queue(0, 31);
        let allowance = CycleAllowance { message_count: 31, message_bytes: MIB };
        allowances.pairs.insert((first.recipient, first.sender), allowance);
        (allowances.cycle_bytes, allowances.cycle_queue_count) = (31 * MIB, 1);
        let plan_length =
            |queue| allowances.plan_uncertain_growth(queue, MIB, &limits).unwrap_or(0);
        assert_eq!(plan_length(first), 62);
        let max_length = (17..128).map(|length| plan_length(build_queue(1, length))).max().unwrap();
        allowances.cycle_bytes = (62 + max_length as usize) * MIB;
        assert_eq!(allowances.plan_uncertain_growth(build_queue(2, 4), 1000, &limits), Some(8));
    }
}
