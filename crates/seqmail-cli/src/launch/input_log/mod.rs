//! Lets a new driver repeat the input hook with the values that it saw, and detects other input.
//!
//! Before each new send, the driver syncs the results of the hook's calls, and a digest of all of
//! that recipient's input so far. The next driver returns those results again (`calls.rs`), and
//! compares the digests with those of the messages that it skips (`replay.rs`). Each driver has its
//! own file, because a replaced one may still be writing, and a later file overrides an earlier one.

mod calls;
mod earlier;
mod file;
#[cfg(test)]
mod generated_tests;
mod migration;
mod replay;
#[cfg(test)]
mod tests;
mod value_types;

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use crc_fast::{CrcAlgorithm, Digest, checksum};
use seqmail::ActorId;
use serde::{Deserialize, Serialize};

use self::calls::{CALL_ADVICE, RecordedCall, RecordedCalls};
use self::earlier::EarlierFiles;
use self::file::{
    CallId, CallSignature, Entry, FileStart, Prefix, VERSION, append_frame, build_path,
    encode_start, hash_message, read_result,
};
pub use self::migration::has_messages_of_earlier_release;
use self::migration::{ConvertedInput, convert_files};
use self::replay::Replay;
pub use self::value_types::ValueType;
use self::value_types::{ValueId, ValueTypes};
use super::outage::retry_storage_errors;
use super::shared_file::{Writer, create_directory};

pub struct InputLog {
    /// That of the files of the current version.
    directory: PathBuf,
    number: u32,
    synced_bytes: u64,
    /// The entries after `synced_bytes`.
    unsynced: Vec<u8>,
    /// What this run of the hook has sent to each recipient, skipped messages included.
    prefixes: HashMap<ActorId, Prefix>,
    /// The messages so far, and the stored calls that the hook has reached.
    progress_count: u64,
    /// The highest count of `prefixes`.
    max_message_count: u64,
    request_counts: HashMap<ActorId, u64>,
    replay: Replay,
    calls: RecordedCalls,
    value_types: ValueTypes,
    /// By description, the identity and the call site of the records without a key since the last
    /// message of the hook's thread.
    record_sites: HashMap<u64, (String, String)>,
    converted: ConvertedInput,
    /// That of the last run with accepted input.
    earlier_continuation_count: u32,
    /// Fails every later call, so that a hook cannot catch it and go on.
    error: Option<String>,
    has_repeated_failure: bool,
    start_time: Instant,
    /// Of the last message of each other thread than the hook's.
    send_times: HashMap<ThreadId, Instant>,
    max_send_interval: Duration,
    /// The size of the calls' values since the last message.
    value_bytes: usize,
    total_value_bytes: usize,
}

/// What the run directory says about the run's past.
#[derive(Clone, Copy, Default)]
pub struct RunHistory {
    /// The number of runs that this one continues.
    pub continuation_count: u32,
    /// Whether release `1e97fc6` has run it without digests.
    pub may_lack_digests: bool,
}

#[derive(Clone, Copy)]
pub struct MessageContent<'a> {
    pub payload: &'a [u8],
    /// Replaces `payload` in the digest.
    pub fingerprint: Option<u64>,
}

impl<'a, T: AsRef<[u8]> + ?Sized> From<&'a T> for MessageContent<'a> {
    fn from(payload: &'a T) -> Self {
        Self { payload: payload.as_ref(), fingerprint: None }
    }
}

/// Stored, so only append.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallKind {
    Read,
    Record,
    Wait,
    StepLimit,
}

/// A call that has no recorded result, and runs.
#[derive(Debug)]
pub struct LiveCall {
    id: CallId,
    signature: CallSignature,
    value_type: Option<Arc<ValueType>>,
}

/// The encoded value, or the encoded error.
pub type CallResult = Result<Vec<u8>, Vec<u8>>;

impl CallKind {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Read => "run.read",
            Self::Record => "run.record",
            Self::Wait => "run.wait_until",
            Self::StepLimit => "a change of the step limit",
        }
    }
}

