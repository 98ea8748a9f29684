//! Deltas and full copies: what brings another replica, or the journal, to an image's position.
//!
//! Each actor and chunk remembers the record that last changed it, so a delta from any ancestor
//! needs no per-replica tracking.

use std::mem;

use bytes::{Bytes, BytesMut};

use super::operation::{
    ADD_INBOUND, ADD_OUTBOUND, EDGE_CHANGE, GROUP, GROUP_HEADER_BYTES, STATE, STEP_PROGRESS,
    TIMERS, VOTE_HISTORY, VOTERS, write_clock_offsets, write_pairs, write_patch_chunk,
    write_put_chunk, write_reset_actor, write_retain_chunks, write_tag, write_value,
};
use super::state::MIN_LOGGED_STATE_BYTES;
use super::{
    ActorImage, Chunk, ChunkId, EdgeChange, PendingTransfer, SavedState, ShardImage, Update,
};
use crate::format::DecodeError;
use crate::format::codec::Reader;
use crate::format::patch::{PatchWriter, validate_patches};
use crate::id::{Position, Slot};

/// A full copy that is applied as it arrives, beside the image that it will replace.
pub(crate) struct StagedCopy {
    pub end: Position,
    image: ShardImage,
    buffer: BytesMut,
}

/// Writes groups of operations. Large byte strings are referenced and not copied.
#[derive(Default)]
struct TransferWriter {
    parts: Vec<Bytes>,
    buffer: Vec<u8>,
}

impl ShardImage {
    /// Returns a delta if `replica_position` is in this history, and a full copy otherwise.
    pub(super) fn start_transfer(&self, replica_position: Position) -> PendingTransfer {
        let base = Some(replica_position)
            .filter(|base| *base != Position::default() && self.has_ancestor(*base));
        let is_changed =
            |modified_index| base.is_none_or(|base| modified_index > base.get_record_index());
        let mut writer = TransferWriter::default();
        for (slot, actor) in Slot::enumerate(&self.actors) {
            if is_changed(actor.modified_index) {
                self.prefetch_actors_after(slot);
                writer.write_actor(slot, actor, base);
            }
        }
        writer.write_group(None, |buffer| write_clock_offsets(buffer, &self.clock_offsets));
        writer.write_group(None, |buffer| write_retain_chunks(buffer, self.chunks.keys().copied()));
        let (mut outbox_ids, mut outbox_bytes) = (Vec::new(), 0);
        for (&id, chunk) in self.chunks.iter().filter(|(_, chunk)| is_changed(chunk.modified_index))
        {
            if id.is_outbox() {
                outbox_ids.push(id);
                outbox_bytes += chunk.bytes.len();
            } else if is_changed(chunk.prefix_index) {
                writer.write_chunk(id, chunk);
            } else {
                writer.write_group(None, |buffer| {
                    write_patch_chunk(buffer, id, &chunk.bytes, chunk.prefix_length)
                });
            }
        }
        writer.parts.push(writer.buffer.into());
        PendingTransfer::new(
            Update::new(base, self.position, writer.parts),
            outbox_ids,
            outbox_bytes,
        )
    }
}

/// Returns the parts of the group that adds the chunk.
pub(super) fn encode_chunk(id: ChunkId, chunk: &Chunk) -> Vec<Bytes> {
    let mut writer = TransferWriter::default();
    writer.write_chunk(id, chunk);
    writer.parts
}

impl TransferWriter {
    fn write_actor(&mut self, slot: Slot, actor: &ActorImage, base: Option<Position>) {
        self.write_group(None, |buffer| {
            write_reset_actor(buffer, slot, actor);
            write_pairs(buffer, ADD_INBOUND, slot, &actor.inbound, 0);
            write_pairs(buffer, ADD_OUTBOUND, slot, &actor.outbound, 0);
            write_value(buffer, TIMERS, slot, &actor.timers);
            if !actor.voters.is_empty() {
                write_value(buffer, VOTERS, slot, &actor.voters);
            }
            if let Some(progress) = &actor.step_progress {
                write_value(buffer, STEP_PROGRESS, slot, progress);
            }
            if let Some(history) = &actor.vote_history {
                write_value(buffer, VOTE_HISTORY, slot, history);
            }
            if let Some(history) = actor.get_edge_history() {
                write_value(buffer, EDGE_CHANGE, slot, &EdgeChange::Replace(history.clone()));
            }
        });
        let Some(state) = &actor.state else { return };
        let patches = base
            .and_then(|base| state.get_patches_after(base.get_record_index()))
            .unwrap_or_else(|| {
                self.write_base(slot, state);
                state.get_parts().1
            });
        let mut reader = Reader::new(patches);
        while !reader.is_empty() {
            let start = reader.get_offset();
            validate_patches(usize::MAX / 2, &mut reader).expect("logged patches are validated");
            self.write_group(None, |buffer| {
                write_tag(buffer, STATE, slot);
                buffer.extend_from_slice(&patches[start..reader.get_offset()]);
            });
        }
    }

    fn write_chunk(&mut self, id: ChunkId, chunk: &Chunk) {
        self.write_group(Some(chunk.bytes.clone()), |buffer| {
            write_put_chunk(buffer, id, chunk.bytes.len())
        });
    }

    fn write_base(&mut self, slot: Slot, state: &SavedState) {
        let (bytes, _) = state.get_parts();
        if bytes.len() < MIN_LOGGED_STATE_BYTES {
            return self.write_group(None, |buffer| {
                write_tag(buffer, STATE, slot);
                let mut patches = PatchWriter::new(buffer, bytes.len());
                patches.write(0, bytes);
                patches.finish();
            });
        }
        let start = self.start_group();
        write_tag(&mut self.buffer, STATE, slot);
        PatchWriter::new(&mut self.buffer, bytes.len()).write_header(0, bytes.len());
        self.finish_group(start, &[state.share_base(), Bytes::from_static(&[0])]);
    }

    fn write_group(&mut self, tail: Option<Bytes>, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.start_group();
        write(&mut self.buffer);
        self.finish_group(start, tail.as_slice());
    }

    fn start_group(&mut self) -> usize {
        self.buffer.extend_from_slice(&[GROUP, 0, 0, 0, 0]);
        self.buffer.len()
    }

    fn finish_group(&mut self, start: usize, tail: &[Bytes]) {
        let length = self.buffer.len() - start + tail.iter().map(Bytes::len).sum::<usize>();
        self.buffer[start - 4..start].copy_from_slice(&(length as u32).to_le_bytes());
        if !tail.is_empty() {
            self.parts.push(mem::take(&mut self.buffer).into());
            self.parts.extend_from_slice(tail);
        }
    }
}

impl StagedCopy {
    pub fn new(end: Position) -> Self {
        Self { end, image: ShardImage::default(), buffer: BytesMut::new() }
    }

    /// Applies each group that `fragment` completes.
    pub fn push(&mut self, fragment: &[u8]) -> Result<(), DecodeError> {
        self.buffer.extend_from_slice(fragment);
        while let Some(header) = self.buffer.get(..GROUP_HEADER_BYTES) {
            let length = GROUP_HEADER_BYTES + Reader::with_offset(header, 1).read_u32()? as usize;
            if header[0] != GROUP {
                return Err(DecodeError("a full copy has an operation outside a group"));
            } else if self.buffer.len() < length {
                break;
            }
            self.image.apply_operations(self.end, &self.buffer.split_to(length).freeze())?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<ShardImage, DecodeError> {
        self.image.advance_position(self.end);
        if self.buffer.is_empty() {
            Ok(self.image)
        } else {
            Err(DecodeError("a full copy ends inside a group"))
        }
    }
}
