//! Each test plants one violation in a correct history, and expects exactly that finding.

use seqmail::{Actor, ActorId};

use super::report::Violation::{self, *};
use super::steps::compute_step;
use super::{check_history, list_missing_counts};
use crate::cell::{CELL_COUNT, Cell};
use crate::history::{CutKind, Entry, History, Outcome, Record, Totals};
use crate::worker::{
    AUDITOR_NAME, Effect, Event, Fingerprint, Input, Output, WORKER_COUNT, Worker, get_worker_id,
};

#[test]
fn correct_history_passes() {
    assert_violations(&[], |_| {});
}

#[test]
fn lost_messages_are_found() {
    assert_violations(&[Lost], |run| drop(run.logs[1].remove(1)));
    assert_violations(&[Lost], |run| {
        run.client.extend([start_send(5, 9), end_send(5, 9, Outcome::Accepted)]);
    });
    assert_violations(&[Lost], |run| drop(run.client.pop()));
}

#[test]
fn duplicates_are_found() {
    assert_violations(&[Duplicated], |run| run.logs[1].push(handle_from_worker(290, 102)));
    assert_violations(&[Duplicated], |run| run.logs[0].push(handle_from_client(190, 4)));
    assert_violations(&[Duplicated], |run| run.client.push(receive_reply(3, 102, 2)));
}

#[test]
fn reordering_is_found() {
    assert_violations(&[Reordered], |run| run.logs[1].swap(0, 1));
    assert_violations(&[Reordered], |run| run.logs[0].swap(2, 3));
}

#[test]
fn message_at_the_wrong_worker_is_found() {
    assert_violations(&[Misrouted], |run| run.logs[2].push(handle_from_worker(300, 101)));
}

#[test]
fn output_at_the_wrong_client_is_found() {
    assert_violations(&[Misrouted], |run| run.client.push(receive_events(3, 1, 1, &[202])));
}

#[test]
fn corrupt_payload_is_found() {
    let input = Input::Message { sender: get_worker_id(0), nonce: 101, is_intact: false };
    assert_violations(&[Corrupted], |run| run.logs[1][0].input = input);
}

#[test]
fn delivery_of_a_refused_message_is_found() {
    assert_violations(&[RefusedButDelivered], |run| {
        run.logs[3].push(handle_from_worker(400, 101));
    });
    assert_violations(&[RefusedButDelivered], |run| {
        run.client.extend([start_send(5, 9), end_send(5, 9, Outcome::Refused)]);
        run.logs[5].push(handle_from_client(500, 9));
    });
}

#[test]
fn refusal_extends_to_the_sends_that_started_before_it_was_returned() {
    let refuse_first_of_two = |run: &mut Run| {
        run.client.extend([start_send(5, 8), start_send(5, 9), end_send(5, 8, Outcome::Refused)]);
    };
    assert_violations(&[], |run| {
        refuse_first_of_two(run);
        run.client.extend([start_send(5, 10), end_send(5, 9, Outcome::Refused)]);
        run.logs[5].push(handle_from_client(500, 10));
    });
    assert_violations(&[RefusedButDelivered], |run| {
        refuse_first_of_two(run);
        run.logs[5].push(handle_from_client(500, 9));
    });
    assert_violations(&[SendGap], |run| {
        refuse_first_of_two(run);
        run.client.push(end_send(5, 9, Outcome::Accepted));
        run.logs[5].push(handle_from_client(500, 9));
    });
}

#[test]
fn unknown_sends_must_resolve_as_a_prefix() {
    assert_violations(&[SendGap], |run| run.logs[0][3] = handle_from_client(104, 5));
}

#[test]
fn accepted_count_must_match_the_deliveries() {
    assert_violations(&[WrongAcceptedCount], |run| run.client[FINAL_CONNECT_INDEX] = connect(5));
    // A send of the fenced session arrives after the count has ruled it out.
    assert_violations(&[WrongAcceptedCount], |run| run.logs[0].push(handle_from_client(105, 5)));
}

