//! Lets a new driver repeat the input hook with the values that it saw, and detects other input.
//!
//! Before each new send, the driver syncs the values that the hook has observed, and a digest of
//! all of that recipient's input so far. The next driver returns those values again, and compares
//! the digests with those of the messages that it skips (`replay.rs`). Each driver has its own
//! file, because a replaced one may still be writing, and a later file overrides an earlier one.

mod earlier;
mod file;
mod matching;
mod replay;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod thread_tests;
mod timed_reads;
#[cfg(test)]
mod upgrade_tests;
mod waits;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use crc_fast::{CrcAlgorithm, Digest, checksum};
use seqmail::ActorId;

use self::earlier::EarlierFiles;
pub use self::file::HookVersion;
use self::file::{
    CallKey, Entry, FEATURE_LIST_COUNT, Features, HEADER, Position, Prefix, read_entries,
    read_value,
};
use self::replay::{Replay, UNCONFIRMED_SKIP_ERROR};
use self::waits::{Stall, WaitCounter, WaitStatus};
use super::outage::retry_storage_errors;
use super::shared_file::{Writer, create_directory, list_numbers};

pub struct InputLog {
    directory: PathBuf,
    number: u32,
    synced_bytes: u64,
    /// The entries after `synced_bytes`.
    unsynced: Vec<u8>,
    /// What this run of the hook has sent to each recipient, skipped messages included.
    prefixes: HashMap<ActorId, Prefix>,
    position: Position,
    /// Until the hook has repeated all accepted input.
    replay: Option<Replay>,
    /// Fails every later call, so that a hook cannot catch it and go on.
    error: Option<String>,
    /// For each thread, the count of its last message to each recipient since its last wait.
    unawaited_counts: HashMap<ThreadId, HashMap<ActorId, u64>>,
    /// The threads that have skipped a possibly open wait since their last message.
    skipping_threads: HashSet<ThreadId>,
    request_counts: HashMap<ActorId, u64>,
    total_request_count: u64,
    /// The hook's own thread. Any other is a worker.
    main_thread: ThreadId,
    is_last_sender_worker: bool,
    wait_counter: WaitCounter,
    start_time: Instant,
    /// Of each thread's last message.
    send_times: HashMap<ThreadId, Instant>,
    max_send_interval: Duration,
    live_call_count: u64,
    /// Since the last message: each thread's waits, and the size of the calls' values.
    wait_counts: HashMap<ThreadId, u64>,
    value_bytes: usize,
    total_value_bytes: usize,
}

#[derive(Clone, Copy, Default)]
pub struct Hook {
    pub version: HookVersion,
    /// Whether `on_start` has another `[application]` than in the run that this one continues.
    pub has_changed_parameters: bool,
}

#[derive(Clone, Copy)]
pub struct MessageContent<'a> {
    pub payload: &'a [u8],
    /// Replaces `payload` in the digest, except for a message that version 1 or 2 has stored.
    pub fingerprint: Option<u64>,
}

impl<'a, T: AsRef<[u8]> + ?Sized> From<&'a T> for MessageContent<'a> {
    fn from(payload: &'a T) -> Self {
        Self { payload: payload.as_ref(), fingerprint: None }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CallKind {
    Read,
    Record,
    /// A `run.request` within the input of release `1e97fc6`, which had only the client's.
    Version1Request,
}

/// A call that has no recorded result, and runs.
#[derive(Debug)]
pub struct LiveCall {
    position: Position,
    key: CallKey,
    features: Option<Features>,
    stack_digest: Option<u64>,
    start_index: u64,
}

/// A wait that no earlier driver is known to have ended.
pub struct LiveWait {
    /// Its own key, and in a worker thread that of its function.
    keys: Vec<u64>,
    status: WaitStatus,
}

impl LiveWait {
    pub fn is_presumed_ended(&self) -> bool {
        self.status == WaitStatus::PresumedEnded
    }
}

/// Tells a read, a record or a wait of the input hook from its others, equally in every driver.
#[derive(Default)]
pub struct CallDescription {
    /// The source location or the stack.
    pub site: String,
    /// The function whose result is recorded.
    pub function: String,
    /// The role of a worker thread, which all threads of a pool share. Empty in the hook's own.
    pub thread: String,
    /// What a worker thread is working on, such as its arguments. Empty in the hook's own.
    pub task: String,
    /// If `site` is a stack: the values that describe a worker's function, and those of its task.
    /// Unlike with `task`, some may differ in each driver. Each is `NAME=VALUE`, or only `NAME` if
    /// no value of that name identifies a call.
    pub features: Option<FeatureTexts>,
    /// Of the machine stack of a read from Rust, in the hook's own thread.
    pub stack_digest: Option<u64>,
}

type FeatureTexts = [Vec<String>; FEATURE_LIST_COUNT];

/// The encoded value, or the encoded error.
pub type CallResult = Result<Vec<u8>, Vec<u8>>;

impl CallKind {
    fn get_name(self) -> &'static str {
        match self {
            Self::Read => "a read",
            Self::Record => "run.record",
            Self::Version1Request => "run.request",
        }
    }
}

