use std::time::{Duration, Instant, SystemTime};

use seqmail_core::format::handshake::NodeHello;
use seqmail_core::id::Incarnation;
use seqmail_core::placement::{Relief, build_genesis_table};

use super::episodes::Episodes;
use super::history::{MAX_BEHIND_COUNT, MAX_EVENT_COUNT, MAX_RELIEF_COUNT};
use super::log::{EventLog, FILE_NAME, write_history};
use super::recorder::Timestamp;
use super::table_changes::{TableChanges, TableView};
use super::*;
use crate::metrics::{DelayCause, Severity};
use crate::{ActorId, Table};

const ACTOR: ActorId = ActorId { group: 1, key: 7 };

/// A node's recorder, with a clock that the test sets.
struct Observer {
    origin: Instant,
    log: EventLog,
    episodes: Episodes,
    table_changes: TableChanges,
}

impl Observer {
    fn new() -> Self {
        Self {
            origin: Instant::now(),
            log: EventLog::new(1, EventHistory::default()),
            episodes: Episodes::default(),
            table_changes: TableChanges::new(NodeId(1), None),
        }
    }

    fn get_timestamp(&self, seconds: u64) -> Timestamp {
        Timestamp { monotonic: self.origin + Duration::from_secs(seconds), wall: to_time(seconds) }
    }

    fn observe_delay(&mut self, seconds: u64, delay: Option<Delay>) {
        let sample = delay.map(|delay| (delay, None));
        self.episodes.record_delay(self.get_timestamp(seconds), sample, &mut self.log);
    }

    fn observe_table(&mut self, seconds: u64, table: &Table) {
        let (time, version) = (self.get_timestamp(seconds), table.version);
        let view = TableView {
            time,
            version,
            own_member: None,
            evicted_partners: Default::default(),
            table: Some(table.clone()),
        };
        self.table_changes.record_table(view, &mut self.log);
    }
}

fn to_time(seconds: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
}

fn build_delay(severity: Severity, sequence: u64, seconds: u64) -> Delay {
    let cause = DelayCause::Vote { voter: ACTOR, sequence, waiter: ACTOR };
    Delay { cause, duration: Duration::from_secs(seconds), severity, node_id: None }
}

fn build_table() -> Table {
    let hellos = [1, 2, 3].map(|id| NodeHello {
        node_id: NodeId(id),
        incarnation: Incarnation(id),
        address: format!("host{id}:1"),
        machine: format!("host{id}"),
        rack: None,
        table_version: 0,
    });
    let mut table = build_genesis_table(&hellos).unwrap();
    for assignment in &mut table.assignments {
        (assignment.complete_epoch, assignment.is_standby_ready) = (assignment.epoch, true);
    }
    table
}

fn poll_observers(history: &mut EventHistory, observers: &[&Observer]) {
    let read = |(index, observer): (usize, &&Observer)| {
        let address = index.to_string();
        let update = observer.log.read_since(history.get_cursor(&address));
        (address, update)
    };
    let updates = observers.iter().enumerate().map(read).collect();
    history.apply_updates(updates);
}

#[test]
fn a_stall_that_many_nodes_observe_is_one_event_with_its_origin() {
    let (mut near, mut far, mut history) = (Observer::new(), Observer::new(), Default::default());
    for seconds in 101..=140 {
        let severity = if seconds < 110 { Severity::Behind } else { Severity::Stalled };
        near.observe_delay(seconds, Some(build_delay(severity, 812, seconds - 100)));
        far.observe_delay(seconds, Some(build_delay(severity, 815, seconds - 100)));
        poll_observers(&mut history, &[&far, &near]);
    }
    let worst = build_delay(Severity::Stalled, 812, 40);
    let (sampled_at, duration) = (Some(to_time(140)), Duration::from_secs(40));
    let kind = EventKind::Delay { worst, sampled_at, duration, observer: None };
    let mut expected = Event { time: to_time(100), location: None, kind, is_ongoing: true };
    poll_observers(&mut history, &[&far, &near]);
    assert_eq!(history.get_events(), [expected.clone()]);

    near.observe_delay(141, None);
    poll_observers(&mut history, &[&near]);
    expected.is_ongoing = false;
    assert_eq!(history.get_events(), [expected]);
}

