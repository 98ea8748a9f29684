//! The `seqmail` binary: the standard subcommands for the vote mesh, its benchmark and a demo.

mod mesh;
mod run;
mod verify;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

use run::options::{BenchOptions, DemoOptions};

/// Actors with exactly-once, ordered delivery across machine failures
#[derive(Parser)]
#[command(name = "seqmail", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run the vote mesh on a local cluster, kill a machine, and verify every vote
    Demo(DemoOptions),
    /// Run, measure and verify the vote mesh
    Bench(Box<BenchOptions>),
    #[command(flatten)]
    Standard(seqmail_cli::Command),
}

fn main() -> ExitCode {
    let result = match Arguments::parse().command {
        Command::Demo(options) => run::run_benchmark(options.into_bench_options()),
        Command::Bench(options) => run::run_benchmark(*options),
        Command::Standard(command) => {
            command.run(mesh::actor::build_app()).map(|()| ExitCode::SUCCESS)
        }
    };
    result.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
