//! Faults that destroy data. The guarantee covers one machine's at a time, whatever else fails.

use std::time::Duration;

use super::{FaultSchedule, Kind};
use crate::checker::Violation;
use crate::random::{Draw, micros, millis};
use crate::world::Fault;

/// The longest boot delay or pause beside a disk fault. It is far above every timeout.
const MAX_ABSENCE: Duration = Duration::from_secs(60);

impl FaultSchedule<'_> {
    /// Returns whether the previous loss of data is repaired, and if so expects another.
    pub(super) fn claim_data_loss(&mut self) -> bool {
        let is_repaired = !self.is_repair_pending || self.world.find_missing_redundancy().is_none();
        self.is_repair_pending = true;
        is_repaired
    }

    /// Whether two machines remain, and the previous loss is repaired.
    pub(super) fn claim_machine_loss(&mut self) -> bool {
        self.list_machines().len() > 2 && self.claim_data_loss()
    }

    /// Whether two machines and a controller quorum remain without `machine`.
    pub(super) fn can_run_without(&self, machine: usize) -> bool {
        let Some(voters) = self.world.get_settled_voters() else { return false };
        let survivor_count = (voters.iter().filter_map(|node_id| self.world.find_node(*node_id)))
            .filter(|node| self.world.get_machine(*node) != machine)
            .count();
        2 * survivor_count > voters.len() && self.list_machines().len() > 2
    }

    /// Empties, restores or corrupts some of the disks of `target`'s machine.
    pub(super) fn change_disks(&mut self, kind: Kind, target: usize) -> Result<(), Violation> {
        let machine = self.world.get_machine(target);
        // A copy that lacks only the last few writes is the hardest to tell from a current disk.
        if kind == Kind::OldDisk && (self.rng.bool() || !self.disk_copies.contains_key(&target)) {
            for node in self.list_nodes(machine) {
                self.disk_copies.insert(node, self.world.copy_disk(node));
            }
            let age = self.rng.draw_duration(micros(200), millis(2000));
            self.advance(age, false)?;
        }
        if !self.claim_data_loss() {
            return Ok(());
        }
        let duration = self.draw_fault_duration();
        self.inject_for(Fault::PowerLoss(machine), duration)?;
        self.remove_other_machines(machine)?;
        for node in self.list_nodes(machine) {
            if node != target && self.rng.draw_bool(0.3) {
                continue;
            }
            match kind {
                Kind::Wipe => self.world.wipe_disk(node),
                Kind::Corruption if self.rng.bool() => self.world.corrupt_disk(node),
                Kind::Corruption => self.world.corrupt_last_write(node),
                _ => {
                    if let Some(copy) = self.disk_copies.insert(node, self.world.copy_disk(node)) {
                        self.world.restore_disk(node, copy);
                    }
                }
            }
        }
        let duration = self.draw_absence();
        self.advance(duration, false)
    }

    /// It counts as the one loss of data, since the machine may have to set its journal aside.
    pub(super) fn declare_absent_machine_lost(&mut self, machine: usize) -> Result<(), Violation> {
        let duration = self.draw_absence();
        if self.rng.bool() {
            self.inject_for(Fault::PowerLoss(machine), duration)?;
        } else {
            self.partition(machine, 0.0, duration)?;
        }
        self.remove_other_machines(machine)?;
        for node in self.list_nodes(machine) {
            self.world.declare_lost(self.world.get_node_id(node));
        }
        self.advance(duration, false)?;
        self.world.cancel_declarations();
        Ok(())
    }

    pub(super) fn draw_absence(&mut self) -> Duration {
        let max_duration = if self.rng.draw_bool(0.2) { MAX_ABSENCE } else { millis(10_000) };
        let min_duration = if self.rng.draw_bool(0.7) { max_duration / 8 } else { millis(1) };
        self.rng.draw_duration(min_duration, max_duration)
    }

    /// Takes none, one or all of the others away, often for longer than any timeout.
    fn remove_other_machines(&mut self, machine: usize) -> Result<(), Violation> {
        let mut others: Vec<_> = self.list_machines().into_iter().collect();
        others.retain(|other| *other != machine);
        self.rng.shuffle(&mut others);
        let absent_count = [0, 1, 1, 1, 2, others.len()][self.rng.usize(..6)];
        let is_power_loss_total = self.rng.draw_bool(0.3);
        for (rank, other) in others.into_iter().enumerate() {
            let is_absent = rank < absent_count;
            let duration = if is_absent { self.draw_absence() } else { self.draw_fault_duration() };
            if is_power_loss_total || (is_absent && self.rng.draw_bool(0.4)) {
                self.inject_for(Fault::PowerLoss(other), duration)?;
            } else if is_absent && self.rng.draw_bool(0.3) {
                self.partition(other, 0.0, duration)?;
            } else if is_absent {
                for node in self.list_nodes(other) {
                    self.inject_for(Fault::Pause(node), duration)?;
                }
            }
        }
        Ok(())
    }
}