impl InputLog {
    /// Fails unless it finds a digest for each of `accepted_counts`. With `may_lack_digests`, a run
    /// that has only files of version 1 needs none. Call it on the thread that runs the hook.
    pub fn open(
        directory: &Path,
        writer: &Writer,
        accepted_counts: &HashMap<ActorId, u64>,
        may_lack_digests: bool,
        hook: Hook,
    ) -> Result<Self> {
        create_directory(directory)?;
        let mut earlier = EarlierFiles::read(directory, accepted_counts)?;
        let (last_number, byte_count) = earlier.lengths.pop_last().unwrap_or_default();
        let mut content = HEADER.to_vec();
        Entry::Predecessor { number: last_number, byte_count }.append_to(&mut content);
        Entry::Hook(hook.version).append_to(&mut content);
        let missing: BTreeMap<_, _> = (earlier.recipients.iter())
            .filter(|(_, input)| input.last_digest.is_none() && !input.is_unverified)
            .map(|(recipient, input)| (*recipient, input.accepted_count))
            .filter(|(_, count)| *count > 0)
            .collect();
        for (recipient, count) in missing {
            ensure!(
                may_lack_digests && !earlier.has_predecessor_entry,
                "{} has no digest of the {count} input messages that actor {recipient} has \
                 accepted, so a file in it is damaged or missing. Restore it",
                directory.display()
            );
            Entry::Unverified(recipient, count).append_to(&mut content);
            earlier.add_unverified_input(recipient, count);
        }
        let replay = Replay::start(earlier, hook);
        if replay.is_none() {
            Entry::ReplayEnd { message_count: 0 }.append_to(&mut content);
        }
        let number = last_number + 1;
        let path = build_path(directory, number);
        ensure!(writer.publish_bytes(&path, &content)?, "another driver wrote {}", path.display());
        Ok(Self {
            directory: directory.to_owned(),
            number,
            synced_bytes: content.len() as u64,
            unsynced: Vec::new(),
            prefixes: HashMap::new(),
            position: Position::default(),
            replay,
            error: None,
            unawaited_counts: HashMap::new(),
            skipping_threads: HashSet::new(),
            request_counts: HashMap::new(),
            total_request_count: 0,
            main_thread: thread::current().id(),
            is_last_sender_worker: false,
            wait_counter: WaitCounter::default(),
            start_time: Instant::now(),
            send_times: HashMap::new(),
            max_send_interval: Duration::ZERO,
            live_call_count: 0,
            wait_counts: HashMap::new(),
            value_bytes: 0,
            total_value_bytes: 0,
        })
    }

    /// Whether any driver may have sent a message.
    pub fn has_messages(directory: &Path) -> Result<bool> {
        let mut has_messages = false;
        let numbers =
            directory.exists().then(|| list_numbers(directory, "", SUFFIX)).transpose()?;
        for number in numbers.into_iter().flatten() {
            read_entries(&build_path(directory, number), |_, entry| {
                has_messages |= matches!(entry, Entry::Digest(..) | Entry::Unverified(..));
            })?;
            if has_messages {
                break;
            }
        }
        Ok(has_messages)
    }

