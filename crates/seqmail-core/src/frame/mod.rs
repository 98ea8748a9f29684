//! Frames in memory. An outgoing one refers to the node's buffers, and a received one borrows the
//! transport's, so that a payload is copied once at each end.

mod outgoing;
mod received;

pub use self::outgoing::Frame;
pub(crate) use self::outgoing::{BufferRange, FramePool, FrameWriter, Placeholder};
pub use self::received::FrameBytes;
