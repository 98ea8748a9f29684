//! What a primary does for clients: reads, and the sessions of the names that live in its shard.
//!
//! A named client is an actor without a handler. Its pair counters number its sends and its
//! incoming messages, and its state says which client object owns the name.

use bytes::Bytes;

use super::ShardHost;
use crate::config::Limits;
use crate::format::client::{
    NameOwner, PairCounts, ReadKind, RequestId, Response, SessionId, SessionRequest,
};
use crate::format::codec::Reader;
use crate::format::message::Message;
use crate::format::{DecodeError, decode_value, encode_value};
use crate::id::{ActorId, CLIENT_GROUP, ConnectionId, Position, RecordIndex, Slot};
use crate::image::ShardLog;
use crate::time::Now;
use crate::turn::TurnContext;

/// Bounds one read response.
const MAX_RESPONSE_BYTES: usize = 4 << 20;
/// Bounds the incoming messages that a client has been sent and has not consumed.
pub(super) const MAX_UNACKNOWLEDGED_BYTES: usize = 4 << 20;

pub(super) struct Session {
    pub connection: ConnectionId,
    pub attempt: u64,
    pub reply_mailbox: ActorId,
    accepted_count: u64,
    outputs: Stream,
    replies: Stream,
}

#[derive(Default)]
struct Stream {
    /// This many messages at the front of the mailbox have been sent to the client.
    streamed_count: usize,
    streamed_bytes: usize,
}

pub(super) struct QueuedResponse {
    /// The record whose commit it waits for.
    pub index: RecordIndex,
    pub connection: ConnectionId,
    pub response: Response,
}

impl ShardHost {
    /// Reads the appended state and answers after a new commit, which a stale primary cannot make.
    /// Returns the bytes read.
    pub fn read_actors(
        &mut self,
        now: Now,
        connection: ConnectionId,
        request_id: RequestId,
        actors: &[ActorId],
        kind: ReadKind,
        log: &mut ShardLog,
    ) -> usize {
        let mut values = Vec::new();
        let mut byte_count = 0;
        for id in actors {
            let value = self.read_actor(now, *id, kind, log);
            byte_count += value.as_ref().map_or(1, Bytes::len);
            values.push(value);
            if byte_count >= MAX_RESPONSE_BYTES {
                break;
            }
        }
        if !planted_bug!(ReadWithoutCommit) {
            log.request_commit();
        }
        // `publish_committed_output` sets it.
        let position = Position::default();
        self.respond(log, connection, Response::Read { request_id, values, position });
        byte_count
    }

    /// Whether the reads that wait for a commit are smaller than one full response.
    pub fn has_read_room(&self) -> bool {
        let values = self.responses.iter().flat_map(|queued| match &queued.response {
            Response::Read { values, .. } => &values[..],
            _ => &[],
        });
        let get_cost =
            |value: &Option<Bytes>| size_of_val(value) + value.as_ref().map_or(0, Bytes::len);
        values.map(get_cost).sum::<usize>() < MAX_RESPONSE_BYTES
    }

    /// Call when `connection` has closed.
    pub fn discard_responses(&mut self, connection: ConnectionId) {
        self.responses.retain(|queued| queued.connection != connection);
    }

    pub fn resume(
        &mut self,
        now: Now,
        connection: ConnectionId,
        request_id: RequestId,
        actor: ActorId,
        log: &mut ShardLog,
    ) {
        if let Some(slot) = self.slots.get(&actor) {
            self.resume_actor(*slot);
        }
        self.read_actors(now, connection, request_id, &[], ReadKind::State, log);
    }

