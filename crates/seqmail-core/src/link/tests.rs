use super::*;
use crate::config::{Limits, Timeouts};
use crate::id::Incarnation;

const LOCAL: NodeId = NodeId(2);
const PEER: NodeId = NodeId(1);
const REPLACED: NodeId = NodeId(3);

#[test]
fn dial_for_a_replaced_node_neither_opens_nor_replaces_a_link() {
    let (mut links, _) = build_links();
    let mut accept_dial = |expected_node_id| {
        let connection = links.accept_connection(Instant(0));
        let frame = build_hello(PEER, Some(expected_node_id)).encode();
        links.identify_frame(Instant(0), connection, &frame, None);
        let established = links.get_link(PEER).and_then(|link| link.established.as_ref());
        (connection, established.map(|established| established.connection))
    };
    assert_eq!(accept_dial(REPLACED).1, None);
    let (connection, link_connection) = accept_dial(LOCAL);
    assert_eq!(link_connection, Some(connection));
    assert_eq!(accept_dial(REPLACED).1, Some(connection));
}

pub(crate) fn build_hello(node_id: NodeId, expected_node_id: Option<NodeId>) -> Hello {
    let (address, machine) = (format!("{node_id}:1"), node_id.to_string());
    let incarnation = Incarnation(1);
    Hello {
        cluster_id: 1,
        creation_id: None,
        application: None,
        node: Some(NodeHello {
            node_id,
            incarnation,
            address,
            machine,
            rack: None,
            table_version: 0,
        }),
        code: None,
        is_control: false,
        is_joined: false,
        expected_node_id,
        last_join_version: 0,
        seed_addresses: Vec::new(),
    }
}

pub(crate) fn build_links() -> (Links, NodeConfig) {
    let config = NodeConfig {
        cluster_id: 1,
        node_id: LOCAL,
        incarnation: Incarnation(1),
        address: "local:1".into(),
        machine: "local".into(),
        rack: None,
        seed_addresses: Vec::new(),
        limits: Limits::default(),
        timeouts: Timeouts::default(),
        controller_timeouts: Default::default(),
    };
    (Links::new(build_hello(LOCAL, None), &config), config)
}
