//! Overload raises no step's work, and the cluster recovers when it ends. All settings are the defaults.

use std::time::Duration;

use seqmail_core::metrics::Work;
use seqmail_sim::{Fault, Slowdown, StepGraph, Vertex, World, WorldConfig, run_scenario};

use super::steps::get_vertex;
use super::support::*;

const MACHINE_COUNT: usize = 12;
const VERTEX_COUNT: usize = 240;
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

fn count_steps(world: &World) -> usize {
    world.get_pair_totals(get_vertex(world, 1), get_vertex(world, 0)).handled_count
}

fn sum_work(world: &World) -> [u64; 3] {
    let statuses: Vec<_> = (0..MACHINE_COUNT).filter_map(|node| world.get_status(node)).collect();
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
        let statuses = (0..MACHINE_COUNT).filter_map(|node| world.get_status(node));
        let parked_bytes = statuses.flat_map(|it| it.shards).map(|shard| shard.parked_bytes).sum();
        max_parked_bytes = max_parked_bytes.max(parked_bytes);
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
