//! Faults that destroy data. The guarantee covers one machine's at a time, or two with three copies,
//! whatever else fails.

use std::time::Duration;

use seqmail_core::placement::CopyCount;

use super::{FaultSchedule, Kind};
use crate::checker::Violation;
use crate::random::{Draw, micros, millis};
use crate::world::Fault;

/// The longest boot delay or pause beside a disk fault. It is far above every timeout.
const MAX_ABSENCE: Duration = Duration::from_secs(60);
pub(super) const DISK_FAULT_KINDS: [Kind; 5] =
    [Kind::Wipe, Kind::Destroy, Kind::OldDisk, Kind::OldDisk, Kind::Corruption];

impl FaultSchedule<'_> {
    pub(super) fn has_three_copies(&self) -> bool {
        self.world.get_config().copy_count == CopyCount::Three
    }

    /// Returns how many machines a repaired cluster with three copies can lose.
    pub(super) fn count_tolerated_losses(&self) -> usize {
        let controllers = &self.world.get_table().controllers;
        let voter_count = controllers.iter().filter_map(|id| self.world.find_node(*id)).count();
        let spare_count = voter_count.saturating_sub(controllers.len() / 2 + 1);
        spare_count.min(self.list_machines().len() - 3)
    }

    /// Returns whether the previous loss of data is repaired, and if so expects another.
    pub(super) fn claim_data_loss(&mut self) -> bool {
        let is_repaired = !self.is_repair_pending || self.world.find_missing_redundancy().is_none();
        self.is_repair_pending = true;
        is_repaired && !(self.has_three_copies() && self.count_tolerated_losses() == 0)
    }

    /// Whether a machine remains for each copy, and the previous loss is repaired.
    pub(super) fn claim_machine_loss(&mut self) -> bool {
        self.has_spare_machine() && self.claim_data_loss()
    }

    /// Whether a machine for each copy and a controller quorum remain without `machine`.
    pub(super) fn can_run_without(&self, machine: usize) -> bool {
        let Some(voters) = self.world.get_settled_voters() else { return false };
        let survivor_count = (voters.iter().filter_map(|node_id| self.world.find_node(*node_id)))
            .filter(|node| self.world.get_machine(*node) != machine)
            .count();
        2 * survivor_count > voters.len() && self.has_spare_machine()
    }

    fn has_spare_machine(&self) -> bool {
        self.list_machines().len() > self.world.get_config().copy_count.into()
    }

    /// Call after `claim_machine_loss`.
    pub(super) fn destroy_machine(&mut self, machine: usize) -> Result<(), Violation> {
        let second_target = self.draw_second_target(machine);
        self.world.destroy_machine(machine)?;
        self.inject_second_loss(second_target, None)
    }

    /// Returns a node of another machine than `machine`, if the guarantee covers its loss too.
    fn draw_second_target(&mut self, machine: usize) -> Option<usize> {
        let is_covered = self.has_three_copies() && self.count_tolerated_losses() == 2;
        if !is_covered || self.rng.draw_bool(0.1) {
            return None;
        }
        loop {
            let target = self.draw_target();
            if self.world.get_machine(target) != machine {
                return Some(target);
            }
        }
    }

    /// It comes at once or during the repair of the first loss, and often has `first_kind` too.
    fn inject_second_loss(
        &mut self,
        target: Option<usize>,
        first_kind: Option<Kind>,
    ) -> Result<(), Violation> {
        let Some(target) = target else { return Ok(()) };
        if self.rng.draw_bool(0.4) {
            let delay = self.rng.draw_duration(millis(1), millis(3000));
            self.advance(delay, false)?;
        }
        let any_kind = DISK_FAULT_KINDS[self.rng.usize(..DISK_FAULT_KINDS.len())];
        let (kind, machine) = (
            first_kind.filter(|_| self.rng.bool()).unwrap_or(any_kind),
            self.world.get_machine(target),
        );
        if kind == Kind::Destroy {
            return self.world.destroy_machine(machine);
        }
        let duration = self.draw_fault_duration();
        self.inject_for(Fault::PowerLoss(machine), duration)?;
        self.damage_disks(kind, target);
        Ok(())
    }

    /// Empties, restores or corrupts some of the disks of `target`'s machine.
    pub(super) fn change_disks(&mut self, kind: Kind, target: usize) -> Result<(), Violation> {
        let machine = self.world.get_machine(target);
        // A copy that lacks only the last few writes is the hardest to tell from a current disk.
        if kind == Kind::OldDisk && (self.rng.bool() || !self.disk_copies.contains_key(&target)) {
            let nodes = match self.has_three_copies() {
                true => self.world.iter_surviving_nodes().collect(),
                false => self.list_nodes(machine),
            };
            for node in nodes {
                self.disk_copies.insert(node, self.world.copy_disk(node));
            }
            let age = self.rng.draw_duration(micros(200), millis(2000));
            self.advance(age, false)?;
        }
        if !self.claim_data_loss() {
            return Ok(());
        }
        let second_target = self.draw_second_target(machine);
        let duration = self.draw_fault_duration();
        self.inject_for(Fault::PowerLoss(machine), duration)?;
        self.remove_other_machines(machine)?;
        self.damage_disks(kind, target);
        self.inject_second_loss(second_target, Some(kind))?;
        let duration = self.draw_absence();
        self.advance(duration, false)
    }

    /// The machine of `target` must be off.
    fn damage_disks(&mut self, kind: Kind, target: usize) {
        for node in self.list_nodes(self.world.get_machine(target)) {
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
    }

    /// It counts as a loss of data, since the machine may have to set its journal aside.
    pub(super) fn declare_absent_machine_lost(&mut self, machine: usize) -> Result<(), Violation> {
        let second_target = self.draw_second_target(machine);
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
        self.inject_second_loss(second_target, None)?;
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
