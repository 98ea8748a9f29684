//! Frames arrive intact and in order.

use std::sync::atomic::{AtomicUsize, Ordering};

use rustls::crypto::CipherSuiteCommon;
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::crypto::tls13::{Hkdf, HkdfExpander, OkmBlock};
use rustls::{SupportedCipherSuite, Tls13CipherSuite};
use seqmail_core::io::MAX_FRAME_BYTES;

use super::*;
use crate::transport::records::RECORD_BYTES;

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

#[test]
fn delivers_last_frame_when_write_fails_first() {
    let mut pair = Pair::new();
    let (outbound, inbound) = pair.open_connection();
    pair.server.send_frame(inbound, b"rejected".to_vec());
    pair.server.transport.execute(NetworkCommand::Close { connection: inbound });
    // The first write provokes a reset, and a later one fails before anything has been read.
    for _ in 0..3 {
        pair.client.send_frame(outbound, b"request".to_vec());
        pair.client.transport.flush(&mut Vec::new());
    }
    assert!(matches!(pair.client.wait_for_close(outbound), CloseReason::Failed(_)));
    assert_eq!(pair.client.get_frames(), [&b"rejected"[..]]);
}

#[test]
fn resumes_partial_writes_when_peer_reads() {
    let mut pair = Pair::new();
    let (outbound, _) = pair.open_connection();
    let expected: Vec<_> = (0..100).map(|seed| generate_bytes(seed, 400_001)).collect();
    for frame in &expected {
        let parts = frame.chunks(70_001).map(Bytes::copy_from_slice);
        pair.client.send_frame(outbound, Frame::from_iter(parts));
    }
    pair.client.run_until(|client| !client.transport.has_queued_work());
    assert!((1..20_000_000).contains(&pair.client.drained_bytes));
    assert_eq!(pair.client.transport.get_max_wait(), None, "a full socket must not cause a spin");

    pair.run_until(|_, server| server.received.len() == expected.len());
    assert!(pair.server.get_frames() == expected);
    assert_eq!(pair.client.drained_bytes, 40_000_100);
}

#[test]
fn delivers_largest_frame_without_starving_another_connection() {
    let mut pair = Pair::new();
    let (busy, _) = pair.open_connection();
    let (quiet, _) = pair.open_connection();
    let part = Bytes::from(generate_bytes(1, 1 << 20));
    pair.client.send_frame(busy, Frame::from_iter(vec![part.clone(); MAX_FRAME_BYTES >> 20]));
    pair.client.run_step();
    pair.client.send_frame(quiet, b"small".to_vec());

    pair.run_until(|_, server| server.received.len() == 2);
    let frames = pair.server.get_frames();
    assert!(frames[0] == b"small"[..]);
    assert_eq!(frames[1].len(), MAX_FRAME_BYTES);
    assert!(frames[1].chunks(part.len()).all(|chunk| chunk == part));
}

#[test]
fn closes_connection_for_oversized_outgoing_frame() {
    let mut pair = Pair::new();
    let (outbound, _) = pair.open_connection();
    let parts = vec![Bytes::from(vec![0; 1 << 20]); (MAX_FRAME_BYTES >> 20) + 1];
    pair.client.send_frame(outbound, Frame::from_iter(parts));
    let reason = pair.client.wait_for_close(outbound);
    assert!(format!("{reason:?}").contains("exceeds the limit"), "{reason:?}");
}

#[test]
fn gathers_small_frames_in_one_record() {
    let mut pair = Pair::new();
    let (outbound, _) = pair.open_connection();
    let start = pair.client.transport.get_bytes_sent();
    (0..100).for_each(|_| pair.client.send_frame(outbound, vec![1; 50]));
    pair.run_until(|_, server| server.received.len() == 100);
    let record_overhead = 22;
    assert_eq!(pair.client.transport.get_bytes_sent() - start, 100 * (4 + 50) + record_overhead);
}

