//! The resources that the nodes used during the measured window, across kills and restarts.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use seqmail::Usage;
use seqmail::metrics::{Work, WorkCounts};

/// Sums the increments between successive samples of each node. A killed process therefore counts
/// up to its last sample, and a restarted one from its start.
#[derive(Debug, Default)]
pub struct UsageMeter {
    /// By address: the time and the value of the last sample.
    previous: HashMap<String, (u64, Usage, WorkCounts)>,
    pub totals: UsageTotals,
    /// By the name of the operation, over all nodes.
    pub work_totals: BTreeMap<&'static str, f64>,
    /// By address.
    pub node_totals: HashMap<String, UsageTotals>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct UsageTotals {
    pub cpu_seconds: f64,
    pub network_bytes: f64,
    pub disk_bytes: f64,
    /// Of the largest process, over its whole life.
    pub peak_rss_bytes: u64,
}

impl UsageMeter {
    pub fn add_sample(
        &mut self,
        address: &str,
        time: u64,
        (usage, work_counts): (Usage, WorkCounts),
        window: &Range<u64>,
    ) {
        self.totals.peak_rss_bytes = self.totals.peak_rss_bytes.max(usage.peak_rss_bytes);
        let Some((previous_time, mut previous, mut previous_counts)) =
            self.previous.insert(address.to_owned(), (time, usage, work_counts))
        else {
            return;
        };
        let has_restarted = usage.cpu_time < previous.cpu_time
            || usage.network_bytes_sent < previous.network_bytes_sent
            || usage.disk_bytes_written < previous.disk_bytes_written;
        if has_restarted {
            (previous, previous_counts) = Default::default();
        }
        // An interval that crosses an end of the window counts in proportion.
        let overlap = time.min(window.end).saturating_sub(previous_time.max(window.start));
        let weight = overlap as f64 / time.saturating_sub(previous_time).max(1) as f64;
        for totals in [&mut self.totals, self.node_totals.entry(address.to_owned()).or_default()] {
            totals.cpu_seconds += weight * (usage.cpu_time - previous.cpu_time).as_secs_f64();
            totals.network_bytes +=
                weight * (usage.network_bytes_sent - previous.network_bytes_sent) as f64;
            totals.disk_bytes +=
                weight * (usage.disk_bytes_written - previous.disk_bytes_written) as f64;
        }
        for &work in Work::ALL {
            let increase = work_counts[work].saturating_sub(previous_counts[work]);
            *self.work_totals.entry(work.get_name()).or_default() += weight * increase as f64;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn totals_cover_the_window_across_kills_and_restarts() {
        let mut meter = UsageMeter::default();
        // (address, time, counters). "killed" ends at 20, and "restarted" starts again after 20.
        let killed = [("killed", 0, 100), ("killed", 20, 120)];
        let restarted = [(10, 50), (20, 60), (30, 7), (50, 27)].map(|(t, n)| ("restarted", t, n));
        for (address, time, count) in killed.into_iter().chain(restarted) {
            let usage = Usage {
                cpu_time: Duration::from_secs(count),
                rss_bytes: count,
                peak_rss_bytes: count,
                network_bytes_sent: 2 * count,
                disk_bytes_written: 3 * count,
                disk_space: None,
            };
            let mut work_counts = WorkCounts::default();
            work_counts[Work::Record] = 4 * count;
            meter.add_sample(address, time, (usage, work_counts), &(10..40));
        }
        let cpu_seconds = 10.0 + (10.0 + 7.0 + 10.0);
        let (network_bytes, disk_bytes) = (2.0 * cpu_seconds, 3.0 * cpu_seconds);
        let expected = UsageTotals { cpu_seconds, network_bytes, disk_bytes, peak_rss_bytes: 120 };
        assert_eq!(meter.totals, expected);
        assert_eq!(meter.work_totals["records"], 4.0 * cpu_seconds);
    }
}
