//! Finds the entry of a call: by its key, or by its position in the hook's thread.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::{Result, ensure};
use seqmail::ActorId;

use super::CallKind;
use super::file::{CallId, CallSignature, Entry, Position};

/// The entries that count and that the hook has not used yet, and its position.
///
/// A failure may stay unused, so that a new key can retry a call whose error has ended the hook.
#[derive(Default)]
pub struct RecordedCalls {
    by_key: HashMap<String, RecordedCall>,
    /// By message count and index, each with its `Position::set_digest`.
    by_position: BTreeMap<(u64, u64), (u64, RecordedCall)>,
    /// By message count.
    waits: HashMap<u64, RecordedWaits>,
    used_keys: HashSet<String>,
    awaited: AwaitedCalls,
    /// The messages of the hook's thread, and its calls without a key since the last one.
    position: Position,
    call_count: u64,
    wait_count: u64,
}

/// The stored calls that a new message waits for. Without that wait, input that has grown in a
/// joined thread would look like that of a faster thread, and those calls would ignore it.
///
/// Other threads' reads and records are not awaited: a pool may start their tasks last.
#[derive(Default)]
struct AwaitedCalls {
    hook_thread_keys: BTreeSet<String>,
    worker_wait_keys: BTreeSet<String>,
    /// The last read or record without a key, by message count and index.
    last_position: Option<(u64, u64)>,
    /// The last wait without a key, by message count and `ended_count`.
    last_wait: (u64, u64),
}

#[derive(Clone, Copy)]
pub struct RecordedCall {
    pub signature: CallSignature,
    pub is_failure: bool,
    pub is_hook_thread_key: bool,
    pub continuation_count: u32,
    pub file_number: u32,
    pub offset: u64,
}

#[derive(Clone, Copy)]
pub struct RecordedWaits {
    pub set_digest: Option<u64>,
    pub ended_count: u64,
    pub continuation_count: u32,
}

/// The hook's thread has sent other messages before a call than in an earlier driver.
pub struct OrderMismatch;

impl RecordedCalls {
    pub fn add_call(&mut self, id: CallId, call: RecordedCall) {
        match id {
            CallId::Key(key) => drop(self.by_key.insert(key, call)),
            CallId::Position(Position { message_count, set_digest }, index) => {
                self.by_position.insert((message_count, index), (set_digest, call));
            }
        }
    }

    pub fn add_waits(&mut self, message_count: u64, waits: RecordedWaits) {
        self.waits.insert(message_count, waits);
    }

    /// Call it after the last `add_call`. A continued run may add input before an earlier run's calls.
    pub fn select_awaited_calls(&mut self, continuation_count: u32) {
        let is_awaited =
            |call: &RecordedCall| !call.is_failure && call.continuation_count == continuation_count;
        let keyed_calls = self.by_key.iter().filter(|(key, _)| !key.starts_with(NESTED_KEY_PREFIX));
        for (key, call) in keyed_calls.filter(|(_, call)| is_awaited(call)) {
            if call.is_hook_thread_key {
                self.awaited.hook_thread_keys.insert(key.clone());
            } else if call.signature.kind == CallKind::Wait {
                self.awaited.worker_wait_keys.insert(key.clone());
            }
        }
        self.awaited.last_position = self
            .by_position
            .iter()
            .rfind(|(_, (_, call))| is_awaited(call))
            .map(|(index, _)| *index);
        let waits = self.waits.iter().filter(|(_, waits)| {
            waits.set_digest.is_some() && waits.continuation_count == continuation_count
        });
        self.awaited.last_wait =
            waits.map(|(count, waits)| (*count, waits.ended_count)).max().unwrap_or_default();
    }

    /// Describes a stored call of another thread that a new message must wait for.
    pub fn find_awaited_call(&self, is_hook_thread: bool) -> Option<String> {
        let AwaitedCalls { hook_thread_keys, worker_wait_keys, last_position, last_wait } =
            &self.awaited;
        let hook_thread_key = hook_thread_keys.first().filter(|_| !is_hook_thread);
        if let Some(key) = worker_wait_keys.first().or(hook_thread_key) {
            return Some(format!("the call with the key {key}"));
        }
        let has_unused_call = last_position.is_some_and(|it| self.by_position.contains_key(&it))
            || (self.position.message_count, self.wait_count) < *last_wait;
        (has_unused_call && !is_hook_thread).then(|| "a call of the hook's own thread".to_owned())
    }

    pub fn stop_awaiting_workers(&mut self) {
        self.awaited.worker_wait_keys.clear();
    }

    /// Returns the key under which a call is stored, or `None` if it is not. A call that `may_be_nested`
    /// in another one gets a key that can stay unused, since the next driver may skip the outer call.
    pub fn find_entry_key(&self, key: &str, may_be_nested: bool) -> Option<String> {
        let nested_key = format!("{NESTED_KEY_PREFIX}{key}");
        let is_used = self.used_keys.contains(key) || self.used_keys.contains(&nested_key);
        if may_be_nested && is_used {
            // The condition of a wait repeats its calls.
            return None;
        }
        let is_nested = self.by_key.contains_key(&nested_key)
            || self.used_keys.contains(&nested_key)
            || (may_be_nested && !self.by_key.contains_key(key));
        Some(if is_nested { nested_key } else { key.to_owned() })
    }

