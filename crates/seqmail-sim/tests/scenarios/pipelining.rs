//! Steps on machines that jitter: what they cost, and which actors wait.

use std::ops::Range;
use std::time::Duration;

use seqmail_core::metrics::Work;
use seqmail_sim::{Fault, Slowdown, StepGraph, Vertex, World, WorldConfig, run_scenario};

use super::steps::get_vertex;
use super::support::*;

const MACHINE_COUNT: usize = 8;
const MESH_SIZE: usize = 96;
const SLOW_MACHINE: usize = 5;
const SEED_COUNT: u64 = 3;

/// Each vertex has eight voters, so most of them depend on any one machine, and some do not.
fn build_mesh(seed: u64, vote_delay: usize, step_count: usize) -> WorldConfig {
    let mut config = WorldConfig::new(seed, MACHINE_COUNT);
    let build_vertex = |index: usize| Vertex {
        voters: [1, 2, 7, 13, 23, 41, 59, 71].map(|offset| (index + offset) % MESH_SIZE).into(),
        step_time: Duration::ZERO,
    };
    let (vertices, vote_delay) = ((0..MESH_SIZE).map(build_vertex).collect(), Some(vote_delay));
    config.workload.step_graph =
        StepGraph { vertices, step_count, vote_delay, ..StepGraph::default() };
    config.timeouts.overload = Duration::MAX;
    config
}

fn assert_passes(config: WorldConfig, script: impl FnOnce(&mut World) -> Outcome) {
    let report = run_scenario(config, script);
    assert!(report.result.is_ok(), "{report}");
}

/// Returns how many steps `vertex` has run.
fn count_steps(world: &World, vertex: usize) -> usize {
    let voter = world.get_config().workload.step_graph.vertices[vertex].voters[0];
    world.get_pair_totals(get_vertex(world, voter), get_vertex(world, vertex)).handled_count
}

/// Returns each node's count of `kind` for each of `steps`.
fn measure_work<const N: usize>(
    world: &mut World,
    steps: Range<usize>,
    kinds: [Work; N],
) -> Outcome<Vec<[f64; N]>> {
    let mut read_totals = |step_count| {
        world.run_until("the steps have run", |world| count_steps(world, 0) >= step_count)?;
        let statuses = (0..MACHINE_COUNT).map(|node| world.get_status(node).unwrap());
        Outcome::Ok(Vec::from_iter(statuses.map(|status| status.metrics.work_counts)))
    };
    let (start, end) = (read_totals(steps.start)?, read_totals(steps.end)?);
    let totals = start.into_iter().zip(end);
    Ok(totals
        .map(|(start, end)| kinds.map(|it| (end[it] - start[it]) as f64 / steps.len() as f64))
        .collect())
}

fn inject_stops(world: &mut World, machine: usize, stopped: u64, period: u64) -> Outcome {
    let stops = Slowdown::Stops { stopped: millis(stopped), period: millis(period) };
    world.inject(Fault::SlowMachine(machine, stops))
}

#[test]
fn jitter_adds_no_round_and_no_frame_to_a_step() {
    for (seed, vote_delay) in (0..SEED_COUNT).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        assert_passes(build_mesh(seed, vote_delay, 96), |world| {
            world.create_cluster()?;
            world.start_steps();
            for (machine, stopped, period) in [(1, 30, 70), (3, 60, 170), (6, 110, 290)] {
                inject_stops(world, machine, stopped, period)?;
            }
            for counts in measure_work(world, 40..90, [Work::StepRound, Work::SentDataFrame])? {
                let max_counts = [1.1, 1.3 * (MACHINE_COUNT - 1) as f64];
                assert!(counts[0] <= max_counts[0] && counts[1] <= max_counts[1], "{counts:?}");
            }
            world.check_convergence()
        });
    }
}

#[test]
fn lent_shards_add_no_round_record_or_frame_to_a_step() {
    for (seed, vote_delay) in (0..SEED_COUNT).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        let mut config = build_mesh(seed, vote_delay, 96);
        config.process.loan_probability = 1.0;
        assert_passes(config, |world| {
            world.create_cluster()?;
            world.start_steps();
            let kinds = [Work::Loan, Work::StepRound, Work::Record, Work::SentDataFrame];
            for counts @ [loans, rounds, records, frames] in measure_work(world, 40..90, kinds)? {
                let max_frame_count = 1.1 * rounds * (MACHINE_COUNT - 1) as f64;
                assert!(loans >= 1.0 && rounds <= 1.1, "{counts:?}");
                assert!(records <= 8.0 * rounds && frames <= max_frame_count, "{counts:?}");
            }
            world.check_convergence()
        });
    }
}

