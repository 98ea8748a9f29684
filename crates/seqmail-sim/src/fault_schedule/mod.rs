//! Draws faults for one seed, and keeps them within the fault guarantee.
//!
//! All faults overlap freely, except that one which destroys data hits one machine, or two with
//! three copies, and only after the previous one is repaired. Each seed enables a random subset of the kinds, which
//! reaches deeper states than always mixing all of them.

mod data_loss;
mod liveness;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seqmail_core::id::ShardId;
use seqmail_core::placement::{CopyCount, ShardHealth};
use seqmail_core::time::Instant;

use crate::checker::{Violation, ensure};
use crate::config::draw_any_timeouts;
use crate::disk::{DiskCondition, DiskImage};
use crate::network::HostId;
use crate::random::{Draw, Rng, micros, millis};
use crate::step_model::{raise_step_limit, set_first_step_limit};
use crate::world::{Fault, Slowdown, World};

const MAX_NODE_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Kill,
    PowerLoss,
    TotalPowerLoss,
    RollingRestart,
    Pause,
    Reset,
    Partition,
    BadLink,
    PacketLoss,
    SlowMachine,
    ClockStep,
    Disk,
    Client,
    Actor,
    Drain,
    AddNode,
    Wipe,
    Destroy,
    OldDisk,
    Corruption,
    /// A machine that is only away is declared lost, while every disk is intact.
    WrongDeclaration,
    /// Nodes restart with timeouts under which the cluster may make no progress.
    Timeouts,
    /// A total power loss after which one machine never returns, and no operator helps.
    UnattendedRecovery,
    /// One fault that lasts until the cluster has worked around it.
    Outage,
    /// An actor that is flooded and handles nothing, until all other traffic is delivered.
    StalledActor,
}

/// Each kind with its relative frequency.
const KIND_WEIGHTS: &[(Kind, usize)] = &[
    (Kind::Kill, 6),
    (Kind::PowerLoss, 4),
    (Kind::TotalPowerLoss, 2),
    (Kind::RollingRestart, 1),
    (Kind::Pause, 4),
    (Kind::Reset, 6),
    (Kind::Partition, 4),
    (Kind::BadLink, 3),
    (Kind::PacketLoss, 2),
    (Kind::SlowMachine, 5),
    (Kind::ClockStep, 1),
    (Kind::Disk, 4),
    (Kind::Client, 3),
    (Kind::Actor, 3),
    (Kind::Drain, 2),
    (Kind::AddNode, 1),
    (Kind::Wipe, 2),
    (Kind::Destroy, 1),
    (Kind::OldDisk, 4),
    (Kind::Corruption, 2),
    (Kind::WrongDeclaration, 1),
    (Kind::Timeouts, 2),
    (Kind::UnattendedRecovery, 1),
    (Kind::Outage, 2),
    (Kind::StalledActor, 1),
];

enum Action {
    Inject(Fault),
    Lift(Fault),
    PlaceGraph,
    CopyDisks,
    RestoreTimeouts,
}

struct FaultSchedule<'a> {
    world: &'a mut World,
    rng: Rng,
    /// Keyed by time, then by order of insertion.
    agenda: BTreeMap<(Instant, usize), Action>,
    action_count: usize,
    max_fault_duration: Duration,
    disk_copies: BTreeMap<usize, DiskImage>,
    /// Data was destroyed, and full redundancy has not been seen since.
    is_repair_pending: bool,
}

/// Creates the cluster, runs it under load and faults, and checks that it converges.
pub(crate) fn run_random_faults(world: &mut World) -> Result<(), Violation> {
    let may_add_nodes = inject_random_faults(world)?;
    world.check_convergence()?;
    let is_undisturbed = world.get_table().members.values().all(|member| member.join_version == 1);
    let has_had_faults = world.get_totals().fault_count > 0 || may_add_nodes;
    ensure!(is_undisturbed || has_had_faults, Liveness, "a node was evicted without any fault");
    Ok(())
}

