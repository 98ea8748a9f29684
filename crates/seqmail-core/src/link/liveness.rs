//! Heartbeats, echoes and the timeouts of connections.

use std::mem;
use std::time::Duration;

use super::connection::Connection;
use super::{Established, IDLE_TIMEOUT, Link, Links, SILENCE_TIMEOUT_FACTOR};
use crate::format::peer::FrameHeader;
use crate::id::{ConnectionId, Incarnation, NodeId};
use crate::placement::Table;
use crate::time::Instant;

/// A peer that only exchanges messages with this node has partners that will report it sooner.
/// This longer timeout matters when only the link to it has failed.
pub(crate) const NON_PARTNER_TIMEOUT_FACTOR: u32 = 3;
const IDLE_CHECKS_PER_BULK_DELAY: u32 = 4;
/// A peer whose host accepts connections and that does not answer them is overloaded or stopped, and
/// each handshake adds to its load. So each such timeout doubles the next, up to this many times.
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;

/// What a link shows of its peer. The failure detector draws the conclusions.
#[derive(Clone, Copy, Default)]
pub(crate) struct PeerObservation {
    /// Since when the peer has owed an echo with a working disk.
    pub unanswered_since: Option<Instant>,
    /// The last dial found the peer's process gone.
    pub has_exited: bool,
    /// The run at the other end. This and the following fields are `None` without a connection.
    pub incarnation: Option<Incarnation>,
    /// The last echo, or the last part of a frame that may be ahead of one.
    pub last_progress_at: Option<Instant>,
    /// Since when every header has reported a stall.
    pub disk_stalled_since: Option<Instant>,
    /// What the peer's last header named.
    pub load_factor: Option<u8>,
}

impl PeerObservation {
    pub fn is_echo_overdue(&self, now: Instant, timeout: Duration) -> bool {
        self.unanswered_since.is_some_and(|since| now - since > timeout)
    }
}

impl Link {
    fn observe(&self) -> PeerObservation {
        let established = self.established.as_ref();
        PeerObservation {
            unanswered_since: self.unanswered_since,
            has_exited: self.has_exited,
            incarnation: established.map(|it| it.hello.incarnation),
            last_progress_at: established.map(|it| it.last_progress_at),
            disk_stalled_since: established.and_then(|it| it.disk_stalled_since),
            load_factor: established.map(|it| it.load_factor),
        }
    }

    /// Whether the current connection has carried an echo, and none is overdue by `timeout`.
    pub fn is_working(&self, now: Instant, timeout: Duration) -> bool {
        self.established.as_ref().is_some_and(|established| established.progress.has_echo())
            && !self.is_echo_overdue(now, timeout)
    }

    /// Makes the peer owe an echo from `start` at the latest.
    pub(super) fn expect_echo(&mut self, start: Instant) {
        self.unanswered_since = Some(self.unanswered_since.map_or(start, |since| since.min(start)));
    }

    pub(super) fn is_awaiting_echo(&self, now: Instant) -> bool {
        self.unanswered_since.is_some_and(|since| since <= now)
    }

    pub(super) fn is_echo_overdue(&self, now: Instant, timeout: Duration) -> bool {
        self.observe().is_echo_overdue(now, timeout)
    }

    /// Restarts the timeouts, because the peer has shown that it runs. With `is_measured`, the wait
    /// counts as an echo delay. A first echo does not: it also waited for the dial and the peer's start.
    pub(super) fn record_progress(&mut self, now: Instant, is_measured: bool) {
        let Some(established) = &mut self.established else { return };
        let previous_progress_at = mem::replace(&mut established.last_progress_at, now);
        if let Some(since) = self.unanswered_since.filter(|_| is_measured) {
            self.echo_delay = self.echo_delay.max(now - since.max(previous_progress_at));
        }
        // A node whose disk hangs is as useless as a silent one.
        if established.disk_stalled_since.is_none() {
            self.unanswered_since = self.unanswered_since.map(|since| since.max(now));
        }
    }
}

impl Links {
    /// Returns `Timeouts::failure`, or more while most partners answer late.
    pub fn get_failure_timeout(&self) -> Duration {
        self.failure_timeout
    }

    pub fn set_failure_timeout(&mut self, timeout: Duration) {
        self.failure_timeout = timeout;
    }

    pub fn observe_peer(&self, peer: NodeId) -> PeerObservation {
        self.get_link(peer).map(Link::observe).unwrap_or_default()
    }