#[test]
fn a_failure_has_the_time_and_cost_that_its_first_observer_saw() {
    let (mut present, mut absent, mut table) = (Observer::new(), Observer::new(), build_table());
    present.observe_table(0, &table);
    absent.observe_table(0, &table);
    let is_affected = |entry: &crate::Assignment| entry.complete.contains(&NodeId(3));
    let shard_count = table.assignments.iter().filter(|entry| is_affected(entry)).count() as u64;
    table.members.get_mut(&NodeId(3)).unwrap().is_up = false;
    for (seconds, is_active, is_standby_ready) in
        [(50, false, false), (52, true, false), (57, true, true)]
    {
        table.version += 1;
        for entry in &mut table.assignments {
            entry.epoch.0 = entry.complete_epoch.0 + u64::from(!is_active);
            entry.is_standby_ready = is_standby_ready;
        }
        present.observe_table(seconds, &table);
    }
    // Its clock is slow, so its record seems to be the earlier one.
    absent.observe_table(40, &table);

    let (mut partner, silence) = (Observer::new(), Duration::from_millis(800));
    let evicted = (NodeId(3), (table.members[&NodeId(3)].clone(), silence));
    for (version, evicted_partners) in [(1, [].into()), (2, [evicted].into())] {
        let time = partner.get_timestamp(51);
        let view = TableView { time, version, own_member: None, evicted_partners, table: None };
        partner.table_changes.record_table(view, &mut partner.log);
    }

    let mut history = EventHistory::default();
    poll_observers(&mut history, &[&absent, &present, &partner]);
    let [Event { time, location, kind: EventKind::Member(member), is_ongoing: false }] =
        history.get_events()
    else {
        panic!("{history:#?}");
    };
    let [outage, repair_time] = [2, 7].map(|seconds| Some(Duration::from_secs(seconds)));
    assert_eq!((*time, &*location.as_ref().unwrap().machine), (to_time(50), "host3"));
    assert_eq!((member.change, member.silence), (MemberChange::Failed, Some(silence)));
    assert_eq!(member.recovery, Some(Recovery { shard_count, outage, repair_time }));
}

#[test]
fn the_history_is_bounded_and_short_delays_displace_no_failure() {
    let (mut observer, mut history) = (Observer::new(), EventHistory::default());
    let add_failure = |log: &mut EventLog, generation| {
        let kind = EventKind::RunPhase { generation, is_running: false };
        log.add_event(Event { time: to_time(generation), location: None, kind, is_ongoing: false });
    };
    add_failure(&mut observer.log, 0);
    for index in 1..=2 * MAX_EVENT_COUNT as u64 {
        let seconds = if index == 5 { 9 } else { 1 };
        observer.observe_delay(100 * index, Some(build_delay(Severity::Behind, 1, seconds)));
        observer.observe_delay(100 * index + 1, None);
    }
    poll_observers(&mut history, &[&observer]);
    assert_eq!(history.get_events().len(), 1 + MAX_BEHIND_COUNT);
    assert_eq!([0, 1].map(|index| history.get_events()[index].time), [0, 491].map(to_time));

    let first_generation = 10_000_000;
    let generations = first_generation..=first_generation + MAX_EVENT_COUNT as u64;
    generations.for_each(|generation| add_failure(&mut observer.log, generation));
    poll_observers(&mut history, &[&observer]);
    assert_eq!(history.get_events().len(), MAX_EVENT_COUNT);
    assert_eq!(history.get_start_time(), Some(to_time(first_generation)));
}

#[test]
fn a_bug_that_suspends_every_actor_adds_few_events() {
    let mut observer = Observer::new();
    let suspend =
        |key| ActorFault::Suspended { actor: ActorId { group: 1, key }, error: "x".repeat(9999) };
    let faults: Vec<_> = (0..1000).map(suspend).collect();
    let location = Location { machine: "host1".into(), address: "host1:1".into() };
    for (seconds, fault_count) in [(1, 500), (2, 1000), (9, 0)] {
        let (now, faults) =
            (observer.get_timestamp(seconds), Vec::from_iter(&faults[..fault_count]));
        observer.episodes.record_faults(now, &faults, &location, &mut observer.log);
    }
    let events = observer.log.read_since(None).history.events;
    let fault = ActorFault::Suspended {
        actor: ActorId { group: 1, key: 0 },
        error: "x".repeat(120) + "...",
    };
    let kind = EventKind::Fault { fault, duration: Duration::from_secs(8), node_fault_count: 1000 };
    assert_eq!((events.len(), &events[0].kind, events[0].is_ongoing), (4, &kind, false));
}

#[test]
fn a_saved_history_is_read_back_and_another_version_is_refused() {
    let (directory, mut observer) = (tempfile::tempdir().unwrap(), Observer::new());
    observer.observe_delay(100, Some(build_delay(Severity::Stalled, 1, 10)));
    let mut history = observer.log.read_since(None).history;
    write_history(directory.path(), &history).unwrap();
    history.end_events();
    assert_eq!(EventHistory::load(directory.path()).unwrap().get_events(), history.get_events());

    std::fs::write(directory.path().join(FILE_NAME), r#"{"format_version":99,"history":0}"#)
        .unwrap();
    let error = EventHistory::load(directory.path()).unwrap_err().to_string();
    assert!(error.contains("format_version is 99"), "{error}");
}

#[test]
fn history_of_version_1_is_read() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join(FILE_NAME), include_str!("version_1.json")).unwrap();
    let history = EventHistory::load(directory.path()).unwrap();
    let kinds: Vec<_> = history.get_events().iter().map(|event| &event.kind).collect();
    assert!(kinds.iter().any(|kind| matches!(kind, EventKind::Member(_))));
    assert!(kinds.iter().any(|kind| matches!(kind, EventKind::Delay { observer: None, .. })));
}

