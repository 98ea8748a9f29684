//! Sends and incoming messages.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;
use crate::client::SendOutcome::{Accepted, Refused, Unknown};
use crate::client::send_queue::{
    MAX_BATCH_BYTES, MAX_PARTIAL_BATCHES, MAX_QUEUE_BYTES, MIN_WINDOW_BYTES,
};
use crate::config::MAX_MESSAGE_BYTES;
use crate::format::client::SessionId;
use crate::turn::SendError;

const BACKLOGGED: SendError = SendError::RecipientBacklogged;

impl Script {
    fn with_session(accepted_count: u64) -> (Self, ConnectionId) {
        let mut script = Self::with_cluster(Some(NAME));
        let connection = script.open_session(accepted_count, 0);
        (script, connection)
    }

    /// Waits for `OpenSession` and answers it.
    fn open_session(&mut self, accepted_count: u64, consumed_count: u64) -> ConnectionId {
        self.advance(100);
        let (connection, Request::OpenSession { attempt, .. }) = self.take_request() else {
            panic!("expected OpenSession")
        };
        self.respond(
            connection,
            Response::SessionOpened { attempt, accepted_count, consumed_count },
        );
        connection
    }

    /// Queues a one-byte message for each `(key, byte)`.
    fn send_all(&mut self, sends: &[(u64, u8)]) {
        for (key, byte) in sends {
            self.client.send(build_actor(*key), vec![*byte]);
        }
    }

    /// Returns each batch's first number, and the first byte of each of its messages.
    fn take_batches(&mut self) -> Vec<(u64, Vec<u8>)> {
        let decode = |(_, request)| match request {
            Request::Send { first_number, messages } => {
                (first_number, decode_messages(&messages).iter().map(|m| m.payload[0]).collect())
            }
            request => panic!("unexpected {request:?}"),
        };
        self.take_requests().into_iter().map(decode).collect()
    }

    fn take_outcomes(&mut self) -> Vec<(u64, SendOutcome)> {
        self.take_events(|event| match event {
            Event::SendResolved { send_id, outcome, .. } => Some((send_id.0, *outcome)),
            _ => None,
        })
    }

    fn take_session_errors(&mut self) -> Vec<SessionError> {
        self.take_events(|event| match event {
            Event::SessionFailed(error) => Some(error.clone()),
            _ => None,
        })
    }

    fn deliver_messages(&mut self, connection: ConnectionId, first_number: u64, bytes: &[u8]) {
        let mut messages = Vec::new();
        for byte in bytes {
            Message { actor: build_actor(1), payload: &[*byte] }.write(&mut messages);
        }
        self.respond(
            connection,
            Response::Messages {
                first_number,
                messages: messages.into(),
                position: Default::default(),
            },
        );
    }

    fn take_messages(&mut self) -> Vec<(u64, u8)> {
        self.take_events(|event| match event {
            Event::Message(message) => Some((message.number, message.payload[0])),
            _ => None,
        })
    }
}

#[test]
fn lone_send_leaves_at_once_and_continues_the_numbering() {
    let (mut script, connection) = Script::with_session(40);
    script.send_all(&[(1, 10)]);
    assert_eq!(script.take_batches(), [(41, vec![10])]);
    assert_eq!(script.take_outcomes(), []);
    script.respond(connection, Response::Accepted { count: 41 });
    assert_eq!(script.take_outcomes(), [(0, Accepted)]);
}

#[test]
fn sends_accumulate_while_many_batches_are_unanswered() {
    let (mut script, connection) = Script::with_session(0);
    for _ in 0..MAX_PARTIAL_BATCHES + 3 {
        script.send_all(&[(1, 0)]);
        script.advance(0);
    }
    assert_eq!(script.take_batches().len(), MAX_PARTIAL_BATCHES);
    script.respond(connection, Response::Accepted { count: 1 });
    assert_eq!(script.take_batches(), [(MAX_PARTIAL_BATCHES as u64 + 1, vec![0; 3])]);
}

#[test]
fn queue_and_batches_are_bounded() {
    let (mut script, _) = Script::with_session(0);
    let mut send_count = 0;
    while script.client.has_send_capacity(build_actor(1)) {
        script.client.send(build_actor(1), vec![0; 992]);
        send_count += 1;
    }
    assert_eq!(send_count, MAX_QUEUE_BYTES / 1024);
    let overflow = script.client.send(build_actor(1), vec![0]);
    assert_eq!(script.take_outcomes(), [(overflow.0, Refused(SendError::OutboxFull))]);
    let sizes: Vec<_> = script.take_batches().iter().map(|(_, batch)| batch.len()).collect();
    assert_eq!(sizes, [MAX_BATCH_BYTES / 1024; MAX_QUEUE_BYTES / MAX_BATCH_BYTES]);
}

