//! The command line of `bench` and `demo`, and its validation.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Parser, value_parser};
use seqmail::{CopyCount, GenesisError};

use super::faults::{Fault, validate_faults};
use crate::mesh::handler::Handler;
use crate::mesh::irregular::Share;
use crate::mesh::lock_step::{MIN_STEP_VOTE_BYTES, StepSettings};
use crate::mesh::vote::MIN_VOTE_BYTES;
use crate::mesh::workload::{
    EXACT_VOTES, MAX_PAYLOAD_FACTOR, MAX_VOTES_PER_NEIGHBOR, Profile, TYPED_VOTES, Workload,
};

const MAX_DELAY: i64 = seqmail::MAX_VOTE_DELAY as i64;

#[derive(Clone, Debug, Parser)]
pub struct BenchOptions {
    /// The graph and the payloads
    #[arg(long, value_enum, default_value_t)]
    pub profile: Profile,
    /// Local node processes to start
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u32).range(2..=4096))]
    pub nodes: u32,
    /// The machines that hold each commit: 2 or 3
    #[arg(long, value_name = "COUNT", default_value_t)]
    pub copies: CopyCount,
    /// Actors in the mesh [default: 1,500 for each node]
    #[arg(long, value_parser = value_parser!(u32).range(2..=100_000_000))]
    pub actors: Option<u32>,
    /// Length of the measured window
    #[arg(long, value_name = "SECONDS", default_value = "20", value_parser = parse_seconds)]
    pub duration: Duration,
    /// Chooses the graph and the machines that fail
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Ticks per second
    #[arg(long, default_value_t = 10.0)]
    pub rate: f64,
    /// Model state of each actor, rounded up to a multiple of 8
    #[arg(long, default_value_t = 256, value_parser = value_parser!(u32).range(..=MAX_STATE_BYTES))]
    pub state_bytes: u32,
    /// Size of a vote; for `skewed`, the mean size
    #[arg(long, default_value_t = 200,
          value_parser = value_parser!(u32).range(MIN_VOTE_BYTES as i64..=MAX_PAYLOAD_BYTES))]
    pub payload_bytes: u32,
    /// Neighbors that each actor sends to
    #[arg(long, default_value_t = 25, value_parser = value_parser!(u32).range(1..=10_000))]
    pub fan_out: u32,
    /// Spread the actors' ticks over the tick period
    #[arg(long)]
    pub unaligned: bool,
    /// The fraction of the edges that keep moving to new random recipients
    #[arg(long, value_name = "FRACTION", conflicts_with_all = ["slow_actors", "large_bytes"])]
    pub rewire_share: Option<Share>,
    /// The ticks for which a rewired edge keeps its recipient
    #[arg(long, value_name = "TICKS", default_value_t = 1, requires = "rewire_share",
          value_parser = value_parser!(u16).range(1..))]
    pub rewire_period: u16,
    /// The fraction of each actor's ticks in which it sends nothing
    #[arg(long, value_name = "FRACTION")]
    pub skip_share: Option<Share>,
    /// The fraction of the payloads that have a random size, whose mean is --payload-bytes
    #[arg(long, value_name = "FRACTION")]
    pub mixed_size_share: Option<Share>,
    /// The kind of handler that runs the actors
    #[arg(long, value_enum, default_value_t)]
    pub handler: Handler,
    /// Send each vote as a `serde` sequence of `f32` instead of as raw bytes
    #[arg(long)]
    pub typed: bool,
    /// Compare every byte of each vote instead of its checksum. Any --fault implies it
    #[arg(long)]
    pub exact: bool,
    /// For `lock-step`: step n takes the votes of step n - STEPS [default: 1]
    #[arg(long, value_name = "STEPS", value_parser = value_parser!(u32).range(1..=MAX_DELAY))]
    pub vote_delay: Option<u32>,
    /// For `lock-step`: sum all actors' values in each step, and give each the sum STEPS later
    #[arg(long, value_name = "STEPS", value_parser = value_parser!(u32).range(1..=MAX_DELAY))]
    pub reduction_delay: Option<u32>,
    /// For `lock-step`: the most steps per second [default: no limit]
    #[arg(long)]
    pub step_rate: Option<f64>,
    /// Local nodes that share a machine label, and fail together
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    pub nodes_per_machine: u32,
    /// Actors that block on each vote; for `skewed`, the hottest ones
    #[arg(long, default_value_t = 0)]
    pub slow_actors: u32,
    /// How long a slow actor blocks on each vote
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 20_000)]
    pub slow_delay: u32,
    /// Each second, one actor also sends a vote of this size, whose own latency is not reported
    #[arg(long, value_parser = value_parser!(u32).range(..=MAX_PAYLOAD_BYTES))]
    pub large_bytes: Option<u32>,
    /// A fault, SECONDS into the measured window. KIND is kill, pause, restart, wipe or
    /// restart-all; or slow-cpu, slow-disk, slow-link, packet-loss or periodic-stops, which last
    /// for DURATION or until the window ends. MACHINE is a number, `leader` or `busiest`; by
    /// default the seed chooses it. Repeatable
    #[arg(long = "fault", value_name = "KIND@SECONDS[+DURATION][:MACHINE]")]
    pub faults: Vec<Fault>,
    /// Inject each fault again at this interval, until the window ends
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, requires = "faults")]
    pub fault_period: Option<Duration>,
    /// The latency above which a vote is late, and a failure is not over
    #[arg(long, value_name = "MILLISECONDS", default_value_t = 150,
          value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub latency_limit: u32,
    /// Where to create the nodes' temporary directory [default: the first of $TMPDIR, /var/tmp and
    /// the working directory that is on a disk]
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// Keep the local nodes' logs in this directory
    #[arg(long, value_name = "DIR")]
    pub log_dir: Option<PathBuf>,
    /// Use a running cluster of `seqmail node` processes
    #[arg(long, value_name = "CLUSTER_FILE",
          conflicts_with_all = ["nodes", "copies", "nodes_per_machine", "faults", "data_dir", "log_dir"])]
    pub connect: Option<PathBuf>,
    /// Verified but unmeasured load before the window [default: 0.1 for each node, from 2 to 20; 0
    /// if --duration is under 5]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    pub warmup: Option<Duration>,
    /// Fail after this long without progress in set-up or drain [default: 60; 600 with --connect]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    pub timeout: Option<Duration>,
    /// Print a line for each second and each fault on standard error
    #[arg(long)]
    pub progress: bool,
    /// Print the report as one JSON object
    #[arg(long)]
    pub json: bool,
}

