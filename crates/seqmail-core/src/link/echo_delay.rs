//! How long a peer may take to answer.

use std::time::Duration;

/// A peer that only exchanges messages with this node has partners that will report it sooner.
/// This longer timeout matters when only the link to it has failed.
pub(crate) const NON_PARTNER_TIMEOUT_FACTOR: u32 = 3;
/// The share of the longest echo delay that is forgotten in each tick: half in about 5 s.
const ECHO_DELAY_DECAY_DIVISOR: u32 = 144;

/// The longest recent wait for a partner's echo.
///
/// An overloaded machine answers late before it seems silent, whichever end of the link it is. The
/// link's timeout grows with this delay, because an eviction would only add load.
#[derive(Clone, Copy, Default)]
pub(crate) struct EchoDelay(Duration);

impl EchoDelay {
    pub fn record(&mut self, delay: Duration) {
        self.0 = self.0.max(delay);
    }

    /// Call once for each tick of the node.
    pub fn decay(&mut self) {
        self.0 -= self.0 / ECHO_DELAY_DECAY_DIVISOR;
    }

    pub fn extend_timeout(self, timeout: Duration) -> Duration {
        (self.0 * 2).clamp(timeout, timeout * NON_PARTNER_TIMEOUT_FACTOR)
    }
}
