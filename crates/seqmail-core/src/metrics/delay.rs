//! Work that is late, and whether that makes a run behind or stalled.

use std::cmp::Reverse;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::id::{ActorId, NodeId, ShardId};

/// The worst case of one [`DelayCause`] on one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay {
    pub cause: DelayCause,
    pub duration: Duration,
    pub severity: Severity,
    /// The primary of the shard, actor, recipient or voter that `cause` names, if it has one.
    /// For a commit that waits for a silent replica, it is that replica.
    pub node_id: Option<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DelayCause {
    /// A record has not reached two disks.
    Commit { shard: ShardId },
    /// A handler has not returned.
    Turn { actor: ActorId },
    /// A paced timer or a step waits for room for its sends. If that is a stall, it is the recipient's.
    Room { actor: ActorId },
    /// A committed message has not been acknowledged.
    Outbox { recipient: ActorId },
    /// A step lacks a vote for much longer than the waiter's recent steps did.
    Vote { voter: ActorId, sequence: u64, waiter: ActorId },
    /// A received message has not been handled.
    Mailbox { actor: ActorId },
    /// A timer is due and has not fired.
    Timer { actor: ActorId },
    /// A client acknowledges nothing, while its backlog restricts its senders.
    Client { client: ActorId },
    /// Periods of a declared step rate have had no step. `turn_duration` is that of the latest step,
    /// or zero if that was too short to be the cause.
    Rate { actor: ActorId, turn_duration: Duration },
    /// A step actor without voters restricts its senders, and its queues cannot grow any further.
    Voterless { actor: ActorId },
    /// An actor in a possible cycle of waits has handled nothing, and its queues cannot grow any further.
    Cycle { actor: ActorId },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    Normal,
    /// Late by `Timeouts::behind`.
    Behind,
    /// Without progress for `Timeouts::stall`.
    Stalled,
}

impl Delay {
    /// The highest rank explains the others. Of stalls that is the likeliest origin, which among
    /// voters owes the lowest sequence number. Of other delays it is a missed step rate, at the
    /// actor with the slowest step, and then the longest.
    pub fn get_rank(&self) -> impl Ord + use<> {
        let sequence = match self.cause {
            DelayCause::Vote { sequence, .. } => sequence,
            _ => 0,
        };
        let origin = Reverse((self.cause.get_index(), sequence));
        let turn_duration = match self.cause {
            DelayCause::Rate { turn_duration, .. } if self.severity > Severity::Normal => {
                Some(turn_duration)
            }
            _ => None,
        };
        (
            self.severity,
            (self.severity == Severity::Stalled).then_some(origin),
            turn_duration,
            self.duration,
        )
    }
}

impl DelayCause {
    /// A stall with an earlier cause leads to stalls with later ones.
    pub const NAMES: [&str; 11] = [
        "commit",
        "turn",
        "client",
        "voterless",
        "cycle",
        "outbox",
        "vote",
        "room",
        "mailbox",
        "timer",
        "rate",
    ];

    /// Returns the index in `NAMES`.
    pub fn get_index(self) -> usize {
        match self {
            Self::Commit { .. } => 0,
            Self::Turn { .. } => 1,
            Self::Client { .. } => 2,
            Self::Voterless { .. } => 3,
            Self::Cycle { .. } => 4,
            Self::Outbox { .. } => 5,
            Self::Vote { .. } => 6,
            Self::Room { .. } => 7,
            Self::Mailbox { .. } => 8,
            Self::Timer { .. } => 9,
            Self::Rate { .. } => 10,
        }
    }

    /// Returns the actor whose own work waits, which for a missing vote is not the one to inspect.
    pub(crate) fn get_delayed_actor(self) -> Option<ActorId> {
        if let Self::Vote { waiter, .. } = self { Some(waiter) } else { self.get_actor() }
    }

    /// Returns the actor to inspect.
    pub fn get_actor(self) -> Option<ActorId> {
        match self {
            Self::Commit { .. } | Self::Rate { turn_duration: Duration::ZERO, .. } => None,
            Self::Turn { actor }
            | Self::Client { client: actor }
            | Self::Voterless { actor }
            | Self::Cycle { actor }
            | Self::Room { actor }
            | Self::Outbox { recipient: actor }
            | Self::Vote { voter: actor, .. }
            | Self::Mailbox { actor }
            | Self::Rate { actor, .. }
            | Self::Timer { actor } => Some(actor),
        }
    }
}

/// Keeps the delay of the highest rank for each cause.
#[derive(Default)]
pub struct WorstDelays([Option<Delay>; DelayCause::NAMES.len()]);

impl WorstDelays {
    pub fn insert(&mut self, delay: Delay) {
        let worst = &mut self.0[delay.cause.get_index()];
        // The lowest late vote is the origin of the others, also before they are a stall.
        let get_key = |delay: Delay| match delay.cause {
            DelayCause::Vote { sequence, .. } if delay.severity > Severity::Normal => {
                (delay.severity, Reverse(sequence), delay.get_rank())
            }
            _ => (delay.severity, Reverse(0), delay.get_rank()),
        };
        if worst.is_none_or(|worst| get_key(delay) > get_key(worst)) {
            *worst = Some(delay);
        }
    }

    /// Returns the highest rank first.
    pub fn into_sorted(self) -> Vec<Delay> {
        let mut delays: Vec<_> = self.0.into_iter().flatten().collect();
        delays.sort_by_key(|delay| Reverse(delay.get_rank()));
        delays
    }
}