#[derive(Debug, clap::Args)]
pub struct DemoOptions {
    /// Where to create the nodes' temporary directory
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

impl DemoOptions {
    pub fn into_bench_options(self) -> BenchOptions {
        let arguments = "bench --nodes 4 --actors 1000 --duration 8 --warmup 1 --fault kill@3";
        let options = BenchOptions::parse_from(arguments.split(' '));
        BenchOptions { data_dir: self.data_dir, progress: true, ..options }
    }
}

impl BenchOptions {
    /// Checks what can be checked before a node is started or contacted.
    pub fn validate(&self) -> Result<()> {
        ensure!(!self.get_timeout().is_zero(), "--timeout must be more than 0");
        if self.connect.is_some() {
            return Ok(());
        }
        let (nodes, nodes_per_machine) = (self.nodes, self.nodes_per_machine);
        let machine_count = nodes.div_ceil(nodes_per_machine) as usize;
        ensure!(
            machine_count >= 2,
            "--nodes {nodes} with --nodes-per-machine {nodes_per_machine} is 1 machine, and a \
             cluster needs at least 2"
        );
        GenesisError::check_machine_count(machine_count, self.copies)?;
        self.build_workload(nodes as usize)?;
        if let Some(period) = self.fault_period {
            ensure!(period >= Duration::from_secs(1), "--fault-period {period:?} is under 1s");
        }
        validate_faults(&self.list_faults(), machine_count, self.copies, self.duration)
    }

