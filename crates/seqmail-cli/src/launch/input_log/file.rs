//! The format of one driver's input log.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use crc_fast::crc32_iscsi;
use seqmail::ActorId;
use serde::{Deserialize, Serialize};

pub const HEADER: &[u8] = b"seqmail input digests, version 3\n";
const VERSION_2_HEADER: &[u8] = b"seqmail input digests, version 2\n";
const VERSION_1_HEADER: &[u8] = b"seqmail input digests, version 1\n";

/// Stored as its length, its checksum and its `postcard` encoding.
#[derive(Serialize, Deserialize)]
pub enum Entry<'a> {
    Digest(ActorId, Prefix),
    /// Only in version 2.
    Value(ValueKey, &'a [u8]),
    /// The valid length of the previous file, whose values later input may depend on.
    Predecessor {
        number: u32,
        byte_count: u64,
    },
    /// That many messages were accepted under `verify_input = false`, which stored no digests.
    Unverified(ActorId, u64),
    /// Each file has one from version 3 on.
    Hook(HookVersion),
    /// The hook has repeated all accepted input, with this many messages. From there on, this file
    /// replaces the calls of the earlier ones. Without this entry, its own calls do not count.
    ReplayEnd {
        message_count: u64,
    },
    Call {
        position: Position,
        key: CallKey,
        /// The calls that this driver had started before. Entries are in the order of their ends.
        start_index: u64,
        is_failure: bool,
        value: &'a [u8],
    },
    /// A condition has held, after the waiting thread had sent each recipient that many messages.
    Wait(Position, Vec<(ActorId, u64)>),
    /// A wait with this key has started or ended.
    WaitCounts(u64, WaitCounts),
    /// Which thread sends the following messages. A file starts with the hook's own thread.
    Sender {
        is_worker: bool,
    },
    /// Those of the next `Call`.
    Features(Features),
    /// The longest time so far that a thread has taken for its next message.
    MaxSendInterval(Duration),
    /// The `CallDescription::stack_digest` of the next `Call`.
    StackDigest(u64),
    /// The replay has failed after the hook's own thread had skipped a wait with this key, within
    /// input of version 1 or 2. Later drivers poll its condition.
    UnconfirmedSkip(u64),
}

/// The sorted digests of the values that describe a worker's function, and of those of its task.
pub type Features = [Vec<u64>; FEATURE_LIST_COUNT];

pub const FEATURE_LIST_COUNT: usize = 2;

/// The digests of what decides a hook's calls.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HookVersion {
    pub code: u64,
    /// Of the `[application]` section that `on_start` gets.
    pub parameters: u64,
}

/// The messages before a call, in any order across recipients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub message_count: u64,
    /// The sum of a hash of each message's recipient and count.
    pub set_digest: u64,
}

/// Tells apart the calls at one position, of which some, such as timed progress reports, are not
/// made by every driver.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CallKey {
    pub argument_digest: u64,
    /// Comparable only within one `HookVersion::code`.
    pub site_digest: u64,
    /// The thread's calls of `wait_until` and `receive` since the last message.
    pub wait_count: u64,
    /// These three are the digests of the fields of a `CallDescription`.
    pub function_digest: u64,
    pub thread_digest: u64,
    pub task_digest: u64,
}

/// One driver's waits with one key, skipped ones included.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct WaitCounts {
    pub started_count: u64,
    pub ended_count: u64,
    pub has_several_threads: bool,
}

/// The first `count` messages to one recipient.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefix {
    pub count: u64,
    pub digest: u32,
}

/// Identifies a call in version 2.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ValueKey {
    /// The input messages before the call.
    pub message_count: u64,
    pub argument_digest: u64,
    /// The earlier calls with the same `message_count` and `argument_digest`.
    pub repeat_count: u64,
}

impl Entry<'_> {
    pub fn append_to(&self, buffer: &mut Vec<u8>) {
        let start = buffer.len();
        buffer.extend([0; FRAME_HEADER_BYTES]);
        postcard::to_io(self, &mut *buffer).expect("a vector has room");
        let (header, body) = buffer[start..].split_at_mut(FRAME_HEADER_BYTES);
        header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
        header[4..].copy_from_slice(&crc32_iscsi(body).to_le_bytes());
    }
}

/// Visits each entry with its offset, and returns the valid length. It stops at the first invalid
/// entry, because a power loss can tear the end of the file, whose messages were never sent.
pub fn read_entries(path: &Path, mut visit: impl FnMut(u64, Entry)) -> Result<u64> {
    let mut read = || {
        let mut reader = BufReader::new(File::open(path)?);
        let (mut header, mut body) = (Vec::new(), Vec::new());
        reader.by_ref().take(HEADER.len() as u64).read_to_end(&mut header)?;
        let mut offset = HEADER.len() as u64;
        if header == VERSION_1_HEADER {
            reader.read_to_end(&mut body)?;
            visit_version_1_records(&body, |entry| visit(0, entry));
            return Ok(offset);
        }
        let is_known = [HEADER, VERSION_2_HEADER].contains(&header.as_slice());
        ensure!(is_known, "expected the header \"{}\"", HEADER.escape_ascii());
        while let Some(entry) = read_entry(&mut reader, &mut body)? {
            visit(offset, entry);
            offset += (FRAME_HEADER_BYTES + body.len()) as u64;
        }
        // The next file will depend on this length, and the writer may have died before its sync.
        reader.get_ref().sync_data()?;
        Ok(offset)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_value(path: &Path, offset: u64) -> Result<Vec<u8>> {
    let read = || {
        let mut file = File::open(path)?;
        file.seek(SeekFrom::Start(offset))?;
        match read_entry(&mut BufReader::new(file), &mut Vec::new())? {
            Some(Entry::Value(_, value) | Entry::Call { value, .. }) => Ok(value.to_vec()),
            _ => anyhow::bail!("the value at offset {offset} is damaged"),
        }
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

const FRAME_HEADER_BYTES: usize = 8;

fn read_entry<'a>(
    reader: &mut impl BufRead,
    body: &'a mut Vec<u8>,
) -> io::Result<Option<Entry<'a>>> {
    let mut header = [[0; 4]; 2];
    match reader.read_exact(header.as_flattened_mut()) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
        result => result?,
    }
    let [length, checksum] = header.map(u32::from_le_bytes);
    body.clear();
    reader.take(length.into()).read_to_end(body)?;
    let is_valid = body.len() == length as usize && crc32_iscsi(body) == checksum;
    Ok(postcard::from_bytes(body).ok().filter(|_| is_valid))
}

/// Each is a recipient, a prefix and the checksum of both.
fn visit_version_1_records(mut bytes: &[u8], mut visit: impl FnMut(Entry)) {
    while let Ok(((recipient, prefix), rest)) = postcard::take_from_bytes(bytes)
        && let Ok((checksum, next)) = postcard::take_from_bytes::<u32>(rest)
        && checksum == crc32_iscsi(&bytes[..bytes.len() - rest.len()])
    {
        visit(Entry::Digest(recipient, prefix));
        bytes = next;
    }
}
