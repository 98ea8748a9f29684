//! What a node measures. `journal/design/monitoring.md` has the reasons for each definition.
//!
//! Every duration is the difference of two readings of one node's clock.

mod delay;
mod histogram;
mod phases;
mod speed;
mod step_graph;
mod work;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::delay::{Delay, DelayCause, Severity, WorstDelays};
pub use self::histogram::Histogram;
pub(crate) use self::phases::{Activity, PhaseClock, STEP_TRACE};
pub use self::phases::{Phase, PhaseTimes};
pub(crate) use self::speed::compute_quantile_speed;
pub use self::speed::{NodeSpeed, SlowResource, Slowness, compute_median_speed};
pub(crate) use self::step_graph::build_key_ranges;
pub use self::step_graph::{DelayCondition, GroupSummary, resolve_conditional_delays};
pub use self::work::{Work, WorkCounts};
use crate::id::{ActorId, GroupId, NodeId};
use crate::types::SendError;

/// The length of each list of actors in [`NodeMetrics`].
pub const MAX_LISTED_ACTORS: usize = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeMetrics {
    /// The interval that `counters` cover.
    pub uptime: Duration,
    pub counters: Counters,
    pub work_counts: WorkCounts,
    pub phase_totals: PhaseTimes,
    /// Of the last 1 to 2 s.
    pub recent_phases: PhaseTimes,
    pub speed: NodeSpeed,
    /// The reports that the node holds as a member of the controller.
    pub slow_nodes: Vec<(NodeId, Slowness)>,
    /// Longest first.
    pub slow_turns: Vec<SlowTurn>,
    /// In the order of [`MissingVote::get_rank`].
    pub missing_votes: Vec<MissingVote>,
    /// At most one for each cause, in the order of [`Delay::get_rank`], highest first.
    pub delays: Vec<Delay>,
    /// The delays that the node cannot judge alone. See [`resolve_conditional_delays`].
    pub conditional_delays: Vec<(DelayCondition, Delay)>,
    pub groups: BTreeMap<GroupId, GroupSummary>,
}

/// Totals since a node started. A turn that a rollback or a failover repeats is counted again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Sends of actors and clients that were not refused, one for each recipient.
    pub sent_count: u64,
    /// Messages that handlers have taken, votes included.
    pub handled_count: u64,
    /// Turns that ran a timer, messages or a step to the end.
    pub turn_count: u64,
    pub step_count: u64,
    pub failed_turn_count: u64,
    /// Indexed by [`RefusalCause`].
    pub refusal_counts: RefusalCounts,
    /// Shards that this node took over from a primary that had failed or restarted.
    pub failover_count: u64,
    /// For each record: from its sealing until it is fsynced on both machines and committed.
    pub commit_latency: Histogram,
    /// For a weighted sample of messages: from the arrival at this node to the end of the turn.
    pub mailbox_latency: Histogram,
}

pub type RefusalCounts = [u64; RefusalCause::ALL.len()];

/// A class of [`SendError`]s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RefusalCause {
    OutboxFull,
    ShardBacklogged,
    RecipientBacklogged,
    TooLarge,
    /// The recipient's group is unknown, is not placed, or does not take this kind of message.
    InvalidRecipient,
}

/// An actor's longest timed turn of the last 5 to 10 s, or a turn that is still running.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowTurn {
    pub actor: ActorId,
    pub duration: Duration,
    pub is_running: bool,
}

/// A voter for which step actors wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingVote {
    pub voter: ActorId,
    /// The lowest sequence number that is awaited from `voter`.
    pub sequence: u64,
    pub waiter_count: u64,
    /// The actor that has waited longest, and the time since its last step.
    pub waiter: ActorId,
    pub wait_time: Duration,
}

impl Counters {
    /// Adds what `later` has counted since `earlier`, a previous value of the same counters.
    pub fn add_difference(&mut self, later: &Self, earlier: &Self) {
        let values = later.iter_values().zip(earlier.iter_values());
        for (total, (later, earlier)) in self.iter_values_mut().zip(values) {
            *total = total.saturating_add(later.saturating_sub(*earlier));
        }
    }

    pub fn get_refusal_count(&self, cause: RefusalCause) -> u64 {
        self.refusal_counts[cause as usize]
    }

    fn iter_values(&self) -> impl Iterator<Item = &u64> {
        let Self { sent_count, handled_count, turn_count, step_count, .. } = self;
        [sent_count, handled_count, turn_count, step_count]
            .into_iter()
            .chain([&self.failed_turn_count, &self.failover_count])
            .chain(&self.refusal_counts)
            .chain(self.commit_latency.iter_values())
            .chain(self.mailbox_latency.iter_values())
    }

    fn iter_values_mut(&mut self) -> impl Iterator<Item = &mut u64> {
        let Self { sent_count, handled_count, turn_count, step_count, .. } = self;
        [sent_count, handled_count, turn_count, step_count]
            .into_iter()
            .chain([&mut self.failed_turn_count, &mut self.failover_count])
            .chain(&mut self.refusal_counts)
            .chain(self.commit_latency.iter_values_mut())
            .chain(self.mailbox_latency.iter_values_mut())
    }
}

impl RefusalCause {
    pub const ALL: [Self; 5] = [
        Self::OutboxFull,
        Self::ShardBacklogged,
        Self::RecipientBacklogged,
        Self::TooLarge,
        Self::InvalidRecipient,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::OutboxFull => "outbox_full",
            Self::ShardBacklogged => "shard_backlogged",
            Self::RecipientBacklogged => "recipient_backlogged",
            Self::TooLarge => "too_large",
            Self::InvalidRecipient => "invalid_recipient",
        }
    }
}

impl From<SendError> for RefusalCause {
    fn from(error: SendError) -> Self {
        match error {
            SendError::OutboxFull => Self::OutboxFull,
            SendError::ShardBacklogged(_) => Self::ShardBacklogged,
            SendError::RecipientBacklogged => Self::RecipientBacklogged,
            SendError::TooLarge(_) => Self::TooLarge,
            SendError::UnknownGroup(_)
            | SendError::GraphNotPlaced(_)
            | SendError::VoteExpected(_)
            | SendError::NotAVoter(_) => Self::InvalidRecipient,
        }
    }
}

impl MissingVote {
    /// A stall spreads by one edge for each step, so its origin owes the lowest sequence number.
    pub fn get_rank(&self) -> impl Ord + use<> {
        (self.sequence, std::cmp::Reverse(self.wait_time), self.voter)
    }

    /// Adds other waiters for the same voter.
    pub fn merge(&mut self, other: &Self) {
        self.sequence = self.sequence.min(other.sequence);
        self.waiter_count += other.waiter_count;
        if other.wait_time > self.wait_time {
            (self.waiter, self.wait_time) = (other.waiter, other.wait_time);
        }
    }
}
