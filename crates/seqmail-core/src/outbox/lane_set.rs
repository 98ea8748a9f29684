//! Names a lane by its peer and its index there, and a set of one peer's lanes by a bit mask.

use std::ops::{BitAnd, BitOrAssign, Not};

/// A node with more primaries than this has several `PeerIndex`es.
pub(super) const MAX_LANE_COUNT: usize = 64;

/// Numbers the nodes that have been a primary. The shards that have none also share one.
pub(super) type PeerIndex = u32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct LaneKey(u32);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct LaneSet(pub u64);

impl LaneKey {
    pub fn new(peer: PeerIndex, lane: usize) -> Self {
        Self(peer * MAX_LANE_COUNT as u32 + lane as u32)
    }

    #[inline(always)]
    pub fn get_peer(self) -> PeerIndex {
        self.0 / MAX_LANE_COUNT as u32
    }

    #[inline(always)]
    pub fn get_lane(self) -> usize {
        self.0 as usize % MAX_LANE_COUNT
    }
}

impl LaneSet {
    pub const ALL: Self = Self(u64::MAX);

    #[inline(always)]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    #[inline(always)]
    pub fn contains(self, lane: usize) -> bool {
        self.0 >> lane & 1 == 1
    }

    #[inline(always)]
    pub fn insert(&mut self, lane: usize) {
        self.0 |= 1 << lane;
    }

    #[inline(always)]
    pub fn remove(&mut self, lane: usize) {
        self.0 &= !(1 << lane);
    }

    #[inline(always)]
    pub fn filter(self, mut keep: impl FnMut(usize) -> bool) -> Self {
        Self(self.iter().fold(0, |bits, lane| bits | u64::from(keep(lane)) << lane))
    }

    /// The lanes ascend.
    #[inline(always)]
    pub fn iter(mut self) -> impl Iterator<Item = usize> {
        std::iter::from_fn(move || {
            let lane = (self.0 != 0).then(|| self.0.trailing_zeros() as usize % MAX_LANE_COUNT)?;
            self.0 &= self.0 - 1;
            Some(lane)
        })
    }
}

impl BitAnd for LaneSet {
    type Output = Self;

    #[inline(always)]
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOrAssign for LaneSet {
    #[inline(always)]
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl Not for LaneSet {
    type Output = Self;

    #[inline(always)]
    fn not(self) -> Self {
        Self(!self.0)
    }
}
