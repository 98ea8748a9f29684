//! Runs a program and its hooks in one process, on a `MemoryCluster`.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use seqmail::testing::MemoryCluster;
use seqmail::{
    ActorFault, App, Checkpoint, Client, ExportedTable, LimitOwner, Received, RunLimits,
    StepControl, StepLimit, StoredOutputs,
};

use super::driver::backlog_poller::RunControl;
use super::driver::finishing::reach_final_cut;
use super::output_log::list_stream_names;
use super::records::StopRequest;
use super::run::{Run, poll_with_client};
use crate::{Config, Program};

/// A program on the production runtime, without processes, sockets or journals. Its handlers run on
/// the thread that calls it, and only during a call. Time is simulated, so no timer makes it wait.
///
/// The first failed turn fails the call that has run it. Reads still work, and the next call that
/// runs the model repeats that turn.
pub struct Simulation {
    /// First, so that its tasks end before their clients do.
    cluster: MemoryCluster,
    program: Program,
    client: Arc<Client>,
    run: Run,
    input: Arc<InputProgress>,
    /// By the name of their client.
    outputs: BTreeMap<String, Arc<Mutex<Vec<Received>>>>,
}

#[derive(Default)]
struct InputProgress {
    has_ended: AtomicBool,
    is_complete: AtomicBool,
}

impl Simulation {
    /// Starts the input hook, which continues whenever the model runs. The steps are limited to 0,
    /// or to those that `checkpoint` has reached. A program with a checkpoint must have no input hook.
    pub fn start(
        program: impl Into<Program>,
        config: Config,
        checkpoint: Option<&Checkpoint>,
        results_directory: PathBuf,
    ) -> Result<Self> {
        let simulation = Self::create(program.into(), config, checkpoint, results_directory)?;
        simulation.wait_for_start().map(|()| simulation)
    }

    /// For an interpreter: the part of [`Simulation::start`] that runs no handler and no hook.
    #[doc(hidden)]
    pub fn create(
        program: Program,
        config: Config,
        checkpoint: Option<&Checkpoint>,
        results_directory: PathBuf,
    ) -> Result<Self> {
        // Only a run directory has what the hook has read, and the parameters that it had then.
        ensure!(
            checkpoint.is_none() || program.input_hook.is_none(),
            "on_start cannot continue from a checkpoint in a simulation. Start without it (in \
             Python, should_call_on_start=False) and send any further input yourself, or fork the \
             run with `launch --from RUN --from-step N`"
        );
        let (app, options) = (&program.app, config.build_node_options(PathBuf::new())?);
        let cluster = MemoryCluster::start(app, &options, checkpoint)?;
        let client = Client::connect(cluster.get_file(), app, CLIENT_NAME)?;
        let connect_stream = |client_name: String| {
            Client::connect(cluster.get_file(), app, &client_name)
                .map(|client| (client_name, client))
        };
        let streams = list_stream_names(app).into_iter().map(connect_stream);
        let streams = streams.collect::<Result<Vec<_>, _>>()?;
        let run = Run::connect(&cluster.get_hook_file(), app, config, results_directory)?;
        let control = client.control_steps(app);
        let limits = has_steps(app).then(|| control.freeze_at_highest_steps(true)).transpose()?;
        control.apply_limits(limits.as_ref())?;
        let (input, mut outputs) = (Arc::<InputProgress>::default(), BTreeMap::new());
        let (hook, own_run, progress) = (program.input_hook.clone(), run.clone(), input.clone());
        cluster.spawn_hook(move || {
            let result =
                hook.map_or(Ok(()), |hook| hook(&own_run).and_then(|()| own_run.close_input()));
            progress.has_ended.store(true, Ordering::Relaxed);
            progress.is_complete.store(result.is_ok(), Ordering::Relaxed);
            result.map_err(|error| format!("the input hook failed: {error:#}"))
        });
        for (name, client) in streams {
            let list = Arc::clone(outputs.entry(name).or_default());
            cluster.spawn_task(move || {
                collect_outputs(&client, &list).map_err(|it| format!("{it:#}"))
            });
        }
        Ok(Self { cluster, program, client: Arc::new(client), run, input, outputs })
    }

    /// For an interpreter: lets the input hook run until it ends or waits for steps.
    #[doc(hidden)]
    pub fn wait_for_start(&self) -> Result<()> {
        self.continue_turns()?;
        for _ in 0..START_DURATION.as_millis() / POLL_INTERVAL.as_millis() {
            if self.input.has_ended.load(Ordering::Relaxed) {
                break;
            }
            self.client.sleep(POLL_INTERVAL)?;
        }
        self.wait_until_idle()
    }

