use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::thread;
use std::time::Duration;

use seqmail::events::{Event, EventKind, Location, MemberChange, MemberEvent, Recovery};
use seqmail::metrics::{Delay, DelayCause, MissingVote, Severity};
use seqmail::{ActorId, App, NodeId};
use serde_json::json;

use super::browser::Browser;
use super::{TOKEN, TestDashboard};
use crate::test_support::fixture::{Fixture, build_poll};
use crate::test_support::ring::{Command, SLOW_KEY, send_command, start_ring};
use crate::test_support::{MARKUP, assert_contains};
use seqmail::testing::wait_until;

/// Forwards a new port to `target`, as `ssh -L` does, and returns that port.
fn open_tunnel(target: SocketAddr) -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(target) else { continue };
            let clones = (far.try_clone().unwrap(), near.try_clone().unwrap());
            for (mut reader, mut writer) in [(near, far), clones] {
                thread::spawn(move || {
                    let _ = io::copy(&mut reader, &mut writer);
                    writer.shutdown(Shutdown::Both)
                });
            }
        }
    });
    port
}

fn is_positive(text: &str) -> bool {
    text.contains(|character| matches!(character, '1'..='9'))
}

#[test]
fn the_page_follows_a_run_through_a_crash_a_fault_and_an_outage() {
    let (mut cluster, client) = start_ring();
    let mut dashboard = TestDashboard::start(&cluster.app, client.get_status().unwrap());
    let browser = Browser::start();
    browser.open(&format!("http://localhost:{}/{TOKEN}/", open_tunnel(dashboard.address)));
    let mut wait_for_text = |selector: &str, check: &dyn Fn(&str) -> bool| {
        wait_until(&format!("{selector} is as expected"), || {
            thread::sleep(Duration::from_millis(200));
            dashboard.publish(client.get_status().unwrap());
            check(&browser.get_text(selector)).then_some(())
        });
    };
    wait_for_text("#health", &|text| text == "Healthy");
    for chart in ["step_rate", "messages", "mailbox_latency", "commit_latency", "disk"] {
        wait_for_text(&format!("#{chart} .value"), &is_positive);
    }
    wait_for_text("#slow-actors", &|text| text.contains(&format!("Module/{SLOW_KEY}")));
    send_command(&client, 0, Command::SendToUnknownGroup);
    wait_for_text("#totals", &|text| text.contains("invalid recipient\t1"));

    cluster.stop_node(0);
    wait_for_text("#totals tr:nth-child(4)", &is_positive);
    wait_for_text("#nodes tbody tr:first-child .state", &|text| text == "down");
    wait_for_text("#health", &|text| text == "Degraded");
    wait_for_text("#step_rate .value", &is_positive);

    send_command(&client, 2, Command::Break);
    wait_for_text("#findings", &|text| text.contains("uspended actor Module/2"));
    wait_for_text("#health", &|text| text.starts_with("Stalled on Module/2 (machine-"));
    wait_for_text("#blocking-voters tr:first-child td:first-child", &|text| text == "Module/2");
    wait_for_text("#step_rate .value", &|text| text == "0 Hz");
    assert_contains(&browser.get_text("#findings"), &["ValueError: <img src=x"]);

    (1..3).for_each(|index| cluster.stop_node(index));
    wait_for_text("#health", &|text| text == "Stopped");
    cluster.start_all();
    wait_for_text("#summary", &|text| text.contains("3 of 3 nodes answer"));
    assert_eq!(browser.take_errors(), json!([]));

    drop(dashboard);
    wait_until("the page says that it is stale", || {
        browser.get_text("#findings").contains("stale").then_some(())
    });
    assert_eq!(browser.get_text("#health"), "Disconnected");
}

