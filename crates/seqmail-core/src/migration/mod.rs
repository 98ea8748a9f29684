//! One-time conversions of the data of format versions 1 to 3. `placement/stored/` has those of tables.

mod base_counts;
mod manifest;
mod step_numbers;
mod vote_kinds;

pub(crate) use base_counts::BaseCounts;
pub(crate) use manifest::ManifestVersion3;
pub(crate) use step_numbers::migrate_step_actors;
pub(crate) use vote_kinds::{InvalidVotes, StoredKinds};
