//! Merges the events of many observers. Merging an event again, or a later state of it, is harmless.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::path::Path;
use std::time::{Duration, SystemTime};
use std::{io, mem};

use serde::{Deserialize, Serialize};

use super::log::{EventCursor, EventUpdate, encode_history, read_history};
use super::{DiskChange, Event, EventKind, Location, MemberEvent, Membership, Recovery};
use crate::NodeId;
use crate::metrics::{Delay, DelayCause, Severity};

/// Beyond it the oldest events are dropped.
pub(super) const MAX_EVENT_COUNT: usize = 5000;
/// Beyond it the periods with the least delay are dropped, so that they cannot displace failures.
pub(super) const MAX_BEHIND_COUNT: usize = 200;
/// Beyond it the oldest reliefs are dropped, because noisy machines have several each second.
pub(super) const MAX_RELIEF_COUNT: usize = 200;
/// Periods of one severity that are closer than this are one event.
pub(super) const EPISODE_GAP: Duration = Duration::from_secs(5);

/// A cluster's events. `Client::get_status_with_history` updates it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EventHistory {
    /// When the first node began to record. `None` if no node's record has been read.
    pub(super) start_time: Option<SystemTime>,
    /// The time of the newest event that was dropped for `MAX_EVENT_COUNT`.
    pub(super) dropped_time: Option<SystemTime>,
    pub(super) events: Vec<Event>,
    /// By node address.
    #[serde(skip)]
    pub(super) cursors: BTreeMap<String, EventCursor>,
}

/// What the records of one event have in common.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum EventKey {
    Member { node_id: NodeId, join_version: u64, is_departure: bool },
    RunPhase { generation: u64 },
    DeclaredLost { node_id: NodeId, join_version: u64 },
    LostWrites { incarnation: u64 },
    Diverged { node_id: NodeId },
    Fault { time: SystemTime, location: Option<Location>, actor: crate::ActorId },
}

impl EventHistory {
    pub const FILE_NAME: &str = super::log::FILE_NAME;

    /// Reads what one node has recorded. The node may be running or stopped.
    pub fn load(data_directory: &Path) -> io::Result<Self> {
        read_history(data_directory)
    }

    /// Returns the content of the file `FILE_NAME`, which [`EventHistory::load`] reads.
    pub fn encode_file(&self) -> io::Result<Vec<u8>> {
        encode_history(self)
    }

    /// Returns the events, oldest first.
    pub fn get_events(&self) -> &[Event] {
        &self.events
    }

    /// Returns since when no event has been dropped, or `None` if the history is unknown.
    pub fn get_start_time(&self) -> Option<SystemTime> {
        self.dropped_time.max(self.start_time)
    }

    /// Adds the events of `other`, which must be of the same cluster.
    pub fn merge(&mut self, other: Self) {
        self.merge_all([other]);
    }

    /// Marks every event as ended, for a history whose nodes may have stopped.
    pub(super) fn end_events(&mut self) {
        self.events.iter_mut().for_each(|event| event.is_ongoing = false);
    }

    pub(crate) fn get_cursor(&self, address: &str) -> Option<EventCursor> {
        self.cursors.get(address).copied()
    }

    /// Every update repeats its node's ongoing events.
    pub(crate) fn apply_updates(&mut self, updates: Vec<(String, EventUpdate)>) {
        self.end_events();
        self.cursors
            .extend(updates.iter().map(|(address, update)| (address.clone(), update.cursor)));
        self.merge_all(updates.into_iter().map(|(_, update)| update.history));
    }

    fn merge_all(&mut self, others: impl IntoIterator<Item = Self>) {
        for other in others {
            self.start_time = self.start_time.into_iter().chain(other.start_time).min();
            self.dropped_time = self.dropped_time.max(other.dropped_time);
            self.events.extend(other.events);
        }
        self.events.sort_by_key(|event| event.time);
        let (mut keyed, mut episodes) = (BTreeMap::new(), Vec::new());
        for event in self.events.drain(..) {
            match get_key(&event).map(|key| keyed.entry(key)) {
                None => episodes.push(event),
                Some(Entry::Vacant(entry)) => drop(entry.insert(event)),
                Some(Entry::Occupied(entry)) => merge_event(entry.into_mut(), event),
            }
        }
        episodes.retain(|episode| !is_seen_by_evicted_node(episode, &keyed));
        let is_unreachable =
            |event: &mut Event| matches!(event.kind, EventKind::Unreachable { .. });
        self.events = merge_unreachable_periods(episodes.extract_if(.., is_unreachable));
        self.events.extend(merge_reliefs(episodes.extract_if(.., |event| is_relief(event))));
        self.events.extend(keyed.into_values().chain(merge_episodes(episodes)));
        self.events.sort_by_key(|event| event.time);
        self.dropped_time = self.dropped_time.max(limit_events(&mut self.events, |event| event));
    }
}

