//! The one buffer type: what a socket reads or writes in place is also what the disk writes.

use std::cell::RefCell;

use bytemuck::{CheckedBitPattern, NoUninit, Pod, Zeroable};

use crate::cipher::TAG_BYTES;

pub const BLOCK_BYTES: usize = 4096;
pub const HEADER_BYTES: usize = size_of::<Header>();
/// A frame stays in the L2 cache between its copy, its cipher and its system call. The odd count
/// maps the starts of many frames to different cache sets.
const BLOCK_COUNT: usize = 63;
pub const MAX_BODY_BYTES: usize = BLOCK_COUNT * BLOCK_BYTES - HEADER_BYTES - TAG_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq, NoUninit, CheckedBitPattern)]
#[repr(u16)]
pub enum Kind {
    /// Payloads in the order of a route.
    Votes,
    /// States or payloads for the backup.
    Record,
    StandbyCopy,
    /// The backup has synced the records before `tick`.
    Ack,
    /// For the start and the end of a run.
    Message,
}

#[derive(Clone, Copy, NoUninit, CheckedBitPattern)]
#[repr(C)]
pub struct Header {
    pub kind: Kind,
    /// Nonzero in the last frame of a record or a message, and in the votes of the last step.
    pub is_last: u16,
    pub tick: u32,
    pub body_bytes: u32,
    /// Of the body, in a frame that is journaled.
    pub checksum: u32,
}

/// A header and a body. Dropping it returns its memory to a pool.
pub struct Frame {
    pub header: Header,
    blocks: Vec<Block>,
}

/// Aligned for direct I/O.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(4096))]
struct Block([u8; BLOCK_BYTES]);

thread_local! {
    /// The last buffer in is the first out, and is likely still in the cache.
    static POOL: RefCell<Vec<Vec<Block>>> = const { RefCell::new(Vec::new()) };
}

impl Frame {
    pub fn new(kind: Kind, tick: u32) -> Self {
        Self::with_header(Header { kind, is_last: 0, tick, body_bytes: 0, checksum: 0 })
    }

    /// The body's content is arbitrary.
    pub fn with_header(header: Header) -> Self {
        let blocks = POOL.with_borrow_mut(Vec::pop);
        Self { header, blocks: blocks.unwrap_or_else(|| vec![Block::zeroed(); BLOCK_COUNT]) }
    }

    #[inline]
    pub fn get_body(&self) -> &[u8] {
        &bytemuck::cast_slice(&self.blocks)[HEADER_BYTES..][..self.header.body_bytes as usize]
    }

    #[inline]
    pub fn has_room(&self, byte_count: usize) -> bool {
        self.header.body_bytes as usize + byte_count <= MAX_BODY_BYTES
    }

    #[inline]
    pub fn append_bytes(&mut self, bytes: &[u8]) {
        let offset = HEADER_BYTES + self.header.body_bytes as usize;
        bytemuck::cast_slice_mut(&mut self.blocks)[offset..][..bytes.len()].copy_from_slice(bytes);
        self.header.body_bytes += bytes.len() as u32;
    }

    /// Returns the header, the body and the room for a tag.
    pub fn get_wire_bytes(&mut self) -> &mut [u8] {
        let bytes = bytemuck::cast_slice_mut(&mut self.blocks);
        bytes[..HEADER_BYTES].copy_from_slice(bytemuck::bytes_of(&self.header));
        &mut bytes[..HEADER_BYTES + self.header.body_bytes as usize + TAG_BYTES]
    }

    /// Returns the whole blocks that hold the header and the body.
    pub fn get_disk_bytes(&mut self) -> &[u8] {
        let block_count = self.get_wire_bytes().len().div_ceil(BLOCK_BYTES);
        bytemuck::cast_slice(&self.blocks[..block_count])
    }

    pub fn compute_checksum(&self) -> u32 {
        crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, self.get_body()) as u32
    }
}

impl Clone for Frame {
    fn clone(&self) -> Self {
        let mut copy = Self::with_header(Header { body_bytes: 0, ..self.header });
        copy.append_bytes(self.get_body());
        copy
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        POOL.with_borrow_mut(|pool| pool.push(std::mem::take(&mut self.blocks)));
    }
}

/// Items in order, of which none spans two frames.
pub struct Column {
    pub full_frames: Vec<Frame>,
    pub open_frame: Frame,
}

impl Column {
    pub fn new(kind: Kind, tick: u32) -> Self {
        Self { full_frames: Vec::new(), open_frame: Frame::new(kind, tick) }
    }

    /// Appends the concatenation of `parts`.
    #[inline(always)]
    pub fn append_item<const N: usize>(&mut self, parts: [&[u8]; N]) {
        if !self.open_frame.has_room(parts.iter().map(|part| part.len()).sum()) {
            self.close_frame();
        }
        parts.into_iter().for_each(|part| self.open_frame.append_bytes(part));
    }

    #[cold]
    pub fn close_frame(&mut self) {
        let next = Frame::new(self.open_frame.header.kind, self.open_frame.header.tick);
        self.full_frames.push(std::mem::replace(&mut self.open_frame, next));
    }
}