#[test]
fn two_hundred_nodes_with_six_hours_of_failures_fit_one_page() {
    let mut fixture = Fixture::new(200);
    let cause = DelayCause::Timer { actor: ActorId { group: 1, key: 5 } };
    let (duration, node_id) = (Duration::from_secs(21), Some(NodeId(151)));
    fixture.get_node(150).metrics.delays =
        vec![Delay { cause, duration, severity: Severity::Behind, node_id }];
    let voter = ActorId { group: 1, key: u64::MAX };
    fixture.get_node(150).metrics.missing_votes = vec![MissingVote {
        voter,
        sequence: 100_000,
        waiter_count: 25,
        waiter: voter,
        wait_time: duration,
    }];
    let mut dashboard = TestDashboard::start(&App::new("fixture", 1), fixture.build_cluster());
    let mut poll = build_poll(fixture.build_cluster());
    let start_time = poll.time - Duration::from_secs(6 * 3600);
    let build_failure = |index: u64| Event {
        time: start_time + Duration::from_secs(30 * index),
        location: Some(Location { machine: format!("host{index}{MARKUP}"), address: "a:1".into() }),
        kind: EventKind::Member(MemberEvent {
            change: MemberChange::Failed,
            node_id: NodeId(index),
            join_version: 1,
            table_version: index,
            downtime: None,
            silence: Some(Duration::from_secs(1)),
            recovery: Some(Recovery {
                shard_count: 16,
                outage: Some(duration),
                repair_time: Some(duration * 2),
            }),
        }),
        is_ongoing: false,
    };
    let events: Vec<_> = (0..720).map(build_failure).collect();
    poll.history =
        serde_json::from_value(json!({ "start_time": start_time, "events": events })).unwrap();
    dashboard.server.publish(Ok(dashboard.recorder.build_snapshot(poll).into()));

    let browser = Browser::start();
    browser.open(&format!("http://{}/{TOKEN}/", dashboard.address));
    wait_until("the verdict is shown", || {
        (browser.get_text("#health") == "Behind by 21.0 s").then_some(())
    });
    assert_contains(&browser.get_text("#findings"), &["timer of 1/5 on host151 overdue by 21.0 s"]);
    assert_contains(&browser.get_text("#summary"), &["200 of 200 nodes answer"]);
    assert_contains(&browser.get_text("#age"), &["Updated ", " s ago"]);
    assert_contains(&browser.get_text("#event-summary"), &["720 node failures, 0 stalls"]);
    assert_eq!(browser.list_texts("#node-map span").len(), 200);
    assert_eq!(browser.list_texts("#node-map .warning").len(), 1);
    assert_contains(&browser.get_text("#nodes tbody tr:first-child"), &["host151:1", "\t21 s\t"]);
    let rows = browser.list_texts("#events tbody tr");
    assert_eq!(rows.len(), 720);
    assert_contains(
        &rows[719],
        &[
            "6.0 h ago",
            "host0<img src=x",
            "its 16 shards paused for 22.0 s, and had standbys again after 43.0 s",
        ],
    );
    assert!(browser.list_texts("img").is_empty());
    browser.set_viewport_width(390);
    assert_contains(&browser.get_text("#blocking-voters"), &["21 s"]);
    assert_eq!(browser.list_clipped_texts("#events td, #lists td"), json!([]));
    assert_eq!(browser.take_errors(), json!([]));
}

#[test]
fn a_slow_machine_and_six_hours_of_counts_fit_a_laptop_screen() {
    let mut fixture = Fixture::new(200);
    for member in fixture.table.members.values_mut() {
        member.machine += ".compute.cluster.example.org";
    }
    fixture.slow_down_disk(150);
    fixture.advance_time(6 * 3600);
    let (voter, wait_time) = (ActorId { group: 1, key: u64::MAX }, Duration::from_millis(300));
    for status in fixture.statuses.iter_mut().flatten() {
        status.metrics.counters.refusal_counts = [123_456_789; _];
        status.metrics.missing_votes = vec![MissingVote {
            voter,
            sequence: 216_000,
            waiter_count: 25,
            waiter: voter,
            wait_time,
        }];
        status.shards[0].mailbox_count = 12_345_678;
    }
    let mut dashboard = TestDashboard::start(&App::new("fixture", 1), fixture.build_cluster());
    fixture.advance_time(1);
    dashboard.publish(fixture.build_cluster());
    let browser = Browser::start();
    browser.set_viewport_width(1280);
    browser.open(&format!("http://{}/{TOKEN}/", dashboard.address));
    wait_until("the verdict is shown", || {
        (browser.get_text("#health") == "Degraded").then_some(())
    });
    assert_contains(&browser.get_text("#findings"), &["host151.compute", "has a slow disk"]);
    assert_contains(&browser.get_text("#slow-machines tbody"), &["host151", "disk\t80×\t79 ms"]);
    assert_contains(&browser.get_text("#nodes tbody tr:first-child"), &["up, slow disk"]);
    assert_contains(&browser.list_texts("#timeline .name")[1], &["host151"]);
    assert_eq!(browser.list_texts("#timeline .bar .disk")[1], "80 ms");
    assert_eq!(browser.list_clipped_texts("td, .reading, .reading span"), json!([]));
    assert_eq!(browser.take_errors(), json!([]));
}

