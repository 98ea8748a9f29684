//! Packet filters between the machines of a local cluster, in the caller's own network namespace.
//!
//! All nodes share one loopback address. So each machine's nodes run under their own group id, and
//! each packet is marked with its source and destination machine: the dialer is known by its group
//! and the listener by its port.

use std::collections::BTreeMap;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::{LocalCluster, run_tool};

/// Stands for all clients where a machine is expected.
pub const CLIENTS: usize = 255;
/// Stands for every machine and client.
pub const ANY: usize = 256;

#[derive(Clone, Copy)]
pub enum Action {
    Drop,
    DropPercent(u32),
    Reset,
    /// The filter's packets share one queue, which sends this many bytes a second.
    LimitRate(u64),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct FilterId(u32);

pub struct Network {
    filters: BTreeMap<FilterId, String>,
    filter_count: u32,
    has_queues: bool,
}

impl Network {
    /// Call it before any node starts.
    pub fn install(cluster: &mut LocalCluster) -> Result<Self> {
        let machine_count = cluster.get_machine_count();
        ensure!(
            machine_count <= CLIENTS,
            "packet filters allow {CLIENTS} machines, not {machine_count}"
        );
        cluster.add_command_hook(|machine, command| {
            command.gid(FIRST_GROUP_ID + machine as u32);
        });
        let mut rules = String::new();
        // The sender of the first ping between two nodes counts as the dialer of their UDP flow.
        for (protocol, is_dial) in [
            ("tcp", "tcp flags & (syn | ack) == syn"),
            ("udp", "meta l4proto udp ct direction original"),
        ] {
            rules += &format!("{is_dial} ct mark set {}\n", CLIENTS << 8);
            for machine in 0..cluster.get_machine_count() {
                let group_id = FIRST_GROUP_ID + machine as u32;
                rules += &format!("{is_dial} meta skgid {group_id} ct mark set {}\n", machine << 8);
            }
            for machine in 0..cluster.get_machine_count() {
                for address in cluster.get_addresses(machine) {
                    let (_, port) = address.rsplit_once(':').context("an address has no port")?;
                    rules += &format!(
                        "{is_dial} {protocol} dport {port} ct mark set ct mark | {machine}\n"
                    );
                }
            }
        }
        // Filtering on input, unlike on output, gives the sender no error. Connection tracking
        // must not give up on a connection whose packets it has seen dropped.
        std::fs::write("/proc/sys/net/netfilter/nf_conntrack_tcp_be_liberal", "1")?;
        run_nft(&format!(
            "table ip seqmail {{\n\
             chain output {{ type filter hook output priority 0;\n{rules}}}\n\
             chain postrouting {{ type filter hook postrouting priority 0; }}\n\
             chain input {{ type filter hook input priority 0; }}\n}}\n"
        ))?;
        Ok(Self { filters: BTreeMap::new(), filter_count: 0, has_queues: false })
    }

    /// Applies `action` to the packets of each `(source, destination)` in `links`.
    pub fn add_filter(&mut self, links: &[(usize, usize)], action: Action) -> Result<FilterId> {
        self.filter_count += 1;
        let id = FilterId(self.filter_count);
        let (chain, verdict) = match action {
            Action::Drop => ("input", "drop".to_owned()),
            Action::DropPercent(percent) => {
                ("input", format!("numgen random mod 100 < {percent} drop"))
            }
            Action::Reset => ("input", "tcp flags & rst == 0 reject with tcp reset".to_owned()),
            Action::LimitRate(rate) => {
                ("postrouting", format!("meta priority set {}", self.add_queue(id, rate)?))
            }
        };
        let format_rules = |&(source, destination): &(usize, usize)| {
            let (dialed, accepted) =
                (match_mark(source, destination), match_mark(destination, source));
            format!(
                "add rule ip seqmail {chain} ct direction original {dialed} {verdict}\n\
                 add rule ip seqmail {chain} ct direction reply {accepted} {verdict}\n"
            )
        };
        self.filters.insert(id, links.iter().map(format_rules).collect());
        self.apply_filters().map(|()| id)
    }

    pub fn remove_filter(&mut self, id: FilterId) -> Result<()> {
        self.filters.remove(&id);
        self.apply_filters()
    }

    fn apply_filters(&self) -> Result<()> {
        let rules: String = self.filters.values().map(String::as_str).collect();
        run_nft(&format!(
            "flush chain ip seqmail input\nflush chain ip seqmail postrouting\n{rules}"
        ))
    }

    /// Returns the name of the queue's class. Packets without a class pass unshaped.
    fn add_queue(&mut self, FilterId(id): FilterId, bytes_per_second: u64) -> Result<String> {
        let (class, rate) = (format!("1:{id:x}"), bytes_per_second.max(MIN_BYTES_PER_SECOND));
        let queue_bytes = MIN_QUEUE_BYTES + rate * QUEUE_MILLISECONDS / 1000;
        let mut commands = format!(
            "class add dev lo parent 1: classid {class} htb rate {rate}bps quantum 1500\n\
             qdisc add dev lo parent {class} bfifo limit {queue_bytes}\n"
        );
        if !std::mem::replace(&mut self.has_queues, true) {
            commands.insert_str(0, "qdisc add dev lo root handle 1: htb\n");
        }
        run_tool(Command::new("tc").args(["-batch", "-"]), &commands).map(|()| class)
    }
}

/// Returns the links from each of `sources` to each of `destinations`.
pub fn list_links(sources: &[usize], destinations: &[usize]) -> Vec<(usize, usize)> {
    sources.iter().flat_map(|source| destinations.iter().map(|other| (*source, *other))).collect()
}

/// Call it in a new network namespace.
pub fn enable_loopback(mtu: Option<u32>) -> Result<()> {
    let mtu = mtu.map(|mtu| ["mtu".to_owned(), mtu.to_string()]);
    run_tool(Command::new("ip").args(["link", "set", "lo", "up"]).args(mtu.iter().flatten()), "")
}

const FIRST_GROUP_ID: u32 = 61_000;
const MIN_BYTES_PER_SECOND: u64 = 10_000;
/// A queue holds one unsegmented packet, and what it sends in `QUEUE_MILLISECONDS`.
const MIN_QUEUE_BYTES: u64 = 64 << 10;
const QUEUE_MILLISECONDS: u64 = 20;

/// Returns the condition for the connections from `dialer` to `listener`.
fn match_mark(dialer: usize, listener: usize) -> String {
    let get_mask = |machine| if machine == ANY { 0 } else { 0xff };
    let mask = get_mask(dialer) << 8 | get_mask(listener);
    format!("ct mark & {mask} == {}", (dialer << 8 | listener & 0xff) & mask)
}

fn run_nft(script: &str) -> Result<()> {
    run_tool(Command::new("nft").args(["-f", "-"]), script)
}
