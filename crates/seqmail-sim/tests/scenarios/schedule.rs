//! The schedule: what a step costs, what waits for a slow actor, and what is refused.

use std::sync::Arc;
use std::time::Duration;

use seqmail_core::config::Limits;
use seqmail_core::format::peer::LaneMessage;
use seqmail_core::metrics::Work;
use seqmail_sim::{Fault, Reaction, StepGraph, Vertex, World, WorldConfig, assert_scenario};

use super::steps::get_vertex;
use super::support::*;

const MESH_SIZE: usize = 60;

/// Each of the first `MESH_SIZE` vertices has three voters among them.
fn build_mesh(seed: u64, step_count: usize) -> WorldConfig {
    let mut config = build_five_machines(seed);
    let build_vertex = |index: usize| Vertex {
        voters: [1, 7, 23].map(|offset| (index + offset) % MESH_SIZE).into(),
        step_time: Duration::ZERO,
    };
    let vertices = (0..MESH_SIZE).map(build_vertex).collect();
    config.workload.step_graph = StepGraph { vertices, step_count, ..StepGraph::default() };
    config
}

/// Runs until vertex 0 has run `step_count` steps, and returns the time.
fn run_steps(world: &mut World, step_count: usize) -> Outcome<Duration> {
    let (voter, actor) = (get_vertex(world, 1), get_vertex(world, 0));
    world.run_until("the steps have run", |world| {
        world.get_pair_totals(voter, actor).handled_count >= step_count
    })?;
    Ok(world.get_totals().simulated_time)
}

#[test]
fn step_costs_one_data_message_on_each_link() {
    assert_scenario(
        |seed| build_mesh(seed, 110),
        |world| {
            world.create_cluster()?;
            world.start_steps();
            run_steps(world, 60)?;
            world.start_capture();
            run_steps(world, 100)?;
            let count = world.count_lane_messages(|lane| matches!(lane, LaneMessage::Data { .. }));
            assert!(count <= 42 * 5 * 4, "{count} data messages in 40 steps");
            world.check_convergence()
        },
    );
}

/// Returns the five nodes' totals of `kinds` in steps 30 to 70.
fn count_work<const N: usize>(world: &mut World, kinds: [Work; N]) -> Outcome<[u64; N]> {
    let mut read_totals = |step_count| {
        run_steps(world, step_count)?;
        let statuses: Vec<_> = (0..5).filter_map(|node| world.get_status(node)).collect();
        Outcome::Ok(kinds.map(|kind| {
            statuses.iter().map(|status| status.metrics.work_counts[kind]).sum::<u64>()
        }))
    };
    let (start, end) = (read_totals(30)?, read_totals(70)?);
    Ok(std::array::from_fn(|index| end[index] - start[index]))
}

#[test]
fn step_is_one_round_on_each_node_with_a_vote_delay_or_a_step_rate() {
    for (vote_delay, step_period) in [(2, 0), (3, 0), (1, 1), (1, 7), (1, 30), (2, 3)] {
        let build_config = |seed| {
            let mut config = build_mesh(seed, 80);
            let graph = &mut config.workload.step_graph;
            (graph.vote_delay, graph.step_period) = (Some(vote_delay), millis(step_period));
            config
        };
        assert_scenario(build_config, |world| {
            world.create_cluster()?;
            world.start_steps();
            let kinds = [Work::StepRound, Work::StepTimeout, Work::SentDataFrame];
            let [round_count, timeout_count, frame_count] = count_work(world, kinds)?;
            let step_count = 41 + vote_delay as u64;
            assert!(
                round_count <= step_count * 5 && frame_count <= step_count * 5 * 4,
                "{round_count} rounds and {frame_count} frames in 40 steps"
            );
            assert_eq!(timeout_count, 0);
            world.check_convergence()
        });
    }
}

#[test]
fn early_votes_cause_no_pass_over_the_arrivals() {
    let build_config = |seed| {
        let mut config = build_mesh(seed, 80);
        config.workload.step_graph.vote_delay = Some(2);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.start_steps();
        let [pass_count, round_count] = count_work(world, [Work::ArrivalPass, Work::StepRound])?;
        assert!(pass_count < round_count * 3 / 2, "{pass_count} passes for {round_count} rounds");
        world.check_convergence()
    });
}

#[test]
fn steps_are_one_round_again_after_a_late_peer() {
    assert_scenario(
        |seed| build_mesh(seed, 80),
        |world| {
            world.create_cluster()?;
            world.start_steps();
            run_steps(world, 5)?;
            let fault = Fault::SlowActor(get_vertex(world, 3), millis(300));
            world.inject(fault.clone())?;
            run_steps(world, 15)?;
            world.lift(&fault)?;
            let [round_count] = count_work(world, [Work::StepRound])?;
            assert!(round_count <= 45 * 5, "{round_count} rounds in 40 steps");
            world.check_convergence()
        },
    );
}

#[test]
fn slow_step_actor_does_not_set_the_rate_of_actors_that_it_does_not_vote_for() {
    const SLOW_STEP_TIME: Duration = millis(200);
    let build_config = |seed| {
        let mut config = build_mesh(seed, 110);
        let slow = Vertex { voters: vec![MESH_SIZE], step_time: SLOW_STEP_TIME };
        config.workload.step_graph.vertices.push(slow);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.start_steps();
        let start = run_steps(world, 1)?;
        let step_time = (run_steps(world, 100)? - start) / 99;
        assert!(step_time < SLOW_STEP_TIME / 8, "{step_time:?}");
        world.check_convergence()
    });
}

