//! Latency histograms. Each handler thread records its own, and the client collects them.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// A latency rounded down to 7 significant bits: the exponent and high mantissa bits of an `f32`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Bucket(u16);

impl Bucket {
    const DROPPED_BITS: u32 = 17;

    #[inline]
    pub fn from_micros(micros: u64) -> Self {
        Self(((micros as f32).to_bits() >> Self::DROPPED_BITS) as u16)
    }

    /// Returns the upper bound, which is at most 1.6% above any latency in the bucket.
    pub fn to_millis(self) -> f64 {
        f64::from(f32::from_bits((u32::from(self.0) + 1) << Self::DROPPED_BITS)) / 1000.0
    }
}

/// Vote counts by latency.
#[derive(Clone, Debug, Default)]
pub struct Histogram(BTreeMap<Bucket, u64>);

impl Histogram {
    pub fn add(&mut self, bucket: Bucket, count: u64) {
        *self.0.entry(bucket).or_default() += count;
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(bucket, count)| self.add(*bucket, *count));
    }

    pub fn discard_above(&mut self, limit: Bucket) {
        self.0.retain(|bucket, _| *bucket <= limit);
    }

    pub fn count_samples(&self) -> u64 {
        self.0.values().sum()
    }

    pub fn count_samples_up_to(&self, max_micros: u64) -> u64 {
        self.0.range(..=Bucket::from_micros(max_micros)).map(|(_, count)| count).sum()
    }

    /// Returns `None` if the histogram is empty.
    pub fn get_quantile_millis(&self, quantile: f64) -> Option<f64> {
        let rank = (quantile * self.count_samples() as f64).ceil() as u64;
        let mut cumulative_count = 0;
        self.0.iter().find_map(|(bucket, count)| {
            cumulative_count += count;
            (cumulative_count >= rank).then(|| bucket.to_millis())
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SampleKey {
    /// Votes that were due in this second of the measured window.
    Latency { second: u32, bucket: Bucket },
    /// Those of a traced sender that were handled after the latency limit.
    LateVote { second: u32, sender: u32, recipient: u32 },
    /// A gap between a witnessed sender's votes that began in this tenth of a second.
    Stall { decisecond: u32, bucket: Bucket },
}

/// One thread's samples. Its lock is contended only during a collection.
pub struct Recorder(Arc<Mutex<Samples>>);

impl Recorder {
    pub fn register() -> Self {
        let samples = Arc::default();
        RECORDERS.lock().unwrap().push(Arc::clone(&samples));
        Self(samples)
    }

    #[inline]
    pub fn record(&self, key: SampleKey, count: u32) {
        *self.0.lock().unwrap().entry(key).or_default() += u64::from(count);
    }
}

/// Removes and returns the samples of every thread, so a node's memory does not grow with the run.
pub fn take_samples() -> Vec<(SampleKey, u64)> {
    let mut merged = Samples::default();
    RECORDERS.lock().unwrap().retain(|samples| {
        let is_thread_running = Arc::strong_count(samples) > 1;
        for (key, count) in samples.lock().unwrap().drain() {
            *merged.entry(key).or_default() += count;
        }
        is_thread_running
    });
    merged.into_iter().collect()
}

type Samples = FxHashMap<SampleKey, u64>;

static RECORDERS: Mutex<Vec<Arc<Mutex<Samples>>>> = Mutex::new(Vec::new());

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_close_upper_bounds() {
        let mut histogram = Histogram::default();
        assert_eq!(histogram.get_quantile_millis(0.5), None);
        for millis in 1..=10_000 {
            histogram.add(Bucket::from_micros(millis * 1000), 2);
        }
        for (quantile, expected) in [(0.5, 5000.0), (0.99, 9900.0), (1.0, 10_000.0)] {
            let actual = histogram.get_quantile_millis(quantile).unwrap();
            assert!((expected..expected * 1.016).contains(&actual), "{quantile}: {actual}");
        }
        histogram.discard_above(Bucket::from_micros(10_000));
        assert_eq!(histogram.count_samples(), 20);
    }
}
