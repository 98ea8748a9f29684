//! A node with many actors does not visit them all for each request.

use std::time::Duration;

use seqmail::testing::MemoryCluster;
use seqmail::{Actor, ActorId, Address, App, Client, Context, NodeOptions, StepActor, Votes};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Waiter;

impl Actor for Waiter {
    const GROUP: u16 = 1;
    type Message = ();

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, _: &()) {
        context.set_voters([Address::<Self>::new(0)]);
    }
}

impl StepActor for Waiter {
    type Vote = ();

    fn handle_step(&mut self, _: &mut Context, _: &mut Votes<'_, ()>) {}
}

#[derive(Serialize, Deserialize)]
struct Starter;

impl Actor for Starter {
    const GROUP: u16 = 2;
    type Message = u64;

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, actor_count: &u64) {
        context.multicast((0..*actor_count).map(Address::<Waiter>::new), &()).unwrap();
    }
}

/// Returns whether the reported wait has grown after 0.1 s, and after 3 s, of simulated time.
fn list_report_changes(actor_count: u64) -> [bool; 2] {
    let app = App::new("large-nodes", 1).register_step_actor::<Waiter>().register::<Starter>();
    let cluster = MemoryCluster::start(&app, &NodeOptions::new(""), None).unwrap();
    cluster.continue_turns().unwrap();
    let client = Client::connect(cluster.get_file(), &app, "test").unwrap();
    client.send(Address::<Starter>::new(0), &actor_count).unwrap();
    let read_votes = |delay_millis| {
        client.sleep(Duration::from_millis(delay_millis)).unwrap();
        let nodes = client.get_status().unwrap().nodes.into_iter().flat_map(|node| node.status);
        Vec::from_iter(nodes.flat_map(|node| node.metrics.missing_votes))
    };
    let first_votes = read_votes(5000);
    assert_eq!(first_votes.iter().map(|vote| vote.waiter_count).sum::<u64>(), actor_count);
    [100, 3000].map(|delay_millis| read_votes(delay_millis) != first_votes)
}

#[test]
fn only_a_large_node_reuses_its_survey_of_the_actors() {
    assert_eq!(list_report_changes(100), [true, true]);
    assert_eq!(list_report_changes(50_000), [false, true]);
}
