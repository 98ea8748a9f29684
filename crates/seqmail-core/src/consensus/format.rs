//! The `postcard` encodings of messages and disk records, and their validation.
//!
//! The `raft` crate panics on inconsistent input, so nothing reaches it unvalidated.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::membership::{Membership, MembershipChange};
use crate::format::{DecodeError, decode_value};
use crate::id::{Incarnation, NodeId};

/// The limit of terms and indexes, so that arithmetic on them cannot overflow.
const MAX_COUNTER: u64 = 1 << 62;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub incarnation: Incarnation,
    pub is_recovering: bool,
    /// The version that last admitted the sender's process, or 0.
    pub join_version: u64,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Raft {
        term: u64,
        message: RaftMessage,
    },
    /// The pre-vote request. The response echoes `sent_at`, a time on the sender's clock.
    Poll {
        sent_at: u64,
        report: Report,
    },
    PollResponse {
        poller: Incarnation,
        sent_at: u64,
        report: Report,
    },
    /// The sender is no longer the leader of `term`. `successor` should campaign first.
    Resignation {
        term: u64,
        successor: Option<NodeId>,
    },
    /// This run of the recipient holds everything that an earlier run can have acknowledged.
    RecoveryComplete {
        member: Incarnation,
    },
    /// Answers a poll of a process whose messages the sender ignores. See `fences`.
    Fenced {
        member: Incarnation,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RaftMessage {
    Append { previous: LogPosition, entries: Vec<LogEntry>, commit: u64 },
    AppendResponse { index: u64, rejection_hint: Option<LogPosition> },
    Heartbeat { commit: u64 },
    HeartbeatResponse,
    Snapshot(Snapshot),
    VoteRequest { last: LogPosition },
    VoteResponse { is_granted: bool },
}

/// What members exchange before an election.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Report {
    pub term: u64,
    pub last: LogPosition,
    pub commit: LogPosition,
    pub observed_version: u64,
    /// False while the member is the leader, is bound by a lease, or cannot persist a vote.
    pub can_vote: bool,
    pub is_disk_stalled: bool,
    /// Present if the report can help to end a recovery. See `stalled_disk`.
    pub stable_voters_checksum: Option<u32>,
    /// In a poll, the fence that the poller requests. In a response, the highest one for its id.
    pub fence: Option<Fence>,
}

/// Excludes the other processes of one node id that no version above `version` has admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fence {
    pub version: u64,
    /// Orders the fences of one version.
    pub sequence: u64,
    pub holder: Incarnation,
}

/// Ordered as Raft compares logs: by term, then by index. The default is the empty log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogEntry {
    pub term: u64,
    /// An encoded [`Payload`], or empty for the entry with which `raft` starts a term.
    pub data: Bytes,
}

/// Membership changes are ordinary entries, because `raft` parses its own kind as protobuf.
#[derive(Debug, Serialize, Deserialize)]
pub enum Payload {
    /// Changes nothing. Its commit proves that the leader was current when it appended it.
    Barrier,
    Command(Bytes),
    Membership(MembershipChange),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub position: LogPosition,
    pub membership: Membership,
    pub state: Bytes,
}

/// The content of one `Output::Persist`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Record {
    pub base: RecordBase,
    pub entries: Vec<LogEntry>,
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
}

/// What the entries of a [`Record`] follow.
#[derive(Debug, Serialize, Deserialize)]
pub enum RecordBase {
    /// Makes the record a checkpoint. `None` for a blank member.
    Checkpoint(Option<Snapshot>),
    /// The log of the earlier records, truncated after this index.
    Index(u64),
}

impl Body {
    pub fn validate(&self) -> Result<(), DecodeError> {
        match self {
            Self::Raft { term, message } => message.validate(*term),
            Self::Poll { report, .. } | Self::PollResponse { report, .. } => {
                validate_term(report.term)?;
                // Only the log of a blank member is empty.
                if report.commit == LogPosition::default() {
                    return Ok(());
                }
                report.commit.validate(report.term)
            }
            Self::Resignation { .. } | Self::RecoveryComplete { .. } | Self::Fenced { .. } => {
                Ok(())
            }
        }
    }
}

impl RaftMessage {
    fn validate(&self, term: u64) -> Result<(), DecodeError> {
        validate_term(term)?;
        if term == 0 {
            return Err(DecodeError("consensus message has term 0"));
        }
        match self {
            Self::Append { previous, entries, .. } => validate_entries(*previous, entries, term),
            Self::AppendResponse { rejection_hint: Some(hint), .. } if hint.index > MAX_COUNTER => {
                Err(DecodeError("rejection hint index exceeds 2^62"))
            }
            Self::Snapshot(snapshot) => snapshot.validate(term),
            Self::VoteRequest { last } => last.validate(term),
            _ => Ok(()),
        }
    }
}

impl LogPosition {
    /// Checks that an entry can have this position in a log whose owner is in `current_term`.
    fn validate(self, current_term: u64) -> Result<(), DecodeError> {
        if !(1..=current_term).contains(&self.term) {
            return Err(DecodeError("log term is 0 or exceeds the current term"));
        }
        if !(1..=MAX_COUNTER).contains(&self.index) {
            return Err(DecodeError("log index is 0 or exceeds 2^62"));
        }
        Ok(())
    }
}

impl Payload {
    pub fn decode(data: &[u8]) -> Result<Self, DecodeError> {
        if data.is_empty() { Ok(Self::Barrier) } else { decode_value(data) }
    }
}

impl Snapshot {
    pub fn validate(&self, current_term: u64) -> Result<(), DecodeError> {
        self.position.validate(current_term)?;
        self.membership.validate()
    }
}

pub fn validate_term(term: u64) -> Result<(), DecodeError> {
    if term > MAX_COUNTER { Err(DecodeError("term exceeds 2^62")) } else { Ok(()) }
}

/// Checks that `entries` can follow `previous` in a log whose owner is in `current_term`.
pub fn validate_entries(
    previous: LogPosition,
    entries: &[LogEntry],
    current_term: u64,
) -> Result<(), DecodeError> {
    previous.validate(current_term)?;
    let mut previous_term = previous.term;
    for entry in entries {
        if !(previous_term..=current_term).contains(&entry.term) {
            return Err(DecodeError("entry term decreases or exceeds the current term"));
        }
        Payload::decode(&entry.data)?;
        previous_term = entry.term;
    }
    Ok(())
}
