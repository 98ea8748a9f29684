//! Rack labels from the leaf switches of Slurm's topology.

use std::collections::BTreeSet;
use std::env;

use anyhow::Result;

use super::Launch;
use super::hosts::Hosts;
use super::rendezvous::Registration;
use crate::host_list::parse_host_list;

/// Returns this node's leaf switches, as a host list such as `leaf[0-1]`.
pub fn read_leaf_switches() -> Option<String> {
    let read = |name| env::var(name).ok();
    let (address, pattern) = (read("SLURM_TOPOLOGY_ADDR")?, read("SLURM_TOPOLOGY_ADDR_PATTERN")?);
    find_leaf_switches(&address, &pattern, read("SLURMD_NODENAME").as_deref())
}

/// Returns the label of the host list, or else that of the topology. Every host has registered.
pub fn choose_own_rack(launch: &Launch, hosts: &Hosts) -> Result<Option<String>> {
    let (None, Some(own_switches)) = (&hosts.own_rack, &hosts.own_leaf_switches) else {
        return Ok(hosts.own_rack.clone());
    };
    let directory = launch.get_cluster_launch();
    let mut all_switches = Vec::new();
    for name in &hosts.names {
        all_switches.push(Registration::read(&directory, name)?.and_then(|it| it.leaf_switches));
    }
    let rack = compute_rack(own_switches, &all_switches);
    if rack.is_none() {
        tracing::warn!(
            "some hosts have no switch in Slurm's topology, so no host gets a rack; to label them, \
             pass --hosts with rack=NAME"
        );
    }
    Ok(rack)
}

/// `address` has the switches from the top down and then the node, and `pattern` has their types.
/// A level without a switch is empty, and any name may contain periods.
fn find_leaf_switches(address: &str, pattern: &str, node_name: Option<&str>) -> Option<String> {
    let level_count = pattern.split('.').filter(|kind| *kind != "node").count();
    let path = node_name.and_then(|name| address.strip_suffix(name)?.strip_suffix('.'));
    // The levels cannot be told apart, but the whole path identifies the leaf too.
    if let Some(path) = path.filter(|path| path.split('.').count() > level_count) {
        return Some(path.to_owned());
    }
    address.split('.').take(level_count).filter(|name| !name.is_empty()).last().map(str::to_owned)
}

/// Hosts that share a leaf switch, also through other hosts, are one rack. A host without a switch
/// could be in any, so none is labeled then. The registrations of earlier releases have no switches.
fn compute_rack(own_switches: &str, all_switches: &[Option<String>]) -> Option<String> {
    if all_switches.iter().any(Option::is_none) && all_switches.iter().any(Option::is_some) {
        return None;
    }
    let lists: BTreeSet<_> = all_switches.iter().flatten().map(String::as_str).collect();
    let mut others: Vec<_> = lists.into_iter().map(|list| (list, expand_switches(list))).collect();
    let (mut label, mut switches) = (own_switches, expand_switches(own_switches));
    while let Some(index) = others.iter().position(|(_, names)| !names.is_disjoint(&switches)) {
        let (list, names) = others.swap_remove(index);
        label = label.min(list);
        switches.extend(names);
    }
    Some(label.to_owned())
}

/// A name that is no valid host list is one switch.
fn expand_switches(list: &str) -> BTreeSet<String> {
    match parse_host_list(&[list.to_owned()]) {
        Ok(entries) => entries.into_iter().map(|entry| entry.name).collect(),
        Err(_) => [list.to_owned()].into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leaf_is_found_whatever_the_periods_in_the_names() {
        for (address, pattern, node_name, expected) in [
            ("core.leaf3.n7", "switch.switch.node", Some("n7"), Some("leaf3")),
            ("core..leaf3.n7.lab", "switch.switch.switch.node", Some("n7.lab"), Some("leaf3")),
            ("core..leaf3.n7.lab", "switch.switch.switch.node", None, Some("leaf3")),
            ("core.dc.leaf1.dc.n1", "switch.switch.node", Some("n1"), Some("core.dc.leaf1.dc")),
            ("n7.lab", "node", Some("n7.lab"), None),
        ] {
            assert_eq!(find_leaf_switches(address, pattern, node_name).as_deref(), expected);
        }
    }

    #[test]
    fn hosts_that_share_a_leaf_switch_are_one_rack() {
        let lists = ["s0", "s[0-1]", "s1", "s[2-3]", "s4"];
        let all_switches = lists.map(|list| Some(list.to_owned()));
        let racks = lists.map(|list| compute_rack(list, &all_switches).unwrap());
        assert_eq!(racks, ["s0", "s0", "s0", "s[2-3]", "s4"]);
    }

    #[test]
    fn no_host_has_a_rack_if_only_some_have_a_switch() {
        assert_eq!(compute_rack("s0", &[Some("s0".to_owned()), None]), None);
        assert_eq!(compute_rack("s0", &[None, None]).as_deref(), Some("s0"));
    }
}
