//! The one rule by which votes elect a leader and acknowledgements commit an entry.
//!
//! Any two quorums must share a member that remembers its part in the earlier one. At most one disk
//! is faulty, and only a restart can make a member forget. A set of `n` voters therefore needs:
//!
//! - a majority that is [`Support::Confirmed`]; or
//! - `n - majority + 2` supporters, which overlap every majority in two members: 4 of 5, 3 of 4,
//!   3 of 3 or 2 of 2; or
//! - if a voter is lost, any majority, or the survivor of two. The lost disk is the faulty one, which
//!   the caller must have established (`controller/lost_nodes.rs`).
//!
//! All disks of one rack may be faulty together. Without a lost voter, the supporters must therefore
//! overlap every majority even without the restarted ones of any one rack. A rack that holds a
//! majority can have committed alone, and the cluster may have left it since. Its restarted members
//! suffice only after a survey of the other machines has found no newer table. An old table has old
//! labels, so those of the running processes count too.
//!
//! Two disks may also be faulty together if their machines are adjacent by name, or if one was away
//! while the cluster repaired itself. A quorum that does not tolerate that needs a survey too, which
//! may omit one machine. A survey covers only the processes that were running when it began.
//!
//! Where two disks may be faulty, a majority of five has only one member that is sure to remember.
//! Unless the majority is confirmed, it must then include every voter that is not lost.
//!
//! No rule depends on time.

use std::collections::{BTreeMap, BTreeSet};

use raft::majority;

use super::membership::{Membership, MembershipChange};
use crate::id::NodeId;

/// What one member contributes to a quorum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Support {
    #[default]
    Absent,
    /// The member has restarted, and may have forgotten votes and entries.
    Recovering,
    /// The member has been running since it founded the group or a leader confirmed its recovery.
    Confirmed,
}

/// Which machines have answered a survey without a newer table, or were declared lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SurveyCoverage {
    None,
    AllButOneMachine,
    /// All, apart from at most one machine of a majority rack.
    Complete,
}

pub struct Quorum {
    /// Each set must satisfy the rule.
    voter_sets: Vec<Vec<NodeId>>,
    lost_voters: Vec<NodeId>,
    /// The voters of each rack that has several.
    racks: Vec<Vec<NodeId>>,
    tolerates_two_disk_faults: bool,
    survey_coverage: SurveyCoverage,
    /// The voters that have restarted since that survey began.
    unsurveyed_voters: Vec<NodeId>,
}

impl Quorum {
    /// `pending_change` is in the log but not in `membership`. Another member may have applied it,
    /// so the voters before and after it both count.
    pub fn new(
        membership: &Membership,
        pending_change: Option<MembershipChange>,
        lost_members: impl IntoIterator<Item = NodeId>,
    ) -> Self {
        let mut voter_sets = membership.get_voter_sets().to_vec();
        voter_sets.extend(pending_change.and_then(|change| membership.compute_voters(change)));
        let is_voter = |member: &NodeId| voter_sets.iter().any(|set| set.contains(member));
        let lost_voters = lost_members.into_iter().filter(is_voter).collect();
        Self {
            voter_sets,
            lost_voters,
            racks: Vec::new(),
            tolerates_two_disk_faults: false,
            survey_coverage: SurveyCoverage::Complete,
            unsurveyed_voters: Vec::new(),
        }
    }

    pub fn with_two_disk_faults(self, tolerates_two_disk_faults: bool) -> Self {
        Self { tolerates_two_disk_faults, ..self }
    }

    pub fn with_survey(self, survey_coverage: SurveyCoverage) -> Self {
        Self { survey_coverage, unsurveyed_voters: Vec::new(), ..self }
    }

    pub fn with_unsurveyed_voters(self, unsurveyed_voters: Vec<NodeId>) -> Self {
        Self { unsurveyed_voters, ..self }
    }

    /// Iterates over the voters of each rack that holds a majority of a voter set.
    pub fn iter_majority_racks(&self) -> impl Iterator<Item = &[NodeId]> {
        self.racks.iter().map(Vec::as_slice).filter(|rack| {
            self.voter_sets.iter().any(|voters| {
                voters.iter().filter(|voter| rack.contains(voter)).count() >= majority(voters.len())
            })
        })
    }

    /// Adds to the racks of earlier calls.
    pub fn with_racks<Rack: Ord>(mut self, get_rack: impl Fn(NodeId) -> Option<Rack>) -> Self {
        let mut racks = BTreeMap::<_, Vec<_>>::new();
        for (rack, voter) in
            self.list_voters().into_iter().filter_map(|id| Some((get_rack(id)?, id)))
        {
            racks.entry(rack).or_default().push(voter);
        }
        self.racks.extend(racks.into_values().filter(|voters| voters.len() > 1));
        self
    }

