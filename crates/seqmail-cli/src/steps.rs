//! The `pause`, `run-to-step` and `advance` subcommands.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use seqmail::{App, LimitOwner, RunLimits, StepControl, StepError, StepLimit};

use crate::arguments::{ClusterPath, parse_timeout};
use crate::write_output;

#[derive(Debug, clap::Args)]
pub struct PauseArguments {
    #[command(flatten)]
    connection: Connection,
    /// Pause each actor type at its own highest step, for types with different step rates
    #[arg(long = "each-type")]
    is_by_type: bool,
}

#[derive(Debug, clap::Args)]
pub struct RunToStepArguments {
    #[command(flatten)]
    connection: Connection,
    /// The first step that does not run, or one for each type, as in Fast=1000,Slow=100
    step: String,
}

#[derive(Debug, clap::Args)]
pub struct AdvanceArguments {
    #[command(flatten)]
    connection: Connection,
    /// The number of steps, or one for each type, as in Fast=10,Slow=1
    #[arg(default_value = "1")]
    count: String,
}

#[derive(Debug, clap::Args)]
struct Connection {
    #[command(flatten)]
    cluster: ClusterPath,
    /// How long to wait without progress
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_timeout)]
    timeout: Duration,
}

impl PauseArguments {
    pub(crate) fn run(self, app: &App) -> Result<()> {
        self.connection.pause_run(app, |control| match self.is_by_type {
            true => control.pause_each_type(),
            false => control.pause_steps(),
        })
    }
}

impl RunToStepArguments {
    pub(crate) fn run(self, app: &App) -> Result<()> {
        let limit = StepLimit::parse(&self.step, app)?;
        self.connection.pause_run(app, |control| control.run_to_step(limit))
    }
}

impl AdvanceArguments {
    pub(crate) fn run(self, app: &App) -> Result<()> {
        let count = StepLimit::parse(&self.count, app)?;
        // This process cannot tell whether it repeats a command that has raised the limit.
        let client = self.connection.cluster.connect(self.connection.timeout)?;
        if let RunLimits { step_limits: Some(limits), are_timers_held: false, .. } =
            client.get_run_limits(LimitOwner::Client)?
        {
            bail!(
                "the run has not paused at its limit, {}, which an interrupted `advance` may have \
                 set. Use `run-to-step` with the step that you need",
                app.display_steps(&limits)
            );
        }
        self.connection.pause_run(app, |control| control.advance_steps(count))
    }
}

impl Connection {
    fn pause_run<T>(
        &self,
        app: &App,
        pause: impl FnOnce(StepControl<'_>) -> Result<T, StepError>,
    ) -> Result<()> {
        let client = self.cluster.connect(self.timeout)?;
        let control = client.control_steps(app);
        pause(control)?;
        let limits = control.get_step_limits()?.context("another client has released the steps")?;
        let steps = app.display_steps(&limits);
        write_output(format_args!("The run is paused at {steps}, until `continue`.\n"))
    }
}
