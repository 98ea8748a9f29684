//! Turns samples of a node's delays and faults into events that have a duration.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::{Duration, Instant};

use super::history::{EPISODE_GAP, is_worse_delay};
use super::log::{EventId, EventLog};
use super::recorder::Timestamp;
use super::{Event, EventKind, Location, Membership};
use crate::metrics::{Delay, DelayCause, Severity};
use crate::{ActorFault, ActorId, summarize_error};

/// One bug can suspend every actor.
const MAX_OPEN_FAULT_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct Episodes {
    /// The latest of each severity.
    delays: BTreeMap<Severity, Episode>,
    faults: BTreeMap<ActorId, Episode>,
    unreachable: BTreeMap<Membership, Episode>,
    observer: Option<Membership>,
    previous_sample_at: Option<Instant>,
}

struct Episode {
    id: EventId,
    started_at: Instant,
    observed_at: Instant,
}

impl Episodes {
    pub fn has_observer(&self) -> bool {
        self.observer.is_some()
    }

    /// Ends the episodes of an earlier membership.
    pub fn set_observer(&mut self, observer: Option<Membership>, log: &mut EventLog) {
        if mem::replace(&mut self.observer, observer) != observer {
            let delays = mem::take(&mut self.delays).into_values();
            for episode in delays.chain(mem::take(&mut self.unreachable).into_values()) {
                log.update_event(episode.id, |event| event.is_ongoing = false);
            }
        }
    }

    /// `partners` are all that are unreachable now, each with the length of its silence.
    pub fn record_unreachable(
        &mut self,
        now: Timestamp,
        partners: Vec<(Membership, Location, Duration)>,
        log: &mut EventLog,
    ) {
        self.unreachable.retain(|node, episode| {
            let is_ongoing = partners.iter().any(|(partner, ..)| partner == node);
            log.update_event(episode.id, |event| {
                let EventKind::Unreachable { duration, .. } = &mut event.kind else { return };
                (*duration, event.is_ongoing) = (now.monotonic - episode.started_at, is_ongoing);
            });
            is_ongoing
        });
        let Some(observer) = self.observer else { return };
        for (node, location, duration) in partners {
            let kind = EventKind::Unreachable { node, duration, observer };
            self.unreachable
                .entry(node)
                .or_insert_with(|| Episode::start(now, duration, Some(location), kind, log));
        }
    }

    /// `sample` is the node's delay of the highest rank, with the location of its `node_id`.
    pub fn record_delay(
        &mut self,
        now: Timestamp,
        sample: Option<(Delay, Option<Location>)>,
        log: &mut EventLog,
    ) {
        let sample_interval = now.monotonic - self.previous_sample_at.unwrap_or(now.monotonic);
        self.previous_sample_at = Some(now.monotonic);
        let sample = sample.filter(|(delay, _)| delay.severity > Severity::Normal);
        for (severity, episode) in &self.delays {
            if sample.as_ref().is_none_or(|(delay, _)| delay.severity != *severity) {
                log.update_event(episode.id, |event| event.is_ongoing = false);
            }
        }
        let Some((delay, location)) = sample else { return };
        let age = match delay.cause {
            // A timer can be overdue from before the run was restored, and lost periods
            // are a sum.
            DelayCause::Timer { .. } | DelayCause::Rate { .. } => {
                delay.duration.min(sample_interval)
            }
            _ => delay.duration,
        };
        let is_continued =
            |episode: &&mut Episode| now.monotonic - episode.observed_at <= age + EPISODE_GAP;
        let Some(episode) = self.delays.get_mut(&delay.severity).filter(is_continued) else {
            let (sampled_at, observer) = (Some(now.wall), self.observer);
            let kind = EventKind::Delay { worst: delay, sampled_at, duration: age, observer };
            self.delays.insert(delay.severity, Episode::start(now, age, location, kind, log));
            return;
        };
        episode.observed_at = now.monotonic;
        log.update_event(episode.id, |event| {
            let EventKind::Delay { worst, sampled_at, duration, .. } = &mut event.kind else {
                return;
            };
            (*duration, event.is_ongoing) = (now.monotonic - episode.started_at, true);
            if is_worse_delay((&delay, Some(now.wall)), (worst, *sampled_at)) {
                (*worst, *sampled_at, event.location) = (delay, Some(now.wall), location);
            }
        });
    }

    /// `faults` are all that the node at `location` has now.
    pub fn record_faults(
        &mut self,
        now: Timestamp,
        faults: &[&ActorFault],
        location: &Location,
        log: &mut EventLog,
    ) {
        let actors: BTreeSet<_> = faults.iter().copied().map(get_fault_actor).collect();
        let fault_count = faults.len() as u64;
        self.faults.retain(|actor, episode| {
            log.update_event(episode.id, |event| {
                event.is_ongoing = actors.contains(actor);
                if let EventKind::Fault { duration, node_fault_count, .. } = &mut event.kind {
                    *duration = now.monotonic - episode.started_at;
                    *node_fault_count = fault_count.max(*node_fault_count);
                }
            });
            actors.contains(actor)
        });
        for &fault in faults {
            if self.faults.len() == MAX_OPEN_FAULT_COUNT {
                break;
            }
            self.faults.entry(get_fault_actor(fault)).or_insert_with(|| {
                let mut fault = fault.clone();
                if let ActorFault::Suspended { error, .. } = &mut fault {
                    *error = summarize_error(error);
                }
                let duration = Duration::ZERO;
                let kind = EventKind::Fault { fault, duration, node_fault_count: fault_count };
                Episode::start(now, duration, Some(location.clone()), kind, log)
            });
        }
    }
}

impl Episode {
    fn start(
        now: Timestamp,
        age: Duration,
        location: Option<Location>,
        kind: EventKind,
        log: &mut EventLog,
    ) -> Self {
        let time = now.wall.checked_sub(age).unwrap_or(now.wall);
        Self {
            id: log.add_event(Event { time, location, kind, is_ongoing: true }),
            started_at: now.monotonic.checked_sub(age).unwrap_or(now.monotonic),
            observed_at: now.monotonic,
        }
    }
}

pub(super) fn get_fault_actor(fault: &ActorFault) -> ActorId {
    match *fault {
        ActorFault::Suspended { actor, .. }
        | ActorFault::UnknownStep { actor }
        | ActorFault::SequenceGap { recipient: actor, .. } => actor,
    }
}
