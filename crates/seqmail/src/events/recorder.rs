//! The thread that keeps a node's event log. Its file I/O never blocks the node.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::mem;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use seqmail_core::node::Node as Core;

use super::episodes::Episodes;
use super::log::{EventLog, FILE_NAME, read_history, write_history};
use super::sampler::{Sample, Sampler};
use super::table_changes::{TableChanges, TableView};
use super::{DiskChange, Event, EventCursor, EventHistory, EventKind, EventUpdate, Location};
use crate::{NodeId, Table};

const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// A longer time between two passes of the recorder is a pause of the process.
const MIN_PAUSE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(super) struct Timestamp {
    pub monotonic: Instant,
    pub wall: SystemTime,
}

/// The node's end of the recorder. Dropping it ends [`Recorder::run`].
pub(crate) struct TableFeed {
    node_id: NodeId,
    version: u64,
    has_been_controller: bool,
    /// The nodes that were up and in a shard's pair with this one, in table `version`.
    partners: BTreeSet<NodeId>,
    views: Sender<TableView>,
    log: Arc<Mutex<EventLog>>,
}

pub(crate) struct Recorder {
    data_directory: PathBuf,
    location: Location,
    views: Receiver<TableView>,
    log: Arc<Mutex<EventLog>>,
    table_changes: TableChanges,
    episodes: Episodes,
    saved_revision: u64,
    has_save_failed: bool,
    has_recorded_lost_writes: bool,
}

impl TableFeed {
    /// Call after each flush of the core.
    #[inline]
    pub fn publish_table(&mut self, core: &Core) {
        if let Some(table) = core.get_table().filter(|table| table.version != self.version) {
            self.send_view(core, table);
        }
    }

    pub fn read_events(&self, cursor: Option<EventCursor>) -> EventUpdate {
        lock_log(&self.log).read_since(cursor)
    }

    #[cold]
    fn send_view(&mut self, core: &Core, table: &Table) {
        let evicted_partners = self.partners.iter().filter_map(|&node_id| {
            let member = table.members.get(&node_id).filter(|member| !member.is_up)?;
            let silence = core.get_complete_peer_silence(node_id, member.incarnation)?;
            Some((node_id, (member.clone(), silence)))
        });
        let evicted_partners = evicted_partners.collect();
        let pairs = table
            .assignments
            .iter()
            .map(|entry| [entry.primary, entry.backup, entry.second_backup]);
        let own_pairs = pairs.filter(|pair| pair.contains(&Some(self.node_id)));
        self.partners = own_pairs.flatten().flatten().filter(|id| table.is_up(*id)).collect();
        self.version = table.version;
        self.has_been_controller |= table.controllers.contains(&self.node_id);
        // It fails only while the node stops.
        let _ = self.views.send(TableView {
            time: Timestamp::now(),
            version: table.version,
            own_member: table.members.get(&self.node_id).cloned(),
            evicted_partners,
            table: self.has_been_controller.then(|| table.clone()),
        });
    }
}

