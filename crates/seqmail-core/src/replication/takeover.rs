//! No silent regression: a new primary compares positions with every reachable replica first.
//!
//! It continues from the highest position, provided that the replica which holds it is known to
//! have everything committed. Otherwise the shard stops. A recent old disk passes that test, so a
//! replica that has restarted first gives the other complete replica time to return.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::collection::Collection;
use super::feed::Feed;
use super::{Environment, LocalCopy};
use crate::format::DecodeError;
use crate::format::peer::{ReplicationMessage, ShardReport};
use crate::id::{NodeId, Position};
use crate::placement::{Assignment, Table};
use crate::time::Instant;

pub(super) struct Takeover {
    witnesses: Vec<Feed>,
    state: State,
    started_at: Instant,
    pub collection: Collection,
}

enum State {
    Probing,
    Fetching(NodeId),
    /// Waits for another replica to return. `floor` is the highest position known to exist.
    Stale {
        floor: Position,
    },
}

/// Returns the other replicas that are up. One that is not makes a new table, and a new list.
pub(super) fn list_witnesses(assignment: &Assignment, table: &Table) -> BTreeSet<NodeId> {
    let is_witness =
        |node_id: &NodeId| Some(*node_id) != assignment.primary && table.is_up(*node_id);
    assignment.iter_replicas().filter(is_witness).collect()
}

impl Takeover {
    pub fn new(witnesses: &BTreeSet<NodeId>, now: Instant) -> Self {
        Self {
            witnesses: witnesses.iter().copied().map(Feed::new).collect(),
            state: State::Probing,
            started_at: now,
            collection: Collection::default(),
        }
    }

    pub fn has_witnesses(&self, witnesses: &BTreeSet<NodeId>) -> bool {
        self.witnesses.iter().map(|feed| &feed.peer).eq(witnesses)
    }

    pub fn handle_message(
        &mut self,
        peer: NodeId,
        message: ReplicationMessage,
        body: Bytes,
        copy: &mut LocalCopy,
        environment: &mut Environment,
    ) -> Result<(), DecodeError> {
        match (message, &self.state) {
            (ReplicationMessage::Update(header), State::Fetching(source)) if *source == peer => {
                if copy.log.image.is_base(header.base) {
                    copy.apply_fragment(&header, body, environment)?;
                }
                if header.is_last {
                    self.state = State::Probing;
                }
            }
            (message, _) => {
                let witnesses = self.witnesses.iter_mut().filter(|feed| feed.peer == peer);
                witnesses.for_each(|feed| feed.handle_message(&message));
            }
        }
        Ok(())
    }

    pub fn handle_link_reset(&mut self, peer: NodeId) {
        if let Some(witness) = self.witnesses.iter_mut().find(|feed| feed.peer == peer) {
            witness.reset();
            self.state = State::Probing;
        }
    }

    /// Returns true once this node's copy contains everything that the shard has committed.
    pub fn advance(&mut self, copy: &mut LocalCopy, environment: &mut Environment) -> bool {
        let assignment = copy.get_assignment();
        // Without a backup nothing can commit, and a replica that returns may yet be a witness.
        if !matches!(self.state, State::Probing) || assignment.backup.is_none() {
            return false;
        }
        self.witnesses.iter_mut().for_each(|witness| witness.probe_if_unknown(copy, environment));
        let own_position = copy.log.image.position;
        let mut best = (own_position, true, None);
        for witness in &self.witnesses {
            let Some(position) = witness.queued else { return false };
            // A position from a later epoch was copied from a primary that passed this check.
            let is_whole = assignment.complete.contains(&witness.peer)
                || position.epoch > assignment.complete_epoch;
            if (position, is_whole) > (best.0, best.1) {
                best = (position, is_whole, Some(witness.peer));
            }
        }
        let (position, is_whole, source) = best;
        let is_stale = !is_whole || position < assignment.floor;
        let witnesses = self.witnesses.iter().map(|feed| feed.peer);
        if !is_stale && source.is_none() && !self.collection.advance(witnesses, copy, environment) {
            return false;
        }
        let assignment = copy.get_assignment();
        if is_stale || (source.is_none() && copy.log.image.validate_chunks().is_err()) {
            tracing::error!(shard = %copy.shard, ?own_position, "no reachable replica has all committed data");
            self.state = State::Stale { floor: position.max(assignment.floor) };
            return false;
        }
        let Some(source) = source else {
            let is_alone =
                !self.witnesses.iter().any(|feed| assignment.complete.contains(&feed.peer));
            let has_waited =
                environment.now - self.started_at >= environment.config.timeouts.cold_start;
            return !(copy.may_be_old && is_alone) || has_waited;
        };
        copy.send(source, ReplicationMessage::Fetch { base: own_position }, environment);
        self.state = State::Fetching(source);
        false
    }

    pub fn get_report(&self, assignment: &Assignment) -> Option<ShardReport> {
        let State::Stale { floor } = self.state else { return None };
        (!assignment.is_halted || assignment.floor < floor).then_some(ShardReport::Stale { floor })
    }
}