#[test]
fn history_of_version_3_is_read() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join(FILE_NAME), include_str!("version_3.json")).unwrap();
    let history = EventHistory::load(directory.path()).unwrap();
    let kind = &history.get_events()[0].kind;
    assert!(matches!(kind, EventKind::Delay { sampled_at: None, observer: Some(_), .. }));
}

/// Returns the vote that the one event names. Each observer has a time, a vote and its wait in seconds.
fn find_blamed_vote(samples: [(u64, u64, u64); 2]) -> u64 {
    let observers = samples.map(|(seconds, sequence, wait_seconds)| {
        let mut observer = Observer::new();
        observer
            .observe_delay(seconds, Some(build_delay(Severity::Behind, sequence, wait_seconds)));
        observer
    });
    let mut history = EventHistory::default();
    poll_observers(&mut history, &observers.each_ref());
    match history.get_events() {
        [Event { kind: EventKind::Delay { worst, .. }, .. }] => match worst.cause {
            DelayCause::Vote { sequence, .. } => sequence,
            cause => panic!("{cause:?}"),
        },
        events => panic!("{events:#?}"),
    }
}

#[test]
fn period_names_the_origin_of_its_longest_delay_and_no_voter_that_only_waited() {
    assert_eq!(find_blamed_vote([(103, 812, 3), (104, 815, 4)]), 812);
    assert_eq!(find_blamed_vote([(104, 815, 4), (103, 812, 3)]), 812);
    assert_eq!(find_blamed_vote([(101, 812, 1), (106, 830, 4)]), 830);
}

#[test]
fn missed_step_rate_names_a_turn_that_explains_half_of_the_loss() {
    let build_rate_delay = |(turn_seconds, lost_seconds)| Delay {
        cause: DelayCause::Rate { actor: ACTOR, turn_duration: Duration::from_secs(turn_seconds) },
        ..build_delay(Severity::Behind, 0, lost_seconds)
    };
    let [long_turn, short_turn, waiter] = [(3, 3), (1, 1), (0, 4)].map(build_rate_delay);
    let is_worse = |delay, other| history::is_worse_delay((delay, None), (other, None));
    assert!(is_worse(&long_turn, &waiter) && !is_worse(&waiter, &long_turn));
    assert!(is_worse(&waiter, &short_turn) && !is_worse(&short_turn, &waiter));
}

#[test]
fn each_relief_is_one_event_and_reliefs_displace_no_failure() {
    let (mut present, mut absent, mut table) = (Observer::new(), Observer::new(), build_table());
    let set_relief = |table: &mut Table, is_relieved: bool| {
        let relief = Relief { resource: SlowResource::Disk, slowdown_percent: 300 };
        table.members.get_mut(&NodeId(3)).unwrap().relief = is_relieved.then_some(relief);
        table.version += 1;
    };
    absent.observe_table(0, &table);
    for seconds in 0..3 {
        set_relief(&mut table, seconds > 0);
        present.observe_table(seconds, &table);
    }
    absent.observe_table(2, &table);
    let mut history = EventHistory::default();
    poll_observers(&mut history, &[&absent, &present]);
    let (table_version, resource) = (table.version - 1, Some(SlowResource::Disk));
    let kind = EventKind::Relief { node_id: NodeId(3), table_version, is_relieved: true, resource };
    assert_eq!(Vec::from_iter(history.get_events().iter().map(|it| &it.kind)), [&kind]);

    table.members.get_mut(&NodeId(2)).unwrap().is_up = false;
    for seconds in 3..3 + MAX_EVENT_COUNT as u64 {
        set_relief(&mut table, seconds % 2 == 0);
        present.observe_table(seconds, &table);
    }
    poll_observers(&mut history, &[&absent, &present]);
    assert_eq!(history.get_events().len(), 1 + MAX_RELIEF_COUNT);
    assert!(matches!(history.get_events()[0].kind, EventKind::Member(_)));
}

#[test]
fn stall_that_only_an_evicted_node_saw_is_dropped() {
    // An eviction at the end of the pause means that the whole cluster was paused.
    for (evicted_at, expected_count) in [(101, 1), (119, 2)] {
        let (mut paused, mut leader, mut table) = (Observer::new(), Observer::new(), build_table());
        let (node_id, join_version) = (NodeId(3), table.members[&NodeId(3)].join_version);
        paused.episodes.set_observer(Some(Membership { node_id, join_version }), &mut paused.log);
        paused.observe_delay(120, Some(build_delay(Severity::Stalled, 1, 20)));
        leader.observe_table(0, &table);
        table.members.get_mut(&node_id).unwrap().is_up = false;
        leader.observe_table(evicted_at, &table);
        let mut history = EventHistory::default();
        poll_observers(&mut history, &[&paused, &leader]);
        assert_eq!(history.get_events().len(), expected_count, "{history:#?}");
    }
}
