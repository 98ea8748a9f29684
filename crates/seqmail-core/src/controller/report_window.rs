//! Delays a plan until the related reports have arrived, so that they share one table change.
//!
//! A change costs every node, and steps continue only after the last takeover. A plan starts as soon
//! as no further report is expected, so the timeouts apply only while one is late.

use std::collections::BTreeSet;
use std::time::Duration;

use super::eviction::is_admitted;
use crate::format::peer::{ControlReport, ShardReport};
use crate::id::{NodeId, ShardId};
use crate::placement::{Assignment, ShardHealth, Table};
use crate::time::Instant;

/// The timeouts grow with the cost of a change, up to this many members and this many paused shards.
const MAX_MEMBER_COUNT: usize = 200;
const MAX_PAUSED_COUNT: usize = 2000;
/// How long a finished takeover waits for the others.
const MIN_TAKEOVER_TIMEOUT: Duration = Duration::from_millis(10);
const TAKEOVER_TIMEOUT_PER_MEMBER: Duration = Duration::from_micros(500);
const TAKEOVER_TIMEOUT_PER_PAUSED_SHARD: Duration = Duration::from_micros(250);
/// How long a filled standby or a released witness waits for the others. Its shard commits meanwhile,
/// but no move starts.
const REPAIR_TIMEOUT_PER_MEMBER: Duration = Duration::from_micros(2500);
/// How long the latest join waits for another evicted node. Admitted without its peer, a replica of a
/// stopped shard would get a new backup, and each admission replaces the witnesses of many shards.
const JOIN_TIMEOUT_PER_MEMBER: Duration = Duration::from_millis(2);
/// The links of a healed partition return within a few ticks.
const MAX_JOIN_TIMEOUT: Duration = Duration::from_millis(200);
/// The first join waits at most this many of those timeouts.
const MAX_JOIN_TIMEOUT_FACTOR: u32 = 5;

/// How long a change of a shard's mobility waits for the others. All nodes check it in the same tick.
const MOBILITY_TIMEOUT: Duration = Duration::from_millis(100);

/// When each kind of report first arrived after the previous plan.
#[derive(Default)]
pub(super) struct ReportWindow {
    first_takeover_at: Option<Instant>,
    first_repair_at: Option<Instant>,
    first_join_at: Option<Instant>,
    first_mobility_at: Option<Instant>,
    last_join_at: Instant,
    join_count: usize,
}

/// The reports that the table lacks.
#[derive(Default)]
struct NewReports {
    joins: BTreeSet<NodeId>,
    takeovers: BTreeSet<ShardId>,
    repairs: BTreeSet<ShardId>,
    has_mobility: bool,
}

impl ReportWindow {
    /// Returns until when to wait for more reports. With `None`, the caller must plan.
    /// `batch_deadline` is when the running batch of moves stops waiting for its standbys.
    pub fn poll_deadline(
        &mut self,
        now: Instant,
        table: &Table,
        reports: &[&ControlReport],
        batch_deadline: Option<Instant>,
    ) -> Option<Instant> {
        let new_reports = collect_new_reports(table, reports)?;
        let deadlines = [
            self.poll_join_deadline(now, table, &new_reports.joins),
            self.poll_takeover_deadline(now, table, &new_reports.takeovers),
        ];
        let repair_deadline = self.poll_repair_deadline(now, table, &new_reports, batch_deadline);
        let is_mobility_only = new_reports.has_mobility && new_reports.repairs.is_empty();
        let mobility_deadline = update_start(&mut self.first_mobility_at, now, is_mobility_only)
            .map(|start| start + MOBILITY_TIMEOUT);
        let deadline = deadlines.into_iter().flatten().min().or(repair_deadline);
        deadline.or(mobility_deadline).filter(|deadline| now < *deadline)
    }

    fn poll_join_deadline(
        &mut self,
        now: Instant,
        table: &Table,
        joins: &BTreeSet<NodeId>,
    ) -> Option<Instant> {
        if std::mem::replace(&mut self.join_count, joins.len()) < joins.len() {
            self.last_join_at = now;
        }
        let first_join_at = update_start(&mut self.first_join_at, now, !joins.is_empty())?;
        let has_absent_member = (table.members.iter())
            .any(|(node_id, member)| !member.is_up && !member.is_lost && !joins.contains(node_id));
        let timeout = (JOIN_TIMEOUT_PER_MEMBER * count_members(table)).min(MAX_JOIN_TIMEOUT)
            * has_absent_member.into();
        Some((self.last_join_at + timeout).min(first_join_at + timeout * MAX_JOIN_TIMEOUT_FACTOR))
    }

