//! The step limits that a client or a hook has set.

use seqmail::{App, ClusterStatus, LimitOwner};
use serde::Serialize;

use super::report::Report;
use super::verdict::{Finding, Health};

#[derive(Debug, Serialize)]
pub(crate) struct StepLimitRow {
    /// `client` or `hook`.
    owner: &'static str,
    /// The highest of any type. `None` while the limit is being set.
    step: Option<u64>,
    /// Whether an actor has reached it.
    is_reached: bool,
    text: String,
}

pub(super) fn list_step_limits(cluster: &ClusterStatus, app: &App) -> Vec<StepLimitRow> {
    let nodes = cluster.nodes.iter().flat_map(|node| &node.status);
    let summaries = nodes.flat_map(|node| &node.metrics.groups).filter(|(_, it)| !it.is_reduction);
    let build_row = |(owner, name, remedy)| {
        let limits = cluster.table.as_ref()?.limits.get_limits(owner);
        let counts = limits.step_limits.as_ref()?;
        let is_reached = limits.are_timers_held
            || summaries.clone().any(|(group, it)| !limits.allows_step(*group, || it.highest_step));
        let text = match (counts.is_empty(), is_reached, app.display_steps(counts)) {
            (true, ..) => format!("a {name} holds the steps while it sets their limit{remedy}"),
            (_, true, steps) => format!("a {name} has paused the run at {steps}{remedy}"),
            (_, false, steps) => format!("a {name} has limited the run to {steps}{remedy}"),
        };
        Some(StepLimitRow { owner: name, step: counts.values().copied().max(), is_reached, text })
    };
    let owners =
        [(LimitOwner::Client, "client", "; see `continue`"), (LimitOwner::Hook, "hook", "")];
    owners.into_iter().filter_map(build_row).collect()
}

pub(super) fn check_step_limits(report: &Report, _: &ClusterStatus) -> Vec<Finding> {
    let build_finding = |row: &StepLimitRow| {
        let state = if row.is_reached { Health::Paused } else { Health::Healthy };
        Finding::new(state, &row.text).with_step(row.step)
    };
    report.step_limits.iter().map(build_finding).collect()
}
