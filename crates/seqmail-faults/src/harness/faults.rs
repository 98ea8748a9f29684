//! The fault kinds: how each begins, is lifted, and ends in full recovery.

use std::{fmt, mem, thread};

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use fastrand::Rng;
use seqmail::{ClientError, NodeId};
use seqmail_cli::local_cluster::MachineState;
use seqmail_cli::local_cluster::network::{Action, CLIENTS, FilterId, list_links};

use super::damage::{DiskFault, DiskSnapshot, wipe_machine};
use super::disks::Disk;
use super::operator::may_need_declaration;
use super::outage::run_outages;
use super::racks::run_rack_fault;
use super::restore::restore_run;
use super::testbed::{SPARE_MACHINE_COUNT, Testbed};
use crate::load::draw_duration;

/// `docs/internals/fault-testing.md` describes each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum FaultKind {
    Kill,
    Pause,
    KillReplicaPair,
    RestartAll,
    RollingRestart,
    LoseMachine,
    RestartAllLosingMachine,
    Wipe,
    OldCopy,
    BitFlip,
    LastBatchFlip,
    ZeroedBatches,
    RestartAllWithWipe,
    RestartAllWithOldCopy,
    RestartAllWithBitFlip,
    Readdress,
    ReaddressWithWipe,
    ReaddressWithOldCopy,
    ReaddressWithBitFlip,
    OutageWithWipe,
    OutageWithOldCopy,
    OutageWithBitFlip,
    OutageWithLastBatchFlip,
    OutageWithZeroedBatches,
    OutageWithLoss,
    RackWipe,
    RackOldCopy,
    RackBitFlip,
    RackLastBatchFlip,
    AddMachine,
    Drain,
    Restore,
    // These and the rest need privileges.
    PowerLoss,
    Isolate,
    OneWayPartition,
    Split,
    CutLink,
    PacketLoss,
    LinkReset,
    DiskFull,
    DiskHang,
    DiskError,
}

use FaultKind::*;

impl FaultKind {
    /// Whether the fault leaves every disk intact and needs no preparation.
    pub fn can_be_second(self) -> bool {
        matches!(self, Kill | Pause | PowerLoss | Isolate | OneWayPartition | CutLink | LinkReset)
    }

    /// Whether another machine is running until the fault is lifted.
    pub fn allows_overlap(self) -> bool {
        !self.stops_all()
            && !self.has_outages()
            && !self.hits_rack()
            && !matches!(self, RollingRestart | Restore)
    }

    fn hits_rack(self) -> bool {
        (RackWipe..=RackLastBatchFlip).contains(&self)
    }

    fn changes_addresses(self) -> bool {
        (Readdress..=ReaddressWithBitFlip).contains(&self)
    }

    fn has_outages(self) -> bool {
        (OutageWithWipe..=OutageWithLoss).contains(&self)
    }

    pub fn get_disk_fault(self) -> Option<DiskFault> {
        Some(match self {
            Wipe | RestartAllWithWipe | ReaddressWithWipe | OutageWithWipe | RackWipe => {
                DiskFault::Wipe
            }
            OldCopy
            | RestartAllWithOldCopy
            | ReaddressWithOldCopy
            | OutageWithOldCopy
            | RackOldCopy => DiskFault::OldCopy,
            BitFlip
            | RestartAllWithBitFlip
            | ReaddressWithBitFlip
            | OutageWithBitFlip
            | RackBitFlip => DiskFault::BitFlip,
            LastBatchFlip | OutageWithLastBatchFlip | RackLastBatchFlip => DiskFault::LastBatchFlip,
            ZeroedBatches | OutageWithZeroedBatches => DiskFault::ZeroedBatches,
            LoseMachine | RestartAllLosingMachine | OutageWithLoss => DiskFault::Loss,
            _ => return None,
        })
    }

    pub fn has_one_target(self) -> bool {
        !matches!(self, RestartAll | Readdress | RollingRestart | AddMachine | Restore)
    }

    fn stops_all(self) -> bool {
        matches!(
            self,
            RestartAll
                | RestartAllLosingMachine
                | RestartAllWithWipe
                | RestartAllWithOldCopy
                | RestartAllWithBitFlip
        ) || self.changes_addresses()
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_possible_value().expect("no kind is skipped").get_name())
    }
}

/// Returns `requested`, or every possible kind if it is empty.
pub fn select_kinds(requested: &[FaultKind], is_privileged: bool) -> Result<Vec<FaultKind>> {
    let is_possible = |kind: &FaultKind| is_privileged || *kind < PowerLoss;
    if let Some(kind) = requested.iter().find(|kind| !is_possible(kind)) {
        bail!("the fault kind {kind} needs network and disk faults, which are off");
    }
    let kinds = if requested.is_empty() { FaultKind::value_variants() } else { requested };
    Ok(kinds.iter().copied().filter(is_possible).collect())
}

