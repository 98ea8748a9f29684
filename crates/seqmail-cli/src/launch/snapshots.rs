//! A run's snapshots: checkpoints at a step, in `snapshots/step-N.seqmail`.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use seqmail::{App, Checkpoint, StepCounts, StepLimit};

use super::driver::result_capture::capture_files;
use super::driver::results_directory::find_results;
use super::driver::snapshot_files::SnapshotFiles;
use super::history::find_latest_launch;
use super::hook_gate::HookHold;
use super::latest_checkpoint::{find_last_checkpoint_number, parse_checkpoint_number};
use super::origin::read_origin;
use super::records::{LaunchDirectory, Outcome, Status};
use super::shared_file::{create_directory, link_file, list_names, sync_parent};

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

/// Gives `checkpoint` the name of a snapshot, unless that exists.
pub fn add_snapshot(
    launch: &LaunchDirectory,
    checkpoint: &Checkpoint,
    step: u64,
    hold: &HookHold,
) -> Result<()> {
    let LaunchDirectory { run_directory, writer, .. } = launch;
    let path = get_snapshot_path(run_directory, step);
    if path.try_exists()? {
        return Ok(());
    }
    create_directory(&get_snapshot_directory(run_directory))?;
    let (files, results) = (SnapshotFiles::of_run(run_directory), find_results(run_directory)?);
    let mut store_count = 0;
    capture_files(&results, writer, hold, || {
        store_count += 1;
        files.store_files(step, &results, writer)
    })?;
    if store_count > 1 {
        files.remove_unused_chunks(writer)?;
    }
    let describe_failure = || format!("cannot write {}", path.display());
    // A replaced driver has no staging directory.
    let staging = writer.create_temporary_directory(&path).with_context(describe_failure)?;
    let staged_path = staging.path().join("snapshot");
    link_file(checkpoint.get_path(), &staged_path)?;
    (fs::rename(staged_path, &path).and_then(|()| sync_parent(&path)))
        .with_context(describe_failure)?;
    tracing::info!("wrote {}", path.display());
    Ok(())
}

pub fn remove_snapshot(launch: &LaunchDirectory, step: u64) -> Result<()> {
    launch.writer.remove_entry(&get_snapshot_path(&launch.run_directory, step))?;
    SnapshotFiles::of_run(&launch.run_directory).remove_files(step, &launch.writer)
}

/// Makes the newest snapshot a checkpoint again, if the user has deleted those since. The run then
/// never repeats the steps of a snapshot, so every snapshot stays a part of its history. The first
/// one of a fork or a continuation is in its origin.
pub fn restore_newest_snapshot(run_directory: &Path, abandoned_launch: u32) -> Result<()> {
    let latest = run_directory.exists().then(|| find_latest_launch(run_directory)).transpose()?;
    let Some((launch, _)) = latest.flatten().filter(|(it, _)| it.number == abandoned_launch) else {
        return Ok(());
    };
    let directory = launch.get_checkpoint_directory();
    let (checkpoint, last_number) =
        (Checkpoint::find_newest(&directory)?, find_last_checkpoint_number(&launch)?);
    if checkpoint.as_ref().and_then(|it| parse_checkpoint_number(it.get_path()))
        >= Some(last_number)
        || matches!(launch.read()?, Some(Outcome { status: Status::Finished, .. }))
    {
        return Ok(());
    }
    let mut newest = find_newer_snapshot(run_directory, checkpoint.as_ref())?;
    if newest.is_none() && checkpoint.is_none() {
        newest = read_origin(run_directory)?.map(|it| it.reopen_checkpoint()).transpose()?;
    }
    let Some(snapshot) = newest else { return Ok(()) };
    let path = snapshot.get_path();
    tracing::warn!(
        "--abandon goes back to {}, which is newer than every checkpoint",
        path.display()
    );
    create_directory(&directory)?;
    // Every host chooses the same name.
    link_file(path, &directory.join(format!("checkpoint-{:06}.seqmail", last_number + 1)))
}

/// Returns the run's newest snapshot, if it is ahead of `checkpoint`.
fn find_newer_snapshot(
    run_directory: &Path,
    checkpoint: Option<&Checkpoint>,
) -> Result<Option<Checkpoint>> {
    let steps = list_snapshots(run_directory)?;
    // A name is the highest limit, which no actor may have reached, and a time depends on its host.
    // So they only choose the candidates.
    let open_snapshot = |step: &u64| Checkpoint::open(get_snapshot_path(run_directory, *step));
    let mut snapshots = steps.iter().map(open_snapshot).collect::<Result<Vec<_>, _>>()?;
    let Some(highest) = snapshots.pop() else { return Ok(None) };
    let latest = snapshots.into_iter().filter(|it| it.get_time() > highest.get_time());
    let latest = latest.max_by_key(Checkpoint::get_time);
    let measure_progress =
        |it: &Checkpoint| it.audit().map(|report| report.accepted_count + report.handled_count);
    let (mut max_progress, mut newest) = (checkpoint.map_or(Ok(0), measure_progress)?, None);
    for snapshot in latest.into_iter().chain([highest]) {
        let progress = measure_progress(&snapshot)?;
        if progress > max_progress {
            (max_progress, newest) = (progress, Some(snapshot));
        }
    }
    Ok(newest)
}

fn parse_steps(text: Option<&str>, app: &App) -> Result<Option<StepCounts>> {
    Ok(text.map(|text| StepLimit::parse(text, app)?.resolve(app)).transpose()?)
}
