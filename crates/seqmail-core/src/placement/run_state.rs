//! Whether the cluster's actors may run.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A pause that nobody has renewed for this long is ended by the controller's members.
pub(crate) const PAUSE_LEASE: Duration = Duration::from_secs(10);

/// It changes only by compare-and-swap, and no value occurs twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunState {
    /// Raised by every change from or to `Running`, so it names one uninterrupted pause.
    /// A repeated stop raises it too, which voids the requests to continue that are still in flight.
    pub generation: u64,
    pub phase: RunPhase,
}

/// Unless it is `Running`, no turn runs and no named client has a session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunPhase {
    #[default]
    Running,
    /// A client is writing the final checkpoint, and renews the pause meanwhile.
    Paused { renewal_count: u64 },
    /// The final checkpoint is written. The phase survives restarts.
    Stopped,
    /// The shards are being filled from a checkpoint, and serve nothing else.
    Restoring { checkpoint_id: u64 },
}

impl RunState {
    pub fn is_running(self) -> bool {
        self.phase == RunPhase::Running
    }

    pub fn is_restoring(self) -> bool {
        matches!(self.phase, RunPhase::Restoring { .. })
    }

    /// Returns the state that follows this one with `phase`.
    pub fn with_phase(self, phase: RunPhase) -> Self {
        let is_new_generation = if phase == self.phase {
            phase == RunPhase::Stopped
        } else {
            self.is_running() || phase == RunPhase::Running
        };
        Self { generation: self.generation.wrapping_add(is_new_generation.into()), phase }
    }
}
