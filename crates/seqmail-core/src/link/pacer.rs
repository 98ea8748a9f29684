//! Paces the frames that carry data and acknowledgements. They leave in *sweeps* of one frame for
//! each peer that has any.
//!
//! A frame costs far more per write than per byte, at both ends and in the network. A saturated
//! machine that keeps writing small frames has no time left to drain its backlog, so sweeps get
//! rarer as the node's commits slow down. `journal/design/lab-scale.md` has the measurements.

use std::time::Duration;

use super::peer_set::{PeerIndex, PeerSet};
use crate::id::NodeId;
use crate::rate_limit::RateLimit;
use crate::time::Instant;

/// On average, from 8,000 frames a second down to 800.
const MIN_FRAME_INTERVAL: Duration = Duration::from_micros(125);
const MAX_FRAME_INTERVAL: Duration = Duration::from_micros(1250);
/// The node may write this many frames in the time that a typical commit takes.
const FRAMES_PER_COMMIT_LATENCY: u32 = 100;
const BURST: Duration = Duration::from_millis(10);
/// Each commit moves the estimate of the median by this fraction of its value.
const MEDIAN_STEP_DIVISOR: u32 = 8;

/// Each node starts at its successor, so that no receiver gets every node's frame at once.
pub(super) fn get_sweep_rank(node_id: NodeId, peer: NodeId) -> u64 {
    peer.0.wrapping_sub(node_id.0)
}

pub(crate) struct FramePacer {
    /// The peers of the next sweep.
    waiting: PeerSet,
    /// An estimate of the median, which one slow backup does not move.
    commit_latency: Duration,
    /// In microseconds, because the cost of a frame varies.
    budget: RateLimit,
    /// Exceeds `MAX_FRAME_INTERVAL` while the node waits for a core.
    max_frame_interval: Duration,
    /// A sweep at this time is not charged.
    free_sweep_at: Option<Instant>,
}

impl Default for FramePacer {
    fn default() -> Self {
        Self {
            waiting: PeerSet::default(),
            commit_latency: Duration::ZERO,
            budget: RateLimit::new(1_000_000, BURST),
            max_frame_interval: MAX_FRAME_INTERVAL,
            free_sweep_at: None,
        }
    }
}

impl FramePacer {
    pub fn record_commit(&mut self, latency: Duration) {
        let step = (self.commit_latency / MEDIAN_STEP_DIVISOR).max(MIN_FRAME_INTERVAL);
        self.commit_latency =
            latency.clamp(self.commit_latency.saturating_sub(step), self.commit_latency + step);
    }

    /// Divides the least rate of frames by `slowdown`, which is at least 1.
    pub fn set_slowdown(&mut self, slowdown: f64) {
        self.max_frame_interval = MAX_FRAME_INTERVAL.mul_f64(slowdown);
    }

    pub fn get_commit_latency(&self) -> Duration {
        self.commit_latency
    }

    /// Returns when the next sweep may start.
    pub fn get_next_sweep(&self) -> Instant {
        self.budget.get_ready_at()
    }

    /// Lets the next sweep start at once, and not delay any other. Call it for a round of steps, whose
    /// successor depends on these frames, and on those that a move or a late commit adds to them.
    pub fn allow_sweep(&mut self, now: Instant) {
        self.budget.limit_debt(now, BURST);
        self.free_sweep_at = Some(now);
    }

    pub(super) fn add_peer(&mut self, peer: PeerIndex) {
        self.waiting.insert(peer);
    }

    /// Call when another frame has carried what `peer` was waiting for.
    pub(super) fn remove_peer(&mut self, peer: PeerIndex) {
        self.waiting.remove(peer);
    }

    /// Returns when `take_due_peers` has a result.
    pub(super) fn get_deadline(&self) -> Instant {
        if self.waiting.get_members().is_empty() { Instant::NEVER } else { self.get_next_sweep() }
    }

