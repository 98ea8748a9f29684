//! Keeps a replaced driver, which may be paused at any instruction, from changing the run.
//!
//! A driver links or renames every file from its own staging directory. Its successor first removes
//! that directory, so each later write fails in the file system itself. The driver's clients check
//! the directory too, and the successor takes over every name that they have had.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use seqmail::{ActorId, App, Client, ClusterFile};

use crate::launch::lease::Terms;
use crate::launch::outage::retry_storage_errors;
use crate::launch::output_log::list_streams;
use crate::launch::output_sessions::add_session;
use crate::launch::records::{LaunchDirectory, Outcome};
use crate::launch::shared_file::{Writer, create_directory, list_names, read_text, replace_text};
use crate::launch::snapshots::get_snapshot_directory;

/// A later driver has a greater id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DriverId {
    pub launch: u32,
    pub term: u32,
}

impl DriverId {
    /// Returns the driver's entry in `drivers/` with that `suffix`.
    pub fn get_path(self, run_directory: &Path, suffix: &str) -> PathBuf {
        get_directory(run_directory).join(format!("{}-{}.{suffix}", self.launch, self.term))
    }

    /// Returns the drivers before this one that have an entry in `drivers/`.
    pub fn list_earlier(self, run_directory: &Path) -> Result<BTreeSet<Self>> {
        let parse = |name: &String| {
            let (launch, term) = name.split_once('.')?.0.split_once('-')?;
            Some(Self { launch: launch.parse().ok()?, term: term.parse().ok()? })
        };
        create_directory(&get_directory(run_directory))?;
        let names = list_names(&get_directory(run_directory))?;
        Ok(names.iter().filter_map(parse).filter(|id| *id < self).collect())
    }
}

pub fn get_directory(run_directory: &Path) -> PathBuf {
    run_directory.join("drivers")
}

/// Fences the files of the earlier drivers, and gives `launch` this driver's writer. Returns false
/// if the driver has been replaced or the launch has ended.
pub fn acquire_files(launch: &mut LaunchDirectory, terms: &Terms, term: u32) -> Result<bool> {
    let id = DriverId { launch: launch.number, term };
    let path = id.get_path(&launch.run_directory, STAGING_SUFFIX);
    // Created before the check: either a successor sees it, or the check sees that successor.
    let result = create_directory(&path).and_then(|()| create_linked_staging(launch, id, &path));
    if terms.read_latest()? != term || launch.read::<Outcome>()?.is_some() {
        return Ok(false);
    }
    let linked_directories = result?;
    revoke_earlier_drivers(&launch.run_directory, id)?;
    launch.writer = Writer { staging_directory: Some(path), linked_directories };
    Ok(launch.read::<Outcome>()?.is_none())
}

pub fn revoke_earlier_drivers(run_directory: &Path, id: DriverId) -> Result<()> {
    for earlier in id.list_earlier(run_directory)? {
        let path = earlier.get_path(run_directory, STAGING_SUFFIX);
        revoke_directory(&path, &earlier.get_path(run_directory, "revoked"))
            .with_context(|| format!("cannot remove {}", path.display()))?;
        let Some(token) = read_text(&earlier.get_path(run_directory, TOKEN_SUFFIX))? else {
            continue;
        };
        for directory in list_data_directories(&LaunchDirectory::new(run_directory, id.launch)) {
            let path = get_linked_staging_path(&directory, &token);
            if directory.is_dir() {
                revoke_directory(&path, &path.with_extension("revoked"))
                    .with_context(|| format!("cannot remove {}", path.display()))?;
            }
        }
    }
    Ok(())
}

/// No link or rename reaches another file system, so each directory there gets a staging directory
/// of its own. Its name is random, because another run may have used that directory before.
fn create_linked_staging(
    launch: &LaunchDirectory,
    id: DriverId,
    staging_directory: &Path,
) -> Result<Vec<PathBuf>> {
    let probe = tempfile::NamedTempFile::new_in(staging_directory)?;
    let is_unreachable = |directory: &PathBuf| {
        let link = tempfile::Builder::new().make_in(directory, |path| fs::hard_link(&probe, path));
        link.is_err_and(|error| error.kind() == ErrorKind::CrossesDevices)
    };
    let directories =
        Vec::from_iter(list_data_directories(launch).into_iter().filter(is_unreachable));
    if directories.is_empty() {
        return Ok(Vec::new());
    }
    let token = format!("{:016x}", getrandom::u64()?);
    replace_text(&id.get_path(&launch.run_directory, TOKEN_SUFFIX), &token)?;
    let paths = directories.iter().map(|directory| get_linked_staging_path(directory, &token));
    paths.map(|path| create_directory(&path).map(|()| path)).collect()
}

