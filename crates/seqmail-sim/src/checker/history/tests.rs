//! Each test feeds the checker one wrong history.

use super::*;
use crate::checker::Property;
use crate::payload::MIN_PAYLOAD_BYTES;

const CLIENT: ActorId = ActorId { group: 0, key: 1 };
const OTHER_CLIENT: ActorId = ActorId { group: 0, key: 2 };
const ACTOR: ActorId = ActorId { group: 1, key: 1 };

/// Records a send that is on the disks of `machine_count` machines.
fn send(
    history: &mut History,
    source: Option<TurnId>,
    recipient: ActorId,
    machine_count: usize,
) -> (MessageId, Vec<u8>) {
    let sender = if source.is_some() { ACTOR } else { OTHER_CLIENT };
    let (id, payload) = history.record_send(sender, source, vec![recipient], MIN_PAYLOAD_BYTES);
    (0..machine_count).for_each(|machine| history.record_disk_content(machine, &payload));
    (id, payload)
}

fn run_turn(history: &mut History, parent: Option<TurnId>) -> TurnId {
    let turn = history.start_turn(ACTOR, parent, 0, Instant(0));
    history.finish_turn(turn, 0);
    turn
}

#[track_caller]
fn assert_violates(result: Result<(), Violation>, property: Property) {
    assert_eq!(result.map_err(|violation| violation.property), Err(property));
}

#[test]
fn acceptance_on_one_machine_is_caught() {
    let history = &mut History::default();
    let (id, _) = send(history, None, ACTOR, 1);
    assert_violates(history.record_outcome(id, SendOutcome::Accepted), Property::Durability);
}

#[test]
fn duplicate_is_caught() {
    let history = &mut History::default();
    let (_, payload) = send(history, None, CLIENT, 2);
    history.record_stream_message(CLIENT, 1, OTHER_CLIENT, &payload).unwrap();
    history.record_stream_message(CLIENT, 1, OTHER_CLIENT, &payload).unwrap();
    let result = history.record_stream_message(CLIENT, 2, OTHER_CLIENT, &payload);
    assert_violates(result, Property::ExactlyOnce);
}

#[test]
fn reordering_and_loss_are_caught() {
    let history = &mut History::default();
    let turn = run_turn(history, None);
    let [_, (_, second)] = [(); 2].map(|()| send(history, Some(turn), CLIENT, 2));
    assert_violates(
        history.record_stream_message(CLIENT, 1, ACTOR, &second),
        Property::ExactlyOnce,
    );
    assert_violates(history.check_all_handled(), Property::ExactlyOnce);
}

#[test]
fn delivery_of_a_refused_send_is_caught() {
    let history = &mut History::default();
    let (id, payload) = send(history, None, CLIENT, 2);
    history.record_outcome(id, SendOutcome::Refused).unwrap();
    let result = history.record_stream_message(CLIENT, 1, OTHER_CLIENT, &payload);
    assert_violates(result, Property::ExactlyOnce);
}

#[test]
fn misrouting_is_caught() {
    let history = &mut History::default();
    let (_, payload) = send(history, None, ACTOR, 2);
    let result = history.record_stream_message(CLIENT, 1, OTHER_CLIENT, &payload);
    assert_violates(result, Property::Integrity);
}

#[test]
fn output_of_a_rolled_back_turn_is_caught() {
    let history = &mut History::default();
    let [rolled_back, retry] = [(); 2].map(|()| run_turn(history, None));
    let (_, payload) = send(history, Some(rolled_back), CLIENT, 2);
    history.record_stream_message(CLIENT, 1, ACTOR, &payload).unwrap();
    assert_violates(history.record_read(ACTOR, Some(retry), 0), Property::SingleHistory);
}

#[test]
fn stale_read_is_caught() {
    let history = &mut History::default();
    let first = run_turn(history, None);
    let second = run_turn(history, Some(first));
    history.record_read(ACTOR, Some(second), 0).unwrap();
    let count = history.get_confirmed_turn_count(ACTOR);
    assert_violates(history.record_read(ACTOR, Some(first), count), Property::LinearizableRead);
}