    pub fn iter_observations(&self) -> impl Iterator<Item = (NodeId, PeerObservation)> {
        self.iter_links().map(|(peer, link)| (peer, link.observe()))
    }

    /// Returns the longest wait for an echo of partner `peer` since the previous call.
    pub fn take_echo_delay(&mut self, peer: NodeId) -> Duration {
        let link = self.sender.find_index(peer).and_then(|it| self.links.get_mut(it.to_index()));
        link.map(|link| mem::take(&mut link.echo_delay)).unwrap_or_default()
    }

    /// Whether a node of `machine` other than `excluded` has shown within `max_age` that it runs.
    pub fn has_recent_progress(
        &self,
        now: Instant,
        max_age: Duration,
        machine: &str,
        excluded: NodeId,
    ) -> bool {
        self.links.iter().flat_map(|link| &link.established).any(|established| {
            let Established { hello, last_progress_at, .. } = established;
            hello.machine == machine
                && hello.node_id != excluded
                && now - *last_progress_at < max_age
        })
    }

    /// Returns the peers whose connection has made progress within the silence timeout.
    pub fn list_reachable_peers(&self, now: Instant) -> Vec<NodeId> {
        let links = self.links.iter().flat_map(|link| &link.established);
        let links = links.filter(|it| now - it.last_progress_at < self.get_silence_timeout(0));
        links.map(|established| established.hello.node_id).collect()
    }

    pub fn handle_header(&mut self, now: Instant, peer: NodeId, header: &FrameHeader) {
        let index = self.add_link(peer);
        let is_partner = self.sender.get_queue(index).is_partner;
        let link = &mut self.links[index.to_index()];
        let Some(established) = &mut link.established else { return };
        link.table_version = link.table_version.max(header.table_version);
        link.idle_percent = (header.idle_percent, header.table_version);
        established.disk_stalled_since =
            header.is_disk_stalled.then(|| established.disk_stalled_since.unwrap_or(now));
        established.is_echo_owed |= header.is_echo_requested;
        established.load_factor = header.load_factor;
        let had_echo = established.progress.has_echo();
        link.last_alive_at = self.sender.confirm_bytes(index, header).or(link.last_alive_at);
        if established.progress.handle_header(header) {
            link.record_progress(now, is_partner && had_echo);
            (link.dial_count, link.timeout_count) = (0, 0);
            if !header.is_disk_stalled {
                link.unanswered_since = is_partner.then_some(now);
                link.has_unanswered_handshake = false;
            }
        }
    }

    /// Whether a link has sent nothing for a heartbeat interval, and is owed no echo. The caller then
    /// reads every lane, so it is true at most a few times in each `bulk_delay`.
    pub fn poll_idle_link_check(&mut self, now: Instant) -> bool {
        if now < self.next_idle_check_at {
            return false;
        }
        self.next_idle_check_at = now + self.bulk_delay / IDLE_CHECKS_PER_BULK_DELAY;
        self.sender.iter_peers().any(|(_, index)| {
            self.links.get(index.to_index()).is_none_or(|link| link.unanswered_since.is_none())
                && now - self.sender.get_queue(index).last_sent_at >= self.heartbeat_interval
        })
    }

    /// Sends `peer` heartbeats until one is echoed. Only a send reveals a half-open connection.
    pub fn request_echo(&mut self, now: Instant, peer: NodeId) {
        if self.sender.find_index(peer).is_some() {
            let start = now + self.bulk_delay;
            self.get_link_mut(peer).expect_echo(start);
        }
    }

    /// Restarts every timeout, after a time in which this node could not have noticed an answer.
    /// One that spans the previous pause is only extended, or repeated pauses would never let it expire.
    pub fn restart_timeouts(&mut self, now: Instant) {
        let extension = (now - self.last_tick_at)
            .saturating_sub(self.heartbeat_interval * self.get_load_factor());
        let resumed_at = mem::replace(&mut self.last_resumed_at, now);
        let postpone_start =
            |since| if since <= resumed_at { since + extension } else { now.max(since) };
        for link in &mut self.links {
            link.unanswered_since = link.unanswered_since.map(postpone_start);
        }
    }

    /// Forgets the evidence against `peer`, which has just been admitted again. A half-open
    /// connection to a run before `incarnation` would count as such evidence.
    pub fn clear_suspicion(&mut self, peer: NodeId, incarnation: Incarnation) {
        let hello = self.get_link(peer).and_then(Link::get_hello);
        if hello.is_some_and(|hello| hello.incarnation != incarnation) {
            self.close_link(peer);
        }
        if self.get_link(peer).is_some() {
            let link = self.get_link_mut(peer);
            (link.unanswered_since, link.has_exited) = (None, false);
            (link.next_dial_at, link.dial_count, link.timeout_count) = (Instant(0), 0, 0);
            link.echo_delay = Duration::ZERO;
            self.request_frame(peer);
        }
    }

