//! What a shard's actors show about the structure of a step model, for monitoring.

use std::collections::BTreeMap;

use super::ShardHost;
use crate::id::{GroupId, Slot};
use crate::image::ShardLog;
use crate::metrics::{GroupSummary, build_key_ranges};
use crate::turn::{Application, VoteSource};

/// Visits every actor of `shards`, and the voters of those that can have one in another group.
pub(crate) fn summarize_groups<'a>(
    shards: impl Iterator<Item = (&'a ShardHost, &'a ShardLog)>,
    application: &Application,
) -> BTreeMap<GroupId, GroupSummary> {
    let mut summaries = BTreeMap::<_, GroupSummary>::new();
    let mut voter_keys = BTreeMap::<_, Vec<_>>::new();
    let actors = shards.flat_map(|(host, log)| {
        Slot::enumerate(&host.runtimes).zip(log.image.iter_actors()).map(move |it| (host, it))
    });
    for (host, ((slot, runtime), actor)) in actors {
        let group = actor.id.group;
        if let step @ 1.. = actor.count_run_steps() {
            let summary = summaries.entry(group).or_default();
            summary.highest_step = step.max(summary.highest_step);
        }
        if runtime.step.is_some() && !actor.voters.is_empty() {
            summaries.entry(group).or_default().has_step_rate |= actor.get_step_period() > 0;
            let voters = actor.voters.iter().map(|index| actor.inbound.get_peer(*index as usize));
            // They are sorted by group.
            if application.get_voter_groups(group).iter().any(|other| *other != group) {
                let lower = voters.clone().take_while(|voter| voter.group < group);
                for voter in lower.chain(voters.rev().take_while(|voter| voter.group > group)) {
                    voter_keys.entry((group, voter.group)).or_default().push(voter.key);
                }
            }
        } else if actor.get_vote_history().summary.source == Some(VoteSource::Timer)
            && actor.timers.find_next_due(0).is_some()
        {
            let summary = summaries.entry(group).or_default();
            summary.has_vote_timer = true;
            summary.has_blocked_vote_timer |= host.is_delayed_by_room(slot, actor);
        }
    }
    for ((group, voter_group), keys) in voter_keys {
        summaries.entry(group).or_default().voter_keys.insert(voter_group, build_key_ranges(keys));
    }
    for (id, summary) in &mut summaries {
        summary.is_reduction = application.groups.get(id).is_some_and(|group| group.is_reduction);
    }
    summaries
}

/// Returns whether, by the declared voter groups, another node may report for a step actor of
/// `group` that waits: it is a reducer, or its votes can reach steps on which it does not depend.
pub(crate) fn may_have_consumer(group: GroupId, application: &Application) -> bool {
    let can_reach = |source: GroupId, target: GroupId| {
        let (mut upstream, mut index) = (vec![target], 0);
        while let Some(&next) = upstream.get(index) {
            for voter_group in application.get_voter_groups(next) {
                upstream.extend((!upstream.contains(voter_group)).then_some(*voter_group));
            }
            index += 1;
        }
        upstream.contains(&source)
    };
    application.groups.iter().any(|(&id, other)| match other.is_reduction {
        true => id == group,
        false => can_reach(group, id) && !can_reach(id, group),
    })
}
