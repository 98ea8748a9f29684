//! Reads a snapshot of the whole cluster: repeats the cut until one succeeds and, for a final
//! checkpoint, pauses the cluster first and stops it afterwards.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::administration::Change;
use super::cut::Cut;
use super::links::Links;
use super::pause_renewal::PauseRenewal;
use super::routing::Routing;
use super::{ClientCore, OperationId};
use crate::checkpoint::RunDescription;
use crate::format::client::{
    Administration, Extent, ExtentSize, RequestId, SharedFile, SnapshotContent, SnapshotReply,
};
use crate::id::{ConnectionId, ShardId};
use crate::placement::{RunPhase, RunState, ShardMap};
use crate::time::Instant;

/// The delay after a failed attempt doubles, since each attempt holds up the cluster's output.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(25);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(1600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotKind {
    /// The cluster keeps running.
    Live(SnapshotContent),
    /// The cluster is paused for as long as the operation is outstanding, and for good after
    /// [`ClientCore::stop_after_snapshot`].
    Final,
}

#[derive(Debug)]
pub enum SnapshotStep {
    /// A consistent cut exists. The records of any earlier one are void.
    Started { description: RunDescription, shard_map: ShardMap },
    /// Whole, encoded `Record`s.
    Records(Bytes),
    /// Reserve an extent at the end of the file, and call [`ClientCore::write_extent`].
    Prepared { shard: ShardId, size: ExtentSize },
    /// The extent is durable, and ends with `checksum`.
    Written { extent: Extent, checksum: u64 },
    /// All records of the cut have been returned.
    Complete,
    /// The cluster has not run since the cut, and will not.
    Stopped,
}

pub(super) struct Snapshot {
    kind: SnapshotKind,
    cut: Option<Cut>,
    pub steps: VecDeque<SnapshotStep>,
    /// The shards that the last attempt failed on, or that the next one waits for.
    failed_shards: Vec<ShardId>,
    retry_time: Instant,
    retry_delay: Duration,
    /// The caller has stored the complete cut.
    is_stored: bool,
    /// The newest run state.
    run: Option<RunState>,
    /// The first run state that the operation has seen.
    initial_run: Option<RunState>,
    run_change: Option<Change>,
    renewal: Option<PauseRenewal>,
    /// The primaries of the next cut are asked to write their own parts.
    should_share_file: bool,
    /// The only run state from which a pause may be requested. `None` allows any.
    pause_permit: Option<Option<RunState>>,
    /// The run needs a pause that `pause_permit` does not allow.
    pub needs_pause_permit: bool,
}

impl ClientCore {
    /// Starts to read a consistent snapshot. It never completes: take its steps with
    /// [`ClientCore::poll_snapshot`], and then cancel it.
    pub fn start_snapshot(&mut self, kind: SnapshotKind) -> OperationId {
        let operation_id = self.start_operation();
        let snapshot = Snapshot {
            kind,
            cut: None,
            steps: VecDeque::new(),
            failed_shards: Vec::new(),
            retry_time: Instant::default(),
            retry_delay: MIN_RETRY_DELAY,
            is_stored: false,
            run: None,
            initial_run: None,
            run_change: None,
            renewal: None,
            should_share_file: false,
            pause_permit: None,
            needs_pause_permit: false,
        };
        self.snapshots.insert(operation_id, snapshot);
        operation_id
    }

    /// Like [`ClientCore::start_snapshot`], but nodes that can write the caller's file do so. Call
    /// [`ClientCore::share_snapshot_file`] after each `Started`.
    pub fn start_snapshot_to_file(&mut self, kind: SnapshotKind) -> OperationId {
        let operation_id = self.start_snapshot(kind);
        self.snapshots.entry(operation_id).and_modify(|it| it.should_share_file = true);
        operation_id
    }

    /// Lets a `Final` snapshot request a pause only from the state `run`.
    /// Call it again whenever [`ClientCore::needs_pause_permit`].
    pub fn permit_pause(&mut self, operation_id: OperationId, run: Option<RunState>) {
        if let Some(snapshot) = self.snapshots.get_mut(&operation_id) {
            snapshot.pause_permit = Some(run);
            snapshot.needs_pause_permit = false;
            self.needs_flush = true;
        }
    }

    pub fn needs_pause_permit(&self, operation_id: OperationId) -> bool {
        self.snapshots.get(&operation_id).is_some_and(|snapshot| snapshot.needs_pause_permit)
    }

    /// `file` must be a new one for each cut, because a node of an earlier cut may still write to
    /// its own. Its manifest must be visible to other hosts.
    pub fn share_snapshot_file(&mut self, operation_id: OperationId, file: SharedFile) {
        let now = self.links.now;
        if let Some(cut) = self.find_started_cut(operation_id) {
            cut.share_file(now, file);
        }
    }

    /// Answers [`SnapshotStep::Prepared`].
    pub fn write_extent(&mut self, operation_id: OperationId, shard: ShardId, extent: Extent) {
        let cut = self.find_started_cut(operation_id);
        if let Some(writes) = cut.and_then(|cut| cut.extent_writes.as_mut()) {
            writes.write_extent(shard, extent);
        }
    }

    /// Takes a new cut, all of which comes as [`SnapshotStep::Records`].
    pub fn restart_snapshot_without_file(&mut self, operation_id: OperationId) {
        if let Some(snapshot) = self.snapshots.get_mut(&operation_id) {
            snapshot.should_share_file = false;
            snapshot.discard_cut(&mut self.links);
            self.needs_flush = true;
        }
    }

