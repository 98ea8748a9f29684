//! The body of a batch: a list of fragments. See `docs/internals/journal-format.md`.
//!
//! A long fragment is *padded*. Its padding lets a direct write take most of it from the buffer
//! that holds it, and its own checksum can be computed while that buffer is in the cache.

use bytes::{Buf, Bytes};
use crc_fast::{CrcAlgorithm, Digest, crc32_iscsi};

pub(super) const FRAGMENT_PREFIX_BYTES: usize = 4;
/// For a shorter fragment, the padding and a separate buffer in the write cost more than a copy.
pub(crate) const MIN_PADDED_BYTES: usize = 16 << 10;
/// What a padded fragment has besides its prefix and content: two fields and the padding.
pub(super) const PADDED_OVERHEAD_BYTES: usize = 8 + SECTOR_BYTES;
/// The alignment of the address and length of each buffer of a direct write, on most disks.
pub(super) const SECTOR_BYTES: usize = 512;

const PADDED_FLAG: u32 = 1 << 31;
/// With a copied range between each two, they fit the 1,024 buffers of one system call.
const MAX_BORROWED_COUNT: usize = 511;

/// The part of one entry that is in one batch.
#[derive(Clone, Copy)]
pub(super) struct Fragment {
    pub length: usize,
    /// Whether the entry ends with this fragment.
    pub is_last: bool,
    pub is_padded: bool,
    /// The checksum of the content, if it is known.
    pub checksum: Option<u32>,
}

/// The body of a batch before encoding. It shares the caller's buffers.
#[derive(Default)]
pub(super) struct Body {
    pub fragments: Vec<Fragment>,
    /// The content of the fragments. None is empty, and none spans two fragments.
    pub parts: Vec<Bytes>,
    /// The encoded length.
    pub length: usize,
}

/// Writes a body to a buffer, apart from the whole sectors that it borrows.
pub(super) struct BodyEncoder<'a, 'b> {
    buffer: &'b mut [u8],
    /// Equals the offset in the batch, modulo `SECTOR_BYTES`.
    pub end: usize,
    /// Each with the offset in `buffer` before which it belongs.
    pub borrowed: Vec<(usize, &'a [u8])>,
    can_borrow: bool,
    digest: Digest,
}

/// Returns the CRC32C of the concatenation of `parts`.
pub(crate) fn compute_checksum<'a>(parts: impl IntoIterator<Item = &'a Bytes>) -> u32 {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    parts.into_iter().for_each(|part| digest.update(part));
    digest.finalize() as u32
}

/// Returns the checksum of an encoded body, or `None` if that of a padded fragment does not match.
pub(super) fn compute_body_checksum(body: &Bytes) -> Option<u32> {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    let (mut remainder, mut start) = (body.clone(), 0);
    while let Some((fragment, content)) = Fragment::read(&mut remainder) {
        if let Some(checksum) = fragment.checksum.filter(|_| !content.is_empty()) {
            (crc32_iscsi(&content) == checksum).then_some(())?;
            let offset = content.as_ptr().addr() - body.as_ptr().addr();
            digest.update(&body[start..offset]);
            start = offset + content.len();
        }
    }
    digest.update(&body[start..]);
    Some(digest.finalize() as u32)
}

impl Fragment {
    /// Removes one fragment from the front of `body`. Returns `None` if it is truncated.
    pub fn read(body: &mut Bytes) -> Option<(Self, Bytes)> {
        let prefix = body.try_get_u32_le().ok()?;
        let (length, is_last) = (((prefix & !PADDED_FLAG) >> 1) as usize, prefix & 1 == 1);
        let is_padded = prefix & PADDED_FLAG != 0;
        let (mut checksum, mut leading_bytes, mut stored_bytes) = (None, 0, length);
        if is_padded {
            checksum = Some(body.try_get_u32_le().ok()?);
            leading_bytes = body.try_get_u32_le().ok()? as usize;
            stored_bytes += SECTOR_BYTES;
        }
        (leading_bytes < SECTOR_BYTES && stored_bytes <= body.len()).then(|| {
            let content = body.split_to(stored_bytes).slice(leading_bytes..leading_bytes + length);
            (Self { length, is_last, is_padded, checksum }, content)
        })
    }

    fn encode_prefix(self) -> [u8; FRAGMENT_PREFIX_BYTES] {
        let flag = if self.is_padded { PADDED_FLAG } else { 0 };
        (flag | (self.length as u32) << 1 | u32::from(self.is_last)).to_le_bytes()
    }
}

impl<'a, 'b> BodyEncoder<'a, 'b> {
    /// The body starts at `start` of `buffer`. Without `can_borrow`, no byte depends on an address.
    pub fn new(buffer: &'b mut [u8], start: usize, can_borrow: bool) -> Self {
        let digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        Self { buffer, end: start, borrowed: Vec::new(), can_borrow, digest }
    }

    /// Returns the body's checksum.
    pub fn encode_body(&mut self, body: &'a Body) -> u32 {
        let mut remainder = &body.parts[..];
        for &fragment in &body.fragments {
            let (mut part_count, mut length) = (0, 0);
            while length < fragment.length {
                length += remainder[part_count].len();
                part_count += 1;
            }
            let parts = remainder.split_off(..part_count).expect("the parts cover every fragment");
            self.append_covered(&fragment.encode_prefix());
            if fragment.is_padded {
                self.append_padded(fragment, parts);
            } else {
                parts.iter().for_each(|part| self.append_covered(part));
            }
        }
        self.digest.finalize() as u32
    }

    fn append_padded(&mut self, fragment: Fragment, parts: &'a [Bytes]) {
        const ZEROS: [u8; SECTOR_BYTES] = [0; SECTOR_BYTES];
        let checksum = fragment.checksum.unwrap_or_else(|| compute_checksum(parts));
        self.append_covered(&checksum.to_le_bytes());
        let can_borrow = self.can_borrow && self.borrowed.len() < MAX_BORROWED_COUNT;
        let longest_index =
            (0..parts.len()).max_by_key(|index| parts[*index].len()).filter(|_| can_borrow);
        // The padding gives the longest part the same alignment in the file as in memory.
        let leading_bytes = longest_index.map_or(0, |index| {
            let offset = self.end + 4 + parts[..index].iter().map(Bytes::len).sum::<usize>();
            parts[index].as_ptr().addr().wrapping_sub(offset) % SECTOR_BYTES
        });
        self.append_covered(&(leading_bytes as u32).to_le_bytes());
        self.append_covered(&ZEROS[..leading_bytes]);
        for (index, part) in parts.iter().enumerate() {
            if Some(index) == longest_index && part.len() >= 2 * SECTOR_BYTES {
                let (head, rest) = part.split_at(self.end.wrapping_neg() % SECTOR_BYTES);
                let (sectors, tail) = rest.split_at(rest.len() - rest.len() % SECTOR_BYTES);
                self.append_bytes(head);
                self.borrowed.push((self.end, sectors));
                self.append_bytes(tail);
            } else {
                self.append_bytes(part);
            }
        }
        self.append_covered(&ZEROS[leading_bytes..]);
    }

    /// Appends bytes that the body's checksum covers.
    fn append_covered(&mut self, bytes: &[u8]) {
        self.digest.update(bytes);
        self.append_bytes(bytes);
    }

    fn append_bytes(&mut self, bytes: &[u8]) {
        self.buffer[self.end..][..bytes.len()].copy_from_slice(bytes);
        self.end += bytes.len();
    }
}