    /// Returns the faults with their repetitions.
    pub fn list_faults(&self) -> Vec<Fault> {
        let period = self.fault_period.unwrap_or(self.duration);
        self.faults.iter().flat_map(|fault| fault.iter_repetitions(period, self.duration)).collect()
    }

    /// The caller sets `first_key` and `start_time`.
    pub fn build_workload(&self, node_count: usize) -> Result<Workload> {
        let Self { rate, fan_out, slow_actors, payload_bytes, duration, .. } = *self;
        let actor_count = self.actors.unwrap_or(ACTORS_PER_NODE * node_count as u32);
        ensure!((0.01..=10_000.0).contains(&rate), "--rate {rate} is not in 0.01..=10000");
        ensure!(
            fan_out < actor_count,
            "--fan-out {fan_out} must be less than --actors {actor_count}"
        );
        ensure!(
            slow_actors < actor_count,
            "--slow-actors {slow_actors} must be less than --actors {actor_count}"
        );
        ensure!(
            self.profile != Profile::Skewed
                || i64::from(payload_bytes * MAX_PAYLOAD_FACTOR) <= MAX_PAYLOAD_BYTES,
            "--payload-bytes {payload_bytes} is too large for --profile skewed, whose largest \
             votes are {MAX_PAYLOAD_FACTOR} times that; the limit is {MAX_PAYLOAD_BYTES}"
        );
        self.validate_profile()?;
        let tick_period = (1e6 / rate).round() as u64;
        let count_ticks = |duration: Duration| (duration.as_secs_f64() * rate).round() as u64;
        let default_warmup = match duration < SHORT_RUN {
            true => Duration::ZERO,
            false => (WARMUP_PER_NODE * node_count as u32).clamp(MIN_WARMUP, MAX_WARMUP),
        };
        let warmup_tick_count = count_ticks(self.warmup.unwrap_or(default_warmup));
        let tick_count = warmup_tick_count + count_ticks(duration);
        ensure!(
            tick_count > warmup_tick_count,
            "--duration {duration:?} at --rate {rate} has no tick"
        );
        ensure!(
            tick_count <= MAX_TICK_COUNT,
            "--duration {duration:?} at --rate {rate} is {tick_count} ticks; the limit is \
             {MAX_TICK_COUNT}"
        );
        Ok(Workload {
            seed: self.seed,
            tick_period,
            profile: self.profile,
            actor_count,
            slow_actor_count: slow_actors,
            slow_delay: self.slow_delay,
            large_bytes: self.large_bytes.unwrap_or(0),
            fan_out,
            payload_bytes,
            state_bytes: self.state_bytes,
            warmup_tick_count: warmup_tick_count as u32,
            tick_count: tick_count as u32,
            latency_limit: self.latency_limit * 1000,
            trace_mask: (actor_count / MAX_TRACED_COUNT).next_power_of_two().max(MIN_TRACE_STRIDE)
                - 1,
            is_unaligned: self.unaligned.into(),
            rewire_share: self.rewire_share.unwrap_or_default(),
            rewire_period: self.rewire_share.map_or(0, |_| self.rewire_period),
            skip_share: self.skip_share.unwrap_or_default(),
            mixed_size_share: self.mixed_size_share.unwrap_or_default(),
            vote_flags: (if self.typed { TYPED_VOTES } else { 0 })
                | (if self.exact || !self.faults.is_empty() { EXACT_VOTES } else { 0 }),
            ..Workload::default()
        })
    }

    pub fn build_step_settings(&self) -> StepSettings {
        StepSettings {
            vote_delay: self.vote_delay.unwrap_or(1),
            reduction_delay: self.reduction_delay,
            step_period: self.step_rate.map_or(0, |rate| (1e6 / rate).round() as u64),
        }
    }

    pub fn get_timeout(&self) -> Duration {
        self.timeout.unwrap_or(Duration::from_secs(if self.connect.is_some() { 600 } else { 60 }))
    }

