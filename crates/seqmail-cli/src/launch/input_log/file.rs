//! The format of one driver's input log.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use crc_fast::crc32_iscsi;
use seqmail::{ActorId, Schema};
use serde::{Deserialize, Serialize};

use super::migration::ConvertedCall;
use super::value_types::ValueId;
use super::{CallKind, CallResult, compute_digest};

pub const VERSION: u8 = 4;
pub const SUFFIX: &str = ".input";

/// Stored as its length, its checksum and its `postcard` encoding.
#[derive(Serialize, Deserialize)]
pub enum Entry<'a> {
    /// The first entry of each file.
    Start(FileStart),
    Message {
        recipient: ActorId,
        prefix: Prefix,
        is_from_hook_thread: bool,
    },
    /// The result of a read, a record or a wait, except the end of a wait without a key.
    Call {
        id: CallId,
        signature: CallSignature,
        is_failure: bool,
        value: &'a [u8],
    },
    /// The hook's thread has ended `ended_count` waits without a key since its last message.
    /// Only a converted file lacks `set_digest`.
    Waits {
        message_count: u64,
        set_digest: Option<u64>,
        ended_count: u64,
    },
    /// The longest time so far that another thread than the hook's has taken for its next message.
    MaxSendInterval(Duration),
    /// Only in a converted file: that many messages were accepted without digests.
    Unverified(ActorId, u64),
    /// Only in a converted file.
    ConvertedCall(ConvertedCall),
    /// The next entry is a call with a key of the hook's thread.
    HookThreadKey,
    /// Precedes the file's first `ValueType` with that `digest`.
    Schema {
        digest: u64,
        schema: Schema,
    },
    /// Precedes the result of a record, or the message of a request.
    ValueType {
        id: ValueId,
        digest: u64,
    },
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct FileStart {
    /// The valid length of the previous file, whose entries later input may depend on.
    pub predecessor_bytes: u64,
    /// The number of runs that the driver's run continues.
    pub continuation_count: u32,
    /// The version that the file was converted from, or `VERSION`.
    pub source_version: u8,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CallId {
    Key(String),
    /// In the hook's thread, with the number of its reads and records since its last message.
    Position(Position, u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallSignature {
    pub kind: CallKind,
    pub argument_digest: u64,
}

/// The messages before a call, in any order across recipients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub message_count: u64,
    /// The sum of `hash_message` over those messages.
    pub set_digest: u64,
}

/// The first `count` messages to one recipient.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefix {
    pub count: u64,
    pub digest: u32,
}

impl Position {
    pub fn add_message(&mut self, recipient: ActorId, count: u64) {
        self.message_count += 1;
        self.set_digest = self.set_digest.wrapping_add(hash_message(recipient, count));
    }
}

/// Stored, so it must never change. The square removes a CRC's linearity, so that sums differ.
pub fn hash_message(recipient: ActorId, count: u64) -> u64 {
    let words = [u64::from(recipient.group), recipient.key, count].map(u64::to_le_bytes);
    let square = u128::from(compute_digest(words.as_flattened())).pow(2);
    (square >> 64) as u64 ^ square as u64
}

pub fn build_path(directory: &Path, number: u32) -> PathBuf {
    directory.join(format!("{number}{SUFFIX}"))
}

pub fn build_header(version: u8) -> Vec<u8> {
    format!("seqmail input digests, version {version}\n").into_bytes()
}

/// Returns the content of a new file.
pub fn encode_start(start: FileStart) -> Vec<u8> {
    let mut content = build_header(VERSION);
    append_frame(&mut content, &Entry::Start(start));
    content
}

pub fn append_frame(buffer: &mut Vec<u8>, entry: &impl Serialize) {
    let start = buffer.len();
    buffer.extend([0; FRAME_HEADER_BYTES]);
    postcard::to_io(entry, &mut *buffer).expect("a vector has room");
    let (header, body) = buffer[start..].split_at_mut(FRAME_HEADER_BYTES);
    header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[4..].copy_from_slice(&crc32_iscsi(body).to_le_bytes());
}

/// Visits each entry with its offset, and returns the valid length.
pub fn read_entries(path: &Path, mut visit: impl FnMut(u64, Entry)) -> Result<u64> {
    read_frames(path, VERSION, |offset, body| {
        postcard::from_bytes(body).map(|it| visit(offset, it))
    })
}

/// Stops at the first invalid frame, because a power loss can tear the end of the file, whose
/// messages were never sent.
pub fn read_frames(
    path: &Path,
    version: u8,
    mut visit: impl FnMut(u64, &[u8]) -> postcard::Result<()>,
) -> Result<u64> {
    let mut read = || {
        let mut reader = BufReader::new(File::open(path)?);
        let (header, mut body) = (build_header(version), Vec::new());
        let mut offset = reader.by_ref().take(header.len() as u64).read_to_end(&mut body)? as u64;
        ensure!(body == header, "expected the header \"{}\"", header.escape_ascii());
        while read_frame(&mut reader, &mut body)? && visit(offset, &body).is_ok() {
            offset += (FRAME_HEADER_BYTES + body.len()) as u64;
        }
        // The next file will depend on this length, and the writer may have died before its sync.
        reader.get_ref().sync_data()?;
        Ok(offset)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_result(path: &Path, offset: u64) -> Result<CallResult> {
    decode_frame(path, offset, |body| match postcard::from_bytes(body).ok()? {
        Entry::Call { is_failure: true, value, .. } => Some(Err(value.to_vec())),
        Entry::Call { value, .. } => Some(Ok(value.to_vec())),
        _ => None,
    })
}

pub fn decode_frame<T>(
    path: &Path,
    offset: u64,
    decode: impl FnOnce(&[u8]) -> Option<T>,
) -> Result<T> {
    let read = || {
        let (mut file, mut body) = (File::open(path)?, Vec::new());
        file.seek(SeekFrom::Start(offset))?;
        let is_valid = read_frame(&mut BufReader::new(file), &mut body)?;
        (is_valid.then(|| decode(&body)).flatten())
            .with_context(|| format!("the value at offset {offset} is damaged"))
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

const FRAME_HEADER_BYTES: usize = 8;

/// Returns whether the frame is complete and has the right checksum.
fn read_frame(reader: &mut impl BufRead, body: &mut Vec<u8>) -> io::Result<bool> {
    let mut header = [[0; 4]; 2];
    match reader.read_exact(header.as_flattened_mut()) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(false),
        result => result?,
    }
    let [length, checksum] = header.map(u32::from_le_bytes);
    body.clear();
    reader.take(length.into()).read_to_end(body)?;
    Ok(body.len() == length as usize && crc32_iscsi(body) == checksum)
}
