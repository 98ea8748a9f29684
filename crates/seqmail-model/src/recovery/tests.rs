//! `--nocapture` prints the number of states of each model, and each counterexample.

use stateright::{Checker, HasDiscoveries};

use super::*;

/// The sender's nodes.
const PRIMARY: usize = 0;
const BACKUP: usize = 1;
const WITNESS: usize = 2;

/// A client reads the sender's record. The backup's disk may fail, and the primary may be away.
fn build_client_model() -> RecoveryModel {
    RecoveryModel {
        node_count: 4,
        delayed_indexes: vec![PRIMARY],
        has_clients: [true, false],
        faulty_index: Some(BACKUP),
        ..RecoveryModel::default()
    }
}

/// All disks are intact, and one machine does not return from the power loss.
fn build_power_loss_model(gone_index: usize) -> RecoveryModel {
    RecoveryModel {
        delayed_indexes: vec![],
        faulty_index: None,
        has_power_loss: true,
        gone_index: Some(gone_index),
        ..build_client_model()
    }
}

/// The same faults, but only another shard depends on the record, which no witness has.
fn build_dependency_model() -> RecoveryModel {
    RecoveryModel {
        commit_rule: CommitRule::FloorsInFrames,
        recipient: Some([2, 3, 1]),
        has_clients: [false; 2],
        ..build_client_model()
    }
}

/// The sender has committed, the actions `before_rollback` follow, and then its primary is evicted
/// and its backup returns without the record.
fn build_rollback_model(recipient: [usize; 3], before_rollback: &[Action]) -> RecoveryModel {
    let (node, shard) = (PRIMARY, SENDER);
    let commit = [
        Action::CopyDisk,
        Action::Append { node, shard },
        Action::Replicate { node, shard },
        Action::Commit { node, shard },
    ];
    let rollback = [Action::RestoreDisk, Action::Admit { node: BACKUP }];
    RecoveryModel {
        node_count: recipient.into_iter().fold(3, usize::max) as u8 + 1,
        recipient: Some(recipient),
        prefix: [&commit, before_rollback, &evict_node(PRIMARY), &rollback].concat(),
        ..build_dependency_model()
    }
}

/// The recipient's primary is evicted too, and its backup restarts.
fn build_absent_recipient_model(before_rollback: &[Action]) -> RecoveryModel {
    let mut model = build_rollback_model([3, 4, 2], &[before_rollback, &[delay_node(3)]].concat());
    model.prefix.extend([Action::Evict { node: 3 }, crash_node(4)]);
    model
}

fn handle_message(node: usize) -> Action {
    Action::Append { node, shard: RECIPIENT }
}

fn crash_node(node: usize) -> Action {
    Action::Crash { node, is_synced: false }
}

fn delay_node(node: usize) -> Action {
    Action::Delay { node }
}

fn evict_node(node: usize) -> [Action; 2] {
    [delay_node(node), Action::Evict { node }]
}

/// Visits every state. Returns whether a shard commits its record after a fork in any.
fn assert_correct(model: &RecoveryModel) -> bool {
    let builder = model.clone().checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.spawn_dfs().join();
    println!("{} states in {model:?}", checker.unique_state_count());
    let mut discoveries = checker.discoveries();
    let has_fork = discoveries.remove(FORK_COMMITS).is_some();
    let violations = discoveries.into_iter().map(|(name, path)| (name, path.into_actions()));
    assert_eq!(Vec::from_iter(violations), [], "in {model:?}");
    has_fork
}

/// `model` is also correct under `CommitRule::Witnessed`, whichever witness covers the sender's commit.
fn assert_correct_with_witnessed_commits(model: &RecoveryModel) {
    let (node, shard) = (PRIMARY, SENDER);
    let model = RecoveryModel { commit_rule: CommitRule::Witnessed, ..model.clone() };
    let commit = Action::Commit { node, shard };
    let Some(commit_index) = model.prefix.iter().position(|action| *action == commit) else {
        assert_correct(&model);
        return;
    };
    for witness in [0, 1] {
        let mut model = model.clone();
        model.prefix.insert(commit_index + 1, Action::Respond { node, shard, witness });
        assert_correct(&model);
    }
}

fn assert_violation(model: &RecoveryModel, defects: &[Defect], property: &'static str) {
    let builder = RecoveryModel { defects: defects.to_vec(), ..model.clone() }.checker();
    let checker = builder.finish_when(HasDiscoveries::AllOf([property].into())).spawn_dfs().join();
    println!("{defects:?}: {:?}", checker.assert_any_discovery(property).into_actions());
}

/// The model is correct, and is not with any one of `defects`.
fn assert_rules_needed(model: &RecoveryModel, defects: &[Defect], property: &'static str) {
    assert_correct(model);
    defects.iter().for_each(|defect| assert_violation(model, &[*defect], property));
}

