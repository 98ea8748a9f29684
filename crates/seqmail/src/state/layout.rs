//! Where the parts of a saved state are.
//!
//! Without large buffers, the saved form is the `State` encoding and a `PLAIN_FORMAT` byte.
//! Otherwise it is the buffers' regions and then the *tail*. Integers are little-endian `u32`s.
//!
//! | Tail field | Content |
//! |-|-|
//! | Encoding | The `State` encoding, in which each large buffer is its index |
//! | Regions | For each index: offset, length, capacity |
//! | Footer | The region count, and a `BUFFERS_FORMAT` or `EVENTS_FORMAT` byte |

use std::num::NonZeroU64;
use std::sync::atomic::{AtomicU64, Ordering};

use super::source::Content;
use crate::CodecError;

pub(super) const PLAIN_FORMAT: u8 = 0;
const BUFFERS_FORMAT: u8 = 1;
/// Like `BUFFERS_FORMAT`. Some region has capacity for the events of an event-sourced value.
pub(super) const EVENTS_FORMAT: u8 = 2;
const REGION_BYTES: usize = 12;
const FOOTER_BYTES: usize = 5;

/// Names one save or load of one actor, uniquely within the process.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct LayoutId(NonZeroU64);

/// The bytes of the saved form that belong to one buffer.
#[derive(Clone, Copy, Default)]
pub(super) struct Region {
    pub offset: usize,
    pub length: usize,
    pub capacity: usize,
}

pub(super) struct Layout {
    pub id: LayoutId,
    pub regions: Vec<Region>,
    pub tail_offset: usize,
    /// A copy, so that the next save can record only its differences.
    pub tail: Vec<u8>,
}

impl LayoutId {
    pub fn allocate() -> Self {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        Self(NonZeroU64::MIN.saturating_add(COUNT.fetch_add(1, Ordering::Relaxed)))
    }
}

impl Region {
    pub fn get_end(self) -> usize {
        self.offset + self.capacity
    }
}

impl Layout {
    /// Returns the layout of the saved form `bytes`, and its `State` encoding.
    pub fn decode(bytes: &[u8]) -> Result<(Self, &[u8]), CodecError> {
        if let Some(version) = bytes.last().filter(|version| **version > EVENTS_FORMAT) {
            return Err(CodecError::new(format!(
                "the saved state has format version {version}, but this program reads versions \
                 {PLAIN_FORMAT} to {EVENTS_FORMAT}"
            )));
        }
        Self::parse(bytes).ok_or_else(|| {
            CodecError::new(format!("the saved state of {} bytes has no valid layout", bytes.len()))
        })
    }

    pub fn get_contents<'a>(&self, bytes: &'a [u8]) -> Vec<Content<'a>> {
        let get_content =
            |region: &Region| Content::Bytes(&bytes[region.offset..][..region.length]);
        self.regions.iter().map(get_content).collect()
    }

    fn parse(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (rest, count) = bytes.split_last()?.1.split_last_chunk()?;
        let table_bytes = (u32::from_le_bytes(*count) as usize).checked_mul(REGION_BYTES)?;
        let (rest, table) = rest.split_at(rest.len().checked_sub(table_bytes)?);
        let decode_region = |fields: &[[u8; 4]; 3]| {
            let [offset, length, capacity] = fields.map(|field| u32::from_le_bytes(field) as usize);
            (length <= capacity).then_some(Region { offset, length, capacity })
        };
        let regions = table.as_chunks().0.as_chunks().0.iter().map(decode_region);
        let regions: Vec<_> = regions.collect::<Option<_>>()?;
        let tail_offset = regions.iter().map(|region| region.get_end()).max()?;
        let encoding = rest.get(tail_offset..)?;
        let tail = bytes[tail_offset..].to_vec();
        Some((Self { id: LayoutId::allocate(), regions, tail_offset, tail }, encoding))
    }
}

/// Returns how many bytes follow the `State` encoding.
pub(super) fn get_trailer_length(region_count: usize) -> usize {
    if region_count == 0 { 1 } else { region_count * REGION_BYTES + FOOTER_BYTES }
}

pub(super) fn append_trailer(encoding: &mut Vec<u8>, regions: &[Region], has_event_log: bool) {
    let fields = regions.iter().flat_map(|region| [region.offset, region.length, region.capacity]);
    encoding.extend(fields.chain([regions.len()]).flat_map(|field| (field as u32).to_le_bytes()));
    encoding.push(if has_event_log { EVENTS_FORMAT } else { BUFFERS_FORMAT });
}
