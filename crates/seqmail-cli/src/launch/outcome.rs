//! The `outcome` subcommand, and the message with which a launcher exits.

use std::path::PathBuf;

use anyhow::Result;
use seqmail::{find_cause_line, summarize_error};

use super::history::find_latest_launch;
use super::records::{LaunchDirectory, Outcome, Status};
use crate::background_log::get_standard_error;
use crate::write_output;

#[derive(Debug, clap::Args)]
pub struct OutcomeArguments {
    /// The directory that was passed to `launch`
    #[arg(long = "run-dir", value_name = "DIRECTORY")]
    run_directory: PathBuf,
}

impl OutcomeArguments {
    /// Returns the exit status of the latest launch, or 3 if it has none.
    pub(crate) fn run(self) -> Result<u8> {
        let latest = self.run_directory.exists().then(|| find_latest_launch(&self.run_directory));
        let Some((launch, _)) = latest.transpose()?.flatten() else {
            write_output(format_args!("{} has no launch.\n", self.run_directory.display()))?;
            return Ok(NO_OUTCOME_STATUS);
        };
        let Some(outcome) = launch.read()? else {
            let number = launch.number;
            write_output(format_args!(
                "Launch {number} is still running, or all of its hosts were killed.\n"
            ))?;
            return Ok(NO_OUTCOME_STATUS);
        };
        write_output(format_outcome(&launch, &outcome))?;
        Ok(outcome.status.get_exit_status())
    }
}

pub const DATA_ON_DISKS: &str =
    "The run's data is on the hosts' disks. The same command on the same hosts continues it.\n";
/// The starts of the lines that the launcher appends to a failure's cause.
const ADVICE_STARTS: [&str; 4] = [
    "\nThe same command resumes",
    "\nNo checkpoint was written",
    "\nThe run cannot continue",
    "\nRestore that directory",
];
const NO_OUTCOME_STATUS: u8 = 3;

/// Returns the exit status.
pub fn report_outcome(launch: &LaunchDirectory, outcome: &Outcome) -> u8 {
    // The status must not depend on a pipe to `srun`, which dies with its host.
    get_standard_error().push_bytes(format_outcome(launch, outcome).as_bytes());
    outcome.status.get_exit_status()
}

pub fn format_outcome(launch: &LaunchDirectory, outcome: &Outcome) -> String {
    let (number, message) = (launch.number, &outcome.message);
    let mut text = match outcome.status {
        Status::Finished => format!("The run has finished. {message}\n"),
        Status::Paused => format!("Launch {number} has stopped: {message}\n"),
        Status::Interrupted => format!("Launch {number} was interrupted: {message}\n"),
        Status::Failed => format!("error: launch {number} failed: {message}\n"),
    };
    // A message that names `--abandon` is about a cluster that cannot continue.
    if outcome.is_cluster_needed && !message.contains("--abandon") {
        text += DATA_ON_DISKS;
    }
    text
}

/// Keeps the first line of a failure's cause and the line of its exception, as one line, and the advice
/// after it. The lines between them can quote a message.
pub fn summarize_outcome(outcome: &Outcome) -> Outcome {
    let message = &outcome.message;
    let advice_start = ADVICE_STARTS.iter().filter_map(|start| message.rfind(start)).max();
    let (cause, advice) = message.split_at(advice_start.unwrap_or(message.len()));
    let message = match cause.trim().split_once('\n').filter(|_| outcome.status == Status::Failed) {
        Some((first, _)) => {
            let last = summarize_error(find_cause_line(cause).unwrap_or_default());
            format!("{first} ... {last}{advice}\n`outcome` prints the whole error.")
        }
        None => message.clone(),
    };
    Outcome { message, ..outcome.clone() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failures_summary_has_its_exception_and_no_message() {
        let message = "actor A/0 is suspended: A/0 failed in handle\nInput: [1,\n 'secret']\n\
                       Traceback (most recent call last):\n  raise\nValueError: boom\n  shape: (2,)\nThe same command resumes the run.";
        let (status, checkpoint) = (Status::Failed, None);
        let outcome =
            Outcome { status, message: message.into(), is_cluster_needed: false, checkpoint };
        let expected = "actor A/0 is suspended: A/0 failed in handle ... ValueError: boom\n\
                        The same command resumes the run.\n`outcome` prints the whole error.";
        assert_eq!(summarize_outcome(&outcome).message, expected);
    }
}
