//! How far each direction of a connection has got, in the terms that frame headers exchange.

use crate::format::peer::FrameHeader;
use crate::time::Instant;

/// Fewer bytes in transit delay nothing, however late the peer confirms them.
const MIN_CONGESTED_BYTES: u64 = 4 << 10;

/// What has arrived at each end.
#[derive(Default)]
pub(super) struct Progress {
    /// Counts the frames and parts of frames that have arrived.
    arrival_count: u64,
    received_bytes: u64,
    /// The peer's `arrival_count`, from its last header.
    echo: u64,
}

/// The sent bytes that the peer has not confirmed, those in the kernels' and the network's queues included.
#[derive(Default)]
pub(super) struct Transit {
    sent_bytes: u64,
    confirmed_bytes: u64,
    /// The end of one unconfirmed frame, and when it was sent.
    sample: Option<(u64, Instant)>,
}

impl Progress {
    /// `frame_bytes` is the length of the frame that has arrived, or 0 for a part of one.
    pub fn record_arrival(&mut self, frame_bytes: usize) {
        self.arrival_count += 1;
        self.received_bytes += frame_bytes as u64;
    }

    /// Returns `header` with what has arrived so far.
    pub fn complete_header(&self, header: FrameHeader) -> FrameHeader {
        FrameHeader { echo: self.arrival_count, received_bytes: self.received_bytes, ..header }
    }

    /// Returns whether the peer has received anything since its previous header.
    pub fn handle_header(&mut self, header: &FrameHeader) -> bool {
        let previous_echo = self.echo;
        self.echo = previous_echo.max(header.echo);
        self.echo > previous_echo
    }

    pub fn has_echo(&self) -> bool {
        self.echo > 0
    }
}

impl Transit {
    pub fn record_sent_bytes(&mut self, now: Instant, byte_count: usize) {
        self.sent_bytes += byte_count as u64;
        self.sample.get_or_insert((self.sent_bytes, now));
    }

    /// Returns the send time of the sampled frame, if `header` confirms it.
    pub fn handle_header(&mut self, header: &FrameHeader) -> Option<Instant> {
        self.confirmed_bytes = header.received_bytes;
        self.sample.take_if(|(end, _)| *end <= header.received_bytes).map(|(_, sent_at)| sent_at)
    }

    pub fn get_unconfirmed_bytes(&self) -> u64 {
        self.sent_bytes.saturating_sub(self.confirmed_bytes)
    }

    /// Whether data has been in transit since before `time`.
    pub fn is_older_than(&self, time: Instant) -> bool {
        self.get_unconfirmed_bytes() > MIN_CONGESTED_BYTES
            && self.sample.is_some_and(|(_, sent_at)| sent_at < time)
    }
}
