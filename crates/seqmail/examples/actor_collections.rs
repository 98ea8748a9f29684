//! Measures what one actor's timers, voters and early votes cost as their number grows.
//!
//! Usage: actor_collections timers|voters|early-votes COUNT. Three nodes run in this process.

use std::time::{Duration, Instant};
use std::{env, fs};

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{Actor, ActorId, Address, App, Context, StepActor, Timer, Votes};
use serde::{Deserialize, Serialize};

const HUB: Address<Hub> = Address::new(0);
const HUB_STEP_COUNT: u64 = 10;

#[derive(Default, Serialize, Deserialize)]
struct Hub {
    /// Timers and votes.
    handled_count: u64,
}

#[derive(Serialize, Deserialize)]
enum Command {
    SetTimers(u32),
    SetVoters(u64),
}

/// Sends as many votes as its message says, as fast as the hub has room.
#[derive(Serialize, Deserialize)]
struct Voter {
    remaining_count: u64,
}

impl Actor for Hub {
    const GROUP: u16 = 1;
    type Message = Command;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &Command) {
        match *command {
            Command::SetTimers(count) => {
                (0..count).for_each(|id| context.set_timer(id, Duration::ZERO))
            }
            Command::SetVoters(count) => context.set_voters((0..count).map(Address::<Voter>::new)),
        }
    }

    fn handle_timer(&mut self, _: &mut Context, _: Timer) {
        self.handled_count += 1;
    }
}

impl StepActor for Hub {
    type Vote = ();
    const VOTER_GROUPS: &[u16] = &[Voter::GROUP];

    fn handle_step(&mut self, _: &mut Context, votes: &mut Votes<'_, ()>) {
        self.handled_count += votes.count() as u64;
    }
}

impl Actor for Voter {
    const GROUP: u16 = 2;
    type Message = u64;

    fn create(_: u64) -> Self {
        Self { remaining_count: 0 }
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, &vote_count: &u64) {
        self.remaining_count = vote_count;
        context.set_paced_timer(0, Duration::ZERO);
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        for _ in 0..self.remaining_count.min(1000) {
            context.send_empty_vote([HUB]).expect("a paced turn has room");
            self.remaining_count -= 1;
        }
        if self.remaining_count > 0 {
            context.set_paced_timer(0, Duration::ZERO);
        }
    }
}

fn main() {
    let [_, kind, count] = &env::args().collect::<Vec<_>>()[..] else {
        return eprintln!("usage: actor_collections timers|voters|early-votes COUNT");
    };
    let count: u64 = count.parse().expect("COUNT is a number");
    let (command, voter_count, step_count) = match kind.as_str() {
        "timers" => (Command::SetTimers(count as u32), 0, 0),
        "voters" => (Command::SetVoters(count), count, HUB_STEP_COUNT),
        _ => (Command::SetVoters(2), 2, count),
    };
    let expected_count = count.max(voter_count * step_count);
    let app = App::new("collections", 1).register_step_actor::<Hub>().register::<Voter>();
    let cluster = TestCluster::start(app);
    let client = cluster.connect("driver");
    let (start_time, start_ticks) = (Instant::now(), read_cpu_ticks());
    client.send(HUB, &command).unwrap();
    let sends =
        (0..voter_count).map(|key| client.start_send(Address::<Voter>::new(key), &step_count));
    sends.collect::<Vec<_>>().into_iter().for_each(|send| send.wait().unwrap());
    wait_until("the hub has handled everything", || {
        client.read(HUB).unwrap().filter(|hub| hub.handled_count == expected_count)
    });
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak_memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim();
    let (elapsed, cpu_seconds) = (start_time.elapsed(), (read_cpu_ticks() - start_ticks) / 100.0);
    println!("{count} {kind}: {elapsed:.2?}, {cpu_seconds} CPU seconds, peak memory {peak_memory}");
}

fn read_cpu_ticks() -> f64 {
    let fields = fs::read_to_string("/proc/self/stat").unwrap();
    fields.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap()).sum()
}
