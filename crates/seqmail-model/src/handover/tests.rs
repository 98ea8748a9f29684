//! `--nocapture` prints the number of states of each model, and each counterexample.

use stateright::{Checker, HasDiscoveries};

use super::*;

const PRIMARY: usize = 0;
const BACKUP: usize = 1;
const STANDBY: usize = 2;
/// It has no role at first.
const SPARE: usize = 3;

/// Visits every state.
fn assert_correct(model: &HandoverModel) {
    let builder = model.clone().checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.spawn_dfs().join();
    println!("{} states in {model:?}", checker.unique_state_count());
    let mut discoveries = checker.discoveries();
    let has_commit_after_return = discoveries.remove(COMMITS_AFTER_RETURN).is_some();
    let violations = discoveries.into_iter().map(|(name, path)| (name, path.into_actions()));
    assert_eq!(Vec::from_iter(violations), [], "in {model:?}");
    assert_eq!(has_commit_after_return, model.has_return, "in {model:?}");
}

fn assert_violation(model: &HandoverModel, defect: Defect, property: &'static str) {
    let builder = HandoverModel { defect: Some(defect), ..model.clone() }.checker();
    let checker = builder.finish_when(HasDiscoveries::AllOf([property].into())).spawn_dfs().join();
    println!("{defect:?}: {:?}", checker.assert_any_discovery(property).into_actions());
}

#[test]
fn shard_leaves_a_node_that_never_answers() {
    for slow_index in [PRIMARY, BACKUP, STANDBY] {
        let model = HandoverModel { slow_index, is_slow_node_silent: true, ..Default::default() };
        assert_correct(&model);
        if slow_index == PRIMARY {
            assert_violation(&model, Defect::DepartedReplicaAwaited, MOVES_END);
            assert_violation(&model, Defect::NoEpochCheck, COMMITS_SURVIVE);
        }
    }
}

#[test]
fn shard_moves_away_and_back_while_a_replica_is_late_or_evicted() {
    for slow_index in [PRIMARY, BACKUP] {
        for delayed_index in [PRIMARY, BACKUP, STANDBY] {
            let delayed_indexes = vec![delayed_index];
            let model = HandoverModel {
                slow_index,
                delayed_indexes,
                has_return: true,
                ..Default::default()
            };
            assert_correct(&model);
        }
    }
}

#[test]
fn shard_moves_away_and_back_while_a_replica_returns_with_an_old_disk() {
    for faulty_index in [PRIMARY, BACKUP, STANDBY] {
        let faulty_indexes = vec![faulty_index];
        assert_correct(&HandoverModel { faulty_indexes, has_return: true, ..Default::default() });
    }
}

fn build_portable_model(substitute_index: usize) -> HandoverModel {
    let substitute_index = Some(substitute_index);
    HandoverModel { is_portable: true, substitute_index, ..Default::default() }
}

#[test]
fn portable_shard_leaves_a_node_that_never_answers() {
    for substitute_index in [BACKUP, STANDBY, SPARE] {
        let model =
            HandoverModel { is_slow_node_silent: true, ..build_portable_model(substitute_index) };
        assert_correct(&model);
    }
}

fn assert_correct_with_late_node(model: HandoverModel) {
    for index in [PRIMARY, BACKUP, STANDBY, SPARE] {
        assert_correct(&HandoverModel {
            has_return: true,
            delayed_indexes: vec![index],
            ..model.clone()
        });
    }
}

fn assert_correct_with_old_disk(model: HandoverModel) {
    for index in [PRIMARY, BACKUP, STANDBY, SPARE] {
        assert_correct(&HandoverModel {
            has_return: true,
            faulty_indexes: vec![index],
            ..model.clone()
        });
    }
}

#[test]
fn portable_shard_moves_to_its_backup_and_back_with_a_late_node() {
    assert_correct_with_late_node(build_portable_model(BACKUP));
}

#[test]
fn portable_shard_moves_to_its_backup_and_back_with_an_old_disk() {
    assert_correct_with_old_disk(build_portable_model(BACKUP));
}

