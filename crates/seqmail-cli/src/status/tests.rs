use std::time::Duration;

use seqmail::events::{Event, EventKind, Location, MemberChange, MemberEvent};
use seqmail::metrics::{Delay, DelayCause, MissingVote, Severity, SlowResource};
use seqmail::{ActorFault, ActorId, App, NodeFailure, NodeId};
use seqmail_core::id::Incarnation;
use seqmail_core::placement::Relief;

use super::report::{NodeState, Report, ShardState};
use super::{Health, Monitor};
use crate::test_support::assert_contains;
use crate::test_support::fixture::{Fixture, build_poll};

impl Fixture {
    fn build_report(&self) -> Report {
        build_monitor().build_report(&build_poll(self.build_cluster()))
    }
}

fn build_monitor() -> Monitor {
    Monitor::new(&App::new("fixture", 1))
}

#[test]
fn a_healthy_cluster_has_no_finding() {
    let expected = "\
health:             healthy
time:               1970-01-02T00:00:00Z
shards:             24 redundant
survives:           any 1 machine
controller leader:  host2:1
table version:      1

ADDRESS  NODE              MACHINE  STATE  SHARDS  ACTORS  MAILBOX   OUTBOX  JOURNAL      FREE    LAG
host1:1  0000000000000001  host1    up          8     800       16  0.5 MiB  3.0 MiB  40.0 GiB  0.0 s
host2:1  0000000000000002  host2    up          8     800       16  0.5 MiB  3.0 MiB  40.0 GiB  0.0 s
host3:1  0000000000000003  host3    up          8     800       16  0.5 MiB  3.0 MiB  40.0 GiB  0.0 s

history: unknown, because no node answered
";
    assert_eq!(Fixture::new(3).build_report().to_string(), expected);
}

/// The process at `other:1` has an id that the table lacks, or runs on a copy of a member's disk.
#[test]
fn a_process_of_another_history_is_never_healthy() {
    for is_duplicate in [false, true] {
        for (is_compared, expected) in [(false, Health::Degraded), (true, Health::Failed)] {
            let mut fixture = Fixture::new(3);
            let mut other = fixture.build_cluster().nodes.remove(0);
            let version = 1 << 32;
            fixture.table.version = version;
            (0..3).for_each(|index| fixture.get_node(index).table_version = version);
            assert_eq!(fixture.build_report().verdict.state, Health::Healthy);
            other.address = "other:1".to_owned();
            let status = other.status.as_mut().unwrap();
            if is_compared {
                (status.table_version, status.is_joined, status.has_lost_commit) =
                    (version, false, true);
            }
            let mut cluster = fixture.build_cluster();
            if is_duplicate {
                cluster.duplicate_nodes.push(other);
            } else {
                status.node_id = NodeId(9);
                cluster.nodes.push(other);
            }
            let report = build_monitor().build_report(&build_poll(cluster));
            assert_eq!(report.verdict.state, expected);
            assert!(report.to_string().contains("at other:1"), "{report}");
        }
    }
}

#[test]
fn a_slow_machine_is_named_before_the_delays_that_it_causes() {
    let mut fixture = Fixture::new(3);
    fixture.slow_down_disk(2);
    let report = fixture.build_report();
    assert_eq!(report.verdict.state, Health::Degraded);
    let expected = "\
slow machines:      host3 (disk)

machine host3 has a slow disk: a write takes 79.0 ms longer than the median of 1.0 ms; 16 shards wait for it

A STEP ON      TIMELINE                    TURNS     DISK  BACKUP  WITNESS  SENDING  WAITING  NO CPU
the mean node  TTDDDDDDDBS.............  10.0 ms  27.3 ms  2.7 ms   2.0 ms   3.0 ms  55.0 ms      0%
host3          TTDDDDDDDDDDDDDDDDDDDDS.  10.0 ms  80.0 ms  0.0 ms   2.0 ms   3.0 ms   5.0 ms      0%
";
    assert_contains(&report.to_string(), &[expected]);

    let cause =
        DelayCause::Rate { actor: ActorId { group: 1, key: 5 }, turn_duration: Duration::ZERO };
    let (duration, severity) = (Duration::from_secs(3), Severity::Behind);
    fixture.get_node(0).metrics.delays = vec![Delay { cause, duration, severity, node_id: None }];
    let verdict = fixture.build_report().verdict;
    assert_contains(&verdict.to_string(), &["behind by 3.0 s: machine host3 has a slow disk"]);
    assert_contains(&verdict.findings[1].text, &["step rate, with no single step as its cause"]);
}

