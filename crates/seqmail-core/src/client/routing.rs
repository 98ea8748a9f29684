//! The client's copy of the placement table. Nodes do not push tables, so the client polls.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::links::Links;
use crate::format::DecodeError;
use crate::id::{ActorId, ConnectionId, Epoch, NodeId, ShardId};
use crate::placement::{Table, TableDelta};
use crate::time::Instant;

/// One node is asked per interval, so the load on a cluster does not grow with its size.
const STALLED_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A primary that is cut off from the cluster still answers probes, with its old table.
const BACKGROUND_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long the answer of a node that has a newer table is awaited before another node is asked.
const PULL_TIMEOUT: Duration = Duration::from_millis(200);
/// Controller members learn of changes first. One stalled poll in this many asks another node, in
/// case they are unreachable or have all been replaced.
const WIDE_POLL_PERIOD: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Urgency {
    None,
    Background,
    Stalled,
}

/// One run of a shard's primary. Requests sent along a route that has ended are sent again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Route {
    node_id: NodeId,
    primary_epoch: Epoch,
}

pub(super) struct Routing {
    table: Option<Arc<Table>>,
    seed_addresses: Vec<String>,
    controllers: Rotation,
    all_nodes: Rotation,
    poll_count: usize,
    poll_time: Option<Instant>,
    /// The last request to a node that had shown a newer table, and its time.
    pull: Option<(ConnectionId, Instant)>,
}

struct Rotation {
    addresses: Vec<String>,
    index: usize,
}

impl Routing {
    /// `instance` spreads the first polls of different clients over the nodes.
    pub fn new(seed_addresses: Vec<String>, instance: u64) -> Self {
        let index = usize::from(instance as u16);
        Self {
            table: None,
            controllers: Rotation { addresses: Vec::new(), index },
            all_nodes: Rotation { addresses: seed_addresses.clone(), index },
            seed_addresses,
            poll_count: 0,
            poll_time: None,
            pull: None,
        }
    }

    pub fn get_table(&self) -> Option<&Arc<Table>> {
        self.table.as_ref()
    }

    pub fn get_version(&self) -> u64 {
        self.table.as_ref().map_or(0, |table| table.version)
    }

    pub fn get_seed_addresses(&self) -> &[String] {
        &self.seed_addresses
    }

    /// Returns the seed addresses and those of the table's members.
    pub fn get_all_addresses(&self) -> &[String] {
        &self.all_nodes.addresses
    }

    pub fn get_shard(&self, actor: ActorId) -> Option<ShardId> {
        Some(self.table.as_ref()?.shard_map.get_shard(actor))
    }

    /// Returns the route to the shard's serving primary, and that node's address.
    pub fn get_route(&self, shard: ShardId) -> Option<(Route, &str)> {
        let table = self.table.as_ref()?;
        let assignment = table.get_assignment(shard)?;
        let node_id = assignment.get_serving_primary()?;
        let route = Route { node_id, primary_epoch: assignment.primary_epoch };
        Some((route, &table.members.get(&node_id)?.address))
    }

    pub fn is_current(&self, shard: ShardId, route: Route) -> bool {
        self.get_route(shard).is_some_and(|(current, _)| current == route)
    }

    /// Returns whether `table` is newer than the known one, and so has replaced it.
    pub fn adopt_table(&mut self, table: Table) -> Result<bool, DecodeError> {
        table.validate()?;
        if table.version <= self.get_version() {
            return Ok(false);
        }
        let controllers = table.controllers.iter().filter_map(|id| table.members.get(id));
        self.controllers.addresses = controllers.map(|member| member.address.clone()).collect();
        let members = table.members.values().map(|member| &member.address);
        let addresses: BTreeSet<_> = members.chain(&self.seed_addresses).cloned().collect();
        self.all_nodes.addresses = addresses.into_iter().collect();
        self.table = Some(Arc::new(table));
        Ok(true)
    }

    /// Returns whether any of `deltas` is new.
    pub fn apply_deltas(&mut self, deltas: &[TableDelta]) -> Result<bool, DecodeError> {
        let version = self.get_version();
        let mut deltas = deltas.iter().skip_while(|delta| delta.base_version < version).peekable();
        let Some(table) = deltas.peek().and(self.table.as_deref()) else { return Ok(false) };
        let mut table = table.clone();
        if !deltas.all(|delta| table.apply_delta(delta)) {
            return Err(DecodeError("table deltas that do not apply"));
        }
        self.adopt_table(table)
    }

    /// Asks one node for a newer table, if that is due.
    pub fn poll_nodes(&mut self, urgency: Urgency, links: &mut Links) {
        let interval = match urgency {
            Urgency::None => return,
            Urgency::Background => BACKGROUND_POLL_INTERVAL,
            Urgency::Stalled => STALLED_POLL_INTERVAL,
        };
        let is_pulling = self.pull.is_some_and(|(connection, time)| {
            links.is_awaiting_table(connection) && links.now - time < PULL_TIMEOUT
        });
        let is_due = self.poll_time.is_none_or(|time| links.now - time >= interval);
        if is_pulling || links.is_checking_creation() || (!is_due && self.table.is_some()) {
            return;
        }
        if let Some(connection) = links.find_newer_table(self.get_version()) {
            links.request_table(connection, self.get_version());
            (self.pull, self.poll_time) = (Some((connection, links.now)), Some(links.now));
            return;
        } else if !is_due {
            return;
        }
        self.poll_time = Some(links.now);
        self.poll_count += 1;
        // Many nodes are dialed before the first answers, and only one should send a whole table.
        let version = self.table.as_ref().map_or(u64::MAX, |table| table.version);
        let is_wide =
            urgency == Urgency::Stalled && self.poll_count.is_multiple_of(WIDE_POLL_PERIOD);
        if is_wide || !self.controllers.poll_next(links, version) {
            self.all_nodes.poll_next(links, version);
        }
    }
}

impl Rotation {
    /// Asks the next node that is neither being asked nor waiting for a redial, if there is one.
    fn poll_next(&mut self, links: &mut Links, known_version: u64) -> bool {
        (0..self.addresses.len()).any(|_| {
            self.index = (self.index + 1) % self.addresses.len();
            let connection = links.connect_shared(&self.addresses[self.index]);
            connection.is_some_and(|connection| links.request_table(connection, known_version))
        })
    }
}
