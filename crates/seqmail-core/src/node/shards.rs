//! The shards of which a node holds a replica, and the rotation of turns among them.
//!
//! A shard can be *lent* to another thread, which runs its turns. Any access recalls it first, apart
//! from the methods that say otherwise, so a loan changes when things happen and never what happens.
//! Likewise, exclusive access marks a shard as changed, unless it is only to the active ones.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use smallvec::SmallVec;

use super::lendable::{Lendable, Loan};
use super::loan::ReadyWork;
use super::shard_activity::{Activity, IdleSummary};
use crate::config::{Limits, NodeConfig};
use crate::id::ShardId;
use crate::image::{ShardImage, ShardLog};
use crate::replication::Replica;
use crate::shard::ShardHost;
use crate::time::{Instant, WallTime};
use crate::turn::{Admission, TurnBatch, TurnOwner};

/// Turns that one shard takes in a row, while its data is in the cache.
const TURNS_PER_VISIT: u32 = 512;

pub(super) struct LocalShard {
    pub id: ShardId,
    pub replica: Replica,
    /// Present while this node is the running primary.
    pub host: Option<Box<ShardHost>>,
    /// Whether commits kept up at the last flush.
    pub is_committing: bool,
    /// Present while the shard is not portable, by this node's checks as its primary.
    pub stepwise_until: Option<Instant>,
    /// Whether the log's open record is awaited, and since when that is so, as of the last flush.
    pub open_since: Option<(bool, Instant)>,
}

#[derive(Default)]
pub(super) struct Shards {
    /// Sorted by id.
    entries: Vec<Entry>,
    /// Both are indexed like `entries`. A lent shard is never idle.
    activities: Vec<Activity>,
    summaries: Vec<IdleSummary>,
    /// For each shard id, its index in `entries`.
    indexes: Vec<Option<u16>>,
    current_index: usize,
    visit_turn_count: u32,
}

struct Entry {
    id: ShardId,
    local: Lendable<LocalShard>,
    /// `LocalShard::get_commit_start` at the start of the last loan.
    lent_commit_start: Option<Instant>,
}

impl LocalShard {
    #[inline]
    pub fn get_host(&mut self) -> Option<(&mut ShardHost, &mut ShardLog)> {
        Some((self.host.as_deref_mut()?, &mut self.replica.copy.log))
    }

    /// Returns when the oldest uncommitted record was sealed, unless commits have stopped.
    #[inline]
    pub fn get_commit_start(&self) -> Option<Instant> {
        self.replica.get_uncommitted_since().filter(|_| self.is_committing)
    }

    /// Whether the open record should be sealed before the shard runs more turns.
    #[inline]
    pub fn is_record_full(&self, limits: &Limits) -> bool {
        self.replica.copy.log.get_open_bytes() >= 2 * limits.part_bytes
    }

    #[inline]
    pub fn has_ready_turn(&self, limits: &Limits) -> bool {
        self.is_committing
            && self.host.as_ref().is_some_and(|host| host.has_ready_turn())
            && !self.is_record_full(limits)
    }

    #[inline]
    pub fn start_turns(
        &mut self,
        now: WallTime,
        limits: &Limits,
        admission: &Arc<Admission>,
        may_batch: bool,
        batch: &mut TurnBatch,
    ) -> bool {
        self.get_host().is_some_and(|(host, log)| {
            host.start_turns(now, admission, limits, may_batch, log, batch)
        })
    }

    /// Returns the host that `owner` names, if it still runs.
    #[inline]
    pub fn get_owner(&mut self, owner: TurnOwner) -> Option<(&mut ShardHost, &mut ShardLog)> {
        self.get_host().filter(|(host, _)| host.primary_epoch == owner.primary_epoch)
    }
}

impl Entry {
    fn new(replica: Replica) -> Self {
        let id = replica.copy.shard;
        let local = LocalShard {
            id,
            replica,
            host: None,
            is_committing: false,
            stepwise_until: None,
            open_since: None,
        };
        Self { id, local: Lendable::new(local), lent_commit_start: None }
    }

