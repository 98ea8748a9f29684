//! Where a transport reports to.

use seqmail_core::id::ConnectionId;
use seqmail_core::io::{Frame, FrameBytes, NetworkEvent};

/// The calls for one connection come in the order of its events.
pub trait EventSink {
    fn handle_event(&mut self, event: NetworkEvent);

    /// Takes the frames of one read, while they are in the cache. The next read overwrites them.
    fn handle_frames<'a>(
        &mut self,
        connection: ConnectionId,
        frames: impl Iterator<Item = FrameBytes<'a>>,
    );

    /// Takes a written frame, whose storage can be reused.
    fn recycle_frame(&mut self, frame: Frame);
}

/// Gives each received frame a buffer of its own.
impl EventSink for Vec<NetworkEvent> {
    fn handle_event(&mut self, event: NetworkEvent) {
        self.push(event);
    }

    fn handle_frames<'a>(
        &mut self,
        connection: ConnectionId,
        frames: impl Iterator<Item = FrameBytes<'a>>,
    ) {
        self.extend(frames.map(|it| NetworkEvent::Received { connection, frame: it.to_bytes() }));
    }

    fn recycle_frame(&mut self, _frame: Frame) {}
}
