//! One node's events, in memory and in its data directory.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use super::history::limit_events;
use super::{Event, EventHistory};
use crate::data_directory::{PathContext, write_atomically};

pub(super) const FILE_NAME: &str = "events.json";
/// Each version only adds to the one before.
const FORMAT_VERSION: u32 = 4;

pub(crate) struct EventLog {
    start_time: Option<SystemTime>,
    dropped_time: Option<SystemTime>,
    /// Sorted by id.
    entries: Vec<Entry>,
    cursor: EventCursor,
}

/// Names an entry of the log, so that its recorder can update it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EventId(u64);

/// How much of a node's log a reader has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EventCursor {
    incarnation: u64,
    revision: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct EventUpdate {
    pub(super) cursor: EventCursor,
    pub(super) history: EventHistory,
}

struct Entry {
    id: EventId,
    /// Of its last change.
    revision: u64,
    event: Event,
}

#[derive(Serialize, Deserialize)]
struct HistoryFile<T> {
    format_version: u32,
    history: T,
}

impl EventLog {
    pub fn new(incarnation: u64, history: EventHistory) -> Self {
        let EventHistory { start_time, dropped_time, events, .. } = history;
        let cursor = EventCursor { incarnation, revision: 0 };
        let mut log = Self { start_time, dropped_time, entries: Vec::new(), cursor };
        for event in events {
            log.push_entry(event);
        }
        log
    }

    /// Returns the ongoing events and those that have changed since `cursor`, or all without one.
    pub fn read_since(&self, cursor: Option<EventCursor>) -> EventUpdate {
        let cursor = cursor.filter(|cursor| cursor.incarnation == self.cursor.incarnation);
        let revision = cursor.map_or(0, |cursor| cursor.revision);
        let entries = self.entries.iter();
        let entries = entries.filter(|entry| entry.revision > revision || entry.event.is_ongoing);
        let history = EventHistory {
            start_time: self.start_time,
            dropped_time: self.dropped_time,
            events: entries.map(|entry| entry.event.clone()).collect(),
            ..EventHistory::default()
        };
        EventUpdate { cursor: self.cursor, history }
    }

    pub(super) fn get_revision(&self) -> u64 {
        self.cursor.revision
    }

    /// Returns false if an earlier call or process has started it.
    pub(super) fn start_recording(&mut self, now: SystemTime) -> bool {
        let is_first = self.start_time.is_none();
        self.start_time.get_or_insert(now);
        self.cursor.revision += u64::from(is_first);
        is_first
    }

    pub(super) fn add_event(&mut self, event: Event) -> EventId {
        let id = self.push_entry(event);
        let dropped_time = limit_events(&mut self.entries, |entry| &entry.event);
        self.dropped_time = self.dropped_time.max(dropped_time);
        id
    }

    /// Does nothing if the event has been dropped.
    pub(super) fn update_event(&mut self, id: EventId, update: impl FnOnce(&mut Event)) {
        let Ok(index) = self.entries.binary_search_by_key(&id, |entry| entry.id) else { return };
        let entry = &mut self.entries[index];
        let previous = entry.event.clone();
        update(&mut entry.event);
        if entry.event != previous {
            self.cursor.revision += 1;
            entry.revision = self.cursor.revision;
        }
    }

    fn push_entry(&mut self, event: Event) -> EventId {
        self.cursor.revision += 1;
        let revision = self.cursor.revision;
        self.entries.push(Entry { id: EventId(revision), revision, event });
        EventId(revision)
    }
}

/// The events are returned as ended, since their node may have stopped.
pub(super) fn read_history(data_directory: &Path) -> io::Result<EventHistory> {
    let path = data_directory.join(FILE_NAME);
    let parse = |bytes: Vec<u8>| {
        // The version comes first, because another version may have other keys.
        let HistoryFile::<serde::de::IgnoredAny> { format_version, .. } =
            serde_json::from_slice(&bytes)?;
        if !(1..=FORMAT_VERSION).contains(&format_version) {
            let message = format!(
                "format_version is {format_version}, but this program reads versions 1 to {FORMAT_VERSION}"
            );
            return Err(io::Error::new(ErrorKind::InvalidData, message));
        }
        Ok(serde_json::from_slice::<HistoryFile<EventHistory>>(&bytes)?.history)
    };
    let mut history = fs::read(&path).and_then(parse).with_path("read", &path)?;
    history.end_events();
    Ok(history)
}

pub(super) fn encode_history(history: &EventHistory) -> io::Result<Vec<u8>> {
    Ok(serde_json::to_vec(&HistoryFile { format_version: FORMAT_VERSION, history })?)
}

pub(super) fn write_history(data_directory: &Path, history: &EventHistory) -> io::Result<()> {
    let bytes = encode_history(history)?;
    write_atomically(&data_directory.join(FILE_NAME), |file| file.write_all(&bytes))
}
