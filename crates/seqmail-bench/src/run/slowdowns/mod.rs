//! Makes a local machine slow in one resource, without any help from its nodes.

mod cpu_quota;
pub mod report;
mod sync_delay;

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::sched::{CloneFlags, unshare};
use seqmail::metrics::SlowResource;
use seqmail_cli::local_cluster::LocalCluster;
use seqmail_cli::local_cluster::network::{ANY, Action, FilterId, Network, enable_loopback};

use self::cpu_quota::CpuQuota;
use self::sync_delay::SyncDelay;

/// A machine gets this fraction of the CPU time or the bandwidth that it has used so far.
const DEMAND_DIVISOR: f64 = 3.0;
const SYNC_DELAY: Duration = Duration::from_millis(100);
const LOSS_PERCENT: u32 = 20;
/// The machine is stopped for the first half of each period.
const STOP_PERIOD: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slowdown {
    Cpu,
    Disk,
    Link,
    PacketLoss,
    PeriodicStops,
}

/// What a machine has used in each second of the measured window so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    pub cpu_seconds: f64,
    pub sent_bytes: f64,
}

/// The slowdowns in force. A machine has at most one.
#[derive(Default)]
pub struct SlowMachines {
    /// `None` unless the run has a network fault.
    network: Option<Network>,
    machines: Vec<(usize, Mechanism)>,
}

enum Mechanism {
    CpuQuota(CpuQuota),
    Stops { start_time: Instant },
    SyncDelays(Vec<SyncDelay>),
    Filters(Vec<FilterId>),
}

impl Slowdown {
    /// Returns the resource that monitoring should name.
    pub fn get_resource(self) -> SlowResource {
        match self {
            Self::Cpu | Self::PeriodicStops => SlowResource::Cpu,
            Self::Disk => SlowResource::Disk,
            Self::Link | Self::PacketLoss => SlowResource::Network,
        }
    }

    pub fn describe(self) -> String {
        match self {
            Self::Cpu => "a third of its CPU time".into(),
            Self::Disk => format!("{SYNC_DELAY:?} more for each fsync"),
            Self::Link => "a third of its bandwidth".into(),
            Self::PacketLoss => format!("{LOSS_PERCENT}% packet loss"),
            Self::PeriodicStops => format!("a stop for half of every {STOP_PERIOD:?}"),
        }
    }
}

/// Keeps the packet filters away from the host's network. Call it before any thread starts.
pub fn enter_network_namespace() -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNET)
        .context("--fault slow-link and packet-loss need root, to create a network namespace")?;
    // Loopback's own 64 KiB packets would be far coarser than a real link's.
    enable_loopback(Some(1500))
}

impl SlowMachines {
    /// Call it in the network namespace, before any node starts.
    pub fn install_network(&mut self, cluster: &mut LocalCluster) -> Result<()> {
        self.network = Some(Network::install(cluster)?);
        Ok(())
    }

    pub fn is_slow(&self, machine: usize) -> bool {
        self.machines.iter().any(|(other, _)| *other == machine)
    }

    pub fn start_slowdown(
        &mut self,
        cluster: &LocalCluster,
        machine: usize,
        slowdown: Slowdown,
        demand: Demand,
    ) -> Result<()> {
        let process_ids = cluster.list_process_ids(machine);
        let links = [(machine, ANY), (ANY, machine)];
        let network = self.network.as_mut().context("the packet filters are not installed");
        let mechanism = match slowdown {
            Slowdown::Cpu => Mechanism::CpuQuota(CpuQuota::new(
                &process_ids,
                demand.cpu_seconds / DEMAND_DIVISOR,
            )?),
            Slowdown::PeriodicStops => Mechanism::Stops { start_time: Instant::now() },
            Slowdown::Disk => {
                let delays = process_ids.iter().map(|id| SyncDelay::attach(*id, SYNC_DELAY));
                Mechanism::SyncDelays(delays.collect::<Result<_>>()?)
            }
            Slowdown::Link => {
                let (network, rate) = (network?, (demand.sent_bytes / DEMAND_DIVISOR) as u64);
                let filters =
                    links.map(|link| network.add_filter(&[link], Action::LimitRate(rate)));
                Mechanism::Filters(filters.into_iter().collect::<Result<_>>()?)
            }
            Slowdown::PacketLoss => Mechanism::Filters(vec![
                network?.add_filter(&links, Action::DropPercent(LOSS_PERCENT))?,
            ]),
        };
        self.machines.push((machine, mechanism));
        Ok(())
    }

    /// Does nothing if the machine is not slow.
    pub fn end_slowdown(&mut self, cluster: &mut LocalCluster, machine: usize) -> Result<()> {
        for (_, mechanism) in self.machines.extract_if(.., |(other, _)| *other == machine) {
            match (mechanism, &mut self.network) {
                (Mechanism::CpuQuota(_) | Mechanism::Stops { .. }, _) => cluster.resume(machine)?,
                (Mechanism::SyncDelays(delays), _) => drop(delays),
                (Mechanism::Filters(ids), network) => {
                    let network = network.as_mut().expect("a filter has a network");
                    ids.into_iter().try_for_each(|id| network.remove_filter(id))?
                }
            }
        }
        Ok(())
    }

    /// Stops and continues the machines that lack CPU time. Call it every few milliseconds.
    pub fn throttle_machines(&mut self, cluster: &mut LocalCluster) -> Result<()> {
        for (machine, mechanism) in &mut self.machines {
            let may_run = match mechanism {
                Mechanism::CpuQuota(quota) => quota.poll_budget()?,
                Mechanism::Stops { start_time } => {
                    start_time.elapsed().div_duration_f64(STOP_PERIOD).fract() >= 0.5
                }
                Mechanism::SyncDelays(_) | Mechanism::Filters(_) => continue,
            };
            if may_run { cluster.resume(*machine) } else { cluster.pause(*machine) }?;
        }
        Ok(())
    }
}
