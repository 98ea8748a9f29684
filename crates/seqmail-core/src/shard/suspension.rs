//! Suspensions that the node decides on, as opposed to those after a handler's errors.

use super::ShardHost;
use super::scheduler::TurnState;
use crate::id::{ActorId, Slot};
use crate::turn::Turn;

impl ShardHost {
    /// Suspends the actor of a turn that has been started, instead of running it.
    pub fn suspend_turn(&mut self, turn: &mut Turn, error: String) {
        let runtime = self.undo_turn(turn);
        runtime.schedule.state = TurnState::Suspended;
        runtime.failures.get_or_insert_default().suspension_error = Some(error);
    }

    /// The actor must be neither queued nor running.
    pub(super) fn suspend_actor(&mut self, slot: Slot, error: String) {
        let runtime = &mut self.runtimes[slot];
        tracing::error!(actor = %runtime.schedule.id, error, "suspended an actor");
        runtime.schedule.state = TurnState::Suspended;
        runtime.failures.get_or_insert_default().suspension_error = Some(error);
    }

    /// Limits a turn that has been started, and the actor's next, to one message.
    pub fn isolate_message(&mut self, turn: &mut Turn) {
        self.runtimes[turn.owner.slot].failures.get_or_insert_default().isolated_count = 2;
        if !turn.is_step {
            // The rest stay in the mailbox, as when a batch yields.
            turn.inputs.truncate(1);
        }
    }

    pub fn end_suspension(&mut self, slot: Slot) {
        self.resume_actor(slot);
    }

    pub fn is_actor_idle(&self, actor: ActorId) -> bool {
        let runtime = self.slots.get(&actor).map(|slot| &self.runtimes[*slot]);
        runtime.is_none_or(|runtime| runtime.schedule.state == TurnState::Idle)
    }
}
