//! The driver: a process that creates the cluster, calls the hooks and publishes the outcome.
//!
//! Every step can be repeated by the next driver, from any point at which this one dies. Write to
//! the run directory only through `launch.directory`, whose writer fails once this one is replaced.

pub(super) mod backlog_poller;
pub(super) mod fence;
pub(super) mod finishing;
pub(super) mod result_capture;
pub(super) mod results_directory;
pub(super) mod snapshot_files;

mod foreign_stop;
mod open_files;
mod periodic_checkpoint;
mod result_links;
mod step_hold;
mod step_schedule;
mod stored_outputs;

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;

use anyhow::{Context, Result, anyhow};
use seqmail::{
    App, Checkpoint, CheckpointError, Client, ClientError, ClusterFile, CreationError, LimitOwner,
    RunLimits, TableKind,
};

use self::fence::{acquire_files, fence_earlier_clients, install_client_fence};
use self::finishing::FinalCut;
use self::result_capture::wait_for_writes;
use self::results_directory::ResultsDirectory;
use self::step_hold::StepHold;
use super::Launch;
use super::code::{check_own_code, get_code_record_path, write_code_history};
use super::events::EventCopier;
use super::hook_gate::HookHold;
use super::latest_checkpoint::get_checkpoint_name;
use super::lease::Terms;
use super::monitor::{Monitor, spawn_final_task, start_checkpoints};
use super::origin::{find_unsent_change, supply_fork_input, supply_input};
use super::outage::{
    exit_after_outage, is_storage_error, retry_storage_errors, start_outage_reporter,
};
use super::output_log::Gaps;
use super::output_sessions::check_checkpoint;
use super::parameters::{record_parameters, write_labels};
use super::plots::Plots;
use super::records::{
    CLUSTER_FILE_NAME, Created, LaunchDirectory, Outcome, Status, StopRequest, StopStep, Stopped,
};
use super::run::{RepeatedPause, Run, poll_until};
use super::saved_run::SavedRun;
use super::shared_file::{create_directory, link_file};
use super::snapshots::{StepArguments, add_snapshot};
use super::stalls::HookActivity;
use crate::process::detach_stdin;
use crate::{Config, Program};

#[derive(Debug, clap::Args)]
pub struct DriveArguments {
    #[arg(long = "run-dir")]
    run_directory: PathBuf,
    #[arg(long)]
    launch: u32,
    #[arg(long)]
    term: u32,
    /// Each host that the launcher's command declares lost, as HOST=START_ID
    #[arg(long = "declare-lost")]
    lost_hosts: Vec<String>,
    #[command(flatten)]
    steps: StepArguments,
}

impl DriveArguments {
    pub(crate) fn run(self, program: &Program) -> Result<()> {
        detach_stdin()?;
        let driver = match self.connect_driver(program) {
            Err(error) if is_storage_error(&error) => exit_after_outage(&error),
            result => result?,
        };
        let Some(driver) = driver else { return Ok(()) };
        // The panic hook has printed the message, which the other hosts should report too.
        let result = catch_unwind(AssertUnwindSafe(|| driver.drive(program)));
        let result = result.unwrap_or_else(|payload| Err(describe_panic(&*payload)));
        result.or_else(|error| driver.record_failure(error))
    }

    /// Returns `None` if the driver has been replaced already.
    fn connect_driver(&self, program: &Program) -> Result<Option<Arc<Driver>>> {
        let mut directory = LaunchDirectory::new(&self.run_directory, self.launch);
        let terms = Terms::open(&directory)?;
        if !acquire_files(&mut directory, &terms, self.term)? {
            return Ok(None);
        }
        let results = ResultsDirectory::new(&directory, self.term);
        let plan = directory.read()?.context("the launch has no plan")?;
        let launch =
            Launch { config: Config::load(&directory.get_config_path())?, directory, plan };
        let cluster = ClusterFile::load(&launch.get_cluster_launch().get_cluster_path())?;
        start_outage_reporter(cluster.clone())?;
        install_client_fence(launch.get_cluster_launch(), &cluster, &program.app)?;
        let client = Client::connect_anonymous(&cluster)?;
        client.set_timeout(launch.config.get_launch_settings().client_timeout.0);
        Ok(Some(Arc::new(Driver {
            events: EventCopier::new(launch.get_cluster_launch(), &cluster)?,
            launch,
            app: program.app.clone(),
            cluster,
            client,
            results,
            terms,
            term: self.term,
            lost_hosts: self.lost_hosts.clone(),
            steps: self.steps.clone(),
            hook_activity: Arc::default(),
            plots: Plots::default(),
            repeated_pause: RepeatedPause::default(),
            failure_advice: Mutex::default(),
            ending: Mutex::default(),
        })))
    }
}

