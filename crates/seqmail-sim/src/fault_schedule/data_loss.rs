//! Faults that destroy data, and when the fault guarantee covers one.

use super::{FaultSchedule, Kind};
use crate::checker::Violation;
use crate::random::{Draw, millis};
use crate::world::Fault;

impl FaultSchedule<'_> {
    /// Returns whether the guarantee covers losing the machine's disks now, and if so expects it.
    pub(super) fn claim_data_loss(&mut self, machine: usize) -> bool {
        if self.is_repair_pending && self.world.find_missing_redundancy().is_some() {
            return false;
        }
        let is_covered = self.can_run_without(machine);
        self.is_repair_pending |= is_covered;
        is_covered
    }

    /// Whether two machines and a controller quorum remain without `machine`.
    pub(super) fn can_run_without(&self, machine: usize) -> bool {
        // Only a leader knows the voters, unless they have never changed.
        let founders = (!self.world.has_changed_controllers())
            .then(|| self.world.get_table().controllers.clone());
        let Some(voters) = founders.or_else(|| self.world.get_settled_voters()) else {
            return false;
        };
        let survivor_count = (voters.iter().filter_map(|node_id| self.world.find_node(*node_id)))
            .filter(|node| self.world.get_machine(*node) != machine)
            .count();
        2 * survivor_count > voters.len() && self.list_machines().len() > 2
    }

    pub(super) fn wipe(&mut self, target: usize) -> Result<(), Violation> {
        let machine = self.world.get_machine(target);
        let duration = self.draw_fault_duration();
        self.inject_for(Fault::PowerLoss(machine), duration)?;
        for node in self.list_nodes(machine) {
            if node == target || self.rng.bool() {
                self.world.wipe_disk(node);
            }
        }
        Ok(())
    }

    /// Restores or corrupts the machine's disks. Such a disk can look like one that is up to date,
    /// so the guarantee needs the other copy within `cold_start`: only a short fault overlaps.
    pub(super) fn roll_back_disks(&mut self, kind: Kind, machine: usize) -> Result<(), Violation> {
        self.heal()?;
        if !self.claim_data_loss(machine) {
            return Ok(());
        }
        let mut machines = vec![machine];
        if self.rng.draw_bool(0.4) {
            machines.extend(self.list_machines().into_iter().filter(|other| *other != machine));
        }
        machines.iter().try_for_each(|machine| self.world.inject(Fault::PowerLoss(*machine)))?;
        for node in self.list_nodes(machine) {
            if kind == Kind::Corruption {
                self.world.corrupt_disk(node);
            } else if let Some(copy) = self.disk_copies.insert(node, self.world.copy_disk(node)) {
                self.world.restore_disk(node, copy);
            }
        }
        let downtime = self.draw_fault_duration();
        self.world.run_for(downtime)?;
        // The bad machine boots first, and the others follow within the controller's wait for them.
        let max_interval = self.world.get_config().timeouts.cold_start / 2 / machines.len() as u32;
        for machine in machines {
            self.world.lift(&Fault::PowerLoss(machine))?;
            let interval = self.rng.draw_duration(millis(1), max_interval);
            self.world.run_for(interval)?;
        }
        if self.rng.bool() {
            let node = self.draw_target();
            let fault = if self.rng.bool() { Fault::Kill(node) } else { Fault::Pause(node) };
            self.world.inject(fault)?;
            let duration = self.rng.draw_duration(millis(50), millis(1200));
            self.world.run_for(duration)?;
        }
        self.heal()
    }
}
