//! What each slow machine has cost, and whether monitoring has named it.

use std::ops::Range;

use seqmail::ClusterStatus;
use seqmail::metrics::SlowResource;
use serde::Serialize;

use crate::mesh::workload::Workload;
use crate::run::samples::SampleLog;

/// The share of the earlier rate at which a run has recovered, if it keeps it for `STABLE_SECOND_COUNT`.
const RECOVERED_SHARE: f64 = 0.85;
const STABLE_SECOND_COUNT: u32 = 3;
/// Monitoring is expected to name a machine within this time.
const REACTION_SECONDS: f64 = 2.5;

/// Times are seconds from the start of the measured window.
#[derive(Default)]
pub struct SlowdownLog(Vec<Episode>);

struct Episode {
    machine: usize,
    addresses: Vec<String>,
    resource: SlowResource,
    seconds: Range<f64>,
    named_at: Option<f64>,
    /// The polls after `REACTION_SECONDS`: all, those that named the machine, and those that named another.
    reading_counts: [u32; 3],
    /// At the first poll and at the last one during the fault.
    primary_counts: Option<[usize; 2]>,
    work_returned_at: Option<f64>,
}

/// The field names are JSON keys.
#[derive(Debug, Serialize)]
pub struct SlowdownReport {
    pub machine: usize,
    pub seconds: f64,
    pub end_seconds: f64,
    pub rate_before: Option<f64>,
    pub rate_after: Option<f64>,
    pub worst_rate: Option<f64>,
    pub recovery_ms: Option<f64>,
    pub named_after_ms: Option<f64>,
    pub named_share: Option<f64>,
    pub other_named_share: Option<f64>,
    pub primaries_before: Option<usize>,
    pub primaries_after: Option<usize>,
    pub work_returned_after_ms: Option<f64>,
}

impl SlowdownLog {
    pub fn record_start(
        &mut self,
        machine: usize,
        addresses: Vec<String>,
        resource: SlowResource,
        seconds: f64,
    ) {
        self.0.push(Episode {
            machine,
            addresses,
            resource,
            seconds: seconds..f64::INFINITY,
            named_at: None,
            reading_counts: [0; 3],
            primary_counts: None,
            work_returned_at: None,
        });
    }

    /// Ends the episodes of the machines that are no longer slow.
    pub fn record_ends(&mut self, seconds: f64, is_slow: impl Fn(usize) -> bool) {
        for episode in self.0.iter_mut().filter(|episode| !is_slow(episode.machine)) {
            episode.seconds.end = episode.seconds.end.min(seconds);
        }
    }

    pub fn record_poll(&mut self, seconds: f64, status: &ClusterStatus) {
        let Some(table) = status.table.as_ref().filter(|_| !self.0.is_empty()) else { return };
        let get_address = |node_id| table.members.get(&node_id).map(|member| &member.address);
        let slow_nodes = status.list_slow_nodes();
        let current = self.0.iter().filter(|episode| episode.seconds.contains(&seconds));
        let faulty_addresses: Vec<_> = current.flat_map(|it| it.addresses.clone()).collect();
        let is_other_named = (slow_nodes.keys())
            .any(|id| get_address(*id).is_some_and(|it| !faulty_addresses.contains(it)));
        for episode in &mut self.0 {
            let is_own = |id| get_address(id).is_some_and(|it| episode.addresses.contains(it));
            let primaries = table.assignments.iter().filter_map(|assignment| assignment.primary);
            let primary_count = primaries.filter(|id| is_own(*id)).count();
            if episode.seconds.contains(&seconds) {
                episode.primary_counts.get_or_insert([primary_count; 2])[1] = primary_count;
                let is_named = slow_nodes
                    .iter()
                    .any(|(id, it)| is_own(*id) && it.resource == episode.resource);
                episode.named_at = episode.named_at.or(is_named.then_some(seconds));
                if seconds >= episode.seconds.start + REACTION_SECONDS {
                    let counts = episode.reading_counts.iter_mut();
                    (counts.zip([true, is_named, is_other_named]))
                        .for_each(|(count, is_counted)| *count += u32::from(is_counted));
                }
            } else if episode.primary_counts.is_some_and(|[before, _]| primary_count >= before) {
                episode.work_returned_at.get_or_insert(seconds);
            }
        }
    }

