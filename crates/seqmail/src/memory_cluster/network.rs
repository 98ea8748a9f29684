//! Connections that deliver each frame at once.

use std::collections::BTreeMap;

use seqmail_core::id::ConnectionId;
use seqmail_core::io::{CloseReason, Frame, NetworkEvent};

/// The index of a node, or a higher number for a client.
pub(super) type HostId = usize;
pub(super) type Endpoint = (HostId, ConnectionId);

#[derive(Default)]
pub(super) struct Network {
    /// Both directions of each open connection.
    remote_ends: BTreeMap<Endpoint, Endpoint>,
    /// No entry is empty.
    events: BTreeMap<HostId, Vec<NetworkEvent>>,
}

impl Network {
    pub fn connect_ends(&mut self, local: Endpoint, remote: Endpoint) {
        self.remote_ends.extend([(local, remote), (remote, local)]);
    }

    pub fn send_frame(&mut self, local @ (host, connection): Endpoint, frame: Frame) {
        let Some(&(remote_host, remote)) = self.remote_ends.get(&local) else { return };
        self.push_event(host, NetworkEvent::Drained { connection, byte_count: frame.get_length() });
        let frame = frame.into_bytes();
        self.push_event(remote_host, NetworkEvent::Received { connection: remote, frame });
    }

    pub fn close_connection(&mut self, local: Endpoint) {
        if let Some(remote @ (host, connection)) = self.remote_ends.remove(&local) {
            self.remote_ends.remove(&remote);
            let reason = CloseReason::Failed("the peer has closed the connection".to_owned());
            self.push_event(host, NetworkEvent::Closed { connection, reason });
        }
    }

    pub fn remove_host(&mut self, host: HostId) {
        let ends: Vec<_> = self.remote_ends.keys().filter(|end| end.0 == host).copied().collect();
        ends.into_iter().for_each(|end| self.close_connection(end));
        self.events.remove(&host);
    }

    pub fn take_events(&mut self, host: HostId) -> Vec<NetworkEvent> {
        self.events.remove(&host).unwrap_or_default()
    }

    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    fn push_event(&mut self, host: HostId, event: NetworkEvent) {
        self.events.entry(host).or_default().push(event);
    }
}
