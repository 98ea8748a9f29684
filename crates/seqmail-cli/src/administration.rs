//! The `drain`, `declare-lost`, `discard-generation` and `resume` subcommands.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use seqmail::{
    ActorFault, ActorId, App, Client, ClusterStatus, Member, NodeFailure, NodeId, NodeReport,
};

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
    /// Each machine's name, or the address or id of a node, as `status` shows it
    #[arg(value_name = "MACHINE", required = true)]
    machines: Vec<String>,
    /// How long to wait until the cluster has recorded it
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_timeout)]
    timeout: Duration,
}

#[derive(Debug, clap::Args)]
pub struct DiscardGenerationArguments {
    #[command(flatten)]
    cluster: ClusterPath,
    /// The generation's number, as `status` shows it
    generation: u64,
    /// The addresses that do not answer, and whose disks are gone or will be emptied before they start
    #[arg(long, value_name = "ADDRESS", value_delimiter = ',', num_args = 1..)]
    lost: Vec<String>,
    /// How long to wait until the other generation has recorded it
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
        let node_id = find_node(&wait_for_table(&client, self.timeout)?, self.node.trim())?;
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
    /// Declares nothing unless every name is known and silent, and no other address may have newer data.
    pub(crate) fn run(self) -> Result<()> {
        let client = self.cluster.connect(self.timeout)?;
        let status = wait_for_table(&client, self.timeout)?;
        let members = status.list_members();
        let mut awaited_addresses = status.list_awaited_addresses();
        awaited_addresses.extend(status.list_declared_addresses());
        let (mut node_ids, mut addresses, mut subjects) =
            (BTreeSet::new(), Vec::new(), BTreeSet::new());
        for name in self.machines.iter().map(|name| name.trim()) {
            let address = add_default_port(name);
            let is_named = |other: &&String| other.eq_ignore_ascii_case(&address);
            match awaited_addresses.iter().find(is_named) {
                Some(address) if !status.is_member_address(address) => {
                    addresses.push(address.clone());
                    subjects.insert(format!("Address {address}"));
                }
                _ => {
                    let (subject, nodes) = find_silent_nodes(&status, name)?;
                    node_ids.extend(nodes);
                    subjects.insert(subject);
                }
            }
        }
        for address in node_ids.iter().map(|id| &members[id].address).chain(&addresses) {
            awaited_addresses.remove(address);
        }
        ensure!(
            awaited_addresses.is_empty(),
            "nothing is declared, because newer data than that of the running nodes may be at {}: \
             start the nodes there, or if their disks are gone for good, name them too",
            Vec::from_iter(awaited_addresses).join(", ")
        );
        let node_ids = Vec::from_iter(node_ids);
        client.declare_lost_with_addresses(&node_ids, &addresses)?;
        subjects
            .iter()
            .try_for_each(|name| write_output(format_args!("{name} is declared lost.\n")))?;
        let status = client.get_status()?;
        let awaited_addresses = Vec::from_iter(status.list_awaited_addresses());
        let is_pending = |table: &seqmail::Table| node_ids.iter().any(|id| !table.is_lost(*id));
        if status.table.as_ref().is_some_and(is_pending) && !awaited_addresses.is_empty() {
            write_output(format_args!(
                "The cluster still waits for {}: start the nodes there, or repeat this command and \
                 name them too.\n",
                awaited_addresses.join(", ")
            ))?;
        }
        Ok(())
    }
}

impl DiscardGenerationArguments {
    pub(crate) fn run(self) -> Result<()> {
        let client = self.cluster.connect(self.timeout)?;
        let lost_addresses = Vec::from_iter(self.lost.iter().map(|it| add_default_port(it.trim())));
        client.discard_generation(self.generation, &lost_addresses)?;
        write_output(format_args!(
            "Generation {} is discarded. Restart its nodes: each sets its journal aside, and joins as \
             a new node.\n",
            self.generation
        ))
    }
}

