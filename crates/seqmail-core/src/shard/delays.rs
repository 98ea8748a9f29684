//! How late each actor's timers, messages and steps are, for monitoring.

use std::time::Duration;

use rustc_hash::FxHashSet;

use super::inspection::iter_missing_pairs;
use super::mailbox::Envelope;
use super::scheduler::TurnState;
use super::{Cell, ShardHost};
use crate::id::CLIENT_GROUP;
use crate::image::{ActorImage, ShardLog};
use crate::metrics::DelayCause;
use crate::time::{Instant, Now};

/// A step actor is overdue after this multiple of its recent time between steps, so that a model
/// with slow steps does not seem stalled.
const OVERDUE_STEP_FACTOR: u32 = 3;
/// Finding when a step became ready reads the mailbox, which is skipped if its messages are younger.
const MIN_VOTE_AGE: Duration = Duration::from_millis(100);

impl ShardHost {
    /// Calls `visit` with the cause, the duration and the time without progress of each delay.
    pub fn visit_delays(
        &self,
        now: Now,
        log: &ShardLog,
        visit: &mut impl FnMut(DelayCause, Duration, Duration),
    ) {
        for (cell, actor) in self.cells.iter().zip(&log.image.actors) {
            // A suspension is a fault, and a client reads when it chooses to.
            if cell.schedule.state != TurnState::Suspended && actor.id.group != CLIENT_GROUP {
                self.visit_actor_delays(now, cell, actor, visit);
            }
        }
    }

    fn visit_actor_delays(
        &self,
        now: Now,
        cell: &Cell,
        actor: &ActorImage,
        visit: &mut impl FnMut(DelayCause, Duration, Duration),
    ) {
        let turn_age = Duration::from_micros(now.wall.saturating_sub(cell.schedule.started_at))
            .min(now.monotonic - self.started_at);
        let is_running = cell.schedule.state == TurnState::Running;
        // A running turn's timer and messages are as late as they were at its start.
        let running_time = if is_running { turn_age } else { Duration::ZERO };
        if let Some(due) = actor.timers.find_next_due(0)
            && due < now.wall
        {
            let lateness = Duration::from_micros(now.wall - due).saturating_sub(running_time);
            visit(DelayCause::Timer { actor: actor.id }, lateness, Duration::ZERO);
        }
        let mailbox_age = self
            .find_ready_time(now.monotonic, cell, actor)
            .map(|ready_at| (now.monotonic - ready_at).saturating_sub(running_time));
        if let Some(age) = mailbox_age {
            visit(DelayCause::Mailbox { actor: actor.id }, age, Duration::ZERO);
        }
        let step = cell.step.as_deref();
        let overdue_time = step.map_or(Duration::ZERO, |step| step.interval * OVERDUE_STEP_FACTOR);
        if is_running {
            let idle_time = if turn_age > overdue_time { turn_age } else { Duration::ZERO };
            visit(DelayCause::Turn { actor: actor.id }, turn_age, idle_time);
        } else if cell.schedule.is_waiting_for_room {
            visit(DelayCause::Room { actor: actor.id }, turn_age, turn_age);
        } else if let Some(step) = step
            && let wait_time = self.get_wait_time(now.monotonic, step)
            && wait_time > overdue_time
            && let Some(index) =
                iter_missing_pairs(actor).min_by_key(|index| actor.inbound.get_count(*index))
        {
            let (voter, sequence) = (actor.inbound.get_peer(index), actor.get_awaited_vote(index));
            let cause = DelayCause::Vote { voter, sequence, waiter: actor.id };
            visit(cause, wait_time, wait_time);
        }
    }

    /// Returns since when the actor has had a message or a step to run. A vote that waits for the
    /// other votes of its step is not late.
    fn find_ready_time(&self, now: Instant, cell: &Cell, actor: &ActorImage) -> Option<Instant> {
        let get_arrival_time =
            |envelope: &Envelope| self.inbox.sections[envelope.section as usize].received_at;
        let envelopes = &cell.mailbox.envelopes;
        let oldest_time = get_arrival_time(envelopes.get(cell.mailbox.handled_count as usize)?);
        let Some(step) = cell.step.as_deref() else { return Some(oldest_time) };
        if now - oldest_time < MIN_VOTE_AGE {
            return None;
        }
        let ordinary =
            envelopes.iter().filter(|envelope| !step.is_vote(envelope.pair_index, actor));
        let ordinary_time =
            ordinary.map(get_arrival_time).take(step.has_ordinary_message().into()).next();
        let step_time = iter_missing_pairs(actor).next().is_none().then(|| {
            let mut awaited: FxHashSet<_> = actor.voters.iter().copied().collect();
            let first_votes = envelopes.iter().filter(|vote| awaited.remove(&vote.pair_index));
            first_votes.take(actor.voters.len()).map(get_arrival_time).max()
        });
        ordinary_time.into_iter().chain(step_time.flatten()).min()
    }
}
