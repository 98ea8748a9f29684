//! The share of a source shard's route that goes to one peer.
//!
//! It is a copy of the targets that the peer's lanes keep, each with the sequence number that it expects
//! next. A delivery is left out of its run only if this copy predicts it exactly, and is a binding
//! otherwise. So a route can cost bytes, but cannot change what is delivered.
//!
//! While each round repeats the last, so do the runs and the messages of a part, and no target is read.

use std::time::Duration;

use smallvec::SmallVec;

use super::data_message::{PartWriter, RoutedMessage};
use super::lane::Lane;
use super::lane_set::{LaneSet, MAX_LANE_COUNT, PeerIndex};
use super::round::{ABSENT_MESSAGE, Round, is_routed};
use super::source_route::Pair;
use crate::format::data::{Exception, RouteId, RunChecksum};
use crate::format::peer::LaneId;
use crate::format::tag::{DeliveryKind, DeliveryTag};
use crate::id::{SequenceNumber, ShardId};
use crate::metrics::Work;
use crate::prefetch::prefetch;
use crate::time::Instant;

/// The `Target::get_next_sequence` that no delivery has.
const UNBOUND: u64 = u64::MAX >> 8;

pub(super) struct LinkRoute {
    pub peer: PeerIndex,
    id: RouteId,
    /// The lanes and the number of distinct sends of `targets`.
    lane_set: LaneSet,
    send_count: u32,
    /// The number of the last round that was written, if it was a repeat and had every target.
    repeated_round: Option<u64>,
    /// That round's messages.
    repeated_messages: Vec<RoutedMessage>,
    /// What each target's next sequence number lacks.
    repeat_count: u64,
    /// In the order of their pairs. A lane's receiver numbers those of that lane.
    targets: Vec<Target>,
    /// By lane.
    installations: SmallVec<[Installation; 8]>,
}

#[derive(Clone, Copy)]
struct Target {
    /// The next sequence number, then eight bits of lane.
    fields: u64,
    pair: u32,
    send: u32,
}

#[derive(Clone, Copy, Default)]
struct Installation {
    /// The opening of the lane whose receiver has the targets, or 0 if all are unbound.
    lane_id: LaneId,
    used_at: Instant,
    /// Of the last run.
    delivery_count: u32,
    checksum: RunChecksum,
}

/// What a round has for one peer.
#[derive(Clone, Copy, Default)]
pub(super) struct Share {
    pub lane_set: LaneSet,
    pub delivery_count: u32,
    pub message_bytes: u32,
}

/// One lane's routed run so far.
#[derive(Clone, Copy, Default)]
#[repr(align(16))]
pub(super) struct RunTotals {
    target_count: u32,
    delivery_count: u32,
    checksum: RunChecksum,
}

/// What `LinkRoute::write_runs` reads.
pub(super) struct RunInput<'a> {
    pub source: ShardId,
    pub pairs: &'a [Pair],
    pub round: &'a Round,
    /// Each of `lane_set` is open.
    pub lanes: &'a [Lane],
    pub lane_set: LaneSet,
    pub now: Instant,
    /// A receiver keeps an unused route for longer than this.
    pub max_idle_time: Duration,
}

impl Target {
    #[inline(always)]
    fn get_lane(self) -> usize {
        self.fields as usize % MAX_LANE_COUNT
    }

    #[inline(always)]
    fn get_next_sequence(self) -> u64 {
        self.fields >> 8
    }

    #[inline(always)]
    fn set_next_sequence(&mut self, sequence: u64) {
        self.fields = sequence << 8 | self.fields & 0xff;
    }
}

impl LinkRoute {
    pub fn new(peer: PeerIndex, last_route_id: &mut RouteId) -> Self {
        *last_route_id = last_route_id.wrapping_add(1);
        Self {
            peer,
            id: *last_route_id,
            lane_set: LaneSet::default(),
            send_count: 0,
            repeated_round: None,
            repeated_messages: Vec::new(),
            repeat_count: 0,
            targets: Vec::new(),
            installations: SmallVec::new(),
        }
    }

    /// `pair` must be higher than that of every earlier target.
    pub fn add_target(&mut self, pair: u32, send: u32, lane: usize) {
        self.end_repeats();
        self.send_count += u32::from(self.targets.last().is_none_or(|last| last.send != send));
        self.lane_set.insert(lane);
        if self.targets.len() == self.targets.capacity() {
            // Links are numerous and long-lived, so they do not double.
            self.targets.reserve_exact(4 + self.targets.len() / 4);
        }
        self.targets.push(Target { fields: UNBOUND << 8 | lane as u64, pair, send });
        self.installations.resize(self.installations.len().max(lane + 1), Installation::default());
    }

