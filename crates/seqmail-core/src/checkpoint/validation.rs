//! What a restore learns from a checkpoint, and checks, before it changes anything.

use std::collections::BTreeSet;

use rustc_hash::FxHashSet;

use super::Record;
use crate::id::{ActorId, CLIENT_GROUP, GroupId, ShardId};
use crate::placement::{GraphMap, ShardMap};
use crate::turn::{Application, FormatChange, Placement};

/// The actors and groups of a checkpoint.
#[derive(Default)]
pub struct Inventory {
    actors: FxHashSet<ActorId>,
    /// The groups of the actors and of the messages' recipients.
    groups: BTreeSet<GroupId>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ValidationError {
    #[error("it has actor {0} twice")]
    DuplicateActor(ActorId),
    #[error("it has a message of actor {0} without that actor")]
    MissingActor(ActorId),
    #[error("it has group {group} with Placement::{found:?}, and the application has another")]
    OtherPlacement { group: GroupId, found: Placement },
    #[error(
        "this code changes whether group {} is a voter group of group {}, and messages from actor \
         {sender} to actor {recipient} are queued (pairs with such messages: {pair_count}). Restore \
         it with the earlier voter groups, and write a checkpoint once those messages are handled",
        sender.group, recipient.group
    )]
    QueuedMessages { sender: ActorId, recipient: ActorId, pair_count: u64 },
    #[error("this program has {0}. {remedy}", remedy = .0.key.get_remedy())]
    OtherFormat(FormatChange),
}

impl Inventory {
    /// Takes the checkpoint's records in order.
    pub fn add_record(&mut self, record: &Record) -> Result<(), ValidationError> {
        if let Record::Actor(actor) = record
            && !self.actors.insert(actor.id)
        {
            return Err(ValidationError::DuplicateActor(actor.id));
        }
        if let Some(owner) = record.iter_owners().find(|owner| !self.actors.contains(owner)) {
            return Err(ValidationError::MissingActor(owner));
        }
        let recipients = record.get_deliveries().iter().map(|delivery| delivery.recipient);
        self.groups.extend(recipients.chain(record.iter_owners()).map(|actor| actor.group));
        Ok(())
    }

    /// Checks that `application` can run the checkpoint whose map is `shard_map`. Returns the groups
    /// that it does not register. Their actors are kept, as in a data directory after an upgrade.
    pub fn check_application(
        &self,
        application: &Application,
        shard_map: &ShardMap,
    ) -> Result<BTreeSet<GroupId>, ValidationError> {
        let mut unknown_groups = BTreeSet::new();
        let groups = self.groups.iter().chain(shard_map.graphs.keys());
        for &group in groups.filter(|group| **group != CLIENT_GROUP) {
            let Some(registered) = application.groups.get(&group) else {
                unknown_groups.insert(group);
                continue;
            };
            let is_graph_placed = shard_map.graphs.contains_key(&group);
            let found = if is_graph_placed { Placement::Graph } else { Placement::Hash };
            if registered.placement != found {
                return Err(ValidationError::OtherPlacement { group, found });
            }
        }
        Ok(unknown_groups)
    }

    /// Returns the map for `shard_count` shards. The last `retained_count` entries of each graph
    /// keep their shards.
    ///
    /// Consecutive shards are neighbors in the partitioner's bisection, so the keys are ordered by
    /// their old shard and cut into equal ranges, which keeps most of the locality.
    pub fn resize_shard_map(
        &self,
        old: &ShardMap,
        shard_count: u16,
        retained_count: usize,
    ) -> ShardMap {
        let resize = |group: GroupId, graph: &GraphMap| -> GraphMap {
            let (moved, retained) = graph.split_at(graph.len().saturating_sub(retained_count));
            // Keys without an actor are divided separately, since they may never be used.
            let get_class = |key: usize, shard: ShardId| {
                let has_actor = self.actors.contains(&ActorId { group, key: key as u64 });
                2 * shard.to_index() + usize::from(has_actor)
            };
            let mut sizes = vec![0_u64; 2 * usize::from(old.shard_count)];
            (0..).zip(moved).for_each(|(key, shard)| sizes[get_class(key, *shard)] += 1);
            let mut ranks = vec![0; sizes.len()];
            let shards = (0..).zip(moved).map(|(key, &shard)| {
                let class = get_class(key, shard);
                let position = u64::from(shard.0) * sizes[class] + ranks[class];
                ranks[class] += 1;
                let divisor = sizes[class] * u64::from(old.shard_count);
                ShardId((position * u64::from(shard_count) / divisor) as u16)
            });
            let retained = retained.iter().map(|shard| ShardId(shard.0 % shard_count));
            shards.chain(retained).collect::<Vec<_>>().into()
        };
        let graphs = old.graphs.iter().map(|(&group, graph)| (group, resize(group, graph)));
        ShardMap { shard_count, graphs: graphs.collect() }
    }
}
