//! Gives each driver its own copy of `results/`, because a hook writes there without any check.
//!
//! A replaced driver's paths and open files then refer to a copy that nobody reads. While a launch
//! runs, `results` is a link to the current copy. At its end, it becomes a directory. Neither change
//! is atomic, so `drivers/results` always names the copy that counts, if there is one.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use anyhow::{Context, Result};

use super::fence::{self, DriverId};
use crate::launch::records::{LaunchDirectory, RESULTS_DIRECTORY_NAME};
use crate::launch::shared_file::{create_directory, sync_parent};

pub struct ResultsDirectory {
    launch: LaunchDirectory,
    id: DriverId,
    pub path: PathBuf,
    is_current: Mutex<bool>,
}

impl ResultsDirectory {
    pub fn new(launch: &LaunchDirectory, term: u32) -> Self {
        let id = DriverId { launch: launch.number, term };
        let path = id.get_path(&launch.run_directory, SUFFIX);
        Self { launch: launch.clone(), id, path, is_current: Mutex::new(false) }
    }

    pub fn get_published_path(&self) -> PathBuf {
        self.launch.run_directory.join(RESULTS_DIRECTORY_NAME)
    }

    /// Copies the previous driver's files, once. That driver's clients must be fenced, so that the
    /// copy has everything that it wrote before it acknowledged an output.
    pub fn take_over(&self) -> Result<()> {
        let mut is_current = self.is_current.lock().unwrap_or_else(PoisonError::into_inner);
        let LaunchDirectory { run_directory, writer, .. } = &self.launch;
        if *is_current {
            return Ok(());
        }
        let source = find_results(run_directory)?;
        // An earlier attempt may have failed after it set the link.
        if source != self.path {
            writer.remove_entry(&self.path)?;
            create_directory(&self.path)?;
            copy_tree(&source, &self.path, copy_file)
                .with_context(|| format!("cannot copy {}", source.display()))?;
        }
        let (link, published) = (get_link_path(run_directory), self.get_published_path());
        writer.replace_symlink(&link, self.path.file_name().expect("it has a name").as_ref())?;
        if !published.is_symlink() {
            writer.remove_entry(&published)?;
        }
        writer.replace_symlink(&published, self.path.strip_prefix(run_directory)?)?;
        for earlier in self.id.list_earlier(run_directory)? {
            writer.remove_entry(&earlier.get_path(run_directory, SUFFIX))?;
        }
        *is_current = true;
        Ok(())
    }

    /// Makes `results` a durable directory with this driver's files. Call it after `take_over`.
    pub fn publish(&self) -> Result<()> {
        let (writer, published) = (&self.launch.writer, self.get_published_path());
        let describe_failure = || format!("cannot write {}", published.display());
        let staging =
            writer.create_temporary_directory(&published).with_context(describe_failure)?;
        let tree = staging.path().join(RESULTS_DIRECTORY_NAME);
        (fs::create_dir(&tree).and_then(|()| copy_tree(&self.path, &tree, link_file)))
            .with_context(describe_failure)?;
        writer.remove_entry(&published)?;
        (fs::rename(&tree, &published).and_then(|()| sync_parent(&published)))
            .with_context(describe_failure)
    }

    /// Call it after `publish`, once no other driver of this launch can start.
    pub fn remove_copy(&self) -> Result<()> {
        let link = get_link_path(&self.launch.run_directory);
        self.launch.writer.remove_entry(&link)?;
        sync_parent(&link)?;
        self.launch.writer.remove_entry(&self.path)
    }
}

/// Returns the directory with the run's current results, which may not exist.
pub fn find_results(run_directory: &Path) -> Result<PathBuf> {
    let link = get_link_path(run_directory);
    // Opening the directory revalidates an NFS client's cache.
    let directory = fence::get_directory(run_directory);
    match File::open(&directory).and_then(|_| fs::read_link(&link)) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            Ok(run_directory.join(RESULTS_DIRECTORY_NAME))
        }
        result => {
            Ok(directory.join(result.with_context(|| format!("cannot read {}", link.display()))?))
        }
    }
}

const SUFFIX: &str = "results";

fn get_link_path(run_directory: &Path) -> PathBuf {
    fence::get_directory(run_directory).join(RESULTS_DIRECTORY_NAME)
}

/// Fills the directory `target`, durably. It skips what a hook removes meanwhile.
fn copy_tree(
    source: &Path,
    target: &Path,
    copy: fn(&Path, &Path) -> io::Result<()>,
) -> io::Result<()> {
    let copy_entry = |source: &Path, target: &Path| {
        let file_type = source.symlink_metadata()?.file_type();
        if file_type.is_dir() {
            fs::create_dir(target).and_then(|()| copy_tree(source, target, copy))
        } else if file_type.is_symlink() {
            symlink(fs::read_link(source)?, target)
        } else if file_type.is_file() {
            copy(source, target)
        } else {
            Ok(())
        }
    };
    let copy_entries = || {
        fs::read_dir(source)?.try_for_each(|entry| {
            let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
            ignore_removal(copy_entry(&path, &target.join(name)), &path)
        })
    };
    ignore_removal(copy_entries(), source)?;
    File::open(target)?.sync_all()
}

fn ignore_removal(result: io::Result<()>, source: &Path) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound && !source.try_exists()? => Ok(()),
        result => result,
    }
}

fn copy_file(source: &Path, target: &Path) -> io::Result<()> {
    fs::copy(source, target)?;
    let file = File::open(target)?;
    file.set_modified(source.metadata()?.modified()?)?;
    file.sync_all()
}

fn link_file(source: &Path, target: &Path) -> io::Result<()> {
    fs::hard_link(source, target)?;
    File::open(target)?.sync_all()
}