/// Does what must precede the fault, and returns to full redundancy. It may change `machine`.
pub fn prepare_fault(testbed: &mut Testbed, kind: FaultKind, machine: &mut usize) -> Result<()> {
    match kind {
        // The controller shrinks for a drain, but not below three members.
        Drain if testbed.list_running_machines(None).len() <= 3 => {
            let spare = find_stopped_spare(testbed).context("no spare machine is left")?;
            testbed.cluster.restart(spare)?;
        }
        AddMachine => {
            let first_spare = testbed.cluster.get_machine_count() - SPARE_MACHINE_COUNT;
            *machine = find_stopped_spare(testbed).unwrap_or(first_spare);
            if testbed.cluster.get_machine_state(*machine) == MachineState::Running {
                testbed.faulty_machines.insert(*machine);
                wait_for_drain(testbed, *machine)?;
                wipe_machine(testbed, *machine)?;
            }
        }
        _ => return Ok(()),
    }
    testbed.wait_for_recovery()
}

pub struct ActiveFault {
    pub kind: FaultKind,
    pub machine: usize,
    /// The machines that `lift` starts, in order.
    stopped_machines: Vec<usize>,
    filter: Option<FilterId>,
    is_lifted: bool,
}

impl ActiveFault {
    pub fn begin(
        testbed: &mut Testbed,
        random: &mut Rng,
        kind: FaultKind,
        machine: usize,
    ) -> Result<Self> {
        let mut fault =
            Self { kind, machine, stopped_machines: Vec::new(), filter: None, is_lifted: false };
        // The number of draws below depends on the cluster's state.
        let random = &mut random.fork();
        let mut others = testbed.list_running_machines(Some(machine));
        random.shuffle(&mut others);
        testbed.faulty_machines.insert(machine);
        let mut snapshot = None;
        if let Some(disk_fault) = kind.get_disk_fault() {
            if kind.has_outages() {
                return run_outages(testbed, random, disk_fault, machine).map(|()| fault);
            } else if kind.hits_rack() {
                return run_rack_fault(testbed, random, disk_fault, machine).map(|()| fault);
            } else if disk_fault == DiskFault::OldCopy {
                snapshot = Some(DiskSnapshot::take(&mut testbed.cluster, machine)?);
                testbed.sleep(draw_duration(random, 1, 5000))?;
            }
        }
        if kind == RestartAllLosingMachine && may_need_declaration(testbed, machine) {
            testbed.operator.declarable_machine = Some(machine);
        }
        match kind {
            _ if kind.stops_all() => {
                fault.stopped_machines = [vec![machine], others].concat();
                cut_power(testbed, &fault.stopped_machines)?;
                if kind.changes_addresses() {
                    change_addresses(testbed, random, kind.get_disk_fault(), &[machine])?;
                }
            }
            Kill | LoseMachine | Wipe | OldCopy | BitFlip | LastBatchFlip | ZeroedBatches => {
                testbed.cluster.kill(machine);
                fault.stopped_machines.push(machine);
            }
            PowerLoss => {
                cut_power(testbed, &[machine])?;
                fault.stopped_machines.push(machine);
            }
            KillReplicaPair => {
                fault.stopped_machines = vec![machine, find_partner(testbed, machine, &others)];
                cut_power(testbed, &fault.stopped_machines)?;
                random.shuffle(&mut fault.stopped_machines);
            }
            Pause => testbed.cluster.pause(machine)?,
            RollingRestart => {
                for machine in others.into_iter().chain([machine]) {
                    testbed.faulty_machines.insert(machine);
                    testbed.cluster.restart(machine)?;
                    // Often shorter than a recovery.
                    testbed.sleep(draw_duration(random, 20, 2000))?;
                }
            }
            Restore => restore_run(testbed, random, machine)?,
            AddMachine => testbed.cluster.restart(machine)?,
            Drain => {
                for node_id in list_nodes(testbed, machine) {
                    let client = testbed.client.clone();
                    // `finish` repeats the call until it succeeds.
                    thread::spawn(move || client.drain(node_id));
                }
            }
            DiskFull | DiskHang | DiskError => fault.break_disks(testbed)?,
            _ => fault.filter = Some(add_filter(testbed, random, kind, machine, others)?),
        }
        if let Some(disk_fault) = kind.get_disk_fault() {
            disk_fault.apply(testbed, random, machine, snapshot)?;
        }
        Ok(fault)
    }

