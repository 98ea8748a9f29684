//! An update, and its division into fragments for a link or the journal.

use std::collections::VecDeque;
use std::mem;

use bytes::Bytes;

use crate::format::peer::FragmentHeader;
use crate::id::Position;

/// Encoded operations that take a replica from `base` to `end`.
#[derive(Clone)]
pub(crate) struct Update {
    /// `None` for a full copy, which replaces any replica.
    pub base: Option<Position>,
    pub end: Position,
    parts: VecDeque<Bytes>,
    length: usize,
    is_started: bool,
}

impl Update {
    pub fn new(base: Option<Position>, end: Position, parts: impl Into<VecDeque<Bytes>>) -> Self {
        let parts = parts.into();
        let length = parts.iter().map(Bytes::len).sum();
        Self { base, end, parts, length, is_started: false }
    }

    /// Returns the bytes that have not been taken yet.
    pub fn get_length(&self) -> usize {
        self.length
    }

    /// Adds operations to an update of which no fragment has been taken.
    pub(super) fn append_parts(&mut self, parts: Vec<Bytes>) {
        self.length += parts.iter().map(Bytes::len).sum::<usize>();
        self.parts.extend(parts);
    }

    /// Removes and returns the next fragment, of at most `max_bytes`.
    pub fn take_fragment(&mut self, max_bytes: usize) -> (FragmentHeader, Vec<Bytes>) {
        let mut room = max_bytes;
        let mut body = Vec::new();
        while let Some(mut part) = self.parts.pop_front() {
            if part.len() > room {
                self.parts.push_front(part.split_off(room));
            }
            room -= part.len();
            self.length -= part.len();
            body.push(part);
            if room == 0 {
                break;
            }
        }
        let is_first = !mem::replace(&mut self.is_started, true);
        (
            FragmentHeader { base: self.base, end: self.end, is_first, is_last: self.length == 0 },
            body,
        )
    }
}

/// Joins the fragments of one update at a time.
#[derive(Default)]
pub(crate) struct FragmentAssembler {
    /// The update's end position and its fragments so far.
    partial: Option<(Position, Vec<Bytes>)>,
}

impl FragmentAssembler {
    /// Returns the operations once they are whole. An update whose start is missing is dropped.
    pub fn push(&mut self, header: &FragmentHeader, body: Bytes) -> Option<Bytes> {
        let partial = self.partial.take();
        if header.is_first && header.is_last {
            return Some(body);
        }
        let (end, mut fragments) = match header.is_first {
            true => (header.end, Vec::new()),
            false => partial.filter(|(end, _)| *end == header.end)?,
        };
        fragments.push(body);
        if header.is_last {
            return Some(fragments.concat().into());
        }
        self.partial = Some((end, fragments));
        None
    }
}
