//! Asks witnesses for the positions of all of a node's primaries. No guarantee depends on this timing.
//!
//! A round's positions go to each shard's first witness, in one request for each such node. While that
//! witness is late, they also go to the second, and the first answer commits them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::id::{NodeId, Position, ShardId};
use crate::placement::Table;
use crate::time::Instant;

/// After a late answer, this many requests to a witness are hedged from the start.
const HEDGED_REQUEST_COUNT: u32 = 16;
/// A wait is late once it exceeds twice the typical one by this.
const MIN_TIMEOUT: Duration = Duration::from_millis(2);
/// Each sample moves the typical wait by this fraction of their difference.
const SMOOTHING_DIVISOR: u32 = 8;

pub(crate) type FloorList = Vec<(ShardId, Position)>;

#[derive(Default)]
pub(crate) struct WitnessRequests {
    /// Replicated positions that wait for the rest of their round.
    held: BTreeMap<ShardId, Position>,
    held_since: Instant,
    /// When the oldest of their records was sealed.
    held_sealed_at: Instant,
    /// Positions that have been released for sending, until they commit.
    uncommitted: BTreeMap<ShardId, Position>,
    witnesses: BTreeMap<NodeId, Witness>,
    /// How long each shard's last record took to reach both disks.
    replication_times: BTreeMap<ShardId, Duration>,
    typical_replication: TypicalWait,
    /// Of the answers that came first.
    typical_answer: TypicalWait,
}

/// What the current connection to a witness has carried.
#[derive(Default)]
struct Witness {
    requested: BTreeMap<ShardId, Position>,
    /// When each unanswered request was sent. Answers come in order.
    sent_times: VecDeque<Instant>,
    hedged_count: u32,
}

/// A moving average, which a few long waits hardly move.
#[derive(Default)]
struct TypicalWait(Duration);

impl TypicalWait {
    fn get_timeout(&self) -> Duration {
        self.0 * 2 + MIN_TIMEOUT
    }

    fn record(&mut self, wait: Duration) {
        let sample = wait.min(self.get_timeout());
        self.0 = (self.0 * (SMOOTHING_DIVISOR - 1) + sample) / SMOOTHING_DIVISOR;
    }
}

impl WitnessRequests {
    /// `position` has reached both disks, `replication_time` after its seal.
    pub fn add_position(
        &mut self,
        now: Instant,
        shard: ShardId,
        position: Position,
        replication_time: Duration,
    ) {
        if self.held.is_empty() {
            (self.held_since, self.held_sealed_at) = (now, now);
        }
        let sealed_at = Instant(now.0.saturating_sub(replication_time.as_micros() as u64));
        self.held_sealed_at = self.held_sealed_at.min(sealed_at);
        self.held.insert(shard, position);
        self.replication_times.insert(shard, replication_time);
        self.typical_replication.record(replication_time);
    }

    /// Returns whether the node has nothing to send or to wait for.
    pub fn is_idle(&self) -> bool {
        self.held.is_empty() && self.uncommitted.is_empty()
    }

    /// Returns when the record of the oldest held position was sealed.
    pub fn get_held_seal_time(&self) -> Instant {
        self.held_sealed_at
    }

    /// Releases the held positions unless their round has a record that is expected soon. `unreplicated`
    /// has the seal time of each shard's oldest record that lacks a disk, and `round_seals` those of
    /// a round that seals its records one by one. Returns when to call again.
    pub fn release_positions(
        &mut self,
        now: Instant,
        round_seals: Option<RangeInclusive<Instant>>,
        unreplicated: impl Iterator<Item = (ShardId, Instant)>,
    ) -> Instant {
        if self.held.is_empty() {
            return Instant::NEVER;
        }
        let round_end =
            round_seals.filter(|it| it.contains(&self.held_sealed_at)).map(|it| *it.end());
        if let Some(round_end) = round_end.filter(|end| now < *end) {
            return round_end;
        }
        let timeout = self.typical_replication.get_timeout();
        let is_expected = |(shard, sealed_at): &(ShardId, Instant)| {
            (*sealed_at < self.held_since || Some(*sealed_at) <= round_end)
                && self.replication_times.get(shard).is_some_and(|time| *time < timeout)
        };
        let end = unreplicated.filter(is_expected).map(|(_, sealed_at)| sealed_at + timeout).max();
        end.filter(|end| now < *end).unwrap_or_else(|| {
            self.uncommitted.append(&mut self.held);
            Instant::NEVER
        })
    }

