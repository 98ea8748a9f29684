//! The released layouts of [`RunState`].

use serde::Deserialize;

use crate::placement::{RunPhase, RunState};

#[derive(Deserialize)]
pub(super) struct RunStateVersion3 {
    generation: u64,
    phase: RunPhaseVersion3,
    paused_step_limit: Option<u64>,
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
    Finishing { step_limit: u64 },
}

impl From<RunStateVersion3> for RunState {
    fn from(run: RunStateVersion3) -> Self {
        let phase = match run.phase {
            RunPhaseVersion3::Running => RunPhase::Running,
            RunPhaseVersion3::Paused { renewal_count } => RunPhase::Paused { renewal_count },
            RunPhaseVersion3::Stopped => RunPhase::Stopped,
            RunPhaseVersion3::Restoring { checkpoint_id } => RunPhase::Restoring { checkpoint_id },
            RunPhaseVersion3::Finishing { step_limit } => RunPhase::Finishing { step_limit },
        };
        Self { generation: run.generation, phase, paused_step_limit: run.paused_step_limit }
    }
}

impl From<RunStateVersion2> for RunStateVersion3 {
    fn from(run: RunStateVersion2) -> Self {
        Self { generation: run.generation, phase: run.phase, paused_step_limit: None }
    }
}
