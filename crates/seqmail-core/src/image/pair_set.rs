//! A set of one actor's pair indexes, which one turn increments together.

use std::ops::Range;

const LOW_COUNT: u32 = u64::BITS;

/// Any of the first 64 pairs, and one range of the others. The pairs of a regular turn are thus one
/// set also after some edges have been replaced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct PairSet {
    low_bits: u64,
    /// Both are 0 if the range is empty.
    high_start: u32,
    high_end: u32,
}

impl PairSet {
    #[inline(always)]
    pub fn from_low_bits(low_bits: u64) -> Self {
        Self { low_bits, ..Self::default() }
    }

    #[inline(always)]
    pub fn from_range(Range { start, end }: Range<u32>) -> Self {
        let low_bits = u64::MAX.unbounded_shl(start) & !u64::MAX.unbounded_shl(end);
        match start.max(LOW_COUNT) {
            high_start if high_start < end => Self { low_bits, high_start, high_end: end },
            _ => Self::from_low_bits(low_bits),
        }
    }

    #[inline(always)]
    pub fn get_length(self) -> u32 {
        self.low_bits.count_ones() + self.high_end - self.high_start
    }

    #[inline(always)]
    pub fn contains(self, index: usize) -> bool {
        match index < LOW_COUNT as usize {
            true => self.low_bits >> index & 1 == 1,
            false => (self.high_start as usize..self.high_end as usize).contains(&index),
        }
    }

    /// Adds `indexes` and returns true, unless it has one of them or cannot represent the result.
    #[inline(always)]
    pub fn try_add(&mut self, indexes: Range<u32>) -> bool {
        let added = Self::from_range(indexes);
        let (high_start, high_end) = match (self.high_end, added.high_end) {
            _ if self.low_bits & added.low_bits != 0 => return false,
            (_, 0) => (self.high_start, self.high_end),
            (0, _) => (added.high_start, added.high_end),
            (end, _) if end == added.high_start => (self.high_start, added.high_end),
            _ => return false,
        };
        *self = Self { low_bits: self.low_bits | added.low_bits, high_start, high_end };
        true
    }

    /// Adds `indexes`. If they do not fit, it first passes the set to `take_set`, and starts anew.
    #[inline(always)]
    pub fn add_or_restart(&mut self, indexes: Range<u32>, take_set: impl FnOnce(Self)) {
        if !self.try_add(indexes.clone()) {
            take_set(std::mem::replace(self, Self::from_range(indexes)));
        }
    }

    /// Iterates over the runs of consecutive indexes, in ascending order. One may be split at 64.
    #[inline(always)]
    pub fn iter_runs(self) -> impl Iterator<Item = Range<u32>> {
        let mut bits = self.low_bits;
        let low_runs = std::iter::from_fn(move || {
            let start = (bits != 0).then(|| bits.trailing_zeros())?;
            let end = start + (bits >> start).trailing_ones();
            bits &= u64::MAX.unbounded_shl(end);
            Some(start..end)
        });
        low_runs.chain((self.high_end > 0).then_some(self.high_start..self.high_end))
    }

    #[inline(always)]
    pub fn iter_indexes(self) -> impl Iterator<Item = usize> {
        self.iter_runs().flatten().map(|index| index as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sets_have_each_added_index_as_often_as_it_was_added() {
        let rng = &mut fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let (mut sets, mut open_set, mut expected) =
                (Vec::new(), PairSet::default(), Vec::new());
            let mut end = 0;
            for _ in 0..rng.usize(..6) {
                let start = if rng.bool() { end } else { rng.u32(..100) };
                end = start + rng.u32(..30);
                open_set.add_or_restart(start..end, |set| sets.push(set));
                expected.extend(start as usize..end as usize);
            }
            sets.push(open_set);
            for set in &sets {
                assert!((0..300).filter(|index| set.contains(*index)).eq(set.iter_indexes()));
                assert_eq!(set.get_length() as usize, set.iter_indexes().count());
            }
            let mut indexes: Vec<_> = sets.iter().flat_map(|set| set.iter_indexes()).collect();
            indexes.sort_unstable();
            expected.sort_unstable();
            assert_eq!(indexes, expected);
        }
    }

    #[test]
    fn distinct_low_runs_and_one_high_range_are_one_set() {
        let mut set = PairSet::default();
        assert!([7..9, 0..2, 60..70, 70..72, 3..4].into_iter().all(|run| set.try_add(run)));
        assert!(!set.try_add(8..10) && !set.try_add(73..74));
        assert_eq!(Vec::from_iter(set.iter_runs()), [0..2, 3..4, 7..9, 60..64, 64..72]);
    }
}