#[test]
fn refusal_covers_the_pair_and_renumbers_the_rest() {
    let (mut script, connection) = Script::with_session(0);
    script.send_all(&[(1, 10), (2, 20), (1, 11), (2, 21), (3, 30)]);
    script.take_batches();
    script.respond(connection, Response::Refused { number: 2, error: BACKLOGGED });
    let refused = Refused(BACKLOGGED);
    assert_eq!(script.take_outcomes(), [(0, Accepted), (1, refused), (3, refused)]);
    assert_eq!(script.take_batches(), [(2, vec![11, 30])]);
}

#[test]
fn recipient_stays_refused_until_its_latest_refusal_is_seen() {
    let (mut script, connection) = Script::with_session(0);
    script.send_all(&[(1, 10)]);
    script.take_batches();
    script.respond(connection, Response::Refused { number: 1, error: BACKLOGGED });
    script.send_all(&[(1, 11)]);
    assert_eq!(script.take_batches(), []);

    script.client.acknowledge_refusal(build_actor(1), SendId(0));
    script.send_all(&[(1, 10)]);
    assert_eq!(script.take_batches(), [(1, vec![10])]);
    script.respond(connection, Response::Refused { number: 1, error: BACKLOGGED });
    script.client.acknowledge_refusal(build_actor(1), SendId(1));
    script.send_all(&[(1, 11)]);
    assert_eq!(script.take_batches(), []);
    assert_eq!(script.take_outcomes(), [0, 1, 2, 3].map(|id| (id, Refused(BACKLOGGED))));
}

#[test]
fn refusal_of_a_group_covers_all_its_recipients() {
    let (mut script, connection) = Script::with_session(0);
    script.send_all(&[(1, 10), (2, 20)]);
    script.client.send(ActorId { group: 2, key: 1 }, vec![30]);
    script.take_batches();
    let error = SendError::GraphNotPlaced(1);
    script.respond(connection, Response::Refused { number: 1, error });
    assert_eq!(script.take_outcomes(), [(0, Refused(error)), (1, Refused(error))]);
    assert_eq!(script.take_batches(), [(1, vec![30])]);
}

#[test]
fn held_sends_keep_their_order_and_delay_no_other_recipient() {
    let (mut script, connection) = Script::with_session(0);
    script.client.set_backpressure_timeout(Duration::from_secs(1));
    script.send_all(&[(1, 10), (2, 20), (1, 11)]);
    script.take_batches();
    script.respond(connection, Response::Refused { number: 1, error: BACKLOGGED });
    assert_eq!(script.take_batches(), [(1, vec![20])]);
    script.send_all(&[(1, 12), (2, 21)]);
    assert_eq!(script.take_batches(), [(2, vec![21])]);
    script.advance(30);
    assert_eq!(script.take_batches(), [(3, vec![10, 11, 12])]);
    script.respond(connection, Response::Accepted { count: 5 });
    assert_eq!(script.take_outcomes(), [1, 4, 0, 2, 3].map(|id| (id, Accepted)));
}

#[test]
fn backlogged_recipients_leave_capacity_to_others_and_are_bounded_together() {
    let (mut script, connection) = Script::with_session(0);
    script.client.set_backpressure_timeout(Duration::from_secs(60));
    let mut send_count = 0;
    for recipient in (1..).map(build_actor) {
        if !script.client.has_send_capacity(recipient) {
            break;
        }
        while script.client.has_send_capacity(recipient) {
            script.client.send(recipient, vec![0; 1 << 20]);
            send_count += 1;
        }
        script.take_requests();
        script.respond(connection, Response::Refused { number: 1, error: BACKLOGGED });
        assert!(!script.client.has_send_capacity(recipient));
    }
    assert_eq!((send_count, script.take_outcomes()), (256, vec![]));
}

#[test]
fn held_sends_are_refused_after_the_backpressure_timeout() {
    let (mut script, connection) = Script::with_session(0);
    script.client.set_backpressure_timeout(Duration::from_millis(100));
    script.send_all(&[(1, 10), (1, 11)]);
    for _ in 0..3 {
        assert_eq!(script.take_outcomes(), []);
        assert_eq!(script.take_batches(), [(1, vec![10, 11])]);
        script.respond(connection, Response::Refused { number: 1, error: BACKLOGGED });
        script.advance(60);
    }
    assert_eq!(script.take_outcomes(), [0, 1].map(|id| (id, Refused(BACKLOGGED))));
    assert_eq!(script.take_batches(), []);
}

