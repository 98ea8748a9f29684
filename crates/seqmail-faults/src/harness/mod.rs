//! Random faults on a local cluster of real processes.

mod damage;
mod disks;
mod faults;
mod namespace;
mod operator;
mod outage;
mod racks;
mod restore;
mod testbed;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use seqmail::CopyCount;

use self::damage::DiskFault;
use self::faults::{ActiveFault, FaultKind};
use self::testbed::Testbed;
use crate::checker::check_directory;
use crate::load::{WorkloadOptions, create_empty_directory, draw_duration};

#[derive(clap::Args)]
pub struct RunOptions {
    /// How many faults to inject
    #[arg(long = "faults", value_name = "COUNT", default_value_t = 50)]
    fault_count: u32,
    /// The fault kinds to draw from, separated by commas [default: all that this user can inject]
    #[arg(long, value_delimiter = ',')]
    kinds: Vec<FaultKind>,
    /// The machines at the start. Up to two more are added
    #[arg(long = "machines", value_name = "COUNT", default_value_t = 5)]
    #[arg(value_parser = clap::value_parser!(u8).range(3..=50))]
    machine_count: u8,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=8))]
    nodes_per_machine: u8,
    /// Label the machines with this many racks, in turn
    #[arg(long = "racks", value_name = "COUNT", value_parser = clap::value_parser!(u8).range(2..))]
    rack_count: Option<u8>,
    /// The machines that hold each commit. 3 needs at least 6 machines
    #[arg(long = "copies", value_name = "COUNT", default_value = "2")]
    copy_count: CopyCount,
    /// The longest pause or boot delay of the `outage-with-` kinds
    #[arg(long = "max-outage", value_name = "SECONDS", default_value_t = 60)]
    max_outage_s: u32,
    /// Use no namespace or mount, even as root
    #[arg(long = "unprivileged")]
    is_unprivileged: bool,
    /// Where to create the nodes' temporary directories
    #[arg(long = "data-dir", value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    /// Keeps the histories and logs. By default only those of a failed run are kept
    #[arg(long = "history-dir", value_name = "DIRECTORY")]
    history_directory: Option<PathBuf>,
    #[command(flatten)]
    workload: WorkloadOptions,
}

pub fn run_faults(options: &RunOptions) -> Result<()> {
    ensure!(
        options.copy_count == CopyCount::Two || options.machine_count >= 6,
        "--copies 3 needs at least 6 --machines, so that 5 remain after a loss"
    );
    let is_privileged = !options.is_unprivileged && namespace::try_enter_namespaces()?;
    let kinds = faults::select_kinds(&options.kinds, is_privileged)?;
    let run_in = |directory: &Path| {
        inject_faults(options, &kinds, is_privileged, directory)?;
        check_directory(directory)
    };
    if let Some(directory) = &options.history_directory {
        create_empty_directory(directory)?;
        return run_in(directory);
    }
    let directory = tempfile::TempDir::with_prefix("seqmail-faults-")?;
    match run_in(directory.path()) {
        Err(error) if !error.is::<testbed::Interrupted>() => {
            Err(error.context(format!("see the histories in {}", directory.keep().display())))
        }
        result => result,
    }
}

/// The share of faults that are aimed at the controller leader, beyond its random share.
const LEADER_PROBABILITY: f64 = 0.35;
const SECOND_FAULT_PROBABILITY: f64 = 0.4;

#[derive(Default)]
struct FaultCounts {
    by_kind: BTreeMap<FaultKind, u32>,
    leader_count: u32,
    second_count: u32,
}

struct Injector {
    testbed: Testbed,
    random: Rng,
    counts: FaultCounts,
}

fn inject_faults(
    options: &RunOptions,
    kinds: &[FaultKind],
    is_privileged: bool,
    directory: &Path,
) -> Result<()> {
    let testbed = Testbed::start(options, is_privileged, directory)?;
    let random = Rng::with_seed(options.workload.seed).fork();
    let mut injector = Injector { testbed, random, counts: FaultCounts::default() };
    // Every kind occurs once before any occurs twice.
    let mut remaining_kinds = Vec::new();
    while injector.counts.by_kind.values().sum::<u32>() < options.fault_count {
        if remaining_kinds.is_empty() {
            remaining_kinds = kinds.to_vec();
            injector.random.shuffle(&mut remaining_kinds);
        }
        let kind = remaining_kinds.pop().context("no fault kind is selected")?;
        injector.run_episode(kind, kinds).with_context(|| format!("after the fault {kind}"))?;
    }
    let Injector { testbed, counts, .. } = injector;
    for (kind, count) in &counts.by_kind {
        println!("{count:>10}  fault {kind}");
    }
    println!("{:>10}  faults on the controller leader", counts.leader_count);
    println!("{:>10}  faults during another fault or its recovery", counts.second_count);
    testbed.finish()
}

