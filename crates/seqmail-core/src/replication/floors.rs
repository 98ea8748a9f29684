//! The commit positions that a node knows of, and which of them each peer has yet to be told.
//!
//! A shard's *floor* is the highest position that it is known to have committed. It travels ahead of whatever
//! depends on it, in frames and in the journal. So any node that has an effect of a commit can show that a
//! replica without it is old, even if that commit had no witness, or its witnesses are declared lost.

use std::mem;

use rustc_hash::FxHashMap;

use crate::format::DecodeError;
use crate::format::floors::{read_floors, write_floor};
use crate::id::{NodeId, Position, ShardId};
use crate::placement::Table;

/// Which floors a peer needs before a message. Each scope includes the previous one.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(crate) enum Scope {
    /// This node's commits, on which its messages and acknowledgements depend.
    #[default]
    Own,
    /// Those that it got from their primaries too, on which its new records depend.
    FirstHand,
    /// Every floor, since a copy that it has inherited may depend on any.
    All,
}

#[derive(Default)]
pub(crate) struct Floors {
    /// Indexed by shard.
    positions: Vec<Position>,
    /// What peers are told. A position that this node witnesses is no commit until it is on disk here.
    shared_positions: Vec<Position>,
    /// This node's last commit of each shard. A floor of a later epoch does not cover it after a fork.
    commits: Vec<Position>,
    /// Floors of earlier epochs, until the table shows that no fork excludes them.
    superseded: Vec<(ShardId, Position)>,
    /// How many of `superseded` are in the journal.
    stored_superseded_count: usize,
    /// What each [`Scope`] adds to the previous one.
    changes: [ChangeLog; 3],
    /// The changes of `positions`.
    journal_changes: ChangeLog,
    /// The position in that log up to which they are in the journal.
    stored_cursor: u64,
    peers: FxHashMap<NodeId, Peer>,
}

/// What the current connection to a peer has carried.
#[derive(Default)]
struct Peer {
    cursors: [u64; 3],
    next_scope: Scope,
}

/// Lists the shards that have changed since any earlier moment, in time proportional to their count.
#[derive(Default)]
struct ChangeLog {
    /// The number of each shard's last change. Zero if it has none.
    last_numbers: Vec<u64>,
    /// Ascending. An entry that is not its shard's last is obsolete.
    entries: Vec<(u64, ShardId)>,
    compacted_length: usize,
    change_count: u64,
}

impl Floors {
    pub fn get_floor(&self, shard: ShardId) -> Position {
        self.positions.get(shard.to_index()).copied().unwrap_or_default()
    }

    /// Iterates over all floors. A shard's earlier epochs come first.
    pub fn iter_floors(&self) -> impl Iterator<Item = (ShardId, Position)> {
        let current = (0..=u16::MAX).map(ShardId).zip(self.positions.iter().copied());
        let current = current.filter(|(_, position)| *position != Position::default());
        self.superseded.iter().copied().chain(current)
    }

    /// Call when this node, as the primary, has committed `position`.
    pub fn record_commit(&mut self, shard: ShardId, position: Position) {
        let commit = get_or_extend(&mut self.commits, shard);
        if position > *commit {
            *commit = position;
            self.record_first_hand(shard, position);
            self.changes[Scope::Own as usize].push(shard);
        }
    }

    #[inline]
    pub fn raise_floor(&mut self, shard: ShardId, position: Position) {
        self.raise_unshared_floor(shard, position);
        self.share_floor(shard, position);
    }

    /// Tells peers of a position from `raise_unshared_floor`, unless a fork has dropped it since.
    #[inline]
    pub fn share_floor(&mut self, shard: ShardId, position: Position) {
        let floor = self.get_floor(shard);
        let shared = get_or_extend(&mut self.shared_positions, shard);
        if *shared < position && position <= floor {
            *shared = position;
            self.changes[Scope::All as usize].push(shard);
        }
    }

    /// Raises the floor for this node and its journal only.
    #[inline]
    pub fn raise_unshared_floor(&mut self, shard: ShardId, position: Position) {
        let previous = self.get_floor(shard);
        if position <= previous {
            return;
        }
        if previous.epoch != position.epoch && previous != Position::default() {
            self.superseded.push((shard, previous));
        }
        *get_or_extend(&mut self.positions, shard) = position;
        self.journal_changes.push(shard);
    }

    /// A record here may depend on this commit, so it is kept even if a later epoch's came first.
    pub fn record_first_hand(&mut self, shard: ShardId, position: Position) {
        self.raise_floor(shard, position);
        let is_covering = |&(other, floor): &(ShardId, Position)| {
            other == shard && floor.epoch == position.epoch && floor >= position
        };
        if position.epoch < self.get_floor(shard).epoch && !self.superseded.iter().any(is_covering)
        {
            self.superseded.push((shard, position));
            self.journal_changes.push(shard);
        }
    }

