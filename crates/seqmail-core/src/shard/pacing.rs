//! Paced work: timers, steps and a relay's messages wait until their sends have room, so a model
//! slows down instead of being refused.

use std::cell::OnceCell;
use std::mem;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::blockers::Blockers;
use super::scheduler::Schedule;
use super::{ActorRuntime, ShardHost};
use crate::config::Limits;
use crate::id::{ActorId, ShardId, Slot};
use crate::image::{ActorImage, ShardLog};
use crate::time::{Instant, Now, WallTime};
use crate::turn::{Admission, Pacing, SendError, Timer, TurnKind};

/// These bound the cost of looking at every waiting actor.
const CHECK_INTERVAL_PER_ACTOR: Duration = Duration::from_micros(10);
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(5);

/// The room that a shard's turns have for sends.
#[derive(Clone, Copy)]
pub(crate) struct SendCredit<'a> {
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
    /// When each actor with a due timer last stopped waiting. Only monitoring reads this.
    timer_wait_ends: FxHashMap<Slot, WallTime>,
}

impl<'a> SendCredit<'a> {
    #[inline]
    pub fn new(admission: &'a Admission, limits: &Limits, shard: ShardId, log: &ShardLog) -> Self {
        let (max_bytes, used_bytes) = (limits.shard_outbox_bytes, log.get_outbox_bytes());
        let mut outbox_bytes = max_bytes.saturating_sub(used_bytes);
        if let Some(backlogs) = &admission.backlogs
            && let Some(held_bytes) = backlogs.held_bytes.get(&shard)
        {
            let reserved_bytes = limits.get_outbox_reserve_bytes();
            outbox_bytes =
                outbox_bytes.max((reserved_bytes + held_bytes).saturating_sub(used_bytes));
        }
        Self { admission, outbox_bytes }
    }

    /// Updates the wait of a step that is due, and returns whether it may run.
    #[inline]
    pub(super) fn poll_step_room(self, actor: &ActorImage, blockers: &mut Blockers) -> bool {
        if !self.admission.run_limits.allows_step(actor.id.group, || actor.estimate_next_step().0) {
            return false;
        }
        blockers.update_wait(TurnKind::Step, actor.id, self.iter_recipients(actor), self.admission);
        self.has_room_for(actor, blockers.iter_awaited(TurnKind::Step, self.iter_recipients(actor)))
    }

    /// Like `poll_step_room`, for the messages of a relay, or one that has failed on a refusal.
    pub(super) fn poll_relay_room(self, actor: &ActorImage, runtime: &mut ActorRuntime) -> bool {
        if !self.admission.run_limits.allows_messages(actor.id) {
            return false;
        }
        runtime.failures.iter_mut().for_each(|it| it.update_blockers(actor.id, self.admission));
        let recipients = iter_relay_pairs(actor, runtime);
        runtime.blockers.update_wait(TurnKind::Messages, actor.id, recipients, self.admission);
        self.has_room_for(actor, self.iter_relay_recipients(actor, runtime))
    }

    /// Unlike the other checks, this includes the pairs that have long been unused.
    pub(super) fn has_room_on_all_pairs(self, actor: &ActorImage) -> bool {
        self.has_room_for(actor, actor.outbound.iter_peers())
    }

    /// Updates the waits of the actor's timers, and returns the earliest that is due and has room.
    pub(super) fn choose_timer(
        self,
        now: WallTime,
        actor: &ActorImage,
        runtime: &mut ActorRuntime,
    ) -> Option<Timer> {
        runtime.failures.iter_mut().for_each(|it| it.update_blockers(actor.id, self.admission));
        let blockers = runtime.get_timer_blockers();
        if blockers.is_some_and(|blockers| !self.has_room_for(actor, blockers.iter().copied())) {
            return None;
        }
        let version = (self.outbox_bytes > 0).then_some(self.admission.version);
        // It stays unset unless a paced timer is due.
        let has_paced_room = OnceCell::new();
        let timer = actor.timers.choose_timer(now, version, |pacing| {
            self.allows_timer(actor.id, pacing)
                && match pacing {
                    Pacing::None => true,
                    Pacing::Recipient(recipient) => self.has_room_for(actor, [recipient]),
                    Pacing::AllRecipients => *has_paced_room.get_or_init(|| {
                        self.has_room_for(actor, self.iter_awaited(actor, runtime, TurnKind::Timer))
                    }),
                }
        });
        if has_paced_room.get().is_some() {
            let recipients = self.iter_recipients(actor);
            runtime.blockers.update_wait(TurnKind::Timer, actor.id, recipients, self.admission);
        } else {
            runtime.blockers.end_wait(TurnKind::Timer);
        }
        timer
    }

