//! One disk fault that overlaps outages of the other machines, most of them longer than any timeout.
//! The outages are aimed at the machines that know what the damaged disk has lost.

use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;

use super::damage::{DiskFault, DiskSnapshot};
use super::faults::{ActiveFault, FaultKind, cut_power};
use super::operator::may_need_declaration;
use super::testbed::Testbed;
use crate::load::draw_duration;

/// A machine that is away from `start` to `end`. Both count from the start of the episode.
struct Outage {
    machine: usize,
    kind: FaultKind,
    role: Role,
    start: Duration,
    end: Duration,
}

/// What another machine is to one shard of the damaged machine.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Role {
    Replica,
    Standby,
    Voter,
    Other,
}

/// Events with the same time run in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    CopyDisk,
    DamageDisk,
    BootDamagedMachine,
    BeginOutage(usize),
    EndOutage(usize),
}

/// The time of the disk fault. Outages and the copy of the disk can precede it.
const FAULT_TIME: Duration = Duration::from_secs(5);

/// Returns once every machine is back, except `machine` after [`DiskFault::Loss`].
pub fn run_outages(
    testbed: &mut Testbed,
    random: &mut Rng,
    disk_fault: DiskFault,
    machine: usize,
) -> Result<()> {
    // The number of draws below depends on the cluster's state.
    let random = &mut random.fork();
    let is_total = random.u32(..3) == 0;
    let outages = draw_outages(testbed, random, machine, is_total);
    let events = draw_events(random, disk_fault, &outages);
    for Outage { machine, kind, role, start, end } in &outages {
        let [start, end] = [start, end].map(|time| time.as_secs_f64() - FAULT_TIME.as_secs_f64());
        testbed.log(format_args!(
            "  {kind} of machine {machine} ({role:?}) from {start:.2} to {end:.2} s"
        ));
    }
    let is_automatic = is_total && !may_need_declaration(testbed, machine);
    if disk_fault == DiskFault::Loss && !is_automatic {
        testbed.operator.declarable_machine = Some(machine);
    }
    testbed.faulty_machines.insert(machine);

    let mut active_faults: Vec<Option<ActiveFault>> = outages.iter().map(|_| None).collect();
    let (mut snapshot, mut previous_time) = (None, events[0].0);
    let mut previous_instant = Instant::now();
    for (time, event) in events {
        // A slow event delays the later ones, so that it shortens no outage.
        testbed.sleep((time - previous_time).saturating_sub(previous_instant.elapsed()))?;
        match event {
            Event::CopyDisk => snapshot = Some(DiskSnapshot::take(&mut testbed.cluster, machine)?),
            Event::DamageDisk => {
                stop_machines(testbed, machine, &outages)?;
                testbed.log(format_args!("  machine {machine} has stopped"));
                disk_fault.apply(testbed, random, machine, snapshot.take())?;
            }
            Event::BootDamagedMachine => {
                testbed.log(format_args!("  starting machine {machine}"));
                testbed.cluster.restart(machine)?;
            }
            Event::BeginOutage(index) => {
                let Outage { machine, kind, .. } = outages[index];
                active_faults[index] = Some(ActiveFault::begin(testbed, random, kind, machine)?);
            }
            Event::EndOutage(index) => {
                active_faults[index].as_mut().expect("it has begun").lift(testbed, random)?;
            }
        }
        (previous_time, previous_instant) = (time, Instant::now());
    }
    Ok(())
}

/// Stops `machine` together with those whose outage begins with the disk fault, so that none of them
/// has time to react.
fn stop_machines(testbed: &mut Testbed, machine: usize, outages: &[Outage]) -> Result<()> {
    testbed.cluster.pause(machine)?;
    let mut machines = vec![machine];
    for outage in outages.iter().filter(|outage| outage.start == FAULT_TIME) {
        match outage.kind {
            FaultKind::Pause => testbed.cluster.pause(outage.machine)?,
            FaultKind::Kill => machines.push(outage.machine),
            _ => {}
        }
    }
    cut_power(testbed, &machines)
}

/// If `is_total`, every machine loses power with `machine`, and the outages are boot delays.
fn draw_outages(
    testbed: &Testbed,
    random: &mut Rng,
    machine: usize,
    is_total: bool,
) -> Vec<Outage> {
    let mut kinds = vec![FaultKind::Kill, FaultKind::Pause];
    kinds.extend(testbed.network.as_ref().map(|_| FaultKind::Isolate));
    let mut outages = Vec::new();
    for (machine, role) in assign_roles(testbed, random, machine) {
        let long_probability = match role {
            Role::Replica => 0.9,
            Role::Standby => 0.5,
            Role::Voter => 0.3,
            Role::Other => 0.15,
        };
        let is_long = random.f64() < long_probability;
        // A machine that restarts has forgotten whatever it has not journaled.
        if !is_long && !is_total && random.bool() {
            continue;
        }
        let kind = if is_total { FaultKind::Kill } else { kinds[random.usize(..kinds.len())] };
        // An early outage of the other replica moves the shard, and a late one lets it take over.
        let start = match random.u32(..if role == Role::Replica { 10 } else { 4 }) {
            0 if !is_total => FAULT_TIME - draw_duration(random, 20, 5000),
            1 if !is_total => FAULT_TIME + draw_duration(random, 20, 5000),
            _ => FAULT_TIME,
        };
        let max_duration = testbed.max_outage;
        let duration = if is_long {
            max_duration.mul_f64(0.25 + 0.75 * random.f64())
        } else {
            draw_duration(random, 10, 4000).min(max_duration)
        };
        outages.push(Outage { machine, kind, role, start, end: start.max(FAULT_TIME) + duration });
    }
    outages
}

/// Returns each other running machine with its role for a random shard of `machine`.
fn assign_roles(testbed: &Testbed, random: &mut Rng, machine: usize) -> Vec<(usize, Role)> {
    let table = &testbed.table;
    let is_on = |machine, node_id| testbed.find_machine(node_id) == Some(machine);
    let assignments: Vec<_> = (table.assignments.iter())
        .filter(|assignment| assignment.complete.iter().any(|node_id| is_on(machine, *node_id)))
        .collect();
    let assignment = random.choice(assignments);
    let get_role = |other| {
        let is_on_other = |node_id| is_on(other, node_id);
        match assignment {
            Some(assignment) if assignment.complete.into_iter().any(is_on_other) => Role::Replica,
            Some(assignment) if assignment.standby.is_some_and(is_on_other) => Role::Standby,
            _ if table.controllers.iter().copied().any(is_on_other) => Role::Voter,
            _ => Role::Other,
        }
    };
    let others = testbed.list_running_machines(Some(machine)).into_iter();
    others.map(|other| (other, get_role(other))).collect()
}

/// Returns the events in order of time.
fn draw_events(
    random: &mut Rng,
    disk_fault: DiskFault,
    outages: &[Outage],
) -> Vec<(Duration, Event)> {
    let mut events = vec![(FAULT_TIME, Event::DamageDisk)];
    if disk_fault == DiskFault::OldCopy {
        events.push((FAULT_TIME - draw_duration(random, 1, 5000), Event::CopyDisk));
    }
    if disk_fault != DiskFault::Loss {
        events.push((FAULT_TIME + draw_duration(random, 1, 3000), Event::BootDamagedMachine));
    }
    for (index, outage) in outages.iter().enumerate() {
        events.push((outage.start, Event::BeginOutage(index)));
        events.push((outage.end, Event::EndOutage(index)));
    }
    events.sort();
    events
}
