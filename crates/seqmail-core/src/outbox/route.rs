//! A route: a chunk's directory, compiled into what each peer and each lane is sent.
//!
//! It holds no payload or offset, so it also serves a later chunk with the same recipients whose
//! sequence numbers have all risen by one amount. Such a chunk costs no work for each delivery.

use std::mem;
use std::ops::Range;

use crate::format::chunk::{ChunkView, expect_valid};
use crate::format::codec::Reader;
use crate::format::data::{RouteName, RunForm, read_delivery, write_delivery};
use crate::format::peer::LaneId;
use crate::format::tag::{DeliveryKind, DeliveryTag, TagCodec};
use crate::id::{CLIENT_GROUP, ShardId};
use crate::placement::{ShardLookup, ShardMap};
use crate::prefetch::prefetch;

/// The most capacity that one lane or peer keeps for the next compilation.
const MAX_RETAINED_BYTES: usize = 32 << 10;

/// Numbers the nodes that have been a primary. 0 stands for the shards that have none.
pub(super) type PeerIndex = u32;

#[derive(Default)]
pub(super) struct Route {
    /// Set once a second chunk has used the route.
    pub name: Option<RouteName>,
    /// A shorter segment is never installed.
    pub min_installed_length: u32,
    pub delivery_count: usize,
    /// Whether a delivery opens or closes its pair.
    pub has_pair_change: bool,
    pub parts: Vec<Part>,
    pub segments: Vec<Segment>,
    /// The encoded deliveries of the segments.
    deliveries: Vec<u8>,
    /// The messages of the parts, as ranges of message numbers in the chunk.
    message_runs: Vec<MessageRun>,
}

/// What one peer is sent.
pub(super) struct Part {
    pub peer: PeerIndex,
    pub segments: Range<u32>,
    message_runs: Range<u32>,
    /// The sum of the segments' `message_count`.
    pub message_count: u32,
}

/// What one lane is sent. Its deliveries index the messages of its part.
pub(super) struct Segment {
    pub shard: ShardId,
    pub delivery_count: u32,
    pub message_count: u32,
    part: u32,
    deliveries: Range<u32>,
    /// The opening of the lane whose receiver has the deliveries.
    pub installed_lane_id: Option<LaneId>,
}

#[derive(Clone, Copy)]
pub(super) struct MessageRun {
    /// The index of the first message in its part.
    first_index: u32,
    pub start: u32,
    pub end: u32,
}

/// Scratch space that is empty between compilations.
#[derive(Default)]
pub(super) struct RouteCompiler {
    /// Indexed by shard.
    lanes: Vec<SegmentWriter>,
    /// Indexed by `PeerIndex`.
    peers: Vec<PartWriter>,
    used_peers: Vec<PeerIndex>,
}

#[derive(Default)]
#[repr(align(64))]
struct SegmentWriter {
    deliveries: Vec<u8>,
    tags: TagCodec,
    peer: PeerIndex,
    delivery_count: u32,
    message_count: u32,
    last_message: u32,
}

#[derive(Default)]
struct PartWriter {
    messages: Vec<u32>,
    shards: Vec<ShardId>,
}

impl Route {
    pub fn get_segments(&self, part: &Part) -> &[Segment] {
        &self.segments[part.segments.start as usize..part.segments.end as usize]
    }

    pub fn get_message_runs(&self, part: &Part) -> &[MessageRun] {
        &self.message_runs[part.message_runs.start as usize..part.message_runs.end as usize]
    }

    #[inline]
    pub fn prefetch_part(&self, index: u32) {
        let part = &self.parts[index as usize];
        prefetch(self.get_segments(part));
        prefetch(self.get_message_runs(part));
    }

    /// Returns how to send the segment on the lane's opening `lane_id`, and the bytes that follow
    /// the run's header. The run must then be sent.
    #[inline]
    pub fn encode_segment(&mut self, index: u32, lane_id: LaneId) -> (RunForm, &[u8]) {
        let segment = &mut self.segments[index as usize];
        let count = segment.delivery_count;
        let form = match self.name.filter(|_| count >= self.min_installed_length) {
            None => RunForm::Listed(count),
            Some(name) if segment.installed_lane_id.replace(lane_id) == Some(lane_id) => {
                return (RunForm::Repeated(name), &[]);
            }
            Some(name) => RunForm::Installed(count, name),
        };
        (form, &self.deliveries[segment.deliveries.start as usize..segment.deliveries.end as usize])
    }

