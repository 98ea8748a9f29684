//! Reads the earlier drivers' files. An entry counts only if an accepted message follows it in its
//! file: nothing depends on any other, and it may be from after the checkpoint that was restored.

use std::collections::HashMap;
use std::mem;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use seqmail::ActorId;

use super::calls::{RecordedCall, RecordedCalls, RecordedWaits};
use super::file::{CallId, Entry, FileStart, Prefix, SUFFIX, build_path, read_entries};
use super::migration::ConvertedInput;
use super::value_types::{ValueId, ValueTypes};
use crate::launch::shared_file::list_numbers;

/// Above this many accepted messages, only every few are compared, and each recipient's last.
const MAX_DIGEST_COUNT: u64 = 1 << 26;

#[derive(Default)]
pub struct EarlierFiles {
    pub recipients: HashMap<ActorId, EarlierInput>,
    pub calls: RecordedCalls,
    pub value_types: ValueTypes,
    pub converted: ConvertedInput,
    pub max_send_interval: Duration,
    /// That of the last file with an accepted message.
    pub continuation_count: u32,
    pub last_number: u32,
    /// The valid length of that file.
    pub last_bytes: u64,
}

/// Of one recipient.
#[derive(Default)]
pub struct EarlierInput {
    pub accepted_count: u64,
    /// The last accepted message from the hook's thread.
    pub hook_thread_count: u64,
    /// For each continuation count, the last message that was accepted or precedes an accepted one.
    known_counts: Vec<(u32, u64)>,
    /// The digest at `accepted_count`, if a file has it.
    last_digest: Option<u32>,
    is_unverified: bool,
    /// One for each `digest_interval` messages. 0 is unknown.
    digests: Vec<u32>,
    digest_interval: u64,
    /// The number of each later file with a message, and its first count. No earlier file's message
    /// with that count or a higher one has been accepted, except in an abandoned launch.
    first_counts: Vec<(u32, u64)>,
}

/// One file, with the entries that wait for an accepted message.
#[derive(Default)]
struct FileScan {
    number: u32,
    start: FileStart,
    unaccepted_counts: HashMap<ActorId, u64>,
    /// Whether the previous entry was `Entry::HookThreadKey`.
    is_hook_thread_key: bool,
    calls: Vec<(CallId, RecordedCall)>,
    waits: Vec<(u64, RecordedWaits)>,
    value_digests: Vec<(ValueId, u64)>,
}

impl EarlierFiles {
    pub fn read(directory: &Path, accepted_counts: &HashMap<ActorId, u64>) -> Result<Self> {
        let digest_interval = accepted_counts.values().sum::<u64>() / MAX_DIGEST_COUNT + 1;
        let mut files = Self::default();
        for (&recipient, &accepted_count) in accepted_counts {
            let input = EarlierInput { accepted_count, digest_interval, ..Default::default() };
            files.recipients.insert(recipient, input);
        }
        let numbers = list_numbers(directory, "", SUFFIX)?;
        for &number in numbers.iter().skip(1) {
            read_entries(&build_path(directory, number), |_, entry| {
                if let Entry::Message { recipient, prefix, .. } = entry
                    && let Some(input) = files.recipients.get_mut(&recipient)
                    && input.first_counts.last().is_none_or(|(last, _)| *last != number)
                {
                    input.first_counts.push((number, prefix.count));
                }
            })?;
        }
        for number in numbers {
            let mut scan = FileScan { number, ..Default::default() };
            let visit = |offset, entry: Entry| files.add_entry(&mut scan, offset, entry);
            let length = read_entries(&build_path(directory, number), visit)?;
            let expected = scan.start.predecessor_bytes;
            ensure!(
                number == files.last_number + 1 && files.last_bytes >= expected,
                "{} is damaged or missing: it had {expected} valid bytes",
                build_path(directory, number.saturating_sub(1)).display()
            );
            (files.last_number, files.last_bytes) = (number, length);
        }
        let lacks_digest = |input: &EarlierInput| {
            input.accepted_count > 0 && input.last_digest.is_none() && !input.is_unverified
        };
        let missing = files.recipients.iter().filter(|(_, input)| lacks_digest(input));
        if let Some((recipient, count)) = missing.map(|(id, it)| (id, it.accepted_count)).min() {
            anyhow::bail!(
                "{} has no digest of the {count} input messages that actor {recipient} has \
                 accepted, so a file in it is damaged or missing. Restore it",
                directory.display()
            );
        }
        Ok(files)
    }

