//! However a run ends, its nodes end too. `Launcher::finish` checks for processes and files.

use std::fs;

use nix::sys::signal::{Signal, kill};

use crate::harness::{Launcher, create_directory, wait_until};

const LONG_RUN: &str = "bench --nodes 3 --actors 50 --duration 600 --warmup 0 --progress";

#[test]
fn termination_signals_clean_up_a_paused_cluster() {
    for signal in [Signal::SIGINT, Signal::SIGTERM] {
        let launcher = start_paused_run();
        launcher.send_signal(signal);
        assert_eq!(launcher.finish().status.code(), Some(128 + signal as i32));
    }
}

#[test]
fn interrupt_during_startup_cleans_up() {
    let mut launcher = Launcher::start(LONG_RUN);
    launcher.wait_for_line("Started");
    launcher.send_signal(Signal::SIGINT);
    assert_eq!(launcher.finish().status.code(), Some(130));
}

#[test]
fn killed_launcher_leaves_no_process() {
    let launcher = start_paused_run();
    launcher.send_signal(Signal::SIGKILL);
    wait_until("every node has ended", || launcher.list_nodes().is_empty());
}

#[test]
fn unexpected_node_exit_fails_the_run() {
    let mut launcher = Launcher::start(&format!("{LONG_RUN} --json"));
    launcher.wait_for_line("actors each send");
    kill(launcher.list_nodes()[0], Signal::SIGKILL).unwrap();
    let run = launcher.finish();
    run.assert_error("ended unexpectedly");
    assert!(run.stderr.contains("INFO"), "the node's log is missing:\n{}", run.stderr);
    let report: serde_json::Value = serde_json::from_str(&run.stdout).unwrap();
    assert_eq!(report["verified"], false);
}

#[test]
fn data_and_log_directories_keep_what_the_run_did_not_create() {
    let directory = create_directory();
    let existing_file = directory.path().join("node-0");
    fs::write(&existing_file, "data").unwrap();
    let path = directory.path().display();
    let arguments = format!(
        "bench --json --nodes 2 --actors 50 --duration 0.3 --data-dir {path} --log-dir {path}"
    );
    Launcher::start(&arguments).finish().parse_verified_report();
    let mut names: Vec<_> =
        fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    names.sort();
    assert_eq!(names, ["node-0", "node-0.log", "node-1.log"]);
    assert_eq!(fs::read_to_string(existing_file).unwrap(), "data");
}

fn start_paused_run() -> Launcher {
    let mut launcher = Launcher::start(&format!("{LONG_RUN} --fault pause@0.1"));
    launcher.wait_for_line("paused machine");
    assert_eq!(launcher.list_nodes().len(), 3);
    launcher
}
