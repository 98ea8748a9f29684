//! Gives each driver its own copy of `results/`, because a hook writes there without any check.
//!
//! A replaced driver's paths and open files then refer to a copy that nobody reads. While a launch
//! runs, `results` is a link to the current copy. At its end, it becomes a directory. Neither change
//! is atomic, so `drivers/results` always names the copy that counts, if there is one.

mod rollback;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use anyhow::{Context, Result, ensure};
use rayon::ThreadPoolBuilder;
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde::Deserialize;

use super::fence::{self, DriverId};
use super::result_links::{ImportedLink, import_link, relocate_link};
use super::snapshot_files::SnapshotFiles;
use crate::launch::origin::read_origin;
use crate::launch::parameters::has_run_record;
use crate::launch::records::{
    LaunchDirectory, RESULTS_DIRECTORY_NAME, RUN_RECORD_DIRECTORY_NAME, ResultsReverted,
};
use crate::launch::shared_file::{
    create_directory, list_names, list_numbers, read_record, read_text, sync_parent,
};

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

    pub fn is_current(&self) -> bool {
        *self.is_current.lock().unwrap_or_else(PoisonError::into_inner)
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
        let (link, published) = (get_link_path(run_directory), self.get_published_path());
        let abandoning_launch = self.find_abandoning_launch()?;
        // An earlier attempt may have failed after it set the link.
        if source != self.path {
            writer.remove_entry(&self.path)?;
            create_directory(&self.path)?;
            // A directory beside the link is newer than the copy, or is the user's.
            let has_newer = source != published && !published.is_symlink();
            let sources =
                Vec::from_iter(has_newer.then_some(&*published).into_iter().chain([&*source]));
            if !source.try_exists()? && !has_run_record(run_directory)? {
                self.add_files(&sources)?;
                self.import_origin_files()?;
            } else if let Some(launch) = &abandoning_launch
                && self.restore_checkpoint_files(launch)?
            {
                self.keep_abandoned_files(launch, &sources)?;
            } else {
                self.add_files(&sources)?;
            }
        }
        if !link.is_symlink() {
            writer.remove_entry(&link)?;
        }
        writer.replace_symlink(&link, self.path.file_name().expect("it has a name").as_ref())?;
        if !published.is_symlink() {
            writer.remove_entry(&published)?;
        }
        writer.replace_symlink(&published, self.path.strip_prefix(run_directory)?)?;
        if read_text(&self.get_export_marker())?.is_some() {
            self.remove_export()?;
        }
        abandoning_launch.map(|launch| launch.publish(&ResultsReverted {})).transpose()?;
        self.store_initial_files();
        for earlier in self.id.list_earlier(run_directory)? {
            writer.remove_entry(&earlier.get_path(run_directory, SUFFIX))?;
        }
        *is_current = true;
        Ok(())
    }

    /// Has `export` fill `export/`. Entries that are in its way, and so are not a driver's, move to
    /// `export/earlier-N/`.
    pub fn write_export(&self, export: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
        let directory = self.path.join(EXPORT_DIRECTORY_NAME);
        let names = EXPORT_ENTRY_NAMES.into_iter();
        let names: Vec<_> =
            names.filter(|name| directory.join(name).symlink_metadata().is_ok()).collect();
        if !names.is_empty() {
            let number = list_numbers(&directory, "earlier-", "")?.pop_last().unwrap_or(0) + 1;
            let target = directory.join(format!("earlier-{number}"));
            create_directory(&target)?;
            for name in names {
                fs::rename(directory.join(name), target.join(name))
                    .with_context(|| format!("cannot write {}", target.display()))?;
                tracing::warn!("results/export/{name} has moved to earlier-{number}/{name}");
            }
        }
        self.launch.writer.replace_bytes(&self.get_export_marker(), b"")?;
        export(&directory).inspect_err(|_| {
            // Otherwise the next driver does it.
            let _ = self.remove_export();
        })
    }

    /// Makes `results` a durable directory with this driver's files. Call it after `take_over`.
    pub fn publish(&self) -> Result<()> {
        let (writer, published) = (&self.launch.writer, self.get_published_path());
        let describe_failure = || format!("cannot write {}", published.display());
        let staging =
            writer.create_temporary_directory(&published).with_context(describe_failure)?;
        let tree = staging.path().join(RESULTS_DIRECTORY_NAME);
        let link_tree = |source| self.copy_results(source, &tree, link_file, &published);
        fs::create_dir(&tree)
            .and_then(|()| link_tree(&self.path))
            .with_context(describe_failure)?;
        if !published.is_symlink() {
            link_tree(&published).with_context(describe_failure)?;
        }
        writer.remove_entry(&published)?;
        (fs::rename(&tree, &published).and_then(|()| sync_parent(&published)))
            .with_context(describe_failure)
    }

    /// Call it after `publish`, once no other driver of this launch can start.
    pub fn remove_copy(&self) -> Result<()> {
        let link = get_link_path(&self.launch.run_directory);
        self.launch.writer.remove_entry(&link)?;
        sync_parent(&link)?;
        self.launch.writer.remove_entry(&self.path)?;
        SnapshotFiles::of_checkpoints(&self.launch.run_directory).remove_all(&self.launch.writer)
    }

    /// While it exists, the export's entries in the current results are a driver's.
    fn get_export_marker(&self) -> PathBuf {
        fence::get_directory(&self.launch.run_directory).join("exporting")
    }

    fn remove_export(&self) -> Result<()> {
        self.remove_export_entries()?;
        let marker = self.get_export_marker();
        self.launch.writer.remove_entry(&marker)?;
        Ok(sync_parent(&marker)?)
    }

    fn remove_export_entries(&self) -> Result<()> {
        let directory = self.path.join(EXPORT_DIRECTORY_NAME);
        for name in directory.is_dir().then(|| list_names(&directory)).transpose()?.iter().flatten()
        {
            if EXPORT_ENTRY_NAMES.contains(&name.as_str()) || name.starts_with(".partial-") {
                self.launch.writer.remove_entry(&directory.join(name))?;
            }
        }
        Ok(())
    }

    /// Copies the results of the run that this one continues, without its export. They are newer
    /// than its checkpoint, so they have every output that was acknowledged by then. A fork
    /// gets the files as of its snapshot.
    fn import_origin_files(&self) -> Result<()> {
        let Some(origin) = read_origin(&self.launch.run_directory)? else { return Ok(()) };
        let (directory, files) =
            (&origin.run_directory, SnapshotFiles::of_fork(&self.launch.run_directory));
        if let Some(step) = origin.fork_step
            && files.restore_files(step, &self.path)?
        {
            return self.remove_export_entries();
        }
        ensure!(directory.try_exists()?, "--from {} has been removed", directory.display());
        let mut source = None;
        // A new driver of a running source removes the copy that is being read.
        while source != Some(find_results(directory)?) {
            let source = source.insert(find_results(directory)?);
            run_in_pool(|| import_tree(source, &self.path, &[self.path.canonicalize()?]))
                .with_context(|| format!("cannot copy {}", source.display()))?;
        }
        if let Some(step) = origin.fork_step {
            tracing::warn!(
                "an earlier release has written the snapshot of step {step} without its result \
                 files, so the fork starts with their current content in {}",
                directory.display()
            );
            if let Some(tree) = read_record(&get_snapshot_files_path(directory, step))? {
                self.remove_unlisted_files(&self.path, &tree)?;
            }
        }
        self.remove_export_entries()
    }

    fn remove_unlisted_files(&self, directory: &Path, tree: &FileTree) -> Result<()> {
        let Some(entries) = tree.entries.as_ref().filter(|_| is_real_directory(directory)) else {
            return Ok(());
        };
        for entry in fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()? {
            match entries.get(entry.file_name().to_string_lossy().as_ref()) {
                Some(subtree) => self.remove_unlisted_files(&entry.path(), subtree)?,
                None => self.launch.writer.remove_entry(&entry.path())?,
            }
        }
        Ok(File::open(directory)?.sync_all()?)
    }

    fn add_files(&self, sources: &[&Path]) -> Result<()> {
        sources.iter().try_for_each(|source| {
            self.copy_results(source, &self.path, copy_file, &self.path)
                .with_context(|| format!("cannot copy {}", source.display()))
        })
    }

    /// The links in `target` are for `final_path`, which is in the run directory.
    fn copy_results(
        &self,
        source: &Path,
        target: &Path,
        copy: fn(&Path, &Path) -> io::Result<()>,
        final_path: &Path,
    ) -> io::Result<()> {
        let parent = final_path.parent().expect("it has a parent").canonicalize()?;
        let new_root = parent.join(final_path.file_name().expect("it has a name"));
        let add_link =
            |link: &Path, path: &Path| symlink(relocate_link(source, link, &new_root)?, path);
        run_in_pool(|| copy_tree(source, target, copy, &add_link))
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
        // A copy of the run directory, as by `scp -r`, has a directory in place of the link.
        Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(link),
        result => {
            Ok(directory.join(result.with_context(|| format!("cannot read {}", link.display()))?))
        }
    }
}

