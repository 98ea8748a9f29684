//! A transfer whose outbox chunks are chosen after its actors.
//!
//! Most outbox chunks are released a few ticks after their record. A checkpoint or a standby's
//! delta that waits for that need not copy them. Each chunk that it omits is removed or replaced by
//! a record after its end, so its user must make sure that those records always follow it.

use super::{Chunk, ChunkId, ShardImage, Update};
use crate::id::Position;

pub(crate) struct PendingTransfer {
    /// Everything but the outbox chunks.
    update: Update,
    /// The outbox chunks that the update lacks, oldest first.
    chunk_ids: Vec<ChunkId>,
    chunk_bytes: usize,
}

impl PendingTransfer {
    pub(super) fn new(update: Update, chunk_ids: Vec<ChunkId>, chunk_bytes: usize) -> Self {
        Self { update, chunk_ids, chunk_bytes }
    }

    pub fn get_base(&self) -> Option<Position> {
        self.update.base
    }

    pub fn get_end(&self) -> Position {
        self.update.end
    }

    /// Returns the bytes that the transfer holds now.
    pub fn get_length(&self) -> usize {
        self.update.get_length()
    }

    /// Returns about the length of the update if no chunk is released.
    pub fn get_max_length(&self) -> usize {
        self.get_length() + self.chunk_bytes
    }

    /// Returns whether `image` has removed or replaced every outbox chunk of the transfer.
    pub fn poll_released(&mut self, image: &ShardImage) -> bool {
        let end = self.update.end;
        while self.chunk_ids.pop_if(|id| image.find_unchanged_chunk(*id, end).is_none()).is_some() {
        }
        self.chunk_ids.is_empty()
    }

    /// Adds the outbox chunks that are unchanged in `image`, a descendant of the transfer's end.
    pub fn finish(mut self, image: &ShardImage) -> Update {
        let end = self.update.end;
        assert!(image.has_ancestor(end), "{end:?} is not an ancestor of {:?}", image.position);
        for id in self.chunk_ids {
            if let Some(chunk) = image.find_unchanged_chunk(id, end)
                && !(planted_bug!(TransferOmitsUnreleasedChunk) && image.position != end)
            {
                self.update.append_parts(super::transfer::encode_chunk(id, chunk));
            }
        }
        self.update
    }
}

impl ShardImage {
    fn find_unchanged_chunk(&self, id: ChunkId, since: Position) -> Option<&Chunk> {
        self.chunks.get(&id).filter(|chunk| chunk.modified_index <= since.get_record_index())
    }
}
