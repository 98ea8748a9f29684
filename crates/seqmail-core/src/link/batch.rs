//! The messages that wait for a link's next flush.

use std::mem;

use crate::format::peer::{FrameBuilder, PeerMessage};
use crate::io::FramePart;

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

    /// Starts another frame if the last one has `max_bytes`.
    pub fn push(&mut self, message: &PeerMessage, body: Vec<FramePart>, max_bytes: usize) {
        if self.open.get_length() >= max_bytes {
            self.full_bytes += self.open.get_length();
            self.full.push(mem::take(&mut self.open));
        }
        self.open.push(message, body);
    }

    /// Returns at least one frame.
    pub fn take_frames(&mut self) -> impl Iterator<Item = FrameBuilder> + use<> {
        let Self { full, open, .. } = mem::take(self);
        full.into_iter().chain([open])
    }
}
