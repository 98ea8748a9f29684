//! What each client did and saw, in files that survive its SIGKILL.
//!
//! One process writes one file, `NAME.NUMBER.history`, with one JSON entry on each line. It writes
//! an operation's start before the operation, so a torn last entry is of no consequence.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::time::ClockId;
use seqmail::ActorId;
use serde::{Deserialize, Serialize};

use crate::worker::{Output, Worker};

/// The entries of each client name, in order across its processes.
pub type History = BTreeMap<String, Vec<Entry>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub time_us: u64,
    pub record: Record,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// A session began. The counts cover all earlier sessions of the name.
    Connected {
        accepted_counts: Vec<(ActorId, u64)>,
    },
    SendStarted {
        key: u64,
        nonce: u64,
    },
    /// `Unknown` can be followed by another outcome.
    SendEnded {
        key: u64,
        nonce: u64,
        outcome: Outcome,
    },
    /// `request_nonce` is set if `Client::request` returned the message.
    Received {
        number: u64,
        sender: ActorId,
        output: Output,
        request_nonce: Option<u64>,
    },
    /// Messages up to `number` may be acknowledged from now on.
    AcknowledgeStarted {
        number: u64,
    },
    Acknowledged {
        number: u64,
    },
    Read {
        key: u64,
        start_time_us: u64,
        event_count: u64,
        fingerprint: u64,
    },
    /// Each cell's step count and fingerprint, by key.
    CellsRead {
        cells: Vec<(u64, u64)>,
    },
    /// `totals` and `mismatches` are those of the cut. `before` and `after` come from reads.
    Cut {
        kind: CutKind,
        before: Totals,
        totals: Totals,
        after: Totals,
        mismatches: Vec<String>,
    },
    /// A cut timed out, which a fault may cause.
    CutFailed,
    /// A worker's state after the load has stopped.
    FinalState {
        key: u64,
        state: Box<Worker>,
    },
    /// An error that the guarantees rule out, or a lack of progress without faults.
    Failed {
        reason: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Accepted,
    Refused,
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutKind {
    Audit,
    Checkpoint,
    /// A checkpoint after which the cluster stays stopped until `after` has been read.
    Stop,
}

/// Message counts over the whole cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub accepted: u64,
    pub handled: u64,
}

pub struct HistoryWriter {
    file: File,
    buffer: Vec<u8>,
}

impl HistoryWriter {
    pub fn create(directory: &Path, name: &str, process_number: u32) -> Result<Self> {
        let path = directory.join(format!("{name}.{process_number:06}{SUFFIX}"));
        let file =
            File::create_new(&path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { file, buffer: Vec::new() })
    }

    /// Only buffers the record. Call `flush` before an operation that it announces.
    pub fn append(&mut self, record: Record) {
        let entry = Entry { time_us: read_clock_us(), record };
        serde_json::to_writer(&mut self.buffer, &entry).expect("every entry can be encoded");
        self.buffer.push(b'\n');
    }

    pub fn flush(&mut self) -> Result<()> {
        self.file.write_all(&self.buffer).context("cannot write the history")?;
        self.buffer.clear();
        Ok(())
    }
}

/// Reads a clock that all processes of one machine share and that never steps.
pub fn read_clock_us() -> u64 {
    let time = ClockId::CLOCK_MONOTONIC.now().expect("Linux has a monotonic clock");
    Duration::from(time).as_micros() as u64
}

pub fn load_history(directory: &Path) -> Result<History> {
    let paths = fs::read_dir(directory).and_then(|entries| {
        entries.map(|entry| Ok(entry?.path())).collect::<std::io::Result<Vec<_>>>()
    });
    let mut paths = paths.with_context(|| format!("cannot list {}", directory.display()))?;
    paths.sort();
    let mut history = History::new();
    for path in paths {
        let stem = path.file_name().and_then(|name| name.to_str()?.strip_suffix(SUFFIX));
        if let Some((name, _)) = stem.and_then(|stem| stem.rsplit_once('.')) {
            read_entries(&path, history.entry(name.to_owned()).or_default())
                .with_context(|| format!("cannot read {}", path.display()))?;
        }
    }
    Ok(history)
}

const SUFFIX: &str = ".history";

fn read_entries(path: &Path, entries: &mut Vec<Entry>) -> Result<()> {
    let (mut reader, mut line) = (BufReader::new(File::open(path)?), Vec::new());
    while reader.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
        entries.push(serde_json::from_slice(&line)?);
        line.clear();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_of_one_name_are_joined_and_a_torn_entry_is_dropped() {
        let directory = tempfile::tempdir().unwrap();
        for number in [10, 9] {
            let mut writer = HistoryWriter::create(directory.path(), "sender", number).unwrap();
            writer.append(Record::Acknowledged { number: number.into() });
            writer.append(Record::Acknowledged { number: 1000 });
            writer.buffer.pop();
            writer.flush().unwrap();
        }
        let history = load_history(directory.path()).unwrap();
        let records: Vec<_> = history["sender"].iter().map(|entry| &entry.record).collect();
        assert!(matches!(
            records[..],
            [Record::Acknowledged { number: 9 }, Record::Acknowledged { number: 10 }]
        ));
    }
}
