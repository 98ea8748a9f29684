//! What a node reports about itself.

mod redundancy;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::redundancy::{MissingRedundancy, find_missing_redundancy, is_controller_settled};
use crate::id::{ActorId, GroupId, Incarnation, NodeId, ShardId};
use crate::metrics::NodeMetrics;
use crate::placement::Member;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub node_id: NodeId,
    pub incarnation: Incarnation,
    /// The name and version of the node's application.
    pub application: String,
    /// Whether the controller has admitted this run of the process.
    pub is_joined: bool,
    pub is_controller_leader: bool,
    /// The Raft voters that this node has on disk. Empty on a non-member, during a write, and
    /// from a restart until a leader has confirmed its log. They trail `Table::controllers` during a
    /// change, and until all members have the same ones, one more fault can cost the quorum.
    pub controller_voters: Vec<NodeId>,
    /// The voters whose return or declared loss this member needs to elect a leader.
    pub awaited_voters: Vec<NodeId>,
    /// The silent addresses that may have a newer table. Each must answer or be declared lost
    /// before this member relies on the loss of a voter.
    pub awaited_addresses: Vec<String>,
    /// The addresses that are declared lost for this wait. A further declaration must repeat them.
    pub declared_addresses: Vec<String>,
    /// The nodes that have answered this one in the last seconds, if it is a controller member.
    pub reachable_peers: Vec<NodeId>,
    /// The generations whose conflict with the node's own keeps it from accepting sends.
    pub conflicting_generations: BTreeSet<u64>,
    /// Whether the node knows of a conflict, and would after a power loss too.
    pub has_durable_conflict: bool,
    /// The members of the node's table during a conflict, if it is a controller member. A client may
    /// have only the other generation's table.
    pub conflict_members: BTreeMap<NodeId, Member>,
    /// The shards that can continue from this node's copies, in the history of its table.
    pub complete_shards: Vec<ShardId>,
    /// Whether a partner has seen this node's disk ahead of what this run of the process recovered.
    pub has_lost_writes: bool,
    /// The node is not admitted, and knows of a commit that the history of its table lacks.
    pub has_lost_commit: bool,
    /// 0 while the node has no table.
    pub table_version: u64,
    /// Whether the node would have that table after a power loss too.
    pub is_table_durable: bool,
    /// Journal bytes that recovery would read.
    pub journal_bytes: u64,
    /// Deliveries that this node has put on a lane a second time.
    pub retransmitted_count: u64,
    pub link_traffic: LinkTraffic,
    pub metrics: Box<NodeMetrics>,
    /// The shards of which this node is the running primary.
    pub shards: Vec<ShardStatus>,
}

/// Returns how many of `shard_count` shards have no complete copy at a node of `generation` among
/// `statuses`. They would stay stopped if the generations that conflict with it were discarded.
pub fn count_missing_shards<'a>(
    statuses: impl Iterator<Item = &'a NodeStatus>,
    generation: u64,
    shard_count: usize,
) -> usize {
    let statuses = statuses.filter(|status| status.get_generation() == generation);
    let shards: BTreeSet<_> = statuses.flat_map(|status| &status.complete_shards).collect();
    shard_count.saturating_sub(shards.len())
}

impl NodeStatus {
    /// Returns the generation of the node's table.
    pub fn get_generation(&self) -> u64 {
        crate::placement::get_generation(self.table_version)
    }
}

/// The frames that a node has sent to other nodes since it started, before encryption.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LinkTraffic {
    pub total_bytes: u64,
    /// Lane and replication acknowledgements, and the headers of frames that hold nothing else.
    pub ack_bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShardStatus {
    pub shard: ShardId,
    pub actor_count: u64,
    /// The groups that have actors in the shard.
    pub groups: BTreeSet<GroupId>,
    /// The step actors that have voters.
    pub step_actor_count: u64,
    /// The pair counters of the shard's actors. A live pair has one at each end.
    pub pair_count: u64,
    /// Received messages whose receipt is not recorded yet, parked ones included.
    pub mailbox_count: u64,
    pub outbox_bytes: u64,
    pub parked_bytes: u64,
    pub uncommitted_records: u64,
    /// For how long the oldest change that the standby lacks has been due there. Deltas are due
    /// once in `Timeouts::standby_interval`. A failover must first bring the standby up to date.
    pub standby_lag: Duration,
    pub faults: Vec<ActorFault>,
    /// The actors whose recorded events do not replay, so that a running turn has the only value.
    pub pinning_actors: Vec<ActorId>,
}

