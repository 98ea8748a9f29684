//! The body of a data message: a section for each lane, the parts, and then each message once.
//!
//! A section is runs of deliveries. A *listed* run names each recipient, sequence number and message.
//! A *routed* run names only a part, which is one round of a source shard's route, and its exceptions:
//! the receiver keeps the route's targets, and each counts its own sequence numbers.

use std::ops::Range;

use super::DecodeError;
use super::codec::{Reader, Writer, write_varints};
use super::peer::LaneId;
use super::tag::{DeliveryKind, DeliveryTag, TagCodec};
use crate::id::{ActorId, SequenceNumber, ShardId};

/// The most targets that one lane has in one route.
pub(crate) const MAX_TARGET_COUNT: u32 = 1 << 16;
const OFFSET_BYTES: usize = 4;
const PART_BYTES: usize = 14;
/// 32 presence bits, and the number of set bits before them.
const PRESENCE_BYTES: usize = 8;
const NO_PRESENCE: u32 = u32::MAX;

/// Distinguishes the routes of one source shard on one opening of a lane.
pub(crate) type RouteId = u32;

/// One lane's share of a data message.
#[derive(Clone)]
pub(crate) struct DataSection {
    pub header: SectionHeader,
    /// Counts the data messages that the sender has sent this node. An ack returns it.
    pub message_number: u64,
    /// Whether a delivery is of the kind `First`.
    pub has_first_delivery: bool,
    /// Ranges of the body. The messages follow `offsets`.
    runs: Range<u32>,
    parts: Range<u32>,
    offsets: Range<u32>,
}

#[derive(Clone, Copy)]
pub(crate) struct SectionHeader {
    pub shard: ShardId,
    pub lane_id: LaneId,
    pub delivery_count: u32,
    /// What the deliveries are charged against the lane's window.
    pub cost: u32,
}

/// Everything of a data message apart from the messages themselves.
#[derive(Default)]
pub(crate) struct DataHead {
    sections: Vec<u8>,
    parts: Vec<[u8; PART_BYTES]>,
    presence: Vec<[u32; 2]>,
    /// They count from the first message.
    pub offsets: Vec<u32>,
}

/// Writes the runs of one section.
#[derive(Default)]
pub(crate) struct RunWriter {
    runs: Vec<u8>,
    tags: TagCodec,
    /// The deliveries of the listed run at the end of `runs`, and the offset of its count.
    listed_count: u32,
    listed_offset: usize,
    has_first_delivery: bool,
    exceptions: Vec<u8>,
    exception_count: u32,
    /// The target after that of the last exception.
    next_target: u32,
}

/// Reads the runs of one section.
pub(crate) struct RunReader<'a> {
    runs: Reader<'a>,
    tags: TagCodec,
    parts: &'a [[u8; PART_BYTES]],
    presence: &'a [[u8; PRESENCE_BYTES]],
    offsets: &'a [[u8; OFFSET_BYTES]],
    messages_start: u32,
}

pub(crate) enum Run<'a> {
    /// This many calls of `read_delivery` must follow.
    Listed(u32),
    /// `exception_count` calls of `read_exception` must follow.
    Routed(RoutedRun<'a>),
}

pub(crate) struct RoutedRun<'a> {
    pub part: Part<'a>,
    /// The lane's targets of any earlier route of the source are void.
    pub is_first: bool,
    pub checksum: RunChecksum,
    pub exception_count: u32,
    /// Every exception is of a target below it.
    pub exception_end: u32,
}

/// One round of a route. A message's *rank* is its index in a round that lacks none.
#[derive(Clone, Copy)]
pub(crate) struct Part<'a> {
    pub source: ShardId,
    pub route_id: RouteId,
    pub first_message: u32,
    /// `None` if no message is absent.
    presence: Option<&'a [[u8; PRESENCE_BYTES]]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Exception {
    /// The target gets nothing in this round, although its message is present.
    Absent,
    /// Sets the target before it gets its message: the tag of this delivery, and the message's rank.
    Binding(DeliveryTag, u32),
}

/// Covers what a routed run leaves out, so that the receiver notices any target that differs from the
/// sender's copy of it before it delivers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct RunChecksum(u16);

