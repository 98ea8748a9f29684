//! Frames arrive intact and in order.

use super::*;

#[test]
fn delivers_frames_of_every_size_in_both_directions() {
    let mut pair = Pair::new();
    let lengths = [0, 1, 50, 16_379, 16_380, 16_381, 16_384, 0, 65_536, 600_000, 3, 5_000_000, 0];
    let expected: Vec<_> = lengths.iter().map(|&length| generate_bytes(length, length)).collect();
    let outbound = pair.client.dial_address(pair.server.address);
    expected.iter().for_each(|frame| pair.client.send_frame(outbound, frame.clone()));
    pair.run_until(|_, server| !server.adopted.is_empty());
    let inbound = pair.server.adopted[0];
    expected.iter().for_each(|frame| pair.server.send_frame(inbound, frame.clone()));

    pair.run_until(|client, server| {
        client.received.len() + server.received.len() == 2 * lengths.len()
    });
    for endpoint in [&pair.client, &pair.server] {
        assert!(endpoint.get_frames() == expected);
        assert_eq!(endpoint.drained_bytes, lengths.iter().sum::<usize>());
        assert!(endpoint.transport.get_bytes_sent() > endpoint.drained_bytes as u64);
    }
}

#[test]
fn delivers_last_frame_before_close() {
    let mut pair = Pair::new();
    let (outbound, inbound) = pair.open_connection();
    pair.server.run_step();
    // The frame and the FIN are both pending at the server's next poll, and cause a single event.
    pair.client.send_frame(outbound, b"last".to_vec());
    pair.client.transport.execute(NetworkCommand::Close { connection: outbound });

    assert!(matches!(pair.server.wait_for_close(inbound), CloseReason::Failed(_)));
    assert_eq!(pair.server.get_frames(), [&b"last"[..]]);
    pair.client.send_frame(outbound, b"ignored".to_vec());
    pair.client.run_step();
    assert!(pair.client.closed.is_empty());
    assert!(pair.client.transport.connections.is_empty());
}
