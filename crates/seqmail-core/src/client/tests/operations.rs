//! Reads, calls to one node, administration and cluster creation.

use super::*;
use crate::client::reads::MAX_ACTORS_PER_REQUEST;
use crate::format::handshake::HandshakeError;
use crate::status::NodeStatus;

impl Script {
    /// Checks a read's routing, and answers with the keys of at most `max_count` of its actors.
    fn answer_read(&mut self, (connection, request): (ConnectionId, Request), max_count: usize) {
        let Request::Read { request_id, shard, actors, .. } = request else {
            panic!("unexpected {request:?}")
        };
        assert!(actors.len() <= MAX_ACTORS_PER_REQUEST);
        assert!(actors.iter().all(|actor| self.get_table().shard_map.get_shard(*actor) == shard));
        assert_eq!(self.connections[&connection], self.get_primary(actors[0]));
        let values = actors.iter().take(max_count).map(|actor| encode_key(actor.key)).collect();
        self.respond(
            connection,
            Response::Read { request_id, values, position: Default::default() },
        );
    }

    fn take_values(&mut self, operation_id: OperationId) -> Vec<Option<Bytes>> {
        match self.take_result(operation_id) {
            Some(Ok(Reply::Values(values))) => values,
            result => panic!("unexpected {result:?}"),
        }
    }

    /// Applies the pending `Create` requests, and returns the nodes that got one.
    fn answer_creations(&mut self) -> Vec<usize> {
        let requests = self.take_requests().into_iter();
        let answer = |(connection, request)| {
            let Request::Create(table) = request else { panic!("unexpected {request:?}") };
            let index = self.connections[&connection];
            self.nodes[index].table = Some(*table);
            self.respond(connection, Response::TableDeltas { version: 1, deltas: Vec::new() });
            index
        };
        requests.map(answer).collect()
    }

    fn build_status(&self, index: usize) -> NodeStatus {
        NodeStatus {
            awaited_voters: Vec::new(),
            awaited_addresses: Vec::new(),
            has_lost_writes: false,
            has_lost_commit: false,
            declared_addresses: Vec::new(),
            reachable_peers: Vec::new(),
            conflicting_generations: Default::default(),
            has_durable_conflict: false,
            is_table_durable: true,
            conflict_members: Default::default(),
            complete_shards: Vec::new(),
            node_id: self.nodes[index].hello.node_id,
            incarnation: self.nodes[index].hello.incarnation,
            application: String::new(),
            metrics: Default::default(),
            is_joined: true,
            is_controller_leader: false,
            controller_voters: Vec::new(),
            table_version: 1,
            journal_bytes: 0,
            link_traffic: Default::default(),
            retransmitted_count: 0,
            shards: Vec::new(),
        }
    }

    /// Answers status requests as if the first `durable_count` nodes had the Raft group on disk.
    fn answer_statuses(&mut self, durable_count: usize) {
        self.advance(20);
        for (connection, request) in self.take_requests() {
            let Request::GetStatus { request_id } = request else {
                panic!("unexpected {request:?}")
            };
            let index = self.connections[&connection];
            let voters = (index < durable_count).then(|| self.get_table().controllers.clone());
            let status = NodeStatus {
                controller_voters: voters.unwrap_or_default(),
                ..self.build_status(index)
            };
            self.respond(connection, Response::Status { request_id, status: Box::new(status) });
        }
    }
}

fn encode_key(key: u64) -> Option<Bytes> {
    Some(encode_value(&key).into())
}

#[test]
fn large_read_is_split_by_shard_and_continued_after_partial_responses() {
    let mut script = Script::with_cluster(None);
    let operation_id = script.client.read((0..120_000).map(build_actor).collect(), ReadKind::State);
    script.advance(0);
    while let Some(request) = script.requests.pop() {
        script.answer_read(request, 700);
    }
    assert!(script.take_values(operation_id).into_iter().eq((0..120_000).map(encode_key)));
    assert_eq!(script.client.get_deadline(), script.client.last_tick + crate::client::IDLE_TICK);
}

#[test]
fn empty_read_needs_no_cluster() {
    let mut script = Script::new(None);
    let operation_id = script.client.read(Vec::new(), ReadKind::State);
    assert!(script.take_values(operation_id).is_empty());
}

