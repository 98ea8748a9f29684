//! `status`, its exit status, the page and the metrics agree on each verdict, and the history has
//! what happened while nobody watched.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use seqmail::Address;
use seqmail::testing::wait_until;
use seqmail_cli::local_cluster::ChildProcess;
use serde_json::Value;

use crate::application::*;
use crate::harness::{Workspace, find_machine, start_ring};
use crate::partition::{Network, Partition};

pub fn overdue_timers_and_old_messages_are_behind() {
    let mut workspace = Workspace::new(3);
    let (client, dashboard) = (workspace.create_cluster(), workspace.start_dashboard());
    let (ticker, sleeper) = (Address::<Ticker>::new(1), Address::<Sleeper>::new(1));
    client.send(ticker, &()).unwrap();
    workspace.wait_for_verdict(&dashboard, "healthy", 0);

    // No message waits, so no latency shows it.
    workspace.create_file(OVERLOAD_FILE);
    let report = workspace.wait_for_verdict(&dashboard, "behind by ", 3);
    assert!(report["verdict"]["findings"][0]["seconds"].as_f64() >= Some(1.0));
    let timer = format!("timer of Ticker/1 on {} overdue by", find_machine(&client, ticker));
    dashboard.wait_for_element("#findings", &[&timer]);
    dashboard.wait_for_element("#delay .reading", &[" s", "overdue timer"]);

    (0..1000).for_each(|_| drop(client.start_send(sleeper, &())));
    dashboard.wait_for_element("#findings", &["message in the mailbox of Sleeper/1 on host"]);
    // The history is sampled, so the overload lasts until a sample has seen it.
    dashboard.wait_for_element("#events", &["ehind for "]);
    workspace.remove_file(OVERLOAD_FILE);
    workspace.wait_for_verdict(&dashboard, "healthy", 0);
    dashboard.wait_for_element("#events", &["ago", "host", "ehind for ", "at worst, a "]);
}

pub fn stall_names_its_actor_and_machine() {
    let mut workspace = Workspace::new(3);
    let (client, dashboard) = (workspace.create_cluster(), workspace.start_dashboard());
    start_ring(&client);
    let module = Address::<Module>::new(FAULTY_KEY);
    for (file, cause) in [(BLOCK_FILE, "turn of Module/2 on"), (SILENCE_FILE, "from Module/2 on")] {
        workspace.wait_for_verdict(&dashboard, "healthy", 0);
        let machine = find_machine(&client, module);
        workspace.create_file(file);
        workspace.wait_for_verdict(&dashboard, &format!("stalled on Module/2 ({machine})"), 1);
        dashboard.wait_for_element("#findings li:first-child", &[cause, &machine]);
        dashboard.wait_for_element("#step_rate .value", &["0 Hz"]);
        dashboard.wait_for_element("#events", &["ongoing", &machine, "talled for ", "Module/2"]);
        workspace.remove_file(file);
    }
}