#[test]
fn two_thousand_nodes_can_be_sorted_and_filtered_and_their_text_stays_text() {
    let dashboard = TestDashboard::start_with_faults(2000);
    let browser = Browser::start();
    browser.open(&format!("http://{}/{TOKEN}", dashboard.address));
    let list_addresses = || browser.list_texts("#nodes td:first-child");
    wait_until("the nodes are shown", || list_addresses().pop());
    assert_eq!(browser.list_texts("#node-map span").len(), 2000);
    assert_eq!((list_addresses().len(), &*list_addresses()[0]), (25, "host7:1"));
    assert_eq!(browser.get_text("#step_rate .value"), "10 Hz");
    assert_eq!(browser.get_text("#messages .value"), "2 G/s");
    assert_contains(&browser.get_text("#findings"), &["<img src=x", "and 95 more"]);

    browser.click("#nodes th:nth-child(6) button");
    assert_eq!(list_addresses()[0], "host2000:1");
    browser.type_text("#node-filter", " <IMG");
    assert_eq!(list_addresses(), ["host3:1"]);
    assert_contains(&browser.get_text("#nodes"), &[MARKUP]);
    assert!(browser.list_texts("img").is_empty());
    browser.click("#node-map .bad");
    assert_eq!(list_addresses(), ["host7:1"]);
    assert_eq!(browser.take_errors(), json!([]));
}

fn write_curve(run_directory: &Path, curve: &serde_json::Value) {
    let launch = run_directory.join("launch-1");
    let plan = json!({"format_version": 1, "hosts": [], "cluster_launch": 1});
    let plots = json!({"format_version": 1, "curves": [curve]});
    std::fs::create_dir_all(&launch).unwrap();
    std::fs::write(launch.join("plan.json"), plan.to_string()).unwrap();
    std::fs::write(launch.join("plots.json"), plots.to_string()).unwrap();
}

#[test]
fn recorded_scalars_of_several_runs_share_a_plot() {
    let directory = tempfile::tempdir().unwrap();
    let write_run = |name: &str, points: serde_json::Value| {
        let curve = json!({"recorder": "cells", "attribute": MARKUP, "points": points});
        write_curve(&directory.path().join(name), &curve);
    };
    write_run("stable", json!([[0, [100.0, 0.0, 400.0]], [10, [0.01, 0.0, 1.0]]]));
    let fixture = Fixture::new(3);
    let mut dashboard = TestDashboard::start(&App::new("fixture", 1), fixture.build_cluster());
    let runs = ["stable", "diverged"].map(|name| directory.path().join(name));
    dashboard.recorder = dashboard.recorder.compare_runs(runs.into());
    dashboard.publish(fixture.build_cluster());
    let browser = Browser::start();
    browser.open(&format!("http://{}/{TOKEN}/", dashboard.address));
    let wait_for_curves = |count| {
        let list_entries = || Some(browser.list_texts(".legend li")).filter(|it| it.len() == count);
        wait_until("the legend has each run", list_entries)
    };
    assert_contains(&wait_for_curves(1)[0], &["stable 0.01 at step 10"]);

    write_run("diverged", json!([[0, [1.0, 1.0, 1.0]], [2000, null]]));
    dashboard.publish(fixture.build_cluster());
    assert_contains(&wait_for_curves(2)[1], &["diverged not finite at step 2,000"]);
    assert_contains(&browser.get_text(".plot h2"), &[MARKUP]);
    browser.click(".plot .scale");
    assert_eq!(browser.list_texts(".ticks span"), ["100", "10", "1", "0.1", "0.01"]);
    browser.click(".plot .range");
    assert_eq!(browser.list_texts(".ticks span")[0], "400");
    assert_eq!(browser.take_errors(), json!([]));
}

#[test]
fn plot_hides_rounding_labels_its_means_and_ends_with_its_run() {
    let (directory, fixture) = (tempfile::tempdir().unwrap(), Fixture::new(3));
    let mut dashboard = TestDashboard::start(&App::new("fixture", 1), fixture.build_cluster());
    dashboard.recorder = dashboard.recorder.compare_runs(vec![directory.path().into()]);
    let browser = Browser::start();
    browser.open(&format!("http://{}/{TOKEN}/", dashboard.address));
    let mut show_curve = |attribute: &str, means: [f64; 2]| {
        let points = json!([[31, [means[0], 0.0, 15.0]], [63, [means[1], 0.0, 15.0]]]);
        let curve = json!({"recorder": attribute, "attribute": attribute, "points": points,
            "steps_per_point": 32, "non_finite_steps": [31]});
        write_curve(directory.path(), &curve);
        dashboard.publish(fixture.build_cluster());
        wait_until("only the new plot is shown", || {
            (browser.list_texts(".plot h2") == [attribute]).then_some(())
        });
        browser.list_texts(".ticks span")
    };
    let ticks = show_curve("rounded", [7.5, 7.5_f64.next_up()]);
    assert_eq!(ticks, ["7.875", "7.688", "7.5", "7.313", "7.125"]);
    let ticks = show_curve("drifting", [7.5, 7.5004]);
    assert_eq!(ticks, ["7.5004", "7.5003", "7.5002", "7.5001", "7.5"]);
    assert_contains(&browser.get_text(".plot .axis"), &["of up to 32 steps", "not finite"]);
    assert_eq!(browser.take_errors(), json!([]));
}
