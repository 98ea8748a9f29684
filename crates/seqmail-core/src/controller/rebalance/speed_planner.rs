//! Decides when the shares of the nodes change.
//!
//! The planner keeps the best plan for the recent speeds, and applies it once the [`Regret`] has repaid
//! the measured cost of a batch of moves. A `period` is `Timeouts::overload`.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use super::batch_cost::BatchCost;
use super::congestion::Congestion;
use super::history::NodeHistory;
use super::persistence::Persistence;
use super::policy::Policy;
use super::regret::Regret;
use super::shares::{Candidate, Candidates, RETURN_SLOWDOWN, Share};
use super::substitutes::Substitution;
use crate::format::speed::SpeedReport;
use crate::id::NodeId;
use crate::placement::{Assignment, FailureDomains, Relief, ShardHealth, Table};
use crate::speed::{
    NodeSpeed, PathCost, RoundTimes, SPEED_PERIOD, SlowNodes, SlowResource, compute_fast_work_time,
};
use crate::time::Instant;

/// With fewer nodes, every machine is in most commit paths whatever the plan.
const MIN_NODE_COUNT: usize = 5;
/// A sample reads every node and shard, so this bounds its share of a member's time.
const SAMPLE_INTERVAL_PER_NODE: Duration = Duration::from_millis(1);
/// A return waits for this multiple of a batch's cost after the previous one,
/// within these numbers of periods.
const RETURN_COST_FACTOR: u32 = 20;
const RETURN_PERIOD_COUNTS: [u32; 2] = [2, 3];
/// A batch takes longer in a larger cluster, so the upper number is for each this many nodes.
const NODES_PER_RETURN_INTERVAL: usize = 250;
/// A plan costs all pauses of the last batch up to this fraction of a period, and at least one. The further
/// pauses of a large return must not delay the relief of a machine with a fault.
const MAX_COST_DIVISOR: u32 = 6;
/// A node may exceed the target path by the share of a period that a plan costs, up to this.
const MAX_COST_TOLERANCE: f64 = 0.15;

#[derive(Default)]
pub(super) struct SpeedPlanner {
    nodes: BTreeMap<NodeId, NodeHistory>,
    batch_cost: BatchCost,
    regret: Regret,
    round_time: Duration,
    /// The best shares as of `sampled_at`, for the candidates of that time.
    best_shares: Vec<(NodeId, Share)>,
    sampled_at: Instant,
    sampled_step_count: Option<u64>,
    /// When a plan last gave anything back. Returns share a plan, because they cost another pause.
    returned_at: Option<Instant>,
    return_interval: Duration,
    /// The home and the planned primary of each shard in the last table.
    placements: Vec<[NodeId; 2]>,
    congestion: Congestion,
    persistence: Persistence,
    /// The plan for the next table.
    pub plan: Option<SpeedPlan>,
}

#[derive(Clone, PartialEq)]
pub(in crate::controller) struct SpeedPlan {
    /// Of every eligible node.
    pub reliefs: Vec<(NodeId, Option<Relief>)>,
    /// By shard.
    pub substitutes: Vec<Option<NodeId>>,
}

pub(crate) struct SpeedInput<'a> {
    pub slow_nodes: &'a SlowNodes,
    /// Of this node, which as a member of the controller is not a slow one.
    pub round: RoundTimes,
    /// The steps that this node has started, if it has step actors.
    pub step_count: Option<u64>,
    /// This node keeps waiting for a core.
    pub is_starved: bool,
}

