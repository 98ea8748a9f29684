mod browser;
mod http;
mod page;

use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use seqmail::{ActorFault, ActorId, App, ClusterStatus};

use super::server::Server;
use super::snapshot::Recorder;
use super::token::Token;
use crate::process::ports::reserve_ports;
use crate::test_support::MARKUP;
use crate::test_support::fixture::{Fixture, build_poll};

const TOKEN: &str = "0123456789-test_token";

/// A server whose polls the test makes.
struct TestDashboard {
    address: SocketAddr,
    recorder: Recorder,
    server: Server,
}

impl TestDashboard {
    fn start(app: &App, cluster: ClusterStatus) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let mut recorder = Recorder::new(app, Duration::from_millis(250));
        let token = Token::parse(TOKEN).unwrap();
        let server = Server::start(listener, token, recorder.build_snapshot(build_poll(cluster)));
        Self { address, recorder, server: server.unwrap() }
    }

    /// Starts on two polls of a cluster in which node 7 is silent, every actor of node 1's first
    /// shard is suspended, and node 3 has markup in its machine name.
    fn start_with_faults(node_count: u64) -> Self {
        let mut fixture = Fixture::new(node_count);
        fixture.table.members.values_mut().nth(2).unwrap().machine = format!("{MARKUP}\n");
        let suspend = |key: u64| ActorFault::Suspended {
            actor: ActorId { group: 1, key: 987_000 + key },
            error: MARKUP.to_owned(),
        };
        fixture.get_node(0).shards[0].faults = (0..100).map(suspend).collect();
        fixture.statuses[6] = None;
        let mut dashboard = Self::start(&App::new("fixture", 1), fixture.build_cluster());
        fixture.advance_time(2);
        dashboard.publish(fixture.build_cluster());
        dashboard
    }

    fn publish(&mut self, cluster: ClusterStatus) {
        self.server.publish(Ok(self.recorder.build_snapshot(build_poll(cluster)).into()));
    }
}
