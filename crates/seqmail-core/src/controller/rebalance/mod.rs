//! The one planner of moves. It covers a node that is slow, overloaded, draining, new or back from
//! a failure, and replicas that share a rack. No decision here affects safety.
//!
//! The table says where shards belong: each shard's home and substitute, and each member's drain and
//! relief. [`Rebalancer`] decides the substitutes, the reliefs and the timing, and [`move_replicas`] takes every shard that
//! is elsewhere one step. `journal/design/placement-by-speed.md` has the reasons for the rules.

mod arrivals;
mod batch;
mod batch_cost;
mod congestion;
mod history;
mod homes;
mod long_turns;
mod persistence;
#[cfg(test)]
mod pin_tests;
mod policy;
mod primaries;
mod regret;
mod shares;
mod slow_copies;
mod speed_planner;
mod steps;
mod substitutes;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

use self::arrivals::Arrivals;
use self::batch::Batch;
pub(super) use self::homes::{accept_overload_report, update_homes};
use self::long_turns::LongTurns;
use self::primaries::choose_primaries;
use self::slow_copies::SlowCopies;
pub(crate) use self::speed_planner::SpeedInput;
use self::speed_planner::{SpeedPlan, SpeedPlanner};
use self::steps::{choose_step, keep_sufficient_replicas};
use crate::config::Timeouts;
use crate::format::peer::ControlReport;
use crate::id::{NodeId, ShardId};
use crate::placement::ring::Ring;
use crate::placement::{Assignment, SHARDS_PER_NODE, ShardHealth, Table, TableDelta};
use crate::time::Instant;

/// This fraction of the nodes can be relieved whatever their racks, or wait for their shards after a return.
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
    speed_planner: SpeedPlanner,
    batch: Batch,
    long_turns: LongTurns,
    slow_copies: SlowCopies,
    last_change_at: Instant,
}

/// What the next table may move. The default moves nothing.
#[derive(Default, PartialEq)]
pub(super) struct MoveDecision {
    pub speed_plan: Option<SpeedPlan>,
    pub may_move: bool,
    /// The shards that a move has paused, in ascending order. Without `may_move`, each may take its
    /// next step in the change that records its pair, so that both steps share one pause.
    pub paused_shards: Vec<ShardId>,
    /// Otherwise shards move only off a slow or draining node, to another primary, or out of one rack.
    pub is_membership_stable: bool,
    /// Nodes that have just returned. They keep their roles, and get others only as a last resort.
    pub delayed_nodes: BTreeSet<NodeId>,
    /// The shards that keep their primary unless it drains, in ascending order.
    pub long_turn_shards: Vec<ShardId>,
    /// The shards whose move is cancelled, because its copy takes too long, in ascending order.
    pub overdue_shards: Vec<ShardId>,
}

impl Rebalancer {
    /// Call with each committed version.
    pub fn handle_table(&mut self, now: Instant, table: &Table, timeouts: &Timeouts) {
        self.arrivals.handle_table(now, table, timeouts.rebalance_delay);
        self.speed_planner.handle_table(now, table, timeouts.overload);
        self.slow_copies.handle_table(now, table);
        self.last_change_at = now;
    }

    pub fn handle_tick(
        &mut self,
        now: Instant,
        table: &Table,
        input: SpeedInput,
        timeouts: &Timeouts,
    ) {
        let is_recovering = self.arrivals.is_recovering(now);
        self.speed_planner.handle_tick(now, table, input, is_recovering, timeouts.overload);
    }

    /// Call before each plan.
    pub fn handle_reports(&mut self, now: Instant, table: &Table, reports: &[&ControlReport]) {
        self.long_turns.handle_reports(now, table, reports);
    }

    pub fn decide_moves(&self, now: Instant, table: &Table, timeouts: &Timeouts) -> MoveDecision {
        let (member_count, delay) = (table.members.len(), timeouts.rebalance_delay);
        // A change of the members would restart the query for an unconfirmed replica.
        let speed_plan =
            self.speed_planner.plan.clone().filter(|_| !table.has_unconfirmed_replica());
        let is_quiet = now - self.last_change_at >= MOVE_INTERVAL_PER_MEMBER * member_count as u32;
        let is_batch_running = self.batch.iter_unfinished(now, table).next().is_some();
        MoveDecision {
            may_move: speed_plan.is_some() || (is_quiet && !is_batch_running),
            paused_shards: self.iter_paused_shards(now, table).collect(),
            speed_plan,
            long_turn_shards: self.long_turns.list_waiting_shards(now),
            // In an overloaded cluster every pause is long, and a cancellation would add more.
            overdue_shards: match self.speed_planner.is_cluster_overloaded() {
                true => Vec::new(),
                false => self.slow_copies.list_overdue_shards(now, member_count, timeouts.failure),
            },
            is_membership_stable: !self.arrivals.is_membership_changing(now, delay),
            delayed_nodes: self.arrivals.list_delayed_nodes(now, timeouts),
        }
    }

    pub fn iter_paused_shards(&self, now: Instant, table: &Table) -> impl Iterator<Item = ShardId> {
        let unfinished = self.batch.iter_unfinished(now, table);
        unfinished.filter(|(_, health)| *health == ShardHealth::Recovering).map(|(shard, _)| shard)
    }

