//! Requests to one particular node. They need no table and are never repeated.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use super::links::Links;
use super::{Event, NodeFailure, OperationError, OperationId, Reply};
use crate::format::client::{Request, RequestId};
use crate::id::ConnectionId;
use crate::time::Instant;

/// A round trip that was measured during a node's stall extends a call's timeout by at most this.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct NodeCalls {
    calls: BTreeMap<RequestId, Call>,
}

struct Call {
    operation_id: OperationId,
    address: String,
    connection: ConnectionId,
    deadline: Instant,
}

impl NodeCalls {
    /// Sends a `Query` with `query_body`, or a `GetStatus` if there is none.
    pub fn start(
        &mut self,
        operation_id: OperationId,
        address: &str,
        query_body: Option<Bytes>,
        timeout: Duration,
        links: &mut Links,
    ) {
        let connection = links.connect_now(address);
        let request_id = links.allocate_request_id();
        let request = match query_body {
            Some(body) => Request::Query { request_id, body },
            None => Request::GetStatus { request_id },
        };
        links.send(connection, &request);
        let (address, deadline) = (address.to_owned(), links.now + timeout);
        self.calls.insert(request_id, Call { operation_id, address, connection, deadline });
    }

    pub fn cancel(&mut self, operation_id: OperationId) {
        self.calls.retain(|_, call| call.operation_id != operation_id);
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn iter_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.calls.values().map(|call| call.connection)
    }

    pub fn handle_reply(
        &mut self,
        request_id: RequestId,
        reply: Reply,
        events: &mut VecDeque<Event>,
    ) {
        if let Some(Call { operation_id, .. }) = self.calls.remove(&request_id) {
            events.push_back(Event::Completed { operation_id, result: Ok(reply) });
        }
    }

    pub fn handle_failure(
        &mut self,
        connection: ConnectionId,
        failure: &NodeFailure,
        events: &mut VecDeque<Event>,
    ) {
        self.fail_where(|call| call.connection == connection, failure, events);
    }

    /// A call's timeout excludes its connection's round trip, or a distant node would always be silent.
    pub fn expire(&mut self, links: &Links, events: &mut VecDeque<Event>) {
        let is_late = |call: &Call| {
            links.now >= call.deadline + links.get_round_trip(call.connection).min(MAX_ROUND_TRIP)
        };
        self.fail_where(is_late, &NodeFailure::Silent, events);
    }

    fn fail_where(
        &mut self,
        predicate: impl Fn(&Call) -> bool,
        failure: &NodeFailure,
        events: &mut VecDeque<Event>,
    ) {
        self.calls.retain(|_, call| {
            let has_failed = predicate(call);
            if has_failed {
                let (address, failure) = (call.address.clone(), failure.clone());
                let result = Err(OperationError::Node { address, failure });
                events.push_back(Event::Completed { operation_id: call.operation_id, result });
            }
            !has_failed
        });
    }
}
