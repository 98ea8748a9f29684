//! The failures that the placement table shows during a run, and what each one cost.
//!
//! Faults from outside are not announced, so every failure is found from its evictions.

use std::collections::HashSet;
use std::ops::Range;

use seqmail::{ActorId, ClusterStatus, Member, NodeId, ShardId, Table};
use serde::Serialize;

use super::samples::{SampleLog, Stall};
use crate::mesh::graph::compute_neighbors;
use crate::mesh::latency::Histogram;
use crate::mesh::workload::Workload;

/// Times are microseconds on the client's clock.
#[derive(Default)]
pub struct FailureLog {
    table: Option<Table>,
    failures: Vec<Failure>,
    first_version: Option<u64>,
    last_request_time: u64,
}

/// The field names are JSON keys.
#[derive(Debug, Serialize)]
pub struct FailureReport {
    /// From the start of the measured window to the start of the longest stall.
    pub seconds: f64,
    pub stall_ms: Option<f64>,
    pub latency_recovery_ms: Option<f64>,
    pub late_share_unaffected: Option<f64>,
    pub late_share_unmoved: Option<f64>,
    pub redundancy_recovery_ms: Option<f64>,
    pub table_changes: u64,
    pub evictions: Vec<Eviction>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Eviction {
    pub address: String,
    /// Whether the same process answered, or was admitted again, after its eviction.
    pub was_running: bool,
    #[serde(skip)]
    process: (NodeId, u64),
}

/// Evictions that followed each other closely.
#[derive(Default)]
struct Failure {
    /// The start of the last poll that did not show it.
    unseen_time: u64,
    /// Of the polls that showed the first and the last eviction.
    first_time: u64,
    last_time: u64,
    previous_version: u64,
    /// The time and the table version of the first later poll that showed full redundancy.
    repair: Option<(u64, u64)>,
    evictions: Vec<Eviction>,
    lost_primaries: HashSet<ShardId>,
    lost_backups: HashSet<ShardId>,
}

impl FailureLog {
    /// Returns the addresses whose eviction this poll is the first to show.
    pub fn record_poll(
        &mut self,
        Range { start: request_time, end: time }: Range<u64>,
        status: ClusterStatus,
        is_redundant: bool,
    ) -> Vec<String> {
        let Some(table) = status.table else { return Vec::new() };
        let previous = self.table.take().filter(|previous| previous.version < table.version);
        let addresses = (previous.map(|previous| self.record_evictions(time, &previous, &table)))
            .unwrap_or_default();
        let unjoined: HashSet<_> = (status.nodes.iter())
            .filter_map(|node| node.status.as_ref().filter(|status| !status.is_joined))
            .map(|status| (status.node_id, status.incarnation.0))
            .collect();
        for failure in &mut self.failures {
            if is_redundant {
                failure.repair.get_or_insert((time, table.version));
            }
            for Eviction { was_running, process, .. } in &mut failure.evictions {
                let is_admitted =
                    |member: &Member| member.is_up && member.incarnation.0 == process.1;
                *was_running |= unjoined.contains(process)
                    || table.members.get(&process.0).is_some_and(is_admitted);
            }
        }
        self.first_version.get_or_insert(table.version);
        (self.table, self.last_request_time) = (Some(table), request_time);
        addresses
    }

    /// Returns the table changes since the first poll.
    pub fn count_table_changes(&self) -> u64 {
        self.table
            .as_ref()
            .zip(self.first_version)
            .map_or(0, |(table, first)| table.count_changes_since(first))
    }

