//! Seeds with three copies, in which a loss of data usually hits two machines.

use seqmail_core::placement::CopyCount;

use crate::checkpoint_schedule::run_two_clusters;
use crate::config::WorldConfig;
use crate::fault_schedule::run_random_faults;
use crate::random::Rng;
use crate::runner::{SeedReport, run_scenario};

/// Like `run_seed` on 5 to 9 machines. A quarter of the seeds have racks, and every fifth also moves
/// to other machines through a checkpoint.
pub fn run_three_copy_seed(seed: u64) -> SeedReport {
    let mut rng = Rng::with_seed(seed.rotate_left(24));
    let mut config = WorldConfig { copy_count: CopyCount::Three, ..WorldConfig::draw(seed) };
    config.node_counts.resize([5, 5, 5, 6, 6, 7, 9][rng.usize(..7)], 1);
    if rng.u8(..4) == 0 {
        config.racks = (0..rng.usize(2..=5)).collect();
    }
    let script = if seed % 5 == 4 { run_two_clusters } else { run_random_faults };
    SeedReport { seed, ..run_scenario(config, script) }
}
