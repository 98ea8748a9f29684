//! When each node was last admitted. A node that may fail again at once gets its shards back late.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use super::BUDGET_DIVISOR;
use crate::config::Timeouts;
use crate::id::{Incarnation, NodeId};
use crate::placement::Table;
use crate::time::Instant;

/// An admission this long after the previous one is treated as the first.
const ADMISSION_MEMORY: Duration = Duration::from_secs(60);
const MAX_DELAY_DOUBLINGS: u32 = 4;
/// A mass return has more nodes than this, and than a fifth of the members.
const MIN_MASS_RETURN_COUNT: usize = 8;
/// The delay that doubles is at least this many failure timeouts, so that the shards of a node that
/// keeps being evicted make progress elsewhere even without a `Timeouts::rebalance_delay`.
const MIN_REPEAT_DELAY_FACTOR: u32 = 2;
/// A *recovery* begins when this fraction of the members, and at least this many, are admitted or evicted
/// within `RECOVERY_TIME`. Its copies and backlog then take seconds, and a node's figures cover two more.
const RECOVERY_DIVISOR: usize = 10;
const MIN_RECOVERY_NODE_COUNT: usize = 3;
const RECOVERY_TIME: Duration = Duration::from_secs(5);
/// Nodes that keep failing prolong a recovery up to this. The next begins after twice `RECOVERY_TIME` without one.
const MAX_RECOVERY_TIME: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Arrivals {
    members: BTreeMap<NodeId, Arrival>,
    /// The first and the last time at which a node joined or was evicted, with no pause of a whole
    /// delay between them.
    change_times: Option<[Instant; 2]>,
    /// The last table that admitted too many nodes for the others to run their shards at the usual rate.
    /// Nothing waits after it.
    mass_return_version: Option<u64>,
    /// The first and the last change of the last recovery.
    recovery_times: Option<[Instant; 2]>,
}

struct Arrival {
    join_version: u64,
    incarnation: Incarnation,
    is_up: bool,
    /// `None` if that was before the first table that this controller member saw.
    admitted_at: Option<Instant>,
    /// The last admission or eviction, with the same exception.
    changed_at: Option<Instant>,
    /// Admissions of the same process in quick succession, each after an eviction.
    repeat_count: u32,
}

impl Arrival {
    /// Whether table `version` has admitted the node, after at most one recent eviction.
    fn is_return_in(&self, version: u64) -> bool {
        self.join_version == version && self.repeat_count <= 1
    }
}

impl Arrivals {
    pub fn handle_table(&mut self, now: Instant, table: &Table, delay: Duration) {
        let time = (!self.members.is_empty()).then_some(now);
        let mut is_changed = false;
        self.members.retain(|node_id, _| table.members.contains_key(node_id));
        for (&node_id, member) in &table.members {
            let (join_version, incarnation) = (member.join_version, member.incarnation);
            let is_up = member.is_up;
            match self.members.get_mut(&node_id) {
                Some(known) if known.join_version == join_version => {
                    if mem::replace(&mut known.is_up, is_up) != is_up {
                        (known.changed_at, is_changed) = (time, true);
                    }
                }
                known => {
                    let repeated = known.filter(|known| {
                        known.incarnation == incarnation
                            && known.admitted_at.is_some_and(|time| now - time < ADMISSION_MEMORY)
                    });
                    let repeat_count = repeated.map_or(0, |known| known.repeat_count + 1);
                    let arrival = Arrival {
                        join_version,
                        incarnation,
                        is_up,
                        admitted_at: time,
                        changed_at: time,
                        repeat_count,
                    };
                    self.members.insert(node_id, arrival);
                    is_changed |= time.is_some();
                }
            }
        }
        if is_changed {
            let recent = self.change_times.filter(|[_, last]| now - *last < delay);
            self.change_times = Some([recent.map_or(now, |[first, _]| first), now]);
            self.detect_mass_return(table);
            self.update_recovery(now);
        }
    }

    pub fn is_recovering(&self, now: Instant) -> bool {
        self.recovery_times.is_some_and(|[first, last]| {
            now - first < MAX_RECOVERY_TIME && now - last < RECOVERY_TIME
        })
    }

    /// Whether a series of changes began less than `delay` ago. A longer one, such as a rolling
    /// restart, does not postpone the moves further.
    pub fn is_membership_changing(&self, now: Instant, delay: Duration) -> bool {
        self.change_times.is_some_and(|[first, _]| now - first < delay)
    }

    /// Returns the nodes that were admitted less than `Timeouts::rebalance_delay` ago. Only the latest
    /// fifth of the members is delayed, or a rolling restart would leave all shards to the few
    /// remaining nodes. Those that keep being evicted wait ever longer, and may be half of the members.
    pub fn list_delayed_nodes(&self, now: Instant, timeouts: &Timeouts) -> BTreeSet<NodeId> {
        let repeat_delay = timeouts.rebalance_delay.max(timeouts.failure * MIN_REPEAT_DELAY_FACTOR);
        let is_delayed = |arrival: &Arrival| {
            let delay = match arrival.repeat_count {
                0 => timeouts.rebalance_delay,
                count => repeat_delay.saturating_mul(1 << count.min(MAX_DELAY_DOUBLINGS)),
            };
            arrival.is_up
                && arrival.admitted_at.is_some_and(|time| now - time < delay)
                && !self.mass_return_version.is_some_and(|version| arrival.is_return_in(version))
        };
        let mut delayed = self.list_latest_nodes(BUDGET_DIVISOR, is_delayed);
        delayed.extend(self.list_latest_nodes(2, |it| it.repeat_count > 0 && is_delayed(it)));
        delayed
    }

    fn detect_mass_return(&mut self, table: &Table) {
        let count = self.members.values().filter(|it| it.is_return_in(table.version)).count();
        if count > MIN_MASS_RETURN_COUNT.max(self.members.len() / BUDGET_DIVISOR) {
            (self.mass_return_version, self.change_times) = (Some(table.version), None);
        }
    }

    fn update_recovery(&mut self, now: Instant) {
        let change_times = self.members.values().filter_map(|arrival| arrival.changed_at);
        let changed_count = change_times.filter(|time| now - *time < RECOVERY_TIME).count();
        if changed_count >= MIN_RECOVERY_NODE_COUNT.max(self.members.len() / RECOVERY_DIVISOR) {
            let recent = self.recovery_times.filter(|[_, last]| now - *last < 2 * RECOVERY_TIME);
            self.recovery_times = Some([recent.map_or(now, |[first, _]| first), now]);
        }
    }

    /// Returns the last admitted of the nodes that `is_selected`, up to the members divided by `divisor`.
    fn list_latest_nodes(
        &self,
        divisor: usize,
        is_selected: impl Fn(&Arrival) -> bool,
    ) -> BTreeSet<NodeId> {
        let selected = self.members.iter().filter(|(_, arrival)| is_selected(arrival));
        let mut selected: Vec<_> = selected.map(|(id, it)| (it.join_version, *id)).collect();
        selected.sort_unstable();
        // Nodes that were admitted together stay together.
        let start = selected.len().saturating_sub((self.members.len() / divisor).max(1));
        let min_version = selected.get(start).map_or(0, |(version, _)| *version);
        let latest = selected.into_iter().filter(|(version, _)| *version >= min_version);
        latest.map(|(_, id)| id).collect()
    }
}
