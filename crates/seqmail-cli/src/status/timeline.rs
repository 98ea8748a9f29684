//! The event history as it is shown: the nodes' events and the launches', in words.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use seqmail::events::{
    DiskChange, Event, EventHistory, EventKind, MemberChange, MemberEvent, Recovery,
};
use seqmail::metrics::Severity;
use seqmail::{ActorFault, App};
use serde::Serialize;

use super::delays::describe_delay;
use super::failure_times::resolve_failures;
use super::report::{SequenceGap, describe_unknown_step};
use super::verdict::{Health, format_names};
use crate::format::{Timestamp, escape_controls, format_seconds, format_table};

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub(crate) struct Timeline {
    /// `None` if no record could be read, so that the history is unknown and not empty.
    pub since: Option<Timestamp>,
    pub totals: EventTotals,
    /// Oldest first.
    pub events: Vec<EventRow>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub(crate) struct EventTotals {
    pub node_failure_count: u64,
    pub stall_count: u64,
    pub stalled_seconds: f64,
    pub behind_seconds: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) struct EventRow {
    pub time: Timestamp,
    /// The verdict that such an event leads to.
    pub state: Health,
    pub machines: Vec<String>,
    pub text: String,
    /// The outage, stall or delay that it cost, if it has one and that is known.
    pub seconds: Option<f64>,
    pub is_ongoing: bool,
}

impl Timeline {
    /// `histories` are of the run's successive clusters. `launch_rows` are in any order.
    pub fn build<'a>(
        histories: impl Iterator<Item = &'a EventHistory>,
        launch_rows: &[EventRow],
        app: &App,
    ) -> Self {
        let mut timeline = Self { events: launch_rows.to_vec(), ..Self::default() };
        let mut start_times = Vec::new();
        for history in histories {
            start_times.extend(history.get_start_time().map(Timestamp));
            timeline.add_events(&resolve_failures(history.get_events()), app);
            timeline.count_stalls(history.get_events());
        }
        let launch_times = launch_rows.iter().map(|row| row.time);
        timeline.since = start_times.into_iter().min().or(launch_times.min());
        timeline.events.sort_by_key(|row| row.time);
        timeline
    }

    /// Returns a copy with only the last `count` events.
    pub fn take_last(&self, count: usize) -> Self {
        let events = self.events[self.events.len().saturating_sub(count)..].to_vec();
        Self { since: self.since, totals: self.totals, events }
    }

    /// Leaves out `since`, which a page shows in local time.
    pub fn describe_totals(&self) -> String {
        let EventTotals { node_failure_count, stall_count, stalled_seconds, behind_seconds } =
            self.totals;
        let mut parts = vec![format_count(node_failure_count, "node failure")];
        parts.push(match stall_count {
            0 => format_count(0, "stall"),
            _ => format!(
                "{} of {}",
                format_count(stall_count, "stall"),
                format_seconds(stalled_seconds)
            ),
        });
        parts.extend(
            (behind_seconds > 0.0)
                .then(|| format!("behind for {}", format_seconds(behind_seconds))),
        );
        parts.join(", ")
    }

    /// A heading, and a line for each event.
    pub fn format_lines(&self, format_machines: fn(&[String]) -> String) -> Vec<String> {
        let Some(since) = self.since else {
            return vec!["history: unknown, because no node answered".to_owned()];
        };
        let format_row = |row: &EventRow| {
            let note = if row.is_ongoing { " (ongoing)" } else { "" };
            let machines = escape_controls(&format_machines(&row.machines));
            let separator = if machines.is_empty() { "" } else { ": " };
            vec![row.time.to_string(), format!("{machines}{separator}{}{note}", row.text)]
        };
        let rows: Vec<_> = self.events.iter().map(format_row).collect();
        let heading = format!("history since {since}: {}", self.describe_totals());
        [heading].into_iter().chain(format_table(&rows, usize::MAX)).collect()
    }

    fn add_events(&mut self, events: &[Event], app: &App) {
        let mut failure_times = BTreeMap::new();
        for group in events.chunk_by(is_same_row) {
            let (state, text, cost) = match &group[0].kind {
                EventKind::Member(first) => {
                    self.describe_members(first.change, group, &mut failure_times)
                }
                EventKind::RunPhase { is_running: true, .. } => {
                    (Health::Healthy, "the run continued".to_owned(), None)
                }
                EventKind::RunPhase { .. } => {
                    (Health::Stopped, "the run stopped after a final checkpoint".to_owned(), None)
                }
                EventKind::Delay { worst, duration, .. } => {
                    let (cause, seconds) =
                        (describe_delay(worst, None, app), duration.as_secs_f64());
                    let time = format_seconds(seconds);
                    if worst.severity == Severity::Stalled {
                        (Health::Stalled, format!("stalled for {time}: {cause}"), Some(*duration))
                    } else {
                        self.totals.behind_seconds += seconds;
                        let text = format!("behind for {time}; at worst, {cause}");
                        (Health::Behind, text, Some(*duration))
                    }
                }
                EventKind::Unreachable { duration, .. } => {
                    self.totals.node_failure_count += 1;
                    let address = group[0].location.as_ref().map_or("", |it| &it.address);
                    let time = format_seconds(duration.as_secs_f64());
                    (
                        Health::Degraded,
                        format!("node {address} failed to answer for {time}"),
                        Some(*duration),
                    )
                }
                EventKind::Relief { is_relieved: true, resource, .. } => {
                    let cause = resource.map(|it| format!(" ({})", it.get_name()));
                    let text = format!("slow{}; shards moved away", cause.unwrap_or_default());
                    (Health::Degraded, text, None)
                }
                EventKind::Relief { .. } => {
                    (Health::Healthy, "no longer slow; shards may return".to_owned(), None)
                }
                EventKind::Disk { change, .. } => {
                    let (state, text) = describe_disk_change(change);
                    (state, text, None)
                }
                EventKind::Fault { fault, duration, node_fault_count } => {
                    let (state, text) = describe_fault(fault, *duration, *node_fault_count, app);
                    (state, text, Some(*duration))
                }
            };
            let locations = group.iter().filter_map(|event| event.location.as_ref());
            let machines: BTreeSet<_> = locations.map(|location| &location.machine).collect();
            self.events.push(EventRow {
                time: Timestamp(
                    group.iter().map(get_start_time).fold(group[0].time, SystemTime::min),
                ),
                state,
                machines: machines.into_iter().cloned().collect(),
                text: escape_controls(&text),
                seconds: cost.map(|cost| cost.as_secs_f64()),
                is_ongoing: group.iter().any(|event| event.is_ongoing),
            });
        }
    }

    /// Stalls and suspensions that overlap count as one stall.
    fn count_stalls(&mut self, events: &[Event]) {
        let mut counted_until = None;
        for event in events {
            let duration = match event.kind {
                EventKind::Delay { worst, duration, .. } if worst.severity == Severity::Stalled => {
                    duration
                }
                EventKind::Fault { fault: ActorFault::Suspended { .. }, duration, .. } => duration,
                _ => continue,
            };
            let overlap =
                counted_until.and_then(|end: SystemTime| end.duration_since(event.time).ok());
            self.totals.stall_count += u64::from(overlap.is_none());
            self.totals.stalled_seconds +=
                duration.saturating_sub(overlap.unwrap_or_default()).as_secs_f64();
            counted_until = counted_until.max(event.time.checked_add(duration));
        }
    }

    /// `failure_times` has the addresses that have failed and not returned.
    fn describe_members<'a>(
        &mut self,
        change: MemberChange,
        group: &'a [Event],
        failure_times: &mut BTreeMap<&'a str, SystemTime>,
    ) -> (Health, String, Option<Duration>) {
        let (mut downtime, mut recoveries, mut failure_count) = (None, Vec::new(), 0);
        let (mut addresses, mut is_silence_known) = (Vec::new(), true);
        for event in group {
            let Some((member, location)) = get_member(event).zip(event.location.as_ref()) else {
                continue;
            };
            let silence = member.silence.unwrap_or_default();
            let failure_time = match change {
                MemberChange::Failed => {
                    failure_times.insert(&location.address, get_start_time(event))
                }
                _ => failure_times.remove(&*location.address),
            };
            let absence = failure_time.and_then(|time| event.time.duration_since(time).ok());
            downtime =
                downtime.max(member.downtime).max(absence.filter(|_| !change.is_departure()));
            failure_count += u64::from(change == MemberChange::Failed);
            // The shards were unavailable from the node's last answer, or for at least their recovery.
            let add_silence = |duration: Option<Duration>| Some(duration?.saturating_add(silence));
            recoveries.extend(member.recovery.map(|it| Recovery {
                outage: add_silence(it.outage),
                repair_time: add_silence(it.repair_time),
                ..it
            }));
            is_silence_known &= member.silence.is_some();
            addresses.push(location.address.clone());
        }
        self.totals.node_failure_count += failure_count;
        let mut text = match addresses.len() {
            1 => format!("node {}", format_names(&addresses)),
            count => format!("{count} nodes"),
        };
        text += match change {
            MemberChange::Failed => " failed",
            MemberChange::Removed => " stopped after a drain",
            MemberChange::Added => " joined",
            MemberChange::Replaced => " returned with an empty disk",
            MemberChange::Restarted => " restarted",
            MemberChange::Reconnected => " rejoined without a restart",
        };
        if let Some(downtime) = downtime {
            text += &format!(" after {} down", format_seconds(downtime.as_secs_f64()));
        }
        let is_ongoing = group.iter().any(|event| event.is_ongoing);
        text += &describe_recoveries(&recoveries, is_silence_known, is_ongoing);
        let state = if failure_count > 0 { Health::Degraded } else { Health::Healthy };
        (state, text, find_longest(&recoveries, |recovery| recovery.outage))
    }
}

