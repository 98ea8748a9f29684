//! Per-pair sequence numbers: the only durable deduplication state.
//!
//! A pair is a 12-byte counter at its sender and a 16-byte one at its receiver. It has no timer,
//! buffer or acknowledgement of its own.
//!
//! The methods that change a recorded number are private to `image`, which also writes each change
//! to the open record. The others change only volatile fields.
//!
//! An actor in a regular mesh increments the same range of pairs in each turn. The table counts those
//! increments once, and adds them to its entries only before a change that needs them there.

use std::hash::BuildHasher;
use std::mem;
use std::ops::Range;

use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;
use wide::u8x32;

use crate::id::{ActorId, SequenceNumber};
use crate::prefetch::{prefetch, prefetch_line};

/// Up to this size a scan of adjacent cache lines is faster than a hash lookup.
const MAX_SCANNED_PAIRS: usize = 48;
const TAGGED_PAIR_COUNT: usize = 32;
const IDLE_FLAG: u64 = 1 << 16;
/// The idle flag has lasted for a whole sweep.
const DORMANT_FLAG: u64 = 1 << 18;
/// The key has more than 32 bits. One client's pair must not make all others read `high_keys`.
const WIDE_FLAG: u64 = 1 << 17;
/// Leaves 45 bits: a year of a million messages a second on one pair.
const COUNT_SHIFT: u32 = 19;

/// An actor's recipients.
pub(crate) type OutboundPairs = PairCounters<()>;
/// An actor's senders. Beside each counter, a primary keeps the low bits of the last sequence
/// number taken into the mailbox. That field is volatile, and is here to share the cache line.
pub(crate) type InboundPairs = PairCounters<u32>;

/// One actor's ends of its inbound or outbound pairs. Records refer to pairs by index, so the order
/// is durable.
#[derive(Default)]
#[repr(C)]
pub(crate) struct PairCounters<T> {
    entries: Vec<Entry<T>>,
    /// The pairs whose counters lack `increment_count` increments.
    incremented: Range<u32>,
    increment_count: u32,
    /// How many of those `Entry::received` lacks too, since their messages were never pending.
    unqueued_count: u32,
    version: u32,
    /// A hash byte of each of the first entries. One vector comparison replaces a scan whose
    /// length the processor cannot predict.
    tags: [u8; TAGGED_PAIR_COUNT],
    extension: Option<Box<Extension>>,
}

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Entry<T> {
    low_key: u32,
    count_and_group: u64,
    received: T,
}

/// What only some tables need.
#[derive(Default)]
struct Extension {
    /// One for each entry, or empty while every key fits 32 bits.
    high_keys: Vec<u32>,
    /// Complete or empty. It is empty in a small table, and on a replica, which never searches.
    indexes: HashTable<u32>,
}

/// What a receiver does with a sequence number.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Arrival {
    Next,
    /// A duplicate of a message whose receipt is recorded.
    Recorded,
    /// A duplicate of a message that is still in the mailbox.
    InMailbox,
    Ahead {
        expected: SequenceNumber,
    },
}

/// The volatile field of an entry.
pub(crate) trait ReceivedCount: Copy + Default {
    fn add_count(self, count: u32) -> Self;
}

impl ReceivedCount for () {
    fn add_count(self, _: u32) {}
}

impl ReceivedCount for u32 {
    fn add_count(self, count: u32) -> Self {
        self.wrapping_add(count)
    }
}

impl<T: ReceivedCount> PairCounters<T> {
    #[inline(always)]
    pub fn get_length(&self) -> usize {
        self.entries.len()
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        prefetch(&self.entries[..self.entries.len().min(MAX_SCANNED_PAIRS)]);
    }

    /// An increment of the pending range touches no entry.
    #[inline(always)]
    pub(super) fn prefetch_unless_repeating(&self) {
        if self.increment_count <= 1 {
            self.prefetch();
        }
    }

    /// Loads what `prefetch_pair` and an arrival read, apart from the entries.
    #[inline(always)]
    pub fn prefetch_header(&self) {
        prefetch_line(std::ptr::from_ref(self).cast());
    }

