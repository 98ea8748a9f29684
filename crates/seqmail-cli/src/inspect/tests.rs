use std::time::Duration;

use seqmail::{App, Client};
use serde_json::Value;

use super::inspect_actor;
use crate::status::Monitor;
use crate::test_support::fixture::build_poll;
use crate::test_support::ring::{Command, Module, send_command, start_ring};
use crate::test_support::{MARKUP, assert_contains};
use seqmail::testing::wait_until;

/// Returns the text and the JSON, once the JSON passes `check`.
#[track_caller]
fn wait_for_report(
    client: &Client,
    app: &App,
    address: &str,
    check: impl Fn(&Value) -> bool,
) -> (String, Value) {
    wait_until("the actor is as expected", || {
        let (report, _) = inspect_actor(client, app, address).unwrap();
        let json = serde_json::to_value(&report).unwrap();
        check(&json).then(|| (report.to_string(), json))
    })
}

#[test]
fn a_stall_is_traced_from_the_waiter_to_the_whole_error() {
    let (cluster, client) = start_ring();
    let app = &cluster.app;
    wait_for_report(&client, app, "Module/2", |json| {
        json["state"]["step_count"].as_u64() > Some(3)
    });
    send_command(&client, 2, Command::Break);
    let (text, origin) =
        wait_for_report(&client, app, "module/2", |json| json["activity"] == "suspended");
    assert_contains(origin["error"].as_str().unwrap(), &[MARKUP]);
    assert_contains(&text, &["\n    in the middle\n", r"\u{1b}[31m", "  is_broken: true\n"]);
    assert_contains(&text, &["timer:      7, due at 9999-12-31T23:59:59.000Z\n"]);
    assert!(!text.contains('\u{1b}'), "{text}");

    // The origin voted once at its start and once in each step.
    let next_sequence = origin["state"]["step_count"].as_u64().unwrap() + 2;
    let (text, waiter) =
        wait_for_report(&client, app, "3/3", |json| json["step"]["next_sequence"] == next_sequence);
    assert_contains(
        &text,
        &["actor:      Module/3\n", "from 0 of 1 voters", "missing:    Module/2\n"],
    );
    assert_eq!(waiter["state"]["step_count"], next_sequence - 1);
    assert_eq!(waiter["recipients"][0]["sequence"], next_sequence);

    let report = wait_until("every other module waits", || {
        let report = Monitor::new(app).build_report(&build_poll(client.get_status().unwrap()));
        (report.blocking_voters.len() == 5).then_some(report)
    });
    let expected = format!("waiting for:        vote {next_sequence} of Module/2 on ");
    assert_contains(
        &report.to_string(),
        &[&expected, "suspended actor Module/2: ", "\nerror of Module/2:\n"],
    );
}

#[test]
fn a_turn_that_does_not_return_is_shown_as_running() {
    let (cluster, client) = start_ring();
    send_command(&client, 50, Command::Sleep(Duration::from_secs(3600)));
    let (text, _) = wait_for_report(&client, &cluster.app, "Module/50", |json| {
        json["running_seconds"].as_f64() > Some(0.3)
    });
    assert_contains(&text, &["running for", "mailbox:    1 waiting", "state:      none recorded"]);
    let report = Monitor::new(&cluster.app).build_report(&build_poll(client.get_status().unwrap()));
    let is_listed =
        report.slow_actors.iter().any(|entry| entry.is_running && entry.actor == "Module/50");
    assert!(is_listed, "{report}");
}

#[test]
fn the_placement_is_shown_when_the_rest_is_not_available() {
    let (mut cluster, client) = start_ring();
    let other_app = App::new("ring", 2).register::<Module>();
    let (text, _) =
        wait_for_report(&client, &other_app, "3/1", |json| !json["state_bytes"].is_null());
    assert_contains(&text, &["actor:      3/1\n", "only the program and version"]);
    for (app, address, expected) in [
        (&other_app, "Module/1", "needs a group number"),
        (&cluster.app, "Modul/1", "the application has Module (3)"),
        (&cluster.app, "Module/-1", "expected NAME/KEY"),
    ] {
        assert_contains(
            &inspect_actor(&client, app, address).unwrap_err().to_string(),
            &[expected],
        );
    }
    let assert_placement = |app: &App, address, expected| {
        let (report, result) = inspect_actor(&client, app, address).unwrap();
        assert_contains(&report.to_string(), &["nodes:      primary 127."]);
        assert_contains(&result.unwrap_err().to_string(), &[expected]);
    };
    assert_placement(&cluster.app, "Module/77", "Module/77 has never had a message");
    cluster.stop_all();
    client.set_timeout(Duration::from_millis(300));
    assert_placement(&cluster.app, "Module/1", "did not answer");
}
