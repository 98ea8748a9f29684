//! Dispatches the messages of other nodes, and of this node to itself.

use bytes::Bytes;
use smallvec::SmallVec;

use super::Node;
use super::divergence::read_disk_positions;
use super::early_lanes::LaneOpening;
use super::loan::DeferredAck;
use crate::format::DecodeError;
use crate::format::data::{SectionHeader, visit_sections};
use crate::format::peer::{
    DecodedMessage, EvidenceMessage, FrameHeader, LaneMessage, PeerMessage, ReplicationMessage,
    decode_frame,
};
use crate::frame::FrameBytes;
use crate::id::{Epoch, NodeId, ShardId};
use crate::placement::get_generation;
use crate::prefetch::prefetch;
use crate::replication::Transmit;
use crate::shard::SectionOrigin;

const MAX_PREFETCHED_LANES: usize = 16;

impl Node {
    pub(super) fn handle_peer_frame(
        &mut self,
        peer: NodeId,
        frame: FrameBytes<'_>,
    ) -> Result<(), DecodeError> {
        let (header, floors, messages) = decode_frame(frame)?;
        self.meter.count_frame(floors);
        if self.tables.table.is_none() {
            self.fenced_peers.extend((!floors.is_empty()).then_some(peer));
            self.links.handle_header(self.now, peer, &header);
            return self.fetch_first_table(peer, &header, messages);
        }
        let is_fenced = self.is_fenced(peer, &header);
        if is_fenced {
            self.fenced_peers.extend((!floors.is_empty()).then_some(peer));
        } else if self.fenced_peers.contains(&peer) {
            self.links.close_link(peer);
            return Ok(());
        } else {
            self.evidence.floors.merge_encoded(floors)?;
        }
        self.links.handle_header(self.now, peer, &header);
        self.handle_frame_messages(peer, &header, messages, is_fenced)
    }

    pub(super) fn handle_control_frame(
        &mut self,
        peer: NodeId,
        frame: FrameBytes<'_>,
    ) -> Result<(), DecodeError> {
        let (header, floors, messages) = decode_frame(frame)?;
        if !floors.is_empty() {
            return Err(DecodeError("a control frame has floors"));
        }
        if self.tables.table.is_none() {
            return self.fetch_first_table(peer, &header, messages);
        }
        let messages = messages.map(|result| match result {
            Ok((message, _)) if !message.is_control() => {
                Err(DecodeError("a control frame has another kind of message"))
            }
            result => result,
        });
        self.handle_frame_messages(peer, &header, messages, false)
    }

