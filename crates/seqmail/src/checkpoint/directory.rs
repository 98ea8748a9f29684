//! Numbers the checkpoints of a directory, and publishes each atomically.

use std::fs;
use std::io::{self, BufWriter, ErrorKind, IntoInnerError};
use std::path::{Path, PathBuf};
use std::time::Duration;

use seqmail_core::checkpoint::{CheckpointWriter, Manifest};
use tempfile::NamedTempFile;

use super::Checkpoint;
use crate::data_directory::{PathContext, create_directory, sync_path};

const PREFIX: &str = "checkpoint-";
const EXTENSION: &str = "seqmail";
const PARTIAL_EXTENSION: &str = "partial";
/// A partial file that has not changed for this long has lost its writer.
const ABANDONED_FILE_AGE: Duration = Duration::from_secs(600);

/// A checkpoint that is being written. Dropping it removes its file.
pub(crate) struct PendingCheckpoint {
    writer: CheckpointWriter<BufWriter<NamedTempFile>>,
    checkpoint: Checkpoint,
    number: u64,
}

impl PendingCheckpoint {
    /// Takes the next number now, so that numbers follow the order of the cuts.
    pub fn create(directory: &Path, manifest: Manifest) -> io::Result<Self> {
        let mut number = find_last_number(directory)?;
        let file = loop {
            number += 1;
            let name = format!("{PREFIX}{number:06}.{PARTIAL_EXTENSION}");
            match tempfile::Builder::new().prefix(&name).rand_bytes(0).tempfile_in(directory) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                result => break result.with_path("write to directory", directory)?,
            }
        };
        let path = build_path(directory, number);
        let writer = CheckpointWriter::new(BufWriter::new(file), &manifest);
        Ok(Self {
            writer: writer.with_path("write", &path)?,
            checkpoint: Checkpoint { path, manifest },
            number,
        })
    }

    pub fn write_records(&mut self, records: &[u8]) -> io::Result<()> {
        self.writer.write_records(records).with_path("write", &self.checkpoint.path)
    }

    /// Gives the file its final name, durably. It never replaces another file.
    pub fn publish(self) -> io::Result<Checkpoint> {
        let path = &self.checkpoint.path;
        let result = self.writer.finish().and_then(|output| {
            let file = output.into_inner().map_err(IntoInnerError::into_error)?;
            file.as_file().sync_all()?;
            Ok(file.persist_noclobber(path)?)
        });
        result.with_path("write", path)?;
        let directory = path.parent().expect("a file path has a parent");
        sync_path(directory)?;
        if let Err(error) = remove_abandoned_files(directory, self.number) {
            tracing::warn!(%error, "cannot remove the partial file of an earlier checkpoint");
        }
        Ok(self.checkpoint)
    }
}

impl Checkpoint {
    /// Adds this file to `directory` as its newest checkpoint, by a hard link.
    pub fn link_into(&self, directory: &Path) -> io::Result<Self> {
        create_directory(directory)?;
        loop {
            let path = build_path(directory, find_last_number(directory)? + 1);
            match fs::hard_link(&self.path, &path) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => continue,
                result => result.with_path("write", &path)?,
            }
            sync_path(directory)?;
            return Ok(Self { path, manifest: self.manifest.clone() });
        }
    }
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
