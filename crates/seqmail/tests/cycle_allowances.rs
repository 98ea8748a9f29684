//! Queues that grow only because their type is in a cycle do not stop the queues that the cycle needs.

use seqmail::testing::{TestCluster, read_faults, wait_until};
use seqmail::{Actor, ActorId, Address, App, Context, StepActor, Votes};
use serde::{Deserialize, Serialize};

const CLOCK: Address<Source> = Address::new(0);
const CAMERA: Address<Source> = Address::new(1);
/// Steps on the clock's votes, and votes for the models' step 0 in step `WINDOW_LENGTH`.
const WINDOW: Address<Source> = Address::new(2);
const WINDOW_LENGTH: u64 = 300;
/// In one shard. With 4 MiB of frames each, they exceed the bound for cycles.
const MODEL_COUNT: usize = 36;
const FRAME_BYTES: usize = 200_000;

#[derive(Default, Serialize, Deserialize)]
struct Source {
    models: Vec<Address<Model>>,
    step_count: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Model {
    has_stepped: bool,
}

impl Actor for Source {
    const GROUP: u16 = 1;
    type Message = Vec<Address<Model>>;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, models: &Self::Message) {
        self.models = models.clone();
        let address = Address::new(context.get_key());
        if address == WINDOW {
            context.set_voters([CLOCK]);
        } else {
            context.set_voters([address]);
            context.send_empty_vote(list_source_recipients(address)).unwrap();
        }
    }
}

impl StepActor for Source {
    type Vote = ();

    fn handle_step(&mut self, context: &mut Context, _: &mut Votes<'_, ()>) {
        let address = Address::new(context.get_key());
        let vote = vec![0; if address == CAMERA { FRAME_BYTES } else { 1 }];
        if address != WINDOW || self.step_count == WINDOW_LENGTH {
            // Unlike a multicast, each copy is stored.
            self.models.iter().for_each(|model| context.send_vote([*model], &vote[..]).unwrap());
        }
        if address != WINDOW && self.step_count < WINDOW_LENGTH {
            context.send_empty_vote(list_source_recipients(address)).unwrap();
        }
        self.step_count += 1;
    }
}

impl Actor for Model {
    const GROUP: u16 = 2;
    type Message = ();

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, _: &()) {
        context.set_voters([CLOCK, CAMERA, WINDOW]);
    }
}

impl StepActor for Model {
    const VOTER_GROUPS: &[u16] = &[Source::GROUP];
    type Vote = [u8];

    fn handle_step(&mut self, _: &mut Context, _: &mut Votes<'_, [u8]>) {
        self.has_stepped = true;
    }
}

fn list_source_recipients(address: Address<Source>) -> Vec<Address<Source>> {
    if address == CLOCK { vec![CLOCK, WINDOW] } else { vec![address] }
}

#[test]
fn voter_outside_a_cycle_with_many_recipients_does_not_use_up_the_bound_for_cycles() {
    let app = App::new("cycle-allowances", 1).register_step_actor::<Source>();
    let cluster = TestCluster::start(app.register_step_actor::<Model>());
    let client = cluster.connect("driver");
    let table = client.get_status().unwrap().table.unwrap();
    let is_local = |model: &Address<Model>| table.shard_map.get_shard((*model).into()).0 == 0;
    let models: Vec<_> = (0..).map(Address::new).filter(is_local).take(MODEL_COUNT).collect();
    models.iter().for_each(|model| client.send(*model, &()).unwrap());
    [WINDOW, CAMERA].into_iter().for_each(|source| client.send(source, &models).unwrap());
    let read_count = |source| client.read::<Source>(source).unwrap().map_or(0, |it| it.step_count);
    // The models' long wait for the clock makes probes name the camera.
    for count in 1..=16 {
        wait_until("the camera's queues have grown", || {
            (read_count(CAMERA) >= count).then_some(())
        });
    }
    client.send(CLOCK, &models).unwrap();
    let mut counts = [0; 2];
    while counts[0] <= WINDOW_LENGTH {
        counts = wait_until("the clock or the camera has run a step", || {
            assert_eq!(read_faults(&client).next(), None);
            Some([CLOCK, CAMERA].map(read_count)).filter(|new_counts| *new_counts != counts)
        });
    }
    for model in models {
        wait_until("the model has run", || client.read(model).unwrap().filter(|it| it.has_stepped));
    }
    assert!(read_count(CAMERA) as usize * FRAME_BYTES * MODEL_COUNT < 384 << 20);
}
