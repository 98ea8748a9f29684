//! Operations that wait on the table: requests to the controller, and plain watches.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::links::Links;
use super::routing::Routing;
use super::{Event, OperationId, Reply};
use crate::format::client::{Administration, Request};
use crate::id::ConnectionId;
use crate::placement::Table;
use crate::time::Instant;

/// The delay before a repeat doubles, because a graph's map can be megabytes.
const MIN_REPEAT_DELAY: Duration = Duration::from_millis(200);
const MAX_REPEAT_DELAY: Duration = Duration::from_millis(1600);

#[derive(Default)]
pub(super) struct Administrations {
    /// `None` is a watch.
    operations: BTreeMap<OperationId, Option<Change>>,
}

struct Change {
    administration: Administration,
    repeat_time: Instant,
    repeat_delay: Duration,
    connection: Option<ConnectionId>,
}

impl Administrations {
    pub fn start(&mut self, operation_id: OperationId, administration: Option<Administration>) {
        let change = administration.map(|administration| Change {
            administration,
            repeat_time: Instant::default(),
            repeat_delay: MIN_REPEAT_DELAY,
            connection: None,
        });
        self.operations.insert(operation_id, change);
    }

    pub fn cancel(&mut self, operation_id: OperationId) {
        self.operations.remove(&operation_id);
    }

    pub fn is_empty(&self) -> bool {
        self.operations.is_empty()
    }

    pub fn flush(&mut self, links: &mut Links, routing: &Routing, events: &mut VecDeque<Event>) {
        let Some(table) = routing.get_table() else { return };
        self.operations.retain(|&operation_id, change| {
            let Some(change) = change else { return true };
            if is_applied(&change.administration, table) {
                events.push_back(Event::Completed { operation_id, result: Ok(Reply::Done) });
                return false;
            }
            // Any node forwards the request to all controller members. Each repeat goes through
            // another node, because one may have a bad link to the leader.
            if links.now >= change.repeat_time
                && let Some(connection) = links.find_responsive(change.connection)
            {
                change.connection = Some(connection);
                change.repeat_time = links.now + change.repeat_delay;
                change.repeat_delay = (change.repeat_delay * 2).min(MAX_REPEAT_DELAY);
                links.send(connection, &Request::Administer(change.administration.clone()));
            }
            true
        });
    }
}

fn is_applied(administration: &Administration, table: &Table) -> bool {
    match administration {
        Administration::PlaceGraph { group, .. } => table.shard_map.graphs.contains_key(group),
        Administration::SetDraining { node_id, is_draining } => {
            table.members.get(node_id).is_none_or(|member| member.is_draining == *is_draining)
        }
    }
}
