//! Decides which members a node reports as failed. A wrong suspicion costs time, never data.
//!
//! Replicas of a shard monitor each other, so the controller receives no heartbeats. Each rule reads
//! a [`PeerObservation`] of their link. A peer is a suspect once any of these holds:
//!
//! - Its process has exited, or has restarted.
//! - Its link is silent, and so is the thread that answers its pings (`pings`).
//! - It has owed an echo, or reported a stalled disk, for the failure timeout. That starts later while
//!   its pongs say that it computes one long pass.
//!
//! While most partners run and answer late, the cluster or this node is overloaded, and an eviction or a
//! redial would add load. The failure timeout then follows their delay.

mod overload_delay;
mod partners;
mod pings;
mod recent_max;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

pub(crate) use self::partners::find_partners;

use self::overload_delay::OverloadDelay;
use self::pings::Pings;
use self::recent_max::RecentMax;
use crate::id::{Incarnation, NodeId};
use crate::link::{Links, NON_PARTNER_TIMEOUT_FACTOR, PeerObservation};
use crate::placement::{Member, Table};
use crate::time::Instant;

/// While other connections between two machines carry data, a silent one is probably in TCP's
/// retransmission backoff. It gets this many failure timeouts, because an eviction would add load.
pub(crate) const CONGESTION_TIMEOUT_FACTOR: u32 = 16;
/// After a creation or a restart of the whole cluster, all nodes dial their partners at once. Until
/// this much time for each member has passed since a node joined, silence is no evidence.
const STARTUP_TIMEOUT_PER_MEMBER: Duration = Duration::from_millis(5);
/// A pause of this node, a write or a gap between echoes is long from this fraction of the failure timeout.
const STALL_DIVISOR: u32 = 4;
/// A pass over a million pairs takes seconds, and would take the next primary as long. A peer that
/// computes one gets this many further failure timeouts, since it may also be in an endless loop.
/// The reports of nodes that are no partners, and so send no pings, evict it at the same time.
const COMPUTING_TIMEOUT_FACTOR: u32 = 6;
/// Heartbeats and the ticks at both ends explain a delay of this fraction of the failure timeout, and this time.
const USUAL_DELAY_DIVISOR: u32 = 3;
const USUAL_TICK_DELAY: Duration = Duration::from_millis(100);
/// The failure timeout grows by this multiple of the rest of the partners' median delay,
const MEDIAN_DELAY_FACTOR: u32 = 6;
/// up to this multiple of `Timeouts::failure`, since most partners may also hang.
const MAX_OVERLOAD_FACTOR: u32 = 32;

/// The answer to a ping.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pong {
    pub incarnation: Incarnation,
    /// The process uses its CPU, and its event loop is still in the pass of an earlier ping.
    pub is_computing: bool,
}

pub(crate) struct FailureDetector {
    configured_timeout: Duration,
    /// That, times the load factor of the links.
    failure_timeout: Duration,
    partners: BTreeMap<NodeId, Partner>,
    /// How late this node's ticks have been. A node that is late itself waits longer for pings.
    own_delay: RecentMax,
    own_overload_delay: OverloadDelay,
    /// The median of the recent delays of this node and its partners.
    median_delay: Duration,
    joined_at: Option<Instant>,
    startup_timeout: Duration,
    next_check_at: Instant,
    next_disk_test_at: Instant,
}

#[derive(Default)]
struct Partner {
    /// An overloaded machine answers late before it seems silent, whichever end of the link it is.
    /// The timeout grows with this delay, because an eviction would only add load.
    echo_delay: RecentMax,
    /// The timeout of a new partner, a stalled disk or a long pass starts no earlier.
    excused_until: Instant,
    /// It outlasts the connection.
    last_progress_at: Option<Instant>,
    /// The echo delays, and for how long the link had been silent when a ping was answered.
    overload_delay: OverloadDelay,
    /// `Timeouts::failure` times its own load factor. A node that relief has emptied has a lower one.
    min_timeout: Duration,
    pings: Pings,
    is_silent: bool,
}

/// What the node must do after a check.
pub(crate) enum Action {
    /// Answer with [`FailureDetector::handle_pong`] if that run of the node replies.
    Ping { address: String, incarnation: Incarnation },
    /// The partner has just been found silent.
    ReportSilence(NodeId),
}

impl FailureDetector {
    pub fn new(failure_timeout: Duration) -> Self {
        Self {
            configured_timeout: failure_timeout,
            failure_timeout,
            partners: BTreeMap::new(),
            own_delay: RecentMax::default(),
            own_overload_delay: OverloadDelay::default(),
            median_delay: Duration::ZERO,
            joined_at: None,
            startup_timeout: Duration::ZERO,
            next_check_at: Instant::NEVER,
            next_disk_test_at: Instant(0),
        }
    }

