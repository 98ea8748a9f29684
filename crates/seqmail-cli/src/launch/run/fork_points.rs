//! Tracks the input hook's position relative to each fork of the run's history.
//!
//! A *fork point* is where the hook has repeated the input that the fork's snapshot had accepted. It
//! follows from the messages alone, so every driver finds the same one. Later messages follow those
//! of `on_fork`, and would undo them if they carried a parameter that the hook has read earlier.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::sync::{MutexGuard, PoisonError};

use anyhow::{Context, Result};
use seqmail::ActorId;
use serde::{Deserialize, Serialize};

use super::Run;
use crate::Config;
use crate::launch::parameters::find_changed_parameter;
use crate::launch::records::LaunchDirectory;
use crate::launch::shared_file::{create_directory, read_record};

pub(super) struct ForkPoint {
    /// By recipient, the snapshot's messages that the hook has not repeated yet. Never 0.
    remaining_counts: HashMap<ActorId, u64>,
    /// The recipients of `on_fork`.
    changed_actors: HashSet<ActorId>,
    /// A key that the fork changes, if the hook's last `get_original_config` lacked that change.
    outdated_key: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct SnapshotInput {
    accepted_counts: Vec<(ActorId, u64)>,
}

impl Run {
    /// Returns the configuration for the hook's next message. While the hook repeats the input of
    /// the snapshot of `--from-step`, that lacks the changes that `on_fork` has sent.
    ///
    /// Call it again for later messages. One to a recipient of `on_fork` fails the launch if the
    /// last result is outdated.
    pub fn get_original_config(&self) -> &Config {
        let mut points = self.lock_fork_points();
        let passed_count = points.iter().take_while(|it| it.remaining_counts.is_empty()).count();
        for (index, (point, configs)) in
            points.iter_mut().zip(self.original_configs.windows(2)).enumerate()
        {
            point.outdated_key =
                find_changed_parameter(&configs[0], &configs[1]).filter(|_| index >= passed_count);
        }
        &self.original_configs[passed_count.min(self.original_configs.len() - 1)]
    }

    /// Call before `on_fork`. Only the first driver's record is kept, which precedes any new input.
    pub(super) fn record_fork_point(&self, launch: &LaunchDirectory, number: usize) -> Result<()> {
        let input = SnapshotInput { accepted_counts: self.list_accepted_counts(Self::INPUT_NAME)? };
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
            let changes = self.list_accepted_counts(&format_fork_name(number))?;
            self.lock_fork_points().push(ForkPoint {
                remaining_counts: input.accepted_counts.into_iter().collect(),
                changed_actors: changes.into_iter().map(|(recipient, _)| recipient).collect(),
                outdated_key: None,
            });
        }
        Ok(())
    }

    /// Call before each hook.
    pub(super) fn clear_outdated_keys(&self) {
        self.lock_fork_points().iter_mut().for_each(|point| point.outdated_key = None);
    }

    /// Call before each input message.
    pub(super) fn advance_fork_points(&self, recipient: ActorId) -> Result<()> {
        for point in self.lock_fork_points().iter_mut() {
            if let Some(count) = point.remaining_counts.get_mut(&recipient) {
                *count -= 1;
                if *count == 0 {
                    point.remaining_counts.remove(&recipient);
                }
            } else if let Some(key) = &point.outdated_key
                && point.changed_actors.contains(&recipient)
            {
                return Err(self.shared.fail_launch(format!(
                    "the hook's next message to actor {} follows that of on_fork and may undo it: \
                     the hook has read the parameter {key} only before the fork changed it. Call \
                     run.parse_original_parameters (in Rust, run.get_original_config()) again \
                     before that message, and derive the message from the result, unless it is \
                     independent of {key}",
                    self.shared.app.format_address(recipient)
                )));
            }
        }
        Ok(())
    }

    fn list_accepted_counts(&self, client_name: &str) -> Result<Vec<(ActorId, u64)>> {
        let counts = self.shared.live_client.get_pair_counts(ActorId::for_client(client_name))?;
        Ok(counts.accepted.into_iter().filter(|(_, count)| *count > 0).collect())
    }

    fn lock_fork_points(&self) -> MutexGuard<'_, Vec<ForkPoint>> {
        self.shared.fork_points.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

const DIRECTORY_NAME: &str = "forks";

/// Returns the name of the client that sends the messages of `on_fork`.
pub(super) fn format_fork_name(number: usize) -> String {
    format!("launch-fork-{number}")
}

fn build_record_path(launch: &LaunchDirectory, number: usize) -> PathBuf {
    launch.get_input_directory().join(DIRECTORY_NAME).join(format!("{number}.json"))
}
