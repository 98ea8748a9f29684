//! Connects both sides of the witness protocol to the node's replicas, journal and links.

use std::time::Duration;

use super::Node;
use crate::format::peer::{EvidenceMessage, PeerMessage};
use crate::id::NodeId;
use crate::metrics::Work;
use crate::replication::FloorList;

impl Node {
    /// Call after the shards have advanced.
    pub(super) fn flush_witnesses(&mut self) {
        let Self { now, evidence, witness_requests, storage, links, .. } = self;
        let may_wait = self.schedule.is_running_rounds(*now);
        let max_wait = if may_wait { self.schedule.get_sharing_wait() } else { Duration::ZERO };
        let write_at = evidence.answer_witness_requests(*now, max_wait, storage, &mut links.sender);
        self.witness_deadline = write_at;
        let table = self.tables.table.as_ref().filter(|_| self.is_joined);
        let Some(table) = table.filter(|_| !witness_requests.is_idle()) else { return };
        // With a vote delay, waiting for the next step's records would make both commit together.
        let step_end = self.schedule.find_step_end(witness_requests.get_held_seal_time());
        let unreplicated = (self.shards.iter_present().filter(|_| may_wait))
            .filter_map(|local| Some((local.id, local.replica.get_unreplicated_since()?)))
            .filter(|(_, sealed_at)| *sealed_at <= step_end);
        let release_at =
            witness_requests.release_positions(*now, self.schedule.get_early_seals(), unreplicated);
        for (witness, floors) in witness_requests.poll_requests(*now, table) {
            self.meter.work_counts[Work::SentWitnessRequest] += 1;
            links.sender.send(witness, PeerMessage::Evidence(EvidenceMessage::StoreFloors(floors)));
        }
        self.witness_deadline = write_at.min(release_at).min(witness_requests.get_deadline(*now));
    }

    pub(super) fn handle_floors_stored(&mut self, witness: NodeId, floors: FloorList) {
        self.witness_requests.handle_answer(self.now, witness, &floors);
        for (shard, position) in floors {
            self.update_replica(shard, |replica| replica.handle_floor_stored(witness, position));
        }
    }
}
