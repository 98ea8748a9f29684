//! A failed turn waits for room only if a refusal made it fail, and only at that recipient.

use std::time::Duration;

use seqmail::testing::{TIMEOUT, TestCluster, read_faults, wait_until};
use seqmail::{
    Activity, Actor, ActorId, Address, App, Client, Context, Limits, Node, SendError, Timer,
};
use serde::{Deserialize, Serialize};

/// A client that never connects.
const MONITOR: &str = "monitor";
const WORKER: &str = "worker";
const OUTBOX_BYTES: usize = 100_000;
const PRODUCER: Address<Producer> = Address::new(0);

#[derive(Default, Serialize, Deserialize)]
struct Producer {
    timer_tasks: [Option<Task>; 2],
    monitor_output_count: u64,
    is_monitor_full: bool,
    finished_count: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Task {
    /// Emits to the monitor, and catches its refusal.
    Report,
    /// Reports, and then panics in any case. It names the refusal, so only a dry run finds that.
    Panic,
    /// Reports, and then unwraps outputs for the worker that exceed the outbox.
    Burst,
    /// Unwraps an output for the monitor.
    RequireMonitor,
    /// Catches the monitor's refusal, and has a bug in that branch.
    PanicOnRefusal,
    /// Emits to the monitor until it is refused, and then continues as `Burst`.
    Drain,
    /// Panics with the `Display` form of the monitor's refusal.
    WrapRefusal,
}

#[derive(Serialize, Deserialize)]
enum Command {
    Run(Task),
    /// Sets the timer with this id, and cancels the other one.
    SetTimer(u32, Task),
}

const COMMAND_BUILDERS: [fn(Task) -> Command; 2] =
    [Command::Run, |task| Command::SetTimer(0, task)];

impl Producer {
    fn run_task(&mut self, context: &mut Context, task: Task) {
        let result = context.emit(MONITOR, &vec![0_u8; 500]);
        self.monitor_output_count += u64::from(result.is_ok());
        self.is_monitor_full = result == Err(SendError::RecipientBacklogged);
        match task {
            Task::Report => {}
            Task::Panic => panic!("an error of the handler after {result:?}"),
            Task::Burst => {
                (0..2).for_each(|_| context.emit(WORKER, &vec![0_u8; 2 * OUTBOX_BYTES]).unwrap());
            }
            Task::RequireMonitor => result.unwrap(),
            Task::PanicOnRefusal => result.unwrap_or_else(|_| panic!("an error of the handler")),
            Task::WrapRefusal => result.unwrap_or_else(|error| panic!("no report: {error}")),
            Task::Drain => {
                while context.emit(MONITOR, &"x".repeat(1 << 20)).is_ok() {}
                return self.run_task(context, Task::Burst);
            }
        }
        self.finished_count += 1;
    }
}

impl Actor for Producer {
    const GROUP: u16 = 1;
    type Message = Command;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &Command) {
        match *command {
            Command::Run(task) => self.run_task(context, task),
            Command::SetTimer(id, task) => {
                self.timer_tasks[id as usize] = Some(task);
                context.cancel_timer(1 - id);
                context.set_timer(id, Duration::from_millis(1));
            }
        }
    }

    fn handle_timer(&mut self, context: &mut Context, timer: Timer) {
        self.run_task(context, self.timer_tasks[timer.id as usize].unwrap());
    }
}

/// No sweep for idle pairs happens, so no wait for room expires. No link is reset and no shard moves
/// within `TIMEOUT`, since either would lift the monitor's pause for a moment.
fn start_cluster_with_full_monitor() -> (TestCluster, Client) {
    let limits = Limits {
        shard_outbox_bytes: OUTBOX_BYTES,
        client_backlog_bytes: 1000,
        ..Limits::default()
    };
    let mut cluster = TestCluster::prepare(App::new("retries", 1).register::<Producer>(), limits);
    for index in 0..cluster.nodes.len() {
        let mut options = cluster.build_options(index);
        options.timeouts.park_delay = Duration::from_millis(50);
        options.timeouts.idle_pair = Duration::from_secs(86_400);
        options.timeouts.failure = TIMEOUT;
        options.timeouts.rebalance_delay = Duration::from_secs(86_400);
        options.timeouts.overload = Duration::MAX;
        cluster.nodes[index] = Some(Node::start(&cluster.app, &cluster.file, options).unwrap());
    }
    Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
    let client = cluster.connect("driver");
    client.set_backpressure_timeout(TIMEOUT);
    client.wait_until_redundant().unwrap();
    wait_until("the monitor is full", || {
        run_command(&client, &Command::Run(Task::Report)).is_monitor_full.then_some(())
    });
    (cluster, client)
}