    /// Schedules heartbeats, and closes silent and idle connections.
    pub fn handle_tick(&mut self, now: Instant, table: Option<&Table>) {
        self.advance_creation_check(now);
        self.restart_stalled_dials(now);
        let mut expired = self.expire_handshakes(now);
        self.last_tick_at = now;
        self.measure_load(now);
        // Under overload, a second connection would be as late.
        let max_transit_time = self.failure_timeout / 2;
        self.sender.min_transit_start =
            Instant(now.0.saturating_sub(max_transit_time.as_micros() as u64));
        expired.extend(self.sender.control.handle_tick(now, self.get_silence_timeout(0)));
        self.dial_queue.release_old_dials(now, self.failure_timeout / 2);
        let mut indexes = mem::take(&mut self.peer_buffer);
        indexes.extend(self.sender.iter_peers().map(|(_, index)| index));
        for index in indexes.drain(..) {
            self.extend_links(index);
            let timeout = self.get_silence_timeout(self.links[index.to_index()].timeout_count);
            let (link, queue) = (&mut self.links[index.to_index()], self.sender.get_queue(index));
            let is_monitored = queue.is_partner || link.is_awaiting_echo(now);
            let Some(established) = &link.established else {
                let is_up = table.is_some_and(|table| table.is_up(queue.peer));
                let is_needed = queue.is_partner || link.unanswered_since.is_some();
                if queue.has_messages() || (is_needed && is_up) {
                    self.sender.request_frame(index);
                } else if link.dial.is_none() && !link.is_dial_queued && now >= link.next_dial_at {
                    *link = Link::default();
                    if !self.sender.is_due(index) {
                        self.sender.remove_peer(index);
                    }
                }
                continue;
            };
            let idle_time = now - queue.last_sent_at;
            let is_silent = (link.unanswered_since)
                .is_some_and(|since| now - since.max(established.last_progress_at) > timeout);
            let factor = if queue.is_partner { 1 } else { NON_PARTNER_TIMEOUT_FACTOR };
            // The peer's timeouts follow its own load.
            let factor = factor.max(self.load_factor.min(established.load_factor).into());
            let has_due_message = queue.has_messages() && idle_time >= self.bulk_delay;
            if is_silent || idle_time > IDLE_TIMEOUT {
                expired.push(established.connection);
                link.timeout_count += u32::from(is_silent);
            } else if idle_time >= self.heartbeat_interval * factor
                && (is_monitored || has_due_message || established.is_echo_owed)
            {
                self.sender.request_frame(index);
            }
        }
        self.peer_buffer = indexes;
        for connection in expired {
            self.close_connection(connection);
        }
    }

    /// Returns the handshakes that have timed out. A dial that no host has accepted has cost nothing
    /// yet, so its timeout does not grow, and a healed network is found as soon.
    fn expire_handshakes(&mut self, now: Instant) -> Vec<ConnectionId> {
        let mut expired = Vec::new();
        for (&id, connection) in &self.connections {
            let Some(since) = connection.get_handshake_start() else { continue };
            let timeout = match connection {
                _ if self.unaccepted_dials.contains(&id) => self.silence_timeout,
                Connection::Handshaking { peer: Some(peer), .. } => {
                    self.get_silence_timeout(self.get_link(*peer).map_or(0, |it| it.timeout_count))
                }
                // The dialer decides when to give up.
                Connection::Handshaking { address: None, .. } => self.get_silence_timeout(u32::MAX),
                _ => self.get_silence_timeout(0),
            };
            expired.extend((now - since > timeout).then_some(id));
        }
        for id in &expired {
            if let Connection::Handshaking { peer: Some(peer), .. } = self.connections[id]
                && !self.unaccepted_dials.contains(id)
            {
                self.get_link_mut(peer).timeout_count += 1;
            }
        }
        expired
    }

    /// Returns for how long an accepted connection may be silent after `timeout_count` earlier timeouts.
    pub(super) fn get_silence_timeout(&self, timeout_count: u32) -> Duration {
        let backoff = self.silence_timeout * (1 << timeout_count.min(MAX_TIMEOUT_DOUBLINGS));
        backoff.max(self.failure_timeout * SILENCE_TIMEOUT_FACTOR)
    }
}
