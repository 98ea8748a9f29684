//! The messages that wait for a link's next flush.

use std::mem;

use crate::format::peer::FrameBuilder;

/// Usually one frame. A reset loses the frame in transit, so a long backlog becomes several.
#[derive(Default)]
pub(super) struct FrameBatch {
    full: Vec<FrameBuilder>,
    full_bytes: usize,
    open: FrameBuilder,
}

impl FrameBatch {
    pub fn get_length(&self) -> usize {
        self.full_bytes + self.open.get_length()
    }

    /// Returns the frame for the next message: another one if the last has `max_bytes`.
    pub fn open_frame(&mut self, max_bytes: usize) -> &mut FrameBuilder {
        if self.open.get_length() >= max_bytes {
            self.full_bytes += self.open.get_length();
            self.full.push(mem::take(&mut self.open));
        }
        &mut self.open
    }

    /// Returns at least one frame.
    pub fn take_frames(&mut self) -> impl Iterator<Item = FrameBuilder> + use<> {
        let Self { full, open, .. } = mem::take(self);
        full.into_iter().chain([open])
    }
}
