//! Sends.

use std::cmp::Reverse;
use std::fmt;
use std::sync::{Arc, OnceLock};
use std::thread::{self, ThreadId};
use std::time::Duration;

use seqmail_core::client::{SendId, SendOutcome};

use super::driver::{Deadline, Shared, State};
use super::{Client, ClientError, SendFailure};
use crate::context::expect_encoded;
use crate::{Actor, ActorId, Address, Payload};

/// A send that has been started. Dropping it does not cancel the send.
#[derive(Clone)]
#[must_use = "a refusal is reported only by `wait`"]
pub struct PendingSend(Result<StartedSend, Box<ClientError>>);

/// How the application has made a send. A refusal that a blocking call returns does not count as
/// seen for the pipeline of the same thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SendMode {
    /// As by [`Client::send`].
    Blocking,
    /// As by [`Client::start_send`].
    Pipelined,
}

impl Client {
    /// Sends `message` and waits until it is accepted: durable on two or three machines, and certain to be
    /// handled exactly once, after this client's earlier messages to `recipient`.
    ///
    /// # Panics
    ///
    /// If `message` cannot be encoded.
    pub fn send<A: Actor>(
        &self,
        recipient: Address<A>,
        message: &A::Message,
    ) -> Result<(), SendFailure> {
        self.start_send_with_mode(recipient.into(), message, SendMode::Blocking).wait()
    }

    /// Queues `message` without waiting for its outcome.
    ///
    /// Blocks while 8 MiB of sends are unresolved, counted separately for backlogged recipients and
    /// for the others. If that lasts for the whole timeout, the send is refused with `OutboxFull`.
    ///
    /// Once a send is refused, so is every later one of this thread to that recipient, until `wait`
    /// has returned one of those refusals. A thread's messages therefore have no unnoticed gap.
    /// A refusal that `send` or `request` returns meanwhile does not count while the first refused
    /// `PendingSend` exists, unless the thread then calls [`Client::get_accepted_count`].
    ///
    /// # Panics
    ///
    /// If `message` cannot be encoded.
    pub fn start_send<A: Actor>(&self, recipient: Address<A>, message: &A::Message) -> PendingSend {
        self.start_send_to(recipient.into(), message)
    }

    /// Like [`Client::start_send`], for any actor or named client. The type is not checked.
    pub fn start_send_to<M: Payload + ?Sized>(
        &self,
        recipient: ActorId,
        message: &M,
    ) -> PendingSend {
        self.start_send_with_mode(recipient, message, SendMode::Pipelined)
    }

    /// Like [`Client::start_send_to`], for a language binding that builds its own blocking call.
    pub fn start_send_with_mode<M: Payload + ?Sized>(
        &self,
        recipient: ActorId,
        message: &M,
        mode: SendMode,
    ) -> PendingSend {
        match self.check_sends_enabled() {
            Ok(()) => self.queue_message(recipient, message, mode),
            Err(error) => PendingSend::fail(error),
        }
    }

    /// For a caller that orders the sends of all threads with a lock of its own. They then count as
    /// one thread's, and never block: call [`Client::wait_for_send_capacity`] without that lock.
    #[doc(hidden)]
    pub fn serialize_sends(&self) {
        let mut state = self.shared.lock();
        state.has_serialized_sends = true;
        state.core.disable_send_limit();
    }

    #[doc(hidden)]
    pub fn has_send_capacity(&self, recipient: ActorId) -> bool {
        self.shared.lock().core.has_send_capacity(recipient)
    }

    /// Also returns after the client's timeout.
    #[doc(hidden)]
    pub fn wait_for_send_capacity(&self, recipient: ActorId) -> Result<(), ClientError> {
        self.shared.lock_for_send(|state| state.core.has_send_capacity(recipient)).map(drop)
    }

    /// Makes every later send fail with `reason`. Requests still work.
    pub fn disable_sends(&mut self, reason: &'static str) {
        self.disabled_send_reason = Some(reason);
    }

    /// Fails after [`Client::disable_sends`].
    pub fn check_sends_enabled(&self) -> Result<(), ClientError> {
        self.disabled_send_reason.map_or(Ok(()), |reason| Err(ClientError::SendsDisabled(reason)))
    }

    /// Waits until each send so far is resolved. One before `first_required_index` may wait for room instead.
    pub(super) fn wait_for_sends(&self, first_required_index: u64) -> Result<(), ClientError> {
        let mut slots: Vec<_> = self.shared.lock().pending_sends.values().cloned().collect();
        slots.sort_unstable_by_key(|slot| Reverse(slot.index));
        let is_optional = |slot: &SendSlot| slot.index < first_required_index;
        // The timeout restarts with each send.
        while let Some(slot) = slots.pop() {
            let deadline =
                self.shared.start_deadline("the wait for earlier sends").allow_transfers();
            let is_waiting =
                self.shared.wait_on_session(deadline, |state| match slot.outcome.get() {
                    Some(_) => Some(false),
                    None => (is_optional(&slot) && state.core.is_waiting_for_room(slot.recipient))
                        .then_some(true),
                })?;
            if is_waiting {
                slots.retain(|other| other.recipient != slot.recipient || !is_optional(other));
            }
        }
        Ok(())
    }