/// Equal changes of several nodes are one row if one table version made them.
fn is_same_row(first: &Event, second: &Event) -> bool {
    let get_key = |event| {
        let &MemberEvent { change, join_version, table_version, .. } = get_member(event)?;
        Some((change, if change.is_departure() { table_version } else { join_version }))
    };
    let get_relief_key = |event: &Event| match event.kind {
        EventKind::Relief { table_version, is_relieved, resource, .. } => {
            Some((table_version, is_relieved, resource))
        }
        _ => None,
    };
    get_key(first).is_some_and(|key| Some(key) == get_key(second))
        || get_relief_key(first).is_some_and(|key| Some(key) == get_relief_key(second))
}

/// A failure starts with the node's last answer.
pub(super) fn get_start_time(event: &Event) -> SystemTime {
    let silence = get_member(event).and_then(|member| member.silence).unwrap_or_default();
    event.time.checked_sub(silence).unwrap_or(event.time)
}

fn get_member(event: &Event) -> Option<&MemberEvent> {
    match &event.kind {
        EventKind::Member(member) => Some(member),
        _ => None,
    }
}

/// Returns `None` if any of the durations is unknown.
fn find_longest(
    recoveries: &[Recovery],
    get_duration: fn(&Recovery) -> Option<Duration>,
) -> Option<Duration> {
    recoveries.iter().map(get_duration).collect::<Option<Vec<_>>>()?.into_iter().max()
}

