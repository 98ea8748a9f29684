//! Finds the step actors that lack votes only because they are ahead of their recipients, such as a
//! broadcast whose input was all sent at the start.
//!
//! A sender does not know whether its votes were taken, so the node's own actors of the recipients'
//! groups stand for the recipients.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::delays::get_overdue_time;
use super::{PacingProperties, ShardHost};
use crate::format::peer::PacingProperty;
use crate::id::{GroupId, StepNumber};
use crate::image::{ActorImage, ShardLog};
use crate::time::Instant;
use crate::turn::Application;

pub(crate) struct DownstreamProgress {
    /// For each group, by step number: the least idle time of the actors that have yet to run that
    /// step, in the other groups that depend on its votes.
    idle_times: BTreeMap<GroupId, BTreeMap<StepNumber, Duration>>,
    /// The groups whose votes reach an actor with a step rate.
    rate_limited_groups: BTreeSet<GroupId>,
    /// The groups that vote on a timer's schedule, and the reductions that pass their votes on.
    clock_groups: BTreeSet<GroupId>,
}

impl DownstreamProgress {
    pub fn build<'a>(
        now: Instant,
        shards: impl Iterator<Item = (&'a ShardHost, &'a ShardLog)>,
        properties: &PacingProperties,
        application: &Application,
    ) -> Self {
        let mut upstream_groups = BTreeMap::new();
        let mut groups = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (host, log) in shards {
            for (runtime, actor) in host.runtimes.iter().zip(log.image.iter_actors()) {
                let Some(step) = runtime.step.as_deref().filter(|_| !actor.voters.is_empty())
                else {
                    continue;
                };
                let wait_time = host.get_wait_time(now, step);
                let is_overdue = wait_time > get_overdue_time(step, actor);
                let idle_time = if is_overdue { wait_time } else { Duration::ZERO };
                let upstream = upstream_groups.entry(actor.id.group);
                for group in
                    &*upstream.or_insert_with_key(|id| find_upstream_groups(*id, application))
                {
                    let entry = groups.entry(*group).or_default().entry(actor.estimate_next_step());
                    entry.and_modify(|least| *least = idle_time.min(*least)).or_insert(idle_time);
                }
            }
        }
        for idle_times in groups.values_mut() {
            let mut least = Duration::MAX;
            for idle_time in idle_times.values_mut() {
                least = least.min(*idle_time);
                *idle_time = least;
            }
        }
        Self {
            idle_times: groups,
            rate_limited_groups: find_rate_limited_groups(properties, application),
            clock_groups: find_clock_groups(properties, application),
        }
    }

    pub(super) fn is_clock(&self, group: GroupId) -> bool {
        self.clock_groups.contains(&group) && !self.is_rate_limited(group)
    }

    pub(super) fn is_rate_limited(&self, group: GroupId) -> bool {
        self.rate_limited_groups.contains(&group)
    }

    /// Returns the part of `wait_time` in which the recipients of `actor` have made no progress.
    pub(super) fn limit_wait_time(
        &self,
        actor: &ActorImage,
        wait_time: Duration,
        application: &Application,
    ) -> Duration {
        let Some(idle_times) = self.idle_times.get(&actor.id.group) else {
            // A reducer has recipients, and their nodes report it if they wait.
            let is_reducer =
                application.groups.get(&actor.id.group).is_some_and(|it| it.is_reduction);
            return if is_reducer { Duration::ZERO } else { wait_time };
        };
        let least = idle_times.range(..=actor.estimate_next_step()).next_back();
        least.map_or(wait_time, |(_, idle_time)| wait_time.min(*idle_time))
    }
}

pub(crate) fn find_rate_limited_groups(
    properties: &PacingProperties,
    application: &Application,
) -> BTreeSet<GroupId> {
    let rates = properties.iter().filter(|(_, property)| *property == PacingProperty::StepRate);
    rates.flat_map(|(group, _)| find_upstream_groups(*group, application)).collect()
}

fn find_clock_groups(
    properties: &PacingProperties,
    application: &Application,
) -> BTreeSet<GroupId> {
    let is_clock = |group: &GroupId| {
        properties.contains(&(*group, PacingProperty::VoteTimer))
            && !properties.contains(&(*group, PacingProperty::BlockedVoteTimer))
    };
    let groups = application.groups.iter().filter(|(id, group)| {
        is_clock(id) || (group.is_reduction && group.voter_groups.iter().any(is_clock))
    });
    groups.map(|(id, _)| *id).collect()
}

/// Returns the other groups whose votes reach `group`, directly or through other step actors.
fn find_upstream_groups(group: GroupId, application: &Application) -> BTreeSet<GroupId> {
    let (mut found, mut pending) = (BTreeSet::new(), vec![group]);
    while let Some(next) = pending.pop() {
        let voter_groups = application.get_voter_groups(next).iter();
        pending.extend(voter_groups.filter(|id| **id != group && found.insert(**id)));
    }
    found
}
