//! Finds a moment at which the held hooks are not changing the result files.
//!
//! A thread of a hook may never reach another call, and a thread or a process that has made none is
//! known only while it has a file open. So the files' change times have the last word.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{mem, thread};

use anyhow::{Context, Result};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::open_files::{has_open_file, is_user_code_blocked};
use super::results_directory::run_in_pool;
use crate::launch::hook_gate::HookHold;
use crate::launch::shared_file::Writer;

/// Differs after each change of a directory tree, up to the resolution of the file system's clock.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct TreeVersion {
    /// The latest of any entry, since the Unix epoch.
    change_time: Duration,
    byte_count: u64,
}

/// A running thread that has changed no file for this long is taken to be between two writes.
const IDLE_TIME: Duration = Duration::from_secs(2);
/// Bounds the wait for a writer that neither makes a call nor is idle.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_READ_COUNT: usize = 4;

/// Repeats `read` until no file of `directory` has changed during it. Also returns the files' version.
pub fn capture_files<T>(
    directory: &Path,
    writer: &Writer,
    hold: &HookHold,
    mut read: impl FnMut() -> Result<T>,
) -> Result<(T, TreeVersion)> {
    let mut read_count = 0;
    loop {
        let version = wait_for_writes(directory, writer, hold)?;
        let value = read()?;
        read_count += 1;
        if read_tree_version(directory)? == version {
            return Ok((value, version));
        } else if read_count == MAX_READ_COUNT {
            tracing::warn!(
                "a thread or process that makes no call of the run keeps changing {}, so its files \
                 may be stored in the middle of a write",
                directory.display()
            );
            return Ok((value, version));
        }
    }
}

pub fn read_tree_version(directory: &Path) -> Result<TreeVersion> {
    run_in_pool(|| scan_entry(directory))
        .with_context(|| format!("cannot read {}", directory.display()))
}

/// Waits until no thread or process can be writing, or `directory` is idle.
pub fn wait_for_writes(directory: &Path, writer: &Writer, hold: &HookHold) -> Result<TreeVersion> {
    let may_write = || {
        (hold.has_running_thread() || has_open_file(directory))
            && !is_user_code_blocked(hold)
            && hold.measure_duration() < WRITE_TIMEOUT
    };
    let mut has_logged = false;
    loop {
        if !may_write() {
            return read_tree_version(directory);
        }
        // A file server has its own clock.
        let now =
            get_change_time(&writer.create_temporary_directory(directory)?.path().metadata()?);
        let version = read_tree_version(directory)?;
        let delay = (version.change_time + IDLE_TIME).saturating_sub(now).min(IDLE_TIME);
        if delay.is_zero() {
            return Ok(version);
        }
        let end_time = Instant::now() + delay;
        while may_write() && Instant::now() < end_time {
            thread::sleep(POLL_INTERVAL);
        }
        if Instant::now() >= end_time && may_write() && !mem::replace(&mut has_logged, true) {
            tracing::info!(
                "waiting for the result files, which a thread or process may be writing"
            );
        }
    }
}

fn scan_entry(path: &Path) -> io::Result<TreeVersion> {
    let scan = || {
        let (mut version, mut metadata) = (TreeVersion::default(), path.symlink_metadata()?);
        if metadata.is_dir() {
            let paths = fs::read_dir(path)?.map(|entry| Ok(entry?.path()));
            let paths = paths.collect::<io::Result<Vec<_>>>()?.into_par_iter();
            version = (paths.map(|path| scan_entry(&path)))
                .try_reduce(TreeVersion::default, |left, right| Ok(left.merge(right)))?;
            // An entry may have been removed since the listing.
            metadata = path.symlink_metadata()?;
        }
        let (change_time, byte_count) = (get_change_time(&metadata), metadata.len());
        io::Result::Ok(version.merge(TreeVersion { change_time, byte_count }))
    };
    match scan() {
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::PermissionDenied
            ) =>
        {
            Ok(TreeVersion::default())
        }
        result => result,
    }
}

impl TreeVersion {
    fn merge(self, other: Self) -> Self {
        Self {
            change_time: self.change_time.max(other.change_time),
            byte_count: self.byte_count.wrapping_add(other.byte_count),
        }
    }
}

fn get_change_time(metadata: &fs::Metadata) -> Duration {
    Duration::new(metadata.ctime().try_into().unwrap_or(0), metadata.ctime_nsec() as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_is_repeated_after_a_change_by_an_unknown_writer() {
        let directory = tempfile::tempdir().unwrap();
        let [source, target] = ["a", "b"].map(|name| directory.path().join(name));
        fs::write(&source, "").unwrap();
        let read = || {
            let has_source = source.exists();
            if has_source {
                fs::write(&target, "moved")?;
                fs::remove_file(&source)?;
            }
            Ok(has_source)
        };
        let result = capture_files(directory.path(), &Writer::default(), &HookHold::start(), read);
        assert!(!result.unwrap().0);
    }
}
