//! Paced work: timers, steps and a relay's messages wait until their sends have room, so a model
//! slows down instead of being refused.

use std::mem;
use std::time::Duration;

use super::ShardHost;
use super::scheduler::Schedule;
use crate::config::Limits;
use crate::id::ShardId;
use crate::image::{ActorImage, ShardLog, Slot};
use crate::time::{Instant, Now, WallTime};
use crate::turn::{Admission, Pacing, Timer};

/// These bound the cost of looking at every waiting actor.
const CHECK_INTERVAL_PER_ACTOR: Duration = Duration::from_micros(10);
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// Held messages leave this fraction of an outbox to other sends. It is smaller than an actor's
/// parking quota, so a flood through it is parked by its recipient and adds nothing to what is held.
const RESERVED_OUTBOX_DIVISOR: usize = 8;

/// The room that a shard's turns have for sends.
#[derive(Clone, Copy)]
pub(crate) struct Room<'a> {
    pub admission: &'a Admission,
    pub outbox_bytes: usize,
}

/// Actors with due work and no room for it, in the order in which they began to wait.
#[derive(Default)]
pub(super) struct RoomWaiters {
    slots: Vec<Slot>,
    /// What the room was at the last check.
    checked_room: Option<(u64, bool)>,
    next_check_at: Instant,
}

impl<'a> Room<'a> {
    #[inline]
    pub fn new(admission: &'a Admission, limits: &Limits, shard: ShardId, log: &ShardLog) -> Self {
        let (max_bytes, used_bytes) = (limits.shard_outbox_bytes, log.get_outbox_bytes());
        let mut outbox_bytes = max_bytes.saturating_sub(used_bytes);
        if let Some(backlogs) = &admission.backlogs
            && let Some(held_bytes) = backlogs.held_bytes.get(&shard)
        {
            let reserved_bytes = max_bytes.div_ceil(RESERVED_OUTBOX_DIVISOR);
            outbox_bytes =
                outbox_bytes.max((reserved_bytes + held_bytes).saturating_sub(used_bytes));
        }
        Self { admission, outbox_bytes }
    }

    pub(super) fn allows(self, actor: &ActorImage, pacing: Pacing) -> bool {
        self.admission.finish_rule.as_ref().is_none_or(|rule| rule.allows(actor))
            && self.has_room(actor, pacing)
    }

    /// Like `allows`, for messages, which are also handled while the run finishes.
    pub(super) fn has_room(self, actor: &ActorImage, pacing: Pacing) -> bool {
        let has_room = |recipient| self.admission.check_room(actor.id, recipient).is_ok();
        match pacing {
            Pacing::None => true,
            _ if self.outbox_bytes == 0 => false,
            Pacing::Recipient(recipient) => has_room(recipient),
            Pacing::AllRecipients => {
                self.admission.backlogs.is_none()
                    || actor.outbound.iter_pairs().all(|(recipient, _)| has_room(recipient))
            }
        }
    }

    /// Returns the earliest timer that is due and has room.
    pub(super) fn choose_timer(self, now: WallTime, actor: &ActorImage) -> Option<Timer> {
        let version = (self.outbox_bytes > 0).then_some(self.admission.version);
        actor.timers.choose_timer(now, version, |pacing| self.allows(actor, pacing))
    }

    fn get_fingerprint(self) -> (u64, bool) {
        (self.admission.version, self.outbox_bytes > 0)
    }
}

impl RoomWaiters {
    pub fn push(&mut self, slot: Slot, schedule: &mut Schedule, room: Room<'_>) {
        if !mem::replace(&mut schedule.is_waiting_for_room, true) {
            self.slots.push(slot);
        }
        self.checked_room.take_if(|checked| *checked != room.get_fingerprint());
    }
}

impl ShardHost {
    /// Queues the waiting actors that now have room. Returns when to call again at the latest.
    pub fn wake_room_waiters(&mut self, now: Now, room: Room<'_>, log: &ShardLog) -> Instant {
        let waiters = &mut self.room_waiters;
        if waiters.slots.is_empty() || waiters.checked_room == Some(room.get_fingerprint()) {
            return Instant::NEVER;
        } else if now.monotonic < waiters.next_check_at {
            return waiters.next_check_at;
        }
        waiters.checked_room = Some(room.get_fingerprint());
        let interval = CHECK_INTERVAL_PER_ACTOR * waiters.slots.len() as u32;
        waiters.next_check_at = now.monotonic + interval.min(MAX_CHECK_INTERVAL);
        waiters.slots.retain(|&slot| {
            let (cell, actor) = (&mut self.cells[slot as usize], &log.image.actors[slot as usize]);
            let is_step_due = cell.step.as_mut().is_some_and(|step| step.has_all_votes(actor));
            // If the clock has stepped back, the actor's turn watches its timers again.
            let has_messages = cell.schedule.has_blocked_messages;
            let is_blocked = is_step_due || has_messages || actor.timers.has_due_timer(now.wall);
            let can_run = room.choose_timer(now.wall, actor).is_some()
                || (is_step_due && room.allows(actor, Pacing::AllRecipients))
                || (has_messages && room.has_room(actor, Pacing::AllRecipients));
            cell.schedule.is_waiting_for_room = is_blocked && !can_run;
            if !cell.schedule.is_waiting_for_room {
                cell.step.iter_mut().for_each(|step| step.is_waiting_for_room = false);
                (cell.schedule.is_timer_due, cell.schedule.has_blocked_messages) = (true, false);
                self.scheduler.wake_actor(slot, &mut cell.schedule);
            }
            cell.schedule.is_waiting_for_room
        });
        Instant::NEVER
    }
}
