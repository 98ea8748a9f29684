//! A run's event history in its run directory, which outlasts the nodes' data directories.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use nix::sys::statvfs::statvfs;
use seqmail::events::EventHistory;
use seqmail::{Client, ClusterFile, summarize_error};

use super::history::find_latest_launch;
use super::lease::Terms;
use super::outcome::{format_outcome, summarize_outcome};
use super::records::{LaunchDirectory, Outcome, Plan, Record, Status};
use crate::format::{Timestamp, escape_controls};
use crate::status::{EventRow, Health};

/// The interval at which the driver copies the nodes' events.
const COPY_INTERVAL: Duration = Duration::from_secs(2);
/// The files of earlier launches and of drivers are read this often, or when a launch starts or ends.
const READ_INTERVAL: Duration = Duration::from_secs(10);

/// Copies the nodes' events to the directory of the launch that created their cluster.
pub struct EventCopier {
    directory: LaunchDirectory,
    client: Client,
    /// The current one, and the one that was last saved.
    histories: Mutex<[EventHistory; 2]>,
    has_failed: AtomicBool,
}

/// What a run directory says about its run.
#[derive(Clone)]
pub struct RunRecord {
    pub launch: LaunchState,
    /// The starts and ends of launches, and the failures of drivers.
    pub rows: Arc<[EventRow]>,
    /// Of the clusters before the one in the cluster file.
    pub earlier_histories: Arc<[EventHistory]>,
    current_history: Option<EventHistory>,
    read_at: Instant,
}

/// The latest launch.
#[derive(Clone)]
pub struct LaunchState {
    pub number: u32,
    /// Whether its cluster exists, and is the one in the cluster file.
    pub is_cluster_created: bool,
    pub outcome: Option<Outcome>,
    pub is_run_directory_full: bool,
    directory: LaunchDirectory,
}

impl EventCopier {
    pub fn new(directory: LaunchDirectory, cluster: &ClusterFile) -> Result<Self> {
        let client = Client::connect_anonymous(cluster)?;
        Ok(Self { directory, client, histories: Mutex::default(), has_failed: false.into() })
    }

    pub fn copy_forever(&self) -> ! {
        loop {
            thread::sleep(COPY_INTERVAL);
            self.copy_events();
        }
    }

    /// No run depends on its history, so an error is only logged, once for each outage.
    pub fn copy_events(&self) {
        let result = self.try_copy_events();
        let had_failed = self.has_failed.swap(result.is_err(), Ordering::Relaxed);
        if let (Err(error), false) = (result, had_failed) {
            tracing::warn!("cannot save the event history: {error:#}");
        }
    }

    fn try_copy_events(&self) -> Result<()> {
        let [history, saved] = &mut *self.histories.lock().unwrap_or_else(PoisonError::into_inner);
        self.client.get_status_with_history(history)?;
        if saved.get_start_time().is_some() && saved.get_events() == history.get_events() {
            return Ok(());
        }
        // An earlier driver has the events of nodes that have failed since.
        load_history(&self.directory)?.into_iter().for_each(|stored| history.merge(stored));
        let path = self.directory.get_path().join(EventHistory::FILE_NAME);
        self.directory.writer.replace_bytes(&path, &history.encode_file()?)?;
        saved.clone_from(history);
        Ok(())
    }
}

impl RunRecord {
    /// Returns `None` unless `cluster_path` leads to the cluster file of a launch. `previous` is the
    /// last result, whose events are reused while they are recent.
    pub fn read(cluster_path: &Path, previous: Option<&Self>) -> Result<Option<Self>> {
        let Some(cluster_launch) = find_launch(cluster_path) else { return Ok(None) };
        let Some((directory, plan)) = find_latest_launch(&cluster_launch.run_directory)? else {
            return Ok(None);
        };
        let launch = LaunchState {
            number: directory.number,
            is_cluster_created: plan.cluster_launch == cluster_launch.number
                && directory.is_cluster_created(&plan)?,
            outcome: directory.read()?,
            is_run_directory_full: is_file_system_full(&directory.run_directory),
            directory,
        };
        let get_key = |launch: &LaunchState| (launch.number, launch.outcome.is_some());
        if let Some(previous) = previous.filter(|previous| {
            get_key(&previous.launch) == get_key(&launch)
                && previous.read_at.elapsed() < READ_INTERVAL
        }) {
            return Ok(Some(Self { launch, ..previous.clone() }));
        }
        let (mut rows, mut histories) = (Vec::new(), BTreeMap::new());
        for number in 1..=launch.number {
            let directory = LaunchDirectory::new(&cluster_launch.run_directory, number);
            rows.extend(list_launch_rows(&directory)?);
            histories.extend(load_history(&directory)?.map(|history| (number, history)));
        }
        Ok(Some(Self {
            launch,
            rows: rows.into(),
            current_history: histories.remove(&cluster_launch.number),
            earlier_histories: histories.into_values().collect(),
            read_at: Instant::now(),
        }))
    }