    /// Fails if the recipient's messages up to this one differ from those that were accepted.
    pub fn verify_message<'a>(
        &mut self,
        recipient: ActorId,
        content: impl Into<MessageContent<'a>>,
    ) -> Result<()> {
        self.add_message(recipient, content.into()).map(drop)
    }

    /// Call it, and then `sync_file`, before the message is sent.
    pub fn record_message<'a>(
        &mut self,
        recipient: ActorId,
        content: impl Into<MessageContent<'a>>,
    ) -> Result<()> {
        let prefix = self.add_message(recipient, content.into())?;
        let is_worker = self.is_worker_thread();
        if std::mem::replace(&mut self.is_last_sender_worker, is_worker) != is_worker {
            Entry::Sender { is_worker }.append_to(&mut self.unsynced);
        }
        Entry::Digest(recipient, prefix).append_to(&mut self.unsynced);
        Ok(())
    }

    /// Returns an earlier driver's result only if accepted input follows it. Any other may be from
    /// after the checkpoint that was restored, and nothing depends on it.
    pub fn start_call(
        &mut self,
        kind: CallKind,
        arguments: &[u8],
        description: &CallDescription,
    ) -> Result<Result<CallResult, LiveCall>> {
        let key = CallKey {
            argument_digest: compute_digest(arguments),
            site_digest: compute_digest(description.site.as_bytes()),
            wait_count: self.wait_counts.get(&thread::current().id()).copied().unwrap_or(0),
            function_digest: compute_digest(description.function.as_bytes()),
            thread_digest: compute_digest(description.thread.as_bytes()),
            task_digest: compute_digest(description.task.as_bytes()),
        };
        let (features, stack_digest) = (description.features.as_ref(), description.stack_digest);
        let call = self.check_replay(|replay| replay.find_call(key, description, kind))?;
        let Some(call) = call.flatten() else {
            let list_digests = |list: &Vec<String>| {
                let mut digests: Vec<_> =
                    list.iter().map(|text| compute_digest(text.as_bytes())).collect();
                digests.sort_unstable();
                digests
            };
            let features = features.map(|lists| lists.each_ref().map(list_digests));
            let start_index = self.live_call_count;
            self.live_call_count += 1;
            let position = self.position;
            return Ok(Err(LiveCall { position, key, features, stack_digest, start_index }));
        };
        let path = build_path(&self.directory, call.file_number);
        let value = retry_storage_errors(|| read_value(&path, call.offset));
        let value = value.inspect_err(|error| self.error = Some(format!("{error:#}")))?;
        Ok(Ok(if call.is_failure { Err(value) } else { Ok(value) }))
    }

    /// The result is written with the next message, so a hook that sends no more stores nothing.
    pub fn record_result(
        &mut self,
        LiveCall { position, key, features, stack_digest, start_index }: LiveCall,
        result: Result<&[u8], &[u8]>,
    ) {
        let (Ok(value) | Err(value)) = result;
        self.value_bytes = self.value_bytes.saturating_add(value.len() + VALUE_OVERHEAD_BYTES);
        if self.value_bytes <= MAX_VALUE_BYTES {
            if let Some(features) = features {
                Entry::Features(features).append_to(&mut self.unsynced);
            }
            if let Some(digest) = stack_digest {
                Entry::StackDigest(digest).append_to(&mut self.unsynced);
            }
            let is_failure = result.is_err();
            Entry::Call { position, key, start_index, is_failure, value }
                .append_to(&mut self.unsynced);
        }
    }

    /// Returns false while the call `name` must wait for other threads to repeat accepted input.
    /// `needs_own_messages` says that it cannot end before this thread's messages are sent.
    pub fn check_wait(&mut self, name: &str, needs_own_messages: bool) -> Result<bool> {
        Ok(self.check_replay(|replay| replay.check_wait(name, needs_own_messages))?.unwrap_or(true))
    }

    /// Call it for each `wait_until`. Returns `None` if an earlier driver has completed that wait.
    /// Otherwise a worker thread must call `sync_file`, so that the next driver knows of the wait.
    pub fn start_wait(&mut self, description: &CallDescription) -> Option<LiveWait> {
        self.count_wait();
        let keys = if self.is_worker_thread() {
            let function = format!("{}\n{}", description.thread, description.function);
            [&description.task, &function].map(|text| compute_digest(text.as_bytes())).to_vec()
        } else {
            vec![self.wait_counter.main_thread_key]
        };
        let counts: Vec<_> =
            keys.iter().map(|&key| (key, self.wait_counter.start_wait(key))).collect();
        let status =
            self.replay.as_mut().map_or(WaitStatus::Open, |replay| replay.find_wait(&counts));
        if status == WaitStatus::Ended {
            self.unawaited_counts.remove(&thread::current().id());
            for key in keys {
                self.wait_counter.end_wait(key);
            }
            return None;
        } else if self.is_worker_thread() && status != WaitStatus::PresumedEnded {
            // A start without an end would tell the next driver that the task's wait is open.
            for (key, counts) in counts.into_iter().skip(usize::from(status != WaitStatus::Open)) {
                Entry::WaitCounts(key, counts).append_to(&mut self.unsynced);
            }
        }
        Some(LiveWait { keys, status })
    }

    /// Ends `wait` without its condition, if the replay needs that. `idle_time` is for how long no
    /// thread has repeated accepted input, or `None` before the condition's first poll.
    pub fn skip_wait(
        &mut self,
        wait: &LiveWait,
        idle_time: Option<Duration>,
        timeout: Duration,
    ) -> bool {
        let (Some(replay), Some(&function_key)) = (&mut self.replay, wait.keys.last()) else {
            return false;
        };
        let counts = self.wait_counter.get_counts(function_key);
        let is_certain = replay.wait_matcher.have_all_ended(function_key, counts);
        let is_skipped = match (wait.status, idle_time) {
            (WaitStatus::Unknown(id), Some(idle_time)) => {
                let stall = replay.assess_stall(idle_time, timeout);
                replay.wait_matcher.skip_unknown_wait(id, counts, stall)
            }
            _ => wait.is_presumed_ended() && (is_certain || idle_time.is_some()),
        };
        if !is_skipped {
            return false;
        } else if !is_certain {
            replay.add_provisional_skip();
            self.skipping_threads.insert(thread::current().id());
        }
        self.remove_wait(wait);
        for &key in &wait.keys {
            self.wait_counter.end_wait(key);
        }
        true
    }

    /// Call it if the condition has failed.
    pub fn remove_wait(&mut self, wait: &LiveWait) {
        if let (Some(replay), WaitStatus::Unknown(id)) = (&mut self.replay, wait.status) {
            replay.wait_matcher.remove_unknown_wait(id);
        }
    }

    /// Returns for how long the current thread must sleep before a wait.
    pub fn take_wait_delay(&mut self) -> Duration {
        let is_main_thread = !self.is_worker_thread();
        let replay = self.replay.as_mut().filter(|_| is_main_thread);
        replay.map_or(Duration::ZERO, |replay| replay.timed_reads.take_delay())
    }

    pub fn count_wait(&mut self) {
        *self.wait_counts.entry(thread::current().id()).or_default() += 1;
    }

    pub fn is_worker_thread(&self) -> bool {
        thread::current().id() != self.main_thread
    }

    /// Call it once the condition of a `wait_until` holds.
    pub fn record_wait(&mut self, wait: &LiveWait) {
        self.remove_wait(wait);
        for (index, &key) in wait.keys.iter().enumerate() {
            let entry = self.wait_counter.end_wait(key);
            if index > 0 || wait.status == WaitStatus::Open || self.replay.is_none() {
                entry.append_to(&mut self.unsynced);
            }
        }
        if let Some(counts) = self.unawaited_counts.remove(&thread::current().id()) {
            Entry::Wait(self.position, counts.into_iter().collect()).append_to(&mut self.unsynced);
        }
    }

    /// Returns the number for a request's reply, or `None` for a [`CallKind::Version1Request`].
    pub fn start_request(&mut self, recipient: ActorId) -> Option<u64> {
        let sent_count = self.prefixes.get(&recipient).map_or(0, |prefix| prefix.count);
        if self
            .replay
            .as_ref()
            .is_some_and(|replay| replay.is_version_1_request(recipient, sent_count))
        {
            return None;
        }
        let count = self.request_counts.entry(recipient).or_default();
        *count += 1;
        self.total_request_count += 1;
        // Release `606d2c2` has numbered its requests across recipients.
        let is_version_2_request =
            self.replay.as_ref().is_some_and(|replay| replay.has_payload_digest(recipient));
        Some(if is_version_2_request {
            self.total_request_count - 1
        } else {
            hash_message(recipient, *count)
        })
    }

    /// Returns the number of messages so far, while the hook is repeating accepted input.
    pub fn get_replay_progress(&self) -> Option<u64> {
        self.replay.as_ref().map(|_| self.position.message_count)
    }

    /// Fails a replay that has had no progress for `idle_time` during the call `name`, if that is
    /// `timeout` more than another thread's work can explain.
    pub fn check_progress(
        &mut self,
        name: &str,
        idle_time: Duration,
        timeout: Duration,
    ) -> Result<()> {
        self.check_replay(|replay| {
            ensure!(
                replay.assess_stall(idle_time, timeout) != Stall::Permanent,
                "{}. If a thread needs over {} s for that message, raise launch.client_timeout",
                replay.build_order_error(name),
                idle_time.as_secs()
            );
            Ok(())
        })
        .map(drop)
    }

    pub fn check_error(&self) -> Result<()> {
        self.error.as_ref().map_or(Ok(()), |error| Err(anyhow!("{error}")))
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

    fn check_replay<T>(
        &mut self,
        check: impl FnOnce(&mut Replay) -> Result<T>,
    ) -> Result<Option<T>> {
        self.check_error()?;
        let result = self.replay.as_mut().map(check).transpose();
        if let Err(error) = &result {
            self.error = Some(format!("{error:#}"));
            if let Some(key) = self.replay.as_mut().and_then(Replay::take_unconfirmed_wait_key) {
                Entry::UnconfirmedSkip(key).append_to(&mut self.unsynced);
                retry_storage_errors(|| self.sync_file())?;
            }
        }
        result
    }

    /// A provisional skip may have been wrong if the thread's next message is a new one, also after
    /// the replay.
    fn check_provisional_skip(&mut self, recipient: ActorId) -> Result<()> {
        if self.skipping_threads.is_empty()
            || !self.skipping_threads.remove(&thread::current().id())
        {
            return Ok(());
        }
        let count = self.prefixes.get(&recipient).map_or(0, |prefix| prefix.count) + 1;
        if !self.replay.as_ref().is_some_and(|replay| replay.has_message(recipient, count)) {
            self.error.get_or_insert_with(|| UNCONFIRMED_SKIP_ERROR.to_owned());
        }
        self.check_error()
    }

    fn add_message(&mut self, recipient: ActorId, content: MessageContent) -> Result<Prefix> {
        self.check_provisional_skip(recipient)?;
        let has_payload_digest = |replay: &Replay| replay.has_payload_digest(recipient);
        let fingerprint = (content.fingerprint.map(u64::to_le_bytes))
            .filter(|_| !self.replay.as_ref().is_some_and(has_payload_digest));
        let bytes = fingerprint.as_ref().map_or(content.payload, |bytes| bytes);
        let prefix = self.extend_prefix(recipient, bytes)?;
        let position = Position {
            message_count: self.position.message_count + 1,
            set_digest: self
                .position
                .set_digest
                .wrapping_add(hash_message(recipient, prefix.count)),
        };
        self.position = position;
        self.record_send_interval();
        self.wait_counts.clear();
        if !self.is_worker_thread() {
            self.wait_counter.count_main_thread_message();
        }
        let counts = self.unawaited_counts.entry(thread::current().id()).or_default();
        counts.insert(recipient, prefix.count);
        self.check_replay(|replay| replay.add_message(recipient, prefix, position))?;
        if self.replay.take_if(|replay| replay.is_complete()).is_some() {
            Entry::ReplayEnd { message_count: position.message_count }
                .append_to(&mut self.unsynced);
        }
        Ok(prefix)
    }

    fn record_send_interval(&mut self) {
        let now = Instant::now();
        let previous_time = self.send_times.insert(thread::current().id(), now);
        let interval = now - previous_time.unwrap_or(self.start_time);
        if interval.as_secs() > self.max_send_interval.as_secs() {
            self.max_send_interval = interval;
            Entry::MaxSendInterval(interval).append_to(&mut self.unsynced);
        }
    }

    fn extend_prefix(&mut self, recipient: ActorId, payload: &[u8]) -> Result<Prefix> {
        if self.value_bytes > 0 {
            self.check_value_bytes()?;
        }
        let prefix = self.prefixes.entry(recipient).or_default();
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        digest.update(&prefix.digest.to_le_bytes());
        digest.update(&(payload.len() as u64).to_le_bytes());
        digest.update(payload);
        *prefix = Prefix { count: prefix.count + 1, digest: digest.finalize() as u32 };
        Ok(*prefix)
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

const SUFFIX: &str = ".digests";
/// Between two messages. These values wait in memory.
const MAX_VALUE_BYTES: usize = 256 << 20;
const VALUE_OVERHEAD_BYTES: usize = 32;

pub fn compute_digest(bytes: &[u8]) -> u64 {
    checksum(CrcAlgorithm::Crc64Nvme, bytes)
}

/// Stored, so it must never change. The square removes a CRC's linearity, so that sums differ.
fn hash_message(recipient: ActorId, count: u64) -> u64 {
    let words = [u64::from(recipient.group), recipient.key, count].map(u64::to_le_bytes);
    let square = u128::from(compute_digest(words.as_flattened())).pow(2);
    (square >> 64) as u64 ^ square as u64
}

fn build_path(directory: &Path, number: u32) -> PathBuf {
    directory.join(format!("{number}{SUFFIX}"))
}