/// Describes each of the nodes' [`ShardStatus::pinning_actors`].
pub fn describe_pins<'a>(statuses: impl Iterator<Item = &'a NodeStatus>) -> Vec<String> {
    let shards = statuses.flat_map(|status| &status.shards);
    let pins = shards.flat_map(|it| it.pinning_actors.iter().map(|actor| (it.shard, actor)));
    let descriptions = pins.map(|(shard, actor)| {
        format!(
            "shard {shard} neither moves nor is repaired until the turn of actor {actor} ends, \
             because its recorded events do not replay"
        )
    });
    descriptions.collect()
}

/// An actor that makes no progress until an operator acts. Its messages are retained.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ActorFault {
    /// The handler failed repeatedly. A `ShardStatus` summarizes the errors after its first few.
    Suspended { actor: ActorId, error: String },
    /// Message `expected` of the pair no longer exists: data was lost beyond the fault guarantee.
    SequenceGap { sender: ActorId, recipient: ActorId, expected: u64, received: u64 },
    /// An earlier release has not stored the actor's step. It runs no step until it calls
    /// `skip_to_step`, but handles messages and timers.
    UnknownStep { actor: ActorId },
}

/// Starts the error of an actor that is only delayed, because its nodes were killed from outside.
pub(crate) const OUTSIDE_KILL_ERROR: &str = "nodes were killed during its turn";

impl ActorFault {
    /// Whether it ends without an operator, and is probably not the handler's doing.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Suspended { error, .. } if error.starts_with(OUTSIDE_KILL_ERROR))
    }
}

/// Returns one line: the first line of `error` and its [`find_cause_line`], each cut to a bounded length.
/// A panic has its cause in the first.
pub fn summarize_error(error: &str) -> String {
    const MAX_LINE_LENGTH: usize = 120;
    let (first, rest) = error.trim().split_once('\n').unwrap_or((error, ""));
    let cut_line = |line: &str| match line.char_indices().nth(MAX_LINE_LENGTH) {
        Some((end, _)) => format!("{}...", &line[..end]),
        None => line.to_owned(),
    };
    let cause = find_cause_line(error).filter(|_| !rest.is_empty());
    [first.trim()].into_iter().chain(cause).map(cut_line).collect::<Vec<_>>().join(" ... ")
}

/// Returns the line with the type of the last exception of a Python traceback, whose message and notes
/// may continue below it. Of any other error, it returns the last line.
pub fn find_cause_line(error: &str) -> Option<&str> {
    // An exception group has a margin before each line, and its members have a wider one.
    let lines = Vec::from_iter(error.lines().map(|line| line.strip_prefix("  | ").unwrap_or(line)));
    let is_header = |line: &&str| {
        line.trim_start_matches("  + Exception Group ") == "Traceback (most recent call last):"
    };
    let is_unindented = |line: &&str| line.starts_with(|first: char| !first.is_whitespace());
    let exception = (lines.iter().rposition(is_header))
        .and_then(|index| lines[index + 1..].iter().copied().find(is_unindented));
    exception.or(error.trim_end().lines().next_back()).map(str::trim)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn summary_of_a_traceback_has_the_type_and_first_line_of_its_last_exception() {
        let frames = "Traceback (most recent call last):\n  File \"a.py\"\n    raise\n";
        let group = "  + Exception Group Traceback (most recent call last):\n  |   File \"a.py\"\n";
        for (traceback, expected) in [
            (
                format!("{frames}ValueError: bad shape\n  (2,)\nsee the docs"),
                "ValueError: bad shape",
            ),
            (format!("{frames}KeyError: 1\n\nDuring that:\n\n{frames}OSError\na note"), "OSError"),
            (format!("{group}  | ExceptionGroup: both\n  +-+--- 1 ---"), "ExceptionGroup: both"),
            ("  left: 1\n right: 2\n".to_owned(), "right: 2"),
        ] {
            let summary = summarize_error(&format!("A/0 failed\n{traceback}"));
            assert_eq!(summary, format!("A/0 failed ... {expected}"));
        }
        assert_eq!(summarize_error("one line\n"), "one line");
    }
}
