//! A second connection for the controller's messages, to a peer whose link is congested.
//!
//! A priority queue in this process would not do: most of a slow link's backlog is in the kernels
//! and cannot be overtaken. These messages tolerate loss and reordering, so nothing is rebuilt when
//! a channel closes. Each direction has its own connection, and both end with their link.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use super::IDLE_TIMEOUT;
use crate::format::peer::FrameBuilder;
use crate::id::{ConnectionId, NodeId};
use crate::time::Instant;

/// The receiver replies this many times within the sender's timeout.
const REPLIES_PER_TIMEOUT: u32 = 6;

pub(super) struct ControlChannels {
    silence_timeout: Duration,
    outbound: BTreeMap<NodeId, Outbound>,
    inbound: BTreeMap<NodeId, Inbound>,
    /// Peers whose outbound channel has something to do.
    due: BTreeSet<NodeId>,
    due_replies: Vec<ConnectionId>,
}

pub(super) enum ControlAction {
    /// Answer with [`ControlChannels::handle_dial`].
    Dial(NodeId),
    Send(ConnectionId, FrameBuilder),
}

#[derive(Default)]
struct Outbound {
    connection: Option<ConnectionId>,
    is_established: bool,
    builder: FrameBuilder,
    last_sent_at: Instant,
    unanswered_since: Option<Instant>,
}

struct Inbound {
    connection: ConnectionId,
    is_reply_owed: bool,
    replied_at: Instant,
}

impl ControlChannels {
    pub fn new(silence_timeout: Duration) -> Self {
        Self {
            silence_timeout,
            outbound: BTreeMap::new(),
            inbound: BTreeMap::new(),
            due: BTreeSet::new(),
            due_replies: Vec::new(),
        }
    }

    /// A channel stays in use until it is idle, so that messages are rarely reordered.
    pub fn is_in_use(&self, peer: NodeId) -> bool {
        self.outbound.contains_key(&peer)
    }

    /// Returns the frame for the next message to `peer`.
    pub fn open_frame(&mut self, peer: NodeId) -> &mut FrameBuilder {
        self.due.insert(peer);
        &mut self.outbound.entry(peer).or_default().builder
    }

    pub fn handle_dial(&mut self, peer: NodeId, connection: ConnectionId) {
        self.outbound.entry(peer).or_default().connection = Some(connection);
    }

    /// Takes a connection whose handshake has ended, and returns the one that it replaces.
    pub fn handle_handshake(
        &mut self,
        now: Instant,
        peer: NodeId,
        connection: ConnectionId,
    ) -> Option<ConnectionId> {
        if let Some(outbound) = self.find_outbound(peer, connection) {
            (outbound.is_established, outbound.last_sent_at) = (true, now);
            self.due.insert(peer);
            return None;
        }
        let inbound = Inbound { connection, is_reply_owed: false, replied_at: now };
        self.inbound.insert(peer, inbound).map(|previous| previous.connection)
    }

    /// Call for each frame and each part of one.
    pub fn handle_arrival(&mut self, peer: NodeId, connection: ConnectionId) {
        if let Some(outbound) = self.find_outbound(peer, connection) {
            outbound.unanswered_since = None;
        } else if let Some(inbound) = self.inbound.get_mut(&peer) {
            inbound.is_reply_owed = true;
        }
    }

    pub fn handle_closed(&mut self, peer: NodeId, connection: ConnectionId) {
        if self.find_outbound(peer, connection).is_some() {
            self.outbound.remove(&peer);
        } else if self.inbound.get(&peer).is_some_and(|inbound| inbound.connection == connection) {
            self.inbound.remove(&peer);
        }
    }

    /// Returns the connections to close.
    pub fn remove_peer(&mut self, peer: NodeId) -> impl Iterator<Item = ConnectionId> + use<> {
        let outbound = self.outbound.remove(&peer).and_then(|outbound| outbound.connection);
        outbound.into_iter().chain(self.inbound.remove(&peer).map(|inbound| inbound.connection))
    }

    /// Schedules an empty frame in reply to what has arrived. Returns the connections that are idle,
    /// or have been silent for `timeout`.
    pub fn handle_tick(&mut self, now: Instant, timeout: Duration) -> Vec<ConnectionId> {
        for inbound in self.inbound.values_mut().filter(|inbound| inbound.is_reply_owed) {
            if now - inbound.replied_at >= self.silence_timeout / REPLIES_PER_TIMEOUT {
                (inbound.is_reply_owed, inbound.replied_at) = (false, now);
                self.due_replies.push(inbound.connection);
            }
        }
        let is_expired = |outbound: &&Outbound| {
            now - outbound.last_sent_at > IDLE_TIMEOUT
                || outbound.unanswered_since.is_some_and(|since| now - since > timeout)
        };
        let established = self.outbound.values().filter(|outbound| outbound.is_established);
        established.filter(is_expired).filter_map(|outbound| outbound.connection).collect()
    }

    pub fn flush(&mut self, now: Instant) -> Vec<ControlAction> {
        let build_action = |peer| {
            let outbound = self.outbound.get_mut(&peer)?;
            let Some(connection) = outbound.connection else {
                return Some(ControlAction::Dial(peer));
            };
            outbound.is_established.then(|| {
                outbound.last_sent_at = now;
                outbound.unanswered_since.get_or_insert(now);
                ControlAction::Send(connection, mem::take(&mut outbound.builder))
            })
        };
        let replies = self.due_replies.drain(..);
        let replies =
            replies.map(|connection| ControlAction::Send(connection, FrameBuilder::default()));
        mem::take(&mut self.due).into_iter().filter_map(build_action).chain(replies).collect()
    }

    fn find_outbound(&mut self, peer: NodeId, connection: ConnectionId) -> Option<&mut Outbound> {
        self.outbound.get_mut(&peer).filter(|outbound| outbound.connection == Some(connection))
    }
}
