//! One attempt at a consistent cut: every shard takes a snapshot, then confirms that it withheld
//! its output until all had one, and then the snapshots are read.

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::sync::Arc;

use super::SnapshotStep;
use super::extent_writes::{ExtentWrites, WriteOutcome};
use super::links::Links;
use super::routing::{Route, Routing};
use crate::checkpoint::RunDescription;
use crate::format::client::{
    HOLD_TIMEOUT, Request, RequestId, SharedFile, SnapshotContent, SnapshotReply, SnapshotRequest,
};
use crate::id::{ConnectionId, ShardId};
use crate::placement::Table;
use crate::time::Instant;

/// Bounds the client's memory: the parts that are requested, or that the caller has not taken.
const MAX_BUFFERED_PARTS: usize = 16;
/// A part has at least one state, so with large states there are fewer, down to the minimum.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
const MIN_BUFFERED_PARTS: usize = 2;

pub(super) struct Cut {
    pub snapshot_id: RequestId,
    /// The table that chose the primaries.
    pub table: Arc<Table>,
    stage: Stage,
    /// Indexed by shard.
    sources: Vec<(ConnectionId, Route)>,
    /// The shards that owe a reply.
    awaited: BTreeSet<ShardId>,
    /// The shards with more parts and no request.
    unread: VecDeque<ShardId>,
    /// The newest table of any primary. Its graph maps cover every actor of the cut.
    table_version: u64,
    description: RunDescription,
    stage_started_at: Instant,
    max_part_bytes: usize,
    /// Nothing is read until `share_file`.
    pub is_file_awaited: bool,
    /// Its shards are in neither `awaited` nor `unread`.
    pub extent_writes: Option<ExtentWrites>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Taking,
    Confirming,
    Reading,
    Complete,
}

impl Cut {
    /// Starts once every primary answers, so that no shard withholds its output in vain. Until
    /// then, it returns the shards that do not.
    pub fn start(
        table: &Arc<Table>,
        content: SnapshotContent,
        links: &mut Links,
        routing: &Routing,
    ) -> Result<Self, Vec<ShardId>> {
        let (mut sources, mut unavailable) = (Vec::new(), Vec::new());
        for (shard, assignment) in table.iter_assignments() {
            let source = routing.get_route(shard).and_then(|(route, address)| {
                let connection = links.connect_shared(address)?;
                let is_ready = assignment.is_active() && links.get_failure(address).is_none();
                is_ready.then_some((connection, route))
            });
            match source {
                Some(source) => sources.push(source),
                None => unavailable.push(shard),
            }
        }
        if !unavailable.is_empty() {
            return Err(unavailable);
        }
        let mut cut = Self {
            snapshot_id: links.allocate_request_id(),
            table: table.clone(),
            stage: Stage::Taking,
            sources,
            awaited: BTreeSet::new(),
            unread: VecDeque::new(),
            table_version: table.version,
            description: RunDescription::default(),
            stage_started_at: links.now,
            max_part_bytes: 0,
            is_file_awaited: false,
            extent_writes: None,
        };
        // An older table may lack the pause or the step limit. A running cluster needs no particular table.
        let is_unlimited = table.run.is_running() && table.limits.is_unlimited();
        let min_table_version = if is_unlimited { 0 } else { table.version };
        cut.request_all(SnapshotRequest::Take { content, min_table_version }, links);
        Ok(cut)
    }

    pub fn is_complete(&self) -> bool {
        self.stage == Stage::Complete
    }

    pub fn iter_awaited_shards(&self) -> impl Iterator<Item = ShardId> {
        let writing = self.extent_writes.iter().flat_map(ExtentWrites::iter_shards);
        self.awaited.iter().copied().chain(writing)
    }

    /// Asks each primary to write its own parts of `file`.
    pub fn share_file(&mut self, now: Instant, file: SharedFile) {
        if self.stage == Stage::Reading && mem::take(&mut self.is_file_awaited) {
            self.extent_writes = Some(ExtentWrites::start(now, file, self.unread.drain(..)));
        }
    }

    pub fn has_failed_write(&self, now: Instant) -> bool {
        self.extent_writes.as_ref().is_some_and(|writes| writes.has_failed(now))
    }

    /// Iterates over the shards that the attempt still depends on, with their connections.
    pub fn iter_sources(&self) -> impl Iterator<Item = (ShardId, ConnectionId)> {
        let all_count = if self.stage == Stage::Taking { self.sources.len() as u16 } else { 0 };
        let shards = (0..all_count).map(ShardId).chain(self.iter_awaited_shards());
        shards
            .chain(self.unread.iter().copied())
            .map(|shard| (shard, self.sources[shard.to_index()].0))
    }

