//! Full buffers: cycles drain, a stalled actor stops nobody else, and a light sender gets through.

use std::sync::Arc;

use seqmail_core::format::peer::LaneMessage;
use seqmail_core::id::ActorId;
use seqmail_sim::{DiskCondition, Fault, MessageId, Reaction, World, WorldConfig, assert_scenario};

use super::support::*;

fn is_pause(message: &LaneMessage) -> bool {
    matches!(message, LaneMessage::Pause { is_paused: true, .. })
}

/// A backlog of a few dozen messages pauses a pair, and a few hundred exceed the parking quota.
fn build_small_inbox(seed: u64) -> WorldConfig {
    let mut config = build_five_machines(seed);
    (config.limits.actor_backlog_bytes, config.limits.shard_inbox_bytes) = (2 << 10, 32 << 10);
    config.limits.receive_window_bytes = 64 << 10;
    config
}

fn flood_actor(world: &mut World, sender: ActorId, recipient: ActorId, count: usize) -> MessageId {
    world.send_reaction(1, sender, Reaction::Multicast(vec![vec![recipient]; count]))
}

#[test]
fn amplifying_cycle_with_the_smallest_buffers_drains_through_faults() {
    const HOP_COUNT: u8 = 7;
    // The cycle is in one shard, on one node, or on three nodes.
    for spread in 0..3 {
        assert_scenario(
            |seed| shrink_buffers(build_five_machines(seed)),
            |world| {
                world.create_cluster()?;
                let subjects = [0, 1, 2].map(|index| {
                    world.add_subject(|[primary, backup, _]| match spread {
                        0 => true,
                        1 => (primary, backup) == (0, index + 1),
                        _ => primary == index,
                    })
                });
                let cycle: Arc<[_]> = subjects.map(|subject| subject.actor).into();
                let sum_totals = |world: &World| {
                    let pairs = cycle
                        .iter()
                        .flat_map(|sender| cycle.iter().map(|recipient| (*sender, *recipient)));
                    let totals =
                        pairs.map(|(sender, recipient)| world.get_pair_totals(sender, recipient));
                    totals.fold((0, 0), |sum, totals| {
                        (sum.0 + totals.handled_count, sum.1 + totals.refused_count)
                    })
                };
                world.submit_command(
                    cycle[0],
                    Reaction::Amplify { cycle: cycle.clone(), hop_count: HOP_COUNT },
                );
                world.run_until("sends are refused", |world| sum_totals(world).1 > 10)?;
                world.inject(Fault::Disk(subjects[1].backup, DiskCondition::Slow(millis(100))))?;
                // Each reset loses whatever windows, pauses and releases are in flight.
                for index in 0..30 {
                    world.run_for(millis(37))?;
                    world.reset_link(index % 3, (index + 1) % 3);
                }
                world.inject(Fault::Kill(subjects[0].primary))?;
                world.run_for(seconds(1))?;
                let expected_count = (2 << HOP_COUNT) - 2;
                assert!(sum_totals(world).0 < expected_count);
                world.lift(&Fault::Disk(subjects[1].backup, DiskCondition::Slow(millis(100))))?;
                for _ in 0..60 {
                    cycle.iter().for_each(|actor| world.start_read(1, *actor));
                    if world.run_for_at_most(seconds(5), |world| {
                        sum_totals(world).0 == expected_count
                    })? {
                        break;
                    }
                }
                assert_eq!(sum_totals(world).0, expected_count);
                world.check_convergence()
            },
        );
    }
}

#[test]
fn stalled_actor_past_its_parking_quota_does_not_slow_its_neighbors() {
    for is_suspended in [true, false] {
        assert_scenario(build_small_inbox, |world| {
            world.create_cluster()?;
            let stalled = world.add_subject(|_| true);
            let sender = world.add_subject(|[primary, ..]| primary != stalled.primary);
            let neighbor = world.add_actor(stalled.shard);
            world.inject(match is_suspended {
                true => Fault::FailingActor(stalled.actor),
                false => Fault::SlowActor(stalled.actor, seconds(30)),
            })?;
            world.start_capture();
            let flood = flood_actor(world, sender.actor, stalled.actor, 1000);
            world.wait_for_attempt(flood)?;
            // The same sender, lane and shard. The worst case waits for one tick of parking for each
            // window of the flood that is ahead of it.
            for index in 0..100 {
                let start = world.get_time();
                let message = world.send(0, &[sender.actor, neighbor, world.get_client_actor(0)]);
                let count = index + 1;
                world.run_until("the neighbor replies", |world| {
                    world.get_pair_totals(sender.actor, neighbor).handled_count == count
                })?;
                assert!(is_confirmed(world, message));
                assert!(
                    world.get_time() - start < if index == 0 { millis(500) } else { millis(100) }
                );
            }
            assert!(
                world.count_lane_messages(is_pause) > 0 && world.count_lane_messages(is_hold) > 0
            );
            assert_eq!(world.get_pair_totals(sender.actor, neighbor).refused_count, 0);
            flood_actor(world, sender.actor, stalled.actor, 1);
            world.run_for(millis(100))?;
            let totals = world.get_pair_totals(sender.actor, stalled.actor);
            assert!(totals.handled_count == 0 && totals.refused_count > 0);
            // The holds are volatile at both ends.
            world.inject(Fault::Kill(
                [stalled.primary, sender.primary][world.get_config().seed as usize % 2],
            ))?;
            world.check_isolation(stalled.actor)?;
            world.check_convergence()?;
            assert_eq!(world.get_pair_totals(sender.actor, stalled.actor).handled_count, 1002);
            Ok(())
        });
    }
}

