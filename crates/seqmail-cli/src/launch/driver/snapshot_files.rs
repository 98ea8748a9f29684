//! Keeps the result files as they were at each snapshot, for its forks, and at a checkpoint, for `--abandon`.
//!
//! Files are split into chunks that are named by their digests. An unchanged file, or the start of
//! a growing log, is therefore stored once for all snapshots.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use crc_fast::crc32_iscsi;
use rayon::iter::{IntoParallelIterator, IntoParallelRefIterator, ParallelIterator};
use serde::{Deserialize, Serialize};

use super::result_links::{ImportedLink, import_link, relocate_link};
use super::results_directory::run_in_pool;
use crate::launch::records::RUN_RECORD_DIRECTORY_NAME;
use crate::launch::shared_file::{Writer, create_directory, link_file, list_names};

/// A directory with a record `step-N` for each snapshot, and their `chunks/`.
pub struct SnapshotFiles {
    directory: PathBuf,
    /// Otherwise a link that leaves the results is stored as a copy of its content.
    keeps_links: bool,
}

/// Files whose chunks are stored.
pub struct StoredTree(Tree);

type Tree = BTreeMap<OsString, Entry>;

#[derive(Serialize, Deserialize)]
enum Entry {
    Directory(Tree),
    File(StoredFile),
    Link(OsString),
}

#[derive(Clone, Serialize, Deserialize)]
struct StoredFile {
    chunks: Vec<String>,
    mode: u32,
    /// Since the Unix epoch.
    modified_time: Duration,
    /// `None` if the file had changed so recently that a further change could keep its times.
    version: Option<FileVersion>,
}

/// The inode number, the length and the time of the last change, which no program can set.
type FileVersion = (u64, u64, i64, i64);

struct TreeWriter<'a> {
    files: &'a SnapshotFiles,
    writer: &'a Writer,
    /// In seconds, by the file system's clock.
    start_time: i64,
}

const HEADER: &[u8] = b"seqmail snapshot files, version 1\n";
const CHUNK_BYTES: u64 = 4 << 20;
/// Above the resolution of any file system's times.
const MIN_VERSION_AGE_SECONDS: i64 = 3;
/// Bounds the listings of a directory whose entries keep being removed.
const MAX_LISTING_COUNT: usize = 100;

impl SnapshotFiles {
    pub fn of_run(run_directory: &Path) -> Self {
        let directory = run_directory.join(RUN_RECORD_DIRECTORY_NAME).join("snapshot-files");
        Self { directory, keeps_links: false }
    }

    /// Its records are numbered by the time of their checkpoint, and fit only a driver's directory.
    pub fn of_checkpoints(run_directory: &Path) -> Self {
        let directory = run_directory.join(RUN_RECORD_DIRECTORY_NAME).join("checkpoint-files");
        Self { directory, keeps_links: true }
    }

    /// A fork's own links to those of its origin's snapshot, which `--keep-snapshots` may remove.
    pub fn of_fork(run_directory: &Path) -> Self {
        Self { directory: run_directory.join("origin-files"), keeps_links: false }
    }

    pub fn store_files(&self, step: u64, results: &Path, writer: &Writer) -> Result<()> {
        self.write_record(step, &self.store_chunks(results, None, writer)?, writer)
    }

    /// Reads only the files that have changed since `previous`, by default the last record.
    pub fn store_chunks(
        &self,
        results: &Path,
        previous: Option<&StoredTree>,
        writer: &Writer,
    ) -> Result<StoredTree> {
        create_directory(&self.get_chunk_directory())?;
        create_directory(&self.directory)?;
        let last_step = self.list_steps()?.pop_last().filter(|_| previous.is_none());
        // A damaged record only costs time here.
        let last_tree = last_step.and_then(|it| self.read_tree(it).ok()?);
        let previous = previous.map(|it| &it.0).or(last_tree.as_ref());
        let start_time =
            writer.create_temporary_directory(&self.directory)?.path().metadata()?.ctime();
        let tree_writer = TreeWriter { files: self, writer, start_time };
        let store_tree = || tree_writer.store_tree(results, results, previous, &[]);
        let tree = results.try_exists()?.then(|| run_in_pool(store_tree)).transpose();
        let tree = tree.with_context(|| format!("cannot copy {}", results.display()))?;
        Ok(StoredTree(tree.unwrap_or_default()))
    }

    pub fn write_record(&self, step: u64, tree: &StoredTree, writer: &Writer) -> Result<()> {
        let body = postcard::to_stdvec(&tree.0)?;
        let bytes = [HEADER, &crc32_iscsi(&body).to_le_bytes(), &body].concat();
        writer.replace_bytes(&self.get_record_path(step), &bytes)
    }