#[test]
fn traces_of_uncommitted_turns_are_found() {
    assert_violations(&[UncommittedTurn], |run| run.logs[1].push(handle_from_worker(290, 999)));
    assert_violations(&[UncommittedTurn], |run| run.client.push(receive_reply(3, 999, 4)));
    assert_violations(&[UncommittedTurn], |run| {
        run.reads.push((LATE, build_read(0, LATE, &[101, 999])))
    });
    assert_violations(&[UncommittedTurn], |run| {
        run.reads.push((LATE, build_read(2, LATE, &[999])))
    });
    assert_violations(&[UncommittedTurn], |run| run.auditor[1] = receive_events(1, 1, 0, &[999]));
}

#[test]
fn emitted_events_must_continue_the_log() {
    assert_violations(&[Duplicated], |run| run.auditor.push(receive_events(2, 1, 0, &[201])));
    assert_violations(&[Lost], |run| drop(run.auditor.pop()));
}

#[test]
fn stale_reads_are_found() {
    // After another read, after a reply, and after an emitted event.
    assert_violations(&[StaleRead], |run| {
        run.reads.push((LATE, build_read(0, LATE, &[101, 102, 103])));
        run.reads.push((LATE + 2, build_read(0, LATE + 1, &[101, 102])));
    });
    assert_violations(&[StaleRead], |run| run.reads.push((LATE, build_read(0, LATE, &[101]))));
    assert_violations(&[StaleRead], |run| run.reads.push((LATE, build_read(1, LATE, &[]))));
}

#[test]
fn read_must_include_the_causes_of_what_was_seen() {
    // Worker 1's first event, seen at time 2, handled a message from worker 0's first event.
    assert_violations(&[StaleRead], |run| run.reads.push((4, build_read(0, 3, &[]))));
    assert_violations(&[], |run| run.reads.push((LATE, build_read(0, 1, &[]))));
}

#[test]
fn reply_to_another_request_is_found() {
    assert_violations(&[WrongReply], |run| {
        let Some(Record::Received { request_nonce, .. }) = run.client.last_mut() else { panic!() };
        *request_nonce = Some(3);
    });
}

#[test]
fn reply_numbers_must_rise_across_sessions() {
    for (numbers, expected) in [([2, 5], &[][..]), ([2, 2], &[StreamNumbering])] {
        assert_violations(expected, |run| {
            let build_reply = |index: usize| {
                let (number, sender, nonce) = (numbers[index], get_worker_id(0), index as u64 + 1);
                let output = Output::Reply { nonce: 100 + nonce, request_nonce: nonce };
                Record::Received { number, sender, output, request_nonce: Some(nonce) }
            };
            run.client.truncate(FINAL_CONNECT_INDEX - 1);
            run.client.extend([build_reply(0), connect(4), build_reply(1)]);
        });
    }
}

#[test]
fn stream_numbering_is_checked() {
    let expected = [StreamNumbering];
    assert_violations(&expected, |run| run.client.push(receive_reply(2, 102, 2)));
    assert_violations(&expected, |run| run.auditor[1] = receive_events(2, 1, 0, &[201]));
    // The next session skips a message that was not acknowledged.
    assert_violations(&expected, |run| drop(run.client.remove(FINAL_CONNECT_INDEX + 1)));
    assert_violations(&expected, |run| {
        run.auditor.splice(..0, [connect(0), receive_events(1, 1, 0, &[999])]);
    });
}

#[test]
fn redelivery_after_an_acknowledgement_is_found() {
    assert_violations(&[AcknowledgedButRedelivered], |run| {
        run.client.insert(FINAL_CONNECT_INDEX, Record::Acknowledged { number: 1 });
    });
}

#[test]
fn timers_are_checked() {
    assert_violations(&[TimerEarly], |run| run.logs[1][2] = fire_timer(203, 49));
    assert_violations(&[TimerNotSet], |run| run.logs[1].push(fire_timer(204, 60)));
    assert_violations(&[TimerNotSet], |run| {
        run.logs[1][1].effects.push(Effect::CancelTimer { id: 7 });
    });
    assert_violations(&[TimerSkipped], |run| drop(run.logs[1].pop()));
}

