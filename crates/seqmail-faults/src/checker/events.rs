//! Each worker's committed events: the emitted ones, then those in its final state.

use std::collections::BTreeMap;

use seqmail::{Actor, ActorId};

use super::report::{Report, Violation};
use super::streams::Stream;
use crate::history::{History, Record};
use crate::worker::{
    AUDITOR_NAME, Effect, Event, Fingerprint, Input, Output, WORKER_COUNT, Worker,
};

/// The logs of all workers are indexed by key.
#[derive(Default)]
pub struct Log<'a> {
    pub events: Vec<&'a Event>,
    /// The state's fingerprint before the first event and after each.
    pub fingerprints: Vec<u64>,
}

pub fn get_worker_index(actor: ActorId) -> Option<usize> {
    (actor.group == Worker::GROUP && actor.key < WORKER_COUNT).then_some(actor.key as usize)
}

/// Returns `None` unless each log reproduces its worker's final state.
pub fn rebuild_logs<'a>(
    history: &'a History,
    streams: &[Stream<'a>],
    report: &mut Report,
) -> Option<Vec<Log<'a>>> {
    let mut logs: Vec<_> = (0..WORKER_COUNT).map(|_| Log::default()).collect();
    let mut is_complete = true;
    for stream in streams {
        let is_auditor = stream.client == ActorId::for_client(AUDITOR_NAME);
        for (sender, output) in &stream.messages {
            let Output::Events { first_index, events } = output else { continue };
            let Some(key) = get_worker_index(*sender).filter(|_| is_auditor) else {
                report.add_violation(
                    Violation::Misrouted,
                    format_args!("events from {sender} to {}", stream.client),
                );
                continue;
            };
            is_complete &= logs[key].append_events(key, *first_index, events, report);
        }
    }
    let final_states: BTreeMap<_, _> = (history.values().flatten())
        .filter_map(|entry| match &entry.record {
            Record::FinalState { key, state } => Some((*key as usize, state)),
            _ => None,
        })
        .collect();
    for (key, log) in logs.iter_mut().enumerate() {
        let Some(state) = final_states.get(&key) else {
            let detail = format_args!("worker {key} has no final state");
            report.add_violation(Violation::IncompleteHistory, detail);
            return None;
        };
        is_complete &= log.append_final_state(key, state, report);
        report.add_count("committed events", log.events.len());
    }
    if logs.iter().all(|log| log.events.is_empty()) {
        report.add_violation(Violation::IncompleteHistory, format_args!("no worker has an event"));
    }
    is_complete.then_some(logs)
}

pub fn check_timers(logs: &[Log], report: &mut Report) {
    for (key, log) in logs.iter().enumerate() {
        let mut timers = BTreeMap::new();
        for (index, event) in log.events.iter().enumerate() {
            if let Input::Timer { id, due_us, fired_us } = event.input {
                report.add_count("timers fired", 1);
                let detail = format_args!("event {index} of worker {key}: {:?}", event.input);
                if timers.remove(&id) != Some(due_us) {
                    report.add_violation(Violation::TimerNotSet, detail);
                }
                if fired_us < due_us {
                    report.add_violation(Violation::TimerEarly, detail);
                }
            }
            for effect in &event.effects {
                match *effect {
                    Effect::SetTimer { id, due_us } => timers.insert(id, due_us),
                    Effect::CancelTimer { id } => timers.remove(&id),
                    Effect::Send { .. } => None,
                };
            }
        }
        for (id, due_us) in timers {
            let detail = format_args!("timer {id} of worker {key}, due at {due_us} us");
            report.add_violation(Violation::TimerSkipped, detail);
        }
    }
}

impl<'a> Log<'a> {
    /// Returns whether `events` continue the log.
    fn append_events(
        &mut self,
        key: usize,
        first_index: u64,
        events: &'a [Event],
        report: &mut Report,
    ) -> bool {
        let (first_index, length) = (first_index as usize, self.events.len());
        if first_index == length {
            self.events.extend(events);
            return true;
        }
        let violation = match (self.events.get(first_index), events.first()) {
            (None, _) => Violation::Lost,
            (Some(earlier), Some(event)) if *earlier == event => Violation::Duplicated,
            (Some(_), _) => Violation::UncommittedTurn,
        };
        let detail = format_args!("worker {key} continues at event {first_index}, not {length}");
        report.add_violation(violation, detail);
        false
    }

    fn append_final_state(&mut self, key: usize, state: &'a Worker, report: &mut Report) -> bool {
        let first_index = state.event_count.wrapping_sub(state.unemitted_events.len() as u64);
        if !self.append_events(key, first_index, &state.unemitted_events, report) {
            return false;
        }
        let mut fingerprint = Fingerprint::default();
        self.fingerprints.push(fingerprint.get_value());
        for event in &self.events {
            fingerprint.add_event(event.nonce);
            self.fingerprints.push(fingerprint.get_value());
        }
        let is_equal = fingerprint.get_value() == state.compute_fingerprint();
        if !is_equal {
            let detail = format_args!("the final state of worker {key} is not that of its events");
            report.add_violation(Violation::UncommittedTurn, detail);
        }
        is_equal
    }
}
