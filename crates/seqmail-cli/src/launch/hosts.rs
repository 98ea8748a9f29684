//! Which hosts take part in a launch, which of them this is, and its address.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::Path;
use std::process::Command;
use std::{env, thread};

use anyhow::{Context, Result, bail, ensure};
use nix::ifaddrs::getifaddrs;
use seqmail::ClusterFile;

use super::history::find_latest_launch;
use super::records::Outcome;
use super::rendezvous::Registration;
use super::slurm_topology::read_leaf_switches;
use crate::host_list::{Host, parse_host_list};

#[derive(Debug, clap::Args)]
pub struct HostArguments {
    /// Run a whole cluster of this many simulated machines on this host [default: 3, outside Slurm
    /// and without --hosts]
    #[arg(long, value_name = "MACHINES", conflicts_with_all = ["hosts", "host"])]
    #[arg(value_parser = clap::value_parser!(u16).range(2..=1000))]
    local: Option<u16>,
    /// The hosts that run this command, separated by commas or spaces, or the text of a host file
    /// [default: the nodes of the Slurm step]
    #[arg(long, value_name = "HOST", num_args = 1..)]
    hosts: Vec<String>,
    /// Which of --hosts this is [default: the one that names this host]
    #[arg(long, value_name = "HOST", requires = "hosts")]
    host: Option<String>,
    /// Hosts of a killed launch whose disks are gone for good, so that the cluster does not wait for
    /// them. If a disk of another host is an old copy, the run can lose commits
    #[arg(long = "declare-lost", value_name = "HOST", num_args = 1.., conflicts_with = "local")]
    lost_hosts: Vec<String>,
}

#[derive(Debug)]
pub struct Hosts {
    /// Sorted, in lowercase.
    pub names: Vec<String>,
    pub own_name: String,
    /// From the host list.
    pub own_rack: Option<String>,
    /// From Slurm's topology.
    pub own_leaf_switches: Option<String>,
    /// From `--declare-lost`, in lowercase.
    pub lost_names: Vec<String>,
    /// This host's entry in `--hosts`, which is `own_name` unless its IP address has changed.
    listed_name: String,
    /// The number of simulated machines, if the whole cluster runs on this host.
    pub local_machine_count: Option<u16>,
}

impl HostArguments {
    pub fn resolve(&self) -> Result<Hosts> {
        let hosts = self.resolve_running_hosts()?;
        if self.lost_hosts.is_empty() {
            return Ok(hosts);
        }
        let lost_names = normalize_names(&self.lost_hosts).context("invalid --declare-lost")?;
        let machines = hosts.list_machines();
        if let Some(name) = lost_names.iter().find(|name| machines.contains(name)) {
            bail!("--declare-lost names {name}, which takes part in this launch");
        }
        Ok(Hosts { lost_names, ..hosts })
    }

    fn resolve_running_hosts(&self) -> Result<Hosts> {
        if !self.hosts.is_empty() {
            let names = normalize_names(&self.hosts).context("invalid --hosts")?;
            let own_name = self.host.clone().map_or_else(|| find_own_name(&names), Ok)?;
            let hosts = Hosts::new(names, &own_name)?;
            let mut entries = parse_host_list(&self.hosts)?.into_iter();
            let entry = entries.find(|host| host.name.eq_ignore_ascii_case(&hosts.own_name));
            let own_rack = entry.and_then(|host| host.rack);
            Ok(Hosts { own_rack, own_leaf_switches: read_leaf_switches(), ..hosts })
        } else if self.local.is_none() && env::var_os("SLURM_JOB_ID").is_some() {
            Ok(Hosts { own_leaf_switches: read_leaf_switches(), ..read_slurm_step()? })
        } else {
            let own_name = get_host_name()?;
            let local_machine_count = Some(self.local.unwrap_or(3));
            let (names, listed_name) = (vec![own_name.clone()], own_name.clone());
            Ok(Hosts {
                names,
                own_name,
                own_rack: None,
                own_leaf_switches: None,
                lost_names: Vec::new(),
                listed_name,
                local_machine_count,
            })
        }
    }
}

