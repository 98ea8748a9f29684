//! Many stalled actors at once, with the default buffers scaled down by 1,024.

use seqmail_core::id::ActorId;
use seqmail_sim::{Fault, Reaction, StepGraph, World, WorldConfig, assert_scenario};

use super::steps::{build_graph, get_vertex};
use super::support::*;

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

/// Returns how many round trips along `route` and how many steps end within two seconds.
fn measure_rates(world: &mut World, route: &[ActorId]) -> Outcome<[usize; 2]> {
    let (vertex, end) = (get_vertex(world, 0), world.get_time() + seconds(2));
    let (mut round_trip_count, initial_count) = (0, world.get_confirmed_turn_count(vertex));
    while world.get_time() < end {
        let message = world.send(0, route);
        let [.., sender, recipient, _] = *route else { unreachable!("the route has two actors") };
        let expected = world.get_pair_totals(sender, recipient).handled_count + 1;
        world.run_until("the healthy actor replies", |world| {
            let totals = world.get_pair_totals(sender, recipient);
            assert_eq!(totals.refused_count, 0, "a healthy pair is refused");
            totals.handled_count == expected
        })?;
        assert!(is_confirmed(world, message));
        round_trip_count += 1;
    }
    Ok([round_trip_count, world.get_confirmed_turn_count(vertex) - initial_count])
}

/// The healthy actors share their sender, their shards and their lanes with the stalled ones.
#[test]
fn healthy_actors_keep_their_rates_beside_hung_suspended_and_absent_recipients() {
    let build_config = |seed| {
        let mut config = build_scaled_buffers(seed);
        config.limits.client_backlog_bytes = 16 << 10;
        let graph = build_graph(&[&[1, 3], &[0, 2], &[1, 3], &[0, 2]], 320);
        config.workload.step_graph = StepGraph { step_period: millis(50), ..graph };
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.start_steps();
        let find_shard = |world: &World, actor| world.get_table().shard_map.get_shard(actor);
        let shards = [0, 1, 2, 3].map(|index| find_shard(world, get_vertex(world, index)));
        let (sender, absent) = (world.add_actor(shards[0]), world.get_client_actor(1));
        let [hung, suspended] = [(); 2].map(|()| shards.map(|shard| world.add_actor(shard)));
        let shard = [shards[1], find_shard(world, absent)][world.get_config().seed as usize % 2];
        let route = [sender, world.add_actor(shard), world.get_client_actor(0)];
        let recipients = [&hung[..], &suspended, &[absent]].concat();
        let ticks = Reaction::Tick { recipients, period: millis(10), tick_count: 1400 };
        world.send_reaction(0, sender, ticks);
        world.run_for(millis(500))?;
        let expected = measure_rates(world, &route)?;

        world.inject_all(hung.map(|actor| Fault::SlowActor(actor, seconds(20))))?;
        world.inject_all(suspended.map(Fault::FailingActor))?;
        world.inject(Fault::KillClient(1))?;
        // These bursts exceed the parking quotas, so the rest is held in the healthy sender's outbox.
        for recipient in [hung[1], suspended[1], absent] {
            let heavy = world.add_actor(shards[0]);
            world.send_reaction(0, heavy, Reaction::Multicast(vec![vec![recipient]; 300]));
            // A burst fills its lane for a moment, which refuses any sender.
            world.run_for(millis(500))?;
        }
        for window in 0..5 {
            let counts = measure_rates(world, &route)?;
            assert!(
                counts.iter().zip(expected).all(|(count, expected)| count * 10 >= expected * 9),
                "window {window} had {counts:?} round trips and steps, instead of {expected:?}"
            );
        }
        for recipient in [hung[1], suspended[1], absent] {
            assert!(world.get_pair_totals(sender, recipient).refused_count > 0, "{recipient}");
        }
        world.check_convergence()
    });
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

#[test]
fn one_rewind_holds_all_the_stalled_actors_of_a_lane() {
    const ACTOR_COUNT: usize = 60;
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        config.limits.shard_inbox_bytes = 1;
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let neighbor = world.add_subject(|_| true);
        let sender = world.add_subject(|[primary, ..]| primary != neighbor.primary).actor;
        let stalled: Vec<_> = (0..ACTOR_COUNT).map(|_| world.add_actor(neighbor.shard)).collect();
        world.inject_all(stalled.iter().copied().map(Fault::FailingActor))?;
        world.start_capture();
        world.send_reaction(0, sender, Reaction::Multicast(vec![stalled; 3]));
        world.run_for(seconds(8))?;
        let rewind_count = world.count_lane_messages(is_hold);
        assert!((1..=3).contains(&rewind_count), "{rewind_count} rewinds");
        world.check_convergence()
    });
}

