//! Saves each state with events again after the shard's replicas have changed. The driver's save
//! replaces the events with bytes, unless every replica is known to reproduce them.
//!
//! An actor gets a turn without input for that. If it is suspended or in a long turn, the driver
//! converts its recorded state instead, as for a checkpoint.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;

use super::ShardHost;
use super::scheduler::TurnState;
use crate::format::codec::Reader;
use crate::format::patch::apply_patches;
use crate::id::{ActorId, Epoch, NodeId, RecordIndex, Slot};
use crate::image::{ActorMut, ShardLog};
use crate::placement::Table;
use crate::replication::CommitIndex;
use crate::time::WallTime;
use crate::turn::{REPLICA_GENERATION, SaveFormat, Turn};

/// A shorter turn is awaited, which costs less than the replay of a conversion.
const MIN_CONVERTED_TURN_DURATION: Duration = Duration::from_secs(1);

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
    conversions: BTreeMap<Slot, Conversion>,
    /// The states that conversions have replaced, to which the next patches of the actors' objects refer.
    patch_bases: BTreeMap<Slot, Bytes>,
    /// A save with at least this [`Turn::save_generation`] is for `replicas`.
    generation: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Conversion {
    Running,
    Failed,
}

impl Resaves {
    /// Call when the actor loads its recorded state.
    #[inline]
    pub fn remove_patch_base(&mut self, slot: Slot) {
        self.patch_bases.remove(&slot);
    }

    /// Makes the save of `turn` a whole state, if the actor's state has been converted since its last
    /// save. Returns false if the turn must run again: it has saved for previous replicas, and the
    /// shard may no longer be pinned.
    #[inline]
    pub fn try_rebase_save(&mut self, turn: &mut Turn) -> bool {
        if self.patch_bases.is_empty() || !turn.should_save || turn.error.is_some() {
            return true;
        }
        let Some(base) = self.patch_bases.remove(&turn.owner.slot) else { return true };
        if turn.save_format == SaveFormat::Patches {
            let mut state = base.to_vec();
            let result = apply_patches(&mut state, &mut Reader::new(&turn.state));
            turn.error = result.err().map(|error| format!("the state was not saved: {error}"));
            (turn.state, turn.save_format) = (state, SaveFormat::Whole);
        }
        turn.save_generation >= self.generation
    }
}

impl ShardHost {
    /// Whether a committed state may have events that a replica does not reproduce.
    pub fn has_resaves(&self) -> bool {
        !self.resaves.slots.is_empty() || self.resaves.index.is_some()
    }

    /// Returns the actors whose running turns the resaves must wait for.
    pub(super) fn list_pinning_actors(&self) -> Vec<ActorId> {
        let failures = self.resaves.conversions.iter().filter(|it| *it.1 == Conversion::Failed);
        let schedules = failures.map(|(slot, _)| &self.runtimes[*slot].schedule);
        let running =
            schedules.filter(|it| it.state == TurnState::Running && it.resave != Resave::None);
        running.map(|schedule| schedule.id).collect()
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
        self.resaves.generation = REPLICA_GENERATION.fetch_add(1, Ordering::Release) + 1;
        self.resaves.conversions.retain(|_, conversion| *conversion == Conversion::Running);
        // The first save that the filter selects has only room for events, so a running turn of
        // another actor records none.
        let slots = Slot::enumerate(&self.runtimes).map(|(slot, _)| slot);
        let slots: Vec<_> =
            slots.filter(|slot| is_selected(log.image.get_actor_mut(*slot))).collect();
        for &slot in &slots {
            let schedule = &mut self.runtimes[slot].schedule;
            schedule.resave = Resave::Due;
            self.scheduler.wake_actor(slot, schedule);
        }
        if !slots.is_empty() {
            self.resaves.slots = slots;
        }
    }

