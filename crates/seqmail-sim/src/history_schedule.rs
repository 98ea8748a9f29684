//! Seeds in which a cluster has a long history of repaired faults, and machines then start on disk
//! copies from any moment of it.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use crate::checker::Violation;
use crate::config::WorldConfig;
use crate::declaration_schedule::run_declaration_seed;
use crate::disk::DiskImage;
use crate::random::{Draw, Rng, millis};
use crate::runner::{SeedReport, run_scenario};
use crate::world::{Fault, World};

const MAX_MACHINE_COUNT: usize = 6;
/// The interval at which a repair is checked, and at which disks may be copied.
const SAMPLE_INTERVAL: Duration = millis(100);

struct HistorySchedule<'a> {
    world: &'a mut World,
    rng: Rng,
    /// Each holds the disks of all nodes of one machine.
    disk_copies: Vec<Vec<(usize, DiskImage)>>,
    /// Machines that stay powered off through later events, and so have intact but stale disks.
    absent_machines: BTreeSet<usize>,
    /// The last disks of an earlier creation with the same cluster file, by node index.
    leftover_disks: Vec<DiskImage>,
    /// The current disks of the one absent machine that runs on its leftover disks instead.
    unmounted_disks: Vec<(usize, DiskImage)>,
}

/// Adds, retires, replaces and declares machines, with old disks in between. Each event is repaired
/// before the next. In odd seeds, the machines also have the disks of an earlier creation. In every
/// fourth, a wrong declaration splits the history instead.
pub fn run_history_seed(seed: u64) -> SeedReport {
    let mut rng = Rng::with_seed(seed.rotate_left(16));
    if seed % 4 == 2 {
        return run_declaration_seed(seed, rng);
    }
    let mut config = WorldConfig::draw(seed);
    config.node_counts.truncate([2, 2, 3, 3, 3, 5][rng.usize(..6)]);
    config.workload.amplification_probability = 0.0;
    let script = |world: &mut World| {
        let (disk_copies, absent_machines, unmounted_disks) = Default::default();
        let leftover_disks = match seed % 2 {
            1 => run_earlier_creation(world.get_config(), &mut rng)?,
            _ => Vec::new(),
        };
        HistorySchedule {
            world,
            rng,
            disk_copies,
            absent_machines,
            leftover_disks,
            unmounted_disks,
        }
        .run()
    };
    SeedReport { seed, ..run_scenario(config, script) }
}

/// Returns its disks. Their table version can be below or above that of the next creation.
fn run_earlier_creation(config: &WorldConfig, rng: &mut Rng) -> Result<Vec<DiskImage>, Violation> {
    let mut world = World::new(WorldConfig { seed: rng.u64(..), ..config.clone() });
    world.create_cluster()?;
    for _ in 0..rng.usize(..6) {
        let fault = Fault::Kill(rng.usize(..world.get_node_count()));
        world.inject(fault.clone())?;
        world.lift(&fault)?;
        world.wait_until_redundant()?;
    }
    world.set_load(true);
    world.run_for(rng.draw_duration(millis(100), millis(2000)))?;
    Ok(world.iter_surviving_nodes().map(|node| world.copy_disk(node)).collect())
}