impl InputLog {
    /// Fails unless it finds a digest for each of `accepted_counts`. Call it on the hook's thread.
    pub fn open(
        directory: &Path,
        writer: &Writer,
        accepted_counts: &HashMap<ActorId, u64>,
        RunHistory { continuation_count, may_lack_digests }: RunHistory,
    ) -> Result<Self> {
        create_directory(directory)?;
        let log_directory = convert_files(directory, writer, accepted_counts, may_lack_digests)?;
        let mut earlier = EarlierFiles::read(&log_directory, accepted_counts)?;
        earlier.calls.select_awaited_calls(continuation_count);
        let content = encode_start(FileStart {
            predecessor_bytes: earlier.last_bytes,
            continuation_count,
            source_version: VERSION,
        });
        let number = earlier.last_number + 1;
        let path = build_path(&log_directory, number);
        ensure!(writer.publish_bytes(&path, &content)?, "another driver wrote {}", path.display());
        Ok(Self {
            directory: log_directory,
            number,
            synced_bytes: content.len() as u64,
            unsynced: Vec::new(),
            prefixes: HashMap::new(),
            progress_count: 0,
            max_message_count: 0,
            request_counts: HashMap::new(),
            replay: Replay::new(earlier.recipients, continuation_count),
            calls: earlier.calls,
            value_types: earlier.value_types,
            record_sites: HashMap::new(),
            converted: earlier.converted.with_directory(directory),
            earlier_continuation_count: earlier.continuation_count,
            error: None,
            has_repeated_failure: false,
            start_time: Instant::now(),
            send_times: HashMap::new(),
            max_send_interval: earlier.max_send_interval,
            value_bytes: 0,
            total_value_bytes: 0,
        })
    }