    #[inline]
    pub fn prefetch_targets(&self) {
        prefetch(&self.targets[..]);
    }

    /// Loads what `write_runs` probably reads.
    #[inline]
    pub fn prefetch_run_input(&self) {
        match self.repeated_round {
            Some(_) => prefetch(&self.repeated_messages[..]),
            None => self.prefetch_targets(),
        }
    }

    /// Returns the share of a complete round whose messages all have `message_length`.
    #[inline(always)]
    pub fn get_complete_share(&self, message_length: u32) -> Share {
        let (delivery_count, message_bytes) =
            (self.targets.len() as u32, self.send_count * message_length);
        Share { lane_set: self.lane_set, delivery_count, message_bytes }
    }

    /// `round` must have been matched against the whole route. `get_length` takes a message's number.
    #[inline(always)]
    pub fn measure_share(&self, round: &Round, get_length: impl Fn(&u32) -> u32) -> Share {
        let (mut share, mut last_send) = (Share::default(), u32::MAX);
        for target in self.targets.iter().filter(|it| is_routed(round.sequences[it.pair as usize]))
        {
            let is_new_message = std::mem::replace(&mut last_send, target.send) != target.send;
            share.message_bytes +=
                get_length(&round.send_messages[target.send as usize]) * u32::from(is_new_message);
            share.delivery_count += 1;
            share.lane_set.insert(target.get_lane());
        }
        share
    }

    /// Iterates over the lane, the tag and the message of each delivery that `round` has here.
    pub fn iter_deliveries(
        &self,
        pairs: &[Pair],
        round: &Round,
    ) -> impl Iterator<Item = (usize, DeliveryTag, u32)> {
        self.targets.iter().filter_map(|target| {
            let sequence =
                *round.sequences.get(target.pair as usize).filter(|it| is_routed(**it))?;
            let tag = build_tag(pairs[target.pair as usize], sequence);
            Some((target.get_lane(), tag, round.send_messages[target.send as usize]))
        })
    }

    /// Writes a part, with a routed run for each lane that has a delivery in it. They must be sent.
    #[inline]
    pub fn write_runs(&mut self, input: RunInput<'_>, writer: &mut PartWriter<'_>) {
        let (round, lane_set) = (input.round, input.lane_set & self.lane_set);
        let stale_set = self.find_stale_lanes(&input, lane_set);
        let is_whole_repeat = round.is_repeat && lane_set == self.lane_set;
        if is_whole_repeat
            && stale_set.is_empty()
            && self
                .repeated_round
                .is_some_and(|number| number + 1 == round.number || planted_bug!(RepeatSkipsRound))
        {
            return self.repeat_runs(&input, writer);
        }
        self.end_repeats();
        self.unbind_lanes(stale_set);
        let ((message_count, rank_count), binding_count) = self.advance_targets(&input, writer);
        let messages = std::mem::take(writer.routed_messages);
        let route = (input.source, self.id);
        let part_index = writer.add_routed_messages(
            route,
            &messages[..message_count],
            rank_count,
            &round.send_messages,
        );
        // The route may have grown since the round.
        if is_whole_repeat
            && self.targets.last().is_some_and(|last| (last.pair as usize) < round.sequences.len())
        {
            self.repeated_round = Some(round.number);
            self.repeated_messages = messages[..message_count].to_vec();
        }
        *writer.routed_messages = messages;
        for lane in lane_set.iter() {
            let RunTotals { delivery_count, checksum, .. } = writer.run_totals[lane];
            writer.counts[Work::RoutedDelivery] += u64::from(delivery_count);
            writer.sections[lane].add_deliveries(delivery_count);
            let runs = &mut writer.sections[lane].runs;
            if delivery_count == 0 {
                runs.clear_exceptions();
                continue;
            }
            let installation = &mut self.installations[lane];
            runs.write_routed_run(part_index, installation.lane_id == 0, checksum);
            let lane_id = input.lanes[lane].get_id().expect("the lane is open");
            *installation = Installation { lane_id, used_at: input.now, delivery_count, checksum };
        }
        writer.counts[Work::RoutedDelivery] -= binding_count;
    }

    /// Writes the last round's part again, with each sequence number higher by 1.
    #[inline(always)]
    fn repeat_runs(&mut self, input: &RunInput<'_>, writer: &mut PartWriter<'_>) {
        (self.repeated_round, self.repeat_count) =
            (Some(input.round.number), self.repeat_count + 1);
        let (route, send_messages) = ((input.source, self.id), &input.round.send_messages);
        let part_index = writer.add_routed_messages(
            route,
            &self.repeated_messages,
            self.send_count,
            send_messages,
        );
        for lane in self.lane_set.iter() {
            let Installation { used_at, delivery_count, checksum, .. } =
                &mut self.installations[lane];
            *used_at = input.now;
            checksum.increment_sequences(*delivery_count);
            writer.sections[lane].add_deliveries(*delivery_count);
            writer.sections[lane].runs.write_routed_run(part_index, false, *checksum);
        }
        writer.counts[Work::RoutedDelivery] += self.targets.len() as u64;
    }

