//! `--nocapture` prints the number of states of each model.

use stateright::{Checker, HasDiscoveries};

use super::*;

const PROMOTE_THIRD: MembershipChange = MembershipChange::Promote(NodeId(3));

/// Returns the smallest model in which two leaders can compete.
fn build_model(voter_count: u64, changes: &[MembershipChange]) -> ElectionModel {
    let adds_member = changes.iter().any(|change| !matches!(change, MembershipChange::Remove(_)));
    ElectionModel {
        voter_count,
        member_count: voter_count as usize + usize::from(adds_member),
        faulty_index: 0,
        has_two_faults: false,
        changes: changes.to_vec(),
        term_count: 2,
        command_count: 0,
        restart_count: 0,
        has_stalled_disks: false,
        defect: None,
    }
}

/// Visits every state, unless it finds a conflict first.
fn run_checker(model: ElectionModel) -> impl Checker<ElectionModel> {
    let is_symmetric = model.changes.is_empty() && model.faulty_index == 0;
    let sort_members = match model.has_two_faults {
        true => ElectionModel::sort_intact_members::<2>,
        false => ElectionModel::sort_intact_members::<1>,
    };
    let mut builder = model.checker().finish_when(HasDiscoveries::AnyFailures);
    if is_symmetric {
        builder = builder.symmetry_fn(sort_members);
    }
    let checker = builder.spawn_dfs().join();
    println!("{} states in {:?}", checker.unique_state_count(), checker.model());
    checker
}

fn assert_safe(model: ElectionModel) {
    run_checker(model).assert_properties();
}

fn assert_conflict(model: ElectionModel, defect: Defect) {
    let checker = run_checker(ElectionModel { defect: Some(defect), ..model });
    let actions = checker.assert_any_discovery(ONE_TABLE_PER_VERSION).into_actions();
    let has_old_disk = actions.iter().any(|action| matches!(action, Action::RestoreDisk(_)));
    assert!(has_old_disk, "no old disk in {actions:?}");
}

#[test]
fn two_and_three_voters_are_safe() {
    let terms = ElectionModel { term_count: 3, command_count: 1, ..build_model(2, &[]) };
    assert_safe(ElectionModel { restart_count: 2, ..terms.clone() });
    assert_safe(ElectionModel { voter_count: 3, member_count: 3, restart_count: 1, ..terms });
}

#[test]
fn four_and_five_voters_are_safe() {
    for voter_count in [4, 5] {
        assert_safe(ElectionModel { command_count: 1, ..build_model(voter_count, &[]) });
        assert_safe(ElectionModel { restart_count: 1, ..build_model(voter_count, &[]) });
    }
    assert_safe(ElectionModel { term_count: 3, ..build_model(4, &[]) });
}

#[test]
fn five_voters_are_safe_with_two_disk_faults_only_under_the_stricter_rule() {
    let model = ElectionModel { has_two_faults: true, ..build_model(5, &[]) };
    assert_safe(ElectionModel { has_stalled_disks: true, ..model.clone() });
    assert_conflict(model, Defect::SecondFaultIgnored);
}

#[test]
fn replacement_of_one_of_two_voters_is_safe() {
    let model = build_model(2, &[PROMOTE_THIRD, MembershipChange::Remove(NodeId(2))]);
    for faulty_index in 0..3 {
        assert_safe(ElectionModel { faulty_index, command_count: 1, ..model.clone() });
    }
}

#[test]
fn change_between_three_and_four_voters_is_safe() {
    let promotion = build_model(3, &[MembershipChange::Promote(NodeId(4))]);
    for model in [promotion, build_model(4, &[MembershipChange::Remove(NodeId(4))])] {
        for faulty_index in [0, 3] {
            assert_safe(ElectionModel { faulty_index, ..model.clone() });
        }
    }
}

#[test]
fn removal_of_one_of_three_voters_is_safe() {
    let model = build_model(3, &[MembershipChange::Remove(NodeId(3))]);
    for faulty_index in [0, 2] {
        assert_safe(ElectionModel { faulty_index, command_count: 1, ..model.clone() });
    }
}

#[test]
fn joint_replacement_is_safe() {
    let start = MembershipChange::StartReplacement { voter: NodeId(3), learner: NodeId(4) };
    assert_safe(build_model(3, &[start, MembershipChange::FinishReplacement]));
}

#[test]
fn recovery_that_a_poll_ends_is_safe() {
    let model = ElectionModel { has_stalled_disks: true, ..build_model(3, &[]) };
    assert_safe(ElectionModel { term_count: 3, restart_count: 1, ..model.clone() });
    assert_safe(ElectionModel { command_count: 1, restart_count: 1, ..model.clone() });
    assert_safe(ElectionModel { voter_count: 5, member_count: 5, ..model.clone() });
    let changes = vec![MembershipChange::Remove(NodeId(3))];
    assert_safe(ElectionModel { changes, command_count: 1, ..model });
}

#[test]
fn bare_majority_after_a_grace_gives_two_tables_one_version() {
    for voter_count in [3, 5] {
        assert_conflict(build_model(voter_count, &[]), Defect::MajorityAfterGrace);
    }
}

#[test]
fn vote_from_before_a_rollback_defeats_a_recovery_that_ends_with_the_election() {
    assert_conflict(build_model(5, &[]), Defect::ElectionEndsRecovery);
}

#[test]
fn barrier_must_be_newer_than_the_restart() {
    assert_conflict(ElectionModel { command_count: 1, ..build_model(3, &[]) }, Defect::OldBarrier);
}

#[test]
fn quorum_must_include_the_pending_change() {
    let model = ElectionModel { command_count: 1, ..build_model(2, &[PROMOTE_THIRD]) };
    assert_conflict(model, Defect::PendingChangeIgnored);
}
