//! The `status` subcommand.

mod report;
#[cfg(test)]
mod tests;
mod text;

use anyhow::{Result, bail, ensure};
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
        ensure!(report.nodes.iter().any(|node| node.load.is_some()), "no node is reachable");
        if report.table_version.is_none() {
            bail!("no reachable node belongs to a cluster; for a new cluster, run `create`");
        }
        let unavailable_count = report.unavailable_shards.len();
        let shard_count: usize = report.shard_counts.values().sum();
        ensure!(report.is_serving, "{unavailable_count} of {shard_count} shards are not serving");
        Ok(())
    }
}