    pub fn get_batch_deadline(&self, now: Instant, table: &Table) -> Option<Instant> {
        self.batch.get_deadline(now, table)
    }

    /// Call with each proposal. `moved_shards` take a step in it.
    pub fn handle_proposal(
        &mut self,
        now: Instant,
        delta: &TableDelta,
        moved_shards: Vec<ShardId>,
    ) {
        // A drain replaces the node's witness roles before its shards move.
        let is_drain = !delta.members.is_empty() && delta.assignments.is_empty();
        if !moved_shards.is_empty() || is_drain {
            self.batch = Batch::new(now, moved_shards, delta);
        }
    }
}

impl MoveDecision {
    /// Records the reliefs and the substitutes of the plan, if there is one.
    pub fn apply_speed_plan(&self, table: &mut Table) {
        let Some(SpeedPlan { reliefs, substitutes }) = &self.speed_plan else { return };
        for (node_id, relief) in reliefs {
            let member = table.members.get_mut(node_id).expect("a relief is decided for a member");
            if member.relief != *relief {
                tracing::info!(
                    address = member.address,
                    ?relief,
                    "changing the relief of a slow node"
                );
                member.relief = *relief;
            }
        }
        for (entry, substitute) in table.assignments.iter_mut().zip(substitutes) {
            entry.substitute = *substitute;
        }
    }

    fn is_delayed(&self, node_id: NodeId) -> bool {
        self.delayed_nodes.contains(&node_id)
    }
}

/// Returns the shards that take the first step of a new batch, in ascending order.
pub(super) fn move_replicas(
    assignments: &mut [Assignment],
    ring: &Ring,
    decision: &MoveDecision,
) -> Vec<ShardId> {
    if !decision.may_move && decision.paused_shards.is_empty() {
        return Vec::new();
    }
    let steps = list_steps(assignments, ring, decision);
    let moved_shards =
        steps.iter().map(|(shard, _)| *shard).filter(|_| decision.may_move).collect();
    steps.into_iter().for_each(|(shard, next)| assignments[shard.to_index()] = next);
    moved_shards
}

fn list_steps(
    assignments: &[Assignment],
    ring: &Ring,
    decision: &MoveDecision,
) -> Vec<(ShardId, Assignment)> {
    let is_filling =
        |it: &Assignment| it.is_active() && it.standby.is_some() && !it.is_standby_ready;
    let batch_limit = MIN_BATCH_LIMIT.max(assignments.len() / BATCH_DIVISOR);
    let mut room =
        batch_limit.saturating_sub(assignments.iter().filter(|it| is_filling(it)).count());
    let filling_nodes: BTreeSet<_> =
        assignments.iter().filter(|it| is_filling(it)).filter_map(|it| it.standby).collect();
    let primaries = choose_primaries(assignments, ring, decision);
    let (mut steps, has_slow_node) = (Vec::new(), ring.has_slow_node());
    for ((shard, assignment), primary) in (0..).map(ShardId).zip(assignments).zip(primaries) {
        if !assignment.is_active()
            || assignment.get_health() == ShardHealth::Stopped
            || !(decision.may_move || decision.paused_shards.binary_search(&shard).is_ok())
        {
            continue;
        }
        let current = assignment.list_roles();
        let may_take_role = |node_id, role: usize| {
            !decision.is_delayed(node_id) || current[..=role].contains(&Some(node_id))
        };
        let has_long_turn = decision.long_turn_shards.binary_search(&shard).is_ok();
        let primary =
            assignment.primary.filter(|id| has_long_turn && ring.is_eligible(*id)).or(primary);
        let mut planned = ring.choose_replicas(shard, assignment.home, primary, may_take_role);
        // Among slow nodes the default replicas change with each plan, and following them gains nothing.
        if has_slow_node {
            planned = keep_sufficient_replicas(shard, assignment, planned, ring);
        }
        if planned == current {
            continue;
        }
        let is_urgent = current.into_iter().flatten().any(|node_id| ring.is_slow(node_id));
        let is_draining = current.into_iter().flatten().any(|node_id| !ring.is_eligible(node_id));
        let has_new_primary = planned[0] != current[0];
        let needs_room = !(is_urgent || assignment.is_portable() || is_filling(assignment));
        // The takeover would wait behind the copies that the new replica is still receiving.
        let has_busy_replica = |next: &Assignment| {
            let mut replicas = next.iter_synchronous_replicas();
            !assignment.is_portable()
                && next.epoch != assignment.epoch
                && replicas
                    .any(|id| filling_nodes.contains(&id) && !assignment.complete.contains(&id))
        };
        if (decision.is_membership_stable
            || is_urgent
            || is_draining
            || has_new_primary
            || ring.is_shard_unseparated(shard, assignment))
            && (room > 0 || !needs_room)
            && let Some(next) = choose_step(shard, assignment, planned, ring)
            && !(assignment.is_pinned() && next.primary != assignment.primary)
            && (is_urgent || is_draining || !has_busy_replica(&next))
        {
            room -= usize::from(needs_room);
            steps.push((shard, next));
        }
    }
    steps
}