    /// Ends the fault without waiting for recovery. A second call does nothing.
    pub fn lift(&mut self, testbed: &mut Testbed, random: &mut Rng) -> Result<()> {
        if mem::replace(&mut self.is_lifted, true) {
            return Ok(());
        }
        let random = &mut random.fork();
        testbed.log(format_args!("  lifting {} of machine {}", self.kind, self.machine));
        match self.kind {
            Pause => testbed.cluster.resume(self.machine)?,
            LoseMachine | RestartAllLosingMachine => {
                self.stopped_machines.retain(|machine| *machine != self.machine);
            }
            DiskFull | DiskHang | DiskError => self.repair_disks(testbed)?,
            _ => {}
        }
        if let Some((network, filter)) = testbed.network.as_mut().zip(self.filter) {
            network.remove_filter(filter)?;
        }
        let is_staggered = random.bool();
        for (index, machine) in self.stopped_machines.iter().enumerate() {
            if is_staggered && index > 0 {
                testbed.sleep(draw_duration(random, 10, 6000))?;
            }
            testbed.cluster.restart(*machine)?;
        }
        Ok(())
    }

    /// Waits for full recovery, and replaces a machine that was lost or drained.
    pub fn finish(self, testbed: &mut Testbed) -> Result<()> {
        match self.kind {
            Drain => wait_for_drain(testbed, self.machine)?,
            LoseMachine | RestartAllLosingMachine | OutageWithLoss => {
                testbed.wait_for_recovery()?
            }
            _ => return testbed.wait_for_recovery(),
        }
        testbed.log(format_args!("  replacing machine {}", self.machine));
        wipe_machine(testbed, self.machine)?;
        testbed.faulty_machines.insert(self.machine);
        testbed.cluster.restart(self.machine)?;
        testbed.wait_for_recovery()
    }

    fn break_disks(&self, testbed: &mut Testbed) -> Result<()> {
        if self.kind != DiskHang {
            testbed.exiting_machine = Some(self.machine);
        }
        if self.kind == DiskFull {
            // A journal that has reached its size needs no more space, but a new one does.
            wipe_machine(testbed, self.machine)?;
            testbed.cluster.restart(self.machine)?;
            testbed.wait_for_recovery()?;
            testbed.faulty_machines.insert(self.machine);
        }
        testbed.disks[self.machine].iter_mut().try_for_each(|disk| match self.kind {
            DiskFull => disk.fill(),
            DiskHang => disk.freeze(),
            _ => disk.shut_down(),
        })?;
        if self.kind != DiskHang {
            testbed.wait_until(|testbed| {
                let has_exited = testbed.cluster.has_exited(self.machine)?;
                Ok((!has_exited).then(|| "a node runs on although it cannot write".to_owned()))
            })?;
        }
        Ok(())
    }

    fn repair_disks(&mut self, testbed: &mut Testbed) -> Result<()> {
        let disks = &mut testbed.disks[self.machine];
        if self.kind == DiskHang {
            return disks.iter_mut().try_for_each(Disk::thaw);
        }
        testbed.cluster.kill(self.machine);
        testbed.exiting_machine = None;
        self.stopped_machines.push(self.machine);
        disks.iter_mut().for_each(Disk::free_space);
        disks.iter().try_for_each(Disk::remount)
    }
}

/// Gives some machines new addresses, while all are stopped. `disk_fault` will hit `damaged_machines`.
pub fn change_addresses(
    testbed: &mut Testbed,
    random: &mut Rng,
    disk_fault: Option<DiskFault>,
    damaged_machines: &[usize],
) -> Result<()> {
    // A new disk at a new address is another machine, so the previous one would count as absent.
    let keeps_disks = disk_fault.is_none_or(|fault| fault == DiskFault::OldCopy);
    // The running clients keep their cluster file, in which machine 0 stays valid.
    let mut machines = Vec::from_iter(1..testbed.cluster.get_machine_count() - SPARE_MACHINE_COUNT);
    machines.retain(|machine| keeps_disks || !damaged_machines.contains(machine));
    random.shuffle(&mut machines);
    machines.truncate(random.usize(1..=machines.len().max(1)));
    testbed.log(format_args!("  new addresses of machines {machines:?}"));
    machines.into_iter().try_for_each(|machine| testbed.cluster.change_addresses(machine))?;
    testbed.connect_again()
}

