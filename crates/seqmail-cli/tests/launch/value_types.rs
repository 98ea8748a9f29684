//! A hook whose recorded values and replies have other types in a new driver.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use nix::sys::signal::Signal;
use seqmail::{Actor, ActorId, Address, App, Context, ReplyTo};
use seqmail_cli::{Program, Run};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::application::{HALFWAY_FILE, HOLD_FILE};
use crate::harness::{APPLICATION_VARIABLE, Launcher, Workspace};

pub const APPLICATION_NAME: &str = "value-types";
/// Stands for an edit: it names the value that is an `i32`, which reads a `u32` of 100 as 50.
const EDIT_VARIABLE: &str = "EDITED_VALUE";

#[derive(Serialize, Deserialize)]
struct Sensor;

impl Actor for Sensor {
    const GROUP: u16 = 1;
    type Message = Option<ReplyTo<u32>>;

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, message: &Self::Message) {
        if let Some(reply_to) = *message {
            context.reply(reply_to, &100).unwrap();
        }
    }
}

fn is_edited(name: &str) -> bool {
    std::env::var(EDIT_VARIABLE).is_ok_and(|it| it == name)
}

pub fn build_program() -> Program {
    let app = App::new(APPLICATION_NAME, 1).register::<Sensor>();
    Program::new(app).on_start(run_hook).finish_when(|_| Ok(true))
}

fn record_value<T: Serialize + DeserializeOwned + From<u8>>(run: &Run) -> Result<T> {
    run.record(|| Ok(100.into()))
}

fn request_value<T: Serialize + DeserializeOwned>(run: &Run) -> Result<T> {
    run.request(Address::<Sensor>::new(0), |reply_to: ReplyTo<T>| {
        Some(postcard::from_bytes(&postcard::to_stdvec(&reply_to).unwrap()).unwrap())
    })
}

fn run_hook(run: &Run) -> Result<()> {
    let recorded = if is_edited("record") {
        record_value::<i32>(run)? as u64
    } else if is_edited("widening") {
        record_value::<u64>(run)?
    } else {
        record_value::<u32>(run)?.into()
    };
    let reply =
        if is_edited("reply") { request_value::<i32>(run)? as u32 } else { request_value(run)? };
    ensure!((recorded, reply) == (100, 100), "the values are {recorded} and {reply}");
    run.send(Address::<Sensor>::new(0), &None)?;
    run.wait_until(|| {
        fs::write(HALFWAY_FILE, std::process::id().to_string())?;
        Ok(!Path::new(HOLD_FILE).exists())
    })
}

fn launch_edit(workspace: &Workspace, name: &str) -> Launcher {
    workspace.start_command(&format!(
        "{APPLICATION_VARIABLE}={APPLICATION_NAME} {EDIT_VARIABLE}={name} launch --run-dir run \
         --config config.toml"
    ))
}

pub fn edit_that_would_misread_a_stored_value_is_refused() {
    let workspace = Workspace::new();
    workspace.create_file(HOLD_FILE);
    let launcher = launch_edit(&workspace, "none");
    workspace.wait_for_driver();
    launcher.signal_host(Signal::SIGTERM);
    launcher.expect_exit(75, "resumes the run from");
    workspace.remove_file(HOLD_FILE);
    for (name, call) in [("record", "record"), ("reply", "request")] {
        launch_edit(&workspace, name).expect_exit(1, &format!("run.{call} would misread"));
    }
    launch_edit(&workspace, "widening").expect_exit(0, "The audit passed");
}
