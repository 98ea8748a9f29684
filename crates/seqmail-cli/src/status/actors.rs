//! The cluster's slowest actors and blocking voters, from each node's own lists.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use seqmail::metrics::{MAX_LISTED_ACTORS, MissingVote, NodeMetrics};
use seqmail::{ActorId, App, ClusterStatus};
use serde::Serialize;

#[derive(Debug, Serialize)]
pub(crate) struct SlowActor {
    pub actor: String,
    /// An address.
    pub node: String,
    pub turn_seconds: f64,
    pub is_running: bool,
}

#[derive(Debug, Serialize)]
pub(crate) struct BlockingVoter {
    pub voter: String,
    /// The address of the voter's primary, if it has one.
    pub node: Option<String>,
    pub sequence: u64,
    pub waiter_count: u64,
    pub longest_waiter: String,
    pub wait_seconds: f64,
}

/// Returns `app` if the nodes run it. Otherwise its names and state types would mislead, so the
/// result is an application without actor types, which shows and parses group numbers.
pub(crate) fn select_app(app: &App, cluster: &ClusterStatus) -> App {
    let mut statuses = cluster.nodes.iter().flat_map(|node| &node.status);
    if statuses.all(|status| status.application == app.get_identity()) {
        app.clone()
    } else {
        App::new("", "")
    }
}

pub(super) fn list_slow_actors(cluster: &ClusterStatus, app: &App) -> Vec<SlowActor> {
    let mut turns: Vec<_> = iter_metrics(cluster)
        .flat_map(|(address, metrics)| metrics.slow_turns.iter().map(move |turn| (address, turn)))
        .collect();
    turns.sort_by_key(|(_, turn)| Reverse(turn.duration));
    // An actor that has moved is on the lists of two nodes.
    let mut listed = BTreeSet::new();
    (turns.into_iter().filter(|(_, turn)| listed.insert(turn.actor)).take(MAX_LISTED_ACTORS))
        .map(|(address, turn)| SlowActor {
            actor: app.format_address(turn.actor),
            node: address.to_owned(),
            turn_seconds: turn.duration.as_secs_f64(),
            is_running: turn.is_running,
        })
        .collect()
}

/// A voter that is known to wait for votes itself ranks after those that are not.
pub(super) fn list_blocking_voters(cluster: &ClusterStatus, app: &App) -> Vec<BlockingVoter> {
    let mut votes = BTreeMap::<ActorId, MissingVote>::new();
    let mut waiters = BTreeSet::new();
    for vote in iter_metrics(cluster).flat_map(|(_, metrics)| &metrics.missing_votes) {
        votes.entry(vote.voter).and_modify(|sum| sum.merge(vote)).or_insert(*vote);
        waiters.insert(vote.waiter);
    }
    let mut votes: Vec<_> = votes.into_values().collect();
    votes.sort_by_key(|vote| (vote.sequence, waiters.contains(&vote.voter), vote.get_rank()));
    let find_node = |actor| {
        let table = cluster.table.as_ref()?;
        let primary = table.get_assignment(table.shard_map.get_shard(actor))?.primary?;
        Some(table.members.get(&primary)?.address.clone())
    };
    (votes.into_iter().take(MAX_LISTED_ACTORS))
        .map(|vote| BlockingVoter {
            voter: app.format_address(vote.voter),
            node: find_node(vote.voter),
            sequence: vote.sequence,
            waiter_count: vote.waiter_count,
            longest_waiter: app.format_address(vote.waiter),
            wait_seconds: vote.wait_time.as_secs_f64(),
        })
        .collect()
}

/// Omits the evicted nodes, which still report the shards that others have taken over.
pub(super) fn iter_metrics(cluster: &ClusterStatus) -> impl Iterator<Item = (&str, &NodeMetrics)> {
    cluster.nodes.iter().filter_map(|node| {
        let status = node.status.as_ref()?;
        let is_member = cluster.table.as_ref()?.is_up(status.node_id);
        is_member.then_some((node.address.as_str(), &*status.metrics))
    })
}
