//! A node's side of the controller protocol: joining, and repeating its report.

use std::time::Duration;

use super::REPORT_INTERVAL;
use crate::failure_detector::find_suspects;
use crate::format::handshake::NodeHello;
use crate::format::peer::{ControlReport, PeerMessage, ShardReport};
use crate::id::{Epoch, ShardId};
use crate::placement::Table;
use crate::replication::Environment;
use crate::time::Instant;

/// An eviction this long after the previous one is treated as the first.
const EVICTION_MEMORY: Duration = Duration::from_secs(60);
const MAX_REJOIN_DOUBLINGS: u32 = 4;
const SEED_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Reporter {
    last_report: Option<ControlReport>,
    next_report_at: Instant,
    next_seed_at: Instant,
    seed_count: u64,
    evicted_at: Instant,
    /// Evictions in quick succession. Each doubles the delay before the node asks to rejoin.
    eviction_count: u32,
}

impl Reporter {
    pub fn handle_eviction(&mut self, now: Instant) {
        self.eviction_count =
            if now - self.evicted_at < EVICTION_MEMORY { self.eviction_count + 1 } else { 1 };
        self.evicted_at = now;
    }

    /// Asks one seed address for a table. An empty node has none, and a restarted node's may name
    /// only controllers that are gone.
    pub fn contact_seed(&mut self, environment: &mut Environment) {
        let Environment { now, config, links, .. } = environment;
        if *now < self.next_seed_at || config.seed_addresses.is_empty() {
            return;
        }
        self.next_seed_at = *now + SEED_INTERVAL;
        self.seed_count += 1;
        let index =
            config.incarnation.0.wrapping_add(self.seed_count) % config.seed_addresses.len() as u64;
        let address = &config.seed_addresses[index as usize];
        if *address != config.address {
            links.contact_address(*now, address);
        }
    }

    /// Sends the report to every controller member if it has changed or is due again.
    pub fn send_report(
        &mut self,
        table: &Table,
        is_joined: bool,
        shards: Vec<(ShardId, Epoch, ShardReport)>,
        environment: &mut Environment,
    ) {
        let Environment { now, config, links, .. } = environment;
        let mut suspects = find_suspects(*now, config.timeouts.failure, links, table);
        let mut join = None;
        if !is_joined {
            let is_ready = self.eviction_count == 0
                || self.may_rejoin(table, !suspects.is_empty(), environment);
            join = is_ready.then(|| NodeHello {
                table_version: 0,
                ..environment.links.get_node_hello().clone()
            });
            suspects.clear();
        }
        let Environment { now, config, links, .. } = environment;
        let report = ControlReport {
            node_id: config.node_id,
            incarnation: config.incarnation,
            join,
            suspects,
            shards,
        };
        let is_changed =
            self.last_report.as_ref().map_or(!report.is_empty(), |last| *last != report);
        if is_changed || (!report.is_empty() && *now >= self.next_report_at) {
            self.next_report_at = *now + REPORT_INTERVAL;
            for &controller in &table.controllers {
                links.send(controller, PeerMessage::Report(Box::new(report.clone())), vec![]);
            }
            self.last_report = Some(report);
        }
    }

    /// An evicted node stays out while the cause lasts, unless a shard cannot commit without it.
    fn may_rejoin(&self, table: &Table, has_suspects: bool, environment: &Environment) -> bool {
        let Environment { now, config, storage, .. } = environment;
        let delay = match self.eviction_count {
            ..=1 => Duration::ZERO,
            count => config.timeouts.failure / 2 * (1 << (count - 2).min(MAX_REJOIN_DOUBLINGS)),
        };
        let is_needed = table.assignments.iter().any(|assignment| match assignment.primary {
            Some(_) if !assignment.is_halted => assignment.backup.is_none(),
            _ => assignment.complete.contains(&config.node_id),
        });
        // The table that evicted the node becomes durable only if its disk works.
        storage.is_table_durable()
            && (is_needed || (!has_suspects && *now - self.evicted_at >= delay))
    }
}