#[test]
fn layers_of_a_reduction_on_one_node_cause_no_step_timeout() {
    let build_config = |machine_count, delay| {
        let mut config = build_mesh(0, 1, 30);
        config.node_counts = vec![1; machine_count];
        config.workload.step_graph.reduction_delay = Some(delay);
        config
    };
    let has_reducers_on_one_node = |machine_count: &usize| {
        let mut world = World::new(build_config(*machine_count, 1));
        world.create_cluster().unwrap();
        let reducers = world.get_config().workload.step_graph.get_reducers().unwrap();
        world.get_primary(reducers[0]) == world.get_primary(reducers[1])
    };
    let machine_count = (2..=16).find(has_reducers_on_one_node).expect("a node has both reducers");
    for delay in 1..=6 {
        assert_passes(build_config(machine_count, delay), |world| {
            world.create_cluster()?;
            world.start_steps();
            let mut count_timeouts = |step_count| {
                world.run_until("the steps have run", |it| count_steps(it, 0) >= step_count)?;
                let statuses = (0..machine_count).map(|node| world.get_status(node).unwrap());
                let counts = statuses.map(|status| status.metrics.work_counts[Work::StepTimeout]);
                Outcome::Ok(counts.sum::<u64>())
            };
            assert_eq!(count_timeouts(8)?, count_timeouts(22)?, "reduction_delay is {delay}");
            world.check_convergence()
        });
    }
}

#[test]
fn steps_that_are_slow_from_the_start_do_not_stay_split() {
    for seed in 0..SEED_COUNT {
        assert_passes(build_mesh(seed, 1, 32), |world| {
            world.create_cluster()?;
            for (machine, stopped, period) in [(1, 50, 53), (3, 70, 73), (6, 90, 94)] {
                inject_stops(world, machine, stopped, period)?;
            }
            world.start_steps();
            for [round_count] in measure_work(world, 10..30, [Work::StepRound])? {
                assert!(round_count <= 1.2, "{round_count}");
            }
            world.check_convergence()
        });
    }
}

#[test]
fn machine_that_is_behind_merges_its_steps_and_frames_although_its_lanes_are_half_full() {
    for seed in 0..SEED_COUNT {
        let mut config = build_mesh(seed, 2, 96);
        config.limits.receive_window_bytes = 64 << 10;
        assert_passes(config, |world| {
            world.create_cluster()?;
            world.start_steps();
            inject_stops(world, SLOW_MACHINE, 40, 50)?;
            let counts = measure_work(world, 40..90, [Work::StepRound, Work::SentDataFrame])?;
            let [round_count, frame_count] = counts[SLOW_MACHINE];
            assert!(round_count < 0.7, "{round_count} rounds per step");
            assert!(
                frame_count < 0.8 * (MACHINE_COUNT - 1) as f64,
                "{frame_count} frames per step"
            );
            world.check_convergence()
        });
    }
}

#[test]
fn votes_of_voters_that_are_far_ahead_cause_no_pass() {
    for seed in 0..SEED_COUNT {
        assert_passes(build_mesh(seed, 4, 96), |world| {
            world.create_cluster()?;
            world.start_steps();
            for (machine, stopped, period) in [(1, 3, 7), (3, 6, 17), (6, 11, 13)] {
                inject_stops(world, machine, stopped, period)?;
            }
            for [pass_count] in measure_work(world, 40..90, [Work::ArrivalPass])? {
                assert!(pass_count <= 1.2, "{pass_count} passes per step");
            }
            world.check_convergence()
        });
    }
}

/// The machine slows down so gradually that no step times out.
#[test]
fn actor_that_does_not_depend_on_a_late_machine_leaves_its_cohort() {
    const INDEPENDENT_COUNT: usize = 16;
    for seed in 0..SEED_COUNT {
        let mut config = build_mesh(seed, 1, 140);
        let build_vertex =
            |index: usize| Vertex { voters: vec![index ^ 1], step_time: Duration::ZERO };
        let independent = MESH_SIZE..MESH_SIZE + INDEPENDENT_COUNT;
        config.workload.step_graph.vertices.extend(independent.clone().map(build_vertex));
        assert_passes(config, |world| {
            world.create_cluster()?;
            world.start_steps();
            for (index, delay) in [8, 16, 32, 64, 120].into_iter().enumerate() {
                world.run_until("the steps have run", |it| count_steps(it, 0) >= 8 + 3 * index)?;
                world.lift_all()?;
                inject_stops(world, SLOW_MACHINE, delay, delay + 2)?;
            }
            world.run_until("the steps have run", |world| count_steps(world, 0) >= 70)?;
            let is_unaffected = |vertex: &usize| {
                [*vertex, vertex ^ 1].into_iter().all(|vertex| {
                    let shard = world.get_table().shard_map.get_shard(get_vertex(world, vertex));
                    !world.get_replicas(shard)[..2].contains(&Some(SLOW_MACHINE))
                })
            };
            let counts = independent.clone().filter(is_unaffected).map(|it| count_steps(world, it));
            let counts = Vec::from_iter(counts);
            assert!(counts.iter().min() >= Some(&120), "{counts:?}");
            world.check_convergence()
        });
    }
}
