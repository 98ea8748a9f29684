//! The released layouts of [`RunState`].

use serde::Deserialize;

use crate::placement::{RunPhase, RunState};

#[derive(Deserialize)]
pub(super) struct RunStateVersion3 {
    generation: u64,
    phase: RunPhaseVersion3,
    _paused_step_limit: Option<u64>,
}

#[derive(Deserialize)]
pub(super) struct RunStateVersion2 {
    generation: u64,
    phase: RunPhaseVersion3,
}

#[derive(Deserialize)]
enum RunPhaseVersion3 {
    Running,
    Paused { renewal_count: u64 },
    Stopped,
    Restoring { checkpoint_id: u64 },
    Finishing { _step_limit: u64 },
}

impl From<RunStateVersion3> for RunState {
    fn from(run: RunStateVersion3) -> Self {
        let phase = match run.phase {
            // A new driver starts the finish again.
            RunPhaseVersion3::Running | RunPhaseVersion3::Finishing { .. } => RunPhase::Running,
            RunPhaseVersion3::Paused { renewal_count } => RunPhase::Paused { renewal_count },
            RunPhaseVersion3::Stopped => RunPhase::Stopped,
            RunPhaseVersion3::Restoring { checkpoint_id } => RunPhase::Restoring { checkpoint_id },
        };
        Self { generation: run.generation, phase }
    }
}

impl From<RunStateVersion2> for RunStateVersion3 {
    fn from(run: RunStateVersion2) -> Self {
        Self { generation: run.generation, phase: run.phase, _paused_step_limit: None }
    }
}
