//! A primary's part in a consistent cut, and in the pause of a final checkpoint.
//!
//! From its snapshot until every shard has one, a shard releases nothing newer than its snapshot.
//! So no snapshot has the receipt of a send, or has dropped a send for an acknowledgement, that
//! another snapshot lacks. Turns continue meanwhile.

use std::mem;

use bytes::Bytes;

use super::scheduler::TurnState;
use super::{ActorRuntime, ShardHost};
use crate::format::client::{RequestId, Response, SnapshotReply};
use crate::id::{ActorId, ConnectionId, RecordIndex, Slot};
use crate::image::{ActorMut, ShardLog};
use crate::time::Instant;
use crate::turn::Turn;

/// Withholds the output of the records after `index`. It ends with the primary.
pub(super) struct OutputHold {
    connection: ConnectionId,
    snapshot_id: RequestId,
    index: RecordIndex,
    expires_at: Instant,
}

impl ActorRuntime {
    fn is_live(&self) -> bool {
        match self.schedule.state {
            TurnState::Running => true,
            TurnState::Suspended => false,
            TurnState::Idle | TurnState::Queued => self.behavior.is_some(),
        }
    }
}

impl ShardHost {
    /// `log` must have no open record.
    pub fn hold_output(
        &mut self,
        connection: ConnectionId,
        snapshot_id: RequestId,
        expires_at: Instant,
        log: &ShardLog,
    ) {
        let index = if planted_bug!(CheckpointOutputNotWithheld) {
            RecordIndex::MAX
        } else {
            log.image.position.get_record_index()
        };
        self.holds.push(OutputHold { connection, snapshot_id, index, expires_at });
    }

    /// Ends the hold, and confirms it after a new commit, which a replaced primary cannot make.
    /// Returns false if the hold has ended already.
    pub fn confirm_hold(
        &mut self,
        connection: ConnectionId,
        snapshot_id: RequestId,
        log: &mut ShardLog,
    ) -> bool {
        let hold_count = self.holds.len();
        self.end_holds(|other_connection, other_id| {
            (other_connection, other_id) == (connection, snapshot_id)
        });
        let is_intact = self.holds.len() < hold_count || planted_bug!(CheckpointLostHoldConfirmed);
        if is_intact {
            log.request_commit();
            let (shard, reply) = (self.shard, SnapshotReply::Confirmed);
            self.respond(log, connection, Response::Snapshot { snapshot_id, shard, reply });
        }
        is_intact
    }

    pub fn end_holds(&mut self, is_ended: impl Fn(ConnectionId, RequestId) -> bool) {
        self.holds.retain(|hold| !is_ended(hold.connection, hold.snapshot_id));
    }

    /// Returns the last record whose output no hold withholds.
    pub(super) fn get_publishable_index(&mut self, now: Instant) -> RecordIndex {
        self.holds.retain(|hold| now < hold.expires_at || planted_bug!(CheckpointHoldNeverExpires));
        self.holds.iter().map(|hold| hold.index).min().unwrap_or(RecordIndex::MAX)
    }

    /// Keeps clients from sending, receiving and acknowledging.
    pub fn end_sessions(&mut self, log: &ShardLog) {
        for session in mem::take(&mut self.sessions).into_values() {
            let response = Response::SessionMoved { attempt: session.attempt };
            self.respond(log, session.connection, response);
        }
    }

    /// Whether the actor's object is in memory, or a running turn may have it.
    pub fn is_actor_live(&self, actor: ActorId) -> bool {
        self.slots.get(&actor).is_some_and(|slot| self.runtimes[*slot].is_live())
    }

    /// Appends the recorded state of each live actor that `is_selected`.
    pub(crate) fn collect_live_states(
        &self,
        log: &mut ShardLog,
        is_selected: impl Fn(ActorMut<'_>) -> bool,
        states: &mut Vec<(ActorId, Bytes)>,
    ) {
        for (&actor, &slot) in &self.slots {
            if self.runtimes[slot].is_live() && is_selected(log.image.get_actor_mut(slot)) {
                states.extend(log.image.get_actor_mut(slot).share_state().map(|it| (actor, it)));
            }
        }
    }

    /// Gives each live actor that `is_selected` a turn that saves it, and returns their number.
    pub(crate) fn save_live_actors(
        &mut self,
        log: &mut ShardLog,
        is_selected: impl Fn(ActorMut<'_>) -> bool,
    ) -> usize {
        let mut count = 0;
        for (slot, runtime) in Slot::enumerate(&mut self.runtimes) {
            if runtime.is_live() && is_selected(log.image.get_actor_mut(slot)) {
                runtime.schedule.is_save_due = true;
                self.scheduler.wake_actor(slot, &mut runtime.schedule);
                count += 1;
            }
        }
        count
    }

    /// Returns the actor to its last record, because the turn ended during a pause.
    pub fn discard_turn(&mut self, turn: &mut Turn) {
        if !turn.is_abandoned() {
            self.restart_turn(turn.owner.slot, turn.timer.is_some());
        }
        turn.drop_actor();
    }

    /// Returns a running actor to its last record, and queues it again.
    pub(super) fn restart_turn(&mut self, slot: Slot, is_timer: bool) {
        self.reset_actor(slot, is_timer).schedule.state = TurnState::Idle;
        self.scheduler.wake_actor(slot, &mut self.runtimes[slot].schedule);
    }

    pub(super) fn undo_turn(&mut self, turn: &mut Turn) -> &mut ActorRuntime {
        turn.drop_actor();
        self.reset_actor(turn.owner.slot, turn.timer.is_some())
    }

    fn reset_actor(&mut self, slot: Slot, is_timer: bool) -> &mut ActorRuntime {
        let runtime = &mut self.runtimes[slot];
        runtime.inputs.roll_back();
        (runtime.schedule.unrecorded_since, runtime.schedule.is_save_due) = (None, false);
        runtime.schedule.is_timer_due |= is_timer;
        runtime
    }
}
