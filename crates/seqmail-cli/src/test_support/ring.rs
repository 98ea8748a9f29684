//! A lock-step ring on real nodes, in which a test can break one module.

use std::time::Duration;

use seqmail::{Actor, ActorId, Address, App, Client, Context, StepActor, Votes};
use serde::{Deserialize, Serialize};

use super::MARKUP;
use seqmail::testing::TestCluster;

const MODULE_COUNT: u64 = 6;
pub const SLOW_KEY: u64 = 4;
const STEP_TIME: Duration = Duration::from_millis(20);

/// Votes for the next key.
#[derive(Default, Serialize, Deserialize)]
pub struct Module {
    step_count: u64,
    is_broken: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Command {
    Start,
    /// Each later step fails.
    Break,
    /// Makes one send that is refused.
    SendToUnknownGroup,
    Sleep(Duration),
}

impl Actor for Module {
    const GROUP: u16 = 3;
    type Message = Command;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &Command) {
        match command {
            Command::Start => {
                let voter = (context.get_key() + MODULE_COUNT - 1) % MODULE_COUNT;
                context.set_voters([Address::<Self>::new(voter)]);
                context.set_timer(7, Duration::MAX);
                send_vote(context);
            }
            Command::Break => self.is_broken = true,
            Command::SendToUnknownGroup => {
                context.send_to(ActorId { group: 99, key: 0 }, &()).unwrap_err();
            }
            Command::Sleep(duration) => std::thread::sleep(*duration),
        }
    }
}

impl StepActor for Module {
    type Vote = ();

    fn handle_step(&mut self, context: &mut Context, _: &mut Votes<'_, ()>) {
        assert!(!self.is_broken, "Traceback:\n  in the middle\nValueError: {MARKUP}");
        if context.get_key() == SLOW_KEY {
            std::thread::sleep(STEP_TIME);
        }
        self.step_count += 1;
        send_vote(context);
    }
}

pub fn start_ring() -> (TestCluster, Client) {
    let cluster = TestCluster::start(App::new("ring", 1).register_step_actor::<Module>());
    let client = cluster.connect("test");
    (0..MODULE_COUNT).for_each(|key| send_command(&client, key, Command::Start));
    (cluster, client)
}

pub fn send_command(client: &Client, key: u64, command: Command) {
    client.send(Address::<Module>::new(key), &command).unwrap();
}

fn send_vote(context: &mut Context) {
    let recipient = Address::<Module>::new((context.get_key() + 1) % MODULE_COUNT);
    context.send_vote([recipient], &()).unwrap();
}