#[test]
fn read_follows_a_redirect_a_reset_and_a_failover() {
    let mut script = Script::with_cluster(None);
    let actor = build_actor(5);
    let operation_id = script.client.read(vec![actor], ReadKind::State);
    let (connection, Request::Read { request_id, .. }) = script.take_request() else { panic!() };
    script.respond(connection, Response::NotPrimary { request_id });
    assert!(script.take_requests().is_empty());
    script.advance(40);
    let (connection, _) = script.take_request();
    script.reset(connection);
    script.advance(40);
    let (connection, Request::Read { request_id, .. }) = script.take_request() else { panic!() };

    let primary = script.get_primary(actor);
    script.nodes[primary].mode = Mode::Silent;
    script.promote_backup(actor);
    script.advance(100);
    script.respond(
        connection,
        Response::Read { request_id, values: vec![None], position: Default::default() },
    );
    let request = script.take_request();
    script.answer_read(request, 1);
    assert_eq!(script.take_values(operation_id), [encode_key(5)]);
}

#[test]
fn read_is_split_again_when_a_graph_is_placed() {
    let mut script = Script::with_cluster(None);
    let operation_id = script.client.read((0..4).map(build_actor).collect(), ReadKind::State);
    assert!(script.take_requests().len() > 1);
    script.change_table(|table| {
        table.shard_map.graphs.insert(1, vec![ShardId(3); 4].into());
    });
    script.advance(100);
    for request in script.take_requests() {
        script.answer_read(request, 4);
    }
    assert_eq!(script.take_values(operation_id), [0, 1, 2, 3].map(encode_key));
}

#[test]
fn read_of_a_stopped_shard_waits_until_it_is_cancelled() {
    let mut script = Script::with_cluster(None);
    let shard = script.get_table().shard_map.get_shard(build_actor(5));
    script.change_table(|table| table.assignments[shard.to_index()].primary = None);
    let operation_id = script.client.read(vec![build_actor(5)], ReadKind::State);
    script.advance(1000);
    assert!(script.take_requests().is_empty());
    assert_eq!(script.client.get_pending_shards(operation_id), [shard]);
    script.client.cancel(operation_id);
    assert_eq!(script.client.get_deadline(), script.client.last_tick + crate::client::IDLE_TICK);
}

#[test]
fn cancelled_reads_count_for_their_shard_until_they_are_answered() {
    let mut script = Script::with_cluster(None);
    for _ in 0..10 {
        let operation_id = script.client.read(vec![build_actor(5)], ReadKind::State);
        script.advance(20);
        script.client.cancel(operation_id);
    }
    let operation_id = script.client.read(vec![build_actor(5)], ReadKind::State);
    let mut requests = script.take_requests();
    assert_eq!(requests.len(), 4);
    script.answer_read(requests.remove(0), 1);
    let request = script.take_request();
    script.answer_read(request, 1);
    assert_eq!(script.take_values(operation_id), [encode_key(5)]);
}

#[test]
fn node_calls_fail_separately_and_need_no_table() {
    let mut script = Script::new(None);
    script.nodes[1].mode = Mode::Dead;
    script.nodes[2].mode = Mode::Silent;
    let timeout = Duration::from_millis(300);
    let [running, dead, silent] = ["host0:1", "host1:1", "host2:1"]
        .map(|node| script.client.query(node, Bytes::new(), timeout));
    let (connection, Request::Query { request_id, .. }) = script.take_request() else { panic!() };
    script.respond(connection, Response::Query { request_id, body: "answer".into() });
    assert!(
        matches!(script.take_result(running), Some(Ok(Reply::Query(body))) if body == "answer")
    );
    let error = script.take_result(dead).unwrap().unwrap_err();
    assert_eq!(error.to_string(), "node host1:1: connection refused");
    assert!(script.take_result(silent).is_none());
    script.advance(300);
    let error = script.take_result(silent).unwrap().unwrap_err();
    assert_eq!(error.to_string(), "node host2:1: no response");
}