#[test]
fn the_controllers_report_names_a_slow_machine_until_it_answers_itself() {
    let mut fixture = Fixture::new(3);
    fixture.slow_down_disk(2);
    let slowness = fixture.get_node(2).metrics.speed.slowness.take().unwrap();
    fixture.get_node(0).metrics.slow_nodes = vec![(NodeId(3), slowness)];
    assert!(fixture.build_report().slow_machines.is_empty());
    fixture.statuses[2] = None;
    assert_eq!(fixture.build_report().slow_machines[0].machine, "host3");
}

#[test]
fn a_machine_on_probation_is_only_a_note() {
    let mut fixture = Fixture::new(3);
    let relief = Relief { resource: SlowResource::Network, slowdown_percent: 300 };
    fixture.table.members.get_mut(&NodeId(3)).unwrap().relief = Some(relief);
    let verdict = fixture.build_report().verdict.to_string();
    assert_eq!(verdict, "healthy: machine host3 runs fewer shards for a slow network");
}

#[test]
fn unsettled_controller_membership_is_shown() {
    let mut fixture = Fixture::new(3);
    fixture.statuses[0].as_mut().unwrap().controller_voters[2] = NodeId(9);
    let text = fixture.build_report().to_string();
    assert!(text.contains("controller leader:  host2:1 (membership not settled)\n"), "{text}");
}

#[test]
fn a_table_that_the_nodes_do_not_confirm_is_not_serving() {
    let mut fixture = Fixture::new(3);
    fixture.statuses[1] = None;
    fixture.statuses[2] = None;
    let report = fixture.build_report();
    assert!(!report.is_serving);
    assert_eq!(report.shard_counts[&ShardState::Unreachable], 24);
    assert_eq!(report.nodes[1].state, NodeState::Unreachable);
    assert_eq!(report.controller_leader, None);
    // Silent nodes may be running behind a partition, and those that refuse connections are not.
    assert_eq!(report.verdict.state, Health::Unknown);
    let mut cluster = fixture.build_cluster();
    cluster.nodes[1..].iter_mut().for_each(|node| node.failure = Some(NodeFailure::Refused));
    let verdict = build_monitor().build_report(&build_poll(cluster)).verdict;
    assert_eq!(verdict.headline, "stalled on host2, host3");
}

#[test]
fn a_move_is_no_stall_while_its_nodes_answer() {
    let mut fixture = Fixture::new(5);
    let entry = &mut fixture.table.assignments[0];
    (entry.primary, entry.backup) = (entry.backup, entry.primary);
    entry.epoch.0 += 1;
    let primary = entry.primary.unwrap();
    let report = fixture.build_report();
    assert_eq!(report.verdict.state, Health::Degraded);
    assert_contains(&report.to_string(), &["1 of 40 shards are moving"]);
    let index = (0..5).find(|index| fixture.get_node(*index).node_id == primary).unwrap();
    fixture.get_node(index).is_joined = false;
    assert_eq!(fixture.build_report().verdict.state, Health::Stalled);
}

#[test]
fn a_stopped_run_is_shown_and_fails_the_command() {
    let mut fixture = Fixture::new(3);
    fixture.table.run.phase = seqmail::RunPhase::Stopped;
    let report = fixture.build_report();
    assert!(report.to_string().contains("the run was stopped after its final checkpoint"));
    assert_eq!(report.verdict.state, Health::Stopped);
    assert!(report.verdict.to_string().ends_with("see `continue`"));
}

