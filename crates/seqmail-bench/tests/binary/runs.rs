//! Each profile and each fault on a small local cluster.

use std::process::Command;

use serde_json::Value;

use crate::harness::Launcher;

#[test]
fn random_reports_every_key() {
    let positive_figures = [
        "/votes_per_second",
        "/votes_per_cpu_second",
        "/latency_ms/p50",
        "/latency_ms/p99",
        "/latency_ms/p9999",
        "/latency_ms/worst_second_p99",
        "/max_stall_ms",
        "/network_bytes_per_vote",
        "/disk_bytes_per_vote",
        "/work_per_node_and_round/records",
        "/work_per_node_and_round/received_frames",
        "/work_per_node_and_round/sent_deliveries",
        "/peak_rss_bytes",
        "/probe_replies",
    ];
    extend_until_measured("--warmup 0.5", 1, |report, seconds| {
        let measured_count = 100 * 25 * 10 * seconds;
        assert_eq!(report["sent"], 100 * 25 * 5 + measured_count);
        assert_eq!(report["refused"], 0);
        assert!(count_latency_samples(report) <= measured_count, "the warm-up is timed: {report}");
        let get_figure = |pointer| report.pointer(pointer).and_then(Value::as_f64);
        positive_figures.into_iter().all(|pointer| get_figure(pointer) > Some(0.0))
    });
}

#[test]
fn sheet_is_verified() {
    assert_eq!(run_bench("--profile sheet --duration 1")["sent"], 100 * 25 * 10);
}

#[test]
fn batch_handlers_are_verified() {
    for profile in ["random", "sheet", "lock-step"] {
        let report = run_bench(&format!("--profile {profile} --duration 1 --handler batch"));
        assert!(report["handled"].as_u64() > Some(0), "{report}");
    }
}

#[test]
fn distinct_is_verified() {
    let report = run_bench("--profile distinct --duration 1 --rate 20 --fan-out 7");
    assert_eq!(report["sent"], 100 * 7 * 20);
}

#[test]
fn skewed_is_verified() {
    // One sender is 10 times busier, and 25 others send 4 times the votes in 3 of the 30 ticks.
    let report = run_bench("--profile skewed --duration 1 --rate 30 --payload-bytes 16");
    assert_eq!(report["sent"], (109 * 30 + 25 * 3 * 3) * 25);
}

#[test]
fn irregular_traffic_is_verified_through_a_kill() {
    let shares = "--rewire-share 0.2 --skip-share 0.2 --mixed-size-share 0.2";
    let report = run_bench(&format!("--duration 2 --typed {shares} --fault kill@1"));
    assert!((37_500..42_500).contains(&report["sent"].as_u64().unwrap()), "{report}");
}

#[test]
fn large_state_survives_a_kill() {
    let report = run_bench("--duration 2 --state-bytes 65536 --fault kill@1");
    assert_eq!(report["faults"][0]["kind"], "kill");
}

#[test]
fn repeated_restart_is_reported_as_evictions() {
    let report = run_bench("--duration 7 --warmup 0 --fault restart@0.5:1 --fault-period 6");
    assert_eq!(report["faults"].as_array().unwrap().len(), 2, "{report}");
    // A starved host can also evict a running node, in any order.
    let has_exited_node = |failure: &&Value| {
        let evictions = failure["evictions"].as_array().unwrap();
        evictions.iter().any(|eviction| eviction["was_running"] == false)
    };
    let failure = report["failures"].as_array().unwrap().iter().find(has_exited_node);
    let failure = failure.unwrap_or_else(|| panic!("no exited node was evicted: {report}"));
    assert!(failure["table_changes"].as_u64() > Some(0), "{report}");
}

#[test]
fn pairs_with_a_slow_actor_are_verified_but_not_timed() {
    extend_until_measured("--warmup 0.5 --slow-actors 2 --fan-out 99", 1, |report, seconds| {
        assert!(count_latency_samples(report) <= 98 * 97 * 10 * seconds, "{report}");
        count_latency_samples(report) > 0
    });
}

#[test]
fn slow_hot_actor_refuses_its_senders_and_starves_none() {
    extend_until_measured("--profile skewed --slow-actors 1", 4, |report, _| {
        assert_eq!(report["refused_to_slow"], report["refused"]);
        let share = report["worst_share_to_slow"].as_f64().unwrap();
        assert!(share > 0.0, "{report}");
        share < 1.0 && report["timeline"][0]["rss_bytes"].as_u64() > Some(0)
    });
}

#[test]
fn lock_step_matches_the_reference_through_faults() {
    let arguments = "--profile lock-step --duration 2 --fault restart-all@0.5 --fault kill@1.5";
    let report = run_bench(&format!("{arguments} --fan-out 2 --state-bytes 8192"));
    assert!(report["steps_per_second"].as_f64() > Some(0.0), "{report}");
}

