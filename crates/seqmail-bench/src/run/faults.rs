//! `--fault`: its syntax, its validation, and its injection into a local cluster.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::fmt;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use seqmail_cli::local_cluster::{LocalCluster, MachineState};
use serde::Serialize;

use super::options::parse_seconds;
use super::slowdowns::{Demand, SlowMachines, Slowdown};
use super::usage::UsageTotals;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fault {
    kind: FaultKind,
    /// From the start of the measured window.
    time: Duration,
    /// Of a slowdown. By default it lasts until the window ends.
    duration: Option<Duration>,
    target: Target,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    Kill,
    Pause,
    Restart,
    Wipe,
    RestartAll,
    SlowCpu,
    SlowDisk,
    SlowLink,
    PacketLoss,
    PeriodicStops,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Target {
    Seeded,
    Leader,
    Busiest,
    Machine(usize),
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct InjectedFault {
    pub kind: FaultKind,
    /// From the start of the measured window.
    pub seconds: f64,
    /// `None` for `restart-all`.
    pub machine: Option<usize>,
}

/// What the latest polls say about the machines that a fault can hit.
pub struct FaultTargets {
    /// The shards and the controller have all their replicas again, since the last fault.
    pub has_recovered: bool,
    pub leader_address: Option<String>,
    /// By address, for the measured window so far.
    pub node_usage: HashMap<String, UsageTotals>,
}

pub struct FaultInjector {
    /// In time order.
    pending: VecDeque<Fault>,
    /// Each machine that is paused or is to restart, and when it runs again.
    resumptions: Vec<(usize, Instant)>,
    /// A process has been killed, and the cluster has not recovered from that yet.
    is_recovering: bool,
    slow_machines: SlowMachines,
    /// Each slow machine, and when in the window it is no longer.
    slowdown_ends: Vec<(usize, Duration)>,
    window_duration: Duration,
    rng: fastrand::Rng,
}

impl FaultKind {
    pub fn get_slowdown(self) -> Option<Slowdown> {
        match self {
            Self::SlowCpu => Some(Slowdown::Cpu),
            Self::SlowDisk => Some(Slowdown::Disk),
            Self::SlowLink => Some(Slowdown::Link),
            Self::PacketLoss => Some(Slowdown::PacketLoss),
            Self::PeriodicStops => Some(Slowdown::PeriodicStops),
            Self::Kill | Self::Pause | Self::Restart | Self::Wipe | Self::RestartAll => None,
        }
    }
}

impl FaultTargets {
    /// Returns what the machine's nodes have used in each second of `elapsed`.
    fn compute_demand(&self, cluster: &LocalCluster, machine: usize, elapsed: Duration) -> Demand {
        let addresses = cluster.get_addresses(machine);
        let nodes = addresses.iter().filter_map(|address| self.node_usage.get(address));
        let seconds = elapsed.as_secs_f64().max(f64::MIN_POSITIVE);
        Demand {
            cpu_seconds: nodes.clone().map(|usage| usage.cpu_seconds).sum::<f64>() / seconds,
            sent_bytes: nodes.map(|usage| usage.network_bytes).sum::<f64>() / seconds,
        }
    }
}

impl Fault {
    pub fn needs_packet_filters(&self) -> bool {
        matches!(self.kind, FaultKind::SlowLink | FaultKind::PacketLoss)
    }

    /// Iterates over this fault, and its repetitions before `end`.
    pub fn iter_repetitions(self, period: Duration, end: Duration) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), move |fault| {
            Some(Self { time: fault.time + period, ..self }).filter(|next| next.time < end)
        })
    }
}

