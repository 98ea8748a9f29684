//! Memory and journal size over the measured window.

use std::ops::Range;

use serde::Serialize;

/// A window is divided into at most this many intervals, of whole seconds.
const MAX_INTERVAL_COUNT: u64 = 20;

#[derive(Debug, Default)]
pub struct Timeline(pub Vec<Interval>);

/// The largest figures of any node during one interval.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Interval {
    /// From the start of the measured window to the end of the interval.
    pub seconds: u64,
    pub rss_bytes: u64,
    pub journal_bytes: u64,
}

impl Timeline {
    pub fn add_sample(
        &mut self,
        time: u64,
        rss_bytes: u64,
        journal_bytes: u64,
        window: &Range<u64>,
    ) {
        if !window.contains(&time) {
            return;
        }
        let interval_seconds = (window.end - window.start).div_ceil(MAX_INTERVAL_COUNT * 1_000_000);
        let seconds = ((time - window.start) / 1_000_000 + 1).next_multiple_of(interval_seconds);
        match self.0.last_mut().filter(|last| last.seconds == seconds) {
            Some(last) => {
                last.rss_bytes = last.rss_bytes.max(rss_bytes);
                last.journal_bytes = last.journal_bytes.max(journal_bytes);
            }
            None => self.0.push(Interval { seconds, rss_bytes, journal_bytes }),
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
            timeline.add_sample(second * 1_000_000, second, 1000 - second, &(0..600_000_000));
        }
        assert_eq!(timeline.0.len(), 20);
        assert_eq!(timeline.0[19], Interval { seconds: 600, rss_bytes: 599, journal_bytes: 430 });
    }
}
