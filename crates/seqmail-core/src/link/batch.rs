//! The messages that wait for a link's next flush.

use std::mem;

use crate::format::peer::FrameBuilder;
use crate::frame::FramePool;

/// Usually one frame. A reset loses the frame in transit, so a long backlog becomes several.
#[derive(Default)]
pub(super) struct FrameBatch {
    full: Vec<FrameBuilder>,
    full_bytes: usize,
    open: Option<FrameBuilder>,
}

impl FrameBatch {
    pub fn get_length(&self) -> usize {
        self.full_bytes + self.open.as_ref().map_or(0, FrameBuilder::get_length)
    }

    /// Returns the frame for the next message: another one if the last has `max_bytes`.
    pub fn open_frame(&mut self, max_bytes: usize, pool: &mut FramePool) -> &mut FrameBuilder {
        if let Some(builder) = self.open.take_if(|builder| builder.get_length() >= max_bytes) {
            self.full_bytes += builder.get_length();
            self.full.push(builder);
        }
        self.open.get_or_insert_with(|| FrameBuilder::new(pool.take_writer()))
    }

    /// Returns at least one frame.
    pub fn take_frames(
        &mut self,
        pool: &mut FramePool,
    ) -> impl Iterator<Item = FrameBuilder> + use<> {
        let Self { full, open, .. } = mem::take(self);
        full.into_iter().chain([open.unwrap_or_else(|| FrameBuilder::new(pool.take_writer()))])
    }
}