#[test]
fn failed_or_incomplete_run_does_not_pass() {
    let reason = "no progress".to_owned();
    assert_violations(&[Failure], |run| run.client.push(Record::Failed { reason }));
    assert_violations(&[IncompleteHistory], |run| drop(run.logs.pop()));
    assert_violations(&[IncompleteHistory], |run| {
        run.logs.iter_mut().for_each(Vec::clear);
        (run.client, run.auditor) = (Vec::new(), Vec::new());
    });
}

#[test]
fn check_that_had_nothing_to_examine_is_named() {
    let mut run = build_correct_run();
    run.reads.push((LATE, build_read(0, 1, &[])));
    let report = check_history(&build_history(run));
    assert_eq!(list_missing_counts(&report), ["cuts", "requests answered", "steps"]);
}

#[test]
fn wrong_and_stale_steps_are_found() {
    let mut cells: Vec<_> = (0..CELL_COUNT).map(Cell::create).collect();
    let [first, second] = [(); 2].map(|()| {
        compute_step(&mut cells);
        Vec::from_iter(cells.iter().map(|cell| (cell.step_count, cell.compute_fingerprint())))
    });
    let add_reads = |run: &mut Run, reads: [&Vec<(u64, u64)>; 2]| {
        run.reads.extend(reads.map(|cells| (LATE, Record::CellsRead { cells: cells.clone() })));
    };
    assert_violations(&[], |run| add_reads(run, [&first, &second]));
    assert_violations(&[StaleRead], |run| add_reads(run, [&second, &first]));
    let mut wrong = second.clone();
    wrong[7].1 = first[7].1;
    assert_violations(&[WrongStep], |run| add_reads(run, [&first, &wrong]));
}

#[test]
fn wrong_cuts_are_found() {
    let add_cut = |run: &mut Run, kind, (accepted, handled), mismatch: Option<&str>| {
        let [before, after] = [10, 20].map(|count| Totals { accepted: count, handled: count - 5 });
        let (totals, mismatches) =
            (Totals { accepted, handled }, mismatch.into_iter().map(str::to_owned).collect());
        run.reads.push((LATE, Record::Cut { kind, before, totals, after, mismatches }));
    };
    assert_violations(&[], |run| add_cut(run, CutKind::Checkpoint, (10, 5), None));
    assert_violations(&[], |run| add_cut(run, CutKind::Stop, (20, 15), None));
    assert_violations(&[RanAfterStop], |run| add_cut(run, CutKind::Stop, (20, 14), None));
    assert_violations(&[InconsistentCut], |run| add_cut(run, CutKind::Audit, (10, 5), Some("gap")));
    for totals in [(9, 5), (10, 4), (21, 15), (20, 16)] {
        assert_violations(&[InconsistentCut], |run| add_cut(run, CutKind::Audit, totals, None));
    }
}

const CLIENT_NAME: &str = "client";
const FINAL_CONNECT_INDEX: usize = 11;
/// After every record of the named clients, whose times are their positions, counted from 1.
const LATE: u64 = 1000;

struct Run {
    logs: Vec<Vec<Event>>,
    client: Vec<Record>,
    auditor: Vec<Record>,
    /// With their end times.
    reads: Vec<(u64, Record)>,
}

#[track_caller]
fn assert_violations(expected: &[Violation], change: impl FnOnce(&mut Run)) {
    let mut run = build_correct_run();
    change(&mut run);
    let report = check_history(&build_history(run));
    assert_eq!(report.list_violations(), expected, "{report}");
}

/// The client sends 1 to 5 to worker 0 and is killed; 5 never arrives. Worker 0 answers 1 and 2 and
/// relays them to worker 1, which sets a timer. Its send to worker 3 is refused.
fn build_correct_run() -> Run {
    let send_to = |recipient, is_refused| Effect::Send { recipient, is_refused };
    let mut logs = vec![Vec::new(); WORKER_COUNT as usize];
    logs[0] = (1..=4).map(|nonce| handle_from_client(100 + nonce, nonce)).collect();
    for event in &mut logs[0][..2] {
        let recipients = [ActorId::for_client(CLIENT_NAME), get_worker_id(1)];
        event.effects.extend(recipients.map(|recipient| send_to(recipient, false)));
    }
    logs[0][0].effects.push(send_to(get_worker_id(3), true));
    logs[1] = vec![handle_from_worker(201, 101), handle_from_worker(202, 102), fire_timer(203, 50)];
    logs[1][0].effects.push(Effect::SetTimer { id: 7, due_us: 50 });
    let mut client = vec![connect(0)];
    client.extend((1..=5).map(|nonce| start_send(0, nonce)));
    client.extend((1..=3).map(|nonce| end_send(0, nonce, Outcome::Accepted)));
    client.extend([end_send(0, 4, Outcome::Unknown), receive_reply(1, 101, 1), connect(4)]);
    client.extend([receive_reply(1, 101, 1), receive_reply(2, 102, 2)]);
    let auditor = vec![connect(0), receive_events(1, 1, 0, &[201])];
    Run { logs, client, auditor, reads: Vec::new() }
}