#[test]
fn every_problem_is_named() {
    let mut fixture = Fixture::new(3);
    fixture.table.assignments[5].is_halted = true;
    let [sender, actor] = [8, 9].map(|key| ActorId { group: 1, key });
    fixture.statuses[0].as_mut().unwrap().shards[0].faults = vec![
        ActorFault::Suspended { actor, error: "first\nsecond\u{1b}".to_owned() },
        ActorFault::SequenceGap { sender, recipient: actor, expected: 3, received: 5 },
    ];
    let report = fixture.build_report();
    let text = report.to_string();
    for expected in [
        "health:             failed",
        "1 of 24 shards are not serving",
        "23 redundant, 1 stopped",
        "stopped shards 5: committed data is on ",
        r"suspended actor 1/9: first ... second\u{1b}",
        "sequence gap from 1/8 to 1/9: message 3 is lost",
    ] {
        assert!(text.contains(expected), "{expected:?} is not in:\n{text}");
    }
    let json = serde_json::to_value(&report).unwrap();
    assert_eq!(json["unavailable_shards"][0]["shard"], 5);
    assert_eq!(json["shard_counts"]["stopped"], 1);
    assert_eq!(json["suspended_actors"][0]["actor"], "1/9");
}

#[test]
fn a_suspended_actor_or_a_sequence_gap_fails_the_command() {
    let mut fixture = Fixture::new(3);
    assert_eq!(fixture.build_report().verdict.state.get_exit_status(), 0);
    let [sender, actor] = [8, 9].map(|key| ActorId { group: 1, key });
    for (fault, expected) in [
        (ActorFault::Suspended { actor, error: String::new() }, "stalled on 1/9 (host1)"),
        (ActorFault::SequenceGap { sender, recipient: actor, expected: 3, received: 5 }, "failed"),
    ] {
        fixture.statuses[0].as_mut().unwrap().shards[0].faults = vec![fault];
        let verdict = fixture.build_report().verdict;
        assert_eq!((&*verdict.headline, verdict.state.get_exit_status()), (expected, 1));
    }
}

#[test]
fn a_node_is_draining_until_every_controller_member_has_dropped_its_vote() {
    let mut fixture = Fixture::new(3);
    let [drained, remaining @ ..] = [1, 2, 3].map(NodeId);
    fixture.table.members.get_mut(&drained).unwrap().is_draining = true;
    fixture.table.controllers = remaining.to_vec();
    for entry in &mut fixture.table.assignments {
        entry.complete = remaining.into();
        [entry.primary, entry.backup, entry.standby] =
            [Some(remaining[0]), Some(remaining[1]), None];
    }
    for status in fixture.statuses.iter_mut().flatten() {
        status.controller_voters = [1, 2, 3].map(NodeId).to_vec();
    }
    for (index, expected) in [(1, NodeState::Draining), (2, NodeState::Drained)] {
        fixture.statuses[index].as_mut().unwrap().controller_voters = remaining.to_vec();
        assert_eq!(fixture.build_report().nodes[0].state, expected);
    }
}

#[test]
fn a_stopped_drained_node_is_not_missing_while_the_controller_is_unsettled() {
    let mut fixture = Fixture::new(3);
    let [drained, remaining @ ..] = [1, 2, 3].map(NodeId);
    let member = fixture.table.members.get_mut(&drained).unwrap();
    (member.is_draining, member.is_up) = (true, false);
    fixture.table.controllers = remaining.to_vec();
    for entry in &mut fixture.table.assignments {
        entry.complete = remaining.into();
        [entry.primary, entry.backup, entry.standby] =
            [Some(remaining[0]), Some(remaining[1]), None];
    }
    fixture.statuses[0] = None;
    (1..3).for_each(|index| fixture.get_node(index).controller_voters.clear());
    let report = fixture.build_report();
    assert!(!report.is_controller_settled);
    assert_eq!(report.nodes[0].state, NodeState::Drained);
    fixture.get_node(1).awaited_voters = vec![drained];
    assert_eq!(fixture.build_report().nodes[0].state, NodeState::Down);
}

#[test]
fn no_declaration_is_advised_for_a_node_that_a_controller_member_reaches() {
    let mut fixture = Fixture::new(3);
    fixture.statuses[2] = None;
    fixture.get_node(0).awaited_voters = vec![NodeId(3)];
    assert_contains(&fixture.build_report().to_string(), &["`declare-lost host3`"]);
    fixture.get_node(1).reachable_peers = vec![NodeId(1), NodeId(3)];
    let text = fixture.build_report().to_string();
    assert_contains(&text, &["waits for host3: declare no loss while a node runs at host3:1"]);
    assert!(!text.contains("declare-lost"), "{text}");
}

