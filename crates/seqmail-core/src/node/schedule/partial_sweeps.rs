//! Sends a step's committed records while its late ones commit.

use std::time::Duration;

use super::Schedule;
use crate::experiment;
use crate::id::ShardId;
use crate::time::Instant;

impl Schedule {
    pub fn is_long_after_round(&self, now: Instant) -> bool {
        (150..400).contains(&(now - self.round_started_at).as_millis())
            && self.uncommitted_rounds.is_empty()
    }

    /// Returns when to transmit the committed part of a round. Call it after `poll_transmit_deadline`.
    pub fn poll_partial_sweep(
        &mut self,
        now: Instant,
        commit_starts: impl Iterator<Item = (ShardId, Instant)>,
    ) -> Instant {
        let wait = Duration::from_millis(match experiment::get_value(13) {
            0 => 4,
            1000 => 0,
            millis => millis,
        });
        let Some(since) =
            self.transmit_pending_since.filter(|_| self.is_step_round && !wait.is_zero())
        else {
            return Instant::NEVER;
        };
        let (opened_at, shards) = (self.uncommitted_rounds.front())
            .map_or((self.round_opened_at, &self.round_shards), |it| (it.opened_at, &it.shards));
        let late_count = self.unfinished_shards.len()
            + commit_starts
                .filter(|(it, _)| shards.contains(it) && !self.unfinished_shards.contains(it))
                .count();
        let unsent_count =
            if self.partial_sweep.0 > opened_at { self.partial_sweep.1 } else { shards.len() };
        let wave_count = experiment::get_value(15).max(2) as usize;
        if late_count == 0 || unsent_count.saturating_sub(late_count) * wave_count < shards.len() {
            return Instant::NEVER;
        }
        let percent = experiment::get_value(10) as usize;
        if self.frames.count_sources_after(opened_at) * 100 < self.get_peer_count() * percent {
            return Instant::NEVER;
        }
        let start = since + (wait - Duration::from_millis(1));
        if start <= now {
            (self.partial_sweep, self.has_unsent_round) = ((now, late_count), true);
        }
        start
    }
}