    /// Returns the cut unless the caller has yet to take its `Started`, and so means an earlier one.
    fn find_started_cut(&mut self, operation_id: OperationId) -> Option<&mut Cut> {
        self.needs_flush = true;
        let snapshot = self.snapshots.get_mut(&operation_id)?;
        let is_newer = matches!(snapshot.steps.front(), Some(SnapshotStep::Started { .. }));
        snapshot.cut.as_mut().filter(|_| !is_newer)
    }

    /// Returns the next step. Only a few are read ahead.
    pub fn poll_snapshot(&mut self, operation_id: OperationId) -> Option<SnapshotStep> {
        let step = self.snapshots.get_mut(&operation_id)?.steps.pop_front();
        self.needs_flush |= step.is_some();
        step
    }

    /// Call once a `Final` snapshot is `Complete` and stored. The next step is `Stopped`, or
    /// `Started` if the pause had lapsed.
    pub fn stop_after_snapshot(&mut self, operation_id: OperationId) {
        if let Some(snapshot) = self.snapshots.get_mut(&operation_id) {
            // Steps that are left belong to a newer cut than the stored one.
            snapshot.is_stored =
                snapshot.steps.is_empty() && snapshot.cut.as_ref().is_some_and(Cut::is_complete);
            self.needs_flush = true;
        }
    }
}

impl Snapshot {
    pub fn list_pending_shards(&self) -> Vec<ShardId> {
        match &self.cut {
            Some(cut) => cut.iter_awaited_shards().collect(),
            None => self.failed_shards.clone(),
        }
    }

    pub fn iter_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.cut.iter().flat_map(Cut::iter_sources).map(|(_, connection)| connection)
    }

    pub fn flush(&mut self, links: &mut Links, routing: &Routing) {
        let Some(table) = routing.get_table().filter(|table| !table.run.is_restoring()) else {
            return;
        };
        let content = match self.kind {
            SnapshotKind::Live(content) => content,
            SnapshotKind::Final => SnapshotContent::Everything,
        };
        if self.kind == SnapshotKind::Final && !self.maintain_pause(table.run, links) {
            return;
        }
        if self.cut.is_none() && links.now >= self.retry_time {
            match Cut::start(table, content, links, routing) {
                Ok(cut) => self.cut.insert(cut).is_file_awaited = self.should_share_file,
                Err(shards) => self.failed_shards = shards,
            }
        }
        if let Some(cut) = &mut self.cut
            && let Err(shards) = cut.advance(&mut self.steps, links, routing)
        {
            self.fail_attempt(shards, links);
        }
    }

    pub fn handle_reply(
        &mut self,
        snapshot_id: RequestId,
        shard: ShardId,
        reply: &SnapshotReply,
        links: &mut Links,
    ) {
        if let Some(cut) = self.cut.as_mut().filter(|cut| cut.snapshot_id == snapshot_id)
            && !cut.handle_reply(shard, reply.clone(), &mut self.steps)
        {
            self.fail_attempt(vec![shard], links);
        }
    }

    pub fn handle_failure(&mut self, connection: ConnectionId, links: &mut Links) {
        let sources = self.cut.iter().flat_map(Cut::iter_sources);
        let mut shards: Vec<_> =
            sources.filter_map(|(shard, other)| (other == connection).then_some(shard)).collect();
        shards.sort();
        shards.dedup();
        if !shards.is_empty() {
            self.fail_attempt(shards, links);
        }
    }

    pub fn discard_cut(&mut self, links: &mut Links) {
        self.cut.take().into_iter().for_each(|cut| cut.discard(links));
        self.steps.clear();
        self.is_stored = false;
    }

    fn fail_attempt(&mut self, shards: Vec<ShardId>, links: &mut Links) {
        self.should_share_file &= !self.cut.iter().any(|cut| cut.has_failed_write(links.now));
        self.discard_cut(links);
        self.failed_shards = shards;
        self.retry_time = links.now + self.retry_delay;
        self.retry_delay = (self.retry_delay * 2).min(MAX_RETRY_DELAY);
    }

    /// Starts, renews or makes permanent the pause. Returns whether the cluster is paused.
    fn maintain_pause(&mut self, run: RunState, links: &mut Links) -> bool {
        if self.run.replace(run) != Some(run) {
            self.run_change = None;
        }
        self.renewal.take_if(|renewal| renewal.generation != run.generation);
        if self.cut.as_ref().is_some_and(|cut| cut.table.run.generation != run.generation) {
            self.fail_attempt(Vec::new(), links);
        }
        let is_earlier_stop =
            *self.initial_run.get_or_insert(run) == run && run.phase == RunPhase::Stopped;
        self.needs_pause_permit =
            run.is_running() && self.pause_permit.is_some_and(|from| from != Some(run));
        let next_phase = match run.phase {
            RunPhase::Running if self.needs_pause_permit => None,
            RunPhase::Running => Some(RunPhase::Paused { renewal_count: 0 }),
            RunPhase::Paused { .. } if self.is_stored => Some(RunPhase::Stopped),
            RunPhase::Paused { renewal_count } => {
                let start = || PauseRenewal::new(run.generation, links.now);
                self.renewal.get_or_insert_with(start).send_if_due(run, renewal_count, links);
                None
            }
            RunPhase::Stopped if is_earlier_stop => Some(RunPhase::Stopped),
            RunPhase::Stopped if self.is_stored => {
                self.is_stored = false;
                self.steps.push_back(SnapshotStep::Stopped);
                None
            }
            _ => None,
        };
        if let Some(phase) = next_phase {
            let start = || Change::new(Administration::SetRunPhase { expected: run, phase });
            self.run_change.get_or_insert_with(start).send_if_due(links);
        }
        !run.is_running() && !is_earlier_stop
    }
}