/// The same without the convergence, so faults stay active. Returns whether it may add nodes.
pub(crate) fn inject_random_faults(world: &mut World) -> Result<bool, Violation> {
    let mut rng = Rng::with_seed(!world.get_config().seed);
    let kind_probability = [0.15, 0.4, 0.4, 1.0][rng.usize(..4)];
    let enabled = KIND_WEIGHTS.iter().filter(|_| rng.draw_bool(kind_probability));
    let mut kinds: Vec<_> = enabled.flat_map(|(kind, weight)| vec![*kind; *weight]).collect();
    if world.get_config().copy_count == CopyCount::Three {
        kinds.extend(data_loss::DISK_FAULT_KINDS);
    }
    world.set_operator(true);
    world.set_load(true);
    world.start_creation()?;
    if kinds.contains(&Kind::PowerLoss) && rng.bool() {
        interrupt_creation(world, &mut rng)?;
    }
    world.finish_creation()?;
    set_first_step_limit(world)?;
    world.start_steps();
    let mut schedule = FaultSchedule {
        world,
        agenda: BTreeMap::new(),
        action_count: 0,
        max_fault_duration: rng.draw_duration(millis(1000), millis(8000)),
        disk_copies: BTreeMap::new(),
        is_repair_pending: false,
        rng,
    };
    schedule.run(&kinds)?;
    Ok(kinds.contains(&Kind::AddNode))
}

/// Cuts the power of some machines for a moment.
fn interrupt_creation(world: &mut World, rng: &mut Rng) -> Result<(), Violation> {
    world.run_for(rng.draw_duration(micros(500), millis(60)))?;
    for machine in 0..world.get_config().node_counts.len() {
        if rng.bool() {
            world.inject(Fault::PowerLoss(machine))?;
        }
    }
    world.run_for(rng.draw_duration(millis(1), millis(2000)))?;
    world.lift_all()
}

