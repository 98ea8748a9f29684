//! A run as of one checkpoint or of its running cluster, with the outputs that had left the cluster by then.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use seqmail::{App, Checkpoint, Client, ClusterFile, ExportedTable};

use super::history::find_latest_launch;
use super::latest_checkpoint::find_latest_checkpoint;
use super::output_log::{Gaps, open_streams};
use super::output_sessions::check_checkpoint;
use super::records::Outcome;

pub struct SavedRun {
    pub checkpoint: Checkpoint,
    pub(super) output_directory: PathBuf,
}

pub struct LiveRun {
    pub client: Client,
    output_directory: PathBuf,
}

impl LiveRun {
    /// Returns `None` if a checkpoint has the run's latest state. Fails if only its nodes have it,
    /// and none answers within `timeout`.
    pub fn connect(run_directory: &Path, timeout: Duration) -> Result<Option<Self>> {
        const ADVICE: &str =
            "Launch the run again, or add `--checkpoint PATH` to read an older state";
        let start_time = Instant::now();
        loop {
            let Some((launch, plan)) = find_latest_launch(run_directory)? else { return Ok(None) };
            let number = launch.number;
            if let Some(Outcome { is_cluster_needed, checkpoint, .. }) = launch.read()? {
                ensure!(
                    !is_cluster_needed || checkpoint.is_some(),
                    "launch {number} has ended without a checkpoint. {ADVICE}"
                );
                return Ok(None);
            } else if launch.has_ended()? || !launch.is_cluster_created(&plan)? {
                return Ok(None);
            }
            let cluster = ClusterFile::load(&launch.get_cluster_launch(&plan).get_cluster_path())?;
            let client = Client::connect_anonymous(&cluster)?;
            client.set_timeout(timeout);
            if client.get_status()?.nodes.iter().any(|node| node.status.is_some()) {
                return Ok(Some(Self { client, output_directory: launch.get_output_directory() }));
            }
            ensure!(
                start_time.elapsed() < timeout,
                "no node of launch {number} has answered within --timeout ({timeout:?}), and the \
                 launch has no final checkpoint. {ADVICE}"
            );
            thread::sleep(Duration::from_millis(200));
        }
    }

    /// An output is stored before it is acknowledged, so the files have all that the cut lacks.
    pub fn export_results(
        &self,
        app: &App,
        directory: &Path,
        gaps: Gaps,
    ) -> Result<Vec<ExportedTable>> {
        let outputs = open_streams(app, &self.output_directory, gaps)?;
        Ok(self.client.export_results_with_outputs(app, directory, outputs)?)
    }
}

impl SavedRun {
    /// Takes `checkpoint_path`, or else the checkpoint with the run's latest state.
    pub fn open(run_directory: &Path, checkpoint_path: Option<&Path>) -> Result<Self> {
        let (launch, plan) = find_latest_launch(run_directory)?
            .with_context(|| format!("run directory {} has no launch", run_directory.display()))?;
        let checkpoint = match checkpoint_path {
            Some(path) => Checkpoint::open(path)?,
            None => find_latest_checkpoint(&launch, &plan, ", or add `--checkpoint PATH`")?
                .with_context(|| {
                    format!("run directory {} has no checkpoint", run_directory.display())
                })?,
        };
        let output_directory = launch.get_output_directory();
        check_checkpoint(&output_directory, &checkpoint)?;
        Ok(Self { checkpoint, output_directory })
    }

    pub fn export_results(
        &self,
        app: &App,
        directory: &Path,
        gaps: Gaps,
    ) -> Result<Vec<ExportedTable>> {
        let outputs = open_streams(app, &self.output_directory, gaps)?;
        Ok(self.checkpoint.export_results_with_outputs(app, directory, outputs)?)
    }
}
