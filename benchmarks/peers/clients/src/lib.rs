//! The topology, vote encoding and statistics that the load generators share.
//!
//! `systems.py` passes the parameters as environment variables and reads standard output.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tokio::time::sleep;

pub const ACTOR_COUNT: usize = 4500;
pub const NEIGHBOR_COUNT: usize = 25;
pub const VOTE_BYTES: usize = 20 + 200;

pub static STATISTICS: LazyLock<Statistics> = LazyLock::new(|| Statistics {
    epoch: Instant::now(),
    in_flight_limit: get_parameter("IN_FLIGHT") as u64,
    is_measuring: false.into(),
    is_stopping: false.into(),
    sent_count: 0.into(),
    handled_count: 0.into(),
    order_error_count: 0.into(),
    send_error_count: 0.into(),
    latency_buckets: (0..BUCKET_COUNT).map(|_| 0.into()).collect(),
});

pub fn get_parameter(name: &str) -> usize {
    let value = std::env::var(name).unwrap_or_else(|error| panic!("{name}: {error}"));
    value.parse().unwrap_or_else(|_| panic!("{name}={value} is not an unsigned integer"))
}

/// No offset is a multiple of 3, so with `node = actor % 3` every vote crosses nodes.
pub fn get_neighbor(actor: usize, neighbor_index: usize) -> usize {
    (actor + 1 + 177 * neighbor_index + neighbor_index % 2) % ACTOR_COUNT
}

pub struct Vote {
    pub receiver: usize,
    pub neighbor_index: usize,
    pub sequence: u32,
    pub send_time_us: u64,
}

impl Vote {
    /// Appends a 20-byte header and 200 SplitMix64 bytes that are distinct for each vote.
    pub fn encode_into(&self, buffer: &mut Vec<u8>) {
        buffer.extend((self.receiver as u32).to_le_bytes());
        buffer.extend((self.neighbor_index as u32).to_le_bytes());
        buffer.extend(self.sequence.to_le_bytes());
        buffer.extend(self.send_time_us.to_le_bytes());
        let pair_index = (self.receiver * NEIGHBOR_COUNT + self.neighbor_index) as u64;
        let seed = (pair_index << 32 | u64::from(self.sequence)) << 5;
        for word_index in 0..25 {
            let mut word = (seed + word_index).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
            buffer.extend((word ^ word >> 31).to_le_bytes());
        }
    }

    pub fn decode_from(bytes: &[u8; VOTE_BYTES]) -> Self {
        let read_word = |index: usize| u32::from_le_bytes(bytes.as_chunks().0[index]);
        Self {
            receiver: read_word(0) as usize,
            neighbor_index: read_word(1) as usize,
            sequence: read_word(2),
            send_time_us: u64::from(read_word(3)) | u64::from(read_word(4)) << 32,
        }
    }
}

pub struct Statistics {
    pub sent_count: AtomicU64,
    pub handled_count: AtomicU64,
    epoch: Instant,
    in_flight_limit: u64,
    is_measuring: AtomicBool,
    is_stopping: AtomicBool,
    order_error_count: AtomicU64,
    send_error_count: AtomicU64,
    latency_buckets: Vec<AtomicU64>,
}

impl Statistics {
    pub fn get_time_us(&self) -> u64 {
        self.epoch.elapsed().as_micros() as u64
    }

    /// Waits until at most `IN_FLIGHT` votes are unhandled. Returns false once the load must stop.
    pub async fn wait_for_capacity(&self) -> bool {
        while self.get_in_flight_count() > self.in_flight_limit {
            sleep(Duration::from_micros(100)).await;
        }
        !self.is_stopping.load(Relaxed)
    }

    /// Compares `vote.sequence` with `expected_sequence`, and samples the latency of 1 vote in 17.
    pub fn check_vote(&self, vote: &Vote, expected_sequence: &mut u32, now_us: u64) {
        if vote.sequence != *expected_sequence {
            self.order_error_count.fetch_add(1, Relaxed);
        }
        *expected_sequence = vote.sequence + 1;
        let is_sampled = (vote.receiver + vote.sequence as usize).is_multiple_of(17);
        if is_sampled && self.is_measuring.load(Relaxed) {
            let latency_us = now_us.saturating_sub(vote.send_time_us).max(1) as f64;
            let bucket_index = (latency_us.ln() * BUCKETS_PER_LOG_UNIT) as usize;
            self.latency_buckets[bucket_index].fetch_add(1, Relaxed);
        }
    }

    pub fn record_send_error(&self, error: impl std::fmt::Display) {
        if self.send_error_count.fetch_add(1, Relaxed) == 0 {
            eprintln!("first send error: {error}");
        }
    }

    /// Times the warm-up, the measured window and the drain, and prints the result.
    pub async fn run_measurement(&self) {
        sleep(Duration::from_secs(get_parameter("WARMUP_SECONDS") as u64)).await;
        let initial_count = self.handled_count.load(Relaxed);
        self.is_measuring.store(true, Relaxed);
        println!("MEASUREMENT_START");
        sleep(Duration::from_secs(get_parameter("MEASURE_SECONDS") as u64)).await;
        let measured_count = self.handled_count.load(Relaxed) - initial_count;
        self.is_measuring.store(false, Relaxed);
        println!("MEASUREMENT_END");
        self.is_stopping.store(true, Relaxed);
        for _ in 0..MAX_DRAIN_POLL_COUNT {
            sleep(DRAIN_POLL_INTERVAL).await;
            if self.get_in_flight_count() == 0 {
                break;
            }
        }
        println!(
            "RESULT {{\"measured\":{measured_count},\"sent\":{},\"handled\":{},\
             \"order_errors\":{},\"send_errors\":{},\"p99_ms\":{:.2}}}",
            self.sent_count.load(Relaxed),
            self.handled_count.load(Relaxed),
            self.order_error_count.load(Relaxed),
            self.send_error_count.load(Relaxed),
            self.compute_p99_ms(),
        );
    }

    fn get_in_flight_count(&self) -> u64 {
        self.sent_count.load(Relaxed).saturating_sub(self.handled_count.load(Relaxed))
    }

    fn compute_p99_ms(&self) -> f64 {
        let cumulative_counts: Vec<u64> = (self.latency_buckets.iter())
            .scan(0, |sum, bucket| {
                *sum += bucket.load(Relaxed);
                Some(*sum)
            })
            .collect();
        let rank = cumulative_counts[BUCKET_COUNT - 1] as f64 * 0.99;
        let bucket_index = cumulative_counts.partition_point(|count| (*count as f64) < rank);
        ((bucket_index as f64 + 0.5) / BUCKETS_PER_LOG_UNIT).exp() / 1000.0
    }
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BUCKET_COUNT: usize = 1000;
const BUCKETS_PER_LOG_UNIT: f64 = 50.0;
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_DRAIN_POLL_COUNT: usize = 100;