    pub fn get_cluster(&self) -> &MemoryCluster {
        &self.cluster
    }

    /// Returns a client for sends, requests and reads. Actors run while one of its calls blocks.
    pub fn get_client(&self) -> &Arc<Client> {
        &self.client
    }

    /// Returns the client's step control. The model continues after a failed turn.
    pub fn control_steps(&self) -> Result<StepControl<'_>> {
        self.continue_turns().map(|()| self.client.control_steps(&self.program.app))
    }

    /// Short for [`StepControl::run_to_step`].
    pub fn run_to_step(&self, limit: impl Into<StepLimit>) -> Result<()> {
        Ok(self.control_steps()?.run_to_step(limit)?)
    }

    /// Lets `duration` of simulated time pass. The step limit stays, and timers fire unless a pause holds them.
    pub fn run_for(&self, duration: Duration) -> Result<()> {
        self.continue_turns()?;
        Ok(self.client.sleep(duration)?)
    }

    /// Runs until every message is handled or waits for steps, so that a read shows its effects.
    /// After a failed turn it does nothing.
    pub fn wait_until_idle(&self) -> Result<()> {
        match self.cluster.are_turns_held()? {
            true => Ok(()),
            false => self.drain_messages(),
        }
    }

    /// Removes the step limit, and runs the remaining hooks as `launch` does.
    pub fn finish(&self) -> Result<()> {
        let Program { finish_condition, results_hook, should_stop_steps, .. } = &self.program;
        let is_finished =
            finish_condition.as_ref().context("the program has no finish condition")?;
        self.control_steps()?.release_steps()?;
        let mut wait = ProgressWatch::new(self);
        poll_with_client(&self.client, || {
            let has_ended = self.input.has_ended.load(Ordering::Relaxed);
            let is_complete = self.input.is_complete.load(Ordering::Relaxed);
            ensure!(is_complete || !has_ended, "the input hook has failed");
            if is_complete && is_finished(&self.run).context("the finish condition failed")? {
                return Ok(true);
            }
            let cause =
                if is_complete { "the finish condition is false" } else { "the input hook waits" };
            wait.check_progress(cause).map(|()| false)
        })?;
        let result = reach_final_cut(self, *should_stop_steps);
        // The hook's requests may need timers, and the caller may continue the model.
        let limits = self.client.get_run_limits(LimitOwner::Launch)?;
        self.client
            .set_run_limits(LimitOwner::Client, &RunLimits::from_step_limits(limits.step_limits))?;
        self.apply_limits(&RunLimits::NONE)?;
        result?.map_err(|error| anyhow!(StopRequest::from(error).reason))?;
        self.check_suspensions()?;
        let write_results = results_hook.as_deref().unwrap_or(&|_| Ok(()));
        write_results(&self.run).context("the results hook failed")
    }

    /// Returns the outputs to [`Run::RESULTS_NAME`] so far.
    pub fn list_outputs(&self) -> Result<Vec<Received>> {
        self.client.sleep(DELIVERY_DURATION)?;
        Ok(lock_outputs(&self.outputs[Run::RESULTS_NAME]).clone())
    }

    /// Like `export --run-dir`: writes the states, the outputs and the recordings. Those that were
    /// stored before the checkpoint are left out.
    pub fn export_results(&self, directory: impl AsRef<Path>) -> Result<Vec<ExportedTable>> {
        let open_stream = |(name, list): (&String, &Arc<Mutex<Vec<Received>>>)| {
            // The cut precedes the first read, and may include further outputs.
            let list = list.clone();
            let outputs = (1..).map(move |number: u64| {
                let list = lock_outputs(&list);
                let first_number = list.first().map_or(u64::MAX, |output| output.number);
                let output =
                    number.checked_sub(first_number).and_then(|index| list.get(index as usize));
                output.cloned().map_or_else(Received::mark_lost, Ok)
            });
            StoredOutputs { client_name: name.clone(), outputs: Box::new(outputs) }
        };
        let streams = self.outputs.iter().map(open_stream).collect();
        Ok(self.client.export_results_with_outputs(&self.program.app, directory, streams)?)
    }

    fn continue_turns(&self) -> Result<()> {
        if self.cluster.are_turns_held()? {
            for (actor, _) in self.client.list_suspended_actors()? {
                self.client.resume(actor)?;
            }
            self.cluster.continue_turns()?;
        }
        Ok(())
    }

    fn drain_messages(&self) -> Result<()> {
        let (limits, timeout) = (&RunLimits::FROZEN, self.get_timeout());
        let (start, mut progress) = (self.cluster.get_elapsed(), None);
        poll_with_client(&self.client, || {
            let (backlog, now) =
                (self.client.measure_backlog(&self.program.app)?, self.cluster.get_elapsed());
            progress.take_if(|(count, _)| *count != backlog.handled_count);
            let (_, time) = *progress.get_or_insert((backlog.handled_count, now));
            if backlog.is_idle(limits)
                || self.client.is_backlog_blocked(&backlog, limits, now - time)?
            {
                return Ok(true);
            }
            self.check_suspensions()?;
            ensure!(
                now - start < timeout,
                "messages are still unhandled after {timeout:?} of simulated time"
            );
            Ok(false)
        })
    }

    /// The runtime can suspend an actor without a turn.
    fn check_suspensions(&self) -> Result<()> {
        let nodes = self.client.get_status()?.nodes.into_iter().flat_map(|node| node.status);
        for fault in nodes.flat_map(|node| node.shards).flat_map(|shard| shard.faults) {
            if let ActorFault::Suspended { actor, error } = fault {
                bail!("actor {} is suspended: {error}", self.program.app.format_address(actor));
            }
        }
        Ok(())
    }

    fn get_timeout(&self) -> Duration {
        self.run.get_config().get_launch_settings().client_timeout.0
    }
}