    /// Returns the name's slot if `connection` now holds its session.
    pub fn open_session(
        &mut self,
        connection: ConnectionId,
        request: SessionRequest<'_>,
        limits: &Limits,
        log: &mut ShardLog,
    ) -> Option<Slot> {
        let SessionRequest {
            name,
            id: SessionId { instance, attempt },
            is_reconnect,
            predecessor,
            reply_mailbox,
        } = request;
        let slot = self.find_or_create_actor(ActorId::for_client_unchecked(name), log);
        log.request_commit();
        let mut actor = log.image.get_actor_mut(slot);
        let (accepted_count, consumed_count) = (actor.accepted_total, actor.handled_total);
        let owner = actor.load_state().and_then(|state| decode_value::<NameOwner>(state).ok());
        if let Some(owner) = owner {
            if owner.name != name || (is_reconnect && owner.instance != instance) {
                self.respond(log, connection, Response::SessionFenced { attempt });
                return None;
            }
            if owner.instance == instance && owner.attempt >= attempt {
                return None;
            }
            let holder = SessionId { instance: owner.instance, attempt: owner.attempt };
            if owner.instance != instance && predecessor != Some(holder) {
                self.respond(log, connection, Response::SessionHeld { attempt, holder });
                return None;
            }
            if owner.instance != instance
                && let Some(fenced) = self.sessions.remove(&slot)
            {
                self.respond(
                    log,
                    fenced.connection,
                    Response::SessionFenced { attempt: fenced.attempt },
                );
            }
        }
        log.record_state(slot, &encode_value(&NameOwner { name, instance, attempt }));
        let session = Session {
            connection,
            attempt,
            reply_mailbox,
            accepted_count,
            outputs: Stream::default(),
            replies: Stream::default(),
        };
        self.sessions.insert(slot, session);
        self.reply_mailboxes.owners.insert(reply_mailbox, slot);
        for mailbox in [self.runtimes[slot].schedule.id, reply_mailbox] {
            self.reply_mailboxes.abandoned.remove(&mailbox);
        }
        let response = Response::SessionOpened { attempt, accepted_count, consumed_count };
        self.respond(log, connection, response);
        for mailbox in [slot].into_iter().chain(self.find_reply_slot(slot)) {
            self.resume_senders(mailbox, limits, log);
            self.stream_messages(mailbox, log);
        }
        Some(slot)
    }

    pub fn close_session(&mut self, connection: ConnectionId, slot: Slot) {
        if self.has_session(connection, slot) {
            self.sessions.remove(&slot);
        }
    }

    pub fn has_session(&self, connection: ConnectionId, slot: Slot) -> bool {
        self.sessions.get(&slot).is_some_and(|session| session.connection == connection)
    }

    /// Accepts the batch up to its first refusal. `context` is set up for the session's actor.
    pub fn accept_sends(
        &mut self,
        slot: Slot,
        first_number: u64,
        messages: &[u8],
        context: &mut TurnContext,
        log: &mut ShardLog,
    ) -> Result<(), DecodeError> {
        let session = self.sessions.get_mut(&slot);
        let Some(session) = session.filter(|session| session.accepted_count + 1 == first_number)
        else {
            return Ok(());
        };
        let mut reader = Reader::new(messages);
        let mut result = Ok(());
        while result.is_ok() && !reader.is_empty() {
            let message = Message::read(&mut reader)?;
            result = context.send(message.actor, message.payload);
        }
        session.accepted_count += context.recipients.len() as u64;
        let (connection, count) = (session.connection, session.accepted_count);
        log.request_commit();
        log.record_sends(slot, context);
        let response = match result {
            Ok(()) => Response::Accepted { count },
            Err(error) => Response::Refused { number: count + 1, error },
        };
        self.respond(log, connection, response);
        Ok(())
    }

    pub fn consume_messages(
        &mut self,
        slot: Slot,
        count: u64,
        limits: &Limits,
        log: &mut ShardLog,
    ) {
        let Some(connection) = self.sessions.get(&slot).map(|it| it.connection) else { return };
        self.remove_streamed_messages(slot, count, limits, log);
        let count = log.image.get_actor(slot).handled_total;
        self.respond(log, connection, Response::Consumed { count });
        self.stream_messages(slot, log);
    }