pub struct Driver {
    pub launch: Launch,
    pub app: App,
    pub cluster: ClusterFile,
    pub client: Client,
    pub lost_hosts: Vec<String>,
    steps: StepArguments,
    pub results: ResultsDirectory,
    pub events: EventCopier,
    pub hook_activity: Arc<HookActivity>,
    plots: Plots,
    repeated_pause: RepeatedPause,
    terms: Terms,
    pub term: u32,
    /// While the cluster waits for a host, any thread's call may be the first to time out.
    failure_advice: Mutex<Option<String>>,
    /// Held while the final checkpoint is written, so that no other thread exits meanwhile.
    ending: Mutex<()>,
}

impl Driver {
    /// Returns `error`, unless the launch has ended: a hook fails once the cluster has stopped.
    /// Exits the process if the cause may be an outage of the run directory.
    pub fn record_failure(&self, error: anyhow::Error) -> Result<()> {
        let guard = self.lock_ending();
        if let Ok(Some(Outcome { .. })) = self.launch.directory.read() {
            return Ok(());
        }
        // A stop must end, even if its checkpoint never fits.
        let is_stopping = matches!(self.launch.directory.read(), Ok(Some(StopRequest { .. })));
        if (is_storage_error(&error) && !is_stopping)
            || self.launch.directory.check_storage().is_err()
        {
            self.terms.record_outage(self.term, &format!("{error:#}"));
            drop(guard);
            return self.stop_after_outage(error).or_else(|error| {
                let _guard = self.lock_ending();
                exit_after_outage(&error)
            });
        }
        let error = match &*self.lock_failure_advice() {
            Some(advice) => anyhow!("{error:#}; {advice}"),
            None => error,
        };
        // Otherwise the launcher records the exit status.
        let _ = self.terms.record_failure(self.term, &format!("{error:#}"));
        Err(error)
    }

    /// Ends the launch if `error` has lasted for `launch.storage_timeout` and a checkpoint can be
    /// written. Otherwise it returns `error`.
    fn stop_after_outage(&self, error: anyhow::Error) -> Result<()> {
        let timeout = self.launch.config.get_launch_settings().storage_timeout.0;
        if self.terms.measure_outage(self.term) < timeout {
            return Err(error);
        }
        let reason = format!(
            "a storage error has lasted for launch.storage_timeout ({timeout:?}): {error:#}"
        );
        self.stop(StopRequest { status: Status::Failed, reason }).or(Err(error))
    }

    pub fn stop(&self, StopRequest { status, reason }: StopRequest) -> Result<()> {
        let (_guard, directory) = (self.lock_ending(), &self.launch.directory);
        let hold = HookHold::start();
        if !directory.has_ended()? {
            let checkpoint = self.write_final_checkpoint()?;
            let path = checkpoint.get_path().display();
            if let Some(StopStep { step, has_hook_input: false }) = directory.read()? {
                add_snapshot(directory, &checkpoint, step, &hold)?;
            }
            let change = if status == Status::Paused { " without --stop-at-step" } else { "" };
            let message = format!(
                "{reason}\nThe same command{change} resumes the run from {path}, on any hosts."
            );
            let checkpoint = Some(get_checkpoint_name(&checkpoint));
            let outcome = Outcome { status, message, is_cluster_needed: false, checkpoint };
            directory.publish(&Stopped(outcome))?;
            tracing::info!("stopped at {path}; publishing the results");
            wait_for_writes(&self.results.path, &directory.writer, &hold)?;
        }
        self.complete_stop()
    }

