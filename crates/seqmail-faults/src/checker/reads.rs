//! Reads: each shows a committed state, and none is older than what was known when it began.
//!
//! Seeing an event proves that the worker's earlier events committed, and so did the events whose
//! messages those handled. A read must include all of them.

use rustc_hash::FxHashMap;

use super::events::{Log, get_worker_index};
use super::report::{Report, Violation};
use crate::history::{History, Record};
use crate::worker::{Input, Output};

pub fn check_reads(history: &History, logs: &[Log], report: &mut Report) {
    let event_counts: EventCounts = (logs.iter().enumerate())
        .flat_map(|(key, log)| {
            log.events.iter().zip(1..).map(move |(event, count)| (event.nonce, (key, count)))
        })
        .collect();
    let mut steps = Vec::new();
    for entry in history.values().flatten() {
        let observation = match entry.record {
            Record::Read { key, start_time_us, event_count, fingerprint } => {
                report.add_count("reads", 1);
                let (key, count) = (key as usize, event_count as usize);
                if logs.get(key).and_then(|log| log.fingerprints.get(count)) != Some(&fingerprint) {
                    let detail = format_args!("a read of worker {key} at event count {count}");
                    report.add_violation(Violation::UncommittedTurn, detail);
                    continue;
                }
                steps.push((start_time_us, Step::ReadStart, key, count));
                Some((key, count))
            }
            Record::Received { output: Output::Reply { nonce, .. }, .. } => {
                event_counts.get(&nonce).copied()
            }
            Record::Received {
                sender, output: Output::Events { first_index, ref events }, ..
            } => get_worker_index(sender).map(|key| (key, first_index as usize + events.len())),
            _ => None,
        };
        steps
            .extend(observation.map(|(key, count)| (entry.time_us, Step::Observation, key, count)));
    }
    steps.sort_unstable();
    let mut known_counts = vec![0; logs.len()];
    for (time_us, step, key, count) in steps {
        let known = known_counts[key];
        match step {
            Step::Observation => observe(&mut known_counts, logs, &event_counts, key, count),
            Step::ReadStart if count < known => {
                let detail =
                    format_args!("worker {key} at {time_us} us: {count} events of {known}");
                report.add_violation(Violation::StaleRead, detail);
            }
            Step::ReadStart => {}
        }
    }
}

/// For each event's nonce, its worker and that worker's event count after it.
type EventCounts = FxHashMap<u64, (usize, usize)>;

/// Within one microsecond the true order is unknown, so reads come first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    ReadStart,
    Observation,
}

fn observe(
    known_counts: &mut [usize],
    logs: &[Log],
    event_counts: &EventCounts,
    key: usize,
    count: usize,
) {
    let mut stack = vec![(key, count)];
    while let Some((key, count)) = stack.pop() {
        for event in logs[key].events.get(known_counts[key]..count).unwrap_or_default() {
            if let Input::Message { nonce, .. } = event.input {
                stack.extend(event_counts.get(&nonce));
            }
        }
        known_counts[key] = known_counts[key].max(count);
    }
}
