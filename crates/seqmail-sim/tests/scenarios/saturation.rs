//! Overload raises no step's work, and the cluster recovers when it ends. Settings are the defaults, or scaled to the model.

use std::time::Duration;

use seqmail_core::metrics::Work;
use seqmail_core::status::NodeStatus;
use seqmail_sim::{Fault, Reaction, Slowdown, StepGraph, Vertex, World, WorldConfig, run_scenario};

use super::steps::get_vertex;
use super::support::*;

const MACHINE_COUNT: usize = 12;
const VERTEX_COUNT: usize = 240;
const DENSE_VERTEX_COUNT: usize = 960;
const STEP_COUNT: usize = 40;

/// The totals of all nodes in some steps.
#[derive(Debug, Default)]
struct StepCosts {
    record_count: u64,
    round_count: u64,
    data_frame_count: u64,
    connection_count: u64,
    table_change_count: u64,
    max_parked_bytes: u64,
}

fn build_mesh(seed: u64) -> WorldConfig {
    let mut config = WorldConfig::new(seed, MACHINE_COUNT);
    let build_vertex = |index: usize| Vertex {
        voters: [1, 7, 23, 61, 113].map(|offset| (index + offset) % VERTEX_COUNT).into(),
        step_time: Duration::ZERO,
    };
    let vertices = (0..VERTEX_COUNT).map(build_vertex).collect();
    config.workload.step_graph =
        StepGraph { vertices, step_count: STEP_COUNT, ..StepGraph::default() };
    config
}

/// Each lane has about 160 votes in a step, and each vertex's voters are spread over all indexes.
fn build_dense_mesh(seed: u64, step_count: usize) -> WorldConfig {
    let mut config = WorldConfig::new(seed, 3);
    let build_vertex = |index: usize| Vertex {
        voters: (1..=12).map(|rank| (index + 79 * rank) % DENSE_VERTEX_COUNT).collect(),
        step_time: Duration::ZERO,
    };
    let vertices = (0..DENSE_VERTEX_COUNT).map(build_vertex).collect();
    config.workload.step_graph = StepGraph { vertices, step_count, ..StepGraph::default() };
    config
}

fn count_steps(world: &World) -> usize {
    let voter = world.get_config().workload.step_graph.vertices[0].voters[0];
    world.get_pair_totals(get_vertex(world, voter), get_vertex(world, 0)).handled_count
}

fn iter_statuses(world: &World) -> impl Iterator<Item = NodeStatus> {
    (0..world.get_config().node_counts.len()).filter_map(|node| world.get_status(node))
}

fn sum_parked_bytes(world: &World) -> u64 {
    iter_statuses(world).flat_map(|it| it.shards).map(|shard| shard.parked_bytes).sum()
}

fn sum_work(world: &World) -> [u64; 3] {
    let statuses: Vec<_> = iter_statuses(world).collect();
    [Work::Record, Work::StepRound, Work::SentDataFrame]
        .map(|kind| statuses.iter().map(|status| status.metrics.work_counts[kind]).sum())
}

/// Runs `step_count` more steps.
fn measure_steps(world: &mut World, step_count: usize) -> Outcome<StepCosts> {
    let (start_work, start_version) = (sum_work(world), world.get_table().version);
    let (end_count, deadline) = (count_steps(world) + step_count, world.get_time() + seconds(600));
    let mut max_parked_bytes = 0;
    world.take_traffic();
    while !world.run_for_at_most(millis(250), |world| count_steps(world) >= end_count)? {
        assert!(world.get_time() < deadline, "step {} does not end", count_steps(world));
        max_parked_bytes = max_parked_bytes.max(sum_parked_bytes(world));
    }
    let end_work = sum_work(world);
    let [record_count, round_count, data_frame_count] =
        [0, 1, 2].map(|index| end_work[index] - start_work[index]);
    let (node_traffic, _) = world.take_traffic();
    Ok(StepCosts {
        record_count,
        round_count,
        data_frame_count,
        connection_count: node_traffic.iter().map(|it| it.connection_count).sum(),
        table_change_count: world.get_table().version - start_version,
        max_parked_bytes,
    })
}

/// Compares 8 steps under the `build_faults` with 8 steps before them, and with 8 after them.
fn assert_overload_adds_no_work(build_faults: impl Fn(&World) -> Vec<Fault>) {
    for seed in 0..8 {
        let report = run_scenario(build_mesh(seed), |world| {
            world.create_cluster()?;
            world.wait_until_redundant()?;
            world.run_for(seconds(3))?;
            world.start_steps();
            measure_steps(world, 6)?;
            let baseline = measure_steps(world, 8)?;
            world.inject_all(build_faults(world))?;
            let onset = measure_steps(world, 3)?;
            let start_time = world.get_time();
            let overload = measure_steps(world, 8)?;
            let step_time = (world.get_time() - start_time) / 8;
            world.lift_all()?;
            let transition = measure_steps(world, 3)?;
            let recovery = measure_steps(world, 8)?;
            let costs = [&baseline, &onset, &overload, &transition, &recovery];
            let description = format!("{step_time:?} for each step: {costs:#?}");
            assert!(step_time > world.get_config().timeouts.park_delay, "{description}");
            assert!(costs.iter().all(|it| it.table_change_count == 0), "{description}");
            for costs in [&overload, &recovery] {
                assert_eq!(costs.max_parked_bytes, 0, "{description}");
                assert!(costs.record_count <= baseline.record_count * 3 / 2, "{description}");
                assert!(costs.round_count <= baseline.round_count * 3 / 2, "{description}");
            }
            assert!(overload.connection_count <= 2 * MACHINE_COUNT as u64, "{description}");
            assert!(recovery.record_count <= baseline.record_count * 5 / 4, "{description}");
            assert!(
                recovery.data_frame_count <= baseline.data_frame_count * 5 / 4,
                "{description}"
            );
            world.check_convergence()
        });
        assert!(report.result.is_ok(), "{report}");
    }
}

