//! The id of the one creation that a cluster file belongs to.
//!
//! It is a file beside the cluster file, and its first writer wins. Its name has the cluster id, so it
//! covers edited copies in the same directory, and means nothing to a new cluster file at the same path.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use seqmail_core::id::CreationId;

use crate::ClusterFileError;
use crate::cluster_file::write_new_file;

/// The id and a line ending, with room for what an editor may add.
const MAX_FILE_BYTES: u64 = 64;

/// The cluster file belongs to another creation than a node's data does.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the data is of creation {found} of the cluster, but the cluster file belongs to creation \
     {recorded}{}; if the data is obsolete, move it aside, and if the record is, delete that",
    path.as_ref().map(|path| format!(", as {} records", path.display())).unwrap_or_default()
)]
pub struct OtherCreation {
    found: CreationId,
    recorded: CreationId,
    path: Option<PathBuf>,
}

#[derive(Clone, Default)]
pub(crate) struct CreationRecord(Arc<Record>);

#[derive(Default)]
struct Record {
    /// Unset while the cluster file exists only in memory.
    path: OnceLock<PathBuf>,
    creation_id: OnceLock<CreationId>,
}

impl CreationRecord {
    /// Reads the record once, so that no later start of a client waits for shared storage.
    pub fn load(cluster_path: &Path, cluster_id: u64) -> Result<Self, ClusterFileError> {
        // A cluster file can come from a pipe.
        let Ok(path) = find_record_path(cluster_path, cluster_id) else {
            return Ok(Self::default());
        };
        let creation_id = match read_id(&path) {
            Ok(creation_id) => creation_id.into(),
            Err(error) if error.kind() == ErrorKind::NotFound => OnceLock::new(),
            Err(error) => return Err(ClusterFileError::ReadCreation { path, error }),
        };
        Ok(Self(Arc::new(Record { path: path.into(), creation_id })))
    }

    pub fn get_id(&self) -> Option<CreationId> {
        self.0.creation_id.get().copied()
    }

    /// Fails if another id is recorded. In a read-only directory, only this process keeps the record.
    pub fn save_id(&self, found: CreationId) -> Result<(), OtherCreation> {
        let path = self.0.path.get();
        let recorded = *self.0.creation_id.get_or_init(|| {
            let result = path.map_or(Ok(found), |path| write_id(path, found));
            result.unwrap_or_else(|error| {
                tracing::warn!(?path, %error, "cannot record the creation beside the cluster file");
                found
            })
        });
        if recorded != found {
            return Err(OtherCreation { found, recorded, path: path.cloned() });
        }
        Ok(())
    }

    /// Gives a new cluster file this record. If there was no file before, later ids go beside it.
    pub fn copy_beside(
        &self,
        cluster_path: &Path,
        cluster_id: u64,
    ) -> Result<(), ClusterFileError> {
        let copy = || {
            let path = find_record_path(cluster_path, cluster_id)?;
            self.0.path.get_or_init(|| path.clone());
            self.get_id().map(|creation_id| write_id(&path, creation_id)).transpose().map(drop)
        };
        copy().map_err(|error| ClusterFileError::Write { path: cluster_path.into(), error })
    }
}

/// A run directory's cluster file is a link to that of a launch.
fn find_record_path(cluster_path: &Path, cluster_id: u64) -> io::Result<PathBuf> {
    Ok(cluster_path.canonicalize()?.with_file_name(format!("cluster-{cluster_id:016x}.creation")))
}

fn read_id(path: &Path) -> io::Result<CreationId> {
    let text = io::read_to_string(File::open(path)?.take(MAX_FILE_BYTES))?;
    let digits = text.trim_start_matches('\u{feff}').trim();
    let creation_id = u64::from_str_radix(digits, 16).ok().filter(|_| digits.len() == 16);
    creation_id.map(CreationId).ok_or_else(|| {
        let reason = "expected 16 hexadecimal digits; copy it from another machine, or delete it";
        io::Error::new(ErrorKind::InvalidData, reason)
    })
}

/// Returns the id of the first writer.
fn write_id(path: &Path, creation_id: CreationId) -> io::Result<CreationId> {
    match read_id(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        result => return result,
    }
    // It is no secret, and every reader of the cluster file needs it.
    match write_new_file(path, &format!("{creation_id}\n"), 0o644) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => read_id(path),
        result => result.map(|()| creation_id),
    }
}
