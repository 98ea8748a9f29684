//! What the earlier drivers' files say about the accepted input.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::mem;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use crc_fast::crc32_iscsi;
use seqmail::ActorId;

use super::file::{
    CallKey, Entry, Features, HookVersion, Position, Prefix, ValueKey, WaitCounts, read_entries,
};
use super::{SUFFIX, build_path};
use crate::launch::shared_file::list_numbers;

/// Above this many accepted messages, only every few are compared, and each recipient's last.
const MAX_DIGEST_COUNT: u64 = 1 << 26;

#[derive(Default)]
pub struct EarlierFiles {
    pub recipients: HashMap<ActorId, EarlierInput>,
    /// By the number of messages before them.
    pub calls: BTreeMap<u64, EarlierCalls>,
    /// The hook that has supplied the input from each message count on. Versions 1 and 2 have none.
    pub hooks: BTreeMap<u64, HookVersion>,
    /// By key. A wait counts as ended only if accepted input follows it.
    pub wait_counts: HashMap<u64, WaitCounts>,
    /// Those of `Entry::UnconfirmedSkip`.
    pub polled_wait_keys: HashSet<u64>,
    /// The valid length for each file's number.
    pub lengths: BTreeMap<u32, u64>,
    /// Whether any file has version 2 or later.
    pub has_predecessor_entry: bool,
    pub has_version_2_messages: bool,
    pub has_worker_messages: bool,
    pub max_send_interval: Duration,
    /// The drivers that have not completed their replays, since the last one that has.
    pub failed_replay_count: u32,
    digest_interval: u64,
}

/// Of one recipient.
#[derive(Default)]
pub struct EarlierInput {
    pub accepted_count: u64,
    /// The digest at `accepted_count`, if a file has it.
    pub last_digest: Option<u32>,
    /// All accepted messages were sent under `verify_input = false`.
    pub is_unverified: bool,
    /// The accepted messages from release `1e97fc6`, in which requests were not input.
    pub version_1_count: u64,
    /// The accepted messages from files of version 1 or 2, whose digests have no fingerprints.
    pub payload_digest_count: u64,
    /// Up to here, a wait has followed the messages. Versions 1 and 2 record no waits.
    pub awaited_count: u64,
    /// The last accepted message from the hook's own thread.
    pub main_thread_count: u64,
    /// Above `accepted_count`, the messages that waited for room while later ones were accepted.
    pub overtaken_count: u64,
    /// One for each `digest_interval` messages. 0 is unknown.
    digests: Vec<u32>,
    /// The number of each later file with a message, and its first count. No earlier file's message
    /// with that count or a higher one has been accepted, except in an abandoned launch.
    first_counts: Vec<(u32, u64)>,
}

#[derive(Default)]
pub struct EarlierCalls {
    pub calls: Vec<(EarlierCall, Option<Box<Features>>)>,
    /// The `set_digest` of each wait.
    pub waits: Vec<u64>,
}

#[derive(Clone, Copy)]
pub struct EarlierCall {
    pub key: CallKey,
    pub source: CallSource,
    pub stack_digest: Option<u64>,
    pub is_failure: bool,
    pub checksum: u32,
    pub file_number: u32,
    pub offset: u64,
}

#[derive(Clone, Copy)]
pub enum CallSource {
    /// Its key has only the arguments.
    Version2 {
        repeat_count: u64,
    },
    Current {
        set_digest: u64,
        code: u64,
        start_index: u64,
    },
}

/// The state within one file.
#[derive(Default)]
struct FileScan {
    number: u32,
    predecessor: Option<(u32, u64)>,
    hook: Option<HookVersion>,
    is_worker: bool,
    features: Option<Box<Features>>,
    stack_digest: Option<u64>,
    has_removed_stale_values: bool,
    /// The calls before `Entry::ReplayEnd`, or `None` after it.
    provisional_calls: Option<BTreeMap<u64, EarlierCalls>>,
    /// These count once an accepted message follows them.
    unaccepted_counts: HashMap<ActorId, u64>,
    awaited_counts: Vec<(ActorId, u64)>,
    ended_wait_counts: Vec<(u64, u64)>,
}

