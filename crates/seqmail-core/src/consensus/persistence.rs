//! The asynchronous `Ready` loop: what is written, and which messages wait for which write.

use std::time::Duration;

use raft::eraftpb::{Entry, Message, MessageType};

use super::format::{Body, Payload, Record, RecordBase};
use super::translation::{convert_from_raft, convert_snapshot_from_raft};
use super::{Consensus, Output, StateMachine};
use crate::format::encode_value;
use crate::id::NodeId;
use crate::time::Instant;

/// Bounds the memory behind a stalled disk. Further messages are dropped, which Raft tolerates.
const MAX_HELD_MESSAGE_COUNT: usize = 256;

/// An `Output::Persist` that has not been confirmed.
pub struct PendingWrite {
    started_at: Instant,
    /// The last `Ready` that is durable once this write is.
    ready_number: Option<u64>,
    has_vote: bool,
    has_entries: bool,
    held_messages: Vec<Output>,
}

impl<S: StateMachine> Consensus<S> {
    /// Leaves `raft` with no unstable state, so that the log in storage is the whole log.
    pub(super) fn process_ready(&mut self) {
        self.update_commit_index();
        while self.node.has_ready() {
            let mut ready = self.node.ready();
            let log = self.node.mut_store();
            let has_snapshot = !ready.snapshot().is_empty();
            if has_snapshot {
                let snapshot = convert_snapshot_from_raft(ready.snapshot());
                let state = log.received_state.take().expect("a snapshot is decoded on receipt");
                log.install_snapshot(snapshot.position, snapshot.membership, state);
                self.outputs.push_back(Output::Restored);
            }
            log.append_entries(ready.entries());
            let previous_vote = (log.hard_state.term, log.hard_state.vote);
            if let Some(hard_state) = ready.hs() {
                log.hard_state = hard_state.clone();
            }
            let has_vote = previous_vote != (log.hard_state.term, log.hard_state.vote);

            // The commit index is persisted too, because it determines the membership. A blank
            // member has no checkpoint that an increment could follow.
            let has_entries = !ready.entries().is_empty();
            if has_snapshot || (has_vote && log.state.is_none()) {
                let record = log.build_checkpoint();
                self.write_record(&record, has_vote, has_snapshot);
            } else if (has_entries || ready.hs().is_some()) && log.state.is_some() {
                let record = log.build_increment(ready.entries());
                self.write_record(&record, has_vote, has_entries);
            }

            self.send_raft_messages(ready.take_messages(), false);
            self.send_raft_messages(ready.take_persisted_messages(), true);
            let committed_entries = ready.take_committed_entries();
            let ready_number = ready.number();
            self.node.advance_append_async(ready);
            match self.pending_writes.back_mut() {
                Some(write) => write.ready_number = Some(ready_number),
                None => self.call_without_commit(|node| node.on_persist_ready(ready_number)),
            }
            self.apply_entries(&committed_entries);
            self.update_commit_index();
        }
    }

    pub(super) fn write_checkpoint(&mut self) {
        let record = self.get_log().build_checkpoint();
        self.write_record(&record, false, false);
    }

    pub(super) fn complete_write(&mut self) {
        let write = self.pending_writes.pop_front().expect("handle_persisted follows a Persist");
        self.outputs.extend(write.held_messages);
        if write.has_vote {
            self.renew_lease();
        }
        if let Some(ready_number) = write.ready_number {
            self.call_without_commit(|node| node.on_persist_ready(ready_number));
        }
    }

    /// Returns for how long the oldest unconfirmed write has been pending.
    pub(super) fn get_write_delay(&self) -> Duration {
        self.pending_writes.front().map_or(Duration::ZERO, |write| self.now - write.started_at)
    }

    /// Returns the part of the write delay since the disk last completed any write.
    fn get_stall_duration(&self) -> Duration {
        self.get_write_delay().min(self.now - self.disk_progress_at)
    }

    pub(super) fn is_disk_stalled(&self) -> bool {
        self.get_stall_duration() >= self.timeouts.disk_stall
    }

    /// Returns whether the current term or vote is not yet durable.
    pub(super) fn has_pending_vote(&self) -> bool {
        self.pending_writes.iter().any(|write| write.has_vote)
    }

    /// Returns whether a change of the log is not yet durable.
    pub(super) fn has_pending_entries(&self) -> bool {
        self.pending_writes.iter().any(|write| write.has_entries)
    }

    fn write_record(&mut self, record: &Record, has_vote: bool, has_entries: bool) {
        let is_checkpoint = matches!(record.base, RecordBase::Checkpoint(_));
        self.outputs.push_back(Output::Persist { bytes: encode_value(record), is_checkpoint });
        self.pending_writes.push_back(PendingWrite {
            started_at: self.now,
            ready_number: None,
            has_vote,
            has_entries,
            held_messages: Vec::new(),
        });
    }

    /// With `needs_persistence`, a message leaves only after every write so far is durable.
    fn send_raft_messages(&mut self, mut messages: Vec<Message>, needs_persistence: bool) {
        // `raft` broadcasts in the iteration order of a hash map.
        messages.sort_by_key(|message| message.to);
        for message in messages {
            let recipient = NodeId(message.to);
            // This response promises nothing, so a disk that is merely slow must not delay it.
            let is_heartbeat_response = message.msg_type == MessageType::MsgHeartbeatResponse;
            if is_heartbeat_response && self.is_disk_stalled() {
                continue;
            }
            if let (MessageType::MsgSnapshot, Some(leadership)) =
                (message.msg_type, &mut self.leadership)
            {
                leadership.record_snapshot(recipient, self.now);
            }
            let body = Body::Raft { term: message.term, message: convert_from_raft(&message) };
            let output = self.build_send(recipient, body);
            match self.pending_writes.back_mut() {
                Some(write) if needs_persistence && !is_heartbeat_response => {
                    if write.held_messages.len() < MAX_HELD_MESSAGE_COUNT {
                        write.held_messages.push(output);
                    }
                }
                _ => self.outputs.push_back(output),
            }
        }
    }

    fn apply_entries(&mut self, entries: &[Entry]) {
        for entry in entries {
            self.node.mut_store().applied_index = entry.index;
            match Payload::decode(&entry.data).expect("entries are validated on receipt") {
                Payload::Barrier => {}
                Payload::Command(command) => {
                    let state = self.node.mut_store().state.as_mut();
                    state.expect("a blank member has no entries").apply(&command);
                    self.outputs.push_back(Output::Applied { command });
                }
                Payload::Membership(change) => self.apply_membership_change(change),
            }
        }
        if let Some(last) = entries.last() {
            self.node.advance_apply_to(last.index);
            self.node.mut_store().compact();
        }
    }
}