    /// Returns the requests to send now, each with its witness.
    pub fn poll_requests(&mut self, now: Instant, table: &Table) -> BTreeMap<NodeId, FloorList> {
        let timeout = self.typical_answer.get_timeout();
        let mut requests = BTreeMap::<_, FloorList>::new();
        for (&shard, &position) in &self.uncommitted {
            for node_id in table.assignments[shard.to_index()].witnesses.iter_current() {
                let witness = self.witnesses.entry(node_id).or_default();
                if witness.requested.insert(shard, position) != Some(position) {
                    requests.entry(node_id).or_default().push((shard, position));
                }
                if witness.sent_times.front().is_some_and(|sent_at| now >= *sent_at + timeout) {
                    witness.hedged_count = HEDGED_REQUEST_COUNT;
                }
                if witness.hedged_count == 0 {
                    break;
                }
            }
        }
        for node_id in requests.keys() {
            let witness = self.witnesses.entry(*node_id).or_default();
            witness.sent_times.push_back(now);
            witness.hedged_count = witness.hedged_count.saturating_sub(1);
        }
        requests
    }

    /// Returns when a witness becomes late. Call after `poll_requests`.
    pub fn get_deadline(&self, now: Instant) -> Instant {
        let timeout = self.typical_answer.get_timeout();
        let sent_times = self.witnesses.values().filter_map(|witness| witness.sent_times.front());
        let deadlines = sent_times.map(|sent_at| *sent_at + timeout).filter(|time| *time > now);
        deadlines.min().filter(|_| !self.uncommitted.is_empty()).unwrap_or(Instant::NEVER)
    }

    /// Call before the commits that the answer causes.
    pub fn handle_answer(&mut self, now: Instant, node_id: NodeId, floors: &FloorList) {
        let Some(witness) = self.witnesses.get_mut(&node_id) else { return };
        let Some(sent_at) = witness.sent_times.pop_front() else { return };
        if now - sent_at >= self.typical_answer.get_timeout() {
            witness.hedged_count = HEDGED_REQUEST_COUNT;
        }
        if floors.iter().any(|(shard, _)| self.uncommitted.contains_key(shard)) {
            self.typical_answer.record(now - sent_at);
        }
    }

    pub fn handle_commit(&mut self, shard: ShardId, position: Position) {
        for positions in [&mut self.held, &mut self.uncommitted] {
            if positions.get(&shard).is_some_and(|requested| *requested <= position) {
                positions.remove(&shard);
            }
        }
    }

    pub fn handle_link_reset(&mut self, node_id: NodeId) {
        self.witnesses.remove(&node_id);
    }

    /// `node_id` is this node. A primary ignores the answer of a node that is not its witness, so a
    /// node that becomes one again is asked again.
    pub fn handle_table(&mut self, node_id: NodeId, table: &Table) {
        let get_own = |shard: &ShardId| {
            table.get_assignment(*shard).filter(|entry| entry.primary == Some(node_id))
        };
        self.held.retain(|shard, _| get_own(shard).is_some());
        self.uncommitted.retain(|shard, _| get_own(shard).is_some());
        self.replication_times.retain(|shard, _| get_own(shard).is_some());
        for (witness_id, witness) in &mut self.witnesses {
            let is_current = |shard: &ShardId| {
                get_own(shard).is_some_and(|entry| entry.witnesses.is_current(*witness_id))
            };
            witness.requested.retain(|shard, _| is_current(shard));
        }
    }
}

#[cfg(test)]
mod tests;
