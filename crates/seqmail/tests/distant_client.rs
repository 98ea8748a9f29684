//! A client whose round trip to the nodes is longer than the time that one poll gives them.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use seqmail::testing::{TIMEOUT, TestCluster, allocate_address, wait_until};
use seqmail::{App, Client, ClusterFile};

const ROUND_TRIP: Duration = Duration::from_millis(1100);

/// Forwards both directions, and delays the node's bytes by `ROUND_TRIP`.
fn forward_connection(mut client: TcpStream, node_address: &str) -> io::Result<()> {
    let mut node = TcpStream::connect(node_address)?;
    let (mut source, mut target) = (client.try_clone()?, node.try_clone()?);
    thread::spawn(move || io::copy(&mut source, &mut target));
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let mut buffer = [0; 1 << 16];
        while let Ok(length @ 1..) = node.read(&mut buffer)
            && sender.send((Instant::now(), buffer[..length].to_vec())).is_ok()
        {}
    });
    for (arrival_time, bytes) in receiver {
        thread::sleep(ROUND_TRIP.saturating_sub(arrival_time.elapsed()));
        client.write_all(&bytes)?;
    }
    Ok(())
}

/// Returns a client for which the listed nodes from `near_count` on are distant.
fn connect_distant_client(cluster: &TestCluster, directory: &Path, near_count: usize) -> Client {
    let path = directory.join("cluster.toml");
    cluster.file.save_new(&path).unwrap();
    for address in cluster.file.get_addresses().iter().skip(near_count).cloned() {
        let proxy_address = allocate_address();
        let listener = TcpListener::bind(&proxy_address).unwrap();
        ClusterFile::redirect_node(&path, &address, &proxy_address).unwrap();
        thread::spawn(move || {
            for (client, address) in listener.incoming().zip(std::iter::repeat(address)) {
                thread::spawn(move || forward_connection(client?, &address));
            }
        });
    }
    let client = Client::connect_anonymous(&ClusterFile::load(&path).unwrap()).unwrap();
    client.set_timeout(TIMEOUT);
    client
}

fn check_poll(cluster: &TestCluster, near_count: usize) {
    let directory = tempfile::tempdir().unwrap();
    let client = connect_distant_client(cluster, directory.path(), near_count);
    let start_time = Instant::now();
    assert_eq!(client.list_suspended_actors().unwrap(), []);
    assert!(start_time.elapsed() >= ROUND_TRIP, "the client has bypassed the proxies");
    wait_until("get_status has a distant node's answer", || {
        client.get_status().unwrap().nodes[near_count].status.take()
    });
}

#[test]
fn poll_of_every_node_succeeds_at_a_round_trip_above_a_second() {
    check_poll(&TestCluster::start(App::new("distant-client", 1)), 0);
}

#[test]
fn poll_of_distant_nodes_succeeds_beside_a_near_node() {
    check_poll(&TestCluster::start(App::new("distant-client", 1)), 1);
}

#[test]
fn poll_of_distant_nodes_succeeds_beside_a_dead_node() {
    let mut cluster = TestCluster::start(App::new("distant-client", 1));
    cluster.stop_node(2);
    check_poll(&cluster, 0);
}

#[test]
fn first_status_waits_for_a_distant_node() {
    let cluster = TestCluster::start(App::new("distant-client", 1));
    let directory = tempfile::tempdir().unwrap();
    let status = connect_distant_client(&cluster, directory.path(), 0).get_status().unwrap();
    assert!(status.nodes[0].status.is_some(), "the distant node is silent");
}
