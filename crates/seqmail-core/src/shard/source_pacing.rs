//! What a shard's actors show about the pace of a model's sources.

use std::collections::{BTreeMap, BTreeSet};

use super::ShardHost;
use super::delays::get_overdue_time;
use crate::format::peer::PacingProperty;
use crate::id::GroupId;
use crate::image::ShardLog;
use crate::time::{Instant, WallTime};
use crate::turn::VoteSource;

/// Each property that at least one actor of a group has.
pub(crate) type PacingProperties = BTreeSet<(GroupId, PacingProperty)>;

impl ShardHost {
    /// Visits every actor. `next_steps` gets each group's `PacingProperty::NextStep`.
    pub fn collect_pacing_properties(
        &self,
        now: Instant,
        log: &ShardLog,
        properties: &mut PacingProperties,
        next_steps: &mut BTreeMap<GroupId, u64>,
    ) {
        for (cell, actor) in self.cells.iter().zip(&log.image.actors) {
            let group = actor.id.group;
            if let Some(step) = cell.step.as_deref().filter(|_| !actor.voters.is_empty()) {
                if self.get_wait_time(now, step) <= get_overdue_time(step, actor) {
                    let lowest = next_steps.entry(group).or_insert(u64::MAX);
                    *lowest = actor.estimate_next_step().min(*lowest);
                }
                if actor.get_step_period() > 0 {
                    properties.insert((group, PacingProperty::StepRate));
                }
            } else if actor.timers.find_next_due(0).is_some()
                && actor.get_vote_history().summary.source == Some(VoteSource::Timer)
            {
                properties.insert((group, PacingProperty::VoteTimer));
                if cell.schedule.is_waiting_for_room {
                    properties.insert((group, PacingProperty::BlockedVoteTimer));
                }
            }
        }
    }

    /// Iterates over the groups of the actors that wait for room, and whose last turn or next timer is
    /// before `deadline`, with repetitions.
    pub fn iter_blocked_groups(
        &self,
        deadline: WallTime,
        log: &ShardLog,
    ) -> impl Iterator<Item = GroupId> {
        self.room_waiters.get_slots().iter().filter_map(move |&slot| {
            let (cell, actor) = (&self.cells[slot as usize], &log.image.actors[slot as usize]);
            (cell.schedule.started_at <= deadline || actor.timers.has_due_timer(deadline))
                .then_some(actor.id.group)
        })
    }
}