impl FaultSchedule<'_> {
    fn run(&mut self, kinds: &[Kind]) -> Result<(), Violation> {
        let end = self.world.get_time() + self.rng.draw_duration(millis(4000), millis(12_000));
        let max_interval = self.rng.draw_duration(millis(1000), millis(6000));
        let graph_delay = self.rng.draw_duration(millis(1), millis(4000));
        self.schedule(graph_delay, Action::PlaceGraph);
        if kinds.contains(&Kind::OldDisk) {
            let copy_delay = self.rng.draw_duration(millis(1), millis(2000));
            self.schedule(copy_delay, Action::CopyDisks);
        }

        while self.world.get_time() < end {
            let interval = self.rng.draw_duration(
                millis(if self.world.get_totals().fault_count == 0 { 1 } else { 30 }),
                max_interval,
            );
            // A fault just after a table change hits the recovery that the change starts.
            let should_stop_at_change = self.rng.draw_bool(0.4);
            self.advance(interval, should_stop_at_change)?;
            let delay = self.rng.draw_duration(micros(100), millis(50));
            self.advance(delay, false)?;
            raise_step_limit(self.world);
            if let Some(kind) = self.rng.choice(kinds) {
                self.inject_kind(*kind)?;
            }
        }
        let delay = self.rng.draw_duration(millis(10), millis(2000));
        self.advance(delay, false)?;
        self.world.restore_timeouts()
    }

    /// Lets `duration` pass while the agenda runs.
    fn advance(
        &mut self,
        duration: Duration,
        should_stop_at_change: bool,
    ) -> Result<(), Violation> {
        let end = self.world.get_time() + duration;
        let version = self.world.get_table().version;
        let has_changed =
            |world: &World| should_stop_at_change && world.get_table().version > version;
        loop {
            let next = self.agenda.keys().next().map_or(end, |(time, _)| end.min(*time));
            if self.world.run_for_at_most(next - self.world.get_time(), has_changed)? || next == end
            {
                return Ok(());
            }
            match self.agenda.pop_first().expect("`next` is the time of an action").1 {
                Action::Inject(fault) => self.world.inject(fault)?,
                Action::Lift(fault) => self.world.lift(&fault)?,
                Action::PlaceGraph => self.world.place_graph(),
                Action::RestoreTimeouts => self.world.restore_timeouts()?,
                Action::CopyDisks => {
                    let nodes = self.world.iter_surviving_nodes();
                    self.disk_copies =
                        nodes.map(|node| (node, self.world.copy_disk(node))).collect();
                }
            }
        }
    }

    fn inject_kind(&mut self, kind: Kind) -> Result<(), Violation> {
        let node = self.draw_target();
        let (host, machine) = (self.world.get_node_host(node), self.world.get_machine(node));
        let duration = self.draw_fault_duration();
        let fault = match kind {
            Kind::Kill => Fault::Kill(node),
            Kind::PowerLoss => Fault::PowerLoss(machine),
            Kind::Pause => Fault::Pause(node),
            Kind::PacketLoss => Fault::PacketLoss(host),
            Kind::SlowMachine => {
                // Long enough for a verdict, and for the moves that follow it.
                let duration = duration + self.rng.draw_duration(millis(1000), millis(8000));
                let slowdown = self.draw_slowdown();
                return self.inject_for(Fault::SlowMachine(machine, slowdown), duration);
            }
            Kind::ClockStep => Fault::ClockStep(machine, self.rng.i64(-5_000_000..5_000_000)),
            Kind::Disk => Fault::Disk(node, self.draw_disk_condition()),
            Kind::Drain => Fault::Drain(node),
            Kind::Client => {
                let client = self.rng.usize(..self.world.get_config().client_count);
                if self.rng.draw_bool(0.7) {
                    Fault::KillClient(client)
                } else {
                    Fault::PauseClient(client)
                }
            }
            Kind::Actor if self.rng.bool() => Fault::FailingActor(self.world.draw_actor()),
            Kind::Actor => {
                let turn_time = self.rng.draw_duration(millis(50), millis(5000));
                Fault::SlowActor(self.world.draw_actor(), turn_time)
            }
            Kind::Partition => {
                let probability = [0.0, 0.3][self.rng.usize(..2)];
                return self.partition(machine, probability, duration);
            }
            Kind::BadLink => {
                let peer = self.draw_peer(node);
                return self.block(vec![host], vec![self.world.get_node_host(peer)], duration);
            }
            Kind::Outage => return self.check_availability(node),
            Kind::StalledActor => return self.check_isolation(),
            Kind::Reset => {
                let probability = [0.3, 1.0][self.rng.usize(..2)];
                let mut peers = self.list_hosts();
                peers.retain(|_| self.rng.draw_bool(probability));
                self.world.reset_connections(host, &peers, self.rng.bool());
                return Ok(());
            }
            Kind::TotalPowerLoss => return self.cut_all_power(machine),
            Kind::RollingRestart => {
                self.schedule_rolling_restart();
                return Ok(());
            }
            Kind::AddNode => return self.add_node(machine),
            Kind::WrongDeclaration if !self.claim_machine_loss() => return Ok(()),
            Kind::WrongDeclaration => return self.declare_absent_machine_lost(machine),
            Kind::Timeouts => return self.change_timeouts(node),
            Kind::UnattendedRecovery => return self.check_unattended_recovery(machine),
            Kind::Destroy if !self.claim_machine_loss() => return Ok(()),
            Kind::Destroy => return self.destroy_machine(machine),
            Kind::Wipe | Kind::OldDisk | Kind::Corruption => return self.change_disks(kind, node),
        };
        self.inject_for(fault, duration)
    }

    /// Returns the controller leader or a replica, preferably of a shard that is being repaired.
    fn draw_target(&mut self) -> usize {
        let table = self.world.get_table();
        let degraded: Vec<_> = (table.iter_assignments())
            .filter(|(_, assignment)| assignment.get_health() != ShardHealth::Redundant)
            .map(|(shard, _)| shard)
            .collect();
        let any_shard = ShardId(self.rng.u16(..table.shard_map.shard_count));
        let shard = self.rng.choice(degraded).unwrap_or(any_shard);
        let target = match self.rng.usize(..5) {
            role @ 0..3 => self.world.get_replicas(shard)[role],
            3 => self.world.find_leader(),
            _ => None,
        };
        let nodes: Vec<_> = self.world.iter_surviving_nodes().collect();
        target.unwrap_or(nodes[self.rng.usize(..nodes.len())])
    }

    fn draw_peer(&mut self, node: usize) -> usize {
        loop {
            let peer = self.draw_target();
            if peer != node {
                return peer;
            }
        }
    }

    fn draw_disk_condition(&mut self) -> DiskCondition {
        match self.rng.u8(..7) {
            0 | 1 => DiskCondition::Slow(self.rng.draw_duration(millis(20), millis(2000))),
            2 | 3 => DiskCondition::Hung,
            4 => DiskCondition::Full,
            5 => DiskCondition::ShortWrite(self.rng.draw_scaled(1, 8 << 10)),
            _ => DiskCondition::Failing,
        }
    }

    fn draw_slowdown(&mut self) -> Slowdown {
        match self.rng.u8(..5) {
            0 => Slowdown::Cpu(self.rng.u32(2..=10)),
            1 => Slowdown::Disk(self.rng.draw_duration(millis(20), millis(400))),
            2 => Slowdown::Link(self.rng.draw_scaled(20_000, 2_000_000)),
            3 => Slowdown::Loss(self.rng.u8(5..=30)),
            _ => {
                let period = self.rng.draw_duration(millis(10), millis(1000));
                Slowdown::Stops { stopped: period * self.rng.u32(3..=9) / 10, period }
            }
        }
    }

    fn draw_fault_duration(&mut self) -> Duration {
        let min_duration = if self.rng.bool() { millis(1) } else { millis(500) };
        self.rng.draw_duration(min_duration, self.max_fault_duration)
    }

    fn list_hosts(&self) -> Vec<HostId> {
        let nodes = self.world.iter_surviving_nodes().map(|node| self.world.get_node_host(node));
        let clients = 0..self.world.get_config().client_count;
        nodes.chain(clients.map(|client| self.world.get_client_host(client))).collect()
    }

    fn list_nodes(&self, machine: usize) -> Vec<usize> {
        let nodes = self.world.iter_surviving_nodes();
        nodes.filter(|node| self.world.get_machine(*node) == machine).collect()
    }

    fn list_machines(&self) -> BTreeSet<usize> {
        self.world.iter_surviving_nodes().map(|node| self.world.get_machine(node)).collect()
    }

    fn schedule(&mut self, delay: Duration, action: Action) {
        self.action_count += 1;
        self.agenda.insert((self.world.get_time() + delay, self.action_count), action);
    }

    fn inject_for(&mut self, fault: Fault, duration: Duration) -> Result<(), Violation> {
        self.schedule(duration, Action::Lift(fault.clone()));
        self.world.inject(fault)
    }

    /// Separates the machine, and each other host with `probability`, from the rest.
    fn partition(
        &mut self,
        machine: usize,
        probability: f64,
        duration: Duration,
    ) -> Result<(), Violation> {
        let nodes = self.list_nodes(machine);
        let hosts: Vec<_> = nodes.iter().map(|node| self.world.get_node_host(*node)).collect();

        let (inside, outside) = (self.list_hosts().into_iter())
            .partition(|host| hosts.contains(host) || self.rng.draw_bool(probability));
        self.block(inside, outside, duration)
    }

    /// Blocks one direction or both.
    fn block(
        &mut self,
        left: Vec<HostId>,
        right: Vec<HostId>,
        duration: Duration,
    ) -> Result<(), Violation> {
        let direction = self.rng.u8(..4);
        if direction != 0 {
            let fault = Fault::Block { sources: left.clone(), destinations: right.clone() };
            self.inject_for(fault, duration)?;
        }
        if direction != 1 {
            self.inject_for(Fault::Block { sources: right, destinations: left }, duration)?;
        }
        Ok(())
    }

    /// Machines return one by one, and `lost_machine` sometimes never.
    fn cut_all_power(&mut self, lost_machine: usize) -> Result<(), Violation> {
        if self.rng.draw_bool(0.3) && self.claim_machine_loss() {
            self.destroy_machine(lost_machine)?;
        }
        for machine in self.list_machines() {
            let duration = self.draw_fault_duration();
            self.inject_for(Fault::PowerLoss(machine), duration)?;
        }
        Ok(())
    }

    /// Restarts `target`, or every node, with timeouts from zero upward.
    fn change_timeouts(&mut self, target: usize) -> Result<(), Violation> {
        let is_everywhere = self.rng.draw_bool(0.7);
        let timeouts = draw_any_timeouts(&mut self.rng);
        for node in self.world.iter_surviving_nodes().collect::<Vec<_>>() {
            if is_everywhere || node == target {
                self.world.restart_with_timeouts(node, Some(timeouts.clone()))?;
            }
        }
        let duration = self.rng.draw_duration(millis(500), millis(20_000));
        self.schedule(duration, Action::RestoreTimeouts);
        Ok(())
    }

    /// The interval is often shorter than a recovery.
    fn schedule_rolling_restart(&mut self) {
        let interval = self.rng.draw_duration(millis(20), millis(1500));
        let nodes: Vec<_> = self.world.iter_surviving_nodes().collect();
        for (rank, node) in (0..).zip(nodes) {
            self.schedule(interval * rank, Action::Inject(Fault::Kill(node)));
            self.schedule(interval * rank + interval / 2, Action::Lift(Fault::Kill(node)));
        }
    }

    fn add_node(&mut self, existing_machine: usize) -> Result<(), Violation> {
        let node_count = self.world.iter_surviving_nodes().count();
        if node_count < MAX_NODE_COUNT {
            // No machine has had this index, because each has at least one node.
            let new_machine = self.world.get_node_count();
            self.world.add_node(if self.rng.bool() { existing_machine } else { new_machine })?;
        }
        Ok(())
    }

    /// Ends every fault, and runs until the cluster has repaired itself.
    fn heal(&mut self) -> Result<(), Violation> {
        self.agenda.retain(|_, action| matches!(action, Action::PlaceGraph | Action::CopyDisks));
        self.world.restore_timeouts()?;
        self.world.lift_all()?;
        self.world.wait_until_redundant()
    }
}