    /// Also removes the chunks that no other snapshot has.
    pub fn remove_files(&self, step: u64, writer: &Writer) -> Result<()> {
        writer.remove_entry(&self.get_record_path(step))?;
        self.remove_unused_chunks(writer)
    }

    /// No `StoredTree` may be awaiting its record.
    pub fn remove_unused_chunks(&self, writer: &Writer) -> Result<()> {
        let directory = self.get_chunk_directory();
        let names = directory.try_exists()?.then(|| list_names(&directory)).transpose()?;
        let mut chunks = BTreeSet::from_iter(names.into_iter().flatten());
        for step in self.list_steps()? {
            chunks = &chunks - &self.list_chunks(step)?;
        }
        chunks.iter().try_for_each(|name| writer.remove_entry(&directory.join(name)))
    }

    /// Also removes the chunks of an interrupted `store_files`.
    pub fn remove_all(&self, writer: &Writer) -> Result<()> {
        if self.directory.try_exists()? { writer.remove_entry(&self.directory) } else { Ok(()) }
    }

    /// Returns false if `source` has no record of `step`, like a snapshot of an earlier release.
    pub fn import_files(&self, source: &Self, step: u64) -> Result<bool> {
        if self.get_record_path(step).try_exists()? {
            return Ok(true);
        } else if !source.get_record_path(step).try_exists()? {
            return Ok(false);
        }
        create_directory(&self.get_chunk_directory())?;
        let directories = [source, self].map(Self::get_chunk_directory);
        for name in source.list_chunks(step)? {
            link_file(&directories[0].join(&name), &directories[1].join(&name))?;
        }
        link_file(&source.get_record_path(step), &self.get_record_path(step)).map(|()| true)
    }

    /// Fills the empty directory `target`, durably. Returns false if `step` has no record.
    pub fn restore_files(&self, step: u64, target: &Path) -> Result<bool> {
        let Some(tree) = self.read_tree(step)? else { return Ok(false) };
        run_in_pool(|| self.restore_tree(&tree, target)).map(|()| true)
    }

    fn restore_tree(&self, tree: &Tree, directory: &Path) -> Result<()> {
        tree.par_iter().try_for_each(|(name, entry)| {
            let path = directory.join(name);
            match entry {
                Entry::Directory(tree) => {
                    fs::create_dir(&path)?;
                    self.restore_tree(tree, &path)
                }
                Entry::Link(target) => Ok(symlink(target, &path)?),
                Entry::File(file) => (self.restore_file(file, &path))
                    .with_context(|| format!("cannot restore the snapshot's {}", name.display())),
            }
        })?;
        Ok(File::open(directory)?.sync_all()?)
    }

    fn restore_file(&self, stored: &StoredFile, path: &Path) -> Result<()> {
        let mut file = File::create_new(path)?;
        for name in &stored.chunks {
            let path = self.get_chunk_directory().join(name);
            let bytes =
                fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            ensure!(compute_digest(&bytes) == *name, "{} is damaged", path.display());
            file.write_all(&bytes)?;
        }
        // The hooks must be able to replace their files.
        file.set_permissions(Permissions::from_mode(stored.mode | 0o200))?;
        file.set_modified(SystemTime::UNIX_EPOCH + stored.modified_time)?;
        Ok(file.sync_all()?)
    }

