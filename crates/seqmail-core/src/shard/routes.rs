//! The receiving end of one lane's routes: for each source shard, the pairs that it sends to repeatedly.
//!
//! A *target* keeps a pair's recipient and next sequence number, so a routed run names neither. It also
//! keeps the pair's index in its recipient, which saves a search, and for votes a link to their positions.

#[cfg(test)]
mod tests;

use std::iter::repeat_n;
use std::mem;
use std::ops::Range;

use smallvec::SmallVec;

use super::vote_link::VoteLink;
use crate::format::DecodeError;
use crate::format::data::{Exception, Part, RouteId, RoutedRun, Run, RunChecksum, RunReader};
use crate::format::tag::{DeliveryKind, DeliveryTag};
use crate::id::{SequenceNumber, ShardId, Slot};
use crate::prefetch::{prefetch, prefetch_line};

/// About as many as `prefetch_targets` loads.
const TARGET_PREFETCH_DISTANCE: usize = 36;
const UNBOUND: Target = Target { slot: Slot(u32::MAX), rank: 0, fields: 0, link: VoteLink::NONE };

#[derive(Default)]
pub(crate) struct InstalledRoutes {
    /// Sorted by source.
    routes: SmallVec<[Route; 8]>,
    /// Those of all routes, in their order, since a frame reads most of them.
    targets: Vec<Target>,
}

#[derive(Clone, Copy)]
struct Route {
    source: ShardId,
    was_used: bool,
    id: RouteId,
    /// Of its targets. They start at its predecessor's end.
    end: u32,
}

#[derive(Clone, Copy)]
struct Target {
    slot: Slot,
    /// Of its message.
    rank: u32,
    /// The next sequence number, then 16 bits of pair index.
    fields: u64,
    link: VoteLink,
}

/// The target of a routed delivery. A later run may have put another in its place.
#[derive(Clone, Copy)]
pub(crate) struct TargetIndex(u32);

/// One run's targets from `index` onward.
struct TargetCursor<'a> {
    targets: &'a mut [Target],
    /// In `InstalledRoutes::targets`.
    index: u32,
}

#[derive(Debug)]
pub(crate) enum SectionError {
    Malformed(DecodeError),
    /// The sender must send the section again: its table is old, or its route is forgotten.
    Outdated,
}

/// Takes the deliveries of a section, whose messages are at offsets of its body.
pub(crate) trait DeliverySink {
    fn find_slot(&mut self, tag: DeliveryTag) -> Slot;

    fn add_listed(&mut self, tag: DeliveryTag, offset: u32) -> Result<(), DecodeError>;

    /// Its kind is `Next`.
    fn add_routed(
        &mut self,
        slot: Slot,
        offset: u32,
        sequence: SequenceNumber,
        target: TargetIndex,
    );
}

impl From<DecodeError> for SectionError {
    fn from(error: DecodeError) -> Self {
        Self::Malformed(error)
    }
}

impl TargetIndex {
    /// That of a listed delivery.
    pub const LISTED: Self = Self(u32::MAX);
}

impl<'a> TargetCursor<'a> {
    /// Splits off the next `count` targets.
    #[inline(always)]
    fn take_front(&mut self, count: usize) -> Result<Self, DecodeError> {
        let targets =
            self.targets.split_off_mut(..count).ok_or(DecodeError("an exception has no target"))?;
        self.index += count as u32;
        Ok(Self { targets, index: self.index - count as u32 })
    }
}

impl InstalledRoutes {
    /// Returns the probable index of the pair of a delivery from `target`.
    #[inline(always)]
    pub fn get_pair_index(&self, target: TargetIndex) -> usize {
        self.targets.get(target.0 as usize).map_or(0, |target| usize::from(target.fields as u16))
    }

    #[inline]
    pub fn set_pair_index(&mut self, target: TargetIndex, pair_index: usize) {
        if let Some(target) = self.targets.get_mut(target.0 as usize) {
            target.fields = target.fields & !0xffff | u64::from(pair_index as u16);
            target.link = VoteLink::NONE;
        }
    }

    /// Returns the pair index and the link of `target`, if it has one to the planes of `slot`.
    #[inline(always)]
    pub(super) fn find_link(
        &mut self,
        target: TargetIndex,
        slot: Slot,
    ) -> Option<(u32, &mut VoteLink)> {
        let target = self.targets.get_mut(target.0 as usize)?;
        (target.slot == slot && !target.link.is_none())
            .then_some(((target.fields as u16).into(), &mut target.link))
    }

    /// Returns the probable pair index of a vote from `target`, and the low bits of its probable step.
    #[inline(always)]
    pub(super) fn predict_position(
        &self,
        target: TargetIndex,
        sequence: SequenceNumber,
    ) -> Option<(u32, u32)> {
        let target = self.targets.get(target.0 as usize)?;
        Some(((target.fields as u16).into(), target.link.get_low_step(sequence)))
    }

    /// Does nothing unless `target` is still that of a delivery to `slot`.
    pub(super) fn set_link(
        &mut self,
        target: TargetIndex,
        slot: Slot,
        pair_index: usize,
        link: VoteLink,
    ) {
        let is_current = self.targets.get(target.0 as usize).is_some_and(|it| it.slot == slot);
        if is_current && pair_index <= u16::MAX.into() {
            self.set_pair_index(target, pair_index);
            self.targets[target.0 as usize].link = link;
        }
    }

    #[inline]
    pub fn prefetch_targets(&self) {
        prefetch(&self.targets[..]);
    }