impl FaultInjector {
    pub fn new(
        faults: &[Fault],
        seed: u64,
        window_duration: Duration,
        slow_machines: SlowMachines,
    ) -> Self {
        Self {
            pending: sort_by_time(faults).into(),
            resumptions: Vec::new(),
            is_recovering: false,
            slow_machines,
            slowdown_ends: Vec::new(),
            window_duration,
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    pub fn is_slow(&self, machine: usize) -> bool {
        self.slow_machines.is_slow(machine)
    }

    /// Resumes the machines whose outage is over, and injects at most one fault that is due. A fault
    /// waits until its target is running, and `:leader` until `targets` names one. The loss of one of
    /// three disks waits for the recovery from earlier kills, or the other two could wait for it forever.
    pub fn inject_due_fault(
        &mut self,
        cluster: &mut LocalCluster,
        elapsed: Duration,
        targets: &FaultTargets,
    ) -> Result<Option<InjectedFault>> {
        for (machine, _) in self.resumptions.extract_if(.., |(_, time)| *time <= Instant::now()) {
            match cluster.get_machine_state(machine) {
                MachineState::Killed => cluster.restart(machine)?,
                _ => cluster.resume(machine)?,
            }
        }
        for (machine, _) in self.slowdown_ends.extract_if(.., |(_, end)| *end <= elapsed) {
            self.slow_machines.end_slowdown(cluster, machine)?;
        }
        self.slow_machines.throttle_machines(cluster)?;
        self.is_recovering &= !targets.has_recovered;
        let Some(&Fault { kind, target, duration, .. }) =
            self.pending.front().filter(|f| f.time <= elapsed)
        else {
            return Ok(None);
        };
        if self.is_recovering
            && matches!(kind, FaultKind::Kill | FaultKind::Wipe)
            && self.list_running_machines(cluster).len() <= 3
        {
            return Ok(None);
        }
        let mut machine = None;
        if kind != FaultKind::RestartAll {
            machine = self.choose_machine(cluster, target, targets, elapsed);
            if machine.is_none() {
                return Ok(None);
            }
        }
        let mut slowdowns = self.slowdown_ends.iter_mut();
        if let Some((_, end)) = slowdowns.find(|(other, _)| machine.is_none_or(|it| it == *other)) {
            // The fault follows in a later call, once the machine's slowdown has ended.
            *end = elapsed;
            return Ok(None);
        }
        self.pending.pop_front();
        let injected = InjectedFault { kind, seconds: elapsed.as_secs_f64(), machine };
        if let Some((slowdown, machine)) = kind.get_slowdown().zip(machine) {
            let demand = targets.compute_demand(cluster, machine, elapsed);
            self.slow_machines.start_slowdown(cluster, machine, slowdown, demand)?;
            let end = duration.map_or(Duration::MAX, |duration| elapsed + duration);
            self.slowdown_ends.push((machine, end.min(self.window_duration)));
            return Ok(Some(injected));
        }
        self.is_recovering |= kind != FaultKind::Pause;
        match (kind, machine) {
            (FaultKind::Kill, Some(machine)) => cluster.kill(machine),
            (FaultKind::Pause, Some(machine)) => {
                cluster.pause(machine)?;
                self.resumptions.push((machine, Instant::now() + OUTAGE_DURATION));
            }
            (FaultKind::Restart, Some(machine)) => {
                cluster.kill(machine);
                self.resumptions.push((machine, Instant::now() + OUTAGE_DURATION));
            }
            (FaultKind::Wipe, Some(machine)) => {
                cluster.wipe(machine)?;
                cluster.restart(machine)?;
            }
            _ => {
                let machines = list_machines(cluster, |state| state != MachineState::Killed);
                cluster.kill_all();
                self.resumptions.retain(|(machine, _)| !machines.contains(machine));
                machines.into_iter().try_for_each(|machine| cluster.restart(machine))?;
            }
        }
        Ok(Some(injected))
    }

    pub fn get_pending_fault(&self) -> Option<Fault> {
        self.pending.front().copied()
    }

    /// A slow machine counts, also while its throttle has stopped it.
    fn list_running_machines(&self, cluster: &LocalCluster) -> Vec<usize> {
        let is_running = |machine: &usize| {
            cluster.get_machine_state(*machine) == MachineState::Running || self.is_slow(*machine)
        };
        (0..cluster.get_machine_count()).filter(is_running).collect()
    }

    fn choose_machine(
        &mut self,
        cluster: &LocalCluster,
        target: Target,
        targets: &FaultTargets,
        elapsed: Duration,
    ) -> Option<usize> {
        let mut running = self.list_running_machines(cluster);
        match target {
            Target::Seeded => {
                // A later fault that names a machine must still find it, and a slow one stays slow.
                let is_named = |machine| {
                    self.pending.iter().any(|f| f.target == Target::Machine(machine))
                        || self.is_slow(machine)
                };
                if !running.iter().all(|machine| is_named(*machine)) {
                    running.retain(|machine| !is_named(*machine));
                }
                self.rng.choice(running)
            }
            Target::Leader => cluster
                .find_machine(targets.leader_address.as_ref()?)
                .filter(|m| running.contains(m)),
            Target::Busiest => {
                let get_load =
                    |it: &usize| targets.compute_demand(cluster, *it, elapsed).cpu_seconds;
                running.into_iter().max_by(|left, right| get_load(left).total_cmp(&get_load(right)))
            }
            Target::Machine(machine) => running.contains(&machine).then_some(machine),
        }
    }
}

pub fn validate_faults(
    faults: &[Fault],
    machine_count: usize,
    copy_count: seqmail::CopyCount,
    duration: Duration,
) -> Result<()> {
    // A machine for each copy must remain after a loss.
    let required_count = usize::from(copy_count) + 1;
    let mut remaining_count = machine_count;
    let mut killed_machines = BTreeSet::new();
    for fault in sort_by_time(faults) {
        ensure!(
            fault.time < duration,
            "--fault {fault} is not before the end of --duration {}",
            duration.as_secs_f64()
        );
        ensure!(
            remaining_count >= required_count
                || !matches!(fault.kind, FaultKind::Kill | FaultKind::Wipe),
            "--fault {fault} needs {required_count} machines, and the cluster has \
             {remaining_count} at that time"
        );
        ensure!(
            fault.time >= MIN_BASELINE_DURATION || fault.kind.get_slowdown().is_none(),
            "--fault {fault} must leave {MIN_BASELINE_DURATION:?} before it, to measure the normal rate"
        );
        if let Target::Machine(machine) = fault.target {
            ensure!(
                machine < machine_count,
                "--fault {fault} names machine {machine}, and the machines are 0..={}",
                machine_count - 1
            );
            ensure!(
                !killed_machines.contains(&machine),
                "--fault {fault} names machine {machine}, which an earlier fault kills"
            );
            killed_machines.extend((fault.kind == FaultKind::Kill).then_some(machine));
        }
        remaining_count -= usize::from(fault.kind == FaultKind::Kill);
    }
    Ok(())
}

impl FromStr for Fault {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (kind, rest) = text.split_once('@').ok_or("expected KIND@SECONDS, such as kill@8")?;
        let kind = FaultKind::from_str(kind, true).map_err(|_| {
            let names = FaultKind::value_variants().iter().map(FaultKind::to_string);
            format!("the kind {kind:?} is not one of {}", names.collect::<Vec<_>>().join(", "))
        })?;
        let (time, target) = match rest.split_once(':') {
            None => (rest, Target::Seeded),
            Some(_) if kind == FaultKind::RestartAll => {
                return Err("restart-all takes no machine".into());
            }
            Some((time, machine)) if machine.eq_ignore_ascii_case("leader") => {
                (time, Target::Leader)
            }
            Some((time, machine)) if machine.eq_ignore_ascii_case("busiest") => {
                (time, Target::Busiest)
            }
            Some((time, machine)) => match machine.parse() {
                Ok(machine) => (time, Target::Machine(machine)),
                Err(_) => {
                    return Err(format!(
                        "the machine {machine:?} is not a number, leader or busiest"
                    ));
                }
            },
        };
        let (time, duration) = match time.split_once('+') {
            None => (time, None),
            Some(_) if kind.get_slowdown().is_none() => {
                return Err(format!("{kind} takes no +DURATION"));
            }
            Some((time, duration)) => (time, Some(parse_seconds(duration)?)),
        };
        Ok(Self { kind, time: parse_seconds(time)?, duration, target })
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_possible_value().expect("no kind is skipped").get_name())
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{}", self.kind, self.time.as_secs_f64())?;
        self.duration.iter().try_for_each(|it| write!(formatter, "+{}", it.as_secs_f64()))?;
        match self.target {
            Target::Seeded => Ok(()),
            Target::Leader => write!(formatter, ":leader"),
            Target::Busiest => write!(formatter, ":busiest"),
            Target::Machine(machine) => write!(formatter, ":{machine}"),
        }
    }
}

