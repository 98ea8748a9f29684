//! A lock-step ring and a periodic actor, which the tests disturb through files in the working
//! directory.

use std::path::Path;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use seqmail::{Actor, ActorId, Address, App, Context, StepActor, Timer, Votes};
use seqmail_cli::{Program, Run};
use serde::{Deserialize, Serialize};

pub const MODULE_COUNT: u64 = 6;
/// The module that the files affect.
pub const FAULTY_KEY: u64 = 2;

/// While it exists, the module's handler does not return.
pub const BLOCK_FILE: &str = "block";
/// While it exists, the module runs its steps and sends no vote.
pub const SILENCE_FILE: &str = "silence";
/// While it exists, the ticker's work takes longer than its period.
pub const OVERLOAD_FILE: &str = "overload";
pub const HOOK_BUG_FILE: &str = "hook-bug";
pub const FINISH_FILE: &str = "finish";

const PERIOD: Duration = Duration::from_millis(10);

pub fn build_app() -> App {
    App::new("ring", 1).register_step_actor::<Module>().register::<Ticker>().register::<Sleeper>()
}

pub fn build_program() -> Program {
    Program::new(build_app()).on_start(start_ring).stop_steps_at_finish().finish_when(|_| {
        ensure!(!Path::new(HOOK_BUG_FILE).exists(), "planted hook bug");
        Ok(Path::new(FINISH_FILE).exists())
    })
}

fn start_ring(run: &Run) -> Result<()> {
    for key in 0..MODULE_COUNT {
        run.send(Address::<Module>::new(key), &())?;
    }
    Ok(())
}

/// Votes for the next key. A message makes it send one vote.
#[derive(Serialize, Deserialize)]
pub struct Module;

impl Actor for Module {
    const GROUP: u16 = 1;
    type Message = ();

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, (): &()) {
        let voter = (context.get_key() + MODULE_COUNT - 1) % MODULE_COUNT;
        context.set_voters([Address::<Self>::new(voter)]);
        send_vote(context);
    }
}

impl StepActor for Module {
    type Vote = ();

    fn handle_step(&mut self, context: &mut Context, _: &mut Votes<'_, ()>) {
        if context.get_key() == FAULTY_KEY {
            thread::sleep(PERIOD);
            while Path::new(BLOCK_FILE).exists() {
                thread::sleep(PERIOD);
            }
            if Path::new(SILENCE_FILE).exists() {
                return;
            }
        }
        send_vote(context);
    }
}

fn send_vote(context: &mut Context) {
    let recipient = Address::<Module>::new((context.get_key() + 1) % MODULE_COUNT);
    context.send_vote([recipient], &()).unwrap();
}

/// Ticks on a fixed schedule, from its first message on.
#[derive(Serialize, Deserialize)]
pub struct Ticker {
    due_time: SystemTime,
}

impl Actor for Ticker {
    const GROUP: u16 = 2;
    type Message = ();

    fn create(_: u64) -> Self {
        Self { due_time: SystemTime::now() }
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, (): &()) {
        context.set_timer_at(0, self.due_time);
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        if Path::new(OVERLOAD_FILE).exists() {
            thread::sleep(PERIOD * 50);
        }
        self.due_time += PERIOD * 10;
        context.set_timer_at(0, self.due_time);
    }
}

/// While `OVERLOAD_FILE` exists, each message takes long.
#[derive(Serialize, Deserialize)]
pub struct Sleeper;

impl Actor for Sleeper {
    const GROUP: u16 = 3;
    type Message = ();

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, (): &()) {
        if Path::new(OVERLOAD_FILE).exists() {
            thread::sleep(PERIOD * 20);
        }
    }
}
