//! What a shard's actors show about the pace of a model's sources.

use std::collections::BTreeSet;

use super::ShardHost;
use crate::format::peer::PacingProperty;
use crate::id::GroupId;
use crate::image::ShardLog;
use crate::time::WallTime;
use crate::turn::VoteSource;

/// Each property that at least one actor of a group has.
pub(crate) type PacingProperties = BTreeSet<(GroupId, PacingProperty)>;

impl ShardHost {
    /// Visits every actor.
    pub fn collect_pacing_properties(&self, log: &ShardLog, properties: &mut PacingProperties) {
        for (runtime, actor) in self.runtimes.iter().zip(log.image.iter_actors()) {
            let group = actor.id.group;
            if runtime.step.is_some() && !actor.voters.is_empty() {
                if actor.get_step_period() > 0 {
                    properties.insert((group, PacingProperty::StepRate));
                }
            } else if actor.timers.find_next_due(0).is_some()
                && actor.get_vote_history().summary.source == Some(VoteSource::Timer)
            {
                properties.insert((group, PacingProperty::VoteTimer));
                if runtime.schedule.is_waiting_for_room {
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
            let (runtime, actor) = (&self.runtimes[slot], log.image.get_actor(slot));
            (runtime.schedule.started_at <= deadline || actor.timers.has_due_timer(deadline))
                .then_some(actor.id.group)
        })
    }
}