/// With privileges, this also discards what the file systems have not written out.
pub fn cut_power(testbed: &mut Testbed, machines: &[usize]) -> Result<()> {
    testbed.faulty_machines.extend(machines);
    // No node may see another's connections close.
    machines.iter().try_for_each(|machine| testbed.cluster.pause(*machine))?;
    let iter_disks = || machines.iter().filter_map(|index| testbed.disks.get(*index)).flatten();
    iter_disks().try_for_each(Disk::shut_down)?;
    machines.iter().for_each(|machine| testbed.cluster.kill(*machine));
    iter_disks().try_for_each(Disk::remount)
}

fn add_filter(
    testbed: &mut Testbed,
    random: &mut Rng,
    kind: FaultKind,
    machine: usize,
    mut others: Vec<usize>,
) -> Result<FilterId> {
    if kind == Isolate {
        // A machine that is away now may return during the fault.
        others =
            (0..testbed.cluster.get_machine_count()).filter(|other| *other != machine).collect();
    }
    ensure!(!others.is_empty(), "the fault {kind} needs a second running machine");
    let mut side = vec![machine];
    match kind {
        Split => side.extend(others.drain(..(others.len() / 2).saturating_sub(1))),
        CutLink => {
            others = vec![find_partner(testbed, machine, &others)];
            testbed.faulty_machines.extend(&others);
        }
        _ => {}
    }
    // The side with the controller's majority evicts the other, and must keep all its own nodes.
    let is_majority = kind == Split && has_controller_majority(testbed, &side);
    testbed.faulty_machines.extend(if is_majority { &others } else { &side });
    // Clients that reach both sides can talk to a stale primary.
    if kind != CutLink && random.bool() {
        others.push(CLIENTS);
    }
    let directions = [list_links(&side, &others), list_links(&others, &side)];
    let links = match kind {
        OneWayPartition => directions[random.usize(..2)].clone(),
        _ => directions.concat(),
    };
    let action = match kind {
        PacketLoss => Action::DropPercent(random.u32(2..=30)),
        LinkReset => Action::Reset,
        _ => Action::Drop,
    };
    testbed.log(format_args!("  links {links:?}"));
    testbed.network.as_mut().context("network faults are off")?.add_filter(&links, action)
}

/// Returns the first of `candidates` that shares a shard's complete replicas with `machine`.
fn find_partner(testbed: &Testbed, machine: usize, candidates: &[usize]) -> usize {
    let is_partner = |other: &usize| {
        testbed.table.assignments.iter().any(|assignment| {
            let machines = Vec::from_iter(
                assignment.complete.into_iter().map(|node_id| testbed.find_machine(node_id)),
            );
            machines.contains(&Some(machine)) && machines.contains(&Some(*other))
        })
    };
    candidates.iter().copied().find(is_partner).unwrap_or(candidates[0])
}

fn has_controller_majority(testbed: &Testbed, machines: &[usize]) -> bool {
    let controllers = &testbed.table.controllers;
    let members = controllers.iter().filter_map(|node_id| testbed.find_machine(*node_id));
    2 * members.filter(|machine| machines.contains(machine)).count() > controllers.len()
}

fn find_stopped_spare(testbed: &Testbed) -> Option<usize> {
    (0..testbed.cluster.get_machine_count())
        .find(|machine| testbed.cluster.get_machine_state(*machine) == MachineState::Killed)
}

fn list_nodes(testbed: &Testbed, machine: usize) -> Vec<NodeId> {
    let node_ids = testbed.table.members.keys().copied();
    node_ids
        .filter(|id| testbed.table.is_up(*id) && testbed.find_machine(*id) == Some(machine))
        .collect()
}

fn wait_for_drain(testbed: &mut Testbed, machine: usize) -> Result<()> {
    for node_id in list_nodes(testbed, machine) {
        let mut known_version = testbed.table.version;
        testbed.wait_until(|testbed| match testbed.client.drain(node_id) {
            // A node that is down and has no replica may be removed from the table.
            Ok(()) | Err(ClientError::UnknownNode(_)) => Ok(None),
            // The machine of a second fault may not have joined again.
            Err(error @ (ClientError::Timeout { .. } | ClientError::TooFewMachines { .. })) => {
                Ok(Some(error.to_string()))
            }
            // Nothing cancels a drain here. The controller must have refused it for too few machines,
            // one of which has joined since. Each admission excuses one conflict.
            Err(error @ ClientError::DrainConflict(_)) => {
                let table = testbed.client.get_status()?.table.context("no node has a table")?;
                let has_new_admission = table.members.iter().any(|(id, member)| {
                    member.join_version > known_version
                        && testbed.find_machine(*id) != Some(machine)
                });
                known_version = table.version;
                if has_new_admission { Ok(Some(error.to_string())) } else { Err(error.into()) }
            }
            Err(error) => Err(error.into()),
        })?;
    }
    Ok(())
}
