//! Entries that are appended and not yet part of a write.

use std::collections::VecDeque;

use bytes::Bytes;

use super::Lsn;
use super::batch::{Body, FRAGMENT_PREFIX_BYTES, Fragment};

/// Positions count each entry's length plus one fragment prefix, from the creation of the queue.
pub(super) struct EntryQueue {
    parts: VecDeque<Bytes>,
    /// The position after each entry.
    entry_ends: VecDeque<u64>,
    first_lsn: Lsn,
    /// Whether a write already holds a fragment of the first entry.
    is_first_started: bool,
    start_position: u64,
}

impl EntryQueue {
    pub fn new(first_lsn: Lsn) -> Self {
        Self {
            parts: VecDeque::new(),
            entry_ends: VecDeque::new(),
            first_lsn,
            is_first_started: false,
            start_position: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entry_ends.is_empty()
    }

    pub fn get_first_lsn(&self) -> Lsn {
        self.first_lsn
    }

    pub fn is_first_started(&self) -> bool {
        self.is_first_started
    }

    pub fn get_next_lsn(&self) -> Lsn {
        Lsn(self.first_lsn.0 + self.entry_ends.len() as u64)
    }

    pub fn get_bytes(&self) -> u64 {
        self.get_end_position() - self.start_position
    }

    /// Returns the size of the entries from `lsn` onward, or `None` if `lsn` starts in a write.
    pub fn get_bytes_from(&self, lsn: Lsn) -> Option<u64> {
        match lsn.0.checked_sub(self.first_lsn.0)? as usize {
            0 => (!self.is_first_started).then(|| self.get_bytes()),
            index => Some(self.get_end_position() - self.entry_ends[index - 1]),
        }
    }

    pub fn push_entry(&mut self, parts: impl IntoIterator<Item = Bytes>) {
        let mut end = self.get_end_position() + FRAGMENT_PREFIX_BYTES as u64;
        for part in parts.into_iter().filter(|part| !part.is_empty()) {
            end += part.len() as u64;
            self.parts.push_back(part);
        }
        self.entry_ends.push_back(end);
    }

    /// Removes as much as encodes into `capacity` bytes, splitting the last entry if necessary.
    pub fn pop_body(&mut self, capacity: usize) -> Body {
        let mut body = Body::default();
        while let Some(&end) = self.entry_ends.front()
            && body.length + FRAGMENT_PREFIX_BYTES < capacity
        {
            let entry_bytes = (end - self.start_position) as usize - FRAGMENT_PREFIX_BYTES;
            let length = entry_bytes.min(capacity - body.length - FRAGMENT_PREFIX_BYTES);
            let is_last = length == entry_bytes;
            body.fragments.push(Fragment { length, is_last });
            body.length += FRAGMENT_PREFIX_BYTES + length;
            self.move_parts(length, &mut body.parts);
            self.is_first_started = !is_last;
            if is_last {
                self.entry_ends.pop_front();
                self.first_lsn.0 += 1;
                self.start_position = end;
            } else {
                self.start_position += length as u64;
            }
        }
        body
    }

    fn get_end_position(&self) -> u64 {
        self.entry_ends.back().copied().unwrap_or(self.start_position)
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
