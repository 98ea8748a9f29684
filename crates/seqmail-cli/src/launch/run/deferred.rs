//! New input that waits until the hook has repeated all accepted input, and then for room.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use seqmail::ActorId;

use crate::launch::outage::retry_storage_errors;

const MAX_MEMORY_BYTES: usize = 16 << 20;
/// A segment of this size takes no further message.
const SEGMENT_BYTES: usize = 256 << 10;

/// A queue for each recipient, so that one without room delays no other. The older messages are in
/// an unnamed file.
#[derive(Default)]
pub struct DeferredMessages {
    /// Where the file is created.
    pub directory: PathBuf,
    queues: HashMap<ActorId, VecDeque<Segment>>,
    /// The keys of `queues`, in the order in which they are served.
    recipients: VecDeque<ActorId>,
    memory_bytes: usize,
    file: Option<File>,
    file_bytes: u64,
}

/// Consecutive payloads for one recipient, each with its length.
enum Segment {
    Memory(Vec<u8>),
    File { offset: u64, length: usize },
}

impl DeferredMessages {
    pub fn count_recipients(&self) -> usize {
        self.recipients.len()
    }

    pub fn has_messages(&self, recipient: ActorId) -> bool {
        self.queues.contains_key(&recipient)
    }

    pub fn push_message(&mut self, recipient: ActorId, payload: &[u8]) -> Result<()> {
        let queue = self.queues.entry(recipient).or_default();
        self.recipients.extend(queue.is_empty().then_some(recipient));
        let bytes = postcard::to_stdvec(payload)?;
        self.memory_bytes += bytes.len();
        match queue.back_mut() {
            Some(Segment::Memory(segment)) if segment.len() < SEGMENT_BYTES => {
                segment.extend(bytes)
            }
            _ => queue.push_back(Segment::Memory(bytes)),
        }
        if self.memory_bytes >= MAX_MEMORY_BYTES {
            retry_storage_errors(|| self.write_segments())
                .with_context(|| format!("cannot write to {}", self.directory.display()))?;
        }
        Ok(())
    }

    /// Moves on to the next recipient. If it `has_room`, removes and returns its first payloads.
    pub fn take_payloads(
        &mut self,
        has_room: impl FnOnce(ActorId) -> bool,
    ) -> Result<Option<(ActorId, Vec<Vec<u8>>)>> {
        let Some(recipient) = self.recipients.pop_front() else { return Ok(None) };
        let queue = self.queues.get_mut(&recipient).expect("each recipient has a queue");
        let segment = if has_room(recipient) { queue.pop_front() } else { None };
        if queue.is_empty() {
            self.queues.remove(&recipient);
        } else {
            self.recipients.push_back(recipient);
        }
        let bytes = match segment {
            None => return Ok(None),
            Some(Segment::Memory(bytes)) => {
                self.memory_bytes -= bytes.len();
                bytes
            }
            Some(Segment::File { offset, length }) => {
                let (file, mut bytes) =
                    (self.file.as_ref().expect("it has the segment"), vec![0; length]);
                retry_storage_errors(|| Ok(file.read_exact_at(&mut bytes, offset)?))?;
                bytes
            }
        };
        if self.queues.is_empty() {
            (self.file, self.file_bytes) = (None, 0);
        }
        let (mut payloads, mut remaining) = (Vec::new(), &bytes[..]);
        while !remaining.is_empty() {
            let (payload, rest) = postcard::take_from_bytes::<&[u8]>(remaining)?;
            payloads.push(payload.to_vec());
            remaining = rest;
        }
        Ok(Some((recipient, payloads)))
    }

    fn write_segments(&mut self) -> Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile_in(&self.directory)?),
        };
        let (mut buffer, mut written) = (Vec::with_capacity(self.memory_bytes), Vec::new());
        for segment in self.queues.values_mut().flat_map(|queue| {
            queue.iter_mut().rev().take_while(|segment| matches!(segment, Segment::Memory(_)))
        }) {
            let Segment::Memory(bytes) = &*segment else { continue };
            let (offset, length) = (self.file_bytes + buffer.len() as u64, bytes.len());
            buffer.extend_from_slice(bytes);
            written.push((segment, Segment::File { offset, length }));
        }
        file.write_all_at(&buffer, self.file_bytes)?;
        // A shared file system may report a lost write only here.
        file.sync_data()?;
        written.into_iter().for_each(|(segment, replacement)| *segment = replacement);
        (self.file_bytes, self.memory_bytes) = (self.file_bytes + buffer.len() as u64, 0);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_beyond_the_memory_limit_keep_their_order_and_pass_a_recipient_without_room() {
        let directory = tempfile::tempdir().unwrap();
        let mut queue =
            DeferredMessages { directory: directory.path().into(), ..Default::default() };
        let build_payload = |index: u64| vec![index as u8; 100 << 10];
        for index in 0..400 {
            queue
                .push_message(ActorId { group: 1, key: index % 2 }, &build_payload(index))
                .unwrap();
        }
        assert!(queue.file_bytes >= 2 * MAX_MEMORY_BYTES as u64);
        for key in [1, 0] {
            let mut payloads = Vec::new();
            while queue.has_messages(ActorId { group: 1, key }) {
                let taken = queue.take_payloads(|recipient| recipient.key == key).unwrap();
                payloads.extend(taken.into_iter().flat_map(|(_, payloads)| payloads));
            }
            assert!(payloads.into_iter().eq((key..400).step_by(2).map(build_payload)));
        }
        assert_eq!((queue.count_recipients(), queue.memory_bytes), (0, 0));
    }
}