impl ResumeArguments {
    pub(crate) fn run(self, app: &App) -> Result<()> {
        let client = self.cluster.connect(self.timeout)?;
        let status = wait_for_table(&client, self.timeout)?;
        let listed = self.actors.iter().map(|text| resolve_address(app, &status, text));
        let listed = listed.collect::<Result<Vec<_>>>()?;
        ensure!(status.table.is_some(), NO_TABLE_ERROR);
        let app = select_app(app, &status);
        let suspended = list_suspended_actors(&status);
        // The poll may have missed the actor's node.
        for &actor in listed.iter().filter(|actor| !suspended.contains(actor)) {
            let mut faults = client.inspect(actor)?.into_iter().flat_map(|found| found.faults);
            let is_suspended = faults.any(|fault| matches!(fault, ActorFault::Suspended { .. }));
            ensure!(is_suspended, "actor {} is not suspended", app.format_address(actor));
        }
        let mut resumed = BTreeSet::new();
        let mut resume_actor = |actor| {
            if !resumed.insert(actor) {
                return Ok(());
            }
            let name = app.format_address(actor);
            client.resume(actor).with_context(|| format!("cannot resume actor {name}"))?;
            write_output(format_args!("Resumed actor {name}.\n"))
        };
        if !self.all {
            return listed.into_iter().try_for_each(resume_actor);
        }
        // These come first, so that a stopped shard does not keep them suspended.
        suspended.into_iter().try_for_each(&mut resume_actor)?;
        let remaining = client.list_suspended_actors().context("actors may still be suspended")?;
        remaining.into_iter().try_for_each(|(actor, _)| resume_actor(actor))?;
        if resumed.is_empty() { write_output("No actor is suspended.\n") } else { Ok(()) }
    }
}

/// One poll waits only about a second, so it is repeated while a node may merely be slow.
fn wait_for_table(client: &Client, timeout: Duration) -> Result<ClusterStatus> {
    let start = Instant::now();
    loop {
        let status = client.get_status()?;
        let is_pending = |node: &NodeReport| match &node.status {
            Some(status) => status.table_version > 0,
            None => node.failure == Some(NodeFailure::Silent),
        };
        if status.table.is_some()
            || start.elapsed() >= timeout
            || !status.nodes.iter().any(is_pending)
        {
            return Ok(status);
        }
    }
}

/// Returns the subject of a declaration, and its nodes. The address or id of a node stands for its
/// whole machine, unless another node there answers.
fn find_silent_nodes(status: &ClusterStatus, name: &str) -> Result<(String, Vec<NodeId>)> {
    let members = status.list_members();
    let lowercase_name = name.to_lowercase();
    let (machine, node_id) = match members.values().any(|member| member.machine == lowercase_name) {
        true => (&lowercase_name, None),
        false => {
            let node_id = (find_member(status, &members, name))
                .with_context(|| format!("no member has the machine, address or id {name:?}"))?;
            (&members[&node_id].machine, Some(node_id))
        }
    };
    let mut nodes = members.iter().filter(|(_, member)| member.machine == *machine);
    let node_ids = nodes.clone().map(|(node_id, _)| *node_id).collect();
    match (nodes.find(|(node_id, _)| status.has_answer_from(**node_id)), node_id) {
        (None, _) => Ok((format!("Machine {machine}"), node_ids)),
        (_, Some(node_id)) if !status.has_answer_from(node_id) => {
            Ok((format!("Node {node_id}"), vec![node_id]))
        }
        (Some((_, Member { address, .. })), _) => {
            anyhow::bail!("machine {machine} is not lost: its node {address} answers")
        }
    }
}

fn find_node(status: &ClusterStatus, name: &str) -> Result<NodeId> {
    let table = status.table.as_ref().context(NO_TABLE_ERROR)?;
    let members = table.members.iter().map(|(node_id, member)| (*node_id, member)).collect();
    find_member(status, &members, name)
        .with_context(|| format!("no member has the address or id {name:?}; see `status`"))
}

fn find_member(
    status: &ClusterStatus,
    members: &BTreeMap<NodeId, &Member>,
    name: &str,
) -> Option<NodeId> {
    let address = add_default_port(name);
    let running = status.nodes.iter().find(|node| node.address.eq_ignore_ascii_case(&address));
    let running_id = running.and_then(|node| Some(node.status.as_ref()?.node_id));
    let matching = members.iter().filter(|(node_id, member)| {
        running_id == Some(**node_id)
            || node_id.to_string().eq_ignore_ascii_case(name)
            || member.address.eq_ignore_ascii_case(&address)
    });
    // After a disk was replaced, the table can list two nodes at one address.
    matching.max_by_key(|(_, member)| member.join_version).map(|(node_id, _)| *node_id)
}

fn list_suspended_actors(status: &ClusterStatus) -> Vec<ActorId> {
    let shards = status.nodes.iter().flat_map(|node| &node.status).flat_map(|node| &node.shards);
    (shards.flat_map(|shard| &shard.faults))
        .filter_map(|fault| match fault {
            ActorFault::Suspended { actor, .. } => Some(*actor),
            ActorFault::SequenceGap { .. } | ActorFault::UnknownStep { .. } => None,
        })
        .collect()
}
