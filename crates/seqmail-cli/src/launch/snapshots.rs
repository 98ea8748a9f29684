//! A run's snapshots: checkpoints at a step, in `snapshots/step-N.seqmail`.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use seqmail::{App, StepCounts, StepLimit};

use super::shared_file::list_names;

/// The flags that `launch` passes on to each driver.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct StepArguments {
    /// Write a snapshot before that step, and exit. The same command without the flag resumes.
    /// Each type can have its own, as in Fast=1000,Slow=100
    #[arg(long = "stop-at-step", value_name = "STEP")]
    stop_step: Option<String>,
    /// Write a snapshot after every that many steps, for --from-step
    #[arg(long = "snapshot-every", value_name = "STEPS")]
    snapshot_interval: Option<String>,
    /// Delete all but that many of the latest snapshots [default: keep all]
    #[arg(long = "keep-snapshots", value_name = "COUNT", requires = "snapshot_interval")]
    pub kept_snapshot_count: Option<NonZeroUsize>,
}

impl StepArguments {
    pub fn parse_stop_step(&self, app: &App) -> Result<Option<StepCounts>> {
        parse_steps(self.stop_step.as_deref(), app).context("invalid --stop-at-step")
    }

    pub fn parse_snapshot_interval(&self, app: &App) -> Result<Option<StepCounts>> {
        let interval = parse_steps(self.snapshot_interval.as_deref(), app)
            .context("invalid --snapshot-every")?;
        let is_positive = interval.iter().flat_map(StepCounts::values).all(|count| *count > 0);
        ensure!(is_positive, "invalid --snapshot-every: expected at least 1 step");
        Ok(interval)
    }

    pub fn format_arguments(&self) -> impl Iterator<Item = String> + use<> {
        let flags = [
            ("stop-at-step", self.stop_step.clone()),
            ("snapshot-every", self.snapshot_interval.clone()),
            ("keep-snapshots", self.kept_snapshot_count.map(|count| count.to_string())),
        ];
        flags.into_iter().filter_map(|(name, value)| Some(format!("--{name}={}", value?)))
    }
}

pub fn get_snapshot_directory(run_directory: &Path) -> PathBuf {
    run_directory.join("snapshots")
}

pub fn get_snapshot_path(run_directory: &Path, step: u64) -> PathBuf {
    get_snapshot_directory(run_directory).join(format!("step-{step}.seqmail"))
}

/// Returns their steps in ascending order.
pub fn list_snapshots(run_directory: &Path) -> Result<Vec<u64>> {
    let directory = get_snapshot_directory(run_directory);
    let names = directory.try_exists()?.then(|| list_names(&directory)).transpose()?;
    let parse = |name: String| name.strip_prefix("step-")?.strip_suffix(".seqmail")?.parse().ok();
    let mut steps: Vec<_> = names.into_iter().flatten().filter_map(parse).collect();
    steps.sort_unstable();
    Ok(steps)
}

fn parse_steps(text: Option<&str>, app: &App) -> Result<Option<StepCounts>> {
    Ok(text.map(|text| StepLimit::parse(text, app)?.resolve(app)).transpose()?)
}