    pub fn get_run_directory(&self) -> &Path {
        &self.launch.directory.run_directory
    }

    /// Returns the saved events of the cluster in the cluster file, once after each read of them.
    pub fn take_current_history(&mut self) -> Option<EventHistory> {
        self.current_history.take()
    }
}

impl LaunchState {
    pub fn describe_outcome(&self) -> Option<String> {
        let text = format_outcome(&self.directory, &summarize_outcome(self.outcome.as_ref()?));
        Some(text.trim_start_matches("error: ").to_owned())
    }
}

impl Status {
    pub fn get_health(self) -> Health {
        match self {
            Self::Finished => Health::Finished,
            Self::Paused | Self::Interrupted => Health::Stopped,
            Self::Failed => Health::Failed,
        }
    }
}

/// Some file systems report no blocks at all.
fn is_file_system_full(path: &Path) -> bool {
    statvfs(path).is_ok_and(|status| status.blocks() > 0 && status.blocks_available() == 0)
}

fn find_launch(cluster_path: &Path) -> Option<LaunchDirectory> {
    let path = cluster_path.canonicalize().ok()?;
    let directory = path.parent()?;
    let number = directory.file_name()?.to_str()?.strip_prefix(LaunchDirectory::PREFIX)?;
    Some(LaunchDirectory::new(directory.parent()?, number.parse().ok()?))
}

/// A damaged file counts as missing, so that it neither hides an outcome nor blocks its replacement.
fn load_history(directory: &LaunchDirectory) -> Result<Option<EventHistory>> {
    match EventHistory::load(&directory.get_path()) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof) => {
            tracing::warn!("{error}");
            Ok(None)
        }
        result => Ok(Some(result?)),
    }
}

/// Each of these files is written once, so its modification time is the time of the event.
fn list_launch_rows(directory: &LaunchDirectory) -> Result<Vec<EventRow>> {
    let Some(Plan { hosts, checkpoint, .. }) = directory.read()? else { return Ok(Vec::new()) };
    let (number, mut rows) = (directory.number, Vec::new());
    let mut add_row = |path: &Path, state, host: Option<&String>, text: String| -> Result<()> {
        let time: SystemTime = (fs::metadata(path).and_then(|file| file.modified()))
            .with_context(|| format!("cannot read {}", path.display()))?;
        let (machines, text) = (host.into_iter().cloned().collect(), escape_controls(&text));
        let time = Timestamp(time);
        rows.push(EventRow { time, state, machines, text, seconds: None, is_ongoing: false });
        Ok(())
    };
    let origin = checkpoint.map(|name| format!(", from {}", name.display())).unwrap_or_default();
    let noun = if hosts.len() == 1 { "host" } else { "hosts" };
    let text = format!("launch {number} started on {} {noun}{origin}", hosts.len());
    add_row(&directory.get_path().join(Plan::FILE_NAME), Health::Healthy, None, text)?;
    let terms = Terms::list_records(directory)?;
    for (index, term) in terms.iter().enumerate() {
        if let Some((path, error)) = &term.error {
            let text = format!("the driver failed: {}", summarize_error(error));
            add_row(path, Health::Degraded, Some(&term.host), text)?;
        } else if let Some(next) = terms.get(index + 1) {
            let text = format!("the driver was lost, and {} started another", next.host);
            add_row(&next.host_path, Health::Degraded, Some(&term.host), text)?;
        }
    }
    if let Some(Outcome { status, message, .. }) = directory.read()?.as_ref().map(summarize_outcome)
    {
        let verb = match status {
            Status::Finished => "finished",
            Status::Interrupted => "was interrupted",
            Status::Paused => "stopped at its step",
            Status::Failed => "failed",
        };
        let text =
            format!("launch {number} {verb}: {}", message.lines().next().unwrap_or_default());
        add_row(&directory.get_path().join(Outcome::FILE_NAME), status.get_health(), None, text)?;
    }
    Ok(rows)
}