    /// Takes the floors of a frame, or of a journal entry.
    pub fn merge_encoded(&mut self, bytes: &[u8]) -> Result<(), DecodeError> {
        read_floors(bytes, |shard, position, is_own| {
            if is_own {
                self.record_first_hand(shard, position);
                // Even if it is no news: it may have come second-hand, which is not passed on.
                self.changes[Scope::FirstHand as usize].push(shard);
            } else {
                self.raise_floor(shard, position);
            }
        })
    }

    /// Makes the next frame to `peer` carry the floors of `scope`.
    pub fn request_scope(&mut self, peer: NodeId, scope: Scope) {
        let next_scope = &mut self.peers.entry(peer).or_default().next_scope;
        if scope > *next_scope {
            *next_scope = scope;
        }
    }

    /// Returns the floors for the frame to `peer` that is about to leave.
    pub fn encode_for_peer(&mut self, peer: NodeId) -> Vec<u8> {
        let Peer { cursors, next_scope } = self.peers.entry(peer).or_default();
        let scope_count = mem::take(next_scope) as usize + 1;
        let mut buffer = Vec::new();
        for (index, (log, cursor)) in self.changes.iter().zip(cursors).enumerate().take(scope_count)
        {
            let is_own = index == Scope::Own as usize;
            let positions = if is_own { &self.commits } else { &self.shared_positions };
            for shard in log.iter_from(mem::replace(cursor, log.change_count)) {
                let position = positions.get(shard.to_index()).copied().unwrap_or_default();
                write_floor(&mut buffer, shard, position, is_own);
            }
        }
        buffer
    }

    pub fn handle_link_reset(&mut self, peer: NodeId) {
        self.peers.remove(&peer);
    }

    pub fn has_unstored_change(&self) -> bool {
        self.stored_cursor != self.journal_changes.change_count
    }

    /// Returns the body of a journal entry: the changes since the last one, or every floor.
    pub fn encode_for_journal(&mut self, is_checkpoint: bool) -> Vec<u8> {
        if is_checkpoint {
            (self.stored_cursor, self.stored_superseded_count) = (0, 0);
        }
        let log = &self.journal_changes;
        let cursor = mem::replace(&mut self.stored_cursor, log.change_count);
        let start = mem::replace(&mut self.stored_superseded_count, self.superseded.len());
        let mut buffer = Vec::new();
        // Recovery keeps a floor that follows one of a later epoch only if it is first-hand.
        for &(shard, position) in &self.superseded[start..] {
            write_floor(&mut buffer, shard, position, true);
        }
        for shard in log.iter_from(cursor) {
            write_floor(&mut buffer, shard, self.get_floor(shard), false);
        }
        buffer
    }

    /// Call with each table that lists this node as admitted. Returns whether it dropped a floor
    /// beyond a fork, which can arrive between the node's check and its admission.
    pub fn handle_table(&mut self, table: &Table) -> bool {
        let is_excluded = |(shard, floor): (ShardId, Position)| {
            table.get_assignment(shard).and_then(|entry| entry.find_excluding_fork(floor)).is_some()
        };
        let has_excluded_floor = self.iter_floors().any(is_excluded);
        let floors = [&mut self.positions, &mut self.shared_positions].into_iter();
        for (floor, assignment) in floors.flat_map(|it| it.iter_mut().zip(&table.assignments)) {
            if assignment.find_excluding_fork(*floor).is_some() {
                *floor = Position::default();
            }
        }
        let previous_count = self.superseded.len();
        self.superseded.retain(|&(shard, floor)| {
            let assignment = table.get_assignment(shard);
            assignment.is_some_and(|entry| entry.complete_epoch <= floor.epoch)
                && !is_excluded((shard, floor))
        });
        if self.superseded.len() != previous_count {
            self.stored_superseded_count = 0;
        }
        has_excluded_floor
    }
}

impl ChangeLog {
    #[inline]
    fn push(&mut self, shard: ShardId) {
        self.change_count += 1;
        *get_or_extend(&mut self.last_numbers, shard) = self.change_count;
        self.entries.push((self.change_count, shard));
        if self.entries.len() > 4 * self.compacted_length + 64 {
            let last_numbers = &self.last_numbers;
            self.entries.retain(|(number, shard)| last_numbers[shard.to_index()] == *number);
            self.compacted_length = self.entries.len();
        }
    }

    /// Iterates once over each shard that has changed since `change_count` was `cursor`.
    fn iter_from(&self, cursor: u64) -> impl Iterator<Item = ShardId> {
        let start = self.entries.partition_point(|(number, _)| *number <= cursor);
        let entries = self.entries[start..].iter();
        entries
            .filter(|(number, shard)| self.last_numbers[shard.to_index()] == *number)
            .map(|(_, shard)| *shard)
    }
}

