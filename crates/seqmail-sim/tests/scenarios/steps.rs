//! Step actors. The checkers compare every step with a single-process reference.

use std::time::Duration;

use seqmail_core::format::message::DELIVERY_OVERHEAD_BYTES;
use seqmail_core::format::peer::LaneMessage;
use seqmail_core::id::ActorId;
use seqmail_core::metrics::Work;
use seqmail_core::placement::RunLimits;
use seqmail_core::status::ShardStatus;
use seqmail_sim::{Fault, Reaction, StepGraph, Vertex, World, assert_scenario};

use super::support::*;

pub fn build_graph(voters: &[&[usize]], step_count: usize) -> StepGraph {
    let build_vertex =
        |voters: &&[usize]| Vertex { voters: voters.to_vec(), step_time: Duration::ZERO };
    StepGraph {
        vertices: voters.iter().map(build_vertex).collect(),
        step_count,
        ..StepGraph::default()
    }
}

/// Actor 0 has `source_count` voters, which have none.
fn build_fan_in_graph(source_count: usize, step_count: usize) -> StepGraph {
    let sources: Vec<_> = (1..=source_count).collect();
    let mut voters = vec![&[][..]; source_count + 1];
    voters[0] = &sources;
    build_graph(&voters, step_count)
}

pub fn get_vertex(world: &World, index: usize) -> ActorId {
    world.get_config().workload.step_graph.get_actor(index)
}

fn get_status(world: &World, actor: ActorId) -> ShardStatus {
    let shard = world.get_table().shard_map.get_shard(actor);
    world.get_shard_status(world.get_primary(actor), shard).expect("the shard runs")
}

#[test]
fn mailbox_full_of_early_votes_still_takes_the_vote_of_a_slow_neighbor() {
    const STEP_COUNT: usize = 600;
    const HEADER_BYTES: usize = 8;
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        config.workload.step_graph = build_graph(&[&[1, 2, 3], &[], &[], &[]], STEP_COUNT);
        let limits = &mut config.limits;
        (limits.actor_backlog_bytes, limits.shard_inbox_bytes) = (1 << 10, 2 << 10);
        (limits.shard_outbox_bytes, limits.receive_window_bytes) = (2 << 10, 16 << 10);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let [actor, slow] = [0, 3].map(|index| get_vertex(world, index));
        world.inject(Fault::FailingActor(slow))?;
        world.start_capture();
        world.start_steps();
        world.run_for(seconds(3))?;
        // The sources have no voters, so only flow control keeps them from sending every vote.
        let ShardStatus { mailbox_count, parked_bytes, .. } = get_status(world, actor);
        assert!(world.count_lane_messages(is_hold) > 0);
        // Parking stops at the first vote that does not fit three quarters of the inbox. It charges
        // each vote more than the header that is stored.
        let config = world.get_config();
        let charged_bytes = parked_bytes as usize
            + mailbox_count as usize * (DELIVERY_OVERHEAD_BYTES - HEADER_BYTES);
        let max_vote_bytes = config.workload.max_payload_bytes + 2 + DELIVERY_OVERHEAD_BYTES;
        assert!(
            charged_bytes > config.limits.actor_backlog_bytes
                && charged_bytes + max_vote_bytes > config.limits.shard_inbox_bytes / 4 * 3,
            "{parked_bytes} parked bytes, {mailbox_count} messages"
        );
        assert!((mailbox_count as usize) < STEP_COUNT / 4, "{mailbox_count} messages");
        world.call_actor(actor)?;
        world.run_for(seconds(3))?;
        assert_eq!(get_status(world, actor).mailbox_count, mailbox_count);
        world.restart_machine(world.get_primary(actor))?;
        world.run_for(seconds(2))?;
        assert!((get_status(world, actor).mailbox_count as usize) < STEP_COUNT / 2);
        world.check_convergence()?;
        assert!(world.get_pair_totals(slow, actor).handled_count == STEP_COUNT);
        Ok(())
    });
}

