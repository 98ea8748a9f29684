//! Measures the wall clocks of the other replicas of this node's primaries, and detects steps of its own.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Node;
use crate::format::peer::{ClockMessage, PeerMessage};
use crate::id::NodeId;
use crate::image::{ClockSample, TOLERANCE_MICROS};
use crate::time::{Instant, Now};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct PeerClocks {
    peers: BTreeMap<NodeId, PeerClock>,
    /// The table version and the tick of the last update. `None` if another one is due.
    pub last_update: Option<(u64, Instant)>,
    /// The local wall time minus the monotonic time, at the last reading.
    local_offset: Option<u64>,
}

#[derive(Default)]
struct PeerClock {
    next_request_at: Instant,
    sample: Option<ClockSample>,
}

impl PeerClocks {
    pub fn get_sample(&self, peer: NodeId) -> Option<ClockSample> {
        self.peers.get(&peer)?.sample
    }
}

impl Node {
    /// Keeps the delays of relative timers if the wall clock has jumped.
    #[inline]
    pub(super) fn detect_clock_step(&mut self, now: Now) {
        let offset = now.wall.wrapping_sub(now.monotonic.0);
        let old_offset = self.clocks.local_offset.replace(offset).unwrap_or(offset);
        let step_micros = offset.wrapping_sub(old_offset) as i64;
        if step_micros.abs() > TOLERANCE_MICROS {
            self.clocks.peers.clear();
            for (host, log) in self.shards.iter_mut().filter_map(|local| local.get_host()) {
                log.follow_clock_step(self.config.node_id, now.wall, step_micros);
                host.follow_clock_step(step_micros, now.wall, log);
            }
        }
    }

    pub(super) fn handle_clock_message(&mut self, peer: NodeId, message: ClockMessage) {
        let now = self.now;
        match message {
            ClockMessage::Request { sent_at } => {
                let reply = ClockMessage::Reply { sent_at, wall_time: self.wall_time };
                self.links.send(peer, PeerMessage::Clock(reply), vec![]);
            }
            ClockMessage::Reply { sent_at, wall_time } => {
                let Some(clock) = self.clocks.peers.get_mut(&peer) else { return };
                let min = wall_time.wrapping_sub(self.wall_time) as i64;
                let max = min.saturating_add_unsigned(now.0.saturating_sub(sent_at));
                clock.sample = Some(ClockSample { min, max });
                clock.next_request_at = now + SAMPLE_INTERVAL;
                self.clocks.last_update = None;
            }
        }
    }

    /// Requests the samples that are due, and records those that have arrived.
    pub(super) fn update_clock_offsets(&mut self) {
        let Some(table) = self.tables.table.as_ref().filter(|_| self.is_joined) else { return };
        let update = (table.version, self.last_tick_at);
        if self.clocks.last_update.replace(update) == Some(update) {
            return;
        }
        let (now, node_id) = (self.now, self.config.node_id);
        let (peers, links) = (&mut self.clocks.peers, &mut self.links);
        peers.retain(|peer, _| links.is_partner(*peer));
        for local in self.shards.iter_mut() {
            let assignment = table.get_assignment(local.id);
            let Some(assignment) = assignment.filter(|entry| entry.primary == Some(node_id)) else {
                continue;
            };
            for peer in assignment.iter_replicas().filter(|id| *id != node_id && table.is_up(*id)) {
                let clock = peers.entry(peer).or_default();
                if now >= clock.next_request_at {
                    clock.next_request_at = now + RETRY_INTERVAL;
                    let request = ClockMessage::Request { sent_at: now.0 };
                    links.send(peer, PeerMessage::Clock(request), vec![]);
                }
            }
            if let Some((_, log)) = local.get_host() {
                let find_sample = |id| (id, peers.get(&id).and_then(|clock| clock.sample));
                log.update_clock_offsets(assignment.iter_replicas().map(find_sample));
            }
        }
    }
}
