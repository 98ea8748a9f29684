//! Replaces released segment files with one block of zeros, on a thread, so that it delays no commit.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::{io, mem};

use seqmail_core::journal::BLOCK_BYTES;

use super::segment_files::{build_panic_error, is_out_of_space};
use crate::data_directory::{DataDirectory, write_atomically};
use crate::thread_failure::report_thread_failure;

/// Dropping it waits for at most one file. After a restart, the journal names the others again.
pub(super) struct FileEmptier {
    directory: Arc<Mutex<DataDirectory>>,
    queued_indexes: Arc<Mutex<BTreeSet<u32>>>,
    thread: Option<JoinHandle<io::Result<()>>>,
}

impl FileEmptier {
    pub fn new(directory: Arc<Mutex<DataDirectory>>) -> Self {
        Self { directory, queued_indexes: Arc::default(), thread: None }
    }

    /// Also starts the thread if it has stopped and any segment is queued.
    pub fn add_segments(&mut self, indexes: &[u32]) -> io::Result<()> {
        if self.thread.as_ref().is_some_and(JoinHandle::is_finished) {
            self.join_thread()?;
        }
        lock_indexes(&self.queued_indexes).extend(indexes);
        if self.thread.is_some() || lock_indexes(&self.queued_indexes).is_empty() {
            return Ok(());
        }
        let (directory, queued_indexes) = (self.directory.clone(), self.queued_indexes.clone());
        let pop_index = move || lock_indexes(&queued_indexes).pop_last();
        let empty_files = move || {
            while let Some(index) = pop_index() {
                let path =
                    directory.lock().map_err(|_| build_panic_error())?.get_segment_path(index);
                // A hole needs no free block, so this also works on a full disk.
                match write_atomically(&path, |file| file.set_len(BLOCK_BYTES as u64)) {
                    // The file is unchanged, and the journal can reuse it.
                    Err(error) if is_out_of_space(&error) => {}
                    result => result?,
                }
            }
            Ok(())
        };
        // If the thread cannot start, the next call tries again.
        self.thread = thread::Builder::new()
            .name("seqmail-segment".into())
            .spawn(empty_files)
            .inspect_err(report_thread_failure)
            .ok();
        Ok(())
    }

    /// Returns once the file of segment `index` can no longer be replaced.
    pub fn cancel_segment(&mut self, index: u32) -> io::Result<()> {
        let mut indexes = mem::take(&mut *lock_indexes(&self.queued_indexes));
        self.join_thread()?;
        indexes.remove(&index);
        *lock_indexes(&self.queued_indexes) = indexes;
        Ok(())
    }

    fn join_thread(&mut self) -> io::Result<()> {
        self.thread
            .take()
            .map_or(Ok(()), |thread| thread.join().map_err(|_| build_panic_error())?)
    }
}

impl Drop for FileEmptier {
    fn drop(&mut self) {
        lock_indexes(&self.queued_indexes).clear();
        let _ = self.join_thread();
    }
}

fn lock_indexes(indexes: &Mutex<BTreeSet<u32>>) -> MutexGuard<'_, BTreeSet<u32>> {
    indexes.lock().unwrap_or_else(PoisonError::into_inner)
}