    #[inline(always)]
    pub fn prefetch_pair(&self, index: usize) {
        prefetch_line(self.entries.as_ptr().wrapping_add(index).cast());
    }

    /// Returns a number that changes when pairs move, or change other than by the pending range.
    #[inline(always)]
    pub(super) fn get_version(&self) -> u32 {
        self.version
    }

    #[inline(always)]
    pub fn get_peer(&self, index: usize) -> ActorId {
        let get_high_keys = || self.extension.as_deref().map_or(&[][..], |other| &other.high_keys);
        self.entries[index].get_peer(|| get_high_keys()[index])
    }

    /// Returns the number of the pair's last recorded send or receipt. Every read goes through here.
    #[inline(always)]
    pub fn get_last_recorded(&self, index: usize) -> SequenceNumber {
        SequenceNumber(self.entries[index].count_and_group >> COUNT_SHIFT)
            .add_count(self.get_increment_count(index))
    }

    /// Returns the default if there is no pair with `peer`.
    pub fn find_last_recorded(&self, peer: ActorId) -> SequenceNumber {
        self.find_index(peer).map(|index| self.get_last_recorded(index)).unwrap_or_default()
    }

    pub fn iter_peers(&self) -> impl ExactSizeIterator<Item = ActorId> {
        (0..self.entries.len()).map(|index| self.get_peer(index))
    }

    /// Iterates over each peer and its last recorded number, as checkpoints and responses have them.
    pub fn iter_pairs(&self) -> impl ExactSizeIterator<Item = (ActorId, u64)> {
        (0..self.entries.len()).map(|index| (self.get_peer(index), self.get_last_recorded(index).0))
    }

    /// Returns the number of the message just counted.
    #[inline(always)]
    pub(super) fn increment(&mut self, index: usize) -> SequenceNumber {
        self.entries[index].add_count(1);
        self.version = self.version.wrapping_add(1);
        self.get_last_recorded(index)
    }

    /// Touches no entry if `indexes` are the pending range. They become it unless they are much shorter.
    #[inline(always)]
    pub(super) fn increment_range(&mut self, indexes: Range<usize>) {
        if indexes != self.get_incremented() || self.increment_count == u32::MAX {
            if 2 * indexes.len() <= self.incremented.len() {
                self.version = self.version.wrapping_add(1);
                return self.entries[indexes].iter_mut().for_each(|entry| entry.add_count(1));
            }
            self.set_pending_range(indexes);
        }
        self.increment_count += 1;
    }

    pub(super) fn set_pending_range(&mut self, indexes: Range<usize>) {
        assert!(indexes.end <= self.entries.len(), "pairs {indexes:?} are not in the table");
        self.apply_increments();
        self.incremented = indexes.start as u32..indexes.end as u32;
        self.version = self.version.wrapping_add(1);
    }

    #[inline(always)]
    pub fn has_peer_at(&self, index: usize, peer: ActorId) -> bool {
        index < self.entries.len() && self.get_peer(index) == peer
    }

    /// Like `increment`, but only if the pair at `index` is the one with `peer`.
    #[inline(always)]
    pub(super) fn increment_at(&mut self, index: usize, peer: ActorId) -> Option<SequenceNumber> {
        self.has_peer_at(index, peer).then(|| self.increment(index))
    }

    /// Sets the volatile flag that `increment` clears, and returns its previous value. Setting it a
    /// second time makes the pair dormant.
    pub fn set_idle_flag(&mut self, index: usize) -> bool {
        self.apply_increments();
        let entry = &mut self.entries[index];
        let was_idle = entry.count_and_group & IDLE_FLAG != 0;
        entry.count_and_group |= if was_idle { DORMANT_FLAG } else { IDLE_FLAG };
        was_idle
    }

    pub fn is_idle(&self, index: usize) -> bool {
        self.entries[index].count_and_group & IDLE_FLAG != 0 && self.get_increment_count(index) == 0
    }