impl fmt::Display for InjectedFault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let machine = self.machine.unwrap_or_default();
        match self.kind {
            FaultKind::Kill => write!(formatter, "killed machine {machine}"),
            FaultKind::Pause => {
                write!(formatter, "paused machine {machine} for {OUTAGE_DURATION:?}")
            }
            FaultKind::Restart => {
                write!(formatter, "killed machine {machine} for {OUTAGE_DURATION:?}")
            }
            FaultKind::Wipe => write!(formatter, "restarted machine {machine} with an empty disk"),
            FaultKind::RestartAll => write!(formatter, "killed and restarted every machine"),
            kind => {
                let slowdown = kind.get_slowdown().map(Slowdown::describe).unwrap_or_default();
                write!(formatter, "gave machine {machine} {slowdown}")
            }
        }
    }
}

const OUTAGE_DURATION: Duration = Duration::from_secs(4);
const MIN_BASELINE_DURATION: Duration = Duration::from_secs(1);

fn sort_by_time(faults: &[Fault]) -> Vec<Fault> {
    let mut faults = faults.to_vec();
    faults.sort_by_key(|fault| fault.time);
    faults
}

fn list_machines(cluster: &LocalCluster, filter: impl Fn(MachineState) -> bool) -> Vec<usize> {
    let machines = 0..cluster.get_machine_count();
    machines.filter(|machine| filter(cluster.get_machine_state(*machine))).collect()
}