#[test]
fn new_send_waits_for_one_refusal_however_many_recipients_are_retried() {
    let (mut script, connection) = Script::with_session(0);
    script.client.set_backpressure_timeout(Duration::from_secs(60));
    let refusal = || Response::Refused { number: 1, error: BACKLOGGED };
    script.send_all(&[(1, 10), (2, 20), (3, 30)]);
    for _ in 0..3 {
        script.take_batches();
        script.respond(connection, refusal());
    }
    script.advance(30);
    script.send_all(&[(2, 21), (4, 40)]);
    script.take_batches();
    script.respond(connection, refusal());
    assert_eq!(script.take_batches(), [(1, vec![40, 20, 30, 21])]);
}

#[test]
fn refusal_shrinks_the_window() {
    let (mut script, connection) = Script::with_session(0);
    for key in 0..1000 {
        script.client.send(build_actor(key), vec![0; 992]);
    }
    script.take_batches();
    script.respond(connection, Response::Refused { number: 1, error: BACKLOGGED });
    let window_count = MIN_WINDOW_BYTES / 1024;
    assert_eq!(script.take_batches(), [(1, vec![0; window_count])]);
    script.respond(connection, Response::Accepted { count: window_count as u64 });
    assert_eq!(script.take_batches()[0].1.len(), 2 * window_count);
}

#[test]
fn oversized_send_is_refused_without_being_transmitted() {
    let (mut script, _) = Script::with_session(0);
    script.client.send(build_actor(1), vec![0; MAX_MESSAGE_BYTES + 1]);
    script.send_all(&[(1, 11), (2, 20)]);
    let refused = Refused(SendError::TooLarge(MAX_MESSAGE_BYTES as u64 + 1));
    assert_eq!(script.take_outcomes(), [(0, refused), (1, refused)]);
    assert_eq!(script.take_batches(), [(1, vec![20])]);
}

#[test]
fn silent_primary_is_left_soon_after_the_table_changes() {
    let (mut script, old_connection) = Script::with_session(0);
    let actor = ActorId::for_client(NAME);
    script.send_all(&[(1, 10), (1, 11)]);
    script.take_batches();
    let old_primary = script.get_primary(actor);
    script.nodes[old_primary].mode = Mode::Silent;
    script.advance(1000);
    script.promote_backup(actor);
    let connection = script.open_session(1, 0);
    assert_eq!(script.connections[&connection], script.get_primary(actor));
    assert_eq!(script.take_batches(), [(2, vec![11])]);

    // The old primary wakes, and answers for the old numbering.
    script.respond(old_connection, Response::Refused { number: 2, error: BACKLOGGED });
    assert_eq!(script.take_outcomes(), [(0, Accepted)]);
}

#[test]
fn idle_session_leaves_a_primary_that_answers_with_an_old_table() {
    let (mut script, _) = Script::with_session(0);
    let actor = ActorId::for_client(NAME);
    let old_primary = script.get_primary(actor);
    let old_table = script.get_table().clone();
    script.promote_backup(actor);
    script.nodes[old_primary].table = Some(old_table);
    script.advance(1100);
    let connection = script.open_session(0, 0);
    assert_eq!(script.connections[&connection], script.get_primary(actor));
}

#[test]
fn half_open_connection_is_replaced() {
    let (mut script, old_connection) = Script::with_session(0);
    script.connections.remove(&old_connection);
    script.advance(2500);
    assert_ne!(script.open_session(0, 0), old_connection);
}

#[test]
fn stalled_client_paces_its_polls_and_dials() {
    let (mut script, connection) = Script::with_session(0);
    let primary = script.connections[&connection];
    script.nodes[primary].mode = Mode::Dead;
    let connections = script.connections.clone().into_iter();
    for (connection, _) in connections.filter(|(_, node)| *node == primary) {
        script.reset(connection);
    }
    script.advance(10_000);
    assert!((20..60).contains(&script.nodes[primary].dial_count));
    let poll_count: usize = script.nodes.iter().map(|node| node.table_request_count).sum();
    assert!((400..520).contains(&poll_count), "{poll_count} polls");
}

#[test]
fn moved_session_is_opened_again_after_a_delay() {
    let mut script = Script::with_cluster(Some(NAME));
    let (connection, request) = script.take_request();
    assert!(matches!(request, Request::OpenSession { attempt: 1, is_reconnect: false, .. }));
    script.respond(connection, Response::SessionMoved { attempt: 1 });
    assert!(script.take_requests().is_empty());
    let connection = script.open_session(0, 0);
    script.respond(connection, Response::SessionMoved { attempt: 2 });
    let (new_connection, request) = script.take_request();
    assert_ne!(new_connection, connection);
    assert!(matches!(request, Request::OpenSession { attempt: 3, is_reconnect: true, .. }));
}

