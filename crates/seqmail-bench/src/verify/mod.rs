//! The verifier. It works on actor states and probe replies, and does no I/O.

mod ledgers;
mod probes;
mod reference;
mod sums;
#[cfg(test)]
mod tests;

pub use ledgers::{LedgerAudit, Totals};
pub use probes::ProbeHistory;
pub use reference::ReferenceRun;
pub use sums::SumAudit;

use crate::mesh::ledger::Tally;

/// A check that failed. `actor`, `sender` and `recipient` are keys.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("actor {actor} has no state, or has not started")]
    NotStarted { actor: u32 },
    #[error("the state that was read for actor {actor} belongs to another actor or another run")]
    WrongState { actor: u32 },
    #[error("actor {actor} ran {actual} ticks; expected {expected}")]
    TickCount { actor: u32, actual: u32, expected: u32 },
    #[error("actor {actor} has {actual} sent and refused votes; expected {expected}")]
    OfferedCount { actor: u32, actual: u64, expected: u64 },
    #[error("actor {actor} received {count} messages with a wrong checksum, sender or format")]
    CorruptMessages { actor: u32, count: u32 },
    #[error("the model state of actor {actor} does not match its checksum")]
    CorruptModel { actor: u32 },
    #[error("pair {sender} -> {recipient}: {sent} votes sent, {handled} handled")]
    PairCount { sender: u32, recipient: u32, sent: u32, handled: u32 },
    #[error("pair {sender} -> {recipient}: the votes differ in order or content")]
    PairDigest { sender: u32, recipient: u32 },
    #[error("actor {recipient} handled votes from {sender}, which does not send to it")]
    UnexpectedSender { sender: u32, recipient: u32 },
    #[error("actor {actor} was rolled back: its probes are {actual:?}; expected {expected:?}")]
    ProbeContradicted { actor: u32, actual: Tally, expected: Tally },
    #[error("actor {actor} ran {actual} steps, or voted in another number; expected {expected}")]
    StepCount { actor: u32, actual: u32, expected: u32 },
    #[error("after {step_count} steps, actor {actor} differs from the single-process reference")]
    ReferenceMismatch { actor: u32, step_count: u32 },
    #[error("the {sent} sent votes and their recipients differ from the {handled} handled ones")]
    VoteSums { sent: u64, handled: u64 },
    #[error("a probe reply of {byte_count} bytes is malformed")]
    MalformedReply { byte_count: usize },
}

/// The number of violations, and the first few. A broken run can have one for every pair.
#[derive(Clone, Debug, Default)]
pub struct Violations {
    pub count: u64,
    pub examples: Vec<Violation>,
}

impl Violations {
    const MAX_EXAMPLES: usize = 20;

    pub fn push(&mut self, violation: Violation) {
        self.count += 1;
        if self.examples.len() < Self::MAX_EXAMPLES {
            self.examples.push(violation);
        }
    }

    pub fn append(&mut self, other: Self) {
        self.count += other.count - other.examples.len() as u64;
        other.examples.into_iter().for_each(|violation| self.push(violation));
    }
}