    /// `group` is that of the workload's actors.
    pub fn build_reports(
        &self,
        workload: &Workload,
        group: u16,
        samples: &SampleLog,
    ) -> Vec<FailureReport> {
        let Some(table) = &self.table else { return Vec::new() };
        let window = workload.get_measured_window();
        let get_offset = |time: u64| time as f64 / 1e6 - window.start as f64 / 1e6;
        let get_shard = |key: u32| table.shard_map.get_shard(ActorId { group, key: key.into() });
        let reports = self.failures.iter().enumerate().map(|(index, failure)| {
            let previous = index.checked_sub(1).map(|index| &self.failures[index]);
            let earliest = previous.map_or(0.0, |previous| get_offset(previous.last_time));
            let (first, last) = (get_offset(failure.first_time), get_offset(failure.last_time));
            let stall = samples.find_longest_stall(
                earliest..last,
                get_offset(failure.unseen_time) - CLOCK_TOLERANCE_SECONDS,
            );
            let start = stall.map_or(first, |stall| stall.start_seconds);
            let recovery = samples.find_recovery_second(start.max(0.0) as u32, workload);
            let seconds = start.max(0.0) as u32..recovery.unwrap_or(u32::MAX);
            let measure_late_share = |is_affected: &dyn Fn(ShardId) -> bool| {
                let is_counted = |key| !is_affected(get_shard(key)) && !workload.is_slow(key);
                compute_late_share(workload, samples, seconds.clone(), is_counted)
            };
            let Failure { lost_primaries, lost_backups, repair, .. } = failure;
            let next_version = self.failures.get(index + 1).map(|next| next.previous_version);
            let end_version = repair.map(|(_, version)| version).into_iter().chain(next_version);
            FailureReport {
                seconds: (start * 10.0).round() / 10.0,
                stall_ms: stall.map(|Stall { millis, .. }| millis),
                latency_recovery_ms: recovery
                    .map(|second| ((f64::from(second) - start).max(0.0) * 1e3).round()),
                late_share_unaffected: measure_late_share(&|shard| {
                    lost_primaries.contains(&shard) || lost_backups.contains(&shard)
                }),
                late_share_unmoved: measure_late_share(&|shard| lost_primaries.contains(&shard)),
                redundancy_recovery_ms: repair
                    .map(|(time, _)| ((get_offset(time) - start) * 1e3).round()),
                table_changes: end_version.min().unwrap_or(table.version)
                    - failure.previous_version,
                evictions: failure.evictions.clone(),
            }
        });
        reports.collect()
    }