    /// If a sweep is due, appends those of its peers to `peers` that `has_messages` accepts.
    pub(super) fn take_due_peers(
        &mut self,
        now: Instant,
        peers: &mut Vec<PeerIndex>,
        has_messages: impl Fn(&PeerIndex) -> bool,
    ) {
        if now < self.get_deadline() {
            return;
        }
        let members = self.waiting.get_members();
        peers.extend(members.iter().copied().filter(has_messages));
        let interval = (self.commit_latency / FRAMES_PER_COMMIT_LATENCY)
            .clamp(MIN_FRAME_INTERVAL, self.max_frame_interval);
        if self.free_sweep_at.take() != Some(now) {
            self.budget.charge(now, (interval * members.len() as u32).as_micros() as usize);
        }
        self.waiting.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The node is peer 150.
    fn take_peers(pacer: &mut FramePacer, now: Instant) -> Vec<u32> {
        let mut peers = Vec::new();
        pacer.take_due_peers(now, &mut peers, |_| true);
        peers.sort_by_key(|peer| get_sweep_rank(NodeId(150), NodeId(peer.0.into())));
        peers.iter().map(|peer| peer.0).collect()
    }

    /// Returns the order of one sweep to 200 peers.
    fn run_sweep(pacer: &mut FramePacer) -> Vec<u32> {
        (0..=200).filter(|id| *id != 150).for_each(|id| pacer.add_peer(PeerIndex(id)));
        let order = take_peers(pacer, pacer.get_deadline());
        assert_eq!(pacer.get_deadline(), Instant::NEVER);
        order
    }

    /// Returns the wait after one sweep.
    fn measure_wait(latencies_ms: &[u64]) -> Duration {
        let mut pacer = FramePacer::default();
        for latency in latencies_ms.iter().cycle().take(400) {
            pacer.record_commit(Duration::from_millis(*latency));
        }
        run_sweep(&mut pacer);
        pacer.get_next_sweep() + BURST - Instant(0)
    }

    #[test]
    fn sweep_starts_at_the_successor_and_reaches_each_peer_once() {
        let order = run_sweep(&mut FramePacer::default());
        assert_eq!(order, Vec::from_iter((151..=200).chain(0..150)));
    }

    #[test]
    fn slow_commits_shrink_the_budget_and_one_slow_backup_does_not() {
        assert_eq!(measure_wait(&[2]), 200 * MIN_FRAME_INTERVAL);
        assert_eq!(measure_wait(&[2, 2, 2, 2, 2, 2, 2, 700]), 200 * MIN_FRAME_INTERVAL);
        assert_eq!(measure_wait(&[50]), Duration::from_millis(100));
        assert_eq!(measure_wait(&[700]), 200 * MAX_FRAME_INTERVAL);
    }

    #[test]
    fn allowed_sweep_starts_at_once_and_is_not_charged() {
        let (mut pacer, now) = (FramePacer::default(), Instant(1000));
        run_sweep(&mut pacer);
        assert!(pacer.get_next_sweep() > now);
        pacer.allow_sweep(now);
        assert_eq!(pacer.get_next_sweep(), now);
        run_sweep(&mut pacer);
        assert_eq!(pacer.get_next_sweep(), now);
        run_sweep(&mut pacer);
        assert_eq!(pacer.get_next_sweep(), now + 200 * MIN_FRAME_INTERVAL);
    }

    #[test]
    fn peer_waits_for_the_next_sweep_unless_another_frame_leaves_first() {
        let mut pacer = FramePacer::default();
        run_sweep(&mut pacer);
        pacer.add_peer(PeerIndex(1));
        pacer.add_peer(PeerIndex(2));
        pacer.remove_peer(PeerIndex(1));
        let next_sweep = pacer.get_next_sweep();
        assert_eq!(take_peers(&mut pacer, Instant(next_sweep.0 - 1)), []);
        assert_eq!(take_peers(&mut pacer, next_sweep), [2]);
    }
}