    pub(super) fn queue_message<M: Payload + ?Sized>(
        &self,
        recipient: ActorId,
        message: &M,
        mode: SendMode,
    ) -> PendingSend {
        let payload = expect_encoded(message.encode_with(<[u8]>::to_vec));
        let thread_id = Some(thread::current().id());
        let can_send = |state: &mut State| {
            state.has_serialized_sends
                || state.core.has_send_capacity(recipient)
                || state.unseen_refusals.find_refusal((thread_id, recipient), mode).is_some()
        };
        PendingSend(self.shared.lock_for_send(can_send).map_err(Box::new).map(|state| {
            let slot =
                self.shared.update(state, |state| state.queue_payload(recipient, payload, mode));
            StartedSend { shared: self.shared.clone(), slot }
        }))
    }
}

impl State {
    fn queue_payload(
        &mut self,
        recipient: ActorId,
        payload: Vec<u8>,
        mode: SendMode,
    ) -> Arc<SendSlot> {
        let thread_id = (!self.has_serialized_sends).then(|| thread::current().id());
        let index = self.started_send_count;
        let slot =
            Arc::new(SendSlot { outcome: OnceLock::new(), recipient, thread_id, index, mode });
        self.started_send_count += 1;
        if let Some(error) = self.unseen_refusals.find_refusal((thread_id, recipient), mode) {
            self.set_outcome(&slot, SendOutcome::Refused(error));
            return slot;
        }
        let send_id = self.core.send(recipient, payload);
        self.pending_sends.insert(send_id, slot.clone());
        // The event of an immediate refusal may come only after the next send.
        if let Some(error) = self.core.get_unseen_refusal(recipient) {
            self.resolve_send(&slot, send_id, SendOutcome::Refused(error));
        }
        slot
    }

    pub fn resolve_send(&mut self, slot: &Arc<SendSlot>, send_id: SendId, outcome: SendOutcome) {
        if let SendOutcome::Refused(_) = outcome {
            // From now on, `unseen_refusals` refuses the later sends of that thread only.
            self.core.acknowledge_refusal(slot.recipient, send_id);
        }
        self.set_outcome(slot, outcome);
    }

    fn set_outcome(&mut self, slot: &Arc<SendSlot>, outcome: SendOutcome) {
        if slot.outcome.set(outcome).is_ok()
            && let SendOutcome::Refused(error) = outcome
        {
            self.unseen_refusals.record_refusal(slot, error);
        }
    }
}

impl PendingSend {
    /// Waits up to the client's timeout. `Ok` means accepted. It can be called again.
    pub fn wait(&self) -> Result<(), SendFailure> {
        self.peek_outcome(None).inspect_err(|failure| self.acknowledge_failure(failure))
    }

    /// Like [`PendingSend::wait`], with its own `timeout`.
    pub fn wait_timeout(&self, timeout: Duration) -> Result<(), SendFailure> {
        self.peek_outcome(Some(timeout)).inspect_err(|failure| self.acknowledge_failure(failure))
    }

    /// Like [`PendingSend::wait`], for a language binding whose caller may be interrupted before it
    /// gets the result. A refusal stays unseen until [`PendingSend::acknowledge_refusal`].
    pub fn peek_outcome(&self, timeout: Option<Duration>) -> Result<(), SendFailure> {
        match &self.0 {
            Ok(send) if send.slot.outcome.get() == Some(&SendOutcome::Accepted) => Ok(()),
            Ok(send) => self.peek_outcome_until(match timeout {
                Some(timeout) => Deadline::new("send", timeout),
                None => send.shared.start_deadline("send"),
            }),
            Err(error) => Err(SendFailure::NotSent(*error.clone())),
        }
    }

    /// Records that the application has seen this send's refusal, if it was refused.
    pub fn acknowledge_refusal(&self) {
        if let Ok(send) = &self.0
            && let Some(SendOutcome::Refused(_)) = send.slot.outcome.get()
        {
            send.shared.lock().unseen_refusals.acknowledge_refusal(&send.slot);
        }
    }

    /// Whether the outcome has arrived, so that `wait` does not block.
    pub fn is_resolved(&self) -> bool {
        self.0.as_ref().map_or(true, |send| send.slot.outcome.get().is_some())
    }

    pub(super) fn fail(error: ClientError) -> Self {
        Self(Err(Box::new(error)))
    }

    pub(super) fn acknowledge_failure(&self, failure: &SendFailure) {
        if let SendFailure::Refused(_) = failure {
            self.acknowledge_refusal();
        }
    }

    pub(super) fn peek_outcome_until(&self, deadline: Deadline) -> Result<(), SendFailure> {
        let send = self.0.as_ref().map_err(|error| SendFailure::NotSent(*error.clone()))?;
        // An unknown outcome comes with a session error, which ends the wait.
        let result = send.shared.wait_on_session(deadline, |_| match *send.slot.outcome.get()? {
            SendOutcome::Accepted => Some(Ok(())),
            SendOutcome::Refused(error) => Some(Err(SendFailure::Refused(error))),
            SendOutcome::Unknown => None,
        });
        result.unwrap_or_else(|error| Err(SendFailure::Unknown(self.clone(), error)))
    }
}

impl fmt::Debug for PendingSend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let send = self.0.as_ref().map(|send| (send.slot.recipient, send.slot.outcome.get()));
        formatter.debug_tuple("PendingSend").field(&send).finish()
    }
}

/// Where the network thread reports on one send.
pub(super) struct SendSlot {
    pub outcome: OnceLock<SendOutcome>,
    pub recipient: ActorId,
    /// The thread that has started the send, or `None` after `Client::serialize_sends`.
    pub thread_id: Option<ThreadId>,
    /// Counts the client's sends, also those that never reach the core.
    pub index: u64,
    pub mode: SendMode,
}

#[derive(Clone)]
struct StartedSend {
    shared: Arc<Shared>,
    slot: Arc<SendSlot>,
}
