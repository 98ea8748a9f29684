//! Clients that overlap, fail, are fenced or pipeline their sends keep a step limit exact.

use std::sync::Barrier;
use std::thread;
use std::time::Duration;

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{
    Activity, Actor, ActorId, Address, App, CheckpointError, Client, ClientError, Context,
    LimitOwner, Limits, RunLimits, SessionError, StepActor, StepError, Votes, run_interruptibly,
};
use serde::{Deserialize, Serialize};

const CELL: Address<Cell> = Address::new(0);
const WORKER: Address<Worker> = Address::new(0);
const SHORT_TIMEOUT: Duration = Duration::from_secs(3);
const WORKER_TIMEOUT_TEXT: &str = "timed out after 3s: actor Worker/0 has unhandled messages";
const OUTPUT_CLIENT: &str = "outputs";

/// Votes for itself from its first message on.
#[derive(Default, Serialize, Deserialize)]
struct Cell {
    step_count: u64,
    /// The step before which it has handled each message.
    message_steps: Vec<u64>,
}

/// Sends itself a chain of messages of that length, with an output of that size for each.
#[derive(Default, Serialize, Deserialize)]
struct Worker {
    handled_count: u64,
}

impl Actor for Cell {
    const GROUP: u16 = 1;
    type Message = String;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, _: &String) {
        if self.message_steps.is_empty() {
            context.set_voters([CELL]);
            context.send_vote([CELL], &()).unwrap();
        }
        self.message_steps.push(self.step_count);
    }
}

impl StepActor for Cell {
    type Vote = ();
    const VOTER_GROUPS: &[u16] = &[Self::GROUP];

    fn handle_step(&mut self, context: &mut Context, _: &mut Votes<'_, ()>) {
        self.step_count += 1;
        thread::sleep(Duration::from_millis(1));
        context.send_vote([CELL], &()).unwrap();
    }
}

impl Actor for Worker {
    const GROUP: u16 = 2;
    type Message = (u64, usize);

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(
        &mut self,
        context: &mut Context,
        _: ActorId,
        &(length, output_bytes): &(u64, usize),
    ) {
        self.handled_count += 1;
        if output_bytes > 0 {
            context.emit(OUTPUT_CLIENT, &"x".repeat(output_bytes)).unwrap();
        }
        if length > 1 {
            context.send(WORKER, &(length - 1, output_bytes)).unwrap();
        }
    }
}

fn build_app() -> App {
    App::new("step-clients", 1).register_step_actor::<Cell>().register::<Worker>()
}

/// Returns a client that has paused the started cell at step 10.
fn start_paused_cell(cluster: &TestCluster, app: &App) -> Client {
    let client = cluster.connect("driver");
    client.control_steps(app).set_step_limit(10).unwrap();
    client.send(CELL, &String::new()).unwrap();
    client.control_steps(app).run_to_step(10).unwrap();
    client
}

fn read_cell(client: &Client) -> Cell {
    client.read(CELL).unwrap().unwrap()
}

fn wait_for_steps(client: &Client, step_count: u64) {
    wait_until("the steps run", || (read_cell(client).step_count >= step_count).then_some(()));
}

/// Repeats `call`, which must always fail, while a busy host causes another timeout than `expected`.
fn wait_for_error(expected: &str, call: impl Fn() -> Result<u64, StepError>) {
    wait_until(expected, || call().unwrap_err().to_string().contains(expected).then_some(()));
}

#[test]
fn refused_limits_leave_the_limit_of_another_client() {
    let (cluster, app) = (TestCluster::start(build_app()), build_app());
    let (client, other) = (start_paused_cell(&cluster, &app), cluster.connect("other"));
    let control = client.control_steps(&app);
    let find_wrong_limit = || {
        (1..=30).map(|index| index * 1_000_000).find(|limit| {
            control.release_steps().unwrap();
            control.set_step_limit(*limit).unwrap();
            let expected = RunLimits::from_step_limits(Some([(Cell::GROUP, *limit)].into()));
            (0..5).any(|_| client.get_run_limits(LimitOwner::Client).unwrap() != expected)
        })
    };
    thread::scope(|scope| {
        let setter = scope.spawn(find_wrong_limit);
        while !setter.is_finished() {
            let result = other.control_steps(&app).set_step_limit(1);
            assert!(matches!(result, Err(StepError::Passed { .. })), "{result:?}");
        }
        assert_eq!(setter.join().unwrap(), None);
    });
}

