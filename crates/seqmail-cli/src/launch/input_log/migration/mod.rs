//! Converts the input logs of versions 1 to 3, once, into a subdirectory.
//!
//! The old files stay as they are. They hold the recorded values, and their release can still use
//! them. If it does, the subdirectory gets another name, and the conversion is repeated.

mod converted;
mod old_file;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use seqmail::ActorId;

pub use self::converted::{ConvertedCall, ConvertedInput};
use self::old_file::{OldEntry, read_entries};
use super::compute_digest;
use super::file::{Entry, FileStart, append_frame, build_path, encode_start};
use crate::launch::shared_file::{Writer, create_directory, list_numbers};

/// Returns the directory of the current version's files. It can be repeated after an interruption.
pub fn convert_files(
    directory: &Path,
    writer: &Writer,
    accepted_counts: &HashMap<ActorId, u64>,
    may_lack_digests: bool,
) -> Result<PathBuf> {
    let numbers = list_numbers(directory, "", old_file::SUFFIX)?;
    let target = match numbers.last() {
        Some(number) => directory.join(format!("converted-{number}")),
        None if may_lack_digests => directory.to_owned(),
        None => return Ok(directory.to_owned()),
    };
    // Each old file has one, and the last one has the calls.
    let last_path = build_path(&target, numbers.len() as u32 + 1);
    if last_path.try_exists()? {
        return Ok(target);
    }
    create_directory(&target)?;
    let mut conversion = Conversion::default();
    for (new_number, &number) in (1..).zip(&numbers) {
        let content = conversion.convert_file(directory, number)?;
        writer.publish_bytes(&build_path(&target, new_number), &content)?;
    }
    let mut content = conversion.encode_start(1);
    if may_lack_digests && conversion.max_version <= 1 {
        for (&recipient, &count) in accepted_counts {
            if conversion.last_counts.get(&recipient).is_none_or(|last| *last < count) {
                append_frame(&mut content, &Entry::Unverified(recipient, count));
            }
        }
    }
    for call in conversion.calls.into_values() {
        append_frame(&mut content, &Entry::ConvertedCall(call));
    }
    writer.publish_bytes(&last_path, &content)?;
    Ok(target)
}

/// Whether a driver that has written version 1 to 3 may have sent a message.
pub fn has_messages_of_earlier_release(directory: &Path) -> Result<bool> {
    let mut has_messages = false;
    let numbers = directory.exists().then(|| list_numbers(directory, "", old_file::SUFFIX));
    for number in numbers.transpose()?.into_iter().flatten() {
        read_entries(&old_file::build_path(directory, number), |_, _, entry| {
            has_messages |= matches!(entry, OldEntry::Digest(..) | OldEntry::Unverified(..));
        })?;
    }
    Ok(has_messages)
}

/// A call's message count, and its order there: version 2's argument digest and repeat count, or
/// version 3's file number and start index.
type CallOrder = (u64, u8, u64, u64);

/// Above any thread's number of messages, and below all but one in 2^24 digests.
const MAX_MESSAGE_COUNT: u64 = 1 << 40;

#[derive(Default)]
struct Conversion {
    /// The valid length of each old file.
    lengths: HashMap<u32, u64>,
    last_content_bytes: u64,
    max_version: u8,
    last_counts: HashMap<ActorId, u64>,
    has_worker_messages: bool,
    calls: BTreeMap<CallOrder, ConvertedCall>,
}

/// The state within one old file.
#[derive(Default)]
struct FileConversion {
    number: u32,
    entries: Vec<u8>,
    predecessor: (u32, u64),
    is_worker: bool,
    has_ended_replay: bool,
    /// Those of version 3 before `OldEntry::ReplayEnd`.
    provisional_calls: BTreeMap<CallOrder, ConvertedCall>,
    /// That of the last `OldEntry::WaitCounts` of the hook's thread.
    ended_wait_count: u64,
}

impl Conversion {
    fn encode_start(&self, source_version: u8) -> Vec<u8> {
        let predecessor_bytes = self.last_content_bytes;
        encode_start(FileStart { predecessor_bytes, continuation_count: 0, source_version })
    }

