//! A turn that waits for several recipients runs even if they never have room at the same time.

use std::time::Duration;

use seqmail::testing::{TIMEOUT, TestCluster, wait_until};
use seqmail::{
    Actor, ActorId, Address, App, Client, Context, Limits, Node, StepActor, Timer, Votes,
};
use serde::{Deserialize, Serialize};

const CONSUMERS: [&str; 2] = ["first", "second"];
const PRODUCER: Address<Producer> = Address::new(0);
const STREAM_TIMER: u32 = 0;
const STOP_TIMER: u32 = 1;

#[derive(Default, Serialize, Deserialize)]
struct Producer {
    output_counts: [u64; 2],
    is_refused: [bool; 2],
    is_stopped: bool,
}

#[derive(Serialize, Deserialize)]
enum Command {
    Start,
    Stop,
    StopInPacedTimer,
    StopInStep,
}

impl Producer {
    fn stop_stream(&mut self, context: &mut Context) {
        CONSUMERS.into_iter().for_each(|name| context.emit(name, &()).unwrap());
        context.cancel_timer(STREAM_TIMER);
        self.is_stopped = true;
    }
}

impl Actor for Producer {
    const GROUP: u16 = 1;
    type Message = Command;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &Command) {
        match command {
            Command::Start => context.set_timer(STREAM_TIMER, Duration::ZERO),
            Command::Stop => self.stop_stream(context),
            Command::StopInPacedTimer => context.set_paced_timer(STOP_TIMER, Duration::ZERO),
            Command::StopInStep => {
                context.set_voters([PRODUCER]);
                context.send_vote([PRODUCER], &()).unwrap();
            }
        }
    }

    fn handle_timer(&mut self, context: &mut Context, timer: Timer) {
        if timer.id == STOP_TIMER {
            return self.stop_stream(context);
        }
        for (index, name) in CONSUMERS.into_iter().enumerate() {
            self.is_refused[index] = context.emit(name, &vec![0_u8; 500]).is_err();
            self.output_counts[index] += u64::from(!self.is_refused[index]);
        }
        context.set_timer(STREAM_TIMER, Duration::from_millis(10));
    }
}

impl StepActor for Producer {
    type Vote = ();

    fn handle_step(&mut self, context: &mut Context, _: &mut Votes<'_, ()>) {
        self.stop_stream(context);
    }
}

/// Gives one consumer at a time room, until the stream has filled it again.
fn check_stop(command: &Command) {
    let app = App::new("busy", 1).register_step_actor::<Producer>();
    let mut cluster =
        TestCluster::prepare(app, Limits { client_backlog_bytes: 1000, ..Limits::default() });
    for index in 0..cluster.nodes.len() {
        let mut options = cluster.build_options(index);
        options.timeouts.park_delay = Duration::from_millis(50);
        cluster.nodes[index] = Some(Node::start(&cluster.app, &cluster.file, options).unwrap());
    }
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    let client = cluster.connect("driver");
    client.wait_until_redundant().unwrap();
    let consumers = CONSUMERS.map(|name| cluster.connect(name));
    let wait_for_refusals = |received_counts: [u64; 2]| {
        wait_until("both consumers are full, or the stream has stopped", || {
            client.read(PRODUCER).unwrap().filter(|state| {
                let is_full = |index: usize| {
                    state.is_refused[index] && state.output_counts[index] > received_counts[index]
                };
                state.is_stopped || (0..2).all(is_full)
            })
        })
    };
    let (mut received_counts, mut index) = ([0; 2], 0);
    client.send(PRODUCER, &Command::Start).unwrap();
    wait_for_refusals(received_counts);
    let _send = client.start_send(PRODUCER, command);
    wait_until("the stream has stopped", || {
        let state = wait_for_refusals(received_counts);
        let output_indexes = received_counts[index]..state.output_counts[index];
        if let Some(number) =
            output_indexes.map(|_| consumers[index].receive().unwrap().number).max()
        {
            consumers[index].acknowledge(number).unwrap();
        }
        received_counts[index] = state.output_counts[index];
        index = 1 - index;
        state.is_stopped.then_some(())
    });
}

#[test]
fn refused_message_waits_for_each_recipient_once() {
    check_stop(&Command::Stop);
}

#[test]
fn paced_timer_waits_for_each_recipient_once() {
    check_stop(&Command::StopInPacedTimer);
}

#[test]
fn step_waits_for_each_recipient_once() {
    check_stop(&Command::StopInStep);
}
