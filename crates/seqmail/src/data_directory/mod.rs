//! A node's files: the identity file and the journal's segments. See `docs/internals/journal-format.md`.

mod application;
mod code;
mod file_system;
mod files;
mod identity;
mod lock;
mod segment_reader;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use seqmail_core::format::FORMAT_VERSION;
use seqmail_core::id::{GroupId, NodeId};
use seqmail_core::journal::{JournalError, JournalSummary, summarize_journal};
use seqmail_core::node::Node as Core;
use seqmail_core::turn::{FormatChange, TypeFormats, VoterGroups};

use self::application::ApplicationRecord;
pub(crate) use self::code::CodeEntry;
pub use self::file_system::{check_file_system, find_shared_file_system};
use self::files::TEMPORARY_EXTENSION;
pub(crate) use self::files::{
    PathContext, create_directory, sync_path, write_atomically, write_zeros,
};
use self::identity::{IDENTITY_FILE, Identity};
use self::lock::DirectoryLock;
use self::segment_reader::SegmentReader;
use crate::{App, Placement};

/// In a journal's directory.
pub(crate) const HIGH_WATER_MARK_FILE: &str = "high-water-mark";

/// Checks the journal in the data directory `path` as a starting node would, and changes nothing.
///
/// The node must be stopped. Damage is reported as [`DataDirectoryError::Journal`].
pub fn verify_journal(path: &Path) -> Result<JournalSummary, DataDirectoryError> {
    let lock = DirectoryLock::acquire(path, File::try_lock_shared)?;
    let identity = Identity::load(path)?
        .ok_or_else(|| DataDirectoryError::MissingIdentity { path: path.into() })?;
    let directory = DataDirectory { path: path.into(), identity, _lock: lock };
    summarize_journal(directory.get_node_id(), directory.open_reader()?)
        .map_err(|error| DataDirectoryError::Journal { path: directory.get_journal_path(), error })
}

/// Why a data directory cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum DataDirectoryError {
    #[error("data directory {path} is in use by a running node or a journal check")]
    Locked { path: PathBuf },
    #[error("data directory {path} belongs to cluster {found:016x}, not to {expected:016x}")]
    OtherCluster { path: PathBuf, found: u64, expected: u64 },
    #[error("data directory {path} belongs to application {found:?}, not to {expected:?}")]
    OtherApplication { path: PathBuf, found: String, expected: String },
    #[error(
        "data directory {path} has group {group} with Placement::{found:?}; the placement of a \
         group cannot change, so give the actor type another GROUP"
    )]
    OtherPlacement { path: PathBuf, group: u16, found: Placement },
    #[error(
        "data directory {path} has group {group} with the voter groups {found:?}, and this program \
         has {expected:?}; to change them, write a checkpoint with the earlier program and restore \
         it with this one"
    )]
    OtherVoterGroups { path: PathBuf, group: u16, found: Vec<u16>, expected: Vec<u16> },
    #[error(
        "compared with data directory {path}, this program has {change}. {}. If the run stores no \
         such value, write a checkpoint with the earlier program and restore it with this one",
        change.key.get_remedy()
    )]
    OtherFormat { path: PathBuf, change: FormatChange },
    #[error(
        "this program (code {expected}) differs in {differences} from code {found}, which has run \
         on data directory {path}; start that program, or upgrade with `--upgrade-from {found}` \
         (NodeOptions::code_upgrade)"
    )]
    OtherCode { path: PathBuf, found: String, expected: String, differences: String },
    #[error("{path} has format_version {version}, which this program does not read")]
    UnsupportedCodeRecord { path: PathBuf, version: u32 },
    #[error(
        "data directory {path} is on a shared file system ({file_system}), so its server would \
         hold both copies of a commit; use a local disk, or accept that with \
         --allow-shared-file-system (NodeOptions::allows_shared_file_system)"
    )]
    SharedFileSystem { path: PathBuf, file_system: String },
    #[error(
        "{path} has no identity file but contains {entry}; a new data directory must be missing or \
         empty"
    )]
    NotEmpty { path: PathBuf, entry: PathBuf },
    #[error("{path} is not a data directory: it has no identity file")]
    MissingIdentity { path: PathBuf },
    #[error(
        "identity file {path} is corrupt; if the other machines are intact, move its directory \
         aside and the node rejoins with an empty disk"
    )]
    CorruptIdentity { path: PathBuf },
    #[error(
        "data directory {path} has format version {version}, but this program reads versions \
         up to {FORMAT_VERSION}"
    )]
    UnsupportedVersion { path: PathBuf, version: u32 },
    #[error("{path}: {error}")]
    Journal { path: PathBuf, error: JournalError },
    /// The message names the operation and the path.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// A locked data directory.
pub(crate) struct DataDirectory {
    path: PathBuf,
    identity: Identity,
    _lock: DirectoryLock,
}

impl DataDirectory {
    /// Locks `path`, and formats it under a new `NodeId` if it is missing or empty. A directory
    /// that is refused is left unchanged.
    pub fn open(path: &Path, cluster_id: u64) -> Result<Self, DataDirectoryError> {
        create_directory(path)?;
        let lock = DirectoryLock::acquire(path, File::try_lock)?;
        let identity = match Identity::load(path)? {
            Some(Identity { cluster_id: found, .. }) if found != cluster_id => {
                let path = path.into();
                return Err(DataDirectoryError::OtherCluster { path, found, expected: cluster_id });
            }
            Some(identity) => {
                // The previous process may have died between a rename and its fsync.
                sync_path(path)?;
                identity
            }
            None => {
                check_empty(path)?;
                let identity = Identity::generate(cluster_id)?;
                identity.save(path)?;
                identity
            }
        };
        Ok(Self { path: path.into(), identity, _lock: lock })
    }

