//! Files that several machines read and write on shared storage, without locks.
//!
//! A file is complete before it has a name, and the first writer of a name wins. That needs only
//! `link`, which is atomic on NFS too.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::{NamedTempFile, PersistError, TempDir};

/// Writes each file under a temporary name, and then links or renames it.
#[derive(Clone, Debug, Default)]
pub struct Writer {
    /// Where the temporary files are, by default next to their targets. Every write fails once this
    /// directory is gone, which fences a driver.
    pub staging_directory: Option<PathBuf>,
    /// Each replaces it for the targets below its parent, which is on another file system.
    pub linked_directories: Vec<PathBuf>,
}

impl Writer {
    /// Returns false, and changes nothing, if `path` exists.
    pub fn publish_record(&self, path: &Path, record: &impl Serialize) -> Result<bool> {
        self.publish_bytes(path, format_record(record)?.as_bytes())
    }

    pub fn replace_record(&self, path: &Path, record: &impl Serialize) -> Result<()> {
        self.replace_bytes(path, format_record(record)?.as_bytes())
    }

    pub fn publish_bytes(&self, path: &Path, bytes: &[u8]) -> Result<bool> {
        let persist = |file: NamedTempFile| accept_own_link(file.persist_noclobber(path), path);
        match self.write_file(path, bytes, persist) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
            result => result.map(|()| true).with_context(|| describe_write(path)),
        }
    }

    pub fn replace_bytes(&self, path: &Path, bytes: &[u8]) -> Result<()> {
        self.write_file(path, bytes, |file| Ok(file.persist(path)?))
            .with_context(|| describe_write(path))
    }

    pub fn replace_symlink(&self, path: &Path, target: &Path) -> Result<()> {
        let create = |link: &Path| symlink(target, link);
        (tempfile::Builder::new().make_in(self.get_staging_directory(path), create))
            .and_then(|link| Ok(link.persist(path)?))
            .and_then(|()| sync_parent(path))
            .with_context(|| describe_write(path))
    }

    /// Removes a file, a link or a directory in one step, if it exists.
    pub fn remove_entry(&self, path: &Path) -> Result<()> {
        let remove = || {
            let directory = match self.create_temporary_directory(path) {
                // A full file system has no room for it.
                Err(_) if path.is_file() && self.staging_directory.is_some() => {
                    let removed = self.get_staging_directory(path).join("removed");
                    return fs::rename(path, &removed).and_then(|()| fs::remove_file(removed));
                }
                result => result?,
            };
            match fs::rename(path, directory.path().join("removed")) {
                Err(_) if !path.is_symlink() && !path.try_exists()? => Ok(()),
                result => result,
            }
        };
        remove().with_context(|| format!("cannot remove {}", path.display()))
    }

    /// Writes a temporary file as if for `directory`. Unlike a lookup, that is never cached.
    pub fn check_write(&self, directory: &Path) -> Result<()> {
        let directory = self.staging_directory.as_deref().unwrap_or(directory);
        let write = |mut file: NamedTempFile| file.write_all(b"\n").and(file.as_file().sync_data());
        NamedTempFile::new_in(directory).and_then(write).with_context(|| describe_write(directory))
    }

    /// Returns a directory whose entries can be linked or renamed to `target`.
    pub fn create_temporary_directory(&self, target: &Path) -> io::Result<TempDir> {
        TempDir::new_in(self.get_staging_directory(target))
    }

    fn write_file(
        &self,
        path: &Path,
        bytes: &[u8],
        persist: impl FnOnce(NamedTempFile) -> io::Result<File>,
    ) -> io::Result<()> {
        // The umask applies, as for any file.
        let mut file = (tempfile::Builder::new().permissions(Permissions::from_mode(0o666)))
            .tempfile_in(self.get_staging_directory(path))?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        persist(file)?;
        sync_parent(path)
    }

    fn get_staging_directory<'a>(&'a self, target: &'a Path) -> &'a Path {
        let linked = self.linked_directories.iter().find(|it| target.starts_with(get_parent(it)));
        linked.or(self.staging_directory.as_ref()).map_or(get_parent(target), PathBuf::as_path)
    }
}

/// Returns false, and changes nothing, if `path` exists.
pub fn publish_record(path: &Path, record: &impl Serialize) -> Result<bool> {
    Writer::default().publish_record(path, record)
}

pub fn publish_text(path: &Path, text: &str) -> Result<bool> {
    Writer::default().publish_bytes(path, text.as_bytes())
}

pub fn replace_text(path: &Path, text: &str) -> Result<()> {
    Writer::default().replace_bytes(path, text.as_bytes())
}

pub fn read_record<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let parse = |text: String| {
        // The version comes first, because another version may have other keys.
        let Version { format_version } = serde_json::from_str(&text)?;
        ensure!(
            (FORMAT_VERSION..=MAX_FORMAT_VERSION).contains(&format_version),
            "format_version is {format_version}, but this program reads up to version {MAX_FORMAT_VERSION}"
        );
        Ok(serde_json::from_str(&text)?)
    };
    read_text(path)?.map(parse).transpose().with_context(|| format!("invalid {}", path.display()))
}