#[test]
fn early_votes_of_one_voter_do_not_get_the_others_parked() {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        // Voter 1 sends all its votes at once, and the actor's own vote waits for voter 2's.
        config.workload.step_graph = build_graph(&[&[0, 1, 2], &[], &[]], 60);
        config.workload.step_graph.vertices[2].step_time = millis(200);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let actor = get_vertex(world, 0);
        world.start_steps();
        world.run_for(seconds(4))?;
        let parked_bytes = get_status(world, actor).parked_bytes;
        assert!(parked_bytes > 0);
        for _ in 0..100 {
            world.run_for(millis(30))?;
            assert!(get_status(world, actor).parked_bytes <= parked_bytes);
        }
        world.restart_machine(world.get_primary(actor))?;
        world.check_convergence()
    });
}

#[test]
fn delayed_votes_wait_in_their_planes_and_are_parked_only_when_the_steps_stop() {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        // Each vote waits for twice `park_delay`.
        let graph = build_graph(&[&[1, 2], &[0, 2], &[0, 1]], 60);
        config.workload.step_graph =
            StepGraph { vote_delay: Some(8), step_period: millis(500), ..graph };
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let [actor, voter] = [0, 1].map(|index| get_vertex(world, index));
        world.start_steps();
        for _ in 0..40 {
            world.run_for(millis(250))?;
            assert_eq!(get_status(world, actor).parked_bytes, 0);
        }
        let plane_step_count = world.get_totals().work_counts[Work::PlaneStep];
        assert!(plane_step_count >= 3 * 17, "{plane_step_count} steps");
        world.inject(Fault::FailingActor(voter))?;
        world
            .run_until("the votes are parked", |world| get_status(world, actor).parked_bytes > 0)?;
        world.check_convergence()
    });
}

#[test]
pub(super) fn cyclic_graph_with_the_smallest_buffers_matches_its_reference_through_faults() {
    let build_config = |seed| {
        let mut config = shrink_buffers(build_five_machines(seed));
        config.workload.step_graph =
            build_graph(&[&[0, 3, 4], &[0, 2], &[1, 4], &[0, 1, 2], &[]], 40);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.start_steps();
        for index in 0..3 {
            let actor = get_vertex(world, index);
            world.send(1, &[actor]);
            world.run_until("it steps", |world| {
                world.get_confirmed_turn_count(actor) > 5 * (index + 1)
            })?;
            assert!(world.get_confirmed_turn_count(actor) < 40);
            world.restart_machine(world.get_primary(actor))?;
        }
        world.check_convergence()
    });
}

#[test]
fn rewired_graph_with_the_smallest_buffers_matches_its_reference_through_faults() {
    let build_config = |seed| {
        let mut config = shrink_buffers(build_five_machines(seed));
        let voters: &[&[usize]] = &[&[0, 1, 3, 4], &[0, 2, 3], &[1, 0, 4], &[0, 1, 2, 4], &[]];
        let rewiring_period = Some(1 + seed as usize % 7);
        config.workload.step_graph = StepGraph { rewiring_period, ..build_graph(voters, 60) };
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.start_steps();
        for index in 0..3 {
            let actor = get_vertex(world, index);
            world.run_until("it steps", |world| {
                world.get_confirmed_turn_count(actor) > 8 * (index + 1)
            })?;
            world.restart_machine(world.get_primary(actor))?;
        }
        world.check_convergence()
    });
}

#[test]
fn delayed_votes_and_reduction_with_the_smallest_buffers_match_their_reference_through_faults() {
    let build_config = |seed| {
        let mut config = shrink_buffers(build_five_machines(seed));
        let graph = build_graph(&[&[0, 1, 3, 4], &[0, 2, 3], &[1, 0, 4], &[0, 1, 2, 4], &[]], 60);
        let (vote_delay, rewiring_period) = (Some(2 + seed as usize % 5), Some(7));
        let reduction_delay = Some(1 + seed as usize % 7);
        config.workload.step_graph =
            StepGraph { vote_delay, rewiring_period, reduction_delay, ..graph };
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.start_steps();
        let actor = get_vertex(world, 0);
        world.run_until("it steps", |world| world.get_confirmed_turn_count(actor) > 8)?;
        world.restart_machine(world.get_primary(actor))?;
        world.check_convergence()
    });
}

