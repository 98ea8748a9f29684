//! Where nodes listen whose IP address has changed since the cluster was created.
//!
//! The protocol knows a node by its first address, so only the transport follows the change. Each
//! redirect is an empty file `FIRST=CURRENT` in a directory beside the cluster file. Every host
//! therefore writes its own without a lock, and one listing reads them all.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use crate::thread_failure::report_thread_failure;

/// Has the format's version.
const DIRECTORY_EXTENSION: &str = "redirects-1";
/// A dial lists the directory again if the last listing is older than this.
const MAX_LISTING_AGE: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub struct Redirects(Arc<Mutex<Listing>>);

#[derive(Default)]
struct Listing {
    directory: PathBuf,
    addresses: BTreeMap<String, String>,
    /// `None` without a directory, and while a thread lists it.
    time: Option<Instant>,
}

impl Redirects {
    pub fn load(cluster_path: &Path) -> Self {
        // A run directory's cluster file is a link to that of a launch.
        let Ok(path) = cluster_path.canonicalize() else { return Self::default() };
        let redirects = Self::default();
        redirects.lock_listing().directory = path.with_extension(DIRECTORY_EXTENSION);
        redirects.refresh_listing();
        redirects
    }

    /// Replaces the redirect of `address`. `current_address` may be `address` itself.
    pub fn save(cluster_path: &Path, address: &str, current_address: &str) -> io::Result<()> {
        let directory = cluster_path.with_extension(DIRECTORY_EXTENSION);
        let get_path = |target: &str| directory.join(format!("{address}={target}"));
        if let Some(previous) = list_redirects(&directory)?.get(address) {
            fs::rename(get_path(previous), get_path(current_address))?;
        } else if address != current_address {
            fs::create_dir_all(&directory)?;
            File::create(get_path(current_address))?;
        }
        Ok(())
    }

    /// Never waits for the file system, which may be shared storage that hangs.
    pub fn get_current_address(&self, address: &str) -> String {
        let mut listing = self.lock_listing();
        if let Some(time) = listing.time.take_if(|time| time.elapsed() > MAX_LISTING_AGE) {
            let (builder, redirects) = (thread::Builder::new(), self.clone());
            let refresh = move || redirects.refresh_listing();
            listing.time = builder
                .name("seqmail-resolve".into())
                .spawn(refresh)
                .inspect_err(report_thread_failure)
                .err()
                .map(|_| time);
        }
        listing.addresses.get(address).map_or(address, String::as_str).to_owned()
    }

    fn refresh_listing(&self) {
        let directory = self.lock_listing().directory.clone();
        let result = list_redirects(&directory);
        let mut listing = self.lock_listing();
        listing.time = Some(Instant::now());
        // After an error, the last listing stays in use.
        listing.addresses.extend(result.unwrap_or_default());
    }

    fn lock_listing(&self) -> MutexGuard<'_, Listing> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn list_redirects(directory: &Path) -> io::Result<BTreeMap<String, String>> {
    // An NFS client caches a failed lookup until it revalidates the parent, as `open` does.
    let parent = directory.parent().unwrap_or(directory);
    let entries = match File::open(parent).and_then(|_| fs::read_dir(directory)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(BTreeMap::new()),
        result => result?.collect::<io::Result<Vec<_>>>()?,
    };
    let parse = |entry: fs::DirEntry| {
        let name = entry.file_name().into_string().ok()?;
        name.split_once('=').map(|(first, current)| (first.to_owned(), current.to_owned()))
    };
    Ok(entries.into_iter().filter_map(parse).collect())
}
