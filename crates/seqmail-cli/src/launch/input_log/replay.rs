//! Compares the hook's messages with the accepted input, until it has repeated all of it.
//!
//! New messages are deferred meanwhile, so an error here leaves the run as it was.

use std::collections::{HashMap, HashSet};
use std::thread::{self, ThreadId};

use anyhow::{Result, anyhow, ensure};
use seqmail::ActorId;

use super::earlier::EarlierInput;
use super::file::Prefix;

pub struct Replay {
    recipients: HashMap<ActorId, EarlierInput>,
    /// For each recipient, the accepted messages that the hook has not repeated yet. Never 0.
    remaining_counts: HashMap<ActorId, u64>,
    /// The recipients with remaining messages that the hook's thread had sent.
    hook_thread_recipient_count: usize,
    hook_thread: ThreadId,
    continuation_count: u32,
    /// For each thread, the latest run whose messages it has sent, unless that is the first run.
    thread_continuation_counts: HashMap<ThreadId, u32>,
    max_continuation_count: u32,
    deferring_threads: HashSet<ThreadId>,
    /// New messages are no longer deferred, although accepted input remains.
    is_unordered: bool,
    /// The first message that no earlier driver has sent before its last accepted one.
    first_new_message: Option<(ActorId, u64)>,
    has_hook_thread_sent_new_message: bool,
}

impl Replay {
    pub fn new(recipients: HashMap<ActorId, EarlierInput>, continuation_count: u32) -> Self {
        let inputs = || recipients.iter().filter(|(_, input)| input.accepted_count > 0);
        Self {
            remaining_counts: inputs().map(|(id, input)| (*id, input.accepted_count)).collect(),
            hook_thread_recipient_count: inputs()
                .filter(|(_, input)| input.hook_thread_count > 0)
                .count(),
            recipients,
            hook_thread: thread::current().id(),
            continuation_count,
            thread_continuation_counts: HashMap::new(),
            max_continuation_count: 0,
            deferring_threads: HashSet::new(),
            is_unordered: false,
            first_new_message: None,
            has_hook_thread_sent_new_message: false,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.remaining_counts.is_empty()
    }

    pub fn is_hook_thread(&self) -> bool {
        thread::current().id() == self.hook_thread
    }

    /// Whether this is the hook's thread, and it has accepted input after the current point.
    pub fn has_later_own_input(&self) -> bool {
        self.hook_thread_recipient_count > 0 && self.is_hook_thread()
    }

    /// Whether no earlier driver has sent message `count` before its last accepted one.
    pub fn is_new_message(&self, recipient: ActorId, count: u64) -> bool {
        self.recipients.get(&recipient).and_then(|it| it.find_continuation_count(count)).is_none()
    }

    /// Whether the current thread's calls may precede accepted input of other tasks.
    pub fn is_unordered(&self) -> bool {
        self.is_unordered && !self.is_hook_thread()
    }

    /// Stops deferring new messages, and returns true, if only other tasks can have the remaining
    /// input. Some must have been verified, or a hook with another seed would change the run.
    pub fn allow_any_task_order(&mut self) -> bool {
        let has_verified_input = self.recipients.iter().any(|(recipient, input)| {
            self.remaining_counts.get(recipient).copied().unwrap_or(0) < input.accepted_count
        });
        if self.hook_thread_recipient_count > 0 || !has_verified_input {
            return false;
        }
        self.deferring_threads.clear();
        self.is_unordered = true;
        true
    }

    pub fn has_deferred_messages(&self) -> bool {
        !self.deferring_threads.is_empty()
    }

    pub fn has_own_deferred_messages(&self) -> bool {
        self.deferring_threads.contains(&thread::current().id())
    }

    /// Whether this is the hook's thread, and it has passed all its messages of earlier drivers.
    pub fn follows_own_new_message(&self) -> bool {
        self.has_hook_thread_sent_new_message && self.is_hook_thread()
    }

    /// Whether the current call follows input that did not exist when the run with
    /// `continuation_count` made it. The hook's thread may have joined any other. Within one run,
    /// the input does not change, so the new messages of other threads are concurrent.
    pub fn follows_later_input(&self, continuation_count: u32) -> bool {
        if self.is_hook_thread() {
            return self.max_continuation_count > continuation_count;
        }
        (self.thread_continuation_counts.get(&thread::current().id()))
            .is_some_and(|count| *count > continuation_count)
    }

    /// `prefix` includes the message. Returns whether it has been accepted before.
    pub fn add_message(&mut self, recipient: ActorId, prefix: Prefix) -> Result<bool> {
        let (thread, count) = (thread::current().id(), prefix.count);
        let input = self.recipients.get(&recipient);
        let known_continuation_count = input.and_then(|it| it.find_continuation_count(count));
        if known_continuation_count.is_none() {
            self.first_new_message.get_or_insert((recipient, count));
            self.has_hook_thread_sent_new_message |= thread == self.hook_thread;
        }
        let continuation_count = known_continuation_count.unwrap_or(self.continuation_count);
        if continuation_count > 0 {
            let own_count = self.thread_continuation_counts.entry(thread).or_default();
            *own_count = continuation_count.max(*own_count);
            self.max_continuation_count = continuation_count.max(self.max_continuation_count);
        }
        let Some(input) = input.filter(|input| count <= input.accepted_count) else {
            if !self.is_complete() && !self.is_unordered {
                self.deferring_threads.insert(thread);
            }
            return Ok(false);
        };
        ensure!(
            input.get_digest(count).is_none_or(|digest| digest == prefix.digest),
            "the first {count} input messages to actor {recipient} differ from those that it has \
             accepted. Restore the input files, or pass another --run-dir. The hook must seed its \
             random numbers, take any other varying value from run.record, and send no type whose \
             encoding varies, such as a HashMap. After --from, send changed parameters from \
             on_continue. After --from-step, name them in on_fork and send them there, and send \
             each other message that depends on them with run.send_with_parameters (in Rust, \
             run.send_with_config)"
        );
        self.hook_thread_recipient_count -= usize::from(count == input.hook_thread_count);
        match input.accepted_count - count {
            0 => self.remaining_counts.remove(&recipient),
            remaining_count => self.remaining_counts.insert(recipient, remaining_count),
        };
        if self.is_complete() {
            self.deferring_threads.clear();
            self.recipients.values_mut().for_each(EarlierInput::remove_digests);
        }
        Ok(true)
    }

    pub fn build_order_error(&self, call_name: &str) -> anyhow::Error {
        let remaining = self.remaining_counts.iter().min().map(|(recipient, count)| {
            let number = self.recipients[recipient].accepted_count - count + 1;
            format!(", before it has repeated the accepted message {number} to actor {recipient}")
        });
        let new_message = self.first_new_message.map(|(recipient, count)| {
            format!(", and after the new message {count} to actor {recipient}")
        });
        anyhow!(
            "the input hook has reached {call_name} after other messages than an earlier driver{}{}. \
             Between two calls that wait, read, record or make a request, it must send the same \
             messages each time. Restore the input files, the number of threads and the order of \
             the recipients, or pass another --run-dir. After --from, send the further input from \
             on_continue",
            remaining.unwrap_or_default(),
            new_message.unwrap_or_default()
        )
    }
}
