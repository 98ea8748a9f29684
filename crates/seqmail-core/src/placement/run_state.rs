//! Whether the cluster's actors may run.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A pause that nobody has renewed for this long is ended by the controller's members.
pub(crate) const PAUSE_LEASE: Duration = Duration::from_secs(10);

/// It changes only by compare-and-swap, and no value occurs twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunState {
    /// Raised by every change from or to a phase in which actors run, so it names one uninterrupted pause.
    /// A repeated stop raises it too, which voids the requests to continue that are still in flight.
    pub generation: u64,
    pub phase: RunPhase,
    /// The limit of the `Finishing` phase that the current pause or stop has interrupted.
    pub paused_step_limit: Option<u64>,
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

    /// Returns the phase in which the run continues when a pause or stop ends.
    pub fn get_resumed_phase(self) -> RunPhase {
        let step_limit = self.get_step_limit().or(self.paused_step_limit);
        step_limit.map_or(RunPhase::Running, |step_limit| RunPhase::Finishing { step_limit })
    }

    /// Returns the state that follows this one with `phase`.
    pub fn with_phase(self, phase: RunPhase) -> Self {
        let is_next_running = Self { phase, ..self }.is_running();
        let is_new_generation = if phase == self.phase {
            phase == RunPhase::Stopped
        } else {
            self.is_running() || is_next_running
        };
        let step_limit = self.get_step_limit().or(self.paused_step_limit);
        Self {
            generation: self.generation.wrapping_add(is_new_generation.into()),
            phase,
            paused_step_limit: step_limit.filter(|_| !is_next_running),
        }
    }
}
