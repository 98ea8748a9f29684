//! The controller's elections, commits, recovery and membership changes, with one or two disk faults.
//!
//! Every quorum is decided by the production [`Quorum`]. A request is handled in one action with
//! the recording of its response, and the response then counts for as long as its term has a
//! candidate or leader, even if the responder restarts. Polls and leases only withhold campaigns,
//! so here any member may campaign at any time.

mod state;
#[cfg(test)]
mod tests;

use std::ops::Range;

use seqmail_core::consensus::membership::{Membership, MembershipChange};
use seqmail_core::consensus::quorum::{Quorum, Support};
use seqmail_core::id::NodeId;
use stateright::{Model, Property};

use self::state::{Disk, DiskFault, Entry, Member, Response, Role, State, count_changes};

pub const ONE_TABLE_PER_VERSION: &str = "no two tables have one version";
pub const OLD_DISK_RECOVERS: &str = "the member with the old disk is confirmed";
pub const CHANGES_COMMIT: &str = "a membership change commits";

#[derive(Clone, Debug)]
pub struct ElectionModel {
    /// Members 1 to `voter_count` are the founding voters, and the others are learners.
    pub voter_count: u64,
    pub member_count: usize,
    /// The index of the member whose disk may be rolled back or lost.
    pub faulty_index: usize,
    /// Whether the next member's disk may be too, as with three copies.
    pub has_two_faults: bool,
    /// A log may hold each once, in any order in which they are valid.
    pub changes: Vec<MembershipChange>,
    pub term_count: u8,
    /// Entries besides membership changes and the one that starts each term.
    pub command_count: u8,
    /// Restarts besides the one on the old disk.
    pub restart_count: u8,
    /// Whether a disk may stall, so that a poll of all voters can end a recovery.
    pub has_stalled_disks: bool,
    pub defect: Option<Defect>,
}

/// A departure from the production rules, which the check must find.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// A bare majority elects once its restarted members have waited for long enough.
    MajorityAfterGrace,
    /// An election ends the recovery of its voters.
    ElectionEndsRecovery,
    /// An entry from before a restart serves as the barrier.
    OldBarrier,
    /// A quorum ignores the membership change that is in the log but not applied.
    PendingChangeIgnored,
    /// Quorums follow the rule for one disk fault.
    SecondFaultIgnored,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Campaign {
        candidate: usize,
        term: u8,
    },
    Vote {
        candidate: usize,
        voter: usize,
    },
    Propose {
        leader: usize,
        change: Option<u8>,
    },
    Replicate {
        leader: usize,
        follower: usize,
        length: usize,
    },
    ConfirmRecovery {
        leader: usize,
        member: usize,
    },
    ConfirmByPoll {
        member: usize,
    },
    /// A poll or an append tells `member` that its pending change has committed.
    LearnCommit {
        member: usize,
        peer: usize,
    },
    Restart {
        member: usize,
    },
    /// Like the next two, it has an index into `State::disk_faults`.
    CopyDisk(usize),
    /// With a copy of the initial state, this is a wipe that keeps the node id.
    RestoreDisk(usize),
    /// The member stops for good and is declared lost.
    LoseDisk(usize),
}

