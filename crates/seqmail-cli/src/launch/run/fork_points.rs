//! Tracks the input hook's position relative to each fork of the run's history.
//!
//! A *fork point* is where the hook has repeated the input that the fork's snapshot had accepted. It
//! follows from the messages alone, so every driver finds the same one. The hook's own code has only
//! the newest parameters, so it cannot undo a fork. Earlier ones reach only the function that builds
//! one message before that point.

use std::borrow::Borrow;
use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{MutexGuard, PoisonError};

use anyhow::{Context, Result};
use seqmail::{Actor, ActorId, Address};
use serde::{Deserialize, Serialize};

use super::Run;
use crate::Config;
use crate::launch::origin::read_origin;
use crate::launch::parameters::find_changed_parameter;
use crate::launch::records::LaunchDirectory;
use crate::launch::shared_file::{create_directory, read_record};

pub(super) struct ForkPoint {
    step: u64,
    /// By recipient, the snapshot's messages that the hook has not repeated yet. Never 0.
    remaining_counts: HashMap<ActorId, u64>,
}

#[derive(Serialize, Deserialize)]
struct SnapshotInput {
    step: u64,
    accepted_counts: Vec<(ActorId, u64)>,
}

impl Run {
    /// Like [`Run::send`], for a message that depends on a key of `on_fork`. The hook must have paused
    /// the run. If the snapshot of `--from-step` has the message already, `build_message` gets the
    /// values that those keys had then, so it must do nothing but return the message.
    pub fn send_with_config<A: Actor, M: Borrow<A::Message>>(
        &self,
        recipient: Address<A>,
        build_message: impl FnOnce(&Config) -> Result<M>,
    ) -> Result<()> {
        let message = build_message(self.get_message_config(recipient.into())?)?;
        self.send(recipient, message.borrow())
    }

    /// For an interpreter: returns the argument of `build_message` in [`Run::send_with_config`].
    #[doc(hidden)]
    pub fn get_message_config(&self, recipient: ActorId) -> Result<&Config> {
        // Otherwise a snapshot could have it queued, and it would follow the messages of `on_fork`.
        let pause_step = self.get_pause_step().context(
            "run.send_with_parameters (in Rust, run.send_with_config) needs a pause, so that its \
             message takes effect at a known step. Call run.pause_steps or run.run_to_step first",
        )?;
        let points = self.lock_fork_points();
        let index = points.iter().position(|it| it.remaining_counts.contains_key(&recipient));
        let Some(index) = index else { return Ok(&self.config) };
        let get_config = |index| self.earlier_configs.get(index).unwrap_or(&*self.config);
        if pause_step >= points[index].step
            && let Some(key) = find_changed_parameter(get_config(index), get_config(index + 1))
        {
            return Err(self.shared.fail_launch(format!(
                "the snapshot of step {} has messages of the hook's pause at that step, with the \
                 old value of {key}, because its run was resumed there. Fork from another step",
                points[index].step
            )));
        }
        Ok(get_config(index))
    }

    /// Call before `on_fork`. Only the first driver's record is kept, which precedes any new input.
    pub(super) fn record_fork_point(&self, launch: &LaunchDirectory, number: usize) -> Result<()> {
        let sender = ActorId::for_client(Self::INPUT_NAME);
        let mut accepted_counts = self.shared.live_client.get_pair_counts(sender)?.accepted;
        accepted_counts.retain(|(_, count)| *count > 0);
        // A run that continues a fork has its record.
        let step = read_origin(&launch.run_directory)?.and_then(|it| it.fork_step).unwrap_or(0);
        let input = SnapshotInput { step, accepted_counts };
        create_directory(&launch.get_input_directory().join(DIRECTORY_NAME))?;
        launch.writer.publish_record(&build_record_path(launch, number), &input).map(drop)
    }

    /// Call after `on_fork`, and before the input hook.
    pub(in crate::launch) fn load_fork_points(
        &self,
        launch: &LaunchDirectory,
        fork_count: usize,
    ) -> Result<()> {
        for number in 1..=fork_count {
            let path = build_record_path(launch, number);
            let input: SnapshotInput =
                read_record(&path)?.with_context(|| format!("{} is missing", path.display()))?;
            let remaining_counts = input.accepted_counts.into_iter().collect();
            self.lock_fork_points().push(ForkPoint { step: input.step, remaining_counts });
        }
        Ok(())
    }

    /// Call before each input message.
    pub(super) fn advance_fork_points(&self, recipient: ActorId) {
        for point in self.lock_fork_points().iter_mut() {
            if let Some(count) = point.remaining_counts.get_mut(&recipient) {
                *count -= 1;
                if *count == 0 {
                    point.remaining_counts.remove(&recipient);
                }
            }
        }
    }

    /// Returns the step of the latest fork, once `on_fork` has run.
    pub(super) fn get_fork_step(&self) -> Option<u64> {
        self.lock_fork_points().last().map(|point| point.step)
    }

    /// Returns that of the latest fork, once `on_fork` has run.
    pub(super) fn find_fork_record_path(&self) -> Option<PathBuf> {
        let number = Some(self.lock_fork_points().len()).filter(|number| *number > 0)?;
        Some(build_record_path(self.shared.launch.get()?, number))
    }

    fn lock_fork_points(&self) -> MutexGuard<'_, Vec<ForkPoint>> {
        self.shared.fork_points.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

const DIRECTORY_NAME: &str = "forks";

fn build_record_path(launch: &LaunchDirectory, number: usize) -> PathBuf {
    launch.get_input_directory().join(DIRECTORY_NAME).join(format!("{number}.json"))
}
