//! `--nocapture` prints the number of states of each model, and the counterexamples.

use stateright::{Checker, HasDiscoveries};

use super::*;

fn build_model(racks: &[u8], founding_voter_count: usize) -> SurveyModel {
    SurveyModel {
        racks: racks.iter().copied().map(Some).collect(),
        founding_voter_count,
        has_three_copies: false,
        has_faulty_pairs: false,
        max_commit_count: 2,
        max_relabel_count: 0,
        has_address_changes: false,
        replaced_machine_count: 0,
        defect: None,
    }
}

/// Checks that `model` has every property, and that `defect` violates `property`.
fn assert_rule_is_needed(model: SurveyModel, defect: Defect, property: &'static str) {
    let builder = model.clone().checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.spawn_dfs().join();
    println!("{} states in {model:?}", checker.unique_state_count());
    checker.assert_properties();
    let builder = SurveyModel { defect: Some(defect), ..model }.checker();
    let checker = builder.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_dfs().join();
    println!("{defect:?}: {:?}", checker.assert_any_discovery(property).into_actions());
}

#[test]
fn rack_that_had_a_majority_needs_a_survey() {
    let model = build_model(&[0, 0, 1, 2, 3], 3);
    assert_rule_is_needed(model, Defect::NoSurvey, NO_COMMIT_IS_LOST);
}

#[test]
fn machines_that_have_entered_a_rack_count_as_one_fault() {
    let model = SurveyModel { max_relabel_count: 2, ..build_model(&[0, 1, 2, 3, 4, 4], 4) };
    assert_rule_is_needed(model, Defect::ProcessLabelsIgnored, NO_COMMIT_IS_LOST);
}

#[test]
fn two_old_disks_without_labels_need_a_survey() {
    for voter_count in [2, 3, 5] {
        let model = SurveyModel {
            racks: vec![None; 5],
            has_faulty_pairs: true,
            ..build_model(&[], voter_count)
        };
        assert_rule_is_needed(model, Defect::NoSurvey, NO_COMMIT_IS_LOST);
    }
}

#[test]
fn adjacent_machines_may_have_become_the_majority() {
    let model = SurveyModel { racks: vec![None; 6], has_faulty_pairs: true, ..build_model(&[], 3) };
    assert_rule_is_needed(model, Defect::AdjacentMachinesExcused, NO_COMMIT_IS_LOST);
}

#[test]
fn machines_that_have_left_a_rack_are_surveyed() {
    let model = SurveyModel { max_relabel_count: 2, ..build_model(&[0; 5], 3) };
    assert_rule_is_needed(model, Defect::OwnRackSkipped, NO_COMMIT_IS_LOST);
}

#[test]
fn node_answers_a_survey_from_a_new_address() {
    let model = SurveyModel { has_address_changes: true, ..build_model(&[0, 0, 1, 2, 3], 3) };
    assert_rule_is_needed(model, Defect::NodeIdsIgnored, ALL_MACHINES_SUFFICE);
}

#[test]
fn new_machines_do_not_pass_for_a_retired_rack() {
    let model = SurveyModel {
        has_faulty_pairs: true,
        replaced_machine_count: 2,
        ..build_model(&[0, 1, 2, 2, 3, 4], 2)
    };
    assert_rule_is_needed(model, Defect::AliasesCounted, NO_COMMIT_IS_LOST);
}

#[test]
fn new_machine_may_stay_silent_beside_a_retired_one() {
    for (racks, has_faulty_pairs) in [([0, 1, 2, 3, 4], true), ([0, 0, 1, 1, 2], false)] {
        let model =
            SurveyModel { has_faulty_pairs, replaced_machine_count: 1, ..build_model(&racks, 2) };
        assert_rule_is_needed(model, Defect::NoSurvey, NO_COMMIT_IS_LOST);
    }
}

#[test]
fn three_copies_survive_any_two_old_disks_in_racks() {
    let model = SurveyModel {
        has_three_copies: true,
        has_faulty_pairs: true,
        has_address_changes: true,
        ..build_model(&[0, 1, 2, 3, 4, 4], 5)
    };
    let builder = model.checker().finish_when(HasDiscoveries::AnyFailures);
    builder.spawn_dfs().join().assert_properties();
}
