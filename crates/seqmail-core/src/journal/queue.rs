//! Entries that are appended and not yet part of a write.

use std::collections::VecDeque;

use bytes::Bytes;

use super::Lsn;
use super::body::{Body, FRAGMENT_PREFIX_BYTES, Fragment, MIN_PADDED_BYTES, PADDED_OVERHEAD_BYTES};

/// Positions count each entry's length plus one fragment prefix, from the creation of the queue.
pub(super) struct EntryQueue {
    parts: VecDeque<Bytes>,
    entries: VecDeque<Entry>,
    first_lsn: Lsn,
    /// Whether a write already holds a fragment of the first entry.
    is_first_started: bool,
    start_position: u64,
}

#[derive(Clone, Copy)]
struct Entry {
    /// The position after it.
    end: u64,
    checksum: Option<u32>,
}

impl EntryQueue {
    pub fn new(first_lsn: Lsn) -> Self {
        Self {
            parts: VecDeque::new(),
            entries: VecDeque::new(),
            first_lsn,
            is_first_started: false,
            start_position: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get_first_lsn(&self) -> Lsn {
        self.first_lsn
    }

    pub fn is_first_started(&self) -> bool {
        self.is_first_started
    }

    pub fn get_next_lsn(&self) -> Lsn {
        Lsn(self.first_lsn.0 + self.entries.len() as u64)
    }

    pub fn get_bytes(&self) -> u64 {
        self.get_end_position() - self.start_position
    }

    /// Returns the size of the entries from `lsn` onward, or `None` if `lsn` starts in a write.
    pub fn get_bytes_from(&self, lsn: Lsn) -> Option<u64> {
        match lsn.0.checked_sub(self.first_lsn.0)? as usize {
            0 => (!self.is_first_started).then(|| self.get_bytes()),
            index => Some(self.get_end_position() - self.entries[index - 1].end),
        }
    }

    pub fn push_entry(&mut self, parts: impl IntoIterator<Item = Bytes>, checksum: Option<u32>) {
        let mut end = self.get_end_position() + FRAGMENT_PREFIX_BYTES as u64;
        for part in parts.into_iter().filter(|part| !part.is_empty()) {
            end += part.len() as u64;
            self.parts.push_back(part);
        }
        self.entries.push_back(Entry { end, checksum });
    }

    /// Removes as much as encodes into `capacity` bytes, splitting the last entry if necessary.
    pub fn pop_body(&mut self, capacity: usize) -> Body {
        let mut body = Body::default();
        while let Some(&Entry { end, checksum }) = self.entries.front()
            && body.length + FRAGMENT_PREFIX_BYTES < capacity
        {
            let entry_bytes = (end - self.start_position) as usize - FRAGMENT_PREFIX_BYTES;
            let free_bytes = capacity - body.length - FRAGMENT_PREFIX_BYTES;
            let is_padded = entry_bytes >= MIN_PADDED_BYTES
                && free_bytes >= MIN_PADDED_BYTES + PADDED_OVERHEAD_BYTES;
            let overhead_bytes = if is_padded { PADDED_OVERHEAD_BYTES } else { 0 };
            let length = entry_bytes.min(free_bytes - overhead_bytes);
            let is_last = length == entry_bytes;
            let checksum = checksum.filter(|_| is_last && !self.is_first_started);
            body.fragments.push(Fragment { length, is_last, is_padded, checksum });
            body.length += FRAGMENT_PREFIX_BYTES + overhead_bytes + length;
            self.move_parts(length, &mut body.parts);
            self.is_first_started = !is_last;
            if is_last {
                self.entries.pop_front();
                self.first_lsn.0 += 1;
                self.start_position = end;
            } else {
                self.start_position += length as u64;
            }
        }
        body
    }

    fn get_end_position(&self) -> u64 {
        self.entries.back().map_or(self.start_position, |entry| entry.end)
    }

    fn move_parts(&mut self, mut length: usize, destination: &mut Vec<Bytes>) {
        while length > 0 {
            let mut part = self.parts.pop_front().expect("the parts cover every entry");
            if part.len() > length {
                self.parts.push_front(part.split_off(length));
            }
            length -= part.len();
            destination.push(part);
        }
    }
}
