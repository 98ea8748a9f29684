//! The directory that holds one local cluster's files.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use tempfile::TempDir;

/// A new, uniquely named directory. Dropping it removes it, and nothing that existed before.
pub struct RunDirectory {
    // Declared first, so that the parents are empty when they are dropped.
    directory: TempDir,
    _created_parents: CreatedParents,
}

impl RunDirectory {
    pub fn create(parent: Option<&Path>) -> Result<Self> {
        let Some(parent) = parent else {
            let candidates = [std::env::temp_dir(), "/var/tmp".into(), ".".into()];
            return (candidates.iter().filter(|path| is_on_local_disk(path)))
                .find_map(|path| Self::create(Some(path)).ok())
                .with_context(|| {
                    format!(
                        "none of {candidates:?} is writable and on a local disk: pass --data-dir"
                    )
                });
        };
        let describe_failure = || format!("cannot create a directory in {}", parent.display());
        let parent = std::path::absolute(parent).with_context(describe_failure)?;
        let missing_parents = parent.ancestors().take_while(|path| !path.exists());
        let created_parents = CreatedParents(missing_parents.map(Path::to_owned).collect());
        let directory = fs::create_dir_all(&parent)
            .and_then(|()| TempDir::with_prefix_in("seqmail-", &parent))
            .with_context(describe_failure)?;
        Ok(Self { directory, _created_parents: created_parents })
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }
}

pub fn is_on_local_disk(path: &Path) -> bool {
    path.is_dir() && !is_in_memory(path) && !is_shared(path)
}

/// A node reports an error in finding out.
pub fn is_shared(path: &Path) -> bool {
    matches!(seqmail::find_shared_file_system(path), Ok(Some(_)))
}

pub fn is_in_memory(path: &Path) -> bool {
    statfs(path).is_ok_and(|status| status.filesystem_type() == TMPFS_MAGIC)
}

/// Innermost first.
struct CreatedParents(Vec<PathBuf>);

impl Drop for CreatedParents {
    fn drop(&mut self) {
        // `remove_dir` fails on a directory that another program has used since, which then stays.
        for path in &self.0 {
            let _ = fs::remove_dir(path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drop_removes_only_what_was_created() {
        let root = TempDir::new().unwrap();
        let existing_file = root.path().join("node-0");
        fs::write(&existing_file, "data").unwrap();
        for parent in [root.path().to_owned(), root.path().join("new/nested")] {
            let directory = RunDirectory::create(Some(&parent)).unwrap();
            fs::write(directory.get_path().join("journal"), "data").unwrap();
        }
        let remaining = fs::read_dir(root.path()).unwrap().map(|entry| entry.unwrap().path());
        assert_eq!(remaining.collect::<Vec<_>>(), [existing_file]);
    }

    #[test]
    fn parent_that_is_a_file_is_an_error() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let error = RunDirectory::create(Some(file.path())).err().unwrap();
        assert!(error.to_string().contains(file.path().to_str().unwrap()), "{error}");
        assert!(file.path().is_file());
    }
}
