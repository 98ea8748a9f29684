//! The entry point: an application with the subcommands.

use std::ffi::OsString;
use std::io::{self, Write};

use clap::Parser;
use seqmail::App;

use crate::{Command, CommandLine};

/// An application as a command-line program.
#[derive(Clone)]
pub struct Program {
    pub(crate) app: App,
    pub(crate) command_line: Option<CommandLine>,
}

impl Program {
    pub fn new(app: App) -> Self {
        Self { app, command_line: None }
    }

    /// Sets the command that starts this program again. The default is the current executable,
    /// which is not enough for an interpreter.
    #[must_use]
    pub fn set_command_line(mut self, command_line: CommandLine) -> Self {
        self.command_line = Some(command_line);
        self
    }

    /// Runs the subcommand in `arguments`, whose first element is the name for usage messages.
    ///
    /// Returns the exit status: 0 on success, 1 after an error, and 2 after invalid arguments.
    pub fn run_with_arguments(self, arguments: Vec<OsString>) -> u8 {
        #[derive(Parser)]
        #[command(about = "Runs and administers a seqmail cluster")]
        struct Arguments {
            #[command(subcommand)]
            command: Command,
        }
        parse_and_run(arguments, |Arguments { command }| command.run(self).map(|()| 0))
    }
}

impl From<App> for Program {
    fn from(app: App) -> Self {
        Self::new(app)
    }
}

/// Passes the parsed `arguments` to `run`, prints any error, and returns the exit status. It is for
/// a program that adds subcommands of its own.
pub fn parse_and_run<A: Parser>(
    arguments: Vec<OsString>,
    run: impl FnOnce(A) -> anyhow::Result<u8>,
) -> u8 {
    let exit_status = match A::try_parse_from(arguments) {
        Ok(arguments) => run(arguments).unwrap_or_else(report_error),
        Err(error) => {
            // A closed pipe is not worth a second error.
            let _ = error.print();
            error.exit_code() as u8
        }
    };
    // A host such as Python exits without flushing Rust's buffer.
    let _ = io::stdout().flush();
    exit_status
}

fn report_error(error: anyhow::Error) -> u8 {
    eprintln!("error: {error:#}");
    1
}
