//! Lets a new driver repeat the input hook with the values that it saw, and detects other input.
//!
//! Before each new send, the driver syncs the values that the hook has observed, and a digest of
//! all of that recipient's input so far. The next driver returns those values again, and compares
//! the digest at the accepted count with that of the messages that it skips. Each driver has its
//! own file, because a replaced one may still be writing, and a later file overrides an earlier one.

mod file;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use crc_fast::{CrcAlgorithm, Digest, checksum};
use seqmail::ActorId;

pub use self::file::ValueKey;
use self::file::{Entry, HEADER, Prefix, read_entries, read_value};
use super::shared_file::{Writer, create_directory, list_numbers};

pub struct InputLog {
    directory: PathBuf,
    number: u32,
    synced_bytes: u64,
    /// The entries after `synced_bytes`.
    unsynced: Vec<u8>,
    /// What this run of the hook has sent to each recipient, skipped messages included.
    prefixes: HashMap<ActorId, Prefix>,
    message_count: u64,
    earlier: EarlierFiles,
    has_unverified_input: bool,
    /// The accepted messages that the hook has not repeated yet.
    skip_count: u64,
    /// Since the last message: the calls for each argument digest, and the size of their values.
    repeat_counts: HashMap<u64, u64>,
    value_bytes: usize,
    total_value_bytes: usize,
}

