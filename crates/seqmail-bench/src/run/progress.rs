//! The lines that `--progress` prints during the measured window.

use std::ops::Range;

use super::Run;
use super::report::{format_figure, format_list};
use super::samples::SampleLog;
use crate::mesh::workload::read_clock;

/// Returns a function that prints one line for each collection of samples.
pub fn build_progress_printer(run: &Run, window: &Range<u64>) -> impl FnMut(&SampleLog) {
    let mut previous_time = read_clock();
    move |samples| {
        let (now, latency) = (read_clock(), &samples.latency);
        let interval = now.saturating_sub(std::mem::replace(&mut previous_time, now));
        let seconds = get_seconds(window, now);
        if seconds < 0.5 || (now > window.end && latency.count_samples() == 0) {
            return;
        }
        let cluster = run.monitor.lock_metrics().cluster.clone();
        let stall = samples.find_longest_stall(0.0..f64::INFINITY, 0.0);
        run.print_progress(format!(
            "{seconds:6.1} s  {:>10} votes/s   p50 {:>5}  p99 {:>5}  stall {:>5} ms   \
             {} of {} nodes up   table {}   {}",
            format_figure(Some(latency.count_samples() as f64 * 1e6 / interval as f64)),
            format_figure(latency.get_quantile_millis(0.5)),
            format_figure(latency.get_quantile_millis(0.99)),
            format_figure(stall.map(|stall| stall.millis)),
            cluster.reachable_count,
            cluster.node_count,
            cluster.table_version,
            if cluster.is_redundant { "redundant" } else { "recovering" },
        ));
    }
}

pub fn build_eviction_printer(run: &Run, window: &Range<u64>) -> impl Fn(&[String]) {
    move |addresses| {
        let seconds = get_seconds(window, read_clock());
        run.print_progress(format!("{seconds:6.1} s  evicted {}", format_list(addresses)));
    }
}

fn get_seconds(window: &Range<u64>, time: u64) -> f64 {
    (time as f64 - window.start as f64) / 1e6
}