#[test]
fn faults_of_the_first_release_are_found() {
    let defects = [
        Defect::ContinuesAloneAfterTimeout,
        Defect::LazyFloors,
        Defect::ResponseBeforeWitness,
        Defect::AdmissionWithoutCheck,
    ];
    // Its heartbeats could carry the evidence, but nothing waited for them.
    let heartbeat_index = Some(WITNESS);
    let commit_rule = CommitRule::FloorsInFrames;
    let model = RecoveryModel { heartbeat_index, commit_rule, ..build_client_model() };
    assert_violation(&model, &defects, CLIENT_RESULTS_SURVIVE);
    // The intact primary returns, and gives up the last copy.
    assert_violation(&model, &defects, CLIENT_RESULTS_ARE_STORED);
    let model = RecoveryModel { heartbeat_index, ..build_dependency_model() };
    assert_violation(&model, &defects, DEPENDENCIES_SURVIVE);
}

#[test]
fn client_needs_the_witness_all_reports_and_fencing() {
    let defects = [
        Defect::ContinuesAloneAfterTimeout,
        Defect::ResponseBeforeWitness,
        Defect::SilenceCountsAsReport,
        Defect::NoFencing,
    ];
    assert_rules_needed(&build_client_model(), &defects, CLIENT_RESULTS_SURVIVE);
}

#[test]
fn witness_may_be_away_and_replaced() {
    let model = RecoveryModel { delayed_indexes: vec![PRIMARY, WITNESS], ..build_client_model() };
    let defects = [
        Defect::ConfirmationWithoutWitness,
        Defect::ConfirmationWithOneWitness,
        Defect::WitnessChangeWithoutFloor,
        Defect::ReleasedWitnessUsed,
    ];
    assert_rules_needed(&model, &defects, CLIENT_RESULTS_SURVIVE);
}

#[test]
fn witness_is_replaced_by_a_further_machine_while_commits_continue() {
    let model = RecoveryModel {
        node_count: 5,
        delayed_indexes: vec![PRIMARY, WITNESS],
        ..build_client_model()
    };
    assert_rules_needed(&model, &[Defect::WitnessChangeWithoutFloor], CLIENT_RESULTS_SURVIVE);
}

#[test]
fn commits_on_two_machines_are_covered_once_a_third_returns() {
    let delayed_indexes = vec![PRIMARY, WITNESS];
    assert_correct(&RecoveryModel { node_count: 3, delayed_indexes, ..build_client_model() });
}

/// A witness that is ahead of the surviving replica looks exactly like an old disk.
#[test]
fn witness_that_is_asked_early_stops_the_shard_after_a_power_loss() {
    for (defect, gone_index) in
        [(Defect::WitnessAskedInParallel, PRIMARY), (Defect::BackupAsksWitness, BACKUP)]
    {
        assert_violation(&build_power_loss_model(gone_index), &[defect], SHARDS_CONTINUE);
    }
}

#[test]
fn witnessed_commit_needs_no_floor_in_any_frame() {
    let model = RecoveryModel {
        commit_rule: CommitRule::Witnessed,
        defects: vec![Defect::NoFloorsWithInheritedCopy],
        ..build_dependency_model()
    };
    assert_rules_needed(&model, &[Defect::ResponseBeforeWitness], DEPENDENCIES_SURVIVE);
}

/// The upgrade is the only time at which the witnesses lack a commit that has had an effect.
#[test]
fn commit_of_an_earlier_release_needs_floors_only_with_inherited_copies() {
    let (node, shard) = (PRIMARY, SENDER);
    let prefix = vec![
        Action::CopyDisk,
        Action::Append { node, shard },
        Action::Replicate { node, shard },
        Action::Commit { node, shard },
        handle_message(2),
        Action::Replicate { node: 2, shard: RECIPIENT },
        Action::LosePower { synced_node: None },
        Action::RestoreDisk,
        Action::Admit { node: 1 },
        Action::Admit { node: 2 },
        Action::Admit { node: 3 },
        Action::Evict { node: PRIMARY },
    ];
    let model = RecoveryModel {
        commit_rule: CommitRule::Upgrade,
        delayed_indexes: vec![3],
        prefix,
        ..build_dependency_model()
    };
    assert_rules_needed(&model, &[Defect::NoFloorsWithInheritedCopy], DEPENDENCIES_SURVIVE);
}

#[test]
fn disk_of_the_witness_may_fail() {
    let model = RecoveryModel { faulty_index: Some(WITNESS), ..build_client_model() };
    assert_correct(&RecoveryModel { crashing_indexes: vec![BACKUP], ..model });
}

#[test]
fn both_replicas_may_restart() {
    let model = RecoveryModel {
        crashing_indexes: vec![PRIMARY, BACKUP],
        delayed_indexes: vec![],
        faulty_index: Some(PRIMARY),
        ..build_client_model()
    };
    assert_rules_needed(&model, &[Defect::NoPositionComparison], CLIENT_RESULTS_SURVIVE);
    assert_violation(&model, &[Defect::ForkRaisesFloor], SHARDS_CONTINUE);
}

