//! The least work that the design allows for one tick of one node, at lab density on 8 nodes.

use crate::Costs;

pub const CLUSTER_SIZE: usize = 8;
pub const VOTE_BYTES: usize = 200;

/// What one actor sends in one tick.
pub struct Profile {
    pub name: &'static str,
    vote_count: f64,
    payload_count: f64,
    /// Payload copies that cross a link to a recipient's node.
    remote_payload_count: f64,
    remote_vote_count: f64,
    /// Other nodes that the actor's node sends votes to.
    peer_count: f64,
}

/// One line of the sum: a quantity for one tick of one node, and the nanoseconds for each unit.
pub struct Term {
    pub name: &'static str,
    pub quantity: f64,
    pub unit_cost: f64,
}

pub fn list_profiles() -> [Profile; 4] {
    let peer_count = (CLUSTER_SIZE - 1) as f64;
    let remote_fraction = peer_count / CLUSTER_SIZE as f64;
    let create_distinct = |name, vote_count| Profile {
        name,
        vote_count,
        payload_count: vote_count,
        remote_payload_count: vote_count * remote_fraction,
        remote_vote_count: vote_count * remote_fraction,
        peer_count,
    };
    let random = Profile {
        payload_count: 1.0,
        // A peer needs the payload unless it holds none of the recipients.
        remote_payload_count: peer_count * (1.0 - remote_fraction.powf(FAN_OUT)),
        ..create_distinct("random", FAN_OUT)
    };
    // A node holds a square tile. Votes reach 2 cells, and travel 2.5 cells on average along both
    // axes together.
    let tile_width = ACTORS_PER_NODE.sqrt();
    let sheet = Profile {
        name: "sheet",
        remote_payload_count: 4.0 * 2.0 / tile_width,
        remote_vote_count: FAN_OUT * 2.5 / tile_width,
        peer_count: 4.0,
        ..random
    };
    // 1% of the senders send 10 times the votes, and 2.5% of all ticks are bursts of 4 times.
    let skewed = create_distinct("skewed", FAN_OUT * 1.09 * 1.075);
    [create_distinct("distinct", FAN_OUT), skewed, random, sheet]
}

impl Profile {
    pub fn count_votes(&self) -> f64 {
        ACTORS_PER_NODE * self.vote_count
    }

    /// A node journals its own records and as many for other primaries.
    pub fn count_disk_bytes(&self) -> f64 {
        2.0 * self.count_record_bytes()
    }

    pub fn list_terms(&self, costs: &Costs) -> [Term; 12] {
        let (record_bytes, disk_bytes) = (self.count_record_bytes(), self.count_disk_bytes());
        let payload_bytes = ACTORS_PER_NODE * self.payload_count * VOTE_BYTES as f64;
        let data_bytes = ACTORS_PER_NODE
            * (self.remote_payload_count * VOTE_BYTES as f64
                + self.remote_vote_count * RECIPIENT_BYTES);
        let state_bytes = ACTORS_PER_NODE * CHANGED_STATE_BYTES;
        // One for the node's own record, and one as a backup.
        let commit_count = 2.0;
        let disk = costs.shared_disk.cpu;
        [
            // One to each peer, the record, and its ack. Other acks ride on these.
            ("TCP frames", self.peer_count + 2.0, costs.tcp.per_call),
            ("TCP bytes", record_bytes + data_bytes, costs.tcp.per_byte),
            ("AES bytes", record_bytes + data_bytes, costs.cipher),
            ("commits", commit_count, disk.per_call),
            ("disk bytes", disk_bytes, disk.per_byte),
            ("CRC bytes", disk_bytes, costs.crc),
            // Each record is copied into an aligned buffer on both of its nodes.
            ("warm bytes", disk_bytes, costs.warm_copy),
            // The state, each payload after its commit, and each received payload.
            ("cold bytes", state_bytes + payload_bytes + data_bytes, costs.cold_copy),
            // An actor runs twice: for its timer, and for its votes.
            ("misses", 2.0 * ACTORS_PER_NODE, costs.overlapped_miss),
            // The tick's timer, and the disk thread and back for each commit.
            ("wake-ups", 1.0 + 2.0 * commit_count, costs.wake_up),
            ("random bytes", payload_bytes + ACTORS_PER_NODE * MODEL_BYTES, costs.generation),
            ("hashes", ACTORS_PER_NODE * self.payload_count + self.count_votes(), costs.vote_hash),
        ]
        .map(|(name, quantity, unit_cost)| Term { name, quantity, unit_cost })
    }

    /// Returns nanoseconds per vote.
    pub fn compute_floor(&self, costs: &Costs) -> f64 {
        let terms = self.list_terms(costs);
        terms.iter().map(|term| term.quantity * term.unit_cost).sum::<f64>() / self.count_votes()
    }

    fn count_record_bytes(&self) -> f64 {
        let send_bytes = self.payload_count * VOTE_BYTES as f64 + self.vote_count * RECIPIENT_BYTES;
        ACTORS_PER_NODE * (CHANGED_STATE_BYTES + send_bytes)
    }
}

const ACTORS_PER_NODE: f64 = 1500.0;
const FAN_OUT: f64 = 25.0;
const MODEL_BYTES: f64 = 256.0;
/// The model, and the ledger's 8 bytes for each pair at each end.
const CHANGED_STATE_BYTES: f64 = MODEL_BYTES + 2.0 * FAN_OUT * 8.0;
/// Enough to name one of 12,000 actors. Sequence numbers can be implied.
const RECIPIENT_BYTES: f64 = 2.0;