    #[inline]
    pub fn is_dormant(&self, index: usize) -> bool {
        self.entries[index].count_and_group & DORMANT_FLAG != 0
            && self.get_increment_count(index) == 0
    }

    #[inline(always)]
    pub fn find_index(&self, peer: ActorId) -> Option<usize> {
        let is_match = |index: &usize| self.get_peer(*index) == peer;
        // An actor's lasting pairs are usually its first, however many others come and go.
        let mut candidates = self.match_tags(peer.key as u32);
        while candidates != 0 {
            let index = candidates.trailing_zeros() as usize;
            if index < self.entries.len() && is_match(&index) {
                return Some(index);
            }
            candidates &= candidates - 1;
        }
        if self.entries.len() > MAX_SCANNED_PAIRS
            && let Some(Extension { indexes, .. }) = self.extension.as_deref()
            && !indexes.is_empty()
        {
            let index =
                indexes.find(FxBuildHasher.hash_one(peer), |index| is_match(&(*index as usize)));
            return index.map(|index| *index as usize);
        }
        (TAGGED_PAIR_COUNT..self.entries.len()).find(is_match)
    }

    /// Adds a pair that is not in the table, and returns its index.
    pub(super) fn push(&mut self, peer: ActorId, last_recorded: SequenceNumber) -> usize {
        self.push_entry(peer, last_recorded);
        self.update_hash_index();
        self.entries.len() - 1
    }

    /// Tables are numerous and long-lived, so they grow by a sixteenth and do not double.
    #[inline(always)]
    pub(super) fn reserve_pairs(&mut self, count: usize) {
        if self.entries.len() + count > self.entries.capacity() {
            self.entries.reserve_exact(count + self.entries.len() / 16);
        }
    }

    /// Like `push`, but searches are linear until `update_hash_index` or the next `push`.
    #[inline]
    pub(super) fn push_unindexed(&mut self, peer: ActorId, last_recorded: SequenceNumber) {
        self.push_entry(peer, last_recorded);
        if let Some(extension) = &mut self.extension {
            extension.indexes = HashTable::new();
        }
    }

    pub fn update_hash_index(&mut self) {
        let has_index = self.extension.as_ref().is_some_and(|other| !other.indexes.is_empty());
        if self.entries.len() <= MAX_SCANNED_PAIRS && !has_index {
            return;
        }
        let Extension { high_keys, indexes } = &mut **self.extension.get_or_insert_default();
        let hash = |index: &u32| {
            let index = *index as usize;
            FxBuildHasher.hash_one(self.entries[index].get_peer(|| high_keys[index]))
        };
        indexes.reserve(self.entries.len() - indexes.len(), hash);
        for unindexed in indexes.len() as u32..self.entries.len() as u32 {
            indexes.insert_unique(hash(&unindexed), unindexed, hash);
        }
    }

    /// Removes a pair. The last pair takes its index.
    pub(super) fn swap_remove(&mut self, index: usize) {
        self.set_pending_range(0..0);
        let last_index = self.entries.len() - 1;
        let [removed_hash, moved_hash] =
            [index, last_index].map(|index| FxBuildHasher.hash_one(self.get_peer(index)));
        self.entries.swap_remove(index);
        self.update_tag(index);
        if let Some(Extension { high_keys, indexes }) = self.extension.as_deref_mut() {
            if !high_keys.is_empty() {
                high_keys.swap_remove(index);
            }
            if let Ok(entry) = indexes.find_entry(removed_hash, |other| *other as usize == index) {
                entry.remove();
            }
            if let Some(moved) = indexes.find_mut(moved_hash, |other| *other as usize == last_index)
            {
                *moved = index as u32;
            }
        }
        if self.entries.len() <= self.entries.capacity() / 4 {
            let previous = mem::replace(self, Self { version: self.version, ..Self::default() });
            for (index, peer) in previous.iter_peers().enumerate() {
                self.push(peer, previous.get_last_recorded(index));
                self.entries[index] = previous.entries[index];
            }
        }
    }

