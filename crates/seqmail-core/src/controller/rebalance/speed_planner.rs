//! Decides when the shares of the nodes change.
//!
//! The planner keeps the best plan for the recent speeds, and applies it once the [`Regret`] has repaid
//! the measured cost of a batch of moves.
//!
//! A limit of bandwidth or CPU time is invisible without load. So a node that has lost shards counts
//! as slow for a *hold time*, which doubles with each relapse, and then returns on probation.
//! The hold times are multiples of the `period`, which is `Timeouts::overload`.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use super::batch_cost::BatchCost;
use super::regret::Regret;
use super::shares::{Candidate, Candidates, RETURN_SLOWDOWN, Share};
use super::substitutes::Substitution;
use crate::id::NodeId;
use crate::placement::{FailureDomains, Relief, Table};
use crate::speed::{PathCost, SPEED_PERIOD, SlowNodes};
use crate::time::Instant;

/// With fewer nodes, every machine is in most commit paths whatever the plan.
const MIN_NODE_COUNT: usize = 5;
/// A return waits for this multiple of a batch's cost after the previous one,
/// within these numbers of periods.
const RETURN_COST_FACTOR: u32 = 20;
const RETURN_PERIOD_COUNTS: [u32; 2] = [2, 3];
/// A node may exceed the target path by the share of a period that a pause costs, within these.
const PATH_TOLERANCES: [f64; 2] = [0.05, 0.15];
/// The first hold time, and the most for a hold time and the two plans of the return.
const MIN_HOLD_PERIOD_COUNT: u32 = 2;
const MAX_ABSENCE_PERIOD_COUNT: u32 = 10;
/// A node that loses shards within this many periods of a return has relapsed.
const RELAPSE_PERIOD_COUNT: u32 = 12;

#[derive(Default)]
pub(super) struct SpeedPlanner {
    nodes: BTreeMap<NodeId, NodeHistory>,
    batch_cost: BatchCost,
    regret: Regret,
    round_time: Duration,
    /// The best shares as of `sampled_at`, for the candidates of that time.
    best_shares: Vec<(NodeId, Share)>,
    sampled_at: Instant,
    /// When a plan last gave anything back. Returns share a plan, because they cost another pause.
    returned_at: Option<Instant>,
    /// When `NodeHistory::peaks` last rotated.
    rotated_at: Instant,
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
    /// The path of this node, which as a member of the controller is not a slow one.
    pub round_time: Duration,
}

struct NodeHistory {
    latest: PathCost,
    /// The slowest sample of the current period, and of the previous one.
    peaks: [PathCost; 2],
    /// The shards of this home that have a substitute, plus 1 if the node is relieved.
    absent_count: usize,
    changed_at: Option<Instant>,
    /// The cost for which the node last lost shards, unless it has regained any since.
    held_cost: Option<PathCost>,
    returned_at: Option<Instant>,
    relapse_count: u32,
}