#[test]
fn mismatch_is_reported_only_if_no_node_accepts_the_client() {
    for foreign_count in 1..=CLUSTER_SIZE {
        let mut script = Script::with_cluster(Some(NAME));
        for node in script.nodes.iter_mut().rev().take(foreign_count) {
            node.application = "test 2".to_owned();
        }
        script.advance(300);
        let (local, peer) = ("test 1".to_owned(), "test 2".to_owned());
        let expected = NodeFailure::Handshake(HandshakeError::Application { local, peer });
        let mismatch = script.client.get_mismatch().map(|(_, failure)| failure);
        assert_eq!(mismatch, (foreign_count == CLUSTER_SIZE).then_some(&expected));
    }
}

#[test]
fn administration_is_repeated_until_the_table_shows_it() {
    let mut script = Script::with_cluster(None);
    let node_id = NodeId(2);
    let operation_id = script.client.administer(Administration::SetDraining {
        node_id,
        is_draining: true,
        min_machine_count: 0,
        sequence: 1,
    });
    assert!(matches!(script.take_request().1, Request::Administer(_)));
    script.advance(250);
    assert!(matches!(script.take_request().1, Request::Administer(_)));
    assert!(script.take_result(operation_id).is_none());
    script.change_table(|table| {
        let member = table.members.get_mut(&node_id).unwrap();
        (member.is_draining, member.drain_sequence) = (true, 1);
    });
    script.advance(30);
    assert!(matches!(script.take_result(operation_id), Some(Ok(Reply::Done))));
}

#[test]
fn declaration_goes_to_each_node_that_reports_a_wait() {
    let mut script = Script::with_cluster(None);
    let node_id = NodeId(2);
    script.client.administer(Administration::DeclareLost { node_id, seed_addresses: Vec::new() });
    let (connection, _) = script.take_request();
    for awaited_voters in [vec![], vec![node_id]] {
        let expected = Vec::from_iter(awaited_voters.iter().map(|_| connection));
        let status = Box::new(NodeStatus { awaited_voters, ..script.build_status(0) });
        script.respond(connection, Response::Status { request_id: u64::MAX, status });
        assert_eq!(Vec::from_iter(script.take_requests().into_iter().map(|it| it.0)), expected);
    }
}

#[test]
fn creation_waits_for_every_node() {
    let mut script = Script::new(None);
    script.nodes[2].mode = Mode::Dead;
    let operation_id = script.client.create_cluster(Default::default());
    script.advance(1000);
    assert!(script.take_requests().is_empty());
    assert_eq!(script.client.get_node_failure("host2:1"), Some(NodeFailure::Refused));
    script.nodes[2].mode = Mode::Running;
    while script.requests.is_empty() {
        script.advance(10);
    }
    assert_eq!(script.answer_creations(), [0, 1, 2]);
    assert_eq!(*script.get_table(), script.build_genesis());
    script.answer_statuses(2);
    assert!(script.take_result(operation_id).is_none(), "a voter has no durable state");
    script.answer_statuses(3);
    assert!(matches!(script.take_result(operation_id), Some(Ok(Reply::Done))));
}

#[test]
fn interrupted_creation_is_finished_with_the_same_table() {
    let mut script = Script::new(None);
    let genesis = script.build_genesis();
    script.nodes[1].table = Some(genesis.clone());
    script.nodes[2].hello.incarnation = Incarnation(2);
    let operation_id = script.client.create_cluster(Default::default());
    assert_eq!(script.answer_creations(), [0, 2]);
    assert!(script.nodes.iter().all(|node| node.table.as_ref() == Some(&genesis)));
    script.answer_statuses(3);
    assert!(matches!(script.take_result(operation_id), Some(Ok(Reply::Done))));
}

#[test]
fn creator_rejects_another_creation_that_most_addresses_have() {
    let mut script = Script::new(None);
    let operation_id = script.client.create_cluster(Default::default());
    script.answer_creations();
    script.answer_statuses(3);
    assert!(matches!(script.take_result(operation_id), Some(Ok(Reply::Done))));
    let expected_id = script.get_table().creation_id;

    let leftover_table = Table { creation_id: CreationId(1), ..script.build_genesis() };
    script.nodes[..2].iter_mut().for_each(|node| node.table = Some(leftover_table.clone()));
    script.connections.clone().into_keys().for_each(|connection| script.reset(connection));
    script.client.watch_table();
    script.advance(10_000);
    assert_eq!(script.client.get_table().unwrap().creation_id, expected_id);
    assert!(script.client.get_node_failure("host0:1").unwrap().is_mismatch());
}

