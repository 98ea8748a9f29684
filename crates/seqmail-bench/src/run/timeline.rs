//! Memory, journal size, pair counters and table size over the measured window.

use std::ops::Range;

use seqmail::{NodeStatus, Usage};
use serde::Serialize;

/// A window is divided into at most this many intervals, of whole seconds.
const MAX_INTERVAL_COUNT: u64 = 20;

#[derive(Debug, Default)]
pub struct Timeline(pub Vec<Interval>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Interval {
    /// From the start of the measured window to the end of the interval.
    pub seconds: u64,
    /// The largest figures of any node during the interval.
    #[serde(flatten)]
    pub maxima: Footprint,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Footprint {
    pub rss_bytes: u64,
    pub journal_bytes: u64,
    /// Of the node's primaries. A live pair has one at each end.
    pub pair_counters: u64,
    /// The encoded size of the placement table.
    pub table_bytes: u64,
}

impl Footprint {
    pub fn new(status: &NodeStatus, usage: Usage, table_bytes: u64) -> Self {
        let pair_counters = status.shards.iter().map(|shard| shard.pair_count).sum();
        Self {
            rss_bytes: usage.rss_bytes,
            journal_bytes: status.journal_bytes,
            pair_counters,
            table_bytes,
        }
    }
}

impl Timeline {
    pub fn add_sample(&mut self, time: u64, sample: Footprint, window: &Range<u64>) {
        if !window.contains(&time) {
            return;
        }
        let interval_seconds = (window.end - window.start).div_ceil(MAX_INTERVAL_COUNT * 1_000_000);
        let seconds = ((time - window.start) / 1_000_000 + 1).next_multiple_of(interval_seconds);
        match self.0.last_mut().filter(|last| last.seconds == seconds) {
            Some(Interval { maxima, .. }) => {
                maxima.rss_bytes = maxima.rss_bytes.max(sample.rss_bytes);
                maxima.journal_bytes = maxima.journal_bytes.max(sample.journal_bytes);
                maxima.pair_counters = maxima.pair_counters.max(sample.pair_counters);
                maxima.table_bytes = maxima.table_bytes.max(sample.table_bytes);
            }
            None => self.0.push(Interval { seconds, maxima: sample }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_window_keeps_the_maxima_of_few_intervals() {
        let mut timeline = Timeline::default();
        for second in 0..700 {
            let sample = Footprint {
                rss_bytes: second,
                journal_bytes: 1000 - second,
                pair_counters: 7,
                table_bytes: 2 * second,
            };
            timeline.add_sample(second * 1_000_000, sample, &(0..600_000_000));
        }
        assert_eq!(timeline.0.len(), 20);
        let maxima =
            Footprint { rss_bytes: 599, journal_bytes: 430, pair_counters: 7, table_bytes: 1198 };
        assert_eq!(timeline.0[19], Interval { seconds: 600, maxima });
    }
}
