//! Decides which slow nodes lose their roles, and when they get them back.
//!
//! A limit of bandwidth or CPU time is invisible without load. So a node returns on probation, with
//! a few primaries, and waits longer for the next one each time that it turns out to be slow again.
//! Every duration here is a multiple of the `period`, which is `Timeouts::overload`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::BUDGET_DIVISOR;
use crate::id::NodeId;
use crate::metrics::{SlowResource, Slowness};
use crate::placement::{Relief, SHARDS_PER_NODE, Table};
use crate::speed::SlowNodes;
use crate::time::Instant;

const PROBATION_PRIMARY_COUNT: u8 = SHARDS_PER_NODE as u8 / 4;
/// How many periods a node stays without roles, by its number of relapses.
const WAIT_PERIOD_COUNTS: [u32; 3] = [2, 4, 8];
/// A node that is slow again within this many periods of its return has relapsed.
const RELAPSE_PERIOD_COUNT: u32 = 12;
/// A round is assumed to take this long, and to wait for so many writes, and round trips or wake-ups.
const ROUND_TIME: Duration = Duration::from_millis(100);
const ROUND_WRITE_COUNT: u32 = 2;
const ROUND_HOP_COUNT: u32 = 5;
/// The least predicted speedup for a change, and for one within a period of the previous change.
const MIN_SPEEDUP_PERCENT: u64 = 110;
const URGENT_SPEEDUP_PERCENT: u64 = 150;
/// With a full budget, a node must be this much slower than a relieved one to replace it.
const REPLACEMENT_PERCENT: u64 = 150;
/// How many periods a disk or network verdict must last for a new relief, by the number of rotations.
const VERDICT_PERIOD_COUNTS: [u32; 7] = [0, 0, 2, 4, 8, 16, 32];
/// The rotation count expires after this many periods without a new relief for a disk or network.
const ROTATION_PERIOD_COUNT: u32 = 64;

#[derive(Default)]
pub(super) struct Reliefs {
    histories: BTreeMap<NodeId, History>,
    last_change_at: Option<Instant>,
    last_io_relief: Option<IoRelief>,
}

/// The start of a relief for a slow disk or network. Its copies can make another node slow, whose
/// relief starts more copies. Such a verdict ends with the copies, unlike that of a slow machine.
struct IoRelief {
    node_id: NodeId,
    started_at: Instant,
    /// How often such a relief has gone to another node than the previous one, after one had ended.
    rotation_count: usize,
    has_any_relief_ended: bool,
}

struct History {
    primary_limit: Option<u8>,
    changed_at: Instant,
    relapse_count: usize,
}

/// A node that is relieved, or could be.
struct Candidate {
    node_id: NodeId,
    relief: Relief,
    /// The percentage of the median node's time that it is expected to need with all its roles.
    slowdown_percent: u64,
    /// The budget goes to the highest.
    priority: u64,
    is_new: bool,
}

impl Reliefs {
    pub fn handle_table(&mut self, now: Instant, table: &Table, period: Duration) {
        self.count_rotations(now, table, period);
        let memory = period.saturating_mul(RELAPSE_PERIOD_COUNT);
        self.histories.retain(|node_id, history| {
            table.members.contains_key(node_id)
                && (history.primary_limit.is_some() || now - history.changed_at < memory)
        });
        for (&node_id, member) in &table.members {
            let primary_limit = member.relief.map(|relief| relief.primary_limit);
            let previous = self.histories.get(&node_id);
            if primary_limit != previous.and_then(|history| history.primary_limit) {
                let relapse_count = previous.map_or(0, |history| {
                    history.relapse_count + usize::from(primary_limit == Some(0))
                });
                self.histories
                    .insert(node_id, History { primary_limit, changed_at: now, relapse_count });
                self.last_change_at = Some(now);
            }
        }
    }

