//! A hook whose waits and progress reports differ in a new driver.

use std::fs;
use std::path::Path;
use std::thread;

use anyhow::Result;
use nix::sys::signal::Signal;
use seqmail::testing::wait_until;
use seqmail::{Actor, ActorId, Address, App, Context, ReplyTo};
use seqmail_cli::{Program, Run};
use serde::{Deserialize, Serialize};

use crate::application::{HALFWAY_FILE, HOLD_FILE};
use crate::harness::{APPLICATION_VARIABLE, Launcher, Workspace};

pub const APPLICATION_NAME: &str = "recorded-reads";
/// Replaces the hook's clock. `.` is a wait, `|` a message, `p` a progress read, `s` a score read,
/// `t` one in another thread, `u` the same without a key, and `b` a read through the hook's client.
const SCHEDULE_FILE: &str = "schedule";
const SCORE_FILE: &str = "scores";

/// Counts its requests.
#[derive(Serialize, Deserialize)]
struct Counter(u64);

impl Actor for Counter {
    const GROUP: u16 = 1;
    type Message = Option<ReplyTo<u64>>;

    fn create(_: u64) -> Self {
        Self(0)
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, message: &Self::Message) {
        if let Some(reply_to) = *message {
            self.0 += 1;
            context.reply(reply_to, &self.0).unwrap();
        }
    }
}

pub fn build_program() -> Program {
    Program::new(App::new(APPLICATION_NAME, 1).register::<Counter>())
        .on_start(run_schedule)
        .finish_when(|_| Ok(true))
}

fn get_count(counter: Option<Counter>) -> u64 {
    counter.map_or(0, |counter| counter.0)
}

fn run_schedule(run: &Run) -> Result<()> {
    let (address, mut scores) = (Address::<Counter>::new(0), Vec::new());
    for step in fs::read_to_string(SCHEDULE_FILE)?.chars() {
        match step {
            'p' => println!("progress: {}", get_count(run.get_live_client().read(address)?)),
            's' => scores.push(get_count(run.read(address)?)),
            'b' => scores.push(get_count(run.get_client().read(address)?)),
            't' | 'u' => {
                let read = || match step {
                    't' => run.with_key(scores.len()).read(address),
                    _ => run.read(address),
                };
                scores.push(get_count(thread::scope(|scope| scope.spawn(read).join().unwrap())?));
            }
            '|' => run.send(address, &None)?,
            _ => run.wait_until(|| {
                let count = run.get_client().request(address, Some)?;
                wait_until("a read shows the request", || {
                    (get_count(run.get_client().read(address).ok()?) == count).then_some(())
                });
                Ok(true)
            })?,
        }
    }
    fs::write(SCORE_FILE, format!("{scores:?}"))?;
    run.wait_until(|| {
        fs::write(HALFWAY_FILE, std::process::id().to_string())?;
        Ok(!Path::new(HOLD_FILE).exists())
    })
}

fn launch_schedule(workspace: &Workspace, schedule: &str) -> Launcher {
    fs::write(workspace.get_path(SCHEDULE_FILE), schedule).unwrap();
    workspace.start_command(&format!(
        "{APPLICATION_VARIABLE}={APPLICATION_NAME} launch --run-dir run --config config.toml"
    ))
}

pub fn recorded_reads_keep_their_values_beside_timed_reports() {
    let workspace = Workspace::new();
    workspace.create_file(HOLD_FILE);
    let launcher = launch_schedule(&workspace, "..p..p|..s..s|.p.t.s|");
    workspace.wait_for_driver();
    launcher.signal_host(Signal::SIGTERM);
    launcher.expect_exit(75, "resumes the run from");
    workspace.remove_file(HOLD_FILE);
    let read_scores = || fs::read_to_string(workspace.get_path(SCORE_FILE)).unwrap();
    let expected = read_scores();
    workspace.remove_file(SCORE_FILE);

    for (schedule, expected) in [
        (".p.p..|..s|...ts|", "fewer calls of run.read"),
        ("b", "run.get_live_client()"),
        ("u", "run.with_key"),
    ] {
        launch_schedule(&workspace, schedule).expect_exit(1, expected);
    }
    launch_schedule(&workspace, ".p.p..|.s.s..|...tps|").expect_exit(0, "The audit passed");
    assert_eq!(read_scores(), expected);
}
