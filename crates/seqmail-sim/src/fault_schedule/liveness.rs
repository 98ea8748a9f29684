//! Faults that last until the cluster has shown that it delivers in spite of them.

use std::time::Duration;

use seqmail_core::id::ShardId;

use super::FaultSchedule;
use crate::checker::Violation;
use crate::disk::DiskCondition;
use crate::random::{Draw, millis};
use crate::workload::Reaction;
use crate::world::Fault;

impl FaultSchedule<'_> {
    /// Checks that delivery goes on while one machine, node, disk or link stays faulty, also after
    /// another machine has restarted meanwhile.
    pub(super) fn check_availability(&mut self, node: usize) -> Result<(), Violation> {
        self.heal()?;
        let (host, machine) = (self.world.get_node_host(node), self.world.get_machine(node));
        let peer = self.draw_peer(node);
        // Either end of a bad link may be evicted.
        if ![node, peer].iter().all(|end| self.can_run_without(self.world.get_machine(*end))) {
            return Ok(());
        }
        let duration = Duration::MAX;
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
        if self.rng.bool() {
            let restarted = Fault::PowerLoss(self.world.get_machine(peer));
            self.world.inject(restarted.clone())?;
            self.world.run_for(load_time / 4)?;
            self.world.lift(&restarted)?;
        }
        self.world.wait_until_delivered()?;
        self.world.set_load(true);
        self.world.lift_all()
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
            // Only a restart ends the turn.
            self.inject_for(Fault::Kill(self.world.get_primary(actor)), millis(1))?;
        }
        Ok(())
    }
}
