//! The in-memory log and applied state, which are the `raft` crate's storage.

use std::collections::BTreeMap;

use bytes::Bytes;
use raft::eraftpb::{self, Entry, HardState};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use super::StateMachine;
use super::format::{
    LogPosition, Payload, Record, RecordBase, Snapshot, validate_entries, validate_term,
};
use super::membership::{Membership, MembershipChange};
use super::quorum::Quorum;
use super::translation::{
    convert_entries_from_raft, convert_entries_to_raft, convert_snapshot_to_raft,
};
use crate::format::{DecodeError, decode_value};
use crate::id::NodeId;

/// Applied entries that stay in memory, so that a follower that lags needs no snapshot.
pub const RETAINED_ENTRY_COUNT: u64 = 128;

/// The position of the founding state. Index 0 is the log of a blank member.
const GENESIS: LogPosition = LogPosition { term: 1, index: 1 };

pub struct Log<S> {
    /// The state at `applied_index`, or `None` for a blank member.
    pub state: Option<S>,
    /// The membership at `applied_index`.
    pub membership: Membership,
    pub applied_index: u64,
    pub hard_state: HardState,
    /// The state in the snapshot that is being handled, decoded before `raft` accepts it.
    pub received_state: Option<S>,
    /// The label with which each member's process was started, which `state` may predate. Not stored.
    pub process_racks: BTreeMap<NodeId, String>,
    /// The position before the first of `entries`.
    base: LogPosition,
    entries: Vec<Entry>,
}

impl<S: StateMachine> Log<S> {
    pub fn create(voters: &[NodeId], state: S) -> Self {
        let mut log = Self::create_blank();
        let membership = Membership::new(voters.iter().copied(), []);
        assert!(membership.validate().is_ok(), "invalid founding voters {voters:?}");
        log.install_snapshot(GENESIS, membership, state);
        (log.hard_state.term, log.hard_state.commit) = (GENESIS.term, GENESIS.index);
        log
    }

    /// Rebuilds the log from encoded [`Record`]s. Those before the last checkpoint are ignored.
    pub fn recover(encoded_records: &[Bytes]) -> Result<Self, DecodeError> {
        let mut records = Vec::new();
        for bytes in encoded_records.iter().rev() {
            let record: Record = decode_value(bytes)?;
            let is_checkpoint = matches!(record.base, RecordBase::Checkpoint(_));
            records.push(record);
            if is_checkpoint {
                break;
            }
        }
        let mut log = Self::create_blank();
        for record in records.into_iter().rev() {
            log.replay_record(record)?;
        }
        Ok(log)
    }

    /// Appends `entries`, replacing those at and after the first one's index.
    pub fn append_entries(&mut self, entries: &[Entry]) {
        if let Some(first) = entries.first() {
            self.entries.truncate(self.get_offset(first.index));
            self.entries.extend_from_slice(entries);
        }
    }

    pub fn install_snapshot(&mut self, position: LogPosition, membership: Membership, state: S) {
        self.state = Some(state);
        self.membership = membership;
        self.applied_index = position.index;
        self.base = position;
        self.entries.clear();
    }

    /// Discards old applied entries, in batches so that the cost per entry is constant.
    pub fn compact(&mut self) {
        if self.applied_index - self.base.index >= 2 * RETAINED_ENTRY_COUNT {
            let base = self.get_position(self.applied_index - RETAINED_ENTRY_COUNT);
            self.entries.drain(..self.get_offset(base.index + 1));
            self.base = base;
        }
    }

    pub fn build_snapshot(&self) -> Option<Snapshot> {
        Some(Snapshot {
            state: self.state.as_ref()?.encode().into(),
            position: self.get_position(self.applied_index),
            membership: self.membership.clone(),
        })
    }

    pub fn build_checkpoint(&self) -> Record {
        let base = RecordBase::Checkpoint(self.build_snapshot());
        self.build_record(base, self.get_unapplied_entries())
    }

    /// Builds the record of the hard state and of `entries`, which have just been appended.
    pub fn build_increment(&self, entries: &[Entry]) -> Record {
        let previous_index = self.get_last_index() - entries.len() as u64;
        self.build_record(RecordBase::Index(previous_index), entries)
    }

    /// Returns whether applying the whole log would reach `version`.
    pub fn covers_version(&self, version: u64) -> bool {
        let Some(state) = &self.state else { return false };
        let entries = self.get_unapplied_entries();
        if state.get_version() >= version || entries.is_empty() {
            return state.get_version() >= version;
        }
        // A command may raise the version by any amount, so only applying it to a copy can tell.
        let mut copy = S::decode(&state.encode()).expect("a state decodes its own encoding");
        self.iter_unapplied_commands().for_each(|command| copy.apply(&command));
        copy.get_version() >= version
    }

    pub fn iter_unapplied_commands(&self) -> impl Iterator<Item = Bytes> {
        self.get_unapplied_entries().iter().filter_map(|entry| match Payload::decode(&entry.data) {
            Ok(Payload::Command(command)) => Some(command),
            _ => None,
        })
    }

