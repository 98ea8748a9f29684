//! Dispatches client requests.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::{Node, Output};
use crate::format::client::{
    Administration, Request, RequestId, Response, SessionId, SessionRequest,
};
use crate::format::peer::PeerMessage;
use crate::format::reply::find_reply_mailbox;
use crate::format::{DecodeError, decode_value, encode_value};
use crate::id::{ActorId, ConnectionId, GroupId, ShardId, Slot};
use crate::shard::SendCredit;
use crate::turn::Placement;

impl Node {
    pub fn answer_query(&mut self, connection: ConnectionId, request_id: RequestId, body: Bytes) {
        self.respond(connection, &Response::Query { request_id, body });
    }

    pub(super) fn handle_client_frame(
        &mut self,
        connection: ConnectionId,
        frame: &[u8],
    ) -> Result<(), DecodeError> {
        if let Some(client) = self.snapshots.get_mut(&connection) {
            client.last_request_at = self.now;
        }
        match decode_value(frame)? {
            Request::GetTable { known_version } => self.send_table(connection, known_version),
            Request::Create(table) => {
                let is_listed = table.members.contains_key(&self.config.node_id);
                if self.tables.table.is_none() && table.version == 1 && is_listed {
                    self.install_first_table(*table);
                }
                self.send_table(connection, u64::MAX);
            }
            // A map would move the addresses of a hashed group away from its actors' states.
            Request::Administer(Administration::PlaceGraph { group, .. })
                if !self.is_graph_placed(group) =>
            {
                tracing::warn!(group, "ignored a graph for a group without Placement::Graph");
            }
            Request::Administer(Administration::DiscardGeneration { generation, clock }) => {
                self.handle_discard_request(connection, generation, clock);
            }
            Request::Administer(request) => self.forward_administration(&request),
            Request::GetStatus { request_id } => self.respond(
                connection,
                &Response::Status { request_id, status: Box::new(self.get_status()) },
            ),
            Request::Query { request_id, body } => {
                self.outputs.push_back(Output::Query { connection, request_id, body })
            }
            Request::Read { request_id, shard, actors, kind, table_version } => {
                let is_routed = self.has_all_forks(table_version)
                    && actors.iter().all(|actor| self.find_shard(*actor) == Some(shard));
                let now = self.get_now();
                // The client repeats the request, which bounds the copies that wait for a commit.
                let is_committing = self.shards.get_mut(shard).is_some_and(|it| it.is_committing);
                let host = self.shards.get_host(shard);
                match host.filter(|(host, _)| is_routed && (is_committing || host.has_read_room()))
                {
                    Some((host, log)) => {
                        let byte_count =
                            host.read_actors(now, connection, request_id, &actors, kind, log);
                        self.count_copied_bytes(connection, byte_count);
                    }
                    None => self.respond(connection, &Response::NotPrimary { request_id }),
                }
            }
            Request::Resume { request_id, actor } => {
                let now = self.get_now();
                match self.find_shard(actor).and_then(|shard| self.shards.get_host(shard)) {
                    Some((host, log)) => host.resume(now, connection, request_id, actor, log),
                    None => self.respond(connection, &Response::NotPrimary { request_id }),
                }
            }
            Request::OpenSession {
                name,
                instance,
                attempt,
                is_reconnect,
                predecessor,
                table_version,
            } => {
                self.close_session(connection);
                let client = ActorId::for_client_unchecked(&name);
                let is_open = self.run.is_running()
                    && !self.tables.has_conflict()
                    && self.has_all_forks(table_version);
                let table = self.tables.table.as_ref().filter(|_| is_open);
                let shard =
                    table.map(|table| (table.shard_map.get_shard(client), &table.shard_map));
                match shard.and_then(|shard| Some((shard, self.shards.get_host(shard.0)?))) {
                    Some(((shard, shard_map), (host, log))) => {
                        let request = SessionRequest {
                            name: &name,
                            id: SessionId { instance, attempt },
                            is_reconnect,
                            predecessor,
                            reply_mailbox: find_reply_mailbox(client, shard_map),
                        };
                        let limits = &self.config.limits;
                        let slot = host.open_session(connection, request, limits, log);
                        self.sessions.extend(slot.map(|slot| (connection, (shard, slot))));
                    }
                    None => self.respond(connection, &Response::SessionMoved { attempt }),
                }
            }
            Request::Send { first_number, messages } => {
                self.accept_sends(connection, first_number, &messages)?
            }
            Request::Consume { count } => {
                if let Some((shard, slot)) = self.find_session(connection)
                    && let Some((host, log)) = self.shards.get_host(shard)
                {
                    host.consume_messages(slot, count, &self.config.limits, log);
                }
            }
            Request::Snapshot { snapshot_id, shard, request } => {
                self.handle_snapshot_request(connection, snapshot_id, shard, request)
            }
            Request::DiscardSnapshot { snapshot_id } => {
                self.discard_snapshots(|other, other_id| {
                    (other, other_id) == (connection, snapshot_id)
                })
            }
            Request::Import { request_id, batch } => {
                self.import_batch(connection, request_id, &batch)?
            }
            Request::Receiving => {
                if let Some(&(shard, slot)) = self.sessions.get(&connection) {
                    self.shards
                        .update_host(shard, move |host, _| host.record_client_progress(slot));
                }
            }
            Request::ConsumeReplies { count } => {
                if let Some((shard, slot)) = self.find_session(connection)
                    && let Some((host, log)) = self.shards.get_host(shard)
                {
                    host.consume_replies(slot, count, &self.config.limits, log);
                }
            }
        }
        Ok(())
    }