    /// Returns the recorded states of the actors that cannot take a turn now, each once.
    /// `is_load_fatal` selects the suspended actors whose loads have ended nodes.
    pub fn start_conversions(
        &mut self,
        now: WallTime,
        log: &mut ShardLog,
        is_load_fatal: impl Fn(ActorId) -> bool,
    ) -> Vec<(ActorId, Bytes)> {
        let Resaves { slots, conversions, .. } = &mut self.resaves;
        let mut states = Vec::new();
        for &slot in &*slots {
            let schedule = &self.runtimes[slot].schedule;
            let is_suspended = schedule.state == TurnState::Suspended;
            let is_in_long_turn = schedule.state == TurnState::Running
                && Duration::from_micros(now.saturating_sub(schedule.started_at))
                    >= MIN_CONVERTED_TURN_DURATION;
            if schedule.resave == Resave::None
                || !(is_suspended || is_in_long_turn)
                || conversions.contains_key(&slot)
            {
                continue;
            }
            let is_loadable = !(is_suspended && is_load_fatal(schedule.id));
            let state = log.image.get_actor_mut(slot).share_state().filter(|_| is_loadable);
            let conversion = if state.is_some() { Conversion::Running } else { Conversion::Failed };
            conversions.insert(slot, conversion);
            states.extend(state.map(|state| (schedule.id, state)));
        }
        states
    }

    /// Records the conversion of `original`, unless the actor has saved meanwhile or `may_record` is
    /// false. `converted` is `None` if `original` does not load.
    pub fn finish_conversion(
        &mut self,
        actor: ActorId,
        original: Bytes,
        converted: Option<Bytes>,
        may_record: bool,
        log: &mut ShardLog,
    ) {
        let Some(&slot) = self.slots.get(&actor) else { return };
        let runtime = &mut self.runtimes[slot];
        self.resaves.conversions.remove(&slot);
        if !may_record
            || runtime.schedule.resave == Resave::None
            || log.image.get_actor_mut(slot).load_state() != Some(&original[..])
        {
            return;
        }
        let Some(converted) = converted else {
            self.resaves.conversions.insert(slot, Conversion::Failed);
            return;
        };
        log.record_state(slot, &converted);
        runtime.schedule.resave = Resave::None;
        if runtime.schedule.state == TurnState::Running || runtime.behavior.is_some() {
            self.resaves.patch_bases.entry(slot).or_insert(original);
        }
    }

    /// Returns true once, when the last save has committed. An actor whose state does not load here
    /// is suspended, and is not awaited: it may load on another replica.
    #[inline]
    pub fn advance_resaves(&mut self, commit_index: CommitIndex, log: &mut ShardLog) -> bool {
        let Resaves { slots, index, conversions, .. } = &mut self.resaves;
        let is_finished = |slot: &mut Slot| {
            let schedule = &self.runtimes[*slot].schedule;
            schedule.resave == Resave::None
                || (schedule.state == TurnState::Suspended
                    && conversions.get(slot) == Some(&Conversion::Failed))
        };
        while slots.pop_if(is_finished).is_some() {
            *index = Some(log.get_covering_index());
        }
        slots.is_empty() && index.take_if(|index| commit_index.covers(*index)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::patch::PatchWriter;

    #[test]
    fn a_save_after_a_conversion_is_rebased_and_must_be_for_the_current_replicas() {
        for (save_generation, is_accepted) in [(6, false), (7, true)] {
            let patch_bases = [(Slot(0), Bytes::from_static(&[1, 2, 3]))].into();
            let mut resaves = Resaves { patch_bases, generation: 7, ..Resaves::default() };
            let (should_save, save_format) = (true, SaveFormat::Patches);
            let mut turn = Turn { should_save, save_format, save_generation, ..Turn::default() };
            let mut patches = PatchWriter::new(&mut turn.state, 3);
            patches.write_differences(0, &[1, 2, 3], &[1, 2, 4]);
            patches.finish();
            assert_eq!(resaves.try_rebase_save(&mut turn), is_accepted);
            assert!(turn.save_format == SaveFormat::Whole && turn.state == [1, 2, 4]);
            assert!(resaves.patch_bases.is_empty());
        }
    }
}