impl Recorder {
    /// A file that cannot be read is kept aside, since no node needs its history to run.
    pub fn open(
        data_directory: PathBuf,
        node_id: NodeId,
        incarnation: u64,
        location: Location,
    ) -> (Self, TableFeed) {
        let path = data_directory.join(FILE_NAME);
        let last_member_time = fs::metadata(&path).and_then(|file| file.modified()).ok();
        let history = read_history(&data_directory).unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                tracing::warn!(%error, "starting a new event history");
                let _ = fs::rename(&path, path.with_extension("json.unreadable"));
            }
            EventHistory::default()
        });
        let log = EventLog::new(incarnation, history);
        let (saved_revision, log) = (log.get_revision(), Arc::new(Mutex::new(log)));
        let (sender, views) = channel();
        let recorder = Self {
            data_directory,
            location,
            views,
            log: log.clone(),
            table_changes: TableChanges::new(node_id, last_member_time),
            episodes: Episodes::default(),
            saved_revision,
            has_save_failed: false,
            has_recorded_lost_writes: false,
        };
        (
            recorder,
            TableFeed {
                node_id,
                version: 0,
                has_been_controller: false,
                partners: BTreeSet::new(),
                views: sender,
                log,
            },
        )
    }

    /// Returns when the node stops. `poll` passes the core to `Sampler::take_sample`, or returns
    /// `None` once the node has stopped.
    pub fn run(mut self, poll: impl Fn(&mut Sampler) -> Option<Option<Sample>>) {
        let mut save_at = Instant::now() + SAVE_INTERVAL;
        let (mut sampler, mut is_joined) = (Sampler::default(), false);
        sampler.due_at = Some(save_at);
        let mut last_pass = Timestamp::now();
        loop {
            let result = self.views.recv_timeout(save_at.saturating_duration_since(Instant::now()));
            let previous_pass = mem::replace(&mut last_pass, Timestamp::now());
            if last_pass.monotonic - previous_pass.monotonic > MIN_PAUSE {
                self.table_changes.last_pause = Some((previous_pass.wall, last_pass.monotonic));
            }
            match result {
                Ok(view) => self.record_table(view),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return self.save_log(),
            }
            if Instant::now() < save_at {
                continue;
            }
            let Some(sample) = poll(&mut sampler) else { return self.save_log() };
            sampler.due_at = Some(Instant::now() + SAVE_INTERVAL);
            if let Some(sample) = sample {
                is_joined = sample.status.is_joined;
                self.record_sample(sample);
            }
            self.save_log();
            if is_joined {
                // The next process reads its downtime from it. After an error that is only too long.
                let _ = File::open(self.data_directory.join(FILE_NAME))
                    .and_then(|file| file.set_modified(SystemTime::now()));
            }
            save_at = Instant::now() + SAVE_INTERVAL;
        }
    }

    /// Changes are saved up to `SAVE_INTERVAL` later, so that their fsync does not delay a failover.
    fn record_table(&mut self, view: TableView) {
        let mut log = lock_log(&self.log);
        let is_first = log.start_recording(view.time.wall);
        // The node may be paused and evicted before its first sample.
        if !self.episodes.has_observer() {
            self.episodes.set_observer(self.table_changes.get_own_membership(&view), &mut log);
        }
        self.table_changes.record_table(view, &mut log);
        drop(log);
        if is_first {
            self.save_log();
        }
    }

    fn record_sample(&mut self, sample: Sample) {
        let Sample { status, worst_delay, membership, unreachable_partners } = sample;
        let (now, mut log) = (Timestamp::now(), lock_log(&self.log));
        let faults: Vec<_> = status.shards.iter().flat_map(|shard| &shard.faults).collect();
        // A delay began before this sample, so it belongs to the previous sample's membership.
        self.episodes.record_delay(now, worst_delay, &mut log);
        self.episodes.set_observer(membership, &mut log);
        self.episodes.record_unreachable(now, unreachable_partners, &mut log);
        self.episodes.record_faults(now, &faults, &self.location, &mut log);
        if status.has_lost_writes && !mem::replace(&mut self.has_recorded_lost_writes, true) {
            let change = DiskChange::LostWrites { incarnation: status.incarnation.0 };
            let kind = EventKind::Disk { node_id: status.node_id, change };
            let location = Some(self.location.clone());
            log.add_event(Event { time: now.wall, location, kind, is_ongoing: false });
        }
    }

    fn save_log(&mut self) {
        let log = lock_log(&self.log);
        let revision = log.get_revision();
        if revision == self.saved_revision {
            return;
        }
        let history = log.read_since(None).history;
        drop(log);
        let result = write_history(&self.data_directory, &history);
        match &result {
            Ok(()) => self.saved_revision = revision,
            Err(_) if self.has_save_failed => {}
            Err(error) => tracing::warn!(%error, "cannot save the event history; retrying"),
        }
        self.has_save_failed = result.is_err();
    }
}

impl Timestamp {
    pub fn now() -> Self {
        Self { monotonic: Instant::now(), wall: SystemTime::now() }
    }
}

fn lock_log(log: &Mutex<EventLog>) -> MutexGuard<'_, EventLog> {
    log.lock().unwrap_or_else(PoisonError::into_inner)
}
