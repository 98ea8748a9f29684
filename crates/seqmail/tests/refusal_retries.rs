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
    /// Reports, and then panics.
    Panic,
    /// Reports, and then unwraps outputs for the worker that exceed the outbox.
    Burst,
    /// Unwraps an output for the monitor.
    RequireMonitor,
    /// Emits to the monitor until it is refused, and then continues as `Burst`.
    Drain,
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
            Task::Panic => panic!("an error of the handler"),
            Task::Burst => {
                (0..2).for_each(|_| context.emit(WORKER, &vec![0_u8; 2 * OUTBOX_BYTES]).unwrap());
            }
            Task::RequireMonitor => result.unwrap(),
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

/// No sweep for idle pairs happens, so no wait for room expires.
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
fn retry_neither_waits_for_nor_sends_to_a_recipient_whose_refusal_was_caught() {
    const BURST_COUNT: u64 = 6;
    let (cluster, client) = start_cluster_with_full_monitor();
    let worker = cluster.connect(WORKER);
    let read_output_count = || client.read(PRODUCER).unwrap().unwrap().monitor_output_count;
    for build_command in COMMAND_BUILDERS {
        // A link reset lifts the monitor's pause for a moment, so one series may have outputs.
        wait_until("a series of bursts has no output for the monitor", || {
            let output_count = read_output_count();
            for _ in 0..BURST_COUNT {
                run_command(&client, &build_command(Task::Burst));
                for _ in 0..2 {
                    worker.start_acknowledge(worker.receive().unwrap().number).unwrap();
                }
            }
            (read_output_count() == output_count).then_some(())
        });
    }
}

#[test]
fn dry_run_keeps_the_refusals_that_the_handler_catches() {
    for build_command in COMMAND_BUILDERS {
        // A link reset lifts the monitor's pause for a moment, so one turn may exceed its limit.
        wait_until("a drain finishes without a suspension", || {
            let (_cluster, client) = start_cluster_with_full_monitor();
            let read_finished_count = || client.read(PRODUCER).unwrap().unwrap().finished_count;
            let finished_count = read_finished_count();
            client.send(PRODUCER, &build_command(Task::Drain)).unwrap();
            wait_until("the drain has ended", || {
                let is_suspended =
                    client.inspect(PRODUCER).unwrap()?.activity == Activity::Suspended;
                (is_suspended || read_finished_count() > finished_count).then_some(())
            });
            (read_finished_count() > finished_count).then_some(())
        });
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