pub fn history_outlasts_restarts_without_a_monitor() {
    let mut workspace = Workspace::new(3);
    start_ring(&workspace.create_cluster());
    workspace.nodes[1] = None;
    let failure = ["host1: node ", " failed; its ", " shards paused for "];
    workspace.wait_for_events("--data-dir data0 --data-dir data2", &failure);
    workspace.wait_for_status("degraded", 4);
    let events = String::from_utf8(workspace.run_command("events").stdout).unwrap();
    assert!(!events.contains("standbys"), "two machines have no standby:\n{events}");
    workspace.start_node(1);
    let restart = ["host1: node ", " restarted after ", " down"];
    // Each node saves on its own schedule, and this disk is one that outlasts the test.
    workspace.wait_for_events("--data-dir data0", &[&failure[..], &restart].concat());
    workspace.wait_for_status("healthy", 0);

    workspace.nodes.fill_with(|| None);
    let report = workspace.wait_for_status("stopped", 1);
    assert_eq!([&report["totals"], &report["history"]["since"]], [&Value::Null; 2]);
    let dashboard = workspace.start_dashboard();
    workspace.wait_for_verdict(&dashboard, "stopped", 1);
    dashboard.wait_for_element("#events", &["Unknown"]);
    assert!(!dashboard.fetch_metrics().contains("seqmail_suspended_actors"));

    (0..3).for_each(|index| workspace.start_node(index));
    workspace.wait_for_verdict(&dashboard, "healthy", 0);

    // One machine loses its disk, with its record.
    workspace.nodes[2] = None;
    std::fs::remove_dir_all(workspace.get_path("data2")).unwrap();
    workspace.start_node(2);
    workspace.wait_for_verdict(&dashboard, "healthy", 0);
    workspace.wait_for_events("", &[&failure[..], &restart, &[" restarted after "]].concat());
    dashboard
        .wait_for_element("#events", &["host2", "returned with an empty disk", "host1", "failed;"]);
    dashboard.wait_for_element("#event-summary", &["Since ", " node failures"]);

    assert!(workspace.run_command("checkpoint --stop checkpoints").status.success());
    workspace.wait_for_verdict(&dashboard, "stopped", 1);
    dashboard.wait_for_element("#events", &["run stopped after a final checkpoint"]);
}

pub fn drained_node_may_stop_and_a_failed_one_degrades() {
    let mut workspace = Workspace::new(4);
    let (client, dashboard) = (workspace.create_cluster(), workspace.start_dashboard());
    start_ring(&client);
    assert!(workspace.run_command(&format!("drain {}", workspace.addresses[0])).status.success());
    workspace.nodes[0] = None;
    dashboard.wait_for_element("#events", &["host0", "stopped after a drain"]);
    let report = workspace.wait_for_verdict(&dashboard, "healthy", 0);
    assert_eq!(report["nodes"][0]["state"], "drained");
    dashboard.wait_for_element("#summary", &["3 of 3 nodes answer"]);

    workspace.nodes[3] = None;
    workspace.wait_for_verdict(&dashboard, "degraded", 4);
    dashboard.wait_for_element("#findings", &["1 of 3 nodes is missing: host3"]);
    workspace.nodes[2] = None;
    workspace.wait_for_verdict(&dashboard, "stalled on host2", 1);
}

pub fn machine_that_keeps_stopping_is_slow() {
    let mut workspace = Workspace::new(3);
    let (client, dashboard) = (workspace.create_cluster(), workspace.start_dashboard());
    start_ring(&client);
    let process_id = Pid::from_raw(workspace.nodes[1].as_ref().unwrap().get_id() as i32);
    thread::scope(|scope| {
        let (_stop_guard, stopped) = mpsc::channel::<()>();
        scope.spawn(move || {
            while stopped.recv_timeout(Duration::from_millis(20)) == Err(RecvTimeoutError::Timeout)
            {
                kill(process_id, Signal::SIGSTOP).unwrap();
                thread::sleep(Duration::from_millis(180));
                kill(process_id, Signal::SIGCONT).unwrap();
            }
        });
        wait_until("status names the machine", || {
            let output = workspace.run_command("status").stdout;
            String::from_utf8_lossy(&output).contains("machine host1 has a slow CPU").then_some(())
        });
        dashboard.wait_for_element("#slow-machines", &["host1", "CPU"]);
    });
    dashboard.wait_for_element("#timeline", &["Mean", "host"]);
    workspace.wait_for_verdict(&dashboard, "healthy", 0);
}

