//! A durable name's binding to its primary: sends out, incoming messages in.
//!
//! Each opened session has a connection of its own. `Accepted` and `Refused` name no session, so
//! this is what keeps a response to an earlier numbering from being applied to the current one.

use std::collections::VecDeque;

use bytes::Bytes;

use super::history::SeenHistory;
use super::links::Links;
use super::routing::{Route, Routing};
use super::send_queue::SendQueue;
use super::{
    ClientCore, Event, IncomingMessage, REDIRECT_DELAY, SLOW_THRESHOLD, SendId, SessionError,
};
use crate::format::client::{NameOwner, Request, Response, SessionId};
use crate::format::codec::Reader;
use crate::format::message::Message;
use crate::format::reply::find_reply_mailbox;
use crate::format::{DecodeError, decode_value};
use crate::id::{ActorId, ConnectionId};
use crate::time::Instant;
use crate::turn::SendError;

pub(super) struct Session {
    pub sends: SendQueue,
    is_approval_required: bool,
    name: String,
    actor: ActorId,
    instance: u64,
    attempt: u64,
    predecessor: Option<SessionId>,
    /// The holder of the name, until it may become the `predecessor`.
    unapproved_predecessor: Option<SessionId>,
    binding: Option<Binding>,
    has_opened: bool,
    has_failed: bool,
    /// When the node last resolved something, or the session stopped being idle.
    progress_time: Instant,
    received_count: u64,
    /// The last received messages, until they are consumed. A rollback of every disk leaves no fork
    /// and can give their numbers to other messages, so each repetition is compared too.
    unconsumed: VecDeque<(ActorId, Bytes)>,
    /// Up to this number, the current connection has delivered what was received.
    verified_count: u64,
    /// The count that the application has asked to consume, and the count that is durable.
    consume_target: u64,
    consumed_count: u64,
    replies: ReplyCounts,
}

/// The numbers up to which the current connection's replies have reached each stage.
#[derive(Default)]
struct ReplyCounts {
    /// `u64::MAX` once the client needs no more replies.
    received_count: u64,
    requested_count: u64,
    consumed_count: u64,
}

struct Binding {
    connection: ConnectionId,
    route: Route,
    phase: Phase,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Unopened { open_time: Instant },
    Opening,
    Open { is_consuming: bool },
}

impl ClientCore {
    /// Makes the client wait for [`ClientCore::approve_takeover`] before it fences another client.
    pub fn require_takeover_approval(&mut self) {
        self.session.iter_mut().for_each(|session| session.is_approval_required = true);
    }

    pub fn is_takeover_pending(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.unapproved_predecessor.is_some())
    }

    /// Returns the error with which a send to `recipient` is refused at once, because the
    /// driver has not seen an earlier refusal.
    pub fn get_unseen_refusal(&self, recipient: ActorId) -> Option<SendError> {
        self.session.as_ref()?.sends.get_unseen_refusal(recipient)
    }

    /// Whether the unresolved sends to `recipient` wait for room in the cluster.
    pub fn is_waiting_for_room(&self, recipient: ActorId) -> bool {
        self.session.as_ref().is_some_and(|session| session.sends.is_waiting_for_room(recipient))
    }

    /// Fails if `state`, a read of the client's own actor, shows that another client has the name.
    pub fn check_name_owner(&self, state: Option<&[u8]>) -> Result<(), SessionError> {
        let owner = state.and_then(|state| decode_value::<NameOwner>(state).ok());
        match &self.session {
            Some(session) if owner.is_some_and(|owner| owner.instance != session.instance) => {
                Err(SessionError::Fenced { name: session.name.clone() })
            }
            _ => Ok(()),
        }
    }

    /// Returns the recipient of the replies to this client's requests, once it has a table.
    pub fn get_reply_mailbox(&self) -> Option<ActorId> {
        Some(find_reply_mailbox(self.session.as_ref()?.actor, &self.get_table()?.shard_map))
    }

    /// Has the cluster discard the name's replies, until its next client connects.
    pub fn abandon_replies(&mut self) {
        self.session.iter_mut().for_each(|session| session.replies.received_count = u64::MAX);
        self.needs_flush = true;
    }

    pub fn has_unconsumed_replies(&self) -> bool {
        self.session.as_ref().is_some_and(Session::has_unconsumed_replies)
    }

    /// Applies only to the session that held the name before this call.
    pub fn approve_takeover(&mut self) {
        self.session.iter_mut().for_each(Session::approve_takeover);
        self.needs_flush = true;
    }
}

