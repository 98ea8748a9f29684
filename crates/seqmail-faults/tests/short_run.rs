//! Runs the binary as a user without privileges would.

use std::fs;
use std::process::{Command, Output};

#[test]
fn short_run_has_no_violation_and_leaves_no_file() {
    let kinds = "kill,pause,wipe,bit-flip,old-copy,restart-all-losing-machine,drain,\
                 outage-with-zeroed-batches";
    assert_run_passes(&format!(
        "--machines 3 --rate 600 --faults 10 --kinds {kinds} --max-outage 4"
    ));
}

#[test]
fn disk_faults_of_a_rack_cause_no_violation() {
    assert_run_passes(
        "--machines 6 --racks 3 --rate 100 --faults 2 --kinds rack-wipe,rack-old-copy",
    );
}

#[test]
fn two_disk_faults_with_three_copies_cause_no_violation() {
    assert_run_passes("--machines 6 --copies 3 --rate 100 --faults 1 --kinds rack-last-batch-flip");
}

#[test]
fn changed_addresses_beside_disk_faults_cause_no_violation() {
    assert_run_passes(
        "--machines 4 --racks 2 --rate 100 --faults 2 --kinds readdress-with-wipe,readdress-with-old-copy",
    );
}

fn assert_run_passes(arguments: &str) {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let output = Command::new(PROGRAM)
        .args(["run", "--unprivileged"])
        .args(arguments.split(' '))
        .arg("--data-dir")
        .arg(directory.path())
        .env("TMPDIR", directory.path())
        .output()
        .unwrap();
    if !output.status.success() {
        panic!("{}\nThe files are in {}", format_output(&output), directory.keep().display());
    }
    assert!(format_output(&output).contains("No violation."));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn fault_that_needs_privileges_is_refused() {
    let arguments = ["run", "--unprivileged", "--kinds", "kill,isolate"];
    let output = Command::new(PROGRAM).args(arguments).output().unwrap();
    assert!(!output.status.success());
    assert!(format_output(&output).contains("isolate needs network and disk faults"));
}

#[test]
fn directory_without_histories_does_not_pass() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(PROGRAM);
    let output = command.args(["check", "--history-dir"]).arg(directory.path()).output().unwrap();
    assert!(!output.status.success());
    assert!(format_output(&output).contains("has no history files"));
}

const PROGRAM: &str = env!("CARGO_BIN_EXE_seqmail-faults");

fn format_output(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}