#[test]
fn held_name_is_opened_again_with_its_holder_as_predecessor() {
    let mut script = Script::with_cluster(Some(NAME));
    let (connection, request) = script.take_request();
    assert!(matches!(request, Request::OpenSession { predecessor: None, .. }));
    let holder = SessionId { instance: 7, attempt: 3 };
    script.respond(connection, Response::SessionHeld { attempt: 1, holder });
    let Request::OpenSession { attempt, predecessor, .. } = script.take_request().1 else {
        panic!("expected OpenSession")
    };
    assert_eq!((attempt, predecessor), (2, Some(holder)));
}

#[test]
fn fenced_client_reports_unknown_outcomes_and_stops() {
    let (mut script, connection) = Script::with_session(0);
    script.send_all(&[(1, 10)]);
    script.take_batches();
    script.respond(connection, Response::SessionFenced { attempt: 1 });
    script.send_all(&[(1, 11)]);
    assert_eq!(script.take_outcomes(), [(0, Unknown), (1, Unknown)]);
    assert_eq!(script.take_session_errors(), [SessionError::Fenced { name: NAME.to_owned() }]);
    assert_eq!(script.client.get_deadline(), Instant::NEVER);
}

#[test]
fn regressed_accepted_count_fails_the_session() {
    let (mut script, connection) = Script::with_session(5);
    script.reset(connection);
    script.open_session(4, 0);
    let errors = script.take_session_errors();
    assert!(matches!(errors[..], [SessionError::Diverged { reported: 4, confirmed: 5, .. }]));
}

#[test]
fn regressed_consumed_count_fails_the_session() {
    let mut script = Script::with_cluster(Some(NAME));
    let connection = script.open_session(0, 5);
    script.reset(connection);
    script.open_session(0, 4);
    let errors = script.take_session_errors();
    assert!(matches!(errors[..], [SessionError::InboxDiverged { reported: 4, confirmed: 5, .. }]));
}

#[test]
fn impossible_responses_close_the_connection() {
    let mut message = Vec::new();
    Message { actor: build_actor(1), payload: &[9] }.write(&mut message);
    let truncated_message = message[..message.len() - 1].to_vec();
    let responses = [
        Response::Accepted { count: 7 },
        Response::Refused { number: 5, error: BACKLOGGED },
        Response::Refused { number: 7, error: BACKLOGGED },
        Response::Messages {
            first_number: 2,
            messages: message.into(),
            position: Default::default(),
        },
        Response::Messages {
            first_number: 1,
            messages: truncated_message.into(),
            position: Default::default(),
        },
    ];
    for response in responses {
        let (mut script, connection) = Script::with_session(5);
        script.send_all(&[(1, 10)]);
        script.take_batches();
        script.respond(connection, response);
        assert!(!script.connections.contains_key(&connection));
        assert_eq!((script.take_outcomes(), script.take_messages()), (vec![], vec![]));
    }
}

#[test]
fn initial_count_that_would_overflow_closes_the_connection() {
    for (accepted_count, consumed_count) in [(u64::MAX, 0), (0, u64::MAX)] {
        let mut script = Script::with_cluster(Some(NAME));
        let connection = script.open_session(accepted_count, consumed_count);
        assert!(!script.connections.contains_key(&connection));
    }
}

#[test]
fn reconnect_repeats_no_message_and_loses_no_acknowledgement() {
    let mut script = Script::with_cluster(Some(NAME));
    let connection = script.open_session(0, 4);
    script.deliver_messages(connection, 5, &[50, 60]);
    script.client.consume(100);
    assert!(matches!(script.take_request().1, Request::Consume { count: 6 }));
    script.reset(connection);
    let connection = script.open_session(0, 4);
    script.deliver_messages(connection, 5, &[50, 60, 70]);
    assert!(matches!(script.take_request().1, Request::Consume { count: 6 }));
    assert_eq!(script.take_messages(), [(5, 50), (6, 60), (7, 70)]);
    script.respond(connection, Response::Consumed { count: 6 });
    assert!(matches!(script.events.last(), Some(Event::Consumed { count: 6 })));
}