    fn read_tree(&self, step: u64) -> Result<Option<Tree>> {
        let path = self.get_record_path(step);
        let bytes = match File::open(&self.directory).and_then(|_| fs::read(&path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        (bytes.strip_prefix(HEADER).and_then(<[u8]>::split_first_chunk))
            .filter(|(checksum, body)| **checksum == crc32_iscsi(body).to_le_bytes())
            .and_then(|(_, body)| postcard::from_bytes(body).ok().map(Some))
            .with_context(|| format!("{} has an invalid header or checksum", path.display()))
    }

    fn list_chunks(&self, step: u64) -> Result<BTreeSet<String>> {
        let (mut trees, mut chunks) = (Vec::from_iter(self.read_tree(step)?), BTreeSet::new());
        while let Some(tree) = trees.pop() {
            for entry in tree.into_values() {
                match entry {
                    Entry::Directory(tree) => trees.push(tree),
                    Entry::File(file) => chunks.extend(file.chunks),
                    Entry::Link(_) => {}
                }
            }
        }
        Ok(chunks)
    }

    pub fn list_steps(&self) -> Result<BTreeSet<u64>> {
        let names =
            self.directory.try_exists()?.then(|| list_names(&self.directory)).transpose()?;
        let parse = |name: String| name.strip_prefix("step-")?.parse().ok();
        Ok(names.into_iter().flatten().filter_map(parse).collect())
    }

    fn get_record_path(&self, step: u64) -> PathBuf {
        self.directory.join(format!("step-{step}"))
    }

    fn get_chunk_directory(&self) -> PathBuf {
        self.directory.join("chunks")
    }
}

impl TreeWriter<'_> {
    /// `root` and `ancestors` are those of `import_link`. If a hook removes an entry meanwhile, it
    /// lists the directory again, since a file with a new name may have replaced that entry.
    fn store_tree(
        &self,
        root: &Path,
        directory: &Path,
        previous: Option<&Tree>,
        ancestors: &[PathBuf],
    ) -> Result<Tree> {
        let has_missing_entry = AtomicBool::new(false);
        let store_entry = |name: OsString| {
            let path = directory.join(&name);
            let previous = previous.and_then(|tree| tree.get(&name));
            let result = self.store_entry(root, &path, previous, ancestors);
            let cause = result.as_ref().err().and_then(|it| it.downcast_ref::<io::Error>());
            match cause.map(io::Error::kind) {
                Some(ErrorKind::NotFound) if !path.exists() => {
                    has_missing_entry.store(true, Ordering::Relaxed);
                    None
                }
                Some(ErrorKind::PermissionDenied) if File::open(&path).is_err() => {
                    tracing::warn!("the snapshot omits the unreadable {}", path.display());
                    None
                }
                _ => result.transpose().map(|result| result.map(|entry| (name, entry))),
            }
        };
        let mut tree = Tree::new();
        for _ in 0..MAX_LISTING_COUNT {
            let names = fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name()));
            let mut names = names.collect::<io::Result<Vec<_>>>()?;
            names.retain(|name| !tree.contains_key(name));
            tree.extend(names.into_par_iter().filter_map(&store_entry).collect::<Result<Tree>>()?);
            if !has_missing_entry.swap(false, Ordering::Relaxed) {
                return Ok(tree);
            }
        }
        tracing::warn!("the snapshot may omit short-lived files in {}", directory.display());
        Ok(tree)
    }

    fn store_entry(
        &self,
        root: &Path,
        path: &Path,
        previous: Option<&Entry>,
        ancestors: &[PathBuf],
    ) -> Result<Option<Entry>> {
        let previous_tree =
            if let Some(Entry::Directory(tree)) = previous { Some(tree) } else { None };
        let file_type = path.symlink_metadata()?.file_type();
        Ok(Some(if file_type.is_dir() {
            Entry::Directory(self.store_tree(root, path, previous_tree, ancestors)?)
        } else if file_type.is_file() {
            Entry::File(self.store_file(path, previous)?)
        } else if file_type.is_symlink() && self.files.keeps_links {
            Entry::Link(relocate_link(root, path, &root.canonicalize()?)?.into())
        } else if file_type.is_symlink() {
            match import_link(root, path, ancestors)? {
                ImportedLink::Link(target) => Entry::Link(target.into()),
                ImportedLink::File(path) => Entry::File(self.store_file(&path, previous)?),
                ImportedLink::Directory(path, ancestors) => {
                    Entry::Directory(self.store_tree(&path, &path, previous_tree, &ancestors)?)
                }
                ImportedLink::Omitted => return Ok(None),
            }
        } else {
            return Ok(None);
        }))
    }

    fn store_file(&self, path: &Path, previous: Option<&Entry>) -> Result<StoredFile> {
        // Opening the file revalidates an NFS client's cache.
        let file = File::open(path)?;
        let metadata = file.metadata()?;
        let version = self.find_version(&metadata);
        if let Some(Entry::File(previous)) = previous
            && version.is_some()
            && previous.version == version
        {
            return Ok(previous.clone());
        } else if version.is_some() {
            // A write to a memory mapping changes the times only if its page was clean. A read-only
            // file system has no such page, and may refuse the call.
            let _ = file.sync_data();
        }
        let (mut chunks, mut bytes) = (Vec::new(), Vec::new());
        let mut content = (&file).take(metadata.len());
        while (&mut content).take(CHUNK_BYTES).read_to_end(&mut bytes)? > 0 {
            let name = compute_digest(&bytes);
            let path = self.files.get_chunk_directory().join(&name);
            if !path.try_exists()? {
                self.writer.publish_bytes(&path, &bytes)?;
            }
            chunks.push(name);
            bytes.clear();
        }
        let modified_time = metadata.modified()?.duration_since(SystemTime::UNIX_EPOCH);
        let (mode, modified_time) = (metadata.mode() & 0o7777, modified_time.unwrap_or_default());
        Ok(StoredFile { chunks, mode, modified_time, version })
    }

    fn find_version(&self, metadata: &Metadata) -> Option<FileVersion> {
        let version = (metadata.ino(), metadata.len(), metadata.ctime(), metadata.ctime_nsec());
        (metadata.ctime() + MIN_VERSION_AGE_SECONDS <= self.start_time).then_some(version)
    }
}

