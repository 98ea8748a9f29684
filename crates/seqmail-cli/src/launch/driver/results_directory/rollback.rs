//! Takes the result files back to the checkpoint from which a launch starts after `--abandon`.
//!
//! Until a launch ends with a checkpoint, the files are stored for the one from which its cluster
//! has started, and for the latest periodic one.

use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result};
use seqmail::Checkpoint;

use super::{ResultsDirectory, link_file};
use crate::launch::driver::snapshot_files::{SnapshotFiles, StoredTree};
use crate::launch::origin::read_origin;
use crate::launch::records::{LaunchDirectory, Plan, ResultsReverted};
use crate::launch::shared_file::create_directory;
use crate::launch::snapshots::{get_snapshot_path, list_snapshots};

impl ResultsDirectory {
    /// Stores the content of the files. See `SnapshotFiles::store_chunks` for `previous`.
    pub fn store_checkpoint_files(&self, previous: Option<&StoredTree>) -> Result<StoredTree> {
        (self.get_checkpoint_files().store_chunks(&self.path, previous, &self.launch.writer))
            .context("cannot store the result files")
    }

    /// Call it before `checkpoint` is published.
    pub fn publish_checkpoint_files(
        &self,
        tree: &StoredTree,
        checkpoint: &Checkpoint,
    ) -> Result<()> {
        let number = get_number(checkpoint.get_time());
        self.get_checkpoint_files().write_record(number, tree, &self.launch.writer)
    }

    /// Call it once `checkpoint` has replaced the previous periodic one.
    pub fn remove_earlier_files(&self, checkpoint: &Checkpoint) {
        let remove = || {
            let (files, writer) = (self.get_checkpoint_files(), &self.launch.writer);
            let kept_numbers = [self.find_initial_time()?, Some(checkpoint.get_time())]
                .map(|it| it.map(get_number));
            let mut numbers = files.list_steps()?;
            numbers.retain(|it| !kept_numbers.contains(&Some(*it)));
            numbers.into_iter().try_for_each(|number| files.remove_files(number, writer))?;
            files.remove_unused_chunks(writer)
        };
        if let Err(error) = remove() {
            tracing::warn!("cannot remove the result files of an earlier checkpoint: {error:#}");
        }
    }

    /// Call it after a failed checkpoint, which may have filled the file system.
    pub fn remove_unused_chunks(&self) {
        // Otherwise the next checkpoint does it.
        let _ = self.get_checkpoint_files().remove_unused_chunks(&self.launch.writer);
    }

    /// Call it before the hooks. It stores the files for the cluster's first checkpoint, once.
    pub(super) fn store_initial_files(&self) {
        let store = || {
            let Some(number) = self.find_initial_time()?.map(get_number) else { return Ok(()) };
            let files = self.get_checkpoint_files();
            if files.list_steps()?.contains(&number) || self.launch.has_ended()? {
                return Ok(());
            }
            files.store_files(number, &self.path, &self.launch.writer)
        };
        // The run needs the files only after `--abandon`, which says if they are missing.
        if let Err(error) = store() {
            tracing::warn!("cannot store the result files of a checkpoint: {error:#}");
        }
    }

    /// Returns the launch that `--abandon` has started, unless its results have gone back already.
    pub(super) fn find_abandoning_launch(&self) -> Result<Option<LaunchDirectory>> {
        for number in (2..=self.launch.number).rev() {
            let launch = LaunchDirectory { number, ..self.launch.clone() };
            if launch.get_path().is_dir()
                && launch.read::<Plan>()?.is_some_and(|it| it.has_abandoned)
            {
                return Ok(launch.read::<ResultsReverted>()?.is_none().then_some(launch));
            }
        }
        Ok(None)
    }

    /// Fills the driver's empty directory. Returns false if the files of `launch`'s start are unknown.
    pub(super) fn restore_checkpoint_files(&self, launch: &LaunchDirectory) -> Result<bool> {
        let (run_directory, plan) = (&launch.run_directory, read_plan(launch)?);
        let Some(name) = plan.checkpoint else { return Ok(true) };
        let path = launch.get_checkpoint_directory().join(name);
        let time = find_checkpoint_time(&path)?;
        let files = SnapshotFiles::of_checkpoints(run_directory);
        if time.map_or(Ok(false), |time| files.restore_files(get_number(time), &self.path))? {
            return Ok(true);
        }
        for step in list_snapshots(run_directory)? {
            if find_checkpoint_time(&get_snapshot_path(run_directory, step))? == time
                && SnapshotFiles::of_run(run_directory).restore_files(step, &self.path)?
            {
                return Ok(true);
            }
        }
        if time.is_some()
            && read_origin(run_directory)?.is_some_and(|it| it.checkpoint_time == time)
        {
            return self.import_origin_files().map(|()| true);
        }
        tracing::warn!(
            "the result files stay as they are, and may be newer than {}",
            path.display()
        );
        Ok(false)
    }

    pub(super) fn keep_abandoned_files(
        &self,
        launch: &LaunchDirectory,
        sources: &[&Path],
    ) -> Result<()> {
        let target = launch.get_path().join("abandoned-results");
        create_directory(&target)?;
        for source in sources {
            self.copy_results(source, &target, link_file, &target)
                .with_context(|| format!("cannot write {}", target.display()))?;
        }
        tracing::warn!("the results of the abandoned launch have moved to {}", target.display());
        Ok(())
    }

    /// Returns the time of the checkpoint from which the cluster has started.
    fn find_initial_time(&self) -> Result<Option<SystemTime>> {
        let cluster_launch = self.launch.get_cluster_launch(&read_plan(&self.launch)?);
        let path = read_plan(&cluster_launch)?.checkpoint;
        let path = path.map(|name| self.launch.get_checkpoint_directory().join(name));
        path.map_or(Ok(None), |path| find_checkpoint_time(&path))
    }

    fn get_checkpoint_files(&self) -> SnapshotFiles {
        SnapshotFiles::of_checkpoints(&self.launch.run_directory)
    }
}

fn read_plan(launch: &LaunchDirectory) -> Result<Plan> {
    launch.read()?.with_context(|| format!("{} has no plan", launch.get_path().display()))
}

fn find_checkpoint_time(path: &Path) -> Result<Option<SystemTime>> {
    Ok(path.try_exists()?.then(|| Checkpoint::open(path)).transpose()?.map(|it| it.get_time()))
}

fn get_number(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}