/// The names of the result files at a snapshot, which is all that release `0bea083a` has recorded.
#[derive(Deserialize)]
struct FileTree {
    /// `None` for a file, a link or an unreadable directory, which a fork imports whole.
    entries: Option<BTreeMap<String, FileTree>>,
}

fn is_real_directory(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|metadata| metadata.is_dir())
}

fn get_snapshot_files_path(run_directory: &Path, step: u64) -> PathBuf {
    run_directory.join(RUN_RECORD_DIRECTORY_NAME).join(format!("results-at-step-{step}.json"))
}

/// Each file costs several round trips to shared storage, and hardly any CPU time.
const COPY_THREAD_COUNT: usize = 16;
const SUFFIX: &str = "results";
const EXPORT_DIRECTORY_NAME: &str = "export";
const EXPORT_ENTRY_NAMES: [&str; 4] = ["states", "outputs", "recordings", "run.json"];

fn get_link_path(run_directory: &Path) -> PathBuf {
    fence::get_directory(run_directory).join(RESULTS_DIRECTORY_NAME)
}

/// The pool ends with `copy`, so that a hook that forks inherits no threads of it.
pub(super) fn run_in_pool<T: Send, E: From<io::Error> + Send>(
    copy: impl FnOnce() -> Result<T, E> + Send,
) -> Result<T, E> {
    ThreadPoolBuilder::new()
        .num_threads(COPY_THREAD_COUNT)
        .build()
        .map_err(io::Error::other)?
        .install(copy)
}

