//! The checkers. They see only what handlers, clients, disks and `NodeStatus` expose.

pub(crate) mod bounds;
pub(crate) mod checkpoints;
pub(crate) mod growth;
pub(crate) mod history;
pub(crate) mod tables;

/// A promise or an invariant does not hold.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{property:?}: {detail}")]
pub struct Violation {
    pub property: Property,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Property {
    /// A message is on the disks of two machines before anything outside its shard depends on it.
    Durability,
    /// The observed turns of an actor form one chain: none is rolled back or run again.
    SingleHistory,
    /// Each accepted message is handled once, in pair order, and a refused one never.
    ExactlyOnce,
    /// A message arrives intact, from its sender, at its recipient. So does a saved state.
    Integrity,
    /// A read returns a committed state that is no older than what was observed before it began.
    LinearizableRead,
    /// A client's incoming messages keep their numbers, with no gap and none back after removal.
    ClientStream,
    /// A timer fires once, not early, and not after it was cancelled.
    Timer,
    /// A turn that has waited for room is not refused for lack of it.
    Pacing,
    /// A step has the next vote of each voter, sorted, and gives the state of the reference.
    Step,
    /// A stalled actor stops only the traffic that is addressed to it.
    Isolation,
    /// A backlog that other senders have caused refuses nothing from a light sender.
    Fairness,
    /// Queues and journals stay within their limits.
    Bounded,
    /// One version means one table, and successive tables keep the placement invariants.
    Placement,
    /// A node recovers from every disk that was not corrupted.
    Recovery,
    /// A checkpoint passes its audit, and nothing runs after a stop or during a restore.
    Checkpoint,
    /// Without faults the cluster makes progress, regains redundancy, and then is quiet.
    Liveness,
    /// The production code panicked.
    Panic,
}

/// Returns a `Violation` of `$property` unless `$condition` holds.
macro_rules! ensure {
    ($condition:expr, $property:ident, $($detail:tt)+) => {
        if !$condition {
            return Err($crate::checker::violation!($property, $($detail)+));
        }
    };
}

macro_rules! violation {
    ($property:ident, $($detail:tt)+) => {
        $crate::checker::Violation {
            property: $crate::checker::Property::$property,
            detail: format!($($detail)+),
        }
    };
}

pub(crate) use {ensure, violation};