impl RunChecksum {
    /// `message_index` counts from the part's first message.
    #[inline(always)]
    pub fn add_delivery(&mut self, sequence: SequenceNumber, message_index: u32) {
        let term = (sequence.0 as u16).wrapping_add((message_index as u16).wrapping_mul(257));
        self.0 = self.0.wrapping_add(term);
    }

    /// Adds 1 to the sequence number of each of the run's `delivery_count` deliveries.
    #[inline(always)]
    pub fn increment_sequences(&mut self, delivery_count: u32) {
        self.0 = self.0.wrapping_add(delivery_count as u16);
    }
}

impl DataHead {
    pub fn clear(&mut self) {
        self.sections.clear();
        self.parts.clear();
        self.presence.clear();
        self.offsets.clear();
    }

    /// Adds a part whose messages come next, and returns its index. `ranks` ascend, and are those
    /// of the messages that are present, out of `rank_count`.
    #[inline]
    pub fn add_part(
        &mut self,
        (source, route_id): (ShardId, RouteId),
        ranks: impl ExactSizeIterator<Item = u32>,
        rank_count: u32,
    ) -> u32 {
        let is_complete = ranks.len() == rank_count as usize;
        let presence_start = if is_complete { NO_PRESENCE } else { self.presence.len() as u32 };
        if !is_complete {
            self.presence.resize((presence_start + rank_count.div_ceil(32)) as usize, [0; 2]);
            let words = &mut self.presence[presence_start as usize..];
            ranks.for_each(|rank| words[rank as usize / 32][0] |= 1 << (rank % 32));
            let mut count = 0;
            for [bits, earlier_count] in words {
                *earlier_count = count;
                count += bits.count_ones();
            }
        }
        let mut part = [0; PART_BYTES];
        let fields = [route_id, self.offsets.len() as u32, presence_start].map(u32::to_le_bytes);
        part[..12].copy_from_slice(fields.as_flattened());
        part[12..].copy_from_slice(&source.0.to_le_bytes());
        self.parts.push(part);
        self.parts.len() as u32 - 1
    }

    /// Leaves `runs` empty.
    #[inline]
    pub fn add_section(&mut self, header: SectionHeader, runs: &mut RunWriter) {
        runs.finish_listed_run();
        runs.tags = TagCodec::default();
        let SectionHeader { shard, lane_id, delivery_count, cost } = header;
        let fields = [shard.0.into(), lane_id, delivery_count.into(), cost.into()];
        write_varints(&mut self.sections, fields);
        let has_first_delivery = std::mem::take(&mut runs.has_first_delivery);
        self.sections.write_length(runs.runs.len() << 1 | usize::from(has_first_delivery));
        self.sections.extend_from_slice(&runs.runs);
        runs.runs.clear();
    }

    /// The messages must follow.
    pub fn write(&self, message_number: u64, body: &mut Vec<u8>) {
        body.write_varint(message_number);
        body.write_bytes(&self.sections);
        let counts = [self.parts.len(), self.presence.len(), self.offsets.len()];
        write_varints(body, counts.map(|count| count as u64));
        body.extend_from_slice(self.parts.as_flattened());
        for words in [self.presence.as_flattened(), &self.offsets] {
            body.extend(words.iter().flat_map(|word| word.to_le_bytes()));
        }
    }
}

impl RunWriter {
    #[inline(always)]
    pub fn get_length(&self) -> usize {
        self.runs.len()
    }

    /// Adds a delivery to the listed run at the end, or starts one.
    #[inline(always)]
    pub fn write_listed_delivery(&mut self, tag: DeliveryTag, message_index: u32) {
        if self.listed_count == 0 {
            self.listed_offset = self.runs.len() + 1;
            self.runs.extend_from_slice(&[0; 5]);
        }
        self.listed_count += 1;
        self.has_first_delivery |= tag.get_kind() == DeliveryKind::First;
        self.tags.write_tag(&mut self.runs, tag);
        self.runs.write_varint(message_index.into());
    }