    fn complete_stop(&self) -> Result<()> {
        let directory = &self.launch.directory;
        if directory.read::<Outcome>()?.is_none()
            && let Some(Stopped(outcome)) = directory.read()?
        {
            self.events.copy_events();
            self.publish_results()?;
            self.publish_outcome(&outcome)?;
        }
        Ok(())
    }

    pub fn get_client_backlog_bytes(&self) -> Result<usize> {
        Ok(self.launch.config.build_node_options(PathBuf::new())?.limits.client_backlog_bytes)
    }

    fn drive(self: &Arc<Self>, program: &Program) -> Result<()> {
        let Launch { directory, plan, config } = &self.launch;
        check_own_code(&program.app, &get_code_record_path(directory))?;
        let needs_step_hold = self.needs_step_hold(program)?;
        if !directory.is_cluster_created(plan)? {
            if let Err(error) = retry_storage_errors(|| self.create_cluster(needs_step_hold)) {
                let message = format!("cannot create the cluster: {error:#}");
                return directory.abort(plan, Status::Failed, message).map(drop);
            }
            directory.publish(&Created {})?;
        }
        if directory.has_ended()? {
            return self.complete_stop();
        }
        self.link_cluster_file()?;
        Monitor::start(self.clone())?;
        spawn_final_task("seqmail-events", self.clone(), |driver| driver.events.copy_forever())?;
        // An earlier driver may have stopped the cluster, and died before it published the outcome.
        // Ending that stop also voids a request of that driver to end it later.
        self.client.fence_run_limits()?;
        let is_held =
            needs_step_hold && self.client.get_run_limits(LimitOwner::Launch)?.is_frozen();
        if self.wait_for_foreign_stop()? {
            if !is_held {
                self.client.set_run_limits(LimitOwner::Launch, &RunLimits::NONE)?;
            }
            self.client.continue_run()?;
            self.clear_own_stop()?;
        }
        let timeout = config.get_launch_settings().client_timeout.0;
        if let Some(request) = directory.read()? {
            return self.stop(request);
        }
        start_checkpoints(self.clone())?;
        fence_earlier_clients(
            &self.launch.get_cluster_launch(),
            &self.cluster,
            &self.app,
            timeout,
        )?;
        if let Some(request) = self.check_stored_outputs()? {
            return self.stop(directory.publish(&request)?);
        }
        self.take_over_results()?;
        if let Some(request) = self.set_scheduled_limits()? {
            return self.stop(directory.publish(&request)?);
        }
        if let Some(reason) = find_unsent_change(directory, program, config)? {
            return self.stop(directory.publish(&StopRequest { status: Status::Failed, reason })?);
        }
        // A message of `on_fork` may cause outputs.
        self.start_storing_outputs()?;
        supply_fork_input(&directory.run_directory, program, config, |number| {
            let (path, activity) = (self.results.path.clone(), self.hook_activity.clone());
            Run::connect_fork(&self.cluster, &self.app, config, path, number, directory, activity)
        })?;

        let run =
            Run::connect(&self.cluster, &self.app, config.clone(), self.results.path.clone())?;
        record_parameters(directory, config, program.seed, run.has_earlier_input())?;
        write_labels(directory, config, program.seed, &self.results.path)?;
        self.start_step_schedule(&run)?;
        run.open_input_log(directory, self.hook_activity.clone())?;
        run.end_initial_freeze(self.repeated_pause.clone())?;
        if needs_step_hold {
            StepHold::start(self.clone(), program, &run, is_held)?;
        }
        supply_input(directory, program, &run)?;
        run.close_input()?;
        tracing::info!("all input has been accepted");
        if let Some(limits) = self.client.get_run_limits(LimitOwner::Hook)?.step_limits {
            let steps = self.app.display_steps(&limits);
            tracing::info!("the input hook has not released the steps, so they end at {steps}");
        }
        let Some(is_finished) = &program.finish_condition else {
            tracing::info!("the program has no finish condition, so it runs until a signal");
            loop {
                thread::park();
            }
        };
        poll_until(|| is_finished(&run)).context("the finish condition failed")?;
        if let Some(write_results) = &program.results_hook {
            if let Err(error) = self.wait_for_final_cut(program.should_stop_steps)? {
                return self.stop(error.into());
            }
            // The hook's requests may need timers. Stopped steps stay as the export will show them.
            if !program.should_stop_steps {
                self.set_run_limits(&RunLimits::NONE)?;
            }
            write_results(&run).context("the results hook failed")?;
        }
        // Another client can still send after that cut.
        loop {
            match self.wait_for_final_cut(program.should_stop_steps)? {
                Err(error) => return self.stop(error.into()),
                Ok(cut) => {
                    run.check_late_starts()?;
                    if self.finish(cut)? {
                        return Ok(());
                    }
                }
            }
        }
    }

