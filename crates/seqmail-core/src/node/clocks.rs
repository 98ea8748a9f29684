//! Measures the wall clocks of the other replicas of this node's primaries, and detects steps of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Node;
use crate::format::peer::{ClockMessage, PeerMessage};
use crate::id::{NodeId, ShardId};
use crate::image::{ClockSample, ShardLog, TOLERANCE_MICROS};
use crate::placement::{Assignment, Table};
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
    /// For each shard that this node did not run when its clock jumped: the offset that the shard had
    /// recorded for the node, and the true one.
    outdated_offsets: BTreeMap<ShardId, (i64, i64)>,
    /// The replicas that had a copy of each shard before this node began to take it over. The
    /// offset 0 of any other replica is not a measurement.
    previous_replicas: BTreeMap<ShardId, Vec<NodeId>>,
    /// The shards whose incoming primary waits for a sample before it starts its host.
    pub waiting_shards: BTreeSet<ShardId>,
}

#[derive(Default)]
struct PeerClock {
    next_request_at: Instant,
    sample: Option<ClockSample>,
    /// The peer's own `PeerClocks::outdated_offsets` at the time of `sample`.
    outdated_offsets: Vec<(ShardId, (i64, i64))>,
}

impl PeerClocks {
    /// Also call it when a link is reset, which can lose the peer's `ClockMessage::Stepped`.
    pub fn discard_sample(&mut self, peer: NodeId) {
        self.peers.remove(&peer);
        // An incoming primary's next request must precede its probe.
        self.last_update = None;
    }

    /// Call it for each table, except while this node takes the shard over.
    pub fn update_previous_replicas(&mut self, shard: ShardId, assignment: &Assignment) {
        let previous = self.previous_replicas.entry(shard).or_default();
        let has_had_copy = |node_id: &NodeId| {
            previous.contains(node_id)
                || assignment.complete.contains(node_id)
                || (assignment.standby == Some(*node_id) && assignment.is_standby_ready)
        };
        *previous = assignment.iter_replicas().filter(has_had_copy).collect();
    }

    /// Whether an incoming primary can measure its offset. It needs each complete replica, since the
    /// fetched copy may lack a step of one's clock.
    pub fn has_samples(&self, assignment: &Assignment, table: &Table) -> bool {
        let mut peers = assignment.complete.into_iter().filter(|peer| table.is_up(*peer));
        peers.all(|peer| self.peers.get(&peer).is_some_and(|clock| clock.sample.is_some()))
    }

    /// Corrects the offset of the new primary `node_id` if its clock has jumped ahead unrecorded.
    pub fn correct_own_offset(
        &mut self,
        node_id: NodeId,
        shard: ShardId,
        table: &Table,
        log: &mut ShardLog,
    ) {
        apply_forward_step(node_id, self.outdated_offsets.remove(&shard), log);
        let assignment = &table.assignments[shard.to_index()];
        let find_sample = |peer| Some((peer, self.peers.get(&peer)?.sample?));
        if assignment.has_incoming_primary() {
            // No host records a step during the move, and no sample shows one that all clocks have made.
            for peer in assignment.complete {
                let mut entries =
                    self.peers.get(&peer).into_iter().flat_map(|it| &it.outdated_offsets);
                apply_forward_step(peer, entries.find(|it| it.0 == shard).map(|it| it.1), log);
            }
            let samples = assignment.complete.into_iter().filter_map(find_sample);
            return log.measure_own_offset(node_id, samples);
        }
        let replicas = assignment.iter_replicas();
        // Of two machines, one with a new disk has the only other clock.
        let up_members = table.members.values().filter(|member| member.is_up);
        let machines: BTreeSet<_> = up_members.map(|member| &member.machine).collect();
        let previous = self.previous_replicas.get(&shard).filter(|_| machines.len() > 2);
        let replicas = replicas.filter(|peer| previous.is_none_or(|ids| ids.contains(peer)));
        log.check_own_clock(node_id, replicas.filter_map(find_sample));
    }
}

/// Records the true offset of `node_id`, if its clock has jumped ahead of the one that `log` still has.
fn apply_forward_step(node_id: NodeId, outdated_offset: Option<(i64, i64)>, log: &mut ShardLog) {
    if let Some((recorded, offset)) = outdated_offset
        && recorded == log.get_clock_offset(node_id)
        && offset > recorded
    {
        log.set_clock_offset(node_id, offset);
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
            self.clocks.last_update = None;
            self.links.sender.send_to_partners(&PeerMessage::Clock(ClockMessage::Stepped));
            for local in self.shards.iter().filter(|local| local.host.is_none()) {
                let recorded = local.replica.copy.log.get_clock_offset(self.config.node_id);
                let earlier =
                    self.clocks.outdated_offsets.get(&local.id).filter(|(old, _)| *old == recorded);
                let offset =
                    earlier.map_or(recorded, |(_, offset)| *offset).saturating_add(step_micros);
                self.clocks.outdated_offsets.insert(local.id, (recorded, offset));
            }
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
                let table = self.tables.table.as_ref();
                let is_replica = |shard| {
                    let assignment = table.and_then(|table| table.get_assignment(shard));
                    assignment
                        .is_some_and(|it| it.iter_replicas().any(|id| id == self.config.node_id))
                };
                let entries = self.clocks.outdated_offsets.iter().filter(|it| is_replica(*it.0));
                let outdated_offsets = entries.map(|(shard, offsets)| (*shard, *offsets)).collect();
                let reply =
                    ClockMessage::Reply { sent_at, wall_time: self.wall_time, outdated_offsets };
                self.links.sender.send(peer, PeerMessage::Clock(reply));
            }
            ClockMessage::Stepped => self.clocks.discard_sample(peer),
            ClockMessage::Reply { sent_at, wall_time, outdated_offsets } => {
                let Some(clock) = self.clocks.peers.get_mut(&peer) else { return };
                let min = wall_time.wrapping_sub(self.wall_time) as i64;
                let max = min.saturating_add_unsigned(now.0.saturating_sub(sent_at));
                clock.sample = Some(ClockSample { min, max });
                clock.outdated_offsets = outdated_offsets;
                clock.next_request_at = now + SAMPLE_INTERVAL;
                self.clocks.last_update = None;
                for shard in std::mem::take(&mut self.clocks.waiting_shards) {
                    if self.shards.get_mut(shard).is_some() {
                        self.start_host_if_due(shard);
                    }
                }
            }
        }
    }

    /// Requests the samples that are due, and records those that have arrived.
    pub(super) fn update_clock_offsets(&mut self) {
        let Some(table) = self.tables.table.as_ref().filter(|_| self.is_joined) else { return };
        let update = (table.version, self.tick_timer.last_tick_at);
        if self.clocks.last_update.replace(update) == Some(update) {
            return;
        }
        let (now, node_id) = (self.now, self.config.node_id);
        let (peers, links) = (&mut self.clocks.peers, &mut self.links);
        peers.retain(|peer, _| links.sender.is_partner(*peer));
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
                    links.sender.send(peer, PeerMessage::Clock(request));
                }
            }
            if let Some((_, log)) = local.get_host() {
                let find_sample = |id| (id, peers.get(&id).and_then(|clock| clock.sample));
                log.update_clock_offsets(assignment.iter_replicas().map(find_sample));
            }
        }
    }
}
