//! The receiver's journal as the second copy of a distinct payload.
//!
//! A primary divides a record's outbox chunk into one *share* for each receiving node, its
//! *holder*. A holder journals its share unread. The backup gets a *manifest* that names the
//! holders, and only once they and the primary have fsynced, so its whole tail can be recovered.
//! After the commit, lanes refer to the staged payloads and do not send them again.

mod batch;
mod manifest;
mod store;

use std::collections::BTreeMap;

pub(crate) use self::batch::{BatchBuilder, ChunkShares, StagedLayout};
pub(crate) use self::manifest::Manifest;
pub(crate) use self::store::{ShareHeader, ShareStore};
use crate::id::NodeId;

/// Numbers a node's rounds of staging. A round sends each holder one message.
pub(crate) type BatchId = u64;

/// The holders that a commit has stopped waiting for. Each gets no share until it has acknowledged
/// the batch that is recorded here.
#[derive(Default)]
pub(crate) struct LaggingHolders(BTreeMap<NodeId, BatchId>);

impl LaggingHolders {
    pub fn contains(&self, holder: NodeId) -> bool {
        self.0.contains_key(&holder)
    }

    pub fn insert(&mut self, holder: NodeId, batch: BatchId) {
        let awaited = self.0.entry(holder).or_default();
        *awaited = batch.max(*awaited);
    }

    pub fn handle_ack(&mut self, holder: NodeId, batch: BatchId) {
        if self.0.get(&holder).is_some_and(|awaited| *awaited <= batch) {
            self.0.remove(&holder);
        }
    }
}
