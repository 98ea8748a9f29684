//! The parameters of one simulated cluster.

use std::time::Duration;

use seqmail_core::config::{Limits, Timeouts};
use seqmail_core::consensus;
use seqmail_core::journal::BLOCK_BYTES;
use seqmail_core::node::StateFilter;

use crate::payload::MIN_PAYLOAD_BYTES;
use crate::random::{Draw, Rng, micros, millis};
use crate::workload::steps::StepGraph;
use crate::world::pings::PingBehavior;
use seqmail_core::placement::CopyCount;

#[derive(Clone, Debug)]
pub struct WorldConfig {
    /// Seeds every choice that the fields below leave open.
    pub seed: u64,
    /// The number of nodes on each machine.
    pub node_counts: Vec<usize>,
    /// The rack of each machine, repeated for further machines. Empty without labels.
    pub racks: Vec<usize>,
    pub copy_count: CopyCount,
    /// What each node reports as the duration of its journal's replay, which takes no simulated time.
    pub reported_recovery_duration: Duration,
    /// Whether the nodes can open the checkpoint file.
    pub has_shared_storage: bool,
    pub client_count: usize,
    pub limits: Limits,
    pub timeouts: Timeouts,
    pub network: NetworkConfig,
    pub pings: PingBehavior,
    pub process: ProcessConfig,
    pub workload: WorkloadConfig,
}

#[derive(Clone, Debug)]
pub struct NetworkConfig {
    pub min_delay: Duration,
    pub max_delay: Duration,
    /// The bandwidth of each direction of each connection.
    pub bytes_per_second: usize,
    /// What a connection holds beyond the sender's queue until the receiving process reads.
    pub socket_buffer_bytes: usize,
    /// The longest wait for a retransmission once a link works again.
    pub max_backoff: Duration,
    /// The longest time from an arrival to the poll that handles it.
    pub max_wake_delay: Duration,
}

#[derive(Clone, Debug)]
pub struct ProcessConfig {
    pub max_sync_time: Duration,
    /// How many turns of a node overlap, apart from slow ones.
    pub worker_count: usize,
    /// The longest ordinary turn. With zero, the event loop runs turns inline.
    pub max_turn_time: Duration,
    /// The share of the turns that a node tries to start under a loan of their shard.
    pub loan_probability: f64,
    /// The share of a node's polls in which it spills every actor's inputs.
    pub spill_probability: f64,
    /// The CPU time of each input, output and batch of turns, during which the node does not poll.
    pub event_time: Duration,
    /// The longest time for which the machine preempts a node, after one poll in a hundred.
    pub max_jitter: Duration,
    /// The share of a node's polls in which it expands parts or drops a route.
    pub route_fallback_probability: f64,
    /// Selects the saved states that count as event-sourced.
    pub state_filter: StateFilter,
}

#[derive(Clone, Debug)]
pub struct WorkloadConfig {
    pub actor_count: u64,
    /// Multiplies, modulo 2^64, the key of each actor that is placed by hash.
    pub key_multiplier: u64,
    /// The longest interval between two operations of a client.
    pub max_client_interval: Duration,
    pub max_payload_bytes: usize,
    pub max_state_bytes: usize,
    /// If set, every group has a batch handler.
    pub max_batch_length: Option<usize>,
    pub panic_probability: f64,
    pub slow_turn_probability: f64,
    /// The share of the clients' random sends that start a `Reaction::Amplify`.
    pub amplification_probability: f64,
    /// The share of the clients' random sends that make an actor emit a burst of outputs.
    pub burst_probability: f64,
    /// The share of the clients' random sends that start a `Reaction::Tick`, whose sends form routes.
    /// Above 0, ticks also skip, repeat and replace recipients at times.
    pub tick_probability: f64,
    /// The share of the clients' random messages that get a reply in the client's reply mailbox.
    pub reply_probability: f64,
    /// Clients acknowledge only once this many bytes are unacknowledged, or at the end of their
    /// stream. With `None`, they acknowledge a random prefix at random times.
    pub acknowledgement_batch_bytes: Option<usize>,
    /// It runs from `World::start_steps`.
    pub step_graph: StepGraph,
}

