//! Keeps an actor from starting a turn while this node still runs one for an earlier primary.
//!
//! Such an actor counts as running, so parking, checkpoints and `status` treat it as any slow one.

use rustc_hash::FxHashSet;

use super::ShardHost;
use super::scheduler::TurnState;
use crate::id::{ActorId, Epoch, Slot};
use crate::time::WallTime;

/// A turn that has outlasted its primary.
pub(crate) struct DiscardedTurn {
    pub primary_epoch: Epoch,
    pub started_at: WallTime,
    /// Its call has other turns, and so is abandoned after `Timeouts::batch_call`.
    pub has_shared_call: bool,
}

impl ShardHost {
    /// Returns the turns that this primary has started and not finished.
    pub fn iter_unfinished_turns(&self) -> impl Iterator<Item = (ActorId, DiscardedTurn)> {
        let shared_slots: FxHashSet<_> = self.iter_shared_call_members().collect();
        Slot::enumerate(&self.runtimes).filter(|(slot, _)| self.has_own_turn(*slot)).map(
            move |(slot, runtime)| {
                let turn = DiscardedTurn {
                    primary_epoch: self.primary_epoch,
                    started_at: runtime.schedule.started_at,
                    has_shared_call: shared_slots.contains(&slot),
                };
                (runtime.schedule.id, turn)
            },
        )
    }

    /// Call before the primary's first turn.
    pub fn add_discarded_turn(&mut self, actor: ActorId, turn: &DiscardedTurn) {
        self.discarded_turns.insert(actor, turn.started_at);
    }

    pub fn remove_discarded_turn(&mut self, actor: ActorId) {
        if self.discarded_turns.remove(&actor).is_some()
            && let Some(&slot) = self.slots.get(&actor)
            && let schedule = &mut self.runtimes[slot].schedule
            && schedule.state == TurnState::Running
        {
            schedule.state = TurnState::Idle;
            self.scheduler.wake_actor(slot, schedule);
        }
    }

    /// Whether the actor is in a turn that this primary has started.
    pub(super) fn has_own_turn(&self, slot: Slot) -> bool {
        let schedule = &self.runtimes[slot].schedule;
        schedule.state == TurnState::Running && !self.discarded_turns.contains_key(&schedule.id)
    }

    /// Takes an actor that has left the run queue, if it has a discarded turn.
    #[inline]
    pub(super) fn try_await_discarded_turn(&mut self, slot: Slot) -> bool {
        if self.discarded_turns.is_empty() {
            return false;
        }
        let schedule = &mut self.runtimes[slot].schedule;
        let Some(&started_at) = self.discarded_turns.get(&schedule.id) else { return false };
        (schedule.state, schedule.started_at) = (TurnState::Running, started_at);
        true
    }
}