    pub(super) fn clear(&mut self) {
        self.set_pending_range(0..0);
        self.entries.clear();
        self.extension = None;
    }

    #[inline(always)]
    fn get_incremented(&self) -> Range<usize> {
        self.incremented.start as usize..self.incremented.end as usize
    }

    #[inline(always)]
    fn get_increment_count(&self, index: usize) -> u32 {
        if self.get_incremented().contains(&index) { self.increment_count } else { 0 }
    }

    #[inline]
    fn apply_increments(&mut self) {
        let (indexes, count) = (self.get_incremented(), mem::take(&mut self.increment_count));
        if count > 0 {
            let unqueued_count = mem::take(&mut self.unqueued_count);
            for entry in &mut self.entries[indexes] {
                entry.add_count(count);
                entry.received = { entry.received }.add_count(unqueued_count);
            }
        }
    }

    /// Like `push`, but `update_hash_index` must precede the next search.
    #[inline(always)]
    pub(super) fn push_entry(&mut self, peer: ActorId, last_recorded: SequenceNumber) {
        let index = self.entries.len();
        self.reserve_pairs(1);
        let high_key = (peer.key >> 32) as u32;
        let wide_flag = if high_key == 0 { 0 } else { WIDE_FLAG };
        let count_and_group = last_recorded.0 << COUNT_SHIFT | wide_flag | u64::from(peer.group);
        self.entries.push(Entry {
            low_key: peer.key as u32,
            count_and_group,
            received: T::default(),
        });
        self.update_tag(index);
        if high_key != 0 || self.extension.as_ref().is_some_and(|other| !other.high_keys.is_empty())
        {
            let high_keys = &mut self.extension.get_or_insert_default().high_keys;
            high_keys.resize(index, 0);
            high_keys.push(high_key);
        }
    }

    /// Returns a bit for each of the first entries that may have `low_key`.
    #[inline(always)]
    fn match_tags(&self, low_key: u32) -> u32 {
        u8x32::from(self.tags).simd_eq(u8x32::splat(compute_tag(low_key))).to_bitmask()
    }

    fn update_tag(&mut self, index: usize) {
        if let Some((tag, entry)) = self.tags.get_mut(index).zip(self.entries.get(index)) {
            *tag = compute_tag(entry.low_key);
        }
    }
}

impl<T> Entry<T> {
    #[inline(always)]
    fn get_peer(&self, get_high_key: impl FnOnce() -> u32) -> ActorId {
        let high_key = if self.count_and_group & WIDE_FLAG == 0 { 0 } else { get_high_key() };
        let key = u64::from(high_key) << 32 | u64::from(self.low_key);
        ActorId { group: self.count_and_group as u16, key }
    }

    #[inline(always)]
    fn add_count(&mut self, count: u32) {
        self.count_and_group = (self.count_and_group & !(IDLE_FLAG | DORMANT_FLAG))
            .wrapping_add(u64::from(count) << COUNT_SHIFT);
    }
}

impl InboundPairs {
    /// Adds a pair that is not in the table, without pending messages, and returns its index.
    pub(super) fn add_sender(&mut self, sender: ActorId, last_recorded: SequenceNumber) -> usize {
        let index = self.push(sender, last_recorded);
        self.set_pending_count(index, 0);
        index
    }

    /// Moves the pair, with its pending messages, to the numbers after `last_recorded`.
    pub(super) fn restart_pair(&mut self, index: usize, last_recorded: SequenceNumber) {
        let pending_count = self.get_pending_count(index);
        self.set_pending_range(self.get_incremented());
        let entry = &mut self.entries[index];
        let peer_bits = entry.count_and_group & (WIDE_FLAG | u64::from(u16::MAX));
        entry.count_and_group = last_recorded.0 << COUNT_SHIFT | peer_bits;
        self.set_pending_count(index, pending_count);
    }

    /// Call at a takeover. A follower does not maintain the pending counts.
    pub fn clear_pending_counts(&mut self) {
        (0..self.entries.len()).for_each(|index| self.set_pending_count(index, 0));
    }

