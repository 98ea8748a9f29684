//! The `outcome` subcommand, and the message with which a launcher exits.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};

use super::history::find_latest_launch;
use super::records::{LaunchDirectory, Outcome, Status};

#[derive(Debug, clap::Args)]
pub struct OutcomeArguments {
    /// The directory that was passed to `launch`
    #[arg(long = "run-dir", value_name = "DIRECTORY")]
    run_directory: PathBuf,
}

impl OutcomeArguments {
    /// Returns the exit status of the latest launch.
    pub(crate) fn run(self) -> Result<u8> {
        let (launch, _) = find_latest_launch(&self.run_directory)?
            .with_context(|| format!("{} has no launch", self.run_directory.display()))?;
        let outcome = launch.read()?.with_context(|| {
            format!("launch {} is still running, or all of its hosts were killed", launch.number)
        })?;
        Ok(report_outcome(&launch, &outcome))
    }
}

/// Returns the exit status.
pub fn report_outcome(launch: &LaunchDirectory, outcome: &Outcome) -> u8 {
    let (number, message) = (launch.number, &outcome.message);
    let mut text = match outcome.status {
        Status::Finished => format!("The run has finished. {message}\n"),
        Status::Interrupted => format!("Launch {number} was interrupted: {message}\n"),
        Status::Failed => format!("error: launch {number} failed: {message}\n"),
    };
    if outcome.is_cluster_needed {
        text += "The run's data is on the hosts' disks. The same command on the same hosts continues it.\n";
    }
    // The status must not depend on a pipe to `srun`, which dies with its host.
    let _ = io::stderr().write_all(text.as_bytes());
    outcome.status.get_exit_status()
}
