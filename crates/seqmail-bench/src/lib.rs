//! The `seqmail` command: the standard subcommands for the vote mesh, its benchmark and a demo.

pub mod mesh;
pub mod run;
pub mod verify;

use std::ffi::OsString;

use clap::{Parser, Subcommand};
use seqmail::Code;
use seqmail_cli::{CommandLine, Program};

use run::options::{BenchOptions, DemoOptions};

/// Runs the subcommand in `arguments`, and returns the exit status. `command_line` must start a
/// process that calls this function again.
pub fn run_with_arguments(command_line: CommandLine, arguments: Vec<OsString>) -> u8 {
    seqmail_cli::parse_and_run(arguments, |Arguments { command }| match command {
        Command::Demo(options) => run::run_benchmark(options.into_bench_options(), command_line),
        Command::Bench(options) => run::run_benchmark(*options, command_line),
        Command::Standard(command) => {
            let mut app = mesh::actor::build_app();
            // The executable is then an interpreter, which says nothing about the mesh's code.
            if !command_line.arguments.is_empty() {
                app = app.set_code(Code::Declared(env!("CARGO_PKG_VERSION").to_owned()));
            }
            command.run(Program::new(app).set_command_line(command_line))
        }
    })
}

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
    Standard(Box<seqmail_cli::Command>),
}
