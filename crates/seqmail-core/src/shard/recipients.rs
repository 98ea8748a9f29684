//! The actors that have had a delivery which may let them run. A pass wakes them all at once.

use crate::id::{CLIENT_GROUP, GroupId, Slot, StepNumber};

#[derive(Default)]
pub(super) struct Recipients {
    /// By slot. It is small, so that a delivery loads only the part of its recipient that it changes.
    entries: Vec<RecipientEntry>,
    /// Those with `is_listed`.
    slots: Vec<Slot>,
    /// Whether an actor without steps has had a delivery since the last complete pass.
    pub has_ordinary_message: bool,
    /// The last step that the node waits for, and the votes for later ones since `take_early_count`.
    pub awaited_step: Option<StepNumber>,
    pub early_count: u64,
}

#[derive(Clone, Copy)]
struct RecipientEntry {
    kind: RecipientKind,
    is_listed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RecipientKind {
    Ordinary,
    StepActor,
    Client,
}

impl Recipients {
    /// Adds the actor of the next slot.
    pub fn add_actor(&mut self, group: GroupId, is_step_actor: bool) {
        let kind = match group {
            CLIENT_GROUP => RecipientKind::Client,
            _ if is_step_actor => RecipientKind::StepActor,
            _ => RecipientKind::Ordinary,
        };
        self.entries.push(RecipientEntry { kind, is_listed: false });
    }

    #[inline(always)]
    pub fn get_kind(&self, slot: Slot) -> RecipientKind {
        self.entries[slot].kind
    }

    pub fn get_length(&self) -> usize {
        self.slots.len()
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    #[inline(always)]
    pub fn contains(&self, slot: Slot) -> bool {
        self.entries[slot].is_listed
    }

    #[inline(always)]
    pub fn insert(&mut self, slot: Slot) {
        let entry = &mut self.entries[slot];
        if !entry.is_listed {
            entry.is_listed = true;
            self.slots.push(slot);
        }
    }

    /// Removes all of them, and returns them in memory order.
    pub fn take_slots(&mut self) -> Vec<Slot> {
        let mut slots = Vec::with_capacity(self.slots.len());
        slots.append(&mut self.slots);
        slots.sort_unstable();
        slots.iter().for_each(|slot| self.entries[*slot].is_listed = false);
        slots
    }
}
