//! How shards are divided depends on what a slow node holds up. `journal/design/measured-work.md`
//! has the measurements.

use crate::speed::RoundTimes;

#[derive(Clone, Copy)]
pub(super) struct Policy {
    pub has_steps: bool,
    /// The share of a node's path that does not depend on its shards.
    pub fixed_share: f64,
    /// A node runs none of its shards, or at least this share.
    pub min_share: f64,
    /// The share of the mean number of primaries that a plan adds to a node. A machine can look fast and have
    /// little capacity to spare. With too low a limit, the slowest nodes have nobody to give their shards to.
    pub max_added_load: f64,
    /// From this multiple of the median slowdown on, a node that gives up a primary loses its other roles too.
    pub relief_factor: f64,
    /// Below this one it gets them back.
    pub return_factor: f64,
    /// A node may exceed the target path by at least this share.
    pub min_tolerance: f64,
}

impl Policy {
    /// Nobody waits for the slowest node, so each only has to keep up, and every moved role delays messages.
    const WITHOUT_STEPS: Self = Self {
        has_steps: false,
        max_added_load: 0.875,
        relief_factor: 1.5,
        min_tolerance: 0.15,
        ..Self::LONG_TURNS
    };
    /// A step is mostly computation, to which a slow node can contribute.
    const LONG_TURNS: Self = Self {
        has_steps: true,
        fixed_share: 0.45,
        min_share: 0.25,
        max_added_load: 0.625,
        relief_factor: 1.4,
        return_factor: 1.25,
        min_tolerance: 0.05,
    };
    /// A step is mostly frames and commits, which a slow node delays however few shards it has.
    const SHORT_TURNS: Self = Self {
        fixed_share: 0.5,
        min_share: 0.625,
        relief_factor: 1.3,
        return_factor: 1.15,
        ..Self::LONG_TURNS
    };

    pub fn new(round: RoundTimes) -> Self {
        match round.path_time.is_zero() {
            true => Self::WITHOUT_STEPS,
            false if 2 * round.turn_time >= round.path_time => Self::LONG_TURNS,
            false => Self::SHORT_TURNS,
        }
    }
}