    /// Iterates over the segment's tags as they were compiled, with their message numbers.
    pub fn iter_deliveries(&self, index: u32) -> impl Iterator<Item = (DeliveryTag, u32)> {
        let Segment { delivery_count, part, ref deliveries, .. } = self.segments[index as usize];
        let mut runs = self.get_message_runs(&self.parts[part as usize]);
        let mut reader = Reader::with_offset(&self.deliveries, deliveries.start as usize);
        let mut tags = TagCodec::default();
        (0..delivery_count).map(move |_| {
            let (tag, index) = expect_valid(read_delivery(&mut reader, &mut tags));
            runs = &runs[runs.partition_point(|run| run.first_index <= index) - 1..];
            (tag, runs[0].start + index - runs[0].first_index)
        })
    }
}

impl RouteCompiler {
    pub fn set_peer(&mut self, shard: ShardId, peer: PeerIndex) {
        self.lanes.resize_with(self.lanes.len().max(shard.to_index() + 1), Default::default);
        self.peers.resize_with(self.peers.len().max(peer as usize + 1), Default::default);
        self.lanes[shard.to_index()].peer = peer;
    }

    /// Appends the end of each of the chunk's messages to `message_ends`.
    pub fn compile(
        &mut self,
        chunk: ChunkView<'_>,
        shard_map: &ShardMap,
        message_ends: &mut Vec<u32>,
    ) -> Route {
        let mut directory = chunk.read_directory();
        let mut shard_lookup = ShardLookup::new(shard_map, CLIENT_GROUP);
        let (mut message, mut has_pair_change) = (0, false);
        while let Some(entry) = expect_valid(directory.read_entry()) {
            message_ends.push(entry.start + entry.length);
            for _ in 0..entry.delivery_count {
                let tag = expect_valid(directory.read_tag());
                has_pair_change |= tag.get_kind() != DeliveryKind::Next;
                let shard = shard_lookup.get_shard(tag.get_recipient());
                let lane = &mut self.lanes[shard.to_index()];
                let part = &mut self.peers[lane.peer as usize];
                if lane.delivery_count == 0 {
                    self.used_peers.extend(part.shards.is_empty().then_some(lane.peer));
                    part.shards.push(shard);
                    lane.last_message = u32::MAX;
                }
                // Whether the peer has the message is not predictable, so nothing branches on it.
                let is_repeated = part.messages.last() == Some(&message);
                part.messages.push(message);
                part.messages.truncate(part.messages.len() - usize::from(is_repeated));
                lane.delivery_count += 1;
                lane.message_count +=
                    u32::from(mem::replace(&mut lane.last_message, message) != message);
                let message_index = part.messages.len() as u32 - 1;
                write_delivery(&mut lane.deliveries, &mut lane.tags, tag, message_index);
            }
            message += 1;
        }
        Route { has_pair_change, ..self.finish_route() }
    }

    fn finish_route(&mut self) -> Route {
        let used_shards =
            self.used_peers.iter().flat_map(|peer| &self.peers[*peer as usize].shards);
        let lengths = used_shards.map(|shard| self.lanes[shard.to_index()].deliveries.len());
        let (segment_count, byte_count) =
            lengths.fold((0, 0), |(count, total), length| (count + 1, total + length));
        let mut route = Route {
            parts: Vec::with_capacity(self.used_peers.len()),
            segments: Vec::with_capacity(segment_count),
            deliveries: Vec::with_capacity(byte_count),
            ..Route::default()
        };
        for peer in self.used_peers.drain(..) {
            let part = &mut self.peers[peer as usize];
            let (first_segment, first_run) = (route.segments.len(), route.message_runs.len());
            let (mut message_count, mut first_index) = (0, 0);
            for shard in part.shards.drain(..) {
                let lane = &mut self.lanes[shard.to_index()];
                let start = route.deliveries.len() as u32;
                route.deliveries.append(&mut lane.deliveries);
                lane.deliveries.shrink_to(MAX_RETAINED_BYTES);
                lane.tags = TagCodec::default();
                message_count += lane.message_count;
                route.delivery_count += lane.delivery_count as usize;
                route.segments.push(Segment {
                    shard,
                    delivery_count: mem::take(&mut lane.delivery_count),
                    message_count: mem::take(&mut lane.message_count),
                    part: route.parts.len() as u32,
                    deliveries: start..route.deliveries.len() as u32,
                    installed_lane_id: None,
                });
            }
            for run in part.messages.chunk_by(|left, right| left + 1 == *right) {
                let length = run.len() as u32;
                let (start, end) = (run[0], run[0] + length);
                route.message_runs.push(MessageRun { first_index, start, end });
                first_index += length;
            }
            part.messages.clear();
            part.messages.shrink_to(MAX_RETAINED_BYTES / size_of::<u32>());
            route.parts.push(Part {
                peer,
                segments: first_segment as u32..route.segments.len() as u32,
                message_runs: first_run as u32..route.message_runs.len() as u32,
                message_count,
            });
        }
        route
    }
}
