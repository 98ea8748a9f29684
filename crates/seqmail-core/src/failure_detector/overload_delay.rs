//! The delay that one partner, or this node, contributes to the median that measures an overload.

use std::time::Duration;

use super::recent_max::RecentMax;

/// An overload delays answers repeatedly. After this many ticks without that, about 2 s, it has ended.
const EXPIRY_TICK_COUNT: u32 = 40;

#[derive(Default)]
pub(super) struct OverloadDelay {
    recent: RecentMax,
    /// The longest delay since the previous tick.
    pending: Duration,
    prompt_tick_count: u32,
}

impl OverloadDelay {
    pub fn record(&mut self, delay: Duration) {
        self.pending = self.pending.max(delay);
    }

    /// Returns the recent delay. Once none has exceeded `usual_delay` for `EXPIRY_TICK_COUNT` ticks,
    /// that is at most 1.5 times `usual_delay`, so a longer pause has no longer effect.
    pub fn handle_tick(&mut self, usual_delay: Duration) -> Duration {
        let delay = std::mem::take(&mut self.pending);
        self.prompt_tick_count =
            if delay > usual_delay { 0 } else { self.prompt_tick_count.saturating_add(1) };
        self.recent.record(delay);
        self.recent.decay();
        if self.prompt_tick_count == EXPIRY_TICK_COUNT {
            self.recent.limit_to(usual_delay * 3 / 2);
        }
        self.recent.get()
    }
}