    fn validate_profile(&self) -> Result<()> {
        let Self { profile, payload_bytes, .. } = *self;
        if let Some(large_bytes) = self.large_bytes {
            ensure!(
                large_bytes > payload_bytes * MAX_PAYLOAD_FACTOR,
                "--large-bytes {large_bytes} must be more than {MAX_PAYLOAD_FACTOR} times \
                 --payload-bytes {payload_bytes}"
            );
        }
        ensure!(
            !matches!(profile, Profile::LockStep | Profile::Churn)
                || (self.slow_actors == 0 && self.large_bytes.is_none()),
            "--profile {profile} takes neither --slow-actors nor --large-bytes"
        );
        ensure!(
            !matches!(profile, Profile::LockStep | Profile::Churn)
                || !(self.unaligned || self.typed),
            "--profile {profile} takes neither --unaligned nor --typed"
        );
        ensure!(
            profile != Profile::Churn || self.handler == Handler::Actor,
            "--profile {profile} does not take --handler batch"
        );
        ensure!(
            !matches!(profile, Profile::LockStep | Profile::Churn)
                || self.rewire_share.or(self.skip_share).or(self.mixed_size_share).is_none(),
            "--profile {profile} takes none of --rewire-share, --skip-share and --mixed-size-share"
        );
        ensure!(
            self.mixed_size_share.is_none() || i64::from(2 * payload_bytes) <= MAX_PAYLOAD_BYTES,
            "--payload-bytes {payload_bytes} is too large for --mixed-size-share, whose largest \
             votes are twice that; the limit is {MAX_PAYLOAD_BYTES}"
        );
        ensure!(
            !self.typed
                || (payload_bytes.is_multiple_of(8)
                    && payload_bytes <= MAX_TYPED_BYTES
                    && self.large_bytes.is_none()),
            "--typed needs --payload-bytes {payload_bytes} to be a multiple of 8 up to {MAX_TYPED_BYTES}, and no --large-bytes"
        );
        ensure!(
            profile == Profile::LockStep
                || (self.vote_delay.or(self.reduction_delay).is_none() && self.step_rate.is_none()),
            "--vote-delay, --reduction-delay and --step-rate need --profile lock-step"
        );
        ensure!(
            self.reduction_delay.is_none() || self.handler != Handler::Batch,
            "--reduction-delay cannot be used with --handler batch"
        );
        if let Some(rate) = self.step_rate {
            ensure!((0.1..=10_000.0).contains(&rate), "--step-rate {rate} is not in 0.1..=10000");
        }
        let step_vote_bytes = MIN_STEP_VOTE_BYTES as i64..MAX_PAYLOAD_BYTES;
        ensure!(
            profile != Profile::LockStep || step_vote_bytes.contains(&payload_bytes.into()),
            "--payload-bytes {payload_bytes} is not in {step_vote_bytes:?}, for --profile {profile}"
        );
        Ok(())
    }
}

pub fn parse_seconds(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..=MAX_SECONDS).contains(seconds));
    (seconds.map(Duration::from_secs_f64))
        .ok_or_else(|| format!("{text:?} is not a number of seconds in 0..={MAX_SECONDS}"))
}

/// Lab density.
const ACTORS_PER_NODE: u32 = 1500;
/// Tracing a fraction of the senders bounds the samples of a cluster in which every vote is late.
const MAX_TRACED_COUNT: u32 = 2048;
const MIN_TRACE_STRIDE: u32 = 64;
/// The first ticks open every link, and create every pair.
const WARMUP_PER_NODE: Duration = Duration::from_millis(100);
const MIN_WARMUP: Duration = Duration::from_secs(2);
const MAX_WARMUP: Duration = Duration::from_secs(20);
const SHORT_RUN: Duration = Duration::from_secs(5);
const MAX_SECONDS: f64 = 1e7;
/// A pair's count has 32 bits.
const MAX_TICK_COUNT: u64 = (u32::MAX / MAX_VOTES_PER_NEIGHBOR) as u64;
/// The runtime's limit for a message.
const MAX_PAYLOAD_BYTES: i64 = 16 << 20;
/// Leaves room for the length prefix of the largest `skewed` vote.
const MAX_TYPED_BYTES: u32 = 2 << 20;
/// Half of the runtime's limit for a state, which also holds the ledgers.
const MAX_STATE_BYTES: i64 = 64 << 20;
