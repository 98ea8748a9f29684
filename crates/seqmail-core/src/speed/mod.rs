//! Finds the nodes whose machines are slower than the others. The result may move roles, and never
//! decides safety. `journal/design/slow-machines.md` has the reasons for each definition.
//!
//! A node measures its own CPU, disk and network, and learns the figures of about ten partners from
//! its probes. An outlier against their median is *slow*. A node reports to the controller only while
//! it loses CPU time or is slower than their lower quartile, so healthy machines send no report.

mod cpu_window;
mod path;
mod reports;
mod round_trips;
mod verdict;
mod window;
mod work_window;

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

pub use self::cpu_window::CpuSample;
use self::cpu_window::CpuWindow;
pub(crate) use self::path::{PathCost, compute_fast_work_time, is_worth_reporting};
pub use self::reports::SlowNodes;
use self::reports::get_report_interval;
use self::round_trips::RoundTrips;
use self::verdict::MIN_ADDED_DELAY;
pub(crate) use self::verdict::find_slowness;
use self::window::{LatencyWindow, compute_trimmed_mean};
pub(crate) use self::work_window::WorkSample;
use self::work_window::WorkWindow;
use crate::format::speed::{SpeedMessage, SpeedReport};
use crate::id::NodeId;
use crate::metrics::compute_quantile_speed;
pub use crate::metrics::{NodeSpeed, SlowResource, Slowness};
use crate::placement::Table;
use crate::time::Instant;

/// The interval between two verdicts, and between a driver's [`CpuSample`]s.
pub const SPEED_PERIOD: Duration = Duration::from_millis(250);
/// Every figure covers this many periods.
const PERIOD_COUNT: usize = 8;
/// The path of a round is that of the fastest window within this many periods.
const ROUND_PERIOD_COUNT: usize = 40;
/// The partners' figures are up to this much older than the node's own. If all machines slow down
/// together, each is an outlier for that long.
const CONFIRMATION_TIME: Duration = SPEED_PERIOD.saturating_mul(2);
/// The cluster counts as active for this long after any node has had work.
const ACTIVE_DURATION: Duration = Duration::from_secs(3);
/// An active node probes in each tick. An idle one only needs to learn that work has begun.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// One probe a period often misses the packet loss on a link, so a suspect node sends this many in a tick.
const SUSPECT_PROBE_COUNT: usize = 3;
/// A node behind a congested link must keep the figures that it last heard.
const PEER_SPEED_LIFETIME: Duration = Duration::from_secs(30);
/// A write's latency excludes its transfer at this rate, so that larger writes do not look slower.
const WRITE_BYTES_PER_MICROSECOND: usize = 100;

#[derive(Default)]
pub(crate) struct SpeedMonitor {
    cpu: CpuWindow,
    writes: LatencyWindow,
    work: WorkWindow,
    round_trips: RoundTrips,
    own_speed: NodeSpeed,
    /// The resource in which the node is an outlier, and since when it has been one in any.
    outlier: Option<(SlowResource, Instant)>,
    peer_speeds: BTreeMap<NodeId, (NodeSpeed, Instant)>,
    period_end: Instant,
    turn_count: u64,
    active_until: Instant,
    last_probe_at: Instant,
    /// Several recent round trips were far above the median.
    is_network_suspect: bool,
    /// `None` while the controller has no report of this node.
    next_report_at: Option<Instant>,
    /// The lower quartile of this node and its partners.
    baseline: NodeSpeed,
    /// The last partner that has shown a slow network since the last tick.
    slow_partner: Option<NodeId>,
    next_partner_report_at: Instant,
    /// The node's totals at the end of each recent period, oldest first.
    round_totals: VecDeque<RoundTotals>,
    slow_nodes: SlowNodes,
    messages: VecDeque<(NodeId, SpeedMessage)>,
}

/// The node's state at the end of a period.
pub(crate) struct PeriodInput {
    pub turn_count: u64,
    /// Whether a change is uncommitted, or a message is unacknowledged.
    pub has_pending_work: bool,
    pub has_replica: bool,
    /// What overload has added to the failure timeout.
    pub overload_time: Duration,
    pub round_totals: RoundTotals,
    pub work: WorkSample,
    /// The start and the size of the outstanding journal write.
    pub pending_write: Option<(Instant, usize)>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct RoundTimes {
    /// The time in which the node has not waited for input.
    pub path_time: Duration,
    /// The part of it in which a turn was ready.
    pub turn_time: Duration,
}

#[derive(Clone, Copy)]
pub(crate) struct RoundTotals {
    pub times: RoundTimes,
    pub step_round_count: u64,
}

impl SpeedMonitor {
    /// Returns the node's times in a round of steps in its fastest recent window, or zero without steps.
    /// A mean would include the pauses and the slow backups whose cost is compared with them.
    pub fn get_round_times(&self) -> RoundTimes {
        let compute_mean = |(first, last): (&RoundTotals, &RoundTotals)| {
            let round_count = (last.step_round_count - first.step_round_count) as u32;
            Some(RoundTimes {
                path_time: (last.times.path_time - first.times.path_time)
                    .checked_div(round_count)?,
                turn_time: (last.times.turn_time - first.times.turn_time) / round_count,
            })
        };
        let windows = self.round_totals.iter().zip(self.round_totals.iter().skip(PERIOD_COUNT));
        windows.filter_map(compute_mean).min_by_key(|times| times.path_time).unwrap_or_default()
    }

