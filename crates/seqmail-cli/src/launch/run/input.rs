//! Sends the input hook's messages, and skips those that an earlier driver has had accepted.
//!
//! A recipient's room may depend on another thread's send or receive. So a thread waits for room
//! without the lock of `Input`, and only for its own recipient.

use std::collections::{HashMap, VecDeque};
use std::mem;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use seqmail::{ActorId, Client, ClientError, PendingSend, SendFailure};

use super::Run;
use super::deferred::DeferredMessages;
use super::held_steps::{SendWait, StepGate};
use super::recorder::Recorder;
use super::start_phase::MAX_START_MESSAGE_COUNT;
use crate::launch::input_log::{InputLog, MessageContent};
use crate::launch::stalls::HookActivity;

pub struct Input {
    client: Arc<Client>,
    recorder: Arc<Recorder>,
    /// For each recipient, the accepted messages that the hook has not repeated yet. Never 0.
    pub skip_counts: HashMap<ActorId, u64>,
    /// True until `skip_counts` is empty, so that a hook with other input changes nothing.
    is_deferring: bool,
    pub deferred: DeferredMessages,
    /// Called once the run has input of this hook, before a new message is sent.
    pub on_first_input: Option<Box<dyn FnOnce() -> Result<()> + Send>>,
    /// With the index of an earlier run's hook, while that is past its held part and has not needed steps.
    pub pending_release: Option<(Arc<dyn StepGate>, usize)>,
    pending_sends: VecDeque<StartedSend>,
    started_count: u64,
    /// The `started_count` that includes the messages of the start phase, once that has ended.
    start_end_index: Option<u64>,
    /// When the resolved sends behind an unresolved one were last removed.
    scan_time: Instant,
    pub activity: Arc<HookActivity>,
    pub send_wait: Arc<SendWait>,
    /// They wait for the sync of their digests, so that every accepted message has one.
    held_messages: Vec<(ActorId, Vec<u8>)>,
    held_bytes: usize,
    /// Whether a message of `held_messages` or `deferred` may lack a synced digest.
    needs_sync: bool,
    /// Wakes the thread that sends `held_messages` and `deferred`.
    pub hold_notifier: Option<mpsc::Sender<()>>,
    /// Fails every later send, because one after a refusal would take the refused one's number.
    error: Option<String>,
}

struct StartedSend {
    index: u64,
    recipient: ActorId,
    send: PendingSend,
}

impl Run {
    /// An interrupt ends a wait for room, and the message is still sent.
    pub(super) fn send_content(&self, recipient: ActorId, content: MessageContent) -> Result<()> {
        let (client, send_wait) = (&self.shared.input_client, &self.shared.send_wait);
        let wait_for_room = || {
            let is_ready = client.has_send_capacity(recipient);
            let wait = || client.wait_for_send_capacity(recipient);
            match if is_ready { Ok(()) } else { send_wait.measure_call(wait) } {
                Err(ClientError::Interrupted) => Ok(false),
                result => result
                    .map(|()| true)
                    .map_err(|error| anyhow!(describe_failure(recipient, error))),
            }
        };
        wait_for_room()?;
        let mut input = self.lock_input();
        input.send_payload(recipient, content)?;
        while !input.is_deferring && input.deferred.has_messages(recipient) {
            drop(input);
            if !wait_for_room()? {
                break;
            }
            input = self.lock_input();
            input.poll_sends()?;
        }
        Ok(())
    }

    /// Waits until all input so far is accepted. Other threads can send meanwhile.
    pub(super) fn flush_input(&self) -> Result<()> {
        wait_for_flush(&self.shared.send_wait, |end| self.lock_input().poll_flush(end))
    }
}

