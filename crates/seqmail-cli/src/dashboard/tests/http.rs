use std::io::{Seek, Write};
use std::process::Command;

use seqmail::{App, ClusterStatus};

use super::{INSTALL_HINT, TestDashboard, build_agent};
use crate::dashboard::server::parse_host_name;
use crate::test_support::assert_contains;

/// Returns the metrics, which have passed `promtool`'s parser and lints.
fn fetch_metrics(dashboard: &TestDashboard) -> String {
    let response = build_agent().get(format!("http://{}/metrics", dashboard.address)).call();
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
    let manual = include_str!("../../../../../docs/monitoring.md");
    for name in text.lines().filter_map(|line| line.strip_prefix("# TYPE seqmail_")) {
        let name = name.split_once(' ').unwrap().0;
        assert!(manual.contains(&format!("`{name}")), "docs/monitoring.md lacks {name}");
    }
}

#[test]
fn metrics_are_valid_without_a_cluster() {
    let cluster = ClusterStatus { table: None, nodes: Vec::new() };
    let text = fetch_metrics(&TestDashboard::start(&App::new("", 1), cluster));
    assert_contains(&text, &["\nseqmail_serving 0\n"]);
}

#[test]
fn only_local_names_addresses_and_allowed_names_are_served() {
    let dashboard = TestDashboard::start_with_faults(8);
    let allowed = ["localhost", "LOCALHOST:8", "127.0.0.1:9", "[::1]:9", "Monitor.test:80"];
    let refused = ["other.test", "localhost.other.test:7600", "127.0.0.1.other.test", "[]", "a b"];
    let cases = allowed.map(|host| (host, 200)).into_iter().chain(refused.map(|host| (host, 403)));
    for (host, expected) in cases {
        for path in ["/", "/data", "/metrics"] {
            let request = build_agent().get(format!("http://{}{path}", dashboard.address));
            let request = request.header("host", host).header("origin", "http://other.test");
            let response = request.call().unwrap();
            assert_eq!(response.status(), expected, "{host}{path}");
            assert!(!response.headers().contains_key("access-control-allow-origin"));
        }
    }
    assert_eq!(parse_host_name(" monitor.test ").unwrap(), "monitor.test");
    for text in ["http://monitor.test", "monitor.test:80", ""] {
        parse_host_name(text).unwrap_err();
    }
}