#[test]
fn kill_waits_until_the_cluster_has_recovered_from_a_restart() {
    let report = run_bench("--duration 1 --fault restart-all@0.9 --fault kill@0.9");
    assert_eq!(report["faults"][1]["kind"], "kill");
}

#[test]
fn delayed_and_rate_limited_steps_match_the_reference_through_a_kill() {
    run_bench("--profile lock-step --vote-delay 3 --step-rate 200 --duration 2 --fault kill@1");
}

#[test]
fn reduction_matches_the_reference_through_a_kill() {
    run_bench("--profile lock-step --reduction-delay 4 --duration 2 --fault kill@1");
}

#[test]
fn churn_is_verified_through_a_kill() {
    let report = run_bench("--profile churn --duration 2 --fault kill@1");
    assert_eq!(report["sent"], 100 * 25 * 20);
}

#[test]
fn large_votes_are_verified_through_the_loss_of_the_busiest_machine() {
    let report = run_bench("--duration 2 --large-bytes 16777216 --fault kill@1:busiest");
    let count = |key: &str| report[key].as_u64().unwrap();
    assert_eq!(count("sent") + count("refused"), 100 * 25 * 20 + 2);
}

#[test]
fn kill_is_verified_and_redundancy_returns() {
    let report = run_bench("--duration 2 --fault kill@1:2");
    assert_eq!(report["faults"][0]["machine"], 2);
    assert!(report["redundancy_recovery_ms"].is_number(), "{report}");
}

#[test]
fn kill_of_the_leader_is_verified() {
    assert_eq!(run_bench("--duration 2 --fault kill@1:leader")["faults"][0]["kind"], "kill");
}

#[test]
fn pause_is_verified() {
    assert_eq!(
        run_bench("--duration 5.5 --warmup 0 --fault pause@0.5")["faults"][0]["kind"],
        "pause"
    );
}

#[test]
fn wipe_is_verified() {
    assert_eq!(run_bench("--duration 3 --fault wipe@1")["faults"][0]["kind"], "wipe");
}

#[test]
fn restart_of_machines_with_two_nodes_is_verified() {
    let arguments = "bench --json --nodes 4 --nodes-per-machine 2 --actors 100 --duration 2 \
                     --fault restart-all@1";
    let report = Launcher::start(arguments).finish().parse_verified_report();
    assert_eq!(report["faults"][0]["kind"], "restart-all");
    assert_eq!(report["sent"], 100 * 25 * 20);
}

#[test]
fn demo_shows_progress_and_the_verified_result() {
    let run = Launcher::start("demo").finish();
    assert!(run.status.success(), "{}\n{}", run.stdout, run.stderr);
    assert!(run.stderr.contains("killed machine") && run.stderr.contains("votes/s"));
    assert!(run.stdout.contains("VERIFIED"), "{}", run.stdout);
}

fn count_latency_samples(report: &Value) -> u64 {
    report["latency_ms"]["sample_count"].as_u64().unwrap()
}

/// A stall of the host can cover a short window, so this doubles `--duration` until `check_report`
/// finds its measurements. Each run must pass the verification and the assertions of `check_report`.
fn extend_until_measured(
    arguments: &str,
    min_seconds: u64,
    check_report: impl Fn(&Value, u64) -> bool,
) {
    const MAX_SECONDS: u64 = 16;
    let mut seconds = min_seconds;
    loop {
        let report = run_bench(&format!("{arguments} --duration {seconds}"));
        if check_report(&report, seconds) {
            return;
        }
        seconds *= 2;
        assert!(seconds <= MAX_SECONDS, "a measurement is missing: {report}");
    }
}

fn run_bench(arguments: &str) -> Value {
    let launcher = Launcher::start(&format!("bench --json --nodes 3 --actors 100 {arguments}"));
    launcher.finish().parse_verified_report()
}

/// How fast a run recovers depends on the host, so this checks only that each fault works.
#[test]
fn each_slowdown_is_verified_and_reported() {
    let needs_root = |kind: &&str| ["slow-link", "packet-loss"].contains(kind);
    let has_namespaces =
        Command::new("unshare").args(["--net", "true"]).status().is_ok_and(|it| it.success());
    let kinds = ["slow-cpu", "periodic-stops", "slow-disk", "slow-link", "packet-loss"];
    for kind in kinds.into_iter().filter(|kind| has_namespaces || !needs_root(kind)) {
        let report = run_bench(&format!("--profile lock-step --duration 3 --fault {kind}@1+1.5:2"));
        assert_eq!(report["faults"][0]["kind"], kind);
        assert_eq!(report["slowdowns"][0]["machine"], 2, "{report}");
        assert!(report["slowdowns"][0]["rate_before"].is_number(), "{report}");
    }
}