#[test]
fn two_and_three_machines_recover_from_a_power_loss_and_a_disk_fault() {
    for (node_count, faulty_index) in [(2, PRIMARY), (2, BACKUP), (3, BACKUP)] {
        assert!(assert_correct(&RecoveryModel {
            node_count,
            delayed_indexes: vec![],
            faulty_index: Some(faulty_index),
            has_power_loss: true,
            ..build_client_model()
        }));
    }
}

#[test]
fn four_machines_recover_from_a_power_loss_with_one_gone() {
    for gone_index in [PRIMARY, BACKUP, WITNESS] {
        let has_fork = assert_correct(&build_power_loss_model(gone_index));
        assert_eq!(has_fork, gone_index != WITNESS);
    }
}

#[test]
fn dependent_record_needs_floors_ahead_of_messages_and_fencing() {
    let model = RecoveryModel { has_clients: [false, true], ..build_dependency_model() };
    assert_rules_needed(&model, &[Defect::LazyFloors, Defect::NoFencing], DEPENDENCIES_SURVIVE);
    assert_correct_with_witnessed_commits(&model);
}

#[test]
fn faulty_disk_may_hold_replicas_of_both_shards() {
    let (node, shard) = (BACKUP, RECIPIENT);
    let commit =
        [handle_message(node), Action::Replicate { node, shard }, Action::Commit { node, shard }];
    let before_rollback =
        [&commit[..], &[Action::Respond { node, shard, witness: 0 }], &evict_node(3)].concat();
    let model = build_rollback_model([BACKUP, 3, WITNESS], &before_rollback);
    let model = RecoveryModel { has_clients: [false, true], ..model };
    assert_rules_needed(&model, &[Defect::ShardsConfirmedSeparately], SHARDS_CONTINUE);
    assert_correct_with_witnessed_commits(&model);
}

#[test]
fn dependent_record_may_survive_on_its_backup_alone() {
    let model = build_rollback_model([2, 3, 1], &[handle_message(2)]);
    let model = RecoveryModel { crashing_indexes: vec![2], ..model };
    assert_rules_needed(&model, &[Defect::NoFloorsWithUpdate], DEPENDENCIES_SURVIVE);
    assert_correct_with_witnessed_commits(&model);
}

#[test]
fn dependent_record_may_survive_in_an_inherited_copy() {
    let replication = [handle_message(2), Action::Replicate { node: 2, shard: RECIPIENT }];
    let mut model = build_rollback_model([2, 3, 1], &replication);
    model.prefix.push(crash_node(2));
    model.delayed_indexes.push(3);
    assert_rules_needed(&model, &[Defect::NoFloorsWithInheritedCopy], DEPENDENCIES_SURVIVE);
    assert_correct_with_witnessed_commits(&model);
}

#[test]
fn dependent_record_may_reach_a_node_after_its_report() {
    let mut model = build_rollback_model([3, 2, 1], &[handle_message(3)]);
    model.delayed_indexes.push(3);
    assert_rules_needed(&model, &[Defect::ReportsOutlastTheirQuery], DEPENDENCIES_SURVIVE);
    assert_correct_with_witnessed_commits(&model);
}

#[test]
fn dependent_record_may_return_with_an_absent_node() {
    let mut model = build_absent_recipient_model(&[handle_message(3)]);
    model.heartbeat_index = Some(3);
    let defects = [Defect::AdmissionWithoutCheck, Defect::EarlierEpochsForgotten];
    assert_rules_needed(&model, &defects, DEPENDENCIES_SURVIVE);
    assert_correct_with_witnessed_commits(&model);
    // The node learns of its eviction, and then of nothing else.
    model.prefix.push(delay_node(3));
    assert_rules_needed(&model, &[Defect::AdmissionOnOldTable], DEPENDENCIES_SURVIVE);
    assert_correct_with_witnessed_commits(&model);
}

#[test]
fn absent_node_may_handle_the_message_after_the_fork() {
    let model = RecoveryModel { heartbeat_index: Some(3), ..build_absent_recipient_model(&[]) };
    assert_rules_needed(&model, &[Defect::LateFloorOfEarlierEpochIgnored], DEPENDENCIES_SURVIVE);
    assert_correct_with_witnessed_commits(&model);
}

#[test]
fn shard_whose_replicas_are_both_away_blocks_a_fork() {
    let before_evictions = [handle_message(3), Action::Replicate { node: 3, shard: RECIPIENT }];
    let before_rollback = [&before_evictions[..], &evict_node(4), &evict_node(3)].concat();
    let model = build_rollback_model([3, 4, 2], &before_rollback);
    assert_rules_needed(&model, &[Defect::ShardsConfirmedSeparately], NO_DIVERGED_NODE_IS_NEEDED);
    assert_correct_with_witnessed_commits(&model);
}
