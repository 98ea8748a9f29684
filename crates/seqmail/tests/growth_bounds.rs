//! Neither shared payloads nor another queue's votes use up the bound of a queue that must grow.

use std::time::{Duration, Instant};

use seqmail::metrics::DelayCause;
use seqmail::testing::{TestCluster, read_faults, wait_until};
use seqmail::{Actor, ActorId, Address, App, Client, Context, Limits, StepActor, Votes};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

const CLOCK: Address<Source> = Address::new(0);
const CAMERA: Address<Source> = Address::new(1);
/// Has a step rate, so that few votes are in flight before it is paused.
const SLOW_CLOCK: Address<Source> = Address::new(100);
const RELAY: Address<Relay> = Address::new(0);
/// The bound for uncertain cycles, and that for actors without voters.
const GROWTH_BYTES: usize = 4 << 20;
/// Longer than the 10 s after which a queue grows without a confirmed cycle.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);

/// Votes for `models` in each step, and sends the relay their addresses after the last.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Source {
    models: Vec<Address<Model>>,
    vote_bytes: usize,
    remaining_count: usize,
}

#[derive(Serialize, Deserialize)]
struct Relay;

#[derive(Default, Serialize, Deserialize)]
struct Model {
    has_stepped: bool,
}

impl Actor for Source {
    const GROUP: u16 = 1;
    type Message = Self;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, source: &Self) {
        self.clone_from(source);
        if context.get_actor() == SLOW_CLOCK.into() {
            context.set_step_period(Duration::from_millis(40));
        }
        context.set_voters([Address::<Self>::new(context.get_key())]);
        context.send_empty_vote([Address::<Self>::new(context.get_key())]).unwrap();
    }
}

impl StepActor for Source {
    type Vote = ();

    fn handle_step(&mut self, context: &mut Context, _: &mut Votes<'_, ()>) {
        context.send_vote(self.models.iter().copied(), &vec![0; self.vote_bytes][..]).unwrap();
        self.remaining_count -= 1;
        match self.remaining_count {
            0 => context.send(RELAY, &self.models).unwrap(),
            _ => context.send_empty_vote([Address::<Self>::new(context.get_key())]).unwrap(),
        }
    }
}

impl Actor for Relay {
    const GROUP: u16 = 2;
    type Message = Vec<Address<Model>>;

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, models: &Self::Message) {
        context.send_vote_for_step(0, models.iter().copied(), &[0][..]).unwrap();
    }
}

impl Actor for Model {
    const GROUP: u16 = 3;
    type Message = Vec<ActorId>;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, voters: &Self::Message) {
        context.set_voters(voters.iter().copied());
    }
}

impl StepActor for Model {
    const VOTER_GROUPS: &[u16] = &[Source::GROUP, Relay::GROUP];
    type Vote = [u8];

    fn handle_step(&mut self, _: &mut Context, _: &mut Votes<'_, [u8]>) {
        self.has_stepped = true;
    }
}

fn build_app() -> App {
    let app = App::new("growth-bounds", 1).register_step_actor::<Source>();
    app.register::<Relay>().register_step_actor::<Model>()
}

/// Continues the run with the default `shard_inbox_bytes`, which is eight times as large.
fn raise_limits(client: &Client) -> (TestCluster, Client) {
    let directory = TempDir::new().unwrap();
    let checkpoint = client.write_checkpoint_and_stop(directory.path()).unwrap();
    let cluster = TestCluster::restore(build_app(), &checkpoint, 3);
    let client = cluster.connect("driver");
    (cluster, client)
}

fn start_cluster() -> (TestCluster, Client) {
    let limits = Limits {
        actor_backlog_bytes: 4 << 10,
        shard_inbox_bytes: 2 * GROWTH_BYTES,
        lane_queue_bytes: 512 << 10,
        ..Limits::default()
    };
    let cluster = TestCluster::start_with_limits(build_app(), limits);
    let client = cluster.connect("driver");
    (cluster, client)
}

fn wait_for_step(client: &Client, model: Address<Model>) {
    wait_until("the model has run", || {
        assert_eq!(read_faults(client).next(), None);
        client.read(model).unwrap().filter(|model| model.has_stepped)
    });
}

#[test]
fn voter_outside_an_uncertain_cycle_does_not_use_up_its_bound() {
    let (_cluster, client) = start_cluster();
    let model = Address::<Model>::new(0);
    client.send(model, &vec![CLOCK.into(), CAMERA.into(), RELAY.into()]).unwrap();
    let camera = Source { models: vec![model], vote_bytes: 200_000, remaining_count: 1000 };
    client.send(CAMERA, &camera).unwrap();
    wait_until("the camera's queue has reached the bound", || {
        let sent_count = camera.remaining_count - client.read(CAMERA).unwrap()?.remaining_count;
        (sent_count * camera.vote_bytes >= GROWTH_BYTES).then_some(())
    });
    client.send(CLOCK, &Source { vote_bytes: 10_000, remaining_count: 120, ..camera }).unwrap();
    wait_for_step(&client, model);
    let sent_count = camera.remaining_count - client.read(CAMERA).unwrap().unwrap().remaining_count;
    assert!(sent_count * camera.vote_bytes < 16 * GROWTH_BYTES, "{sent_count} frames are queued");
}