#[test]
fn overloaded_machines_do_no_more_work_for_a_step() {
    assert_overload_adds_no_work(|_| {
        let build_fault = |node| Fault::SlowMachine(node, Slowdown::Cpu(300 + 30 * node as u32));
        (0..MACHINE_COUNT).map(build_fault).collect()
    });
}

#[test]
fn steps_that_outlast_the_park_delay_park_no_vote() {
    assert_overload_adds_no_work(|world| {
        let actors = (0..VERTEX_COUNT).map(|index| get_vertex(world, index));
        actors.map(|actor| Fault::SlowActor(actor, millis(2500))).collect()
    });
}

#[test]
fn votes_that_exceed_the_windows_and_the_lanes_queues_are_not_parked() {
    let measure_costs = |seed: u64, limit_bytes: Option<usize>| {
        let mut config = build_dense_mesh(seed, 24);
        if let Some(limit_bytes) = limit_bytes {
            (config.limits.receive_window_bytes, config.limits.lane_queue_bytes) =
                (16 * limit_bytes, limit_bytes);
        }
        let mut costs = StepCosts::default();
        let report = run_scenario(config, |world| {
            world.create_cluster()?;
            world.wait_until_redundant()?;
            world.start_steps();
            measure_steps(world, 10)?;
            costs = measure_steps(world, 10)?;
            world.check_convergence()
        });
        assert!(report.result.is_ok(), "{report}");
        costs
    };
    for seed in 0..2 {
        let (baseline, costs) = (measure_costs(seed, None), measure_costs(seed, Some(1024)));
        let description = format!("{costs:#?} against {baseline:#?}");
        assert_eq!(costs.max_parked_bytes, 0, "{description}");
        assert!(costs.record_count <= baseline.record_count * 5 / 4, "{description}");
    }
}

/// The stopped component's votes precede the other's in every lane, so no acknowledgement passes them.
fn measure_peak_outbox_bytes(seed: u64, should_hang: bool) -> u64 {
    let mut config = build_dense_mesh(seed, 30);
    (config.limits.receive_window_bytes, config.limits.lane_queue_bytes) = (16 << 10, 1 << 10);
    let vertices = &mut config.workload.step_graph.vertices;
    vertices.extend((0..VERTEX_COUNT).map(|index| Vertex {
        voters: [1, 7, 23].map(|it| DENSE_VERTEX_COUNT + (index + it) % VERTEX_COUNT).into(),
        step_time: Duration::ZERO,
    }));
    let mut peak_bytes = 0;
    let report = run_scenario(config, |world| {
        world.create_cluster()?;
        world.wait_until_redundant()?;
        world.start_steps();
        measure_steps(world, 5)?;
        if should_hang {
            world.inject(Fault::SlowActor(get_vertex(world, DENSE_VERTEX_COUNT), seconds(20)))?;
        }
        while count_steps(world) < 25 {
            world.run_for(millis(2))?;
            let shards = iter_statuses(world).flat_map(|it| it.shards);
            peak_bytes = peak_bytes.max(shards.map(|shard| shard.outbox_bytes).sum());
        }
        world.lift_all()?;
        world.check_convergence()
    });
    assert!(report.result.is_ok(), "{report}");
    peak_bytes
}

fn assert_outboxes_beside_hung_actor(max_percent: u64) {
    for seed in 0..2 {
        let [baseline_bytes, peak_bytes] =
            [false, true].map(|it| measure_peak_outbox_bytes(seed, it));
        assert!(
            peak_bytes < baseline_bytes * max_percent / 100,
            "the outboxes peak at {peak_bytes} bytes against {baseline_bytes}"
        );
    }
}

#[test]
fn hung_step_actor_beside_a_running_component_keeps_few_steps_in_the_outboxes() {
    assert_outboxes_beside_hung_actor(450);
}

/// An expected failure: several steps of the running component stay unacknowledged.
#[test]
#[should_panic(expected = "the outboxes peak at")]
fn hung_step_actor_beside_a_running_component_does_not_double_the_outboxes() {
    assert_outboxes_beside_hung_actor(200);
}

#[test]
fn start_that_outlasts_every_timeout_parks_no_vote() {
    let report = run_scenario(build_dense_mesh(0, 2), |world| {
        world.create_cluster()?;
        world.wait_until_redundant()?;
        for index in 0..DENSE_VERTEX_COUNT {
            world.submit_command(get_vertex(world, index), Reaction::StartVertex);
            world.run_for(millis(50))?;
            assert_eq!(sum_parked_bytes(world), 0, "after the start of vertex {index}");
        }
        world.check_convergence()
    });
    assert!(report.result.is_ok(), "{report}");
}
