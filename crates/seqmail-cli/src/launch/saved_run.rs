//! A run as of one checkpoint, with the outputs that had left the cluster by then.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use seqmail::{App, Checkpoint, ExportedTable};

use super::history::find_latest_launch;
use super::output_log::read_outputs;
use super::run::Run;

pub struct SavedRun {
    pub checkpoint: Checkpoint,
    pub(super) output_directory: PathBuf,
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