fn compute_digest(bytes: &[u8]) -> String {
    hex::encode(digest(&SHA256, bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshots_share_their_chunks_until_the_last_one_is_removed() {
        let [run, results, fork] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let (files, writer) = (SnapshotFiles::of_run(run.path()), Writer::default());
        let count_chunks = || list_names(&files.get_chunk_directory()).unwrap().len();
        let mut log = vec![7; CHUNK_BYTES as usize];
        for step in 1..=3 {
            log.push(step as u8);
            fs::write(results.path().join("log"), &log).unwrap();
            files.store_files(step, results.path(), &writer).unwrap();
        }
        assert_eq!(count_chunks(), 4);
        let imported = SnapshotFiles::of_fork(run.path());
        assert!(imported.import_files(&files, 2).unwrap());
        for (step, expected_count) in [(1, 3), (2, 2), (3, 0)] {
            files.remove_files(step, &writer).unwrap();
            assert_eq!(count_chunks(), expected_count);
        }
        assert!(imported.restore_files(2, fork.path()).unwrap());
        assert!(fs::read(fork.path().join("log")).unwrap() == log[..log.len() - 1]);

        fs::write(imported.get_chunk_directory().join(compute_digest(&[1, 2])), [1, 3]).unwrap();
        let error = imported.restore_files(2, tempfile::tempdir().unwrap().path()).unwrap_err();
        assert!(format!("{error:#}").contains("is damaged"), "{error:#}");
    }

    #[test]
    fn rotated_file_is_stored_in_some_version() {
        let [run, results, fork] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let get_path = |series, version| results.path().join(format!("{series}-{version}"));
        for index in 0..=u8::MAX {
            fs::write(results.path().join(index.to_string()), vec![index; 100_000]).unwrap();
        }
        (0..4).for_each(|series| fs::write(get_path(series, 0), "").unwrap());
        let files = SnapshotFiles::of_run(run.path());
        std::thread::scope(|scope| {
            let store = scope.spawn(|| files.store_files(1, results.path(), &Writer::default()));
            for version in (1..).take_while(|_| !store.is_finished()) {
                for series in 0..4 {
                    fs::write(get_path(series, version), "").unwrap();
                    fs::remove_file(get_path(series, version - 1)).unwrap();
                }
                std::thread::sleep(Duration::from_millis(5));
            }
            store.join().unwrap().unwrap();
        });
        assert!(files.restore_files(1, fork.path()).unwrap());
        let names = list_names(fork.path()).unwrap();
        for series in 0..4 {
            assert!(names.iter().any(|name| name.starts_with(&format!("{series}-"))), "{series}");
        }
    }

    #[test]
    fn record_of_version_1_is_restored() {
        const CHUNK_NAME: &str = "2d711642b726b04401627ca9fbac32f5c8530fb1903cc4db02258717921a4881";
        let [run, fork] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let files = SnapshotFiles::of_run(run.path());
        let body = [
            b"\x02\x00\x01d\x00\x01\x00\x01f\x01\x01\x40",
            CHUNK_NAME.as_bytes(),
            b"\xa0\x02\x09\x00\x01\x07\x01\x12\x00\x00\x01l\x02\x00\x03d/f",
        ]
        .concat();
        let header = b"seqmail snapshot files, version 1\n";
        let record = [header, &crc32_iscsi(&body).to_le_bytes()[..], &body].concat();
        let directory = run.path().join("run-record/snapshot-files");
        create_directory(&directory.join("chunks")).unwrap();
        fs::write(directory.join("chunks").join(CHUNK_NAME), "x").unwrap();
        fs::write(directory.join("step-5"), record).unwrap();
        assert!(files.restore_files(5, fork.path()).unwrap());
        assert_eq!(fs::read(fork.path().join("l")).unwrap(), b"x");
        let metadata = fork.path().join("d/f").metadata().unwrap();
        assert_eq!((metadata.mode() & 0o777, metadata.mtime()), (0o640, 9));
    }

    #[test]
    fn change_that_keeps_the_length_and_the_modification_time_is_stored() {
        let directory = tempfile::tempdir().unwrap();
        let (files, path) =
            (SnapshotFiles::of_run(directory.path()), directory.path().join("best"));
        create_directory(&files.get_chunk_directory()).unwrap();
        let tree_writer =
            TreeWriter { files: &files, writer: &Writer::default(), start_time: i64::MAX };
        fs::write(&path, "first").unwrap();
        let first = tree_writer.store_file(&path, None).unwrap();
        while tree_writer.find_version(&path.metadata().unwrap()) == first.version {
            fs::write(&path, "later").unwrap();
            File::open(&path)
                .unwrap()
                .set_modified(SystemTime::UNIX_EPOCH + first.modified_time)
                .unwrap();
        }
        let later = tree_writer.store_file(&path, Some(&Entry::File(first))).unwrap();
        assert_eq!(later.chunks, [compute_digest(b"later")]);
    }
}