impl InputLog {
    /// Fails unless it finds a digest for each of `accepted_counts`. With `may_lack_digests`, a run
    /// that has no file of the current version needs none.
    pub fn open(
        directory: &Path,
        writer: &Writer,
        accepted_counts: &HashMap<ActorId, u64>,
        may_lack_digests: bool,
    ) -> Result<Self> {
        create_directory(directory)?;
        let mut earlier = EarlierFiles::read(directory, accepted_counts)?;
        let (last_number, byte_count) = earlier.lengths.pop_last().unwrap_or_default();
        let mut content = HEADER.to_vec();
        Entry::Predecessor { number: last_number, byte_count }.append_to(&mut content);
        let missing: BTreeMap<_, _> = (accepted_counts.iter())
            .filter(|(recipient, count)| **count > 0 && !earlier.digests.contains_key(*recipient))
            .collect();
        for (&recipient, &count) in missing {
            ensure!(
                may_lack_digests && !earlier.has_current_version,
                "{} has no digest of the {count} input messages that actor {recipient} has \
                 accepted, so a file in it is damaged or missing. Restore it",
                directory.display()
            );
            Entry::Unverified(recipient, count).append_to(&mut content);
            earlier.digests.insert(recipient, None);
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
            message_count: 0,
            has_unverified_input: earlier.digests.values().any(Option::is_none),
            earlier,
            skip_count: accepted_counts.values().sum(),
            repeat_counts: HashMap::new(),
            value_bytes: 0,
            total_value_bytes: 0,
        })
    }

    /// Fails if the recipient's messages up to this one differ from those that were accepted.
    pub fn verify_message(&mut self, recipient: ActorId, payload: &[u8]) -> Result<()> {
        let prefix = self.extend_prefix(recipient, payload)?;
        self.skip_count = self.skip_count.saturating_sub(1);
        let accepted = self.earlier.digests.get(&recipient).copied().flatten();
        ensure!(
            accepted.is_none_or(|accepted| accepted.count != prefix.count || accepted == prefix),
            "the first {} input messages to actor {recipient} differ from those that it has \
             accepted. Restore the input files, or pass another --run-dir. The hook must seed its \
             random numbers, take any other varying value from run.record, and send no type whose \
             encoding varies, such as a HashMap. After --from, send changed parameters from \
             on_continue",
            prefix.count
        );
        Ok(())
    }

    /// Call it, and then `sync_file`, before the message is sent.
    pub fn record_message(&mut self, recipient: ActorId, payload: &[u8]) -> Result<()> {
        let prefix = self.extend_prefix(recipient, payload)?;
        Entry::Digest(recipient, prefix).append_to(&mut self.unsynced);
        Ok(())
    }

    pub fn start_call(&mut self, arguments: &[u8]) -> ValueKey {
        let argument_digest = checksum(CrcAlgorithm::Crc64Nvme, arguments);
        let count = self.repeat_counts.entry(argument_digest).or_default();
        *count += 1;
        ValueKey { message_count: self.message_count, argument_digest, repeat_count: *count - 1 }
    }

    /// Returns an earlier driver's value only if accepted input follows it. Any other may be from
    /// after the checkpoint that was restored, and nothing depends on it.
    pub fn find_value(&self, key: ValueKey) -> Result<Option<Vec<u8>>> {
        if self.skip_count == 0 {
            return Ok(None);
        }
        let Some(&(number, offset)) = self.earlier.values.get(&key) else {
            ensure!(
                !self.has_unverified_input,
                "the input hook reads a value that was not recorded, and the input that follows \
                 it was accepted under launch.verify_input = false, so it cannot be repeated \
                 safely. Remove the read, or pass another --run-dir"
            );
            return Ok(None);
        };
        read_value(&build_path(&self.directory, number), offset).map(Some)
    }

    /// The value is written with the next message, so a hook that sends no more stores nothing.
    pub fn record_value(&mut self, key: ValueKey, value: &[u8]) {
        self.value_bytes = self.value_bytes.saturating_add(value.len() + VALUE_OVERHEAD_BYTES);
        if self.value_bytes <= MAX_VALUE_BYTES {
            Entry::Value(key, value).append_to(&mut self.unsynced);
        }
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

    fn extend_prefix(&mut self, recipient: ActorId, payload: &[u8]) -> Result<Prefix> {
        if self.value_bytes > 0 {
            self.check_value_bytes()?;
        }
        self.message_count += 1;
        if !self.repeat_counts.is_empty() {
            self.repeat_counts = HashMap::new();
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

#[derive(Default)]
struct EarlierFiles {
    /// The prefix that each recipient has accepted, or `None` if it is unverified.
    digests: HashMap<ActorId, Option<Prefix>>,
    /// The file's number and the offset.
    values: HashMap<ValueKey, (u32, u64)>,
    /// The valid length for each file's number.
    lengths: BTreeMap<u32, u64>,
    has_current_version: bool,
}

impl EarlierFiles {
    fn read(directory: &Path, accepted_counts: &HashMap<ActorId, u64>) -> Result<Self> {
        let mut files = Self::default();
        for number in list_numbers(directory, "", SUFFIX)? {
            let mut predecessor = None;
            let is_accepted = |recipient, count| accepted_counts.get(&recipient) == Some(&count);
            let visit = |offset, entry: Entry| match entry {
                Entry::Digest(recipient, prefix) if is_accepted(recipient, prefix.count) => {
                    files.digests.insert(recipient, Some(prefix));
                }
                Entry::Unverified(recipient, count) if is_accepted(recipient, count) => {
                    files.digests.insert(recipient, None);
                }
                Entry::Digest(..) | Entry::Unverified(..) => {}
                Entry::Value(key, _) => drop(files.values.insert(key, (number, offset))),
                Entry::Predecessor { number, byte_count } => {
                    predecessor = Some((number, byte_count));
                }
            };
            let length = read_entries(&build_path(directory, number), visit)?;
            if let Some((number, expected)) = predecessor
                && files.lengths.get(&number).copied().unwrap_or_default() < expected
            {
                let path = build_path(directory, number);
                bail!("{} is damaged or missing: it had {expected} valid bytes", path.display());
            }
            files.has_current_version |= predecessor.is_some();
            files.lengths.insert(number, length);
        }
        Ok(files)
    }
}

fn build_path(directory: &Path, number: u32) -> PathBuf {
    directory.join(format!("{number}{SUFFIX}"))
}
