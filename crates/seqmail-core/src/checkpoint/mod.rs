//! Checkpoints: a consistent cut of a cluster, as records that do not depend on its shards.
//!
//! `journal/design/checkpoints.md` argues why the cut is consistent, and
//! `docs/internals/checkpoint-format.md` specifies the file.

mod audit;
mod backlog;
mod conversion;
mod extent;
mod file;
mod format_check;
mod import;
mod migration;
mod queued_messages;
mod record;
#[cfg(test)]
mod tests;
mod validation;
mod vote_graph;
mod voter_group_change;

pub use audit::{AuditReport, Auditor, Mismatch};
pub use backlog::{Backlog, BacklogCounter, LagCause, LaggingActor, Queue};
pub use conversion::{Conversion, ConversionBuilder};
pub use extent::read_extent;
pub(crate) use extent::{ExtentContent, validate_extent};
pub use file::{CheckpointReader, CheckpointWriter, Entry, FileError, Manifest, has_checkpoint_id};
pub use format_check::{FormatChanges, QueuedFormatCheck};
pub use import::ImportRouter;
pub(crate) use migration::StoredKinds;
pub use queued_messages::QueuedMessageCheck;
pub use record::{ActorRecord, Delivery, Record, decode_records};
pub use validation::{Inventory, ValidationError};

pub use crate::format::client::{Extent, ExtentSize, ImportBatch, RunDescription, SharedFile};
pub use crate::format::tag::DeliveryKind;

/// A part of a snapshot, or a batch of an import, ends with the record that reaches this size.
pub(crate) const PART_BYTES: usize = 1 << 20;
