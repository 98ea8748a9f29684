//! Runs the binary on small meshes.

use std::process::{Command, Output, Stdio};

use seqmail_cli::local_cluster::reserve_ports;
use serde_json::Value;

#[test]
fn each_ticking_profile_is_verified() {
    for profile in ["random", "sheet", "distinct"] {
        let report = parse_report(&run_reference(&format!("--profile {profile} --nodes 3")));
        assert_eq!(report["handled"], 100 * 25 * 5);
        assert_eq!(report["latency_ms"]["sample_count"], 100 * 25 * 5);
    }
}

#[test]
fn routes_and_records_span_several_frames() {
    let arguments = "--profile distinct --nodes 2 --fan-out 3 --payload-bytes 30001";
    assert_eq!(parse_report(&run_reference(arguments))["handled"], 100 * 3 * 5);
}

/// With a fan-out of 1, some nodes have no votes for each other, and some cells vote for themselves.
#[test]
fn sparse_meshes_are_verified() {
    for profile in ["sheet", "lock-step"] {
        let report =
            parse_report(&run_reference(&format!("--profile {profile} --nodes 4 --fan-out 1")));
        assert!(report["handled"].as_u64() >= Some(100), "{report}");
    }
}

#[test]
fn separately_started_nodes_need_the_same_options() {
    let (coordinator, other) = run_separate_nodes("--profile lock-step", "--profile lock-step");
    assert!(other.status.success() && other.stdout.is_empty(), "{other:?}");
    assert_eq!(parse_report(&coordinator)["nodes"], 2);

    let (coordinator, other) = run_separate_nodes("--seed 1", "--seed 2");
    assert_error(&coordinator, "node 1 was started with other options");
    assert_error(&other, "the link to node 0 failed");
}

#[test]
fn impossible_arguments_are_rejected() {
    let cases = [
        ("--profile churn", "has no fixed routes"),
        ("--nodes 101", "must be at least the number of nodes"),
        ("--fan-out 100", "must be less than --actors"),
        ("--index 0 --addresses 127.0.0.1:0", "at least 2 nodes"),
        ("--index 2 --addresses 127.0.0.1:0,127.0.0.1:0", "--index 2 must be less"),
    ];
    for (arguments, expected) in cases {
        assert_error(&run_reference(arguments), expected);
    }
}

fn build_command(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_seqmail-reference"));
    command.args(format!("--json --actors 100 --duration 0.5 {arguments}").split(' '));
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

fn run_reference(arguments: &str) -> Output {
    build_command(arguments).output().unwrap()
}

fn run_separate_nodes(coordinator_arguments: &str, other_arguments: &str) -> (Output, Output) {
    let ports = reserve_ports("127.0.0.1", None, 2).unwrap();
    let addresses = format!("127.0.0.1:{},127.0.0.1:{}", ports[0].get_port(), ports[1].get_port());
    let other =
        build_command(&format!("{other_arguments} --addresses {addresses} --index 1")).spawn();
    let coordinator =
        run_reference(&format!("{coordinator_arguments} --addresses {addresses} --index 0"));
    (coordinator, other.unwrap().wait_with_output().unwrap())
}

fn parse_report(output: &Output) -> Value {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&report["verified"], &report["sent"]), (&true.into(), &report["handled"]));
    report
}

fn assert_error(output: &Output, expected: &str) {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains(expected), "{stderr}");
}