#[test]
pub fn actors_stop_at_their_highest_step_through_failovers() {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        // In this ring the slow actor is the last to reach a step, and is in one from the freeze
        // until after the cut.
        config.workload.step_graph = build_graph(&[&[3], &[0], &[1], &[2]], 12);
        config.workload.step_graph.vertices[0].step_time = seconds(3);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.start_steps();
        world.run_for(seconds(4))?;
        world.set_run_limits(RunLimits::FROZEN)?;
        let frozen_steps = world.measure_backlog()?.next_steps;
        world.run_for(seconds(4))?;
        let backlog = world.measure_backlog()?;
        assert_eq!(backlog.next_steps, frozen_steps);
        let (group, limits) = (get_vertex(world, 0).group, backlog.get_highest_steps());
        let limit = limits[&group];
        assert!(*frozen_steps[&group].start() < limit && limit < 12, "{frozen_steps:?}");
        let limits = RunLimits { step_limits: Some(limits), ..RunLimits::FROZEN };
        world.set_run_limits(limits.clone())?;
        for index in 0..4 {
            world.restart_machine(world.get_primary(get_vertex(world, index)))?;
            world.wait_until_redundant()?;
        }
        world.run_for(seconds(12))?;
        let backlog = world.measure_backlog()?;
        assert_eq!(backlog.next_steps[&group], limit..=limit);
        assert!(backlog.is_idle(&limits) && !backlog.is_drained());
        world.set_run_limits(RunLimits::NONE)?;
        world.check_convergence()
    });
}

#[test]
fn steps_keep_their_rate_after_a_failover() {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        let graph = build_graph(&[&[1], &[0]], 200);
        config.workload.step_graph = StepGraph { step_period: millis(200), ..graph };
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.start_steps();
        let actor = get_vertex(world, 0);
        for _ in 0..2 {
            world.wait_until_redundant()?;
            world.run_for(seconds(1))?;
            let initial_count = world.get_confirmed_turn_count(actor);
            world.run_for(seconds(4))?;
            let step_count = world.get_confirmed_turn_count(actor) - initial_count;
            assert!((19..=21).contains(&step_count), "{step_count} steps");
            world.restart_machine(world.get_primary(actor))?;
        }
        world.check_convergence()
    });
}

#[test]
fn failover_adds_no_step_to_a_period() {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        config.workload.step_graph =
            StepGraph { step_period: seconds(20), ..build_graph(&[&[1], &[], &[0]], 5) };
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.start_steps();
        world.run_for(seconds(2))?;
        let [actor, recipient] = [0, 2].map(|index| get_vertex(world, index));
        let count_votes = |world: &World| world.get_pair_totals(actor, recipient).admitted_count;
        let vote_count = count_votes(world) + 1;
        world.run_until("a period starts", |world| count_votes(world) == vote_count)?;
        world.run_for(seconds(1))?;
        world.inject(Fault::PowerLoss(world.get_primary(actor)))?;
        world.run_for(seconds(10))?;
        assert_eq!(count_votes(world), vote_count);
        world.run_for(seconds(15))?;
        assert_eq!(count_votes(world), vote_count + 1);
        world.check_convergence()
    });
}

