//! One actor's received messages. They stay until their receipt is recorded, which allows rollback.

mod envelope_queue;

use std::ops::Index;
use std::slice::SliceIndex;

use self::envelope_queue::EnvelopeQueue;
use super::inbox::Inbox;
use crate::format::message::Message;
use crate::prefetch::{prefetch, prefetch_line, prefetch_range};

/// The index of a section in the shard's inbox.
pub(super) type SectionKey = u32;

/// Refers to a message, and keeps its section from being acknowledged.
#[derive(Clone, Copy)]
pub(super) struct Envelope {
    pub section: SectionKey,
    /// Of the encoded message in the section's bytes.
    pub offset: u32,
    pub pair_index: u32,
}

impl Envelope {
    #[inline(always)]
    pub fn read_message<'a>(&self, inbox: &'a Inbox) -> Message<'a> {
        Message::read_validated(&inbox.sections[self.section as usize].bytes, self.offset)
    }

    /// Call once, when the message is recorded, parked or dropped.
    #[inline(always)]
    pub fn release_message(&self, inbox: &mut Inbox) {
        inbox.release_section(self.section);
    }
}

#[derive(Default)]
#[repr(C)]
pub(super) struct Mailbox {
    /// The live actor has handled this many at the front. Their receipts are not recorded yet.
    handled_count: u32,
    /// This many after them are the input of a turn that is running.
    running_count: u32,
    /// This many at the front are in the inbox journal.
    parked_count: u32,
    was_used: bool,
    parked_bytes: usize,
    envelopes: EnvelopeQueue,
    /// Sections with a duplicate of a message in this mailbox. Each may be acknowledged only once
    /// the given number of envelopes at the front are recorded or parked. It is never empty.
    #[expect(clippy::box_collection, reason = "it is rare, and `ActorRuntime` must stay small")]
    duplicates: Option<Box<Vec<(SectionKey, u32)>>>,
}

impl Extend<Envelope> for Mailbox {
    #[inline(always)]
    fn extend<I: IntoIterator<Item = Envelope>>(&mut self, envelopes: I) {
        self.envelopes.extend(envelopes);
    }
}

impl Index<usize> for Mailbox {
    type Output = Envelope;

    #[inline(always)]
    fn index(&self, index: usize) -> &Envelope {
        &self.envelopes[index]
    }
}

impl Mailbox {
    /// A mailbox that a burst has enlarged beyond this is freed when it empties.
    const MAX_IDLE_CAPACITY: usize = 256;

    #[inline(always)]
    pub fn get_length(&self) -> usize {
        self.envelopes.len()
    }

    #[inline(always)]
    pub fn get_handled_count(&self) -> usize {
        self.handled_count as usize
    }

    /// Returns how many messages at the front are handled or in a running turn.
    pub fn get_taken_count(&self) -> usize {
        (self.handled_count + self.running_count) as usize
    }

    #[inline(always)]
    pub fn get_parked_count(&self) -> usize {
        self.parked_count as usize
    }

    #[inline(always)]
    pub fn get_parked_bytes(&self) -> usize {
        self.parked_bytes
    }

