//! No silent regression: a new primary compares positions with every reachable replica first.
//!
//! It continues from the highest position, provided that the replica which holds it is known to
//! have everything committed, and that the position is not below a floor. Otherwise the shard
//! stops. A disk that has restarted may be old, so while a replica is absent it first gives that
//! replica time to return, and other nodes time to send their evidence.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use bytes::Bytes;

use super::feed::Feed;
use super::{Environment, LocalCopy};
use crate::format::DecodeError;
use crate::format::peer::{ReplicationMessage, ShardReport};
use crate::id::{NodeId, Position};
use crate::placement::{Assignment, Table};
use crate::time::Instant;

/// A longer time between two flushes is a pause, in which no evidence can have arrived.
const MAX_FLUSH_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Takeover {
    witnesses: Vec<Feed>,
    state: State,
    has_absent_replica: bool,
    /// How long the node has been running since the takeover started.
    running_time: Duration,
    advanced_at: Instant,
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

/// Whether a complete replica is down, or no third replica is up although a machine exists for one.
pub(super) fn has_absent_replica(assignment: &Assignment, table: &Table) -> bool {
    let is_third = |node_id| !assignment.complete.contains(&node_id) && table.is_up(node_id);
    let has_third_machine = || {
        let mut machines = BTreeSet::new();
        table.members.values().any(|member| machines.insert(&member.machine) && machines.len() > 2)
    };
    assignment.complete.iter().any(|node_id| !table.is_up(*node_id))
        || (!assignment.iter_replicas().any(is_third) && has_third_machine())
}

impl Takeover {
    pub fn new(
        witnesses: &BTreeSet<NodeId>,
        assignment: &Assignment,
        table: &Table,
        now: Instant,
    ) -> Self {
        Self {
            witnesses: witnesses.iter().copied().map(Feed::new).collect(),
            state: State::Probing,
            has_absent_replica: has_absent_replica(assignment, table),
            running_time: Duration::ZERO,
            advanced_at: now,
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
    pub fn advance(&mut self, copy: &LocalCopy, environment: &mut Environment) -> bool {
        let interval = environment.now - mem::replace(&mut self.advanced_at, environment.now);
        self.running_time += interval.min(MAX_FLUSH_INTERVAL);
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
        let floor = assignment.floor.max(environment.evidence.get_floor(copy.shard));
        if !is_whole
            || position < floor
            || (source.is_none() && copy.log.image.validate_chunks().is_err())
        {
            tracing::error!(shard = %copy.shard, ?own_position, ?floor, "no reachable replica has all committed data");
            self.state = State::Stale { floor: position.max(floor) };
            return false;
        }
        let Some(source) = source else { return self.may_continue(copy, environment) };
        copy.send(source, ReplicationMessage::Fetch { base: own_position }, environment);
        self.state = State::Fetching(source);
        false
    }

    pub fn get_report(&self, assignment: &Assignment) -> Option<ShardReport> {
        match self.state {
            State::Stale { floor } => (!assignment.is_halted || assignment.floor < floor)
                .then_some(ShardReport::Stale { floor }),
            State::Probing | State::Fetching(_) => None,
        }
    }

    /// Decides for a copy that is behind no witness and no floor.
    fn may_continue(&mut self, copy: &LocalCopy, environment: &Environment) -> bool {
        if !copy.may_be_old || !self.has_absent_replica {
            return true;
        }
        let assignment = copy.get_assignment();
        let is_alone = !self.witnesses.iter().any(|feed| assignment.complete.contains(&feed.peer));
        if is_alone && environment.evidence.is_disk_old() {
            tracing::error!(shard = %copy.shard, "the only reachable complete replica is on an old disk");
            self.state = State::Stale { floor: assignment.floor };
            return false;
        }
        self.running_time >= environment.config.timeouts.cold_start
    }
}