impl WorldConfig {
    /// Returns a fast, evenly timed cluster with one node on each machine, for scripted scenarios.
    pub fn new(seed: u64, machine_count: usize) -> Self {
        Self {
            seed,
            node_counts: vec![1; machine_count],
            racks: Vec::new(),
            copy_count: CopyCount::Two,
            reported_recovery_duration: Duration::ZERO,
            has_shared_storage: true,
            client_count: 2,
            // Every simulated file is held in memory, so the journal is far smaller than usual.
            limits: Limits {
                journal_target_bytes: 1 << 20,
                journal_segment_bytes: 256 << 10,
                ..Limits::default()
            },
            timeouts: Timeouts::default(),
            pings: PingBehavior::Normal,
            network: NetworkConfig {
                min_delay: micros(100),
                max_delay: micros(500),
                bytes_per_second: 100 << 20,
                socket_buffer_bytes: 256 << 10,
                max_backoff: millis(10),
                max_wake_delay: micros(50),
            },
            process: ProcessConfig {
                max_sync_time: millis(2),
                worker_count: 2,
                max_turn_time: micros(100),
                loan_probability: 0.0,
                spill_probability: 0.0,
                event_time: Duration::ZERO,
                max_jitter: Duration::ZERO,
                route_fallback_probability: 0.0,
                state_filter: |_| false,
            },
            workload: WorkloadConfig {
                actor_count: 24,
                key_multiplier: 1,
                max_client_interval: millis(200),
                max_payload_bytes: 256,
                max_state_bytes: 256,
                max_batch_length: None,
                panic_probability: 0.0,
                slow_turn_probability: 0.0,
                amplification_probability: 0.0,
                burst_probability: 0.0,
                tick_probability: 0.0,
                reply_probability: 0.0,
                acknowledgement_batch_bytes: None,
                step_graph: StepGraph::default(),
            },
        }
    }

    pub fn get_rack(&self, machine_index: usize) -> Option<String> {
        let index = machine_index.checked_rem(self.racks.len())?;
        Some(format!("rack{}", self.racks[index]))
    }

    /// Draws every parameter from `seed`.
    pub fn draw(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(seed);
        let machine_count = [2, 3, 3, 3, 3, 4, 4, 4, 5, 5, 6, 7, 8][rng.usize(..13)];
        let shared_probability = [0.0, 0.0, 0.2, 0.6][rng.usize(..4)];
        let min_delay = rng.draw_duration(micros(20), millis(2));
        let mut config = Self {
            seed: rng.u64(..),
            node_counts: (0..machine_count)
                .map(|_| 1 + usize::from(rng.draw_bool(shared_probability)))
                .collect(),
            racks: Vec::new(),
            copy_count: CopyCount::Two,
            reported_recovery_duration: Duration::ZERO,
            has_shared_storage: !seed.is_multiple_of(4),
            client_count: rng.usize(1..=3),
            limits: draw_limits(rng),
            timeouts: draw_timeouts(rng),
            pings: match seed / 4 % 4 {
                0 => PingBehavior::AnsweredInPause,
                1 => PingBehavior::Blocked,
                _ => PingBehavior::Normal,
            },
            network: NetworkConfig {
                min_delay,
                max_delay: rng.draw_duration(min_delay, millis(15)),
                bytes_per_second: rng.draw_scaled(1 << 20, 1 << 30),
                socket_buffer_bytes: rng.draw_scaled(4 << 10, 1 << 20),
                max_backoff: rng.draw_duration(millis(1), millis(2000)),
                max_wake_delay: rng.draw_duration(micros(10), millis(3)),
            },
            process: ProcessConfig {
                max_sync_time: rng.draw_duration(micros(200), millis(30)),
                worker_count: rng.usize(1..=4),
                max_turn_time: if rng.draw_bool(0.3) {
                    Duration::ZERO
                } else {
                    rng.draw_duration(micros(10), millis(10))
                },
                loan_probability: [0.0, 0.0, 0.3, 1.0][rng.usize(..4)],
                spill_probability: [0.0, 0.0, 0.005, 0.1][seed as usize % 4],
                event_time: draw_from_zero(rng, micros(1), micros(30)),
                max_jitter: draw_from_zero(rng, micros(100), millis(10)),
                route_fallback_probability: [0.0, 0.005, 0.1][seed as usize % 3],
                state_filter: |_| false,
            },
            workload: WorkloadConfig {
                actor_count: rng.draw_scaled(2, 100) as u64,
                key_multiplier: 1,
                max_client_interval: rng.draw_duration(millis(100), millis(1000)),
                max_payload_bytes: rng.draw_scaled(MIN_PAYLOAD_BYTES, 20_000),
                max_state_bytes: [rng.draw_scaled(1, 20_000), 12_000]
                    [usize::from(rng.draw_bool(0.1))],
                max_batch_length: [None, None, Some(3), Some(256)][rng.usize(..4)],
                panic_probability: [0.0, 0.002, 0.05][rng.usize(..3)],
                slow_turn_probability: [0.0, 0.001, 0.01][rng.usize(..3)],
                amplification_probability: [0.0, 0.0, 0.05][rng.usize(..3)],
                burst_probability: 0.0,
                tick_probability: [0.0, 0.03, 0.1][rng.usize(..3)],
                reply_probability: [0.0, 0.0, 0.0, 0.1, 0.8][seed as usize % 5],
                acknowledgement_batch_bytes: None,
                step_graph: StepGraph::draw(rng),
            },
        };
        if rng.draw_bool(0.3) {
            let max_bytes = config.get_max_acknowledgement_batch_bytes();
            config.workload.acknowledgement_batch_bytes = Some(max_bytes >> rng.u32(..3));
            config.workload.burst_probability = 0.05;
        }
        config
    }

