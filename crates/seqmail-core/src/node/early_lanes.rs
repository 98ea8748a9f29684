//! Keeps the lanes that open before their shard's takeover has ended here.
//!
//! Senders turn to a new primary as soon as a table names it. Their retransmissions
//! then overlap the takeover and the table change that records it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use crate::format::data::DataSection;
use crate::format::peer::LaneId;
use crate::id::{Epoch, Incarnation, NodeId, ShardId};
use crate::image::ShardLog;
use crate::placement::Table;
use crate::shard::{SectionOrigin, ShardHost};
use crate::time::Instant;

#[derive(Default)]
pub(super) struct EarlyLanes {
    lanes: BTreeMap<(ShardId, NodeId), EarlyLane>,
}

struct EarlyLane {
    opening: LaneOpening,
    /// At most a new lane's window. `None` once they are discarded, so that the lane must rewind.
    sections: Option<Vec<(SectionOrigin, DataSection, Bytes)>>,
    has_ack_request: bool,
}

#[derive(Clone, Copy)]
pub(super) struct LaneOpening {
    pub primary_epoch: Epoch,
    pub incarnation: Incarnation,
    pub lane_id: LaneId,
}

impl EarlyLanes {
    pub fn open_lane(&mut self, shard: ShardId, peer: NodeId, opening: LaneOpening) {
        let is_overtaken = self.lanes.get(&(shard, peer)).is_some_and(|lane| {
            lane.opening.incarnation == opening.incarnation
                && lane.opening.lane_id > opening.lane_id
        });
        if !is_overtaken {
            let lane = EarlyLane { opening, sections: Some(Vec::new()), has_ack_request: false };
            self.lanes.insert((shard, peer), lane);
        }
    }

    /// Returns false if the section's lane is not an early one.
    #[inline]
    pub fn try_add_section(
        &mut self,
        origin: SectionOrigin,
        section: &DataSection,
        body: &Bytes,
    ) -> bool {
        let lane = self.find_lane(section.header.shard, origin.peer, section.header.lane_id);
        let Some(lane) = lane else { return false };
        lane.sections.iter_mut().for_each(|it| it.push((origin, section.clone(), body.clone())));
        true
    }

    pub fn handle_ack_request(&mut self, shard: ShardId, peer: NodeId, lane_id: LaneId) {
        self.find_lane(shard, peer, lane_id).into_iter().for_each(|it| it.has_ack_request = true);
    }

    /// Passes a host that has just started its lanes.
    pub fn transfer_lanes(
        &mut self,
        host: &mut ShardHost,
        window_bytes: usize,
        log: &mut ShardLog,
    ) {
        let keys = (host.shard, NodeId(0))..=(host.shard, NodeId(u64::MAX));
        let lanes = self.lanes.range(keys);
        let lanes = lanes.filter(|(_, lane)| lane.opening.primary_epoch == host.primary_epoch);
        for key @ (_, peer) in Vec::from_iter(lanes.map(|(key, _)| *key)) {
            let EarlyLane { opening, sections, has_ack_request } =
                self.lanes.remove(&key).expect("the key was just listed");
            host.open_lane(peer, opening.incarnation, opening.lane_id, window_bytes);
            let Some(sections) = sections else {
                host.rewind_lane(peer, Vec::new());
                continue;
            };
            for (origin, section, body) in sections {
                host.receive_section(origin, section, &body, log);
            }
            if has_ack_request {
                host.handle_ack_request(peer, opening.lane_id, 0);
            }
        }
        host.release_arrivals();
    }

    /// Forgets the lanes to primaries that have been replaced.
    pub fn handle_table(&mut self, table: &Table) {
        self.lanes.retain(|(shard, _), lane| {
            let assignment = table.get_assignment(*shard);
            assignment.is_some_and(|entry| entry.primary_epoch <= lane.opening.primary_epoch)
        });
    }

    pub fn handle_link_reset(&mut self, peer: NodeId) {
        self.lanes.retain(|(_, other), _| *other != peer);
    }

    /// A section keeps its whole frame in memory, and a takeover may wait indefinitely.
    pub fn discard_old_sections(&mut self, now: Instant, max_age: Duration) {
        for lane in self.lanes.values_mut() {
            lane.sections.take_if(|sections| {
                sections.first().is_some_and(|(origin, ..)| now - origin.received_at > max_age)
            });
        }
    }

    #[inline]
    fn find_lane(&mut self, shard: ShardId, peer: NodeId, id: LaneId) -> Option<&mut EarlyLane> {
        self.lanes.get_mut(&(shard, peer)).filter(|lane| lane.opening.lane_id == id)
    }
}
