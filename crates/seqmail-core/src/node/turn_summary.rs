//! What the node's metrics and schedule need to know of a finished turn.

use super::Node;
use crate::format::message::DELIVERY_OVERHEAD_BYTES;
use crate::metrics::RefusalCounts;
use crate::shard::ShardHost;
use crate::time::Instant;
use crate::turn::{Turn, TurnOwner};

pub(crate) struct TurnSummary {
    pub owner: TurnOwner,
    pub has_failed: bool,
    pub is_step: bool,
    pub handled_count: usize,
    pub sent_count: usize,
    pub timer: Option<TimerSummary>,
    /// Of one of the handled messages, unless the turn's primary has stopped.
    pub arrival_time: Option<Instant>,
    pub refusal_counts: Option<Box<RefusalCounts>>,
}

pub(crate) struct TimerSummary {
    pub sent_bytes: usize,
    /// The least time from the timer to one that its turn has set, in microseconds.
    pub min_interval: Option<u64>,
}

impl TurnSummary {
    /// Call before `host` takes the turn's effects.
    #[inline]
    pub fn new(turn: &mut Turn, host: Option<&ShardHost>) -> Self {
        let Turn { owner, is_step, handled_count, ref mut context, .. } = *turn;
        let (has_failed, sent_count) = (turn.error.is_some(), context.recipients.len());
        let timer = turn.timer.map(|fired| {
            let timers = context.timer_changes.iter().filter_map(|(_, timer)| timer.as_ref());
            TimerSummary {
                sent_bytes: context.messages.len() + DELIVERY_OVERHEAD_BYTES * sent_count,
                min_interval: timers.map(|next| next.due.saturating_sub(fired.due)).min(),
            }
        });
        let arrival_time = host.filter(|_| !has_failed && handled_count > 0).map(|host| {
            // Successive turns sample evenly spread ranks.
            turn.sample_phase = turn.sample_phase.wrapping_add(0x9e37_79b9);
            let rank = (u64::from(turn.sample_phase) * handled_count as u64) >> 32;
            host.get_arrival_time(owner.slot, rank as usize)
        });
        let refusal_counts = turn.context.refusal_counts.take().map(Box::new);
        Self {
            owner,
            has_failed,
            is_step,
            handled_count,
            sent_count,
            timer,
            arrival_time,
            refusal_counts,
        }
    }
}

impl Node {
    #[inline]
    pub(super) fn record_summary(&mut self, summary: &TurnSummary) {
        let now = self.now;
        self.meter.record_turn(now, summary);
        self.schedule.record_turn(summary);
        self.load.record_turn_end(now, summary.owner.shard);
    }
}
