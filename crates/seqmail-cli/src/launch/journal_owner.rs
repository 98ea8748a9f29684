//! Keeps a copy of a run directory from advancing or deleting the original's journals.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use seqmail::ClusterFile;
use serde::{Deserialize, Serialize};

use super::records::{Created, LaunchDirectory, Plan, Record};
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
        None if is_registered_directory(launch, &own.data_directory)? => ensure!(
            !is_copy(launch, &directory.join(node.format_directory_name(cluster)))
                .with_context(|| format!("cannot find the owner of {}", directory.display()))?,
            "run directory {} is a copy according to its file times, and an earlier release has \
             not recorded which one owns the journals in {}. Copy those too, or move them if the \
             original is gone, and pass the new directory as --data-dir",
            own.run_directory.display(),
            directory.display()
        ),
        _ => {}
    }
    Writer::default().replace_record(&path, &own).map(|()| Some(path))
}

fn is_registered_directory(launch: &LaunchDirectory, directory: &Path) -> Result<bool> {
    for host in launch.read::<Plan>()?.into_iter().flat_map(|plan| plan.hosts) {
        if let Some(registration) = Registration::read(launch, &host)?
            && registration.data_directory.canonicalize().is_ok_and(|path| path == directory)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The original's plan was created before the cluster was, and before any write to a journal. A copy
/// can preserve the modification times, but not the creation time.
fn is_copy(launch: &LaunchDirectory, node_directory: &Path) -> io::Result<bool> {
    let created_path = launch.get_path().join(Created::FILE_NAME);
    if !node_directory.try_exists()? || !created_path.try_exists()? {
        return Ok(false);
    }
    let plan = launch.get_path().join(Plan::FILE_NAME).metadata()?;
    // NFS has only the inode's change time.
    let change_time = SystemTime::UNIX_EPOCH + Duration::from_secs(plan.ctime().unsigned_abs());
    let max_time = created_path.metadata()?.modified()?.min(find_last_write_time(node_directory)?);
    Ok(plan.created().unwrap_or(change_time) > max_time)
}

fn find_last_write_time(path: &Path) -> io::Result<SystemTime> {
    let mut time = path.symlink_metadata()?.modified()?;
    if path.is_dir() {
        for entry in path.read_dir()? {
            time = time.max(find_last_write_time(&entry?.path())?);
        }
    }
    Ok(time)
}
