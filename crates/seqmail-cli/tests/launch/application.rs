//! An application that records its input, and that the tests control through files in its working
//! directory.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use seqmail::{Actor, ActorId, Address, App, Context};
use seqmail_cli::{Program, Run};
use serde::{Deserialize, Serialize};

pub const ACTOR_COUNT: u64 = 20;
pub const MESSAGE_COUNT: u64 = 50;

/// The input hook writes its process id here, once half of the input has been accepted.
pub const HALFWAY_FILE: &str = "halfway";
/// The input hook does not pass the half while this exists.
pub const HOLD_FILE: &str = "hold";
pub const HANDLER_BUG_FILE: &str = "handler-bug";
pub const HOOK_BUG_FILE: &str = "hook-bug";
/// Makes the input hook send nothing.
pub const NO_INPUT_FILE: &str = "no-input";
/// Makes the input hook send another first message to each actor.
pub const CHANGED_INPUT_FILE: &str = "changed-input";
/// Makes the program declare another seed.
pub const CHANGED_SEED_FILE: &str = "changed-seed";
/// Makes the finish condition hold as soon as an actor is suspended.
pub const EARLY_FINISH_FILE: &str = "early-finish";
/// In the results directory: what each actor has received.
pub const RESULT_FILE: &str = "received.json";

/// A test changes the last byte in a copy of the executable, which changes what the actors record.
pub static BUILD_MARKER: [u8; 25] = *b"seqmail recorder, build 0";

pub fn build_program() -> Program {
    Program::new(App::new("recorder", 1).register::<Recorder>())
        .set_seed(Path::new(CHANGED_SEED_FILE).exists().into())
        .on_start(supply_input)
        .finish_when(|run| {
            if Path::new(EARLY_FINISH_FILE).exists() {
                let inspection = run.get_client().inspect(Address::<Recorder>::new(7))?;
                return Ok(inspection.is_some_and(|inspection| !inspection.faults.is_empty()));
            }
            let is_last = |value: &u64| value % MESSAGE_COUNT == MESSAGE_COUNT - 1;
            Ok(read_values(run)?.iter().all(|values| values.last().is_some_and(is_last)))
        })
        .on_finish(|run| {
            let text = serde_json::to_string(&read_values(run)?)?;
            Ok(fs::write(run.get_results_directory().join(RESULT_FILE), text)?)
        })
}

#[derive(Default, Serialize, Deserialize)]
struct Recorder(Vec<u64>);

impl Actor for Recorder {
    const GROUP: u16 = 1;
    type Message = u64;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, &value: &u64) {
        let is_affected = (context.get_key(), value) == (7, 30);
        assert!(!(is_affected && Path::new(HANDLER_BUG_FILE).exists()), "planted handler bug");
        let build_number = std::hint::black_box(&BUILD_MARKER)[BUILD_MARKER.len() - 1] - b'0';
        self.0.push(value + u64::from(build_number) * MESSAGE_COUNT);
    }
}

fn supply_input(run: &Run) -> Result<()> {
    if Path::new(NO_INPUT_FILE).exists() {
        return Ok(());
    }
    for value in 0..MESSAGE_COUNT {
        for key in 0..ACTOR_COUNT {
            // In the middle of a round, so that the actors' counts differ.
            if (value, key) == (MESSAGE_COUNT / 2, ACTOR_COUNT / 2) {
                run.wait_until(|| {
                    ensure!(!Path::new(HOOK_BUG_FILE).exists(), "planted hook bug");
                    fs::write(HALFWAY_FILE, std::process::id().to_string())?;
                    Ok(!Path::new(HOLD_FILE).exists())
                })?;
            }
            let is_changed = value == 0 && Path::new(CHANGED_INPUT_FILE).exists();
            run.send(Address::<Recorder>::new(key), &(value + u64::from(is_changed)))?;
        }
    }
    Ok(())
}

fn read_values(run: &Run) -> Result<Vec<Vec<u64>>> {
    let addresses: Vec<_> = (0..ACTOR_COUNT).map(Address::<Recorder>::new).collect();
    let recorders = run.get_client().read_many(&addresses)?;
    Ok(recorders.into_iter().map(|recorder| recorder.unwrap_or_default().0).collect())
}
