//! Renews a pause without waiting for the table, which can queue behind a snapshot's parts for
//! longer than the lease.

use std::time::Duration;

use super::links::Links;
use crate::format::client::{Administration, Request};
use crate::id::ConnectionId;
use crate::placement::{PAUSE_LEASE, RunPhase, RunState};
use crate::time::Instant;

const RENEWALS_PER_LEASE: u32 = 5;
const REPEAT_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct PauseRenewal {
    /// Of the pause.
    pub generation: u64,
    /// The `renewal_count` that the table has once every request is applied.
    target_count: u64,
    renewed_at: Instant,
    repeat_time: Instant,
    connection: Option<ConnectionId>,
}

impl PauseRenewal {
    pub fn new(generation: u64, now: Instant) -> Self {
        Self { generation, target_count: 0, renewed_at: now, repeat_time: now, connection: None }
    }

    /// `run` is the newest state that the client has seen, and `seen_count` its `renewal_count`.
    pub fn send_if_due(&mut self, run: RunState, seen_count: u64, links: &mut Links) {
        if links.now - self.renewed_at >= PAUSE_LEASE / RENEWALS_PER_LEASE {
            self.target_count = self.target_count.max(seen_count).saturating_add(1);
            (self.renewed_at, self.repeat_time) = (links.now, links.now);
        }
        if seen_count >= self.target_count || links.now < self.repeat_time {
            return;
        }
        // Each repeat goes through another node, because one may have a bad link to the leader.
        let Some(connection) = links.find_connected(self.connection) else {
            // A restart extends the lease, and the next connection brings the current count.
            self.target_count = seen_count;
            return;
        };
        (self.connection, self.repeat_time) = (Some(connection), links.now + REPEAT_INTERVAL);
        // Each compare-and-swap needs the previous one. If an older one is missing, the lease is over.
        let oldest_count = self.target_count.saturating_sub(RENEWALS_PER_LEASE.into());
        for renewal_count in oldest_count.max(seen_count)..self.target_count {
            let expected = RunState { phase: RunPhase::Paused { renewal_count }, ..run };
            let phase = RunPhase::Paused { renewal_count: renewal_count + 1 };
            let request = Administration::SetRunPhase { expected, phase };
            links.send(connection, &Request::Administer(request));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::id::NodeId;
    use crate::link::tests::build_hello;

    #[test]
    fn renewals_do_not_run_ahead_of_the_table_during_an_outage() {
        let start = Instant::default();
        let mut links = Links::new(build_hello(NodeId(1), None), start);
        let mut renewal = PauseRenewal::new(0, start);
        for seconds in 1..=60 {
            links.now = start + Duration::from_secs(seconds);
            renewal.send_if_due(RunState::default(), 3, &mut links);
        }
        assert!(renewal.target_count <= 4, "no request would match the table's count");
    }
}
