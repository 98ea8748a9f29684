//! Dialing, listening, and the limits on unfinished handshakes.

use std::fs::File;
use std::net::{TcpListener, TcpStream};
use std::process::Command;

use socket2::{Domain, Socket, Type};

use super::*;
use crate::transport::resolver::{Resolution, record_answer};

#[test]
fn reports_refused_connection() {
    let mut client = Endpoint::new(&generate_cluster());
    let (_socket, address) = reserve_port();
    let outbound = client.dial_address(address);
    client.send_frame(outbound, vec![1]);
    assert_eq!(client.wait_for_close(outbound), CloseReason::Refused);
}

#[test]
fn reports_nothing_after_close_of_unfinished_dial() {
    let mut client = Endpoint::new(&generate_cluster());
    let (_socket, address) = reserve_port();
    let connection = client.dial_address(address);
    client.transport.execute(NetworkCommand::Close { connection });
    let other = client.dial_address(address);
    client.wait_for_close(other);
    assert_eq!(client.closed.len(), 1);
}

#[test]
fn resolves_host_name_for_every_waiting_connection() {
    let mut pair = Pair::new();
    for _ in 0..3 {
        let outbound =
            pair.client.dial_address(format!("localhost:{}", pair.server.address.port()));
        pair.client.send_frame(outbound, vec![1]);
    }
    pair.run_until(|_, server| server.received.len() == 3);
    assert_eq!(pair.server.adopted.len(), 3);
}

#[test]
fn reports_unresolvable_address() {
    let mut client = Endpoint::new(&generate_cluster());
    let outbound = client.dial_address("localhost");
    let reason = client.wait_for_close(outbound);
    assert!(format!("{reason:?}").contains("cannot resolve localhost"), "{reason:?}");
}

#[test]
fn tries_every_resolved_address() {
    let mut pair = Pair::new();
    pair.client.transport.limits.fallback_timeout = Duration::from_millis(20);
    let (_socket, refusing) = reserve_port();
    let (_sockets, silent) = create_silent_port();
    let outbound = dial_addresses(&mut pair.client, vec![refusing, silent, pair.server.address]);
    pair.client.send_frame(outbound, b"hello".to_vec());
    pair.run_until(|_, server| !server.received.is_empty());
    assert_eq!(pair.server.get_frames(), [&b"hello"[..]]);
}

#[test]
fn reports_refusal_only_if_every_address_refused() {
    let mut client = Endpoint::new(&generate_cluster());
    let (_socket, refusing) = reserve_port();
    let (_sockets, silent) = create_silent_port();
    let outbound = dial_addresses(&mut client, vec![refusing, refusing]);
    assert_eq!(client.wait_for_close(outbound), CloseReason::Refused);

    client.transport.limits.fallback_timeout = Duration::from_millis(20);
    let outbound = dial_addresses(&mut client, vec![silent, refusing]);
    let expected = CloseReason::Failed(format!("cannot connect to {silent}: timed out"));
    assert_eq!(client.wait_for_close(outbound), expected);
}

#[test]
fn times_out_stalled_handshakes() {
    let mut endpoint = Endpoint::new(&generate_cluster());
    endpoint.transport.limits.handshake_timeout = Duration::from_millis(20);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let outbound = endpoint.dial_address(listener.local_addr().unwrap());
    let mut socket = TcpStream::connect(endpoint.address).unwrap();
    endpoint.run_until(|_| is_closed(&mut socket));
    let reason = endpoint.wait_for_close(outbound);
    assert!(format!("{reason:?}").contains("timed out"), "{reason:?}");
    assert!(endpoint.transport.connections.is_empty());
}

#[test]
fn evicts_oldest_stalled_handshake_at_limit() {
    let mut pair = Pair::new();
    let limits = &mut pair.server.transport.limits;
    limits.max_inbound_handshakes = 4;
    limits.min_eviction_age = Duration::from_millis(5);
    limits.handshake_timeout = 2 * TEST_TIMEOUT;
    let mut sockets: Vec<_> =
        (0..10).map(|_| TcpStream::connect(pair.server.address).unwrap()).collect();
    pair.server.run_until(|server| {
        assert!(server.transport.connections.len() <= 4);
        sockets[..6].iter_mut().all(is_closed)
    });
    pair.open_connection();
    assert_eq!(pair.server.transport.connections.len(), 4);
    assert!(!sockets[7..].iter_mut().any(is_closed));
}

