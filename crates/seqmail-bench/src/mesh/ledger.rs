//! What each end of a pair remembers about the votes between them.

use bytemuck::{Pod, Zeroable};
use smallvec::SmallVec;

const MAX_COUNTED_KEYS: usize = 64;

/// A count and an order-sensitive digest. Both ends of a pair are equal once it has drained.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Tally {
    pub count: u32,
    pub digest: u32,
}

impl Tally {
    /// Each step is a bijection of the digest, so later votes never cancel an earlier difference.
    #[inline]
    pub fn fold(&mut self, checksum: u32) {
        self.count = self.count.wrapping_add(1);
        self.digest = (self.digest ^ checksum).wrapping_mul(0x9e37_79b1).rotate_left(15);
    }
}

/// A map from actor keys to values, as two sorted arrays.
///
/// A lookup among 25 peers reads two cache lines of keys, and the bytes that change with each vote
/// are contiguous. Offsets are stable once every peer is known, which is after the first tick.
/// A small map is stored inline, because the runtime prefetches an actor but not what it points to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PeerMap<V, const INLINE_LENGTH: usize = 32> {
    pub keys: SmallVec<[u32; INLINE_LENGTH]>,
    pub values: SmallVec<[V; INLINE_LENGTH]>,
}

impl<V: Copy + Default, const INLINE_LENGTH: usize> PeerMap<V, INLINE_LENGTH> {
    pub fn get(&self, key: u32) -> Option<V> {
        self.keys.binary_search(&key).ok().map(|index| self.values[index])
    }

    #[inline]
    pub fn get_or_insert(&mut self, key: u32) -> &mut V {
        let keys = &self.keys[..];
        // Counting is vectorized, while each step of a binary search waits for the one before.
        let index = match keys.len() {
            ..=MAX_COUNTED_KEYS => {
                keys.iter().map(|other| u32::from(*other < key)).sum::<u32>() as usize
            }
            _ => keys.partition_point(|other| *other < key),
        };
        if keys.get(index) != Some(&key) {
            self.insert(index, key);
        }
        &mut self.values[index]
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, V)> {
        self.keys.iter().copied().zip(self.values.iter().copied())
    }

    #[cold]
    fn insert(&mut self, index: usize, key: u32) {
        self.keys.insert(index, key);
        self.values.insert(index, V::default());
    }
}

impl PeerMap<Tally> {
    pub fn count_votes(&self) -> u64 {
        self.values.iter().map(|tally| u64::from(tally.count)).sum()
    }
}
