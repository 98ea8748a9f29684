//! The one planner of moves. It covers a node that is slow, overloaded, draining, new or back from
//! a failure, and replicas that share a rack. No decision here affects safety.
//!
//! The table says where shards belong: each shard's home, and each member's drain and relief.
//! [`Rebalancer`] decides the reliefs and the timing, and [`move_replicas`] takes every shard that
//! is elsewhere one step. `journal/design/placement-by-speed.md` has the reasons for the rules.

mod arrivals;
mod batch;
mod homes;
mod primaries;
mod relief;
mod steps;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

use self::arrivals::Arrivals;
use self::batch::Batch;
pub(super) use self::homes::{accept_overload_report, update_homes};
use self::primaries::choose_primaries;
use self::relief::Reliefs;
use self::steps::choose_step;
use crate::config::Timeouts;
use crate::id::{NodeId, ShardId};
use crate::placement::ring::Ring;
use crate::placement::{Assignment, Relief, SHARDS_PER_NODE, ShardHealth, Table, TableDelta};
use crate::speed::SlowNodes;
use crate::time::Instant;

/// At most this fraction of the nodes is relieved, and as many wait for their shards after a return.
const BUDGET_DIVISOR: usize = 5;
/// Shards move only once the table has been unchanged for this long, for each member. Every node
/// reads the whole table after a change, so moves could otherwise overload them.
const MOVE_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(500);
/// A batch has room for all roles of one node, or for this fraction of the shards.
const MIN_BATCH_LIMIT: usize = 4 * SHARDS_PER_NODE;
const BATCH_DIVISOR: usize = 4;

/// Every controller member keeps one, so that a new leader knows the recent history.
#[derive(Default)]
pub(super) struct Rebalancer {
    arrivals: Arrivals,
    reliefs: Reliefs,
    batch: Batch,
    last_change_at: Instant,
}

/// What the next table may move. The default moves nothing.
#[derive(Default, PartialEq)]
pub(super) struct MoveDecision {
    pub relief_changes: Vec<(NodeId, Option<Relief>)>,
    pub may_move: bool,
    /// Otherwise shards move only off a slow or draining node, or to another primary.
    pub is_membership_stable: bool,
    /// Nodes that have just returned. They keep their roles, and get others only as a last resort.
    pub delayed_nodes: BTreeSet<NodeId>,
}

impl Rebalancer {
    /// Call with each committed version.
    pub fn handle_table(&mut self, now: Instant, table: &Table, timeouts: &Timeouts) {
        self.arrivals.handle_table(now, table, timeouts.rebalance_delay);
        self.reliefs.handle_table(now, table, timeouts.overload);
        self.last_change_at = now;
    }

    pub fn decide_moves(
        &self,
        now: Instant,
        table: &Table,
        slow_nodes: &SlowNodes,
        timeouts: &Timeouts,
    ) -> MoveDecision {
        let (member_count, delay) = (table.members.len(), timeouts.rebalance_delay);
        // A change of the members would restart the query for an unconfirmed replica.
        let relief_changes = match table.has_unconfirmed_replica() {
            true => Vec::new(),
            false => self.reliefs.decide_changes(now, table, slow_nodes, timeouts.overload),
        };
        let is_quiet = now - self.last_change_at >= MOVE_INTERVAL_PER_MEMBER * member_count as u32;
        let max_delayed_count = (member_count / BUDGET_DIVISOR).max(1);
        let is_batch_running = self.batch.has_health(now, table, |it| it != ShardHealth::Redundant);
        MoveDecision {
            may_move: !relief_changes.is_empty() || (is_quiet && !is_batch_running),
            relief_changes,
            is_membership_stable: !self.arrivals.is_membership_changing(now, delay),
            delayed_nodes: self.arrivals.list_delayed_nodes(now, delay, max_delayed_count),
        }
    }

    pub fn has_paused_shard(&self, now: Instant, table: &Table) -> bool {
        self.batch.has_health(now, table, |health| health == ShardHealth::Recovering)
    }

    /// Returns until when to wait for more reports. With `None`, the caller must propose `delta`,
    /// which turns `table` into `next` and moves `moved_shards`.
    pub fn poll_proposal_deadline(
        &mut self,
        now: Instant,
        [table, next]: [&Table; 2],
        delta: &TableDelta,
        moved_shards: Vec<ShardId>,
    ) -> Option<Instant> {
        if moved_shards.is_empty() {
            return self.batch.poll_deadline(now, table, next, delta);
        }
        self.batch = Batch::new(now, moved_shards);
        None
    }
}

impl MoveDecision {
    fn is_delayed(&self, node_id: NodeId) -> bool {
        self.delayed_nodes.contains(&node_id)
    }
}

/// Returns the shards that take a step, in ascending order.
pub(super) fn move_replicas(
    assignments: &mut [Assignment],
    ring: &Ring,
    decision: &MoveDecision,
) -> Vec<ShardId> {
    let is_filling =
        |it: &Assignment| it.is_active() && it.standby.is_some() && !it.is_standby_ready;
    let batch_limit = MIN_BATCH_LIMIT.max(assignments.len() / BATCH_DIVISOR);
    let mut room =
        batch_limit.saturating_sub(assignments.iter().filter(|it| is_filling(it)).count());
    let primaries = choose_primaries(assignments, ring, decision);
    let mut moved_shards = Vec::new();
    for ((shard, assignment), primary) in (0..).map(ShardId).zip(assignments).zip(primaries) {
        if !assignment.is_active() || assignment.get_health() == ShardHealth::Stopped {
            continue;
        }
        let current = [assignment.primary, assignment.backup, assignment.standby];
        let may_take_role = |node_id, role: usize| {
            !decision.is_delayed(node_id) || current[..=role].contains(&Some(node_id))
        };
        let planned = ring.choose_replicas(shard, assignment.home, primary, may_take_role);
        if planned == current {
            continue;
        }
        let is_urgent = current.into_iter().flatten().any(|node_id| ring.is_slow(node_id));
        let is_draining = current.into_iter().flatten().any(|node_id| !ring.is_eligible(node_id));
        let has_new_primary = planned[0] != current[0];
        let needs_room = !is_urgent && !is_filling(assignment);
        if (decision.is_membership_stable || is_urgent || is_draining || has_new_primary)
            && (room > 0 || !needs_room)
            && let Some(next) = choose_step(assignment, planned, ring)
        {
            room -= usize::from(needs_room);
            *assignment = next;
            moved_shards.push(shard);
        }
    }
    moved_shards
}