#[inline]
fn get_or_extend<T: Clone + Default>(values: &mut Vec<T>, shard: ShardId) -> &mut T {
    if values.len() <= shard.to_index() {
        values.resize(shard.to_index() + 1, T::default());
    }
    &mut values[shard.to_index()]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::id::Epoch;

    const PEER: NodeId = NodeId(1);

    fn to_position(epoch: u64, index: u64) -> Position {
        Position { epoch: Epoch(epoch), index }
    }

    /// Returns what the next frame from `sender` tells a node that knew nothing.
    fn receive_frame(sender: &mut Floors, scope: Scope) -> Floors {
        let mut receiver = Floors::default();
        sender.request_scope(PEER, scope);
        receiver.merge_encoded(&sender.encode_for_peer(PEER)).unwrap();
        receiver
    }

    fn list_shards(floors: &Floors) -> Vec<u16> {
        floors.iter_floors().map(|(shard, _)| shard.0).collect()
    }

    #[test]
    fn each_scope_carries_its_changes_once_for_each_connection() {
        let mut origin = Floors::default();
        origin.record_commit(ShardId(1), to_position(1, 5));
        let mut floors = receive_frame(&mut origin, Scope::Own);
        floors.record_commit(ShardId(0), to_position(1, 7));
        floors.raise_floor(ShardId(2), to_position(1, 9));
        assert_eq!(list_shards(&receive_frame(&mut floors, Scope::Own)), [0]);
        assert_eq!(list_shards(&receive_frame(&mut floors, Scope::FirstHand)), [1]);
        assert!(list_shards(&receive_frame(&mut floors, Scope::All)).contains(&2));
        assert_eq!(list_shards(&receive_frame(&mut floors, Scope::All)), []);
        floors.handle_link_reset(PEER);
        assert_eq!(list_shards(&receive_frame(&mut floors, Scope::FirstHand)), [0, 1]);
    }

    #[test]
    fn floor_that_first_came_second_hand_is_passed_on_once_its_primary_sends_it() {
        let (mut origin, mut floors) = (Floors::default(), Floors::default());
        floors.raise_floor(ShardId(3), to_position(1, 5));
        origin.record_commit(ShardId(3), to_position(1, 5));
        floors.merge_encoded(&origin.encode_for_peer(PEER)).unwrap();
        assert_eq!(list_shards(&receive_frame(&mut floors, Scope::FirstHand)), [3]);
    }

    #[test]
    fn witnessed_position_reaches_the_journal_before_any_peer() {
        let (shard, commit, request) = (ShardId(0), to_position(1, 5), to_position(1, 6));
        let [mut witness, mut recovered] = <[Floors; 2]>::default();
        witness.raise_unshared_floor(shard, request);
        witness.raise_floor(shard, commit);
        assert_eq!(receive_frame(&mut witness, Scope::All).get_floor(shard), commit);
        recovered.merge_encoded(&witness.encode_for_journal(false)).unwrap();
        assert_eq!(recovered.get_floor(shard), request);
        witness.share_floor(shard, request);
        assert_eq!(receive_frame(&mut witness, Scope::All).get_floor(shard), request);
        assert!(!witness.has_unstored_change());
    }

    /// Neither node has the table that evicted it, but both have heard from the continued shard.
    #[test]
    fn floor_of_a_later_epoch_does_not_hide_the_commit_that_a_message_depends_on() {
        let (shard, commit, later) = (ShardId(0), to_position(1, 5), to_position(2, 3));
        for is_commit_first in [true, false] {
            let [mut sender, mut recipient, mut recovered] = <[Floors; 3]>::default();
            if is_commit_first {
                sender.record_commit(shard, commit);
            }
            sender.raise_floor(shard, later);
            sender.record_commit(shard, commit);
            recipient.raise_floor(shard, later);
            recovered.merge_encoded(&recipient.encode_for_journal(true)).unwrap();
            recipient.merge_encoded(&sender.encode_for_peer(PEER)).unwrap();
            assert!(recipient.has_unstored_change());
            recovered.merge_encoded(&recipient.encode_for_journal(false)).unwrap();
            for floors in [sender, recipient, recovered] {
                assert_eq!(Vec::from_iter(floors.iter_floors()), [(shard, commit), (shard, later)]);
            }
        }
    }

    #[test]
    fn journal_entries_restore_the_last_floor_of_every_epoch() {
        let (mut floors, mut recovered) = (Floors::default(), Floors::default());
        for index in 1..=1000 {
            floors.raise_floor(ShardId(index as u16 % 3), to_position(1 + index / 400, index));
            if index % 250 == 0 {
                recovered.merge_encoded(&floors.encode_for_journal(false)).unwrap();
            }
        }
        assert!(!floors.has_unstored_change());
        let mut from_checkpoint = Floors::default();
        from_checkpoint.merge_encoded(&floors.encode_for_journal(true)).unwrap();
        let sort_floors =
            |floors: &Floors| floors.iter_floors().collect::<std::collections::BTreeSet<_>>();
        assert_eq!(sort_floors(&floors).len(), 9);
        assert_eq!(sort_floors(&recovered), sort_floors(&floors));
        assert_eq!(sort_floors(&from_checkpoint), sort_floors(&floors));
    }
}
