//! Numbers the checkpoints of a directory, and publishes each atomically.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, ErrorKind, IntoInnerError, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use seqmail_core::checkpoint::{
    CheckpointReader, CheckpointWriter, Entry, Extent, ExtentSize, FileError, Manifest, SharedFile,
};
use tempfile::{NamedTempFile, TempPath};

use super::{Checkpoint, build_shared_file};
use crate::data_directory::{PathContext, create_directory, sync_path};

const PREFIX: &str = "checkpoint-";
const EXTENSION: &str = "seqmail";
const PARTIAL_EXTENSION: &str = "partial";
/// A partial file that has not changed for this long has lost its writer.
const ABANDONED_FILE_AGE: Duration = Duration::from_secs(600);
/// The largest page size. An NFS client may write a whole page, so no two hosts share one.
const EXTENT_ALIGNMENT: u64 = 64 << 10;
const CUT_STARTED: &str = "a cut has started";

/// A checkpoint that is being written. Dropping it removes its file.
pub(crate) struct PendingCheckpoint {
    partial_path: TempPath,
    number: u64,
    path: PathBuf,
    /// `None` before the first cut, and after `finish_cut`.
    writer: Option<CheckpointWriter<BufWriter<File>>>,
    manifest: Option<Manifest>,
    /// What the nodes have reported, by the extent's offset.
    extent_checksums: BTreeMap<u64, u64>,
}

impl PendingCheckpoint {
    /// Takes the directory's next number.
    pub fn create(directory: &Path) -> io::Result<Self> {
        let mut number = find_last_number(directory)?;
        loop {
            number += 1;
            let name = format!("{PREFIX}{number:06}.{PARTIAL_EXTENSION}");
            let file =
                match tempfile::Builder::new().prefix(&name).rand_bytes(0).tempfile_in(directory) {
                    Err(error) if error.kind() == ErrorKind::AlreadyExists => continue,
                    result => result.with_path("write to directory", directory)?,
                };
            // Another writer may have published this number since the listing.
            let path = build_path(directory, number);
            if !path.try_exists().with_path("read", &path)? {
                return Ok(Self {
                    partial_path: file.into_temp_path(),
                    number,
                    path,
                    writer: None,
                    manifest: None,
                    extent_checksums: BTreeMap::new(),
                });
            }
        }
    }

    /// Replaces the file of any earlier cut, to which a delayed node may still write.
    pub fn start_cut(&mut self, manifest: Manifest) -> io::Result<SharedFile> {
        self.writer = None;
        self.extent_checksums.clear();
        let directory = self.path.parent().expect("a file path has a parent");
        let writer = NamedTempFile::new_in(directory).and_then(|file| {
            let file = file.persist(&self.partial_path)?;
            let mut writer = CheckpointWriter::new(BufWriter::new(file), &manifest)?;
            // Other hosts must see the manifest.
            writer.get_output().flush()?;
            writer.get_output().get_ref().sync_data().map(|()| writer)
        });
        self.writer = Some(writer.with_path("write", &self.path)?);
        build_shared_file(&self.partial_path, self.manifest.insert(manifest))
    }

    pub fn write_records(&mut self, records: &[u8]) -> io::Result<()> {
        let writer = self.writer.as_mut().expect(CUT_STARTED);
        writer.write_records(records).with_path("write", &self.path)
    }

    pub fn reserve_extent(&mut self, size: ExtentSize) -> io::Result<Extent> {
        let writer = self.writer.as_mut().expect(CUT_STARTED);
        writer.reserve_extent(size, EXTENT_ALIGNMENT).with_path("write", &self.path)
    }

    pub fn add_written_extent(&mut self, extent: Extent, checksum: u64) {
        self.extent_checksums.insert(extent.offset, checksum);
    }

    /// Makes the file durable. Returns false if it lacks what the nodes have written, as on a file
    /// system where each writer uploads the whole file.
    pub fn finish_cut(&mut self) -> io::Result<bool> {
        let result =
            self.writer.take().expect(CUT_STARTED).finish().and_then(|output| {
                output.into_inner().map_err(IntoInnerError::into_error)?.sync_all()
            });
        result.with_path("write", &self.path)?;
        Ok(self.extent_checksums.is_empty()
            || self.read_extent_checksums().is_ok_and(|found| found == self.extent_checksums))
    }

    fn read_extent_checksums(&self) -> Result<BTreeMap<u64, u64>, FileError> {
        let (mut reader, _) = CheckpointReader::new(File::open(&self.partial_path)?)?;
        let mut checksums = BTreeMap::new();
        while let Some(entry) = reader.skip_to_entry()? {
            if let Entry::Extent(extent) = entry {
                checksums.insert(extent.offset, reader.read_extent_checksum(extent)?);
            }
        }
        Ok(checksums)
    }

    /// Gives the finished file its final name, durably. It never replaces another file.
    pub fn publish(self) -> io::Result<Checkpoint> {
        let (path, manifest) = (&self.path, self.manifest.expect(CUT_STARTED));
        let result = self.partial_path.persist_noclobber(path);
        (result.or_else(|it| accept_own_link(it.error, &it.path, path)))
            .with_path("write", path)?;
        let directory = path.parent().expect("a file path has a parent");
        sync_path(directory)?;
        if let Err(error) = remove_abandoned_files(directory, self.number) {
            tracing::warn!(%error, "cannot remove the partial file of an earlier checkpoint");
        }
        Ok(Checkpoint { path: self.path, manifest })
    }
}

