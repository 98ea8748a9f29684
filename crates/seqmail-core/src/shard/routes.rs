//! The receiving end of one lane's routes: for each source shard, the pairs that it sends to repeatedly.
//!
//! A *target* keeps a pair's recipient and next sequence number, so a routed run names neither. That only
//! saves their transmission and lookup: each delivery is still checked against its pair's counter.

#[cfg(test)]
mod tests;

use std::iter::repeat_n;
use std::mem;
use std::ops::Range;

use smallvec::SmallVec;

use crate::format::DecodeError;
use crate::format::data::{Exception, Part, RouteId, RoutedRun, Run, RunChecksum, RunReader};
use crate::format::tag::{DeliveryKind, DeliveryTag};
use crate::id::{SequenceNumber, ShardId, Slot};
use crate::prefetch::prefetch;

const UNBOUND: Target = Target { slot: Slot(u32::MAX), rank: 0, next_sequence: SequenceNumber(0) };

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
    next_sequence: SequenceNumber,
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
    fn add_routed(&mut self, slot: Slot, offset: u32, sequence: SequenceNumber);
}

impl From<DecodeError> for SectionError {
    fn from(error: DecodeError) -> Self {
        Self::Malformed(error)
    }
}

impl InstalledRoutes {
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
        while let Some(run) = reader.read_run()? {
            match run {
                Run::Listed(count) => {
                    for _ in 0..count {
                        let (tag, offset) = reader.read_delivery()?;
                        sink.add_listed(tag, offset)?;
                    }
                }
                Run::Routed(run) => {
                    let range = self.find_targets(&run).ok_or(SectionError::Outdated)?;
                    read_routed_run(&mut self.targets[range], &run, &mut reader, sink)?;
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

    /// Returns the range of the run's targets, which covers its exceptions.
    #[inline(always)]
    fn find_targets(&mut self, run: &RoutedRun<'_>) -> Option<Range<usize>> {
        let Part { source, route_id: id, .. } = run.part;
        let index = self.routes.partition_point(|route| route.source < source);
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
    mut targets: &mut [Target],
    run: &RoutedRun<'_>,
    reader: &mut RunReader<'_>,
    sink: &mut impl DeliverySink,
) -> Result<(), DecodeError> {
    let mut checksum = RunChecksum::default();
    for _ in 0..run.exception_count {
        let (distance, exception) = reader.read_exception()?;
        let split = targets.split_at_mut_checked(distance);
        let split = split.and_then(|(regular, others)| Some((regular, others.split_first_mut()?)));
        let (regular, (target, others)) = split.ok_or(DecodeError("an exception has no target"))?;
        deliver_targets(regular, run.part, reader, &mut checksum, sink);
        if let Exception::Binding(tag, rank) = exception {
            if tag.get_kind() != DeliveryKind::Next {
                return Err(DecodeError("a binding opens or closes its pair"));
            }
            *target = Target { slot: sink.find_slot(tag), rank, next_sequence: tag.get_sequence() };
            deliver_targets(std::slice::from_mut(target), run.part, reader, &mut checksum, sink);
        }
        targets = others;
    }
    deliver_targets(targets, run.part, reader, &mut checksum, sink);
    if checksum != run.checksum && !planted_bug!(RunChecksumIgnored) {
        return Err(DecodeError("a route's targets differ from those of its sender"));
    }
    Ok(())
}

#[inline(always)]
fn deliver_targets(
    targets: &mut [Target],
    part: Part<'_>,
    reader: &RunReader<'_>,
    checksum: &mut RunChecksum,
    sink: &mut impl DeliverySink,
) {
    for Target { slot, rank, next_sequence } in targets {
        if *slot != UNBOUND.slot
            && let Some(index) = part.find_message_index(*rank)
        {
            let offset = reader.get_offset(part.first_message.wrapping_add(index));
            sink.add_routed(*slot, offset, *next_sequence);
            checksum.add_delivery(*next_sequence, index);
            *next_sequence = next_sequence.add_count(1_u32);
        }
    }
}