/// Applies the limits to `entries`, and returns the newest time that `MAX_EVENT_COUNT` dropped.
pub(super) fn limit_events<T>(
    entries: &mut Vec<T>,
    get_event: impl Fn(&T) -> &Event,
) -> Option<SystemTime> {
    let get_behind_rank = |entry: &T| match get_event(entry) {
        Event { kind: EventKind::Delay { worst, .. }, time, is_ongoing, .. }
            if worst.severity < Severity::Stalled =>
        {
            Some((*is_ongoing, worst.duration, *time))
        }
        _ => None,
    };
    let mut ranks: Vec<_> = entries.iter().filter_map(get_behind_rank).map(Reverse).collect();
    if ranks.len() > MAX_BEHIND_COUNT {
        let Reverse(dropped_rank) = *ranks.select_nth_unstable(MAX_BEHIND_COUNT).1;
        entries.retain(|entry| get_behind_rank(entry).is_none_or(|rank| rank > dropped_rank));
    }
    let relief_count = entries.iter().filter(|entry| is_relief(get_event(entry))).count();
    let mut excess_reliefs = MAX_RELIEF_COUNT..relief_count;
    entries.retain(|entry| !is_relief(get_event(entry)) || excess_reliefs.next().is_none());
    let excess_count = entries.len().saturating_sub(MAX_EVENT_COUNT);
    entries.drain(..excess_count).map(|entry| get_event(&entry).time).max()
}

fn get_key(event: &Event) -> Option<EventKey> {
    Some(match event.kind {
        EventKind::Member(MemberEvent { change, node_id, join_version, .. }) => {
            EventKey::Member { node_id, join_version, is_departure: change.is_departure() }
        }
        EventKind::RunPhase { generation, .. } => EventKey::RunPhase { generation },
        EventKind::Fault { ref fault, .. } => {
            let (time, location) = (event.time, event.location.clone());
            EventKey::Fault { time, location, actor: super::episodes::get_fault_actor(fault) }
        }
        EventKind::Disk { node_id, ref change } => match *change {
            DiskChange::DeclaredLost { join_version } => {
                EventKey::DeclaredLost { node_id, join_version }
            }
            DiskChange::LostWrites { incarnation } => EventKey::LostWrites { incarnation },
            DiskChange::Diverged(_) => EventKey::Diverged { node_id },
        },
        EventKind::Delay { .. } | EventKind::Unreachable { .. } | EventKind::Relief { .. } => {
            return None;
        }
    })
}

fn is_relief(event: &Event) -> bool {
    matches!(event.kind, EventKind::Relief { .. })
}

/// Keeps the first record of each change. An observer that has skipped tables sees it in a later one.
/// Equal changes of one table are adjacent in the result.
fn merge_reliefs(events: impl Iterator<Item = Event>) -> impl Iterator<Item = Event> {
    let mut records = BTreeMap::new();
    for event in events {
        if let EventKind::Relief { node_id, table_version, is_relieved, resource } = event.kind {
            records.entry((table_version, is_relieved, resource, node_id)).or_insert(event);
        }
    }
    let mut states = BTreeMap::new();
    records.into_iter().filter_map(move |((_, is_relieved, _, node_id), event)| {
        (states.insert(node_id, is_relieved) != Some(is_relieved)).then_some(event)
    })
}

/// `later` is another record of `event`, with the same or a later time.
fn merge_event(event: &mut Event, later: Event) {
    match (&mut event.kind, later.kind) {
        (EventKind::Member(member), EventKind::Member(mut other)) => {
            // An observer that was away sees the change late, and its recovery already complete.
            if other.table_version < member.table_version {
                mem::swap(member, &mut other);
                event.time = later.time;
            }
            if other.table_version == member.table_version {
                member.recovery = merge_recoveries(member.recovery, other.recovery);
                member.silence = member.silence.max(other.silence);
            }
            member.recovery = member.recovery.or(other.recovery);
            member.silence = member.silence.or(other.silence);
            member.downtime = member.downtime.max(other.downtime);
        }
        (
            EventKind::Fault { duration, node_fault_count, .. },
            EventKind::Fault { duration: other_duration, node_fault_count: other_count, .. },
        ) => {
            *duration = other_duration.max(*duration);
            *node_fault_count = other_count.max(*node_fault_count);
        }
        _ => {}
    }
    event.is_ongoing |= later.is_ongoing;
}

fn merge_recoveries(first: Option<Recovery>, second: Option<Recovery>) -> Option<Recovery> {
    let Some((first, second)) = first.zip(second) else { return first.or(second) };
    Some(Recovery {
        shard_count: first.shard_count,
        outage: first.outage.or(second.outage),
        repair_time: first.repair_time.or(second.repair_time),
    })
}

