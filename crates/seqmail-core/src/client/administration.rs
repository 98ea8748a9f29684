//! Operations that wait on the table: requests to the controller, and plain watches.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::links::Links;
use super::routing::Routing;
use super::{Event, OperationId, Reply};
use crate::format::client::{Administration, NodeClock, Request};
use crate::id::ConnectionId;
use crate::placement::Table;
use crate::status::NodeStatus;
use crate::time::Instant;

/// The delay before a repeat doubles, because a graph's map can be megabytes.
const MIN_REPEAT_DELAY: Duration = Duration::from_millis(200);
const MAX_REPEAT_DELAY: Duration = Duration::from_millis(1600);

#[derive(Default)]
pub(super) struct Administrations {
    /// `None` is a watch.
    operations: BTreeMap<OperationId, Option<Change>>,
    /// Each node's last answer to a request to discard a generation.
    clocks: BTreeMap<ConnectionId, NodeClock>,
    /// The nodes that have reported a wait since the last declaration was sent. The table may no
    /// longer list such a voter, and then no other node forwards a request to it.
    waiting_voters: BTreeSet<ConnectionId>,
}

pub(super) struct Change {
    administration: Administration,
    repeat_time: Instant,
    repeat_delay: Duration,
    connection: Option<ConnectionId>,
    /// No table ends the operation.
    pub is_endless: bool,
}

impl Administrations {
    pub fn start(&mut self, operation_id: OperationId, change: Option<Change>) {
        self.operations.insert(operation_id, change);
    }

    pub fn cancel(&mut self, operation_id: OperationId) {
        self.operations.remove(&operation_id);
    }

    pub fn record_clock(&mut self, connection: ConnectionId, clock: NodeClock) {
        self.clocks.insert(connection, clock);
    }

    pub fn record_status(&mut self, connection: ConnectionId, status: &NodeStatus) {
        let is_waiting = !status.awaited_voters.is_empty() || !status.awaited_addresses.is_empty();
        if is_waiting && !self.is_empty() {
            self.waiting_voters.insert(connection);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.operations.is_empty()
    }

    pub fn flush(&mut self, links: &mut Links, routing: &Routing, events: &mut VecDeque<Event>) {
        let Some(table) = routing.get_table() else { return };
        let waiting_voters = std::mem::take(&mut self.waiting_voters);
        self.operations.retain(|&operation_id, change| {
            let Some(change) = change else { return true };
            if !change.is_endless && is_applied(&change.administration, table) {
                events.push_back(Event::Completed { operation_id, result: Ok(Reply::Done) });
                return false;
            }
            match change.administration {
                Administration::DiscardGeneration { generation, .. } => {
                    change.broadcast_discard_if_due(generation, &mut self.clocks, links);
                }
                Administration::DeclareLost { .. }
                | Administration::DeclareAddressesLost { .. } => {
                    for &connection in &waiting_voters {
                        links.send(connection, &Request::Administer(change.administration.clone()));
                    }
                    change.send_if_due(links);
                }
                _ => change.send_if_due(links),
            }
            true
        });
    }
}

impl Change {
    pub fn new(administration: Administration) -> Self {
        let (repeat_time, repeat_delay) = (Instant::default(), MIN_REPEAT_DELAY);
        Self { administration, repeat_time, repeat_delay, connection: None, is_endless: false }
    }

    pub fn send_if_due(&mut self, links: &mut Links) {
        // Any node forwards the request to all controller members. Each repeat goes through
        // another node, because one may have a bad link to the leader.
        if links.now >= self.repeat_time
            && let Some(connection) = links.find_responsive(self.connection)
        {
            self.connection = Some(connection);
            self.repeat_time = links.now + self.repeat_delay;
            self.repeat_delay = (self.repeat_delay * 2).min(MAX_REPEAT_DELAY);
            links.send(connection, &Request::Administer(self.administration.clone()));
        }
    }

    /// Reaches the controller members of every generation several times in `DISCARD_REQUEST_LIFETIME`.
    fn broadcast_discard_if_due(
        &mut self,
        generation: u64,
        clocks: &mut BTreeMap<ConnectionId, NodeClock>,
        links: &mut Links,
    ) {
        if links.now < self.repeat_time {
            return;
        }
        self.repeat_time = links.now + MIN_REPEAT_DELAY;
        let mut previous = None;
        while let Some(next) = links.find_connected(previous).filter(|it| Some(*it) > previous) {
            let clock = clocks.remove(&next);
            let request = Administration::DiscardGeneration { generation, clock };
            links.send(next, &Request::Administer(request));
            previous = Some(next);
        }
    }
}

fn is_applied(administration: &Administration, table: &Table) -> bool {
    match administration {
        Administration::PlaceGraph { group, .. } => table.shard_map.graphs.contains_key(group),
        Administration::SetRunPhase { expected, .. } => table.run != *expected,
        Administration::SetRunLimits(limits) => table.limits.version != limits.version,
        Administration::DeclareLost { node_id, .. } => table.is_lost(*node_id),
        Administration::DeclareAddressesLost { .. }
        | Administration::RecordConflict(_)
        | Administration::RecordVoterGroups(_) => false,
        Administration::DiscardGeneration { generation, .. } => {
            table.recovery.discarded_generations.contains(generation)
        }
        Administration::SetDraining { node_id, sequence, .. } => {
            table.members.get(node_id).is_none_or(|member| member.drain_sequence >= *sequence)
        }
    }
}
