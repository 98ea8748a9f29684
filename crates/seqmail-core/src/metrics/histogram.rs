//! Durations in fixed buckets, so that the histograms of different nodes and times can be added.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Inclusive upper bounds, in microseconds. One more bucket takes the rest.
const BOUNDS: [u32; 31] = [
    100,
    250,
    500,
    750,
    1_000,
    1_500,
    2_000,
    3_000,
    5_000,
    7_500,
    10_000,
    15_000,
    20_000,
    30_000,
    50_000,
    75_000,
    100_000,
    150_000,
    200_000,
    300_000,
    500_000,
    750_000,
    1_000_000,
    1_500_000,
    2_000_000,
    3_000_000,
    5_000_000,
    10_000_000,
    30_000_000,
    100_000_000,
    600_000_000,
];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    counts: [u64; BOUNDS.len() + 1],
    sum_microseconds: u64,
}

impl Histogram {
    /// Counts `duration` `weight` times.
    pub fn record(&mut self, duration: Duration, weight: u64) {
        let microseconds = duration.as_micros() as u64;
        self.counts[BOUNDS.partition_point(|bound| u64::from(*bound) < microseconds)] += weight;
        self.sum_microseconds =
            self.sum_microseconds.saturating_add(microseconds.saturating_mul(weight));
    }

    pub fn get_count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub fn get_sum(&self) -> Duration {
        Duration::from_micros(self.sum_microseconds)
    }

    /// Iterates over the finite upper bounds, each with the number of values up to it.
    pub fn iter_cumulative_counts(&self) -> impl Iterator<Item = (Duration, u64)> {
        BOUNDS.iter().zip(self.counts).scan(0, |total, (bound, count)| {
            *total += count;
            Some((Duration::from_micros((*bound).into()), *total))
        })
    }

    /// Interpolates within a bucket, and saturates at the last bound. `fraction` is above 0 and at
    /// most 1. Returns `None` if the histogram is empty.
    pub fn estimate_quantile(&self, fraction: f64) -> Option<Duration> {
        let rank = Some(self.get_count()).filter(|count| *count > 0)? as f64 * fraction;
        let (mut lower_bound, mut lower_count) = (Duration::ZERO, 0);
        for (bound, count) in self.iter_cumulative_counts() {
            if count as f64 >= rank {
                let share = (rank - lower_count as f64) / (count - lower_count) as f64;
                return Some(lower_bound + (bound - lower_bound).mul_f64(share));
            }
            (lower_bound, lower_count) = (bound, count);
        }
        Some(lower_bound)
    }

    pub(super) fn iter_values(&self) -> impl Iterator<Item = &u64> {
        self.counts.iter().chain([&self.sum_microseconds])
    }

    pub(super) fn iter_values_mut(&mut self) -> impl Iterator<Item = &mut u64> {
        self.counts.iter_mut().chain([&mut self.sum_microseconds])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_interpolated_within_their_bucket() {
        let mut histogram = Histogram::default();
        assert_eq!(histogram.estimate_quantile(0.5), None);
        histogram.record(Duration::from_millis(10), 80);
        histogram.record(Duration::from_millis(120), 19);
        histogram.record(Duration::from_secs(3600), 1);
        assert_eq!(histogram.estimate_quantile(0.4), Some(Duration::from_micros(8_750)));
        assert_eq!(histogram.estimate_quantile(0.99), Some(Duration::from_millis(150)));
        assert_eq!(histogram.estimate_quantile(1.0), Some(Duration::from_secs(600)));
        assert_eq!(histogram.get_sum(), Duration::from_millis(800 + 19 * 120 + 3_600_000));
    }
}
