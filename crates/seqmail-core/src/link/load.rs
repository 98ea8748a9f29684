//! Stretches the intervals and timeouts of a node whose machine has thousands of links with data.
//!
//! One frame on each of those links takes such a machine a second, and a slow one several. A heartbeat
//! waits behind them, so its silence shows nothing sooner. Frequent ones would only add to that queue.

use std::time::Duration;

use super::Links;
use crate::time::Instant;

/// Each this many links of a machine add 1 to the factor.
const LINKS_PER_FACTOR: usize = 1500;
const MAX_LOAD_FACTOR: usize = 8;
/// A link counts for this long after its last data or ack.
const DATA_LINK_LIFETIME: Duration = Duration::from_secs(30);

/// A heartbeat and its echo on every link cost twice a step's frames. So beyond
/// `MAX_UNDELAYED_LINK_COUNT`, each this many links add a failure timeout to `Links::bulk_delay`.
/// The next step's frames then usually answer first.
const LINKS_PER_FAILURE_TIMEOUT: u32 = 160;
const MAX_UNDELAYED_LINK_COUNT: usize = 32;
const MAX_BULK_DELAY: Duration = Duration::from_secs(30);

impl Links {
    /// Returns the factor of the failure timeout, and of the intervals of heartbeats and ticks.
    pub fn get_load_factor(&self) -> u32 {
        self.load_factor.into()
    }

    /// Call once for each tick. The machine's other nodes are assumed to have as many links.
    pub(super) fn measure_load(&mut self, now: Instant) {
        let times = self.links.iter().filter_map(|link| link.last_bulk_at);
        let link_count = times.filter(|time| now - *time < DATA_LINK_LIFETIME).count();
        let delayed_count = link_count.saturating_sub(MAX_UNDELAYED_LINK_COUNT) as u32;
        let timeout = self.failure_timeout / self.get_load_factor();
        self.bulk_delay = (timeout / LINKS_PER_FAILURE_TIMEOUT * delayed_count).min(MAX_BULK_DELAY);
        let machine_link_count = link_count * self.machine_node_count;
        self.load_factor = (1 + machine_link_count / LINKS_PER_FACTOR).min(MAX_LOAD_FACTOR) as u8;
    }
}
