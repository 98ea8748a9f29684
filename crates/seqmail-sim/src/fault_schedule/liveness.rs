//! Faults that last until the cluster has shown that it delivers in spite of them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seqmail_core::id::{NodeId, ShardId};
use seqmail_core::placement::Assignment;

use super::FaultSchedule;
use crate::checker::Violation;
use crate::disk::{DiskCondition, DiskImage};
use crate::random::{Draw, millis};
use crate::workload::Reaction;
use crate::world::Fault;

impl FaultSchedule<'_> {
    /// Checks that delivery goes on while one machine, node, disk or link stays faulty, also after
    /// another machine has restarted meanwhile.
    pub(super) fn check_availability(&mut self, node: usize) -> Result<(), Violation> {
        self.heal()?;
        // A machine that is still drained is no witness, so it does not count as one of three.
        self.world.run_until("every drain has ended", |world| {
            world.get_table().members.values().all(|member| !member.is_up || !member.is_draining)
        })?;
        self.world.wait_until_redundant()?;
        let (host, machine) = (self.world.get_node_host(node), self.world.get_machine(node));
        let peer = self.draw_peer(node);
        // Either end of a bad link may be evicted.
        if ![node, peer].iter().all(|end| self.can_run_without(self.world.get_machine(*end))) {
            return Ok(());
        }
        let duration = Duration::MAX;
        let initial_voter_count = self.world.get_table().controllers.len();
        match self.rng.u8(..8) {
            0 => self.inject_for(Fault::Kill(node), duration)?,
            1 => self.inject_for(Fault::PowerLoss(machine), duration)?,
            2 => self.inject_for(Fault::Pause(node), duration)?,
            3 => self.inject_for(Fault::Disk(node, DiskCondition::Hung), duration)?,
            4 | 5 => self.partition(machine, 0.0, duration)?,
            _ => self.block(vec![host], vec![self.world.get_node_host(peer)], duration)?,
        }
        let load_time = self.rng.draw_duration(millis(300), millis(3000));
        self.world.run_for(load_time)?;
        // Two of three controller members cannot tell whether the restarted one has an old disk.
        let has_shrunk = self.world.get_settled_voters().is_some_and(|voters| voters.len() == 2);
        let can_restart = match self.has_three_copies() {
            true => self.count_tolerated_losses() == 2,
            false => initial_voter_count > 3 || has_shrunk,
        };
        let peer_machine = self.world.get_machine(peer);
        let may_wait = self.list_machines_without_witness(machine).contains(&peer_machine);
        if self.rng.bool() && can_restart && !may_wait {
            let restarted = Fault::PowerLoss(peer_machine);
            self.world.inject(restarted.clone())?;
            self.world.run_for(load_time / 4)?;
            self.world.lift(&restarted)?;
        }
        self.world.wait_until_delivered()?;
        self.world.set_load(true);
        self.world.lift_all()
    }

    /// Returns the machines that the manual lets wait for `absent_machine` after their restart. They share
    /// a shard with it, and a rack or a fifth with its witness, because no fast machine is apart from both.
    fn list_machines_without_witness(&self, absent_machine: usize) -> BTreeSet<usize> {
        let (world, table) = (&self.world, self.world.get_table());
        let get_machine = |id: NodeId| world.get_machine(DiskImage::get_node_index(id));
        let machines = world.list_named_machines();
        let is_near = |left: NodeId, right: NodeId| {
            let [left, right] = [left, right].map(get_machine);
            let [left_rack, right_rack] = [left, right].map(|it| world.get_config().get_rack(it));
            let distance = machines.range(left.min(right)..left.max(right)).count();
            (left_rack.is_some() && left_rack == right_rack)
                || distance < machines.len().div_ceil(5)
        };
        let is_fast = |id: &&NodeId| table.is_eligible(**id) && table.members[*id].relief.is_none();
        let fast_nodes = Vec::from_iter(table.members.keys().filter(is_fast).copied());
        let entries = table.assignments.iter().filter(|Assignment { complete, .. }| {
            complete.iter().any(|id| get_machine(*id) == absent_machine)
                && fast_nodes.iter().all(|id| complete.iter().any(|it| is_near(*id, *it)))
        });
        let replicas = entries.flat_map(|Assignment { witnesses, .. }| {
            let replicas = witnesses.unconfirmable_replicas.iter().copied();
            replicas.filter(|replica| witnesses.iter_all().any(|id| is_near(id, *replica)))
        });
        replicas.map(get_machine).filter(|machine| *machine != absent_machine).collect()
    }

    /// Checks that four or more machines recover by themselves, however late each one boots.
    pub(super) fn check_unattended_recovery(
        &mut self,
        lost_machine: usize,
    ) -> Result<(), Violation> {
        self.heal()?;
        // The promise is for one absent machine. Two may have the only newer table.
        self.world.declare_destroyed_machines()?;
        let load_time = self.rng.draw_duration(millis(10), millis(1000));
        self.world.run_for(load_time)?;
        let is_redundant = self.world.find_missing_redundancy().is_none();
        let voters = self.world.get_settled_voters().unwrap_or_default();
        if !is_redundant || voters.len() < 4 || !self.claim_machine_loss() {
            return Ok(());
        }
        // Two restarted members of one rack may both have old disks, so they need a declaration.
        let mut racks = BTreeMap::<_, Vec<_>>::new();
        for voter in &voters {
            let rack = self.world.get_table().get_rack(*voter).map(str::to_owned);
            let machine = self.world.find_node(*voter).map(|node| self.world.get_machine(node));
            racks.entry(rack).or_default().push(machine);
        }
        let is_voter_lost = racks.values().any(|rack| rack.contains(&Some(lost_machine)));
        racks.remove(&None);
        let has_surviving_pair = is_voter_lost
            && racks.values().any(|rack| rack.len() == 2 && !rack.contains(&Some(lost_machine)));
        let is_unconfirmable = !self.list_machines_without_witness(lost_machine).is_empty();
        // With three copies, any two restarted disks may be old.
        self.world.set_operator(has_surviving_pair || is_unconfirmable || self.has_three_copies());
        self.destroy_machine(lost_machine)?;
        let mut max_boot_delay = Duration::ZERO;
        for machine in self.list_machines() {
            let boot_delay = if self.rng.draw_bool(0.2) {
                self.draw_absence()
            } else {
                self.draw_fault_duration()
            };
            self.inject_for(Fault::PowerLoss(machine), boot_delay)?;
            max_boot_delay = max_boot_delay.max(boot_delay);
        }
        self.advance(max_boot_delay, false)?;
        self.heal()?;
        self.world.set_operator(true);
        Ok(())
    }

    pub(super) fn check_isolation(&mut self) -> Result<(), Violation> {
        self.heal()?;
        let actor = self.world.add_actor(ShardId(self.rng.u16(..8)));
        let is_hung = self.rng.bool();
        self.world.inject(match is_hung {
            true => Fault::SlowActor(actor, Duration::from_secs(86_400)),
            false => Fault::FailingActor(actor),
        })?;
        for _ in 0..self.rng.usize(1..=4) {
            let (sender, count) = (self.world.draw_actor(), self.rng.draw_scaled(1, 40));
            self.world.submit_command(sender, Reaction::Multicast(vec![vec![actor]; count]));
            self.world.run_for(self.rng.draw_duration(millis(10), millis(1000)))?;
        }
        self.world.check_isolation(actor)?;
        self.world.set_load(true);
        self.world.lift_all()?;
        if is_hung {
            // Only a restart ends the turn, also on a former primary to which the shard may return.
            let mut nodes = self.world.list_nodes_with_long_turn(Duration::from_secs(3600));
            nodes.insert(self.world.get_primary(actor));
            nodes.into_iter().try_for_each(|node| self.inject_for(Fault::Kill(node), millis(1)))?;
        }
        Ok(())
    }
}
