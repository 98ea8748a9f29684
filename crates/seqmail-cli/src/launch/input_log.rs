//! Detects an input hook that repeats its messages with other content.
//!
//! Before each new send, the driver syncs a digest of all of that recipient's input so far. The
//! next driver compares the digest at the accepted count with that of the messages that it skips.
//! Each driver has its own file, because a replaced one may still be writing.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use crc_fast::{CrcAlgorithm, Digest, crc32_iscsi};
use seqmail::ActorId;
use serde::{Deserialize, Serialize};

use super::shared_file::{create_directory, list_numbers, publish_text};

pub struct InputLog {
    path: PathBuf,
    file: BufWriter<File>,
    /// What this run of the hook has sent to each recipient, skipped messages included.
    prefixes: HashMap<ActorId, Prefix>,
    /// The prefix that each recipient has accepted.
    accepted_prefixes: HashMap<ActorId, Prefix>,
}

impl InputLog {
    /// Fails unless it finds a digest for each of `accepted_counts`.
    pub fn open(directory: &Path, accepted_counts: &HashMap<ActorId, u64>) -> Result<Self> {
        create_directory(directory)?;
        let build_path = |number: u32| directory.join(format!("{number}{SUFFIX}"));
        let (mut accepted_prefixes, mut number) = (HashMap::new(), 0);
        for earlier_number in list_numbers(directory, "", SUFFIX)? {
            number = earlier_number;
            let path = build_path(number);
            read_records(&path, |recipient, prefix| {
                if accepted_counts.get(&recipient) == Some(&prefix.count) {
                    accepted_prefixes.insert(recipient, prefix);
                }
            })
            .with_context(|| format!("cannot read {}", path.display()))?;
        }
        let missing = accepted_counts.iter().filter(|(recipient, count)| {
            **count > 0 && !accepted_prefixes.contains_key(*recipient)
        });
        if let Some((recipient, count)) = missing.min() {
            bail!(
                "{} has no digest of the {count} input messages that actor {recipient} has \
                 accepted, so a file in it is damaged or missing. Restore it or, if the input is \
                 unchanged, set launch.verify_input = false",
                directory.display()
            );
        }
        let path = loop {
            number += 1;
            if publish_text(&build_path(number), HEADER)? {
                break build_path(number);
            }
        };
        let file = (File::options().append(true).open(&path))
            .with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { path, file: BufWriter::new(file), prefixes: HashMap::new(), accepted_prefixes })
    }

    /// Fails if the recipient's messages up to this one differ from those that were accepted.
    pub fn verify_message(&mut self, recipient: ActorId, payload: &[u8]) -> Result<()> {
        let prefix = self.extend_prefix(recipient, payload);
        let accepted = self.accepted_prefixes.get(&recipient);
        ensure!(
            accepted.is_none_or(|accepted| accepted.count != prefix.count || *accepted == prefix),
            "the first {} input messages to actor {recipient} differ from those that it has \
             accepted. Restore the input files and seed the hook's random numbers, or pass another \
             --run-dir. If only their encoding varies, as that of a HashMap or a pickled tensor \
             does, set launch.verify_input = false",
            prefix.count
        );
        Ok(())
    }

    /// Call it, and then `sync_file`, before the message is sent.
    pub fn record_message(&mut self, recipient: ActorId, payload: &[u8]) -> Result<()> {
        let prefix = self.extend_prefix(recipient, payload);
        let record = Record { recipient, prefix, checksum: compute_checksum(recipient, prefix) };
        let mut buffer = [0; MAX_RECORD_BYTES];
        (self.file.write_all(postcard::to_slice(&record, &mut buffer)?))
            .with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub fn sync_file(&mut self) -> Result<()> {
        (self.file.flush().and_then(|()| self.file.get_ref().sync_data()))
            .with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn extend_prefix(&mut self, recipient: ActorId, payload: &[u8]) -> Prefix {
        let prefix = self.prefixes.entry(recipient).or_default();
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        digest.update(&prefix.digest.to_le_bytes());
        digest.update(&(payload.len() as u64).to_le_bytes());
        digest.update(payload);
        *prefix = Prefix { count: prefix.count + 1, digest: digest.finalize() as u32 };
        *prefix
    }
}

const SUFFIX: &str = ".digests";
const HEADER: &str = "seqmail input digests, version 1\n";
const MAX_RECORD_BYTES: usize = 40;

/// The first `count` messages to one recipient.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Prefix {
    count: u64,
    digest: u32,
}