impl Hosts {
    /// Hosts that are listed by IP address lose their names when those change. If the run continues
    /// on the disks of as many hosts, and this host has the journals of exactly one, it takes that
    /// host's name. `data_directory` replaces the one that the hosts have registered.
    pub fn restore_first_names(
        &mut self,
        run_directory: &Path,
        data_directory: Option<&Path>,
        abandoned_launch: Option<u32>,
    ) -> Result<()> {
        if self.own_name.parse::<IpAddr>().is_err() || !run_directory.exists() {
            return Ok(());
        }
        let Some((launch, plan)) = find_latest_launch(run_directory)? else { return Ok(()) };
        let is_cluster_needed =
            launch.read::<Outcome>()?.is_none_or(|outcome| outcome.is_cluster_needed);
        if plan.hosts.len() != self.names.len()
            || !is_cluster_needed
            || abandoned_launch == Some(launch.number)
            || !launch.is_cluster_created(&plan)?
        {
            return Ok(());
        }
        let launch = launch.get_cluster_launch(&plan);
        let cluster = ClusterFile::load(&launch.get_cluster_path())?;
        let mut own_names = Vec::new();
        for name in &plan.hosts {
            let Some(registration) = Registration::read(&launch, name)? else { continue };
            let parent = data_directory.unwrap_or(&registration.data_directory);
            if registration
                .nodes
                .iter()
                .any(|node| parent.join(node.format_directory_name(&cluster)).exists())
            {
                own_names.push(name.clone());
            }
        }
        if let Ok([own_name]) = <[_; 1]>::try_from(own_names) {
            (self.names, self.own_name) = (plan.hosts, own_name);
        }
        Ok(())
    }

    /// Returns the failure domains that this launcher runs.
    pub fn list_own_machines(&self) -> Vec<String> {
        match self.local_machine_count {
            Some(count) => (0..count).map(|index| format!("machine-{index}")).collect(),
            None => vec![self.own_name.clone()],
        }
    }

    /// Returns the machines of all hosts of this command.
    pub fn list_machines(&self) -> Vec<String> {
        if self.local_machine_count.is_some() {
            self.list_own_machines()
        } else {
            self.names.clone()
        }
    }

    /// Returns the name or IP address that peers dial.
    pub fn choose_own_address(&self, interface: Option<&str>) -> Result<String> {
        if self.local_machine_count.is_some() {
            return Ok(Ipv4Addr::LOCALHOST.to_string());
        } else if let Some(interface) = interface {
            return find_interface_address(interface).map(|address| address.to_string());
        }
        ensure!(
            is_own_address(&self.listed_name),
            "host name {:?} does not resolve to an address of this host; pass --interface",
            self.listed_name
        );
        Ok(self.listed_name.clone())
    }

    /// Like `choose_own_address`, for a host that peers first knew as `first_address`.
    pub fn choose_current_address(
        &self,
        first_address: &str,
        interface: Option<&str>,
    ) -> Result<String> {
        let is_unchanged = interface.is_none() && self.listed_name == self.own_name;
        if is_unchanged && (first_address == self.own_name || is_own_address(first_address)) {
            return Ok(first_address.to_owned());
        }
        self.choose_own_address(interface)
    }

    fn new(names: Vec<String>, own_name: &str) -> Result<Self> {
        let own_name = own_name.trim().to_lowercase();
        ensure!(names.contains(&own_name), "host {own_name:?} is not one of {}", names.join(","));
        ensure!(names.len() > 1, "a cluster needs at least 2 hosts; for one host, pass --local 3");
        if names.len() == 2 {
            tracing::warn!("with 2 hosts, the run stops while either is down");
        }
        Ok(Self {
            names,
            listed_name: own_name.clone(),
            own_name,
            own_rack: None,
            own_leaf_switches: None,
            lost_names: Vec::new(),
            local_machine_count: None,
        })
    }
}

fn read_slurm_step() -> Result<Hosts> {
    let read = |name| {
        env::var(name).with_context(|| {
            format!(
                "this is a Slurm job, but {name} is not set: start the command with `srun \
                 --ntasks-per-node=1`, or pass --local 3"
            )
        })
    };
    let node_list = read("SLURM_STEP_NODELIST")?;
    // Only Slurm knows every form of its compressed lists. This makes no call to the controller.
    let output = Command::new("scontrol").args(["show", "hostnames", &node_list]).output();
    let output = output.context("cannot run `scontrol show hostnames`; pass --hosts")?;
    let errors = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`scontrol show hostnames {node_list}` failed: {errors}");
    let names = normalize_names(&[String::from_utf8_lossy(&output.stdout).into_owned()])?;
    let task_count = read("SLURM_STEP_NUM_TASKS")?;
    ensure!(
        task_count == names.len().to_string(),
        "the Slurm step has {task_count} tasks on {} nodes: pass --ntasks-per-node=1 to srun, and \
         --nodes-per-machine to this command",
        names.len()
    );
    Hosts::new(names, &read("SLURMD_NODENAME")?)
}