    /// Call before `histories` is updated from `table`.
    fn count_rotations(&mut self, now: Instant, table: &Table, period: Duration) {
        let was_relieved =
            |id: &NodeId| self.histories.get(id).is_some_and(|it| it.primary_limit.is_some());
        let has_ended =
            table.members.iter().any(|(id, it)| it.relief.is_none() && was_relieved(id));
        let started = table.members.iter().find(|(id, member)| {
            member.relief.is_some_and(|it| it.resource != SlowResource::Cpu) && !was_relieved(id)
        });
        if let Some(last) = &mut self.last_io_relief {
            last.has_any_relief_ended |= has_ended;
        }
        if let Some((&node_id, _)) = started {
            let rotation_count = self.get_recent_io_relief(now, period).map_or(0, |last| {
                last.rotation_count
                    + usize::from(last.has_any_relief_ended && last.node_id != node_id)
            });
            self.last_io_relief = Some(IoRelief {
                node_id,
                started_at: now,
                rotation_count,
                has_any_relief_ended: false,
            });
        }
    }

    fn get_recent_io_relief(&self, now: Instant, period: Duration) -> Option<&IoRelief> {
        let lifetime = period.saturating_mul(ROTATION_PERIOD_COUNT);
        self.last_io_relief.as_ref().filter(|last| now - last.started_at < lifetime)
    }

    /// Returns the members whose relief changes. Changes wait for the end of a period and so share
    /// one pause, unless a node is much slower than all that keep their roles.
    pub fn decide_changes(
        &self,
        now: Instant,
        table: &Table,
        slow_nodes: &SlowNodes,
        period: Duration,
    ) -> Vec<(NodeId, Option<Relief>)> {
        let eligible: Vec<_> =
            table.members.keys().copied().filter(|id| table.is_eligible(*id)).collect();
        let budget = if period == Duration::MAX { 0 } else { eligible.len() / BUDGET_DIVISOR };
        let mut candidates: Vec<_> = (eligible.iter())
            .filter_map(|&id| {
                self.build_candidate(now, table, id, slow_nodes.get_slowness(id), period)
            })
            .collect();
        candidates.sort_by_key(|candidate| Reverse(candidate.priority));
        // The time of a round, if `is_relieved` says which indexes of `candidates` have no role.
        let predict_time = |is_relieved: &dyn Fn(usize) -> bool| {
            let kept = (0..candidates.len()).filter(|index| !is_relieved(*index));
            let node_count = eligible.len() - candidates.len() + kept.clone().count();
            let slowdown = kept.map(|index| candidates[index].slowdown_percent).fold(100, u64::max);
            slowdown * table.assignments.len().div_ceil(node_count.max(1)) as u64
        };
        // The first `count` candidates, and as many relieved ones as the budget leaves room for.
        let select = |count: usize| {
            let relieved = (count..candidates.len()).filter(|index| !candidates[*index].is_new);
            let mut is_selected = vec![false; candidates.len()];
            (0..count).chain(relieved).take(budget).for_each(|index| is_selected[index] = true);
            let time = predict_time(&|index| is_selected[index]);
            (is_selected, time)
        };
        let current = select(0);
        let counts = 0..=budget.min(candidates.len());
        let best = counts.map(select).min_by_key(|(_, time)| *time).expect("the range has 0");
        let speedup_percent = 100 * current.1 / best.1;
        let (is_selected, _) = if speedup_percent >= MIN_SPEEDUP_PERCENT { best } else { current };
        let selected = candidates.iter().zip(is_selected).filter(|(_, is_selected)| *is_selected);
        let reliefs: BTreeMap<_, _> = selected.map(|(it, _)| (it.node_id, it.relief)).collect();
        let changes: Vec<_> = (eligible.iter().map(|id| (*id, reliefs.get(id).copied())))
            .filter(|(node_id, relief)| table.members[node_id].relief != *relief)
            .collect();
        let has_relapse = changes.iter().any(|(node_id, relief)| {
            table.members[node_id].relief.is_some()
                && relief.is_some_and(|it| it.primary_limit == 0)
        });
        let is_due = self.last_change_at.is_none_or(|time| now - time >= period);
        if is_due || has_relapse || budget == 0 || speedup_percent >= URGENT_SPEEDUP_PERCENT {
            changes
        } else {
            Vec::new()
        }
    }

