//! The planner without Raft, timers or rebalancing, for the exhaustive models.

use super::eviction::EvictionDecision;
use super::plan::plan_table;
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
    let next = plan_table(table, reports, &decision, &[], &[], false);
    (next != *table).then(|| Table { version: table.version + 1, ..next })
}
