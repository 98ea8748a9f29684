//! Decides how often the recorder reads the node, which visits every actor with the node locked.

use std::time::{Duration, Instant};

use seqmail_core::node::Node as Core;

use super::{Location, Membership};
use crate::NodeStatus;
use crate::metrics::Delay;

/// The time between samples is at least this multiple of the time that one takes.
const BUSY_COST_FACTOR: u32 = 200;
/// The same while no turn runs and nothing is delayed. A stall that is found late is backdated.
const IDLE_COST_FACTOR: u32 = 2000;
/// A sample of this cost defers none.
const NEGLIGIBLE_COST: Duration = Duration::from_micros(500);
const MAX_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Sampler {
    previous: Option<PreviousSample>,
    /// When the recorder meant to call. A much later call shows a paused process or a hung disk.
    pub(super) due_at: Option<Instant>,
}

pub(crate) struct Sample {
    pub(super) status: NodeStatus,
    pub(super) worst_delay: Option<(Delay, Option<Location>)>,
    pub(super) membership: Option<Membership>,
    pub(super) unreachable_partners: Vec<(Membership, Location, Duration)>,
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
        let pause = self.due_at.and_then(|due_at| core.assess_pause(taken_at - due_at));
        if let Some(previous) = self.previous.as_ref().filter(|_| pause.is_none()) {
            let is_idle = turn_count == previous.turn_count && !previous.has_delay;
            let factor = if is_idle { IDLE_COST_FACTOR } else { BUSY_COST_FACTOR };
            if taken_at - previous.taken_at < (previous.cost * factor).min(MAX_INTERVAL) {
                return None;
            }
        }
        let status = core.get_status();
        let locate = |delay: &Delay| Some(core.get_table()?.members.get(&delay.node_id?)?.into());
        let delays = status.metrics.delays.first().copied().into_iter().chain(pause);
        let worst_delay = delays.max_by_key(Delay::get_rank).map(|delay| (delay, locate(&delay)));
        let find_member = |node_id| {
            let member = core.get_table()?.members.get(&node_id)?;
            Some((Membership { node_id, join_version: member.join_version }, member))
        };
        let unreachable_partners = (core.iter_unreachable_partners())
            .filter_map(|(id, silence)| {
                find_member(id).map(|(node, member)| (node, member.into(), silence))
            })
            .collect();
        let membership = find_member(status.node_id).map(|(membership, _)| membership);
        // One preempted sample must not suspend the sampling.
        let max_cost = self
            .previous
            .as_ref()
            .map_or(Duration::ZERO, |previous| previous.cost * 2)
            .max(NEGLIGIBLE_COST);
        let (cost, has_delay) = (taken_at.elapsed().min(max_cost), worst_delay.is_some());
        self.previous = Some(PreviousSample { taken_at, cost, turn_count, has_delay });
        Some(Sample { status, worst_delay, membership, unreachable_partners })
    }
}