    pub fn get_own_speed(&self) -> NodeSpeed {
        self.own_speed
    }

    /// Empty unless this node is a member of the controller.
    pub fn get_slow_nodes(&self) -> &SlowNodes {
        &self.slow_nodes
    }

    pub fn is_cluster_active(&self, now: Instant) -> bool {
        now < self.active_until
    }

    pub fn record_cpu_sample(&mut self, sample: CpuSample) {
        self.cpu.add_sample(sample);
    }

    /// `write` is the start and the size of the journal write that has become durable.
    pub fn record_write(&mut self, now: Instant, write: Option<(Instant, usize)>) {
        write.into_iter().for_each(|it| self.writes.add_sample(compute_write_latency(now, it)));
    }

    pub fn handle_link_reset(&mut self, peer: NodeId) {
        self.round_trips.discard_probes(peer);
    }

    pub fn handle_message(&mut self, now: Instant, peer: NodeId, message: SpeedMessage) {
        match message {
            SpeedMessage::Probe { id, speed } => {
                self.record_peer_speed(now, peer, speed);
                let active_millis = (self.active_until - now).as_millis() as u16;
                let reply = SpeedMessage::Reply { id, speed: self.own_speed, active_millis };
                self.messages.push_back((peer, reply));
            }
            SpeedMessage::Reply { id, speed, active_millis } => {
                self.record_peer_speed(now, peer, speed);
                // Counted from the probe, so that replies cannot extend each other's activity.
                if let Some(sent_at) = self.round_trips.finish_probe(now, peer, id) {
                    let active_time = Duration::from_millis(active_millis.into());
                    self.active_until =
                        self.active_until.max(sent_at + active_time.min(ACTIVE_DURATION));
                }
            }
            SpeedMessage::Report(report) => self.slow_nodes.record_report(now, peer, report),
            SpeedMessage::PartnerReport { node_id, report } => {
                self.slow_nodes.record_partner_report(now, node_id, report)
            }
        }
    }

    /// Call once for each tick. `is_partner` must not change while the table's version stays the same.
    pub fn send_probe(
        &mut self,
        now: Instant,
        node_id: NodeId,
        table: &Table,
        is_partner: impl Fn(NodeId) -> bool,
        is_connected: impl Fn(NodeId) -> bool,
    ) {
        self.round_trips.update_targets(node_id, table, is_partner);
        let probe_count = match self.is_cluster_active(now) {
            true if self.is_network_suspect => SUSPECT_PROBE_COUNT,
            true => 1,
            false => usize::from(now - self.last_probe_at >= IDLE_PROBE_INTERVAL),
        };
        for _ in 0..probe_count {
            if let Some((peer, id)) = self.round_trips.start_probe(now, &is_connected) {
                self.last_probe_at = now;
                self.messages.push_back((peer, SpeedMessage::Probe { id, speed: self.own_speed }));
            }
        }
    }

    /// Call once for each tick. One retransmission delays all that a connection carries, so the first of a
    /// lossy node's partners to hear of its verdict tells the controller. A node reports one at a time.
    pub fn report_slow_partner(&mut self, now: Instant, table: &Table) {
        if let Some(node_id) = self.slow_partner.take()
            && let Some(&(speed, _)) = self.peer_speeds.get(&node_id)
            && has_slow_network(speed)
            && now >= self.next_partner_report_at
        {
            self.next_partner_report_at = now + 2 * get_report_interval(table.members.len());
            let report = SpeedReport { speed, baseline: self.baseline, work_time: None };
            self.send_to_controller(table, SpeedMessage::PartnerReport { node_id, report });
        }
    }

    pub fn is_period_over(&self, now: Instant) -> bool {
        now >= self.period_end
    }

