//! Bursts of bulk reads and writes, which other threads share.

use super::*;

const CONNECTION_COUNT: usize = 40;
const FRAME_BYTES: usize = 40_000;

/// Returns the client's and the server's id of each connection.
fn open_connections(is_deferrable: bool) -> (Pair, Vec<(ConnectionId, ConnectionId)>) {
    let mut pair = Pair::new();
    let connections = Vec::from_iter((0..CONNECTION_COUNT).map(|_| pair.open_connection()));
    for &(outbound, inbound) in &connections {
        for (endpoint, connection) in [(&mut pair.client, outbound), (&mut pair.server, inbound)] {
            endpoint.transport.execute(NetworkCommand::SetDeferrable { connection, is_deferrable });
        }
    }
    pair.run_until(|client, server| {
        !client.transport.has_queued_work() && !server.transport.has_queued_work()
    });
    (pair, connections)
}

fn build_bulk_frame(bytes: impl Into<Bytes>) -> Frame {
    let mut frame = Frame::from_iter([bytes.into()]);
    frame.is_bulk = true;
    frame
}

fn send_sweep(client: &mut Endpoint, connections: &[(ConnectionId, ConnectionId)], length: usize) {
    for (outbound, _) in connections {
        client.send_frame(*outbound, build_bulk_frame(generate_bytes(1, length)));
    }
}

fn count_lent_connections(endpoint: &Endpoint) -> usize {
    let connections = endpoint.transport.connections.iter();
    connections.filter(|(_, it)| matches!(it.state, State::Lent { .. })).count()
}

/// Gives `endpoint` a pool whose threads never run, as if their cores had stopped.
fn stop_socket_threads(endpoint: &mut Endpoint) {
    endpoint.transport.set_spare_cores(true);
    endpoint.transport.pool = Some(JobPool::new(0, || {}));
}

#[test]
fn only_a_large_sweep_on_a_machine_with_spare_cores_is_lent() {
    for (has_spare_cores, connection_count, length, expected_count) in [
        (true, CONNECTION_COUNT, FRAME_BYTES, CONNECTION_COUNT),
        (false, CONNECTION_COUNT, FRAME_BYTES, 0),
        (true, CONNECTION_COUNT, 100, 0),
        (true, 2, 2_000_000, 0),
    ] {
        let (mut pair, connections) = open_connections(true);
        pair.client.transport.set_spare_cores(has_spare_cores);
        send_sweep(&mut pair.client, &connections[..connection_count], length);
        pair.client.transport.lend_burst();
        assert_eq!(count_lent_connections(&pair.client), expected_count);
        assert!(pair.client.transport.has_bulk_write());
        pair.run_until(|client, server| {
            server.received.len() == connection_count && !client.transport.has_bulk_write()
        });
        assert_eq!(pair.client.drained_bytes, connection_count * length);
    }
}

#[test]
fn the_polling_thread_finishes_a_burst_if_no_other_thread_runs() {
    let (mut pair, connections) = open_connections(true);
    [&mut pair.client, &mut pair.server].into_iter().for_each(stop_socket_threads);
    for round_count in 1..=2 {
        send_sweep(&mut pair.client, &connections, FRAME_BYTES);
        pair.client.transport.lend_burst();
        assert_eq!(count_lent_connections(&pair.client), CONNECTION_COUNT);
        while pair.client.transport.has_bulk_write() {
            // It would block for good if the waiting connections did not count as work.
            pair.client.transport.poll(None, &mut Vec::new()).unwrap();
        }
        pair.run_until(|_, server| server.received.len() == round_count * CONNECTION_COUNT);
    }
}

#[test]
fn a_burst_of_reads_is_lent() {
    let (mut pair, connections) = open_connections(true);
    send_sweep(&mut pair.client, &connections, FRAME_BYTES);
    pair.client.run_until(|client| !client.transport.has_bulk_write());
    pair.run_until(|_, server| server.received.len() == CONNECTION_COUNT);

    send_sweep(&mut pair.client, &connections, FRAME_BYTES);
    pair.client.run_until(|client| !client.transport.has_bulk_write());
    stop_socket_threads(&mut pair.server);
    let transport = &mut pair.server.transport;
    while transport.read_queue.get_length(Priority::Bulk) < CONNECTION_COUNT {
        let now = transport.poller.wait(Instant::now(), Some(TEST_TIMEOUT)).unwrap();
        transport.handle_readiness(now);
    }
    transport.lend_burst();
    assert_eq!(count_lent_connections(&pair.server), CONNECTION_COUNT);
    pair.run_until(|_, server| server.received.len() == 2 * CONNECTION_COUNT);
}

#[test]
fn an_urgent_frame_in_either_direction_does_not_wait_for_the_burst() {
    let (mut pair, connections) = open_connections(false);
    stop_socket_threads(&mut pair.client);
    send_sweep(&mut pair.client, &connections, FRAME_BYTES);
    pair.client.transport.lend_burst();
    let [.., (_, inbound), (outbound, _)] = connections[..] else { unreachable!() };

    pair.client.send_frame(outbound, b"record".to_vec());
    pair.client.transport.flush(&mut Vec::new());
    pair.server.run_until(|server| server.received.len() == 2);
    assert_eq!(pair.server.get_frames()[1], b"record"[..]);
    assert_eq!(count_lent_connections(&pair.client), CONNECTION_COUNT - 1);

    pair.server.send_frame(inbound, b"confirmation".to_vec());
    pair.server.run_step();
    let transport = &mut pair.client.transport;
    while transport.read_queue.get_length(Priority::Urgent) == 0 {
        let now = transport.poller.wait(Instant::now(), Some(TEST_TIMEOUT)).unwrap();
        transport.handle_readiness(now);
    }
    assert_eq!(count_lent_connections(&pair.client), CONNECTION_COUNT - 2);
}

#[test]
fn frames_keep_their_order_through_bursts_and_recalls() {
    let (mut pair, connections) = open_connections(true);
    let mut rng = fastrand::Rng::with_seed(1);
    let mut expected = Vec::new();
    for seed in 0..100 {
        let is_bulk = rng.usize(0..4) > 0;
        expected.push(Bytes::from(generate_bytes(seed, rng.usize(0..3 * FRAME_BYTES))));
        let mut frame = build_bulk_frame(expected[seed].clone());
        frame.is_bulk = is_bulk;
        for &(outbound, inbound) in &connections {
            pair.client.send_frame(outbound, frame.clone());
            pair.server.send_frame(inbound, frame.clone());
        }
        for endpoint in [&mut pair.client, &mut pair.server] {
            endpoint.transport.set_spare_cores(rng.usize(0..8) > 0);
            endpoint.is_saturated = rng.usize(0..8) == 0;
            (0..rng.usize(0..6)).for_each(|_| endpoint.run_step());
        }
    }
    let total_bytes = CONNECTION_COUNT * expected.iter().map(Bytes::len).sum::<usize>();
    let is_done = |endpoint: &Endpoint| {
        endpoint.received.len() == CONNECTION_COUNT * expected.len()
            && endpoint.drained_bytes == total_bytes
    };
    pair.run_until(|client, server| is_done(client) && is_done(server));
    for (outbound, inbound) in connections {
        for (endpoint, connection) in [(&pair.client, outbound), (&pair.server, inbound)] {
            let frames = endpoint.received.iter().filter(|(id, _)| *id == connection);
            assert!(frames.map(|(_, frame)| frame).eq(&expected));
        }
    }
    pair.client.is_saturated = false;
    pair.client.transport.set_spare_cores(false);
    pair.run_until(|client, _| client.transport.pool.is_none());
}
