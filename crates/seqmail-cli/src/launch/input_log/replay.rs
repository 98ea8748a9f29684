//! Checks a hook against the earlier drivers' files, until it has repeated all accepted input.
//!
//! Nothing new is sent meanwhile, so an error here leaves the run as it was. The order across
//! recipients is free, except around a call that observes the cluster or returns a recorded value.

use std::collections::{HashMap, HashSet};
use std::mem;
use std::thread::{self, ThreadId};
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use seqmail::ActorId;

use super::earlier::{EarlierCall, EarlierFiles};
use super::file::{CallKey, HookVersion, Position, Prefix, WaitCounts};
use super::matching::CallMatcher;
use super::timed_reads::TimedReads;
use super::waits::{Stall, WaitMatcher, WaitStatus};
use super::{CallDescription, CallKind, Hook};

pub struct Replay {
    earlier: EarlierFiles,
    hook: Hook,
    /// For each recipient, the accepted messages that the hook has not repeated yet. Never 0.
    remaining_counts: HashMap<ActorId, u64>,
    remaining_version_1_count: u64,
    /// The remaining messages from files of version 1 or 2, which have no waits.
    remaining_payload_digest_count: u64,
    /// The recipients with remaining messages that the hook's own thread had sent.
    main_thread_recipient_count: usize,
    has_unverified_input: bool,
    position: Position,
    matcher: CallMatcher,
    pub wait_matcher: WaitMatcher,
    pub timed_reads: TimedReads,
    /// Whether nothing else can change the number of the hook's reads before its next message.
    depends_only_on_clock: bool,
    main_thread: ThreadId,
    /// The key of a wait that the hook's own thread has skipped within input of version 1 or 2,
    /// until that thread repeats a message.
    unconfirmed_wait_key: Option<u64>,
    /// Of each thread that has sent a message.
    threads: HashMap<ThreadId, ThreadState>,
    /// The threads whose provisional skips keep the replay from ending, with their last recipients.
    unconfirmed_threads: HashMap<ThreadId, Option<ActorId>>,
    /// The first message that no earlier driver has sent before its last accepted one.
    inserted_message: Option<(ActorId, u64)>,
    /// An earlier driver has made a call after other messages than this one had sent by then.
    has_other_order: bool,
    /// The functions of such calls.
    displaced_functions: HashSet<FunctionKey>,
    /// The functions of the calls that had no recorded value, and ran.
    live_functions: HashSet<FunctionKey>,
}

/// The digests of a call's function and thread.
type FunctionKey = (u64, u64);

#[derive(Default)]
struct ThreadState {
    last_repeated_recipient: Option<ActorId>,
    has_deferred_message: bool,
    has_inserted_message: bool,
    /// Whether an earlier wait has ended after all the messages that it has repeated since its last
    /// wait, or `None` without any, or if the last one's file records no waits.
    is_awaited: Option<bool>,
}

impl Replay {
    /// Returns `None` if no input has been accepted.
    pub fn start(mut earlier: EarlierFiles, hook: Hook) -> Option<Self> {
        let wait_matcher = WaitMatcher::new(mem::take(&mut earlier.wait_counts));
        let inputs = || earlier.recipients.iter().filter(|(_, input)| input.accepted_count > 0);
        let mut replay = Self {
            remaining_counts: inputs().map(|(id, input)| (*id, input.accepted_count)).collect(),
            remaining_version_1_count: inputs().map(|(_, input)| input.version_1_count).sum(),
            remaining_payload_digest_count: inputs()
                .map(|(_, input)| input.payload_digest_count)
                .sum(),
            main_thread_recipient_count: inputs()
                .filter(|(_, input)| input.main_thread_count > 0)
                .count(),
            has_unverified_input: inputs().any(|(_, input)| input.is_unverified),
            timed_reads: TimedReads::new(earlier.failed_replay_count),
            depends_only_on_clock: false,
            earlier,
            hook,
            position: Position::default(),
            matcher: CallMatcher::default(),
            wait_matcher,
            main_thread: thread::current().id(),
            unconfirmed_wait_key: None,
            threads: HashMap::new(),
            unconfirmed_threads: HashMap::new(),
            inserted_message: None,
            has_other_order: false,
            displaced_functions: HashSet::new(),
            live_functions: HashSet::new(),
        };
        replay.load_calls();
        (!replay.is_complete()).then_some(replay)
    }

    pub fn is_complete(&self) -> bool {
        self.remaining_counts.is_empty()
    }

