//! Sends a step's committed records while its late ones commit.

use std::time::Duration;

use super::Schedule;
use crate::experiment;
use crate::id::ShardId;
use crate::time::Instant;

impl Schedule {
    /// Returns when to transmit the committed part of a round. Call it after `poll_transmit_deadline`.
    pub fn poll_partial_sweep(
        &mut self,
        now: Instant,
        commit_starts: impl Iterator<Item = (ShardId, Instant)>,
    ) -> Instant {
        let wait = Duration::from_millis(experiment::get_value(13));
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
        let (late_percent, may_repeat) = match experiment::get_value(15) {
            0 => (50, false),
            value => (value as usize % 100, value >= 100),
        };
        if (self.partial_sweep_at > opened_at && !may_repeat)
            || late_count == 0
            || late_count * 100 > shards.len() * late_percent
        {
            return Instant::NEVER;
        }
        let start = since + (wait - Duration::from_millis(1));
        if start <= now {
            (self.partial_sweep_at, self.has_unsent_round) = (now, true);
        }
        start
    }
}
