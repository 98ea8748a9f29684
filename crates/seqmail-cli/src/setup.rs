//! The `init` and `create` subcommands.

use std::time::Duration;

use anyhow::{Context, Result};
use seqmail::{Client, ClusterFile};

use crate::address_list::{DEFAULT_PORT, join_host_and_port};
use crate::arguments::{ClusterPath, CopiesArgument, parse_timeout};
use crate::host_list::{Host, parse_host_list};
use crate::write_output;

#[derive(Debug, clap::Args)]
pub struct InitArguments {
    #[command(flatten)]
    cluster: ClusterPath,
    #[arg(long, value_name = "HOST[:PORT]", num_args = 1.., required = true)]
    #[arg(help = format!("The nodes, separated by commas or spaces, or the text of a host file. The default port is {DEFAULT_PORT}"))]
    nodes: Vec<String>,
}

#[derive(Debug, clap::Args)]
pub struct CreateArguments {
    #[command(flatten)]
    cluster: ClusterPath,
    #[command(flatten)]
    copies: CopiesArgument,
    /// How long to wait for the listed nodes to start
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_timeout)]
    timeout: Duration,
}

impl InitArguments {
    pub(crate) fn run(self) -> Result<()> {
        let hosts = parse_host_list(&self.nodes).context("invalid --nodes")?;
        anyhow::ensure!(
            hosts.iter().all(|host| host.rack.is_none()),
            "a cluster file has no racks; remove rack=NAME from --nodes, and pass --rack to each node"
        );
        let format_address =
            |host: &Host| join_host_and_port(&host.name, host.port.unwrap_or(DEFAULT_PORT));
        let cluster = ClusterFile::generate(hosts.iter().map(format_address).collect())?;
        cluster.save_new(&self.cluster.path)?;
        write_output(format_args!(
            "Wrote {} for {} nodes. It holds the cluster's key, so keep it secret.\n\
             Next: copy it to every machine, run `node` on each, then run `create` once.\n",
            self.cluster.path.display(),
            cluster.get_addresses().len()
        ))
    }
}

impl CreateArguments {
    pub(crate) fn run(self) -> Result<()> {
        let cluster = self.cluster.load()?;
        Client::create_cluster_with_copies(&cluster, self.copies.count, self.timeout)?;
        write_output(format_args!(
            "Created a cluster of {} nodes.\n",
            cluster.get_addresses().len()
        ))
    }
}