    /// Starts to monitor the partners of `node_id`, which is `None` while it is not admitted.
    pub fn handle_table(
        &mut self,
        now: Instant,
        table: &Table,
        node_id: Option<NodeId>,
        links: &mut Links,
    ) {
        self.joined_at = node_id.map(|_| self.joined_at.unwrap_or(now));
        self.startup_timeout = STARTUP_TIMEOUT_PER_MEMBER * table.members.len() as u32;
        let partners = find_partners(table, node_id).into_values().next().unwrap_or_default();
        self.partners.retain(|peer, _| partners.contains(peer));
        // Other nodes than partners answer far less often, so their silence so far is no evidence.
        let build_partner = || Partner { excused_until: now, ..Partner::default() };
        partners
            .iter()
            .for_each(|peer| _ = self.partners.entry(*peer).or_insert_with(build_partner));
        links.sender.set_partners(partners);
    }

    /// Forgets the evidence against `peer`, which has just been admitted again as `incarnation`.
    pub fn handle_admission(&mut self, peer: NodeId, incarnation: Incarnation, links: &mut Links) {
        self.partners.entry(peer).and_modify(|partner| *partner = Partner::default());
        links.clear_suspicion(peer, incarnation);
    }

    /// Whether a write that has been pending since `write_started_at` is reported as stalled.
    pub fn is_disk_stalled(&self, now: Instant, write_started_at: Option<Instant>) -> bool {
        write_started_at.is_some_and(|since| now - since > self.failure_timeout / STALL_DIVISOR)
    }

    /// Returns whether to write to the journal, because a partner's disk is stalled. An idle node would
    /// not notice that its own disk is as slow, and would report that partner.
    pub fn poll_disk_test(&mut self, now: Instant, links: &Links) -> bool {
        let is_stalled = |peer: &NodeId| links.observe_peer(*peer).disk_stalled_since.is_some();
        let is_due = now >= self.next_disk_test_at && self.partners.keys().any(is_stalled);
        if is_due {
            self.next_disk_test_at = now + self.failure_timeout / STALL_DIVISOR;
        }
        is_due
    }

    /// The tick is `delay` late.
    pub fn handle_tick(
        &mut self,
        now: Instant,
        delay: Duration,
        write_started_at: Option<Instant>,
        links: &mut Links,
    ) {
        self.failure_timeout = self.configured_timeout * links.get_load_factor();
        self.own_delay.record(delay);
        self.own_delay.decay();
        self.own_overload_delay.record(delay);
        // A node that was paused cannot tell whether others are late.
        let was_paused = delay > self.failure_timeout / STALL_DIVISOR;
        if was_paused {
            links.restart_timeouts(now);
        }
        let is_stalled = !was_paused && self.is_disk_stalled(now, write_started_at);
        let write_age = write_started_at.filter(|_| is_stalled).map(|since| now - since);
        for (&peer, partner) in &mut self.partners {
            let echo_delay = links.take_echo_delay(peer);
            partner.echo_delay.record(echo_delay);
            partner.overload_delay.record(echo_delay);
            partner.pings.handle_tick(echo_delay);
            if let Some(write_age) = write_age {
                partner.excuse_disk_stall(
                    links.observe_peer(peer),
                    write_age,
                    self.failure_timeout,
                );
            }
            partner.echo_delay.decay();
        }
        self.update_median_delay();
        links.set_failure_timeout(self.get_overload_timeout());
        self.next_check_at = now;
    }

    /// Only a delay after which the partner has answered counts, so failed partners lengthen no timeout.
    fn update_median_delay(&mut self) {
        let usual_delay = self.get_usual_delay();
        let mut delays: Vec<_> = (self.partners.values_mut().map(|it| &mut it.overload_delay))
            .chain([&mut self.own_overload_delay])
            .map(|delay| delay.handle_tick(usual_delay))
            .collect();
        let index = (delays.len() - 1) / 2;
        self.median_delay = *delays.select_nth_unstable(index).1;
    }

    fn get_usual_delay(&self) -> Duration {
        self.failure_timeout / USUAL_DELAY_DIVISOR + USUAL_TICK_DELAY
    }

    fn get_overload_timeout(&self) -> Duration {
        let max_timeout = self.failure_timeout * MAX_OVERLOAD_FACTOR;
        let added_time =
            self.median_delay.saturating_sub(self.get_usual_delay()) * MEDIAN_DELAY_FACTOR;
        (self.failure_timeout + added_time).min(max_timeout)
    }

    pub fn handle_pong(&mut self, now: Instant, pong: Pong, table: &Table) {
        for (peer, partner) in &mut self.partners {
            if table.members.get(peer).is_some_and(|it| it.incarnation == pong.incarnation) {
                partner.handle_pong(now);
                if let Some(time) = partner.last_progress_at.filter(|_| pong.is_computing) {
                    let end = now.min(time + self.failure_timeout * COMPUTING_TIMEOUT_FACTOR);
                    partner.excused_until = partner.excused_until.max(end);
                }
            }
        }
    }

    pub fn get_deadline(&self) -> Instant {
        self.next_check_at
    }