pub fn read_text(path: &Path) -> Result<Option<String>> {
    // An NFS client caches a failed lookup until it revalidates the directory, as `open` does.
    match File::open(get_parent(path)).and_then(|_| fs::read_to_string(path)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}

pub fn list_names(directory: &Path) -> Result<BTreeSet<String>> {
    let list = || -> io::Result<_> {
        let entries = fs::read_dir(directory)?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    };
    list().with_context(|| format!("cannot list {}", directory.display()))
}

/// Returns each `N` for which `directory` has an entry `{prefix}N{suffix}`.
pub fn list_numbers(directory: &Path, prefix: &str, suffix: &str) -> Result<BTreeSet<u32>> {
    let parse = |name: String| name.strip_prefix(prefix)?.strip_suffix(suffix)?.parse().ok();
    Ok(list_names(directory)?.into_iter().filter_map(parse).collect())
}

/// Gives `source` the name `target` unless that exists, or copies it from another file system.
pub fn link_file(source: &Path, target: &Path) -> Result<()> {
    let copy_file = |_| {
        let mut copy = tempfile::NamedTempFile::new_in(get_parent(target))?;
        io::copy(&mut File::open(source)?, copy.as_file_mut())?;
        copy.as_file().set_permissions(source.metadata()?.permissions())?;
        copy.as_file().sync_all()?;
        fs::hard_link(copy.path(), target)
    };
    let ignore_existing = |error| if target.exists() { Ok(()) } else { Err(error) };
    (fs::hard_link(source, target).or_else(ignore_existing).or_else(copy_file))
        .or_else(ignore_existing)
        .and_then(|()| sync_parent(target))
        .with_context(|| format!("cannot copy {} to {}", source.display(), target.display()))
}

pub fn create_directory(path: &Path) -> Result<()> {
    (fs::create_dir_all(path).and_then(|()| sync_parent(path)))
        .with_context(|| format!("cannot create directory {}", path.display()))
}

/// If `path` is missing, creates it for its owner only. Its parents get the default mode.
pub fn create_private_directory(path: &Path) -> Result<()> {
    (fs::create_dir_all(get_parent(path)))
        .and_then(|()| DirBuilder::new().recursive(true).mode(0o700).create(path))
        .with_context(|| format!("cannot create directory {}", path.display()))?;
    create_directory(path)
}

pub const FORMAT_VERSION: u32 = 1;
/// It has the same layout, and keeps release `0bea083a` from changing the run.
pub const MAX_FORMAT_VERSION: u32 = 2;

#[derive(Deserialize)]
struct Version {
    format_version: u32,
}

#[derive(Serialize)]
struct RecordFile<T> {
    format_version: u32,
    #[serde(flatten)]
    record: T,
}

fn format_record(record: &impl Serialize) -> Result<String> {
    format_versioned_record(record, FORMAT_VERSION)
}

pub fn format_versioned_record(record: &impl Serialize, format_version: u32) -> Result<String> {
    Ok(serde_json::to_string_pretty(&RecordFile { format_version, record })? + "\n")
}

pub fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(get_parent(path))?.sync_all()
}

pub fn is_same_file(first: &fs::Metadata, second: &fs::Metadata) -> bool {
    (first.dev(), first.ino()) == (second.dev(), second.ino())
}

fn accept_own_link(result: Result<File, PersistError>, path: &Path) -> io::Result<File> {
    result.or_else(|PersistError { error, file }| {
        seqmail::accept_own_link(error, file.path(), path).map(|()| file.into_file())
    })
}

fn describe_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

fn get_parent(path: &Path) -> &Path {
    path.parent().map_or(path, |parent| if parent == "" { Path::new(".") } else { parent })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_concurrent_writer_wins_and_no_reader_sees_a_partial_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = &directory.path().join("file");
        let results = std::thread::scope(|scope| {
            let writers = ["a", "b", "c", "d"].map(|letter| {
                scope.spawn(move || {
                    let is_winner = publish_text(path, &letter.repeat(100_000)).unwrap();
                    (is_winner, read_text(path).unwrap().unwrap())
                })
            });
            writers.map(|writer| writer.join().unwrap())
        });
        assert_eq!(results.iter().filter(|(is_winner, _)| *is_winner).count(), 1);
        assert!(results.iter().all(|(_, text)| text.len() == 100_000 && *text == results[0].1));
        assert_eq!(list_names(directory.path()).unwrap(), ["file".to_owned()].into());
    }

    #[test]
    fn repeated_link_is_a_success_only_for_its_own_writer() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        let [winner, loser] = [(); 2].map(|()| NamedTempFile::new_in(&directory).unwrap());
        fs::hard_link(&winner, &path).unwrap();
        accept_own_link(winner.persist_noclobber(&path), &path).unwrap();
        let error = accept_own_link(loser.persist_noclobber(&path), &path).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::AlreadyExists);
    }

    #[test]
    fn record_of_another_version_is_an_error() {
        let file = NamedTempFile::new().unwrap();
        fs::write(&file, r#"{"format_version": 3}"#).unwrap();
        let error = read_record::<serde_json::Value>(file.path()).unwrap_err();
        assert!(format!("{error:#}").contains("format_version is 3"), "{error:#}");
    }
}
