//! The errors of checkpoints, restores, audits and exports.

use std::io;
use std::path::PathBuf;

use seqmail_core::checkpoint::{FileError, Mismatch, ValidationError};
use seqmail_core::format::DecodeError;
use seqmail_core::placement::Divergence;

use crate::{ClientError, FormatChange};

#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum CheckpointError {
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The message names the path.
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the cluster lost a node during each of {0} attempts to read a snapshot")]
    Unstable(u32),
    #[error("a node sent an invalid snapshot: {0}")]
    MalformedSnapshot(DecodeError),
    #[error("the run's state is wrong, and can only be exported: {0}")]
    LostCommits(Divergence),
    #[error("the run conflicts with generation {0}; see `status`")]
    Conflict(u64),
    #[error("node {address} failed its check: {message}")]
    FailedCheck { address: String, message: String },
    #[error("directory {0} has no checkpoint")]
    NotFound(PathBuf),
    #[error("cannot read checkpoint {path}: {error}")]
    File { path: PathBuf, error: FileError },
    #[error("checkpoint {0} was replaced while it was being read")]
    Replaced(PathBuf),
    #[error("cannot resume checkpoint {path}: {error}")]
    Invalid { path: PathBuf, error: ValidationError },
    #[error(
        "checkpoint {path} is restored, but the run stays stopped, because its audit found \
         {mismatch_count} mismatches. The first: {first_mismatch}"
    )]
    Unbalanced { path: PathBuf, mismatch_count: u64, first_mismatch: Box<Mismatch> },
    #[error("the run belongs to application {found:?}, not {expected:?}")]
    OtherApplication { found: String, expected: String },
    #[error("this program has {0}; read the run with the program that has written it")]
    OtherFormat(#[from] FormatChange),
    #[error(
        "cannot restore checkpoint {0}: the nodes already hold a run, and must be empty. If an \
         interrupted restore has created that run, it is complete"
    )]
    ClusterExists(PathBuf),
    #[error("the cluster is being restored from another checkpoint than {0}")]
    OtherRestore(PathBuf),
    #[error("the cluster is being restored, and runs once the restore is repeated to its end")]
    RestoreIncomplete,
}
