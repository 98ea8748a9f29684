//! Per-pair sequence numbers: the only durable deduplication state.
//!
//! Each end of a pair is one 16-byte counter in its actor's table. A pair has no timer, buffer or
//! acknowledgement of its own.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;

use crate::id::ActorId;

/// Up to this size a scan of adjacent cache lines is faster than a hash lookup.
const MAX_SCANNED_PAIRS: usize = 48;

/// A peer and a 48-bit count: nine years of a million messages a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PairCounter {
    key: u64,
    count_and_group: u64,
}

impl PairCounter {
    #[inline(always)]
    pub fn new(peer: ActorId, count: u64) -> Self {
        Self { key: peer.key, count_and_group: count << 16 | u64::from(peer.group) }
    }

    #[inline(always)]
    pub fn get_peer(&self) -> ActorId {
        ActorId { group: self.count_and_group as u16, key: self.key }
    }

    #[inline(always)]
    pub fn get_count(&self) -> u64 {
        self.count_and_group >> 16
    }

    /// Returns the new count, which is the sequence number of the message just counted.
    #[inline(always)]
    pub fn increment(&mut self) -> u64 {
        self.count_and_group = self.count_and_group.wrapping_add(1 << 16);
        self.get_count()
    }
}

/// One actor's senders or recipients. Records refer to pairs by index, so the order is durable.
#[derive(Default)]
pub(crate) struct PairTable {
    counters: Vec<PairCounter>,
    indexes: Option<Box<HashTable<u32>>>,
}

/// What a receiver does with a sequence number.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Arrival {
    Next,
    /// A duplicate of a message whose receipt is recorded.
    Recorded,
    /// A duplicate of a message that is still in the mailbox.
    InMailbox,
    Gap {
        expected: u64,
    },
}

impl PairTable {
    #[inline(always)]
    pub fn get_counters(&self) -> &[PairCounter] {
        &self.counters
    }

    #[inline(always)]
    pub fn get_counters_mut(&mut self) -> &mut [PairCounter] {
        &mut self.counters
    }

    pub fn get_total_count(&self) -> u64 {
        self.counters.iter().map(PairCounter::get_count).sum()
    }

    #[inline(always)]
    pub fn find_index(&self, peer: ActorId) -> Option<usize> {
        let Some(indexes) = &self.indexes else {
            return self.counters.iter().position(|counter| counter.get_peer() == peer);
        };
        let is_match = |index: &u32| self.counters[*index as usize].get_peer() == peer;
        indexes.find(FxBuildHasher.hash_one(peer), is_match).map(|index| *index as usize)
    }

    /// Adds a pair that is not in the table, and returns its index.
    pub fn push(&mut self, counter: PairCounter) -> usize {
        let index = self.counters.len();
        if index == self.counters.capacity() {
            // Tables are numerous and long-lived, so they grow by an eighth and do not double.
            self.counters.reserve_exact(1 + index / 8);
        }
        self.counters.push(counter);
        if index >= MAX_SCANNED_PAIRS {
            let hash =
                |index: &u32| FxBuildHasher.hash_one(self.counters[*index as usize].get_peer());
            let indexes = self.indexes.get_or_insert_default();
            for unindexed in indexes.len() as u32..=index as u32 {
                indexes.insert_unique(hash(&unindexed), unindexed, hash);
            }
        }
        index
    }

    pub fn clear(&mut self) {
        self.counters.clear();
        self.indexes = None;
    }
}

/// Classifies `sequence`, and advances `received` if it is the next one.
///
/// `received` holds the low bits of the last sequence number taken into the mailbox. A mailbox is
/// far shorter than 2^32 messages, so `recorded` supplies the rest.
#[inline(always)]
pub(crate) fn classify_arrival(recorded: u64, received: &mut u32, sequence: u64) -> Arrival {
    let expected = recorded + u64::from(received.wrapping_sub(recorded as u32)) + 1;
    if sequence == expected {
        *received = sequence as u32;
        Arrival::Next
    } else if sequence <= recorded {
        Arrival::Recorded
    } else if sequence < expected {
        Arrival::InMailbox
    } else {
        Arrival::Gap { expected }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_finds_every_pair_below_and_above_the_scan_limit() {
        let get_peer = |index: usize| ActorId { group: (index % 3) as u16, key: index as u64 / 3 };
        let mut table = PairTable::default();
        for index in 0..3 * MAX_SCANNED_PAIRS {
            assert_eq!(table.find_index(get_peer(index)), None);
            assert_eq!(table.push(PairCounter::new(get_peer(index), 0)), index);
            assert!((0..=index).all(|other| table.find_index(get_peer(other)) == Some(other)));
        }
    }

    #[test]
    fn arrivals_are_classified_across_the_32_bit_boundary() {
        let recorded = u64::from(u32::MAX) - 1;
        let mut received = recorded as u32;
        for sequence in recorded + 1..=recorded + 3 {
            assert_eq!(classify_arrival(recorded, &mut received, sequence), Arrival::Next);
        }
        assert_eq!(classify_arrival(recorded, &mut received, recorded), Arrival::Recorded);
        assert_eq!(classify_arrival(recorded, &mut received, recorded + 3), Arrival::InMailbox);
        let gap = Arrival::Gap { expected: recorded + 4 };
        assert_eq!(classify_arrival(recorded, &mut received, recorded + 5), gap);
    }
}