impl Default for NodeHistory {
    fn default() -> Self {
        Self {
            latest: PathCost::FAST,
            peaks: [PathCost::FAST; 2],
            absent_count: 0,
            changed_at: None,
            held_cost: None,
            returned_at: None,
            relapse_count: 0,
        }
    }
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
        if is_new_plan {
            self.regret.handle_plan(self.batch_cost.estimate_pause(self.round_time), period);
            self.best_shares.clear();
            self.returned_at =
                self.nodes.values().map(|it| it.returned_at).fold(self.returned_at, Ord::max);
        }
        self.plan = None;
        self.batch_cost.handle_table(now, table, is_new_plan, period);
    }

    pub fn handle_tick(
        &mut self,
        now: Instant,
        table: &Table,
        input: SpeedInput,
        period: Duration,
    ) {
        if now - self.sampled_at < SPEED_PERIOD {
            return;
        }
        let elapsed = (now - mem::replace(&mut self.sampled_at, now)).min(2 * SPEED_PERIOD);
        self.record_samples(now, &input, period);
        (self.plan, self.round_time) = (None, input.round_time);
        let has_plan = self.nodes.values().any(|history| history.absent_count > 0);
        if !has_plan && input.slow_nodes.iter_reports().next().is_none() {
            return (self.regret, self.best_shares) = Default::default();
        }
        let batch_cost = self.batch_cost.estimate(input.round_time);
        let [min_interval, max_interval] = RETURN_PERIOD_COUNTS.map(|it| period.saturating_mul(it));
        let return_interval = (batch_cost * RETURN_COST_FACTOR).clamp(min_interval, max_interval);
        let mut candidates = Candidates::new(table);
        let is_enabled = period != Duration::MAX && candidates.nodes.len() >= MIN_NODE_COUNT;
        let mut latest_costs = vec![PathCost::FAST; candidates.nodes.len()];
        for (node, latest) in candidates.nodes.iter_mut().zip(&mut latest_costs) {
            node.may_return = node.has_lost_roles();
            if let Some(history) = self.nodes.get(&node.node_id).filter(|_| is_enabled) {
                let held_cost = history.get_held_cost(now, period, return_interval);
                *latest = history.latest;
                node.cost = history.get_peak().select_slower(held_cost.unwrap_or(PathCost::FAST));
                if node.current.primary_count == 0 {
                    *latest = node.cost;
                }
                node.may_return &=
                    self.returned_at.is_none_or(|time| now - time >= return_interval)
                        && history.changed_at.is_none_or(|time| now - time >= return_interval)
                        && held_cost.is_none()
                        && node.cost.get_slowdown() < RETURN_SLOWDOWN;
            }
        }
        candidates.select_relievable(&FailureDomains::new(table));
        let pause_cost = self.batch_cost.estimate_pause(input.round_time);
        let [min_tolerance, max_tolerance] = PATH_TOLERANCES;
        let tolerance = pause_cost.div_duration_f64(period).max(min_tolerance).min(max_tolerance);
        let Substitution { shares, substitutes, .. } =
            Substitution::new(table, &candidates, 1.0 + tolerance);
        self.update_regret(elapsed, &candidates, &latest_costs, &shares);
        if self.batch_cost.get_running_since(now, period).is_none() {
            self.regret.evaluate_last_plan(elapsed);
        }
        // The first plan needs a verdict, so that `status` shows why shards have moved.
        let is_repaid = self.regret.is_repaid(pause_cost, period)
            && (has_plan || input.slow_nodes.iter().next().is_some());
        let is_return_due =
            candidates.nodes.iter().zip(&shares).any(|(node, share)| is_return(node, *share));
        if is_repaid || is_return_due {
            tracing::debug!(
                table_version = table.version,
                is_repaid,
                regret = ?self.regret,
                ?batch_cost,
                round_time = ?input.round_time,
                nodes = describe_plan(table, &candidates, &shares, input.slow_nodes),
                "planned the shares of the nodes"
            );
            self.plan =
                Some(SpeedPlan { reliefs: list_reliefs(table, &candidates, &shares), substitutes });
        }
    }

    /// The copies of a batch slow other nodes down, so only those that it has changed are sampled meanwhile.
    fn record_samples(&mut self, now: Instant, input: &SpeedInput, period: Duration) {
        let is_new_period = now - self.rotated_at >= period;
        if is_new_period {
            self.rotated_at = now;
        }
        let running_since = self.batch_cost.get_running_since(now, period);
        for (node_id, history) in &mut self.nodes {
            if running_since.is_none() || history.changed_at == running_since {
                let report = input.slow_nodes.get_report(*node_id);
                history.latest =
                    report.map_or(PathCost::FAST, |it| PathCost::from_report(it, input.round_time));
            }
            if is_new_period {
                history.peaks = [PathCost::FAST, history.peaks[0]];
            }
            history.peaks[0] = history.peaks[0].select_slower(history.latest);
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

impl NodeHistory {
    /// Returns whether the share has changed.
    fn update_share(&mut self, now: Instant, absent_count: usize, period: Duration) -> bool {
        let previous_count = mem::replace(&mut self.absent_count, absent_count);
        if absent_count > previous_count {
            let memory = period.saturating_mul(RELAPSE_PERIOD_COUNT);
            if let Some(returned_at) = self.returned_at.take() {
                self.relapse_count =
                    (self.relapse_count + 1) * u32::from(now - returned_at < memory);
            }
            self.held_cost = Some(self.get_peak());
        } else if absent_count < previous_count {
            (self.held_cost, self.returned_at) = (None, Some(now));
        } else {
            return false;
        }
        self.changed_at = Some(now);
        true
    }

    fn get_peak(&self) -> PathCost {
        self.peaks[0].select_slower(self.peaks[1])
    }

    fn get_held_cost(
        &self,
        now: Instant,
        period: Duration,
        return_interval: Duration,
    ) -> Option<PathCost> {
        let period_count =
            MIN_HOLD_PERIOD_COUNT << self.relapse_count.min(MAX_ABSENCE_PERIOD_COUNT);
        let max_time =
            period.saturating_mul(MAX_ABSENCE_PERIOD_COUNT) - return_interval.saturating_mul(2);
        let hold_time = period.saturating_mul(period_count).min(max_time);
        let is_held = self.changed_at.is_some_and(|time| now - time < hold_time);
        self.held_cost.filter(|_| is_held)
    }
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
/// report follows as `CPU wait percent/wake delay/write latency/round trip`, in microseconds.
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
            format!(" {}/{wake}/{write}/{round_trip}", speed.cpu_wait_percent)
        });
        let (address, figures) =
            (&table.members[&node.node_id].address, figures.unwrap_or_default());
        format!("{address} {old}>{new} {:.2}+{:.2}{figures}", node.cost.cpu_factor, node.cost.delay)
    };
    candidates.nodes.iter().zip(shares).map(describe_node).collect::<Vec<_>>().join(", ")
}
