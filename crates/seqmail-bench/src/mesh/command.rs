//! What the client sends to each actor of the `lock-step` and `churn` profiles.

use serde::{Deserialize, Serialize};

use super::lock_step::StepSettings;
use super::workload::Workload;

#[derive(Debug, Serialize, Deserialize)]
pub enum Command {
    /// Only `lock-step` has `voters` and `settings`.
    Start {
        workload: Workload,
        voters: Vec<u32>,
        settings: StepSettings,
    },
    /// After the window, every cell continues to exactly this many steps.
    Finish {
        step_count: u32,
    },
    Cancel,
}