    /// Returns how many of the pair's messages are in the mailbox.
    #[inline(always)]
    pub fn get_pending_count(&self, index: usize) -> u32 {
        // The count is far below 2^32, so the low bits of the two numbers decide it.
        { self.entries[index].received }.wrapping_sub(self.get_received_base(index))
    }

    /// Returns the `Entry::received` of the pair if it has no pending message.
    #[inline(always)]
    fn get_received_base(&self, index: usize) -> u32 {
        let count = (self.entries[index].count_and_group >> COUNT_SHIFT) as u32;
        let is_incremented = self.get_incremented().contains(&index);
        count.wrapping_add(u32::from(is_incremented) * (self.increment_count - self.unqueued_count))
    }

    /// Like `increment_range`, for messages that were never counted as pending.
    #[inline(always)]
    pub(super) fn increment_unqueued(&mut self, indexes: Range<usize>) {
        self.increment_range(indexes.clone());
        if indexes == self.get_incremented() {
            self.unqueued_count += 1;
        } else {
            indexes.for_each(|index| self.add_pending(index));
        }
    }

    /// Returns the sum of the pending counts. It visits every pair.
    pub fn count_pending_messages(&self) -> usize {
        (0..self.entries.len()).map(|index| self.get_pending_count(index) as usize).sum()
    }

    fn set_pending_count(&mut self, index: usize, pending_count: u32) {
        self.entries[index].received = self.get_received_base(index).wrapping_add(pending_count);
    }

    /// Returns the number of the pair's last pending message, or else of its last recorded one.
    #[inline(always)]
    pub fn get_last_received(&self, index: usize) -> SequenceNumber {
        self.get_last_recorded(index).add_count(self.get_pending_count(index))
    }

    /// Forgets the pair's last pending message, which its sender will send again.
    pub fn remove_last_pending(&mut self, index: usize) {
        self.set_pending_count(index, self.get_pending_count(index) - 1);
    }

    /// Counts the pair's next message as pending.
    #[inline(always)]
    pub fn add_pending(&mut self, index: usize) {
        self.entries[index].received = { self.entries[index].received }.wrapping_add(1);
    }

    /// Counts `sequence` as pending and returns true, if it is the pair's next.
    #[inline(always)]
    pub fn accept_if_next(&mut self, index: usize, sequence: SequenceNumber) -> bool {
        let is_next = sequence.0 == self.get_last_received(index).0.wrapping_add(1);
        if is_next {
            self.add_pending(index);
        }
        is_next
    }

    /// Classifies `sequence`, and counts it as pending if it is the next one.
    #[inline(always)]
    pub fn classify_arrival(&mut self, index: usize, sequence: SequenceNumber) -> Arrival {
        let expected = self.get_last_received(index).add_count(1_u32);
        if self.accept_if_next(index, sequence) {
            Arrival::Next
        } else if sequence <= self.get_last_recorded(index) {
            Arrival::Recorded
        } else if sequence < expected {
            Arrival::InMailbox
        } else {
            Arrival::Ahead { expected }
        }
    }
}

