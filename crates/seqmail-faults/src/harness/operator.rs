//! What an operator does about the nodes that `status` names, and the check that it names only what
//! an injected fault explains.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use seqmail::{Assignment, ClientError, ClusterStatus, CopyCount, NodeId};

use super::testbed::Testbed;

/// How long the cluster must wait for a lost machine before the operator declares it lost.
const REACTION_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Operator {
    /// A machine that never returns, if the cluster need not recover from that by itself.
    pub declarable_machine: Option<usize>,
    /// The machines whose disks have lost synced writes since the last recovery.
    pub damaged_machines: BTreeSet<usize>,
    /// The machines that were given an empty journal since the last recovery.
    pub wiped_machines: BTreeSet<usize>,
    pub declaration_count: u32,
    /// The processes that rightly report lost writes, by node id and incarnation.
    pub lost_write_reports: BTreeSet<(NodeId, u64)>,
    pub diverged_nodes: BTreeSet<NodeId>,
    awaited_since: Option<Instant>,
}

impl Operator {
    /// Whether a fault explains a new node id on `machine`.
    pub fn is_replacement_expected(&self, machine: usize) -> bool {
        self.damaged_machines.contains(&machine) || self.wiped_machines.contains(&machine)
    }

    pub fn clear_faults(&mut self) {
        (self.declarable_machine, self.awaited_since) = (None, None);
        self.damaged_machines.clear();
        self.wiped_machines.clear();
    }
}

/// Whether the manual lets the cluster wait for `machine` after a total power loss. It goes by where the
/// roles are, and not by what the table says about them.
pub fn may_need_declaration(testbed: &Testbed, machine: usize) -> bool {
    let table = &testbed.table;
    let list_machines = |node_ids: &mut dyn Iterator<Item = &NodeId>| {
        BTreeSet::from_iter(node_ids.filter_map(|node_id| testbed.find_machine(*node_id)))
    };
    let share_rack = |left: usize, right: usize| {
        testbed.rack_count.is_some() && testbed.get_rack(left) == testbed.get_rack(right)
    };
    let voters = list_machines(&mut table.controllers.iter());
    let count_rack_voters = |voter| voters.iter().filter(|it| share_rack(**it, voter)).count();
    let is_needed_as_voter = voters.contains(&machine)
        && (voters.len() <= 3
            || voters.iter().any(|it| {
                *it != machine
                    && count_rack_voters(*it) >= 2 + usize::from(share_rack(*it, machine))
            }));
    let is_outside_majority_rack = (voters.iter())
        .any(|it| 2 * count_rack_voters(*it) > voters.len() && !share_rack(*it, machine));

    let machines =
        list_machines(&mut table.members.keys().filter(|id| !table.members[*id].is_removed()));
    let share_domain = |left: usize, right: usize| match testbed.rack_count {
        Some(_) => share_rack(left, right),
        None => {
            machines.range(left.min(right)..left.max(right)).count() < machines.len().div_ceil(5)
        }
    };
    let is_fast = |id: &&NodeId| table.is_eligible(**id) && table.members[*id].relief.is_none();
    let fast_machines = list_machines(&mut table.members.keys().filter(is_fast));
    let lacks_witness = |entry: &Assignment| {
        let replicas = list_machines(&mut entry.complete.iter());
        let is_near = |other: &usize| replicas.iter().any(|it| share_domain(*it, *other));
        replicas.contains(&machine)
            && entry
                .witnesses
                .iter_all()
                .filter_map(|id| testbed.find_machine(id))
                .any(|it| is_near(&it))
            && fast_machines.iter().all(is_near)
    };
    table.copy_count == CopyCount::Three
        || is_needed_as_voter
        || is_outside_majority_rack
        || table.assignments.iter().any(lacks_witness)
}

pub fn run_operator(testbed: &mut Testbed, status: &ClusterStatus) -> Result<()> {
    check_lost_writes(testbed, status)?;
    restart_diverged_nodes(testbed, status)?;
    declare_awaited_machine(testbed, status)
}

fn check_lost_writes(testbed: &mut Testbed, status: &ClusterStatus) -> Result<()> {
    for report in &status.nodes {
        let Some(node) = report.status.as_ref().filter(|node| node.has_lost_writes) else {
            continue;
        };
        let machine = testbed.cluster.find_machine(&report.address);
        let operator = &mut testbed.operator;
        let is_new = operator.lost_write_reports.insert((node.node_id, node.incarnation.0));
        ensure!(
            !is_new || machine.is_some_and(|machine| operator.damaged_machines.contains(&machine)),
            "node {} at {} reports lost writes, and its disk is intact",
            node.node_id,
            report.address
        );
    }
    Ok(())
}

/// A diverged node sets its journal aside when it restarts.
fn restart_diverged_nodes(testbed: &mut Testbed, status: &ClusterStatus) -> Result<()> {
    let Some(table) = &status.table else { return Ok(()) };
    for (node_id, divergence) in &table.recovery.diverged_nodes {
        if testbed.operator.diverged_nodes.insert(*node_id) {
            let is_explained = !testbed.operator.damaged_machines.is_empty();
            ensure!(is_explained, "no disk has lost writes, and {divergence}");
            testbed.log(format_args!("  {divergence}"));
        }
        // It must have journaled the table that names it.
        let report = status.nodes.iter().find(|report| {
            let node = report.status.as_ref();
            node.is_some_and(|node| node.node_id == *node_id && node.table_version == table.version)
        });
        let report = report.filter(|_| table.is_excluded(*node_id));
        if let Some(machine) = report.and_then(|node| testbed.cluster.find_machine(&node.address)) {
            testbed.log(format_args!("  restarting the diverged machine {machine}"));
            testbed.operator.wiped_machines.insert(machine);
            testbed.faulty_machines.insert(machine);
            testbed.cluster.restart(machine)?;
        }
    }
    Ok(())
}

fn declare_awaited_machine(testbed: &mut Testbed, status: &ClusterStatus) -> Result<()> {
    let Some(machine) = testbed.operator.declarable_machine else { return Ok(()) };
    let awaited = status.list_awaited_nodes().into_iter();
    let node_ids: Vec<_> =
        awaited.filter(|node_id| testbed.find_machine(*node_id) == Some(machine)).collect();
    if node_ids.is_empty() {
        testbed.operator.awaited_since = None;
        return Ok(());
    }
    if testbed.operator.awaited_since.get_or_insert_with(Instant::now).elapsed() < REACTION_TIME {
        return Ok(());
    }
    testbed.log(format_args!("  declaring machine {machine} lost"));
    testbed.operator.declaration_count += 1;
    testbed.operator.awaited_since = None;
    match testbed.client.declare_lost(&node_ids) {
        // The next call repeats the declaration if the cluster still waits.
        Ok(()) | Err(ClientError::Timeout { .. }) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