impl RunControl for Simulation {
    fn get_client(&self) -> &Client {
        &self.client
    }

    fn get_app(&self) -> &App {
        &self.program.app
    }

    fn get_finish_timeout(&self) -> Duration {
        self.run.get_config().get_launch_settings().finish_timeout.0
    }

    fn get_time(&self) -> Duration {
        self.cluster.get_elapsed()
    }

    fn apply_limits(&self, limits: &RunLimits) -> Result<()> {
        Ok(self.client.set_run_limits(LimitOwner::Launch, limits)?)
    }

    fn wait_until_running(&self) -> Result<()> {
        self.check_suspensions()
    }
}

impl Deref for Simulation {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}

/// Ends a wait that only a turn could end, once no turn can run any more.
struct ProgressWatch<'a> {
    simulation: &'a Simulation,
    batch_count: u64,
    changed_at: Duration,
}

impl<'a> ProgressWatch<'a> {
    fn new(simulation: &'a Simulation) -> Self {
        Self { simulation, batch_count: 0, changed_at: simulation.cluster.get_elapsed() }
    }

    fn check_progress(&mut self, cause: &str) -> Result<()> {
        let Simulation { cluster, client, program, .. } = self.simulation;
        let (batch_count, now) = (cluster.get_batch_count()?, cluster.get_elapsed());
        let timeout = self.simulation.get_timeout();
        if std::mem::replace(&mut self.batch_count, batch_count) != batch_count {
            self.changed_at = now;
        } else if now - self.changed_at >= timeout {
            self.simulation.check_suspensions()?;
            ensure!(
                cluster.find_next_wakeup()?.is_some()
                    || client.measure_backlog(&program.app)?.has_timers,
                "{cause}, and no actor has run for launch.client_timeout ({timeout:?}) of simulated time"
            );
            self.changed_at = now;
        }
        Ok(())
    }
}

const CLIENT_NAME: &str = "simulation";
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// An input hook that takes longer waits for steps.
const START_DURATION: Duration = Duration::from_secs(2);
/// Much longer than the commits between a turn and the client that gets its output.
const DELIVERY_DURATION: Duration = Duration::from_millis(500);

fn has_steps(app: &App) -> bool {
    app.get_groups().any(|info| !info.voter_groups.is_empty())
}

fn collect_outputs(client: &Client, outputs: &Mutex<Vec<Received>>) -> Result<()> {
    loop {
        if let Some(output) = client.receive_timeout(Duration::from_secs(3600))? {
            client.start_acknowledge(output.number)?;
            lock_outputs(outputs).push(output);
        }
    }
}

fn lock_outputs(outputs: &Mutex<Vec<Received>>) -> MutexGuard<'_, Vec<Received>> {
    outputs.lock().unwrap_or_else(PoisonError::into_inner)
}
