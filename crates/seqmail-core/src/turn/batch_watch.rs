//! What a shard and the thread that runs one of its batches know of each other.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

/// Each turn of the batch holds a reference until it is finished or undone.
#[derive(Default)]
pub(crate) struct BatchWatch {
    has_started: AtomicBool,
    is_slow: AtomicBool,
    is_abandoned: AtomicBool,
}

impl BatchWatch {
    pub fn has_started(&self) -> bool {
        self.has_started.load(Relaxed)
    }

    pub fn mark_started(&self) {
        self.has_started.store(true, Relaxed);
    }

    pub fn is_slow(&self) -> bool {
        self.is_slow.load(Relaxed)
    }

    pub fn mark_slow(&self) {
        self.is_slow.store(true, Relaxed);
    }

    /// Whether the shard has taken the batch's actors back, so that its turns must have no effect.
    pub fn is_abandoned(&self) -> bool {
        self.is_abandoned.load(Relaxed)
    }

    pub fn mark_abandoned(&self) {
        self.is_abandoned.store(true, Relaxed);
    }
}
