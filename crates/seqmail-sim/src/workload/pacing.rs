//! Timers, and sends that wait for room instead of giving up.

use std::time::Duration;

use seqmail_core::id::ActorId;
use seqmail_core::time::WallTime;
use seqmail_core::turn::{Pacing, SendError, Timer, TimerId};

use super::steps::VOTE_TIMER;
use super::{Handler, MAX_MULTICAST_RECIPIENTS, Reaction};
use crate::checker::{Violation, ensure, violation};
use crate::random::Draw;

const RETRY_TIMER: TimerId = 101;
const TICK_TIMER: TimerId = 102;
const LATER_TIMER: TimerId = 103;
/// A pair with no more messages than this is never paused.
const LIGHT_PAIR_COUNT: usize = 2;

/// The parameters of a `Reaction::Tick`.
#[derive(Clone)]
pub(super) struct Ticker {
    recipients: Vec<ActorId>,
    period_micros: u64,
    last_due: WallTime,
}

impl Handler<'_> {
    pub(super) fn handle_timer(&mut self, timer: Timer) -> Result<(), Violation> {
        let actor = self.context.get_actor();
        let expected = self.state.timers.remove(&timer.id);
        let is_expected = expected.map(remove_relative_due) == Some(remove_relative_due(timer));
        ensure!(is_expected, Timer, "{actor} got {timer:?}, not {expected:?}");
        let max_wall = self.workload.turn.max_wall;
        ensure!(timer.due <= max_wall, Timer, "{actor} got {timer:?} at wall time {max_wall}");
        self.pacing = timer.pacing;
        match (timer.id, timer.pacing) {
            (VOTE_TIMER, _) => self.handle_vote_timer(),
            (TICK_TIMER, _) => self.handle_tick(timer.due),
            (RETRY_TIMER, _) => self.retry_sends(),
            (id, Pacing::Recipient(recipient))
                if id == LATER_TIMER || self.workload.is_generating =>
            {
                self.send(vec![recipient], Reaction::Random { hop_count: 1 });
            }
            _ => self.react_randomly(actor, 2),
        }
        Ok(())
    }

    pub(super) fn start_ticks(
        &mut self,
        recipients: Vec<ActorId>,
        period: Duration,
        tick_count: u32,
    ) {
        let (now, period_micros) = (self.workload.turn.wall, period.as_micros() as u64);
        let last_due = now + period_micros * u64::from(tick_count);
        let ticker = Ticker { recipients, period_micros, last_due };
        self.workload.tickers.insert(self.context.get_actor(), ticker);
        self.set_timer(TICK_TIMER, now + period_micros, Pacing::None);
    }

    pub(super) fn change_timer(&mut self) {
        let id = self.workload.rng.u32(..3);
        let pacing = match self.workload.rng.u8(..5) {
            0 => return self.cancel_timer(id),
            1 => Pacing::AllRecipients,
            2 => Pacing::Recipient(self.workload.draw_recipient()),
            _ => Pacing::None,
        };
        let delay = self.workload.rng.draw_scaled(500, 2_000_000) as u64;
        match id {
            0 => self.set_relative_timer(id, delay, pacing),
            _ => self.set_timer(id, self.workload.turn.wall + delay - 1000, pacing),
        }
    }

    pub(super) fn send_later(&mut self, recipient: ActorId, delay: Duration) {
        self.set_relative_timer(
            LATER_TIMER,
            delay.as_micros() as u64,
            Pacing::Recipient(recipient),
        );
    }

    fn set_relative_timer(&mut self, id: TimerId, delay: u64, pacing: Pacing) {
        let now = self.workload.turn.wall;
        self.state.timers.insert(id, Timer { id, due: now + delay, pacing, delay: Some(delay) });
        self.context.set_relative_timer(id, now, delay, pacing);
    }

    pub(super) fn set_timer(&mut self, id: TimerId, due: WallTime, pacing: Pacing) {
        self.state.timers.insert(id, Timer { id, due, pacing, delay: None });
        self.context.set_paced_timer(id, due, pacing);
    }

    pub(super) fn cancel_timer(&mut self, id: TimerId) {
        self.state.timers.remove(&id);
        self.context.cancel_timer(id);
    }

    /// Multicasts, and sends again to each refused recipient once there is room for it.
    pub(super) fn send_with_retry(&mut self, recipients: Vec<ActorId>, reaction: Reaction) {
        let (id, refused) = self.send(recipients, reaction);
        self.state.refused_sends.extend(refused.into_iter().map(|recipient| (recipient, id)));
        if let Some(&(recipient, _)) = self.state.refused_sends.front()
            && !self.state.timers.contains_key(&RETRY_TIMER)
        {
            self.set_timer(RETRY_TIMER, self.workload.turn.wall, Pacing::Recipient(recipient));
        }
    }

    /// Checks a refusal for pacing and for fairness. `is_first` is for the turn's first send.
    pub(super) fn check_refusal(&mut self, recipient: ActorId, error: SendError, is_first: bool) {
        let (actor, pacing) = (self.context.get_actor(), self.pacing);
        let has_room = self.pacing == Pacing::AllRecipients
            || (is_first && self.pacing == Pacing::Recipient(recipient));
        if has_room && !matches!(error, SendError::GraphNotPlaced(_)) {
            self.workload.turn.violation = Some(violation!(
                Pacing,
                "{actor} waited for {pacing:?}, and its send to {recipient} is refused: {error}"
            ));
        }
        if error == SendError::RecipientBacklogged
            && !self.workload.is_inbox_small
            && self.workload.history.count_admitted(actor, recipient) <= LIGHT_PAIR_COUNT
        {
            self.workload.turn.violation = Some(violation!(
                Fairness,
                "{actor} has sent little to {recipient}, and is refused"
            ));
        }
    }

    fn handle_tick(&mut self, due: WallTime) {
        let actor = self.context.get_actor();
        let mut ticker = self.workload.tickers[&actor].clone();
        if self.workload.config.tick_probability > 0.0 {
            self.send_irregular_round(&mut ticker.recipients);
            self.workload.tickers.insert(actor, ticker.clone());
        } else {
            for recipient in ticker.recipients {
                self.send(vec![recipient], Reaction::Forward(vec![]));
            }
        }
        if due < ticker.last_due {
            self.set_timer(TICK_TIMER, due + ticker.period_micros, Pacing::None);
        }
    }

    /// Mostly makes the same two multicasts as the last round, so that routes form and then change.
    fn send_irregular_round(&mut self, recipients: &mut [ActorId]) {
        let mut round = recipients.to_vec();
        match (self.workload.rng.u8(..30), recipients.first_mut()) {
            (0, Some(first)) => *first = self.workload.draw_recipient(),
            (1, Some(first)) => round.push(*first),
            (2, _) => drop(round.pop()),
            _ => {}
        }
        for recipients in round.chunks(MAX_MULTICAST_RECIPIENTS / 2) {
            self.send(recipients.to_vec(), Reaction::Forward(vec![]));
        }
    }

    /// Sends until the next refusal, which sets the timer again.
    fn retry_sends(&mut self) {
        while !self.state.timers.contains_key(&RETRY_TIMER)
            && let Some((recipient, id)) = self.state.refused_sends.pop_front()
        {
            let (id, refused) = self.send(vec![recipient], self.workload.reactions[&id].clone());
            if !refused.is_empty() {
                self.state.refused_sends.push_front((recipient, id));
                self.set_timer(RETRY_TIMER, self.workload.turn.wall, Pacing::Recipient(recipient));
            }
        }
    }
}

/// A relative timer's due time changes when its actor moves.
pub(crate) fn remove_relative_due(timer: Timer) -> Timer {
    Timer { due: timer.delay.map_or(timer.due, |_| 0), ..timer }
}
