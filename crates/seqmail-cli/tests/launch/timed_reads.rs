//! A hook whose reads follow other waits in a new driver.

use std::fs;
use std::path::Path;

use anyhow::Result;
use nix::sys::signal::Signal;
use seqmail::testing::wait_until;
use seqmail::{Actor, ActorId, Address, App, Context, ReplyTo};
use seqmail_cli::{Program, Run};
use serde::{Deserialize, Serialize};

use crate::application::{HALFWAY_FILE, HOLD_FILE};
use crate::harness::{APPLICATION_VARIABLE, Launcher, Workspace};

pub const APPLICATION_NAME: &str = "timed-reads";
/// Replaces the hook's clock. `.` is a wait, `|` a message, `p` a progress read and `s` a score read.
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

/// All reads have this call site.
#[inline(never)]
fn read_count(run: &Run) -> Result<u64> {
    Ok(run.get_client().read(Address::<Counter>::new(0))?.map_or(0, |counter| counter.0))
}

fn run_schedule(run: &Run) -> Result<()> {
    let (address, mut scores) = (Address::<Counter>::new(0), Vec::new());
    for step in fs::read_to_string(SCHEDULE_FILE)?.chars() {
        match step {
            'p' => println!("progress: {}", read_count(run)?),
            's' => scores.push(read_count(run)?),
            '|' => run.send(address, &None)?,
            _ => run.wait_until(|| {
                let count = run.get_client().request(address, Some)?;
                wait_until("a read shows the request", || {
                    (read_count(run).ok()? == count).then_some(())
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

pub fn shifted_reads_resume_only_if_their_own_stack_is_timed() {
    let workspace = Workspace::new();
    workspace.create_file(HOLD_FILE);
    let launcher = launch_schedule(&workspace, "..p..p|..s..s|.p.p.s|");
    workspace.wait_for_driver();
    launcher.signal_host(Signal::SIGTERM);
    launcher.expect_exit(75, "resumes the run from");
    workspace.remove_file(HOLD_FILE);
    let read_scores = || fs::read_to_string(workspace.get_path(SCORE_FILE)).unwrap();
    let expected = read_scores();
    workspace.remove_file(SCORE_FILE);

    launch_schedule(&workspace, ".p.p..|.s.s..|...s|").expect_exit(1, "cannot be assigned");
    // The last progress read has the wait count of a score read, so a second driver is needed.
    launch_schedule(&workspace, ".p.p..|..s..s|...ps|").expect_exit(0, "The audit passed");
    assert_eq!(read_scores(), expected);
}
