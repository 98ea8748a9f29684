//! Durable file operations whose errors name the path.

use std::fs::{self, DirBuilder, File};
use std::io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{self, Path};

use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

/// Marks a file that [`write_atomically`] has not finished.
pub(super) const TEMPORARY_EXTENSION: &str = "tmp";

pub(crate) trait PathContext<T> {
    /// Prefixes an error with "cannot `action` `path`", keeping its kind.
    fn with_path(self, action: &str, path: &Path) -> io::Result<T>;
}

impl<T> PathContext<T> for io::Result<T> {
    fn with_path(self, action: &str, path: &Path) -> io::Result<T> {
        self.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot {action} {}: {error}", path.display()))
        })
    }
}

/// Fsyncs a file or a directory.
pub(crate) fn sync_path(path: &Path) -> io::Result<()> {
    File::open(path).and_then(|file| file.sync_all()).with_path("fsync", path)
}

/// Creates `path` and its missing ancestors for their owner only, and makes its name durable.
pub(crate) fn create_directory(path: &Path) -> io::Result<()> {
    let path = path::absolute(path).with_path("create directory", path)?;
    let result = DirBuilder::new().recursive(true).mode(0o700).create(&path);
    result.with_path("create directory", &path)?;
    // Existing directories count too: neither `mkdir` nor the launcher has synced their parents.
    let path = path.canonicalize().with_path("resolve", &path)?;
    let get_device = |path: &Path| path.metadata().map(|metadata| metadata.dev()).ok();
    let parents = path.ancestors().skip(1);
    for parent in parents.take_while(|parent| get_device(parent) == get_device(&path)) {
        match sync_path(parent) {
            // It belongs to another user, or is outside a writable mount, so it is not new.
            Err(error) if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem) => break,
            result => result?,
        }
    }
    Ok(())
}

/// Creates or replaces `path` durably. A crash leaves either the old content or all of the new.
pub(crate) fn write_atomically(
    path: &Path,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    let temporary_path = path.with_extension(TEMPORARY_EXTENSION);
    let result = File::create(&temporary_path).and_then(|mut file| {
        write_content(&mut file)?;
        file.sync_all()?;
        fs::rename(&temporary_path, path)
    });
    if result.is_err() {
        // A partial allocation would keep a nearly full disk completely full.
        let _ = fs::remove_file(&temporary_path);
    }
    result.with_path("write", path)?;
    sync_path(path.parent().expect("a file path has a parent"))
}

/// Creates or replaces `path`, as [`write_atomically`] does, with `length` allocated zeros.
pub(crate) fn write_zeros(path: &Path, length: usize) -> io::Result<()> {
    write_atomically(path, |file| allocate_file(file, length as u64))
}

/// Extends the empty `file` to `length` zeros, so that later writes need no more space.
pub(super) fn allocate_file(file: &mut File, length: u64) -> io::Result<()> {
    match rustix::io::retry_on_intr(|| fallocate(&*file, FallocateFlags::empty(), 0, length)) {
        Err(Errno::OPNOTSUPP) => io::copy(&mut io::repeat(0).take(length), file).map(drop),
        result => Ok(result?),
    }
}