fn normalize_names(arguments: &[String]) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for Host { name, port, .. } in parse_host_list(arguments)? {
        if let Some(port) = port {
            bail!("{name} has port {port}, but a host has no port; set launch.ports instead");
        }
        names.push(name.to_lowercase());
    }
    names.sort();
    Ok(names)
}

fn find_own_name(names: &[String]) -> Result<String> {
    let host_name = get_host_name()?;
    // An exact match saves a DNS lookup of every host on every host.
    if names.contains(&host_name) {
        return Ok(host_name);
    }
    // All at once, because each lookup may take seconds.
    let own_names: Vec<_> = thread::scope(|scope| {
        let lookups: Vec<_> = names
            .iter()
            .map(|name| scope.spawn(move || is_own_address(name).then_some(name)))
            .collect();
        lookups
            .into_iter()
            .filter_map(|lookup| lookup.join().expect("a lookup does not panic"))
            .collect()
    });
    match own_names[..] {
        [name] => Ok(name.to_string()),
        [] => bail!("this host, {host_name}, is not in --hosts {}", names.join(",")),
        [first, second, ..] => bail!("both {first} and {second} name this host; pass --host"),
    }
}

fn get_host_name() -> Result<String> {
    let name = nix::unistd::gethostname().context("cannot get the host name")?;
    Ok(name.to_string_lossy().to_lowercase())
}

fn is_own_address(name: &str) -> bool {
    let can_bind = |socket: SocketAddr| UdpSocket::bind(socket).is_ok();
    (name, 0).to_socket_addrs().is_ok_and(|mut sockets| sockets.any(can_bind))
}

/// Prefers IPv4, unless it is link-local, as on an IPv6-only network. A link-local IPv6 address is of
/// no use to peers without its scope.
fn find_interface_address(interface: &str) -> Result<IpAddr> {
    let entries = getifaddrs().context("cannot list the network interfaces")?.filter_map(|entry| {
        let socket = entry.address?;
        let ipv6 = socket.as_sockaddr_in6().map(|socket| socket.ip());
        let ipv6 = ipv6.filter(|address| !address.is_unicast_link_local()).map(IpAddr::V6);
        let address = socket.as_sockaddr_in().map(|socket| IpAddr::V4(socket.ip())).or(ipv6)?;
        Some((entry.interface_name, address))
    });
    let entries: Vec<_> = entries.collect();
    let matching = entries.iter().filter(|(name, _)| name == interface.trim());
    let rank = |address: &IpAddr| {
        (matches!(address, IpAddr::V4(address) if address.is_link_local()), address.is_ipv6())
    };
    matching.map(|(_, address)| *address).min_by_key(rank).with_context(|| {
        let list = entries.iter().map(|(name, address)| format!("{name} ({address})"));
        let list = list.collect::<Vec<_>>().join(", ");
        format!("interface {interface:?} has no address on this host, which has {list}")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_a_host_list_gives_the_same_names() {
        for text in
            ["a,b_1,::1", "B_1 A ::1", "\u{feff}a\r\na\r\n\r\n::1\r\nb_1\r\n", "a; b_1, ::1,"]
        {
            assert_eq!(normalize_names(&[text.to_owned()]).unwrap(), ["::1", "a", "b_1"]);
        }
        for (name, expected) in [("a:7640", "a has port 7640"), ("a:4", "MPICH"), ("../a", "../a")]
        {
            let error = format!("{:#}", normalize_names(&[name.to_owned()]).unwrap_err());
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    fn interface_gives_its_ipv4_address_or_lists_the_others() {
        assert_eq!(find_interface_address("lo").unwrap(), Ipv4Addr::LOCALHOST);
        let error = find_interface_address("missing0").unwrap_err().to_string();
        assert!(error.contains("missing0") && error.contains("lo (127.0.0.1)"), "{error}");
    }
}
