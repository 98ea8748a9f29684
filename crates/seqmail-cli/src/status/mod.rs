//! The `status` subcommand.

mod report;
#[cfg(test)]
mod tests;
mod text;

use anyhow::Result;
use seqmail::Client;

use self::report::Report;
use crate::arguments::ClusterPath;
use crate::write_output;

#[derive(Debug, clap::Args)]
pub struct StatusArguments {
    #[command(flatten)]
    cluster: ClusterPath,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl StatusArguments {
    pub(crate) fn run(self) -> Result<()> {
        let report = Report::build(&self.cluster.connect(Client::DEFAULT_TIMEOUT)?.get_status()?);
        if self.json {
            write_output(serde_json::to_string_pretty(&report)? + "\n")?;
        } else {
            write_output(&report)?;
        }
        report.check_health()
    }
}

/// Fails unless every shard commits.
pub(crate) fn check_serving(status: &seqmail::ClusterStatus) -> Result<()> {
    Report::build(status).check_serving()
}
