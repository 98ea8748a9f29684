//! Keeps two processes from using one data directory.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;

use rustix::io::Errno;

use super::{DataDirectoryError, PathContext};
use crate::transport::CloseOnFork;

/// It creates no file, and ends with its process.
pub(super) enum DirectoryLock {
    /// An `flock` on the directory itself.
    File(CloseOnFork<File>),
    /// An abstract socket with the directory's inode in its name, for a file system without
    /// `flock`. It excludes only the processes of this host's network namespace.
    Socket { _socket: CloseOnFork<UnixDatagram> },
}

impl DirectoryLock {
    pub fn acquire(
        path: &Path,
        try_lock: fn(&File) -> Result<(), TryLockError>,
    ) -> Result<Self, DataDirectoryError> {
        let directory = (File::open(path).and_then(|file| CloseOnFork::open(|| Ok(file))))
            .with_path("open", path)?;
        let result = match try_lock(&directory).map_err(io::Error::from) {
            Err(error) if is_unsupported(&error) => bind_socket(&directory),
            result => result.map(|()| Self::File(directory)),
        };
        match result {
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::AddrInUse) => {
                Err(DataDirectoryError::Locked { path: path.into() })
            }
            result => Ok(result.with_path("lock", path)?),
        }
    }
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        // Closing is not enough: a child process shares the descriptor until its `exec`.
        if let Self::File(directory) = self {
            let _ = directory.unlock();
        }
    }
}

/// Lustre returns `ENOSYS` unless it is mounted with `flock`. NFS returns `ENOLCK` without a lock
/// server, and `EBADF` for an exclusive lock on a descriptor that is not open for writing.
fn is_unsupported(error: &io::Error) -> bool {
    let codes = [Errno::NOSYS, Errno::OPNOTSUPP, Errno::NOLCK, Errno::BADF];
    Errno::from_io_error(error).is_some_and(|code| codes.contains(&code))
}

fn bind_socket(directory: &File) -> io::Result<DirectoryLock> {
    let metadata = directory.metadata()?;
    let name = format!("seqmail-data-{}-{}", metadata.dev(), metadata.ino());
    let address = SocketAddr::from_abstract_name(name)?;
    let socket = CloseOnFork::open(|| UnixDatagram::bind_addr(&address))?;
    Ok(DirectoryLock::Socket { _socket: socket })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_without_flock_has_one_holder() {
        let [first, second] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let acquire = |path: &Path| {
            DirectoryLock::acquire(path, |_| Err(TryLockError::Error(Errno::NOSYS.into())))
        };
        let locks = [acquire(first.path()).unwrap(), acquire(second.path()).unwrap()];
        assert!(matches!(acquire(first.path()), Err(DataDirectoryError::Locked { .. })));
        drop(locks);
        acquire(first.path()).unwrap();
    }
}