impl EarlierFiles {
    pub fn read(directory: &Path, accepted_counts: &HashMap<ActorId, u64>) -> Result<Self> {
        let build_input = |accepted_count| EarlierInput { accepted_count, ..Default::default() };
        let mut files = Self {
            recipients: accepted_counts
                .iter()
                .map(|(id, count)| (*id, build_input(*count)))
                .collect(),
            digest_interval: accepted_counts.values().sum::<u64>() / MAX_DIGEST_COUNT + 1,
            ..Self::default()
        };
        let numbers = list_numbers(directory, "", SUFFIX)?;
        for &number in numbers.iter().skip(1) {
            read_entries(&build_path(directory, number), |_, entry| {
                if let Entry::Digest(recipient, prefix) = entry
                    && let Some(input) = files.recipients.get_mut(&recipient)
                    && input.first_counts.last().is_none_or(|(last, _)| *last != number)
                {
                    input.first_counts.push((number, prefix.count));
                }
            })?;
        }
        for number in numbers {
            let mut scan =
                FileScan { number, provisional_calls: Some(BTreeMap::new()), ..Default::default() };
            let visit = |offset, entry: Entry| files.add_entry(&mut scan, offset, entry);
            let length = read_entries(&build_path(directory, number), visit)?;
            if let Some((number, expected)) = scan.predecessor
                && files.lengths.get(&number).copied().unwrap_or_default() < expected
            {
                let path = build_path(directory, number);
                bail!("{} is damaged or missing: it had {expected} valid bytes", path.display());
            }
            files.has_predecessor_entry |= scan.predecessor.is_some();
            let has_failed = scan.hook.is_some() && scan.provisional_calls.is_some();
            files.failed_replay_count = if has_failed { files.failed_replay_count + 1 } else { 0 };
            files.lengths.insert(number, length);
        }
        Ok(files)
    }

    /// Returns the digest of the first `count` accepted messages, if it is known.
    pub fn get_digest(&self, input: &EarlierInput, count: u64) -> Option<u32> {
        if count == input.accepted_count {
            return input.last_digest;
        }
        let digest = input.digests.get(self.get_digest_index(count)?)?;
        Some(*digest).filter(|digest| *digest != 0)
    }

    pub fn add_unverified_input(&mut self, recipient: ActorId, count: u64) {
        let input = self.recipients.entry(recipient).or_default();
        if count <= input.accepted_count {
            (input.version_1_count, input.awaited_count, input.digests) = (count, 0, Vec::new());
            input.payload_digest_count = count;
        }
        if count == input.accepted_count {
            (input.is_unverified, input.last_digest) = (true, None);
        }
    }

    fn get_digest_index(&self, count: u64) -> Option<usize> {
        count
            .is_multiple_of(self.digest_interval)
            .then_some((count / self.digest_interval) as usize)
    }

    fn add_entry(&mut self, scan: &mut FileScan, offset: u64, entry: Entry) {
        let (file_number, stack_digest) = (scan.number, scan.stack_digest.take());
        let build_call = |key, source, is_failure, value| EarlierCall {
            key,
            source,
            stack_digest,
            is_failure,
            checksum: crc32_iscsi(value),
            file_number,
            offset,
        };
        match entry {
            Entry::Digest(recipient, prefix) => self.add_digest(scan, recipient, prefix),
            Entry::Unverified(recipient, count) => self.add_unverified_input(recipient, count),
            Entry::Predecessor { number, byte_count } => {
                scan.predecessor = Some((number, byte_count))
            }
            Entry::Hook(hook) => scan.hook = Some(hook),
            Entry::Value(key, value) => {
                self.remove_stale_values(scan, key);
                let source = CallSource::Version2 { repeat_count: key.repeat_count };
                let call_key =
                    CallKey { argument_digest: key.argument_digest, ..CallKey::default() };
                let calls = &mut self.calls.entry(key.message_count).or_default().calls;
                calls.push((build_call(call_key, source, false, value), None));
            }
            Entry::ReplayEnd { message_count } => {
                self.calls.split_off(&message_count);
                self.hooks.split_off(&message_count);
                self.hooks.insert(message_count, scan.hook.unwrap_or_default());
                for (count, added) in scan.provisional_calls.take().unwrap_or_default() {
                    let calls = self.calls.entry(count).or_default();
                    calls.calls.extend(added.calls);
                    calls.waits.extend(added.waits);
                }
            }
            Entry::Call { position, key, start_index, is_failure, value } => {
                let code = scan.hook.unwrap_or_default().code;
                let source =
                    CallSource::Current { set_digest: position.set_digest, code, start_index };
                let call = (build_call(key, source, is_failure, value), scan.features.take());
                self.get_calls(scan, position).calls.push(call);
            }
            Entry::Wait(position, counts) => {
                scan.awaited_counts.extend(counts);
                self.get_calls(scan, position).waits.push(position.set_digest);
            }
            Entry::WaitCounts(key, counts) => {
                let total = self.wait_counts.entry(key).or_default();
                total.started_count = total.started_count.max(counts.started_count);
                total.has_several_threads |= counts.has_several_threads;
                // A wait that has ended only in an abandoned launch starts again.
                if scan.provisional_calls.is_none() {
                    total.ended_count = total.ended_count.min(counts.ended_count);
                }
                scan.ended_wait_counts.push((key, counts.ended_count));
            }
            Entry::Sender { is_worker } => {
                scan.is_worker = is_worker;
                self.has_worker_messages = true;
            }
            Entry::Features(features) => scan.features = Some(Box::new(features)),
            Entry::StackDigest(digest) => scan.stack_digest = Some(digest),
            Entry::UnconfirmedSkip(key) => _ = self.polled_wait_keys.insert(key),
            Entry::MaxSendInterval(interval) => {
                self.max_send_interval = self.max_send_interval.max(interval);
            }
        }
    }