#[test]
fn both_aes_implementations_interoperate() {
    let (certificate, private_key) = tls::generate_credentials().unwrap();
    let configure =
        |suite| TlsConfig::with_cipher_suites(&certificate, &private_key, vec![suite]).unwrap();
    let suites =
        [TLS13_AES_128_GCM_SHA256, rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
    for (client_suite, server_suite) in [(suites[0], suites[1]), (suites[1], suites[0])] {
        let mut pair = Pair::new();
        pair.client.transport.tls_config = configure(client_suite);
        pair.server.transport.tls_config = configure(server_suite);
        let (outbound, inbound) = pair.open_connection();
        let frame = generate_bytes(1, 3 * RECORD_BYTES);
        pair.client.send_frame(outbound, frame.clone());
        pair.server.send_frame(inbound, frame.clone());
        pair.run_until(|client, server| client.received.len() + server.received.len() == 2);
        assert!(pair.client.received[0].1 == frame && pair.server.received[0].1 == frame);
    }
}

#[test]
fn refreshes_traffic_keys_at_record_limit() {
    // The real suite has a limit of 2^24 records.
    let suite = TLS13_AES_128_GCM_SHA256.tls13().unwrap();
    let suite = Box::leak(Box::new(Tls13CipherSuite {
        common: CipherSuiteCommon { confidentiality_limit: 50, ..suite.common },
        hkdf_provider: Box::leak(Box::new(CountingHkdf(suite.hkdf_provider))),
        ..*suite
    }));
    let (certificate, private_key) = tls::generate_credentials().unwrap();
    let suites = vec![SupportedCipherSuite::Tls13(suite)];
    let tls_config = TlsConfig::with_cipher_suites(&certificate, &private_key, suites).unwrap();
    let mut pair = Pair::new();
    pair.client.transport.tls_config = tls_config.clone();
    pair.server.transport.tls_config = tls_config;
    let (outbound, inbound) = pair.open_connection();
    let start_count = EXPANSION_COUNT.load(Ordering::Relaxed);

    let frame = generate_bytes(1, 100 * RECORD_BYTES);
    for round in 1..=30 {
        pair.client.send_frame(outbound, frame.clone());
        // The server is silent at first: a refresh must not depend on its answer.
        if round > 20 {
            pair.server.send_frame(inbound, frame.clone());
        }
        pair.run_until(|client, server| {
            server.received.len() == round && client.received.len() + 20 >= round
        });
    }
    assert!(
        pair.server.received.iter().chain(&pair.client.received).all(|(_, bytes)| *bytes == frame)
    );
    assert!(EXPANSION_COUNT.load(Ordering::Relaxed) - start_count >= 2 * 30 * 100 / 50);
}

#[test]
fn returns_from_poll_when_woken() {
    let mut transport = Transport::new(&generate_cluster(), None).unwrap();
    let waker = transport.get_waker();
    let mut events = Vec::new();
    let thread = std::thread::spawn(move || transport.poll(None, &mut events).map(|()| events));
    waker.wake().unwrap();
    assert!(thread.join().unwrap().unwrap().is_empty());
}

static EXPANSION_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Counts key derivations from a traffic secret, which after the handshake are key refreshes.
struct CountingHkdf(&'static dyn Hkdf);

impl Hkdf for CountingHkdf {
    fn extract_from_zero_ikm(&self, salt: Option<&[u8]>) -> Box<dyn HkdfExpander> {
        self.0.extract_from_zero_ikm(salt)
    }

    fn extract_from_secret(&self, salt: Option<&[u8]>, secret: &[u8]) -> Box<dyn HkdfExpander> {
        self.0.extract_from_secret(salt, secret)
    }

    fn expander_for_okm(&self, okm: &OkmBlock) -> Box<dyn HkdfExpander> {
        EXPANSION_COUNT.fetch_add(1, Ordering::Relaxed);
        self.0.expander_for_okm(okm)
    }

    fn hmac_sign(&self, key: &OkmBlock, message: &[u8]) -> rustls::crypto::hmac::Tag {
        self.0.hmac_sign(key, message)
    }
}

#[test]
fn reports_reads_that_end_inside_a_frame() {
    let mut pair = Pair::new();
    let (outbound, _) = pair.open_connection();
    pair.client.send_frame(outbound, b"short".to_vec());
    pair.run_until(|_, server| server.received.len() == 1);
    assert_eq!(pair.server.partial_read_count, 0);
    // One read takes less than a megabyte.
    pair.client.send_frame(outbound, generate_bytes(0, 5_000_000));
    pair.run_until(|_, server| server.received.len() == 2);
    assert!(pair.server.partial_read_count >= 5);
}

/// Checks each frame, and keeps none.
struct CountingSink<'a> {
    expected: &'a [u8],
    received_count: usize,
    recycled_count: usize,
}

impl EventSink for CountingSink<'_> {
    fn handle_event(&mut self, event: NetworkEvent) {
        assert!(matches!(event, NetworkEvent::Drained { .. }), "{event:?}");
    }

    fn handle_frames<'a>(&mut self, _: ConnectionId, frames: impl Iterator<Item = FrameBytes<'a>>) {
        self.received_count += frames.inspect(|frame| assert!(**frame == *self.expected)).count();
    }

    fn recycle_frame(&mut self, _: Frame) {
        self.recycled_count += 1;
    }
}

