//! The shards of which a node holds a replica, and the rotation of turns among them.

use std::sync::Arc;

use crate::config::Limits;
use crate::id::ShardId;
use crate::image::{ShardImage, ShardLog};
use crate::replication::Replica;
use crate::shard::ShardHost;
use crate::time::{Instant, Now, WallTime};
use crate::turn::{Admission, Turn};

/// Turns that one shard takes in a row, while its data is in the cache.
const TURNS_PER_VISIT: u32 = 512;

pub(super) struct LocalShard {
    pub id: ShardId,
    pub replica: Replica,
    /// Present while this node is the running primary.
    pub host: Option<Box<ShardHost>>,
    /// Whether commits kept up at the last flush.
    pub is_committing: bool,
    /// Whether the log's open record is awaited, and since when that is so, as of the last flush.
    pub open_since: Option<(bool, Instant)>,
}

pub(super) struct Shards {
    /// Sorted by id.
    shards: Vec<LocalShard>,
    current_index: usize,
    visit_turn_count: u32,
}

impl LocalShard {
    fn new(replica: Replica) -> Self {
        Self { id: replica.copy.shard, replica, host: None, is_committing: false, open_since: None }
    }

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
    fn has_ready_turn(&self, limits: &Limits) -> bool {
        self.is_committing
            && self.host.as_ref().is_some_and(|host| host.has_ready_turn())
            && !self.is_record_full(limits)
    }
}

impl Shards {
    /// `replicas` are sorted by shard.
    pub fn new(replicas: impl Iterator<Item = Replica>) -> Self {
        Self {
            shards: replicas.map(LocalShard::new).collect(),
            current_index: 0,
            visit_turn_count: 0,
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &LocalShard> + Clone {
        self.shards.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut LocalShard> {
        self.shards.iter_mut()
    }

    #[inline]
    pub fn get_mut(&mut self, shard: ShardId) -> Option<&mut LocalShard> {
        let index = match self.shards.get(self.current_index) {
            Some(current) if current.id == shard => self.current_index,
            _ => self.shards.binary_search_by_key(&shard, |local| local.id).ok()?,
        };
        Some(&mut self.shards[index])
    }

    #[inline]
    pub fn get_host(&mut self, shard: ShardId) -> Option<(&mut ShardHost, &mut ShardLog)> {
        self.get_mut(shard)?.get_host()
    }

    pub fn add_if_missing(&mut self, shard: ShardId) {
        if let Err(index) = self.shards.binary_search_by_key(&shard, |local| local.id) {
            self.shards.insert(index, LocalShard::new(Replica::new(shard, ShardImage::default())));
        }
    }

    pub fn retain(&mut self, keep: impl FnMut(&LocalShard) -> bool) {
        self.shards.retain(keep);
    }

    pub fn has_ready_turn(&self, limits: &Limits) -> bool {
        self.shards.iter().any(|local| local.has_ready_turn(limits))
    }

    #[inline]
    pub fn start_turn(
        &mut self,
        now: WallTime,
        limits: &Limits,
        admission: &Arc<Admission>,
        turn: &mut Turn,
    ) -> bool {
        loop {
            let is_ready = |index: &usize| {
                self.shards.get(*index).is_some_and(|local| local.has_ready_turn(limits))
            };
            if self.visit_turn_count == TURNS_PER_VISIT || !is_ready(&self.current_index) {
                let mut rotation =
                    (self.current_index + 1..self.shards.len()).chain(0..=self.current_index);
                let Some(index) = rotation.find(is_ready) else { return false };
                (self.current_index, self.visit_turn_count) = (index, 0);
            }
            self.visit_turn_count += 1;
            let Some((host, log)) = self.shards[self.current_index].get_host() else {
                return false;
            };
            if host.start_turn(now, admission, limits, log, turn) {
                return true;
            }
        }
    }

    #[inline]
    pub fn finish_turn(&mut self, now: Now, limits: &Limits, turn: &mut Turn) {
        match self.get_host(turn.owner.shard) {
            Some((host, log)) if host.primary_epoch == turn.owner.primary_epoch => {
                host.finish_turn(now, limits, log, turn)
            }
            _ => turn.behavior = None,
        }
    }
}