impl Injector {
    /// Injects one fault and perhaps a second, lifts them, and waits for full recovery. So a fault
    /// that destroys data always starts from full redundancy.
    fn run_episode(&mut self, kind: FaultKind, kinds: &[FaultKind]) -> Result<()> {
        self.sleep_random(100, 1500)?;
        let mut machine = self.choose_machine(None);
        faults::prepare_fault(&mut self.testbed, kind, &mut machine)?;
        let mut first = self.begin_fault(kind, machine)?;
        self.sleep_random(10, 4000)?;

        let second_kinds: Vec<_> = kinds.iter().filter(|kind| kind.can_be_second()).collect();
        let has_second = self.random.f64() < SECOND_FAULT_PROBABILITY;
        match self.random.choice(second_kinds).filter(|_| has_second) {
            None => first.lift(&mut self.testbed, &mut self.random)?,
            Some(&second_kind) => self.inject_second_fault(&mut first, second_kind)?,
        }
        let lift_time = Instant::now();
        first.finish(&mut self.testbed)?;
        let recovery_time = lift_time.elapsed().as_secs_f64();
        self.testbed.log(format_args!("  recovered in {recovery_time:.1} s"));
        Ok(())
    }

    fn inject_second_fault(&mut self, first: &mut ActiveFault, kind: FaultKind) -> Result<()> {
        self.counts.second_count += 1;
        // The survivors of a lost machine may have no evidence left once another of them fails.
        if first.kind.get_disk_fault() == Some(DiskFault::Loss) {
            self.testbed.operator.declarable_machine = Some(first.machine);
        }
        let is_overlapping = self.random.bool() && first.kind.allows_overlap();
        if !is_overlapping {
            first.lift(&mut self.testbed, &mut self.random)?;
            self.sleep_random(5, 1000)?;
        }
        let machine = self.choose_machine(is_overlapping.then_some(first.machine));
        let mut second = self.begin_fault(kind, machine)?;
        self.sleep_random(10, 3000)?;
        if is_overlapping && self.random.bool() {
            first.lift(&mut self.testbed, &mut self.random)?;
            self.sleep_random(10, 3000)?;
        }
        second.lift(&mut self.testbed, &mut self.random)?;
        first.lift(&mut self.testbed, &mut self.random)
    }

    fn begin_fault(&mut self, kind: FaultKind, machine: usize) -> Result<ActiveFault> {
        let is_leader = kind.has_one_target() && self.testbed.get_leader() == Some(machine);
        *self.counts.by_kind.entry(kind).or_default() += 1;
        self.counts.leader_count += u32::from(is_leader);
        let suffix = if is_leader { " (controller leader)" } else { "" };
        self.testbed.log(format_args!("{kind}: machine {machine}{suffix}"));
        ActiveFault::begin(&mut self.testbed, &mut self.random, kind, machine)
    }

    fn choose_machine(&mut self, excluded: Option<usize>) -> usize {
        let machines = self.testbed.list_running_machines(excluded);
        let (should_aim, fraction) = (self.random.f64() < LEADER_PROBABILITY, self.random.f64());
        let leader = self.testbed.get_leader().filter(|leader| machines.contains(leader));
        leader
            .filter(|_| should_aim)
            .unwrap_or(machines[(fraction * machines.len() as f64) as usize])
    }

    fn sleep_random(&mut self, min_ms: u32, max_ms: u32) -> Result<()> {
        // Half of the durations are long enough for a failure to be detected.
        let uniform = Duration::from_millis(self.random.u32(min_ms..=max_ms).into());
        let logarithmic = draw_duration(&mut self.random, min_ms, max_ms);
        self.testbed.sleep(if self.random.bool() { uniform } else { logarithmic })
    }
}