impl Checkpoint {
    /// Adds this file to `directory` as its newest checkpoint, by a hard link.
    pub fn link_into(&self, directory: &Path) -> io::Result<Self> {
        create_directory(directory)?;
        loop {
            let path = build_path(directory, find_last_number(directory)? + 1);
            let result = fs::hard_link(&self.path, &path);
            match result.or_else(|error| accept_own_link(error, &self.path, &path)) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => continue,
                result => result.with_path("write", &path)?,
            }
            sync_path(directory)?;
            return Ok(Self { path, manifest: self.manifest.clone() });
        }
    }
}

/// Returns `error`, that of a link from `source` to `target`, unless that link exists. An NFS client
/// repeats a `link` whose reply was lost, and then reports `EEXIST` to the winner.
#[doc(hidden)]
pub fn accept_own_link(error: io::Error, source: &Path, target: &Path) -> io::Result<()> {
    let identify = |path: &Path| path.symlink_metadata().map(|it| (it.dev(), it.ino())).ok();
    let is_own = error.kind() == ErrorKind::AlreadyExists
        && identify(source).is_some_and(|source| identify(target) == Some(source));
    if is_own { Ok(()) } else { Err(error) }
}

/// Creates `directory`, and fails if it cannot be written, before the cluster is disturbed.
pub(crate) fn prepare_directory(directory: &Path) -> io::Result<()> {
    create_directory(directory)?;
    tempfile::tempfile_in(directory).map(drop).with_path("write to directory", directory)
}

pub(super) fn find_newest_file(directory: &Path) -> io::Result<Option<PathBuf>> {
    let files = match list_files(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        result => result?,
    };
    let complete =
        files.into_iter().filter(|(_, path)| path.extension() == Some(EXTENSION.as_ref()));
    Ok(complete.max().map(|(_, path)| path))
}

/// Removes old partial files below `published_number`, which no later checkpoint can take.
fn remove_abandoned_files(directory: &Path, published_number: u64) -> io::Result<()> {
    for (number, path) in list_files(directory)? {
        if number < published_number
            && path == build_path(directory, number).with_extension(PARTIAL_EXTENSION)
            && let Ok(modified_at) = fs::metadata(&path).and_then(|metadata| metadata.modified())
            && modified_at.elapsed().is_ok_and(|age| age >= ABANDONED_FILE_AGE)
        {
            fs::remove_file(&path).with_path("remove", &path)?;
        }
    }
    Ok(())
}

fn build_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{PREFIX}{number:06}.{EXTENSION}"))
}

fn find_last_number(directory: &Path) -> io::Result<u64> {
    Ok(list_files(directory)?.into_iter().map(|(number, _)| number).max().unwrap_or(0))
}

/// Returns the numbered files, partial ones included.
fn list_files(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory).with_path("list", directory)? {
        let path = entry.with_path("list", directory)?.path();
        let digits = path.file_stem().and_then(|stem| stem.to_str()?.strip_prefix(PREFIX));
        let number = digits.and_then(|digits| digits.parse::<u32>().ok());
        files.extend(number.map(|number| (number.into(), path)));
    }
    Ok(files)
}

#[cfg(test)]
mod tests {
    use seqmail_core::placement::ShardMap;

    use super::*;

    fn build_manifest(checkpoint_id: u64) -> Manifest {
        let shard_map = ShardMap { shard_count: 16, graphs: Default::default() };
        Manifest {
            checkpoint_id,
            created_at: 0,
            description: Default::default(),
            shard_map,
            held_senders: None,
        }
    }

    #[test]
    fn extent_that_is_reported_but_absent_from_the_file_is_detected() {
        let directory = tempfile::tempdir().unwrap();
        let mut pending = PendingCheckpoint::create(directory.path()).unwrap();
        pending.start_cut(build_manifest(1)).unwrap();
        let extent =
            pending.reserve_extent(ExtentSize { record_bytes: 1, state_bytes: 0 }).unwrap();
        pending.add_written_extent(extent, 7);
        assert!(!pending.finish_cut().unwrap());
    }

    #[test]
    fn repeated_link_publishes_only_its_own_checkpoint() {
        let directory = tempfile::tempdir().unwrap();
        let [own, other] = [1, 2].map(|id| {
            let mut pending = PendingCheckpoint::create(directory.path()).unwrap();
            pending.start_cut(build_manifest(id)).unwrap();
            assert!(pending.finish_cut().unwrap());
            pending
        });
        for path in [&own.path, &other.path] {
            fs::hard_link(&own.partial_path, path).unwrap();
        }
        assert_eq!(own.publish().unwrap().path, build_path(directory.path(), 1));
        assert_eq!(other.publish().unwrap_err().kind(), ErrorKind::AlreadyExists);
    }

    #[test]
    fn later_cut_replaces_an_earlier_one_and_keeps_its_number() {
        let directory = tempfile::tempdir().unwrap();
        let mut pending = PendingCheckpoint::create(directory.path()).unwrap();
        pending.start_cut(build_manifest(1)).unwrap();
        pending.write_records(&vec![0xff; 8 << 20]).unwrap();
        let mut delayed_node = File::options().write(true).open(&pending.partial_path).unwrap();
        pending.start_cut(build_manifest(2)).unwrap();
        delayed_node.write_all(&[0xff; 1000]).unwrap();
        assert!(pending.finish_cut().unwrap());
        assert_eq!(pending.publish().unwrap().path, build_path(directory.path(), 1));
        let checkpoint = Checkpoint::open(directory.path()).unwrap();
        assert_eq!(checkpoint.manifest.checkpoint_id, 2);
        checkpoint.visit_records(|record| panic!("{record:?}")).unwrap();
    }
}
