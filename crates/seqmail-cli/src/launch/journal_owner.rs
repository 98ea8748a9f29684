//! Keeps a copy of a run directory from advancing or deleting the original's journals.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use seqmail::ClusterFile;
use serde::{Deserialize, Serialize};

use super::records::LaunchDirectory;
use super::rendezvous::Registration;
use super::shared_file::{Writer, create_directory, is_same_file, read_record, read_text};

/// Stored beside a host's journals. Both paths are canonical.
#[derive(PartialEq, Serialize, Deserialize)]
struct Owner {
    run_directory: PathBuf,
    /// If this is not where the record is, the journals have been copied or moved with it.
    data_directory: PathBuf,
}

/// Fails if the journals belong to another run directory that still exists. Returns the path of the
/// owner's record, which journals inside `launch`, the cluster's launch, do not need.
pub fn claim_journals(
    launch: &LaunchDirectory,
    registration: &Registration,
    cluster: &ClusterFile,
) -> Result<Option<PathBuf>> {
    let directory = &registration.data_directory;
    let Some(node) = registration.nodes.first().filter(|_| *directory != launch.get_path()) else {
        return Ok(None);
    };
    create_directory(directory)?;
    let resolve = |path: &Path| {
        path.canonicalize().with_context(|| format!("cannot resolve {}", path.display()))
    };
    let own = Owner {
        run_directory: resolve(&launch.run_directory)?,
        data_directory: resolve(directory)?,
    };
    let path = directory.join(format!(".{}.owner", node.format_directory_name(cluster)));
    match read_record::<Owner>(&path)? {
        Some(owner) if owner == own => return Ok(Some(path)),
        Some(owner) if owner.data_directory == own.data_directory => {
            let owner_launch = LaunchDirectory::new(&owner.run_directory, launch.number);
            ensure!(
                read_text(&owner_launch.get_cluster_path())?
                    != read_text(&launch.get_cluster_path())?
                    || is_same_file(
                        &owner.run_directory.metadata()?,
                        &own.run_directory.metadata()?
                    ),
                "run directory {} is a copy of {}, which owns the journals in {}. Copy those too \
                 and pass their copy as --data-dir, or add --abandon to go back to the latest \
                 checkpoint",
                own.run_directory.display(),
                owner.run_directory.display(),
                directory.display()
            );
        }
        _ => {}
    }
    Writer::default().replace_record(&path, &own).map(|()| Some(path))
}
