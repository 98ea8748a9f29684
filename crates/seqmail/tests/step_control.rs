//! A client's step limit, on two types with different step rates that a clock drives.

use std::time::Duration;

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{
    Actor, ActorId, Address, App, Client, ClientError, Context, StepActor, StepError, StepLimit,
    Timer, Votes,
};
use serde::{Deserialize, Serialize};

const FAST_KEYS: [u64; 4] = [0, 1, 2, 3];
const SLOW: Address<Slow> = Address::new(0);
const CLOCK: Address<Clock> = Address::new(0);
const RATE_RATIO: u64 = 5;

/// Votes until it has sent the number of ticks in its message.
#[derive(Default, Serialize, Deserialize)]
struct Clock {
    remaining_count: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Fast {
    /// Whether it has no `Slow` actor to vote for.
    is_single_rate: bool,
    step_count: u64,
    /// The step before which it has handled each message.
    message_steps: Vec<u64>,
}

#[derive(Default, Serialize, Deserialize)]
struct Slow {
    step_count: u64,
}

impl Actor for Clock {
    const GROUP: u16 = 1;
    type Message = u64;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, count: &u64) {
        self.remaining_count = *count;
        context.set_paced_timer(0, Duration::ZERO);
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        context.send_vote(FAST_KEYS.map(Address::<Fast>::new), &()).unwrap();
        self.remaining_count -= 1;
        if self.remaining_count > 0 {
            context.set_paced_timer(0, Duration::from_millis(5));
        }
    }
}

impl Actor for Fast {
    const GROUP: u16 = 2;
    /// The value of `is_single_rate`.
    type Message = bool;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, is_single_rate: &bool) {
        context.set_voters([CLOCK]);
        self.is_single_rate = *is_single_rate;
        self.message_steps.push(self.step_count);
    }
}

impl StepActor for Fast {
    type Vote = ();
    const VOTER_GROUPS: &[u16] = &[Clock::GROUP];

    fn handle_step(&mut self, context: &mut Context, _: &mut Votes<'_, ()>) {
        self.step_count += 1;
        if !self.is_single_rate && self.step_count.is_multiple_of(RATE_RATIO) {
            context.send_vote_for_step(self.step_count / RATE_RATIO - 1, [SLOW], &()).unwrap();
        }
    }
}

impl Actor for Slow {
    const GROUP: u16 = 3;
    type Message = ();

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, (): &()) {
        context.set_voters(FAST_KEYS.map(Address::<Fast>::new));
    }
}

impl StepActor for Slow {
    type Vote = ();
    const VOTER_GROUPS: &[u16] = &[Fast::GROUP];

    fn handle_step(&mut self, _: &mut Context, _: &mut Votes<'_, ()>) {
        self.step_count += 1;
    }
}

fn build_app() -> App {
    App::new("step-control", 1)
        .register::<Clock>()
        .register_step_actor::<Fast>()
        .register_step_actor::<Slow>()
}

fn send_to_fast_actors(client: &Client, is_single_rate: bool) {
    for key in FAST_KEYS {
        client.send(Address::<Fast>::new(key), &is_single_rate).unwrap();
    }
}

fn start_model(client: &Client, tick_count: u64) {
    send_to_fast_actors(client, false);
    client.send(SLOW, &()).unwrap();
    client.send(CLOCK, &tick_count).unwrap();
}

fn build_limit(fast_count: u64, slow_count: u64) -> StepLimit {
    StepLimit::for_type::<Fast>(fast_count).and_type::<Slow>(slow_count)
}

fn check_step_counts(client: &Client, fast_count: u64, slow_count: u64) -> Vec<Fast> {
    assert_eq!(client.read(SLOW).unwrap().unwrap().step_count, slow_count);
    check_fast_step_counts(client, fast_count)
}

fn check_fast_step_counts(client: &Client, fast_count: u64) -> Vec<Fast> {
    let states = client.read_many(&FAST_KEYS.map(Address::<Fast>::new)).unwrap();
    let states: Vec<_> = states.into_iter().map(Option::unwrap).collect();
    assert_eq!(
        Vec::from_iter(states.iter().map(|it| it.step_count)),
        [fast_count; FAST_KEYS.len()]
    );
    states
}