    pub fn list_voters(&self) -> BTreeSet<NodeId> {
        self.voter_sets.iter().flatten().copied().collect()
    }

    pub fn is_reached(&self, get_support: impl Fn(NodeId) -> Support) -> bool {
        let get_surveyed_support = |voter| match get_support(voter) {
            Support::Recovering if self.unsurveyed_voters.contains(&voter) => Support::Absent,
            support => support,
        };
        self.evaluate_rule(&get_support, SurveyCoverage::None)
            || self.evaluate_rule(get_surveyed_support, self.survey_coverage)
    }

    fn evaluate_rule(
        &self,
        get_support: impl Fn(NodeId) -> Support,
        coverage: SurveyCoverage,
    ) -> bool {
        self.voter_sets.iter().all(|voters| {
            let count_voters =
                |support| voters.iter().filter(|&&voter| get_support(voter) == support).count();
            let supporter_count = voters.len() - count_voters(Support::Absent);
            let majority = majority(voters.len());
            let is_awaited = |voter: &NodeId| {
                get_support(*voter) == Support::Absent && !self.lost_voters.contains(voter)
            };
            if self.tolerates_two_disk_faults && voters.iter().any(is_awaited) {
                count_voters(Support::Confirmed) >= majority
            } else if self.lost_voters.is_empty() {
                let may_forget_commit = |rack: &Vec<NodeId>| {
                    let members = rack.iter().filter(|voter| voters.contains(voter));
                    let restarted =
                        members.clone().filter(|id| get_support(**id) == Support::Recovering);
                    (members.count() < majority || coverage < SurveyCoverage::Complete)
                        && supporter_count - restarted.count() <= voters.len() - majority
                };
                let may_pair_forget_commit = coverage == SurveyCoverage::None
                    && count_voters(Support::Recovering) >= 2
                    && supporter_count - 2 <= voters.len() - majority;
                count_voters(Support::Confirmed) >= majority
                    || voters.is_empty()
                    || (supporter_count >= voters.len().min(voters.len() - majority + 2)
                        && !may_pair_forget_commit
                        && !self.racks.iter().any(may_forget_commit))
            } else {
                // A response that the lost voter sent earlier does not stand in for the survivor's.
                let is_survivor = |survivor, other| {
                    self.lost_voters.contains(&other) && get_support(survivor) != Support::Absent
                };
                supporter_count >= majority
                    || matches!(voters[..], [a, b] if is_survivor(a, b) || is_survivor(b, a))
            }
        })
    }

    /// Returns the highest index that a quorum holds, or 0. `get_progress` returns the last index
    /// that a voter has acknowledged, and its support.
    pub fn find_replicated_index(&self, get_progress: impl Fn(NodeId) -> (u64, Support)) -> u64 {
        let is_replicated = |index: &u64| {
            self.is_reached(|voter| match get_progress(voter) {
                (match_index, support) if match_index >= *index => support,
                _ => Support::Absent,
            })
        };
        let indexes = self.voter_sets.iter().flatten().map(|&voter| get_progress(voter).0);
        indexes.filter(is_replicated).max().unwrap_or(0)
    }
}

