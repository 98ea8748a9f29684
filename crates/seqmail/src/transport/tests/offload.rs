//! Connections that other threads read and write.

use super::*;

const LONG_FRAME_BYTES: usize = 100_000;

fn open_saturated_pair() -> (Pair, ConnectionId, ConnectionId) {
    let mut pair = Pair::new();
    (pair.client.is_saturated, pair.server.is_saturated) = (true, true);
    let (outbound, inbound) = pair.open_connection();
    (pair, outbound, inbound)
}

/// Sends `frame`, and leaves the connection lent.
fn lend_connection(endpoint: &mut Endpoint, connection: ConnectionId, frame: Vec<u8>) {
    endpoint.send_frame(connection, frame);
    endpoint.transport.flush(&mut Vec::new());
    let Transport { connections, indexes, .. } = &endpoint.transport;
    assert!(matches!(connections[indexes[&connection]].state, State::Lent { .. }));
}

#[test]
fn frames_keep_their_order_while_connections_change_threads() {
    let mut pair = Pair::new();
    let connections = [(); 3].map(|()| pair.open_connection());
    let mut rng = fastrand::Rng::with_seed(1);
    let mut expected = Vec::new();
    for seed in 0..300 {
        let length = [rng.usize(0..100), rng.usize(0..200_000), 1_000_000][rng.usize(0..21) / 10];
        expected.push(Bytes::from(generate_bytes(seed, length)));
        for (outbound, inbound) in connections {
            let frame = Frame::from_iter([expected[seed].clone()]);
            pair.client.send_frame(outbound, frame.clone());
            pair.server.send_frame(inbound, frame);
        }
        for endpoint in [&mut pair.client, &mut pair.server] {
            endpoint.is_saturated = rng.usize(0..8) > 0;
            (0..rng.usize(0..3)).for_each(|_| endpoint.run_step());
        }
    }
    let total_bytes = 3 * expected.iter().map(Bytes::len).sum::<usize>();
    let is_done = |endpoint: &Endpoint| {
        endpoint.received.len() == 3 * expected.len() && endpoint.drained_bytes == total_bytes
    };
    pair.run_until(|client, server| is_done(client) && is_done(server));
    for (outbound, inbound) in connections {
        for (endpoint, connection) in [(&pair.client, outbound), (&pair.server, inbound)] {
            let frames = endpoint.received.iter().filter(|(id, _)| *id == connection);
            assert!(frames.map(|(_, frame)| frame).eq(&expected));
        }
    }
    pair.client.is_saturated = false;
    pair.run_until(|client, _| client.transport.pool.is_none());
}

#[test]
fn closing_a_lent_connection_writes_its_frames_and_reports_nothing() {
    let (mut pair, outbound, inbound) = open_saturated_pair();
    let expected = [generate_bytes(1, 40_000), b"last".to_vec()];
    lend_connection(&mut pair.client, outbound, expected[0].clone());
    pair.client.send_frame(outbound, expected[1].clone());
    pair.client.transport.execute(NetworkCommand::Close { connection: outbound });
    pair.client.send_frame(outbound, b"ignored".to_vec());

    pair.run_until(|_, server| server.closed.contains_key(&inbound));
    assert!(pair.server.get_frames() == expected);
    assert!(pair.client.closed.is_empty() && pair.client.transport.connections.is_empty());
    assert_eq!(pair.client.drained_bytes, 0);
}

#[test]
fn a_last_frame_and_a_close_that_arrive_while_a_connection_is_lent_are_reported() {
    let (mut pair, outbound, inbound) = open_saturated_pair();
    lend_connection(&mut pair.client, outbound, generate_bytes(1, LONG_FRAME_BYTES));
    pair.server.run_until(|server| server.received.len() == 1);
    pair.server.is_saturated = false;
    pair.server.send_frame(inbound, b"last".to_vec());
    pair.server.transport.execute(NetworkCommand::Close { connection: inbound });
    assert!(matches!(pair.client.wait_for_close(outbound), CloseReason::Failed(_)));
    assert_eq!(pair.client.get_frames(), [&b"last"[..]]);
}

#[test]
fn a_returning_connection_ends_a_blocking_poll() {
    let (mut pair, outbound, _) = open_saturated_pair();
    lend_connection(&mut pair.client, outbound, generate_bytes(1, 40_000));
    let mut events = Vec::new();
    while events.is_empty() {
        pair.client.transport.poll(None, &mut events).unwrap();
    }
    assert!(matches!(events[..], [NetworkEvent::Drained { byte_count: 40_000, .. }]));
}

#[test]
fn dropping_the_transport_closes_a_lent_connection() {
    let (Pair { mut client, mut server }, outbound, inbound) = open_saturated_pair();
    lend_connection(&mut client, outbound, generate_bytes(1, LONG_FRAME_BYTES));
    drop(client);
    assert!(matches!(server.wait_for_close(inbound), CloseReason::Failed(_)));
}