    pub fn build_reports(&self, workload: &Workload, samples: &SampleLog) -> Vec<SlowdownReport> {
        let rates = list_rates(workload, samples);
        self.0.iter().map(|episode| episode.build_report(&rates)).collect()
    }
}

impl Episode {
    /// `rates` has an entry for each whole second of the window.
    fn build_report(&self, rates: &[f64]) -> SlowdownReport {
        let Range { start, end } = self.seconds;
        // An injection is a few milliseconds late.
        let [first, last] = [start, end].map(|seconds| (seconds as usize).min(rates.len()));
        let during = &rates[first..last];
        let rate_before = compute_mean(&rates[..first]);
        let recovery_second = rate_before.and_then(|before| {
            let length = during.len().clamp(1, STABLE_SECOND_COUNT as usize);
            let is_recovered = |it: &[f64]| it.iter().all(|rate| *rate >= before * RECOVERED_SHARE);
            during.windows(length).position(is_recovered)
        });
        let to_millis = |seconds: f64| (seconds.max(0.0) * 1e3).round();
        let [reading_count, named_count, other_count] = self.reading_counts.map(f64::from);
        let compute_share = |count| (reading_count > 0.0).then(|| count / reading_count);
        SlowdownReport {
            machine: self.machine,
            seconds: start,
            end_seconds: end.min(rates.len() as f64),
            rate_before,
            rate_after: compute_mean(&during[during.len() / 2..]),
            worst_rate: during.iter().copied().reduce(f64::min),
            recovery_ms: recovery_second.map(|index| to_millis((first + index) as f64 - start)),
            named_after_ms: self.named_at.map(|seconds| to_millis(seconds - start)),
            named_share: compute_share(named_count),
            other_named_share: compute_share(other_count),
            primaries_before: self.primary_counts.map(|[before, _]| before),
            primaries_after: self.primary_counts.map(|[_, after]| after),
            work_returned_after_ms: self.work_returned_at.map(|seconds| to_millis(seconds - end)),
        }
    }
}

/// Returns the votes of each whole second. Of a tick's votes, only those within the latency limit count.
fn list_rates(workload: &Workload, samples: &SampleLog) -> Vec<f64> {
    let window = workload.get_measured_window();
    let max_latency = if workload.is_ticking() { workload.latency_limit.into() } else { u64::MAX };
    let count_votes = |second: u64| {
        let histogram = samples.latency_by_second.get(&(second as u32));
        histogram.map_or(0, |histogram| histogram.count_samples_up_to(max_latency)) as f64
    };
    (0..(window.end - window.start) / 1_000_000).map(count_votes).collect()
}

fn compute_mean(values: &[f64]) -> Option<f64> {
    (!values.is_empty()).then(|| values.iter().sum::<f64>() / values.len() as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovery_needs_several_seconds_near_the_earlier_rate() {
        let mut log = SlowdownLog::default();
        log.record_start(1, Vec::new(), SlowResource::Disk, 2.0);
        log.record_ends(10.0, |_| false);
        let rates = [90.0, 110.0, 10.0, 90.0, 40.0, 85.0, 90.0, 90.0, 90.0, 90.0, 5.0];
        let report = log.0[0].build_report(&rates);
        let figures =
            [report.rate_before, report.worst_rate, report.rate_after, report.recovery_ms];
        assert_eq!(figures, [100.0, 10.0, 90.0, 3000.0].map(Some));
        assert_eq!(log.0[0].build_report(&rates[..7]).recovery_ms, None);
    }
}