/// Worker 1 has emitted its first event. The other events are in the final states.
fn build_history(mut run: Run) -> History {
    for record in &mut run.auditor {
        if let Record::Received { output: Output::Events { events, .. }, .. } = record
            && events[0].nonce == 201
        {
            events[0] = run.logs[1][0].clone();
        }
    }
    let final_states = (0..).zip(run.logs).map(|(key, events)| {
        let mut state = Worker::create(key);
        let emitted_count = usize::from(key == 1).min(events.len());
        events.into_iter().for_each(|event| state.append_event(event));
        state.unemitted_events.drain(..emitted_count);
        Record::FinalState { key, state: Box::new(state) }
    });
    let clients = [
        (CLIENT_NAME, (1..).zip(run.client).collect()),
        (AUDITOR_NAME, (1..).zip(run.auditor).collect()),
        ("supervisor", (LATE..).zip(final_states).collect()),
        ("reader", run.reads),
    ];
    let to_entries = |records: Vec<(u64, Record)>| {
        records.into_iter().map(|(time_us, record)| Entry { time_us, record }).collect()
    };
    clients.into_iter().map(|(name, records)| (name.to_owned(), to_entries(records))).collect()
}

fn handle_message(event_nonce: u64, sender: ActorId, nonce: u64) -> Event {
    let input = Input::Message { sender, nonce, is_intact: true };
    Event { nonce: event_nonce, input, effects: Vec::new() }
}

fn handle_from_client(event_nonce: u64, nonce: u64) -> Event {
    handle_message(event_nonce, ActorId::for_client(CLIENT_NAME), nonce)
}

fn handle_from_worker(event_nonce: u64, nonce: u64) -> Event {
    handle_message(event_nonce, get_worker_id(0), nonce)
}

fn fire_timer(nonce: u64, fired_us: u64) -> Event {
    Event { nonce, input: Input::Timer { id: 7, due_us: 50, fired_us }, effects: Vec::new() }
}

/// `count` is for worker 0.
fn connect(count: u64) -> Record {
    Record::Connected { accepted_counts: vec![(get_worker_id(0), count)] }
}

fn start_send(key: u64, nonce: u64) -> Record {
    Record::SendStarted { key, nonce }
}

fn end_send(key: u64, nonce: u64, outcome: Outcome) -> Record {
    Record::SendEnded { key, nonce, outcome }
}

fn receive_reply(number: u64, nonce: u64, request_nonce: u64) -> Record {
    let output = Output::Reply { nonce, request_nonce };
    Record::Received { number, sender: get_worker_id(0), output, request_nonce: None }
}

fn receive_events(number: u64, key: u64, first_index: u64, nonces: &[u64]) -> Record {
    let events = nonces.iter().map(|nonce| handle_from_worker(*nonce, 101)).collect();
    let output = Output::Events { first_index, events };
    Record::Received { number, sender: get_worker_id(key), output, request_nonce: None }
}

/// Returns a read that shows the state after the events `nonces`.
fn build_read(key: u64, start_time_us: u64, nonces: &[u64]) -> Record {
    let mut fingerprint = Fingerprint::default();
    nonces.iter().for_each(|nonce| fingerprint.add_event(*nonce));
    let (event_count, fingerprint) = (nonces.len() as u64, fingerprint.get_value());
    Record::Read { key, start_time_us, event_count, fingerprint }
}
