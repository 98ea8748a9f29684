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
    pub may_be_old: bool,
    pub queue: VecDeque<Update>,
    /// The end and length of each update that was pushed and is not yet durable on the replica.
    unsynced: VecDeque<(Position, usize)>,
    unsynced_bytes: usize,
}

impl Feed {
    pub fn new(peer: NodeId) -> Self {
        Self {
            peer,
            probe: None,
            queued: None,
            durable: Position::default(),
            may_be_old: true,
            queue: VecDeque::new(),
            unsynced: VecDeque::new(),
            unsynced_bytes: 0,
        }
    }

    pub fn reset(&mut self) {
        *self = Self::new(self.peer);
    }

    pub fn push_update(&mut self, update: Update) {
        self.queued = Some(update.end);
        self.unsynced.push_back((update.end, update.get_length()));
        self.unsynced_bytes += update.get_length();
        self.queue.push_back(update);
    }

    /// Queues `record`, unless the replica has missed an earlier one or lags by `max_lag_bytes`.
    pub fn offer_record(&mut self, record: &Update, max_lag_bytes: usize) {
        if self.queued == record.base && self.unsynced_bytes < max_lag_bytes {
            self.push_update(record.clone());
        }
    }

    /// Returns the replica's position if it has missed records and has stored all that it got.
    pub fn get_catch_up_base(&self, copy: &LocalCopy) -> Option<Position> {
        self.queued.filter(|queued| *queued != copy.log.image.position && self.unsynced.is_empty())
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
            ReplicationMessage::ProbeReply { nonce, applied, durable, may_be_old }
                if self.probe.is_some_and(|(expected, _)| expected == nonce) =>
            {
                (self.probe, self.queued, self.durable) = (None, Some(applied), durable);
                self.may_be_old = may_be_old;
            }
            ReplicationMessage::Durable { position } => {
                self.durable = position;
                while let Some(&(end, byte_count)) = self.unsynced.front()
                    && end <= position
                {
                    self.unsynced_bytes -= byte_count;
                    self.unsynced.pop_front();
                }
            }
            ReplicationMessage::Mismatch if self.queued.is_some() => self.reset(),
            _ => {}
        }
    }

    /// Sends a standby's committed updates, behind live traffic. Only a full copy is held to the
    /// repair rate, since the log can exceed it.
    pub fn send_background_updates(&mut self, copy: &LocalCopy, environment: &mut Environment) {
        let part_bytes = environment.config.limits.part_bytes;
        while let Some(&Update { base, end, .. }) = self.queue.front()
            && end.index <= copy.log.commit_index
            && environment.links.get_backlog(self.peer) < 4 * part_bytes
            && (base.is_some() || environment.repair_limit.get_ready_at() <= environment.now)
        {
            let byte_count = send_fragment(&mut self.queue, self.peer, copy, environment);
            if base.is_none() {
                environment.repair_limit.charge(environment.now, byte_count);
            }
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
