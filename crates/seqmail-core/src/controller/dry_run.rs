//! The planner without Raft or timers, for the exhaustive models.

use super::eviction::EvictionDecision;
use super::plan::plan_table;
use super::rebalance::MoveDecision;
use crate::format::peer::ControlReport;
use crate::id::NodeId;
use crate::placement::Table;

/// Returns the next version of `table`, or `None` if `reports` and `evicted` change nothing.
pub fn compute_next_table(
    table: &Table,
    reports: &[&ControlReport],
    evicted: Option<NodeId>,
) -> Option<Table> {
    let decision =
        EvictionDecision { evicted: evicted.into_iter().collect(), ..Default::default() };
    let (next, _) = plan_table(table, reports, &decision, &[], &[], &MoveDecision::default());
    (next != *table).then(|| Table { version: table.version + 1, ..next })
}

/// Returns the version of `table` that applies `reports`, and in which every shard that is not where it
/// belongs takes a step.
pub fn compute_next_move(table: &Table, reports: &[&ControlReport]) -> Option<Table> {
    let moves = MoveDecision { may_move: true, is_membership_stable: true, ..Default::default() };
    let (next, _) = plan_table(table, reports, &EvictionDecision::default(), &[], &[], &moves);
    (next != *table).then(|| Table { version: table.version + 1, ..next })
}
