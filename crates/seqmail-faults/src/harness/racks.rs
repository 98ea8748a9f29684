//! Disk faults on all machines of a failure domain that `status` lists as survived.

use anyhow::{Context, Result};
use fastrand::Rng;
use seqmail::{ClientError, Table};

use super::damage::{DiskFault, DiskSnapshot};
use super::faults::{change_addresses, cut_power};
use super::testbed::Testbed;
use crate::load::draw_duration;

/// Applies `disk_fault` to a domain of `machine`, as soon as `wait_until_redundant` returns after
/// another domain's restart. Every machine runs afterwards.
pub fn run_rack_fault(
    testbed: &mut Testbed,
    random: &mut Rng,
    disk_fault: DiskFault,
    machine: usize,
) -> Result<()> {
    let machines = testbed.list_running_machines(None);
    let mut domain = choose_domain(testbed, &testbed.table, random, machine);
    let mut snapshots = Vec::new();
    for machine in domain.iter().filter(|_| disk_fault == DiskFault::OldCopy) {
        snapshots.push((*machine, DiskSnapshot::take(&mut testbed.cluster, *machine)?));
    }

    let other = *random.choice(&machines).context("no machine runs")?;
    let restarted = choose_domain(testbed, &testbed.table, random, other);
    cut_power(testbed, &restarted)?;
    testbed.sleep(draw_duration(random, 50, 5000))?;
    restarted.iter().try_for_each(|machine| testbed.cluster.restart(*machine))?;
    // Of two racks, either can get the controller's majority.
    let table = wait_for_reported_redundancy(testbed, &machines)?;
    if !is_survived(testbed, &table, &domain) {
        domain = vec![machine];
    }

    let is_total = random.bool();
    testbed.log(format_args!("  machines {domain:?}, after a restart of {restarted:?}"));
    cut_power(testbed, if is_total { &machines } else { &domain })?;
    for &machine in &domain {
        let index = snapshots.iter().position(|(other, _)| *other == machine);
        let snapshot = index.map(|index| snapshots.swap_remove(index).1);
        disk_fault.apply(testbed, random, machine, snapshot)?;
    }
    let mut others =
        Vec::from_iter(machines.into_iter().filter(|it| is_total && !domain.contains(it)));
    random.shuffle(&mut others);
    if is_total && random.bool() {
        change_addresses(testbed, random, Some(disk_fault), &domain)?;
    }
    // The damaged disks get time to continue without it.
    let late_machine = others.pop();
    domain.iter().chain(&others).try_for_each(|machine| testbed.cluster.restart(*machine))?;
    if let Some(machine) = late_machine {
        testbed.sleep(draw_duration(random, 3000, 12_000))?;
        testbed.log(format_args!("  starting the late machine {machine}"));
        testbed.cluster.restart(machine)?;
    }
    Ok(())
}

/// Unlike `Testbed::wait_for_recovery`, it waits only as a user does, once `machines` listen.
fn wait_for_reported_redundancy(testbed: &mut Testbed, machines: &[usize]) -> Result<Table> {
    testbed.wait_until(|testbed| {
        let mut nodes = testbed.client.get_status()?.nodes;
        nodes.retain(|node| node.status.is_some());
        let mut addresses = machines.iter().flat_map(|it| testbed.cluster.get_addresses(*it));
        if let Some(address) = addresses.find(|it| nodes.iter().all(|node| node.address != *it)) {
            return Ok(Some(format!("node {address} does not answer")));
        }
        match testbed.client.wait_until_redundant() {
            Err(error @ ClientError::Timeout { .. }) => Ok(Some(error.to_string())),
            result => Ok(result.map(|()| None)?),
        }
    })?;
    testbed.client.get_status()?.table.context("no node has a table")
}

/// Returns one of the largest survived sets that have `machine`: its rack, its neighbors by name, or
/// with three copies any other machine.
fn choose_domain(testbed: &Testbed, table: &Table, random: &mut Rng, machine: usize) -> Vec<usize> {
    let machines = testbed.list_running_machines(None);
    let rack = machines.iter().filter(|it| testbed.get_rack(**it) == testbed.get_rack(machine));
    let mut domains = vec![vec![machine], rack.copied().collect()];
    domains.extend((2..machines.len()).flat_map(|size| machines.windows(size).map(Vec::from)));
    domains.extend(machines.iter().filter(|it| **it != machine).map(|it| vec![machine, *it]));
    domains.retain(|domain| domain.contains(&machine) && is_survived(testbed, table, domain));
    random.shuffle(&mut domains);
    domains.into_iter().max_by_key(Vec::len).unwrap_or(vec![machine])
}

/// `domain` is sorted or a pair. Each of three equal racks must be survived, whatever the table says.
fn is_survived(testbed: &Testbed, table: &Table, domain: &[usize]) -> bool {
    let tolerance = table.compute_failure_tolerance();
    let rack = testbed.get_rack(domain[0]);
    let is_listed =
        |rack: String| tolerance.rack_count >= 3 || !tolerance.critical_racks.contains(&rack);
    domain.len() <= tolerance.machine_count
        || domain[0].abs_diff(domain[domain.len() - 1]) < tolerance.adjacent_machine_count
        || (domain.iter().all(|it| testbed.get_rack(*it) == rack) && rack.is_some_and(is_listed))
}
