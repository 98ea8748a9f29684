//! Asks the other nodes how their actors are paced, when that decides whether local work is late.
//! Only monitoring reads the answers.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Node;
use crate::format::peer::{PacingMessage, PacingProperty, PeerMessage};
use crate::id::{GroupId, NodeId};
use crate::shard::{PacingProperties, find_rate_limited_groups};
use crate::time::Instant;

/// Longer than the longest interval between a node's samples of its delays, each of which can ask.
const PROPERTY_LIFETIME: Duration = Duration::from_secs(15);
/// Bounds the share of time that a node with very many actors spends on answers.
const SCAN_INTERVAL_PER_ACTOR: Duration = Duration::from_micros(10);

#[derive(Default)]
pub(super) struct SourcePacing {
    /// The latest scan of this node's actors, which answers queries until `next_scan_at`.
    local_properties: PacingProperties,
    next_scan_at: Instant,
    /// When a node last reported each property.
    report_times: BTreeMap<(GroupId, PacingProperty), Instant>,
    next_check_at: Instant,
    /// `list_delays` has found a backlog of votes that is late if a clock has sent them.
    pub has_vote_backlog: Cell<bool>,
}

impl SourcePacing {
    fn collect_reported_properties(&self, now: Instant, max_age: Duration) -> PacingProperties {
        let recent = self.report_times.iter().filter(|(_, time)| now - **time <= max_age);
        recent.map(|(property, _)| *property).collect()
    }
}

impl Node {
    /// Returns the properties of this node's actors, and those that any node has recently reported.
    pub(super) fn collect_pacing_properties(&self) -> PacingProperties {
        let mut properties = self.scan_pacing_properties();
        properties
            .extend(self.source_pacing.collect_reported_properties(self.now, PROPERTY_LIFETIME));
        properties
    }

    /// Call once for each tick. It asks early enough to have the answers before a source is behind.
    pub(super) fn send_pacing_queries(&mut self) {
        let (pacing, behind_timeout) = (&mut self.source_pacing, self.config.timeouts.behind);
        if !self.is_joined || self.now < pacing.next_check_at {
            return;
        }
        let query_interval = behind_timeout.min(PROPERTY_LIFETIME / 4);
        pacing.next_check_at = self.now + query_interval / 4;
        if (pacing.has_vote_backlog.take() || self.has_unexplained_blocked_voter())
            && let Some(table) = &self.tables.table
        {
            self.source_pacing.next_check_at = self.now + query_interval;
            for (&peer, member) in &table.members {
                // This node asks itself too, so that it remembers a source that is blocked only at times.
                if member.is_up {
                    self.links.sender.send(peer, PeerMessage::Pacing(PacingMessage::Query));
                }
            }
        }
    }

    pub(super) fn handle_pacing_message(&mut self, peer: NodeId, message: PacingMessage) {
        match message {
            PacingMessage::Query => {
                self.refresh_pacing_properties();
                let properties = self.source_pacing.local_properties.iter().copied().collect();
                self.links.sender.send(peer, PeerMessage::Pacing(PacingMessage::Reply(properties)));
            }
            PacingMessage::Reply(properties) => {
                let reports = properties.into_iter().map(|property| (property, self.now));
                self.source_pacing.report_times.extend(reports);
            }
        }
    }

    /// Whether a voter has long waited for room, and no step rate is known to limit it.
    fn has_unexplained_blocked_voter(&mut self) -> bool {
        let min_wait_micros = (self.config.timeouts.behind / 4).as_micros() as u64;
        let deadline = self.get_now().wall.saturating_sub(min_wait_micros);
        let mut groups = BTreeSet::new();
        for local in self.shards.iter() {
            if let Some(host) = &local.host {
                groups.extend(host.iter_blocked_groups(deadline, &local.replica.copy.log));
            }
        }
        let recipients = self.application.groups.values();
        groups.retain(|group| recipients.clone().any(|other| other.voter_groups.contains(group)));
        if groups.is_empty() {
            return false;
        }
        self.refresh_pacing_properties();
        let pacing = &self.source_pacing;
        let mut properties = pacing.collect_reported_properties(self.now, PROPERTY_LIFETIME / 2);
        properties.extend(&pacing.local_properties);
        !groups.is_subset(&find_rate_limited_groups(&properties, &self.application))
    }

    fn refresh_pacing_properties(&mut self) {
        if self.now >= self.source_pacing.next_scan_at {
            let primaries = self.shards.iter().filter(|local| local.host.is_some());
            let actor_count: usize =
                primaries.map(|local| local.replica.copy.log.image.get_actor_count()).sum();
            self.source_pacing.next_scan_at =
                self.now + SCAN_INTERVAL_PER_ACTOR * actor_count as u32;
            self.source_pacing.local_properties = self.scan_pacing_properties();
        }
    }

    fn scan_pacing_properties(&self) -> PacingProperties {
        let mut properties = PacingProperties::new();
        for local in self.shards.iter() {
            if let Some(host) = &local.host {
                host.collect_pacing_properties(&local.replica.copy.log, &mut properties);
            }
        }
        properties
    }
}
