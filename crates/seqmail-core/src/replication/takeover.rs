//! No silent regression: a new primary first compares positions with the other replicas.
//!
//! It continues from the highest position of a complete replica, unless that is below a floor. A
//! disk that has restarted may be old, so it continues without a complete replica only beside
//! one that has kept running, or once the controller has confirmed its position. No timeout takes part in any of this.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::LocalCopy;
use super::feed::Feed;
use crate::format::DecodeError;
use crate::format::peer::{ReplicationMessage, ShardReport};
use crate::id::{NodeId, Position};
use crate::placement::{Assignment, Table};
use crate::time::Instant;

pub(super) struct Takeover {
    peers: Vec<Feed>,
    state: State,
    /// The copy is behind no peer and no floor, and may still be old.
    needs_confirmation: bool,
}

enum State {
    Probing,
    Fetching(NodeId),
    /// Waits for another replica to return. `floor` is the highest position known to exist.
    Stale {
        floor: Position,
    },
}

/// Returns the nodes that a new primary must hear: the other replicas that are up. One that is not
/// makes a new table, and a new list.
///
/// `has_every_commit` says that the primary has run without a restart since it was recorded as
/// complete. In the next epoch it then waits for no node that has left, which may be too slow to
/// answer. It hears only the complete replicas that are its backups, which thus need no full copy.
/// An incoming primary hears those too, or else the one complete replica that is likely to be fastest.
///
/// Otherwise both copies may be old, which only the witnesses' floors would show. Without the other
/// copy, the controller asks them.
pub fn list_takeover_peers(
    assignment: &Assignment,
    table: &Table,
    has_every_commit: bool,
) -> BTreeSet<NodeId> {
    let is_peer = |node_id: &NodeId| Some(*node_id) != assignment.primary && table.is_up(*node_id);
    if (has_every_commit || assignment.has_incoming_primary()) && assignment.is_next_epoch() {
        let backups = assignment.iter_backups();
        let mut peers: BTreeSet<_> =
            backups.filter(|id| assignment.complete.contains(id) && is_peer(id)).collect();
        if peers.is_empty() && !has_every_commit {
            let is_leaving =
                |id: &NodeId| !table.is_eligible(*id) || table.members[id].relief.is_some();
            // Among equals, a backup has less to do than the primary, and no uncommitted turns.
            peers.extend(assignment.complete.into_iter().rev().min_by_key(is_leaving));
        }
        return peers;
    }
    let needs_witnesses = !has_every_commit && assignment.complete.is_all_up(|id| table.is_up(id));
    let witnesses = assignment.witnesses.iter_all().filter(|_| needs_witnesses);
    assignment.iter_replicas().chain(witnesses).filter(is_peer).collect()
}

impl Takeover {
    pub fn new(peers: &BTreeSet<NodeId>) -> Self {
        let peers = peers.iter().copied().map(Feed::new).collect();
        Self { peers, state: State::Probing, needs_confirmation: false }
    }

    pub fn has_peers(&self, peers: &BTreeSet<NodeId>) -> bool {
        self.peers.iter().map(|feed| &feed.peer).eq(peers)
    }

    pub fn handle_message(
        &mut self,
        peer: NodeId,
        message: ReplicationMessage,
        body: Bytes,
        copy: &mut LocalCopy,
    ) -> Result<(), DecodeError> {
        match (message, &self.state) {
            (ReplicationMessage::Update(header, id), State::Fetching(source))
                if *source == peer =>
            {
                if copy.log.image.is_base(header.base) {
                    copy.apply_fragment(&header, id, body)?;
                }
                if header.is_last {
                    self.state = State::Probing;
                }
            }
            (message, _) => {
                let feeds = self.peers.iter_mut().filter(|feed| feed.peer == peer);
                feeds.for_each(|feed| feed.handle_message(&message));
            }
        }
        Ok(())
    }

    pub fn handle_link_reset(&mut self, peer: NodeId) {
        if let Some(feed) = self.peers.iter_mut().find(|feed| feed.peer == peer) {
            feed.reset();
            self.state = State::Probing;
        }
    }

    /// Returns true once this node's copy contains everything that the shard has committed.
    pub fn advance(&mut self, now: Instant, known_floor: Position, copy: &mut LocalCopy) -> bool {
        // Without its backups nothing can commit, and a replica that returns may yet be ahead.
        if !matches!(self.state, State::Probing)
            || copy.get_assignment().get_current_replicas().is_none()
        {
            return false;
        }
        self.peers.iter_mut().for_each(|feed| feed.probe_if_unknown(now, copy));
        let assignment = copy.get_assignment();
        let own_position = copy.log.image.position;
        // Only a complete replica's position shows what its copy holds.
        let is_incoming = assignment.has_incoming_primary();
        let mut position = if is_incoming { Position::default() } else { own_position };
        let mut source = None;
        for feed in &self.peers {
            // Any replica's reply comes after its floors.
            let Some(peer_position) = feed.queued else { return false };
            if assignment.complete.contains(&feed.peer)
                && peer_position > position
                && (is_incoming || !planted_bug!(NoPositionComparison))
            {
                (position, source) = (peer_position, Some(feed.peer));
            }
        }
        let source = source.filter(|_| position != own_position);
        let floor = assignment.floor.max(known_floor);
        let has_quorum = assignment.complete.is_takeover_quorum(|node_id| {
            let feed = self.peers.iter().find(|feed| feed.peer == node_id);
            let own = (node_id == copy.config.node_id).then_some(copy.has_every_commit);
            own.or(feed.map(|feed| feed.has_every_commit))
        });
        self.needs_confirmation =
            source.is_none() && !has_quorum && !assignment.is_confirmed(own_position);
        if position < floor
            || (source.is_none()
                && !self.needs_confirmation
                && copy.log.image.validate_chunks().is_err())
        {
            tracing::error!(shard = %copy.shard, ?own_position, ?floor, "no reachable replica has all committed data");
            self.state = State::Stale { floor };
            return false;
        }
        let Some(source) = source else {
            return !self.needs_confirmation || planted_bug!(RestartedReplicaContinuesAlone);
        };
        let fetch =
            ReplicationMessage::Fetch { base: own_position, next_fragment: copy.next_fragment };
        copy.send(source, fetch);
        self.state = State::Fetching(source);
        false
    }

    pub fn get_report(&self, copy: &LocalCopy) -> Option<ShardReport> {
        let assignment = copy.get_assignment();
        let position = copy.log.image.position;
        match self.state {
            State::Stale { floor } => (!assignment.is_halted
                || assignment.floor < floor
                || assignment.unconfirmed_position.is_some())
            .then_some(ShardReport::Stale { floor }),
            State::Probing => (self.needs_confirmation
                && copy.durable == position
                && assignment.unconfirmed_position.is_none())
            .then_some(ShardReport::Unconfirmed { position }),
            State::Fetching(_) => None,
        }
    }
}
