//! New input that waits until the hook has repeated all accepted input.

use std::fs::File;
use std::mem;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use seqmail::ActorId;

use crate::launch::outage::retry_storage_errors;

const MAX_MEMORY_BYTES: usize = 16 << 20;

/// A queue whose older messages are in an unnamed file.
#[derive(Default)]
pub struct DeferredMessages {
    /// Where the file is created.
    pub directory: PathBuf,
    buffer: Vec<u8>,
    file: Option<File>,
    /// The length of each former `buffer` in `file`.
    chunk_lengths: Vec<usize>,
}

impl DeferredMessages {
    pub fn push_message(&mut self, recipient: ActorId, payload: &[u8]) -> Result<()> {
        postcard::to_io(&(recipient, payload), &mut self.buffer)?;
        if self.buffer.len() >= MAX_MEMORY_BYTES {
            retry_storage_errors(|| self.write_chunk())
                .with_context(|| format!("cannot write to {}", self.directory.display()))?;
            self.chunk_lengths.push(mem::take(&mut self.buffer).len());
        }
        Ok(())
    }

    pub fn visit_messages(self, mut visit: impl FnMut(ActorId, &[u8]) -> Result<()>) -> Result<()> {
        let mut visit_chunk = |mut chunk: &[u8]| {
            while !chunk.is_empty() {
                let ((recipient, payload), rest) = postcard::take_from_bytes(chunk)?;
                visit(recipient, payload)?;
                chunk = rest;
            }
            anyhow::Ok(())
        };
        let mut offset = 0;
        for (&length, file) in self.chunk_lengths.iter().zip(self.file.iter().cycle()) {
            let mut chunk = vec![0; length];
            retry_storage_errors(|| Ok(file.read_exact_at(&mut chunk, offset)?))?;
            visit_chunk(&chunk)?;
            offset += length as u64;
        }
        visit_chunk(&self.buffer)
    }

    fn write_chunk(&mut self) -> Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile_in(&self.directory)?),
        };
        file.write_all_at(&self.buffer, self.chunk_lengths.iter().sum::<usize>() as u64)?;
        // A shared file system may report a lost write only here.
        Ok(file.sync_data()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_beyond_the_memory_limit_keep_their_order() {
        let directory = tempfile::tempdir().unwrap();
        let mut queue =
            DeferredMessages { directory: directory.path().into(), ..Default::default() };
        let build_message = |key| (ActorId { group: 1, key }, vec![key as u8; 1 << 20]);
        for (recipient, payload) in (0..40).map(build_message) {
            queue.push_message(recipient, &payload).unwrap();
        }
        assert_eq!(queue.chunk_lengths.len(), 2);
        let mut expected = (0..40).map(build_message);
        let compare = |recipient, payload: &[u8]| {
            assert!(expected.next() == Some((recipient, payload.to_vec())));
            Ok(())
        };
        queue.visit_messages(compare).unwrap();
        assert!(expected.next().is_none());
    }
}
