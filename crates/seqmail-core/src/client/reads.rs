//! Requests to shard primaries: split by shard, and repeated until a primary answers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;

use bytes::Bytes;

use super::links::Links;
use super::routing::{Route, Routing};
use super::{Event, OperationId, REDIRECT_DELAY, Reply, SLOW_THRESHOLD, SessionError};
use crate::format::DecodeError;
use crate::format::client::{ReadKind, Request, RequestId};
use crate::id::{ActorId, ConnectionId, ShardId};
use crate::time::Instant;

/// Bounds the time for which one request occupies a node's event loop.
pub(super) const MAX_ACTORS_PER_REQUEST: usize = 1024;
/// Bounds the responses that a node holds for this client until their commit.
const MAX_REQUESTS_PER_SHARD: usize = 4;

#[derive(Clone, Copy)]
pub(super) enum ReadAction {
    Read(ReadKind),
    Resume,
}

#[derive(Default)]
pub(super) struct Reads {
    operations: BTreeMap<OperationId, Operation>,
    /// Parts whose actors have not been grouped by shard.
    unsplit: Vec<Part>,
    /// Only shards with waiting parts.
    waiting: BTreeMap<ShardId, ShardQueue>,
    in_flight: BTreeMap<RequestId, Transmission>,
    request_counts: BTreeMap<ShardId, usize>,
    /// The number of graphs in the table by which parts were split. A new graph moves its keys.
    graph_count: usize,
}

struct Operation {
    actors: Vec<ActorId>,
    action: ReadAction,
    values: Vec<Option<Bytes>>,
    remaining_count: usize,
    start_time: Instant,
}

/// Some of an operation's actors.
struct Part {
    operation_id: OperationId,
    indexes: Vec<usize>,
}

#[derive(Default)]
struct ShardQueue {
    parts: VecDeque<Part>,
    retry_time: Instant,
}

struct Transmission {
    part: Part,
    shard: ShardId,
    route: Route,
    connection: ConnectionId,
}

impl Reads {
    pub fn start(
        &mut self,
        operation_id: OperationId,
        actors: Vec<ActorId>,
        action: ReadAction,
        start_time: Instant,
    ) {
        let remaining_count = actors.len();
        let values = vec![None; remaining_count];
        self.unsplit.push(Part { operation_id, indexes: (0..remaining_count).collect() });
        let operation = Operation { actors, action, values, remaining_count, start_time };
        self.operations.insert(operation_id, operation);
    }

    pub fn cancel(&mut self, operation_id: OperationId) {
        if self.operations.remove(&operation_id).is_none() {
            return;
        }
        // A node holds the response until its commit, so the request still counts for its shard.
        let parts = self.in_flight.values_mut().map(|transmission| &mut transmission.part);
        parts
            .filter(|part| part.operation_id == operation_id)
            .for_each(|part| part.indexes.clear());
        self.unsplit.retain(|part| part.operation_id != operation_id);
        self.waiting.retain(|_, queue| {
            queue.parts.retain(|part| part.operation_id != operation_id);
            !queue.parts.is_empty()
        });
    }

    pub fn fail_all(&mut self, error: &SessionError, events: &mut VecDeque<Event>) {
        while let Some(&operation_id) = self.operations.keys().next() {
            self.cancel(operation_id);
            events.push_back(Event::Completed { operation_id, result: Err(error.clone().into()) });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.operations.is_empty()
    }

    pub fn is_slow(&self, now: Instant) -> bool {
        let oldest = self.operations.values().next();
        oldest.is_some_and(|operation| now - operation.start_time >= SLOW_THRESHOLD)
    }

    pub fn iter_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.in_flight.values().map(|transmission| transmission.connection)
    }

    pub fn get_pending_shards(&self, operation_id: OperationId) -> Vec<ShardId> {
        let waiting = (self.waiting.iter())
            .flat_map(|(shard, queue)| queue.parts.iter().map(move |part| (*shard, part)));
        let in_flight = self.in_flight.values().map(|sent| (sent.shard, &sent.part));
        let parts = waiting.chain(in_flight).filter(|(_, part)| part.operation_id == operation_id);
        parts.map(|(shard, _)| shard).collect::<BTreeSet<_>>().into_iter().collect()
    }

    pub fn flush(&mut self, links: &mut Links, routing: &Routing, events: &mut VecDeque<Event>) {
        for part in mem::take(&mut self.unsplit) {
            if part.indexes.is_empty() {
                self.complete_if_done(part.operation_id, events);
            } else {
                self.split(part, routing);
            }
        }
        self.waiting.retain(|&shard, queue| {
            let request_count = self.request_counts.entry(shard).or_default();
            while links.now >= queue.retry_time
                && *request_count < MAX_REQUESTS_PER_SHARD
                && let Some((route, address)) = routing.get_route(shard)
                && let Some(connection) = links.connect_shared(address)
                && let Some(part) = queue.parts.pop_front()
            {
                let request_id = links.allocate_request_id();
                let operation = &self.operations[&part.operation_id];
                let request = operation.build_request(request_id, shard, &part.indexes, routing);
                links.send(connection, &request);
                *request_count += 1;
                self.in_flight.insert(request_id, Transmission { part, shard, route, connection });
            }
            !queue.parts.is_empty()
        });
    }