    #[inline(always)]
    pub fn iter_envelopes(
        &self,
        indexes: impl SliceIndex<[Envelope], Output = [Envelope]>,
    ) -> std::slice::Iter<'_, Envelope> {
        self.envelopes[indexes].iter()
    }

    #[inline(always)]
    pub fn push_envelope(&mut self, envelope: Envelope) {
        self.envelopes.push_back(envelope);
    }

    /// Removes the envelopes from index `length` onward, none of which may be taken or parked.
    pub fn remove_after(&mut self, length: usize) -> impl Iterator<Item = Envelope> {
        self.envelopes.remove_after(length)
    }

    /// `is_kept` sees the envelopes in order, and must keep those that are taken or parked.
    pub fn retain_envelopes(&mut self, is_kept: impl FnMut(&Envelope) -> bool) {
        self.envelopes.retain(is_kept);
    }

    pub fn replace_pair_indexes(&mut self, get_new_index: impl Fn(u32) -> u32) {
        self.envelopes.iter_mut().for_each(|it| it.pair_index = get_new_index(it.pair_index));
    }

    /// Returns the parked and the unparked envelopes for sorting, which must keep each pair's order.
    /// Returns `None` while a held duplicate depends on their order.
    pub fn split_for_sorting(&mut self) -> Option<(&mut [Envelope], &mut [Envelope])> {
        (self.duplicates.is_none()).then(|| self.envelopes.split_at_mut(self.parked_count as usize))
    }

    /// Makes the first unparked envelope refer to its parked copy of `cost` bytes. Returns what it was.
    pub fn park_next(&mut self, section: SectionKey, offset: u32, cost: usize) -> Envelope {
        let envelope = &mut self.envelopes[self.parked_count as usize];
        self.parked_count += 1;
        self.parked_bytes += cost;
        std::mem::replace(envelope, Envelope { section, offset, ..*envelope })
    }

    /// Appends a parked message of `cost` bytes to a mailbox that has no unparked one.
    pub fn push_parked(&mut self, envelope: Envelope, cost: usize) {
        self.envelopes.push_back(envelope);
        self.parked_count += 1;
        self.parked_bytes += cost;
    }

    /// Call with the cost of the handled messages that are parked, before `remove_handled`.
    pub fn subtract_parked_bytes(&mut self, cost: usize) {
        self.parked_bytes -= cost;
    }

    /// Makes the next `count` unhandled envelopes the input of a running turn, and returns them.
    #[inline(always)]
    pub fn start_turn(&mut self, count: usize) -> impl ExactSizeIterator<Item = &Envelope> + Clone {
        self.running_count = count as u32;
        self.envelopes[self.handled_count as usize..][..count].iter()
    }

    /// Marks the first `handled_count` unhandled envelopes as handled.
    #[inline(always)]
    pub fn finish_turn(&mut self, handled_count: usize) {
        (self.running_count, self.handled_count) = (0, self.handled_count + handled_count as u32);
    }

    /// Makes every envelope unhandled.
    pub fn roll_back(&mut self) {
        (self.running_count, self.handled_count) = (0, 0);
    }

    #[inline(always)]
    pub fn prefetch_front(&self) {
        prefetch(&self.envelopes[..]);
    }

    #[inline(always)]
    pub fn prefetch_header(&self) {
        prefetch_line(std::ptr::from_ref(&self.envelopes).cast());
    }

    /// Loads the memory that the next envelope probably goes to.
    #[inline(always)]
    pub fn prefetch_tail(&self) {
        let tail = self.envelopes.get_end_address();
        prefetch_range(tail.cast(), size_of::<Envelope>());
    }

    /// Returns true if `section` gained a hold, which `release_duplicates` returns later.
    pub fn hold_duplicate(&mut self, section: SectionKey) -> bool {
        let length = self.envelopes.len() as u32;
        let is_new = length > self.parked_count
            && self.duplicates.as_ref().and_then(|it| it.last()) != Some(&(section, length))
            && !planted_bug!(AcknowledgeDuplicateEarly);
        if is_new {
            self.duplicates.get_or_insert_default().push((section, length));
        }
        is_new
    }

    /// Whether any envelope is taken, or held by a duplicate.
    pub fn has_marked_prefix(&self) -> bool {
        self.get_taken_count() > 0 || self.duplicates.is_some()
    }

    pub fn has_duplicates(&self) -> bool {
        self.duplicates.is_some()
    }

    /// Removes every hold. The caller releases the sections.
    pub fn take_duplicates(&mut self) -> Vec<SectionKey> {
        self.duplicates.take().into_iter().flat_map(|it| *it).map(|(section, _)| section).collect()
    }

    /// Like `mark_handled`, for the first `count` envelopes.
    #[inline]
    pub fn mark_front_handled(&mut self, count: u32) {
        self.handled_count = count;
        self.update_prefix_lengths(|length| count.max(length));
    }

    /// Moves the envelopes at `indexes`, which ascend, to the front as the handled ones. They must
    /// be removed next, since they now count as parked whether they are or not.
    pub fn mark_handled(&mut self, indexes: &[u32]) {
        // The envelopes in the longest run without a handled one stay where they are.
        let length = self.envelopes.len();
        let get_run = |rank: usize| {
            let start = rank.checked_sub(1).map_or(0, |previous| indexes[previous] as usize + 1);
            start..indexes.get(rank).map_or(length, |index| *index as usize)
        };
        let front_count = (0..=indexes.len()).max_by_key(|rank| get_run(*rank).len()).unwrap_or(0);
        for rank in (0..front_count).rev() {
            let distance = front_count - rank;
            get_run(rank).rev().for_each(|index| self.envelopes.swap(index, index + distance));
        }
        for rank in front_count + 1..=indexes.len() {
            let distance = rank - front_count;
            get_run(rank).for_each(|index| self.envelopes.swap(index, index - distance));
        }
        self.envelopes.move_to_front(indexes.len() - front_count);
        self.handled_count = indexes.len() as u32;
        self.update_prefix_lengths(|length| {
            length + (indexes.len() - indexes.partition_point(|index| *index < length)) as u32
        });
    }

    /// Changes the number of parked envelopes, and of those that each duplicate waits for.
    #[inline(always)]
    fn update_prefix_lengths(&mut self, update: impl Fn(u32) -> u32) {
        self.parked_count = update(self.parked_count);
        if let Some(duplicates) = &mut self.duplicates {
            duplicates.iter_mut().for_each(|(_, length)| *length = update(*length));
        }
    }

    /// Frees the buffer if the mailbox has recorded nothing since the last call.
    pub fn free_if_unused(&mut self) {
        if !std::mem::take(&mut self.was_used) {
            self.envelopes.shrink_to_fit();
        }
    }

    /// Removes the handled envelopes, whose receipts the caller has recorded.
    #[inline]
    pub fn remove_handled(&mut self) {
        let count = std::mem::take(&mut self.handled_count);
        self.was_used = true;
        self.envelopes.remove_front(count as usize);
        self.update_prefix_lengths(|length| length.saturating_sub(count));
        if self.envelopes.is_empty() && self.envelopes.get_capacity() > Self::MAX_IDLE_CAPACITY {
            self.envelopes = EnvelopeQueue::default();
        }
    }

    /// Calls `release` for each hold whose originals are now recorded or parked.
    #[inline]
    pub fn release_duplicates(&mut self, release: impl FnMut(SectionKey)) {
        if let Some(duplicates) = &mut self.duplicates {
            let count = duplicates.partition_point(|(_, length)| *length <= self.parked_count);
            duplicates.drain(..count).map(|(section, _)| section).for_each(release);
            self.duplicates.take_if(|duplicates| duplicates.is_empty());
        }
    }
}