    fn take_over_results(&self) -> Result<()> {
        self.results.take_over()?;
        write_code_history(&self.launch.directory, &self.launch.plan, &self.results.path)
    }

    fn create_cluster(&self, needs_step_hold: bool) -> Result<()> {
        let Launch { directory, plan, config } = &self.launch;
        let timeout = config.get_launch_settings().start_timeout.0;
        let node_count = self.cluster.get_addresses().len();
        // The cluster's key is new, so only an earlier driver of this launch can have created it.
        if let Some(name) = &plan.checkpoint {
            let checkpoint = Checkpoint::open(directory.get_checkpoint_directory().join(name))?;
            check_checkpoint(&directory.get_output_directory(), &checkpoint)?;
            let options = self.build_restore_options(&checkpoint, needs_step_hold)?;
            let Self { cluster, app, .. } = self;
            match Client::restore_cluster_with_options(cluster, app, &checkpoint, &options, timeout)
            {
                Err(CheckpointError::ClusterExists(_)) => {}
                result => result?,
            }
            tracing::info!("restored {} on {node_count} nodes", checkpoint.get_path().display());
        } else {
            match Client::create_cluster_with_copies(&self.cluster, plan.copies, timeout) {
                Err(ClientError::Creation(CreationError::AlreadyExists { .. })) => {}
                result => result?,
            }
            tracing::info!("created a cluster of {node_count} nodes");
        }
        Ok(())
    }

    /// Gives the other subcommands a path that stays the same across launches.
    fn link_cluster_file(&self) -> Result<()> {
        let LaunchDirectory { run_directory, writer, .. } = &self.launch.directory;
        let target = self.launch.get_cluster_launch().get_cluster_path();
        let path = run_directory.join(CLUSTER_FILE_NAME);
        if path.symlink_metadata().is_ok_and(|metadata| metadata.is_file()) {
            let name = format!("replaced-{}-{CLUSTER_FILE_NAME}", self.term);
            let kept_path = self.launch.directory.get_path().join(name);
            link_file(&path, &kept_path)?;
            tracing::warn!("{} has moved to {}", path.display(), kept_path.display());
        }
        writer.replace_symlink(&path, target.strip_prefix(run_directory)?)
    }

    /// The audit and the export read the final checkpoint, so they describe the same cut.
    /// Returns false if the run may not finish at that cut.
    fn finish(&self, mut cut: FinalCut) -> Result<bool> {
        self.wait_for_plots(&cut.backlog)?;
        self.end_launch(|checkpoint| {
            let report = checkpoint.audit()?;
            let mut counts = format!(
                "{} messages were accepted, {} handled and {} queued",
                report.accepted_count, report.handled_count, report.queued_count
            );
            if report.queued_output_count > 0 {
                counts += &format!(", of which {} are outputs", report.queued_output_count);
            }
            if let Some(mismatch) = report.mismatches.first() {
                let count = report.mismatch_count;
                let message = format!("the audit found {count} mismatches. The first: {mismatch}");
                return Ok(Some(Outcome {
                    status: Status::Failed,
                    message,
                    is_cluster_needed: true,
                    checkpoint: None,
                }));
            } else if report.handled_count != cut.backlog.handled_count
                || report.queued_count - report.queued_output_count != cut.backlog.vote_count
            {
                cut.backlog = checkpoint.measure_backlog(&self.app)?;
                if !cut.is_final() {
                    return Ok(None);
                }
            }
            if self.launch.config.get_launch_settings().should_export {
                let output_directory = self.launch.directory.get_output_directory();
                let run = SavedRun { checkpoint, output_directory };
                self.results.write_export(|directory| export_run(&run, &self.app, directory))?;
            }
            let message = format!(
                "The audit passed: {counts}.\n{}The results are in {}",
                cut.describe_stopped_steps(&self.app),
                self.results.get_published_path().display()
            );
            Ok(Some(Outcome {
                status: Status::Finished,
                message,
                is_cluster_needed: false,
                checkpoint: None,
            }))
        })
    }

