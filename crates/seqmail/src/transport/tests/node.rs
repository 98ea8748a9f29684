//! A real node rejects bad input on one connection, and keeps serving the others.

use std::io::{Read, Write};
use std::net::TcpStream;

use rustls::{ClientConnection, StreamOwned};
use seqmail_core::format::client::Request;
use seqmail_core::format::encode_value;
use seqmail_core::format::handshake::{Hello, NodeHello};
use seqmail_core::id::Incarnation;
use seqmail_core::io::MAX_FRAME_BYTES;

use super::*;
use crate::{App, Client, Limits, Node, NodeId, NodeOptions};

#[test]
fn rejects_missing_key_oversized_frame_and_malformed_frame() {
    // This process's own loopback address, with ports that no other test program uses.
    let host = std::net::Ipv4Addr::from_bits(0x7f40_0000 | (std::process::id() & 0x3f_ffff));
    let addresses = [9200, 9201].map(|port| format!("{host}:{port}"));
    let cluster = ClusterFile::generate(addresses.to_vec()).unwrap();
    let (app, directory) = (App::new("test", 1), tempfile::tempdir().unwrap());
    let nodes = addresses.clone().map(|address| {
        let options = NodeOptions {
            limits: Limits { journal_segment_bytes: 1 << 20, ..Limits::default() },
            machine: Some(address.clone()),
            address: Some(address.clone()),
            ..NodeOptions::new(directory.path().join(address))
        };
        Node::start(&app, &cluster, options).unwrap()
    });
    Client::create_cluster(&cluster, TEST_TIMEOUT).unwrap();
    let client = Client::connect_with_timeout(&cluster, &app, "test", TEST_TIMEOUT).unwrap();

    let encode_frame = |body: &[u8]| [&(body.len() as u32).to_le_bytes(), body].concat();
    let encode_hello = |node| {
        encode_frame(
            &Hello {
                cluster_id: cluster.get_cluster_id(),
                creation_id: None,
                application: None,
                node,
                code: None,
                is_control: false,
                is_joined: false,
                expected_node_id: None,
                last_join_version: 0,
                seed_addresses: Vec::new(),
                formats: Default::default(),
            }
            .encode(),
        )
    };
    let peer = NodeHello {
        node_id: NodeId(1),
        incarnation: Incarnation(1),
        address: format!("{host}:9202"),
        machine: "peer".to_owned(),
        rack: None,
        table_version: 0,
    };
    let [client_hello, peer_hello] = [None, Some(peer)].map(encode_hello);
    let request = encode_frame(&encode_value(&Request::GetStatus { request_id: 1 }));
    let oversized = (MAX_FRAME_BYTES as u32 + 1).to_le_bytes().to_vec();
    let malformed = encode_frame(&[0xff; 100]);

    let connect = |key: &ClusterFile| {
        let socket = TcpStream::connect(&addresses[0]).unwrap();
        socket.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
        let config = key.get_tls_config().client.clone();
        let session = ClientConnection::new(config, tls::SERVER_NAME.try_into().unwrap());
        StreamOwned::new(session.unwrap(), socket)
    };
    let valid_input = [&client_hello[..], &request].concat();
    let mut valid = connect(&cluster);
    valid.write_all(&valid_input).unwrap();
    (0..2).for_each(|_| read_frame(&mut valid));

    assert!(send_until_closed(connect(&generate_cluster()), &valid_input).is_empty());
    // Without TLS, the answer is at most an alert record.
    assert!(send_until_closed(connect(&cluster).sock, &valid_input).len() <= 7);
    for hello in [&[][..], &client_hello, &peer_hello] {
        for input in [&oversized, &malformed] {
            send_until_closed(connect(&cluster), &[hello, input].concat());
            valid.write_all(&request).unwrap();
            read_frame(&mut valid);
            client.start_send_to(client.get_id().unwrap(), &()).wait().unwrap();
        }
    }
    nodes.into_iter().for_each(|node| node.stop().unwrap());
}

fn read_frame(stream: &mut impl Read) {
    let mut header = [0; 4];
    stream.read_exact(&mut header).unwrap();
    stream.read_exact(&mut vec![0; u32::from_le_bytes(header) as usize]).unwrap();
}

/// Returns what the node sent before it closed the connection.
fn send_until_closed(mut stream: impl Read + Write, input: &[u8]) -> Vec<u8> {
    let mut output = Vec::new();
    if let Err(error) = stream.write_all(input).and_then(|()| stream.read_to_end(&mut output)) {
        assert_ne!(error.kind(), io::ErrorKind::WouldBlock, "the connection is still open");
    }
    output
}