/// The shorter step times are within the cohort's timeout.
#[test]
fn late_step_actors_add_less_than_half_to_the_step_time_of_their_cohort() {
    let measure_mesh = |slow_count, step_time| {
        let mut config = build_mesh(0, 110);
        config.node_counts = vec![1; 12];
        let build_slow = |index| Vertex { voters: vec![MESH_SIZE + index], step_time };
        config.workload.step_graph.vertices.extend((0..slow_count).map(build_slow));
        let mut world = World::new(config);
        world.create_cluster().unwrap();
        world.start_steps();
        let start = run_steps(&mut world, 1).unwrap();
        run_steps(&mut world, 100).unwrap() - start
    };
    let baseline = measure_mesh(0, Duration::ZERO);
    for step_time in [10, 25, 40, 100_000].map(millis) {
        let duration = measure_mesh(8, step_time);
        assert!(duration < baseline * 3 / 2, "{step_time:?}: {duration:?} against {baseline:?}");
    }
}

#[test]
fn burst_is_refused_only_if_its_recipient_cannot_handle_it_within_a_second() {
    // Pauses may start at 128 KiB. The burst has 5,600 messages, and takes 0.6 s at 1 ms a turn.
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        (config.limits.shard_inbox_bytes, config.limits.actor_backlog_bytes) = (2 << 20, 4 << 10);
        config.limits.receive_window_bytes = 4 << 20;
        config
    };
    for (turn_time, is_refused) in [(millis(1), false), (millis(400), true)] {
        assert_scenario(build_config, |world| {
            world.create_cluster()?;
            let hub = world.add_subject(|_| true);
            let sender = world.add_subject(|[primary, ..]| primary != hub.primary).actor;
            world.inject(Fault::SlowActor(hub.actor, turn_time))?;
            let (recipients, period) = (vec![hub.actor; 280], millis(15));
            world.submit_command(sender, Reaction::Tick { recipients, period, tick_count: 20 });
            let (mut max_parked_bytes, start) = (0, world.get_time());
            while world.get_time() - start < millis(1100) {
                world.run_for(millis(10))?;
                max_parked_bytes = max_parked_bytes.max(world.get_subject_status(hub).parked_bytes);
            }
            assert!(max_parked_bytes > 128 << 10, "{max_parked_bytes} parked bytes");
            assert_eq!(world.get_pair_totals(sender, hub.actor).refused_count > 0, is_refused);
            world.lift(&Fault::SlowActor(hub.actor, turn_time))?;
            world.check_convergence()
        });
    }
}

/// Gives one of the sender's and receiver's buffers room for a single message.
fn shrink_buffer(mut config: WorldConfig, buffer_index: usize) -> WorldConfig {
    let Limits { shard_outbox_bytes, lane_queue_bytes, receive_window_bytes, .. } =
        &mut config.limits;
    *[shard_outbox_bytes, lane_queue_bytes, receive_window_bytes][buffer_index] = 1;
    // A commit takes two syncs in sequence, and commits must stay far shorter than any timeout.
    config.process.max_sync_time /= 2;
    config
}

#[test]
fn cycle_with_full_buffers_waits_for_commits_and_for_no_timeout() {
    const HOP_COUNT: u8 = 7;
    const MESSAGE_COUNT: usize = (2 << HOP_COUNT) - 2;
    for buffer_index in 0..3 {
        assert_scenario(
            |seed| shrink_buffer(build_five_machines(seed), buffer_index),
            |world| {
                world.create_cluster()?;
                let cycle: Arc<[_]> =
                    [0, 1, 2].map(|node| world.add_subject(|nodes| nodes[0] == node).actor).into();
                let count_handled = |world: &World| -> usize {
                    let pairs = (0..9).map(|index| (cycle[index / 3], cycle[index % 3]));
                    pairs.map(|pair| world.get_pair_totals(pair.0, pair.1).handled_count).sum()
                };
                let reaction = Reaction::Amplify { cycle: cycle.clone(), hop_count: HOP_COUNT };
                world.submit_command(cycle[0], reaction);
                // The last hop sends nothing, so only a read would show that it has committed.
                let mut run_until_handled = |count| {
                    world.run_until("the cycle drains", |world| count_handled(world) >= count)?;
                    Outcome::Ok(world.get_time())
                };
                let start = run_until_handled(MESSAGE_COUNT / 25)?;
                let duration = run_until_handled(MESSAGE_COUNT / 3)? - start;
                assert!(duration < world.get_config().timeouts.receipt_delay, "{duration:?}");
                world.check_convergence()
            },
        );
    }
}

#[test]
fn steps_with_full_buffers_wait_for_commits_and_for_no_timeout() {
    for buffer_index in 0..3 {
        let build_config = |seed| {
            let mut config = shrink_buffer(build_five_machines(seed), buffer_index);
            config.workload.step_graph = build_mesh(seed, 52).workload.step_graph;
            config
        };
        assert_scenario(build_config, |world| {
            world.create_cluster()?;
            world.start_steps();
            let start = run_steps(world, 10)?;
            let step_time = (run_steps(world, 50)? - start) / 40;
            // The 180 votes of a step pass one at a time through each buffer. A single step takes
            // 10 to 200 ms, so the mean needs many.
            assert!(step_time < millis(85), "{step_time:?}");
            world.check_convergence()
        });
    }
}