fn describe_recoveries(
    recoveries: &[Recovery],
    is_silence_known: bool,
    is_ongoing: bool,
) -> String {
    let shards = match recoveries {
        [] => return String::new(),
        [recovery] => format!("its {}", format_count(recovery.shard_count, "shard")),
        _ => "their shards".to_owned(),
    };
    let format_longest = |get_duration| {
        find_longest(recoveries, get_duration).map(|time| format_seconds(time.as_secs_f64()))
    };
    let bound = if is_silence_known { "" } else { "at least " };
    match (format_longest(|it| it.outage), format_longest(|it| it.repair_time)) {
        (Some(outage), Some(repair_time)) => format!(
            "; {shards} paused for {bound}{outage}, and had standbys again after {repair_time}"
        ),
        (Some(outage), None) => format!("; {shards} paused for {bound}{outage}"),
        (None, _) if is_ongoing => format!("; {shards} have not all recovered"),
        (None, _) => format!("; no node saw {shards} recover"),
    }
}

fn describe_disk_change(change: &DiskChange) -> (Health, String) {
    match change {
        DiskChange::DeclaredLost { .. } => {
            (Health::Degraded, "a node was declared lost".to_owned())
        }
        DiskChange::LostWrites { .. } => {
            (Health::Degraded, "a node started on a disk that had lost synced writes".to_owned())
        }
        DiskChange::Diverged(divergence) if divergence.is_failure() => {
            (Health::Failed, divergence.to_string())
        }
        DiskChange::Diverged(divergence) => (Health::Degraded, divergence.to_string()),
    }
}

fn describe_fault(
    fault: &ActorFault,
    duration: Duration,
    node_fault_count: u64,
    app: &App,
) -> (Health, String) {
    let note = match node_fault_count {
        ..=1 => String::new(),
        count => format!(" (one of {count} faults on its node)"),
    };
    match fault {
        ActorFault::Suspended { actor, error } => {
            let (actor, time) =
                (app.format_address(*actor), format_seconds(duration.as_secs_f64()));
            (Health::Stalled, format!("actor {actor} suspended for {time}{note}: {error}"))
        }
        ActorFault::UnknownStep { actor } => {
            (Health::Stalled, describe_unknown_step(&app.format_address(*actor)) + &note)
        }
        ActorFault::SequenceGap { .. } => {
            let gap = SequenceGap::from_fault(fault, app).map(|gap| gap.to_string());
            (Health::Failed, gap.unwrap_or_default() + &note)
        }
    }
}

fn format_count(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}