    /// Adds an exception to the next routed run. The targets must ascend.
    #[inline]
    pub fn add_exception(&mut self, target: u32, exception: Exception) {
        let distance = u64::from(target - self.next_target);
        (self.next_target, self.exception_count) = (target + 1, self.exception_count + 1);
        self.exceptions.write_varint(distance << 1 | u64::from(exception != Exception::Absent));
        if let Exception::Binding(tag, rank) = exception {
            self.tags.write_tag(&mut self.exceptions, tag);
            self.exceptions.write_varint(rank.into());
        }
    }

    #[inline]
    pub fn write_routed_run(&mut self, part_index: u32, is_first: bool, checksum: RunChecksum) {
        self.finish_listed_run();
        let flags = u64::from(is_first) << 2 | u64::from(self.exception_count > 0) << 1 | 1;
        self.runs.write_varint(u64::from(part_index) << 3 | flags);
        self.runs.extend_from_slice(&checksum.0.to_le_bytes());
        if self.exception_count > 0 {
            write_varints(&mut self.runs, [self.exception_count.into(), self.next_target.into()]);
            self.runs.extend_from_slice(&self.exceptions);
            self.clear_exceptions();
        }
    }

    /// Call instead of `write_routed_run` if the run has no delivery.
    #[inline]
    pub fn clear_exceptions(&mut self) {
        self.exceptions.clear();
        (self.exception_count, self.next_target) = (0, 0);
    }

    #[inline(always)]
    fn finish_listed_run(&mut self) {
        if self.listed_count > 0 {
            let count = std::mem::take(&mut self.listed_count).to_le_bytes();
            self.runs[self.listed_offset..][..4].copy_from_slice(&count);
        }
    }
}

impl DataSection {
    /// `body` is the one that has this section.
    #[inline]
    pub fn read_runs<'a>(&self, body: &'a [u8]) -> RunReader<'a> {
        let get_bytes = |range: Range<u32>| &body[range.start as usize..range.end as usize];
        RunReader {
            runs: Reader::new(get_bytes(self.runs.clone())),
            tags: TagCodec::default(),
            parts: get_bytes(self.parts.clone()).as_chunks().0,
            presence: get_bytes(self.parts.end..self.offsets.start).as_chunks().0,
            offsets: get_bytes(self.offsets.clone()).as_chunks().0,
            messages_start: self.offsets.end,
        }
    }
}

impl<'a> RunReader<'a> {
    #[inline(always)]
    pub fn read_run(&mut self) -> Result<Option<Run<'a>>, DecodeError> {
        if self.runs.is_empty() {
            return Ok(None);
        }
        let code = self.runs.read_varint()?;
        if code & 1 == 0 {
            return Ok(Some(Run::Listed(self.runs.read_u32()?)));
        }
        let part = self.read_part(code >> 3).ok_or(DecodeError("a run names no valid part"))?;
        let checksum = RunChecksum(u16::from_le_bytes(self.runs.read_array()?));
        let (exception_count, exception_end) = match code & 2 {
            0 => (0, 0),
            _ => (self.runs.read_integer()?, self.runs.read_integer()?),
        };
        if exception_end > MAX_TARGET_COUNT {
            return Err(DecodeError("a route has too many targets"));
        }
        let is_first = code & 4 != 0;
        Ok(Some(Run::Routed(RoutedRun {
            part,
            is_first,
            checksum,
            exception_count,
            exception_end,
        })))
    }

    /// Returns the tag and the offset of its message in the body.
    #[inline(always)]
    pub fn read_delivery(&mut self) -> Result<(DeliveryTag, u32), DecodeError> {
        let (tag, index) = (self.tags.read_tag(&mut self.runs)?, self.runs.read_integer()?);
        Ok((tag, self.get_offset(index)))
    }

    /// Returns the number of targets since the previous exception's, and the exception.
    #[inline(always)]
    pub fn read_exception(&mut self) -> Result<(usize, Exception), DecodeError> {
        let code: u32 = self.runs.read_integer()?;
        let exception = match code & 1 {
            0 => Exception::Absent,
            _ => Exception::Binding(self.tags.read_tag(&mut self.runs)?, self.runs.read_integer()?),
        };
        Ok((code as usize >> 1, exception))
    }

    /// Returns whether any delivery of the kind `First` has a recipient that `is_match`.
    pub fn has_first_delivery_to(
        mut self,
        is_match: impl Fn(ActorId) -> bool,
    ) -> Result<bool, DecodeError> {
        while let Some(run) = self.read_run()? {
            match run {
                Run::Routed(run) => {
                    (0..run.exception_count).try_for_each(|_| self.read_exception().map(drop))?
                }
                Run::Listed(count) => {
                    for _ in 0..count {
                        let (tag, _) = self.read_delivery()?;
                        if tag.get_kind() == DeliveryKind::First && is_match(tag.get_recipient()) {
                            return Ok(true);
                        }
                    }
                }
            }
        }
        Ok(false)
    }

    /// Returns the message's offset in the body. No message is at the offset of an unknown index.
    #[inline(always)]
    pub fn get_offset(&self, index: u32) -> u32 {
        let offset = self.offsets.get(index as usize).copied().map(u32::from_le_bytes);
        offset.unwrap_or(u32::MAX).saturating_add(self.messages_start)
    }

    #[inline(always)]
    fn read_part(&self, index: u64) -> Option<Part<'a>> {
        let (words, source) = self.parts.get(usize::try_from(index).ok()?)?.as_chunks::<4>();
        let [route_id, first_message, start] = [0, 1, 2].map(|it| u32::from_le_bytes(words[it]));
        let presence = match start {
            NO_PRESENCE => None,
            _ => Some(self.presence.get(start as usize..)?),
        };
        let source = ShardId(u16::from_le_bytes([source[0], source[1]]));
        Some(Part { source, route_id, first_message, presence })
    }
}

