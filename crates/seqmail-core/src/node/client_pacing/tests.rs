use std::sync::Arc;

use bytes::Bytes;

use crate::format::client::Request;
use crate::format::encode_value;
use crate::format::handshake::Hello;
use crate::io::{NetworkCommand, NetworkEvent};
use crate::link::tests::{build_hello, build_links};
use crate::node::{Node, Output};
use crate::time::Now;
use crate::turn::Application;

#[test]
fn requests_wait_in_order_until_the_client_has_read_large_responses() {
    const RESPONSE_COUNT: usize = 9;
    let (config, body) = (build_links().1, Bytes::from(vec![0; 64 << 20]));
    let hello = Hello { node: None, ..build_hello(config.node_id, None) };
    let application = Application { version: String::new(), groups: Default::default() };
    let mut node = Node::recover(config, Arc::new(application), vec![], Now::default()).unwrap();
    let connection = node.accept_connection();
    let receive_frame = |node: &mut Node, frame: Vec<u8>| {
        node.handle_network_event(NetworkEvent::Received { connection, frame: frame.into() })
    };
    let take_query_ids = |node: &mut Node| -> Vec<_> {
        node.flush();
        let get_id = |output| match output {
            Output::Query { request_id, .. } => Some(request_id),
            Output::Network(NetworkCommand::Close { .. }) => panic!("the connection is closed"),
            _ => None,
        };
        std::iter::from_fn(|| node.poll_output()).filter_map(get_id).collect()
    };
    let encode_query =
        |request_id| encode_value(&Request::Query { request_id, body: Bytes::new() });
    receive_frame(&mut node, hello.encode());
    for _ in 0..RESPONSE_COUNT {
        node.answer_query(connection, 0, body.clone());
        take_query_ids(&mut node);
    }
    receive_frame(&mut node, encode_query(1));
    assert!(take_query_ids(&mut node).is_empty());
    let byte_count = RESPONSE_COUNT * body.len();
    node.handle_network_event(NetworkEvent::Drained { connection, byte_count });
    receive_frame(&mut node, encode_query(2));
    assert_eq!(take_query_ids(&mut node), [1, 2]);
}