    /// Returns the shards that have made the attempt fail, if any have.
    pub fn advance(
        &mut self,
        steps: &mut VecDeque<SnapshotStep>,
        links: &mut Links,
        routing: &Routing,
    ) -> Result<(), Vec<ShardId>> {
        if matches!(self.stage, Stage::Taking | Stage::Confirming) {
            let is_late = links.now - self.stage_started_at >= HOLD_TIMEOUT;
            let has_failed = |shard: &ShardId| {
                is_late || !routing.is_current(*shard, self.sources[shard.to_index()].1)
            };
            let failed: Vec<_> = self.iter_awaited_shards().filter(has_failed).collect();
            if !failed.is_empty() {
                return Err(failed);
            }
        }
        if self.stage == Stage::Taking && self.awaited.is_empty() {
            (self.stage, self.stage_started_at) = (Stage::Confirming, links.now);
            self.request_all(SnapshotRequest::Confirm, links);
        }
        if self.stage == Stage::Confirming
            && self.awaited.is_empty()
            && let Some(table) = routing.get_table()
            && table.version >= self.table_version
        {
            self.stage = Stage::Reading;
            // Consecutive shards share a node. This order reads from different ones, and spreads
            // each stretch of the file over the nodes that restore it.
            self.unread.make_contiguous().sort_by_key(|shard| shard.0.reverse_bits());
            let (description, shard_map) = (self.description.clone(), table.shard_map.clone());
            steps.push_back(SnapshotStep::Started { description, shard_map });
        }
        if let Some(writes) = &mut self.extent_writes {
            for (shard, request) in writes.take_requests(links.now) {
                self.send_request(shard, request, links);
            }
        }
        if self.has_failed_write(links.now) {
            return Err(self.iter_awaited_shards().collect());
        }
        if self.stage == Stage::Reading && !self.is_file_awaited {
            let part_count = MAX_BUFFERED_BYTES.checked_div(self.max_part_bytes).unwrap_or(0);
            let part_count = part_count.clamp(MIN_BUFFERED_PARTS, MAX_BUFFERED_PARTS);
            while self.awaited.len() + steps.len() < part_count
                && let Some(shard) = self.unread.pop_front()
            {
                self.request(shard, SnapshotRequest::Read, links);
            }
            if self.iter_awaited_shards().next().is_none() && self.unread.is_empty() {
                self.stage = Stage::Complete;
                steps.push_back(SnapshotStep::Complete);
            }
        }
        Ok(())
    }

    /// Returns false if the attempt has failed.
    pub fn handle_reply(
        &mut self,
        shard: ShardId,
        reply: SnapshotReply,
        steps: &mut VecDeque<SnapshotStep>,
    ) -> bool {
        if let Some(writes) = self.extent_writes.as_mut().filter(|it| it.has_shard(shard)) {
            match writes.handle_reply(shard, reply, steps) {
                WriteOutcome::Handled => {}
                WriteOutcome::Unwritable => self.unread.push_back(shard),
                WriteOutcome::Failed => return false,
            }
            return true;
        }
        if !self.awaited.remove(&shard) {
            return false;
        }
        match (self.stage, reply) {
            (Stage::Taking, SnapshotReply::Taken { table_version, description, voter_groups }) => {
                if let Some(description) = description {
                    let voter_groups = mem::take(&mut self.description.voter_groups);
                    self.description = RunDescription { voter_groups, ..*description };
                }
                self.description.voter_groups.add_missing_types(&voter_groups);
                self.table_version = self.table_version.max(table_version);
            }
            (Stage::Confirming, SnapshotReply::Confirmed) => self.unread.push_back(shard),
            (Stage::Reading, SnapshotReply::Part { records, is_last }) => {
                self.max_part_bytes = self.max_part_bytes.max(records.len()).max(1);
                self.unread.extend((!is_last).then_some(shard));
                steps.extend((!records.is_empty()).then_some(SnapshotStep::Records(records)));
            }
            _ => return false,
        }
        true
    }

    /// Lets the nodes release their output and free their snapshots.
    pub fn discard(self, links: &mut Links) {
        let connections: BTreeSet<_> = self.sources.iter().map(|source| source.0).collect();
        for connection in connections {
            if !self.is_complete() && links.get_node(connection).is_some() {
                links.send(connection, &Request::DiscardSnapshot { snapshot_id: self.snapshot_id });
            }
        }
    }

    fn request_all(&mut self, request: SnapshotRequest, links: &mut Links) {
        (0..self.sources.len() as u16)
            .for_each(|shard| self.request(ShardId(shard), request.clone(), links));
    }

    fn request(&mut self, shard: ShardId, request: SnapshotRequest, links: &mut Links) {
        self.awaited.insert(shard);
        self.send_request(shard, request, links);
    }

    fn send_request(&self, shard: ShardId, request: SnapshotRequest, links: &mut Links) {
        let request = Request::Snapshot { snapshot_id: self.snapshot_id, shard, request };
        links.send(self.sources[shard.to_index()].0, &request);
    }
}
