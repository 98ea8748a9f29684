//! Random faults, and exact replay.

use rayon::prelude::*;
use seqmail_core::metrics::{Work, WorkCounts};
use seqmail_sim::{
    Fault, Property, SeedReport, Violation, World, WorldConfig, run_history_seed,
    run_long_form_seed, run_rack_seed, run_scenario, run_seed, run_step_model_seed, run_step_seed,
    run_three_copy_seed,
};

#[test]
fn a_thousand_seeds_keep_every_promise() {
    let counts = assert_seeds_pass(1000, run_seed);
    assert!(counts[Work::DirectDelivery] > 100_000, "{counts:?}");
}

#[test]
fn step_actors_that_return_early_votes_keep_every_promise() {
    assert_seeds_pass(200, run_step_seed);
}

#[test]
fn step_models_finish_with_the_values_of_their_reference() {
    let counts = assert_seeds_pass(600, run_step_model_seed);
    assert!(counts[Work::PlaneStep] > 1000, "{counts:?}");
}

#[test]
fn long_keys_and_payloads_keep_every_promise() {
    assert_seeds_pass(60, run_long_form_seed);
}

#[test]
fn old_disks_after_long_histories_keep_every_promise() {
    assert_seeds_pass(200, run_history_seed);
}

#[test]
fn the_loss_of_a_rack_keeps_every_promise() {
    assert_seeds_pass(100, run_rack_seed);
}

#[test]
fn three_copies_keep_every_promise_through_two_disk_faults() {
    assert_seeds_pass(200, run_three_copy_seed);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..12 {
        assert_eq!(run_seed(seed), run_seed(seed));
    }
    assert_ne!(run_seed(0).totals.digest, run_seed(1).totals.digest);
}

#[test]
fn a_failing_run_replays_exactly() {
    let run = || run_scenario(WorldConfig::new(7, 3), roll_back_every_disk);
    let report = run();
    assert!(
        report.result.as_ref().is_err_and(|violation| violation.property != Property::Panic),
        "{report}"
    );
    assert_eq!(run(), report);
}

#[test]
fn a_panic_is_reported_with_its_seed() {
    let report = run_scenario(WorldConfig::new(7, 3), |_| panic!("an invariant is broken"));
    assert!(report.to_string().starts_with("seed 7 "), "{report}");
    assert!(report.to_string().ends_with("Panic: an invariant is broken"), "{report}");
}

/// Returns the work of all seeds.
fn assert_seeds_pass(seed_count: u64, run: fn(u64) -> SeedReport) -> WorkCounts {
    let reports: Vec<_> = (0..seed_count).par_bridge().map(run).collect();
    let failures = reports.iter().filter(|report| report.result.is_err());
    let failures: Vec<_> = failures.map(|report| report.to_string()).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    let mut counts = WorkCounts::default();
    reports.iter().for_each(|report| counts += report.totals.work_counts);
    counts
}

/// No protocol survives this, so the checkers must report it.
fn roll_back_every_disk(world: &mut World) -> Result<(), Violation> {
    world.create_cluster()?;
    let copies = [0, 1, 2].map(|node| world.copy_disk(node));
    world.set_load(true);
    world.run_for(std::time::Duration::from_secs(2))?;
    for (node, copy) in copies.into_iter().enumerate() {
        world.inject(Fault::PowerLoss(node))?;
        world.restore_disk(node, copy);
    }
    world.check_convergence()
}
