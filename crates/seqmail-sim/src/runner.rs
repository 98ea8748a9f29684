//! Runs seeds and scenarios, and turns a panic into a result that names the seed.

use std::fmt;

use std::panic::{AssertUnwindSafe, catch_unwind};

use seqmail_core::turn::get_panic_message;

use crate::checker::{Violation, violation};
use crate::config::WorldConfig;
use crate::fault_schedule::run_random_faults;
use crate::slow_link_schedule::SlowLinkPhase;
use crate::world::{Totals, World};

const SCENARIO_SEED_COUNT: u64 = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeedReport {
    pub seed: u64,
    pub totals: Totals,
    pub result: Result<(), Violation>,
}

/// Runs the cluster, workload and faults that `seed` determines.
pub fn run_seed(seed: u64) -> SeedReport {
    let mut config = WorldConfig::draw(seed);
    let slow_link_phase = SlowLinkPhase::draw(&mut config);
    let script = |world: &mut World| {
        run_random_faults(world)?;
        slow_link_phase.map_or(Ok(()), |phase| phase.run(world))
    };
    SeedReport { seed, ..run_scenario(config, script) }
}

/// Runs `script` for several timings of the cluster that `build_config` makes of a seed.
///
/// # Panics
/// If a run has a violation.
pub fn assert_scenario(
    build_config: impl Fn(u64) -> WorldConfig,
    script: impl Fn(&mut World) -> Result<(), Violation>,
) {
    for seed in 0..SCENARIO_SEED_COUNT {
        let report = run_scenario(build_config(seed), &script);
        assert!(report.result.is_ok(), "{report}");
    }
}

/// Runs `script` on a new world.
pub fn run_scenario(
    config: WorldConfig,
    script: impl FnOnce(&mut World) -> Result<(), Violation>,
) -> SeedReport {
    tracing::info!("{config:?}");
    let seed = config.seed;
    let mut world = World::new(config);
    let result = catch_unwind(AssertUnwindSafe(|| script(&mut world)))
        .unwrap_or_else(|panic| Err(violation!(Panic, "{}", get_panic_message(&*panic))));
    SeedReport { seed, totals: world.get_totals(), result }
}

impl fmt::Display for SeedReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, totals: Totals { simulated_time, digest, .. }, result } = self;
        write!(formatter, "seed {seed} at {simulated_time:?}, digest {digest:016x}: ")?;
        match result {
            Ok(()) => write!(formatter, "passed"),
            Err(violation) => write!(formatter, "{violation}"),
        }
    }
}