    pub fn build_quorum(&self, lost_members: impl IntoIterator<Item = NodeId>) -> Quorum {
        self.build_quorum_with_change(self.find_pending_change(), lost_members)
    }

    pub fn build_quorum_with_change(
        &self,
        change: Option<MembershipChange>,
        lost_members: impl IntoIterator<Item = NodeId>,
    ) -> Quorum {
        Quorum::new(&self.membership, change, lost_members)
            .with_racks(|voter| self.get_stored_rack(voter))
            .with_racks(|voter| self.get_current_rack(voter))
            .with_two_disk_faults(self.state.as_ref().is_some_and(S::tolerates_two_disk_faults))
    }

    pub fn get_stored_rack(&self, member: NodeId) -> Option<&str> {
        self.state.as_ref()?.get_rack(member)
    }

    pub fn get_current_rack(&self, member: NodeId) -> Option<&str> {
        self.process_racks.get(&member).map(String::as_str).or_else(|| self.get_stored_rack(member))
    }

    /// A leader proposes a change only after applying its log, so at most one is uncommitted.
    pub fn find_pending_change(&self) -> Option<MembershipChange> {
        let find_change = |entry: &Entry| match Payload::decode(&entry.data) {
            Ok(Payload::Membership(change)) => Some(change),
            _ => None,
        };
        self.get_unapplied_entries().iter().find_map(find_change)
    }

    fn create_blank() -> Self {
        Self {
            state: None,
            membership: Membership::default(),
            applied_index: 0,
            hard_state: HardState::default(),
            received_state: None,
            process_racks: BTreeMap::new(),
            base: LogPosition::default(),
            entries: Vec::new(),
        }
    }

    fn replay_record(&mut self, record: Record) -> Result<(), DecodeError> {
        let Record { base, entries, term, vote, commit } = record;
        validate_term(term)?;
        let previous_index = match base {
            RecordBase::Checkpoint(None) => {
                self.hard_state = HardState { term, vote, ..HardState::default() };
                return Ok(());
            }
            RecordBase::Checkpoint(Some(snapshot)) => {
                snapshot.validate(term)?;
                let state = S::decode(&snapshot.state)?;
                self.install_snapshot(snapshot.position, snapshot.membership, state);
                self.hard_state.commit = snapshot.position.index;
                snapshot.position.index
            }
            RecordBase::Index(_) if self.state.is_none() => {
                return Err(DecodeError("consensus record without a preceding checkpoint"));
            }
            RecordBase::Index(index) => index,
        };
        if !(self.hard_state.commit..=self.get_last_index()).contains(&previous_index) {
            return Err(DecodeError("consensus record leaves a gap or replaces committed entries"));
        }
        validate_entries(self.get_position(previous_index), &entries, term)?;
        self.append_entries(&convert_entries_to_raft(previous_index, entries));
        if term < self.hard_state.term
            || !(self.hard_state.commit..=self.get_last_index()).contains(&commit)
        {
            return Err(DecodeError("consensus record has a term or commit index out of range"));
        }
        self.hard_state = HardState { term, vote, commit, ..HardState::default() };
        Ok(())
    }

    fn build_record(&self, base: RecordBase, entries: &[Entry]) -> Record {
        let HardState { term, vote, commit, .. } = self.hard_state;
        Record { base, entries: convert_entries_from_raft(entries), term, vote, commit }
    }

    fn get_unapplied_entries(&self) -> &[Entry] {
        &self.entries[self.get_offset(self.applied_index + 1)..]
    }

    fn get_position(&self, index: u64) -> LogPosition {
        if index == self.base.index {
            return self.base;
        }
        LogPosition { term: self.entries[self.get_offset(index)].term, index }
    }

    fn get_last_index(&self) -> u64 {
        self.base.index + self.entries.len() as u64
    }

    fn get_offset(&self, index: u64) -> usize {
        (index - self.base.index - 1) as usize
    }
}

impl<S: StateMachine> Storage for Log<S> {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(self.hard_state.clone(), self.membership.to_conf_state()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let mut entries = self.entries[self.get_offset(low)..self.get_offset(high)].to_vec();
        raft::util::limit_size(&mut entries, max_size.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index < self.base.index {
            Err(StorageError::Compacted.into())
        } else if index > self.get_last_index() {
            Err(StorageError::Unavailable.into())
        } else {
            Ok(self.get_position(index).term)
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.get_last_index())
    }

    /// Encodes the current state, whose membership therefore includes the recipient.
    fn snapshot(&self, _request_index: u64, _recipient: u64) -> raft::Result<eraftpb::Snapshot> {
        let snapshot = self.build_snapshot().ok_or(StorageError::SnapshotTemporarilyUnavailable)?;
        Ok(convert_snapshot_to_raft(snapshot))
    }
}
