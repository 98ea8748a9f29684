//! The unresolved sends of a named client, in order.
//!
//! A send has no stored number: the one at index `i` has number `accepted_count + 1 + i`. Removing
//! refused sends therefore renumbers the rest. That is safe because a refusal is reported only
//! after a commit, on the one connection whose sends can still be accepted, and that connection
//! delivers the discarded batches, all numbered too high, before the renumbered ones.
//!
//! A client is outside every cycle of actors, so it may wait for room. Sends that are refused for
//! lack of it are held aside and tried again, while those to other recipients continue.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Event, SendId, SendOutcome};
use crate::config::MAX_MESSAGE_BYTES;
use crate::format::client::Request;
use crate::format::message::{DELIVERY_OVERHEAD_BYTES, Message};
use crate::id::ActorId;
use crate::time::Instant;
use crate::turn::SendError;

/// The limit on unresolved sends, by `Message::get_cost`.
/// It applies separately to the sends to backlogged recipients, and to the others.
pub(super) const MAX_QUEUE_BYTES: usize = 8 << 20;
/// Sends that were queued before their recipient was backlogged take the first kind beyond that
/// limit. At this size, no recipient has capacity.
const MAX_BACKLOGGED_BYTES: usize = 256 << 20;
pub(super) const MAX_BATCH_BYTES: usize = 256 << 10;
/// With this many batches unanswered, only full ones are transmitted. A lone send leaves at once,
/// and a fast caller's sends accumulate for as long as a commit takes.
pub(super) const MAX_PARTIAL_BATCHES: usize = 8;
/// A refusal discards everything in flight, so the window restarts at this size and grows by each
/// accepted byte. That bounds the discarded bytes by the accepted ones plus this per refusal.
pub(super) const MIN_WINDOW_BYTES: usize = 16 << 10;

/// How long held sends wait before the next attempt, which costs the node a commit.
pub(super) const HOLD_DELAY: Duration = Duration::from_millis(20);

pub(super) struct SendQueue {
    /// How long one send may be refused for lack of room before that is reported.
    pub backpressure_timeout: Duration,
    /// Whether a send without capacity is refused.
    pub is_limited: bool,
    sends: VecDeque<QueuedSend>,
    queued_bytes: usize,
    held: HeldSends,
    backlogs: Backlogs,
    accepted_count: u64,
    /// The prefix of `sends` that the current connection carries.
    in_flight_count: usize,
    in_flight_bytes: usize,
    /// The number of the last send of each batch in flight.
    batch_ends: VecDeque<u64>,
    window_bytes: usize,
    /// For each recipient with a refusal that the driver has not seen, the first such send.
    unseen_refusals: FxHashMap<ActorId, (SendId, SendError)>,
    next_send_id: u64,
}

struct QueuedSend {
    send_id: SendId,
    recipient: ActorId,
    payload: Vec<u8>,
    /// When the node first refused this very send for lack of room.
    refusal_time: Option<Instant>,
}

/// Every unresolved send to `recipients`, so that none overtakes a held one.
#[derive(Default)]
struct HeldSends {
    sends: Vec<QueuedSend>,
    byte_count: usize,
    recipients: FxHashSet<ActorId>,
    retry_time: Instant,
}

/// The bytes of the unresolved sends to each recipient that has been backlogged since it had none.
#[derive(Default)]
struct Backlogs {
    byte_counts: FxHashMap<ActorId, usize>,
    total_bytes: usize,
}

