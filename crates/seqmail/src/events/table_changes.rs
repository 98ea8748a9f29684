//! Derives events from successive placement tables.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, SystemTime};

use super::log::{EventId, EventLog};
use super::recorder::Timestamp;
use super::{
    DiskChange, Event, EventKind, Location, MemberChange, MemberEvent, Membership, Recovery,
};
use crate::{Assignment, Member, NodeId, RunPhase, ShardHealth, Table};

/// A later rejoin has another cause than the node's last pause.
const MAX_REJOIN_TIME: Duration = Duration::from_secs(10);

/// What a node passes to its recorder of one table.
pub(super) struct TableView {
    pub time: Timestamp,
    pub version: u64,
    pub own_member: Option<Member>,
    /// The node's partners that this table evicts, and for how long each had been silent.
    pub evicted_partners: BTreeMap<NodeId, (Member, Duration)>,
    /// Only on nodes that have been controller members, so that an event has few records.
    pub table: Option<Table>,
}

pub(super) struct TableChanges {
    node_id: NodeId,
    /// When an earlier process on this disk was last a running member.
    last_member_time: Option<SystemTime>,
    /// The start and the end of this process's last pause.
    pub last_pause: Option<(SystemTime, Instant)>,
    previous: Option<TableView>,
    recoveries: Vec<OpenRecovery>,
}

struct OpenRecovery {
    id: EventId,
    started_at: Instant,
    /// Indexes of the shards that have not committed since, and of those that still lack a replica.
    interrupted: Vec<usize>,
    damaged: Vec<usize>,
    /// Whether a shard was left without a standby, for lack of a third machine.
    lacks_standby: bool,
}

impl TableChanges {
    pub fn new(node_id: NodeId, last_member_time: Option<SystemTime>) -> Self {
        Self { node_id, last_member_time, last_pause: None, previous: None, recoveries: Vec::new() }
    }

    pub fn get_own_membership(&self, view: &TableView) -> Option<Membership> {
        Some(Membership {
            node_id: self.node_id,
            join_version: view.own_member.as_ref()?.join_version,
        })
    }

    pub fn record_table(&mut self, view: TableView, log: &mut EventLog) {
        if let Some(previous) = self.previous.take() {
            match previous.table.as_ref().zip(view.table.as_ref()) {
                Some((old, new)) => self.record_cluster_changes(old, new, &view, log),
                None => self.record_local_changes(&previous, &view, log),
            }
        }
        if let Some(table) = &view.table {
            self.recoveries.retain_mut(|recovery| recovery.update(view.time, table, log));
        }
        self.previous = Some(view);
    }

    /// Adds what no controller member may know: the node's own downtime, and its partners' silence.
    fn record_local_changes(&self, previous: &TableView, view: &TableView, log: &mut EventLog) {
        if let Some((old, new)) = previous.own_member.as_ref().zip(view.own_member.as_ref())
            && old.join_version != new.join_version
        {
            log.add_event(self.build_event(classify_return(old, new), self.node_id, new, view));
        }
        for (node_id, (member, _)) in
            view.evicted_partners.iter().filter(|(_, it)| !it.0.is_draining)
        {
            log.add_event(self.build_event(MemberChange::Failed, *node_id, member, view));
        }
    }

    fn record_cluster_changes(
        &mut self,
        old: &Table,
        new: &Table,
        view: &TableView,
        log: &mut EventLog,
    ) {
        for (&node_id, member) in old.members.iter().filter(|(_, member)| member.is_up) {
            if !new.is_up(node_id) {
                let has_role = old.controllers.contains(&node_id)
                    || old.assignments.iter().any(|entry| has_replica(entry, node_id));
                let is_drained = member.is_draining && !has_role;
                let change = if is_drained { MemberChange::Removed } else { MemberChange::Failed };
                self.add_interruption(
                    self.build_event(change, node_id, member, view),
                    old,
                    view,
                    log,
                );
            }
        }
        for (&node_id, member) in &new.members {
            let old_member = old.members.get(&node_id);
            let change = match old_member {
                Some(old_member) if old_member.join_version == member.join_version => continue,
                Some(old_member) => classify_return(old_member, member),
                None if old.members.values().any(|other| other.address == member.address) => {
                    MemberChange::Replaced
                }
                None => MemberChange::Added,
            };
            let event = self.build_event(change, node_id, member, view);
            // A node that restarts quickly, or with the whole cluster, is never evicted. The nodes
            // of a stopped run are meant to exit.
            if old.is_up(node_id) && member.is_up && old.run.phase != RunPhase::Stopped {
                self.add_interruption(event, old, view, log);
            } else {
                log.add_event(event);
            }
        }
        record_disk_changes(old, new, view.time.wall, log);
        record_reliefs(old, new, view.time.wall, log);
        let is_stopped = |table: &Table| table.run.phase == RunPhase::Stopped;
        if is_stopped(old) != is_stopped(new) {
            let kind =
                EventKind::RunPhase { generation: new.run.generation, is_running: is_stopped(old) };
            log.add_event(Event { time: view.time.wall, location: None, kind, is_ongoing: false });
        }
    }

