//! A client whose links have a long round trip or little bandwidth.

use super::*;

/// Returns a connection to node 0, which then answers only as the test says.
fn connect_to_silent_node() -> (Script, ConnectionId) {
    let mut script = Script::with_cluster(None);
    let connection = script.client.links.connect_now("host0:1");
    script.advance(100);
    script.nodes[0].mode = Mode::Silent;
    (script, connection)
}

#[test]
fn node_is_silent_only_after_more_than_its_usual_round_trip() {
    let (mut script, connection) = connect_to_silent_node();
    assert!(script.client.links.request_table(connection, u64::MAX));
    script.advance(200);
    let version = script.get_table().version;
    script.respond(connection, Response::TableDeltas { version, deltas: Vec::new() });
    script.client.links.request_table(connection, u64::MAX);
    script.advance(200);
    assert_eq!(script.client.get_node_failure("host0:1"), None);
    script.advance(300);
    assert_eq!(script.client.get_node_failure("host0:1"), Some(NodeFailure::Silent));
}

#[test]
fn transfer_lasts_until_the_next_response_or_the_end_of_its_connection() {
    let (mut script, connection) = connect_to_silent_node();
    script.client.handle_network_event(NetworkEvent::Receiving { connection });
    assert!(script.client.is_transferring());
    let version = script.get_table().version;
    script.respond(connection, Response::TableDeltas { version, deltas: Vec::new() });
    assert!(!script.client.is_transferring());
    script.respond(connection, Response::Receiving);
    assert!(script.client.is_transferring());
    script.reset(connection);
    assert!(!script.client.is_transferring());
}
