//! Irregular traffic: rewired edges, skipped ticks and mixed sizes.

use std::str::FromStr;

use bytemuck::{Pod, Zeroable};
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::churn::{RecentVotes, VoteSum};
use super::vote::{MIN_VOTE_BYTES, VoteHeader};
use super::workload::Workload;

/// A fraction from 0 to 1, in units of 1 / 10,000.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable, Serialize, Deserialize)]
#[repr(transparent)]
pub struct Share(u16);

impl Share {
    const UNIT_COUNT: u16 = 10_000;

    #[inline]
    pub fn is_zero(self) -> bool {
        self.0 == 0
    }

    /// True for this share of all values of `random_bits`.
    #[inline]
    pub fn contains(self, random_bits: u32) -> bool {
        (u64::from(random_bits) * u64::from(Self::UNIT_COUNT)) >> 32 < u64::from(self.0)
    }
}

impl FromStr for Share {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let share = text.parse().ok().filter(|it| *it == 0.0 || (0.0001..=1.0).contains(it));
        (share.map(|share: f64| Self((share * f64::from(Self::UNIT_COUNT)).round() as u16)))
            .ok_or_else(|| format!("{text:?} is neither 0 nor a fraction in 0.0001..=1"))
    }
}

/// An actor's record of the votes on rewired edges. Its size does not grow with the pairs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct RewiredLedger {
    pub sent: VoteSum,
    pub handled: VoteSum,
    pub recent_votes: RecentVotes,
}

impl Workload {
    /// An edge is rewired only among the pairs for which this holds, so a recipient knows which
    /// ledger a vote belongs in, also if its payload is shared with a fixed edge.
    #[inline]
    pub fn is_rewired(&self, sender: u32, recipient: u32) -> bool {
        !self.rewire_share.is_zero()
            && self.rewire_share.contains(self.hash_pair(REWIRE_SALT, sender, recipient))
    }

    /// Replaces each rewired edge among `neighbors` of the actor `key` that expires at `tick`.
    pub fn rewire_edges(&self, key: u32, tick: u32, neighbors: &mut [u32], rng: &mut Rng) {
        let period = u32::from(self.rewire_period);
        for index in 0..neighbors.len() {
            let neighbor = neighbors[index];
            if self.is_rewired(key, neighbor)
                && (tick + self.hash_pair(EXPIRY_SALT, key, index as u32) % period)
                    .is_multiple_of(period)
            {
                // The current neighbor qualifies, so the search ends even in a complete graph.
                let is_eligible = |other: &u32| {
                    self.is_rewired(key, *other)
                        && (*other == neighbor || (*other != key && !neighbors.contains(other)))
                };
                let mut candidates = std::iter::repeat_with(|| rng.u32(self.get_keys()));
                neighbors[index] = candidates.find(is_eligible).expect("candidates is endless");
            }
        }
    }

    #[inline]
    pub fn is_skipped(&self, key: u32, tick: u32) -> bool {
        !self.skip_share.is_zero() && self.skip_share.contains(self.hash_pair(SKIP_SALT, key, tick))
    }

    /// Returns how long the sender of `vote` had skipped its ticks before it.
    #[inline]
    pub fn get_skipped_time(&self, vote: VoteHeader) -> u64 {
        let skipped = (0..vote.tick).rev().take_while(|tick| self.is_skipped(vote.sender, *tick));
        skipped.count() as u64 * self.tick_period
    }

    /// Returns a size with a uniform distribution whose mean is `payload_bytes`.
    pub fn choose_mixed_bytes(&self, rng: &mut Rng) -> usize {
        let unit = if self.is_typed() { size_of::<f32>() } else { 1 };
        let max_bytes = 2 * self.payload_bytes as usize - MIN_VOTE_BYTES;
        rng.usize(MIN_VOTE_BYTES / unit..=max_bytes / unit) * unit
    }

    #[inline]
    fn hash_pair(&self, salt: u64, first: u32, second: u32) -> u32 {
        let input = (u64::from(first) << 32 | u64::from(second)) ^ self.seed.wrapping_mul(salt);
        let product = (input ^ input >> 31).wrapping_mul(salt);
        ((product ^ product >> 32).wrapping_mul(salt) >> 32) as u32
    }
}

const REWIRE_SALT: u64 = 0x9e37_79b9_7f4a_7c15;
const EXPIRY_SALT: u64 = 0xbf58_476d_1ce4_e5b9;
const SKIP_SALT: u64 = 0x94d0_49bb_1331_11eb;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mesh::graph::compute_neighbors;

    fn build_workload(share: &str) -> Workload {
        let share = share.parse().unwrap();
        Workload {
            seed: 1,
            actor_count: 4000,
            fan_out: 25,
            payload_bytes: 200,
            rewire_share: share,
            rewire_period: 1,
            skip_share: share,
            mixed_size_share: share,
            ..Workload::default()
        }
    }

    #[test]
    fn requested_share_of_the_edges_changes_in_each_tick() {
        for (share, rewire_period, expected) in [("0.1", 1, 10_000), ("1", 50, 2000)] {
            let workload = Workload { rewire_period, ..build_workload(share) };
            let (mut rng, mut changed_counts) = (Rng::with_seed(1), [0_usize; 3]);
            for key in workload.get_keys() {
                let mut neighbors = compute_neighbors(&workload, key);
                for (tick, count) in (0..).zip(&mut changed_counts) {
                    let previous = neighbors.clone();
                    workload.rewire_edges(key, tick, &mut neighbors, &mut rng);
                    *count += neighbors.iter().filter(|it| !previous.contains(it)).count();
                }
            }
            let is_close = |count: &usize| count.abs_diff(expected) < expected / 10;
            assert!(changed_counts.iter().all(is_close), "{changed_counts:?}");
        }
    }

    #[test]
    fn requested_share_of_the_ticks_is_skipped() {
        for (share, expected) in [("0", 0_usize), ("0.1", 40_000), ("1", 400_000)] {
            let workload = build_workload(share);
            let ticks = workload.get_keys().flat_map(|key| (0..100).map(move |tick| (key, tick)));
            let count = ticks.filter(|(key, tick)| workload.is_skipped(*key, *tick)).count();
            assert!(count.abs_diff(expected) <= expected / 50, "{count} ticks at {share}");
        }
    }

    #[test]
    fn mixed_sizes_have_the_requested_share_and_mean() {
        let (workload, mut rng) = (build_workload("0.1"), Rng::with_seed(1));
        let sizes: Vec<_> = (0..100_000).map(|_| workload.choose_payload_bytes(&mut rng)).collect();
        assert!(sizes.iter().filter(|size| **size != 200).count().abs_diff(10_000) < 400);
        assert!(sizes.iter().sum::<usize>().abs_diff(200 * sizes.len()) < sizes.len());
        assert_eq!((sizes.iter().min(), sizes.iter().max()), (Some(&16), Some(&384)));
    }
}
