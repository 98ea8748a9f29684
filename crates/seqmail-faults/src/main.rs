//! Fault tests that see a cluster as its users do. `docs/internals/fault-testing.md` lists the checks.

mod cell;
mod checker;
mod harness;
mod history;
mod load;
mod worker;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Records what clients send and get back while nodes fail, and checks it against the guarantees
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a local cluster, inject random faults under load, and check the histories
    Run(harness::RunOptions),
    /// Run the clients against a new cluster of this program's nodes, and write their histories
    Load(load::LoadOptions),
    /// Check the histories that `load` or `run` wrote
    Check {
        #[arg(long = "history-dir", value_name = "DIRECTORY")]
        history_directory: PathBuf,
    },
    #[command(hide = true)]
    Client(load::ClientOptions),
    #[command(flatten)]
    Standard(seqmail_cli::Command),
}

fn main() -> ExitCode {
    let run = |Arguments { command }| match command {
        Command::Run(options) => harness::run_faults(&options).map(|()| 0),
        Command::Load(options) => load::run_load(&options).map(|()| 0),
        Command::Check { history_directory } => {
            checker::check_directory(&history_directory).map(|()| 0)
        }
        Command::Client(options) => load::run_client(&options).map(|()| 0),
        Command::Standard(command) => command.run(worker::build_app()),
    };
    seqmail_cli::parse_and_run(std::env::args_os().collect(), run).into()
}