    fn handle_frame_messages<'a>(
        &mut self,
        peer: NodeId,
        header: &FrameHeader,
        messages: impl Iterator<Item = DecodedMessage<'a>>,
        is_fenced: bool,
    ) -> Result<(), DecodeError> {
        self.controller.observe_version(header.table_version, &self.tables);
        if usize::from(header.graph_count) > self.known_graph_count {
            self.known_graph_count = header.graph_count.into();
            self.update_admission();
            self.pending_inputs.needs_full_flush = true;
        }
        // A run of deltas is acted on once.
        let mut messages = messages.peekable();
        while let Some(result) = messages.next() {
            let (message, body) = result?;
            if is_fenced && depends_on_shards(&message) {
                self.fenced_peers.insert(peer);
            } else {
                self.handle_peer_message(peer, message, body)?;
            }
            if !matches!(messages.peek(), Some(Ok((PeerMessage::Table(_), _)))) {
                self.apply_table();
            }
        }
        self.tables.pull_from(self.now, peer, header.table_version, &self.config, &mut self.links);
        Ok(())
    }

    /// Whether the table shows that the sender's run is not up, or the sender has another generation,
    /// which either node may reject. It may hold commits that a fork leaves out, so nothing that depends
    /// on them may spread.
    fn is_fenced(&self, peer: NodeId, header: &FrameHeader) -> bool {
        if get_generation(header.table_version) != self.tables.get_generation() {
            return true;
        }
        let join_version = header.join_version;
        let member = self.tables.table.as_ref().and_then(|table| table.members.get(&peer));
        join_version <= self.tables.get_version()
            && !member.is_some_and(|member| member.is_up && member.join_version == join_version)
    }

    pub(super) fn handle_peer_message(
        &mut self,
        peer: NodeId,
        message: PeerMessage,
        body: FrameBytes<'_>,
    ) -> Result<(), DecodeError> {
        self.meter.count_message(&message);
        self.pending_inputs.add_message(&message);
        match message {
            PeerMessage::Lane(LaneMessage::Data { table_version }) => {
                self.receive_data(peer, table_version, body)?
            }
            PeerMessage::Lane(LaneMessage::Open { shard, primary_epoch, lane_id }) => {
                let hello = self.links.get_link(peer).and_then(|link| link.get_hello());
                let incarnation = hello.map_or(self.config.incarnation, |hello| hello.incarnation);
                match self.shards.get_host(shard) {
                    Some((host, _)) if host.primary_epoch == primary_epoch => {
                        let window_bytes = self.config.limits.get_min_window_bytes();
                        host.open_lane(peer, incarnation, lane_id, window_bytes);
                    }
                    _ => {
                        let opening = LaneOpening { primary_epoch, incarnation, lane_id };
                        self.early_lanes.open_lane(shard, peer, opening);
                    }
                }
            }
            PeerMessage::Lane(LaneMessage::AckRequest { shard, lane_id, extension_bytes }) => {
                self.early_lanes.handle_ack_request(shard, peer, lane_id);
                if let Some((host, _)) = self.shards.get_host(shard)
                    && host.handle_ack_request(peer, lane_id, extension_bytes)
                {
                    // An earlier acknowledgement may be waiting for a frame.
                    self.outbox.get_pending_acks().mark_urgent(peer);
                }
            }
            PeerMessage::Lane(LaneMessage::Wait(message)) => self.route_wait_message(*message),
            PeerMessage::Lane(message) => self.outbox.handle_message(self.now, peer, message),
            PeerMessage::Replication { shard, epoch, message } => {
                self.handle_replication_message(peer, shard, epoch, message, body.to_bytes())?
            }
            PeerMessage::Table(message) => {
                let Self { config, evidence, shards, tables, links, storage, .. } = self;
                let read_positions = || read_disk_positions(config, evidence, shards);
                tables.handle_message(peer, message, &read_positions, links, storage);
            }
            PeerMessage::Consensus { generation } if generation != self.tables.get_generation() => {
            }
            PeerMessage::Consensus { .. } => {
                let link = self.links.get_link(peer);
                let rack = link.and_then(|link| link.get_hello()?.rack.as_deref());
                self.controller.handle_consensus_message(
                    self.now,
                    peer,
                    rack,
                    &body,
                    &self.config,
                )?
            }
            PeerMessage::Report { report, recipients } => self.controller.handle_report(
                self.now,
                *report,
                recipients,
                &self.config,
                &mut self.links,
            ),
            PeerMessage::Evidence(message) => self.handle_evidence(peer, message),
            PeerMessage::Speed(message) => self.handle_speed_message(peer, message),
            PeerMessage::Clock(message) => self.handle_clock_message(peer, message),
            PeerMessage::Crashes(message) => self.handle_crash_message(peer, message),
            PeerMessage::Administer(request) => self.handle_peer_administration(peer, request),
        }
        Ok(())
    }

    fn handle_replication_message(
        &mut self,
        peer: NodeId,
        shard: ShardId,
        epoch: Epoch,
        message: ReplicationMessage,
        body: Bytes,
    ) -> Result<(), DecodeError> {
        if let ReplicationMessage::Durable { position } = message
            && self.shards.is_lent(shard)
        {
            self.deferred_acks.push(DeferredAck { peer, shard, epoch, position });
            return Ok(());
        }
        // The shard's messages are handled in order.
        if self.deferred_acks.iter().any(|ack| ack.shard == shard) {
            self.shards.get_mut(shard);
            self.handle_deferred_acks();
        }
        let (now, node_id) = (self.now, self.config.node_id);
        match (&message, &self.tables.table) {
            (ReplicationMessage::ProbeReply { .. }, Some(table)) => {
                self.crashes.send_shard_entries(peer, shard, table, &mut self.links.sender)
            }
            (&ReplicationMessage::Probe { nonce }, _) => {
                let probe = self.probes.entry(shard).or_insert((epoch, peer, nonce));
                *probe = (epoch, peer, nonce).max(*probe);
            }
            _ => {}
        }
        let is_record = matches!(&message, ReplicationMessage::Update(header, _) if header.is_last);
        let result = self.update_replica(shard, |replica| {
            replica.handle_message(now, peer, epoch, message, body)
        });
        if is_record
            && let Some(local) = self.shards.get_mut(shard)
            && !local.replica.copy.is_ready_standby(node_id)
        {
            self.schedule.handle_record(now, shard, local.replica.copy.log.image.take_last_step());
        }
        result.unwrap_or(Ok(()))
    }

    fn handle_evidence(&mut self, peer: NodeId, message: EvidenceMessage) {
        let Self { evidence, storage, links, .. } = self;
        match message {
            EvidenceMessage::StoreFloors(floors) => {
                evidence.handle_witness_request(self.now, peer, floors, storage)
            }
            EvidenceMessage::FloorsStored(floors) => self.handle_floors_stored(peer, floors),
            EvidenceMessage::Synced(mark) => evidence.handle_mark(peer, mark, &mut links.sender),
            EvidenceMessage::Observed(mark) => evidence.handle_observed_mark(peer, mark),
        }
    }

    /// Answers each probe whose epoch is now in the table and on disk.
    pub(super) fn answer_probes(&mut self) {
        let is_ready = self.is_joined && self.storage.is_table_durable();
        let Some(table) = self.tables.table.as_ref().filter(|_| is_ready) else { return };
        let (mut due_probes, mut witness_replies) = (Vec::new(), Vec::new());
        self.probes.retain(|&shard, &mut (epoch, peer, nonce)| {
            let Some(assignment) = table.get_assignment(shard) else { return false };
            match self.shards.get_mut(shard) {
                Some(_) if assignment.epoch == epoch => {
                    self.crashes.send_shard_entries(peer, shard, table, &mut self.links.sender);
                    due_probes.push((shard, peer, nonce));
                    false
                }
                // A later table may make this node the standby, which the probe is then meant for.
                None if assignment.epoch == epoch
                    && self
                        .links
                        .get_link(peer)
                        .is_some_and(|it| it.table_version <= table.version)
                    && assignment.witnesses.iter_all().any(|id| id == self.config.node_id) =>
                {
                    witness_replies.push((shard, Transmit::for_witness_probe(peer, epoch, nonce)));
                    false
                }
                // A standby is added without a new epoch, so the same epoch may still be news.
                _ => assignment.epoch <= epoch,
            }
        });
        for (shard, peer, nonce) in due_probes {
            self.update_replica(shard, |replica| replica.answer_probe(peer, nonce));
        }
        witness_replies.into_iter().for_each(|(shard, reply)| self.send_transmit(shard, reply));
    }

    /// Loads the peer's lane in every shard. One at a time, each would take three dependent cache misses.
    #[inline]
    fn prefetch_lanes(&self, peer: NodeId) {
        let hosts = self.shards.iter_present_hosts().take(MAX_PREFETCHED_LANES);
        let lanes: SmallVec<[_; MAX_PREFETCHED_LANES]> =
            hosts.filter_map(|host| host.find_inbound_lane(peer)).collect();
        lanes.iter().copied().for_each(prefetch);
        lanes.iter().for_each(|lane| lane.prefetch_targets());
    }

    fn receive_data(
        &mut self,
        peer: NodeId,
        table_version: u64,
        data: FrameBytes<'_>,
    ) -> Result<(), DecodeError> {
        let now = self.now;
        self.schedule.handle_data(now, peer);
        self.prefetch_lanes(peer);
        let origin = SectionOrigin { peer, table_version, received_at: now };
        let body = data.to_bytes();
        visit_sections(&body, |section| {
            let SectionHeader { shard, delivery_count, .. } = section.header;
            self.received_count += u64::from(delivery_count);
            if self.early_lanes.try_add_section(origin, &section, &body) {
            } else if self.shards.is_lent(shard) {
                let body = body.clone();
                self.shards.update_host(shard, move |host, log| {
                    host.receive_section(origin, section, &body, log)
                });
            } else if let Some((host, log)) = self.shards.get_host(shard) {
                host.receive_section(origin, section, &body, log);
            }
        })
    }
}

pub(super) fn depends_on_shards(message: &PeerMessage) -> bool {
    matches!(
        message,
        PeerMessage::Lane(_)
            | PeerMessage::Replication { .. }
            | PeerMessage::Evidence(
                EvidenceMessage::StoreFloors(_) | EvidenceMessage::FloorsStored(_)
            )
    )
}
