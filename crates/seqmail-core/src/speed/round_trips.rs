//! Times probes to a few partners. Only a fault of this node's own network delays most of them.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use std::{array, mem};

use super::window::{LatencyWindow, compute_trimmed_mean};
use crate::id::NodeId;
use crate::placement::Table;
use crate::time::Instant;

/// With one probe in each tick, each target gets one in each period.
const TARGET_COUNT: usize = 5;
/// At least a window's probes to one of five targets.
const MAX_PENDING_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct RoundTrips {
    table_version: u64,
    last_id: u8,
    /// The first is probed next.
    targets: VecDeque<Target>,
}

struct Target {
    peer: NodeId,
    /// The ids and send times of the last `MAX_PENDING_COUNT` unanswered probes, oldest first.
    pending: VecDeque<(u8, Instant)>,
    latencies: LatencyWindow,
}

impl RoundTrips {
    /// Chooses the partners that follow `node_id` in the order of ids, on different other machines.
    /// A partner has a connection already, and that connection carries records.
    pub fn update_targets(
        &mut self,
        node_id: NodeId,
        table: &Table,
        is_partner: impl Fn(NodeId) -> bool,
    ) {
        if mem::replace(&mut self.table_version, table.version) == table.version {
            return;
        }
        let mut machines = BTreeSet::from_iter(table.members.get(&node_id).map(|it| &it.machine));
        let members = table.members.range(node_id..).chain(table.members.range(..node_id));
        let mut peers: BTreeSet<_> = members
            .filter(|(peer, member)| is_partner(**peer) && machines.insert(&member.machine))
            .map(|(peer, _)| *peer)
            .take(TARGET_COUNT)
            .collect();
        self.targets.retain(|target| peers.remove(&target.peer));
        self.targets.extend(peers.into_iter().map(|peer| Target {
            peer,
            pending: VecDeque::new(),
            latencies: LatencyWindow::default(),
        }));
    }

    /// Returns the peer to probe now and the probe's id, unless the next target has no connection.
    pub fn start_probe(
        &mut self,
        now: Instant,
        is_connected: impl Fn(NodeId) -> bool,
    ) -> Option<(NodeId, u8)> {
        self.targets.rotate_left(self.targets.len().min(1));
        let target = self.targets.back_mut().filter(|target| is_connected(target.peer))?;
        if target.pending.len() == MAX_PENDING_COUNT {
            target.pending.pop_front();
        }
        self.last_id = self.last_id.wrapping_add(1);
        target.pending.push_back((self.last_id, now));
        Some((target.peer, self.last_id))
    }

    /// Call for each reply. Returns when its probe was sent. A peer without a table has ignored any earlier ones.
    pub fn finish_probe(&mut self, now: Instant, peer: NodeId, id: u8) -> Option<Instant> {
        let target = self.find_target(peer)?;
        let index = target.pending.iter().position(|(other, _)| *other == id)?;
        let (_, sent_at) = target.pending.drain(..=index).next_back()?;
        target.latencies.add_sample(now - sent_at);
        Some(sent_at)
    }

    pub fn discard_probes(&mut self, peer: NodeId) {
        self.find_target(peer).into_iter().for_each(|target| target.pending.clear());
    }

    /// Returns the round trip to the faster half of the targets, apart from those that `is_slow`
    /// themselves while others are not.
    pub fn finish_period(&mut self, now: Instant, is_slow: impl Fn(NodeId) -> bool) -> Duration {
        for target in &mut self.targets {
            target.latencies.finish_period(target.pending.front().map(|(_, time)| now - *time));
        }
        let are_all_slow = self.targets.iter().all(|target| is_slow(target.peer));
        let usable = self.targets.iter().filter(|target| are_all_slow || !is_slow(target.peer));
        let mut rows: Vec<_> = usable.map(|target| target.latencies.get_periods()).collect();
        rows.sort_by_key(|periods| periods.iter().sum::<Duration>());
        rows.truncate(rows.len().div_ceil(2));
        compute_trimmed_mean(array::from_fn(|index| {
            rows.iter().map(|periods| periods[index]).sum::<Duration>() / rows.len().max(1) as u32
        }))
    }

    /// Whether more than one target has had a period with a longer round trip than `limit`.
    pub fn has_several_above(&self, limit: Duration) -> bool {
        let is_above =
            |target: &&Target| target.latencies.get_periods().iter().any(|it| *it > limit);
        self.targets.iter().filter(is_above).count() > 1
    }

    fn find_target(&mut self, peer: NodeId) -> Option<&mut Target> {
        self.targets.iter_mut().find(|target| target.peer == peer)
    }
}