/// Joins the overlapping periods of each severity, and drops those that only lead into a stall.
/// `episodes` are sorted by time.
fn merge_episodes(episodes: Vec<Event>) -> Vec<Event> {
    let (mut behind, mut stalled) = (Vec::<Event>::new(), Vec::new());
    for episode in episodes {
        let EventKind::Delay { worst: delay, sampled_at: time, observer: other_observer, .. } =
            episode.kind
        else {
            continue;
        };
        let merged = if delay.severity == Severity::Stalled { &mut stalled } else { &mut behind };
        let gap =
            |last: &Event| episode.time.duration_since(get_end_time(last)).unwrap_or_default();
        let Some(last) = merged.last_mut().filter(|last| gap(last) <= EPISODE_GAP) else {
            merged.push(episode);
            continue;
        };
        if let EventKind::Delay { worst, sampled_at, duration, observer } = &mut last.kind {
            let total = get_end_time(&episode).duration_since(last.time).unwrap_or_default();
            *duration = total.max(*duration);
            last.is_ongoing |= episode.is_ongoing;
            observer.take_if(|observer| Some(*observer) != other_observer);
            if is_worse_delay((&delay, time), (worst, *sampled_at)) {
                (*worst, *sampled_at, last.location) = (delay, time, episode.location);
            }
        }
    }
    behind.retain(|episode| {
        let lead = |stall: &Event| stall.time.duration_since(episode.time).unwrap_or_default();
        let count = stalled.partition_point(|stall| lead(stall) <= EPISODE_GAP);
        stalled[..count].last().is_none_or(|stall| get_end_time(stall) < get_end_time(episode))
    });
    behind.extend(stalled);
    behind
}

/// Compares two samples, each with its time. Of a missed step rate, a period keeps the greater loss, unless one
/// turn explains half of that. Of votes that were late at once, it keeps the lowest: the others' voters only waited.
pub(super) fn is_worse_delay(
    (delay, time): (&Delay, Option<SystemTime>),
    (other, other_time): (&Delay, Option<SystemTime>),
) -> bool {
    let is_overlap = time.zip(other_time).is_some_and(|(time, other_time)| {
        match time.duration_since(other_time) {
            Ok(lag) => lag <= delay.duration,
            Err(lead) => lead.duration() <= other.duration,
        }
    });
    match (delay.cause, other.cause) {
        (DelayCause::Vote { sequence, .. }, DelayCause::Vote { sequence: other_sequence, .. })
            if is_overlap && sequence != other_sequence =>
        {
            sequence < other_sequence
        }
        (
            DelayCause::Rate { turn_duration, .. },
            DelayCause::Rate { turn_duration: other_turn, .. },
        ) if delay.duration != other.duration
            && turn_duration.max(other_turn) < delay.duration.max(other.duration) / 2 =>
        {
            delay.duration > other.duration
        }
        _ => delay.get_rank() > other.get_rank(),
    }
}

/// A node that is paused or cut off sees a stall and silent partners, while the others take over
/// its shards and run on. Its failure event has the real cost.
fn is_seen_by_evicted_node(episode: &Event, events: &BTreeMap<EventKey, Event>) -> bool {
    let (EventKind::Delay { observer: Some(observer), .. }
    | EventKind::Unreachable { observer, .. }) = episode.kind
    else {
        return false;
    };
    let Membership { node_id, join_version } = observer;
    let departure = events.get(&EventKey::Member { node_id, join_version, is_departure: true });
    let Some(Event { time, kind: EventKind::Member(member), .. }) = departure else { return false };
    let lead = time.duration_since(episode.time).unwrap_or_default();
    lead.saturating_sub(member.silence.unwrap_or_default()) <= EPISODE_GAP
        && get_end_time(episode) >= *time
}

/// Joins the overlapping periods of each node. `events` are sorted by time.
fn merge_unreachable_periods(events: impl Iterator<Item = Event>) -> Vec<Event> {
    let mut periods = BTreeMap::<_, Vec<Event>>::new();
    for event in events {
        let EventKind::Unreachable { node, .. } = event.kind else { continue };
        let merged = periods.entry(node).or_default();
        match merged.last_mut().filter(|last| event.time <= get_end_time(last)) {
            Some(Event {
                time, kind: EventKind::Unreachable { duration, .. }, is_ongoing, ..
            }) => {
                *duration =
                    get_end_time(&event).duration_since(*time).unwrap_or_default().max(*duration);
                *is_ongoing |= event.is_ongoing;
            }
            _ => merged.push(event),
        }
    }
    periods.into_values().flatten().collect()
}

fn get_end_time(event: &Event) -> SystemTime {
    let (EventKind::Delay { duration, .. } | EventKind::Unreachable { duration, .. }) = event.kind
    else {
        return event.time;
    };
    event.time.checked_add(duration).unwrap_or(event.time)
}