    fn add_entry(&mut self, scan: &mut FileScan, offset: u64, entry: Entry) {
        let (file_number, continuation_count) = (scan.number, scan.start.continuation_count);
        let is_hook_thread_key = mem::take(&mut scan.is_hook_thread_key);
        match entry {
            Entry::HookThreadKey => scan.is_hook_thread_key = true,
            Entry::Schema { digest, schema } => self.value_types.add_schema(digest, schema),
            Entry::ValueType { id, digest } => scan.value_digests.push((id, digest)),
            Entry::Start(start) => scan.start = start,
            Entry::Message { recipient, prefix, is_from_hook_thread } => {
                self.add_message(scan, recipient, prefix, is_from_hook_thread);
            }
            Entry::Call { id, signature, is_failure, .. } => scan.calls.push((
                id,
                RecordedCall {
                    signature,
                    is_failure,
                    is_hook_thread_key,
                    continuation_count,
                    file_number,
                    offset,
                },
            )),
            Entry::Waits { message_count, set_digest, ended_count } => {
                let waits = RecordedWaits { set_digest, ended_count, continuation_count };
                scan.waits.push((message_count, waits));
            }
            Entry::MaxSendInterval(interval) => {
                self.max_send_interval = self.max_send_interval.max(interval);
            }
            Entry::Unverified(recipient, count) => {
                let Some(input) = self.recipients.get_mut(&recipient) else { return };
                let later_files =
                    input.first_counts.iter().filter(|(number, _)| *number > file_number);
                let count = (later_files.map(|(_, first)| first.saturating_sub(1)))
                    .fold(count.min(input.accepted_count), u64::min);
                (input.is_unverified, input.last_digest) = (count == input.accepted_count, None);
                (input.digests, input.known_counts) = (Vec::new(), vec![(0, count)]);
                self.converted.add_accepted_message(1, recipient, count);
            }
            Entry::ConvertedCall(call) => self.converted.add_call(call),
        }
    }

    fn add_message(
        &mut self,
        scan: &mut FileScan,
        recipient: ActorId,
        Prefix { count, digest }: Prefix,
        is_from_hook_thread: bool,
    ) {
        let input = self.recipients.get_mut(&recipient).filter(|input| {
            let is_replaced = |&(number, first)| number > scan.number && first <= count;
            (1..=input.accepted_count).contains(&count)
                && !input.first_counts.iter().any(is_replaced)
        });
        let Some(input) = input else {
            scan.unaccepted_counts.insert(recipient, count);
            return;
        };
        if count == input.accepted_count {
            (input.is_unverified, input.last_digest) = (false, Some(digest));
        } else if let Some(index) = input.get_digest_index(count) {
            input.digests.resize(input.digests.len().max(index + 1), 0);
            input.digests[index] = digest;
        }
        if is_from_hook_thread {
            input.hook_thread_count = count;
        }
        self.continuation_count = scan.start.continuation_count;
        input.add_known_message(self.continuation_count, count);
        self.converted.add_accepted_message(scan.start.source_version, recipient, count);
        for (recipient, count) in mem::take(&mut scan.unaccepted_counts) {
            let input = self.recipients.entry(recipient).or_default();
            input.add_known_message(self.continuation_count, count);
        }
        scan.calls.drain(..).for_each(|(id, call)| self.calls.add_call(id, call));
        scan.value_digests
            .drain(..)
            .for_each(|(id, digest)| self.value_types.add_value(id, digest));
        scan.waits.drain(..).for_each(|(count, waits)| self.calls.add_waits(count, waits));
    }
}

impl EarlierInput {
    /// Returns the digest of the first `count` accepted messages, if it is known.
    pub fn get_digest(&self, count: u64) -> Option<u32> {
        if count == self.accepted_count {
            return self.last_digest;
        }
        self.digests.get(self.get_digest_index(count)?).copied().filter(|digest| *digest != 0)
    }

    pub fn remove_digests(&mut self) {
        self.digests = Vec::new();
    }

    /// Returns that of the first run that has sent message `count`, or `None` for a new message.
    pub fn find_continuation_count(&self, count: u64) -> Option<u32> {
        self.known_counts.iter().find(|(_, last)| count <= *last).map(|(found, _)| *found)
    }

    fn add_known_message(&mut self, continuation_count: u32, count: u64) {
        match self.known_counts.last_mut() {
            Some((other, last)) if *other == continuation_count => *last = count.max(*last),
            _ => self.known_counts.push((continuation_count, count)),
        }
    }

    fn get_digest_index(&self, count: u64) -> Option<usize> {
        (count.is_multiple_of(self.digest_interval))
            .then(|| (count / self.digest_interval) as usize)
    }
}