#[test]
fn multicasts_that_stalled_actors_have_parked_together_survive_a_failover() {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        // One message in 25 is long enough to be shared.
        config.workload.max_payload_bytes = 20_000;
        config.timeouts.idle_pair = millis(300);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let subject = world.add_subject(|_| true);
        let stalled = [(); 4].map(|()| world.add_actor(subject.shard));
        world.inject_all(stalled.map(Fault::FailingActor))?;
        let sender = world.add_subject(|[primary, ..]| primary != subject.primary).actor;
        // Between the rounds the pairs are closed, so the second renumbers the parked messages of
        // some recipients.
        for recipient_count in [4, 2] {
            let lists = (0..100).map(|index| stalled[index % 2..recipient_count].to_vec());
            world.send_reaction(0, sender, Reaction::Multicast(lists.collect()));
            world.run_for(seconds(4))?;
        }
        assert!(world.get_subject_status(subject).parked_bytes > 0);
        world.destroy_machine(subject.primary)?;
        world.check_convergence()
    });
}

#[test]
fn idle_pairs_of_an_actor_with_a_long_mailbox_are_reclaimed() {
    const IDLE_COUNT: u64 = 6;
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        config.timeouts.idle_pair = seconds(1);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let hot = world.add_subject(|_| true);
        let other = world.add_subject(|[primary, ..]| primary != hot.primary);
        for _ in 0..IDLE_COUNT {
            let sender = world.add_actor(other.shard);
            world.send_and_wait(0, &[sender, hot.actor])?;
        }
        world.run_for(millis(300))?;
        world.inject(Fault::FailingActor(hot.actor))?;
        // These pairs are last in the table, so each removal moves one of them.
        for _ in 0..3 {
            let sender = world.add_actor(other.shard);
            world.send_reaction(0, sender, Reaction::Multicast(vec![vec![hot.actor]; 40]));
        }
        world.run_for(millis(200))?;
        let pair_count = world.get_subject_status(hot).pair_count;
        world.run_for(seconds(5))?;
        assert_eq!(world.get_subject_status(hot).pair_count, pair_count - IDLE_COUNT);
        world.check_convergence()
    });
}

#[test]
fn pairs_that_restart_together_rewrite_their_parked_messages_once() {
    const SENDER_COUNT: u64 = 100;
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        (config.timeouts.idle_pair, config.timeouts.park_delay) = (millis(300), millis(100));
        config.workload.max_state_bytes = 1;
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let stalled = world.add_subject(|_| true);
        let other = world.add_subject(|[primary, ..]| primary != stalled.primary);
        let senders: Vec<_> = (0..SENDER_COUNT).map(|_| world.add_actor(other.shard)).collect();
        world.inject(Fault::FailingActor(stalled.actor))?;
        // The longer pair raises the number at which the other starts its next life.
        let first = vec![vec![stalled.actor, other.actor], vec![other.actor]];
        let mut byte_counts = Vec::new();
        for lists in [first, vec![vec![stalled.actor]]] {
            world.take_traffic();
            for sender in &senders {
                world.send_reaction(0, *sender, Reaction::Multicast(lists.clone()));
            }
            world.run_for(seconds(2))?;
            byte_counts.push(world.take_traffic().0[stalled.primary].byte_count);
        }
        assert!(byte_counts[1] < 2 * byte_counts[0], "{byte_counts:?}");
        world.destroy_machine(stalled.primary)?;
        world.check_convergence()
    });
}

/// Parks large multicasts for 16 actors, and restarts their pairs in groups of `group_size`.
fn check_multicast_rewrites(group_size: usize) {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        (config.timeouts.idle_pair, config.timeouts.park_delay) = (millis(300), millis(100));
        (config.workload.max_payload_bytes, config.workload.max_state_bytes) = (100_000, 1);
        // A paused pair would not restart.
        config.limits.actor_backlog_bytes = 8 << 20;
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let subject = world.add_subject(|_| true);
        let sender = world.add_subject(|[primary, ..]| primary != subject.primary);
        let logger = world.add_actor(sender.shard);
        let stalled = [(); 16].map(|()| world.add_actor(subject.shard));
        world.inject_all(stalled.map(Fault::FailingActor))?;
        // The longer pair raises the number at which the others start their next life.
        let lists = [vec![stalled.to_vec(); 400], vec![vec![logger]; 401]].concat();
        world.take_traffic();
        world.send_reaction(0, sender.actor, Reaction::Multicast(lists));
        world.run_for(seconds(4))?;
        let parking_bytes = world.take_traffic().0[subject.primary].byte_count;
        let pair_count = world.get_subject_status(sender).pair_count;
        assert!(
            pair_count < stalled.len() as u64,
            "{pair_count} pairs are open, and do not restart"
        );
        for recipients in stalled.chunks(group_size) {
            world.send_reaction(0, sender.actor, Reaction::Multicast(vec![recipients.to_vec()]));
            world.run_for(millis(100) * group_size as u32)?;
        }
        let restart_bytes = world.take_traffic().0[subject.primary].byte_count;
        let byte_counts = [parking_bytes, restart_bytes];
        world.destroy_machine(subject.primary)?;
        world.check_convergence()?;
        assert!(restart_bytes < parking_bytes, "repeated rewrites: {byte_counts:?}");
        Ok(())
    });
}

#[test]
pub(super) fn pairs_that_restart_together_rewrite_a_parked_multicast_once() {
    check_multicast_rewrites(16);
}

#[test]
fn pairs_that_restart_separately_rewrite_a_parked_multicast_once() {
    check_multicast_rewrites(1);
}
