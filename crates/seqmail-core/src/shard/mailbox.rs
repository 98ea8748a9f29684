//! One actor's received messages. They stay until their receipt is recorded, which allows rollback.

use std::collections::VecDeque;

/// The index of a section in the shard's inbox.
pub(super) type SectionKey = u32;

/// Refers to a message inside a received buffer.
#[derive(Clone, Copy)]
pub(super) struct Envelope {
    pub section: SectionKey,
    pub offset: u32,
    pub pair_index: u32,
}

#[derive(Default)]
pub(super) struct Mailbox {
    pub envelopes: VecDeque<Envelope>,
    /// The live actor has handled this many at the front. Their receipts are not recorded yet.
    pub handled_count: u32,
    /// This many at the front are in the inbox journal.
    pub parked_count: u32,
    pub parked_bytes: usize,
    /// Sections with a duplicate of a message in this mailbox. Each may be acknowledged only once
    /// the given number of envelopes at the front are recorded or parked.
    duplicates: Vec<(SectionKey, u32)>,
}

impl Mailbox {
    /// A mailbox that a burst has enlarged beyond this is freed when it empties.
    const MAX_IDLE_CAPACITY: usize = 256;

    pub fn get_length(&self) -> usize {
        self.envelopes.len()
    }

    #[inline]
    pub fn has_unhandled(&self) -> bool {
        self.envelopes.len() > self.handled_count as usize
    }

    pub fn get_first_unparked(&self) -> Option<&Envelope> {
        self.envelopes.get(self.parked_count as usize)
    }

    /// Returns true if `section` gained a hold, which `release_duplicates` returns later.
    pub fn hold_duplicate(&mut self, section: SectionKey) -> bool {
        let length = self.envelopes.len() as u32;
        let is_new =
            length > self.parked_count && self.duplicates.last() != Some(&(section, length));
        if is_new {
            self.duplicates.push((section, length));
        }
        is_new
    }

    /// Removes the handled envelopes, whose receipts the caller has recorded.
    #[inline]
    pub fn remove_handled(&mut self) {
        let count = std::mem::take(&mut self.handled_count);
        self.envelopes.drain(..count as usize);
        self.parked_count = self.parked_count.saturating_sub(count);
        for (_, prefix_length) in &mut self.duplicates {
            *prefix_length = prefix_length.saturating_sub(count);
        }
        if self.envelopes.is_empty() && self.envelopes.capacity() > Self::MAX_IDLE_CAPACITY {
            self.envelopes = VecDeque::new();
        }
    }

    /// Calls `release` for each hold whose originals are now recorded or parked.
    #[inline]
    pub fn release_duplicates(&mut self, release: impl FnMut(SectionKey)) {
        if !self.duplicates.is_empty() {
            let count = self
                .duplicates
                .partition_point(|(_, prefix_length)| *prefix_length <= self.parked_count);
            self.duplicates.drain(..count).map(|(section, _)| section).for_each(release);
        }
    }
}
