//! How late each actor's timers, messages and steps are, for monitoring.

use std::time::Duration;

use super::inspection::iter_missing_pairs;
use super::scheduler::TurnState;
use super::{Cell, ShardHost};
use crate::id::CLIENT_GROUP;
use crate::image::{ActorImage, ShardLog};
use crate::metrics::DelayCause;
use crate::time::{Instant, Now};

/// A step actor is overdue after this multiple of its recent time between steps, so that a model
/// with slow steps seems neither stalled nor behind.
const OVERDUE_STEP_FACTOR: u32 = 3;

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
        for (slot, since) in &self.flow.idle_clients {
            let (client, idle_time) =
                (self.cells[*slot as usize].schedule.id, now.monotonic - *since);
            visit(DelayCause::Client { client }, idle_time, idle_time);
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
        let step = cell.step.as_deref();
        let overdue_time = step.map_or(Duration::ZERO, |step| step.interval * OVERDUE_STEP_FACTOR);
        if let Some(arrival_time) = self.find_oldest_arrival(cell, actor)
            && let age = (now.monotonic - arrival_time).saturating_sub(running_time)
            && age > overdue_time
        {
            visit(DelayCause::Mailbox { actor: actor.id }, age, Duration::ZERO);
        }
        if is_running {
            let idle_time = if turn_age > overdue_time { turn_age } else { Duration::ZERO };
            visit(DelayCause::Turn { actor: actor.id }, turn_age, idle_time);
        } else if cell.schedule.is_waiting_for_room {
            visit(DelayCause::Room { actor: actor.id }, turn_age, Duration::ZERO);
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

    /// Votes for an actor without voters wait for no step, and are not late.
    fn find_oldest_arrival(&self, cell: &Cell, actor: &ActorImage) -> Option<Instant> {
        let step = cell.step.as_deref();
        if step.is_some_and(|step| actor.voters.is_empty() && !step.has_ordinary_message()) {
            return None;
        }
        let envelope = cell.mailbox.envelopes.get(cell.mailbox.handled_count as usize)?;
        Some(self.inbox.sections[envelope.section as usize].received_at)
    }
}
