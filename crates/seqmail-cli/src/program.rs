//! The entry point: an application with the subcommands.

use std::ffi::OsString;
use std::io::{self, Write};
use std::sync::Arc;

use anyhow::{Context, Result};
use clap::Parser;
use seqmail::App;

use crate::launch::hook_gate::run_hook;
use crate::{Command, CommandLine, Run};

/// An application as a command-line program, with the hooks that `launch` calls.
///
/// The hooks run in order, on the main thread of one process of one host. After a failure of that
/// host, an error or a checkpoint, they all run again from the start.
#[derive(Clone)]
pub struct Program {
    pub(crate) app: App,
    command_line: Option<CommandLine>,
    pub(crate) saved_code_command_line: Option<CommandLine>,
    pub(crate) seed: Option<u64>,
    pub(crate) input_hook: Option<Hook<()>>,
    pub(crate) continuation_hook: Option<Hook<()>>,
    pub(crate) fork_hook: Option<Hook<()>>,
    /// The keys of `[application]` whose changes `fork_hook` sends.
    pub(crate) fork_keys: Vec<String>,
    pub(crate) finish_condition: Option<Hook<bool>>,
    pub(crate) should_stop_steps: bool,
    pub(crate) results_hook: Option<Hook<()>>,
}

impl Program {
    pub fn new(app: App) -> Self {
        Self {
            app,
            command_line: None,
            saved_code_command_line: None,
            seed: None,
            input_hook: None,
            continuation_hook: None,
            fork_hook: None,
            fork_keys: Vec::new(),
            finish_condition: None,
            should_stop_steps: false,
            results_hook: None,
        }
    }

    /// Sets the hook that places graphs and supplies input with [`Run::send`].
    #[must_use]
    pub fn on_start(mut self, hook: impl Fn(&Run) -> Result<()> + Send + Sync + 'static) -> Self {
        self.input_hook = Some(wrap_hook(hook));
        self
    }

    /// Sets the hook that supplies the further input of a run that `launch --from` has started.
    /// The earlier runs' hooks precede it, each with its own configuration, and their input is
    /// skipped. Without it, `on_start` gets the new configuration. Steps are held until
    /// [`Run::release_steps`].
    #[must_use]
    pub fn on_continue(
        mut self,
        hook: impl Fn(&Run) -> Result<()> + Send + Sync + 'static,
    ) -> Self {
        self.continuation_hook = Some(wrap_hook(hook));
        self
    }

    /// Sets the hook that sends the changed parameters of a run that `launch --from-step` has
    /// started. Its messages are handled before that step. The input hook then continues, with the
    /// new configuration: see [`Run::send_with_config`]. `keys` are those of `[application]` whose
    /// changes the hook sends.
    #[must_use]
    pub fn on_fork(
        mut self,
        keys: impl IntoIterator<Item = impl Into<String>>,
        hook: impl Fn(&Run) -> Result<()> + Send + Sync + 'static,
    ) -> Self {
        self.fork_hook = Some(wrap_hook(hook));
        self.fork_keys = keys.into_iter().map(Into::into).collect();
        self
    }

    /// Sets the condition that ends the run. It is polled once all input has been accepted, and
    /// must stay true. Without one, the run lasts until a signal.
    #[must_use]
    pub fn finish_when(
        mut self,
        condition: impl Fn(&Run) -> Result<bool> + Send + Sync + 'static,
    ) -> Self {
        self.finish_condition = Some(wrap_hook(condition));
        self
    }

    /// Declares a model whose steps have no end. Once the finish condition holds, each actor type
    /// stops at the highest step that it has reached, and any vote may stay queued.
    #[must_use]
    pub fn stop_steps_at_finish(mut self) -> Self {
        self.should_stop_steps = true;
        self
    }

    /// Sets the hook that writes the application's own files to [`Run::get_results_directory`].
    #[must_use]
    pub fn on_finish(mut self, hook: impl Fn(&Run) -> Result<()> + Send + Sync + 'static) -> Self {
        self.results_hook = Some(wrap_hook(hook));
        self
    }

    /// Declares the seed of the actors' random numbers, if it is not in the configuration file.
    /// `launch` writes it to the results, and refuses to resume the run with another.
    #[must_use]
    pub fn set_seed(mut self, seed: u64) -> Self {
        self.seed = Some(seed);
        self
    }

    /// Sets the command that starts this program again. The default is the current executable,
    /// which is not enough for an interpreter.
    #[must_use]
    pub fn set_command_line(mut self, command_line: CommandLine) -> Self {
        self.command_line = Some(command_line);
        self
    }

    /// Sets the command that starts this program from a copy of its [`seqmail::Code::Files`].
    /// `launch` appends the copy's directory, and then the subcommand.
    #[must_use]
    pub fn set_saved_code_command_line(mut self, command_line: CommandLine) -> Self {
        self.saved_code_command_line = Some(command_line);
        self
    }

    /// Runs the subcommand in `arguments`, whose first element is the name for usage messages.
    ///
    /// Returns the exit status: 0 on success, 1 after an error, 2 after invalid arguments, and 75
    /// after a launch that a signal has interrupted.
    pub fn run_with_arguments(self, arguments: Vec<OsString>) -> u8 {
        #[derive(Parser)]
        #[command(about = "Runs and administers a seqmail cluster")]
        struct Arguments {
            #[command(subcommand)]
            command: Command,
        }
        parse_and_run(arguments, |Arguments { command }| command.run(self))
    }

    pub(crate) fn get_command_line(&self) -> Result<CommandLine> {
        (self.command_line.clone().map_or_else(CommandLine::from_current_executable, Ok))
            .context("cannot find this program's executable")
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

type Hook<T> = Arc<dyn Fn(&Run) -> Result<T> + Send + Sync>;

fn wrap_hook<T>(hook: impl Fn(&Run) -> Result<T> + Send + Sync + 'static) -> Hook<T> {
    Arc::new(move |run| run_hook(|| hook(run)))
}

pub(crate) fn report_error(error: anyhow::Error) -> u8 {
    let _ = writeln!(io::stderr(), "error: {error:#}");
    1
}
