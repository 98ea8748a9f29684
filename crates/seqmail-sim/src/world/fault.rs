//! The faults that a world supports. Keeping them within the guarantee is up to the caller.

use std::collections::BTreeSet;
use std::time::Duration;

use seqmail_core::client::ClientCore;
use seqmail_core::config::Timeouts;
use seqmail_core::format::client::Administration;
use seqmail_core::id::ActorId;

use super::{Environment, World};
use crate::checker::Violation;
use crate::cpu::CpuCondition;
use crate::disk::{Disk, DiskCondition, DiskImage};
use crate::network::{HostId, HostState, LinkCondition};
use crate::node_process::NodeProcess;

/// A condition that lasts from [`World::inject`] to [`World::lift`]. Faults overlap freely.
#[derive(Clone, Debug, PartialEq)]
pub enum Fault {
    /// The node's process is dead. Its machine resets and refuses its connections.
    Kill(usize),
    /// The machine is silent. Like a kill, this tears each node's unsynced write.
    PowerLoss(usize),
    /// The node's process does not run, and its kernel fills its socket buffers.
    Pause(usize),
    /// Traffic from each of `sources` to each of `destinations` is held until the fault ends.
    Block {
        sources: Vec<HostId>,
        destinations: Vec<HostId>,
    },
    /// One in ten of the host's frames waits for retransmissions.
    PacketLoss(HostId),
    /// Each direction of each connection carries at most this many bytes a second.
    SlowLinks(usize),
    /// Each node of the machine works, but slowly.
    SlowMachine(usize, Slowdown),
    /// The machine's wall clock is off by this many microseconds.
    ClockStep(usize, i64),
    /// The node's disk. After an I/O error the node stays down until the fault ends.
    Disk(usize, DiskCondition),
    /// The administrator keeps the node draining.
    Drain(usize),
    /// The client is dead. It returns under the same name.
    KillClient(usize),
    PauseClient(usize),
    /// Each turn of the actor takes this long.
    SlowActor(ActorId, Duration),
    /// Each turn of the actor panics. The administrator resumes it when the fault ends.
    FailingActor(ActorId),
    /// Each turn of the actor ends its node with a signal, and the node restarts at once. The
    /// administrator resumes it when the fault ends.
    CrashingActor(ActorId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slowdown {
    /// Work takes this many times as long, because other processes share the cores. At least 1.
    Cpu(u32),
    /// Each sync takes this much longer.
    Disk(Duration),
    /// All connections of a node share this many bytes a second in each direction.
    Link(usize),
    /// This percentage of the frames in each direction waits for TCP's retransmission timeout.
    Loss(u8),
    /// The process does not run for `stopped` in each `period`, which must be longer.
    Stops { stopped: Duration, period: Duration },
}

impl World {
    pub fn inject(&mut self, fault: Fault) -> Result<(), Violation> {
        self.inject_all([fault])
    }

    pub fn inject_all(&mut self, faults: impl IntoIterator<Item = Fault>) -> Result<(), Violation> {
        for fault in faults {
            self.record_fault(format_args!("{fault:?}"));
            self.faults.push(fault);
        }
        self.apply_faults()
    }

    /// Ends one injection of `fault`, if there is one.
    pub fn lift(&mut self, fault: &Fault) -> Result<(), Violation> {
        let Some(index) = self.faults.iter().position(|other| other == fault) else {
            return Ok(());
        };
        tracing::info!(us = self.get_time().0, "lifts {fault:?}");
        self.faults.remove(index);
        self.apply_faults()
    }

    pub fn lift_all(&mut self) -> Result<(), Violation> {
        tracing::info!(us = self.get_time().0, "lifts all faults");
        self.faults.clear();
        self.apply_faults()
    }

    /// Fails the connections from `host` to `peers`, and loses some of the frames that `host` has in
    /// flight. With `is_half_open`, a peer finds out only when it next sends.
    pub fn reset_connections(&mut self, host: HostId, peers: &[HostId], is_half_open: bool) {
        self.record_fault(format_args!(
            "reset of {host:?} to {peers:?}, half open: {is_half_open}"
        ));
        let Environment { network, scheduler, .. } = &mut self.environment;
        network.reset_connections(scheduler, host, peers, is_half_open);
    }

    /// Cuts the machine's power for good.
    pub fn destroy_machine(&mut self, machine_index: usize) -> Result<(), Violation> {
        self.record_fault(format_args!("destruction of machine {machine_index}"));
        self.destroyed_machines.push(machine_index);
        self.apply_faults()
    }

    /// Returns a crash-consistent copy of the node's disk.
    pub fn copy_disk(&self, node_index: usize) -> DiskImage {
        self.nodes[node_index].disk.image.clone()
    }

    /// Gives a node that is down an earlier copy of its disk.
    pub fn restore_disk(&mut self, node_index: usize, image: DiskImage) {
        self.record_fault(format_args!("old disk {} in node {node_index}", image.node_id));
        let disk = self.get_idle_disk(node_index);
        (disk.image, disk.was_changed) = (image, true);
    }

    /// Routes the initial address of node `owner_index` to the node, which announces it from its next
    /// start, as a cloned virtual machine does.
    pub fn assign_address(&mut self, node_index: usize, owner_index: usize) {
        self.record_fault(format_args!("address of node {owner_index} at node {node_index}"));
        let node = &mut self.nodes[node_index];
        node.address = NodeProcess::format_address(owner_index);
        self.environment.network.route_address(&node.address, node.host);
    }

    /// Gives the stopped node a new address, also in the cluster file. Nothing listens at the old one.
    pub fn change_address(&mut self, node_index: usize) {
        self.record_fault(format_args!("new address of node {node_index}"));
        self.unlist_node(node_index);
        let node = &mut self.nodes[node_index];
        self.environment.network.add_host(Some(&node.address));
        node.address.insert_str(0, "moved-");
        self.environment.network.route_address(&node.address, node.host);
        self.list_node(node_index);
    }

    /// Gives the stopped node the address of `former_index`, which must never start again.
    pub fn reuse_address(&mut self, node_index: usize, former_index: usize) {
        self.record_fault(format_args!("address of node {former_index} for node {node_index}"));
        self.unlist_node(node_index);
        self.nodes[node_index].address = self.nodes[former_index].address.clone();
        let node = &self.nodes[node_index];
        self.environment.network.route_address(&node.address, node.host);
    }

    /// Like `restore_disk`, for a disk that has lost no write, and so must not be reported as old.
    pub(crate) fn mount_disk(&mut self, node_index: usize, image: DiskImage) {
        self.record_fault(format_args!("intact disk {} in node {node_index}", image.node_id));
        self.get_idle_disk(node_index).image = image;
    }

    /// Gives a node that is down its disk from another `World`, as from an earlier creation.
    pub fn mount_leftover_disk(&mut self, node_index: usize, image: DiskImage) {
        self.mount_disk(node_index, DiskImage { is_leftover: true, ..image });
    }

    /// Gives a node that is down an empty disk, and so a new `NodeId`.
    pub fn wipe_disk(&mut self, node_index: usize) {
        self.record_fault(format_args!("empty disk in node {node_index}"));
        self.get_idle_disk(node_index).image =
            DiskImage::format(node_index, &mut self.environment.rng);
    }

    /// Flips a random bit in the journal of a node that is down.
    pub fn corrupt_disk(&mut self, node_index: usize) {
        self.record_fault(format_args!("bit flip in node {node_index}"));
        let mut rng = self.environment.rng.fork();
        self.get_idle_disk(node_index).flip_bit(&mut rng);
    }

    /// Flips a bit in the last synced write of a node that is down.
    pub fn corrupt_last_write(&mut self, node_index: usize) {
        self.record_fault(format_args!("bit flip in the last write of node {node_index}"));
        let mut rng = self.environment.rng.fork();
        self.get_idle_disk(node_index).flip_bit_in_last_write(&mut rng);
    }

    /// Restarts the node with other timeouts, or with the world's.
    pub fn restart_with_timeouts(
        &mut self,
        node_index: usize,
        timeouts: Option<Timeouts>,
    ) -> Result<(), Violation> {
        tracing::info!(us = self.get_time().0, "gives node {node_index} {timeouts:?}");
        self.nodes[node_index].timeouts = timeouts;
        self.inject(Fault::Kill(node_index))?;
        self.lift(&Fault::Kill(node_index))
    }

    /// Replaces `WorldConfig::racks`. Each node has its new label from its next start.
    pub fn set_racks(&mut self, racks: Vec<usize>) {
        self.environment.config.racks = racks;
    }

    /// Restarts the nodes that do not have the world's timeouts.
    pub fn restore_timeouts(&mut self) -> Result<(), Violation> {
        let changed = self.nodes.iter().filter(|node| node.timeouts.is_some());
        let indexes: Vec<_> = changed.map(|node| node.index).collect();
        indexes.into_iter().try_for_each(|index| self.restart_with_timeouts(index, None))
    }

    /// Flips a bit in each occurrence of `pattern` on the disk of a node that is down, and returns
    /// their number.
    pub fn corrupt_pattern(&mut self, node_index: usize, pattern: &[u8]) -> usize {
        self.record_fault(format_args!("bit flips in node {node_index}"));
        self.get_idle_disk(node_index).flip_bit_in(pattern)
    }

    /// Derives the state of every component from the list of faults.
    pub(super) fn apply_faults(&mut self) -> Result<(), Violation> {
        self.apply_network_faults();
        self.apply_actor_faults();
        let Self { faults, environment, .. } = self;
        let time = environment.scheduler.get_time();
        for node in &mut self.nodes {
            node.is_paused = faults.contains(&Fault::Pause(node.index));
            (node.clock_offset, node.disk.condition, node.crashing_actor) = (0, None, None);
            node.disk.added_latency = Duration::ZERO;
            let (mut cpu, mut link) = (CpuCondition::default(), LinkCondition::default());
            for fault in faults.iter() {
                match *fault {
                    Fault::SlowMachine(machine, slowdown) if machine == node.machine_index => {
                        match slowdown {
                            Slowdown::Cpu(factor) => cpu.competitor_count = factor - 1,
                            Slowdown::Disk(latency) => node.disk.added_latency = latency,
                            Slowdown::Link(rate) => link.bytes_per_second = Some(rate),
                            Slowdown::Loss(percent) => link.loss_percent = percent,
                            Slowdown::Stops { stopped, period } => {
                                cpu.stops = Some((stopped, period))
                            }
                        }
                    }
                    Fault::ClockStep(machine, offset) if machine == node.machine_index => {
                        node.clock_offset += offset;
                    }
                    Fault::Disk(index, condition) if index == node.index => {
                        node.disk.condition = Some(condition);
                    }
                    Fault::CrashingActor(actor) => node.crashing_actor = Some(actor),
                    _ => {}
                }
            }
            node.cpu.set_condition(time, cpu);
            environment.network.set_link_condition(time, node.host, link);
            node.has_failed &= node.disk.condition.is_some();
            let state = if faults.contains(&Fault::PowerLoss(node.machine_index))
                || self.destroyed_machines.contains(&node.machine_index)
            {
                HostState::PoweredOff
            } else if node.has_failed || faults.contains(&Fault::Kill(node.index)) {
                HostState::Stopped
            } else {
                HostState::Running
            };
            node.set_state(state, environment)?;
            environment.scheduler.wake(node.host, time);
        }
        for (index, client) in self.clients.iter_mut().enumerate() {
            client.is_paused = faults.contains(&Fault::PauseClient(index));
            let is_killed = faults.contains(&Fault::KillClient(index));
            client.set_state(
                if is_killed { HostState::Stopped } else { HostState::Running },
                environment,
            );
            environment.scheduler.wake(client.host, time);
        }
        self.administrator.set_state(HostState::Running, environment);
        Ok(())
    }

    /// Asks again whenever the table differs from the faults: a cancelled request can still arrive.
    pub(super) fn update_drains(&mut self) {
        let Some(table) = self.environment.tables.get_newest() else { return };
        let has_drain = self.faults.iter().any(|fault| matches!(fault, Fault::Drain(_)));
        let members: Vec<_> = (table.members.iter())
            .filter(|(id, entry)| {
                has_drain || entry.is_draining || self.drain_operations.contains_key(id)
            })
            .map(|(id, entry)| (*id, entry.is_draining, entry.drain_sequence + 1))
            .collect();
        if let Some(watch) = self.table_watch.take() {
            self.administrator.cancel_operation(watch);
        }
        for (node_id, was_draining, sequence) in members {
            let index = self.find_node(node_id);
            let is_draining = index.is_some_and(|index| self.faults.contains(&Fault::Drain(index)));
            if let Some(&(requested, operation)) = self.drain_operations.get(&node_id) {
                if requested == is_draining && self.administrator.is_outstanding(operation) {
                    continue;
                }
                self.administrator.cancel_operation(operation);
            }
            if is_draining != was_draining {
                let change = Administration::SetDraining {
                    node_id,
                    is_draining,
                    min_machine_count: 0,
                    sequence,
                };
                let administrator = &mut self.administrator;
                let operation = administrator
                    .start_operation(&mut self.environment, |core| core.administer(change));
                self.drain_operations.insert(node_id, (is_draining, operation));
                // The request completes at once if the administrator's older table lacks the member.
                self.table_watch.get_or_insert_with(|| {
                    administrator.start_operation(&mut self.environment, ClientCore::watch_table)
                });
            }
        }
    }

    fn apply_network_faults(&mut self) {
        let Environment { network, scheduler, .. } = &mut self.environment;
        let mut blocked_links = BTreeSet::new();
        network.lossy_hosts.clear();
        let mut bytes_per_second = usize::MAX;
        for fault in &self.faults {
            match fault {
                Fault::Block { sources, destinations } => {
                    for source in sources {
                        blocked_links.extend(destinations.iter().map(|host| (*source, *host)));
                    }
                }
                Fault::PacketLoss(host) => network.lossy_hosts.extend([*host]),
                Fault::SlowLinks(rate) => bytes_per_second = bytes_per_second.min(*rate),
                _ => {}
            }
        }
        network.set_bandwidth_limit(scheduler.get_time(), bytes_per_second);
        network.set_blocked_links(scheduler, blocked_links);
    }

    fn apply_actor_faults(&mut self) {
        let mut workload = self.environment.workload.lock();
        workload.slow_actors.clear();
        workload.failing_actors.clear();
        for fault in &self.faults {
            match *fault {
                Fault::SlowActor(actor, time) => workload.slow_actors.extend([(actor, time)]),
                Fault::FailingActor(actor) => workload.failing_actors.extend([actor]),
                _ => {}
            }
        }
    }

    fn get_idle_disk(&mut self, node_index: usize) -> &mut Disk {
        let node = &mut self.nodes[node_index];
        assert!(node.get_node().is_none(), "node {node_index} must be down to change its disk");
        &mut node.disk
    }

    fn record_fault(&mut self, description: std::fmt::Arguments) {
        tracing::info!(us = self.get_time().0, "injects {description}");
        self.fault_count += 1;
    }
}
