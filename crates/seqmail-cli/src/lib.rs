//! The seqmail subcommands, for any application binary.
//!
//! Call [`run`] as the whole of `main`, or flatten [`Command`] into your own `clap` subcommands.

mod address_list;
mod administration;
#[cfg(feature = "mimalloc")]
mod allocator;
mod arguments;
mod background_log;
mod checkpoint;
mod config;
mod dashboard;
mod debug;
mod format;
mod host_list;
mod inspect;
mod journal;
mod launch;
pub mod local_cluster;
mod node;
mod path_expansion;
mod process;
mod program;
mod results;
mod setup;
mod status;
mod steps;
#[cfg(test)]
mod test_support;

use std::fmt::Display;
use std::io::{self, ErrorKind, IsTerminal, Write};
use std::process::ExitCode;

use anyhow::{Context, Result};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use crate::launch::child_signals::{ProcessKind, handle_stop_signals};

pub use config::Config;
#[doc(hidden)]
pub use launch::child_signals::wrap_signal_action;
pub use launch::{PendingReply, RecordFunction, RecordedCall, Run, Simulation};
pub use path_expansion::expand_path;
pub use process::CommandLine;
pub use program::{Program, parse_and_run};

/// Private decoders, for `fuzz/`.
#[cfg(feature = "fuzzing")]
#[doc(hidden)]
pub mod fuzzing {
    pub use crate::host_list::{Host, parse_host_list};
    pub use crate::launch::input_log::{CallKind, InputLog};
    pub use crate::launch::output_log::{decode_file, encode_file};
}

/// Runs the subcommand on the command line, for an `App` or a [`Program`].
///
/// [`Program::run_with_arguments`] lists the exit statuses.
pub fn run(program: impl Into<Program>) -> ExitCode {
    program.into().run_with_arguments(std::env::args_os().collect()).into()
}

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Run the application from its start to its results. The command is the same on every machine
    Launch(launch::LaunchArguments),
    /// Print how the latest launch ended, and exit with its status, or with 3 if it has not ended
    Outcome(launch::OutcomeArguments),
    #[command(hide = true)]
    Drive(launch::DriveArguments),
    /// Write a new cluster file: the node addresses and the cluster's key
    Init(setup::InitArguments),
    /// Run a node until it is killed. The command is the same on every machine
    Node(node::NodeArguments),
    /// Create the cluster from the running nodes, once in its life
    Create(setup::CreateArguments),
    /// Show the run's health, nodes and faults. The exit status is 0 if it is healthy or finished
    Status(status::StatusArguments),
    /// List the run's failures, stalls and restarts, with their times, machines and costs
    Events(status::EventsArguments),
    /// Show one actor: its nodes, state, mailbox, timers, step, pairs and error
    Inspect(inspect::InspectArguments),
    /// Repeat an actor's failed turn in this process, for a debugger. The run does not change
    Debug(debug::DebugArguments),
    /// Serve a live web page and Prometheus metrics, on loopback by default
    Dashboard(dashboard::DashboardArguments),
    /// Move all data off a node, so that it can stop without a failover
    ///
    /// It is refused unless two machines remain, or three if the node is one of at least three
    /// controller members.
    Drain(administration::DrainArguments),
    /// Stop waiting for machines that are gone for good
    ///
    /// If such a machine still has its disk and another machine has an old copy of its own, the run
    /// continues without commits that only the first one holds. The run stops if that one returns.
    DeclareLost(administration::DeclareLostArguments),
    /// Give up one of two conflicting histories, so that the other continues
    ///
    /// The sends that only that generation has accepted are lost. Its journals stay on disk.
    DiscardGeneration(administration::DiscardGenerationArguments),
    /// Let suspended actors run again
    ///
    /// Each starts with the input on which it failed. If a listed actor is not suspended, none is
    /// resumed.
    Resume(administration::ResumeArguments),
    /// Write a consistent checkpoint of the running cluster
    Checkpoint(checkpoint::CheckpointArguments),
    /// Create the cluster from a checkpoint, on any number of empty nodes. Repeat it if interrupted
    Restore(checkpoint::RestoreArguments),
    /// Pause the steps at the highest one that an actor has reached
    Pause(steps::PauseArguments),
    /// Let the steps before a given one run, and pause there
    RunToStep(steps::RunToStepArguments),
    /// Let a paused run take one or more further steps
    Advance(steps::AdvanceArguments),
    /// Let a cluster run again after `pause` or `checkpoint --stop`
    Continue(checkpoint::ContinueArguments),
    /// Reconcile the accepted and handled messages of every pair. Fails on any mismatch
    Audit(results::AuditArguments),
    /// Write the actors' states and outputs as Parquet files, for pandas
    Export(results::ExportArguments),
    /// Inspect a stopped node's journal
    #[command(subcommand)]
    Journal(journal::JournalCommand),
}

