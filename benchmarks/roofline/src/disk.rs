//! The cost of an `O_DIRECT` overwrite plus `fdatasync`, as in a recycled journal segment.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use rustix::fs::OFlags;
use tempfile::TempDir;

use crate::cpu_time::{LinearCost, SAMPLE_DURATION, read_thread_cpu_time};

#[derive(Clone, Copy, Debug)]
pub struct DiskCost {
    pub cpu: LinearCost,
    /// Of all writers together, with large writes.
    pub bytes_per_second: f64,
}

/// A fully written file for each writer.
pub struct DiskProbe {
    files: Vec<File>,
    /// `LARGE_WRITE_BYTES` of random bytes, plus room for alignment.
    storage: Vec<u8>,
}

impl DiskProbe {
    pub fn create(parent_directory: &Path, file_count: usize) -> Result<Self> {
        let describe_error = || format!("cannot write with O_DIRECT in {parent_directory:?}");
        Self::create_files(parent_directory, file_count).with_context(describe_error)
    }

    pub fn measure_writers(&self, writer_count: usize) -> Result<DiskCost> {
        let (small_cost, _) = self.measure_writes(writer_count, BLOCK_BYTES)?;
        let (large_cost, bytes_per_second) =
            self.measure_writes(writer_count, LARGE_WRITE_BYTES)?;
        let cpu =
            LinearCost::fit_points((BLOCK_BYTES, small_cost), (LARGE_WRITE_BYTES, large_cost));
        Ok(DiskCost { cpu, bytes_per_second })
    }

    fn create_files(parent_directory: &Path, file_count: usize) -> io::Result<Self> {
        let mut probe =
            Self { files: Vec::new(), storage: vec![0; LARGE_WRITE_BYTES + BLOCK_BYTES] };
        fastrand::fill(&mut probe.storage);
        let mut options = OpenOptions::new();
        options.write(true).create_new(true).custom_flags(OFlags::DIRECT.bits() as i32);
        // The files are unlinked before the first write, so an interrupted run leaves none.
        let directory = TempDir::new_in(parent_directory)?;
        for index in 0..file_count {
            probe.files.push(options.open(directory.path().join(index.to_string()))?);
        }
        directory.close()?;
        for file in &probe.files {
            for offset in (0..FILE_BYTES).step_by(LARGE_WRITE_BYTES) {
                file.write_all_at(probe.get_aligned_bytes(LARGE_WRITE_BYTES), offset as u64)?;
            }
            file.sync_all()?;
        }
        Ok(probe)
    }

    /// Returns the CPU time of a write, and the bytes per second.
    fn measure_writes(&self, writer_count: usize, write_bytes: usize) -> io::Result<(f64, f64)> {
        let (buffer, start) = (self.get_aligned_bytes(write_bytes), Instant::now());
        let run_writer = |file: &File| -> io::Result<(usize, f64)> {
            let (mut write_count, initial_cpu_time) = (0, read_thread_cpu_time());
            while write_count == 0 || start.elapsed() < 2 * SAMPLE_DURATION {
                file.write_all_at(buffer, (write_count * write_bytes % FILE_BYTES) as u64)?;
                file.sync_data()?;
                write_count += 1;
            }
            Ok((write_count, read_thread_cpu_time() - initial_cpu_time))
        };
        let totals = std::thread::scope(|scope| {
            let files = self.files[..writer_count].iter();
            let writers: Vec<_> = files.map(|file| scope.spawn(|| run_writer(file))).collect();
            let results = writers.into_iter().map(|writer| writer.join().expect("a writer failed"));
            results.collect::<io::Result<Vec<_>>>()
        })?;
        let write_count: f64 = totals.iter().map(|(count, _)| *count as f64).sum();
        let cpu_time: f64 = totals.iter().map(|(_, cpu_time)| cpu_time).sum();
        let written_bytes = write_count * write_bytes as f64;
        Ok((cpu_time / write_count, written_bytes / start.elapsed().as_secs_f64()))
    }

    fn get_aligned_bytes(&self, length: usize) -> &[u8] {
        &self.storage[self.storage.as_ptr().align_offset(BLOCK_BYTES)..][..length]
    }
}

const BLOCK_BYTES: usize = 4096;
const LARGE_WRITE_BYTES: usize = 2 << 20;
const FILE_BYTES: usize = 64 << 20;