    pub(super) fn forward_administration(&mut self, request: &Administration) {
        // This node may be a Raft voter that its table does not list.
        let controllers = self.tables.table.iter().flat_map(|table| &table.controllers);
        let node_id = self.config.node_id;
        for controller in controllers.copied().chain([node_id]).collect::<BTreeSet<_>>() {
            self.links.sender.send(controller, PeerMessage::Administer(request.clone()));
        }
    }

    pub(super) fn close_session(&mut self, connection: ConnectionId) {
        if let Some((shard, slot)) = self.sessions.remove(&connection)
            && let Some((host, _)) = self.shards.get_host(shard)
        {
            host.close_session(connection, slot);
        }
    }

    pub(super) fn discard_responses(&mut self, connection: ConnectionId) {
        for shard in Vec::from_iter(self.shards.iter_ids()) {
            self.shards.update_host(shard, move |host, _| host.discard_responses(connection));
        }
    }

    /// A client with an older table could not tell whether it has seen a history that has ended.
    fn has_all_forks(&self, client_table_version: u64) -> bool {
        let table = self.tables.table.as_ref();
        table.is_some_and(|table| table.recovery.fork_version <= client_table_version)
    }

    fn accept_sends(
        &mut self,
        connection: ConnectionId,
        first_number: u64,
        messages: &[u8],
    ) -> Result<(), DecodeError> {
        let Some((shard, slot)) = self.find_session(connection) else { return Ok(()) };
        let Some((host, log)) = self.shards.get_host(shard) else { return Ok(()) };
        let Some(admission) = &self.admission else {
            // The client reconnects and repeats the batch, by when the missing graph map is here.
            // During a conflict it gets no new session.
            self.links.close_connection(connection);
            return Ok(());
        };
        let room_bytes =
            SendCredit::new(admission, &self.config.limits, host.shard, log).outbox_bytes;
        self.client_context.reset(log.image.get_actor(slot).id, admission, room_bytes);
        let result = host.accept_sends(slot, first_number, messages, &mut self.client_context, log);
        self.meter.count_sends(&mut self.client_context);
        result
    }

    /// Returns the connection's session, unless it has moved or been fenced.
    fn find_session(&mut self, connection: ConnectionId) -> Option<(ShardId, Slot)> {
        let (shard, slot) = *self.sessions.get(&connection)?;
        self.shards.get_host(shard)?.0.has_session(connection, slot).then_some((shard, slot))
    }

    /// Returns `None` for a graph-placed actor until this node has the map. The map may exist in a
    /// newer table, so the actor may already have state in another shard than its hashed one.
    fn find_shard(&self, actor: ActorId) -> Option<ShardId> {
        let shard_map = &self.tables.table.as_ref()?.shard_map;
        (!self.is_graph_placed(actor.group) || shard_map.graphs.contains_key(&actor.group))
            .then(|| shard_map.get_shard(actor))
    }

    fn is_graph_placed(&self, group: GroupId) -> bool {
        self.application.groups.get(&group).is_some_and(|group| group.placement == Placement::Graph)
    }

    fn send_table(&mut self, connection: ConnectionId, known_version: u64) {
        let response = match (self.tables.get_client_deltas(known_version), &self.tables.table) {
            (None, Some(table)) => Response::Table(Box::new(table.clone())),
            (deltas, _) => Response::TableDeltas {
                version: self.tables.get_version(),
                deltas: deltas.into_iter().flatten().cloned().collect(),
            },
        };
        self.respond(connection, &response);
    }

    pub(super) fn respond(&mut self, connection: ConnectionId, response: &Response) {
        self.links.sender.send_to_client(connection, encode_value(response));
    }
}
