//! Counts of the data path's operations, by which a benchmark explains the cost of a message.

use std::ops::{AddAssign, Index, IndexMut};

use serde::{Deserialize, Serialize};

/// Totals since a node started. Each module counts its own, and the node reports their sum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkCounts([u64; Work::ALL.len()]);

macro_rules! define_work {
    ($($(#[$documentation:meta])* $variant:ident: $name:literal,)*) => {
        /// A kind of operation.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Work {
            $($(#[$documentation])* $variant,)*
        }

        impl Work {
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            pub fn get_name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }
    };
}

define_work! {
    /// A pass over all of the node's batched stages.
    Flush: "flushes",
    ArrivalPass: "arrival_passes",
    TimerRound: "timer_rounds",
    StepRound: "step_rounds",
    /// A round of steps that started without all of its actors.
    StepTimeout: "step_timeouts",
    /// A shard that the node has lent to another thread for its turns.
    Loan: "loans",
    /// A thread that was woken or started for lent shards.
    LoanWakeup: "loan_wakeups",
    Record: "records",
    JournalWrite: "journal_writes",
    /// A journal write that a witness's answer has started.
    WitnessWrite: "witness_writes",
    SentWitnessRequest: "sent_witness_requests",
    SentDataFrame: "sent_data_frames",
    SentSection: "sent_sections",
    SentDelivery: "sent_deliveries",
    /// A sent delivery that its frame names through an installed route, and does not list.
    RoutedDelivery: "routed_deliveries",
    /// A received delivery that went to its recipient at once, and did not wait for a pass.
    DirectDelivery: "direct_deliveries",
    /// A step whose votes were in a plane, so that it did not search a mailbox.
    PlaneStep: "plane_steps",
    /// A received section that is malformed, or whose route differs from its sender's.
    RejectedSection: "rejected_sections",
    ReceivedFrame: "received_frames",
    ReceivedFloorByte: "received_floor_bytes",
    ReceivedLaneAck: "received_lane_acks",
    ReceivedReplicationMessage: "received_replication_messages",
    ReceivedEvidenceMessage: "received_evidence_messages",
}

impl Index<Work> for WorkCounts {
    type Output = u64;

    fn index(&self, work: Work) -> &u64 {
        &self.0[work as usize]
    }
}

impl IndexMut<Work> for WorkCounts {
    fn index_mut(&mut self, work: Work) -> &mut u64 {
        &mut self.0[work as usize]
    }
}

impl AddAssign for WorkCounts {
    fn add_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(total, count)| *total += count);
    }
}