#[test]
fn steady_frames_allocate_only_the_buffer_of_a_long_one() {
    // The longer has two records in one loopback packet, so that no read ends inside the frame.
    assert_eq!([1000, 17_000].map(count_allocations), [0, 50]);
}

/// Returns the allocations of both ends for 50 frames.
fn count_allocations(frame_bytes: usize) -> u64 {
    let mut pair = Pair::new();
    let (outbound, _) = pair.open_connection();
    let expected = generate_bytes(1, frame_bytes);
    let mut frames = vec![Frame::from(expected.clone()); 100];
    let mut sink = CountingSink { expected: &expected, received_count: 0, recycled_count: 0 };
    let mut send_next = || {
        let (expected_count, deadline) = (sink.received_count + 1, Instant::now() + TEST_TIMEOUT);
        pair.client.send_frame(outbound, frames.pop().unwrap());
        while sink.received_count < expected_count {
            assert!(Instant::now() < deadline, "frame {expected_count} has not arrived");
            for endpoint in [&mut pair.client, &mut pair.server] {
                endpoint.freeze_saturation();
                endpoint.transport.poll(Some(Duration::ZERO), &mut sink).unwrap();
            }
        }
    };
    (0..50).for_each(|_| send_next());
    let allocations = allocation_counter::measure(|| (0..50).for_each(|_| send_next()));
    assert_eq!(sink.recycled_count, 100);
    allocations.count_total
}

#[test]
fn flush_writes_an_urgent_frame_and_what_is_ahead_of_it_but_no_other_bulk_frame() {
    let mut pair = Pair::new();
    let connections = [(); 2].map(|()| pair.open_connection().0);
    for connection in connections {
        let mut frame = Frame::from(vec![1; 100]);
        frame.is_bulk = true;
        pair.client.send_frame(connection, frame);
    }
    pair.client.send_frame(connections[1], vec![2; 10]);
    let mut events = Vec::new();
    pair.client.transport.flush(&mut events);
    assert!(
        matches!(events[..], [NetworkEvent::Drained { connection, byte_count: 110 }] if connection == connections[1]),
        "{events:?}"
    );
    assert!(pair.client.transport.has_bulk_write());
    pair.run_until(|_, server| server.received.len() == 3);
}

#[test]
fn delivers_in_order_while_a_connection_becomes_deferrable_and_back() {
    let mut pair = Pair::new();
    let (outbound, inbound) = pair.open_connection();
    let expected: Vec<_> = (0..40).map(|seed| generate_bytes(seed, 400_001)).collect();
    for (index, frame) in expected.iter().enumerate() {
        pair.client.send_frame(outbound, frame.clone());
        pair.client.run_step();
        for (endpoint, connection) in [(&mut pair.client, outbound), (&mut pair.server, inbound)] {
            let is_deferrable = index % 3 < 2;
            endpoint.transport.set_deferral_time(Duration::from_millis(index as u64 % 2));
            endpoint.transport.execute(NetworkCommand::SetDeferrable { connection, is_deferrable });
            endpoint.run_step();
        }
    }
    pair.run_until(|_, server| server.received.len() == expected.len());
    assert!(pair.server.get_frames() == expected);
}
