//! The files of one launch. `docs/internals/launch.md` shows the layout.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use seqmail::CopyCount;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::shared_file::{
    FORMAT_VERSION, Writer, format_versioned_record, list_names, read_record,
};

/// One start of the run on a set of hosts: the subdirectory `launch-NUMBER` of the run directory.
#[derive(Clone, Debug)]
pub struct LaunchDirectory {
    pub run_directory: PathBuf,
    pub number: u32,
    /// In a driver, it fails once the driver has been replaced.
    pub writer: Writer,
}

/// A file of a launch that is written once.
pub trait Record: Serialize + DeserializeOwned {
    const FILE_NAME: &str;
}

/// What the launch does, as its first machine decided.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// Sorted.
    pub hosts: Vec<String>,
    /// The launch that holds the cluster's files: this one, unless it continues on the same disks.
    pub cluster_launch: u32,
    /// The name of the newest checkpoint, from which a new cluster is created.
    pub checkpoint: Option<PathBuf>,
    #[serde(default)]
    pub copies: CopyCount,
    /// Whether `--abandon` has given up the previous launch.
    #[serde(default)]
    pub has_abandoned: bool,
}

/// The results have gone back to the checkpoint of a plan with `has_abandoned`.
#[derive(Serialize, Deserialize)]
pub struct ResultsReverted {}

/// The cluster has been created, so its disks may hold accepted messages.
#[derive(Serialize, Deserialize)]
pub struct Created {}

/// A driver of the launch has found every stored output intact.
#[derive(Serialize, Deserialize)]
pub struct OutputsChecked {}

/// Asks the driver to write a checkpoint and end the launch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StopRequest {
    pub status: Status,
    pub reason: String,
}

/// The run has reached `--stop-at-step`, so its final checkpoint is the snapshot of `step`.
#[derive(Serialize, Deserialize)]
pub struct StopStep {
    pub step: u64,
    /// Whether the checkpoint has a hook's messages at `step`, and so is no snapshot.
    #[serde(default)]
    pub has_hook_input: bool,
}

/// The cluster has stopped for good at the outcome's checkpoint, and only the results are still to be
/// published. That takes time for each file, and the scheduler may kill the launch meanwhile.
#[derive(Serialize, Deserialize)]
pub struct Stopped(pub Outcome);

/// The end of the launch. Every machine exits once it exists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcome {
    pub status: Status,
    pub message: String,
    /// If true, the disks hold what no checkpoint has, and the next launch continues on them.
    pub is_cluster_needed: bool,
    /// The name of the final checkpoint. Release `606d2c2` has it only in `message`.
    pub checkpoint: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    Finished,
    /// At `--stop-at-step`.
    Paused,
    Interrupted,
    Failed,
}

impl LaunchDirectory {
    pub const PREFIX: &str = "launch-";

    pub fn new(run_directory: &Path, number: u32) -> Self {
        Self { run_directory: run_directory.to_owned(), number, writer: Writer::default() }
    }

    pub fn get_path(&self) -> PathBuf {
        self.run_directory.join(format!("{}{}", Self::PREFIX, self.number))
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.get_path().join("config.toml")
    }

    pub fn get_cluster_path(&self) -> PathBuf {
        self.get_path().join(CLUSTER_FILE_NAME)
    }

    pub fn get_checkpoint_directory(&self) -> PathBuf {
        self.run_directory.join("checkpoints")
    }

    /// It has the name of the launch's latest periodic checkpoint.
    pub fn get_periodic_record_path(&self) -> PathBuf {
        self.get_path().join("periodic-checkpoint")
    }

    pub fn get_input_directory(&self) -> PathBuf {
        self.run_directory.join("input-digests")
    }

    pub fn get_output_directory(&self) -> PathBuf {
        self.run_directory.join("outputs")
    }

    pub fn get_cluster_launch(&self, plan: &Plan) -> Self {
        Self { number: plan.cluster_launch, ..self.clone() }
    }

    pub fn read<T: Record>(&self) -> Result<Option<T>> {
        read_record(&self.get_path().join(T::FILE_NAME))
    }

    /// Returns the record that counts: `record`, unless another was published first.
    pub fn publish<T: Record>(&self, record: &T) -> Result<T> {
        self.publish_with_version(record, FORMAT_VERSION)
    }

    pub fn publish_with_version<T: Record>(&self, record: &T, format_version: u32) -> Result<T> {
        let text = format_versioned_record(record, format_version)?;
        self.writer.publish_bytes(&self.get_path().join(T::FILE_NAME), text.as_bytes())?;
        self.read()?.with_context(|| format!("{} has been removed", self.get_path().display()))
    }

    pub fn is_cluster_created(&self, plan: &Plan) -> Result<bool> {
        Ok(self.get_cluster_launch(plan).read::<Created>()?.is_some())
    }

    /// Whether the cluster must not continue, and no checkpoint may be added.
    pub fn has_ended(&self) -> Result<bool> {
        Ok(self.read::<Stopped>()?.is_some() || self.read::<Outcome>()?.is_some())
    }

    /// Ends the launch without another checkpoint. A cluster that may be needed stays on its disks.
    pub fn abort(&self, plan: &Plan, status: Status, message: String) -> Result<Outcome> {
        if let Some(Stopped(outcome)) = self.read()? {
            return self.publish(&outcome);
        }
        // During an outage, a file can seem to be missing. A listing fails instead.
        let names = list_names(&self.get_cluster_launch(plan).get_path());
        let is_cluster_needed = names.map_or(true, |names| names.contains(Created::FILE_NAME));
        self.publish(&Outcome { status, message, is_cluster_needed, checkpoint: None })
    }

    /// Fails during an outage of the run directory, and in a driver that has been replaced.
    pub fn check_storage(&self) -> Result<()> {
        self.writer.check_write(&self.get_path())
    }
}

impl Status {
    pub fn get_exit_status(self) -> u8 {
        match self {
            Self::Finished | Self::Paused => 0,
            Self::Failed => 1,
            // `EX_TEMPFAIL` of `sysexits.h`: run the command again later.
            Self::Interrupted => 75,
        }
    }
}

pub const CLUSTER_FILE_NAME: &str = "cluster.toml";
pub const RESULTS_DIRECTORY_NAME: &str = "results";
pub const RUN_RECORD_DIRECTORY_NAME: &str = "run-record";

impl Record for Plan {
    const FILE_NAME: &str = "plan.json";
}

impl Record for ResultsReverted {
    const FILE_NAME: &str = "results-reverted.json";
}

impl Record for Created {
    const FILE_NAME: &str = "created.json";
}

impl Record for OutputsChecked {
    const FILE_NAME: &str = "outputs-checked.json";
}

impl Record for StopRequest {
    const FILE_NAME: &str = "stop.json";
}

impl Record for StopStep {
    const FILE_NAME: &str = "stop-step.json";
}

impl Record for Stopped {
    const FILE_NAME: &str = "stopped.json";
}

impl Record for Outcome {
    const FILE_NAME: &str = "outcome.json";
}