    #[inline]
    fn is_lent(&self) -> bool {
        self.local.is_lent()
    }

    #[inline]
    fn recall(&self) -> &LocalShard {
        self.local.recall()
    }

    #[inline]
    fn recall_mut(&mut self) -> &mut LocalShard {
        self.local.recall_mut()
    }

    #[inline]
    fn update_host(&mut self, update: impl FnOnce(&mut ShardHost, &mut ShardLog) + Send + 'static) {
        self.local.update(|local| {
            if let Some((host, log)) = local.get_host() {
                update(host, log);
            }
        });
    }

    #[inline]
    fn has_ready_turn(&self, limits: &Limits) -> bool {
        self.local.peek().is_some_and(|local| local.has_ready_turn(limits))
    }
}

impl Shards {
    /// `replicas` are sorted by shard.
    pub fn new(replicas: impl Iterator<Item = Replica>) -> Self {
        let mut shards = Self { entries: replicas.map(Entry::new).collect(), ..Self::default() };
        shards.rebuild_indexes();
        shards
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = ShardId> {
        self.entries.iter().map(|entry| entry.id)
    }

    /// Like `LocalShard::get_commit_start` for each shard that has one.
    pub fn iter_commit_starts(&self) -> impl Iterator<Item = (ShardId, Instant)> + Clone {
        self.entries.iter().enumerate().filter_map(|(index, entry)| {
            let start = match self.find_summary(index) {
                Some(summary) => summary.uncommitted_since.filter(|_| summary.is_committing),
                None => {
                    entry.local.peek().map_or(entry.lent_commit_start, LocalShard::get_commit_start)
                }
            };
            Some((entry.id, start?))
        })
    }

    /// Skips the lent shards.
    pub fn list_active_ids(&self) -> SmallVec<[ShardId; 32]> {
        self.iter_active_entries().filter(|entry| !entry.is_lent()).map(|entry| entry.id).collect()
    }

    pub fn iter(&self) -> impl Iterator<Item = &LocalShard> + Clone {
        self.entries.iter().map(Entry::recall)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut LocalShard> {
        self.activities.fill(Activity::Changed);
        self.entries.iter_mut().map(Entry::recall_mut)
    }

    /// Like `iter_mut`, but it leaves the idle replicas without a host alone.
    pub fn iter_hosts_mut(&mut self) -> impl Iterator<Item = (&mut ShardHost, &mut ShardLog)> {
        self.activate(|summary| summary.is_primary);
        let entries = self.entries.iter_mut().zip(&mut self.activities);
        entries.filter(|(_, activity)| **activity != Activity::Idle).filter_map(
            |(entry, activity)| {
                *activity = Activity::Changed;
                entry.recall_mut().get_host()
            },
        )
    }

    /// Skips the lent shards.
    pub fn iter_present_hosts(&self) -> impl Iterator<Item = &ShardHost> {
        let may_be_primary =
            |index: &usize| self.find_summary(*index).is_none_or(|it| it.is_primary);
        let indexes = (0..self.entries.len()).filter(may_be_primary);
        indexes.filter_map(|index| self.entries[index].local.peek()?.host.as_deref())
    }

    /// Skips the lent shards.
    pub fn iter_present(&self) -> impl Iterator<Item = &LocalShard> + Clone {
        self.entries.iter().filter_map(|entry| entry.local.peek())
    }

    /// Skips the lent shards.
    pub fn iter_active(&self) -> impl Iterator<Item = &LocalShard> + Clone {
        self.iter_active_entries().filter_map(|entry| entry.local.peek())
    }

    /// Skips the lent shards. The caller may change nothing that a flush acts on, but may queue turns.
    pub fn iter_active_hosts_mut(
        &mut self,
    ) -> impl Iterator<Item = (&mut ShardHost, &mut ShardLog)> {
        let entries = self.entries.iter_mut().zip(&self.activities);
        entries
            .filter(|(entry, activity)| **activity != Activity::Idle && !entry.is_lent())
            .filter_map(|(entry, _)| entry.recall_mut().get_host())
    }

    pub fn iter_idle(&self) -> impl Iterator<Item = &IdleSummary> + Clone {
        (0..self.entries.len()).filter_map(|index| self.find_summary(index))
    }

    /// Marks the idle shards that `is_match` as changed.
    pub fn activate(&mut self, is_match: impl Fn(&IdleSummary) -> bool) {
        for (activity, summary) in self.activities.iter_mut().zip(&self.summaries) {
            if *activity == Activity::Idle && is_match(summary) {
                *activity = Activity::Changed;
            }
        }
    }

    pub fn mark_flushed(&mut self, shard: ShardId) {
        if let Some(index) = self.find_index(shard) {
            self.activities[index] = Activity::Flushed;
        }
    }

    /// Call at the end of a flush.
    pub fn find_idle_shards(&mut self, limits: &Limits) {
        for (index, activity) in self.activities.iter_mut().enumerate() {
            if *activity == Activity::Flushed {
                *activity = Activity::Changed;
                let local = self.entries[index].local.peek();
                if let Some(summary) = local.and_then(|local| IdleSummary::new(local, limits)) {
                    (*activity, self.summaries[index]) = (Activity::Idle, summary);
                }
            }
        }
    }

    #[inline]
    pub fn get_mut(&mut self, shard: ShardId) -> Option<&mut LocalShard> {
        self.find_index(shard).map(|index| self.change_entry(index).recall_mut())
    }

    #[inline]
    pub fn get_host(&mut self, shard: ShardId) -> Option<(&mut ShardHost, &mut ShardLog)> {
        self.get_mut(shard)?.get_host()
    }

    /// Applies `update` if the shard has a host: now, or at the end of its loan.
    #[inline]
    pub fn update_host(
        &mut self,
        shard: ShardId,
        update: impl FnOnce(&mut ShardHost, &mut ShardLog) + Send + 'static,
    ) {
        if let Some(index) = self.find_index(shard) {
            self.change_entry(index).update_host(update);
        }
    }

    /// Like `update_host`, for every active shard.
    pub fn update_active_hosts(&mut self, update: impl Fn(&mut ShardHost) + Copy + Send + 'static) {
        for index in 0..self.entries.len() {
            if self.activities[index] != Activity::Idle {
                self.change_entry(index).update_host(move |host, _| update(host));
            }
        }
    }

    pub fn add_if_missing(&mut self, shard: ShardId, config: &Arc<NodeConfig>) {
        if let Err(index) = self.entries.binary_search_by_key(&shard, |entry| entry.id) {
            let replica = Replica::new(shard, ShardImage::default(), config.clone());
            self.entries.insert(index, Entry::new(replica));
            self.rebuild_indexes();
        }
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&LocalShard) -> bool) {
        self.entries.retain(|entry| keep(entry.recall()));
        self.rebuild_indexes();
    }

    pub fn is_lent(&self, shard: ShardId) -> bool {
        self.find_index(shard).is_some_and(|index| self.entries[index].is_lent())
    }

    pub fn has_loan(&self) -> bool {
        self.iter_active_entries().any(Entry::is_lent)
    }

    /// Skips the lent shards.
    pub fn has_ready_turn(&self, limits: &Limits) -> bool {
        self.iter_active_entries().any(|entry| entry.has_ready_turn(limits))
    }

    /// Skips the lent shards.
    pub fn count_ready_work(&self, limits: &Limits) -> ReadyWork {
        let mut work = ReadyWork::default();
        for local in self.iter_active().filter(|local| local.has_ready_turn(limits)) {
            work.shard_count += 1;
            work.turn_count += local.host.as_deref().map_or(0, ShardHost::count_ready_turns);
        }
        work
    }

    /// Lends the next shard that has a ready turn.
    pub fn lend_shard(&mut self, limits: &Limits) -> Option<(ShardId, Loan<LocalShard>)> {
        let index = self.find_next_index(|entry| entry.has_ready_turn(limits))?;
        self.current_index = index;
        let entry = self.change_entry(index);
        entry.lent_commit_start = entry.recall_mut().get_commit_start();
        Some((entry.id, entry.local.lend()))
    }

    /// Returns false if the shard stays lent, because its borrower is accessing it.
    pub fn try_recall(&mut self, shard: ShardId) -> bool {
        self.find_index(shard).is_none_or(|index| self.change_entry(index).local.try_recall())
    }

    /// Does nothing if that loan has ended.
    pub fn end_loan(&mut self, shard: ShardId, loan: &Loan<LocalShard>) {
        if let Some(index) = self.find_index(shard) {
            self.change_entry(index).local.end_loan(loan);
        }
    }

    /// Skips the lent shards.
    #[inline]
    pub fn start_turns(
        &mut self,
        now: WallTime,
        limits: &Limits,
        admission: &Arc<Admission>,
        may_batch: bool,
        batch: &mut TurnBatch,
    ) -> bool {
        loop {
            let is_ready = |entry: &Entry| entry.has_ready_turn(limits);
            if self.visit_turn_count >= TURNS_PER_VISIT
                || !self.entries.get(self.current_index).is_some_and(is_ready)
            {
                let Some(index) = self.find_next_index(is_ready) else { return false };
                (self.current_index, self.visit_turn_count) = (index, 0);
            }
            let local = self.entries[self.current_index].recall_mut();
            if local.start_turns(now, limits, admission, may_batch, batch) {
                self.visit_turn_count += batch.get_length() as u32;
                return true;
            }
        }
    }

    /// Returns the host that `owner` names, if it still runs.
    #[inline]
    pub fn get_owner(&mut self, owner: TurnOwner) -> Option<(&mut ShardHost, &mut ShardLog)> {
        self.get_mut(owner.shard)?.get_owner(owner)
    }

    #[inline]
    fn find_index(&self, shard: ShardId) -> Option<usize> {
        self.indexes.get(shard.to_index())?.map(usize::from)
    }

    #[inline]
    fn change_entry(&mut self, index: usize) -> &mut Entry {
        self.activities[index] = Activity::Changed;
        &mut self.entries[index]
    }

    #[inline]
    fn find_summary(&self, index: usize) -> Option<&IdleSummary> {
        (self.activities[index] == Activity::Idle).then(|| &self.summaries[index])
    }

    #[inline]
    fn iter_active_entries(&self) -> impl Iterator<Item = &Entry> + Clone {
        let entries = self.entries.iter().zip(&self.activities);
        entries.filter(|(_, activity)| **activity != Activity::Idle).map(|(entry, _)| entry)
    }

    fn rebuild_indexes(&mut self) {
        self.activities = vec![Activity::Changed; self.entries.len()];
        self.summaries.resize_with(self.entries.len(), IdleSummary::default);
        self.indexes.clear();
        for (index, entry) in (0..=u16::MAX).zip(&self.entries) {
            self.indexes.resize(entry.id.to_index(), None);
            self.indexes.push(Some(index));
        }
    }

    /// The current shard comes last.
    fn find_next_index(&self, is_match: impl Fn(&Entry) -> bool) -> Option<usize> {
        let mut rotation =
            (self.current_index + 1..self.entries.len()).chain(0..=self.current_index);
        rotation.find(|&index| {
            self.activities.get(index).is_some_and(|activity| *activity != Activity::Idle)
                && is_match(&self.entries[index])
        })
    }
}

impl Index<ShardId> for Shards {
    type Output = LocalShard;

    fn index(&self, shard: ShardId) -> &LocalShard {
        self.entries[self.find_index(shard).expect("the node has a replica of the shard")].recall()
    }
}

impl IndexMut<ShardId> for Shards {
    #[inline]
    fn index_mut(&mut self, shard: ShardId) -> &mut LocalShard {
        self.get_mut(shard).expect("the node has a replica of the shard")
    }
}
