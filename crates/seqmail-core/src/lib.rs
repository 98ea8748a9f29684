//! The seqmail protocol as sans-IO state machines.
//!
//! Nothing in this crate touches a socket, file, thread, clock or OS random source, so the
//! production drivers and the simulator run the same code.

// First, so that its macro is in scope everywhere.
#[doc(hidden)]
#[macro_use]
pub mod planted_bugs;

pub mod checkpoint;
pub mod client;
pub mod config;
pub mod consensus;
pub mod format;
mod frame;
#[cfg(feature = "fuzzing")]
#[doc(hidden)]
pub mod fuzzing;
pub mod id;
pub mod inspection;
pub mod io;
pub mod journal;
pub mod metrics;
pub mod node;
pub mod placement;
pub mod speed;
pub mod status;
pub mod time;
pub mod turn;

mod controller;
mod crash_ledger;
mod creation_check;
mod encoding;
mod failure_detector;
mod gossip;
mod image;
#[cfg(test)]
mod layering_tests;
mod link;
mod migration;
mod outbox;

mod prefetch;
mod rate_limit;
pub mod reduction;
mod replication;
mod shard;
mod storage;
mod types;

/// The decisions that `seqmail-model` calls instead of restating them.
#[doc(hidden)]
pub mod rules {
    pub use crate::controller::dry_run::{compute_next_move, compute_next_table};
    pub use crate::controller::generation::start_generation;
    pub use crate::controller::version_survey::{compute_survey_coverage, list_surveyed_addresses};
    pub use crate::node::divergence::find_lost_records;
    pub use crate::replication::list_takeover_peers;
}
