//! The `checkpoint`, `restore` and `continue` subcommands.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use seqmail::{App, Checkpoint, Client, RestoreOptions};

use crate::arguments::{ClusterPath, CopiesArgument, parse_timeout};
use crate::write_output;

#[derive(Debug, clap::Args)]
pub struct CheckpointArguments {
    #[command(flatten)]
    cluster: ClusterPath,
    /// The directory to which the checkpoint is added. Earlier ones stay
    directory: PathBuf,
    /// Accept, handle and emit nothing after the checkpoint, until `continue`
    #[arg(long)]
    stop: bool,
    /// How long to wait without progress
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_timeout)]
    timeout: Duration,
}

#[derive(Debug, clap::Args)]
pub struct RestoreArguments {
    #[command(flatten)]
    cluster: ClusterPath,
    /// A checkpoint file, or a directory for its newest one
    checkpoint: PathBuf,
    #[command(flatten)]
    copies: CopiesArgument,
    /// How long to wait for the listed nodes to start, and then without progress
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_timeout)]
    timeout: Duration,
}

#[derive(Debug, clap::Args)]
pub struct ContinueArguments {
    #[command(flatten)]
    cluster: ClusterPath,
    /// How long to wait for the controller
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_timeout)]
    timeout: Duration,
}

impl CheckpointArguments {
    pub(crate) fn run(self) -> Result<()> {
        let client = self.cluster.connect(self.timeout)?;
        let (checkpoint, outcome) = if self.stop {
            (client.write_checkpoint_and_stop(&self.directory)?, "is stopped")
        } else {
            (client.write_checkpoint(&self.directory)?, "was not stopped")
        };
        write_output(format_args!(
            "Wrote {}. The run {outcome}.\n",
            checkpoint.get_path().display()
        ))
    }
}

impl RestoreArguments {
    pub(crate) fn run(self, app: &App) -> Result<()> {
        let (cluster, checkpoint) = (self.cluster.load()?, Checkpoint::open(&self.checkpoint)?);
        let options = RestoreOptions { copy_count: self.copies.count, ..RestoreOptions::default() };
        Client::restore_cluster_with_options(&cluster, app, &checkpoint, &options, self.timeout)?;
        let (path, node_count) = (checkpoint.get_path().display(), cluster.get_addresses().len());
        write_output(format_args!("Restored {path} on {node_count} nodes.\n"))
    }
}

impl ContinueArguments {
    pub(crate) fn run(self, app: &App) -> Result<()> {
        self.cluster.connect(self.timeout)?.continue_run_and_steps(app)?;
        write_output("The run continues.\n")
    }
}
