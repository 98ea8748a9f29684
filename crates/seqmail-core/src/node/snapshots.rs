//! Serves snapshots of this node's shards. Each belongs to one client connection.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::file_jobs::FileTask;
use super::shards::{LocalShard, Shards};
use super::state_conversions::{ConversionJob, ConversionPurpose, StateFilter, build_actor_filter};
use super::{Node, Output};
use crate::checkpoint::{
    ActorRecord, Extent, ExtentContent, PART_BYTES, Record, RunDescription, SharedFile,
    validate_extent,
};
use crate::format::client::{
    HOLD_TIMEOUT, RequestId, Response, SnapshotContent, SnapshotReply, SnapshotRequest,
};
use crate::id::{ActorId, ConnectionId, Epoch, GroupId, ShardId};
use crate::image::{ActorMut, ShardSnapshot};
use crate::placement::RunPhase;
use crate::status::summarize_error;
use crate::time::Instant;
use crate::turn::Application;

/// A client probes a quiet connection several times a second, so this one has lost its client.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
/// About what a snapshot copies of an actor with 25 neighbors.
const ACTOR_RECORD_BYTES: usize = 2 << 10;
/// The most actors that one request or one tick copies.
const MAX_PASS_ACTOR_COUNT: usize = 8192;
/// An extent ends with the record that reaches this many times `part_bytes`.
const EXTENT_PART_COUNT: usize = 16;
/// A smaller fraction of `part_bytes` is not worth a write of its own, and goes to the client.
const MIN_EXTENT_DIVISOR: usize = 8;

pub(super) type SnapshotKey = (RequestId, ShardId);

/// The unread snapshots of one connection. Once their actors are copied, they outlive a move of their shard.
#[derive(Default)]
pub(super) struct ClientSnapshots {
    pub last_request_at: Instant,
    snapshots: BTreeMap<SnapshotKey, PrimarySnapshot>,
}

struct PrimarySnapshot {
    primary_epoch: Epoch,
    content: ShardSnapshot,
    prepared_extent: Option<PreparedExtent>,
    /// The node has opened the client's file once.
    is_file_probed: bool,
}

struct PreparedExtent {
    file: SharedFile,
    content: ExtentContent,
    /// They return to the snapshot if the node cannot open the file.
    records: Vec<Record>,
}

impl PrimarySnapshot {
    /// Returns the number of copied actors, or `None` if the primary has stopped.
    fn copy_actors(
        &mut self,
        shard: ShardId,
        max_count: usize,
        shards: &mut Shards,
        (application, filter): (&Application, StateFilter),
    ) -> Option<usize> {
        let (_, log) =
            shards.get_host(shard).filter(|(host, _)| host.primary_epoch == self.primary_epoch)?;
        let count = self.content.copy_actors(max_count, log);
        self.content.withhold_actors(count, |record: &ActorRecord| {
            let group = application.groups.get(&record.id.group);
            group.is_some_and(|group| !group.is_reduction)
                && record.state.as_deref().is_some_and(filter)
        });
        Some(count)
    }
}

impl Node {
    /// Sets what checkpoints say about the run.
    pub fn set_description(&mut self, description: RunDescription) {
        self.links.add_formats(&description.formats);
        self.description = description;
    }

    /// Makes snapshots convert the states that `filter` selects, through [`Output::Convert`].
    pub fn set_state_filter(&mut self, filter: StateFilter) {
        self.state_filter = filter;
    }

    /// Has each actor of `group` that is in this node's memory save its state again.
    pub fn save_live_actors(&mut self, group: GroupId) {
        self.save_selected_actors(|actor| actor.id.group == group);
    }

    /// Like [`Node::save_live_actors`], for those whose recorded state the [`StateFilter`] selects.
    /// Returns their number.
    pub fn save_filtered_actors(&mut self) -> usize {
        self.save_selected_actors(build_actor_filter(&self.application, self.state_filter))
    }

    /// Returns the recorded states of the actors that [`Node::save_filtered_actors`] would save.
    pub fn collect_filtered_states(&mut self) -> Vec<(ActorId, Bytes)> {
        let is_selected = build_actor_filter(&self.application, self.state_filter);
        let mut states = Vec::new();
        for (host, log) in self.shards.iter_mut().filter_map(LocalShard::get_host) {
            host.collect_live_states(log, &is_selected, &mut states);
        }
        states
    }