#[inline(always)]
fn compute_tag(low_key: u32) -> u8 {
    (low_key.wrapping_mul(0x9e37_79b1) >> 24) as u8
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

        #[test]
        fn table_matches_a_list(
            added in prop::collection::btree_set((0..2_u16, 0..100_u64, prop::bool::weighted(0.02)), 0..150),
            removed in prop::collection::vec(any::<prop::sample::Index>(), 0..150),
            unindexed in (0..150_usize, 0..150_usize).prop_map(|(start, end)| start..end),
        ) {
            let mut table = OutboundPairs::default();
            let mut expected = Vec::new();
            for (count, (group, low_key, is_wide)) in added.into_iter().enumerate() {
                let peer = ActorId { group, key: u64::from(is_wide) << 40 | low_key };
                prop_assert_eq!(table.find_index(peer), None);
                if unindexed.contains(&count) {
                    table.push_unindexed(peer, SequenceNumber(count as u64));
                } else {
                    prop_assert_eq!(table.push(peer, SequenceNumber(count as u64)), expected.len());
                }
                expected.push((peer, count as u64));
            }
            for choice in removed.iter().take(expected.len()) {
                let index = choice.index(expected.len());
                table.swap_remove(index);
                prop_assert_eq!(table.find_index(expected.swap_remove(index).0), None);
            }
            prop_assert_eq!(&table.iter_pairs().collect::<Vec<_>>(), &expected);
            for (index, (peer, _)) in expected.iter().enumerate() {
                prop_assert_eq!(table.find_index(*peer), Some(index));
            }
        }
    }

    #[derive(Clone, Debug)]
    enum Change {
        IncrementRange(usize, usize),
        Increment(usize),
        Sweep,
        Restart(usize),
        Replace(usize),
    }

    fn generate_change() -> impl Strategy<Value = Change> {
        prop_oneof![
            4 => Just(Change::IncrementRange(1, 7)),
            2 => (0..4_usize, 4..=8_usize).prop_map(|(start, end)| Change::IncrementRange(start, end)),
            1 => (0..8_usize).prop_map(Change::Increment),
            2 => Just(Change::Sweep),
            1 => (0..8_usize).prop_map(Change::Restart),
            1 => (0..8_usize).prop_map(Change::Replace),
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

        #[test]
        fn pending_increments_are_invisible(changes in prop::collection::vec(generate_change(), 1..60)) {
            let mut table = InboundPairs::default();
            // Each pair's number, and the sweeps since it has changed.
            let mut expected = vec![(0, 0); 8];
            for key in 0..8 {
                table.push(ActorId { group: 1, key }, SequenceNumber(0));
            }
            for change in changes {
                match change {
                    Change::IncrementRange(start, end) => {
                        table.increment_range(start..end);
                        expected[start..end].iter_mut().for_each(|pair| *pair = (pair.0 + 1, 0));
                    }
                    Change::Increment(index) => {
                        expected[index] = (expected[index].0 + 1, 0);
                        prop_assert_eq!(table.increment(index).0, expected[index].0);
                    }
                    Change::Sweep => for (index, (_, sweep_count)) in expected.iter_mut().enumerate() {
                        prop_assert_eq!(table.set_idle_flag(index), *sweep_count > 0);
                        *sweep_count += 1;
                    },
                    Change::Restart(index) => {
                        table.restart_pair(index, SequenceNumber(100));
                        expected[index] = (100, 0);
                    }
                    Change::Replace(index) => {
                        let peer = table.get_peer(index);
                        table.swap_remove(index);
                        table.push(peer, SequenceNumber(50));
                        expected.swap_remove(index);
                        expected.push((50, 0));
                    }
                }
                for (index, (number, sweep_count)) in expected.iter().enumerate() {
                    prop_assert_eq!(table.get_last_recorded(index).0, *number);
                    prop_assert_eq!(table.is_dormant(index), *sweep_count > 1);
                }
            }
        }
    }

    #[test]
    fn both_ends_of_a_pair_take_28_bytes() {
        assert_eq!(size_of::<Entry<()>>() + size_of::<Entry<u32>>(), 28);
    }

    #[test]
    fn arrivals_are_classified_across_the_32_bit_boundary() {
        let get_sequence = |count: u32| SequenceNumber(u64::from(u32::MAX) - 1).add_count(count);
        let mut table = InboundPairs::default();
        let index = table.add_sender(ActorId::default(), get_sequence(0));
        for count in 1..=3 {
            assert_eq!(table.classify_arrival(index, get_sequence(count)), Arrival::Next);
        }
        assert_eq!(table.classify_arrival(index, get_sequence(0)), Arrival::Recorded);
        assert_eq!(table.classify_arrival(index, get_sequence(3)), Arrival::InMailbox);
        assert_eq!(
            table.classify_arrival(index, get_sequence(5)),
            Arrival::Ahead { expected: get_sequence(4) }
        );
    }
}
