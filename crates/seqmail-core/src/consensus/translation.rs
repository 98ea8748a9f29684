//! Conversions between the types of [`super::format`] and those of the `raft` crate.

use raft::eraftpb::{self, Entry, Message, MessageType};

use super::format::{LogEntry, LogPosition, RaftMessage, Snapshot};
use super::membership::Membership;
use crate::id::NodeId;

pub fn convert_to_raft(
    sender: NodeId,
    recipient: NodeId,
    term: u64,
    message: RaftMessage,
) -> Message {
    let mut result = Message { from: sender.0, to: recipient.0, term, ..Message::default() };
    result.msg_type = match message {
        RaftMessage::Append { previous, entries, commit } => {
            (result.log_term, result.index, result.commit) =
                (previous.term, previous.index, commit);
            result.entries = convert_entries_to_raft(previous.index, entries).into();
            MessageType::MsgAppend
        }
        RaftMessage::AppendResponse { index, rejection_hint } => {
            result.index = index;
            if let Some(hint) = rejection_hint {
                (result.reject, result.log_term, result.reject_hint) =
                    (true, hint.term, hint.index);
            }
            MessageType::MsgAppendResponse
        }
        RaftMessage::Heartbeat { commit } => {
            result.commit = commit;
            MessageType::MsgHeartbeat
        }
        RaftMessage::HeartbeatResponse => MessageType::MsgHeartbeatResponse,
        RaftMessage::Snapshot(snapshot) => {
            result.set_snapshot(convert_snapshot_to_raft(snapshot));
            MessageType::MsgSnapshot
        }
        RaftMessage::VoteRequest { last } => {
            (result.log_term, result.index) = (last.term, last.index);
            MessageType::MsgRequestVote
        }
        RaftMessage::VoteResponse { is_granted } => {
            result.reject = !is_granted;
            MessageType::MsgRequestVoteResponse
        }
    };
    result
}

pub fn convert_from_raft(message: &Message) -> RaftMessage {
    let position = LogPosition { term: message.log_term, index: message.index };
    match message.msg_type {
        MessageType::MsgAppend => RaftMessage::Append {
            previous: position,
            entries: convert_entries_from_raft(&message.entries),
            commit: message.commit,
        },
        MessageType::MsgAppendResponse => {
            let hint = LogPosition { term: message.log_term, index: message.reject_hint };
            let rejection_hint = message.reject.then_some(hint);
            RaftMessage::AppendResponse { index: message.index, rejection_hint }
        }
        MessageType::MsgHeartbeat => RaftMessage::Heartbeat { commit: message.commit },
        MessageType::MsgHeartbeatResponse => RaftMessage::HeartbeatResponse,
        MessageType::MsgSnapshot => {
            RaftMessage::Snapshot(convert_snapshot_from_raft(message.get_snapshot()))
        }
        MessageType::MsgRequestVote => RaftMessage::VoteRequest { last: position },
        MessageType::MsgRequestVoteResponse => {
            RaftMessage::VoteResponse { is_granted: !message.reject }
        }
        other => unreachable!("{other:?} belongs to a raft feature that is not in use"),
    }
}

pub fn convert_entries_to_raft(previous_index: u64, entries: Vec<LogEntry>) -> Vec<Entry> {
    (previous_index + 1..)
        .zip(entries)
        .map(|(index, LogEntry { term, data })| Entry { index, term, data, ..Entry::default() })
        .collect()
}

pub fn convert_entries_from_raft(entries: &[Entry]) -> Vec<LogEntry> {
    entries.iter().map(|entry| LogEntry { term: entry.term, data: entry.data.clone() }).collect()
}

pub fn convert_snapshot_to_raft(snapshot: Snapshot) -> eraftpb::Snapshot {
    let mut result = eraftpb::Snapshot { data: snapshot.state, ..eraftpb::Snapshot::default() };
    let metadata = result.mut_metadata();
    (metadata.term, metadata.index) = (snapshot.position.term, snapshot.position.index);
    metadata.set_conf_state(snapshot.membership.to_conf_state());
    result
}

pub fn convert_snapshot_from_raft(snapshot: &eraftpb::Snapshot) -> Snapshot {
    let metadata = snapshot.get_metadata();
    Snapshot {
        position: LogPosition { term: metadata.term, index: metadata.index },
        membership: Membership::from_conf_state(metadata.get_conf_state()),
        state: snapshot.data.clone(),
    }
}