    /// Stops the cluster at a checkpoint, and publishes the outcome. Returns false if there is none.
    fn end_launch(
        &self,
        build_outcome: impl FnOnce(Checkpoint) -> Result<Option<Outcome>>,
    ) -> Result<bool> {
        let (_guard, directory) = (self.lock_ending(), &self.launch.directory);
        if directory.has_ended()? {
            return self.complete_stop().map(|()| true);
        }
        let checkpoint = self.write_final_checkpoint()?;
        self.events.copy_events();
        let prepare_outcome = || {
            let Some(outcome) = build_outcome(checkpoint.clone())? else { return Ok(None) };
            self.publish_results().map(|()| Some(outcome))
        };
        match prepare_outcome() {
            Ok(Some(outcome)) => {
                let checkpoint = Some(get_checkpoint_name(&checkpoint));
                self.publish_outcome(&Outcome { checkpoint, ..outcome }).map(|()| true)
            }
            // The run goes on, and each attempt would otherwise add a checkpoint.
            result => {
                let removal = directory.writer.remove_entry(checkpoint.get_path());
                result.and(removal).map(|()| false)
            }
        }
    }

    fn write_final_checkpoint(&self) -> Result<Checkpoint> {
        let write = |client: &Client, path: &Path| Ok(client.write_checkpoint_and_stop(path)?);
        (self.record_own_stop().and_then(|()| self.write_checkpoint(write)))
            .context("cannot write a checkpoint")
    }

    fn publish_results(&self) -> Result<()> {
        self.take_over_results()?;
        self.results.publish()
    }

    fn publish_outcome(&self, outcome: &Outcome) -> Result<()> {
        self.save_plots(false);
        self.launch.directory.publish(outcome)?;
        if let Err(error) = self.results.remove_copy() {
            tracing::warn!("{error:#}");
        }
        Ok(())
    }

    /// `write` gets a staging directory, so that a replaced driver cannot add an older cut.
    pub fn write_checkpoint(
        &self,
        write: impl FnOnce(&Client, &Path) -> Result<Checkpoint>,
    ) -> Result<Checkpoint> {
        let directory = &self.launch.directory;
        let target = directory.get_checkpoint_directory();
        // Fails before the cluster is disturbed.
        create_directory(&target)?;
        let staging = directory.writer.create_temporary_directory(&target)?;
        Ok(write(&self.client, staging.path())?.link_into(&target)?)
    }

    pub fn lock_failure_advice(&self) -> MutexGuard<'_, Option<String>> {
        self.failure_advice.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn lock_ending(&self) -> MutexGuard<'_, ()> {
        self.ending.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn export_run(run: &SavedRun, app: &App, directory: &Path) -> Result<()> {
    for table in
        run.export_results(app, directory, Gaps::Refused).context("cannot export the results")?
    {
        if table.kind == TableKind::Recording && table.acknowledged_count > 0 {
            let (path, count) = (table.path.display(), table.acknowledged_count);
            tracing::warn!("{path} lacks {count} rows, whose directory in outputs/ is missing");
        }
        if let Some(error) = table.render_error {
            tracing::warn!("rows of {} have only `encoded_hex`: {error}", table.path.display());
        }
    }
    Ok(())
}

fn describe_panic(payload: &(dyn Any + Send)) -> anyhow::Error {
    let text = payload.downcast_ref::<String>().map(String::as_str);
    anyhow!("a hook panicked: {}", text.or(payload.downcast_ref().copied()).unwrap_or_default())
}