#[test]
fn portable_shard_moves_to_its_standby_and_back_with_a_late_node() {
    assert_correct_with_late_node(build_portable_model(STANDBY));
}

#[test]
fn portable_shard_moves_to_its_standby_and_back_with_an_old_disk() {
    assert_correct_with_old_disk(build_portable_model(STANDBY));
}

#[test]
fn portable_shard_moves_to_two_new_nodes_and_back_with_a_late_node() {
    assert_correct_with_late_node(HandoverModel {
        is_backup_slow: true,
        ..build_portable_model(SPARE)
    });
}

#[test]
fn portable_shard_moves_to_two_new_nodes_and_back_with_an_old_disk() {
    assert_correct_with_old_disk(HandoverModel {
        is_backup_slow: true,
        ..build_portable_model(SPARE)
    });
}

#[test]
fn incoming_primary_needs_the_copy_of_a_complete_replica_that_has_left_the_old_epoch() {
    let model = HandoverModel {
        is_backup_slow: true,
        delayed_indexes: vec![PRIMARY, BACKUP],
        is_eviction_disabled: true,
        ..build_portable_model(SPARE)
    };
    assert_correct(&model);
    assert_violation(&model, Defect::IncomingCopyTrusted, COMMITS_SURVIVE);
    assert_violation(&model, Defect::SourceNotFenced, COMMITS_SURVIVE);
}

#[test]
fn portable_shard_survives_destroyed_disks_during_a_move() {
    for first in 0..4 {
        let model = HandoverModel { is_backup_slow: true, ..build_portable_model(SPARE) };
        assert_correct(&HandoverModel { destroyed_indexes: vec![first], ..model });
        for second in first + 1..5 {
            assert_correct(&HandoverModel {
                copy_count: CopyCount::Three,
                destroyed_indexes: vec![first, second],
                ..build_portable_model(SPARE)
            });
        }
    }
}

fn build_three_copy_model() -> HandoverModel {
    HandoverModel { copy_count: CopyCount::Three, ..Default::default() }
}

#[test]
fn shard_with_three_copies_moves_away_and_back_from_each_role() {
    for slow_index in [0, 1, 2, 4] {
        let model = HandoverModel { slow_index, ..build_three_copy_model() };
        assert_correct(&HandoverModel { is_slow_node_silent: true, ..model.clone() });
        assert_correct(&HandoverModel { has_return: slow_index < 3, ..model });
    }
}

#[test]
fn three_copies_survive_any_two_destroyed_disks_during_a_move() {
    let build_model = |indexes: [usize; 2]| HandoverModel {
        destroyed_indexes: indexes.into(),
        ..build_three_copy_model()
    };
    for first in 0..5 {
        (first + 1..5).for_each(|second| assert_correct(&build_model([first, second])));
    }
    assert_violation(&build_model([PRIMARY, BACKUP]), Defect::CommitOnTwoCopies, COMMITS_SURVIVE);
}

#[test]
fn three_copies_survive_two_old_disks_while_the_third_is_away() {
    for (delayed_index, faulty_indexes) in [(0, vec![1, 2]), (2, vec![0, 1])] {
        let delayed_indexes = vec![delayed_index];
        let model = HandoverModel {
            is_static: true,
            delayed_indexes,
            faulty_indexes,
            ..build_three_copy_model()
        };
        assert_correct(&model);
        assert_violation(&model, Defect::TakeoverFromTwoCopies, COMMITS_SURVIVE);
    }
}

#[test]
fn departed_primary_is_needed_until_the_new_pair_is_recorded() {
    let model = HandoverModel { delayed_indexes: vec![BACKUP], ..Default::default() };
    assert_violation(&model, Defect::CommitBeforeRecord, COMMITS_SURVIVE);
    let model = HandoverModel {
        crashing_indexes: vec![PRIMARY],
        faulty_indexes: vec![BACKUP],
        ..Default::default()
    };
    assert_correct(&model);
    assert_violation(&model, Defect::DepartedReplicaIgnored, COMMITS_SURVIVE);
    assert_violation(&model, Defect::CopyDeletedBeforeRecord, COMMITS_SURVIVE);
}