impl SpeedPlanner {
    pub fn handle_table(&mut self, now: Instant, table: &Table, period: Duration) {
        let mut absent_counts: BTreeMap<_, _> =
            table.members.iter().map(|(id, it)| (*id, usize::from(it.relief.is_some()))).collect();
        for entry in table.assignments.iter().filter(|entry| entry.substitute.is_some()) {
            *absent_counts.entry(entry.home).or_default() += 1;
        }
        self.nodes.retain(|node_id, _| table.members.contains_key(node_id));
        let mut is_new_plan = false;
        for node_id in table.members.keys() {
            let history = self.nodes.entry(*node_id).or_default();
            is_new_plan |= history.update_share(now, absent_counts[node_id], period);
        }
        let placements = table.assignments.iter().map(|it| [it.home, it.get_planned_primary()]);
        let previous_placements = mem::replace(&mut self.placements, placements.collect());
        for ((shard, entry), [home, primary]) in table.iter_assignments().zip(previous_placements) {
            if home == entry.home && primary != entry.get_planned_primary() {
                self.congestion.record_move(now, shard, primary);
                is_new_plan = true;
            }
        }
        if is_new_plan {
            self.regret.handle_plan(self.estimate_plan_cost(period), period);
            self.best_shares.clear();
            self.returned_at =
                self.nodes.values().map(|it| it.returned_at).fold(self.returned_at, Ord::max);
        }
        self.plan = None;
        self.batch_cost.handle_table(now, table, is_new_plan, period);
    }

    /// With `is_recovering`, only the nodes' stops count, and only once every shard runs again.
    pub fn handle_tick(
        &mut self,
        now: Instant,
        table: &Table,
        input: SpeedInput,
        is_recovering: bool,
        period: Duration,
    ) {
        let interval = SPEED_PERIOD.max(SAMPLE_INTERVAL_PER_NODE * table.members.len() as u32);
        if now - self.sampled_at < interval {
            return;
        }
        let elapsed = (now - mem::replace(&mut self.sampled_at, now)).min(2 * interval);
        // While a stopped shard holds the steps, every node looks fast, and a plan for the remaining
        // nodes would give the slow ones their shards back.
        let previous_step_count = mem::replace(&mut self.sampled_step_count, input.step_count);
        if input.step_count.is_some()
            && input.step_count == previous_step_count
            && table.assignments.iter().any(|entry| entry.get_health() == ShardHealth::Stopped)
        {
            return self.plan = None;
        }
        self.record_samples(now, elapsed, table, &input, is_recovering, period);
        (self.plan, self.round_time) = (None, input.round.path_time);
        let has_plan = self.nodes.values().any(NodeHistory::has_lost_roles);
        if !has_plan && input.slow_nodes.iter_reports().next().is_none() {
            return (self.regret, self.best_shares) = Default::default();
        } else if is_recovering && !table.assignments.iter().all(Assignment::is_active) {
            return;
        }
        let batch_cost = self.batch_cost.estimate(input.round.path_time);
        let [min_interval, max_interval] = RETURN_PERIOD_COUNTS.map(|it| period.saturating_mul(it));
        // The cost of a running batch is incomplete.
        if self.batch_cost.get_running_since(now, period).is_none() {
            self.return_interval = batch_cost * RETURN_COST_FACTOR;
        }
        let size_factor = table.members.len().div_ceil(NODES_PER_RETURN_INTERVAL) as u32;
        let return_interval =
            self.return_interval.clamp(min_interval, max_interval.saturating_mul(size_factor));
        let is_return_time = self.returned_at.is_none_or(|time| now - time >= return_interval);
        let has_steps = !input.round.path_time.is_zero();
        let policy = Policy::new(input.round);
        let mut candidates = Candidates::new(table, policy);
        let is_enabled = period != Duration::MAX && candidates.nodes.len() >= MIN_NODE_COUNT;
        let mut latest_costs = vec![PathCost::FAST; candidates.nodes.len()];
        let backlogged_homes = self.congestion.list_backlogged_homes(table);
        for (node, latest) in candidates.nodes.iter_mut().zip(&mut latest_costs) {
            node.may_return = node.has_lost_roles() && self.nodes.contains_key(&node.node_id);
            if let Some(history) = self.nodes.get(&node.node_id).filter(|_| is_enabled) {
                let held_cost = history.get_held_cost(now, period, return_interval);
                node.is_load_suspect = history.is_load_suspect();
                node.has_backlogged_shard = backlogged_homes.contains(&node.node_id);
                *latest = history.latest_cost;
                node.cost =
                    history.expected_cost.select_slower(held_cost.unwrap_or(PathCost::FAST));
                if node.current.primary_count == 0 {
                    *latest = node.cost;
                }
                // A share of the CPU time scales with the load, so that node may regain some shards.
                // With steps, a return during the pause of another plan costs nothing.
                node.may_return &= (is_return_time || has_steps)
                    && history.changed_at.is_none_or(|time| now - time >= return_interval)
                    && held_cost.is_none()
                    && !self.congestion.is_link_full(node.node_id)
                    && 1.0 + node.cost.delay < RETURN_SLOWDOWN;
            }
        }
        candidates.select_relievable(&FailureDomains::new(table));
        let plan_cost = self.estimate_plan_cost(period);
        let tolerance =
            plan_cost.div_duration_f64(period).min(MAX_COST_TOLERANCE).max(policy.min_tolerance);
        let Substitution { shares, substitutes, .. } =
            Substitution::new(table, &candidates, 1.0 + tolerance);
        self.update_regret(elapsed, &candidates, &latest_costs, &shares);
        if self.batch_cost.is_plan_measured(now) {
            self.regret.evaluate_last_plan(elapsed);
        }
        // The first plan needs a verdict, so that `status` shows why shards have moved.
        let is_repaid = self.regret.is_repaid(plan_cost, period, has_steps)
            && (has_plan || input.slow_nodes.iter().next().is_some());
        let is_return_due = is_return_time
            && !is_recovering
            && candidates.nodes.iter().zip(&shares).any(|(node, share)| is_return(node, *share));
        if (is_repaid || is_return_due) && !self.batch_cost.is_waiting_for_copies(now) {
            tracing::debug!(
                table_version = table.version,
                is_repaid,
                empty_count = shares.iter().filter(|share| share.primary_count == 0).count(),
                max_primary_count = shares.iter().map(|share| share.primary_count).max(),
                regret = ?self.regret,
                ?batch_cost,
                round_time = ?input.round.path_time,
                nodes = describe_plan(table, &candidates, &shares, input.slow_nodes),
                "planned the shares of the nodes"
            );
            self.plan =
                Some(SpeedPlan { reliefs: list_reliefs(table, &candidates, &shares), substitutes });
        }
    }