    /// Records the receipts of the mailbox in `slot` up to number `count`.
    pub(super) fn remove_streamed_messages(
        &mut self,
        slot: Slot,
        count: u64,
        limits: &Limits,
        log: &mut ShardLog,
    ) {
        let mailbox = self.runtimes[slot].inputs.open_mailbox();
        let new_count = count.saturating_sub(log.image.get_actor(slot).handled_total);
        let new_count = new_count.min(mailbox.get_parked_count() as u64) as usize;
        mailbox.finish_turn(new_count);
        let previous_bytes = mailbox.get_parked_bytes();
        self.record_receipts(slot, limits, log);
        let consumed_bytes = previous_bytes - self.runtimes[slot].inputs.get_counts().parked_bytes;
        let Some(owner) = self.find_session_slot(slot) else { return };
        let session = self.sessions.get_mut(&owner).expect("find_session_slot found it");
        let stream = if owner == slot { &mut session.outputs } else { &mut session.replies };
        stream.streamed_count = stream.streamed_count.saturating_sub(new_count);
        stream.streamed_bytes = stream.streamed_bytes.saturating_sub(consumed_bytes);
    }

    /// Sends the connected client the next parked messages of the mailbox in `slot`, once their
    /// parking has committed.
    pub(super) fn stream_messages(&mut self, slot: Slot, log: &ShardLog) {
        let Some(owner) = self.find_session_slot(slot) else { return };
        let session = self.sessions.get_mut(&owner).expect("find_session_slot found it");
        let stream = if owner == slot { &mut session.outputs } else { &mut session.replies };
        let mailbox = self.runtimes[slot].inputs.open_mailbox();
        let first_number =
            log.image.get_actor(slot).handled_total + stream.streamed_count as u64 + 1;
        let mut messages = Vec::new();
        for envelope in mailbox.iter_envelopes(stream.streamed_count..mailbox.get_parked_count()) {
            if stream.streamed_bytes >= MAX_UNACKNOWLEDGED_BYTES {
                break;
            }
            let message = envelope.read_message(&self.inbox);
            message.write(&mut messages);
            stream.streamed_count += 1;
            stream.streamed_bytes += message.get_cost();
        }
        if !messages.is_empty() {
            // `publish_committed_output` sets the position.
            let (connection, position) = (session.connection, Position::default());
            let response = match owner == slot {
                true => Response::Messages { first_number, messages: messages.into(), position },
                false => Response::Replies { first_number, messages: messages.into(), position },
            };
            self.respond(log, connection, response);
        }
    }

    pub(super) fn respond(&mut self, log: &ShardLog, connection: ConnectionId, response: Response) {
        let index = log.get_covering_index();
        self.responses.push_back(QueuedResponse { index, connection, response });
    }

    fn read_actor(
        &self,
        now: Now,
        id: ActorId,
        kind: ReadKind,
        log: &mut ShardLog,
    ) -> Option<Bytes> {
        let mut actor = log.image.get_actor_mut(*self.slots.get(&id)?);
        Some(match kind {
            ReadKind::State => Bytes::copy_from_slice(actor.load_state()?),
            ReadKind::PairCounts => {
                // A reply mailbox has no state.
                let is_used_mailbox = id.group == CLIENT_GROUP && actor.handled_total > 0;
                (actor.state.is_some() || actor.is_removed() || is_used_mailbox).then_some(())?;
                let has_client =
                    |(peer, _): &(ActorId, u64)| [peer.group, id.group].contains(&CLIENT_GROUP);
                let counts = PairCounts {
                    accepted: actor.outbound.iter_pairs().filter(has_client).collect(),
                    handled: actor.inbound.iter_pairs().filter(has_client).collect(),
                    accepted_total: actor.accepted_total,
                    handled_total: actor.handled_total,
                };
                encode_value(&counts).into()
            }
            ReadKind::Totals { recipient } => {
                let accepted = recipient.map(|it| (it, actor.outbound.find_last_recorded(it).0));
                let counts = PairCounts {
                    accepted: Vec::from_iter(accepted),
                    handled: Vec::new(),
                    accepted_total: actor.accepted_total,
                    handled_total: actor.handled_total,
                };
                encode_value(&counts).into()
            }
            ReadKind::Inspection => encode_value(&self.inspect_actor(now, id, log)?).into(),
        })
    }
}