/// Node 5 has restarted at the address of node 6, which is gone. The survey waits only for an address.
#[test]
fn advice_names_a_silent_member_whose_address_another_member_has_taken() {
    let mut fixture = Fixture::new(6);
    fixture.statuses[5] = fixture.statuses[4].take();
    fixture.get_node(5).incarnation = Incarnation(99);
    fixture.get_node(0).awaited_addresses = vec!["host5:1".to_owned()];
    assert_contains(&fixture.build_report().to_string(), &["`declare-lost host5:1 host6`"]);
}

#[test]
fn a_shard_whose_standby_is_far_behind_is_not_redundant() {
    let mut fixture = Fixture::new(3);
    fixture.get_node(0).shards[0].standby_lag = Duration::from_secs(30);
    fixture.get_node(0).shards[1].standby_lag = Duration::from_millis(500);
    let report = fixture.build_report();
    assert_contains(&report.to_string(), &["23 redundant, 1 lagging", "30.0 s"]);
    assert_eq!(report.verdict.state, Health::Degraded);
}

#[test]
fn rates_use_each_nodes_own_interval_and_totals_outlive_a_restart() {
    let (mut fixture, mut monitor) = (Fixture::new(3), build_monitor());
    fixture.advance_time(100);
    assert!(monitor.build_report(&build_poll(fixture.build_cluster())).rates.is_none());
    fixture.advance_time(2);
    fixture.get_node(1).metrics.uptime += Duration::from_secs(2);
    let report = monitor.build_report(&build_poll(fixture.build_cluster()));
    assert_eq!(report.rates.unwrap().handled_per_second, 1000.0 + 2000.0 / 2.0 + 3000.0);
    assert_eq!(report.nodes[0].rates.unwrap().steps_per_actor_second, Some(10.0));
    assert_contains(&report.to_string(), &["5000/s handled", "p50 12.5 ms", "HANDLED/S"]);

    fixture.statuses[2] = None;
    let restarted = fixture.get_node(1);
    (restarted.incarnation, restarted.metrics) = (Incarnation(99), Box::default());
    fixture.advance_time(1);
    let report = monitor.build_report(&build_poll(fixture.build_cluster()));
    assert_eq!(report.rates.unwrap().handled_per_second, 1000.0);
    assert_eq!(report.totals.unwrap().handled_count, 102 * 6000 + 1000 + 2000);
}

#[test]
fn the_first_stage_of_a_stalled_pipeline_is_the_blocking_voter() {
    let mut fixture = Fixture::new(3);
    // Each stage owes the same vote number, and the later ones have waited longer.
    for (index, (voter, waiter)) in [(2, 3), (1, 2), (1, 4)].into_iter().enumerate() {
        let [voter, waiter] = [voter, waiter].map(|key| ActorId { group: 1, key });
        let wait_time = Duration::from_secs(9 - index as u64);
        let vote = MissingVote { voter, sequence: 5, waiter_count: 1, waiter, wait_time };
        fixture.get_node(index).metrics.missing_votes = vec![vote];
    }
    let text = fixture.build_report().to_string();
    assert_contains(&text, &["waiting for:        vote 5 of 1/1 on host", "(8.0 s, waiters: 2)"]);
}

#[test]
fn evicted_node_names_no_missing_vote() {
    let mut fixture = Fixture::new(5);
    let (voter, wait_time) = (ActorId { group: 1, key: 1 }, Duration::from_secs(9));
    let vote = MissingVote { voter, sequence: 510, waiter_count: 1, waiter: voter, wait_time };
    fixture.get_node(4).metrics.missing_votes = vec![vote];
    assert_eq!(fixture.build_report().blocking_voters.len(), 1);
    fixture.table.members.get_mut(&NodeId(5)).unwrap().is_up = false;
    assert_eq!(fixture.build_report().blocking_voters.len(), 0);
}

#[test]
fn machines_that_are_relieved_together_are_one_event() {
    let mut poll = build_poll(Fixture::new(3).build_cluster());
    let build_relief = |id| Event {
        time: poll.time,
        location: Some(Location { machine: format!("host{id}"), address: format!("host{id}:1") }),
        kind: EventKind::Relief {
            node_id: NodeId(id),
            table_version: 2,
            is_relieved: true,
            resource: Some(SlowResource::Disk),
        },
        is_ongoing: false,
    };
    let history =
        serde_json::json!({ "start_time": poll.time, "events": ([1, 3].map(build_relief)) });
    poll.history = serde_json::from_value(history).unwrap();
    let text = build_monitor().build_report(&poll).to_string();
    assert_contains(&text, &["host1, host3: slow (disk); shards moved away"]);
}