    pub fn is_cluster_overloaded(&self) -> bool {
        self.persistence.is_cluster_overloaded()
    }

    /// Without steps, a pause delays only the messages of the moved shards.
    fn estimate_plan_cost(&self, period: Duration) -> Duration {
        let batch_cost = self.batch_cost.estimate(self.round_time).min(period / MAX_COST_DIVISOR);
        let cost = batch_cost.max(self.batch_cost.estimate_pause(self.round_time));
        cost * u32::from(!self.round_time.is_zero())
    }

    fn record_samples(
        &mut self,
        now: Instant,
        elapsed: Duration,
        table: &Table,
        input: &SpeedInput,
        is_recovering: bool,
        period: Duration,
    ) {
        let running_since = self.batch_cost.get_running_since(now, period);
        let mut reports = input.slow_nodes.iter_comparable_reports().collect();
        self.congestion.discount_reports(now, table, &mut reports, input.round.path_time, period);
        let mut samples = BTreeMap::new();
        for (node_id, history) in &mut self.nodes {
            let mut report = reports.remove(node_id);
            if is_recovering && !history.has_lost_roles() {
                report = report.map(keep_stops);
            }
            // The copies of a batch lengthen the round trips of the nodes that it has not changed.
            if let Some(SpeedReport { speed, .. }) = &mut report
                && running_since.is_some_and(|time| history.changed_at != Some(time))
            {
                speed.round_trip = speed.round_trip.min(history.round_trip);
            }
            history.round_trip = report.map_or(Duration::ZERO, |report| report.speed.round_trip);
            let sample = report.map(|it| (it, PathCost::from_report(&it, input.round.path_time)));
            samples.extend(sample.map(|sample| (*node_id, sample)));
        }
        let fast_time = compute_fast_work_time(samples.values());
        for (node_id, history) in &mut self.nodes {
            let sample = samples.get_mut(node_id);
            let factor =
                sample.as_ref().and_then(|(it, cost)| cost.compute_work_factor(it, fast_time?));
            history.add_work_factor(factor, elapsed, period);
            if let Some((_, cost)) = sample {
                *cost = cost.apply_work_factor(history.work_factor);
            }
        }
        let up_count = table.members.values().filter(|member| member.is_up).count();
        self.persistence.record_sample(now, &samples, up_count, input, period);
        for (node_id, history) in &mut self.nodes {
            let is_counted = history.has_lost_roles()
                || (history.is_relapse(now, period) && !self.persistence.is_cluster_overloaded())
                || self.persistence.is_confirmed(*node_id, input.step_count.is_some(), period);
            let cost = samples.get(node_id).map(|(_, cost)| *cost).filter(|_| is_counted);
            if !is_counted && self.persistence.is_cluster_overloaded() {
                history.expected_cost = PathCost::FAST;
            }
            history.add_sample(now, cost.unwrap_or(PathCost::FAST), elapsed, period);
        }
    }