impl Session {
    pub fn new(name: String, instance: u64, now: Instant) -> Self {
        Self {
            sends: SendQueue::new(),
            is_approval_required: false,
            actor: ActorId::for_client(&name),
            name,
            instance,
            attempt: 0,
            predecessor: None,
            unapproved_predecessor: None,
            binding: None,
            has_opened: false,
            has_failed: false,
            progress_time: now,
            received_count: 0,
            unconsumed: VecDeque::new(),
            verified_count: 0,
            consume_target: 0,
            consumed_count: 0,
            replies: ReplyCounts::default(),
        }
    }

    pub fn send(
        &mut self,
        recipient: ActorId,
        payload: Vec<u8>,
        now: Instant,
        events: &mut VecDeque<Event>,
    ) -> SendId {
        if !self.is_busy() {
            self.progress_time = now;
        }
        let send_id = self.sends.push(recipient, payload, events);
        if self.has_failed {
            self.sends.abandon_all(events);
        }
        send_id
    }

    /// Returns whether `count` is beyond what was asked before.
    pub fn consume(&mut self, count: u64, now: Instant) -> bool {
        if !self.is_busy() {
            self.progress_time = now;
        }
        let previous_target = self.consume_target;
        self.consume_target = previous_target.max(count.min(self.received_count));
        self.consume_target > previous_target
    }