#[test]
fn a_screen_shows_the_troubled_nodes_of_a_large_cluster() {
    let mut fixture = Fixture::new(200);
    fixture.statuses[150] = None;
    fixture.get_node(170).shards[0].mailbox_count = 1 << 20;
    let report = fixture.build_report();
    for height in 0..250 {
        assert!(report.format_screen(height).len() < height.max(1));
    }
    let lines = report.format_screen(24);
    let rows: Vec<_> = lines.iter().skip_while(|line| !line.starts_with("ADDRESS")).collect();
    assert!(rows[1].starts_with("host151:1") && rows[2].starts_with("host171:1"), "{rows:#?}");
    assert_eq!(*rows[rows.len() - 1], format!("and {} more nodes", 200 - (rows.len() - 2)));
}

#[test]
fn a_line_that_is_wider_than_the_terminal_is_marked_as_cut() {
    let screen = super::draw_screen(&["1234".to_owned(), "12345".to_owned()], 4);
    assert_contains(&screen, &["1234\n", "123\u{2026}\n"]);
}

#[test]
fn nodes_that_restart_together_are_one_event_and_each_restart_of_one_node_is_its_own() {
    let mut poll = build_poll(Fixture::new(3).build_cluster());
    let build_restart = |(version, id): (u64, u64)| Event {
        time: poll.time + Duration::from_millis(100 * version),
        location: Some(Location { machine: format!("host{id}"), address: format!("host{id}:1") }),
        kind: EventKind::Member(MemberEvent {
            change: MemberChange::Restarted,
            node_id: NodeId(id),
            join_version: version,
            table_version: version,
            downtime: Some(Duration::from_secs(id)),
            silence: None,
            recovery: None,
        }),
        is_ongoing: false,
    };
    let events: Vec<_> = [(1, 3), (2, 1), (2, 2), (2, 3), (3, 3)].map(build_restart).into();
    let history = serde_json::json!({ "start_time": poll.time, "events": events });
    poll.history = serde_json::from_value(history).unwrap();
    let expected = "\
1970-01-02T00:00:00Z  host3: node host3:1 restarted after 3.0 s down
1970-01-02T00:00:00Z  host1, host2, host3: 3 nodes restarted after 3.0 s down
1970-01-02T00:00:00Z  host3: node host3:1 restarted after 3.0 s down
";
    assert_contains(&build_monitor().build_report(&poll).to_string(), &[expected]);
}

#[test]
fn shards_that_a_node_has_lost_are_not_counted() {
    let mut fixture = Fixture::new(3);
    let lost_shards = fixture.get_node(0).shards.clone();
    fixture.get_node(1).shards.extend(lost_shards);
    fixture.table.version += 1;
    let loads = fixture.build_report().nodes.into_iter().map(|node| node.load.unwrap().actor_count);
    assert_eq!(Vec::from_iter(loads), [800; 3]);
}

#[test]
fn latency_does_not_exceed_the_uptime() {
    let (mut fixture, mut monitor) = (Fixture::new(3), build_monitor());
    monitor.build_report(&build_poll(fixture.build_cluster()));
    fixture.advance_time(47);
    fixture.get_node(0).metrics.counters.mailbox_latency.record(Duration::from_secs(31), 1000);
    let rates = monitor.build_report(&build_poll(fixture.build_cluster())).rates.unwrap();
    assert_eq!(rates.mailbox_latency.unwrap().p99_seconds, 47.0);
}

#[test]
fn overlapping_suspensions_are_one_stall() {
    let mut poll = build_poll(Fixture::new(3).build_cluster());
    let events = [0, 5, 60].map(|key| Event {
        time: poll.time + Duration::from_secs(key),
        location: None,
        kind: EventKind::Fault {
            fault: ActorFault::Suspended { actor: ActorId { group: 1, key }, error: "bug".into() },
            duration: Duration::from_secs(10),
            node_fault_count: 1,
        },
        is_ongoing: false,
    });
    let history = serde_json::json!({ "start_time": poll.time, "events": events });
    poll.history = serde_json::from_value(history).unwrap();
    assert_contains(&build_monitor().build_report(&poll).to_string(), &["2 stalls of 25.0 s"]);
}