    fn record_evictions(&mut self, time: u64, previous: &Table, table: &Table) -> Vec<String> {
        let mut addresses = Vec::new();
        let mut evicted = HashSet::new();
        for (node_id, member) in previous.members.iter().filter(|(_, member)| member.is_up) {
            let is_same_run = |now: &Member| now.is_up && now.join_version == member.join_version;
            if table.members.get(node_id).is_some_and(is_same_run) {
                continue;
            }
            if self.failures.last().is_none_or(|last| time > last.last_time + MAX_EVICTION_GAP) {
                let previous_version = previous.version;
                self.failures.push(Failure {
                    unseen_time: self.last_request_time,
                    first_time: time,
                    previous_version,
                    ..Failure::default()
                });
            }
            let failure = self.failures.last_mut().expect("a failure was just added");
            (failure.last_time, failure.repair) = (time, None);
            let (address, process) = (member.address.clone(), (*node_id, member.incarnation.0));
            failure.evictions.push(Eviction { address, was_running: false, process });
            addresses.push(member.address.clone());
            evicted.insert(Some(*node_id));
        }
        if let Some(failure) = self.failures.last_mut() {
            for (shard, assignment) in previous.iter_assignments() {
                failure
                    .lost_primaries
                    .extend(evicted.contains(&assignment.primary).then_some(shard));
                failure.lost_backups.extend(
                    assignment
                        .iter_backups()
                        .any(|id| evicted.contains(&Some(id)))
                        .then_some(shard),
                );
            }
        }
        addresses
    }
}

/// Returns the latencies of the seconds outside every failure, and the number of those seconds.
pub fn merge_steady_latency(samples: &SampleLog, failures: &[FailureReport]) -> (Histogram, u32) {
    let (mut merged, mut second_count) = (Histogram::default(), 0);
    for (&second, histogram) in &samples.latency_by_second {
        let is_disturbed = |failure: &FailureReport| {
            let end = failure.seconds + failure.stall_ms.unwrap_or(0.0) / 1e3 + RECOVERY_SECONDS;
            (failure.seconds.floor()..end).contains(&second.into())
        };
        if !failures.iter().any(is_disturbed) {
            merged.merge(histogram);
            second_count += 1;
        }
    }
    (merged, second_count)
}

/// Evictions that are seen within this many microseconds of each other are one failure.
const MAX_EVICTION_GAP: u64 = 5_000_000;
/// A stall that ended before the eviction has another cause. The two are dated by different clocks,
/// and the stall's start is rounded down.
const CLOCK_TOLERANCE_SECONDS: f64 = 0.2;
/// How long after the end of its stall a failure is left out of the steady latency. It is fixed, so
/// that a slow recovery raises that figure.
const RECOVERY_SECONDS: f64 = 10.0;

/// Returns the late fraction of the traced votes that were due in `seconds`, in pairs of which both
/// keys pass `is_counted`.
fn compute_late_share(
    workload: &Workload,
    samples: &SampleLog,
    seconds: Range<u32>,
    is_counted: impl Fn(u32) -> bool,
) -> Option<f64> {
    let late_count: u64 = (samples.late_votes.range(seconds.clone()))
        .flat_map(|(_, pairs)| pairs)
        .filter(|pair| is_counted(pair.sender) && is_counted(pair.recipient))
        .map(|pair| u64::from(pair.count))
        .sum();
    let get_tick = |second: u32| {
        let tick_count = (u64::from(second) * 1_000_000).div_ceil(workload.tick_period);
        (u64::from(workload.warmup_tick_count) + tick_count).min(workload.tick_count.into()) as u32
    };
    let senders = workload.get_keys().filter(|key| workload.is_traced(*key) && is_counted(*key));
    let count_votes = |sender: u32| {
        let neighbors = compute_neighbors(workload, sender).into_iter();
        let ticks = get_tick(seconds.start)..get_tick(seconds.end);
        let votes = ticks.map(|tick| u64::from(workload.get_votes_per_neighbor(sender, tick)));
        votes.sum::<u64>() * neighbors.filter(|key| is_counted(*key)).count() as u64
    };
    let vote_count: u64 = senders.map(count_votes).sum();
    (vote_count > 0 && !workload.is_commanded()).then(|| late_count as f64 / vote_count as f64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mesh::latency::{Bucket, SampleKey};

    #[test]
    fn late_share_counts_only_the_given_seconds_and_keys() {
        // Each of the 4 traced actors sends 3 votes, 10 times a second.
        let workload = Workload {
            actor_count: 4,
            fan_out: 3,
            tick_period: 100_000,
            warmup_tick_count: 10,
            tick_count: 110,
            ..Workload::default()
        };
        let mut samples = SampleLog::default();
        for (second, sender, recipient) in [(1, 0, 1), (2, 0, 1), (3, 0, 3), (3, 3, 0), (4, 0, 1)] {
            samples.add(SampleKey::LateVote { second, sender, recipient }, 6);
        }
        assert_eq!(compute_late_share(&workload, &samples, 2..4, |key| key != 3), Some(0.05));
        assert_eq!(
            compute_late_share(&workload, &samples, 4..u32::MAX, |_| true),
            Some(6.0 / 720.0)
        );
        assert_eq!(compute_late_share(&workload, &samples, 2..2, |_| true), None);
    }

    #[test]
    fn steady_latency_leaves_out_a_fixed_time_after_each_stall() {
        let mut samples = SampleLog::default();
        for second in 0..30 {
            samples.add(SampleKey::Latency { second, bucket: Bucket::from_micros(1000) }, 1);
        }
        let failure = FailureReport {
            seconds: 4.5,
            stall_ms: Some(1200.0),
            latency_recovery_ms: None,
            late_share_unaffected: None,
            late_share_unmoved: None,
            redundancy_recovery_ms: None,
            table_changes: 0,
            evictions: Vec::new(),
        };
        let (merged, second_count) = merge_steady_latency(&samples, &[failure]);
        assert_eq!((merged.count_samples(), second_count), (18, 18));
    }
}