impl Input {
    pub fn new(
        client: Arc<Client>,
        recorder: Arc<Recorder>,
        accepted_counts: Vec<(ActorId, u64)>,
    ) -> Self {
        client.serialize_sends();
        let skip_counts: HashMap<_, _> =
            accepted_counts.into_iter().filter(|(_, count)| *count > 0).collect();
        Self {
            client,
            recorder,
            is_deferring: !skip_counts.is_empty(),
            skip_counts,
            started_count: 0,
            start_end_index: None,
            scan_time: Instant::now(),
            needs_sync: false,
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

    fn send_payload(&mut self, recipient: ActorId, content: MessageContent) -> Result<()> {
        self.settle_sends()?;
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

    /// Sends the held messages, and the released deferred ones that have room. Returns whether any
    /// of the latter remain.
    pub fn send_held_messages(&mut self) -> bool {
        if self.error.is_none()
            && let Err(error) = self.start_held_sends()
        {
            self.error = Some(format!("{error:#}"));
        }
        self.error.is_none() && self.has_released_messages()
    }

    /// Like [`Run::flush_input`], and no other thread can send meanwhile.
    pub fn flush_sends(&mut self) -> Result<()> {
        wait_for_flush(&self.send_wait.clone(), |end| self.poll_flush(end))
    }

    /// Like `flush_sends`, but it does not wait.
    pub fn poll_sends(&mut self) -> Result<()> {
        self.send_held_messages();
        self.settle_sends()
    }

    /// Lets the deferred messages and all later ones be sent.
    pub fn release_deferred(&mut self) -> Result<()> {
        self.is_deferring = false;
        self.on_first_input.take().map_or(Ok(()), |notify| notify())?;
        if self.has_released_messages() {
            self.release_for_earlier_hook()?;
            self.notify_sender()?;
        }
        Ok(())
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
        if self.skip_counts.is_empty() { self.release_deferred() } else { Ok(()) }
    }

    fn send_new_payload(&mut self, recipient: ActorId, content: MessageContent) -> Result<()> {
        let (mut guard, payload) = (self.recorder.lock_log(), content.payload);
        let Some(log) = guard.as_mut() else {
            drop(guard);
            self.start_send(recipient, payload);
            return Ok(());
        };
        log.add_message(recipient, content)?;
        let log_bytes = log.get_unsynced_bytes();
        drop(guard);
        self.needs_sync = true;
        if self.is_deferring || self.deferred.has_messages(recipient) {
            if log_bytes >= MAX_HELD_BYTES {
                self.recorder.sync_log()?;
            }
            return self.deferred.push_message(recipient, payload);
        }
        self.on_first_input.take().map_or(Ok(()), |notify| notify())?;
        self.release_for_earlier_hook()?;
        if self.held_messages.is_empty() {
            self.notify_sender()?;
        }
        self.held_messages.push((recipient, payload.to_vec()));
        self.held_bytes += payload.len() + HELD_OVERHEAD_BYTES;
        if self.held_bytes + log_bytes >= MAX_HELD_BYTES {
            self.send_held_messages();
        }
        Ok(())
    }

    fn notify_sender(&self) -> Result<()> {
        Ok(self.hold_notifier.as_ref().map_or(Ok(()), |notifier| notifier.send(()))?)
    }

    fn has_released_messages(&self) -> bool {
        !self.is_deferring && self.deferred.count_recipients() > 0
    }

    fn start_held_sends(&mut self) -> Result<()> {
        if !self.is_deferring && mem::take(&mut self.needs_sync) {
            self.activity.run_storage_call(|| self.recorder.sync_log())?;
        }
        self.held_bytes = 0;
        for (recipient, payload) in mem::take(&mut self.held_messages) {
            self.start_send(recipient, &payload);
        }
        let mut miss_count = 0;
        while !self.is_deferring
            && miss_count < self.deferred.count_recipients().min(MAX_MISS_COUNT)
        {
            match self
                .deferred
                .take_payloads(|recipient| self.client.has_send_capacity(recipient))?
            {
                Some((recipient, payloads)) => {
                    payloads.iter().for_each(|payload| self.start_send(recipient, payload));
                    self.settle_sends()?;
                    miss_count = 0;
                }
                None => miss_count += 1,
            }
        }
        Ok(())
    }

    fn start_send(&mut self, recipient: ActorId, payload: &[u8]) {
        let (index, send) = (self.started_count, self.client.start_send_to(recipient, payload));
        self.started_count += 1;
        self.pending_sends.push_back(StartedSend { index, recipient, send });
    }

    /// Returns a send that a flush must wait for. `end_index` is set once all input of the flush has
    /// been started.
    fn poll_flush(&mut self, end_index: &mut Option<u64>) -> Result<FlushPoll> {
        if end_index.is_none() && !self.send_held_messages() {
            *end_index = Some(self.started_count);
        }
        self.settle_sends()?;
        Ok(
            match self.pending_sends.front().filter(|it| end_index.is_none_or(|end| it.index < end))
            {
                Some(started) => FlushPoll::Wait(started.recipient, started.send.clone()),
                None if end_index.is_none() => FlushPoll::Repeat,
                None => FlushPoll::Done,
            },
        )
    }

    /// Removes resolved sends. After the first failure, no message is sent.
    fn settle_sends(&mut self) -> Result<()> {
        let error = &mut self.error;
        let mut is_resolved = |StartedSend { recipient, send, .. }: &StartedSend| {
            let outcome = send.is_resolved().then(|| send.wait());
            if let Some(Err(failure)) = &outcome {
                error.get_or_insert_with(|| describe_failure(*recipient, failure));
            }
            outcome.is_some()
        };
        while self.pending_sends.front().is_some_and(&mut is_resolved) {
            self.pending_sends.pop_front();
        }
        if self.pending_sends.len() > 1 && self.scan_time.elapsed() >= POLL_INTERVAL {
            self.pending_sends.retain(|send| !is_resolved(send));
            self.scan_time = Instant::now();
        }
        self.update_start_phase();
        self.error.as_ref().map_or(Ok(()), |error| Err(anyhow!("{error}")))
    }

    fn update_start_phase(&mut self) {
        let phase = &self.recorder.start_phase;
        if phase.is_accepted.load(Ordering::Relaxed) {
            return;
        }
        let is_streaming = |log: &InputLog| log.get_max_message_count() > MAX_START_MESSAGE_COUNT;
        if phase.has_waited.load(Ordering::Relaxed)
            || self.recorder.lock_log().as_ref().is_some_and(is_streaming)
        {
            let end_index = *self
                .start_end_index
                .get_or_insert(self.started_count + self.held_messages.len() as u64);
            let next_index = self.pending_sends.front().map_or(self.started_count, |it| it.index);
            phase.is_accepted.fetch_or(next_index >= end_index, Ordering::Relaxed);
        }
    }
}

enum FlushPoll {
    Done,
    Repeat,
    Wait(ActorId, PendingSend),
}

fn wait_for_flush(
    send_wait: &SendWait,
    mut poll: impl FnMut(&mut Option<u64>) -> Result<FlushPoll>,
) -> Result<()> {
    let mut end_index = None;
    loop {
        let (recipient, send) = match poll(&mut end_index)? {
            FlushPoll::Done => return Ok(()),
            FlushPoll::Repeat => continue,
            FlushPoll::Wait(recipient, send) => (recipient, send),
        };
        send_wait.measure_call(|| {
            while let Err(SendFailure::Unknown(_, error)) = send.peek_outcome(Some(POLL_INTERVAL)) {
                match error {
                    // Its room may depend on a deferred message to another recipient.
                    ClientError::Timeout { .. } => drop(poll(&mut end_index)?),
                    error => bail!(describe_failure(recipient, error)),
                }
            }
            Ok(())
        })?;
    }
}

fn describe_failure(recipient: ActorId, failure: impl std::fmt::Display) -> String {
    format!("cannot send input to actor {recipient}: {failure}")
}

/// Of a wait's check for other work, and of the search for refusals behind an unresolved send.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A pass over the deferred messages ends after this many recipients in a row without room.
const MAX_MISS_COUNT: usize = 256;
/// Messages share one sync of their digests, up to this limit.
const MAX_HELD_BYTES: usize = 4 << 20;
const HELD_OVERHEAD_BYTES: usize = 16;