impl SendQueue {
    pub fn new() -> Self {
        Self {
            backpressure_timeout: Duration::ZERO,
            sends: VecDeque::new(),
            queued_bytes: 0,
            is_limited: true,
            held: HeldSends::default(),
            backlogs: Backlogs::default(),
            accepted_count: 0,
            in_flight_count: 0,
            in_flight_bytes: 0,
            batch_ends: VecDeque::new(),
            window_bytes: MAX_QUEUE_BYTES,
            unseen_refusals: FxHashMap::default(),
            next_send_id: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.sends.is_empty() && self.held.sends.is_empty()
    }

    pub fn has_capacity(&self, recipient: ActorId) -> bool {
        let backlogged_bytes = self.backlogs.total_bytes;
        if self.backlogs.byte_counts.contains_key(&recipient) {
            return backlogged_bytes < MAX_QUEUE_BYTES;
        }
        // The limit falls as the backlogs grow, so that further recipients add less and less to them.
        let max_bytes = MAX_QUEUE_BYTES / (backlogged_bytes / MAX_QUEUE_BYTES).max(1);
        self.queued_bytes + self.held.byte_count - backlogged_bytes < max_bytes
            && backlogged_bytes < MAX_BACKLOGGED_BYTES
    }

    /// Returns the least and the most sends that the cluster can have accepted.
    pub fn get_count_bounds(&self) -> (u64, u64) {
        (self.accepted_count, self.accepted_count + self.in_flight_count as u64)
    }

    pub fn push(
        &mut self,
        recipient: ActorId,
        payload: Vec<u8>,
        events: &mut VecDeque<Event>,
    ) -> SendId {
        let send_id = SendId(self.next_send_id);
        let send = QueuedSend { send_id, recipient, payload, refusal_time: None };
        self.next_send_id += 1;
        let refusal = if let Some((_, error)) = self.unseen_refusals.get(&recipient) {
            Some(*error)
        } else if send.payload.len() > MAX_MESSAGE_BYTES {
            Some(SendError::TooLarge(send.payload.len() as u64))
        } else {
            (self.is_limited && !self.has_capacity(recipient)).then_some(SendError::OutboxFull)
        };
        if let Some(error) = refusal {
            self.unseen_refusals.entry(recipient).or_insert((send_id, error));
            events.push_back(send.resolve(SendOutcome::Refused(error)));
            return send_id;
        }
        self.backlogs.add_send(&send);
        if self.held.recipients.contains(&recipient) {
            self.held.push(send);
        } else {
            self.queued_bytes += send.get_cost();
            self.sends.push_back(send);
        }
        send_id
    }

    pub fn get_unseen_refusal(&self, recipient: ActorId) -> Option<SendError> {
        self.unseen_refusals.get(&recipient).map(|(_, error)| *error)
    }

    /// Whether the node has refused an unresolved send to `recipient` for lack of room.
    pub fn is_waiting_for_room(&self, recipient: ActorId) -> bool {
        self.held.recipients.contains(&recipient)
            || self.sends.iter().any(|it| it.recipient == recipient && it.refusal_time.is_some())
    }

    pub fn acknowledge_refusal(&mut self, recipient: ActorId, send_id: SendId) {
        if self.unseen_refusals.get(&recipient).is_some_and(|(first, _)| *first <= send_id) {
            self.unseen_refusals.remove(&recipient);
        }
    }

    /// Sets the count that earlier clients of the name have reached.
    pub fn set_initial_count(&mut self, accepted_count: u64) {
        self.accepted_count = accepted_count;
    }

    /// Resolves the sends up to number `count`, which is within `get_count_bounds`.
    pub fn accept(&mut self, count: u64, events: &mut VecDeque<Event>) {
        let send_count = (count - self.accepted_count) as usize;
        let mut byte_count = 0;
        for send in self.sends.drain(..send_count) {
            byte_count += send.get_cost();
            self.backlogs.remove_send(&send);
            events.push_back(send.resolve(SendOutcome::Accepted));
        }
        self.accepted_count = count;
        self.queued_bytes -= byte_count;
        self.in_flight_count -= send_count;
        self.in_flight_bytes -= byte_count;
        self.window_bytes = (self.window_bytes + byte_count).min(MAX_QUEUE_BYTES);
        while self.batch_ends.front().is_some_and(|end| *end <= count) {
            self.batch_ends.pop_front();
        }
    }

    /// Holds or refuses the first send, and every other one to its recipient or to one for which
    /// `is_affected`. The rest will be transmitted again.
    pub fn refuse_first(
        &mut self,
        now: Instant,
        error: SendError,
        is_affected: impl Fn(ActorId) -> bool,
        events: &mut VecDeque<Event>,
    ) {
        let first_recipient = self.sends[0].recipient;
        let wait_time = now - *self.sends[0].refusal_time.get_or_insert(now);
        let should_hold = is_lack_of_room(error) && wait_time < self.backpressure_timeout;
        if should_hold && self.held.sends.is_empty() {
            self.held.retry_time = now + HOLD_DELAY;
        }
        let is_new_backlog = should_hold
            && error == SendError::RecipientBacklogged
            && !self.backlogs.byte_counts.contains_key(&first_recipient);
        if is_new_backlog {
            self.backlogs.byte_counts.insert(first_recipient, 0);
            let sends = self.sends.iter().filter(|send| send.recipient == first_recipient);
            sends.for_each(|send| self.backlogs.add_send(send));
        }
        for send in mem::take(&mut self.sends) {
            if send.recipient != first_recipient && !is_affected(send.recipient) {
                self.sends.push_back(send);
                continue;
            }
            self.queued_bytes -= send.get_cost();
            if should_hold {
                self.held.push(send);
            } else {
                self.backlogs.remove_send(&send);
                self.unseen_refusals.entry(send.recipient).or_insert((send.send_id, error));
                events.push_back(send.resolve(SendOutcome::Refused(error)));
            }
        }
        self.rewind();
        self.window_bytes = MIN_WINDOW_BYTES;
        // Each retry that is refused takes a commit, so the recipients without one go first.
        let retries = self.sends.iter().filter(|send| send.refusal_time.is_some());
        let retried: FxHashSet<_> = retries.map(|send| send.recipient).collect();
        self.sends.make_contiguous().sort_by_key(|send| retried.contains(&send.recipient));
    }

    /// Queues the held sends again once they are due, oldest first and behind all others.
    pub fn release_held(&mut self, now: Instant) {
        if !self.held.sends.is_empty() && now >= self.held.retry_time {
            let mut held = mem::take(&mut self.held);
            held.sends.sort_by_key(|send| send.send_id);
            self.queued_bytes += held.byte_count;
            self.sends.extend(held.sends);
        }
    }

    /// Records that nothing in flight can be accepted any more.
    pub fn rewind(&mut self) {
        self.in_flight_count = 0;
        self.in_flight_bytes = 0;
        self.batch_ends.clear();
    }

    pub fn abandon_all(&mut self, events: &mut VecDeque<Event>) {
        self.release_held(Instant::NEVER);
        events.extend(self.sends.drain(..).map(|send| send.resolve(SendOutcome::Unknown)));
        (self.queued_bytes, self.backlogs) = (0, Backlogs::default());
        self.rewind();
    }

    pub fn has_batch_ready(&self) -> bool {
        self.in_flight_count < self.sends.len()
            && self.in_flight_bytes < self.window_bytes
            && (self.batch_ends.len() < MAX_PARTIAL_BATCHES
                || self.queued_bytes - self.in_flight_bytes >= MAX_BATCH_BYTES)
    }

    pub fn poll_batch(&mut self) -> Option<Request> {
        if !self.has_batch_ready() {
            return None;
        }
        let first_number = self.get_count_bounds().1 + 1;
        let byte_limit = self.window_bytes.min(self.in_flight_bytes + MAX_BATCH_BYTES);
        let mut messages =
            Vec::with_capacity(byte_limit.min(self.queued_bytes) - self.in_flight_bytes);
        for send in self.sends.range(self.in_flight_count..) {
            if self.in_flight_bytes >= byte_limit {
                break;
            }
            Message { actor: send.recipient, payload: &send.payload }.write(&mut messages);
            self.in_flight_count += 1;
            self.in_flight_bytes += send.get_cost();
        }
        self.batch_ends.push_back(self.get_count_bounds().1);
        Some(Request::Send { first_number, messages: messages.into() })
    }
}

impl Backlogs {
    fn add_send(&mut self, send: &QueuedSend) {
        if let Some(byte_count) = self.byte_counts.get_mut(&send.recipient) {
            *byte_count += send.get_cost();
            self.total_bytes += send.get_cost();
        }
    }

    fn remove_send(&mut self, send: &QueuedSend) {
        if let Some(byte_count) = self.byte_counts.get_mut(&send.recipient) {
            *byte_count -= send.get_cost();
            self.total_bytes -= send.get_cost();
            if *byte_count == 0 {
                self.byte_counts.remove(&send.recipient);
            }
        }
    }
}

impl HeldSends {
    fn push(&mut self, send: QueuedSend) {
        self.byte_count += send.get_cost();
        self.recipients.insert(send.recipient);
        self.sends.push(send);
    }
}

impl QueuedSend {
    fn get_cost(&self) -> usize {
        self.payload.len() + DELIVERY_OVERHEAD_BYTES
    }

    fn resolve(&self, outcome: SendOutcome) -> Event {
        Event::SendResolved { send_id: self.send_id, recipient: self.recipient, outcome }
    }
}

fn is_lack_of_room(error: SendError) -> bool {
    matches!(
        error,
        SendError::OutboxFull | SendError::ShardBacklogged(_) | SendError::RecipientBacklogged
    )
}
