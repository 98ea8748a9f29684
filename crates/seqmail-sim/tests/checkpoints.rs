//! Checkpoints and restores under random faults.

use rayon::prelude::*;
use seqmail_sim::run_checkpoint_seed;

#[test]
fn every_promise_holds_across_checkpoints_and_a_restore() {
    let reports = (0..300).par_bridge().map(run_checkpoint_seed);
    let failures: Vec<_> =
        reports.filter(|report| report.result.is_err()).map(|report| report.to_string()).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_checkpoint_seed_replays_exactly() {
    for seed in 0..4 {
        assert_eq!(run_checkpoint_seed(seed), run_checkpoint_seed(seed));
    }
}