    /// A client that gets replies has a second mailbox.
    pub(crate) fn count_client_mailboxes(&self) -> usize {
        self.client_count * (1 + usize::from(self.workload.reply_probability > 0.0))
    }

    /// Returns the largest batch that a client may wait for before it acknowledges.
    pub fn get_max_acknowledgement_batch_bytes(&self) -> usize {
        (self.limits.client_backlog_bytes / 2).clamp(1, 4 << 20)
    }
}

/// Makes each limit tiny or leaves it at its default, so that each is the bottleneck in some seeds.
fn draw_limits(rng: &mut Rng) -> Limits {
    let defaults = Limits::default();
    let tiny_probability = [0.0, 0.3, 0.6, 1.0][rng.usize(..4)];
    let journal_segment_bytes = BLOCK_BYTES * rng.draw_scaled(1, 64);
    let journal_target_bytes = rng.draw_scaled(16 << 10, 2 << 20);
    let mut draw = |default: usize, low: usize, high: usize| {
        if rng.draw_bool(tiny_probability) { rng.draw_scaled(low, high) } else { default }
    };
    Limits {
        shard_outbox_bytes: draw(defaults.shard_outbox_bytes, 256, 32 << 10),
        lane_queue_bytes: draw(defaults.lane_queue_bytes, 256, 32 << 10),
        receive_window_bytes: draw(defaults.receive_window_bytes, 256, 64 << 10),
        actor_backlog_bytes: draw(defaults.actor_backlog_bytes, 64, 4 << 10),
        client_backlog_bytes: draw(defaults.client_backlog_bytes, 64, 8 << 10),
        shard_inbox_bytes: draw(defaults.shard_inbox_bytes, 128, 16 << 10),
        uncommitted_bytes: draw(defaults.uncommitted_bytes, 64, 16 << 10),
        part_bytes: draw(defaults.part_bytes, 128, 8 << 10),
        repair_bytes_per_second: draw(defaults.repair_bytes_per_second, 128 << 10, 2 << 20),
        journal_target_bytes,
        journal_segment_bytes,
    }
}

/// Returns timeouts under which a cluster makes progress and becomes idle.
fn draw_timeouts(rng: &mut Rng) -> Timeouts {
    if rng.bool() {
        return Timeouts::default();
    }
    Timeouts {
        failure: rng.draw_duration(millis(400), millis(1200)),
        receipt_delay: draw_from_zero(rng, micros(100), millis(400)),
        park_delay: draw_from_zero(rng, millis(1), millis(2000)),
        idle_pair: rng.draw_duration(millis(20), millis(2000)),
        standby_interval: rng.draw_duration(millis(20), millis(2000)),
        cold_start: draw_from_zero(rng, millis(10), millis(8000)),
        rebalance_delay: draw_from_zero(rng, millis(100), millis(2000)),
        overload: millis(250),
        ..Timeouts::default()
    }
}

/// Returns timeouts under which only safety holds.
pub(crate) fn draw_any_timeouts(rng: &mut Rng) -> Timeouts {
    let mut draw = || draw_from_zero(rng, millis(1), millis(60_000));
    Timeouts {
        failure: draw(),
        receipt_delay: draw(),
        park_delay: draw(),
        batch_call: draw(),
        idle_pair: draw(),
        standby_interval: draw(),
        cold_start: draw(),
        rebalance_delay: draw(),
        overload: draw(),
        behind: draw(),
        stall: draw(),
        ..Timeouts::default()
    }
}

/// The same for the controller. Its short timeouts are intervals between messages, which zero would
/// send without end; the consensus tests draw those too.
pub(crate) fn draw_controller_timeouts(rng: &mut Rng) -> consensus::Timeouts {
    consensus::Timeouts::adjust_defaults(|default| match default <= millis(100) {
        true => rng.draw_duration(millis(5), default * 4),
        false => draw_from_zero(rng, millis(1), default * 4),
    })
}

fn draw_from_zero(rng: &mut Rng, low: Duration, high: Duration) -> Duration {
    if rng.draw_bool(0.2) { Duration::ZERO } else { rng.draw_duration(low, high) }
}