#[test]
fn creation_refuses_a_cluster_file_that_has_served_another() {
    let mut script = Script::new(None);
    let creation_id = CreationId(1);
    script.client.set_recorded_creation(creation_id);
    let operation_id = script.client.create_cluster(Default::default());
    let expected = CreationError::ClusterFileUsed { creation_id };
    assert_eq!(script.take_result(operation_id).unwrap().unwrap_err(), expected.into());
    assert!(script.take_requests().is_empty());
}

#[test]
fn interrupted_creation_is_finished_under_its_recorded_id() {
    let mut script = Script::new(None);
    let genesis = script.build_genesis();
    script.client.set_recorded_creation(genesis.creation_id);
    script.nodes[1].table = Some(genesis);
    let operation_id = script.client.create_cluster(Default::default());
    assert_eq!(script.answer_creations(), [0, 2]);
    script.answer_statuses(3);
    assert!(matches!(script.take_result(operation_id), Some(Ok(Reply::Done))));
}

#[test]
fn client_without_a_record_uses_no_table_if_any_address_differs() {
    for leftover_index in 0..3 {
        let mut script = Script::with_cluster(None);
        script.nodes[leftover_index].table.as_mut().unwrap().creation_id = CreationId(1);
        script.client.watch_table();
        script.advance(5000);
        assert!(script.client.get_table().is_none());
        let conflict = script.client.get_creation_conflict().unwrap();
        assert!(conflict.answers.contains(&(format!("host{leftover_index}:1"), CreationId(1))));
    }
}

#[test]
fn client_without_a_record_waits_briefly_for_a_silent_address() {
    let mut script = Script::with_cluster(None);
    script.nodes[2].mode = Mode::Silent;
    script.client.watch_table();
    script.advance(900);
    assert!(script.client.get_table().is_none());
    script.advance(300);
    assert!(script.client.get_table().is_some());
}

#[test]
fn creation_never_replaces_a_cluster() {
    for table_version in [1, 9] {
        let mut script = Script::new(None);
        script.nodes[0].table = Some(Table { version: table_version, ..script.build_genesis() });
        // The other disks were wiped.
        script.nodes[1].hello.node_id = NodeId(11);
        script.nodes[2].hello.node_id = NodeId(12);
        let operation_id = script.client.create_cluster(Default::default());
        let expected =
            CreationError::AlreadyExists { address: "host0:1".to_owned(), table_version };
        assert_eq!(script.take_result(operation_id).unwrap().unwrap_err(), expected.into());
        assert!(script.take_requests().is_empty());
    }
}

#[test]
fn frequent_requests_do_not_keep_a_half_open_connection() {
    let mut script = Script::with_cluster(None);
    let request_status = |script: &mut Script| {
        script.client.request_status("host0:1", Duration::from_secs(1));
        script.advance(100);
    };
    request_status(&mut script);
    let dial_count = script.nodes[0].dial_count;
    script.connections.retain(|_, node| *node != 0);
    (0..25).for_each(|_| request_status(&mut script));
    assert_eq!(script.nodes[0].dial_count, dial_count + 1);
}

#[test]
fn each_pause_of_a_final_snapshot_needs_a_current_permit() {
    let mut script = Script::with_cluster(None);
    let id = script.client.start_snapshot(SnapshotKind::Final);
    let check_permit = |script: &mut Script, has_permit: bool| {
        script.advance(300);
        script.take_requests();
        // Longer than the maximum delay between repeated requests.
        script.advance(2000);
        let mut requests = script.take_requests().into_iter();
        assert_eq!(requests.any(|(_, it)| matches!(it, Request::Administer(_))), has_permit);
        assert_eq!(script.client.needs_pause_permit(id), !has_permit);
    };
    script.client.permit_pause(id, None);
    check_permit(&mut script, false);
    script.client.permit_pause(id, Some(script.get_table().run));
    check_permit(&mut script, true);
    // A pause has started and lapsed.
    script.change_table(|table| table.run.generation += 2);
    check_permit(&mut script, false);
}