#[test]
fn light_sender_to_a_hot_actor_is_not_refused() {
    // With the shorter interval, the light pairs are reclaimed while their messages still wait.
    for idle_pair in [seconds(60), millis(100)] {
        let build_config = |seed| {
            let mut config = build_five_machines(seed);
            config.limits.actor_backlog_bytes = 2 << 10;
            (config.timeouts.park_delay, config.timeouts.idle_pair) = (millis(100), idle_pair);
            config
        };
        assert_scenario(build_config, |world| {
            world.create_cluster()?;
            let hot = world.add_subject(|_| true);
            let heavy = world.add_subject(|[primary, ..]| primary != hot.primary);
            let [light, other] = [(); 2].map(|()| world.add_actor(heavy.shard));
            // A pair that is used again starts above the highest number of any reclaimed pair.
            flood_actor(world, light, other, 10);
            world.inject(Fault::SlowActor(hot.actor, seconds(4)))?;
            world.start_capture();
            flood_actor(world, heavy.actor, hot.actor, 100);
            world.run_for(millis(500))?;
            for _ in 0..2 {
                flood_actor(world, heavy.actor, hot.actor, 10);
                flood_actor(world, light, other, 10);
                world.send_and_wait(0, &[light, hot.actor])?;
                world.run_for(millis(1200))?;
            }
            world.send_and_wait(0, &[other, hot.actor])?;
            world.run_for(millis(200))?;
            assert!(world.count_lane_messages(is_pause) > 0);
            assert!(world.get_pair_totals(heavy.actor, hot.actor).refused_count > 0);
            for sender in [light, other] {
                assert_eq!(world.get_pair_totals(sender, hot.actor).refused_count, 0);
            }
            // The successor rebuilds the mailbox from the parked messages.
            world.destroy_machine(hot.primary)?;
            world.check_convergence()
        });
    }
}

#[test]
fn client_that_acknowledges_in_batches_receives_a_burst_past_its_parking_quota() {
    const BURST_LENGTH: usize = 200;
    // In the second case, a stalled actor has taken the inbox of the client's shard.
    for shard_inbox_bytes in [64 << 10, 1] {
        let build_config = |seed| {
            let mut config = build_small_inbox(seed);
            config.limits.shard_inbox_bytes = shard_inbox_bytes;
            config.limits.client_backlog_bytes = 8 << 10;
            config.workload.acknowledgement_batch_bytes = Some(4 << 10);
            config
        };
        assert_scenario(build_config, |world| {
            world.create_cluster()?;
            let client = world.get_client_actor(0);
            let stalled = world.add_actor(world.get_table().shard_map.get_shard(client));
            let senders = [0, 1, 2].map(|node| world.add_subject(|nodes| nodes[0] == node).actor);
            let faults = [Fault::FailingActor(stalled), Fault::KillClient(0)];
            world.inject_all(faults.clone())?;
            flood_actor(world, senders[0], stalled, 10);
            world.run_for(seconds(3))?;
            world.start_capture();
            for sender in senders {
                flood_actor(world, sender, client, BURST_LENGTH);
            }
            world.run_for(seconds(1))?;
            assert!(world.count_lane_messages(is_hold) > 0);
            world.lift(&faults[1])?;
            world.run_until("the client has received every output", |world| {
                let get_count = |sender| world.get_pair_totals(sender, client).handled_count;
                senders.map(get_count) == [BURST_LENGTH; 3]
            })?;
            world.check_convergence()
        });
    }
}

#[test]
fn concurrent_slow_turns_do_not_each_get_the_whole_outbox() {
    const SENDER_COUNT: usize = 16;
    const LIMIT_BYTES: usize = 16 << 10;
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        config.limits.shard_outbox_bytes = LIMIT_BYTES;
        config.process.worker_count = SENDER_COUNT;
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let subject = world.add_subject(|_| true);
        let recipient = world.add_subject(|roles| !roles.contains(&subject.primary));
        world.inject(Fault::Disk(recipient.primary, DiskCondition::Slow(millis(100))))?;
        let senders = [(); SENDER_COUNT].map(|()| world.add_actor(subject.shard));
        for sender in senders {
            world.inject(Fault::SlowActor(sender, millis(300)))?;
            flood_actor(world, sender, recipient.actor, 250);
        }
        let mut peak_bytes = 0;
        world.run_for_at_most(seconds(3), |world| {
            peak_bytes = peak_bytes.max(world.get_subject_status(subject).outbox_bytes as usize);
            false
        })?;
        assert!((LIMIT_BYTES..5 * LIMIT_BYTES).contains(&peak_bytes), "{peak_bytes} bytes");
        world.lift_all()?;
        world.check_convergence()
    });
}
