//! Lets a node's primaries send their large standby deltas one at a time.
//!
//! A delta shares its states, so each one that changes meanwhile is in the primary's memory twice. The
//! standby has the delta beside its copy. All shards at once would add twice the node's share of the states.

use std::time::Duration;

use crate::config::NodeConfig;
use crate::time::Instant;

/// A delta is large above this fraction of `Limits::repair_bytes_per_second`.
const REPAIR_RATE_DIVISOR: usize = 4;

/// Whether one primary may send a large delta.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum DeltaPermit {
    #[default]
    Unused,
    Requested {
        since: Instant,
    },
    Granted,
    /// A slow or silent standby delays the node's other deltas only until `expires_at`.
    InUse {
        expires_at: Instant,
    },
}

impl DeltaPermit {
    /// Returns whether a delta of `byte_count` may start now. Otherwise it requests the permit.
    pub(super) fn try_use(&mut self, now: Instant, byte_count: usize, config: &NodeConfig) -> bool {
        let rate = config.limits.repair_bytes_per_second;
        *self = match *self {
            _ if !is_large(byte_count, config) => Self::Unused,
            Self::Granted => {
                let duration = Duration::from_secs_f64(byte_count as f64 / rate.max(1) as f64);
                Self::InUse { expires_at: now + duration + config.timeouts.standby_interval }
            }
            _ => Self::Requested { since: now },
        };
        !self.is_requested()
    }

    pub(super) fn is_requested(self) -> bool {
        matches!(self, Self::Requested { .. })
    }
}

pub(super) fn is_large(byte_count: usize, config: &NodeConfig) -> bool {
    byte_count > config.limits.repair_bytes_per_second / REPAIR_RATE_DIVISOR
}

/// Returns the key of the oldest request, if no primary has the permit.
pub(crate) fn select_next_delta<T: Ord>(
    now: Instant,
    permits: impl Iterator<Item = (T, DeltaPermit)>,
) -> Option<T> {
    let mut oldest = None;
    for (key, permit) in permits {
        match permit {
            DeltaPermit::Requested { since } => {
                oldest = oldest.into_iter().chain([(since, key)]).min()
            }
            DeltaPermit::Granted => return None,
            DeltaPermit::InUse { expires_at } if now < expires_at => return None,
            DeltaPermit::InUse { .. } | DeltaPermit::Unused => {}
        }
    }
    oldest.map(|(_, key)| key)
}
