//! A run as of one checkpoint or of its running cluster, with the outputs that had left the cluster by then.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use seqmail::{App, Checkpoint, Client, ClusterFile, ExportedTable};

use super::history::find_latest_launch;
use super::output_log::read_outputs;
use super::records::Outcome;
use super::run::Run;

pub struct SavedRun {
    pub checkpoint: Checkpoint,
    pub(super) output_directory: PathBuf,
}

pub struct LiveRun {
    pub client: Client,
    output_directory: PathBuf,
}

impl LiveRun {
    /// Returns `None` if the latest launch has ended, or none of its nodes answers.
    pub fn connect(run_directory: &Path, timeout: Duration) -> Result<Option<Self>> {
        let Some((launch, plan)) = find_latest_launch(run_directory)? else { return Ok(None) };
        if launch.read::<Outcome>()?.is_some() || !launch.is_cluster_created(&plan)? {
            return Ok(None);
        }
        let cluster = ClusterFile::load(&launch.get_cluster_launch(&plan).get_cluster_path())?;
        let client = Client::connect_anonymous(&cluster)?;
        client.set_timeout(timeout);
        let is_running = client.get_status()?.nodes.iter().any(|node| node.status.is_some());
        Ok(is_running.then(|| Self { client, output_directory: launch.get_output_directory() }))
    }

    /// An output is stored before it is acknowledged, so the files have all that the cut lacks.
    pub fn export_results(&self, app: &App, directory: &Path) -> Result<Vec<ExportedTable>> {
        let outputs = read_outputs(&self.output_directory);
        Ok(self.client.export_results_with_outputs(app, directory, Run::RESULTS_NAME, outputs)?)
    }
}

impl SavedRun {
    /// Takes the newest checkpoint.
    pub fn open(run_directory: &Path) -> Result<Self> {
        let (launch, _) = find_latest_launch(run_directory)?
            .with_context(|| format!("run directory {} has no launch", run_directory.display()))?;
        let checkpoint = Checkpoint::open(launch.get_checkpoint_directory())?;
        Ok(Self { checkpoint, output_directory: launch.get_output_directory() })
    }

    pub fn export_results(&self, app: &App, directory: &Path) -> Result<Vec<ExportedTable>> {
        let outputs = read_outputs(&self.output_directory);
        Ok(self.checkpoint.export_results_with_outputs(
            app,
            directory,
            Run::RESULTS_NAME,
            outputs,
        )?)
    }
}