    /// `prefix` and `position` include the message.
    pub fn add_message(
        &mut self,
        recipient: ActorId,
        prefix: Prefix,
        position: Position,
    ) -> Result<()> {
        let (id, count) = (thread::current().id(), prefix.count);
        if id == self.main_thread && self.has_message(recipient, count) {
            self.unconfirmed_wait_key = None;
        }
        let thread = self.threads.entry(id).or_default();
        let input = self.earlier.recipients.get(&recipient);
        if let Some(input) = input.filter(|input| count <= input.accepted_count) {
            ensure!(
                self.earlier.get_digest(input, count).is_none_or(|digest| digest == prefix.digest),
                "the first {count} input messages to actor {recipient} differ from those that it \
                 has accepted. Restore the input files, or pass another --run-dir. The hook must \
                 seed its random numbers, take any other varying value from run.record, and send no \
                 type whose encoding varies, such as a HashMap. After --from, send changed \
                 parameters from on_continue"
            );
            if input.awaited_count < count && count <= input.payload_digest_count {
                thread.is_awaited = None;
            } else {
                *thread.is_awaited.get_or_insert(true) &= count <= input.awaited_count;
            }
            self.remaining_payload_digest_count -= u64::from(count <= input.payload_digest_count);
            self.main_thread_recipient_count -= usize::from(count == input.main_thread_count);
            self.remaining_version_1_count -= u64::from(count <= input.version_1_count);
            thread.last_repeated_recipient = Some(recipient);
            match input.accepted_count - count {
                0 => self.remaining_counts.remove(&recipient),
                remaining_count => self.remaining_counts.insert(recipient, remaining_count),
            };
        } else {
            thread.has_deferred_message = true;
            if input.is_none_or(|input| count > input.overtaken_count) {
                thread.has_inserted_message = true;
                self.inserted_message.get_or_insert((recipient, count));
            }
        }
        self.confirm_skips(recipient, count)?;
        ensure!(
            self.unconfirmed_wait_key.is_none() || !self.is_complete(),
            "the input hook has skipped a run.wait_until that may have been open under an earlier \
             release. Nothing new has been sent. The next driver polls its condition"
        );
        self.timed_reads
            .add_sites(self.matcher.take_sites_with_stacks(), self.depends_only_on_clock);
        ensure!(
            !self.matcher.is_ambiguous(),
            "before message {count} to actor {recipient}, the input hook makes fewer reads or calls \
             of run.record than an earlier driver, or makes them from other call sites or in another \
             order, so their recorded values cannot be assigned. Restore those calls and the waits \
             before them, or pass another --run-dir"
        );
        self.position = position;
        if !self.is_complete() {
            self.load_calls();
        }
        ensure!(!self.is_complete() || self.timed_reads.verify_sites(), SHIFTED_READ_ERROR);
        self.check_order()
    }

    /// Returns `None` if the call has no recorded value, and may run.
    pub fn find_call(
        &mut self,
        key: CallKey,
        description: &CallDescription,
        kind: CallKind,
    ) -> Result<Option<EarlierCall>> {
        let thread = thread::current().id();
        // Such as a thread that reports progress.
        let is_observer = kind == CallKind::Read
            && thread != self.main_thread
            && !self.threads.contains_key(&thread);
        if !is_observer && self.inserted_message.is_some() {
            return Err(self.build_order_error(kind.get_name()));
        }
        let call = self.matcher.take_match(key, description, kind == CallKind::Read, is_observer);
        if let Some(site) = self.matcher.get_site_with_stacks(key)
            && self.depends_only_on_clock
        {
            self.timed_reads.detect_shift(site);
        }
        if call.is_some() || is_observer || kind == CallKind::Version1Request {
            return Ok(call);
        }
        ensure!(
            !self.has_unverified_input,
            "the input hook reads a value that was not recorded, and the input that follows it was \
             accepted under launch.verify_input = false, so it cannot be repeated safely. Remove \
             the read, or pass another --run-dir"
        );
        // An unchanged hook makes such a call only by the clock, as for a progress report.
        ensure!(
            !self.has_hook_changed(),
            "{} after {} input messages has no recorded value: the code or [application] has \
             changed, and the earlier hook has not made this call. Make it only after the accepted \
             input, as in on_continue, or pass another --run-dir. If it only reports progress, move \
             it into the function of run.wait_until",
            kind.get_name(),
            self.position.message_count
        );
        self.live_functions.insert((key.function_digest, key.thread_digest));
        self.check_order().map(|()| None)
    }

