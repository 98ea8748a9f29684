//! Finds the result files that the driver or its children have open for writing.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

/// Those that have outlasted a wait, as a log does.
static LASTING_FILES: Mutex<BTreeSet<OpenFile>> = Mutex::new(BTreeSet::new());

/// The descriptor's link in `/proc`, and its target.
type OpenFile = (PathBuf, PathBuf);

/// Whether a file in `directory` is open for writing, and has not outlasted an earlier wait.
pub fn has_new_open_file(directory: &Path) -> bool {
    let (files, mut lasting_files) = (list_open_files(directory), lock_lasting_files());
    lasting_files.retain(|file| files.contains(file));
    files.len() > lasting_files.len()
}

/// Call it when a wait has ended in vain.
pub fn ignore_open_files(directory: &Path) {
    *lock_lasting_files() = list_open_files(directory);
}

/// It skips what it cannot read, since processes and descriptors come and go.
fn list_open_files(directory: &Path) -> BTreeSet<OpenFile> {
    let list_paths =
        |path: PathBuf| fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path());
    let (mut files, mut processes) = (BTreeSet::new(), vec![PathBuf::from("/proc/self")]);
    let Ok(directory) = directory.canonicalize() else { return files };
    while let Some(process) = processes.pop() {
        for link in list_paths(process.join("fd")) {
            // The link's permissions show the descriptor's access mode.
            if let Some(target) = fs::read_link(&link).ok().filter(|it| it.starts_with(&directory))
                && link.symlink_metadata().is_ok_and(|it| it.mode() & 0o200 != 0)
            {
                files.insert((link, target));
            }
        }
        for thread in list_paths(process.join("task")) {
            let children = fs::read_to_string(thread.join("children")).unwrap_or_default();
            processes.extend(children.split_whitespace().map(|id| Path::new("/proc").join(id)));
        }
    }
    files
}

fn lock_lasting_files() -> MutexGuard<'static, BTreeSet<OpenFile>> {
    LASTING_FILES.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "the reopened file is ignored")]
    fn file_that_has_outlasted_a_wait_is_new_once_it_is_reopened() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("report.txt");
        let file = fs::File::create(&path).unwrap();
        ignore_open_files(directory.path());
        drop(file);
        let _file = fs::File::create(&path).unwrap();
        assert!(has_new_open_file(directory.path()), "the reopened file is ignored");
    }
}
