//! Packet filters between the machines of a local cluster, in the harness's network namespace.
//!
//! All nodes share one loopback address. So each machine's nodes run under their own group id, and
//! each packet is marked with its source and destination machine: the dialer is known by its group
//! and the listener by its port.

use std::collections::BTreeMap;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result};
use seqmail_cli::local_cluster::LocalCluster;

use super::namespace::run_tool;

/// Stands for all clients where a machine is expected.
pub const CLIENTS: usize = 255;

#[derive(Clone, Copy)]
pub enum Action {
    Drop,
    DropPercent(u32),
    Reset,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct FilterId(u32);

pub struct Network {
    filters: BTreeMap<FilterId, String>,
    filter_count: u32,
}

impl Network {
    /// Call it before any node starts.
    pub fn install(cluster: &mut LocalCluster) -> Result<Self> {
        cluster.add_command_hook(|machine, command| {
            command.gid(FIRST_GROUP_ID + machine as u32);
        });
        let is_dial = "tcp flags & (syn | ack) == syn";
        let mut rules = format!("{is_dial} ct mark set {}\n", CLIENTS << 8);
        for machine in 0..cluster.get_machine_count() {
            let group_id = FIRST_GROUP_ID + machine as u32;
            rules += &format!("{is_dial} meta skgid {group_id} ct mark set {}\n", machine << 8);
        }
        for machine in 0..cluster.get_machine_count() {
            for address in cluster.get_addresses(machine) {
                let (_, port) = address.rsplit_once(':').context("an address has no port")?;
                rules += &format!("{is_dial} tcp dport {port} ct mark set ct mark | {machine}\n");
            }
        }
        // Filtering on input, unlike on output, gives the sender no error. Connection tracking
        // must not give up on a connection whose packets it has seen dropped.
        std::fs::write("/proc/sys/net/netfilter/nf_conntrack_tcp_be_liberal", "1")?;
        run_nft(&format!(
            "table ip seqmail {{\n\
             chain output {{ type filter hook output priority 0;\n{rules}}}\n\
             chain input {{ type filter hook input priority 0; }}\n}}\n"
        ))?;
        Ok(Self { filters: BTreeMap::new(), filter_count: 0 })
    }

    /// Applies `action` to the packets of each `(source, destination)` in `links`.
    pub fn add_filter(&mut self, links: &[(usize, usize)], action: Action) -> Result<FilterId> {
        let verdict = match action {
            Action::Drop => "drop".to_owned(),
            Action::DropPercent(percent) => format!("numgen random mod 100 < {percent} drop"),
            Action::Reset => "tcp flags & rst == 0 reject with tcp reset".to_owned(),
        };
        let format_rules = |&(source, destination): &(usize, usize)| {
            let (dialed, accepted) = (source << 8 | destination, destination << 8 | source);
            format!(
                "add rule ip seqmail input ct direction original ct mark {dialed} {verdict}\n\
                 add rule ip seqmail input ct direction reply ct mark {accepted} {verdict}\n"
            )
        };
        self.filter_count += 1;
        let id = FilterId(self.filter_count);
        self.filters.insert(id, links.iter().map(format_rules).collect());
        self.apply_filters().map(|()| id)
    }

    pub fn remove_filter(&mut self, id: FilterId) -> Result<()> {
        self.filters.remove(&id);
        self.apply_filters()
    }

    fn apply_filters(&self) -> Result<()> {
        let rules: String = self.filters.values().map(String::as_str).collect();
        run_nft(&format!("flush chain ip seqmail input\n{rules}"))
    }
}

/// Returns the links from each of `sources` to each of `destinations`.
pub fn list_links(sources: &[usize], destinations: &[usize]) -> Vec<(usize, usize)> {
    sources.iter().flat_map(|source| destinations.iter().map(|other| (*source, *other))).collect()
}

const FIRST_GROUP_ID: u32 = 61_000;

fn run_nft(script: &str) -> Result<()> {
    run_tool(Command::new("nft").args(["-f", "-"]), script)
}
