//! Decides how often the recorder reads the node, which visits every actor with the node locked.

use std::time::{Duration, Instant};

use seqmail_core::node::Node as Core;

use super::Location;
use crate::NodeStatus;
use crate::metrics::Delay;

/// The time between samples is at least this multiple of the time that one takes.
const BUSY_COST_FACTOR: u32 = 200;
/// The same while no turn runs and nothing is delayed. A stall that is found late is backdated.
const IDLE_COST_FACTOR: u32 = 2000;
const MAX_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Sampler {
    previous: Option<PreviousSample>,
}

pub(crate) struct Sample {
    pub(super) status: NodeStatus,
    pub(super) worst_delay: Option<(Delay, Option<Location>)>,
}

struct PreviousSample {
    taken_at: Instant,
    cost: Duration,
    turn_count: u64,
    has_delay: bool,
}

impl Sampler {
    /// Returns `None` if no sample is due.
    pub fn take_sample(&mut self, core: &Core) -> Option<Sample> {
        let (taken_at, turn_count) = (Instant::now(), core.get_turn_count());
        if let Some(previous) = &self.previous {
            let is_idle = turn_count == previous.turn_count && !previous.has_delay;
            let factor = if is_idle { IDLE_COST_FACTOR } else { BUSY_COST_FACTOR };
            if taken_at - previous.taken_at < (previous.cost * factor).min(MAX_INTERVAL) {
                return None;
            }
        }
        let status = core.get_status();
        let locate = |delay: &Delay| Some(core.get_table()?.members.get(&delay.node_id?)?.into());
        let worst_delay = status.metrics.delays.first().map(|delay| (*delay, locate(delay)));
        let (cost, has_delay) = (taken_at.elapsed(), worst_delay.is_some());
        self.previous = Some(PreviousSample { taken_at, cost, turn_count, has_delay });
        Some(Sample { status, worst_delay })
    }
}
