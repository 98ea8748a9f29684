//! What a node knows of histories that it does not adopt.
//!
//! A node rejects a table that lacks a commit that it knows of. If that table has no commit of its
//! own, the node's controller starts a generation above it. Otherwise the two generations *conflict*:
//! both stop until an operator discards one, and the other then starts a generation that says so.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::format::client::Administration;
use crate::format::peer::{PeerMessage, TableMessage};
use crate::link::Links;
use crate::placement::{
    ConflictRecord, ConflictReport, DISCARD_REQUEST_LIFETIME, LostRecords, Table, get_generation,
};
use crate::storage::Storage;
use crate::time::Instant;

const CONFLICT_REPORT_INTERVAL: Duration = Duration::from_millis(200);

/// All of it is void once the node's table is of a later generation.
#[derive(Default)]
pub(crate) struct Conflicts {
    /// The highest rejected version of each generation.
    rejected_versions: BTreeMap<u64, u64>,
    record: ConflictRecord,
    /// The generation that an operator asks to discard, and when that request expires.
    discard_request: Option<(u64, Instant)>,
    last_request_sent_after: Instant,
    next_report_at: Instant,
}

impl Conflicts {
    /// Ignores a `record` of another generation than `generation`, which is that of the node's table.
    pub fn new(generation: u64, record: Option<ConflictRecord>) -> Self {
        let record = record.filter(|record| record.generation == generation);
        let record = record.unwrap_or(ConflictRecord { generation, ..Default::default() });
        Self { record, ..Self::default() }
    }

    pub fn store_record(&self, storage: &mut Storage) {
        storage.append_conflicts(&self.record);
    }

    /// Returns the other generations that conflict with that of `table`.
    pub fn list_generations(&self, table: &Table) -> BTreeSet<u64> {
        let generations = self.iter_generations().chain(&table.recovery.conflicting_generations);
        generations.copied().filter(|generation| *generation != table.get_generation()).collect()
    }

    /// Whether the node must refuse sends and run no turn.
    pub fn has_conflict(&self, table: &Table) -> bool {
        !table.recovery.conflicting_generations.is_empty() || self.has_unrecorded_conflict(table)
    }

    /// Whether a node or a client with `table` may not know of a conflict that this node knows of.
    pub fn has_unrecorded_conflict(&self, table: &Table) -> bool {
        self.iter_generations().any(|it| !table.recovery.conflicting_generations.contains(it))
    }

    fn iter_generations(&self) -> impl Iterator<Item = &u64> {
        self.record.lacking_commits.keys().chain(self.record.reports.keys())
    }

    /// A later version of a rejected generation may have commits, so it is compared again.
    pub fn is_rejected(&self, version: u64) -> bool {
        self.rejected_versions.get(&get_generation(version)).is_some_and(|max| version <= *max)
    }

    /// Returns the generations above which the controller must start one.
    pub fn list_superseded_generations(&self, table: &Table) -> BTreeSet<u64> {
        let conflicting = self.list_generations(table);
        let rejected = self.rejected_versions.keys().filter(|generation| {
            **generation > table.get_generation() && !conflicting.contains(generation)
        });
        rejected.copied().chain(self.get_discarded_generation()).collect()
    }

    pub fn reject_version(&mut self, version: u64) {
        let generation = get_generation(version);
        if self.rejected_versions.insert(generation, version).is_none() {
            tracing::warn!(generation, "rejected a table that lacks commits of this node");
        }
    }

    /// Records that the rejected `generation` lacks `records`, and has commits of its own. Returns
    /// whether that conflict is new to this node.
    pub fn add_conflict(
        &mut self,
        generation: u64,
        records: Vec<LostRecords>,
        storage: &mut Storage,
    ) -> bool {
        let is_new = self.record.lacking_commits.insert(generation, records).is_none();
        if is_new {
            tracing::error!(generation, "stopped, because two histories conflict; see `status`");
            self.store_record(storage);
            self.next_report_at = Instant::default();
        }
        is_new
    }

    /// Returns whether `report` is about the generation of `table`, and is new to this node.
    pub fn handle_report(
        &mut self,
        report: &ConflictReport,
        table: &Table,
        storage: &mut Storage,
    ) -> bool {
        let Some(other) = report.find_other_generation(table.get_generation()) else {
            return false;
        };
        let is_new = !table.recovery.discarded_generations.contains(&other)
            && !self.record.reports.contains_key(&other);
        if is_new {
            self.record.reports.insert(other, report.clone());
            self.store_record(storage);
        }
        is_new
    }

    /// Replaces an earlier request. One for a `generation` that is in no conflict with that of
    /// `table`, such as that generation itself, only withdraws it.
    pub fn request_discard(&mut self, sent_after: Instant, generation: u64, table: &Table) {
        if sent_after < self.last_request_sent_after {
            return;
        }
        self.last_request_sent_after = sent_after;
        let is_conflicting = self.list_generations(table).contains(&generation);
        self.discard_request =
            is_conflicting.then_some((generation, sent_after + DISCARD_REQUEST_LIFETIME));
    }

    /// Call before each flush of the controller, since a request can have expired when it arrives.
    pub fn expire_discard_request(&mut self, now: Instant) {
        self.discard_request.take_if(|(_, expires_at)| now >= *expires_at);
    }

    /// Returns the generation that a running command asks to discard.
    pub fn get_discarded_generation(&self) -> Option<u64> {
        self.discard_request.map(|(generation, _)| generation)
    }

    /// Tells the controller members of a superseded generation, which they may never meet, and both
    /// histories of a conflict, once that would survive a power loss.
    pub fn send_reports(
        &mut self,
        now: Instant,
        table: &Table,
        links: &mut Links,
        storage: &Storage,
    ) {
        let superseded = self.list_superseded_generations(table);
        let mut versions = self.rejected_versions.iter().rev();
        if let Some((_, &version)) = versions.find(|(generation, _)| {
            superseded.contains(generation) && self.get_discarded_generation() != Some(**generation)
        }) {
            for &controller in &table.controllers {
                let message = PeerMessage::Table(TableMessage::Rejected { version });
                links.sender.send(controller, message);
            }
        }
        if self.iter_generations().next().is_none()
            || now < self.next_report_at
            || !storage.is_table_durable()
        {
            return;
        }
        self.next_report_at = now + CONFLICT_REPORT_INTERVAL;
        // The node that found the conflict may be gone.
        for (other, report) in &self.record.reports {
            if !table.recovery.conflicting_generations.contains(other) {
                for &controller in &table.controllers {
                    let request = Administration::RecordConflict(report.clone());
                    links.sender.send(controller, PeerMessage::Administer(request));
                }
            }
        }
        let linked = links.iter_links().filter(|(_, link)| link.get_hello().is_some());
        let mut peers: BTreeSet<_> = linked.map(|(peer, _)| peer).collect();
        peers.extend(&table.controllers);
        let hello = links.get_node_hello().clone();
        for (&rejected_generation, records) in &self.record.lacking_commits {
            let report = ConflictReport {
                node_id: hello.node_id,
                generation: table.get_generation(),
                rejected_generation,
                machine: hello.machine.clone(),
                records: records.clone(),
            };
            for &peer in &peers {
                let request = Administration::RecordConflict(report.clone());
                links.sender.send(peer, PeerMessage::Administer(request));
            }
        }
    }
}
