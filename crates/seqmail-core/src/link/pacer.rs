//! Paces the frames that carry data and acknowledgements. They leave in *sweeps* of one frame for
//! each peer that has any.
//!
//! A frame costs far more per write than per byte, at both ends and in the network. A saturated
//! machine that keeps writing small frames has no time left to drain its backlog, so sweeps get
//! rarer as the node's commits slow down. `journal/design/lab-scale.md` has the measurements.

use std::collections::VecDeque;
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
/// A sweep leaves in slices of this many frames. Between them the node reads its sockets, so its
/// primaries' records do not wait for the whole sweep.
const SLICE_FRAME_COUNT: usize = 32;

/// Each node starts at its successor, so that no receiver gets every node's frame at once.
pub(super) fn get_sweep_rank(node_id: NodeId, peer: NodeId) -> u64 {
    peer.0.wrapping_sub(node_id.0)
}

pub(crate) struct FramePacer {
    /// The peers of the next sweep.
    waiting: PeerSet,
    /// The rest of the current sweep.
    sweep: VecDeque<PeerIndex>,
    /// An estimate of the median, which one slow backup does not move.
    commit_latency: Duration,
    /// In microseconds, because the cost of a frame varies.
    budget: RateLimit,
}

impl Default for FramePacer {
    fn default() -> Self {
        Self {
            waiting: PeerSet::default(),
            sweep: VecDeque::new(),
            commit_latency: Duration::ZERO,
            budget: RateLimit::new(1_000_000, BURST),
        }
    }
}

impl FramePacer {
    pub fn record_commit(&mut self, latency: Duration) {
        let step = (self.commit_latency / MEDIAN_STEP_DIVISOR).max(MIN_FRAME_INTERVAL);
        self.commit_latency =
            latency.clamp(self.commit_latency.saturating_sub(step), self.commit_latency + step);
    }

    pub fn get_commit_latency(&self) -> Duration {
        self.commit_latency
    }

    /// Returns when the next sweep may start. `Instant::NEVER` while one is in progress.
    pub fn get_next_sweep(&self) -> Instant {
        if self.sweep.is_empty() { self.budget.get_ready_at() } else { Instant::NEVER }
    }

    /// Cancels the wait for earlier sweeps. Call it for frames that no later ones can join, such as
    /// a round of steps, whose successor depends on them.
    pub fn allow_sweep(&mut self, now: Instant) {
        self.budget.limit_debt(now, BURST);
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
        match (self.sweep.is_empty(), self.waiting.get_members().is_empty()) {
            (false, _) => Instant(0),
            (true, false) => self.budget.get_ready_at(),
            (true, true) => Instant::NEVER,
        }
    }

    /// Returns the peers to write to now. A sweep has them in ascending order of `get_rank`.
    pub(super) fn take_due_peers(
        &mut self,
        now: Instant,
        get_rank: impl Fn(PeerIndex) -> u64,
    ) -> impl Iterator<Item = PeerIndex> {
        if self.sweep.is_empty() && now >= self.get_deadline() {
            self.start_sweep(now, get_rank);
        }
        self.sweep.drain(..self.sweep.len().min(SLICE_FRAME_COUNT))
    }

    fn start_sweep(&mut self, now: Instant, get_rank: impl Fn(PeerIndex) -> u64) {
        self.sweep.extend(self.waiting.get_members());
        self.waiting.clear();
        self.sweep.make_contiguous().sort_unstable_by_key(|peer| get_rank(*peer));
        let interval = (self.commit_latency / FRAMES_PER_COMMIT_LATENCY)
            .clamp(MIN_FRAME_INTERVAL, MAX_FRAME_INTERVAL);
        self.budget.charge(now, (interval * self.sweep.len() as u32).as_micros() as usize);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The node is peer 150.
    fn take_peers(pacer: &mut FramePacer, now: Instant) -> Vec<u32> {
        let get_rank = |peer: PeerIndex| get_sweep_rank(NodeId(150), NodeId(peer.0.into()));
        pacer.take_due_peers(now, get_rank).map(|peer| peer.0).collect()
    }

    /// Returns the order of one sweep to 200 peers.
    fn run_sweep(pacer: &mut FramePacer) -> Vec<u32> {
        (0..=200).filter(|id| *id != 150).for_each(|id| pacer.add_peer(PeerIndex(id)));
        let mut order = Vec::new();
        while pacer.get_deadline() != Instant::NEVER {
            let peers = take_peers(pacer, pacer.get_deadline());
            assert!((1..=SLICE_FRAME_COUNT).contains(&peers.len()));
            order.extend(peers);
            assert_eq!(pacer.get_next_sweep() == Instant::NEVER, order.len() < 200);
        }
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
    fn allowed_sweep_starts_at_once_and_is_charged() {
        let (mut pacer, now) = (FramePacer::default(), Instant(1000));
        run_sweep(&mut pacer);
        assert!(pacer.get_next_sweep() > now);
        pacer.allow_sweep(now);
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
