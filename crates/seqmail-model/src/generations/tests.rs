//! `--nocapture` prints the number of states of each model, and the counterexamples.

use stateright::{Checker, HasDiscoveries};

use super::*;

fn build_model(founder_count: usize, machine_count: usize) -> GenerationModel {
    GenerationModel {
        machine_count,
        founder_count,
        max_change_count: 4,
        max_loss_count: 1,
        has_wrong_declarations: false,
        defect: None,
    }
}

fn assert_safe(model: GenerationModel) {
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} states in {:?}", checker.unique_state_count(), checker.model());
    checker.assert_properties();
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
    assert_safe(GenerationModel { has_wrong_declarations: true, ..build_model(2, 2) });
}

#[test]
fn loss_without_a_survey_lets_an_old_disk_commit() {
    assert_violation(build_model(3, 3), Defect::NoSurvey, NO_COMMIT_IS_LOST);
    assert_violation(build_model(2, 4), Defect::NoSurvey, NO_COMMIT_IS_LOST);
}

#[test]
fn consecutive_generations_give_two_tables_one_version() {
    let model = GenerationModel { has_wrong_declarations: true, ..build_model(2, 2) };
    assert_violation(model, Defect::ConsecutiveGenerations, ONE_TABLE_PER_VERSION);
}

#[test]
fn higher_version_alone_replaces_a_history_with_commits() {
    let model = GenerationModel { has_wrong_declarations: true, ..build_model(2, 2) };
    assert_violation(model, Defect::HigherVersionWins, NO_HISTORY_REGRESSES);
}
