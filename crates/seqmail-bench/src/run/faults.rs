//! `--fault`: its syntax, its validation, and its injection into a local cluster.

use std::collections::{BTreeSet, VecDeque};
use std::fmt;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use seqmail_cli::local_cluster::{LocalCluster, MachineState};
use serde::Serialize;

use super::options::parse_seconds;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fault {
    kind: FaultKind,
    /// From the start of the measured window.
    time: Duration,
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
    /// Each node's address, and its CPU seconds in the measured window so far.
    pub cpu_seconds: Vec<(String, f64)>,
}

pub struct FaultInjector {
    /// In time order.
    pending: VecDeque<Fault>,
    /// Each machine that is paused or is to restart, and when it runs again.
    resumptions: Vec<(usize, Instant)>,
    /// A process has been killed, and the cluster has not recovered from that yet.
    is_recovering: bool,
    rng: fastrand::Rng,
}

impl Fault {
    /// Iterates over this fault, and its repetitions before `end`.
    pub fn iter_repetitions(self, period: Duration, end: Duration) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), move |fault| {
            Some(Self { time: fault.time + period, ..self }).filter(|next| next.time < end)
        })
    }
}

impl FaultInjector {
    pub fn new(faults: &[Fault], seed: u64) -> Self {
        let (pending, rng) = (sort_by_time(faults).into(), fastrand::Rng::with_seed(seed));
        Self { pending, resumptions: Vec::new(), is_recovering: false, rng }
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
        self.is_recovering &= !targets.has_recovered;
        let Some(&Fault { kind, target, .. }) = self.pending.front().filter(|f| f.time <= elapsed)
        else {
            return Ok(None);
        };
        if self.is_recovering
            && matches!(kind, FaultKind::Kill | FaultKind::Wipe)
            && list_machines(cluster, |state| state == MachineState::Running).len() <= 3
        {
            return Ok(None);
        }
        let mut machine = None;
        if kind != FaultKind::RestartAll {
            machine = self.choose_machine(cluster, target, targets);
            if machine.is_none() {
                return Ok(None);
            }
        }
        self.pending.pop_front();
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
            (FaultKind::RestartAll, _) | (_, None) => {
                let machines = list_machines(cluster, |state| state != MachineState::Killed);
                cluster.kill_all();
                self.resumptions.retain(|(machine, _)| !machines.contains(machine));
                machines.into_iter().try_for_each(|machine| cluster.restart(machine))?;
            }
        }
        Ok(Some(InjectedFault { kind, seconds: elapsed.as_secs_f64(), machine }))
    }

    pub fn get_pending_fault(&self) -> Option<Fault> {
        self.pending.front().copied()
    }

    fn choose_machine(
        &mut self,
        cluster: &LocalCluster,
        target: Target,
        targets: &FaultTargets,
    ) -> Option<usize> {
        let mut running = list_machines(cluster, |state| state == MachineState::Running);
        match target {
            Target::Seeded => {
                // A later fault that names a machine must still find it.
                let is_named =
                    |machine| self.pending.iter().any(|f| f.target == Target::Machine(machine));
                if !running.iter().all(|machine| is_named(*machine)) {
                    running.retain(|machine| !is_named(*machine));
                }
                self.rng.choice(running)
            }
            Target::Leader => cluster
                .find_machine(targets.leader_address.as_ref()?)
                .filter(|m| running.contains(m)),
            Target::Busiest => {
                let mut totals = vec![0.0; cluster.get_machine_count()];
                for (address, seconds) in &targets.cpu_seconds {
                    totals[cluster.find_machine(address)?] += seconds;
                }
                running.into_iter().max_by(|left, right| totals[*left].total_cmp(&totals[*right]))
            }
            Target::Machine(machine) => running.contains(&machine).then_some(machine),
        }
    }
}

pub fn validate_faults(faults: &[Fault], machine_count: usize, duration: Duration) -> Result<()> {
    let mut remaining_count = machine_count;
    let mut killed_machines = BTreeSet::new();
    for fault in sort_by_time(faults) {
        ensure!(
            fault.time < duration,
            "--fault {fault} is not before the end of --duration {}",
            duration.as_secs_f64()
        );
        ensure!(
            remaining_count >= MIN_MACHINES_FOR_LOSS
                || matches!(
                    fault.kind,
                    FaultKind::Pause | FaultKind::Restart | FaultKind::RestartAll
                ),
            "--fault {fault} needs {MIN_MACHINES_FOR_LOSS} machines, and the cluster has \
             {remaining_count} at that time"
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
            format!("the kind {kind:?} is not kill, pause, restart, wipe or restart-all")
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
        Ok(Self { kind, time: parse_seconds(time)?, target })
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = self.kind.to_possible_value().expect("no kind is skipped");
        write!(formatter, "{}@{}", kind.get_name(), self.time.as_secs_f64())?;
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
        }
    }
}

const OUTAGE_DURATION: Duration = Duration::from_secs(4);
/// Two machines must remain, for two copies and for a majority of the controller.
const MIN_MACHINES_FOR_LOSS: usize = 3;

fn sort_by_time(faults: &[Fault]) -> Vec<Fault> {
    let mut faults = faults.to_vec();
    faults.sort_by_key(|fault| fault.time);
    faults
}

fn list_machines(cluster: &LocalCluster, filter: impl Fn(MachineState) -> bool) -> Vec<usize> {
    let machines = 0..cluster.get_machine_count();
    machines.filter(|machine| filter(cluster.get_machine_state(*machine))).collect()
}
