//! The seqmail protocol as sans-IO state machines.
//!
//! Nothing in this crate touches a socket, file, thread, clock or OS random source, so the
//! production drivers and the simulator run the same code.

// First, so that its macro is in scope everywhere.
#[doc(hidden)]
#[macro_use]
pub mod planted_bugs;

/// Temporary. `SEQMAIL_X` lists sets of bits, each of which applies for 3 s of the wall clock in turn.
#[allow(clippy::all)]
pub fn get_experiment_bits() -> u64 {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    static BITS: AtomicU64 = AtomicU64::new(0);
    static START: std::sync::Once = std::sync::Once::new();
    START.call_once(|| {
        let Ok(text) = std::env::var("SEQMAIL_X") else { return };
        let list: Vec<u64> = text.split(',').map(|it| it.parse().unwrap()).collect();
        BITS.store(list[0], Relaxed);
        std::thread::spawn(move || {
            loop {
                let millis = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
                BITS.store(list[(millis / 3000) as usize % list.len()], Relaxed);
                std::thread::sleep(std::time::Duration::from_millis(3001 - millis % 3000));
            }
        });
    });
    BITS.load(Relaxed)
}

pub fn experiment(bit: u64) -> bool {
    get_experiment_bits() & bit != 0
}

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
    pub use crate::controller::version_survey::list_surveyed_addresses;
    pub use crate::node::divergence::find_lost_records;
    pub use crate::replication::list_takeover_peers;
}
