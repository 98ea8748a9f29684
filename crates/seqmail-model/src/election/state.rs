//! The state of the election model.

use seqmail_core::consensus::quorum::Support;

pub const MAX_TERM_COUNT: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Member `i` has node id `i + 1`.
    pub members: Vec<Member>,
    /// Every entry that any leader has committed. Entry `i` produces table version `i + 1`.
    pub committed: Vec<Entry>,
    /// A leader has committed an entry that differs from the one in `committed`.
    pub has_conflict: bool,
    /// Indexed like `ElectionModel::list_faulty_indexes`.
    pub disk_faults: [DiskFault; 2],
    /// Terms have random bits, so no two campaigns share one, and they start in any order.
    pub is_term_used: [bool; MAX_TERM_COUNT],
    pub command_count: u8,
    pub restart_count: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum DiskFault {
    #[default]
    None,
    Copied(Disk),
    Restored,
    Lost,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Member {
    pub disk: Disk,
    pub role: Role,
    pub is_recovering: bool,
    /// After a recovery that a poll has ended, the best log position among the other voters.
    pub required_position: (u8, usize),
    /// What the candidate or leader of term `i + 1` has received from this member. It outlives a
    /// restart of this member, as a message in flight does.
    pub responses: [Response; MAX_TERM_COUNT],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Disk {
    pub term: u8,
    pub log: Vec<Entry>,
    /// How many of the log's membership changes the member knows to be committed.
    pub applied_change_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry {
    pub term: u8,
    /// An index into the scenario's changes. `None` is a command or a barrier.
    pub change: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    #[default]
    Follower,
    Candidate,
    /// `commit_index` is 0 until an entry of the leader's own term commits.
    Leader {
        commit_index: u8,
    },
}

/// A vote while the term has a candidate, then an acknowledgement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Response {
    pub support: Support,
    pub match_index: u8,
    /// The length of the leader's log at the member's last restart. Any later entry is a barrier.
    pub restart_index: u8,
}

impl State {
    pub fn iter_responses(&mut self, term: u8) -> impl Iterator<Item = &mut Response> {
        self.members.iter_mut().map(move |member| member.get_response_mut(term))
    }

    /// Ends the member's candidacy or leadership, and raises its term to at least `term`.
    pub fn become_follower(&mut self, index: usize, term: u8) {
        let member = &mut self.members[index];
        let (role, previous_term) = (std::mem::take(&mut member.role), member.disk.term);
        member.disk.term = previous_term.max(term);
        if role != Role::Follower {
            self.iter_responses(previous_term).for_each(|response| *response = Response::default());
        }
    }

    pub fn restart_member(&mut self, index: usize) {
        self.become_follower(index, 0);
        self.members[index].is_recovering = true;
        self.members[index].required_position = (0, 0);
        for leader in 0..self.members.len() {
            if let Member { role: Role::Leader { .. }, disk, .. } = &self.members[leader] {
                let (term, length) = (disk.term, disk.log.len() as u8);
                self.members[index].get_response_mut(term).restart_index = length;
            }
        }
    }
}

impl Member {
    pub fn get_response(&self, term: u8) -> Response {
        self.responses[usize::from(term) - 1]
    }

    pub fn get_response_mut(&mut self, term: u8) -> &mut Response {
        &mut self.responses[usize::from(term) - 1]
    }

    pub fn get_support(&self) -> Support {
        Support::from_recovery_flag(self.is_recovering)
    }
}

impl Disk {
    /// Returns the term and index by which Raft compares logs.
    pub fn get_last_position(&self) -> (u8, usize) {
        (self.log.last().map_or(0, |entry| entry.term), self.log.len())
    }
}

pub fn count_changes(log: &[Entry]) -> u8 {
    log.iter().filter(|entry| entry.change.is_some()).count() as u8
}