    fn convert_file(&mut self, directory: &Path, number: u32) -> Result<Vec<u8>> {
        let mut file = FileConversion { number, ..Default::default() };
        let visit = |version, offset, entry: OldEntry| {
            if let Some(entry) = self.convert_entry(&mut file, version, offset, entry) {
                append_frame(&mut file.entries, &entry);
            }
        };
        let (version, length) = read_entries(&old_file::build_path(directory, number), visit)?;
        let (predecessor, expected) = file.predecessor;
        ensure!(
            self.lengths.get(&predecessor).copied().unwrap_or_default() >= expected,
            "{} is damaged or missing: it had {expected} valid bytes",
            old_file::build_path(directory, predecessor).display()
        );
        self.lengths.insert(number, length);
        self.max_version = self.max_version.max(version);
        let content = [self.encode_start(version), file.entries].concat();
        self.last_content_bytes = content.len() as u64;
        Ok(content)
    }

    fn convert_entry(
        &mut self,
        file: &mut FileConversion,
        version: u8,
        offset: u64,
        entry: OldEntry,
    ) -> Option<Entry<'static>> {
        let file_number = file.number;
        let build_call = |message_count, argument_digest, value| ConvertedCall {
            message_count,
            set_digest: None,
            argument_digest,
            is_from_hook_thread: None,
            value_digest: compute_digest(value),
            file_number,
            offset,
        };
        match entry {
            OldEntry::Digest(recipient, prefix) => {
                self.last_counts.insert(recipient, prefix.count);
                // Versions 1 and 2 do not say which thread has sent a message.
                let is_from_hook_thread = version == 3 && !file.is_worker;
                return Some(Entry::Message { recipient, prefix, is_from_hook_thread });
            }
            OldEntry::Unverified(recipient, count) => {
                return Some(Entry::Unverified(recipient, count));
            }
            OldEntry::MaxSendInterval(interval) if self.has_worker_messages => {
                return Some(Entry::MaxSendInterval(interval));
            }
            OldEntry::WaitCounts { key, ended_count, .. } if key < MAX_MESSAGE_COUNT => {
                file.ended_wait_count = ended_count;
                return Some(Entry::Waits { message_count: key, set_digest: None, ended_count });
            }
            // It follows the `WaitCounts` of the same wait, and adds the digest of the messages.
            OldEntry::Wait(position, _) if !self.has_worker_messages && !file.is_worker => {
                let (message_count, set_digest) = (position.message_count, position.set_digest);
                let ended_count = std::mem::take(&mut file.ended_wait_count);
                return Some(Entry::Waits {
                    message_count,
                    set_digest: Some(set_digest),
                    ended_count,
                });
            }
            OldEntry::Predecessor { number, byte_count } => file.predecessor = (number, byte_count),
            OldEntry::Sender { is_worker } => {
                (file.is_worker, self.has_worker_messages) = (is_worker, true);
            }
            OldEntry::Value { message_count, argument_digest, repeat_count, value } => {
                let order = (message_count, version, argument_digest, repeat_count);
                // Version 2 stored a second value for a call only after its replay.
                if !file.has_ended_replay && self.calls.contains_key(&order) {
                    self.end_replay(file, message_count);
                }
                self.calls.insert(order, build_call(message_count, argument_digest, value));
            }
            OldEntry::ReplayEnd(message_count) => self.end_replay(file, message_count),
            OldEntry::Call {
                position, argument_digest, thread_digest, start_index, value, ..
            } => {
                let call = ConvertedCall {
                    set_digest: Some(position.set_digest),
                    is_from_hook_thread: Some(thread_digest == compute_digest(&[])),
                    ..build_call(position.message_count, argument_digest, value)
                };
                let calls = match file.has_ended_replay {
                    true => &mut self.calls,
                    false => &mut file.provisional_calls,
                };
                calls.insert((call.message_count, version, file_number.into(), start_index), call);
            }
            _ => {}
        }
        None
    }

    /// No accepted input depends on the earlier files' values from `message_count` on.
    fn end_replay(&mut self, file: &mut FileConversion, message_count: u64) {
        file.has_ended_replay = true;
        self.calls
            .retain(|_, it| it.message_count < message_count || it.file_number == file.number);
        self.calls.append(&mut file.provisional_calls);
    }
}