#[test]
fn message_of_another_history_is_neither_skipped_nor_consumed() {
    let mut script = Script::with_cluster(Some(NAME));
    let connection = script.open_session(0, 4);
    script.deliver_messages(connection, 5, &[50, 60]);
    script.reset(connection);
    script.client.consume(6);
    let connection = script.open_session(0, 4);
    assert!(script.take_requests().is_empty());
    script.deliver_messages(connection, 5, &[50, 61, 71]);
    assert_eq!(script.take_messages(), [(5, 50), (6, 60)]);
    let errors = script.take_session_errors();
    assert!(matches!(errors[..], [SessionError::MessageDiverged { number: 6, .. }]));
}

/// A primary that follows the protocol, with responses that wait in a queue and can be lost.
#[derive(Default)]
struct Model {
    connection: Option<ConnectionId>,
    /// The recipient key and the pair's message index of each accepted send.
    accepted: Vec<(u64, u8)>,
    backlogged: [bool; 3],
    responses: VecDeque<Response>,
}

impl Model {
    fn handle_request(&mut self, connection: ConnectionId, request: Request) {
        let accepted_count = self.accepted.len() as u64;
        match request {
            Request::OpenSession { attempt, .. } => {
                self.connection = Some(connection);
                let response =
                    Response::SessionOpened { attempt, accepted_count, consumed_count: 0 };
                self.responses = [response].into();
            }
            Request::Send { first_number, messages } if first_number == accepted_count + 1 => {
                for Message { actor, payload } in decode_messages(&messages) {
                    if self.backlogged[actor.key as usize] {
                        let number = self.accepted.len() as u64 + 1;
                        return self
                            .responses
                            .push_back(Response::Refused { number, error: BACKLOGGED });
                    }
                    self.accepted.push((actor.key, payload[0]));
                }
                self.responses.push_back(Response::Accepted { count: self.accepted.len() as u64 });
            }
            _ => {}
        }
    }

    fn run_request(&mut self, script: &mut Script) {
        if !script.requests.is_empty() {
            let (connection, request) = script.requests.remove(0);
            self.handle_request(connection, request);
        }
    }

    fn run_response(&mut self, script: &mut Script) {
        if let Some(response) = self.responses.pop_front() {
            script.respond(self.connection.unwrap(), response);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// The caller pipelines, looks at outcomes late, and goes back to a pair's first refused message.
    #[test]
    fn pairs_have_no_gap_or_duplicate(steps in prop::collection::vec((0..16_u8, 0..3_usize), 0..250)) {
        let mut script = Script::with_cluster(Some(NAME));
        let mut model = Model::default();
        let mut sends = Vec::new();
        let mut next_indexes = [0_u8; 3];
        // For each pair, the first send after the caller last went back.
        let mut restart_ids = [0; 3];
        let mut outcomes = BTreeMap::new();
        let mut seen_count = 0;
        for (action, key) in steps {
            match action {
                0..5 => {
                    sends.push((key as u64, next_indexes[key]));
                    script.send_all(&sends[sends.len() - 1..]);
                    next_indexes[key] += 1;
                }
                5..8 => model.run_request(&mut script),
                8..11 => model.run_response(&mut script),
                11 => model.backlogged[key] ^= true,
                12 if key == 0 => {
                    if let Some(connection) = model.connection.take() {
                        script.requests.retain(|(other, _)| *other != connection);
                        model.responses.clear();
                        script.reset(connection);
                    }
                }
                12 | 13 => script.advance(30),
                _ => {
                    outcomes.extend(script.take_outcomes());
                    while let Some(outcome) = outcomes.get(&seen_count) {
                        let (key, index) = sends[seen_count as usize];
                        if *outcome != Accepted {
                            script.client.acknowledge_refusal(build_actor(key), SendId(seen_count));
                            if seen_count >= restart_ids[key as usize] {
                                restart_ids[key as usize] = sends.len() as u64;
                                next_indexes[key as usize] = index;
                            }
                        }
                        seen_count += 1;
                    }
                }
            }
        }
        script.advance(400);
        while !script.requests.is_empty() || !model.responses.is_empty() {
            model.run_request(&mut script);
            model.run_response(&mut script);
        }
        outcomes.extend(script.take_outcomes());
        prop_assert_eq!(outcomes.len(), sends.len());
        let reported = outcomes.iter().filter(|(_, outcome)| **outcome == Accepted);
        let reported: Vec<_> = reported.map(|(id, _)| sends[*id as usize]).collect();
        prop_assert_eq!(&reported, &model.accepted);
        for key in 0..3 {
            let indexes = model.accepted.iter().filter(|send| send.0 == key).map(|send| send.1);
            prop_assert!(indexes.zip(0..).all(|(index, expected)| index == expected));
        }
    }
}