    /// Version 2 has no `ReplayEnd`, but it stored a second value for `key` only after its replay.
    /// No accepted input depends on the earlier files' values from there on.
    fn remove_stale_values(&mut self, scan: &mut FileScan, key: ValueKey) {
        let calls = self.calls.get(&key.message_count).filter(|_| !scan.has_removed_stale_values);
        let has_earlier_value = (calls.iter().flat_map(|calls| &calls.calls))
            .take_while(|(call, _)| call.file_number < scan.number)
            .any(|(call, _)| {
                call.key.argument_digest == key.argument_digest
                    && matches!(call.source,
                        CallSource::Version2 { repeat_count } if repeat_count == key.repeat_count)
            });
        if has_earlier_value {
            scan.has_removed_stale_values = true;
            for (_, calls) in self.calls.range_mut(key.message_count..) {
                calls.calls.retain(|(call, _)| call.file_number == scan.number);
            }
        }
    }

    fn get_calls<'a>(
        &'a mut self,
        scan: &'a mut FileScan,
        position: Position,
    ) -> &'a mut EarlierCalls {
        let calls = scan.provisional_calls.as_mut().unwrap_or(&mut self.calls);
        calls.entry(position.message_count).or_default()
    }

    fn add_digest(&mut self, scan: &mut FileScan, recipient: ActorId, prefix: Prefix) {
        let (Prefix { count, digest }, index) = (prefix, self.get_digest_index(prefix.count));
        self.has_version_2_messages |= scan.predecessor.is_some() && scan.hook.is_none();
        let input = self.recipients.get_mut(&recipient);
        let Some(input) = input.filter(|input| (1..=input.accepted_count).contains(&count)) else {
            scan.unaccepted_counts.insert(recipient, count);
            return;
        };
        if count == input.accepted_count {
            (input.is_unverified, input.last_digest) = (false, Some(digest));
        } else if let Some(index) = index {
            input.digests.resize(input.digests.len().max(index + 1), 0);
            input.digests[index] = digest;
        }
        input.version_1_count =
            if scan.predecessor.is_none() { count } else { input.version_1_count.min(count - 1) };
        input.payload_digest_count =
            if scan.hook.is_none() { count } else { input.payload_digest_count.min(count - 1) };
        input.awaited_count = input.awaited_count.min(count - 1);
        input.main_thread_count =
            if scan.is_worker { input.main_thread_count.min(count - 1) } else { count };
        if input.first_counts.iter().any(|&(number, first)| number > scan.number && first <= count)
        {
            scan.unaccepted_counts.insert(recipient, count);
            return;
        }
        for (key, ended_count) in scan.ended_wait_counts.drain(..) {
            let total = self.wait_counts.entry(key).or_default();
            total.ended_count = total.ended_count.max(ended_count);
        }
        if !scan.unaccepted_counts.is_empty() {
            for (recipient, count) in mem::take(&mut scan.unaccepted_counts) {
                self.recipients.entry(recipient).or_default().overtaken_count = count;
            }
        }
        for (recipient, count) in scan.awaited_counts.drain(..) {
            let input = self.recipients.entry(recipient).or_default();
            input.awaited_count = input.awaited_count.max(count);
        }
    }
}