    /// Returns a recipient whose own backlog defers the actor's step.
    pub(super) fn find_step_blocker(
        self,
        actor: &ActorImage,
        runtime: &ActorRuntime,
    ) -> Option<ActorId> {
        self.find_backlogged(actor, self.iter_awaited(actor, runtime, TurnKind::Step))
    }

    /// Returns a recipient whose own backlog defers a timer with `pacing`.
    fn find_blocker(
        self,
        actor: &ActorImage,
        runtime: &ActorRuntime,
        pacing: Pacing,
    ) -> Option<ActorId> {
        match pacing {
            Pacing::None => None,
            Pacing::Recipient(recipient) => self.find_backlogged(actor, [recipient]),
            Pacing::AllRecipients => {
                self.find_backlogged(actor, self.iter_awaited(actor, runtime, TurnKind::Timer))
            }
        }
    }

    pub(super) fn find_relay_blocker(
        self,
        actor: &ActorImage,
        runtime: &ActorRuntime,
    ) -> Option<ActorId> {
        self.find_backlogged(actor, self.iter_relay_recipients(actor, runtime))
    }

    /// Returns the distinct blockers of the actor's due timers.
    pub(super) fn list_timer_blockers(
        self,
        now: WallTime,
        actor: &ActorImage,
        runtime: &ActorRuntime,
    ) -> Vec<ActorId> {
        let retry_blockers = runtime.get_timer_blockers().into_iter().flatten().copied();
        if let Some(blocker) = self.find_backlogged(actor, retry_blockers) {
            return vec![blocker];
        }
        let pacings = actor.timers.list_due_pacings(now).into_iter();
        let mut blockers: Vec<_> =
            pacings.filter_map(|pacing| self.find_blocker(actor, runtime, pacing)).collect();
        blockers.sort_unstable();
        blockers.dedup();
        blockers
    }

    /// Whether a timer with `pacing` may fire once it has room.
    fn allows_timer(self, actor: ActorId, pacing: Pacing) -> bool {
        self.admission.run_limits.allows_timer(actor, pacing)
            && !matches!(pacing, Pacing::Recipient(id) if self.admission.is_awaiting_graph(id.group))
    }

    fn iter_awaited(
        self,
        actor: &ActorImage,
        runtime: &ActorRuntime,
        kind: TurnKind,
    ) -> impl Iterator<Item = ActorId> {
        runtime.blockers.iter_awaited(kind, self.iter_recipients(actor))
    }

    #[inline]
    fn has_room_for(
        self,
        actor: &ActorImage,
        recipients: impl IntoIterator<Item = ActorId>,
    ) -> bool {
        let has_room = |recipient| self.admission.check_room(actor.id, recipient).is_ok();
        self.outbox_bytes > 0
            && (self.admission.backlogs.is_none() || recipients.into_iter().all(has_room))
    }

    fn find_backlogged(
        self,
        actor: &ActorImage,
        recipients: impl IntoIterator<Item = ActorId>,
    ) -> Option<ActorId> {
        let refusal = Err(SendError::RecipientBacklogged);
        recipients
            .into_iter()
            .find(|recipient| self.admission.check_room(actor.id, *recipient) == refusal)
    }

    /// Iterates over the recipients that the actor has recently sent to, or that have paused it.
    fn iter_recipients(self, actor: &ActorImage) -> impl Iterator<Item = ActorId> {
        (0..actor.outbound.get_length()).filter_map(move |index| {
            let recipient = actor.outbound.get_peer(index);
            (!actor.outbound.is_dormant(index) || self.admission.is_paused(actor.id, recipient))
                .then_some(recipient)
        })
    }