impl Part<'_> {
    /// Returns the index from `first_message` of the message with `rank`, if it is present.
    #[inline(always)]
    pub fn find_message_index(self, rank: u32) -> Option<u32> {
        let Some(presence) = self.presence else { return Some(rank) };
        let word = u64::from_le_bytes(*presence.get(rank as usize / 32)?);
        let (bits, earlier_count, bit) = (word as u32, (word >> 32) as u32, 1 << (rank % 32));
        (bits & bit != 0).then(|| earlier_count.wrapping_add((bits & (bit - 1)).count_ones()))
    }
}

/// Calls `visit` with each section, up to the first error.
#[inline]
pub(crate) fn visit_sections(
    body: &[u8],
    mut visit: impl FnMut(DataSection),
) -> Result<(), DecodeError> {
    let mut outer = Reader::new(body);
    let (message_number, length) = (outer.read_varint()?, outer.read_integer()?);
    let sections = read_range(&mut outer, length, 1)?;
    let counts = [outer.read_integer()?, outer.read_integer()?, outer.read_integer()?];
    let parts = read_range(&mut outer, counts[0], PART_BYTES)?;
    read_range(&mut outer, counts[1], PRESENCE_BYTES)?;
    let offsets = read_range(&mut outer, counts[2], OFFSET_BYTES)?;
    let mut reader = Reader::with_offset(&body[..sections.end as usize], sections.start as usize);
    while !reader.is_empty() {
        let header = SectionHeader {
            shard: ShardId(reader.read_integer()?),
            lane_id: reader.read_varint()?,
            delivery_count: reader.read_integer()?,
            cost: reader.read_integer()?,
        };
        let code: u32 = reader.read_integer()?;
        let (length, has_first_delivery) = (code >> 1, code & 1 == 1);
        let (runs, parts, offsets) =
            (read_range(&mut reader, length, 1)?, parts.clone(), offsets.clone());
        visit(DataSection { header, message_number, has_first_delivery, runs, parts, offsets });
    }
    Ok(())
}

#[inline(always)]
fn read_range(
    reader: &mut Reader<'_>,
    count: u32,
    item_bytes: usize,
) -> Result<Range<u32>, DecodeError> {
    let start = reader.get_offset() as u32;
    reader.read_exact((count as usize).saturating_mul(item_bytes))?;
    Ok(start..reader.get_offset() as u32)
}