    /// Records `app` as the owner, or refuses it and changes nothing. A directory without a journal
    /// takes any application, so starting the wrong program on a new one is harmless.
    pub fn bind_application(&mut self, app: &App, core: &Core) -> Result<(), DataDirectoryError> {
        let mut application = ApplicationRecord::new(app);
        if self.identity.segment_count > 0 {
            let mut recorded = self.identity.application.clone();
            if let Some(table) = core.get_table() {
                recorded.formats.add_missing_keys(&table.inherited_formats);
            }
            application = recorded.merge(application, &self.path)?;
            application = recorded.merge_voter_groups(application, core, &self.path)?;
        }
        // This also raises the format version, so that an earlier release refuses the new batches.
        Ok(self.replace_identity(Identity { application, ..self.identity.clone() })?)
    }

    /// Returns whether each recorded group is placed by a graph.
    pub fn get_placements(&self) -> BTreeMap<GroupId, bool> {
        self.identity.application.is_graph_placed.clone()
    }

    pub fn get_voter_groups(&self) -> VoterGroups {
        self.identity.application.voter_groups.clone()
    }

    pub fn get_formats(&self) -> TypeFormats {
        self.identity.application.formats.clone()
    }

    pub fn get_node_id(&self) -> NodeId {
        self.identity.node_id
    }

    /// A missing file is empty, which recovery reports as damage. Fsyncs first, because recovery
    /// takes all that it sees for durable.
    pub fn open_segments(&self) -> io::Result<SegmentReader> {
        let segment_paths = (0..self.count_segments()?).map(|index| self.get_segment_path(index));
        for path in segment_paths.chain([self.get_journal_path()]) {
            match sync_path(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => result?,
            }
        }
        self.open_reader()
    }

    /// Returns nothing if the file is missing. A cached mark is true even if it is not durable.
    fn read_high_water_mark(&self) -> io::Result<Vec<u8>> {
        let path = self.get_journal_path().join(HIGH_WATER_MARK_FILE);
        match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            result => result.with_path("read", &path),
        }
    }

    /// Takes a new `NodeId` with an empty journal, and returns where the old journal remains.
    ///
    /// A journal's directory is named after its `NodeId`, so this is one atomic file replacement.
    pub fn quarantine(&mut self) -> Result<PathBuf, DataDirectoryError> {
        let damaged_path = self.get_journal_path();
        let application = self.identity.application.clone();
        self.replace_identity(Identity {
            application,
            ..Identity::generate(self.identity.cluster_id)?
        })?;
        Ok(damaged_path)
    }

    /// Returns the path of segment `index`, ready for writes. A new one gets `segment_bytes` zeros.
    pub fn prepare_segment(&mut self, index: u32, segment_bytes: usize) -> io::Result<PathBuf> {
        let path = self.get_segment_path(index);
        if index >= self.identity.segment_count {
            if path.try_exists().with_path("access", &path)? {
                // A crash or a full disk ended an earlier call, possibly before this fsync.
                sync_path(&self.get_journal_path())?;
            } else {
                if index == 0 {
                    create_directory(&self.get_journal_path())?;
                }
                write_zeros(&path, segment_bytes)?;
            }
            self.replace_identity(Identity { segment_count: index + 1, ..self.identity.clone() })?;
        }
        Ok(path)
    }

    fn replace_identity(&mut self, identity: Identity) -> io::Result<()> {
        identity.save(&self.path)?;
        self.identity = identity;
        Ok(())
    }

    fn get_journal_path(&self) -> PathBuf {
        self.path.join(format!("journal-{}", self.identity.node_id))
    }

    pub fn get_segment_path(&self, index: u32) -> PathBuf {
        self.get_journal_path().join(format!("segment-{index:06}"))
    }

    /// Includes the first missing file that the identity lists, and none after it.
    fn count_segments(&self) -> io::Result<u32> {
        let mut count = 0;
        loop {
            let path = self.get_segment_path(count);
            if !path.try_exists().with_path("access", &path)? {
                return Ok(count + u32::from(count < self.identity.segment_count));
            }
            count += 1;
        }
    }

    fn open_reader(&self) -> io::Result<SegmentReader> {
        let paths = (0..self.count_segments()?).map(|index| self.get_segment_path(index));
        SegmentReader::open(paths, self.read_high_water_mark()?)
    }
}

/// Accepts the root of a new file system, and what a crash during formatting leaves.
fn check_empty(path: &Path) -> Result<(), DataDirectoryError> {
    let temporary_identity = Path::new(IDENTITY_FILE).with_extension(TEMPORARY_EXTENSION);
    for entry in fs::read_dir(path).with_path("list", path)? {
        let name = entry.with_path("list", path)?.file_name();
        if name != "lost+found" && name != temporary_identity {
            return Err(DataDirectoryError::NotEmpty { path: path.into(), entry: name.into() });
        }
    }
    Ok(())
}
