//! A hook whose tasks run on rayon or tokio, and in another order in a new driver.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::{Result, ensure};
use nix::sys::signal::Signal;
use seqmail::{Actor, ActorId, Address, App, Context, ReplyTo};
use seqmail_cli::{Program, Run};
use serde::{Deserialize, Serialize};

use crate::application::{HALFWAY_FILE, HOLD_FILE};
use crate::harness::{APPLICATION_VARIABLE, Launcher, Workspace};

pub const APPLICATION_NAME: &str = "thread-pools";
/// Has the name of the hook's function.
const MODE_FILE: &str = "mode";

/// Replies with the number of its messages.
#[derive(Serialize, Deserialize)]
struct Agent(u32);

impl Actor for Agent {
    const GROUP: u16 = 1;
    type Message = (u32, Option<ReplyTo<u32>>);

    fn create(_: u64) -> Self {
        Self(0)
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, (_, reply_to): &Self::Message) {
        self.0 += 1;
        reply_to.iter().for_each(|reply_to| context.reply(*reply_to, &self.0).unwrap());
    }
}

pub fn build_program() -> Program {
    Program::new(App::new(APPLICATION_NAME, 1).register::<Agent>())
        .on_start(run_hook)
        .finish_when(|_| Ok(true))
}

fn run_hook(run: &Run) -> Result<()> {
    let is_first_driver = Path::new(HOLD_FILE).exists();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    match fs::read_to_string(MODE_FILE)?.as_str() {
        "train_agents" => pool.install(|| train_agents(run, is_first_driver))?,
        "train_agents_on_tokio" => {
            let (runtime, run) = (tokio::runtime::Runtime::new()?, run.clone());
            runtime
                .block_on(runtime.spawn_blocking(move || train_agents(&run, is_first_driver)))??
        }
        "record_stolen_task" => pool.install(|| record_stolen_task(run))?,
        _ => retry_sensor(run)?,
    }
    run.wait_until(|| {
        fs::write(HALFWAY_FILE, std::process::id().to_string())?;
        Ok(!Path::new(HOLD_FILE).exists())
    })
}

/// The first driver is interrupted before agent 1, which the second one starts before agent 2.
fn train_agents(run: &Run, is_first_driver: bool) -> Result<()> {
    for key in (0..3).filter(|key| *key != 1 || !is_first_driver) {
        for count in 1..=3 {
            let reply = run.request(Address::<Agent>::new(key), |reply_to| (0, Some(reply_to)))?;
            ensure!(reply == count, "agent {key} has replied {reply} to request {count}");
        }
    }
    Ok(())
}

/// The pool's thread runs the second task within the record of the first.
fn record_stolen_task(run: &Run) -> Result<()> {
    rayon::scope(|scope| {
        scope.spawn(|_| {
            let value = run.with_key("stolen").record(|| Ok(std::process::id())).unwrap();
            run.send(Address::<Agent>::new(1), &(value, None)).unwrap();
        });
        let value = run.with_key("outer").record(|| {
            ensure!(rayon::yield_now() == Some(rayon::Yield::Executed));
            run.with_key("nested").record(|| Ok(std::process::id()))
        })?;
        run.send(Address::<Agent>::new(0), &(value, None))
    })
}

fn retry_sensor(run: &Run) -> Result<()> {
    let error =
        run.record::<()>(|| Err(io::Error::new(ErrorKind::NotConnected, "no sensor").into()));
    let kind = error.unwrap_err().downcast::<io::Error>()?.kind();
    ensure!(kind == ErrorKind::NotConnected, "the error has the kind {kind:?}");
    let error = run.with_key("parse").record::<u32>(|| Ok("a".parse()?)).unwrap_err();
    run.send(Address::<Agent>::new(0), &(error.is::<std::num::ParseIntError>().into(), None))
}

fn start_launcher(workspace: &Workspace) -> Launcher {
    workspace.start_command(&format!(
        "{APPLICATION_VARIABLE}={APPLICATION_NAME} launch --run-dir run --config config.toml"
    ))
}

fn check_resumption(mode: &str) {
    let workspace = Workspace::new();
    fs::write(workspace.get_path(MODE_FILE), mode).unwrap();
    workspace.create_file(HOLD_FILE);
    let launcher = start_launcher(&workspace);
    workspace.wait_for_driver();
    launcher.signal_host(Signal::SIGTERM);
    launcher.expect_exit(75, "resumes the run from");
    workspace.remove_file(HOLD_FILE);
    start_launcher(&workspace).expect_exit(0, "The audit passed");
}

pub fn rayon_tasks_resume_in_another_order() {
    check_resumption("train_agents");
}

pub fn tokio_tasks_resume_in_another_order() {
    check_resumption("train_agents_on_tokio");
}

pub fn task_that_rayon_runs_within_a_record_has_its_own_record() {
    check_resumption("record_stolen_task");
}

pub fn recorded_error_is_equal_in_every_driver() {
    check_resumption("retry_sensor");
}