    pub fn reserve_key(&mut self, key: &str) -> Result<()> {
        ensure!(
            self.used_keys.insert(key.to_owned()),
            "the input hook has used the key {key} twice. Make each key unique in the run, for \
             example with the number of the step"
        );
        Ok(())
    }

    /// Returns the id of the next read or record with `key`.
    pub fn build_id(&self, key: Option<&str>) -> CallId {
        key.map_or(CallId::Position(self.position, self.call_count), |key| CallId::Key(key.into()))
    }

    /// Returns that of the next call without a key, if it has an entry.
    pub fn peek_signature(&self) -> Option<CallSignature> {
        let entry = self.by_position.get(&(self.position.message_count, self.call_count));
        entry.map(|(_, call)| call.signature)
    }

    pub fn take_call(&mut self, id: &CallId) -> Result<Option<RecordedCall>, OrderMismatch> {
        match id {
            CallId::Key(key) => {
                self.awaited.hook_thread_keys.remove(key);
                self.awaited.worker_wait_keys.remove(key);
                Ok(self.by_key.remove(key))
            }
            CallId::Position(position, index) => {
                match self.by_position.remove(&(position.message_count, *index)) {
                    Some((digest, _)) if digest != position.set_digest => Err(OrderMismatch),
                    entry => Ok(entry.map(|(_, call)| call)),
                }
            }
        }
    }

    /// Call it once a read or a record has a result.
    pub fn count_call(&mut self, id: &CallId) {
        self.call_count += u64::from(matches!(id, CallId::Position(..)));
    }

    /// For a call that has failed without a result, so that a retry takes its key or index.
    pub fn release_call(&mut self, id: &CallId, is_wait: bool) {
        match id {
            CallId::Key(key) => drop(self.used_keys.remove(key)),
            CallId::Position(..) => self.wait_count -= u64::from(is_wait),
        }
    }

    /// Returns the id under which the failure of the current wait without a key is stored.
    pub fn build_wait_failure_id(&self) -> CallId {
        CallId::Key(format!("<wait {} after {}>", self.wait_count, self.position.message_count))
    }

    /// For a wait without a key: returns the entry of its position, and whether that includes it.
    pub fn start_wait(&mut self) -> Result<Option<(RecordedWaits, bool)>, OrderMismatch> {
        self.wait_count += 1;
        match self.waits.get(&self.position.message_count) {
            Some(waits) if waits.set_digest.is_some_and(|it| it != self.position.set_digest) => {
                Err(OrderMismatch)
            }
            waits => Ok(waits.map(|waits| (*waits, self.wait_count <= waits.ended_count))),
        }
    }

    pub fn build_wait_entry(&self) -> Entry<'static> {
        let Position { message_count, set_digest } = self.position;
        Entry::Waits { message_count, set_digest: Some(set_digest), ended_count: self.wait_count }
    }

    /// For a message of the hook's thread.
    pub fn add_message(&mut self, recipient: ActorId, count: u64) -> Result<()> {
        while let Some(entry) = self.by_position.first_entry()
            && entry.key().0 <= self.position.message_count
        {
            ensure!(
                entry.remove().1.is_failure,
                "before message {count} to actor {recipient}, the input hook makes fewer calls of \
                 run.read and run.record than an earlier driver. {CALL_ADVICE}"
            );
        }
        self.position.add_message(recipient, count);
        (self.call_count, self.wait_count) = (0, 0);
        Ok(())
    }

    pub fn check_all_used(&self) -> Result<()> {
        ensure!(
            self.by_position.values().all(|(_, call)| call.is_failure),
            "the input hook has ended after fewer calls of run.read and run.record than an earlier \
             driver has made. {CALL_ADVICE}"
        );
        let unused_keys = self
            .by_key
            .iter()
            .filter(|(key, call)| !call.is_failure && !key.starts_with(NESTED_KEY_PREFIX));
        if let Some(key) = unused_keys.map(|(key, _)| key).min() {
            anyhow::bail!(
                "the input hook has not used the key {key}, which an earlier driver has recorded. \
                 Use the same keys in each driver, or pass another --run-dir. Make calls that \
                 depend on the clock through run.live_client"
            );
        }
        Ok(())
    }

    pub fn describe_id(id: &CallId) -> String {
        match id {
            CallId::Key(key) => format!("with the key {key}"),
            CallId::Position(position, index) => {
                format!("(call {} after {} messages)", index + 1, position.message_count)
            }
        }
    }
}

const NESTED_KEY_PREFIX: &str = "<nested> ";

pub const CALL_ADVICE: &str = "Restore the hook's calls, or pass another --run-dir. Make calls that \
    depend on the clock through run.live_client, and give a new call a key. After --from, make \
    further calls from on_continue. After --from-step, send the snapshot's messages whether or not \
    a key of on_fork has changed";