    fn build_event(
        &self,
        change: MemberChange,
        node_id: NodeId,
        member: &Member,
        view: &TableView,
    ) -> Event {
        let last_member_time = match change {
            _ if node_id != self.node_id => None,
            MemberChange::Restarted => self.last_member_time,
            MemberChange::Reconnected => (self.last_pause)
                .filter(|(_, end)| view.time.monotonic <= *end + MAX_REJOIN_TIME)
                .map(|(start, _)| start),
            _ => None,
        };
        let kind = EventKind::Member(MemberEvent {
            change,
            node_id,
            join_version: member.join_version,
            table_version: view.version,
            downtime: last_member_time.and_then(|time| view.time.wall.duration_since(time).ok()),
            silence: view.evicted_partners.get(&node_id).map(|(_, silence)| *silence),
            recovery: None,
        });
        let location = Some(Location::from(member));
        Event { time: view.time.wall, location, kind, is_ongoing: false }
    }

    /// Adds `event`, and follows the recovery of the shards that its node had in the table `old`.
    fn add_interruption(
        &mut self,
        mut event: Event,
        old: &Table,
        view: &TableView,
        log: &mut EventLog,
    ) {
        let EventKind::Member(MemberEvent { node_id, recovery, .. }) = &mut event.kind else {
            return;
        };
        let damaged: Vec<_> = (0..old.assignments.len())
            .filter(|index| has_replica(&old.assignments[*index], *node_id))
            .collect();
        let is_in_pair = |index: &usize| {
            let Assignment { primary, backup, .. } = old.assignments[*index];
            [primary, backup].contains(&Some(*node_id))
        };
        let interrupted: Vec<_> = damaged.iter().copied().filter(is_in_pair).collect();
        let shard_count = interrupted.len() as u64;
        event.is_ongoing = !damaged.is_empty();
        *recovery =
            event.is_ongoing.then_some(Recovery { shard_count, outage: None, repair_time: None });
        let (id, started_at) = (log.add_event(event), view.time.monotonic);
        self.recoveries.push(OpenRecovery {
            id,
            started_at,
            interrupted,
            damaged,
            lacks_standby: false,
        });
    }
}

impl OpenRecovery {
    /// Returns whether the recovery continues.
    fn update(&mut self, now: Timestamp, table: &Table, log: &mut EventLog) -> bool {
        let get_health = |index: &usize| table.assignments.get(*index).map(Assignment::get_health);
        self.interrupted.retain(|index| {
            matches!(get_health(index), Some(ShardHealth::Stopped | ShardHealth::Recovering))
        });
        for index in
            self.damaged.extract_if(.., |index| get_health(index) == Some(ShardHealth::Redundant))
        {
            self.lacks_standby |= table.assignments[index].standby.is_none();
        }
        let elapsed: Duration = now.monotonic - self.started_at;
        log.update_event(self.id, |event| {
            if let EventKind::Member(MemberEvent { recovery: Some(recovery), .. }) = &mut event.kind
            {
                recovery.outage =
                    recovery.outage.or(self.interrupted.is_empty().then_some(elapsed));
                recovery.repair_time =
                    (self.damaged.is_empty() && !self.lacks_standby).then_some(elapsed);
            }
            event.is_ongoing = !self.damaged.is_empty();
        });
        !self.damaged.is_empty()
    }
}

fn record_disk_changes(old: &Table, new: &Table, time: SystemTime, log: &mut EventLog) {
    let mut add_event = |node_id, location, change| {
        let (location, kind) = (Some(location), EventKind::Disk { node_id, change });
        log.add_event(Event { time, location, kind, is_ongoing: false });
    };
    for (&node_id, member) in new.members.iter().filter(|(id, it)| it.is_lost && !old.is_lost(**id))
    {
        // A disk that another has replaced is lost too, and has its own event.
        if !new.members.values().any(|other| other.address == member.address && !other.is_lost) {
            let change = DiskChange::DeclaredLost { join_version: member.join_version };
            add_event(node_id, member.into(), change);
        }
    }
    for (&node_id, divergence) in &new.recovery.diverged_nodes {
        if !old.recovery.diverged_nodes.contains_key(&node_id) {
            let address = new.members.get(&node_id).map(|member| member.address.clone());
            let (machine, address) = (divergence.machine.clone(), address.unwrap_or_default());
            add_event(
                node_id,
                Location { machine, address },
                DiskChange::Diverged(divergence.clone()),
            );
        }
    }
}

fn record_reliefs(old: &Table, new: &Table, time: SystemTime, log: &mut EventLog) {
    let [old_nodes, new_nodes] = [old, new].map(list_relieved_nodes);
    for &node_id in old_nodes.symmetric_difference(&new_nodes) {
        let Some(member) = new.members.get(&node_id) else { continue };
        let kind = EventKind::Relief {
            node_id,
            table_version: new.version,
            is_relieved: new_nodes.contains(&node_id),
            resource: member.relief.map(|relief| relief.resource),
        };
        log.add_event(Event { time, location: Some(member.into()), kind, is_ongoing: false });
    }
}

/// Includes the nodes that keep their other roles, but whose shards all have a substitute.
fn list_relieved_nodes(table: &Table) -> BTreeSet<NodeId> {
    let mut nodes: BTreeSet<_> = table.assignments.iter().map(|entry| entry.home).collect();
    for entry in table.assignments.iter().filter(|entry| entry.substitute.is_none()) {
        nodes.remove(&entry.home);
    }
    nodes.extend(table.members.iter().filter(|(_, it)| it.relief.is_some()).map(|(id, _)| id));
    nodes
}

fn classify_return(old: &Member, new: &Member) -> MemberChange {
    if old.incarnation == new.incarnation {
        MemberChange::Reconnected
    } else {
        MemberChange::Restarted
    }
}

fn has_replica(assignment: &Assignment, node_id: NodeId) -> bool {
    assignment.iter_replicas().any(|replica| replica == node_id)
}
