//! Sends.

use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use seqmail_core::client::{SendId, SendOutcome};

use super::driver::{Deadline, Shared};
use super::{Client, ClientError, SendFailure};
use crate::context::expect_encoded;
use crate::{Actor, ActorId, Address, Payload};

/// A send that has been started. Dropping it does not cancel the send.
#[derive(Clone)]
#[must_use = "a refusal is reported only by `wait`"]
pub struct PendingSend(Result<StartedSend, Box<ClientError>>);

impl Client {
    /// Sends `message` and waits until it is accepted: durable on two machines, and certain to be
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
        self.start_send(recipient, message).wait()
    }

    /// Queues `message` without waiting for its outcome.
    ///
    /// Blocks while 8 MiB of sends are unresolved. If that lasts for the whole timeout, the send is
    /// refused with `OutboxFull`.
    ///
    /// Once a send is refused, so is every later one to that recipient until `wait` has returned
    /// one of those refusals. A recipient's messages therefore never have an unnoticed gap.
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
        match self.check_sends_enabled() {
            Ok(()) => self.queue_message(recipient, message),
            Err(error) => PendingSend::fail(error),
        }
    }

    /// Makes every later send fail with `reason`. Requests still work.
    pub fn disable_sends(&mut self, reason: &'static str) {
        self.disabled_send_reason = Some(reason);
    }

    /// Fails after [`Client::disable_sends`].
    pub fn check_sends_enabled(&self) -> Result<(), ClientError> {
        self.disabled_send_reason.map_or(Ok(()), |reason| Err(ClientError::SendsDisabled(reason)))
    }

    pub(super) fn queue_message<M: Payload + ?Sized>(
        &self,
        recipient: ActorId,
        message: &M,
    ) -> PendingSend {
        let payload = expect_encoded(message.encode_with(<[u8]>::to_vec));
        let slot = Arc::new(SendSlot { outcome: OnceLock::new() });
        PendingSend(self.shared.lock_for_send().map_err(Box::new).map(|state| {
            let send_id = self.shared.update(state, |state| {
                let send_id = state.core.send(recipient, payload);
                state.pending_sends.insert(send_id, slot.clone());
                send_id
            });
            StartedSend { shared: self.shared.clone(), slot, send_id, recipient }
        }))
    }
}

impl PendingSend {
    /// Waits up to the client's timeout. `Ok` means accepted. It can be called again.
    pub fn wait(&self) -> Result<(), SendFailure> {
        match &self.0 {
            Ok(send) if send.slot.outcome.get() == Some(&SendOutcome::Accepted) => Ok(()),
            Ok(send) => self.wait_until(send.shared.start_deadline("send")),
            Err(error) => Err(SendFailure::NotSent(*error.clone())),
        }
    }

    /// Like [`PendingSend::wait`], with its own `timeout`.
    pub fn wait_timeout(&self, timeout: Duration) -> Result<(), SendFailure> {
        self.wait_until(Deadline::new("send", timeout))
    }

    /// Whether the outcome has arrived, so that `wait` does not block.
    pub fn is_resolved(&self) -> bool {
        self.0.as_ref().map_or(true, |send| send.slot.outcome.get().is_some())
    }

    pub(super) fn fail(error: ClientError) -> Self {
        Self(Err(Box::new(error)))
    }

    pub(super) fn wait_until(&self, deadline: Deadline) -> Result<(), SendFailure> {
        let send = self.0.as_ref().map_err(|error| SendFailure::NotSent(*error.clone()))?;
        // An unknown outcome comes with a session error, which ends the wait.
        let result =
            send.shared.wait_on_session(deadline, |state| match *send.slot.outcome.get()? {
                SendOutcome::Accepted => Some(Ok(())),
                SendOutcome::Refused(error) => {
                    state.core.acknowledge_refusal(send.recipient, send.send_id);
                    Some(Err(SendFailure::Refused(error)))
                }
                SendOutcome::Unknown => None,
            });
        result.unwrap_or_else(|error| Err(SendFailure::Unknown(self.clone(), error)))
    }
}

impl fmt::Debug for PendingSend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let send = self.0.as_ref().map(|send| (send.recipient, send.slot.outcome.get()));
        formatter.debug_tuple("PendingSend").field(&send).finish()
    }
}

/// Where the network thread reports on one send.
pub(super) struct SendSlot {
    pub outcome: OnceLock<SendOutcome>,
}

#[derive(Clone)]
struct StartedSend {
    shared: Arc<Shared>,
    slot: Arc<SendSlot>,
    send_id: SendId,
    recipient: ActorId,
}
