//! A node's disk: durable segment files, and at most one write that is not synced yet.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use seqmail_core::id::NodeId;
use seqmail_core::journal::{BLOCK_BYTES, JournalWrite};
use seqmail_core::time::Instant;

use crate::random::{Draw, Rng, millis};

const SECTOR_BYTES: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskCondition {
    /// Each sync takes up to this much longer.
    Slow(Duration),
    /// No sync completes.
    Hung,
    /// Creating a file fails, which stops the node.
    Full,
    /// The next sync fails with part of the write on disk, which stops the node.
    Failing,
    /// The next write stops after this many bytes for lack of space, which stops the node.
    ShortWrite(usize),
}

/// The durable content of a data directory.
#[derive(Clone)]
pub struct DiskImage {
    pub(crate) node_id: NodeId,
    pub(crate) segments: Vec<Vec<u8>>,
    /// Whether the next recovery may report damage.
    pub(crate) is_corrupted: bool,
    /// Whether it is from an earlier creation of the cluster.
    pub(crate) is_leftover: bool,
}

pub(crate) struct Disk {
    pub image: DiskImage,
    pub condition: Option<DiskCondition>,
    /// Each sync takes this much longer.
    pub added_latency: Duration,
    /// Whether the node has ever had an old or corrupt disk.
    pub was_changed: bool,
    pub write_count: u64,
    /// The segment and the bytes of the last synced write.
    last_write: Option<(usize, Range<usize>)>,
    segment_bytes: usize,
    max_sync_time: Duration,
    pending: Option<PendingWrite>,
}

struct PendingWrite {
    segment: usize,
    offset: usize,
    bytes: Vec<u8>,
    sync_time: Instant,
}

impl DiskImage {
    /// The id's last byte is `node_index`, which makes traces readable.
    pub(crate) fn format(node_index: usize, rng: &mut Rng) -> Self {
        Self {
            node_id: NodeId(rng.u64(1..1 << 56) << 8 | node_index as u64),
            segments: Vec::new(),
            is_corrupted: false,
            is_leftover: false,
        }
    }

    pub(crate) fn get_node_index(node_id: NodeId) -> usize {
        usize::from(node_id.0 as u8)
    }
}

impl Disk {
    pub fn new(image: DiskImage, segment_bytes: usize, max_sync_time: Duration) -> Self {
        Self {
            image,
            condition: None,
            added_latency: Duration::ZERO,
            was_changed: false,
            write_count: 0,
            last_write: None,
            segment_bytes,
            max_sync_time,
            pending: None,
        }
    }

    /// Emptied files do not count.
    pub fn get_allocated_bytes(&self) -> usize {
        self.image
            .segments
            .iter()
            .map(Vec::len)
            .filter(|length| *length > BLOCK_BYTES || *length == self.segment_bytes)
            .sum()
    }

    pub fn read_segments(&self) -> Vec<Bytes> {
        self.image.segments.iter().map(|segment| Bytes::copy_from_slice(segment)).collect()
    }

    /// Returns the bytes of the last synced write, unless another is outstanding.
    pub fn get_last_write(&self) -> Option<&[u8]> {
        let (segment, range) = self.last_write.clone().filter(|_| self.pending.is_none())?;
        self.image.segments.get(segment)?.get(range)
    }

    /// Starts the write and returns its bytes.
    pub fn submit(&mut self, write: &JournalWrite, now: Instant, rng: &mut Rng) -> &[u8] {
        assert!(self.pending.is_none(), "{write:?} was issued while a write was outstanding");
        let mut bytes = vec![0; write.get_length()];
        write.encode_into(&mut bytes);
        let latency = rng.draw_duration(self.max_sync_time / 16, self.max_sync_time);
        let mut sync_time = now + latency + self.added_latency;
        if let Some(DiskCondition::Slow(delay)) = self.condition {
            sync_time = sync_time + rng.draw_duration(millis(1).min(delay), delay);
        }
        self.write_count += 1;
        for index in &write.emptied_segments {
            self.image.segments[*index as usize] = vec![0; BLOCK_BYTES];
        }
        let (segment, offset) = (write.segment as usize, write.offset as usize);
        &self.pending.insert(PendingWrite { segment, offset, bytes, sync_time }).bytes
    }

