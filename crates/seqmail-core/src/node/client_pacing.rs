//! Backpressure for clients: a connection's requests wait, in order, while it is owed too much.
//!
//! That bounds both the responses in memory and the copying that one pass of the event loop does.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use super::Node;
use crate::format::DecodeError;
use crate::frame::FrameBytes;
use crate::id::ConnectionId;

/// Bounds a connection's unsent responses plus what its requests have copied in this tick.
const MAX_OWED_BYTES: usize = 32 << 20;
/// A client that lets more requests than this wait is disconnected.
const MAX_DEFERRED_BYTES: usize = 64 << 20;
const FRAME_OVERHEAD_BYTES: usize = 64;

pub(super) type ClientQueues = BTreeMap<ConnectionId, ClientQueue>;

#[derive(Default)]
pub(super) struct ClientQueue {
    frames: VecDeque<Bytes>,
    deferred_bytes: usize,
    /// Since the last tick. A response that waits for its commit is in no socket's backlog yet.
    copied_bytes: usize,
}

impl Node {
    pub(super) fn receive_client_frame(
        &mut self,
        connection: ConnectionId,
        frame: FrameBytes<'_>,
    ) -> Result<(), DecodeError> {
        let has_deferred_frame =
            self.client_queues.get(&connection).is_some_and(|queue| !queue.frames.is_empty());
        if !has_deferred_frame && self.has_response_room(connection) {
            return self.handle_client_frame(connection, &frame);
        }
        let queue = self.client_queues.entry(connection).or_default();
        queue.deferred_bytes += frame.len() + FRAME_OVERHEAD_BYTES;
        queue.frames.push_back(frame.to_bytes());
        if queue.deferred_bytes > MAX_DEFERRED_BYTES && queue.frames.len() > 1 {
            return Err(DecodeError("the client does not read its responses"));
        }
        Ok(())
    }

    pub(super) fn handle_deferred_requests(&mut self) {
        for connection in self.client_queues.keys().copied().collect::<Vec<_>>() {
            while self.has_response_room(connection)
                && let Some(queue) = self.client_queues.get_mut(&connection)
                && let Some(frame) = queue.frames.pop_front()
            {
                queue.deferred_bytes -= frame.len() + FRAME_OVERHEAD_BYTES;
                if let Err(error) = self.handle_client_frame(connection, &frame) {
                    self.reject_connection(connection, error);
                }
                self.handle_link_events();
            }
        }
    }

    pub(super) fn count_copied_bytes(&mut self, connection: ConnectionId, byte_count: usize) {
        self.client_queues.entry(connection).or_default().copied_bytes += byte_count;
    }

    /// Call once for each tick.
    pub(super) fn reset_copied_bytes(&mut self) {
        self.client_queues.retain(|_, queue| {
            queue.copied_bytes = 0;
            !queue.frames.is_empty()
        });
    }

    fn has_response_room(&self, connection: ConnectionId) -> bool {
        let copied_bytes = self.client_queues.get(&connection).map_or(0, |it| it.copied_bytes);
        self.links.sender.get_connection_backlog(connection) + copied_bytes < MAX_OWED_BYTES
    }
}

#[cfg(test)]
mod tests;
