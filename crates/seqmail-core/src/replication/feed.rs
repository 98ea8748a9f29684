//! A primary's view of one other replica: find its position, then send it updates.

use std::collections::VecDeque;
use std::time::Duration;

use super::{Environment, LocalCopy};
use crate::format::peer::ReplicationMessage;
use crate::id::{NodeId, Position};
use crate::image::Update;
use crate::time::Instant;

/// A replica holds a probe until it can answer, so this covers only one that restarted meanwhile.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct Feed {
    pub peer: NodeId,
    /// The outstanding probe's nonce, and when to repeat it.
    probe: Option<(u64, Instant)>,
    /// The replica's position once it has applied `queue`. `None` until it answers a probe.
    pub queued: Option<Position>,
    pub durable: Position,
    pub queue: VecDeque<Update>,
}

impl Feed {
    pub fn new(peer: NodeId) -> Self {
        Self {
            peer,
            probe: None,
            queued: None,
            durable: Position::default(),
            queue: VecDeque::new(),
        }
    }

    pub fn reset(&mut self) {
        *self = Self::new(self.peer);
    }

    pub fn push_update(&mut self, update: Update) {
        self.queued = Some(update.end);
        self.queue.push_back(update);
    }

    pub fn probe_if_unknown(&mut self, copy: &LocalCopy, environment: &mut Environment) {
        if self.queued.is_some()
            || self.probe.is_some_and(|(_, repeat_at)| environment.now < repeat_at)
        {
            return;
        }
        environment.next_nonce += 1;
        // A repeat keeps its nonce, so that a reply slower than the interval still counts.
        let nonce = self.probe.map_or(environment.next_nonce, |(nonce, _)| nonce);
        self.probe = Some((nonce, environment.now + PROBE_INTERVAL));
        copy.send(self.peer, ReplicationMessage::Probe { nonce }, environment);
    }

    pub fn handle_message(&mut self, message: &ReplicationMessage) {
        match *message {
            ReplicationMessage::ProbeReply { nonce, applied, durable }
                if self.probe.is_some_and(|(expected, _)| expected == nonce) =>
            {
                (self.probe, self.queued, self.durable) = (None, Some(applied), durable);
            }
            ReplicationMessage::Durable { position } => self.durable = position,
            ReplicationMessage::Mismatch if self.queued.is_some() => self.reset(),
            _ => {}
        }
    }

    /// Sends a standby's committed delta, behind live traffic and within the repair rate.
    pub fn send_background_updates(&mut self, copy: &LocalCopy, environment: &mut Environment) {
        let part_bytes = environment.config.limits.part_bytes;
        while self.queue.front().is_some_and(|update| update.end.index <= copy.log.commit_index)
            && environment.links.get_backlog(self.peer) < part_bytes
            && environment.repair_limit.get_ready_at() <= environment.now
        {
            let byte_count = send_fragment(&mut self.queue, self.peer, copy, environment);
            environment.repair_limit.charge(environment.now, byte_count);
        }
    }
}

/// Sends updates that commits wait for. They may fill the link further than messages may, so
/// replication has reserved capacity.
pub(super) fn send_urgent_updates(
    queue: &mut VecDeque<Update>,
    peer: NodeId,
    copy: &LocalCopy,
    environment: &mut Environment,
) {
    while !queue.is_empty()
        && environment.links.get_backlog(peer) < 16 * environment.config.limits.part_bytes
    {
        send_fragment(queue, peer, copy, environment);
    }
}

/// Returns the number of bytes sent.
fn send_fragment(
    queue: &mut VecDeque<Update>,
    peer: NodeId,
    copy: &LocalCopy,
    environment: &mut Environment,
) -> usize {
    let update = &mut queue[0];
    let part_bytes = environment.config.limits.part_bytes;
    // An ordinary record travels whole, which saves its receiver a copy.
    let length =
        if update.get_length() <= 4 * part_bytes { update.get_length() } else { part_bytes };
    let (header, body) = update.take_fragment(length);
    if header.is_last {
        queue.pop_front();
    }
    copy.send_with_body(peer, ReplicationMessage::Update(header), body, environment);
    length
}