impl Support {
    pub fn from_recovery_flag(is_recovering: bool) -> Self {
        if is_recovering { Self::Recovering } else { Self::Confirmed }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the least number of supporters, all with `support`, among voters 1 to `voter_count`.
    fn count_required(voter_count: u64, support: Support, lost_member: Option<NodeId>) -> u64 {
        let membership = Membership::new((1..=voter_count).map(NodeId), []);
        let quorum = Quorum::new(&membership, None, lost_member);
        let is_enough = |count: &u64| {
            quorum.is_reached(|voter| if voter.0 <= *count { support } else { Support::Absent })
        };
        (0..=voter_count).find(is_enough).unwrap()
    }

    #[test]
    fn lost_voter_of_two_is_no_quorum() {
        let quorum = Quorum::new(&Membership::new([1, 2].map(NodeId), []), None, [NodeId(1)]);
        assert_eq!(quorum.find_replicated_index(|voter| (9 - voter.0, Support::Confirmed)), 7);
    }

    #[test]
    fn restarted_members_of_one_rack_count_as_one_fault() {
        use Support::{Absent as A, Confirmed as C, Recovering as R};
        let is_reached = |racks: [u8; 5], supports: [Support; 5]| {
            (Quorum::new(&Membership::new((0..5).map(NodeId), []), None, []))
                .with_racks(|voter| Some(racks[voter.0 as usize]))
                .is_reached(|voter| supports[voter.0 as usize])
        };
        assert!(!is_reached([0, 0, 1, 1, 2], [R, R, R, R, A]));
        assert!(!is_reached([0, 0, 1, 1, 2], [R, R, C, A, C]));
        assert!(is_reached([0, 0, 1, 1, 2], [R, C, R, A, R]));
        assert!(is_reached([0, 0, 1, 1, 2], [A, A, C, C, C]));
        assert!(is_reached([0, 0, 1, 1, 2], [R; 5]));
        assert!(is_reached([0, 1, 2, 3, 4], [R, R, R, R, A]));
        assert!(is_reached([0; 5], [R, R, R, R, A]));
    }

    #[test]
    fn restarted_members_of_a_majority_rack_need_a_survey() {
        use Support::{Confirmed as C, Recovering as R};
        let is_reached = |racks: [u8; 3], supports: [Support; 3]| {
            (Quorum::new(&Membership::new((0..3).map(NodeId), []), None, []))
                .with_racks(|voter| Some(racks[voter.0 as usize]))
                .with_survey(SurveyCoverage::AllButOneMachine)
                .is_reached(|voter| supports[voter.0 as usize])
        };
        assert!(!is_reached([0, 0, 1], [R, R, C]));
        assert!(!is_reached([0, 0, 0], [R, R, R]));
        assert!(is_reached([0, 0, 1], [R, C, R]));
        assert!(is_reached([0, 1, 2], [R, R, R]));
    }

    #[test]
    fn quorum_that_two_old_disks_could_mislead_needs_a_survey() {
        use Support::{Absent as A, Confirmed as C, Recovering as R};
        let is_reached = |supports: &[Support]| {
            Quorum::new(&Membership::new((0..supports.len() as u64).map(NodeId), []), None, [])
                .with_survey(SurveyCoverage::None)
                .is_reached(|voter| supports[voter.0 as usize])
        };
        assert!(is_reached(&[R; 5]) && is_reached(&[R; 4]) && is_reached(&[C, R]));
        assert!(!is_reached(&[C, C, R, R, A]) && !is_reached(&[C, R, R]) && !is_reached(&[R; 2]));
    }

    /// An expected failure: each disk may have become old while its machine was off for an earlier repair.
    #[test]
    #[should_panic(expected = "five restarted voters need no survey")]
    fn quorum_of_all_restarted_voters_needs_a_survey() {
        let quorum = Quorum::new(&Membership::new((0..5).map(NodeId), []), None, []);
        let is_reached =
            quorum.with_survey(SurveyCoverage::None).is_reached(|_| Support::Recovering);
        assert!(!is_reached, "five restarted voters need no survey");
    }

    #[test]
    fn survey_does_not_cover_a_later_restart() {
        let is_reached = |unsurveyed_ids: &[u64]| {
            (Quorum::new(&Membership::new((0..5).map(NodeId), []), None, []))
                .with_racks(|_| Some(0))
                .with_unsurveyed_voters(unsurveyed_ids.iter().copied().map(NodeId).collect())
                .is_reached(|_| Support::Recovering)
        };
        assert!(is_reached(&[4]));
        assert!(!is_reached(&[3, 4]));
    }

    #[test]
    fn two_disk_faults_need_a_confirmed_majority_or_every_remaining_voter() {
        use Support::{Absent as A, Confirmed as C, Recovering as R};
        let is_reached = |lost_ids: &[u64], supports: [Support; 5]| {
            let membership = Membership::new((0..5).map(NodeId), []);
            (Quorum::new(&membership, None, lost_ids.iter().copied().map(NodeId)))
                .with_two_disk_faults(true)
                .is_reached(|voter| supports[voter.0 as usize])
        };
        assert!(is_reached(&[], [C, C, C, A, A]));
        assert!(is_reached(&[], [R; 5]));
        assert!(!is_reached(&[], [C, C, R, R, A]));
        assert!(is_reached(&[4], [R, R, R, R, A]));
        assert!(!is_reached(&[4], [C, C, R, A, A]));
        assert!(is_reached(&[3, 4], [R, R, R, A, A]));
        assert!(!is_reached(&[2, 3, 4], [C, C, A, A, A]));
    }

    #[test]
    fn required_supporter_counts() {
        let sizes = [2, 3, 4, 5];
        let count_all = |support, lost| sizes.map(|size| count_required(size, support, lost));
        assert_eq!(count_all(Support::Confirmed, None), [2, 2, 3, 3]);
        assert_eq!(count_all(Support::Recovering, None), [2, 3, 3, 4]);
        // A lost node that is not a voter says nothing about the voters' disks.
        assert_eq!(count_all(Support::Recovering, Some(NodeId(9))), [2, 3, 3, 4]);
        let count_with_loss = |size| count_required(size, Support::Recovering, Some(NodeId(size)));
        assert_eq!(sizes.map(count_with_loss), [1, 2, 3, 3]);
    }
}
