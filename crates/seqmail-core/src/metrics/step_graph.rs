//! Decides the delays that depend on actors of other nodes, from what all nodes have exported.
//!
//! An actor that is ahead of the steps that take its votes is meant to wait, and its node cannot see
//! those steps. `journal/design/health.md` has the reasons for each condition.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::{Delay, DelayCause, NodeMetrics, Severity, WorstDelays};
use crate::id::{ActorId, GroupId};

/// More ranges of one group's keys are merged, which can only hide a wait that concerns no step.
const MAX_RANGE_COUNT: usize = 64;

/// What a node's actors of one group do in a step model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSummary {
    pub is_reduction: bool,
    /// An actor has voters and a step rate.
    pub has_step_rate: bool,
    /// An actor has no voters, has last voted in a timer's turn, and has a timer.
    pub has_vote_timer: bool,
    /// Such an actor waits for room, so its recipients set its pace.
    pub has_blocked_vote_timer: bool,
    /// The highest next step of an actor that has run a step since it last skipped any.
    pub highest_step: u64,
    /// The keys of the actors' voters in each other group.
    pub voter_keys: BTreeMap<GroupId, Vec<RangeInclusive<u64>>>,
}

/// When a delay is late.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DelayCondition {
    /// The actor's votes reach no step rate. A source that outruns one has no schedule of its own.
    NoStepRate,
    /// No later layer takes the actor's votes. One that does reports the wait once it concerns it.
    NoConsumer,
    /// The backlog is from a clock, and the actor keeps up with no clock of `current_groups`.
    /// Other voters may have sent their votes ahead.
    BehindClock { voter_group: GroupId, current_groups: BTreeSet<GroupId> },
}

/// The groups that have actors, with an edge from each to the groups that take its votes.
#[derive(Default)]
struct StepGraph {
    groups: BTreeMap<GroupId, GroupSummary>,
    /// The groups that a group's votes reach, which include itself only in a cycle.
    downstream: BTreeMap<GroupId, BTreeSet<GroupId>>,
}

/// Moves each conditional delay that is late to its node's `delays`, and drops the others.
pub fn resolve_conditional_delays(nodes: &mut [&mut NodeMetrics]) {
    if nodes.iter().all(|node| node.conditional_delays.is_empty()) {
        return;
    }
    let graph = StepGraph::build(nodes.iter().flat_map(|node| &node.groups));
    for node in nodes.iter_mut() {
        let late = node.conditional_delays.extract_if(.., |(it, delay)| graph.is_late(it, delay));
        node.delays.extend(late.map(|(_, delay)| delay));
    }
    let delays = nodes.iter().flat_map(|node| &node.delays);
    let stalls: BTreeSet<_> = delays.filter_map(get_vote_stall).collect();
    for node in nodes {
        // A stall of a later layer has its origin in an earlier one that owes it a vote.
        let is_origin = |delay: &Delay| {
            get_vote_stall(delay).is_some_and(|(group, sequence)| {
                stalls.iter().any(|later| graph.reaches(group, later.0) && sequence <= later.1)
            })
        };
        let origins = node.conditional_delays.drain(..).map(|(_, delay)| delay).filter(is_origin);
        let mut worst = WorstDelays::default();
        node.delays.drain(..).chain(origins).for_each(|delay| worst.insert(delay));
        node.delays = worst.into_sorted();
    }
}

/// Returns few ranges that cover `keys`.
pub(crate) fn build_key_ranges(mut keys: Vec<u64>) -> Vec<RangeInclusive<u64>> {
    keys.sort_unstable();
    let mut gaps: Vec<_> = keys.windows(2).map(|pair| pair[1] - pair[0]).collect();
    gaps.sort_unstable_by(|left, right| right.cmp(left));
    let max_merged_gap = gaps.get(MAX_RANGE_COUNT - 1).map_or(1, |gap| *gap.max(&1));
    let runs = keys.chunk_by(|left, right| right - left <= max_merged_gap);
    runs.map(|run| run[0]..=run[run.len() - 1]).collect()
}

/// Returns the waiter's group and the awaited sequence number.
fn get_vote_stall(delay: &Delay) -> Option<(GroupId, u64)> {
    let DelayCause::Vote { waiter, sequence, .. } = delay.cause else { return None };
    (delay.severity == Severity::Stalled).then_some((waiter.group, sequence))
}

