//! How the hosts of a launch learn each other's ports and agree on one cluster file.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use seqmail::{ClusterFile, ClusterFileError};
use serde::{Deserialize, Serialize};

use super::records::{CLUSTER_FILE_NAME, LaunchDirectory};
use super::shared_file::{
    create_directory, list_names, publish_record, publish_text, read_record, read_text,
    replace_text,
};
use crate::address_list::join_host_and_port;
use crate::process::ports::{PortReservation, reserve_ports};

/// One host's nodes. They keep their addresses for the life of the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Registration {
    /// The application's name and version.
    pub application: String,
    /// The name or IP address that peers dial.
    pub address: String,
    /// The parent of the nodes' data directories.
    pub data_directory: PathBuf,
    pub nodes: Vec<NodeEntry>,
    /// From Slurm's topology. Earlier releases did not record them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leaf_switches: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeEntry {
    pub machine: String,
    pub port: u16,
}

impl NodeEntry {
    /// A data directory is named after the cluster, so no run finds the data of another.
    pub fn format_directory_name(&self, cluster: &ClusterFile) -> String {
        format!("seqmail-{:016x}-{}-{}", cluster.get_cluster_id(), self.machine, self.port)
    }
}

impl Registration {
    pub fn read(launch: &LaunchDirectory, host: &str) -> Result<Option<Self>> {
        read_record(&get_directory(launch).join(format_file_name(host)))
    }

    pub fn publish(&self, launch: &LaunchDirectory, host: &str) -> Result<()> {
        create_directory(&get_directory(launch))?;
        let is_first = publish_record(&get_directory(launch).join(format_file_name(host)), self)?;
        ensure!(is_first, "a second launcher was started for host {host}");
        Ok(())
    }

    /// Adds a node on a free port for each of `machines`.
    pub fn add_nodes(
        &mut self,
        machines: Vec<String>,
        ports: Option<RangeInclusive<u16>>,
    ) -> Result<Vec<PortReservation>> {
        let reservations = reserve_ports(&self.address, ports, machines.len())?;
        let entries = machines.into_iter().zip(reservations.iter().map(PortReservation::get_port));
        self.nodes.extend(entries.map(|(machine, port)| NodeEntry { machine, port }));
        Ok(reservations)
    }

    /// Takes the ports again, after a restart of the launcher.
    pub fn reserve_ports(&self) -> Result<Vec<PortReservation>> {
        let reserve = |&NodeEntry { port, .. }: &NodeEntry| {
            PortReservation::try_lock(port).with_context(|| {
                format!("port {port} of this host's node is taken; is the run's launcher already running here?")
            })
        };
        self.nodes.iter().map(reserve).collect()
    }

    /// Tells the cluster that this host's nodes listen on `current_address`.
    pub fn redirect_nodes(&self, launch: &LaunchDirectory, current_address: &str) -> Result<()> {
        if current_address != self.address {
            tracing::info!(
                "this host's address has changed from {} to {current_address}",
                self.address
            );
        }
        for (node, address) in self.nodes.iter().zip(self.list_addresses()) {
            let current_address = join_host_and_port(current_address, node.port);
            ClusterFile::redirect_node(&launch.get_cluster_path(), &address, &current_address)?;
        }
        Ok(())
    }

    pub fn list_addresses(&self) -> impl Iterator<Item = String> {
        self.nodes.iter().map(|node| join_host_and_port(&self.address, node.port))
    }
}

/// Marks a host that has joined the launch and cannot register.
pub fn publish_error(launch: &LaunchDirectory, host: &str, message: &str) -> Result<()> {
    create_directory(&get_directory(launch))?;
    publish_text(&get_directory(launch).join(format!("{host}.error")), message).map(drop)
}

/// Gives `host` a new start id. Call it before the host's nodes start.
pub fn record_start(launch: &LaunchDirectory, host: &str) -> Result<()> {
    replace_text(&get_start_path(launch, host), &format!("{:016x}", getrandom::u64()?))
}

/// Returns `host` with the id of its launcher's latest start. A declaration of its loss names that,
/// and so ends when the host returns.
pub fn read_host_start(launch: &LaunchDirectory, host: &str) -> Result<String> {
    Ok(format!("{host}={}", read_text(&get_start_path(launch, host))?.unwrap_or_default()))
}

fn get_start_path(launch: &LaunchDirectory, host: &str) -> PathBuf {
    launch.get_path().join(format!("start-{host}"))
}

pub fn have_all_hosts_joined(launch: &LaunchDirectory, hosts: &[String]) -> Result<bool> {
    let names = list_names(&get_directory(launch))?;
    let joined: BTreeSet<_> =
        names.iter().filter_map(|name| Some(name.rsplit_once('.')?.0)).collect();
    Ok(hosts.iter().all(|host| joined.contains(host.as_str())))
}

/// Returns the cluster file, which the first host to see every registration writes, or else the
/// hosts that have not registered.
pub fn poll_cluster_file(
    launch: &LaunchDirectory,
    hosts: &[String],
) -> Result<Result<ClusterFile, Vec<String>>> {
    if !list_names(&launch.get_path())?.contains(CLUSTER_FILE_NAME) {
        let names = list_names(&get_directory(launch))?;
        let missing = hosts.iter().filter(|host| !names.contains(&format_file_name(host)));
        let missing: Vec<_> = missing.cloned().collect();
        if !missing.is_empty() {
            return Ok(Err(missing));
        }
        match generate_cluster_file(launch, hosts)?.save_new(&launch.get_cluster_path()) {
            Err(ClusterFileError::AlreadyExists { .. }) => {}
            result => result?,
        }
    }
    Ok(Ok(ClusterFile::load(&launch.get_cluster_path())?))
}

fn generate_cluster_file(launch: &LaunchDirectory, hosts: &[String]) -> Result<ClusterFile> {
    let read = |host: &String| {
        Registration::read(launch, host)?.with_context(|| format!("host {host} is not registered"))
    };
    let registrations = hosts.iter().map(read).collect::<Result<Vec<_>>>()?;
    let (first_host, expected) = (&hosts[0], &registrations[0].application);
    for (host, Registration { application, .. }) in hosts.iter().zip(&registrations) {
        ensure!(
            application == expected,
            "host {host} runs application {application:?}, but host {first_host} runs {expected:?}"
        );
    }
    let addresses = registrations.iter().flat_map(Registration::list_addresses);
    Ok(ClusterFile::generate(addresses.collect())?)
}

fn get_directory(launch: &LaunchDirectory) -> PathBuf {
    launch.get_path().join("hosts")
}

fn format_file_name(host: &str) -> String {
    format!("{host}.json")
}