#[test]
fn freeze_of_a_client_that_is_gone_expires_and_leaves_the_limit() {
    let (cluster, app) = (TestCluster::start(build_app()), build_app());
    let client = start_paused_cell(&cluster, &app);
    let get_limits = || client.get_status().unwrap().table.unwrap().limits.clone();
    // Closing the client ends its call at any point, and the test needs one within the freeze.
    wait_until("a client leaves its freeze", || {
        client.control_steps(&app).set_step_limit(2_000_000).unwrap();
        let (other, version) = (cluster.connect("other"), get_limits().version);
        thread::scope(|scope| {
            let call = scope.spawn(|| other.control_steps(&app).set_step_limit(1_000_000));
            while !call.is_finished() && get_limits().version == version {}
            other.close();
        });
        get_limits().combine_limits().step_limits?.is_empty().then_some(())
    });
    wait_for_steps(&client, read_cell(&client).step_count + 100);
    let limit = get_limits().step_limits[&LimitOwner::Client][&Cell::GROUP];
    assert!([1_000_000, 2_000_000].contains(&limit));
}

#[test]
fn repeated_advance_keeps_its_target() {
    let (cluster, app) = (TestCluster::start(build_app()), build_app());
    let client = start_paused_cell(&cluster, &app);
    let (control, other) = (client.control_steps(&app), cluster.connect("other"));
    let hold = RunLimits::from_step_limits(Some([(Cell::GROUP, 12)].into()));
    other.set_run_limits(LimitOwner::Launch, &hold).unwrap();
    let mut has_advanced = || read_cell(&other).step_count > 10;
    let result = run_interruptibly(&mut has_advanced, || control.advance_steps(5));
    assert!(result.unwrap_err().to_string().contains("interrupted"));
    other.set_run_limits(LimitOwner::Launch, &RunLimits::NONE).unwrap();
    assert_eq!(control.advance_steps(5).unwrap(), 15);
    assert_eq!(control.advance_steps(5).unwrap(), 20);
    assert_eq!(read_cell(&client).step_count, 20);
}

#[test]
fn simultaneous_advances_never_share_a_step() {
    let (cluster, app) = (TestCluster::start(build_app()), build_app());
    let (clients, barrier) =
        ([start_paused_cell(&cluster, &app), cluster.connect("other")], Barrier::new(2));
    for _ in 0..10 {
        let start = clients[0].control_steps(&app).pause_steps().unwrap();
        let advance = |client: &Client| {
            barrier.wait();
            match client.control_steps(&app).advance_steps(1) {
                Err(StepError::Replaced) => None,
                result => Some(result.unwrap()),
            }
        };
        let steps = thread::scope(|scope| {
            let threads = clients.each_ref().map(|client| scope.spawn(|| advance(client)));
            threads.map(|thread| thread.join().unwrap())
        });
        assert_ne!(steps[0], steps[1], "from step {start}");
    }
}

#[test]
fn repeated_advance_does_not_count_the_steps_of_another_client() {
    let (cluster, app) = (TestCluster::start(build_app()), build_app());
    let (client, other) = (start_paused_cell(&cluster, &app), cluster.connect("other"));
    let control = client.control_steps(&app);
    client.set_timeout(SHORT_TIMEOUT);
    other.send(WORKER, &(u64::MAX, 0)).unwrap();
    wait_until("the call fails before it has changed the limit", || {
        matches!(control.advance_steps(5), Err(StepError::EndlessMessages(_))).then_some(())
    });
    let limits = RunLimits::from_step_limits(Some([(Cell::GROUP, 15)].into()));
    other.set_run_limits(LimitOwner::Client, &limits).unwrap();
    client.set_timeout(10 * SHORT_TIMEOUT);
    assert!(matches!(control.advance_steps(5), Err(StepError::Replaced)));
}

