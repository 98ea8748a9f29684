//! It changes the working directory, so it has its own process.

use std::env::set_current_dir;

use seqmail::testing::{TIMEOUT, TestCluster};
use seqmail::{Actor, ActorId, Address, App, Client, Context, Limits, Node, NodeOptions};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Sink;

impl Actor for Sink {
    const GROUP: u16 = 1;
    type Message = Vec<u8>;

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, _: &Vec<u8>) {}
}

#[test]
fn relative_data_directory_outlasts_a_change_of_the_working_directory() {
    let [first_directory, second_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let app = App::new("working-directory", 1).register::<Sink>();
    let mut cluster = TestCluster::prepare(app, Limits::default());
    set_current_dir(&first_directory).unwrap();
    for index in 0..3 {
        let data_directory = format!("node-{index}").into();
        let options = NodeOptions { data_directory, ..cluster.build_options(index) };
        cluster.nodes[index] = Some(Node::start(&cluster.app, &cluster.file, options).unwrap());
    }
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    set_current_dir(&second_directory).unwrap();
    let client = cluster.connect("source");
    // Together they need several new journal segments.
    for key in 0..100 {
        client.send(Address::<Sink>::new(key), &vec![0; 100_000]).unwrap();
    }
    (0..3).for_each(|index| cluster.stop_node(index));
}