    /// Returns whether a call that waits for the cluster may go on before the replay is complete.
    /// Fails if it may not, and no other thread can complete the replay.
    pub fn check_wait(&self, name: &str, needs_own_messages: bool) -> Result<bool> {
        let id = thread::current().id();
        let is_blocked = (id == self.main_thread && self.inserted_message.is_some())
            || self.threads.get(&id).is_some_and(|thread| {
                thread.has_inserted_message || (needs_own_messages && thread.has_deferred_message)
            });
        // Files of versions 1 and 2 do not say which thread has sent a message.
        let owes_input = id == self.main_thread
            && self.main_thread_recipient_count > 0
            && self.remaining_payload_digest_count == 0;
        if is_blocked && owes_input && !self.has_sending_worker() {
            return Err(self.build_order_error(name));
        }
        Ok(!is_blocked)
    }

    /// Returns whether an earlier driver has completed the wait that this thread has reached.
    pub fn find_wait(&mut self, counts: &[(u64, WaitCounts)]) -> WaitStatus {
        let id = thread::current().id();
        let is_awaited = self.threads.get_mut(&id).and_then(|thread| thread.is_awaited.take());
        let recipient = self.threads.get(&id).and_then(|thread| thread.last_repeated_recipient);
        let has_remaining_input =
            recipient.is_some_and(|id| self.remaining_counts.contains_key(&id));
        // Versions 1 and 2 have recorded neither waits nor threads.
        let may_be_unrecorded = self.remaining_payload_digest_count > 0;
        // A task's recorded counts take precedence: the last recipient may be another task's.
        let is_task_recorded = self.wait_matcher.has_key(counts[0].0);
        let (key, own) = counts[counts.len() - 1];
        if id == self.main_thread && self.main_thread_recipient_count > 0 {
            if is_awaited == Some(false) && self.has_other_order {
                return WaitStatus::Open;
            } else if may_be_unrecorded
                && self.wait_matcher.match_wait(counts, is_awaited, false) != WaitStatus::Ended
            {
                if self.earlier.polled_wait_keys.contains(&key) {
                    return self.wait_matcher.add_unknown_wait(key, own);
                }
                self.unconfirmed_wait_key = Some(key);
            }
            WaitStatus::Ended
        } else if !is_task_recorded
            && id != self.main_thread
            && recipient.is_some_and(|id| self.has_payload_digest(id))
        {
            WaitStatus::PresumedEnded
        } else if !is_task_recorded && may_be_unrecorded && is_awaited != Some(false) {
            match has_remaining_input {
                true => WaitStatus::PresumedEnded,
                false => self.wait_matcher.add_unknown_wait(key, own),
            }
        } else {
            self.wait_matcher.match_wait(counts, is_awaited, has_remaining_input)
        }
    }

    /// Call it after an error. Returns the key of a skipped wait that may have caused it.
    pub fn take_unconfirmed_wait_key(&mut self) -> Option<u64> {
        self.unconfirmed_wait_key.take().filter(|_| self.has_sending_worker())
    }

    pub fn add_provisional_skip(&mut self) {
        let id = thread::current().id();
        let recipient = self.threads.get(&id).and_then(|thread| thread.last_repeated_recipient);
        self.unconfirmed_threads.insert(id, recipient);
    }

    /// Whether an earlier driver has sent message `count` before its last accepted one.
    pub fn has_message(&self, recipient: ActorId, count: u64) -> bool {
        let input = self.earlier.recipients.get(&recipient);
        input.is_some_and(|input| count <= input.accepted_count.max(input.overtaken_count))
    }

    /// A repeated message confirms the provisional skips of its thread, and those of a thread from
    /// which it takes over the recipient, as in a later pool. The replay cannot end without that.
    fn confirm_skips(&mut self, recipient: ActorId, count: u64) -> Result<()> {
        if !self.unconfirmed_threads.is_empty() && self.has_message(recipient, count) {
            let sender = thread::current().id();
            self.unconfirmed_threads.retain(|id, last| *id != sender && *last != Some(recipient));
        }
        ensure!(self.unconfirmed_threads.is_empty() || !self.is_complete(), UNCONFIRMED_SKIP_ERROR);
        Ok(())
    }

