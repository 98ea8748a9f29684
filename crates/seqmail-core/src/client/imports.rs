//! Sends import batches to primaries: one at a time for each shard, repeated until it commits.

use std::collections::{BTreeMap, VecDeque};

use super::links::Links;
use super::routing::{Route, Routing};
use super::{Event, OperationId, REDIRECT_DELAY, Reply};
use crate::checkpoint::ImportBatch;
use crate::format::client::{Request, RequestId};
use crate::id::{ConnectionId, ShardId};
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Imports {
    /// The number of uncommitted batches of each operation.
    remaining_counts: BTreeMap<OperationId, usize>,
    /// Only shards with uncommitted batches.
    queues: BTreeMap<ShardId, ShardQueue>,
}

#[derive(Default)]
struct ShardQueue {
    batches: VecDeque<(OperationId, ImportBatch)>,
    /// Of the first batch.
    transmission: Option<Transmission>,
    retry_time: Instant,
}

struct Transmission {
    request_id: RequestId,
    connection: ConnectionId,
    route: Route,
}

impl Imports {
    pub fn start(&mut self, operation_id: OperationId, batches: Vec<ImportBatch>) {
        self.remaining_counts.insert(operation_id, batches.len());
        for batch in batches {
            self.queues.entry(batch.shard).or_default().batches.push_back((operation_id, batch));
        }
    }

    pub fn cancel(&mut self, operation_id: OperationId) {
        if self.remaining_counts.remove(&operation_id).is_none() {
            return;
        }
        self.queues.retain(|_, queue| {
            queue.transmission.take_if(|_| queue.batches[0].0 == operation_id);
            queue.batches.retain(|(other_id, _)| *other_id != operation_id);
            !queue.batches.is_empty()
        });
    }

    pub fn count_batches(&self, operation_id: OperationId) -> usize {
        self.remaining_counts.get(&operation_id).copied().unwrap_or(0)
    }

    pub fn is_empty(&self) -> bool {
        self.remaining_counts.is_empty()
    }

    pub fn iter_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.queues.values().filter_map(|queue| Some(queue.transmission.as_ref()?.connection))
    }

    pub fn iter_pending_shards(&self, operation_id: OperationId) -> impl Iterator<Item = ShardId> {
        let queues = self.queues.iter();
        queues.filter(move |(_, queue)| queue.batches[0].0 == operation_id).map(|(shard, _)| *shard)
    }

    pub fn flush(&mut self, links: &mut Links, routing: &Routing, events: &mut VecDeque<Event>) {
        // Another client has finished the restore, which it does only after every batch.
        let is_finished = routing.get_table().is_some_and(|table| !table.run.is_restoring());
        if is_finished {
            self.queues.clear();
        }
        self.remaining_counts.retain(|&operation_id, remaining_count| {
            let is_done = is_finished || *remaining_count == 0;
            events.extend(
                is_done.then(|| Event::Completed { operation_id, result: Ok(Reply::Done) }),
            );
            !is_done
        });
        for (&shard, queue) in &mut self.queues {
            queue.transmission.take_if(|sent| !routing.is_current(shard, sent.route));
            if queue.transmission.is_none()
                && links.now >= queue.retry_time
                && let Some((route, address)) = routing.get_route(shard)
                && let Some(connection) = links.connect_shared(address)
            {
                let (request_id, batch) = (links.allocate_request_id(), queue.batches[0].1.clone());
                links.send(connection, &Request::Import { request_id, batch });
                queue.transmission = Some(Transmission { request_id, connection, route });
            }
        }
    }

    pub fn handle_imported(&mut self, request_id: RequestId) {
        let Some((shard, queue)) = self.end_transmission(request_id) else { return };
        let (operation_id, _) = queue.batches.pop_front().expect("a queue has a batch");
        if queue.batches.is_empty() {
            self.queues.remove(&shard);
        }
        *self.remaining_counts.get_mut(&operation_id).expect("cancel removes all batches") -= 1;
    }

    pub fn handle_unreadable(&mut self, request_id: RequestId, events: &mut VecDeque<Event>) {
        if let Some((_, queue)) = self.end_transmission(request_id) {
            // No later batch can follow the missing one.
            queue.retry_time = Instant::NEVER;
            let operation_id = queue.batches[0].0;
            events.push_back(Event::Completed { operation_id, result: Ok(Reply::Unreadable) });
        }
    }

    pub fn handle_not_primary(&mut self, request_id: RequestId, now: Instant) {
        if let Some((_, queue)) = self.end_transmission(request_id) {
            queue.retry_time = now + REDIRECT_DELAY;
        }
    }

    pub fn handle_failure(&mut self, connection: ConnectionId) {
        for queue in self.queues.values_mut() {
            queue.transmission.take_if(|sent| sent.connection == connection);
        }
    }

    fn end_transmission(&mut self, request_id: RequestId) -> Option<(ShardId, &mut ShardQueue)> {
        self.queues.iter_mut().find_map(|(shard, queue)| {
            let sent = queue.transmission.take_if(|sent| sent.request_id == request_id);
            sent.map(|_| (*shard, queue))
        })
    }
}