#[test]
fn link_resets_and_failovers_do_not_grow_a_backlog_of_early_votes() {
    const SOURCE_COUNT: usize = 16;
    const STEP_COUNT: usize = 300;
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        config.workload.step_graph = build_fan_in_graph(SOURCE_COUNT, STEP_COUNT);
        let limits = &mut config.limits;
        (limits.actor_backlog_bytes, limits.shard_inbox_bytes) = (1 << 10, 2 << 10);
        (limits.shard_outbox_bytes, limits.receive_window_bytes) = (1 << 10, 16 << 10);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let actor = get_vertex(world, 0);
        let sources: Vec<_> = (1..=SOURCE_COUNT).map(|index| get_vertex(world, index)).collect();
        // The held votes of `fast` fill the outbox through which `slow` must later vote.
        let get_shard = |source: &ActorId| world.get_table().shard_map.get_shard(*source);
        let mut pairs =
            sources.iter().flat_map(|fast| sources.iter().map(move |slow| (fast, slow)));
        let (&fast, &slow) = pairs
            .find(|(fast, slow)| fast != slow && get_shard(fast) == get_shard(slow))
            .expect("two sources share a shard");
        world.inject(Fault::FailingActor(slow))?;
        world.start_steps();
        world.run_for(seconds(3))?;
        let parked_bytes = get_status(world, actor).parked_bytes;
        for round in 0..40 {
            let node = world.get_primary(actor);
            (0..5).filter(|peer| *peer != node).for_each(|peer| world.reset_link(node, peer));
            if round % 10 == 9 {
                world.restart_machine(world.get_primary([actor, fast][round / 10 % 2]))?;
                world.wait_until_redundant()?;
            }
            world.run_for(millis(300))?;
        }
        world.run_for(seconds(3))?;
        assert_eq!(get_status(world, actor).parked_bytes, parked_bytes);
        // The backlog has not moved to the voter either.
        assert!(get_status(world, fast).outbox_bytes < 2 << 10);
        world.check_convergence()?;
        assert_eq!(world.get_pair_totals(slow, actor).handled_count, STEP_COUNT);
        Ok(())
    });
}

#[test]
fn two_step_actors_on_one_lane_do_not_rewind_it_in_turn_forever() {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        // Vertex 0 never votes. The other sources run ahead, each at its own rate.
        let lists: Vec<_> = (0..60).map(|index| [0, 1 + index % 10]).collect();
        let mut voters = vec![&[][..]; 11];
        voters.extend(lists.iter().map(|list| &list[..]));
        config.workload.step_graph = build_graph(&voters, 12);
        for (rank, source) in (0..).zip(&mut config.workload.step_graph.vertices[..11]) {
            source.step_time = millis(10 * rank);
        }
        (config.limits.actor_backlog_bytes, config.limits.shard_inbox_bytes) = (1, 1);
        config.timeouts.park_delay = millis(200);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.inject(Fault::FailingActor(get_vertex(world, 0)))?;
        world.start_steps();
        // Resets leave early votes whose lane has closed, at different ages in different actors.
        let mut rng = fastrand::Rng::with_seed(world.get_config().seed);
        for _ in 0..10 {
            world.run_for(millis(rng.u64(20..150)))?;
            (0..5).for_each(|node| (0..node).for_each(|peer| world.reset_link(node, peer)));
        }
        world.run_for(seconds(3))?;
        world.start_capture();
        world.run_for(seconds(1))?;
        assert_eq!(world.count_lane_messages(|lane| matches!(lane, LaneMessage::Rewind { .. })), 0);
        world.check_convergence()
    });
}

#[test]
fn early_votes_that_are_returned_during_a_long_timer_turn_stay_in_order() {
    const SOURCE_COUNT: usize = 6;
    const STEP_COUNT: usize = 100;
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        config.workload.step_graph = build_fan_in_graph(SOURCE_COUNT, STEP_COUNT);
        (config.limits.actor_backlog_bytes, config.limits.shard_inbox_bytes) = (1, 1);
        config.timeouts.park_delay = millis(20);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let actor = get_vertex(world, 0);
        // Steps and timer turns alternate, and each is long enough for its mailbox to be parked.
        world.inject(Fault::SlowActor(actor, millis(100)))?;
        let ticks = Reaction::Tick { recipients: vec![], period: millis(100), tick_count: 100 };
        world.submit_command(actor, ticks);
        world.start_capture();
        world.start_steps();
        world.run_for(seconds(10))?;
        assert!(world.count_lane_messages(is_hold) > 0);
        world.check_convergence()
    });
}
