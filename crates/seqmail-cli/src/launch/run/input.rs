//! Sends the input hook's messages, and skips those that an earlier driver has had accepted.

use std::collections::{HashMap, VecDeque};
use std::mem;
use std::sync::{Arc, mpsc};

use anyhow::{Result, anyhow, bail, ensure};
use seqmail::{ActorId, Client, ClientError, PendingSend, SendFailure};

use super::deferred::DeferredMessages;
use super::held_steps::{SendWait, StepGate};
use super::recorder::Recorder;
use crate::launch::input_log::{InputLog, MessageContent};
use crate::launch::stalls::HookActivity;

pub struct Input {
    client: Arc<Client>,
    recorder: Arc<Recorder>,
    /// For each recipient, the accepted messages that the hook has not repeated yet. Never 0.
    pub skip_counts: HashMap<ActorId, u64>,
    /// Sent once `skip_counts` is empty, so that a hook with other input changes nothing.
    pub deferred: DeferredMessages,
    /// Called once the run has input of this hook, before a new message is sent.
    pub on_first_input: Option<Box<dyn FnOnce() -> Result<()> + Send>>,
    /// With the index of an earlier run's hook, while that is past its held part and has not needed steps.
    pub pending_release: Option<(Arc<dyn StepGate>, usize)>,
    pending_sends: VecDeque<(ActorId, PendingSend)>,
    pub activity: Arc<HookActivity>,
    pub send_wait: Arc<SendWait>,
    /// They wait for the sync of their digests, so that every accepted message has one.
    held_messages: Vec<(ActorId, Vec<u8>)>,
    held_bytes: usize,
    /// Wakes the thread that sends `held_messages`.
    pub hold_notifier: Option<mpsc::Sender<()>>,
    /// Fails every later send, because one after a refusal would take the refused one's number.
    error: Option<String>,
}

impl Input {
    pub fn new(
        client: Arc<Client>,
        recorder: Arc<Recorder>,
        accepted_counts: Vec<(ActorId, u64)>,
    ) -> Self {
        Self {
            client,
            recorder,
            skip_counts: accepted_counts.into_iter().filter(|(_, count)| *count > 0).collect(),
            deferred: DeferredMessages::default(),
            on_first_input: None,
            pending_release: None,
            pending_sends: VecDeque::new(),
            activity: Arc::default(),
            send_wait: Arc::default(),
            held_messages: Vec::new(),
            held_bytes: 0,
            hold_notifier: None,
            error: None,
        }
    }

    pub fn send_payload(&mut self, recipient: ActorId, content: MessageContent) -> Result<()> {
        self.settle_sends(PendingSend::is_resolved)?;
        let result = match self.skip_counts.get_mut(&recipient) {
            None => self.send_new_payload(recipient, content),
            Some(skip_count) => {
                *skip_count -= 1;
                if *skip_count == 0 {
                    self.skip_counts.remove(&recipient);
                }
                self.verify_payload(recipient, content)
            }
        };
        result.inspect_err(|error| self.error = Some(format!("{error:#}")))
    }

    /// An interrupt of a wait for room leaves that message and all later ones held.
    pub fn send_held_messages(&mut self) {
        let held_bytes = mem::take(&mut self.held_bytes);
        let mut messages = mem::take(&mut self.held_messages);
        if messages.is_empty() || self.error.is_some() {
            return;
        }
        if let Err(error) = self.activity.run_storage_call(|| self.recorder.sync_log()) {
            self.error = Some(format!("{error:#}"));
        } else if let Some(index) =
            messages.iter().position(|(recipient, payload)| !self.start_send(*recipient, payload))
        {
            (self.held_messages, self.held_bytes) = (messages.split_off(index), held_bytes);
        }
    }

    /// Waits until all input so far is accepted.
    pub fn flush_sends(&mut self) -> Result<()> {
        self.send_held_messages();
        ensure!(self.held_messages.is_empty(), ClientError::Interrupted);
        self.settle_sends(|_| true)
    }

    /// Like `flush_sends`, but it does not wait for room.
    pub fn poll_sends(&mut self) -> Result<()> {
        self.send_held_messages();
        self.settle_sends(PendingSend::is_resolved)
    }

    pub fn close(&mut self) -> Result<()> {
        self.check_input_repeated()?;
        self.error = Some("only the input hook can send input".to_owned());
        Ok(())
    }