pub fn partition_is_degraded_or_unknown() {
    let mut workspace = Workspace::new(3);
    let network = Network::install(&mut workspace);
    let (client, dashboard) = (workspace.create_cluster(), workspace.start_dashboard());
    start_ring(&client);
    workspace.wait_for_verdict(&dashboard, "healthy", 0);

    let process_id = workspace.nodes[1].as_ref().unwrap().get_id();
    network.set_partition(Partition::Node { index: 1, process_id });
    workspace.wait_for_verdict(&dashboard, "degraded", 4);
    dashboard.wait_for_element("#findings", &["1 of 3 nodes is missing: host1", "no response"]);
    dashboard
        .wait_for_element("#summary", &["2 of 3 nodes answer, and the figures cover only those"]);
    network.set_partition(Partition::None);
    workspace.wait_for_verdict(&dashboard, "healthy", 0);
    dashboard.wait_for_element(
        "#events",
        &["host1", "rejoined without a restart after", "host1", "failed"],
    );
    // The cost includes the detection, which takes at least `timeouts.failure`.
    let history: Value =
        serde_json::from_slice(&workspace.run_command("events --json").stdout).unwrap();
    let mut failures =
        history["events"].as_array().unwrap().iter().filter(|it| it["state"] == "degraded");
    assert!(failures.any(|event| event["seconds"].as_f64() >= Some(0.8)), "{history:#}");

    network.set_partition(Partition::All);
    workspace.wait_for_verdict(&dashboard, "unknown", 1);
    assert_eq!(dashboard.browser.list_texts(".chart .value"), ["–"; 8]);
    dashboard.wait_for_element("#blocking-voters", &["Unknown"]);
    network.set_partition(Partition::None);
    workspace.wait_for_verdict(&dashboard, "healthy", 0);
}

pub fn launches_are_stopped_failed_and_finished_with_their_history() {
    let mut workspace = Workspace::new(0);
    workspace.cluster_path = "run/cluster.toml";
    let start_launch = || workspace.start_command("launch --run-dir run --config config.toml");
    let wait_for_exit = |mut launcher: ChildProcess| {
        wait_until("the launcher exits", || launcher.poll_exit().unwrap()).code()
    };
    let launcher = start_launch();
    workspace.wait_for_status("healthy", 0);
    workspace.create_file(BLOCK_FILE);
    workspace.wait_for_events("", &["stalled for ", "a turn of Module/2 running"]);
    workspace.remove_file(BLOCK_FILE);
    kill(Pid::from_raw(launcher.get_id() as i32), Signal::SIGTERM).unwrap();
    assert_eq!(wait_for_exit(launcher), Some(75));
    let dashboard = workspace.start_dashboard();
    workspace.wait_for_verdict(&dashboard, "stopped", 1);
    dashboard.wait_for_element("#findings", &["aunch 1 was interrupted", "SIGTERM"]);

    let launcher = start_launch();
    workspace.wait_for_verdict(&dashboard, "healthy", 0);
    drop(launcher);
    workspace.wait_for_verdict(&dashboard, "failed", 1);
    dashboard.wait_for_element("#findings", &["launch 2 has no outcome: its hosts were killed"]);

    workspace.create_file(HOOK_BUG_FILE);
    assert_eq!(wait_for_exit(start_launch()), Some(1));
    dashboard.wait_for_element("#findings", &["aunch 2 failed", "planted hook bug"]);
    workspace.wait_for_verdict(&dashboard, "failed", 1);

    workspace.remove_file(HOOK_BUG_FILE);
    workspace.create_file(FINISH_FILE);
    assert_eq!(wait_for_exit(start_launch()), Some(0));
    let report = workspace.wait_for_verdict(&dashboard, "finished", 0);
    assert_eq!(report["verdict"]["findings"].as_array().unwrap().len(), 1);
    wait_until("the page shows no node and no chart", || {
        dashboard.browser.list_texts("#nodes, .chart").is_empty().then_some(())
    });
    let events = [
        "aunch 1 started",
        "a turn of Module/2 running",
        "aunch 1 was interrupted",
        " restarted",
        "driver failed: the finish condition failed: planted hook bug",
        "aunch 2 failed",
        "aunch 3 finished",
    ];
    workspace.wait_for_events("", &events);
    workspace.wait_for_events("", &["launch 2 started", "the driver was lost", "launch 2 failed"]);
    dashboard.wait_for_element("#events", &events.into_iter().rev().collect::<Vec<_>>());
}