/// Adds the entries that the directory `target` lacks, durably. It skips what a hook removes meanwhile.
fn copy_tree(
    source: &Path,
    target: &Path,
    copy: fn(&Path, &Path) -> io::Result<()>,
    add_link: &(dyn Fn(&Path, &Path) -> io::Result<()> + Sync),
) -> io::Result<()> {
    let copy_entry = |source: &Path, target: &Path| {
        let file_type = source.symlink_metadata()?.file_type();
        if let Ok(existing) = target.symlink_metadata() {
            let is_merged = existing.is_dir() && file_type.is_dir();
            if is_merged { copy_tree(source, target, copy, add_link) } else { Ok(()) }
        } else if file_type.is_dir() {
            fs::create_dir(target).and_then(|()| copy_tree(source, target, copy, add_link))
        } else if file_type.is_symlink() {
            add_link(source, target)
        } else if file_type.is_file() {
            copy(source, target)
        } else {
            Ok(())
        }
    };
    let copy_entries = || {
        let names = fs::read_dir(source)?.map(|entry| Ok(entry?.file_name()));
        names.collect::<io::Result<Vec<_>>>()?.into_par_iter().try_for_each(|name| {
            let path = source.join(&name);
            ignore_removal(copy_entry(&path, &target.join(name)), &path)
        })
    };
    ignore_removal(copy_entries(), source)?;
    File::open(target)?.sync_all()
}

/// Like `copy_tree`, but a link that leaves `root` is replaced by a copy of its content, so that no
/// write in `target` changes the source. `ancestors` are the canonical directories in progress.
fn import_tree(root: &Path, target: &Path, ancestors: &[PathBuf]) -> io::Result<()> {
    copy_tree(
        root,
        target,
        import_file,
        &|link, target| match import_link(root, link, ancestors)? {
            ImportedLink::Link(path) => symlink(path, target),
            ImportedLink::File(path) => import_file(&path, target),
            ImportedLink::Directory(path, ancestors) => {
                fs::create_dir(target).and_then(|()| import_tree(&path, target, &ancestors))
            }
            ImportedLink::Omitted => Ok(()),
        },
    )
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

/// The source run may be write-protected, and the hooks must be able to replace their files.
fn import_file(source: &Path, target: &Path) -> io::Result<()> {
    copy_file(source, target)?;
    let mode = target.metadata()?.permissions().mode();
    fs::set_permissions(target, fs::Permissions::from_mode(mode | 0o200))
}

fn link_file(source: &Path, target: &Path) -> io::Result<()> {
    fs::hard_link(source, target)?;
    File::open(target)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn imported_file_is_writable() {
        let [source, target] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let path = source.path().join("summary.txt");
        fs::write(&path, "done").unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o440)).unwrap();
        import_tree(source.path(), target.path(), &[]).unwrap();
        let metadata = target.path().join("summary.txt").metadata().unwrap();
        assert_eq!(metadata.permissions().mode() & 0o777, 0o640);
    }
}
