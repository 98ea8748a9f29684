//! The driver: a process that creates the cluster, calls the hooks and publishes the outcome.
//!
//! Every step can be repeated by the next driver, from any point at which this one dies.

use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, thread};

use anyhow::{Context, Result, bail};
use seqmail::{Client, ClientError, ClusterFile, CreationError};

use super::Launch;
use super::lease::Terms;
use super::monitor::Monitor;
use super::records::{
    CLUSTER_FILE_NAME, Created, LaunchDirectory, Outcome, RESULTS_DIRECTORY_NAME, Status,
    StopRequest,
};
use super::run::{Run, poll_until};
use super::shared_file::{create_directory, read_text, replace_text};
use crate::{Config, Program};

#[derive(Debug, clap::Args)]
pub struct DriveArguments {
    #[arg(long = "run-dir")]
    run_directory: PathBuf,
    #[arg(long)]
    launch: u32,
    #[arg(long)]
    term: u32,
}

impl DriveArguments {
    pub(crate) fn run(self, program: &Program) -> Result<()> {
        let directory = LaunchDirectory::new(&self.run_directory, self.launch);
        let terms = Terms::open(&directory)?;
        let plan = directory.read()?.context("the launch has no plan")?;
        let launch =
            Launch { config: Config::load(&directory.get_config_path())?, directory, plan };
        let cluster = ClusterFile::load(&launch.get_cluster_launch().get_cluster_path())?;
        let driver = Arc::new(Driver { launch, cluster, terms, term: self.term });
        driver.drive(program).inspect_err(|error| driver.record_failure(error))
    }
}

pub struct Driver {
    pub launch: Launch,
    pub cluster: ClusterFile,
    terms: Terms,
    term: u32,
}

impl Driver {
    pub fn record_failure(&self, error: &anyhow::Error) {
        // Otherwise the launcher records the exit status.
        let _ = self.terms.record_failure(self.term, &format!("{error:#}"));
    }

    /// Ends the launch.
    pub fn stop(&self, request: StopRequest) -> Result<()> {
        self.launch.directory.abort(&self.launch.plan, request.status, request.reason).map(drop)
    }

    fn drive(self: &Arc<Self>, program: &Program) -> Result<()> {
        let Launch { directory, plan, config } = &self.launch;
        if !directory.is_cluster_created(plan)? {
            if let Err(error) = self.create_cluster() {
                let message = format!("cannot create the cluster: {error:#}");
                return directory.abort(plan, Status::Failed, message).map(drop);
            }
            directory.publish(&Created {})?;
        }
        self.link_cluster_file()?;
        if let Some(request) = directory.read()? {
            return self.stop(request);
        }
        Monitor::start(self.clone())?;

        let results_directory = directory.run_directory.join(RESULTS_DIRECTORY_NAME);
        create_directory(&results_directory)?;
        let run = Run::connect(&self.cluster, &program.app, config.clone(), results_directory)?;
        self.check_parameters(&run)?;
        if let Some(supply_input) = &program.input_hook {
            supply_input(&run).context("the input hook failed")?;
        }
        run.close_input()?;
        tracing::info!("all input has been accepted");
        let Some(is_finished) = &program.finish_condition else {
            tracing::info!("the program has no finish condition, so it runs until a signal");
            loop {
                thread::park();
            }
        };
        poll_until(|| is_finished(&run)).context("the finish condition failed")?;
        if let Some(write_results) = &program.results_hook {
            write_results(&run).context("the results hook failed")?;
        }
        self.finish(&run)
    }

    fn create_cluster(&self) -> Result<()> {
        let timeout = self.launch.config.get_launch_settings().start_timeout.0;
        match Client::create_cluster(&self.cluster, timeout) {
            // The cluster's key is new, so an earlier driver of this launch has created it.
            Err(ClientError::Creation(CreationError::AlreadyExists { .. })) => {}
            result => result?,
        }
        tracing::info!("created a cluster of {} nodes", self.cluster.get_addresses().len());
        Ok(())
    }

    /// Gives the other subcommands a path that stays the same across launches.
    fn link_cluster_file(&self) -> Result<()> {
        let run_directory = &self.launch.directory.run_directory;
        let target = self.launch.get_cluster_launch().get_cluster_path();
        let target = target.strip_prefix(run_directory)?;
        let link = tempfile::Builder::new().make_in(run_directory, |path| symlink(target, path));
        let path = run_directory.join(CLUSTER_FILE_NAME);
        link.and_then(|link| fs::rename(link.path(), &path))
            .with_context(|| format!("cannot create {}", path.display()))
    }

    /// Input is skipped by its count, so other parameters would splice two different runs.
    fn check_parameters(&self, run: &Run) -> Result<()> {
        let (path, config) = (run.get_results_directory().join("config.toml"), run.get_config());
        if let Some(text) = read_text(&path)?.filter(|_| run.has_earlier_input()) {
            let earlier_config = Config::parse(&text)?;
            let tables = [earlier_config.get_parameter_table(), config.get_parameter_table()];
            // Compared as text, because NaN differs from itself.
            let is_changed = |key: &&String| {
                let [earlier, current] = tables.map(|table| Some(table.get(*key)?.to_string()));
                earlier != current
            };
            if let Some(key) = tables.iter().flat_map(|table| table.keys()).find(is_changed) {
                bail!(
                    "application.{key} differs from {}, with which the run has started; restore \
                     it, or pass another --run-dir",
                    path.display()
                );
            }
        }
        replace_text(&path, config.get_text())
    }

    fn finish(&self, run: &Run) -> Result<()> {
        let message = format!("Its results are in {}", run.get_results_directory().display());
        let outcome = Outcome { status: Status::Finished, message, is_cluster_needed: true };
        self.launch.directory.publish(&outcome).map(drop)
    }
}
