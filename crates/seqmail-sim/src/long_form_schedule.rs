//! Seeds that need the long forms of message headers and delivery tags between actors.

use crate::config::WorldConfig;
use crate::fault_schedule::run_random_faults;
use crate::runner::{SeedReport, run_scenario};

/// The first puts the busiest keys on both sides of 2^31 and 2^32, the second gives them equal low
/// halves, and the third spreads them over 64 bits.
const KEY_MULTIPLIERS: [u64; 3] = [(1 << 30) + 1, 1 << 32, 0x9e37_79b9_7f4a_7c15];
/// A short header has a payload below 32 KiB.
const MAX_PAYLOAD_BYTES: usize = 100_000;

/// Like `run_seed`, with keys above 31 bits and payloads above 32 KiB.
pub fn run_long_form_seed(seed: u64) -> SeedReport {
    let mut config = WorldConfig::draw(seed);
    config.workload.key_multiplier = KEY_MULTIPLIERS[seed as usize % KEY_MULTIPLIERS.len()];
    config.workload.max_payload_bytes = MAX_PAYLOAD_BYTES;
    SeedReport { seed, ..run_scenario(config, run_random_faults) }
}