    /// Verifies a message that has been accepted before, and logs any other. Call `sync_file`
    /// before that is sent.
    pub fn add_message<'a>(
        &mut self,
        recipient: ActorId,
        content: impl Into<MessageContent<'a>>,
    ) -> Result<()> {
        self.check_value_bytes()?;
        let prefix = self.extend_prefix(recipient, content.into());
        self.max_message_count = self.max_message_count.max(prefix.count);
        let is_from_hook_thread = self.replay.is_hook_thread();
        self.progress_count += 1;
        let is_accepted = self.keep_error(|log| {
            if is_from_hook_thread {
                log.record_sites.clear();
                log.calls.add_message(recipient, prefix.count)?;
            }
            // A wrong number of calls also changes the digest, and is the more useful error.
            log.converted.add_message(recipient, prefix.count, is_from_hook_thread)?;
            log.replay.add_message(recipient, prefix)
        })?;
        if !is_from_hook_thread {
            self.record_send_interval();
        }
        if !is_accepted {
            self.append_entry(Entry::Message { recipient, prefix, is_from_hook_thread });
        }
        Ok(())
    }

    /// Refuses a record without a key if only its position tells it from a record of another
    /// function at another `call_site`, because an edit could exchange the two unnoticed.
    pub fn check_record_site(
        &mut self,
        description: &[u8],
        identity: &str,
        call_site: &str,
    ) -> Result<()> {
        if !self.replay.is_hook_thread() {
            return Ok(());
        }
        let entry = self.record_sites.entry(compute_digest(description));
        let (first_identity, first_site) =
            entry.or_insert_with(|| (identity.into(), call_site.into()));
        ensure!(
            first_identity == identity || first_site == call_site,
            "the calls of run.record at {first_site} and {call_site} have functions that look alike \
             and no message between them, so the next driver could not tell them apart after an \
             edit. Give one a key: pass key=(name, step), or in Rust call it on run.with_key(...)"
        );
        Ok(())
    }

    /// For a read or a record. Returns the result that an earlier driver has recorded, if it counts.
    pub fn start_call(
        &mut self,
        kind: CallKind,
        key: Option<&str>,
        arguments: &[u8],
    ) -> Result<Result<CallResult, LiveCall>> {
        self.start_typed_call(kind, key, arguments, None)
    }

    /// Like `start_call`, for a result that is decoded as `value_type`.
    pub fn start_typed_call(
        &mut self,
        kind: CallKind,
        key: Option<&str>,
        arguments: &[u8],
        value_type: Option<Arc<ValueType>>,
    ) -> Result<Result<CallResult, LiveCall>> {
        let call = LiveCall { value_type, ..self.identify_call(kind, key, arguments)? };
        let result = self.keep_error(|log| log.find_result(&call))?;
        if let (Some(Ok(_)), Some(value_type)) = (&result, &call.value_type) {
            let id = ValueId::of_record(&call.id);
            self.keep_error(|log| log.value_types.check_value(kind.get_name(), id, value_type))?;
        }
        if result.is_some() {
            self.calls.count_call(&call.id);
        }
        Ok(result.ok_or(call))
    }

    /// Whether `start_call` without a key would find an entry with these arguments.
    pub fn has_stored_call(&self, kind: CallKind, arguments: &[u8]) -> bool {
        let signature = CallSignature { kind, argument_digest: compute_digest(arguments) };
        self.calls.peek_signature() == Some(signature)
    }

    /// Whether `start_call` without a key would find an entry of another call.
    pub fn has_other_call(&self, kind: CallKind, arguments: &[u8]) -> bool {
        self.calls.peek_signature().is_some() && !self.has_stored_call(kind, arguments)
    }

    /// Fails every later call, because the stored result of the last one shows a `difference`.
    pub fn reject_call(&mut self, difference: &str) -> Result<()> {
        self.keep_error(|_| bail!("{difference}. {CALL_ADVICE}"))
    }

    /// The result is written with the next message, so a hook that sends no more stores nothing.
    pub fn record_result(&mut self, call: LiveCall, result: Result<&[u8], &[u8]>) {
        let LiveCall { mut id, signature, value_type } = call;
        if signature.kind == CallKind::Wait && matches!(id, CallId::Position(..)) {
            if result.is_ok() {
                return self.append_entry(self.calls.build_wait_entry());
            }
            id = self.calls.build_wait_failure_id();
        }
        let (Ok(value) | Err(value)) = result;
        self.calls.count_call(&id);
        self.value_bytes = self.value_bytes.saturating_add(value.len() + VALUE_OVERHEAD_BYTES);
        if self.value_bytes <= MAX_VALUE_BYTES {
            if let Some(value_type) = value_type.filter(|_| result.is_ok()) {
                self.append_value_type(ValueId::of_record(&id), &value_type);
            }
            if matches!(id, CallId::Key(_)) && self.replay.is_hook_thread() {
                self.append_entry(Entry::HookThreadKey);
            }
            self.append_entry(Entry::Call { id, signature, is_failure: result.is_err(), value });
        }
    }

    /// For a call that has failed with an error that cannot be recorded.
    pub fn discard_call(&mut self, call: LiveCall) {
        self.calls.release_call(&call.id, call.signature.kind == CallKind::Wait);
    }

    /// Like `start_call`. If the wait runs, `check_wait` tells when its condition may be polled.
    pub fn start_wait(&mut self, key: Option<&str>) -> Result<Result<CallResult, LiveCall>> {
        let call = self.identify_call(CallKind::Wait, key, &[])?;
        Ok(self.keep_error(|log| log.find_wait_result(&call))?.ok_or(call))
    }

    /// Returns false while the call `name` must wait for other threads to repeat accepted input.
    /// `is_live` says that it needs the effects of the deferred messages.
    pub fn check_wait(&mut self, name: &str, is_live: bool) -> Result<bool> {
        let replay = &self.replay;
        // A converted log lacks the ended waits of threads, which must pass to complete the replay.
        let has_deferred_messages = match self.converted.is_repeated() {
            true => replay.has_deferred_messages(),
            false => replay.has_own_deferred_messages(),
        };
        let follows_later_input = replay.follows_later_input(self.earlier_continuation_count);
        let follows_new_input = follows_later_input || replay.follows_own_new_message();
        let is_blocked =
            !replay.is_complete() && (follows_new_input || (is_live && has_deferred_messages));
        // Within one run, a pool may repeat what the hook's thread has sent.
        let is_permanent =
            replay.has_later_own_input() && (follows_later_input || self.send_times.is_empty());
        self.keep_error(|log| match is_blocked && is_permanent {
            true => Err(log.replay.build_order_error(name)),
            false => Ok(!is_blocked),
        })
    }

    /// Returns false while the next message to `recipient` is new, and another thread has not reached
    /// a stored call. `idle_time` and `timeout` are those of `check_progress`.
    pub fn check_send(
        &mut self,
        recipient: ActorId,
        idle_time: Duration,
        timeout: Duration,
    ) -> Result<bool> {
        let Some(call) = self.calls.find_awaited_call(self.replay.is_hook_thread()) else {
            return Ok(true);
        };
        let count = self.prefixes.get(&recipient).map_or(0, |prefix| prefix.count) + 1;
        if !self.replay.is_new_message(recipient, count) {
            return Ok(true);
        }
        self.keep_error(|log| {
            ensure!(
                idle_time < log.get_max_idle_time(timeout),
                "the input hook sends the new message {count} to actor {recipient} before it has \
                 reached {call}, which an earlier driver has made first. Restore the input files, \
                 the keys and the number of threads, or pass another --run-dir. If a thread needs \
                 over {} s to reach that call, raise launch.client_timeout",
                idle_time.as_secs()
            );
            Ok(false)
        })
    }

    /// For a thread of a pool whose wait has seen no progress for `idle_time`. Returns true if new
    /// input no longer waits for the other tasks. `timeout` is as in `check_progress`.
    pub fn allow_any_task_order(&mut self, idle_time: Duration, timeout: Duration) -> bool {
        let is_allowed = idle_time >= self.get_max_idle_time(timeout)
            && self.converted.is_repeated()
            && !self.replay.follows_later_input(self.earlier_continuation_count)
            && self.replay.allow_any_task_order();
        if is_allowed {
            self.calls.stop_awaiting_workers();
        }
        is_allowed
    }

    /// See `RecordedCalls::find_entry_key`.
    pub fn find_entry_key(&self, key: &str, may_be_nested: bool) -> Option<String> {
        self.calls.find_entry_key(key, may_be_nested)
    }

    pub fn is_hook_thread(&self) -> bool {
        self.replay.is_hook_thread()
    }

    pub fn check_receive(&self) -> Result<()> {
        ensure!(
            self.replay.is_hook_thread(),
            "only the input hook's own thread can call run.receive, because threads would get the \
             outputs in another order in the next driver. Use run.request in other threads"
        );
        Ok(())
    }

    /// Call it before the request `number` is sent, or skipped because it `is_accepted`.
    pub fn set_reply_type(
        &mut self,
        number: u64,
        value_type: &ValueType,
        is_accepted: bool,
    ) -> Result<()> {
        let id = ValueId::of_reply(number);
        if is_accepted {
            return self
                .keep_error(|log| log.value_types.check_value("run.request", id, value_type));
        }
        self.append_value_type(id, value_type);
        Ok(())
    }

    /// Returns the number for a request's reply, or the key under which to record a request that
    /// was not input in the release that has made it.
    pub fn start_request(&mut self, recipient: ActorId) -> Result<u64, String> {
        let sent_count = self.prefixes.get(&recipient).map_or(0, |prefix| prefix.count);
        let converted_number = self.converted.start_request(recipient, sent_count)?;
        let count = self.request_counts.entry(recipient).or_default();
        *count += 1;
        Ok(converted_number.unwrap_or(hash_message(recipient, *count)))
    }

    /// Returns a number that grows while the hook repeats accepted input and stored calls.
    pub fn get_replay_progress(&self) -> Option<u64> {
        (!self.replay.is_complete() || self.calls.find_awaited_call(false).is_some())
            .then_some(self.progress_count)
    }

    /// Whether a wait that is polled may have ended in an earlier driver.
    pub fn has_unrecorded_waits(&self) -> bool {
        !self.converted.is_repeated()
    }

    /// Fails a replay that has had no progress for `idle_time` during the call `name`, if that is
    /// `timeout` more than another thread's work can explain.
    pub fn check_progress(
        &mut self,
        name: &str,
        idle_time: Duration,
        timeout: Duration,
    ) -> Result<()> {
        let max_idle_time = self.get_max_idle_time(timeout);
        self.keep_error(|log| {
            ensure!(
                log.replay.is_complete() || log.replay.is_unordered() || idle_time < max_idle_time,
                "{}. If a thread needs over {} s for that message, raise launch.client_timeout{}",
                log.replay.build_order_error(name),
                idle_time.as_secs(),
                log.converted.get_stall_advice()
            );
            Ok(())
        })
    }

    /// Call it when the hook has ended.
    pub fn check_entries_used(&self) -> Result<()> {
        self.calls.check_all_used()
    }

    pub fn check_error(&self) -> Result<()> {
        self.error.as_ref().map_or(Ok(()), |error| Err(anyhow!("{error}")))
    }

    pub fn get_max_message_count(&self) -> u64 {
        self.max_message_count
    }

    pub fn get_unsynced_bytes(&self) -> usize {
        self.unsynced.len()
    }

    /// It can be repeated after an error: a failed sync may have dropped what was written.
    pub fn sync_file(&mut self) -> Result<()> {
        let path = build_path(&self.directory, self.number);
        let write = |file: File| {
            file.write_all_at(&self.unsynced, self.synced_bytes)?;
            file.sync_data()
        };
        (File::options().write(true).open(&path).and_then(write))
            .with_context(|| format!("cannot write {}", path.display()))?;
        self.synced_bytes += std::mem::take(&mut self.unsynced).len() as u64;
        Ok(())
    }

    fn get_max_idle_time(&self, timeout: Duration) -> Duration {
        timeout.saturating_add(self.max_send_interval.saturating_mul(2))
    }

    fn identify_call(
        &mut self,
        kind: CallKind,
        key: Option<&str>,
        arguments: &[u8],
    ) -> Result<LiveCall> {
        match key {
            Some(key) => self.calls.reserve_key(key)?,
            None => ensure!(
                self.replay.is_hook_thread(),
                "{} needs a key outside the input hook's own thread, so that the next driver finds \
                 the call. Pass key=(task, step), or in Rust call it on run.with_key(...). For a \
                 progress report, use run.live_client",
                kind.get_name()
            ),
        }
        let signature = CallSignature { kind, argument_digest: compute_digest(arguments) };
        Ok(LiveCall { id: self.calls.build_id(key), signature, value_type: None })
    }

    fn find_result(&mut self, call: &LiveCall) -> Result<Option<CallResult>> {
        let (name, is_hook_thread) = (call.signature.kind.get_name(), self.replay.is_hook_thread());
        let entry = self.take_entry(call)?;
        let is_converted = entry.is_none() && self.converted.may_have_result(call);
        let continuation_count =
            entry.map_or(self.earlier_continuation_count, |entry| entry.continuation_count);
        let has_no_key = matches!(call.id, CallId::Position(..));
        let needs_result = has_no_key && self.replay.has_later_own_input();
        if entry.is_none() && !is_converted && !needs_result {
            return Ok(None);
        } else if self.replay.follows_later_input(continuation_count)
            || self.replay.follows_own_new_message()
        {
            return Err(self.replay.build_order_error(name));
        }
        match entry {
            Some(entry) => self.load_result(call, entry).map(Some),
            None if is_converted => self.converted.take_result(call, is_hook_thread).map(Some),
            None => bail!(
                "{name} {} has no recorded result, although accepted input follows it. {CALL_ADVICE}",
                RecordedCalls::describe_id(&call.id)
            ),
        }
    }

    fn take_entry(&mut self, call: &LiveCall) -> Result<Option<RecordedCall>> {
        let name = call.signature.kind.get_name();
        let entry =
            self.calls.take_call(&call.id).map_err(|_| self.replay.build_order_error(name))?;
        self.progress_count += u64::from(entry.is_some());
        if let Some(entry) = entry.filter(|entry| entry.signature != call.signature) {
            bail!(
                "{name} {} differs from an earlier driver's call, which was {}{}. {CALL_ADVICE}",
                RecordedCalls::describe_id(&call.id),
                entry.signature.kind.get_name(),
                match entry.signature.kind {
                    kind if kind != call.signature.kind => "",
                    CallKind::Record => " of another function",
                    CallKind::StepLimit => " to another step",
                    _ => " of other actors",
                }
            );
        }
        Ok(entry)
    }

    fn load_result(&mut self, call: &LiveCall, entry: RecordedCall) -> Result<CallResult> {
        if entry.is_failure && !std::mem::replace(&mut self.has_repeated_failure, true) {
            tracing::info!(
                "{} {} fails again, as in an earlier driver. To retry it, give it a new key",
                call.signature.kind.get_name(),
                RecordedCalls::describe_id(&call.id)
            );
        }
        let path = build_path(&self.directory, entry.file_number);
        retry_storage_errors(|| read_result(&path, entry.offset))
    }

    /// A wait that follows later input runs again, because polling its condition is always right.
    fn find_wait_result(&mut self, call: &LiveCall) -> Result<Option<CallResult>> {
        let (id, has_ended) = match call.id {
            CallId::Key(_) => (call.id.clone(), false),
            CallId::Position(..) => {
                let has_ended = self.has_wait_without_key_ended()?;
                (self.calls.build_wait_failure_id(), has_ended)
            }
        };
        let entry =
            self.take_entry(&LiveCall { id, signature: call.signature, value_type: None })?;
        let is_current = |entry: &RecordedCall| {
            !self.replay.follows_later_input(entry.continuation_count)
                && !self.replay.follows_own_new_message()
        };
        match entry.filter(is_current) {
            Some(entry) if entry.is_failure => self.load_result(call, entry).map(Some),
            entry => Ok((has_ended || entry.is_some()).then(|| Ok(Vec::new()))),
        }
    }

    fn has_wait_without_key_ended(&mut self) -> Result<bool> {
        let name = CallKind::Wait.get_name();
        let entry = self.calls.start_wait().map_err(|_| self.replay.build_order_error(name))?;
        self.progress_count += u64::from(entry.is_some_and(|(_, has_ended)| has_ended));
        let continuation_count =
            entry.map_or(self.earlier_continuation_count, |(waits, _)| waits.continuation_count);
        Ok(!self.replay.follows_later_input(continuation_count)
            && !self.replay.follows_own_new_message()
            && !self.replay.has_own_deferred_messages()
            && (entry.is_some_and(|(_, has_ended)| has_ended)
                || self.replay.has_later_own_input()
                || self.converted.skip_wait()))
    }

    fn keep_error<T>(&mut self, check: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.check_error()?;
        check(self).inspect_err(|error| self.error = Some(format!("{error:#}")))
    }

    fn append_entry(&mut self, entry: Entry) {
        append_frame(&mut self.unsynced, &entry);
    }

    fn append_value_type(&mut self, id: ValueId, value_type: &ValueType) {
        for entry in self.value_types.build_entries(id, value_type) {
            self.append_entry(entry);
        }
    }

    fn record_send_interval(&mut self) {
        let now = Instant::now();
        let previous_time = self.send_times.insert(thread::current().id(), now);
        let interval = now - previous_time.unwrap_or(self.start_time);
        if interval.as_secs() > self.max_send_interval.as_secs() {
            self.max_send_interval = interval;
            self.append_entry(Entry::MaxSendInterval(interval));
        }
    }

    fn extend_prefix(&mut self, recipient: ActorId, content: MessageContent) -> Prefix {
        let prefix = self.prefixes.entry(recipient).or_default();
        let fingerprint = (content.fingerprint.map(u64::to_le_bytes))
            .filter(|_| !self.converted.has_payload_digest(recipient, prefix.count));
        let bytes = fingerprint.as_ref().map_or(content.payload, |bytes| bytes);
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        digest.update(&prefix.digest.to_le_bytes());
        digest.update(&(bytes.len() as u64).to_le_bytes());
        digest.update(bytes);
        *prefix = Prefix { count: prefix.count + 1, digest: digest.finalize() as u32 };
        *prefix
    }

    fn check_value_bytes(&mut self) -> Result<()> {
        const ADVICE: &str = "Poll inside run.wait_until, and read large states inside \
                              run.record, which stores only its result";
        let byte_count = self.value_bytes;
        ensure!(
            byte_count <= MAX_VALUE_BYTES,
            "the input hook has read {byte_count} bytes since its last message, and at most \
             {MAX_VALUE_BYTES} can be recorded. {ADVICE}"
        );
        if self.total_value_bytes >> 30 != (self.total_value_bytes + byte_count) >> 30 {
            let directory = self.directory.display();
            tracing::warn!("the input hook's reads have added 1 GiB to {directory}. {ADVICE}");
        }
        (self.total_value_bytes, self.value_bytes) = (self.total_value_bytes + byte_count, 0);
        Ok(())
    }
}

/// Between two messages. These values wait in memory.
const MAX_VALUE_BYTES: usize = 256 << 20;
const VALUE_OVERHEAD_BYTES: usize = 32;

pub fn compute_digest(bytes: &[u8]) -> u64 {
    checksum(CrcAlgorithm::Crc64Nvme, bytes)
}