#[test]
fn fenced_client_controls_nothing() {
    let (cluster, app) = (TestCluster::start(build_app()), build_app());
    let (earlier, current) = (start_paused_cell(&cluster, &app), cluster.connect("driver"));
    let is_fenced =
        |error: &ClientError| matches!(error, ClientError::Session(SessionError::Fenced { .. }));
    let control = earlier.control_steps(&app);
    for result in [
        control.advance_steps(1).map(drop),
        control.release_steps(),
        control.run_to_step(20),
        control.set_step_limit(20),
        control.pause_steps().map(drop),
    ] {
        assert!(matches!(&result, Err(StepError::Client(error)) if is_fenced(error)), "{result:?}");
    }
    let directory = tempfile::tempdir().unwrap();
    let result = earlier.write_checkpoint_and_stop(directory.path());
    assert!(matches!(&result, Err(CheckpointError::Client(error)) if is_fenced(error)));
    earlier.send(CELL, &String::new()).unwrap_err();
    assert!(is_fenced(&earlier.resume(CELL).unwrap_err()));
    assert_eq!(
        (current.control_steps(&app).pause_steps().unwrap(), read_cell(&earlier).step_count),
        (10, 10)
    );
}

#[test]
fn pipelined_message_of_a_pause_precedes_its_step() {
    let (cluster, app) = (TestCluster::start(build_app()), build_app());
    let client = start_paused_cell(&cluster, &app);
    let (control, stimulus) = (client.control_steps(&app), "x".repeat(15 << 20));
    for _ in 0..8 {
        let send = client.start_send(CELL, &stimulus);
        control.advance_steps(1).unwrap();
        assert!(send.is_resolved());
        send.wait().unwrap();
    }
    assert_eq!(read_cell(&client).message_steps[1..], Vec::from_iter(10..18));
}

#[test]
fn unseen_refusal_in_a_pause_fails_the_next_change_once() {
    let (cluster, app) = (TestCluster::start(build_app()), build_app());
    let client = start_paused_cell(&cluster, &app);
    let _send = client.start_send_to(ActorId { group: 99, key: 0 }, &());
    let control = client.control_steps(&app);
    assert!(matches!(control.advance_steps(1), Err(StepError::RefusedMessage { .. })));
    assert_eq!(read_cell(&client).step_count, 10);
    assert_eq!(control.advance_steps(1).unwrap(), 11);
}

#[test]
fn endless_chain_ends_each_wait_and_lets_the_steps_be_released() {
    let (cluster, app) = (TestCluster::start(build_app()), build_app());
    let client = start_paused_cell(&cluster, &app);
    client.send(WORKER, &(u64::MAX, 0)).unwrap();
    client.set_timeout(SHORT_TIMEOUT);
    let control = client.control_steps(&app);
    wait_for_error("actor Worker/0 has unhandled messages. Repeat", || control.advance_steps(1));
    // Neither a repetition nor a call after a later send skips the wait.
    control.advance_steps(1).unwrap_err();
    wait_until("the send is accepted", || client.send(CELL, &String::new()).ok());
    control.set_step_limit(11).unwrap_err();
    client.set_timeout(Client::DEFAULT_TIMEOUT);
    assert_eq!(read_cell(&client).step_count, 10);
    client.set_timeout(SHORT_TIMEOUT);
    wait_until("the limit is raised", || control.set_step_limit(11).ok());
    wait_for_error(WORKER_TIMEOUT_TEXT, || control.run_to_step(11).map(|()| 11));
    client.set_timeout(Client::DEFAULT_TIMEOUT);
    assert_eq!(read_cell(&client).step_count, 11);
    // As the `continue` subcommand does.
    let operator = Client::connect_anonymous(&cluster.file).unwrap();
    operator.set_timeout(SHORT_TIMEOUT);
    wait_until("the limit is removed", || operator.continue_run_and_steps(&app).ok());
    wait_for_steps(&client, 20);
}

#[test]
fn wait_for_room_at_a_client_is_no_pause() {
    let limits = Limits { client_backlog_bytes: 16 << 10, ..Limits::default() };
    let (cluster, app) = (TestCluster::start_with_limits(build_app(), limits), build_app());
    let (client, receiver) = (start_paused_cell(&cluster, &app), cluster.connect(OUTPUT_CLIENT));
    client.send(WORKER, &(u64::MAX, 1000)).unwrap();
    wait_until("the worker waits for room", || {
        client.inspect(WORKER).unwrap().filter(|it| it.activity == Activity::WaitingForRoom)
    });
    receiver.set_timeout(SHORT_TIMEOUT);
    wait_for_error(WORKER_TIMEOUT_TEXT, || receiver.control_steps(&app).pause_steps());
}