/// The clock's votes fit the bound, but not its share beside the cameras.
#[test]
fn uncertain_cycle_stops_at_an_equal_share_until_the_limits_are_raised() {
    let (_cluster, client) = start_cluster();
    let (model, cameras) = (Address::<Model>::new(0), (1..=7).map(Address::<Source>::new));
    let voters = cameras.clone().map(ActorId::from).chain([SLOW_CLOCK.into(), RELAY.into()]);
    client.send(model, &voters.collect()).unwrap();
    let camera = Source { models: vec![model], vote_bytes: 200_000, remaining_count: 1000 };
    cameras.clone().for_each(|address| client.send(address, &camera).unwrap());
    wait_for_parked_bytes(&client, GROWTH_BYTES);
    client
        .send(SLOW_CLOCK, &Source { vote_bytes: 10_000, remaining_count: 400, ..camera })
        .unwrap();
    let mut progress = (None, Instant::now());
    wait_until("the clock has stopped", || {
        let remaining_count = client.read(SLOW_CLOCK).unwrap().map(|clock| clock.remaining_count);
        if remaining_count != progress.0 {
            progress = (remaining_count, Instant::now());
        }
        assert_ne!(remaining_count, Some(0), "the clock has sent every vote");
        (progress.1.elapsed() >= STALL_TIMEOUT).then_some(())
    });
    wait_for_delay(&client, |cause| cause == DelayCause::Cycle { actor: model.into() });
    let (_cluster, client) = raise_limits(&client);
    wait_for_step(&client, model);
}

fn wait_for_delay(client: &Client, is_expected: impl Fn(DelayCause) -> bool) {
    wait_until("a node reports that its queues have reached their bound", || {
        let nodes = client.get_status().unwrap().nodes.into_iter().flat_map(|node| node.status);
        nodes.flat_map(|node| node.metrics.delays).find(|delay| is_expected(delay.cause))
    });
}

fn wait_for_parked_bytes(client: &Client, min_bytes: usize) {
    wait_until("a shard has parked the votes", || {
        let nodes = client.get_status().unwrap().nodes.into_iter().flat_map(|node| node.status);
        nodes.flat_map(|node| node.shards).find(|shard| shard.parked_bytes >= min_bytes as u64)
    });
}

fn list_models_of_one_shard(client: &Client, count: usize) -> Vec<Address<Model>> {
    let table = client.get_status().unwrap().table.unwrap();
    let is_local = |model: &Address<Model>| table.shard_map.get_shard((*model).into()).0 == 0;
    (0..).map(Address::new).filter(is_local).take(count).collect()
}

/// An expected failure: only the size of the whole inbox limits the sum over the recipients.
#[test]
#[should_panic(expected = "the actors without voters have reached their bound")]
fn multicast_counts_once_beside_the_messages_of_other_actors() {
    let (_cluster, client) = start_cluster();
    let mut models = list_models_of_one_shard(&client, 41);
    let other_models = models.split_off(40);
    client.send(other_models[0], &vec![CAMERA.into(), RELAY.into()]).unwrap();
    // The relay's vote for this model follows the camera's last one.
    let camera = Source { models: other_models, vote_bytes: 200_000, remaining_count: 1000 };
    client.send(CAMERA, &camera).unwrap();
    wait_for_parked_bytes(&client, GROWTH_BYTES);
    models.iter().for_each(|model| client.send(*model, &vec![]).unwrap());
    client.send(CLOCK, &Source { models, vote_bytes: 50_000, remaining_count: 60 }).unwrap();
    wait_until("the clock has sent every vote", || {
        let nodes = client.get_status().unwrap().nodes.into_iter().flat_map(|node| node.status);
        let mut delays = nodes.flat_map(|node| node.metrics.delays);
        let is_full = delays.any(|delay| matches!(delay.cause, DelayCause::Voterless { .. }));
        assert!(!is_full, "the actors without voters have reached their bound");
        client.read(CLOCK).unwrap().filter(|clock| clock.remaining_count == 0)
    });
}

#[test]
fn multicast_counts_once_toward_the_bound_for_actors_without_voters() {
    let (_cluster, client) = start_cluster();
    let models = list_models_of_one_shard(&client, 40);
    models.iter().for_each(|model| client.send(*model, &vec![]).unwrap());
    let clock = Source { models: models.clone(), vote_bytes: 50_000, remaining_count: 40 };
    client.send(CLOCK, &clock).unwrap();
    wait_until("the clock has sent every vote", || {
        client.read(CLOCK).unwrap().filter(|clock| clock.remaining_count == 0)
    });
    models.iter().for_each(|model| client.send(*model, &vec![CLOCK.into()]).unwrap());
    models.iter().for_each(|model| wait_for_step(&client, *model));
}
