//! Warns about stalls that have no fault. They may be intended, so they do not end the launch.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use seqmail::{App, ClusterStatus, ShardId};

use crate::Run;

pub struct StallMonitor {
    timeout: Duration,
    client_backlog_bytes: u64,
    backlogs: BTreeMap<ShardId, Gauge>,
    turn_count: Gauge,
}

impl StallMonitor {
    pub fn new(timeout: Duration, client_backlog_bytes: usize) -> Self {
        let (backlogs, turn_count) = Default::default();
        Self { timeout, client_backlog_bytes: client_backlog_bytes as u64, backlogs, turn_count }
    }

    pub fn report_stalls(&mut self, status: &ClusterStatus, app: &App) {
        let (nodes, timeout) = (status.nodes.iter().flat_map(|node| &node.status), self.timeout);
        for shard in nodes.clone().flat_map(|node| &node.shards) {
            let backlog = self.backlogs.entry(shard.shard).or_default();
            // Small messages are stored in fewer bytes than flow control counts.
            if backlog.detect_stall(shard.parked_bytes, timeout)
                && shard.parked_bytes > self.client_backlog_bytes / 4
            {
                tracing::warn!(
                    "shard {} has held {} bytes of messages for {timeout:?}. If they are outputs, \
                     their senders wait at limits.client_backlog_bytes until a client receives \
                     and acknowledges them. Emit to {:?} (Run::RESULTS_NAME) to have any amount \
                     stored and exported",
                    shard.shard,
                    shard.parked_bytes,
                    Run::RESULTS_NAME
                );
            }
        }
        let turn_count = nodes.clone().map(|node| node.metrics.counters.turn_count).sum();
        let is_running =
            nodes.clone().flat_map(|node| &node.metrics.slow_turns).any(|turn| turn.is_running);
        let votes = nodes.flat_map(|node| &node.metrics.missing_votes);
        if self.turn_count.detect_stall(turn_count, timeout)
            && !is_running
            && let Some(vote) = votes.min_by_key(|vote| vote.sequence)
        {
            tracing::warn!(
                "no actor has run for {timeout:?}, and actor {} waits for vote {} of actor {}. \
                 Unless the run waits for input, check that each actor votes for all that have it \
                 in set_voters, and that the finish condition can hold",
                app.format_address(vote.waiter),
                vote.sequence,
                app.format_address(vote.voter)
            );
        }
    }
}

#[derive(Default)]
struct Gauge {
    value: u64,
    /// `None` once the stall at this value has been reported.
    change_time: Option<Instant>,
}

impl Gauge {
    /// Returns true once for each value that lasts for `timeout`.
    fn detect_stall(&mut self, value: u64, timeout: Duration) -> bool {
        if self.value != value {
            *self = Self { value, change_time: Some(Instant::now()) };
            return false;
        }
        self.change_time.take_if(|time| time.elapsed() >= timeout).is_some()
    }
}
