use std::io::{Seek, Write};
use std::process::Command;
use std::time::Duration;

use seqmail::{App, ClusterStatus};

use super::browser::{INSTALL_HINT, build_agent};
use super::{TOKEN, TestDashboard};
use crate::dashboard::token::Token;
use crate::test_support::assert_contains;
use crate::test_support::fixture::{Fixture, build_poll};

/// Returns the metrics, which have passed `promtool`'s parser and lints.
fn fetch_metrics(dashboard: &TestDashboard) -> String {
    let response =
        build_agent().get(format!("http://{}/{TOKEN}/metrics", dashboard.address)).call();
    let text = response.unwrap().body_mut().read_to_string().unwrap();
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(text.as_bytes()).and_then(|()| file.rewind()).unwrap();
    let output = Command::new("promtool").args(["check", "metrics"]).stdin(file).output();
    let output = output.expect(INSTALL_HINT);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    text
}

#[test]
fn metrics_are_valid_and_name_no_actor() {
    let text = fetch_metrics(&TestDashboard::start_with_faults(200));
    let expected = [
        "\nseqmail_serving 0\n",
        "\nseqmail_health{state=\"stalled\"} 1\n",
        "\nseqmail_health{state=\"healthy\"} 0\n",
        "\nseqmail_suspended_actors 100\n",
        "\nseqmail_node_up{node=\"host7:1\"} 0\n",
        "\nseqmail_messages_handled_total{node=\"host5:1\"} 10000\n",
        "\nseqmail_refusals_total{node=\"host1:1\",cause=\"outbox_full\"} 0\n",
        "\nseqmail_mailbox_latency_seconds_bucket{le=\"0.01\"} 0\n",
        "\nseqmail_mailbox_latency_seconds_bucket{le=\"0.015\"} 398\n",
        r#"machine="<img src=x onerror=\"document.title='run'\">\\"#,
    ];
    assert_contains(&text, &expected);
    assert!(!text.contains("987"), "an actor's key is in the metrics");
    let manual = include_str!("../../../../../docs/internals/metrics.md");
    for name in text.lines().filter_map(|line| line.strip_prefix("# TYPE seqmail_")) {
        let name = name.split_once(' ').unwrap().0;
        assert!(manual.contains(&format!("`{name}")), "docs/internals/metrics.md lacks {name}");
    }
}

#[test]
fn metrics_name_a_slow_machine() {
    let mut fixture = Fixture::new(3);
    fixture.slow_down_disk(2);
    let text = fetch_metrics(&TestDashboard::start(&App::new("", 1), fixture.build_cluster()));
    let expected = [
        "\nseqmail_slow_machine_factor{machine=\"host3\",cause=\"disk\"} 80\n",
        "\nseqmail_write_latency_seconds{node=\"host3:1\"} 0.08\n",
    ];
    assert_contains(&text, &expected);
}

#[test]
fn metrics_are_valid_without_a_cluster() {
    let cluster = ClusterStatus::default();
    let text = fetch_metrics(&TestDashboard::start(&App::new("", 1), cluster));
    assert_contains(&text, &["\nseqmail_serving 0\n"]);
}

#[test]
fn a_verdict_is_not_served_once_its_poll_is_old() {
    let mut dashboard = TestDashboard::start_with_faults(8);
    let mut snapshot =
        dashboard.recorder.build_snapshot(build_poll(Fixture::new(3).build_cluster()));
    snapshot.max_age = Duration::ZERO;
    dashboard.server.publish(Ok(snapshot.into()));
    for path in ["data", "metrics"] {
        let response =
            build_agent().get(format!("http://{}/{TOKEN}/{path}", dashboard.address)).call();
        assert_eq!(response.unwrap().status(), 503);
    }
}

#[test]
fn only_paths_with_the_token_are_served() {
    let dashboard = TestDashboard::start_with_faults(8);
    let other_tokens = [&TOKEN[1..], &format!("{TOKEN}0"), &TOKEN.to_uppercase(), ""];
    let refused = other_tokens.map(|token| (format!("/{token}"), 403));
    let cases = [(format!("/{TOKEN}"), 200), (String::new(), 403)].into_iter().chain(refused);
    for (root, expected) in cases {
        for path in ["", "/", "/data", "/events", "/metrics"] {
            let request = build_agent().get(format!("http://{}{root}{path}", dashboard.address));
            let response = request.header("origin", "http://other.test").call().unwrap();
            assert_eq!(response.status(), expected, "{root}{path}");
            assert!(!response.headers().contains_key("access-control-allow-origin"));
        }
    }
}

#[test]
fn token_that_is_short_or_is_no_path_segment_is_refused() {
    for text in ["", "short", "0123456789/abcdefgh", "{0123456789abcdefgh}"] {
        let error = Token::parse(text).err().unwrap().to_string();
        assert_contains(&error, &["SEQMAIL_DASHBOARD_TOKEN"]);
    }
}