impl Model for ElectionModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            members: vec![Member::default(); self.member_count],
            committed: Vec::new(),
            has_conflict: false,
            disk_faults: Default::default(),
            is_term_used: Default::default(),
            command_count: 0,
            restart_count: 0,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for fault in 0..self.list_faulty_indexes().len() {
            match state.disk_faults[fault] {
                DiskFault::None => {
                    actions.extend([Action::CopyDisk(fault), Action::LoseDisk(fault)])
                }
                DiskFault::Copied(_) => actions.push(Action::RestoreDisk(fault)),
                DiskFault::Restored | DiskFault::Lost => {}
            }
        }
        for (index, member) in self.iter_running(state) {
            let terms = member.disk.term + 1..=self.term_count;
            let terms = terms.filter(|term| !state.is_term_used[usize::from(*term) - 1]);
            actions.extend(terms.map(|term| Action::Campaign { candidate: index, term }));
            if state.restart_count < self.restart_count {
                actions.push(Action::Restart { member: index });
            }
            for (peer_index, peer) in self.iter_running(state) {
                if member.role == Role::Candidate
                    && peer.disk.term < member.disk.term
                    && peer.disk.get_last_position() <= member.disk.get_last_position()
                {
                    actions.push(Action::Vote { candidate: index, voter: peer_index });
                }
                if !matches!(member.role, Role::Leader { .. })
                    && can_learn_commit(&member.disk, &peer.disk)
                {
                    actions.push(Action::LearnCommit { member: index, peer: peer_index });
                }
            }
            if self.has_stalled_disks && self.can_confirm_by_poll(state, index) {
                actions.push(Action::ConfirmByPoll { member: index });
            }
            if let Role::Leader { commit_index } = member.role {
                self.list_leader_actions(state, index, commit_index, actions);
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Campaign { candidate, term } => {
                state.is_term_used[usize::from(term) - 1] = true;
                state.become_follower(candidate, term);
                state.members[candidate].role = Role::Candidate;
                self.record_vote(&mut state, candidate, candidate);
            }
            Action::Vote { candidate, voter } => {
                state.become_follower(voter, previous.members[candidate].disk.term);
                self.record_vote(&mut state, candidate, voter);
            }
            Action::Propose { leader, change } => {
                state.command_count += u8::from(change.is_none());
                self.append_entry(&mut state, leader, change);
            }
            Action::Replicate { leader, follower, length } => {
                let Disk { term, log, .. } = &previous.members[leader].disk;
                state.become_follower(follower, *term);
                let disk = &mut state.members[follower].disk;
                if !disk.log.starts_with(&log[..length]) {
                    disk.log = log[..length].to_vec();
                }
                // The append that carries a change also carries the commit of the one before it.
                let implied_count = count_changes(&disk.log).saturating_sub(1);
                disk.applied_change_count = disk.applied_change_count.max(implied_count);
                self.record_acknowledgement(&mut state, leader, follower, length);
            }
            Action::ConfirmRecovery { leader, member } => {
                let term = state.members[leader].disk.term;
                let length = state.members[member].get_response(term).match_index;
                state.members[member].is_recovering = false;
                self.record_acknowledgement(&mut state, leader, member, length.into());
            }
            Action::ConfirmByPoll { member } => {
                let (membership, _) = self.compute_membership(&previous.members[member].disk);
                for voter in membership.voters.into_iter().map(to_index) {
                    let disk = &previous.members[voter].disk;
                    if disk.term > state.members[member].disk.term {
                        state.become_follower(member, disk.term);
                    }
                    let position = &mut state.members[member].required_position;
                    *position = disk.get_last_position().max(*position);
                }
                state.members[member].is_recovering = false;
            }
            Action::LearnCommit { member, peer } => {
                state.become_follower(member, previous.members[peer].disk.term);
                state.members[member].disk.applied_change_count += 1;
            }
            Action::Restart { member } => {
                state.restart_count += 1;
                state.restart_member(member);
            }
            Action::CopyDisk(fault) => {
                let disk = state.members[self.faulty_index + fault].disk.clone();
                state.disk_faults[fault] = DiskFault::Copied(disk);
            }
            Action::RestoreDisk(fault) => {
                let DiskFault::Copied(disk) = &previous.disk_faults[fault] else { return None };
                state.restart_member(self.faulty_index + fault);
                state.members[self.faulty_index + fault].disk = disk.clone();
                state.disk_faults[fault] = DiskFault::Restored;
            }
            Action::LoseDisk(fault) => {
                state.become_follower(self.faulty_index + fault, 0);
                state.members[self.faulty_index + fault].disk = Disk::default();
                state.disk_faults[fault] = DiskFault::Lost;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        // The `sometimes` properties show that the bounds leave room for what is being checked.
        vec![
            Property::always(ONE_TABLE_PER_VERSION, |_, state: &State| !state.has_conflict),
            Property::sometimes(OLD_DISK_RECOVERS, |model: &Self, state: &State| {
                state.disk_faults[0] == DiskFault::Restored
                    && !state.members[model.faulty_index].is_recovering
            }),
            Property::sometimes(CHANGES_COMMIT, |model: &Self, state: &State| {
                model.changes.is_empty() || count_changes(&state.committed) > 0
            }),
        ]
    }
}

impl ElectionModel {
    /// Returns one state for all that differ only in the order of the intact members. Valid if the
    /// faulty ones are the first and no change names a member.
    pub fn sort_intact_members<const FAULTY_COUNT: usize>(state: &State) -> State {
        let mut state = state.clone();
        state.members[FAULTY_COUNT..].sort_unstable();
        state
    }

    fn list_faulty_indexes(&self) -> Range<usize> {
        self.faulty_index..self.faulty_index + 1 + usize::from(self.has_two_faults)
    }

    fn list_lost_indexes(&self, state: &State) -> [Option<usize>; 2] {
        [0, 1].map(|fault| {
            (state.disk_faults[fault] == DiskFault::Lost).then_some(self.faulty_index + fault)
        })
    }

    fn iter_running<'a>(&self, state: &'a State) -> impl Iterator<Item = (usize, &'a Member)> {
        let lost_indexes = self.list_lost_indexes(state);
        state
            .members
            .iter()
            .enumerate()
            .filter(move |(index, _)| !lost_indexes.contains(&Some(*index)))
    }

    fn list_leader_actions(
        &self,
        state: &State,
        leader: usize,
        commit_index: u8,
        actions: &mut Vec<Action>,
    ) {
        let disk @ Disk { term, log, .. } = &state.members[leader].disk;
        if state.command_count < self.command_count {
            actions.push(Action::Propose { leader, change: None });
        }
        if usize::from(commit_index) == log.len() && !self.changes.is_empty() {
            let (membership, _) = self.compute_membership(disk);
            let changes = (0..).zip(&self.changes).filter(|&(number, &change)| {
                is_valid_change(&membership, change)
                    && log.iter().all(|entry| entry.change != Some(number))
            });
            actions.extend(
                changes.map(|(number, _)| Action::Propose { leader, change: Some(number) }),
            );
        }
        for (index, member) in self.iter_running(state) {
            let Response { match_index, restart_index, .. } = member.get_response(*term);
            if index != leader && member.disk.term <= *term {
                let shared_count = log.iter().zip(&member.disk.log).take_while(|(a, b)| a == b);
                let lengths = (shared_count.count() + 1).min(log.len())..=log.len();
                actions.extend(lengths.map(|length| Action::Replicate {
                    leader,
                    follower: index,
                    length,
                }));
            }
            let barrier_index = match_index.min(commit_index);
            let restart_index =
                if self.defect == Some(Defect::OldBarrier) { 0 } else { restart_index };
            if member.is_recovering
                && barrier_index > restart_index
                && log[usize::from(barrier_index) - 1].term == *term
            {
                actions.push(Action::ConfirmRecovery { leader, member: index });
            }
        }
    }

    fn can_confirm_by_poll(&self, state: &State, index: usize) -> bool {
        let (membership, _) = self.compute_membership(&state.members[index].disk);
        let is_stable = |voter: &NodeId| {
            self.iter_running(state).any(|(index, member)| {
                index == to_index(*voter)
                    && !matches!(member.role, Role::Leader { .. })
                    && self.compute_membership(&member.disk) == (membership.clone(), None)
            })
        };
        state.members[index].is_recovering
            && membership.joint_voters.is_none()
            && membership.voters.iter().any(|voter| to_index(*voter) == index)
            && membership.voters.iter().all(is_stable)
    }

    fn record_vote(&self, state: &mut State, candidate: usize, voter: usize) {
        let term = state.members[candidate].disk.term;
        let last_position = state.members[candidate].disk.get_last_position();
        let member = &mut state.members[voter];
        if last_position < member.required_position {
            (member.is_recovering, member.required_position) = (true, (0, 0));
        }
        let support = match self.defect {
            Some(Defect::MajorityAfterGrace) => Support::Confirmed,
            _ => state.members[voter].get_support(),
        };
        state.members[voter].get_response_mut(term).support = support;
        let get_support = |voter| state.members[to_index(voter)].get_response(term).support;
        if !self.build_quorum(state, candidate).is_reached(get_support) {
            return;
        }
        for member in &mut state.members {
            let has_voted =
                std::mem::take(member.get_response_mut(term)).support != Support::Absent;
            let ends_recovery = matches!(
                self.defect,
                Some(Defect::MajorityAfterGrace | Defect::ElectionEndsRecovery)
            );
            member.is_recovering &= !(ends_recovery && has_voted && member.disk.term == term);
        }
        state.members[candidate].role = Role::Leader { commit_index: 0 };
        self.append_entry(state, candidate, None);
    }

    fn append_entry(&self, state: &mut State, leader: usize, change: Option<u8>) {
        let disk = &mut state.members[leader].disk;
        disk.log.push(Entry { term: disk.term, change });
        let length = disk.log.len();
        self.record_acknowledgement(state, leader, leader, length);
    }

    /// Also commits what a quorum now holds.
    fn record_acknowledgement(
        &self,
        state: &mut State,
        leader: usize,
        member: usize,
        length: usize,
    ) {
        let (term, support) =
            (state.members[leader].disk.term, state.members[member].get_support());
        let response = state.members[member].get_response_mut(term);
        (response.support, response.match_index) = (support, length as u8);
        let index = self.build_quorum(state, leader).find_replicated_index(|voter| {
            let response = state.members[to_index(voter)].get_response(term);
            (response.match_index.into(), response.support)
        });
        let Member { disk, role: Role::Leader { commit_index }, .. } = &mut state.members[leader]
        else {
            unreachable!("member {leader} is not a leader");
        };
        let entries = &disk.log[..index as usize];
        if index > u64::from(*commit_index) && entries.last().is_some_and(|last| last.term == term)
        {
            *commit_index = index as u8;
            disk.applied_change_count = count_changes(entries);
            state.has_conflict |= entries.iter().zip(&state.committed).any(|(a, b)| a != b);
            state.committed.extend(entries.iter().skip(state.committed.len()));
        }
    }

    fn build_quorum(&self, state: &State, index: usize) -> Quorum {
        let (membership, pending_change) = self.compute_membership(&state.members[index].disk);
        let pending_change =
            pending_change.filter(|_| self.defect != Some(Defect::PendingChangeIgnored));
        let lost_indexes = self.list_lost_indexes(state).into_iter().flatten();
        Quorum::new(&membership, pending_change, lost_indexes.map(|index| NodeId(index as u64 + 1)))
            .with_two_disk_faults(
                self.has_two_faults && self.defect != Some(Defect::SecondFaultIgnored),
            )
    }

    /// Returns the applied membership and the pending change.
    fn compute_membership(&self, disk: &Disk) -> (Membership, Option<MembershipChange>) {
        let mut membership = Membership::new((1..=self.voter_count).map(NodeId), []);
        let numbers = disk.log.iter().filter_map(|entry| entry.change);
        let mut changes = numbers.map(|number| self.changes[usize::from(number)]);
        for change in changes.by_ref().take(disk.applied_change_count.into()) {
            membership = match (change, membership.compute_voters(change)) {
                (MembershipChange::StartReplacement { learner, .. }, Some(incoming)) => {
                    Membership {
                        joint_voters: Some([incoming, membership.voters.clone()]),
                        ..Membership::new(membership.voters.into_iter().chain([learner]), [])
                    }
                }
                (_, Some(voters)) => Membership::new(voters, []),
                (_, None) => Membership::new(membership.get_voter_sets()[0].clone(), []),
            };
        }
        (membership, changes.next())
    }
}

fn to_index(node_id: NodeId) -> usize {
    node_id.0 as usize - 1
}

fn is_valid_change(membership: &Membership, change: MembershipChange) -> bool {
    let is_voter = |member| membership.voters.contains(&member);
    match change {
        _ if membership.joint_voters.is_some() => change == MembershipChange::FinishReplacement,
        MembershipChange::Promote(learner) => !is_voter(learner),
        MembershipChange::Remove(voter) => is_voter(voter) && membership.voters.len() > 2,
        MembershipChange::StartReplacement { voter, learner } => {
            is_voter(voter) && !is_voter(learner)
        }
        MembershipChange::AddLearner(_) | MembershipChange::FinishReplacement => false,
    }
}

/// Returns whether `peer` has applied the entry that holds the pending change of `disk`.
fn can_learn_commit(disk: &Disk, peer: &Disk) -> bool {
    let mut changes = disk.log.iter().enumerate().filter(|(_, entry)| entry.change.is_some());
    peer.applied_change_count > disk.applied_change_count
        && (changes.nth(disk.applied_change_count.into()))
            .is_some_and(|(index, entry)| peer.log.get(index) == Some(entry))
}
