//! Builds the update that brings another replica, or the journal, to an image's position.
//!
//! Each actor and chunk remembers the record that last changed it, so a delta from any ancestor
//! needs no per-replica tracking.

use std::mem;
use std::sync::Arc;

use bytes::Bytes;

use super::operation::{
    ADD_INBOUND, ADD_OUTBOUND, STATE, write_pairs, write_put_chunk, write_reset_actor,
    write_retain_chunks, write_tag, write_timers,
};
use super::patch::{write_patch_header, write_patches};
use super::{ActorImage, ShardImage, Slot, Update};
use crate::format::codec::Writer;
use crate::id::Position;

/// A larger state is referenced, and is copied only if it changes before the update is sent.
const MAX_COPIED_STATE_BYTES: usize = 16 << 10;

struct SharedState(Arc<Vec<u8>>);

impl AsRef<[u8]> for SharedState {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl ShardImage {
    /// Returns a delta if `replica_position` is in this history, and a full copy otherwise.
    pub(super) fn build_transfer(&self, replica_position: Position) -> Update {
        let base = Some(replica_position)
            .filter(|base| *base != Position::default() && self.has_ancestor(*base));
        let is_changed = |modified_index| base.is_none_or(|base| modified_index > base.index);
        let mut parts = Vec::new();
        let mut buffer = Vec::new();
        for (slot, actor) in self.actors.iter().enumerate() {
            if is_changed(actor.modified_index) {
                write_actor(&mut parts, &mut buffer, slot as Slot, actor);
            }
        }
        write_retain_chunks(&mut buffer, self.chunks.keys().copied());
        for (id, chunk) in &self.chunks {
            if is_changed(chunk.modified_index) {
                write_put_chunk(&mut buffer, *id, chunk.bytes.len());
                parts.extend([mem::take(&mut buffer).into(), chunk.bytes.clone()]);
            }
        }
        parts.push(buffer.into());
        Update::new(base, self.position, parts)
    }
}

fn write_actor(parts: &mut Vec<Bytes>, buffer: &mut Vec<u8>, slot: Slot, actor: &ActorImage) {
    write_reset_actor(buffer, slot, actor.id);
    write_pairs(buffer, ADD_INBOUND, slot, actor.inbound.get_counters());
    write_pairs(buffer, ADD_OUTBOUND, slot, actor.outbound.get_counters());
    write_timers(buffer, slot, &actor.timers);
    let Some(state) = &actor.state else { return };
    write_tag(buffer, STATE, slot);
    if state.len() <= MAX_COPIED_STATE_BYTES {
        write_patches(buffer, &[], state);
    } else {
        buffer.write_length(state.len());
        write_patch_header(buffer, state.len(), 0);
        parts.extend([mem::take(buffer).into(), Bytes::from_owner(SharedState(state.clone()))]);
        buffer.push(0);
    }
}
