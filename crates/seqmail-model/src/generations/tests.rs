//! `--nocapture` prints the number of states of each model, and the counterexamples.

use stateright::{Checker, HasDiscoveries};

use super::*;

fn build_model(founder_count: usize, machine_count: usize) -> GenerationModel {
    GenerationModel {
        machine_count,
        founder_count,
        max_change_count: 4,
        max_loss_count: 1,
        max_wrong_declaration_count: 0,
        has_old_disk: true,
        has_many_forks: false,
        defect: None,
    }
}

fn assert_safe(model: GenerationModel) {
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} states in {:?}", checker.unique_state_count(), checker.model());
    checker.assert_properties();
}

/// Checks only `property`, for a model in which others need not hold.
fn assert_property(model: GenerationModel, property: &'static str) {
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
    let checker = checker.spawn_dfs().join();
    println!("{} states in {:?}", checker.unique_state_count(), checker.model());
    checker.assert_no_discovery(property);
}

fn assert_violation(model: GenerationModel, defect: Defect, property: &'static str) {
    let builder = GenerationModel { defect: Some(defect), ..model }.checker();
    let checker = builder.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    println!("{defect:?}: {:?}", checker.assert_any_discovery(property).into_actions());
}

#[test]
fn old_disk_after_replaced_and_retired_machines_loses_no_commit() {
    assert_safe(GenerationModel { max_change_count: 6, max_loss_count: 2, ..build_model(2, 2) });
    assert_safe(build_model(2, 3));
    assert_safe(build_model(3, 3));
    assert_safe(GenerationModel { max_change_count: 3, ..build_model(2, 4) });
}

/// With a third machine, a wrongly declared one can miss commits, which no rule can prevent.
#[test]
fn wrong_declarations_on_two_machines_lose_no_commit() {
    assert_safe(GenerationModel { max_wrong_declaration_count: 4, ..build_model(2, 2) });
}

#[test]
fn loss_without_a_survey_lets_an_old_disk_commit() {
    assert_violation(build_model(3, 3), Defect::NoSurvey, NO_COMMIT_IS_LOST);
    assert_violation(build_model(2, 4), Defect::NoSurvey, NO_COMMIT_IS_LOST);
}

#[test]
fn consecutive_generations_give_two_tables_one_version() {
    let model = GenerationModel { max_wrong_declaration_count: 4, ..build_model(2, 2) };
    assert_violation(model, Defect::ConsecutiveGenerations, ONE_TABLE_PER_VERSION);
}

#[test]
fn higher_version_alone_replaces_a_history_with_commits() {
    let model = GenerationModel { max_wrong_declaration_count: 4, ..build_model(2, 2) };
    assert_violation(model, Defect::HigherVersionWins, NO_HISTORY_REGRESSES);
}

#[test]
fn no_machine_gives_up_a_commit_after_wrong_declarations() {
    let model = GenerationModel { max_wrong_declaration_count: 2, ..build_model(2, 3) };
    assert_property(model.clone(), NO_HISTORY_REGRESSES);
    assert_violation(model, Defect::LaterGenerationWinsConflict, NO_HISTORY_REGRESSES);
}

#[test]
fn no_machine_gives_up_a_commit_beyond_a_dropped_fork() {
    let model = GenerationModel {
        max_loss_count: 0,
        max_wrong_declaration_count: 1,
        has_many_forks: true,
        ..build_model(2, 3)
    };
    assert_property(model.clone(), NO_HISTORY_REGRESSES);
    assert_violation(model, Defect::DroppedForksAreIgnored, NO_HISTORY_REGRESSES);
}

#[test]
fn one_wrong_declaration_beside_empty_disks_loses_no_commit() {
    let model = GenerationModel {
        max_loss_count: 2,
        max_wrong_declaration_count: 1,
        has_old_disk: false,
        ..build_model(2, 3)
    };
    assert_property(model.clone(), NO_COMMIT_IS_LOST);
    assert_violation(model, Defect::ReplacementExcusesAddress, NO_COMMIT_IS_LOST);
}