    pub fn get_deadline(&self) -> Instant {
        let pending = self.pending.as_ref().filter(|_| self.condition != Some(DiskCondition::Hung));
        pending.map_or(Instant::NEVER, |write| write.sync_time)
    }

    /// Makes the outstanding write durable and returns its bytes. `None` is an I/O error.
    pub fn sync(&mut self) -> Option<&[u8]> {
        let is_new_file = self.pending.as_ref()?.segment == self.image.segments.len();
        match self.condition {
            Some(DiskCondition::Failing) => return None,
            Some(DiskCondition::ShortWrite(byte_count)) => {
                let mut write = self.pending.take()?;
                write.bytes.truncate(byte_count);
                self.get_target(&write).copy_from_slice(&write.bytes);
                self.pending = Some(write);
                return None;
            }
            Some(DiskCondition::Full) if is_new_file => {
                self.pending = None;
                return None;
            }
            _ => {}
        }
        let write = self.pending.take()?;
        self.last_write = Some((write.segment, write.offset..write.offset + write.bytes.len()));
        let target = self.get_target(&write);
        target.copy_from_slice(&write.bytes);
        Some(target)
    }

    /// Leaves none, all or any subset of the outstanding write on disk, and returns that range.
    pub fn crash(&mut self, rng: &mut Rng) -> &[u8] {
        let is_short = matches!(self.condition, Some(DiskCondition::ShortWrite(_)));
        let Some(write) = self.pending.take().filter(|_| is_short || rng.draw_bool(0.75)) else {
            return &[];
        };
        let unit_bytes = if rng.bool() { BLOCK_BYTES } else { SECTOR_BYTES };
        let survival_probability = [0.0, 0.5, 0.9, 1.0][rng.usize(..4)];
        let target = self.get_target(&write);
        for (old, new) in target.chunks_mut(unit_bytes).zip(write.bytes.chunks(unit_bytes)) {
            if rng.draw_bool(survival_probability) {
                old.copy_from_slice(new);
            }
        }
        target
    }

    /// Flips one bit of a byte that is not padding, if there is one.
    pub fn flip_bit(&mut self, rng: &mut Rng) {
        let is_flipped = flip_data_bit(self.image.segments.iter_mut().flatten(), rng);
        self.record_corruption(is_flipped);
    }

    /// The same within the last synced write, which then looks torn.
    pub fn flip_bit_in_last_write(&mut self, rng: &mut Rng) {
        let Some((segment, range)) = self.last_write.clone() else { return };
        let bytes = self.image.segments.get_mut(segment).map(|segment| &mut segment[range]);
        let is_flipped = flip_data_bit(bytes.into_iter().flatten(), rng);
        self.record_corruption(is_flipped);
    }

    /// Flips one bit in each occurrence of `pattern`, and returns their number.
    pub fn flip_bit_in(&mut self, pattern: &[u8]) -> usize {
        let mut count = 0;
        for segment in &mut self.image.segments {
            for offset in memchr::memmem::find_iter(segment, pattern).collect::<Vec<_>>() {
                segment[offset] ^= 1;
                count += 1;
            }
        }
        self.record_corruption(count > 0);
        count
    }

    fn record_corruption(&mut self, is_corrupted: bool) {
        self.image.is_corrupted |= is_corrupted;
        self.was_changed |= is_corrupted;
    }

    /// Creates the write's file, as zeros, if it is the next one or has been emptied.
    fn get_target(&mut self, write: &PendingWrite) -> &mut [u8] {
        if write.segment == self.image.segments.len() {
            self.image.segments.push(vec![0; self.segment_bytes]);
        } else if self.image.segments[write.segment].len() != self.segment_bytes {
            self.image.segments[write.segment] = vec![0; self.segment_bytes];
        }
        &mut self.image.segments[write.segment][write.offset..][..write.bytes.len()]
    }
}

fn flip_data_bit<'a>(bytes: impl Iterator<Item = &'a mut u8>, rng: &mut Rng) -> bool {
    let data: Vec<_> = bytes.filter(|byte| **byte != 0).collect();
    rng.choice(data).map(|byte| *byte ^= 1 << rng.u8(..8)).is_some()
}
