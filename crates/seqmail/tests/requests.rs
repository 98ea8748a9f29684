//! Each request gets its own reply, whatever else the actor sends and whenever it replies.

use std::time::Duration;

use seqmail::testing::{TIMEOUT, TestCluster};
use seqmail::{
    Actor, ActorId, Address, App, Client, ClientError, Context, ReplyTo, RequestError, SendFailure,
};
use serde::{Deserialize, Serialize};

const NAME: &str = "test";
const SERVER: Address<Server> = Address::new(1);

/// Holds the deferred requests.
#[derive(Default, Serialize, Deserialize)]
struct Server(Vec<(u32, ReplyTo<u32>)>);

#[derive(Serialize, Deserialize)]
enum Command {
    /// Replies to the deferred requests, newest first, and then to this one.
    Echo(u32, ReplyTo<u32>),
    Defer(u32, ReplyTo<u32>),
    EmitAndReplyTwice(u32, ReplyTo<u32>),
    Forward(u32, ReplyTo<u32>),
}

impl Actor for Server {
    const GROUP: u16 = 1;
    type Message = Command;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &Command) {
        match *command {
            Command::Echo(value, reply_to) => {
                for (value, reply_to) in self.0.drain(..).rev().chain([(value, reply_to)]) {
                    context.reply(reply_to, &value).unwrap();
                }
            }
            Command::Defer(value, reply_to) => self.0.push((value, reply_to)),
            Command::EmitAndReplyTwice(value, reply_to) => {
                context.emit(NAME, &(value + 100)).unwrap();
                context.reply(reply_to, &value).unwrap();
                context.reply(reply_to, &(value + 200)).unwrap();
            }
            Command::Forward(value, reply_to) => {
                let other = Address::<Self>::new(context.get_key() + 1);
                context.send(other, &Command::Echo(value, reply_to)).unwrap();
            }
        }
    }
}

fn start_cluster() -> (TestCluster, Client) {
    let cluster = TestCluster::start(App::new("requests", 1).register::<Server>());
    let client = cluster.connect(NAME);
    (cluster, client)
}

#[track_caller]
fn assert_reply(client: &Client, build_command: fn(u32, ReplyTo<u32>) -> Command, value: u32) {
    assert_eq!(client.request(SERVER, |reply_to| build_command(value, reply_to)).unwrap(), value);
}

#[test]
fn outputs_repeated_replies_and_other_repliers_do_not_shift_replies() {
    let (_cluster, client) = start_cluster();
    assert_reply(&client, Command::EmitAndReplyTwice, 1);
    assert_reply(&client, Command::Forward, 2);
    assert_reply(&client, Command::Echo, 3);
    assert_eq!(client.receive().unwrap().decode::<u32>(), Ok(101));
    assert_eq!(client.receive_timeout(Duration::ZERO), Ok(None));
}

#[test]
fn replies_out_of_order_and_after_a_timeout_reach_their_own_requests() {
    let (_cluster, client) = start_cluster();
    let [first, abandoned, last] =
        [1, 2, 3].map(|value| client.start_request(SERVER, |to| Command::Defer(value, to)));
    client.set_timeout(Duration::from_millis(100));
    assert!(matches!(
        first.wait(),
        Err(RequestError::Reply(ClientError::Timeout { .. })
            | RequestError::Send(SendFailure::Unknown(_, ClientError::Timeout { .. })))
    ));
    client.set_timeout(TIMEOUT);
    drop(abandoned);
    assert_reply(&client, Command::Echo, 4);
    assert_eq!([first.wait().unwrap(), last.wait().unwrap()], [1, 3]);
    assert_eq!(client.receive_timeout(Duration::ZERO), Ok(None));
}

#[test]
fn a_reply_to_the_previous_client_of_the_name_is_discarded() {
    let (cluster, old_client) = start_cluster();
    drop(old_client.start_request(SERVER, |reply_to| Command::Defer(1, reply_to)));
    // Its acceptance implies that of the request.
    old_client.start_send_to(ActorId::for_client("other"), &()).wait().unwrap();
    let client = cluster.connect(NAME);
    assert_reply(&client, Command::Echo, 2);
    assert!(client.read(SERVER).unwrap().unwrap().0.is_empty());
    assert_eq!(client.receive_timeout(Duration::ZERO), Ok(None));
}