    /// Call when the hook has returned.
    pub fn check_input_repeated(&mut self) -> Result<()> {
        self.flush_sends()?;
        self.recorder.lock_log().as_ref().map_or(Ok(()), InputLog::check_error)?;
        match self.skip_counts.iter().min() {
            Some((recipient, count)) => bail!(
                "the input hook sent actor {recipient} {count} fewer messages than it did before; \
                 it must send the same sequence each time that it runs"
            ),
            None => self.recorder.lock_log().as_ref().map_or(Ok(()), InputLog::check_entries_used),
        }
    }

    /// Call when a hook needs steps. It has no effect until the accepted input is repeated, so that
    /// a hook with other input changes nothing.
    pub fn release_for_earlier_hook(&mut self) -> Result<()> {
        if let Some((gate, hook_index)) = &self.pending_release
            && self.skip_counts.is_empty()
        {
            gate.release_until_next_hook(*hook_index)?;
            self.pending_release = None;
        }
        Ok(())
    }

    fn verify_payload(&mut self, recipient: ActorId, content: MessageContent) -> Result<()> {
        self.activity.record_progress();
        if let Some(log) = self.recorder.lock_log().as_mut() {
            log.add_message(recipient, content)?;
        }
        if !self.skip_counts.is_empty() {
            return Ok(());
        }
        self.on_first_input.take().map_or(Ok(()), |notify| notify())?;
        mem::take(&mut self.deferred).visit_messages(|recipient, payload| {
            self.settle_sends(PendingSend::is_resolved)?;
            self.hold_message(recipient, payload, 0)
        })
    }

    fn send_new_payload(&mut self, recipient: ActorId, content: MessageContent) -> Result<()> {
        let (mut guard, payload) = (self.recorder.lock_log(), content.payload);
        let Some(log) = guard.as_mut() else {
            drop(guard);
            self.held_messages.push((recipient, payload.to_vec()));
            self.send_held_messages();
            return Ok(());
        };
        log.add_message(recipient, content)?;
        let log_bytes = log.get_unsynced_bytes();
        drop(guard);
        if self.skip_counts.is_empty() {
            self.on_first_input.take().map_or(Ok(()), |notify| notify())?;
            return self.hold_message(recipient, payload, log_bytes);
        } else if log_bytes >= MAX_HELD_BYTES {
            self.recorder.sync_log()?;
        }
        self.deferred.push_message(recipient, payload)
    }

    /// Every new message passes here, also a deferred one.
    fn hold_message(&mut self, recipient: ActorId, payload: &[u8], log_bytes: usize) -> Result<()> {
        self.release_for_earlier_hook()?;
        if let Some(notifier) =
            self.hold_notifier.as_ref().filter(|_| self.held_messages.is_empty())
        {
            notifier.send(())?;
        }
        self.held_messages.push((recipient, payload.to_vec()));
        self.held_bytes += payload.len() + HELD_OVERHEAD_BYTES;
        if self.held_bytes + log_bytes >= MAX_HELD_BYTES {
            self.send_held_messages();
        }
        Ok(())
    }

    /// Returns false if an interrupt has prevented the send.
    fn start_send(&mut self, recipient: ActorId, payload: &[u8]) -> bool {
        let send = self.send_wait.measure_call(|| self.client.start_send_to(recipient, payload));
        if send.is_resolved()
            && let Err(SendFailure::NotSent(ClientError::Interrupted)) = send.peek_outcome(None)
        {
            return false;
        }
        self.pending_sends.push_back((recipient, send));
        true
    }

    fn settle_sends(&mut self, should_wait: fn(&PendingSend) -> bool) -> Result<()> {
        while self.error.is_none()
            && let Some((recipient, send)) = self.pending_sends.front()
            && should_wait(send)
        {
            let describe = |failure| format!("cannot send input to actor {recipient}: {failure}");
            self.error = self.send_wait.measure_call(|| send.wait()).err().map(describe);
            self.pending_sends.pop_front();
        }
        self.error.as_ref().map_or(Ok(()), |error| Err(anyhow!("{error}")))
    }
}

/// Messages share one sync of their digests, up to this limit.
const MAX_HELD_BYTES: usize = 4 << 20;
const HELD_OVERHEAD_BYTES: usize = 16;
