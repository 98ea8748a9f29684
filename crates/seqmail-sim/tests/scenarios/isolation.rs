//! Many stalled actors at once, with the default buffers scaled down by 1,024.

use seqmail_core::id::ActorId;
use seqmail_sim::{Fault, Reaction, World, WorldConfig, assert_scenario};

use crate::support::*;

fn build_scaled_buffers(seed: u64) -> WorldConfig {
    let mut config = build_five_machines(seed);
    let limits = &mut config.limits;
    (limits.shard_outbox_bytes, limits.lane_queue_bytes) = (96 << 10, 24 << 10);
    (limits.shard_inbox_bytes, limits.receive_window_bytes) = (64 << 10, 128 << 10);
    // Not scaled, because the messages are not.
    limits.actor_backlog_bytes = 2 << 10;
    config
}

/// Suspends `recipient`, and has `sender` offer it 1,000 messages in one turn.
fn flood_stalled_actor(world: &mut World, sender: ActorId, recipient: ActorId) -> Outcome {
    world.inject(Fault::FailingActor(recipient))?;
    world.send_reaction(1, sender, Reaction::Multicast(vec![vec![recipient]; 1000]));
    world.run_for(seconds(1))
}

#[test]
fn messages_held_for_stalled_actors_leave_room_in_the_outbox_for_healthy_pairs() {
    assert_scenario(build_scaled_buffers, |world| {
        world.create_cluster()?;
        let sender = world.add_subject(|_| true);
        let shards = world.get_table().iter_assignments().map(|(shard, _)| shard);
        for shard in shards.skip(8).take(24).collect::<Vec<_>>() {
            let (heavy, stalled) = (world.add_actor(sender.shard), world.add_actor(shard));
            flood_stalled_actor(world, heavy, stalled)?;
        }
        assert!(world.get_subject_status(sender).outbox_bytes > 80 << 10);
        let healthy = world.add_subject(|[primary, ..]| primary != sender.primary).actor;
        // A client's send to `sender` needs no room in this outbox, and the forwarded burst does.
        world.send_reaction(0, sender.actor, Reaction::Multicast(vec![vec![healthy]; 50]));
        world.run_for(seconds(1))?;
        world.call_actor(healthy)?;
        let totals = world.get_pair_totals(sender.actor, healthy);
        assert_eq!((totals.handled_count, totals.refused_count), (50, 0));
        world.check_convergence()
    });
}

#[test]
fn stalled_actors_leave_room_in_the_inbox_for_a_neighbor_in_a_long_turn() {
    assert_scenario(build_scaled_buffers, |world| {
        world.create_cluster()?;
        let neighbor = world.add_subject(|_| true);
        let shards = world.get_table().iter_assignments().map(|(shard, _)| shard);
        for shard in shards.skip(8).take(8).collect::<Vec<_>>() {
            let (heavy, stalled) = (world.add_actor(shard), world.add_actor(neighbor.shard));
            flood_stalled_actor(world, heavy, stalled)?;
        }
        assert!(world.get_subject_status(neighbor).parked_bytes > 32 << 10);
        let sender = world.add_subject(|[primary, ..]| primary == 4).actor;
        world.inject(Fault::SlowActor(neighbor.actor, seconds(5)))?;
        for _ in 0..8 {
            world.send_and_wait(0, &[sender, neighbor.actor])?;
            world.run_for(millis(500))?;
        }
        assert_eq!(world.get_pair_totals(sender, neighbor.actor).refused_count, 0);
        world.check_convergence()
    });
}

#[test]
fn actor_past_its_parking_quota_refuses_a_light_sender_only_for_itself_and_until_it_drains() {
    assert_scenario(build_scaled_buffers, |world| {
        world.create_cluster()?;
        let stalled = world.add_subject(|_| true);
        let heavy = world.add_subject(|[primary, ..]| primary != stalled.primary);
        let (light, neighbor) = (world.add_actor(heavy.shard), world.add_actor(stalled.shard));
        flood_stalled_actor(world, heavy.actor, stalled.actor)?;
        world.run_for(seconds(2))?;
        world.send_reaction(0, light, Reaction::Multicast(vec![vec![stalled.actor, neighbor]]));
        world.run_for(seconds(1))?;
        assert_eq!(world.get_pair_totals(light, stalled.actor).refused_count, 1);
        assert_eq!(world.get_pair_totals(light, neighbor).refused_count, 0);
        world.check_convergence()?;
        // The retry, and the final message on every pair.
        assert_eq!(world.get_pair_totals(light, stalled.actor).handled_count, 2);
        Ok(())
    });
}