    /// Call at the deadline.
    pub fn check_partners(&mut self, now: Instant, table: &Table, links: &Links) -> Vec<Action> {
        let (timeout, mut actions) = (self.get_timeout(now), Vec::new());
        let max_gap = self.get_overload_timeout() / STALL_DIVISOR;
        self.next_check_at = Instant::NEVER;
        for (&peer, partner) in &mut self.partners {
            let observation = links.observe_peer(peer);
            partner.last_progress_at = observation.last_progress_at.or(partner.last_progress_at);
            if let Some(load_factor) = observation.load_factor {
                partner.min_timeout = self.configured_timeout * load_factor.into();
            }
            let timeout = timeout.max(partner.min_timeout);
            let ping_timeout =
                pings::get_timeout(timeout, self.own_delay.get(), table.members.len());
            let Some(member) = table.members.get(&peer) else { continue };
            let Some(last_progress_at) = partner.last_progress_at else { continue };
            if partner.pings.poll_ping(now, last_progress_at, max_gap, ping_timeout) {
                let (address, incarnation) = (member.address.clone(), member.incarnation);
                actions.push(Action::Ping { address, incarnation });
            }
            self.next_check_at = self.next_check_at.min(partner.pings.get_deadline());
            let is_silent = partner.pings.has_expired(last_progress_at)
                || (observation.disk_stalled_since.is_none()
                    && partner.is_echo_overdue(now, observation, timeout));
            if !mem::replace(&mut partner.is_silent, is_silent) && is_silent {
                tracing::info!(%peer, silence = ?(now - last_progress_at), ?ping_timeout, ?timeout, "a partner is silent");
                actions.push(Action::ReportSilence(peer));
            }
        }
        actions
    }

    /// Returns the failure timeout, which is longer under overload and while a large cluster starts.
    pub fn get_timeout(&self, now: Instant) -> Duration {
        let is_starting = self.joined_at.is_some_and(|time| now - time < self.startup_timeout);
        self.get_overload_timeout().max(self.startup_timeout * u32::from(is_starting))
    }

    /// Returns each unresponsive or restarted member, with the `join_version` that the suspicion is about.
    pub fn find_suspects(&self, now: Instant, links: &Links, table: &Table) -> Vec<(NodeId, u64)> {
        let suspects = links.iter_observations().filter_map(|(peer, observation)| {
            let member = table.members.get(&peer).filter(|member| member.is_up)?;
            (self.is_unresponsive(now, peer, observation) || has_restarted(observation, member))
                .then_some((peer, member.join_version))
        });
        suspects.collect()
    }

    /// Whether `peer` is silent or has exited. A peer that has restarted answers, though it is a suspect.
    pub fn is_unresponsive(
        &self,
        now: Instant,
        peer: NodeId,
        observation: PeerObservation,
    ) -> bool {
        let timeout = self.get_timeout(now);
        let Some(partner) = self.partners.get(&peer) else {
            return observation.has_exited
                || observation.is_echo_overdue(now, timeout * NON_PARTNER_TIMEOUT_FACTOR);
        };
        let last_progress_at = observation.last_progress_at.or(partner.last_progress_at);
        observation.has_exited
            || partner.is_echo_overdue(now, observation, timeout.max(partner.min_timeout))
            || last_progress_at.is_some_and(|time| partner.pings.has_expired(time))
    }

    /// Whether `suspect` is no partner, and other connections to its machine work. The controller can
    /// tell the latter from the reports only for partners.
    pub fn may_be_congested(
        &self,
        now: Instant,
        links: &Links,
        table: &Table,
        suspect: NodeId,
    ) -> bool {
        let (member, observation) = (&table.members[&suspect], links.observe_peer(suspect));
        let timeout = self.get_timeout(now);
        !self.partners.contains_key(&suspect)
            && !observation.has_exited
            && !has_restarted(observation, member)
            && !observation.is_echo_overdue(now, timeout * CONGESTION_TIMEOUT_FACTOR)
            && links.has_recent_progress(now, timeout * 2, &member.machine, suspect)
    }
}

impl Partner {
    fn handle_pong(&mut self, now: Instant) {
        self.pings.handle_pong(now);
        self.overload_delay.record(now - self.last_progress_at.unwrap_or(now));
    }

    fn is_echo_overdue(
        &self,
        now: Instant,
        observation: PeerObservation,
        timeout: Duration,
    ) -> bool {
        let timeout =
            (self.echo_delay.get() * 2).clamp(timeout, timeout * NON_PARTNER_TIMEOUT_FACTOR);
        observation.is_echo_overdue(now, timeout) && now - self.excused_until > timeout
    }

    /// Gives the peer's disk twice as long as this node's pending write has taken. Beyond
    /// `failure_timeout`, its timeout starts only after that, because the extension is limited.
    fn excuse_disk_stall(
        &mut self,
        observation: PeerObservation,
        write_age: Duration,
        failure_timeout: Duration,
    ) {
        let times = observation.disk_stalled_since.zip(observation.last_progress_at);
        let Some((stalled_since, last_progress_at)) = times else { return };
        self.echo_delay.record(write_age);
        self.overload_delay.record(write_age);
        if write_age > failure_timeout {
            let end = last_progress_at.min(stalled_since + write_age * 2);
            self.excused_until = self.excused_until.max(end);
        }
    }
}

fn has_restarted(observation: PeerObservation, member: &Member) -> bool {
    observation.incarnation.is_some_and(|incarnation| incarnation != member.incarnation)
}
