//! What other modules may do with a shard's actors: read them, and change their volatile parts.
//!
//! Durable changes go through `ShardLog`, which also writes them to the open record.

use std::ops::Deref;

use bytes::Bytes;

use super::{ActorImage, InboundPairs, OutboundPairs, SavedState, ShardImage};
use crate::id::Slot;

/// Exclusive access to an actor that cannot change its durable content.
pub(crate) struct ActorMut<'a>(pub(super) &'a mut ActorImage);

impl ShardImage {
    #[inline(always)]
    pub fn get_actor(&self, slot: Slot) -> &ActorImage {
        &self.actors[slot]
    }

    #[inline(always)]
    pub fn get_actor_mut(&mut self, slot: Slot) -> ActorMut<'_> {
        ActorMut(&mut self.actors[slot])
    }

    pub fn get_actor_count(&self) -> usize {
        self.actors.len()
    }

    /// Iterates in slot order.
    pub fn iter_actors(&self) -> impl Iterator<Item = &ActorImage> {
        self.actors.iter()
    }
}

impl ActorMut<'_> {
    /// Only `image` can call the methods that change a recorded number.
    #[inline(always)]
    pub fn get_inbound_mut(&mut self) -> &mut InboundPairs {
        &mut self.0.inbound
    }

    #[inline(always)]
    pub fn get_outbound_mut(&mut self) -> &mut OutboundPairs {
        &mut self.0.outbound
    }

    /// Applies the state's waiting patches. Returns `None` until a turn is recorded, and after a removal.
    pub fn load_state(&mut self) -> Option<&[u8]> {
        let is_removed = self.0.is_removed();
        self.0.state.as_mut().filter(|_| !is_removed).map(SavedState::get_bytes)
    }

    /// Like `load_state`, for a caller that outlives the borrow.
    pub fn share_state(&mut self) -> Option<Bytes> {
        self.0.state.as_mut().map(SavedState::share_bytes)
    }
}

impl Deref for ActorMut<'_> {
    type Target = ActorImage;

    #[inline(always)]
    fn deref(&self) -> &ActorImage {
        self.0
    }
}
