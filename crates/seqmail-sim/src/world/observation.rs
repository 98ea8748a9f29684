//! What a scenario can look at, to time its faults and to assert that it reached its situation.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use seqmail_core::format::peer::{PeerMessage, decode_frame};
use seqmail_core::id::{ActorId, CreationId, ShardId};
use seqmail_core::speed::SlowNodes;
use seqmail_core::status::{NodeStatus, ShardStatus};

use super::{Environment, World};
use crate::checker::history::{Attempt, PairTotals};
use crate::network::{HostId, Traffic};
use crate::payload::{MessageId, find_markers};

/// A protocol message that one node has written to its socket. It may never arrive.
#[derive(Clone, Debug)]
pub struct CapturedMessage {
    pub source: HostId,
    pub destination: HostId,
    pub message: PeerMessage,
    /// The workload's messages in its body.
    pub payloads: Vec<MessageId>,
}

impl World {
    /// Returns the machines that count for adjacency by name: those that are not drained or declared lost.
    pub(crate) fn list_named_machines(&self) -> BTreeSet<usize> {
        let members = self.get_table().members.iter();
        let members = members.filter(|(_, member)| !member.is_lost && !member.is_draining);
        members.map(|(node_id, _)| self.environment.get_machine(*node_id)).collect()
    }

    /// Starts to record the messages between nodes, and forgets those recorded so far.
    pub fn start_capture(&mut self) {
        self.environment.network.capture = Some(Vec::new());
    }

    /// Iterates over what node `source` has sent to node `destination` since `start_capture`.
    pub fn iter_captured(
        &self,
        source: usize,
        destination: usize,
    ) -> impl DoubleEndedIterator<Item = &CapturedMessage> {
        let hosts = (self.get_node_host(source), self.get_node_host(destination));
        let capture = self.environment.network.capture.iter().flatten();
        capture.filter(move |captured| (captured.source, captured.destination) == hosts)
    }

    /// Returns every turn that was given the message, in execution order.
    pub fn list_attempts(&self, message: MessageId) -> Vec<Attempt> {
        self.environment.workload.lock().history.list_attempts(message)
    }

    /// Returns the machines that have had the message's payload on disk.
    pub fn list_durable_machines(&self, message: MessageId) -> Vec<usize> {
        self.environment.workload.lock().history.list_durable_machines(message)
    }

    pub fn get_pair_totals(&self, sender: ActorId, recipient: ActorId) -> PairTotals {
        self.environment.workload.lock().history.get_pair_totals(sender, recipient)
    }

    /// Returns the shard as the node runs it, whether or not the node is still its primary.
    pub fn get_shard_status(&self, node_index: usize, shard: ShardId) -> Option<ShardStatus> {
        self.get_status(node_index)?.shards.into_iter().find(|status| status.shard == shard)
    }

    /// Returns the reports that the node holds as a member of the controller, unless it is down.
    pub fn get_slow_nodes(&self, node_index: usize) -> Option<&SlowNodes> {
        self.nodes[node_index].get_node().map(|node| node.get_slow_nodes())
    }

    /// Returns the longest silence that any node would record for the process with `status`.
    pub fn find_complete_silence(&self, status: &NodeStatus) -> Option<Duration> {
        let nodes = self.nodes.iter().filter_map(|process| process.get_node());
        nodes
            .filter_map(|it| it.get_complete_peer_silence(status.node_id, status.incarnation))
            .max()
    }

    /// Returns how many processes `Fault::CrashingActor` has ended.
    pub fn get_handler_crash_count(&self) -> usize {
        self.nodes.iter().map(|node| node.handler_crash_count).sum()
    }

    /// Returns the nodes that run a turn, discarded or not, which lasts longer than `duration` from now.
    pub fn list_nodes_with_long_turn(&self, duration: Duration) -> BTreeSet<usize> {
        let time = self.get_time() + duration;
        (0..self.nodes.len()).filter(|index| self.nodes[*index].has_turn_beyond(time)).collect()
    }

    /// Returns how many writes the node has started.
    pub fn get_write_count(&self, node_index: usize) -> u64 {
        self.nodes[node_index].disk.write_count
    }

    /// Returns the bytes of the node's last synced write, unless another is outstanding.
    pub fn get_last_write(&self, node_index: usize) -> Option<&[u8]> {
        self.nodes[node_index].disk.get_last_write()
    }

    /// Returns the traffic since the previous call: of each node, and of all clients together.
    pub fn take_traffic(&mut self) -> (Vec<Traffic>, Traffic) {
        let network = &mut self.environment.network;
        let nodes = self.nodes.iter().map(|node| network.take_traffic(node.host)).collect();
        let mut total = Traffic::default();
        for client in self.clients.iter().chain([&self.administrator]) {
            let traffic = network.take_traffic(client.host);
            total.frame_count += traffic.frame_count;
            total.byte_count += traffic.byte_count;
            total.connection_count += traffic.connection_count;
        }
        (nodes, total)
    }

    pub fn get_disk_bytes(&self, node_index: usize) -> usize {
        self.nodes[node_index].disk.get_allocated_bytes()
    }
}

impl Environment {
    pub fn get_creation_id(&self) -> Option<CreationId> {
        self.tables.get_newest().map(|table| table.creation_id)
    }
}

/// `frame` is from one node to another, and follows the handshake.
pub(crate) fn capture_frame(
    source: HostId,
    destination: HostId,
    frame: &Bytes,
) -> impl Iterator<Item = CapturedMessage> {
    let (.., messages) = decode_frame(frame.into()).expect("a node's frames are well formed");
    messages.map(move |result| {
        let (message, body) = result.expect("a node's messages are well formed");
        let payloads = find_markers(&body).collect();
        CapturedMessage { source, destination, message, payloads }
    })
}
