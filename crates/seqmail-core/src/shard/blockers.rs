//! The recipients that paced work still waits for.
//!
//! Busy recipients may never all have room at once, so a turn waits for each only until it has had
//! room. The last ones must have room when the turn starts. Otherwise one moment of room in a
//! shared queue would admit the sends of all its waiters.

use crate::id::ActorId;
use crate::turn::{Admission, Pacing, Turn, TurnKind};

/// One actor's blockers, for each kind of turn. A list is sorted, and empty unless such a turn waits.
#[derive(Default)]
pub(super) struct Blockers(Option<Box<[Vec<ActorId>; TurnKind::ALL.len()]>>);

impl Blockers {
    /// Iterates over the `recipients` that are blockers of `kind`, or all if its wait has not begun.
    #[inline]
    pub fn iter_awaited(
        &self,
        kind: TurnKind,
        recipients: impl Iterator<Item = ActorId>,
    ) -> impl Iterator<Item = ActorId> {
        let blockers = self.0.as_ref().map_or(&[][..], |lists| &lists[kind as usize]);
        recipients.filter(|id| blockers.is_empty() || blockers.binary_search(id).is_ok())
    }

    /// Continues the wait of `kind`, or begins one for those of `recipients` that lack room.
    #[inline]
    pub fn update_wait(
        &mut self,
        kind: TurnKind,
        sender: ActorId,
        recipients: impl Iterator<Item = ActorId>,
        admission: &Admission,
    ) {
        if admission.backlogs.is_none() {
            return;
        }
        if let Some(lists) = self.0.as_mut().filter(|lists| !lists[kind as usize].is_empty()) {
            return prune_blockers(&mut lists[kind as usize], sender, admission);
        }
        for recipient in recipients.filter(|id| admission.check_room(sender, *id).is_err()) {
            self.0.get_or_insert_default()[kind as usize].push(recipient);
        }
        self.0.iter_mut().for_each(|lists| lists[kind as usize].sort_unstable());
    }

    #[inline]
    pub fn end_wait(&mut self, kind: TurnKind) {
        self.0.take_if(|lists| {
            lists[kind as usize].clear();
            lists.iter().all(Vec::is_empty)
        });
    }

    #[inline]
    pub fn record_success(&mut self, turn: &Turn) {
        if self.0.is_some()
            && turn.timer.is_none_or(|timer| timer.pacing == Pacing::AllRecipients)
            && let Some(kind) = turn.get_kind()
        {
            self.end_wait(kind);
        }
    }
}

/// Removes the `blockers` that have room, unless all of them do.
pub(super) fn prune_blockers(blockers: &mut Vec<ActorId>, sender: ActorId, admission: &Admission) {
    let lacks_room = |recipient: &ActorId| admission.check_room(sender, *recipient).is_err();
    if blockers.iter().any(lacks_room) {
        blockers.retain(lacks_room);
    }
}