#[test]
fn accepts_burst_above_handshake_limit() {
    let mut pair = Pair::new();
    let limits = &mut pair.server.transport.limits;
    limits.max_inbound_handshakes = 4;
    limits.min_eviction_age = TEST_TIMEOUT;
    for index in 0..100 {
        let outbound = pair.client.dial_address(pair.server.address);
        pair.client.send_frame(outbound, vec![index]);
    }
    pair.run_until(|_, server| server.received.len() == 100);
    assert!(pair.client.closed.is_empty());
}

#[test]
fn resumes_accepting_after_file_descriptor_exhaustion() {
    if !is_own_process("resumes_accepting_after_file_descriptor_exhaustion") {
        return;
    }
    let mut server = Endpoint::new(&generate_cluster());
    let _socket = TcpStream::connect(server.address).unwrap();
    rlimit::Resource::NOFILE.set(64, 64).unwrap();
    let files: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    server.run_until(|server| server.transport.get_max_wait() > Some(Duration::ZERO));
    assert!(server.transport.connections.is_empty());

    drop(files);
    server.run_until(|server| server.transport.connections.len() == 1);
}

#[test]
fn silent_connections_leave_file_descriptors() {
    if !is_own_process("silent_connections_leave_file_descriptors") {
        return;
    }
    // The test's own ends of the connections take 150.
    rlimit::Resource::NOFILE.set(256, 256).unwrap();
    let mut pair = Pair::new();
    let address = pair.server.address;
    let mut sockets: Vec<_> = (0..150).map(|_| TcpStream::connect(address).unwrap()).collect();
    pair.server.run_until(|_| {
        File::open("/dev/null").expect("a descriptor is free for the journal");
        is_closed(&mut sockets[0])
    });
    pair.open_connection();
}

#[test]
fn idle_authenticated_connections_give_way_to_new_ones() {
    let mut pair = Pair::new();
    pair.server.transport.limits.max_connections = 3;
    pair.server.transport.limits.min_eviction_age = Duration::from_millis(5);
    let [active, idle, _] = [(); 3].map(|()| pair.open_connection());
    pair.client.send_frame(active.0, vec![1]);
    pair.run_until(|_, server| !server.received.is_empty());
    pair.open_connection();
    assert_eq!(pair.server.transport.connections.len(), 3);
    assert_eq!(pair.server.closed.keys().collect::<Vec<_>>(), [&idle.1]);
}

#[test]
fn dial_uses_the_last_answer_and_refreshes_it() {
    let mut pair = Pair::new();
    // Answers are shared by the process, so no other test uses this spelling.
    let address = format!("LOCALHOST:{}", pair.server.address.port());
    record_answer(&address, vec!["127.0.0.9:1".parse().unwrap()]);
    // A failed lookup.
    record_answer(&address, Vec::new());
    let mut outbound = pair.client.dial_address(&address);
    assert_eq!(pair.client.wait_for_close(outbound), CloseReason::Refused);
    pair.client.run_until(|client| {
        pair.server.run_step();
        if client.closed.contains_key(&outbound) {
            std::thread::sleep(Duration::from_millis(50));
            outbound = client.dial_address(&address);
        }
        !pair.server.adopted.is_empty()
    });
}

#[test]
fn names_address_that_is_in_use() {
    let listener = bind_listener("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let error = bind_listener(&address).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::AddrInUse);
    assert_eq!(
        error.to_string(),
        format!("cannot listen on {address}: the port is already in use")
    );
}

/// For a test that changes the whole process. Returns false after `test_name` has passed in a child.
fn is_own_process(test_name: &str) -> bool {
    const CHILD_VARIABLE: &str = "SEQMAIL_TEST_CHILD";
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        return true;
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    let output = command.arg(test_name).env(CHILD_VARIABLE, "1").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
    false
}

/// Dials as if a host name had resolved to `addresses`.
fn dial_addresses(client: &mut Endpoint, addresses: Vec<SocketAddr>) -> ConnectionId {
    let connection = client.dial_address(addresses[0]);
    let transport = &mut client.transport;
    let address = "host:1".to_owned();
    transport.connections[transport.indexes[&connection]].state =
        State::Resolving { address: address.clone() };
    transport.handle_resolution(Resolution { address, result: Ok(addresses) }, &mut Vec::new());
    connection
}

/// Returns a socket that is bound and not listening, so its address refuses connections.
fn reserve_port() -> (Socket, SocketAddr) {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    let address = socket.local_addr().unwrap().as_socket().unwrap();
    (socket, address)
}

/// Returns a listener whose backlog is full, so its address ignores connection attempts.
fn create_silent_port() -> ((Socket, TcpStream), SocketAddr) {
    let (socket, address) = reserve_port();
    socket.listen(0).unwrap();
    ((socket, TcpStream::connect(address).unwrap()), address)
}
