//! Whether the cluster's actors may run.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A pause that nobody has renewed for this long is ended by the controller's members.
pub(crate) const PAUSE_LEASE: Duration = Duration::from_secs(10);

/// It changes only by compare-and-swap, and no value occurs twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunState {
    /// Raised by every change from or to a phase in which actors run, so it names one uninterrupted pause.
    pub generation: u64,
    pub phase: RunPhase,
}

/// Unless it is `Running` or `Finishing`, no turn runs and no named client has a session.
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
    /// Messages are handled. A step or timer runs only if its actor steps or votes, and has not
    /// reached step `step_limit`. A timer that waits for one recipient runs unless that is 0.
    Finishing { step_limit: u64 },
}

impl RunState {
    pub fn is_running(self) -> bool {
        matches!(self.phase, RunPhase::Running | RunPhase::Finishing { .. })
    }

    pub fn get_step_limit(self) -> Option<u64> {
        match self.phase {
            RunPhase::Finishing { step_limit } => Some(step_limit),
            _ => None,
        }
    }

    pub fn is_restoring(self) -> bool {
        matches!(self.phase, RunPhase::Restoring { .. })
    }

    /// Returns the state that follows this one with `phase`.
    pub fn with_phase(self, phase: RunPhase) -> Self {
        let is_new_generation =
            phase != self.phase && (self.is_running() || Self { phase, ..self }.is_running());
        Self { generation: self.generation.wrapping_add(is_new_generation.into()), phase }
    }
}