    /// Call before the targets' sequence numbers are read or changed.
    #[inline]
    fn end_repeats(&mut self) {
        if self.repeated_round.take().is_some() {
            let count = std::mem::take(&mut self.repeat_count);
            self.targets
                .iter_mut()
                .for_each(|it| it.set_next_sequence(it.get_next_sequence() + count));
            self.repeated_messages = Vec::new();
        }
    }

    /// Returns those of `lane_set` whose receivers may not have the targets any more.
    #[inline(always)]
    fn find_stale_lanes(&self, input: &RunInput<'_>, lane_set: LaneSet) -> LaneSet {
        let min_used_at =
            Instant(input.now.0.saturating_sub(input.max_idle_time.as_micros() as u64));
        lane_set.filter(|lane| {
            let Installation { lane_id, used_at, .. } = self.installations[lane];
            let is_reopened = input.lanes[lane].get_id() != Some(lane_id);
            lane_id != 0 && (is_reopened || used_at < min_used_at)
        })
    }

    #[inline(always)]
    fn unbind_lanes(&mut self, stale_set: LaneSet) {
        if !stale_set.is_empty() {
            stale_set.iter().for_each(|lane| self.installations[lane].lane_id = 0);
            let stale = self.targets.iter_mut().filter(|it| stale_set.contains(it.get_lane()));
            stale.for_each(|target| target.set_next_sequence(UNBOUND));
        }
    }

    /// Adds the round's deliveries to the writer's run totals, exceptions and routed messages.
    /// Returns the number of those messages with that of a round that lacks none, and the bindings.
    #[inline(always)]
    fn advance_targets(
        &mut self,
        input: &RunInput<'_>,
        writer: &mut PartWriter<'_>,
    ) -> ((usize, u32), u64) {
        let RunInput { pairs, round, lane_set, .. } = *input;
        writer.run_totals[..self.installations.len()].fill(RunTotals::default());
        if writer.routed_messages.len() < self.targets.len() {
            writer.routed_messages.resize(self.targets.len(), RoutedMessage::default());
        }
        let messages = &mut writer.routed_messages[..];
        let (mut rank_count, mut message_count, mut binding_count) = (0, 0, 0);
        let (mut last_send, mut last_present_send) = (u32::MAX, u32::MAX);
        for target in &mut self.targets {
            // The route may have grown since the round.
            let Some(&sequence) = round.sequences.get(target.pair as usize) else { break };
            let (lane, send) = (target.get_lane(), target.send);
            rank_count += u32::from(std::mem::replace(&mut last_send, send) != send);
            let (rank, totals) = (rank_count - 1, &mut writer.run_totals[lane]);
            totals.target_count += 1;
            if !lane_set.contains(lane) {
                continue;
            }
            let is_predicted = sequence == target.get_next_sequence()
                || (planted_bug!(RouteIgnoresListedDelivery)
                    && is_routed(sequence)
                    && target.get_next_sequence() != UNBOUND);
            if !is_predicted {
                let (index, runs) = (totals.target_count - 1, &mut writer.sections[lane].runs);
                if !is_routed(sequence) {
                    if round.send_messages[send as usize] != ABSENT_MESSAGE
                        && target.get_next_sequence() != UNBOUND
                        && !planted_bug!(RouteOmitsAbsence)
                    {
                        runs.add_exception(index, Exception::Absent);
                    }
                    continue;
                }
                let tag = build_tag(pairs[target.pair as usize], sequence);
                runs.add_exception(index, Exception::Binding(tag, rank));
                target.set_next_sequence(sequence);
                binding_count += 1;
            }
            let sequence = target.get_next_sequence();
            target.set_next_sequence(sequence + 1);
            // Whether the peer has the message already is not predictable, so nothing branches on it.
            messages[message_count] = RoutedMessage { send, rank, lane: lane as u32 };
            message_count += usize::from(std::mem::replace(&mut last_present_send, send) != send);
            totals.delivery_count += 1;
            totals.checksum.add_delivery(SequenceNumber(sequence), message_count as u32 - 1);
        }
        ((message_count, rank_count), binding_count)
    }
}

#[inline(always)]
fn build_tag(pair: Pair, sequence: u64) -> DeliveryTag {
    DeliveryTag::new(pair.get_recipient(), SequenceNumber(sequence), DeliveryKind::Next)
}