impl Command {
    /// Returns the exit status. Logs to standard error, unless the program has set a `tracing` subscriber.
    pub fn run(self, program: impl Into<Program>) -> Result<u8> {
        start_logging()?;
        let result = self.run_subcommand(program.into());
        background_log::get_standard_error().wait_until_written();
        result
    }

    fn run_subcommand(self, program: Program) -> Result<u8> {
        #[cfg(feature = "mimalloc")]
        allocator::configure_allocator();
        if matches!(self, Self::Node(_) | Self::Drive(_)) {
            process::lifeline::bind_forked_children().context("cannot install fork handlers")?;
        }
        let launched_kind = match &self {
            Self::Node(arguments) if arguments.is_launched() => Some(ProcessKind::Node),
            Self::Drive(_) => Some(ProcessKind::Driver),
            _ => None,
        };
        launched_kind.map_or(Ok(()), handle_stop_signals).context("cannot handle signals")?;
        #[cfg(feature = "mimalloc")]
        if matches!(self, Self::Node(_)) {
            allocator::start_peak_limiter().context("cannot start the allocator's thread")?;
        }
        let app = &program.app;
        let result = match self {
            Self::Launch(arguments) => return arguments.run(&program),
            Self::Outcome(arguments) => return arguments.run(),
            Self::Drive(arguments) => arguments.run(&program),
            Self::Init(arguments) => arguments.run(),
            Self::Node(arguments) => arguments.run(app),
            Self::Create(arguments) => arguments.run(),
            Self::Status(arguments) => return arguments.run(app),
            Self::Events(arguments) => arguments.run(app),
            Self::Inspect(arguments) => arguments.run(app),
            Self::Debug(arguments) => arguments.run(app),
            Self::Dashboard(arguments) => arguments.run(app),
            Self::Drain(arguments) => arguments.run(),
            Self::DeclareLost(arguments) => arguments.run(),
            Self::DiscardGeneration(arguments) => arguments.run(),
            Self::Resume(arguments) => arguments.run(app),
            Self::Checkpoint(arguments) => arguments.run(),
            Self::Restore(arguments) => arguments.run(app),
            Self::Pause(arguments) => arguments.run(app),
            Self::RunToStep(arguments) => arguments.run(app),
            Self::Advance(arguments) => arguments.run(app),
            Self::Continue(arguments) => arguments.run(app),
            Self::Audit(arguments) => arguments.run(app),
            Self::Export(arguments) => arguments.run(app),
            Self::Journal(command) => command.run(),
        };
        result.map(|()| 0)
    }
}

/// Not `RUST_LOG`: a value that is meant for another program would hide a node's errors.
const LOG_VARIABLE: &str = "SEQMAIL_LOG";

fn start_logging() -> Result<()> {
    let filter = match std::env::var(LOG_VARIABLE) {
        Ok(value) if !value.is_empty() => {
            value.parse().with_context(|| format!("invalid {LOG_VARIABLE} {value:?}"))?
        }
        _ => Targets::new().with_default(LevelFilter::INFO),
    };
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(|| background_log::get_standard_error().clone())
        .with_ansi(io::stderr().is_terminal());
    let _ = tracing_subscriber::registry().with(filter).with(layer).try_init();
    Ok(())
}

/// Unlike `print!`, this does not panic when a reader such as `head` closes the pipe.
fn write_output(text: impl Display) -> Result<()> {
    match write!(io::stdout(), "{text}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}