/// Returns the state after the task of `command`.
#[track_caller]
fn run_command(client: &Client, command: &Command) -> Producer {
    let finished_count = client.read(PRODUCER).unwrap().map_or(0, |state| state.finished_count);
    client.send(PRODUCER, command).unwrap();
    wait_until("the task has finished", || {
        client.read(PRODUCER).unwrap().filter(|state| state.finished_count > finished_count)
    })
}

#[test]
fn panic_after_a_caught_refusal_suspends_the_actor() {
    for build_command in COMMAND_BUILDERS {
        let (_cluster, client) = start_cluster_with_full_monitor();
        client.send(PRODUCER, &build_command(Task::Panic)).unwrap();
        let fault = wait_until("the actor is suspended", || read_faults(&client).next());
        assert!(format!("{fault:?}").contains("an error of the handler"), "{fault:?}");
    }
}

#[test]
fn panic_in_the_error_branch_of_a_refusal_suspends_the_actor() {
    let (_cluster, client) = start_cluster_with_full_monitor();
    client.send(PRODUCER, &Command::Run(Task::PanicOnRefusal)).unwrap();
    let fault = wait_until("the actor is suspended", || {
        let activity = client.inspect(PRODUCER).unwrap()?.activity;
        assert_ne!(activity, Activity::WaitingForRoom, "the failed turn waits for room");
        read_faults(&client).next()
    });
    assert!(format!("{fault:?}").contains("an error of the handler"), "{fault:?}");
}

#[test]
fn panic_that_names_a_refusal_waits_for_room() {
    let (_cluster, client) = start_cluster_with_full_monitor();
    client.send(PRODUCER, &Command::Run(Task::WrapRefusal)).unwrap();
    wait_until("the turn waits for room", || {
        assert_eq!(read_faults(&client).next(), None);
        (client.inspect(PRODUCER).unwrap()?.activity == Activity::WaitingForRoom).then_some(())
    });
}

#[test]
fn retry_neither_waits_for_nor_sends_to_a_recipient_whose_refusal_was_caught() {
    const BURST_COUNT: u64 = 6;
    let (cluster, client) = start_cluster_with_full_monitor();
    let worker = cluster.connect(WORKER);
    let read_output_count = || client.read(PRODUCER).unwrap().unwrap().monitor_output_count;
    let output_count = read_output_count();
    for build_command in COMMAND_BUILDERS {
        for _ in 0..BURST_COUNT {
            run_command(&client, &build_command(Task::Burst));
            for _ in 0..2 {
                worker.start_acknowledge(worker.receive().unwrap().number).unwrap();
            }
        }
        assert_eq!(read_output_count(), output_count);
    }
}

#[test]
fn dry_run_keeps_the_refusals_that_the_handler_catches() {
    for build_command in COMMAND_BUILDERS {
        let (_cluster, client) = start_cluster_with_full_monitor();
        let initial = client.read(PRODUCER).unwrap().unwrap();
        client.send(PRODUCER, &build_command(Task::Drain)).unwrap();
        let state = wait_until("the drain has finished", || {
            assert_eq!(read_faults(&client).next(), None);
            client.read(PRODUCER).unwrap().filter(|it| it.finished_count > initial.finished_count)
        });
        assert_eq!(state.monitor_output_count, initial.monitor_output_count);
    }
}

#[test]
fn cancelled_timer_that_waited_for_room_blocks_no_other() {
    let (_cluster, client) = start_cluster_with_full_monitor();
    wait_until("the timer waits for room", || {
        let inspection = client.inspect(PRODUCER).unwrap()?;
        if inspection.timers.is_empty() {
            client.send(PRODUCER, &Command::SetTimer(0, Task::RequireMonitor)).unwrap();
        }
        (inspection.activity == Activity::WaitingForRoom).then_some(())
    });
    run_command(&client, &Command::SetTimer(1, Task::Report));
}