    /// A retry waits only for the recipients that have refused it.
    fn iter_relay_recipients(
        self,
        actor: &ActorImage,
        runtime: &ActorRuntime,
    ) -> impl Iterator<Item = ActorId> {
        let retry_blockers = runtime.get_message_blockers();
        let awaited =
            runtime.blockers.iter_awaited(TurnKind::Messages, iter_relay_pairs(actor, runtime));
        (retry_blockers.into_iter().flatten().copied())
            .chain(awaited.take_while(move |_| retry_blockers.is_none()))
    }

    fn get_fingerprint(self) -> (u64, bool) {
        (self.admission.version, self.outbox_bytes > 0)
    }
}

/// A relay does not wait for an unused pair even if it is paused, or one absent client would
/// stop its replies to all others. A turn that does send there is refused, and then waits.
fn iter_relay_pairs<'a>(
    actor: &'a ActorImage,
    runtime: &ActorRuntime,
) -> impl Iterator<Item = ActorId> + use<'a> {
    let pair_count = if runtime.is_relay() { actor.outbound.get_length() } else { 0 };
    let indexes = (0..pair_count).filter(|index| !actor.outbound.is_dormant(*index));
    indexes.map(|index| actor.outbound.get_peer(index))
}

impl RoomWaiters {
    pub fn get_slots(&self) -> &[Slot] {
        &self.slots
    }

    /// Call when a waiter's recipients may have changed.
    pub fn request_check(&mut self) {
        self.checked_room = None;
    }

    pub fn push(&mut self, slot: Slot, schedule: &mut Schedule, credit: SendCredit<'_>) {
        if !mem::replace(&mut schedule.is_waiting_for_room, true) {
            self.slots.push(slot);
        }
        self.checked_room.take_if(|checked| *checked != credit.get_fingerprint());
    }
}

impl ShardHost {
    /// Whether the actor waits for room, or its next timer was already due when it last did.
    pub(super) fn is_delayed_by_room(&self, slot: Slot, actor: &ActorImage) -> bool {
        self.runtimes[slot].schedule.is_waiting_for_room
            || (self.room_waiters.timer_wait_ends.get(&slot))
                .is_some_and(|wait_end| actor.timers.has_due_timer(*wait_end))
    }

    /// Queues the waiting actors that now have room. Returns when to call again at the latest.
    pub fn wake_room_waiters(
        &mut self,
        now: Now,
        credit: SendCredit<'_>,
        log: &ShardLog,
    ) -> Instant {
        let waiters = &mut self.room_waiters;
        if waiters.slots.is_empty() || waiters.checked_room == Some(credit.get_fingerprint()) {
            return Instant::NEVER;
        } else if now.monotonic < waiters.next_check_at {
            return waiters.next_check_at;
        }
        waiters.checked_room = Some(credit.get_fingerprint());
        let interval = CHECK_INTERVAL_PER_ACTOR * waiters.slots.len() as u32;
        waiters.next_check_at = now.monotonic + interval.min(MAX_CHECK_INTERVAL);
        waiters.slots.retain(|&slot| {
            let (runtime, actor) = (&mut self.runtimes[slot], log.image.get_actor(slot));
            let is_step_due = runtime
                .step
                .as_mut()
                .is_some_and(|step| step.has_all_votes(&runtime.inputs, actor));
            // If the clock has stepped back, the actor's turn watches its timers again.
            let has_messages = runtime.schedule.has_blocked_messages;
            let is_blocked = is_step_due || has_messages || actor.timers.has_due_timer(now.wall);
            // No short circuit: each call updates a wait.
            let can_run = credit.choose_timer(now.wall, actor, runtime).is_some()
                | (is_step_due && credit.poll_step_room(actor, &mut runtime.blockers))
                | (has_messages && credit.poll_relay_room(actor, runtime));
            runtime.schedule.is_waiting_for_room = is_blocked && !can_run;
            if !runtime.schedule.is_waiting_for_room {
                runtime.step.iter_mut().for_each(|step| step.is_waiting_for_room = false);
                (runtime.schedule.is_timer_due, runtime.schedule.has_blocked_messages) =
                    (true, false);
                self.scheduler.wake_actor(slot, &mut runtime.schedule);
                if actor.timers.has_due_timer(now.wall) {
                    waiters.timer_wait_ends.insert(slot, now.wall);
                }
            }
            runtime.schedule.is_waiting_for_room
        });
        Instant::NEVER
    }
}
