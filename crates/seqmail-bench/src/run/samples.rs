//! The samples that the client has collected from the nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::mesh::latency::{Bucket, Histogram, SampleKey};
use crate::mesh::workload::Workload;

/// Seconds count from the start of the measured window. A vote belongs to the one it was due in.
#[derive(Default)]
pub struct SampleLog {
    pub latency: Histogram,
    pub latency_by_second: BTreeMap<u32, Histogram>,
    pub late_votes: BTreeMap<u32, Vec<LatePair>>,
    /// The start of each stall in tenths of a second, and its length.
    stalls: BTreeSet<(u32, Bucket)>,
}

pub struct LatePair {
    pub sender: u32,
    pub recipient: u32,
    pub count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stall {
    pub start_seconds: f64,
    pub millis: f64,
}

impl SampleLog {
    pub fn add(&mut self, key: SampleKey, count: u64) {
        match key {
            SampleKey::Latency { second, bucket } => {
                self.latency.add(bucket, count);
                self.latency_by_second.entry(second).or_default().add(bucket, count);
            }
            SampleKey::LateVote { second, sender, recipient } => {
                let pair = LatePair { sender, recipient, count: count as u32 };
                self.late_votes.entry(second).or_default().push(pair);
            }
            SampleKey::Stall { decisecond, bucket } => {
                self.stalls.insert((decisecond, bucket));
            }
        }
    }

    /// Discards the samples above the largest in any committed state. They come from turns that
    /// never committed, such as those of a paused primary that wakes up after its takeover.
    pub fn discard_uncommitted(&mut self, max_latency: u64, max_stall: u64) {
        for histogram in self.latency_by_second.values_mut().chain([&mut self.latency]) {
            histogram.discard_above(Bucket::from_micros(max_latency));
        }
        self.stalls.retain(|(_, bucket)| *bucket <= Bucket::from_micros(max_stall));
    }

    /// Returns the longest stall that began in `start_seconds` and lasted until `min_end_seconds`.
    pub fn find_longest_stall(
        &self,
        start_seconds: Range<f64>,
        min_end_seconds: f64,
    ) -> Option<Stall> {
        let stalls = self.stalls.iter().rev().map(|(decisecond, bucket)| Stall {
            start_seconds: f64::from(*decisecond) / 10.0,
            millis: bucket.to_millis(),
        });
        stalls
            .filter(|stall| start_seconds.contains(&stall.start_seconds))
            .filter(|stall| stall.start_seconds + stall.millis / 1e3 >= min_end_seconds)
            .max_by(|left, right| left.millis.total_cmp(&right.millis))
    }

    /// Returns the first second after `failure_second` from which p99 stays within the workload's
    /// latency limit for `STABLE_SECOND_COUNT` seconds, or until the end of the window.
    pub fn find_recovery_second(&self, failure_second: u32, workload: &Workload) -> Option<u32> {
        let limit_millis = f64::from(workload.latency_limit) / 1e3;
        let is_within_limit = |histogram: &Histogram| {
            histogram.get_quantile_millis(0.99).is_none_or(|p99| p99 <= limit_millis)
        };
        let mut seconds = self.latency_by_second.range(failure_second + 1..).map(|entry| *entry.0);
        seconds.find(|second| {
            let following = self.latency_by_second.range(second..).take(STABLE_SECOND_COUNT);
            following.map(|(_, histogram)| histogram).all(is_within_limit)
        })
    }
}

const STABLE_SECOND_COUNT: usize = 3;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovery_needs_several_seconds_within_the_limit() {
        let workload = Workload { latency_limit: 150_000, ..Workload::default() };
        let mut samples = SampleLog::default();
        for (second, millis) in (0..).zip([50, 900, 50, 50, 200, 50, 50, 50, 50, 900]) {
            samples
                .add(SampleKey::Latency { second, bucket: Bucket::from_micros(millis * 1000) }, 1);
        }
        assert_eq!(samples.find_recovery_second(0, &workload), Some(5));
        assert_eq!(samples.find_recovery_second(7, &workload), None);
    }

    #[test]
    fn stall_must_be_committed_and_near_the_failure() {
        let mut samples = SampleLog::default();
        for (decisecond, seconds) in [(10, 3), (200, 1), (201, 9), (300, 2)] {
            let bucket = Bucket::from_micros(seconds * 1_000_000);
            samples.add(SampleKey::Stall { decisecond, bucket }, 1);
        }
        samples.discard_uncommitted(0, 3_000_000);
        let stall = samples.find_longest_stall(0.0..22.0, 12.0).unwrap();
        assert_eq!((stall.start_seconds, (stall.millis / 100.0).round()), (20.0, 10.0));
    }
}
