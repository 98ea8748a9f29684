//! The turns that still run after their primaries have stopped. Their shards may return meanwhile.

use super::Node;
use crate::id::{ActorId, ShardId};
use crate::turn::TurnBatch;

impl Node {
    /// Call for a batch that has returned after the end of its primary.
    #[cold]
    pub(super) fn finish_discarded_turns(&mut self, batch: &mut TurnBatch) {
        for turn in batch.get_turns().iter().filter(|turn| !turn.is_abandoned()) {
            let (shard, actor) = (turn.owner.shard, turn.get_actor());
            let discarded = self.discarded_turns.get(&(shard, actor));
            if discarded.is_some_and(|it| it.primary_epoch == turn.owner.primary_epoch) {
                self.release_actor(shard, actor);
            }
        }
    }

    /// Call once for each tick. One hung actor must not hold up the others of its batch.
    pub(super) fn abandon_discarded_batches(&mut self) {
        let timeout = self.config.timeouts.batch_call.as_micros();
        let overdue = self.discarded_turns.iter().filter(|(_, turn)| {
            turn.has_shared_call && u128::from(self.wall_time.abs_diff(turn.started_at)) >= timeout
        });
        for (shard, actor) in overdue.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.release_actor(shard, actor);
        }
    }

    fn release_actor(&mut self, shard: ShardId, actor: ActorId) {
        self.discarded_turns.remove(&(shard, actor));
        self.shards.update_host(shard, move |host, _| host.remove_discarded_turn(actor));
    }
}
