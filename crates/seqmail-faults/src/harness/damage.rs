//! Changes to the data directory of a stopped node. The layout is in `docs/journal-format.md`.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use fastrand::Rng;
use seqmail::NodeId;

/// Keeps the directory itself, which can be a mount point.
pub fn clear_directory(directory: &Path) -> Result<()> {
    for path in list_directory(directory)? {
        if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
    }
    Ok(File::open(directory)?.sync_all()?)
}

/// The copy is durable, so that a later power loss does not damage it.
pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    fs::create_dir_all(destination)?;
    for path in list_directory(source)? {
        let copy_path = destination.join(path.file_name().context("a file has no name")?);
        if path.is_dir() {
            copy_directory(&path, &copy_path)?;
        } else {
            fs::copy(&path, &copy_path)?;
            File::open(copy_path)?.sync_all()?;
        }
    }
    Ok(File::open(destination)?.sync_all()?)
}

/// Deletes the damaged journals that the node `node_id` has set aside, as an operator would.
pub fn remove_old_journals(directory: &Path, node_id: NodeId) -> Result<()> {
    let current_path = directory.join(format!("journal-{node_id}"));
    let old_paths = list_journals(directory)?.into_iter().filter(|path| *path != current_path);
    Ok(old_paths.into_iter().try_for_each(fs::remove_dir_all)?)
}

/// Flips one bit of the last batch, or else of the first or a random batch that recovery needs.
pub fn flip_bit(directory: &Path, is_last_batch: bool, random: &mut Rng) -> Result<()> {
    let mut batches = list_batches(directory)?;
    batches.sort_by_key(|batch| batch.number);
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

const BLOCK_BYTES: usize = 4096;
const HEADER_BYTES: usize = 76;

struct Batch {
    path: PathBuf,
    offset: u64,
    number: u64,
    first_needed_number: u64,
    body_bytes: u64,
}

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
