//! Lists of hosts as users type them, and as MPI and batch schedulers write them.

mod ranges;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, HashSet};
use std::mem;
use std::net::{Ipv6Addr, SocketAddrV6};
use std::num::NonZeroU16;

use anyhow::{Context, Result, bail, ensure};

use self::ranges::expand_ranges;

/// Far above the nodes of a cluster. It also bounds the total of all ranges, with repeats.
const MAX_HOST_COUNT: usize = 100_000;
const MAX_ENTRY_BYTES: usize = 1024;
/// A lower number after `HOST:` may be a process count, as in MPICH's host files.
const MIN_PLAIN_PORT: u16 = 1024;
const PORT_PREFIX: &str = "tcp://";
/// Open MPI's process counts. They say nothing about the number of nodes.
const IGNORED_ATTRIBUTES: [&str; 3] = ["slots", "max_slots", "max-slots"];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    /// A host name, or an IP address without brackets.
    pub name: String,
    pub port: Option<u16>,
    /// From `rack=NAME` after the host's entry, in lowercase. All hosts of a list have one, or none.
    pub rack: Option<String>,
}

/// Returns the hosts in their order. One that is repeated without a port counts once, because
/// `srun hostname` and the node files of other schedulers list a host for each core.
pub fn parse_host_list(arguments: &[String]) -> Result<Vec<Host>> {
    let text = remove_comments(arguments)?;
    let text = text.split('=').map(str::trim).collect::<Vec<_>>().join("=");
    let (mut hosts, mut names, mut range_budget) = (Vec::new(), HashSet::new(), MAX_HOST_COUNT);
    let (mut racks, mut entry_names) = (HashMap::new(), Vec::<String>::new());
    for entry in split_entries(&text) {
        ensure!(
            entry.len() <= MAX_ENTRY_BYTES,
            "an entry of {} bytes exceeds the limit of {MAX_ENTRY_BYTES}",
            entry.len()
        );
        if let Some((key, value)) = entry.split_once('=') {
            if key.eq_ignore_ascii_case("rack") {
                record_rack(&mut racks, &mem::take(&mut entry_names), value)?;
                continue;
            }
            let is_ignored = IGNORED_ATTRIBUTES.iter().any(|name| key.eq_ignore_ascii_case(name));
            ensure!(
                is_ignored && value.parse::<u32>().is_ok() && !hosts.is_empty(),
                "unexpected {entry:?}; only rack=NAME, slots=COUNT and max_slots=COUNT may follow a host"
            );
            continue;
        }
        let new_hosts =
            parse_entry(entry, &mut range_budget).with_context(|| format!("{entry:?}"))?;
        entry_names = new_hosts.iter().map(|host| host.name.to_ascii_lowercase()).collect();
        hosts.extend(
            new_hosts
                .into_iter()
                .filter(|host| host.port.is_some() || names.insert(host.name.to_ascii_lowercase())),
        );
        ensure!(hosts.len() <= MAX_HOST_COUNT, "the list has more than {MAX_HOST_COUNT} hosts");
    }
    for host in &mut hosts {
        host.rack = racks.get(&host.name.to_ascii_lowercase()).cloned();
        ensure!(
            host.rack.is_some() || racks.is_empty(),
            "{} has no rack, and other hosts have one; write rack=NAME after each host or range",
            host.name
        );
    }
    Ok(hosts)
}

fn record_rack(racks: &mut HashMap<String, String>, names: &[String], label: &str) -> Result<()> {
    ensure!(
        !names.is_empty() && !label.is_empty() && !label.contains('='),
        "unexpected \"rack={label}\"; one rack=NAME may follow each host or range"
    );
    let label = label.to_lowercase();
    for name in names {
        let recorded = racks.entry(name.clone()).or_insert_with(|| label.clone());
        ensure!(*recorded == label, "{name} is in both rack {recorded} and rack {label}");
    }
    Ok(())
}

/// An unquoted `$(cat FILE)` makes each word an argument, and so hides where a comment ends.
fn remove_comments(arguments: &[String]) -> Result<String> {
    let mut text = String::new();
    for (index, argument) in arguments.iter().enumerate() {
        ensure!(
            index + 1 == arguments.len()
                || !argument.rsplit(['\n', '\r']).next().is_some_and(|line| line.contains('#')),
            "cannot tell where the comment in {argument:?} ends; pass the list as one argument, \
             as in \"$(cat FILE)\" with the quotes"
        );
        for line in argument.split(['\n', '\r']) {
            text.extend([line.split_once('#').map_or(line, |(entries, _)| entries), "\n"]);
        }
    }
    Ok(text)
}

/// Splits at whitespace, and at commas and semicolons outside brackets. A file may bring a byte order mark.
fn split_entries(text: &str) -> impl Iterator<Item = &str> {
    let mut is_in_brackets = false;
    let is_separator = move |character: char| {
        let is_space = character.is_whitespace() || character == '\u{feff}';
        is_in_brackets = character == '[' || (is_in_brackets && character != ']' && !is_space);
        is_space || (!is_in_brackets && ",;".contains(character))
    };
    text.split(is_separator).filter(|entry| !entry.is_empty())
}

fn parse_entry(entry: &str, range_budget: &mut usize) -> Result<Vec<Host>> {
    let address = entry.strip_prefix(PORT_PREFIX).unwrap_or(entry);
    if let Some(host) = parse_ipv6_host(address) {
        return Ok(vec![host]);
    }
    let (pattern, port) = match address.split_once(':') {
        Some((pattern, port)) => {
            let port =
                port.parse::<NonZeroU16>().ok().context("expected a port from 1 to 65535")?;
            (pattern, Some(port.get()))
        }
        None => (address, None),
    };
    if let Some(port) = port.filter(|port| *port < MIN_PLAIN_PORT && address == entry) {
        bail!(
            "{port} may be a port, or a process count as in an MPICH host file; remove a count, as \
             with `cut -d: -f1 FILE`, or write a port below {MIN_PLAIN_PORT} as {PORT_PREFIX}{entry}"
        );
    }
    let build_host = |name: String| {
        // A name becomes part of file names.
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        ensure!(
            !name.is_empty() && name.bytes().all(is_allowed),
            "not a host name or an IP address"
        );
        Ok(Host { name, port, rack: None })
    };
    expand_ranges(pattern, range_budget)?.into_iter().map(build_host).collect()
}

/// Reads `ADDRESS`, `[ADDRESS]` and `[ADDRESS]:PORT`. Only the last may have a scope id.
fn parse_ipv6_host(entry: &str) -> Option<Host> {
    if let Ok(socket) = entry.parse::<SocketAddrV6>() {
        let (name, _) = entry.strip_prefix('[')?.split_once(']')?;
        return Some(Host { name: name.to_owned(), port: Some(socket.port()), rack: None });
    }
    let name = entry.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')).unwrap_or(entry);
    name.parse::<Ipv6Addr>().is_ok().then(|| Host { name: name.to_owned(), port: None, rack: None })
}