#[derive(Serialize, Deserialize)]
struct Record {
    recipient: ActorId,
    prefix: Prefix,
    checksum: u32,
}

/// Stops at the first invalid record. A power loss can tear the end of the file, whose messages
/// were never sent. Any other damage leaves an accepted count without its digest.
fn read_records(path: &Path, mut visit: impl FnMut(ActorId, Prefix)) -> Result<()> {
    let mut reader = BufReader::new(File::open(path)?);
    let header = io::read_to_string(reader.by_ref().take(HEADER.len() as u64))?;
    ensure!(header == HEADER, "expected the header {HEADER:?}, not {header:?}");
    while let Ok((Record { recipient, prefix, checksum }, _)) =
        postcard::from_io((&mut reader, &mut []))
        && checksum == compute_checksum(recipient, prefix)
    {
        visit(recipient, prefix);
    }
    Ok(())
}

fn compute_checksum(recipient: ActorId, prefix: Prefix) -> u32 {
    let mut buffer = [0; MAX_RECORD_BYTES];
    crc32_iscsi(postcard::to_slice(&(recipient, prefix), &mut buffer).expect("a record fits"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const RECIPIENT: ActorId = ActorId { group: u16::MAX, key: u64::MAX };

    /// Runs a hook that sends `payloads`, of which `accepted_count` are skipped.
    fn run_hook(directory: &Path, accepted_count: usize, payloads: &[&str]) -> Result<()> {
        let mut log = InputLog::open(directory, &[(RECIPIENT, accepted_count as u64)].into())?;
        let (skipped, sent) = payloads.split_at(accepted_count);
        skipped.iter().try_for_each(|text| log.verify_message(RECIPIENT, text.as_bytes()))?;
        sent.iter().try_for_each(|text| log.record_message(RECIPIENT, text.as_bytes()))
    }

    #[test]
    fn only_accepted_messages_must_be_repeated() {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        run_hook(directory, 0, &["ab", "c", "d"]).unwrap();
        for changed in [["xb", "c"], ["c", "ab"], ["a", "bc"]] {
            let error = run_hook(directory, 2, &changed).unwrap_err().to_string();
            assert!(error.starts_with("the first 2 input messages"), "{error}");
        }
        run_hook(directory, 2, &["ab", "c", "e"]).unwrap();
        run_hook(directory, 3, &["ab", "c", "e"]).unwrap();
        assert!(run_hook(directory, 3, &["ab", "c", "d"]).is_err());
        // An older checkpoint.
        assert!(run_hook(directory, 1, &["x"]).is_err());
    }

    #[test]
    fn invalid_record_is_an_error_only_if_an_accepted_message_needs_it() {
        let directory = tempfile::tempdir().unwrap();
        let (directory, path) = (directory.path(), directory.path().join("1.digests"));
        run_hook(directory, 0, &["a", "b", "c"]).unwrap();
        let mut bytes = std::fs::read(&path).unwrap();
        let index = (HEADER.len() + bytes.len()) / 2;
        bytes[index] ^= 1;
        std::fs::write(&path, bytes).unwrap();
        run_hook(directory, 1, &["a"]).unwrap();
        assert!(run_hook(directory, 1, &["x"]).is_err());
        for payloads in [&["a", "x"][..], &["a", "b", "x"]] {
            let error = run_hook(directory, payloads.len(), payloads).unwrap_err().to_string();
            assert!(
                error.contains(&format!("no digest of the {} input", payloads.len())),
                "{error}"
            );
        }
        std::fs::remove_file(path).unwrap();
        assert!(run_hook(directory, 1, &["a"]).is_err());
    }
}