    /// Evaluates the previous best shares with `costs`. They were chosen before that sample, so fitting
    /// its noise gains nothing.
    fn update_regret(
        &mut self,
        elapsed: Duration,
        candidates: &Candidates,
        costs: &[PathCost],
        shares: &[Share],
    ) {
        let node_ids = candidates.nodes.iter().map(|node| node.node_id);
        let best_shares = node_ids.clone().zip(shares.iter().copied()).collect();
        let (previous_ids, previous_shares): (Vec<_>, Vec<_>) =
            mem::replace(&mut self.best_shares, best_shares).into_iter().unzip();
        let step_time = candidates.predict_step_time(costs, &candidates.list_current_shares());
        let best_step_time = match node_ids.eq(previous_ids) {
            true => candidates.predict_step_time(costs, &previous_shares),
            false => step_time,
        };
        self.regret.add_sample(elapsed, step_time, best_step_time);
    }
}

/// Returns `report` without the figures that a backlog or a healed partition raises.
fn keep_stops(report: SpeedReport) -> SpeedReport {
    let NodeSpeed { stop_percent, wake_delay, slowness, .. } = report.speed;
    let slowness = slowness.filter(|it| it.resource == SlowResource::Cpu);
    let speed = NodeSpeed { stop_percent, wake_delay, slowness, ..report.baseline };
    SpeedReport { speed, work_time: None, ..report }
}

/// Whether `share` gives shards or roles back to a node that seems to have recovered.
fn is_return(node: &Candidate, share: Share) -> bool {
    let Share { primary_count, is_relieved } = node.current;
    node.may_return
        && node.cost.get_slowdown() < RETURN_SLOWDOWN
        && (share.primary_count > primary_count || is_relieved && !share.is_relieved)
}

fn list_reliefs(
    table: &Table,
    candidates: &Candidates,
    shares: &[Share],
) -> Vec<(NodeId, Option<Relief>)> {
    let reliefs = candidates.nodes.iter().zip(shares).map(|(node, share)| {
        let relief = table.members[&node.node_id].relief.unwrap_or(Relief {
            resource: node.cost.resource,
            slowdown_percent: (100.0 * node.cost.get_slowdown()) as u32,
        });
        (node.node_id, share.is_relieved.then_some(relief))
    });
    reliefs.collect()
}

/// Lists each node as `address old>new cpu_factor+delay`, with `r` after the count of a relieved one. A
/// report follows as `CPU wait percent/wake delay/write latency/round trip/loss percent`, in microseconds.
fn describe_plan(
    table: &Table,
    candidates: &Candidates,
    shares: &[Share],
    slow_nodes: &SlowNodes,
) -> String {
    let describe_node = |(node, share): (&Candidate, &Share)| {
        let [old, new] = [node.current, *share]
            .map(|it| format!("{}{}", it.primary_count, if it.is_relieved { "r" } else { "" }));
        let figures = slow_nodes.get_report(node.node_id).map(|report| {
            let speed = report.speed;
            let [wake, write, round_trip] =
                [speed.wake_delay, speed.write_latency, speed.round_trip].map(|it| it.as_micros());
            let NodeSpeed { cpu_wait_percent, retransmission_percent, .. } = speed;
            format!(" {cpu_wait_percent}/{wake}/{write}/{round_trip}/{retransmission_percent}")
        });
        let (address, figures) =
            (&table.members[&node.node_id].address, figures.unwrap_or_default());
        format!("{address} {old}>{new} {:.2}+{:.2}{figures}", node.cost.cpu_factor, node.cost.delay)
    };
    candidates.nodes.iter().zip(shares).map(describe_node).collect::<Vec<_>>().join(", ")
}