impl HistorySchedule<'_> {
    fn run(&mut self) -> Result<(), Violation> {
        self.world.set_operator(true);
        self.world.create_cluster()?;
        if !self.leftover_disks.is_empty() {
            self.world.distribute_creation_record()?;
        }
        self.world.start_steps();
        self.world.set_load(true);
        for _ in 0..self.rng.usize(1..=2) {
            for _ in 0..self.rng.usize(1..=5) {
                self.copy_disks();
                self.start_leftover_nodes()?;
                self.inject_event()?;
                self.wait_until_repaired()?;
                // This bounds the backlog, and its reads tell the administrator of added machines.
                self.world.wait_until_delivered()?;
                self.world.set_load(true);
            }
            self.restore_old_disks()?;
            self.wait_until_repaired()?;
        }
        self.stop_leftover_nodes()?;
        self.world.check_convergence()
    }

    fn inject_event(&mut self) -> Result<(), Violation> {
        let machines = self.list_running_machines();
        let machine = machines[self.rng.usize(..machines.len())];
        let nodes = self.list_nodes(machine);
        match self.rng.u8(..8) {
            0 => self.add_machine(),
            1 if machines.len() > 2 && self.absent_machines.len() < 2 => {
                self.absent_machines.insert(machine);
                self.world.inject(Fault::PowerLoss(machine))
            }
            1 => self.start_absent_machines(),
            2 => self.retire_machine(machine),
            3 => self.destroy_machine(machine),
            4 => {
                self.world.inject(Fault::PowerLoss(machine))?;
                if self.rng.bool() {
                    self.declare_lost(&nodes)?;
                }
                nodes.iter().for_each(|node| self.world.wipe_disk(*node));
                self.world.lift(&Fault::PowerLoss(machine))
            }
            5 => {
                // The declaration is wrong.
                self.world.inject(Fault::PowerLoss(machine))?;
                self.declare_lost(&nodes)?;
                self.world.lift(&Fault::PowerLoss(machine))
            }
            6 => self.mount_disks_late(machine),
            _ => self.restart_machines(machines),
        }
    }

    fn add_machine(&mut self) -> Result<(), Violation> {
        if self.list_running_machines().len() < MAX_MACHINE_COUNT {
            // No machine has had this index, because each has at least one node.
            self.world.add_node(self.world.get_node_count())?;
        }
        Ok(())
    }

    fn retire_machine(&mut self, machine: usize) -> Result<(), Violation> {
        self.add_machine()?;
        self.wait_until_repaired()?;
        let drains: Vec<_> = self.list_nodes(machine).into_iter().map(Fault::Drain).collect();
        self.world.inject_all(drains.clone())?;
        let duration = self.rng.draw_duration(millis(2000), millis(8000));
        self.advance(duration)?;
        self.wait_until_repaired()?;
        self.destroy_machine(machine)?;
        drains.iter().try_for_each(|drain| self.world.lift(drain))
    }

    fn destroy_machine(&mut self, machine: usize) -> Result<(), Violation> {
        let nodes = self.list_nodes(machine);
        self.world.destroy_machine(machine)?;
        if self.rng.bool() {
            self.declare_lost(&nodes)?;
        }
        if self.rng.bool() {
            nodes.into_iter().for_each(|node| self.world.unlist_node(node));
        }
        if self.list_running_machines().len() < 2 { self.add_machine() } else { Ok(()) }
    }

    fn mount_disks_late(&mut self, machine: usize) -> Result<(), Violation> {
        self.world.inject(Fault::PowerLoss(machine))?;
        let disks = self.copy_machine(machine);
        disks.iter().for_each(|(node, _)| self.world.wipe_disk(*node));
        self.world.lift(&Fault::PowerLoss(machine))?;
        let duration = self.rng.draw_duration(millis(50), millis(5000));
        self.advance(duration)?;
        self.world.inject(Fault::PowerLoss(machine))?;
        disks.into_iter().for_each(|(node, disk)| self.world.restore_disk(node, disk));
        self.world.lift(&Fault::PowerLoss(machine))
    }

    /// Sometimes starts a founder on its leftover disks. It then stays absent through later events,
    /// unless the cluster needs it.
    fn start_leftover_nodes(&mut self) -> Result<(), Violation> {
        let mut founders = self.list_running_machines();
        founders.retain(|machine| self.list_nodes(*machine)[0] < self.leftover_disks.len());
        if founders.is_empty() || !self.unmounted_disks.is_empty() || self.rng.bool() {
            return Ok(());
        }
        let machine = founders[self.rng.usize(..founders.len())];
        self.world.inject(Fault::PowerLoss(machine))?;
        self.unmounted_disks = self.copy_machine(machine);
        for node in self.list_nodes(machine) {
            self.world.mount_leftover_disk(node, self.leftover_disks[node].clone());
        }
        self.absent_machines.insert(machine);
        self.world.lift(&Fault::PowerLoss(machine))?;
        self.wait_until_repaired()
    }

    /// Leaves their machine powered off, with its current disks.
    fn stop_leftover_nodes(&mut self) -> Result<(), Violation> {
        let disks = mem::take(&mut self.unmounted_disks);
        let Some((node, _)) = disks.first() else { return Ok(()) };
        self.world.inject(Fault::PowerLoss(self.world.get_machine(*node)))?;
        disks.into_iter().for_each(|(node, disk)| self.world.mount_disk(node, disk));
        Ok(())
    }

    /// The old disks start first, while the other machines are off or paused.
    fn restore_old_disks(&mut self) -> Result<(), Violation> {
        let machines = self.list_running_machines();
        let get_machine = |disks: &[(usize, DiskImage)]| self.world.get_machine(disks[0].0);
        let copies = self.disk_copies.iter().filter(|disks| machines.contains(&get_machine(disks)));
        let Some(disks) = self.rng.choice(copies.collect::<Vec<_>>()).cloned() else {
            return Ok(());
        };
        let machine = get_machine(&disks);
        let is_power_loss_total = self.rng.bool();
        let mut outages: Vec<Vec<Fault>> = Vec::new();
        for other in machines.into_iter().filter(|other| *other != machine) {
            if is_power_loss_total {
                outages.push(vec![Fault::PowerLoss(other)]);
            } else if self.rng.draw_bool(0.7) {
                outages.push(self.list_nodes(other).into_iter().map(Fault::Pause).collect());
            }
        }
        self.world.inject_all(outages.concat().into_iter().chain([Fault::PowerLoss(machine)]))?;
        disks.into_iter().for_each(|(node, disk)| self.world.restore_disk(node, disk));
        self.rng.shuffle(&mut outages);
        self.world.lift(&Fault::PowerLoss(machine))?;
        self.start_absent_machines()?;
        for faults in outages {
            // Long enough for the operator to declare each destroyed machine.
            let delay = self.rng.draw_duration(millis(500), millis(8000));
            self.advance(delay)?;
            faults.iter().try_for_each(|fault| self.world.lift(fault))?;
        }
        Ok(())
    }

    fn restart_machines(&mut self, machines: Vec<usize>) -> Result<(), Violation> {
        self.world.inject_all(machines.iter().copied().map(Fault::PowerLoss))?;
        machines.into_iter().try_for_each(|machine| self.world.lift(&Fault::PowerLoss(machine)))
    }

    fn start_absent_machines(&mut self) -> Result<(), Violation> {
        self.stop_leftover_nodes()?;
        let mut machines = mem::take(&mut self.absent_machines).into_iter();
        machines.try_for_each(|machine| self.world.lift(&Fault::PowerLoss(machine)))
    }

    fn declare_lost(&mut self, nodes: &[usize]) -> Result<(), Violation> {
        nodes.iter().for_each(|node| self.world.declare_lost(self.world.get_node_id(*node)));
        let duration = self.rng.draw_duration(millis(1000), millis(4000));
        self.advance(duration)?;
        self.world.cancel_declarations();
        Ok(())
    }

    /// An absent machine is started if the cluster names it.
    fn wait_until_repaired(&mut self) -> Result<(), Violation> {
        let is_repaired = |schedule: &Self| {
            schedule.world.find_missing_redundancy_without(&schedule.absent_machines).is_none()
        };
        for _ in 0..100 {
            self.advance(SAMPLE_INTERVAL)?;
            if is_repaired(self) {
                let duration = self.rng.draw_duration(millis(300), millis(2000));
                self.advance(duration)?;
                if is_repaired(self) {
                    return Ok(());
                }
            }
        }
        self.start_absent_machines()?;
        self.world.wait_until_redundant()
    }

    /// Lets `duration` pass, and sometimes copies the disks.
    fn advance(&mut self, duration: Duration) -> Result<(), Violation> {
        let end = self.world.get_time() + duration;
        while self.world.get_time() < end {
            let version = self.world.get_table().version;
            let has_changed = |world: &World| world.get_table().version > version;
            let is_changed = self.world.run_for_at_most(SAMPLE_INTERVAL, has_changed)?;
            if self.rng.draw_bool(if is_changed { 0.05 } else { 0.03 }) {
                self.copy_disks();
            }
        }
        Ok(())
    }

    fn copy_disks(&mut self) {
        for machine in self.list_running_machines() {
            self.disk_copies.push(self.copy_machine(machine));
        }
    }

    fn copy_machine(&self, machine: usize) -> Vec<(usize, DiskImage)> {
        self.list_nodes(machine)
            .into_iter()
            .map(|node| (node, self.world.copy_disk(node)))
            .collect()
    }

    fn list_nodes(&self, machine: usize) -> Vec<usize> {
        let nodes = self.world.iter_surviving_nodes();
        nodes.filter(|node| self.world.get_machine(*node) == machine).collect()
    }

    fn list_running_machines(&self) -> Vec<usize> {
        let machines = self.world.iter_surviving_nodes().map(|node| self.world.get_machine(node));
        machines.collect::<BTreeSet<_>>().difference(&self.absent_machines).copied().collect()
    }
}
