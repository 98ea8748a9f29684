//! Saves each state with events again after the shard's replicas have changed. The driver's save
//! replaces the events with bytes, unless every replica is known to reproduce them.

use super::ShardHost;
use super::scheduler::TurnState;
use crate::id::{Epoch, NodeId, RecordIndex, Slot};
use crate::image::{ActorMut, ShardLog};
use crate::placement::Table;
use crate::replication::CommitIndex;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Resave {
    #[default]
    None,
    /// A turn that is running may have saved for the previous replicas.
    Due,
    /// The next recorded turn completes it.
    Started,
}

#[derive(Default)]
pub(super) struct Resaves {
    /// The epoch, and the standby with its `join_version`.
    replicas: Option<(Epoch, Option<(NodeId, u64)>)>,
    /// Includes each actor that has yet to save.
    slots: Vec<Slot>,
    /// The record that covers the last save, until it commits.
    index: Option<RecordIndex>,
}

impl ShardHost {
    /// Whether a committed state may have events that a replica does not reproduce.
    pub fn has_resaves(&self) -> bool {
        !self.resaves.slots.is_empty() || self.resaves.index.is_some()
    }

    /// Does nothing if `table` has the same replicas as the last one.
    pub fn start_resaves(
        &mut self,
        table: &Table,
        log: &mut ShardLog,
        is_selected: impl Fn(ActorMut<'_>) -> bool,
    ) {
        let Some(assignment) = table.get_assignment(self.shard) else { return };
        let standby =
            assignment.standby.and_then(|id| Some((id, table.members.get(&id)?.join_version)));
        let replicas = Some((assignment.epoch, standby));
        if std::mem::replace(&mut self.resaves.replicas, replicas) == replicas {
            return;
        }
        // The first save that the filter selects has only room for events, so a running turn of
        // another actor records none.
        let slots = Slot::enumerate(&self.runtimes).map(|(slot, _)| slot);
        let slots: Vec<_> =
            slots.filter(|slot| is_selected(log.image.get_actor_mut(*slot))).collect();
        for &slot in &slots {
            // As after a move, a suspended actor tries its input again.
            self.resume_actor(slot);
            let schedule = &mut self.runtimes[slot].schedule;
            schedule.resave = Resave::Due;
            self.scheduler.wake_actor(slot, schedule);
        }
        if !slots.is_empty() {
            self.resaves.slots = slots;
        }
    }

    /// Returns true once, when the last save has committed. An actor whose state does not load here
    /// is suspended, and is not awaited: it may load on another replica.
    #[inline]
    pub fn advance_resaves(&mut self, commit_index: CommitIndex, log: &mut ShardLog) -> bool {
        let Resaves { slots, index, .. } = &mut self.resaves;
        let is_finished = |slot: &mut Slot| {
            let schedule = &self.runtimes[*slot].schedule;
            schedule.resave == Resave::None || schedule.state == TurnState::Suspended
        };
        while slots.pop_if(is_finished).is_some() {
            *index = Some(log.get_covering_index());
        }
        slots.is_empty() && index.take_if(|index| commit_index.covers(*index)).is_some()
    }
}
