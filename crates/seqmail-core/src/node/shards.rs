//! The shards of which a node holds a replica, and the rotation of turns among them.
//!
//! A shard can be *lent* to another thread, which runs its turns. Any access recalls it first, apart
//! from the methods that say otherwise, so a loan changes when things happen and never what happens.

use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

use super::lendable::{Lendable, Loan};
use crate::config::{Limits, NodeConfig};
use crate::id::ShardId;
use crate::image::{ShardImage, ShardLog};
use crate::replication::Replica;
use crate::shard::ShardHost;
use crate::time::{Instant, WallTime};
use crate::turn::{Admission, TurnBatch, TurnOwner};

/// Turns that one shard takes in a row, while its data is in the cache.
const TURNS_PER_VISIT: u32 = 512;
/// A shard is lent again only after a flush, unless it has had one this recently.
const MAX_UNFLUSHED_TIME: Duration = Duration::from_millis(2);

pub(super) struct LocalShard {
    pub id: ShardId,
    pub replica: Replica,
    /// Present while this node is the running primary.
    pub host: Option<Box<ShardHost>>,
    /// Whether commits kept up at the last flush.
    pub is_committing: bool,
    /// Whether the log's open record is awaited, and since when that is so, as of the last flush.
    pub open_since: Option<(bool, Instant)>,
    pub flushed_at: Instant,
}

#[derive(Default)]
pub(super) struct Shards {
    /// Sorted by id.
    entries: Vec<Entry>,
    /// For each shard id, its index in `entries`.
    indexes: Vec<Option<u16>>,
    current_index: usize,
    visit_turn_count: u32,
}

struct Entry {
    id: ShardId,
    local: Lendable<LocalShard>,
}

impl LocalShard {
    #[inline]
    pub fn get_host(&mut self) -> Option<(&mut ShardHost, &mut ShardLog)> {
        Some((self.host.as_deref_mut()?, &mut self.replica.copy.log))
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
        let (id, flushed_at) = (replica.copy.shard, Instant::default());
        let local = LocalShard {
            id,
            replica,
            host: None,
            is_committing: false,
            open_since: None,
            flushed_at,
        };
        Self { id, local: Lendable::new(local) }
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

    /// Skips the lent shards.
    pub fn list_present_ids(&self) -> Vec<ShardId> {
        let mut ids = Vec::with_capacity(self.entries.len());
        ids.extend(self.entries.iter().filter(|entry| !entry.is_lent()).map(|entry| entry.id));
        ids
    }

    pub fn iter(&self) -> impl Iterator<Item = &LocalShard> + Clone {
        self.entries.iter().map(Entry::recall)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut LocalShard> {
        self.entries.iter_mut().map(Entry::recall_mut)
    }

    /// Skips the lent shards.
    pub fn iter_present(&self) -> impl Iterator<Item = &LocalShard> + Clone {
        self.entries.iter().filter_map(|entry| entry.local.peek())
    }

    /// Skips the lent shards.
    pub fn iter_present_mut(&mut self) -> impl Iterator<Item = &mut LocalShard> {
        self.entries.iter_mut().filter(|entry| !entry.is_lent()).map(Entry::recall_mut)
    }

    #[inline]
    pub fn get_mut(&mut self, shard: ShardId) -> Option<&mut LocalShard> {
        self.find_index(shard).map(|index| self.entries[index].recall_mut())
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
            self.entries[index].update_host(update);
        }
    }

    /// Like `update_host`, for every shard.
    pub fn update_hosts(&mut self, update: impl Fn(&mut ShardHost) + Copy + Send + 'static) {
        self.entries.iter_mut().for_each(|entry| entry.update_host(move |host, _| update(host)));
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
        self.entries.iter().any(Entry::is_lent)
    }

    /// Skips the lent shards.
    pub fn has_ready_turn(&self, limits: &Limits) -> bool {
        self.entries.iter().any(|entry| entry.has_ready_turn(limits))
    }

    /// Skips the lent shards.
    pub fn count_ready_shards(&self, limits: &Limits) -> usize {
        self.entries.iter().filter(|entry| entry.has_ready_turn(limits)).count()
    }

    /// Lends the next shard that has a ready turn.
    pub fn lend_shard(
        &mut self,
        now: Instant,
        limits: &Limits,
    ) -> Option<(ShardId, Loan<LocalShard>)> {
        let index = self.find_next_index(|entry| {
            entry.has_ready_turn(limits) && now - entry.recall().flushed_at <= MAX_UNFLUSHED_TIME
        })?;
        self.current_index = index;
        let entry = &mut self.entries[index];
        Some((entry.id, entry.local.lend()))
    }

    /// Does nothing if that loan has ended.
    pub fn end_loan(&mut self, shard: ShardId, loan: &Loan<LocalShard>) {
        if let Some(index) = self.find_index(shard) {
            self.entries[index].local.end_loan(loan);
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

    fn rebuild_indexes(&mut self) {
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
        rotation.find(|index| self.entries.get(*index).is_some_and(&is_match))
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
