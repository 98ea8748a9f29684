//! One-time conversions of the checkpoints of format versions 1 to 4.

mod base_counts;
mod manifest;
mod vote_kinds;

pub(super) use base_counts::BaseCounts;
pub(super) use manifest::{ManifestVersion3, ManifestVersion4};
pub(crate) use vote_kinds::{InvalidVotes, StoredKinds};
