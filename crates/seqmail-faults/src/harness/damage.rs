//! Changes to the data directory of a stopped node. The layout is in `docs/internals/journal-format.md`.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use fastrand::Rng;
use seqmail::NodeId;
use seqmail_cli::local_cluster::LocalCluster;

use super::testbed::Testbed;

/// What happens to the disks of a faulty machine.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskFault {
    Wipe,
    OldCopy,
    BitFlip,
    LastBatchFlip,
    ZeroedBatches,
    /// The machine never returns.
    Loss,
}

impl DiskFault {
    /// `machine` must be stopped. `OldCopy` restores `snapshot`.
    pub fn apply(
        self,
        testbed: &mut Testbed,
        random: &mut Rng,
        machine: usize,
        snapshot: Option<DiskSnapshot>,
    ) -> Result<()> {
        let directories = testbed.cluster.get_data_directories(machine);
        let mut paths = directories.iter();
        match self {
            Self::Loss => return Ok(()),
            Self::Wipe => return wipe_machine(testbed, machine),
            Self::OldCopy => {
                paths.try_for_each(|path| clear_directory(path))?;
                snapshot.context("the disk has not been copied")?.restore()?;
            }
            Self::BitFlip => paths.try_for_each(|path| flip_bit(path, false, random))?,
            Self::LastBatchFlip => paths.try_for_each(|path| flip_bit(path, true, random))?,
            Self::ZeroedBatches => paths.try_for_each(|path| zero_last_batches(path, random))?,
        }
        testbed.operator.damaged_machines.insert(machine);
        Ok(())
    }
}

/// A machine's data directories at one instant. It is kept in memory, so that taking it rarely
/// pauses the machine for long enough to evict it.
#[derive(Default)]
pub struct DiskSnapshot {
    /// Parents first.
    directories: Vec<PathBuf>,
    files: Vec<(PathBuf, Vec<u8>)>,
}

impl DiskSnapshot {
    pub fn take(cluster: &mut LocalCluster, machine: usize) -> Result<Self> {
        let mut snapshot = Self::default();
        cluster.pause(machine)?;
        let directories = cluster.get_data_directories(machine);
        directories.into_iter().try_for_each(|path| snapshot.read_directory(path))?;
        cluster.resume(machine)?;
        Ok(snapshot)
    }

    fn read_directory(&mut self, directory: PathBuf) -> Result<()> {
        let paths = list_directory(&directory)?;
        self.directories.push(directory);
        for path in paths {
            if path.is_dir() {
                self.read_directory(path)?;
                continue;
            }
            match fs::read(&path) {
                // A rename can still be in progress when the process is told to stop.
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                bytes => self.files.push((path, bytes?)),
            }
        }
        Ok(())
    }

    /// The files are durable, so that a later power loss does not damage them.
    fn restore(self) -> Result<()> {
        self.directories.iter().try_for_each(fs::create_dir_all)?;
        for (path, bytes) in self.files {
            let mut file = File::create(path)?;
            file.write_all(&bytes)?;
            file.sync_all()?;
        }
        Ok(self.directories.iter().try_for_each(|path| File::open(path)?.sync_all())?)
    }
}

pub fn wipe_machine(testbed: &mut Testbed, machine: usize) -> Result<()> {
    testbed.cluster.kill(machine);
    testbed.operator.wiped_machines.insert(machine);
    testbed.cluster.get_data_directories(machine).iter().try_for_each(|path| clear_directory(path))
}

/// Keeps the directory itself, which can be a mount point.
fn clear_directory(directory: &Path) -> Result<()> {
    for path in list_directory(directory)? {
        if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
    }
    Ok(File::open(directory)?.sync_all()?)
}

/// Deletes the damaged journals that the node `node_id` has set aside, as an operator would.
pub fn remove_old_journals(directory: &Path, node_id: NodeId) -> Result<()> {
    let current_path = directory.join(format!("journal-{node_id}"));
    let old_paths = list_journals(directory)?.into_iter().filter(|path| *path != current_path);
    Ok(old_paths.into_iter().try_for_each(fs::remove_dir_all)?)
}

/// Flips one bit of the last batch, or else of the first or a random batch that recovery needs.
fn flip_bit(directory: &Path, is_last_batch: bool, random: &mut Rng) -> Result<()> {
    let mut batches = list_batches(directory)?;
    let last = batches.pop().with_context(|| format!("{} has no batch", directory.display()))?;
    batches.retain(|batch| batch.number >= last.first_needed_number);
    let (is_first, is_header) = (random.u32(..4) == 0, random.u32(..4) == 0);
    let (batch_fraction, byte_fraction, bit) = (random.f64(), random.f64(), random.u8(..8));
    let index = if is_first { 0 } else { (batch_fraction * batches.len() as f64) as usize };
    let batch = if is_last_batch { Some(&last) } else { batches.get(index) };
    let batch = batch.with_context(|| format!("{} has only one batch", directory.display()))?;
    let length = HEADER_BYTES as u64 + if is_header { 0 } else { batch.body_bytes };
    let offset = batch.offset + (byte_fraction * length as f64) as u64;
    let file = File::options().read(true).write(true).open(&batch.path)?;
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ (1 << bit)], offset)?;
    Ok(file.sync_all()?)
}

/// Zeroes the last 1 to 500 batches. In half of the calls the high-water mark goes with them, which
/// leaves a journal that looks intact.
fn zero_last_batches(directory: &Path, random: &mut Rng) -> Result<()> {
    let batch_count = 500_f64.powf(random.f64()).round() as usize;
    for batch in list_batches(directory)?.iter().rev().take(batch_count) {
        let length = (HEADER_BYTES + batch.body_bytes as usize).next_multiple_of(BLOCK_BYTES);
        let file = File::options().write(true).open(&batch.path)?;
        file.write_all_at(&vec![0; length], batch.offset)?;
        file.sync_all()?;
    }
    if random.bool() {
        for journal in list_journals(directory)? {
            File::create(journal.join("high-water-mark"))?.sync_all()?;
        }
    }
    Ok(())
}

const BLOCK_BYTES: usize = 4096;
const HEADER_BYTES: usize = 76;

struct Batch {
    path: PathBuf,
    offset: u64,
    number: u64,
    first_needed_number: u64,
    body_bytes: u64,
}

/// Returns the batches in the order in which they were written.
fn list_batches(directory: &Path) -> Result<Vec<Batch>> {
    let mut batches = Vec::new();
    for journal in list_journals(directory)? {
        for path in list_directory(&journal)? {
            let bytes = fs::read(&path)?;
            let blocks = bytes.chunks_exact(BLOCK_BYTES).zip((0..).step_by(BLOCK_BYTES));
            for (block, offset) in blocks.filter(|(block, _)| block.starts_with(b"SQMJ")) {
                let read_field = |start: usize, length: usize| {
                    let field = block[start..start + length].iter().rev();
                    field.fold(0, |value, byte| value << 8 | u64::from(*byte))
                };
                batches.push(Batch {
                    path: path.clone(),
                    offset,
                    number: read_field(16, 8),
                    first_needed_number: read_field(40, 8),
                    body_bytes: read_field(64, 4),
                });
            }
        }
    }
    batches.sort_by_key(|batch| batch.number);
    Ok(batches)
}

fn list_journals(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = list_directory(directory)?;
    paths.retain(|path| {
        path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"journal-"))
    });
    Ok(paths)
}

fn list_directory(directory: &Path) -> Result<Vec<PathBuf>> {
    match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.path())).collect(),
    }
}
