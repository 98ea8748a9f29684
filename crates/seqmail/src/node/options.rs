//! How a node is configured, and which port it binds.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, UdpSocket};
use std::path::PathBuf;
use std::time::Duration;

use seqmail_core::config::{Limits, Timeouts};

use super::NodeError;
use super::limits::{check_timeout, list_limits, list_timeouts};
use crate::cluster_file::canonicalize_address;
use crate::transport::bind_listener;
use crate::transport::resolver::{get_known_sockets, prefetch_addresses, resolve_address};
use crate::{ClusterFile, CodeUpgrade};

#[derive(Clone, Debug)]
pub struct NodeOptions {
    /// The `HOST:PORT` at which other nodes and clients reach this node. It need not be in the
    /// cluster file. The default is the first listed address that belongs to this host.
    pub address: Option<String>,
    /// The socket address to bind. The default is `address` if that is an IP address or
    /// `localhost`, and otherwise its port on every interface.
    pub listen: Option<SocketAddr>,
    /// Created if it is missing. Each node needs its own.
    pub data_directory: PathBuf,
    /// The failure domain: the two copies of a commit are never on one machine. The default is the
    /// host name, so containers that share a host must set it.
    pub machine: Option<String>,
    /// Machines that can fail together, such as those of one rack or switch, have the same label.
    /// Without one, the machine counts as sharing a rack with its neighbors in name order.
    pub rack: Option<String>,
    pub limits: Limits,
    pub timeouts: Timeouts,
    /// The application's own settings. They count as part of its code, and checkpoints and exports
    /// record them.
    pub parameters: toml::Table,
    pub code_upgrade: CodeUpgrade,
    /// Accepts a `data_directory` on NFS, Lustre or the like. Both copies of a commit are then as
    /// safe as that one file system.
    pub allows_shared_file_system: bool,
}

impl NodeOptions {
    /// Returns the default options.
    pub fn new(data_directory: impl Into<PathBuf>) -> Self {
        Self {
            address: None,
            listen: None,
            data_directory: data_directory.into(),
            machine: None,
            rack: None,
            limits: Limits::default(),
            timeouts: Timeouts::default(),
            parameters: toml::Table::new(),
            code_upgrade: CodeUpgrade::default(),
            allows_shared_file_system: false,
        }
    }

    /// Sets the field of `limits` that is called `name`, with `-` or `_` between its words.
    pub fn set_limit(&mut self, name: &str, bytes: usize) -> Result<(), NodeError> {
        let full_name = qualify_name("limits", name);
        let (name, value, rule) = (list_limits(&mut self.limits).into_iter())
            .find(|(name, ..)| *name == full_name)
            .ok_or_else(|| NodeError::UnknownLimit { name: name.to_owned() })?;
        rule.check_value(name, bytes)?;
        *value = bytes;
        Ok(())
    }

    /// Like [`NodeOptions::set_limit`], for a field of `timeouts`.
    pub fn set_timeout(&mut self, name: &str, timeout: Duration) -> Result<(), NodeError> {
        let full_name = qualify_name("timeouts", name);
        let (name, value, min_value) = (list_timeouts(&mut self.timeouts).into_iter())
            .find(|(name, ..)| *name == full_name)
            .ok_or_else(|| NodeError::UnknownTimeout { name: name.to_owned() })?;
        check_timeout(name, timeout, min_value)?;
        *value = timeout;
        Ok(())
    }

    pub(super) fn resolve_address(&self, cluster: &ClusterFile) -> Result<String, NodeError> {
        prefetch_addresses(cluster.iter_current_addresses());
        let Some(address) = &self.address else {
            let listed = cluster.get_addresses().iter().zip(cluster.iter_current_addresses());
            let listed: Vec<_> = listed.collect();
            // Lookups one after another are the last resort, because each may take seconds.
            let local = (listed
                .iter()
                .find(|(_, current)| choose_local_socket(get_known_sockets(current)).is_some()))
            .or_else(|| {
                listed.iter().find(|(_, current)| matches!(find_local_socket(current), Ok(Some(_))))
            });
            return local.map(|(address, _)| address.to_string()).ok_or(NodeError::NoLocalAddress);
        };
        match canonicalize_address(address.trim()) {
            Ok(_) => Ok(address.trim().to_owned()),
            Err(reason) => Err(build_option_error("address", format!("{address:?}"), reason)),
        }
    }

    /// Not `/etc/machine-id`, which is equal in virtual machines that are cloned from one image.
    pub(super) fn resolve_machine(&self) -> Result<String, NodeError> {
        let get_host_name = || rustix::system::uname().nodename().to_string_lossy().into_owned();
        normalize_name("machine", &self.machine.clone().unwrap_or_else(get_host_name))
    }

    pub(super) fn resolve_rack(&self) -> Result<Option<String>, NodeError> {
        self.rack.as_deref().map(|rack| normalize_name("rack", rack)).transpose()
    }

    pub(super) fn validate_limits(&self) -> Result<(), NodeError> {
        for (name, value, rule) in list_limits(&mut self.limits.clone()) {
            rule.check_value(name, *value)?;
        }
        for (name, value, min_value) in list_timeouts(&mut self.timeouts.clone()) {
            check_timeout(name, *value, min_value)?;
        }
        Ok(())
    }

    pub(super) fn bind_listener(&self, address: &str) -> Result<TcpListener, NodeError> {
        let socket = self.listen.map_or_else(|| choose_listen_socket(address), Ok)?;
        bind_listener(&socket.to_string()).map_err(NodeError::Bind)
    }
}

/// Two spellings of one name must not count as two failure domains.
fn normalize_name(option: &'static str, name: &str) -> Result<String, NodeError> {
    match name.trim() {
        "" => Err(build_option_error(option, format!("{name:?}"), "expected a name")),
        name => Ok(name.to_lowercase()),
    }
}

fn qualify_name(section: &str, name: &str) -> String {
    format!("{section}.{}", name.trim().to_lowercase().replace('-', "_"))
}

fn choose_listen_socket(address: &str) -> Result<SocketAddr, NodeError> {
    let mut socket = find_local_socket(address)
        .map_err(|error| NodeError::Resolve { address: address.to_owned(), error })?
        .ok_or_else(|| NodeError::ForeignAddress { address: address.to_owned() })?;
    // Debian resolves a host's own name to 127.0.1.1, which is not what its peers dial.
    let is_host_name = address.parse::<SocketAddr>().is_err();
    if is_host_name && !address.to_ascii_lowercase().starts_with("localhost:") {
        // Both families, because that entry does not tell which one the peers use either.
        let has_ipv6 = UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok();
        let wildcard: IpAddr =
            if has_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
        socket = SocketAddr::new(wildcard, socket.port());
    }
    Ok(socket)
}

/// Resolves `address` to one of this host's IP addresses.
fn find_local_socket(address: &str) -> io::Result<Option<SocketAddr>> {
    match choose_local_socket(get_known_sockets(address)) {
        None => resolve_address(address).map(choose_local_socket),
        socket => Ok(socket),
    }
}

/// Prefers IPv4.
fn choose_local_socket(sockets: Vec<SocketAddr>) -> Option<SocketAddr> {
    let is_local = |socket: &SocketAddr| {
        let mut probe = *socket;
        probe.set_port(0);
        UdpSocket::bind(probe).is_ok()
    };
    sockets.into_iter().filter(is_local).min_by_key(SocketAddr::is_ipv6)
}

pub(super) fn build_option_error(
    name: &'static str,
    value: impl ToString,
    reason: &'static str,
) -> NodeError {
    NodeError::InvalidOption { name, value: value.to_string(), reason }
}