/// Returns the large directories, which users link to scratch storage.
fn list_data_directories(launch: &LaunchDirectory) -> [PathBuf; 4] {
    [
        launch.get_checkpoint_directory(),
        get_snapshot_directory(&launch.run_directory),
        launch.get_output_directory(),
        launch.get_input_directory(),
    ]
}

fn get_linked_staging_path(directory: &Path, token: &str) -> PathBuf {
    directory.join(format!(".staging-{token}"))
}

/// Makes the clients of this process fail once the driver is replaced. Call it before the first.
pub fn install_client_fence(
    launch: LaunchDirectory,
    cluster: &ClusterFile,
    app: &App,
) -> Result<()> {
    let directory = get_client_directory(&launch);
    create_directory(&directory)?;
    let streams = list_streams(app, &launch.get_output_directory())?;
    Client::set_process_fence(cluster, move |session| {
        let result = retry_storage_errors(|| match session {
            // Registered before its use, so that the successor knows it.
            Some((name, instance)) => {
                let path = directory.join(format!("{:016x}.name", ActorId::for_client(name).key));
                launch.writer.publish_bytes(&path, name.as_bytes())?;
                let stream = streams.iter().find(|stream| stream.client_name == name);
                stream.map_or(Ok(()), |it| add_session(&it.directory, &launch.writer, instance))
            }
            None => launch.check_storage(),
        });
        result.map_err(|error| format!("this driver may have been replaced: {error:#}"))
    });
    Ok(())
}

/// Takes each name that a driver or a hook has had. Call it before this driver's own clients connect.
pub fn fence_earlier_clients(
    launch: &LaunchDirectory,
    cluster: &ClusterFile,
    app: &App,
    timeout: Duration,
) -> Result<()> {
    let directory = get_client_directory(launch);
    for file_name in list_names(&directory)? {
        if let Some(name) = read_text(&directory.join(file_name))? {
            Client::connect_with_timeout(cluster, app, &name, timeout)?;
        }
    }
    Ok(())
}

const STAGING_SUFFIX: &str = "staging";
const TOKEN_SUFFIX: &str = "token";

/// `launch` is the one that holds the cluster's files.
fn get_client_directory(launch: &LaunchDirectory) -> PathBuf {
    launch.get_path().join("clients")
}

/// Leaves an empty file at `path`, so that the directory cannot be created again.
fn revoke_directory(path: &Path, revoked_path: &Path) -> io::Result<()> {
    let ignore_missing = |result: io::Result<()>| match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(())
        }
        result => result,
    };
    loop {
        // An NFS client that has cached the directory can use it under any name, until it is removed.
        match ignore_missing(fs::remove_dir_all(revoked_path)) {
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => continue,
            result => result?,
        }
        if path.is_file() {
            return Ok(());
        }
        // The trailing slash keeps it from moving the file of a concurrent call.
        ignore_missing(fs::rename(path.join(""), revoked_path))?;
        match File::create_new(path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            result => drop(result?),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::launch::lease::Lease;
    use crate::launch::records::{Created, Status};

    /// Claims `term` and starts its driver.
    fn start_driver(run_directory: &Path, term: u32) -> Option<LaunchDirectory> {
        let mut launch = LaunchDirectory::new(run_directory, 1);
        let lease = Lease::new(Terms::open(&launch).unwrap(), "host".to_owned(), Duration::ZERO);
        lease.claim(term).unwrap();
        acquire_files(&mut launch, &lease.terms, term).unwrap().then_some(launch)
    }

    #[test]
    fn replaced_driver_changes_no_file() {
        let directory = tempfile::tempdir().unwrap();
        let (directory, path) = (directory.path(), directory.path().join("file"));
        let first = start_driver(directory, 1).unwrap();
        first.writer.replace_bytes(&path, b"first").unwrap();
        let second = start_driver(directory, 2).unwrap();
        assert!(start_driver(directory, 1).is_none());
        assert!(create_directory(first.writer.staging_directory.as_ref().unwrap()).is_err());
        assert!(first.check_storage().is_err());
        assert!(first.writer.replace_bytes(&path, b"stale").is_err());
        assert!(first.writer.replace_symlink(&path, Path::new("stale")).is_err());
        assert!(first.writer.remove_entry(&path).is_err());
        assert!(first.publish(&Created {}).is_err());
        assert_eq!(fs::read(&path).unwrap(), b"first");

        let (status, message) = (Status::Interrupted, String::new());
        second
            .publish(&Outcome { status, message, is_cluster_needed: false, checkpoint: None })
            .unwrap();
        revoke_earlier_drivers(directory, DriverId { launch: 2, term: 0 }).unwrap();
        assert!(second.writer.remove_entry(&path).is_err());
        assert!(start_driver(directory, 3).is_none());
    }
}