    fn approve_takeover(&mut self) {
        self.predecessor = self.unapproved_predecessor.take().or(self.predecessor);
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    pub fn get_connection(&self) -> Option<ConnectionId> {
        self.binding.as_ref().map(|binding| binding.connection)
    }

    pub fn has_batch_ready(&self) -> bool {
        self.is_open() && self.sends.has_batch_ready()
    }

    /// Whether the session waits for a response.
    pub fn is_busy(&self) -> bool {
        !self.is_open()
            || !self.sends.is_empty()
            || self.consume_target > self.consumed_count
            || self.has_unconsumed_replies()
    }

    fn has_unconsumed_replies(&self) -> bool {
        self.replies.received_count > self.replies.consumed_count
    }

    pub fn is_slow(&self, links: &Links) -> bool {
        !self.is_open()
            || (self.is_busy() && links.now - self.progress_time >= SLOW_THRESHOLD)
            || self.get_connection().is_some_and(|connection| links.is_probe_late(connection))
    }

    pub fn flush(&mut self, links: &mut Links, routing: &Routing) {
        let Some(shard) = routing.get_shard(self.actor).filter(|_| !self.has_failed) else {
            return;
        };
        if self.binding.as_ref().is_some_and(|binding| !routing.is_current(shard, binding.route)) {
            self.disconnect(links);
        }
        if self.binding.is_none()
            && let Some((route, address)) = routing.get_route(shard)
            && let Some(connection) = links.connect_exclusive(address)
        {
            let phase = Phase::Unopened { open_time: links.now };
            self.binding = Some(Binding { connection, route, phase });
        }
        let Some(Binding { connection, phase, .. }) = &mut self.binding else { return };
        match phase {
            Phase::Unopened { open_time }
                if links.now >= *open_time && self.unapproved_predecessor.is_none() =>
            {
                *phase = Phase::Opening;
                self.attempt += 1;
                let request = Request::OpenSession {
                    name: self.name.clone(),
                    instance: self.instance,
                    attempt: self.attempt,
                    is_reconnect: self.has_opened,
                    predecessor: self.predecessor,
                    table_version: routing.get_version(),
                };
                links.send(*connection, &request);
            }
            Phase::Open { is_consuming } => {
                self.sends.release_held(links.now);
                while let Some(request) = self.sends.poll_batch() {
                    links.send(*connection, &request);
                }
                let count = self.consume_target.min(self.verified_count);
                if !*is_consuming && count > self.consumed_count {
                    *is_consuming = true;
                    links.send(*connection, &Request::Consume { count });
                }
                let ReplyCounts { received_count: count, requested_count, consumed_count } =
                    self.replies;
                if requested_count == consumed_count && count > consumed_count {
                    self.replies.requested_count = count;
                    links.send(*connection, &Request::ConsumeReplies { count });
                }
            }
            Phase::Unopened { .. } | Phase::Opening => {}
        }
    }

    pub fn handle_failure(&mut self, connection: ConnectionId) {
        self.binding.take_if(|binding| binding.connection == connection);
    }

    pub fn handle_response(
        &mut self,
        connection: ConnectionId,
        response: Response,
        links: &mut Links,
        routing: &Routing,
        history: &mut SeenHistory,
        events: &mut VecDeque<Event>,
    ) -> Result<(), DecodeError> {
        let Some(binding) = self.binding.as_mut().filter(|b| b.connection == connection) else {
            return Err(DecodeError("session response on a connection without a session"));
        };
        let now = links.now;
        if let Response::Messages { position, .. } | Response::Replies { position, .. } = response
            && let Some(shard) = routing.get_shard(self.actor)
        {
            history.record_position(shard, position);
        }
        match (response, &mut binding.phase) {
            (
                Response::SessionOpened { attempt, .. }
                | Response::SessionMoved { attempt }
                | Response::SessionHeld { attempt, .. }
                | Response::SessionFenced { attempt },
                _,
            ) if attempt != self.attempt => {}
            (Response::SessionOpened { accepted_count, consumed_count, .. }, Phase::Opening) => {
                if accepted_count.max(consumed_count) >= u64::MAX / 2 {
                    return Err(DecodeError("accepted or consumed count would overflow"));
                }
                binding.phase = Phase::Open { is_consuming: false };
                self.progress_time = now;
                self.verified_count = consumed_count;
                let received_count =
                    if self.replies.received_count == u64::MAX { u64::MAX } else { 0 };
                self.replies = ReplyCounts { received_count, ..ReplyCounts::default() };
                if let Err(error) = self.handle_opened(accepted_count, consumed_count, events) {
                    self.fail(error, links, events);
                }
            }
            (Response::SessionMoved { .. }, Phase::Open { .. }) => self.disconnect(links),
            (Response::SessionMoved { .. }, phase) => {
                *phase = Phase::Unopened { open_time: now + REDIRECT_DELAY };
            }
            (Response::SessionHeld { holder, .. }, Phase::Opening) => {
                self.unapproved_predecessor = Some(holder);
                binding.phase = Phase::Unopened { open_time: now };
                if !self.is_approval_required {
                    self.approve_takeover();
                }
            }
            (Response::SessionFenced { .. }, _) => {
                self.fail(SessionError::Fenced { name: self.name.clone() }, links, events);
            }
            (Response::Accepted { count }, Phase::Open { .. }) => {
                let (confirmed, transmitted) = self.sends.get_count_bounds();
                if count > transmitted {
                    return Err(DecodeError("accepted count beyond the transmitted sends"));
                }
                self.progress_time = now;
                self.sends.accept(count.max(confirmed), events);
            }
            (Response::Refused { number, error }, Phase::Open { .. }) => {
                let (confirmed, transmitted) = self.sends.get_count_bounds();
                if number <= confirmed || number > transmitted {
                    return Err(DecodeError("refusal of a send that is not in flight"));
                }
                self.progress_time = now;
                self.sends.accept(number - 1, events);
                let is_affected = |recipient| is_covered_by(error, recipient, routing);
                self.sends.refuse_first(now, error, is_affected, events);
            }
            (Response::Messages { first_number, messages, .. }, Phase::Open { .. }) => {
                if let Err(error) = self.handle_messages(first_number, &messages, events)? {
                    self.fail(error, links, events);
                }
            }
            (Response::Consumed { count }, Phase::Open { is_consuming }) => {
                *is_consuming = false;
                self.progress_time = now;
                self.record_consumed(count, events);
            }
            (Response::Replies { first_number, messages, .. }, Phase::Open { .. }) => {
                self.handle_replies(first_number, &messages, now, events)?;
            }
            (Response::RepliesConsumed { count }, Phase::Open { .. })
                if count == self.replies.requested_count =>
            {
                (self.replies.consumed_count, self.progress_time) = (count, now);
                events.push_back(Event::RepliesConsumed);
            }
            _ => return Err(DecodeError("session response out of order")),
        }
        Ok(())
    }

    fn is_open(&self) -> bool {
        matches!(self.binding, Some(Binding { phase: Phase::Open { .. }, .. }))
    }

    fn handle_opened(
        &mut self,
        accepted_count: u64,
        consumed_count: u64,
        events: &mut VecDeque<Event>,
    ) -> Result<(), SessionError> {
        if !self.has_opened {
            self.has_opened = true;
            self.sends.set_initial_count(accepted_count);
            self.received_count = consumed_count;
            self.consumed_count = consumed_count;
            events.push_back(Event::SessionOpened { accepted_count, consumed_count });
            return Ok(());
        }
        let (confirmed, transmitted) = self.sends.get_count_bounds();
        if !(confirmed..=transmitted).contains(&accepted_count) {
            let (name, reported) = (self.name.clone(), accepted_count);
            return Err(SessionError::Diverged { name, reported, confirmed, transmitted });
        }
        if consumed_count < self.consumed_count {
            let (name, reported) = (self.name.clone(), consumed_count);
            return Err(SessionError::InboxDiverged {
                name,
                reported,
                confirmed: self.consumed_count,
            });
        }
        self.sends.accept(accepted_count, events);
        self.sends.rewind();
        self.record_consumed(consumed_count, events);
        Ok(())
    }

    fn handle_messages(
        &mut self,
        first_number: u64,
        messages: &Bytes,
        events: &mut VecDeque<Event>,
    ) -> Result<Result<(), SessionError>, DecodeError> {
        if first_number.saturating_sub(1) > self.received_count {
            return Err(DecodeError("gap in the numbers of incoming messages"));
        }
        let mut reader = Reader::new(messages);
        let mut number = first_number;
        while !reader.is_empty() {
            let Message { actor: sender, payload } = Message::read(&mut reader)?;
            // A reconnect repeats every unconsumed message.
            if number > self.received_count {
                self.received_count = number;
                let payload = messages.slice_ref(payload);
                self.unconsumed.push_back((sender, payload.clone()));
                events.push_back(Event::Message(IncomingMessage { number, sender, payload }));
            } else if self
                .get_unconsumed(number)
                .is_some_and(|it| it.0 != sender || it.1 != payload)
            {
                return Ok(Err(SessionError::MessageDiverged { name: self.name.clone(), number }));
            }
            self.verified_count = self.verified_count.max(number);
            number = number.checked_add(1).ok_or(DecodeError("message number out of range"))?;
        }
        Ok(Ok(()))
    }

    fn handle_replies(
        &mut self,
        first_number: u64,
        messages: &Bytes,
        now: Instant,
        events: &mut VecDeque<Event>,
    ) -> Result<(), DecodeError> {
        if !self.is_busy() {
            self.progress_time = now;
        }
        let (mut reader, mut number) = (Reader::new(messages), first_number);
        while !reader.is_empty() {
            let Message { actor: sender, payload } = Message::read(&mut reader)?;
            let payload = messages.slice_ref(payload);
            events.push_back(Event::Reply(IncomingMessage { number, sender, payload }));
            self.replies.received_count = self.replies.received_count.max(number);
            number = number.checked_add(1).ok_or(DecodeError("reply number out of range"))?;
        }
        Ok(())
    }

    fn get_unconsumed(&self, number: u64) -> Option<&(ActorId, Bytes)> {
        let later_count = usize::try_from(self.received_count - number).ok()?;
        self.unconsumed.iter().nth_back(later_count)
    }

    fn record_consumed(&mut self, count: u64, events: &mut VecDeque<Event>) {
        if count > self.consumed_count {
            self.consumed_count = count;
            let kept_count = self.received_count.saturating_sub(count) as usize;
            self.unconsumed.drain(..self.unconsumed.len().saturating_sub(kept_count));
            events.push_back(Event::Consumed { count });
        }
    }

    pub fn disconnect(&mut self, links: &mut Links) {
        if let Some(Binding { connection, .. }) = self.binding.take() {
            links.close(connection);
            links.remove(connection);
        }
    }

    pub fn fail(&mut self, error: SessionError, links: &mut Links, events: &mut VecDeque<Event>) {
        self.has_failed = true;
        self.disconnect(links);
        events.push_back(Event::SessionFailed(error));
        self.sends.abandon_all(events);
    }
}

/// Whether the node would have refused a send to `recipient` with the same `error`. Those sends
/// are refused together, because finding them one by one would cost a commit each.
fn is_covered_by(error: SendError, recipient: ActorId, routing: &Routing) -> bool {
    match error {
        SendError::OutboxFull => true,
        SendError::ShardBacklogged(shard) => routing.get_shard(recipient) == Some(shard),
        SendError::UnknownGroup(group) | SendError::GraphNotPlaced(group) => {
            recipient.group == group
        }
        SendError::RecipientBacklogged
        | SendError::TooLarge(_)
        | SendError::VoteExpected(_)
        | SendError::NotAVoter(_) => false,
    }
}
