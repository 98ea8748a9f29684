//! Keeps a copy of a run directory from advancing or deleting the original's journals.

use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use seqmail::ClusterFile;
use serde::{Deserialize, Serialize};

use super::records::{Created, LaunchDirectory, Plan, Record};
use super::rendezvous::Registration;
use super::shared_file::{Writer, create_directory, is_same_file, read_record, read_text};

/// Stored beside a host's journals. Both paths are canonical. The inode numbers survive a rename,
/// and unlike device numbers a reboot.
#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Owner {
    run_directory: PathBuf,
    run_inode: u64,
    /// If neither this nor `data_inode` is where the record is, the journals are a copy.
    data_directory: PathBuf,
    data_inode: u64,
    /// The run directory has created the journals, or contains them.
    may_delete: bool,
}

pub struct JournalClaim {
    /// The path of the owner's record, which journals inside the cluster's launch do not need.
    pub owner_path: Option<PathBuf>,
    /// If false, another run directory may need the journals.
    pub may_delete: bool,
}

/// Fails if the journals are known to belong to another run directory than that of `launch`, the
/// cluster's launch.
pub fn claim_journals(
    launch: &LaunchDirectory,
    registration: &Registration,
    cluster: &ClusterFile,
) -> Result<JournalClaim> {
    let directory = &registration.data_directory;
    let Some(node) = registration.nodes.first().filter(|_| *directory != launch.get_path()) else {
        return Ok(JournalClaim { owner_path: None, may_delete: true });
    };
    create_directory(directory)?;
    let resolve = |path: &Path| {
        (path.metadata().and_then(|metadata| Ok((path.canonicalize()?, metadata.ino()))))
            .with_context(|| format!("cannot resolve {}", path.display()))
    };
    let (run_directory, run_inode) = resolve(&launch.run_directory)?;
    let (data_directory, data_inode) = resolve(directory)?;
    let mut has_journals = false;
    for node in &registration.nodes {
        has_journals |= directory.join(node.format_directory_name(cluster)).try_exists()?;
    }
    let is_inside = data_directory.starts_with(&run_directory);
    let may_delete = is_inside || !has_journals;
    let mut own = Owner { run_directory, run_inode, data_directory, data_inode, may_delete };
    let path = directory.join(format!(".{}.owner", node.format_directory_name(cluster)));
    let recorded_owner = read_record::<Owner>(&path)?;
    match &recorded_owner {
        _ if is_inside => {}
        Some(owner) => {
            ensure!(
                (owner.data_directory != own.data_directory && owner.data_inode != data_inode)
                    || !is_copy_of_owner(launch, owner)?,
                "run directory {} is a copy of {}, which owns the journals in {} and may have been \
                 renamed, or was moved from there to another file system. Copy those too and pass their copy as --data-dir, or add --abandon to go \
                 back to the latest checkpoint",
                own.run_directory.display(),
                owner.run_directory.display(),
                directory.display()
            );
            own.may_delete |= owner.may_delete && owner.run_inode == run_inode;
        }
        // Without creation times, only another path shows that the journals are a copy.
        None if directory.metadata()?.created().is_ok()
            || is_registered_directory(launch, &own.data_directory)? =>
        {
            ensure!(
                !is_copy(launch, &directory.join(node.format_directory_name(cluster)))
                    .with_context(|| format!("cannot find the owner of {}", directory.display()))?,
                "run directory {} is a copy according to its file times, and an earlier release has \
             not recorded which one owns the journals in {}. Copy those too, and pass their \
             copy as --data-dir",
                own.run_directory.display(),
                directory.display()
            )
        }
        None => {}
    }
    if recorded_owner.as_ref() != Some(&own) {
        Writer::default().replace_record(&path, &own)?;
    }
    Ok(JournalClaim { owner_path: Some(path), may_delete: own.may_delete })
}

fn is_copy_of_owner(launch: &LaunchDirectory, owner: &Owner) -> Result<bool> {
    let own = launch.run_directory.metadata()?;
    let owner_launch = LaunchDirectory::new(&owner.run_directory, launch.number);
    if read_text(&owner_launch.get_cluster_path())? == read_text(&launch.get_cluster_path())? {
        // At the owner's path, it may be a restored backup, or stand beside the renamed original.
        let is_original = |entry: fs::DirEntry| entry.ino() == owner.run_inode;
        let mut siblings = fs::read_dir(owner.run_directory.join("..")).into_iter().flatten();
        return Ok(!is_same_file(&owner.run_directory.metadata()?, &own)
            || own.ino() != owner.run_inode && siblings.any(|it| it.is_ok_and(is_original)));
    }
    // A move to another file system looks like a copy of the renamed original.
    Ok(own.ino() != owner.run_inode)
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
/// can preserve the modification times, but not the creation time. Returns false if the journals are
/// a copy too, as after a restore of both.
fn is_copy(launch: &LaunchDirectory, node_directory: &Path) -> io::Result<bool> {
    let created_path = launch.get_path().join(Created::FILE_NAME);
    if !node_directory.try_exists()? || !created_path.try_exists()? {
        return Ok(false);
    }
    let plan = launch.get_path().join(Plan::FILE_NAME).metadata()?;
    // NFS has only the inode's change time.
    let change_time = SystemTime::UNIX_EPOCH + Duration::from_secs(plan.ctime().unsigned_abs());
    let max_time = created_path.metadata()?.modified()?.min(find_last_write_time(node_directory)?);
    let is_newer = |path: &Path| {
        path.metadata().map(|metadata| metadata.created().is_ok_and(|time| time > max_time))
    };
    // A hard link has the original's creation time, but its directory does not.
    Ok((plan.created().unwrap_or(change_time) > max_time || is_newer(&launch.get_path())?)
        && !is_newer(node_directory)?)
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
