//! The `drain` and `resume` subcommands.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use seqmail::{ActorFault, ActorId, ClusterStatus, NodeId};

use crate::address_list::add_default_port;
use crate::arguments::{ClusterPath, parse_timeout};
use crate::write_output;

#[derive(Debug, clap::Args)]
pub struct DrainArguments {
    #[command(flatten)]
    cluster: ClusterPath,
    /// The node's address or id, as `status` shows it
    node: String,
    /// Let the node hold data again
    #[arg(long)]
    cancel: bool,
    /// How long to wait. The drain continues after the timeout
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = parse_timeout)]
    timeout: Duration,
}

#[derive(Debug, clap::Args)]
pub struct ResumeArguments {
    #[command(flatten)]
    cluster: ClusterPath,
    /// The actors, as `status` shows them
    #[arg(value_name = "GROUP/KEY", value_parser = parse_actor, required_unless_present = "all")]
    actors: Vec<ActorId>,
    /// Resume every suspended actor
    #[arg(long, conflicts_with = "actors")]
    all: bool,
    /// How long to wait for each actor's shard
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_timeout)]
    timeout: Duration,
}

impl DrainArguments {
    pub(crate) fn run(self) -> Result<()> {
        let client = self.cluster.connect(self.timeout)?;
        let node_id = find_node(&client.get_status()?, self.node.trim())?;
        if self.cancel {
            client.undrain(node_id)?;
            write_output(format_args!("Node {node_id} can hold data again.\n"))
        } else {
            client.drain(node_id)?;
            write_output(format_args!("Node {node_id} is drained and can be stopped.\n"))
        }
    }
}

impl ResumeArguments {
    pub(crate) fn run(self) -> Result<()> {
        let client = self.cluster.connect(self.timeout)?;
        let status = client.get_status()?;
        ensure!(status.table.is_some(), NO_TABLE_ERROR);
        let suspended = list_suspended_actors(&status);
        if let Some(actor) = self.actors.iter().find(|actor| !suspended.contains(actor)) {
            anyhow::bail!("no reachable node reports actor {actor} as suspended");
        }
        let actors = if self.all { suspended } else { self.actors };
        if actors.is_empty() {
            return write_output("No reachable node has a suspended actor.\n");
        }
        for actor in actors {
            client.resume(actor).with_context(|| format!("cannot resume actor {actor}"))?;
            write_output(format_args!("Resumed actor {actor}.\n"))?;
        }
        Ok(())
    }
}

const NO_TABLE_ERROR: &str = "no node of a created cluster is reachable; see `status`";

fn find_node(status: &ClusterStatus, name: &str) -> Result<NodeId> {
    let table = status.table.as_ref().context(NO_TABLE_ERROR)?;
    let address = add_default_port(name);
    let running = status.nodes.iter().find(|node| node.address.eq_ignore_ascii_case(&address));
    let running_id = running.and_then(|node| Some(node.status.as_ref()?.node_id));
    let matching = table.members.iter().filter(|(node_id, member)| {
        running_id == Some(**node_id)
            || node_id.to_string().eq_ignore_ascii_case(name)
            || member.address.eq_ignore_ascii_case(&address)
    });
    // After a disk was replaced, the table can list two nodes at one address.
    (matching.max_by_key(|(_, member)| member.join_version).map(|(node_id, _)| *node_id))
        .with_context(|| format!("no member has the address or id {name:?}; see `status`"))
}

fn list_suspended_actors(status: &ClusterStatus) -> Vec<ActorId> {
    let shards = status.nodes.iter().flat_map(|node| &node.status).flat_map(|node| &node.shards);
    (shards.flat_map(|shard| &shard.faults))
        .filter_map(|fault| match fault {
            ActorFault::Suspended { actor, .. } => Some(*actor),
            ActorFault::SequenceGap { .. } => None,
        })
        .collect()
}

fn parse_actor(text: &str) -> Result<ActorId, &'static str> {
    let parse = |(group, key): (&str, &str)| {
        Some(ActorId { group: group.trim().parse().ok()?, key: key.trim().parse().ok()? })
    };
    text.split_once('/').and_then(parse).ok_or("expected GROUP/KEY in decimal, such as 1/42")
}