    /// Returns the shard, if the client has read it.
    pub fn handle_values(
        &mut self,
        request_id: RequestId,
        mut values: Vec<Option<Bytes>>,
        events: &mut VecDeque<Event>,
    ) -> Result<Option<ShardId>, DecodeError> {
        let Some(Transmission { part, shard, .. }) = self.in_flight.get_mut(&request_id) else {
            return Ok(None);
        };
        let (operation_id, shard) = (part.operation_id, *shard);
        let Some(operation) = self.operations.get_mut(&operation_id) else {
            self.recall(request_id);
            return Ok(None);
        };
        let is_read = matches!(operation.action, ReadAction::Read(_));
        if !is_read {
            values = vec![None];
        }
        if values.is_empty() || values.len() > part.indexes.len() {
            return Err(DecodeError("read response with a wrong number of values"));
        }
        operation.remaining_count -= values.len();
        for (index, value) in part.indexes.drain(..values.len()).zip(values) {
            operation.values[index] = value;
        }
        self.recall(request_id);
        self.complete_if_done(operation_id, events);
        Ok(is_read.then_some(shard))
    }

    pub fn handle_not_primary(&mut self, request_id: RequestId, now: Instant) {
        if let Some(queue) = self.recall(request_id) {
            queue.retry_time = now + REDIRECT_DELAY;
        }
    }

    pub fn handle_failure(&mut self, connection: ConnectionId) {
        self.recall_where(|transmission| transmission.connection == connection);
    }

    pub fn handle_table_change(&mut self, routing: &Routing) {
        let graph_count = routing.get_table().map_or(0, |table| table.shard_map.graphs.len());
        let has_new_graph = mem::replace(&mut self.graph_count, graph_count) != graph_count;
        self.recall_where(|sent| has_new_graph || !routing.is_current(sent.shard, sent.route));
        if has_new_graph {
            self.discard_shard_queues();
        }
    }

    /// Makes the waiting parts be grouped by shard again.
    fn discard_shard_queues(&mut self) {
        let queues = mem::take(&mut self.waiting).into_values();
        self.unsplit.extend(queues.flat_map(|queue| queue.parts));
    }

    fn split(&mut self, part: Part, routing: &Routing) {
        let Some(table) = routing.get_table() else { return self.unsplit.push(part) };
        let Part { operation_id, indexes } = part;
        let actors = &self.operations[&operation_id].actors;
        let mut shard_indexes = BTreeMap::<ShardId, Vec<usize>>::new();
        for index in indexes {
            shard_indexes.entry(table.shard_map.get_shard(actors[index])).or_default().push(index);
        }
        for (shard, indexes) in shard_indexes {
            let chunks = indexes.chunks(MAX_ACTORS_PER_REQUEST);
            let parts = chunks.map(|chunk| Part { operation_id, indexes: chunk.to_vec() });
            self.waiting.entry(shard).or_default().parts.extend(parts);
        }
    }

    /// Ends a request. If actors are left unanswered, queues them and returns their queue.
    fn recall(&mut self, request_id: RequestId) -> Option<&mut ShardQueue> {
        let Transmission { part, shard, .. } = self.in_flight.remove(&request_id)?;
        *self.request_counts.get_mut(&shard).expect("flush counted the request") -= 1;
        (!part.indexes.is_empty()).then(|| {
            let queue = self.waiting.entry(shard).or_default();
            queue.parts.push_front(part);
            queue
        })
    }

    fn recall_where(&mut self, predicate: impl Fn(&Transmission) -> bool) {
        let matching = self.in_flight.iter().filter(|(_, transmission)| predicate(transmission));
        for request_id in matching.map(|(request_id, _)| *request_id).collect::<Vec<_>>() {
            self.recall(request_id);
        }
    }

    fn complete_if_done(&mut self, operation_id: OperationId, events: &mut VecDeque<Event>) {
        if self.operations[&operation_id].remaining_count == 0
            && let Some(operation) = self.operations.remove(&operation_id)
        {
            let reply = match operation.action {
                ReadAction::Read(_) => Reply::Values(operation.values),
                ReadAction::Resume => Reply::Done,
            };
            events.push_back(Event::Completed { operation_id, result: Ok(reply) });
        }
    }
}

impl Operation {
    fn build_request(
        &self,
        request_id: RequestId,
        shard: ShardId,
        indexes: &[usize],
        routing: &Routing,
    ) -> Request {
        match self.action {
            ReadAction::Read(kind) => {
                let actors = indexes.iter().map(|index| self.actors[*index]).collect();
                Request::Read {
                    request_id,
                    shard,
                    actors,
                    kind,
                    table_version: routing.get_version(),
                }
            }
            ReadAction::Resume => Request::Resume { request_id, actor: self.actors[0] },
        }
    }
}