impl StepGraph {
    fn build<'a>(summaries: impl Iterator<Item = (&'a GroupId, &'a GroupSummary)>) -> Self {
        let mut graph = Self::default();
        for (id, summary) in summaries {
            let sum = graph.groups.entry(*id).or_default();
            sum.is_reduction |= summary.is_reduction;
            sum.has_step_rate |= summary.has_step_rate;
            sum.has_vote_timer |= summary.has_vote_timer;
            sum.has_blocked_vote_timer |= summary.has_blocked_vote_timer;
            for (voter_group, ranges) in &summary.voter_keys {
                sum.voter_keys.entry(*voter_group).or_default().extend_from_slice(ranges);
            }
        }
        for id in graph.groups.keys() {
            let mut pending = vec![id];
            while let Some(group) = pending.pop().map(|next| graph.groups.get(next)) {
                let voter_groups = group.into_iter().flat_map(|group| group.voter_keys.keys());
                let downstream = &mut graph.downstream;
                pending.extend(
                    voter_groups.filter(|it| downstream.entry(**it).or_default().insert(*id)),
                );
            }
        }
        graph
    }

    fn is_late(&self, condition: &DelayCondition, delay: &Delay) -> bool {
        delay.cause.get_delayed_actor().is_none_or(|actor| match condition {
            DelayCondition::NoStepRate => !self.is_rate_limited(actor.group),
            DelayCondition::NoConsumer => !self.has_consumer(actor),
            DelayCondition::BehindClock { voter_group, current_groups } => {
                // Votes that depend on the actor's own steps are always current.
                let is_independent =
                    |group| group == *voter_group || !self.reaches(actor.group, group);
                self.is_clock(*voter_group)
                    && !current_groups.iter().any(|it| self.is_clock(*it) && is_independent(*it))
            }
        })
    }

    fn reaches(&self, source: GroupId, target: GroupId) -> bool {
        self.downstream.get(&source).is_some_and(|groups| groups.contains(&target))
    }

    fn is_rate_limited(&self, source: GroupId) -> bool {
        let mut others = self.groups.iter().filter(|(id, _)| **id != source);
        others.any(|(id, group)| group.has_step_rate && self.reaches(source, *id))
    }

    /// Whether the group votes on a timer's schedule, or passes such votes on.
    fn is_clock(&self, target: GroupId) -> bool {
        let mut sources =
            self.groups.iter().filter(|(id, _)| **id == target || self.reaches(**id, target));
        sources.any(|(id, group)| {
            group.has_vote_timer && !group.has_blocked_vote_timer && !self.is_rate_limited(*id)
        })
    }

    /// Whether the actor's votes reach steps on which it does not depend itself. A reducer only
    /// passes votes on, so its recipients or its voters report for it.
    fn has_consumer(&self, actor: ActorId) -> bool {
        let is_later_layer = |(id, group): (&GroupId, &GroupSummary)| {
            !group.is_reduction && !self.reaches(*id, actor.group)
        };
        let is_consumer = |(id, group): (&GroupId, &GroupSummary)| {
            let ranges = group.voter_keys.get(&actor.group).into_iter().flatten();
            let layers = self.groups.iter().filter(|(it, _)| *it == id || self.reaches(*id, **it));
            ranges.into_iter().any(|range| range.contains(&actor.key))
                && layers.into_iter().any(is_later_layer)
        };
        self.groups.get(&actor.group).is_some_and(|group| group.is_reduction)
            || self.groups.iter().any(is_consumer)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const SOURCE: GroupId = 1;
    const LAYER: GroupId = 2;
    const READOUT: GroupId = 3;

    /// Its actors of `group` take the votes of keys 0 to 9 of each of `voter_groups`.
    fn build_node(group: GroupId, voter_groups: &[GroupId]) -> NodeMetrics {
        let voter_keys = voter_groups.iter().map(|group| (*group, vec![0..=9])).collect();
        let groups = [(group, GroupSummary { voter_keys, ..GroupSummary::default() })].into();
        NodeMetrics { groups, ..NodeMetrics::default() }
    }

    fn build_stall(cause: DelayCause) -> Delay {
        Delay {
            cause,
            duration: Duration::from_secs(40),
            severity: Severity::Stalled,
            node_id: None,
        }
    }

    fn build_vote_stall(group: GroupId, key: u64, sequence: u64) -> Delay {
        let (voter, waiter) = (ActorId { group: group - 1, key }, ActorId { group, key });
        build_stall(DelayCause::Vote { voter, sequence, waiter })
    }

    /// Returns whether the delay of an actor of `LAYER` is late beside the `other` nodes.
    fn is_late(condition: DelayCondition, delay: Delay, others: &[NodeMetrics]) -> bool {
        let mut nodes = [&[build_node(LAYER, &[SOURCE])], others].concat();
        nodes[0].conditional_delays.push((condition, delay));
        resolve_conditional_delays(&mut Vec::from_iter(&mut nodes));
        nodes[0].delays == [delay]
    }

    #[test]
    fn a_wait_is_late_unless_a_later_layer_on_any_node_takes_the_actors_votes() {
        let readout = [build_node(READOUT, &[LAYER])];
        let build_room_wait =
            |key| build_stall(DelayCause::Room { actor: ActorId { group: LAYER, key } });
        for (key, others, expected) in
            [(9, &readout[..], false), (10, &readout, true), (9, &[], true)]
        {
            for delay in [build_vote_stall(LAYER, key, 7), build_room_wait(key)] {
                assert_eq!(
                    is_late(DelayCondition::NoConsumer, delay, others),
                    expected,
                    "{delay:?}"
                );
            }
        }
    }

    #[test]
    fn neither_a_cycle_nor_a_final_reduction_reports_for_an_actor() {
        let mut reduction = build_node(READOUT, &[LAYER]);
        reduction.groups.get_mut(&READOUT).unwrap().is_reduction = true;
        let cycle = vec![build_node(READOUT, &[LAYER]), build_node(LAYER, &[READOUT])];
        for others in [vec![reduction], cycle] {
            assert!(is_late(DelayCondition::NoConsumer, build_vote_stall(LAYER, 0, 7), &others));
        }
    }

    #[test]
    fn a_stall_of_a_later_layer_names_its_origin_but_no_layer_that_is_ahead() {
        let mut readout = [build_node(READOUT, &[LAYER])];
        readout[0].delays.push(build_vote_stall(READOUT, 0, 7));
        assert!(is_late(DelayCondition::NoConsumer, build_vote_stall(LAYER, 0, 7), &readout));
        assert!(!is_late(DelayCondition::NoConsumer, build_vote_stall(LAYER, 0, 8), &readout));
    }

    #[test]
    fn key_ranges_are_exact_until_they_are_too_many() {
        assert_eq!(
            build_key_ranges(vec![7, 1, 2, 2, 3, u64::MAX]),
            [1..=3, 7..=7, u64::MAX..=u64::MAX]
        );
        let keys = (0..1000).map(|key| key * 2).chain([5000]);
        assert_eq!(build_key_ranges(keys.collect()), [0..=1998, 5000..=5000]);
    }
}