#[test]
fn messages_of_each_pause_precede_its_step_through_crashes() {
    let (mut cluster, app) = (TestCluster::start(build_app()), build_app());
    let client = cluster.connect("driver");
    let control = client.control_steps(&app);
    cluster.run_with_crashes(1, || {
        assert_eq!(control.pause_steps().unwrap(), 0);
        start_model(&client, u64::MAX);
        control.run_to_step(build_limit(12, 2)).unwrap();
        check_step_counts(&client, 12, 2);
        send_to_fast_actors(&client, false);
        control.run_to_step(build_limit(30, 4)).unwrap();
        check_step_counts(&client, 30, 4);
        assert_eq!(control.advance_steps(1).unwrap(), 31);
        check_step_counts(&client, 31, 5);
        send_to_fast_actors(&client, false);
        control.release_steps().unwrap();
        let step = control.pause_each_type().unwrap();
        send_to_fast_actors(&client, false);
        control.run_to_step(build_limit(step + 2, (step + 2) / RATE_RATIO)).unwrap();
        for state in check_step_counts(&client, step + 2, (step + 2) / RATE_RATIO) {
            assert_eq!(state.message_steps, [0, 12, 31, step]);
        }
    });
}

#[test]
fn running_steps_of_one_rate_pause_and_advance_through_crashes() {
    let build_app = || App::new("single-rate", 1).register::<Clock>().register_step_actor::<Fast>();
    let (mut cluster, app) = (TestCluster::start(build_app()), build_app());
    let client = cluster.connect("driver");
    let control = client.control_steps(&app);
    cluster.run_with_crashes(1, || {
        assert_eq!(control.pause_steps().unwrap(), 0);
        send_to_fast_actors(&client, true);
        client.send(CLOCK, &u64::MAX).unwrap();
        let (mut step, mut expected_steps) = (0, vec![0]);
        for _ in 0..3 {
            control.release_steps().unwrap();
            wait_until("the released steps run", || {
                client.read(Address::<Fast>::new(0)).unwrap().filter(|it| it.step_count > step)
            });
            let pause_step = control.pause_steps().unwrap();
            check_fast_step_counts(&client, pause_step);
            send_to_fast_actors(&client, true);
            expected_steps.push(pause_step);
            step = control.advance_steps(2).unwrap();
            assert_eq!(step, pause_step + 2);
            for state in check_fast_step_counts(&client, step) {
                assert_eq!(state.message_steps, expected_steps);
            }
        }
    });
}

#[test]
fn invalid_limit_names_its_cause_and_changes_nothing() {
    let (cluster, app) = (TestCluster::start(build_app()), build_app());
    let client = cluster.connect("driver");
    let control = client.control_steps(&app);
    assert!(matches!(control.advance_steps(1), Err(StepError::NotLimited)));
    start_model(&client, 20);
    control.run_to_step(build_limit(20, 4)).unwrap();
    for (text, expected) in [
        ("19", "cannot limit Fast to 19 steps, because it has run 20"),
        ("fast=20, slow=3", "cannot limit Slow to 3 steps, because it has run 4"),
        ("Fast=30", "names some types and not Slow"),
        ("Fast=30,Slow=9,Clock=1", "Clock is no step actor type"),
        ("Fast=30,Fast=9", "invalid step limit"),
        ("-1", "invalid step limit"),
    ] {
        let result = StepLimit::parse(text, &app).and_then(|limit| control.set_step_limit(limit));
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    assert_eq!(control.pause_steps().unwrap(), 20);
    control.set_step_limit(21).unwrap();
    client.set_timeout(Duration::from_secs(5));
    let Err(StepError::Client(ClientError::Timeout { cause, .. })) = control.run_to_step(21) else {
        panic!("expected a timeout");
    };
    assert_eq!(cause, "actor Fast/0 has not run step 20: it lacks the vote of Clock/0");
    let message = control.run_to_step(20).unwrap_err().to_string();
    let expected = "Slow/0 has not run step 4: it lacks the vote of Fast/0, which is at its limit";
    assert!(message.contains(expected), "{message}");
    client.set_timeout(Client::DEFAULT_TIMEOUT);
    assert_eq!(control.pause_each_type().unwrap(), 20);
    let limits = control.get_step_limits().unwrap().unwrap();
    assert_eq!(app.display_steps(&limits).to_string(), "step 20 of Fast and 4 of Slow");
}