    pub fn assess_stall(&self, idle_time: Duration, timeout: Duration) -> Stall {
        let factor = if self.earlier.has_worker_messages { 2 } else { 0 };
        match idle_time.checked_sub(timeout) {
            None => Stall::None,
            Some(excess) if excess < self.earlier.max_send_interval.saturating_mul(factor) => {
                Stall::Suspected
            }
            Some(_) => Stall::Permanent,
        }
    }

    /// Whether the next message to `recipient` was accepted before fingerprints were stored.
    pub fn has_payload_digest(&self, recipient: ActorId) -> bool {
        self.remaining_counts.get(&recipient).is_some_and(|remaining_count| {
            let input = &self.earlier.recipients[&recipient];
            input.accepted_count - remaining_count < input.payload_digest_count
        })
    }

    /// Whether a request at this point was not input in the release that has run it.
    pub fn is_version_1_request(&self, recipient: ActorId, sent_count: u64) -> bool {
        let input = self.earlier.recipients.get(&recipient);
        let is_version_2_input = self.earlier.has_version_2_messages
            && input.is_some_and(|input| {
                (input.version_1_count..input.accepted_count).contains(&sent_count)
            });
        self.remaining_version_1_count > 0 && !is_version_2_input
    }

    pub fn build_order_error(&self, call_name: &str) -> anyhow::Error {
        let inserted = self.inserted_message.map(|(recipient, count)| {
            format!(", and after the new message {count} to actor {recipient}")
        });
        anyhow!(
            "the input hook has reached {call_name} {}{}. {ORDER_ADVICE}",
            self.describe_remaining_input(),
            inserted.unwrap_or_default()
        )
    }

    fn has_sending_worker(&self) -> bool {
        self.threads.keys().any(|id| *id != self.main_thread)
    }

    fn describe_remaining_input(&self) -> String {
        let Some((recipient, count)) = self.remaining_counts.iter().min() else {
            return String::new();
        };
        let number = self.earlier.recipients[recipient].accepted_count - count + 1;
        format!("before it has repeated the accepted message {number} to actor {recipient}")
    }

    fn check_order(&self) -> Result<()> {
        let is_misplaced =
            |key| self.inserted_message.is_some() || self.displaced_functions.contains(key);
        if self.live_functions.iter().any(is_misplaced) {
            bail!(
                "within its first {} messages, the input hook has made a read or called run.record \
                 after other messages than an earlier driver, so it has no recorded value. \
                 {ORDER_ADVICE}",
                self.position.message_count
            );
        }
        Ok(())
    }

    fn has_hook_changed(&self) -> bool {
        let earlier: Option<(_, &HookVersion)> =
            self.earlier.hooks.range(..=self.position.message_count).next_back();
        earlier.map_or(self.hook.has_changed_parameters, |(_, hook)| *hook != self.hook.version)
    }

    fn load_calls(&mut self) {
        let Position { message_count, set_digest } = self.position;
        let calls = self.earlier.calls.remove(&message_count).unwrap_or_default();
        self.matcher = CallMatcher::new(calls, set_digest, self.hook.version.code);
        self.has_other_order |= self.matcher.has_other_order;
        self.depends_only_on_clock = !self.has_hook_changed()
            && !self.has_other_order
            && !self.earlier.has_worker_messages
            && self.inserted_message.is_none();
        if self.timed_reads.should_match_by_stack() {
            self.matcher.split_sites_by_stack();
        }
        let keys = self.matcher.displaced_keys.iter();
        self.displaced_functions.extend(keys.map(|key| (key.function_digest, key.thread_digest)));
    }
}

const ORDER_ADVICE: &str = "Between two calls that wait, read, record or make a request, it must \
    send the same messages each time. Nothing new has been sent: restore the input files, the \
    number of threads and the order of the recipients, or pass another --run-dir. After --from, send \
    the further input from on_continue";

const SHIFTED_READ_ERROR: &str = "the input hook makes reads after other waits than an earlier \
    driver, so their recorded values cannot be assigned. Nothing new has been sent. The next two \
    drivers try other assignments. If those fail too, launch again or pass another --run-dir. No \
    wait of the hook may depend on the clock";

pub const UNCONFIRMED_SKIP_ERROR: &str = "the condition of a thread's run.wait_until does not hold, \
    and that wait cannot be told from those that have ended in an earlier driver. That thread has \
    sent nothing new. Launch again with the earlier number of threads, a higher \
    launch.client_timeout, or conditions that stay true once they hold, such as >= instead of ==";