    fn save_selected_actors(&mut self, is_selected: impl Fn(ActorMut<'_>) -> bool) -> usize {
        self.pending_inputs.needs_full_flush = true;
        let hosts = self.shards.iter_mut().filter_map(LocalShard::get_host);
        hosts.map(|(host, log)| host.save_live_actors(log, &is_selected)).sum()
    }

    /// If a state does not load but its actor is live, the client takes the cut again after the
    /// actor's next save. So a paused run, which has no turns, cannot stop with such an actor.
    pub fn handle_finished_conversion(&mut self, job: ConversionJob) {
        job.collect_failed_groups().into_iter().for_each(|group| self.save_live_actors(group));
        let ConversionJob { purpose, records, failures } = job;
        let (connection, key, request) = match purpose {
            ConversionPurpose::Snapshot { connection, key, request } => (connection, key, request),
            ConversionPurpose::Resave { shard, primary_epoch, original } => {
                let result = failures.first().map_or(Ok(&records[0]), Err);
                return self.finish_resave_conversion(shard, primary_epoch, original, result);
            }
        };
        if let Some((actor, error)) = failures.first() {
            // A stopped run has no next save.
            let host = self.shards.get_host(key.1).filter(|_| self.run.phase != RunPhase::Stopped);
            if host.is_some_and(|(host, _)| failures.iter().any(|it| host.is_actor_live(it.0))) {
                return self.send_snapshot_reply(connection, key, None);
            }
            let (count, error) = (failures.len(), summarize_error(error));
            tracing::warn!(%actor, count, error, "states that do not load keep their events in a snapshot");
        }
        if let Some(snapshot) = self.find_snapshot(connection, key) {
            snapshot.content.add_converted(records);
        }
        self.handle_snapshot_request(connection, key.0, key.1, request);
    }

    pub(super) fn handle_snapshot_request(
        &mut self,
        connection: ConnectionId,
        snapshot_id: RequestId,
        shard: ShardId,
        request: SnapshotRequest,
    ) {
        let key = (snapshot_id, shard);
        if matches!(request, SnapshotRequest::Read | SnapshotRequest::Prepare(_))
            && let Some(snapshot) = self.fill_snapshot(connection, key)
            && let Some(records) = snapshot.content.take_unconverted(EXTENT_PART_COUNT * PART_BYTES)
        {
            let purpose = ConversionPurpose::Snapshot { connection, key, request };
            let job = ConversionJob { purpose, records, failures: Vec::new() };
            return self.outputs.push_back(Output::Convert(Box::new(job)));
        }
        let reply = match request {
            // The client learns of a conflict only from the table.
            SnapshotRequest::Take { min_table_version, .. }
                if self.tables.get_version() < min_table_version
                    || self.tables.has_unrecorded_conflict() =>
            {
                None
            }
            SnapshotRequest::Take { content, .. } => {
                self.take_snapshot(connection, snapshot_id, shard, content)
            }
            SnapshotRequest::Confirm => {
                let host = self.shards.get_host(shard);
                if host.is_some_and(|(host, log)| host.confirm_hold(connection, snapshot_id, log)) {
                    return;
                }
                None
            }
            SnapshotRequest::Read => self.read_snapshot(connection, key),
            SnapshotRequest::Prepare(file) => return self.prepare_extent(connection, key, file),
            SnapshotRequest::Write(extent) => return self.write_extent(connection, key, extent),
        };
        self.send_snapshot_reply(connection, key, reply);
    }

    pub(super) fn finish_probe(
        &mut self,
        connection: ConnectionId,
        key: SnapshotKey,
        is_writable: bool,
    ) {
        let reply = self.find_snapshot(connection, key).and_then(|snapshot| {
            snapshot.is_file_probed = is_writable;
            if is_writable {
                let size = snapshot.prepared_extent.as_ref()?.content.get_size();
                return Some(SnapshotReply::Prepared(size));
            }
            snapshot.content.return_records(snapshot.prepared_extent.take()?.records);
            Some(SnapshotReply::Unwritable)
        });
        self.send_snapshot_reply(connection, key, reply);
    }

    /// `checksum` is `None` if the write has failed.
    pub(super) fn finish_write(
        &mut self,
        connection: ConnectionId,
        key: SnapshotKey,
        checksum: Option<u64>,
    ) {
        let reply = self.remove_snapshot_if_empty(connection, key).map(|is_last| match checksum {
            Some(checksum) => SnapshotReply::Written { checksum, is_last },
            None => SnapshotReply::Unwritable,
        });
        self.send_snapshot_reply(connection, key, reply);
    }

    /// Frees the selected snapshots, and releases the output that they withhold.
    pub(super) fn discard_snapshots(
        &mut self,
        is_selected: impl Fn(ConnectionId, RequestId) -> bool,
    ) {
        self.snapshots.retain(|&connection, client| {
            client.snapshots.retain(|&(snapshot_id, _), _| !is_selected(connection, snapshot_id));
            !client.snapshots.is_empty()
        });
        for (host, _) in self.shards.iter_mut().filter_map(LocalShard::get_host) {
            host.end_holds(&is_selected);
        }
    }

    /// Call once for each tick.
    pub(super) fn continue_snapshots(&mut self) {
        let (mut max_count, filter) =
            (MAX_PASS_ACTOR_COUNT, (&*self.application, self.state_filter));
        let snapshots = self.snapshots.values_mut().flat_map(|client| &mut client.snapshots);
        for ((_, shard), snapshot) in snapshots.filter(|(_, it)| it.content.is_copying()) {
            max_count -=
                snapshot.copy_actors(*shard, max_count, &mut self.shards, filter).unwrap_or(0);
        }
    }

    pub(super) fn expire_snapshots(&mut self) {
        let now = self.now;
        self.snapshots.retain(|_, client| now - client.last_request_at < SILENCE_TIMEOUT);
    }

    fn take_snapshot(
        &mut self,
        connection: ConnectionId,
        snapshot_id: RequestId,
        shard: ShardId,
        content: SnapshotContent,
    ) -> Option<SnapshotReply> {
        let now = self.now;
        self.update_replica(shard, |replica| replica.seal_record(now))?;
        let (host, log) = self.shards.get_host(shard)?;
        host.hold_output(connection, snapshot_id, now + HOLD_TIMEOUT, log);
        let client = self.snapshots.entry(connection).or_default();
        client.last_request_at = now;
        let (primary_epoch, content) = (host.primary_epoch, ShardSnapshot::start(log, content));
        let mut snapshot = PrimarySnapshot {
            primary_epoch,
            content,
            prepared_extent: None,
            is_file_probed: false,
        };
        let filter = (&*self.application, self.state_filter);
        let count = snapshot.copy_actors(shard, MAX_PASS_ACTOR_COUNT, &mut self.shards, filter)?;
        client.snapshots.insert((snapshot_id, shard), snapshot);
        self.count_copied_bytes(connection, count * ACTOR_RECORD_BYTES);
        let description = (shard == ShardId(0)).then(|| {
            let formats = self.links.build_newest_formats();
            Box::new(RunDescription { formats, ..self.description.clone() })
        });
        let (table_version, voter_groups) =
            (self.tables.get_version(), self.collect_voter_groups());
        Some(SnapshotReply::Taken { table_version, description, voter_groups })
    }

    fn read_snapshot(
        &mut self,
        connection: ConnectionId,
        key: SnapshotKey,
    ) -> Option<SnapshotReply> {
        let records = self.fill_snapshot(connection, key)?.content.take_part();
        let is_last = self.remove_snapshot_if_empty(connection, key)?;
        Some(SnapshotReply::Part { records, is_last })
    }

    fn prepare_extent(&mut self, connection: ConnectionId, key: SnapshotKey, file: SharedFile) {
        let part_bytes = self.config.limits.part_bytes.min(PART_BYTES);
        let Some(snapshot) = self.fill_snapshot(connection, key) else {
            return self.send_snapshot_reply(connection, key, None);
        };
        let (content, records) = snapshot.content.take_extent(EXTENT_PART_COUNT * part_bytes);
        if content.get_total_bytes() <= part_bytes / MIN_EXTENT_DIVISOR {
            snapshot.content.return_records(records);
            let reply = self.read_snapshot(connection, key);
            return self.send_snapshot_reply(connection, key, reply);
        }
        snapshot.prepared_extent = Some(PreparedExtent { file: file.clone(), content, records });
        match snapshot.is_file_probed {
            true => self.finish_probe(connection, key, true),
            false => self.start_file_job(connection, file, FileTask::Probe(key)),
        }
    }

    fn write_extent(&mut self, connection: ConnectionId, key: SnapshotKey, extent: Extent) {
        let snapshot = self.find_snapshot(connection, key);
        match snapshot.and_then(|snapshot| snapshot.prepared_extent.take()) {
            Some(PreparedExtent { file, content, .. })
                if content.get_size() == extent.size && validate_extent(extent).is_ok() =>
            {
                self.start_file_job(connection, file, FileTask::Write(key, extent, content));
            }
            _ => self.send_snapshot_reply(connection, key, None),
        }
    }

    fn find_snapshot(
        &mut self,
        connection: ConnectionId,
        key: SnapshotKey,
    ) -> Option<&mut PrimarySnapshot> {
        self.snapshots.get_mut(&connection)?.snapshots.get_mut(&key)
    }

    /// Copies more actors if the snapshot has none. Returns `None` if it cannot be read now.
    fn fill_snapshot(
        &mut self,
        connection: ConnectionId,
        key: SnapshotKey,
    ) -> Option<&mut PrimarySnapshot> {
        let snapshot = self.snapshots.get_mut(&connection)?.snapshots.get_mut(&key)?;
        if snapshot.content.is_copying() && !snapshot.content.has_record() {
            let filter = (&*self.application, self.state_filter);
            snapshot.copy_actors(key.1, MAX_PASS_ACTOR_COUNT, &mut self.shards, filter)?;
        }
        snapshot.prepared_extent.is_none().then_some(snapshot)
    }

    /// Returns whether it was empty, or `None` if there is no such snapshot.
    fn remove_snapshot_if_empty(
        &mut self,
        connection: ConnectionId,
        key: SnapshotKey,
    ) -> Option<bool> {
        let snapshots = &mut self.snapshots.get_mut(&connection)?.snapshots;
        let is_empty = snapshots.get(&key)?.content.is_empty();
        if is_empty {
            snapshots.remove(&key);
        }
        Some(is_empty)
    }

    /// `None` makes the client take the whole cut again.
    fn send_snapshot_reply(
        &mut self,
        connection: ConnectionId,
        (snapshot_id, shard): SnapshotKey,
        reply: Option<SnapshotReply>,
    ) {
        let reply = reply.unwrap_or(SnapshotReply::Failed);
        self.respond(connection, &Response::Snapshot { snapshot_id, shard, reply });
    }
}
