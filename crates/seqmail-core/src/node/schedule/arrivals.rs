//! Decides when received data goes to its actors: as soon as every recent peer has sent its frame
//! of the round, so that an actor gets a round's messages in one turn.

use std::mem;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::id::NodeId;
use crate::time::Instant;

/// A peer that has sent no data for this long is not waited for.
const EXPECTED_PEER_AGE: Duration = Duration::from_millis(250);
/// Up to this age it counts as a peer, and step actors wait for it.
const MAX_PEER_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ArrivalWait {
    peers: FxHashMap<NodeId, Peer>,
    /// The peers that are `is_missing`.
    missing_count: usize,
    /// When the oldest unreleased data arrived.
    waiting_since: Option<Instant>,
    /// When the node last released a cohort of step actors, if that was recently.
    stepped_at: Option<Instant>,
}

#[derive(Default)]
struct Peer {
    data_at: Instant,
    /// In the current round.
    frame_count: u32,
    is_missing: bool,
}

impl ArrivalWait {
    /// Returns the number of peers that have sent data recently.
    pub fn get_peer_count(&self) -> usize {
        self.peers.len()
    }

    /// Whether steps, and not timers or arrivals, start the node's rounds.
    pub fn is_stepping(&self) -> bool {
        self.stepped_at.is_some()
    }

    pub fn handle_data(&mut self, now: Instant, peer: NodeId) {
        self.waiting_since.get_or_insert(now);
        let peer = self.peers.entry(peer).or_default();
        // One frame can have several data messages.
        let is_new_frame = mem::replace(&mut peer.data_at, now) != now;
        peer.frame_count = peer.frame_count.saturating_add(is_new_frame.into());
        self.missing_count -= usize::from(mem::take(&mut peer.is_missing));
    }

    pub fn handle_tick(&mut self, now: Instant) {
        self.stepped_at.take_if(|stepped_at| now - *stepped_at >= MAX_PEER_AGE);
        let expected_age = self.get_expected_age();
        self.peers.retain(|_, peer| {
            if now - peer.data_at >= expected_age {
                self.missing_count -= usize::from(mem::take(&mut peer.is_missing));
            }
            now - peer.data_at < MAX_PEER_AGE
        });
    }

    pub fn handle_timers_fired(&mut self, now: Instant) {
        if !self.is_stepping() {
            self.start_round(now);
        }
    }

    pub fn handle_cohort_released(&mut self, now: Instant) {
        self.stepped_at = Some(now);
        self.start_round(now);
    }

    /// Returns when to release the waiting data, which may be in the past.
    pub fn get_deadline(&self, timeout: Duration) -> Instant {
        match self.waiting_since {
            Some(since) if self.missing_count > 0 => since + timeout,
            Some(since) => since,
            None => Instant::NEVER,
        }
    }

    /// After a timeout the round goes on, so that its last frame does not wait for another one. A
    /// round of steps also goes on until the step runs, which may need a reducer's second frame.
    pub fn handle_release(&mut self, now: Instant) {
        if self.waiting_since.take().is_some() && self.missing_count == 0 && !self.is_stepping() {
            self.start_round(now);
        }
    }

    fn start_round(&mut self, now: Instant) {
        let (expected_age, is_stepping) = (self.get_expected_age(), self.is_stepping());
        self.missing_count = 0;
        for peer in self.peers.values_mut() {
            // A peer can be one step ahead, and has then sent the new round's frame already.
            let is_ahead = mem::take(&mut peer.frame_count) > 1 && is_stepping;
            peer.is_missing = !is_ahead && now - peer.data_at < expected_age;
            self.missing_count += usize::from(peer.is_missing);
        }
    }

    fn get_expected_age(&self) -> Duration {
        if self.is_stepping() { MAX_PEER_AGE } else { EXPECTED_PEER_AGE }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::schedule::tests::to_instant;

    const TIMEOUT: Duration = Duration::from_millis(16);

    /// Delivers a frame from each of `peers`, and returns how long they wait, in milliseconds.
    fn measure_wait(wait: &mut ArrivalWait, milliseconds: u64, peers: &[u64]) -> u128 {
        let now = to_instant(milliseconds);
        wait.handle_tick(now);
        peers.iter().for_each(|peer| wait.handle_data(now, NodeId(*peer)));
        let deadline = wait.get_deadline(TIMEOUT);
        wait.handle_release(deadline);
        (deadline - now).as_millis()
    }

    #[test]
    fn late_frame_of_a_round_does_not_wait_again() {
        let mut wait = ArrivalWait::default();
        assert_eq!(measure_wait(&mut wait, 0, &[1, 2, 3]), 0);
        assert_eq!(measure_wait(&mut wait, 100, &[1, 2]), 16);
        assert_eq!(measure_wait(&mut wait, 130, &[3]), 0);
        assert_eq!(measure_wait(&mut wait, 200, &[3]), 16);
    }

    #[test]
    fn silent_peer_is_waited_for_only_while_it_is_recent() {
        let mut wait = ArrivalWait::default();
        measure_wait(&mut wait, 0, &[1, 2]);
        let waits = [100, 200, 300, 400].map(|time| measure_wait(&mut wait, time, &[1]));
        assert_eq!(waits, [16, 16, 0, 0]);
    }

    #[test]
    fn timers_start_a_round_in_which_an_earlier_frame_does_not_count() {
        let mut wait = ArrivalWait::default();
        measure_wait(&mut wait, 0, &[1, 2]);
        measure_wait(&mut wait, 50, &[2]);
        wait.handle_timers_fired(to_instant(100));
        assert_eq!(measure_wait(&mut wait, 105, &[1]), 16);
    }

    #[test]
    fn step_takes_a_second_frame_at_once_and_does_not_wait_for_a_peer_that_is_ahead() {
        let mut wait = ArrivalWait::default();
        wait.handle_cohort_released(to_instant(0));
        measure_wait(&mut wait, 10, &[1, 2]);
        assert_eq!(measure_wait(&mut wait, 20, &[2]), 0);
        wait.handle_cohort_released(to_instant(20));
        assert_eq!(measure_wait(&mut wait, 30, &[1]), 0);
        wait.handle_cohort_released(to_instant(30));
        assert_eq!(measure_wait(&mut wait, 40, &[1]), 16);
    }
}