    fn poll_takeover_deadline(
        &mut self,
        now: Instant,
        table: &Table,
        takeovers: &BTreeSet<ShardId>,
    ) -> Option<Instant> {
        let start = update_start(&mut self.first_takeover_at, now, !takeovers.is_empty())?;
        let paused = table.iter_assignments().filter(|(_, entry)| is_taking_over(entry));
        let paused: Vec<_> = paused.map(|(shard, _)| shard).collect();
        let timeout = TAKEOVER_TIMEOUT_PER_MEMBER * count_members(table)
            + TAKEOVER_TIMEOUT_PER_PAUSED_SHARD * paused.len().min(MAX_PAUSED_COUNT) as u32;
        let is_complete = paused.iter().all(|shard| takeovers.contains(shard));
        Some(if is_complete { now } else { start + timeout.max(MIN_TAKEOVER_TIMEOUT) })
    }

    fn poll_repair_deadline(
        &mut self,
        now: Instant,
        table: &Table,
        NewReports { repairs, .. }: &NewReports,
        batch_deadline: Option<Instant>,
    ) -> Option<Instant> {
        let start = update_start(&mut self.first_repair_at, now, !repairs.is_empty());
        let is_awaited = |(shard, entry): (ShardId, &Assignment)| {
            is_taking_over(entry)
                || (entry.get_health() == ShardHealth::Repairing && !repairs.contains(&shard))
        };
        let deadline = start.map(|start| start + REPAIR_TIMEOUT_PER_MEMBER * count_members(table));
        deadline.max(batch_deadline).filter(|_| table.iter_assignments().any(is_awaited))
    }
}

/// Returns `None` during a confirmation, which must not wait.
fn collect_new_reports(table: &Table, reports: &[&ControlReport]) -> Option<NewReports> {
    let mut new_reports = NewReports::default();
    for report in reports {
        if report.floors.is_some() {
            return None;
        } else if !is_admitted(table, report) {
            let join_version = table.members.get(&report.node_id).map(|it| it.join_version);
            let is_current = (report.join.as_ref())
                .is_some_and(|join| join_version.is_none_or(|it| it == join.expected_join_version));
            new_reports.joins.extend(is_current.then_some(report.node_id));
            continue;
        }
        for &(shard, epoch, shard_report) in &report.shards {
            let Some(entry) = table.get_assignment(shard).filter(|it| it.epoch == epoch) else {
                continue;
            };
            let is_new_repair = match shard_report {
                ShardReport::Complete { .. } => {
                    new_reports.takeovers.extend((!entry.is_active()).then_some(shard));
                    false
                }
                ShardReport::StandbyReady { standby } => {
                    entry.standby == Some(standby) && !entry.is_standby_ready
                }
                ShardReport::WitnessReleased { change_version, .. } => {
                    entry.witnesses.change_version == Some(change_version)
                }
                ShardReport::Unpinned => entry.is_pinned(),
                ShardReport::Portable(is_portable) => {
                    new_reports.has_mobility |= entry.is_active()
                        && !entry.is_pinned()
                        && entry.is_portable() != is_portable;
                    false
                }
                ShardReport::Overloaded { .. } | ShardReport::Pinned | ShardReport::LongTurn => {
                    false
                }
                ShardReport::Unconfirmed { .. } | ShardReport::Stale { .. } => return None,
            };
            new_reports.repairs.extend(is_new_repair.then_some(shard));
        }
    }
    Some(new_reports)
}

/// Whether the shard can finish its takeover without another table change.
fn is_taking_over(entry: &Assignment) -> bool {
    entry.get_health() == ShardHealth::Recovering
        && entry.get_current_replicas().is_some()
        && entry.unconfirmed_position.is_none()
}

/// Returns since when `is_pending` has held.
fn update_start(start: &mut Option<Instant>, now: Instant, is_pending: bool) -> Option<Instant> {
    *start = is_pending.then(|| start.unwrap_or(now));
    *start
}

fn count_members(table: &Table) -> u32 {
    table.members.len().min(MAX_MEMBER_COUNT) as u32
}
