//! `--nocapture` prints the number of states of each model, and each counterexample.

use stateright::{Checker, HasDiscoveries};

use super::*;

const PRIMARY: usize = 0;
const BACKUP: usize = 1;
const STANDBY: usize = 2;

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
    for faulty_index in [PRIMARY, BACKUP, STANDBY].map(Some) {
        assert_correct(&HandoverModel { faulty_index, has_return: true, ..Default::default() });
    }
}

#[test]
fn departed_primary_is_needed_until_the_new_pair_is_recorded() {
    let model = HandoverModel { delayed_indexes: vec![BACKUP], ..Default::default() };
    assert_violation(&model, Defect::CommitBeforeRecord, COMMITS_SURVIVE);
    let model = HandoverModel {
        crashing_indexes: vec![PRIMARY],
        faulty_index: Some(BACKUP),
        ..Default::default()
    };
    assert_correct(&model);
    assert_violation(&model, Defect::DepartedReplicaIgnored, COMMITS_SURVIVE);
    assert_violation(&model, Defect::CopyDeletedBeforeRecord, COMMITS_SURVIVE);
}
