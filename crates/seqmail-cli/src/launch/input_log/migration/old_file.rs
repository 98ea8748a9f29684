//! The input logs of versions 1 to 3.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use crc_fast::crc32_iscsi;
use seqmail::ActorId;
use serde::{Deserialize, Serialize};

use crate::launch::input_log::CallResult;
use crate::launch::input_log::file::{Position, Prefix, build_header, decode_frame, read_frames};

pub const SUFFIX: &str = ".digests";

/// Version 1 has only digests, and version 2 the first four. A position counts all threads.
#[derive(Serialize, Deserialize)]
pub enum OldEntry<'a> {
    Digest(ActorId, Prefix),
    /// Only in version 2. `repeat_count` counts the earlier calls that have the same other fields.
    Value {
        message_count: u64,
        argument_digest: u64,
        repeat_count: u64,
        value: &'a [u8],
    },
    Predecessor {
        number: u32,
        byte_count: u64,
    },
    Unverified(ActorId, u64),
    Hook([u64; 2]),
    /// From this message count on, the file replaces the calls of the earlier ones. Without this
    /// entry, its own calls do not count.
    ReplayEnd(u64),
    Call {
        position: Position,
        argument_digest: u64,
        site: [u64; 3],
        /// The digest of no bytes in the hook's thread.
        thread_digest: u64,
        task_digest: u64,
        start_index: u64,
        is_failure: bool,
        value: &'a [u8],
    },
    Wait(Position, Vec<(ActorId, u64)>),
    /// In the hook's thread, `key` is its number of messages. In any other, it is a digest.
    WaitCounts {
        key: u64,
        started_count: u64,
        ended_count: u64,
        has_several_threads: bool,
    },
    /// Which thread sends the following messages. A file starts with the hook's.
    Sender {
        is_worker: bool,
    },
    Features([Vec<u64>; 2]),
    MaxSendInterval(Duration),
    StackDigest(u64),
    UnconfirmedSkip(u64),
}

pub fn build_path(directory: &Path, number: u32) -> PathBuf {
    directory.join(format!("{number}{SUFFIX}"))
}

/// Visits each entry with the file's version and its offset. Returns the version and the valid
/// length.
pub fn read_entries(path: &Path, mut visit: impl FnMut(u8, u64, OldEntry)) -> Result<(u8, u64)> {
    let describe = || format!("cannot read {}", path.display());
    let (header_bytes, mut header) = (build_header(1).len(), Vec::new());
    (File::open(path).and_then(|file| file.take(header_bytes as u64).read_to_end(&mut header)))
        .with_context(describe)?;
    let version = (1..3).find(|version| header == build_header(*version)).unwrap_or(3);
    if version > 1 {
        let visit =
            |offset, body: &[u8]| postcard::from_bytes(body).map(|it| visit(version, offset, it));
        return Ok((version, read_frames(path, version, visit)?));
    }
    // Each record is a recipient, a prefix and the checksum of both.
    let content = fs::read(path).with_context(describe)?;
    let mut bytes = &content[header_bytes..];
    while let Ok(((recipient, prefix), rest)) = postcard::take_from_bytes(bytes)
        && let Ok((checksum, next)) = postcard::take_from_bytes::<u32>(rest)
        && checksum == crc32_iscsi(&bytes[..bytes.len() - rest.len()])
    {
        visit(version, 0, OldEntry::Digest(recipient, prefix));
        bytes = next;
    }
    Ok((version, header_bytes as u64))
}

pub fn read_result(path: &Path, offset: u64) -> Result<CallResult> {
    decode_frame(path, offset, |body| match postcard::from_bytes(body).ok()? {
        OldEntry::Call { is_failure: true, value, .. } => Some(Err(value.to_vec())),
        OldEntry::Call { value, .. } | OldEntry::Value { value, .. } => Some(Ok(value.to_vec())),
        _ => None,
    })
}