    /// Passes a section's deliveries to `sink`, each pair's in order. After an error, neither they nor
    /// the routes may be used.
    #[inline]
    pub fn read_section(
        &mut self,
        mut reader: RunReader<'_>,
        sink: &mut impl DeliverySink,
    ) -> Result<(), SectionError> {
        let mut next_index = 0;
        while let Some(run) = reader.read_run()? {
            match run {
                Run::Listed(count) => {
                    for _ in 0..count {
                        let (tag, offset) = reader.read_delivery()?;
                        sink.add_listed(tag, offset)?;
                    }
                }
                Run::Routed(run) => {
                    let range =
                        self.find_targets(&run, &mut next_index).ok_or(SectionError::Outdated)?;
                    let index = range.start as u32;
                    let targets = TargetCursor { targets: &mut self.targets[range], index };
                    read_routed_run(targets, &run, &mut reader, sink)?;
                }
            }
        }
        Ok(())
    }

    /// Forgets the routes that have not been used since the last call. A sender that names one is
    /// rewound, and installs it again.
    pub fn remove_unused(&mut self) {
        for index in (0..self.routes.len()).rev() {
            if !mem::take(&mut self.routes[index].was_used) {
                self.resize_route(index, 0);
                self.routes.remove(index);
            }
        }
        self.targets.shrink_to_fit();
    }

    /// Returns the range of the run's targets, which covers its exceptions. Runs are usually in the order
    /// of their routes, so `next_index` is tried first.
    #[inline(always)]
    fn find_targets(
        &mut self,
        run: &RoutedRun<'_>,
        next_index: &mut usize,
    ) -> Option<Range<usize>> {
        let Part { source, route_id: id, .. } = run.part;
        let index = match self.routes.get(*next_index) {
            Some(route) if route.source == source => *next_index,
            _ => self.routes.partition_point(|route| route.source < source),
        };
        *next_index = index + 1;
        let is_new_route = run.is_first
            || (planted_bug!(ForgottenRouteCountsAsEmpty)
                && self.routes.get(index).is_none_or(|route| route.source != source));
        if is_new_route {
            self.reset_route(index, source, id);
        }
        let route = self.routes.get_mut(index).filter(|it| (it.source, it.id) == (source, id))?;
        route.was_used = true;
        if self.get_range(index).len() < run.exception_end as usize {
            self.resize_route(index, run.exception_end as usize);
        }
        Some(self.get_range(index))
    }

    #[inline(always)]
    fn get_range(&self, index: usize) -> Range<usize> {
        let start = index.checked_sub(1).map_or(0, |previous| self.routes[previous].end);
        start as usize..self.routes[index].end as usize
    }

    #[cold]
    fn reset_route(&mut self, index: usize, source: ShardId, id: RouteId) {
        if self.routes.get(index).is_none_or(|route| route.source != source) {
            let end = index.checked_sub(1).map_or(0, |previous| self.routes[previous].end);
            self.routes.insert(index, Route { source, was_used: true, id, end });
        }
        if !planted_bug!(NewRouteKeepsTargets) {
            self.resize_route(index, 0);
        }
        self.routes[index].id = id;
    }

    #[cold]
    fn resize_route(&mut self, index: usize, length: usize) {
        let Range { start, end } = self.get_range(index);
        let kept_end = end.min(start + length);
        self.targets.splice(kept_end..end, repeat_n(UNBOUND, start + length - kept_end));
        for route in &mut self.routes[index..] {
            route.end = (route.end as usize - end + start + length) as u32;
        }
    }
}

#[inline(always)]
fn read_routed_run(
    mut targets: TargetCursor<'_>,
    run: &RoutedRun<'_>,
    reader: &mut RunReader<'_>,
    sink: &mut impl DeliverySink,
) -> Result<(), DecodeError> {
    let mut checksum = RunChecksum::default();
    for _ in 0..run.exception_count {
        let (distance, exception) = reader.read_exception()?;
        let (regular, exceptional) = (targets.take_front(distance)?, targets.take_front(1)?);
        deliver_targets(regular, run.part, reader, &mut checksum, sink);
        if let Exception::Binding(tag, rank) = exception {
            if tag.get_kind() != DeliveryKind::Next {
                return Err(DecodeError("a binding opens or closes its pair"));
            }
            let (slot, fields) = (sink.find_slot(tag), tag.get_sequence().0 << 16);
            exceptional.targets[0] = Target { slot, rank, fields, link: VoteLink::NONE };
            deliver_targets(exceptional, run.part, reader, &mut checksum, sink);
        }
    }
    deliver_targets(targets, run.part, reader, &mut checksum, sink);
    if checksum != run.checksum && !planted_bug!(RunChecksumIgnored) {
        return Err(DecodeError("a route's targets differ from those of its sender"));
    }
    Ok(())
}

#[inline(always)]
fn deliver_targets(
    TargetCursor { targets, index: first_index }: TargetCursor<'_>,
    part: Part<'_>,
    reader: &RunReader<'_>,
    checksum: &mut RunChecksum,
    sink: &mut impl DeliverySink,
) {
    for (target, target_index) in targets.iter_mut().zip(first_index..) {
        prefetch_line(std::ptr::from_ref(target).wrapping_add(TARGET_PREFETCH_DISTANCE).cast());
        let Target { slot, rank, fields, .. } = target;
        if *slot != UNBOUND.slot
            && let Some(index) = part.find_message_index(*rank)
        {
            let offset = reader.get_offset(part.first_message.wrapping_add(index));
            let sequence = SequenceNumber(*fields >> 16);
            sink.add_routed(*slot, offset, sequence, TargetIndex(target_index));
            checksum.add_delivery(sequence, index);
            *fields = fields.wrapping_add(1 << 16);
        }
    }
}