    /// Updates this node's figures and its verdict. Returns whether the journal must write
    /// something, because a disk that is slow or has no replica is not measured otherwise.
    pub fn finish_period(&mut self, now: Instant, table: &Table, input: PeriodInput) -> bool {
        self.period_end = now + SPEED_PERIOD;
        let has_run_turn = mem::replace(&mut self.turn_count, input.turn_count) < input.turn_count;
        if has_run_turn || input.has_pending_work {
            self.active_until = now + ACTIVE_DURATION;
        }
        self.peer_speeds.retain(|peer, (_, received_at)| {
            table.is_up(*peer) && now - *received_at < PEER_SPEED_LIFETIME
        });
        self.slow_nodes.remove_expired_reports(now, table.members.len(), input.overload_time);
        if self.round_totals.len() > ROUND_PERIOD_COUNT {
            self.round_totals.pop_front();
        }
        self.round_totals.push_back(input.round_totals);
        self.work.add_sample(input.work);

        let previous = self.own_speed.slowness;
        let (cpu_wait_percent, wake_delay) =
            (self.cpu.compute_percent(|it| it.wait_time), self.cpu.compute_wake_delay());
        let pending_latency = input.pending_write.map(|write| compute_write_latency(now, write));
        let has_written = self.writes.finish_period(pending_latency);
        let write_latency = compute_trimmed_mean(self.writes.get_periods());
        let is_slow = |peer| self.peer_speeds.get(&peer).is_some_and(|it| it.0.slowness.is_some());
        let round_trip = self.round_trips.finish_period(now, is_slow);
        self.own_speed = NodeSpeed {
            cpu_wait_percent,
            wake_delay,
            write_latency,
            round_trip,
            stop_percent: self.cpu.compute_percent(|it| it.stop_time),
            retransmission_percent: self.cpu.compute_retransmission_percent(),
            slowness: None,
        };
        let peers = self.peer_speeds.values().map(|(speed, _)| *speed);
        let speeds: Vec<_> = peers.chain([self.own_speed]).collect();
        self.update_verdict(now, compute_quantile_speed(&speeds, 2));
        // A rise shows sooner in the figures than in the verdict, for which the partners' would be too old.
        let NodeSpeed { cpu_wait_percent, stop_percent, .. } = &mut self.own_speed;
        *cpu_wait_percent =
            self.cpu.compute_latest_percent(|it| it.wait_time).max(*cpu_wait_percent);
        *stop_percent = self.cpu.compute_latest_percent(|it| it.stop_time).max(*stop_percent);
        self.baseline = compute_quantile_speed(&speeds, 4);
        self.send_report(now, table, previous);
        let is_suspect = self.writes.get_latest() >= MIN_ADDED_DELAY / 2 || !input.has_replica;
        !has_written && is_suspect && self.is_cluster_active(now)
    }

    /// Call while the node is not admitted. Its report expires by itself.
    pub fn clear_verdict(&mut self) {
        (self.own_speed.slowness, self.outlier) = (None, None);
    }

    pub fn poll_message(&mut self) -> Option<(NodeId, SpeedMessage)> {
        self.messages.pop_front()
    }

    fn update_verdict(&mut self, now: Instant, median: NodeSpeed) {
        let max_round_trip = (median.round_trip * 3).max(median.round_trip + MIN_ADDED_DELAY);
        self.is_network_suspect = self.round_trips.has_several_above(max_round_trip);
        let (previous, since) = self.outlier.map_or((None, now), |(it, since)| (Some(it), since));
        let slowness = find_slowness(&self.own_speed, &median, previous)
            .filter(|_| self.is_cluster_active(now))
            .map(|slowness| Slowness { duration: now - since, ..slowness });
        self.outlier = slowness.map(|slowness| (slowness.resource, since));
        self.own_speed.slowness = slowness.filter(|it| it.duration >= CONFIRMATION_TIME);
    }

    fn send_report(&mut self, now: Instant, table: &Table, previous: Option<Slowness>) {
        let slowness = self.own_speed.slowness;
        let work_time = self.work.compute_work_time();
        let report =
            Some(SpeedReport { speed: self.own_speed, baseline: self.baseline, work_time }).filter(
                |report| {
                    slowness.is_some()
                        || (is_worth_reporting(report) && self.is_cluster_active(now))
                },
            );
        let is_changed = slowness.map(|it| it.resource) != previous.map(|it| it.resource);
        if is_changed || self.next_report_at.map_or(report.is_some(), |time| now >= time) {
            self.next_report_at = report.map(|_| now + get_report_interval(table.members.len()));
            self.send_to_controller(table, SpeedMessage::Report(report));
        }
    }

    fn record_peer_speed(&mut self, now: Instant, peer: NodeId, speed: NodeSpeed) {
        self.peer_speeds.insert(peer, (speed, now));
        self.slow_partner = Some(peer).filter(|_| has_slow_network(speed)).or(self.slow_partner);
    }

    fn send_to_controller(&mut self, table: &Table, message: SpeedMessage) {
        let members = table.controllers.iter().filter(|member| table.is_up(**member));
        self.messages.extend(members.map(|member| (*member, message)));
    }
}

fn has_slow_network(speed: NodeSpeed) -> bool {
    speed.slowness.is_some_and(|slowness| slowness.resource == SlowResource::Network)
}

fn compute_write_latency(now: Instant, (started_at, byte_count): (Instant, usize)) -> Duration {
    let transfer_time = Duration::from_micros((byte_count / WRITE_BYTES_PER_MICROSECOND) as u64);
    (now - started_at).saturating_sub(transfer_time)
}