    /// Returns `None` for a node that is not slow, or has passed its probation.
    fn build_candidate(
        &self,
        now: Instant,
        table: &Table,
        node_id: NodeId,
        slowness: Option<Slowness>,
        period: Duration,
    ) -> Option<Candidate> {
        let (current, history) = (table.members[&node_id].relief, self.histories.get(&node_id));
        let rotation_count =
            self.get_recent_io_relief(now, period).map_or(0, |it| it.rotation_count);
        let min_io_duration = period.saturating_mul(
            VERDICT_PERIOD_COUNTS[rotation_count.min(VERDICT_PERIOD_COUNTS.len() - 1)],
        );
        let slowness = slowness.filter(|it| {
            current.is_some() || it.resource == SlowResource::Cpu || it.duration >= min_io_duration
        });
        // A first verdict counts once it has cost a fifth of a period, which a single stall does not.
        let is_confirmed = |slowness: &Slowness| {
            let lost_time =
                slowness.duration.saturating_mul(predict_slowdown_percent(*slowness) - 100);
            history.is_some() || lost_time / 100 >= period / 5
        };
        let measured = slowness.filter(is_confirmed).map(|slowness| Relief {
            resource: slowness.resource,
            slowdown_percent: predict_slowdown_percent(slowness),
            primary_limit: 0,
        });
        let has_waited = |period_count| {
            history.is_some_and(|it| now - it.changed_at >= period.saturating_mul(period_count))
        };
        let relapse_count = history.map_or(0, |history| history.relapse_count);
        let wait_period_count = WAIT_PERIOD_COUNTS[relapse_count.min(WAIT_PERIOD_COUNTS.len() - 1)];
        let relief = match (current, measured) {
            (Some(current), Some(_)) if current.primary_limit == 0 => current,
            (_, Some(measured)) => measured,
            (Some(current), None) if current.primary_limit > 0 => {
                (!has_waited(1)).then_some(current)?
            }
            (Some(current), None) if has_waited(wait_period_count) => {
                Relief { primary_limit: PROBATION_PRIMARY_COUNT, ..current }
            }
            (current, None) => current?,
        };
        let slowdown_percent: u64 = match measured.unwrap_or(relief) {
            Relief { primary_limit: 0, slowdown_percent, .. } => slowdown_percent.into(),
            _ => 100,
        };
        // A shard that fills any link or disk makes its next node slow too, and would never settle.
        let is_irreplaceable =
            measured.is_none() && relief.primary_limit == 0 && relief.resource != SlowResource::Cpu;
        let priority = match current {
            None => slowdown_percent * 100,
            Some(_) if is_irreplaceable => u64::MAX,
            Some(_) => slowdown_percent * REPLACEMENT_PERCENT,
        };
        Some(Candidate { node_id, relief, slowdown_percent, priority, is_new: current.is_none() })
    }
}

/// A disk that is ten times slower matters only as far as a round waits for it.
fn predict_slowdown_percent(slowness: Slowness) -> u32 {
    let (wait_count, min_percent) = match slowness.resource {
        SlowResource::Cpu => (ROUND_HOP_COUNT, slowness.factor_percent),
        SlowResource::Disk => (ROUND_WRITE_COUNT, 0),
        SlowResource::Network => (ROUND_HOP_COUNT, 0),
    };
    let added_share = slowness.added_delay.saturating_mul(wait_count).div_duration_f64(ROUND_TIME);
    min_percent.max((100.0 + 100.0 * added_share) as u32)
}
