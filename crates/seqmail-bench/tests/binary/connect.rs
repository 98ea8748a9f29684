//! `--connect`, with faults that the benchmark does not know about.

use nix::sys::signal::Signal;
use seqmail::Client;
use seqmail_cli::CommandLine;
use seqmail_cli::local_cluster::{LocalCluster, LocalClusterOptions};

use crate::harness::{Launcher, PROGRAM};

#[test]
fn repeated_runs_work_or_fail_clearly() {
    let cluster = create_cluster();
    for profile in ["random", "sheet", "distinct"] {
        let run = start_bench(&cluster, &format!("--duration 0.5 --profile {profile}")).finish();
        assert_eq!(run.parse_verified_report()["sent"], 100 * 25 * 5);
    }
    start_bench(&cluster, "--profile sheet").finish().assert_error("already run --profile sheet");
}

#[test]
fn active_run_blocks_another_until_it_is_interrupted() {
    let cluster = create_cluster();
    let mut first = start_bench(&cluster, "--duration 600 --warmup 0");
    first.wait_for_line("votes/s");
    start_bench(&cluster, "--duration 1").finish().assert_error("another run is active");
    first.send_signal(Signal::SIGINT);
    assert_eq!(first.finish().status.code(), Some(130));
    start_bench(&cluster, "--duration 0.5").finish().parse_verified_report();
}

#[test]
fn run_outlasts_an_outage_of_every_node() {
    let mut cluster = create_cluster();
    let mut launcher = start_bench(&cluster, "--duration 3");
    launcher.wait_for_line("votes/s");
    cluster.kill_all();
    launcher.wait_for_line("0 of 3 nodes up");
    (0..3).for_each(|machine| cluster.restart(machine).unwrap());
    let report = launcher.finish().parse_verified_report();
    assert_eq!(report["sent"], 100 * 25 * 30);
    assert!(report["redundancy_recovery_ms"].is_number(), "{report}");
}

#[test]
fn run_ends_while_a_machine_is_silent() {
    let mut cluster = create_cluster();
    let mut launcher = start_bench(&cluster, "--duration 4");
    launcher.wait_for_line("votes/s");
    cluster.pause(1).unwrap();
    launcher.wait_for_line("2 of 3 nodes up");
    let report = launcher.finish().parse_verified_report();
    let evictions = report["failures"][0]["evictions"].as_array().unwrap();
    let address = &cluster.get_addresses(1)[0];
    assert!(evictions.iter().any(|eviction| eviction["address"] == **address), "{report}");
}

#[test]
fn cluster_that_was_not_created_is_a_clear_error() {
    start_bench(&start_nodes(), "").finish().assert_error("seqmail create");
}

fn start_nodes() -> LocalCluster {
    LocalCluster::start(LocalClusterOptions {
        program: CommandLine::new(PROGRAM),
        node_count: 3,
        nodes_per_machine: 1,
        parent_directory: Some(env!("CARGO_TARGET_TMPDIR").into()),
        log_directory: None,
    })
    .unwrap()
}

fn create_cluster() -> LocalCluster {
    let cluster = start_nodes();
    Client::create_cluster(cluster.get_cluster_file(), Client::DEFAULT_TIMEOUT).unwrap();
    cluster
}

fn start_bench(cluster: &LocalCluster, arguments: &str) -> Launcher {
    let path = cluster.get_cluster_file_path();
    let common = "bench --json --progress --actors 100 --timeout 60";
    Launcher::start(&format!("{common} --connect {} {arguments}", path.display()))
}
