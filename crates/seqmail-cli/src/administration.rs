//! The `drain`, `declare-lost` and `resume` subcommands.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use seqmail::{ActorFault, ActorId, App, ClusterStatus, Member, NodeId};

use crate::address_list::add_default_port;
use crate::arguments::{ClusterPath, NO_TABLE_ERROR, parse_timeout, resolve_address};
use crate::status::select_app;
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
pub struct DeclareLostArguments {
    #[command(flatten)]
    cluster: ClusterPath,
    /// Each machine's name, or the address or id of one of its nodes, as `status` shows it
    #[arg(value_name = "MACHINE", required = true)]
    machines: Vec<String>,
    /// How long to wait until the cluster has recorded it
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_timeout)]
    timeout: Duration,
}

#[derive(Debug, clap::Args)]
pub struct ResumeArguments {
    #[command(flatten)]
    cluster: ClusterPath,
    /// The actors, as NAME/KEY or GROUP/KEY
    #[arg(value_name = "ADDRESS", required_unless_present = "all")]
    actors: Vec<String>,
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

impl DeclareLostArguments {
    /// Declares nothing unless every machine is known and silent.
    pub(crate) fn run(self) -> Result<()> {
        let client = self.cluster.connect(self.timeout)?;
        let status = client.get_status()?;
        let members = &status.table.as_ref().context(NO_TABLE_ERROR)?.members;
        let find_machine = |name: &String| {
            let (name, mut machines) =
                (name.trim(), members.values().map(|member| &member.machine));
            (machines.find(|machine| **machine == name.to_lowercase()))
                .or_else(|| Some(&members[&find_node(&status, name).ok()?].machine))
                .with_context(|| format!("no member has the machine, address or id {name:?}"))
        };
        let machines = self.machines.iter().map(find_machine).collect::<Result<BTreeSet<_>>>()?;
        let nodes = members.iter().filter(|(_, member)| machines.contains(&member.machine));
        let mut answering = status.nodes.iter().flat_map(|node| &node.status);
        let running = answering.find_map(|node| nodes.clone().find(|(id, _)| **id == node.node_id));
        if let Some((_, Member { machine, address, .. })) = running {
            anyhow::bail!("machine {machine} is not lost: its node {address} answers");
        }
        client.declare_lost(&nodes.map(|(node_id, _)| *node_id).collect::<Vec<_>>())?;
        machines
            .iter()
            .try_for_each(|name| write_output(format_args!("Machine {name} is declared lost.\n")))
    }
}

impl ResumeArguments {
    pub(crate) fn run(self, app: &App) -> Result<()> {
        let client = self.cluster.connect(self.timeout)?;
        let status = client.get_status()?;
        let listed = self.actors.iter().map(|text| resolve_address(app, &status, text));
        let listed = listed.collect::<Result<Vec<_>>>()?;
        ensure!(status.table.is_some(), NO_TABLE_ERROR);
        let app = select_app(app, &status);
        let suspended = list_suspended_actors(&status);
        if let Some(actor) = listed.iter().find(|actor| !suspended.contains(actor)) {
            let actor = app.format_address(*actor);
            anyhow::bail!("no reachable node reports actor {actor} as suspended");
        }
        let actors = if self.all { suspended } else { listed };
        if actors.is_empty() {
            return write_output("No reachable node has a suspended actor.\n");
        }
        for actor in actors {
            let name = app.format_address(actor);
            client.resume(actor).with_context(|| format!("cannot resume actor {name}"))?;
            write_output(format_args!("Resumed actor {name}.\n"))?;
        }
        Ok(())
    }
}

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
