//! The control plane's cost in a cluster that is large enough for its pacing to apply.

use std::collections::BTreeSet;
use std::time::Duration;

use seqmail_sim::{
    Fault, Phase, PhaseCost, ScaleConfig, Violation, World, WorldConfig, run_scale_scenario,
    run_scenario,
};

#[test]
fn control_traffic_is_bounded_in_every_phase() {
    let config = ScaleConfig {
        seed: 1,
        machine_count: 60,
        nodes_per_machine: 2,
        graph_key_count: 90_000,
        boot_time: Duration::from_secs(3),
    };
    let mut costs = Vec::new();
    run_scale_scenario(config, || {}, |cost| costs.push(cost)).unwrap();
    assert_eq!(costs.len(), 8);
    for cost @ PhaseCost { phase, table_change_count, busiest_node, clients, .. } in costs {
        // Table changes, and KiB at the busiest node and at all clients. The table has 50 KiB.
        let limits = match phase {
            Phase::Creation | Phase::RestartAll => [10, 8_000, 1_500],
            Phase::GraphPlacement => [1, 800, 400],
            Phase::LightLoad => [0, 400, 200],
            Phase::MachineLoss | Phase::LeaderLoss => [10, 1_000, 300],
            Phase::MachineReturn | Phase::LeaderReturn => [20, 1_000, 400],
        };
        let counts = [table_change_count, busiest_node.byte_count >> 10, clients.byte_count >> 10];
        assert!(counts.iter().zip(limits).all(|(count, limit)| *count <= limit), "{cost:#?}");
    }
}

#[test]
fn controller_members_share_the_connections_of_a_creation() {
    assert_large_scenario(|world| {
        world.create_cluster()?;
        let (nodes, _) = world.take_traffic();
        let counts: Vec<_> =
            list_controller_nodes(world).iter().map(|node| nodes[*node].connection_count).collect();
        // Five for each node if every node dials every member.
        assert!(counts.iter().sum::<u64>() < 3 * MEMBER_COUNT as u64, "{counts:?}");
        Ok(())
    });
}

#[test]
fn cluster_restarts_without_one_controller_member() {
    assert_large_scenario(|world| {
        world.create_cluster()?;
        world.wait_until_redundant()?;
        let lost_node = list_controller_nodes(world)[0];
        restart_cluster(world, Fault::PowerLoss(lost_node))?;
        wait_until_active(world, &[lost_node])?;
        // The nodes that had chosen the lost member found another within `cold_start`.
        let members = world.get_table().members.values().filter(|member| member.is_up);
        let join_versions: BTreeSet<_> = members.map(|member| member.join_version).collect();
        assert_eq!(join_versions.len(), 1, "{join_versions:?}");
        Ok(())
    });
}

#[test]
fn cluster_restarts_while_one_controller_member_cannot_reach_the_others() {
    assert_large_scenario(|world| {
        world.create_cluster()?;
        world.wait_until_redundant()?;
        let members = list_controller_nodes(world);
        let hosts: Vec<_> = members.iter().map(|node| world.get_node_host(*node)).collect();
        let block = Fault::Block { sources: hosts[..1].into(), destinations: hosts[1..].into() };
        restart_cluster(world, block)?;
        wait_until_active(world, &members[..1])
    });
}

#[test]
fn restart_of_all_machines_takes_few_table_changes() {
    assert_large_scenario(|world| {
        world.create_cluster()?;
        world.wait_until_redundant()?;
        let version = world.get_table().version;
        world.inject_all((0..MEMBER_COUNT).map(Fault::PowerLoss))?;
        world.lift_all()?;
        wait_until_active(world, &[])?;
        world.wait_until_redundant()?;
        let change_count = world.get_table().version - version;
        assert!(change_count <= 4, "{change_count} table changes");
        Ok(())
    });
}

#[test]
fn healed_partition_is_admitted_in_one_change_and_gets_its_shards_without_a_delay() {
    check_healed_partition(|_| Ok(()));
}

/// A recent admission must not make the partition count as repeated.
#[test]
fn healed_partition_after_a_restart_gets_its_shards_without_a_delay() {
    let restart_all = |world: &mut World| {
        world.inject_all((0..MEMBER_COUNT).map(Fault::PowerLoss))?;
        world.lift_all()?;
        wait_until_active(world, &[])?;
        world.wait_until_redundant()
    };
    check_healed_partition(restart_all);
}

fn check_healed_partition(prepare: fn(&mut World) -> Result<(), Violation>) {
    let mut config = build_large_config();
    // TCP repeats a SYN at this interval.
    config.network.max_backoff = Duration::from_secs(1);
    let report = run_scenario(config, |world| {
        world.create_cluster()?;
        world.wait_until_redundant()?;
        prepare(world)?;
        let join_version = world.get_table().members.values().next().unwrap().join_version;
        let hosts: Vec<_> = (0..MEMBER_COUNT).map(|node| world.get_node_host(node)).collect();
        let (left, right) = hosts.split_at(MEMBER_COUNT * 2 / 5);
        let build_block = |(sources, destinations): (&[_], &[_])| Fault::Block {
            sources: sources.into(),
            destinations: destinations.into(),
        };
        world.inject_all([(left, right), (right, left)].map(build_block))?;
        world.run_for(Duration::from_secs(6))?;
        let count_displaced = |world: &World| {
            world.get_table().assignments.iter().filter(|it| it.primary != Some(it.home)).count()
        };
        let (version, displaced_count) = (world.get_table().version, count_displaced(world));
        assert!(world.get_table().assignments.iter().any(|entry| entry.primary.is_none()));
        world.lift_all()?;
        world.run_for(world.get_config().timeouts.rebalance_delay)?;
        assert!(count_displaced(world) < displaced_count / 2, "{}", count_displaced(world));
        world.wait_until_redundant()?;
        let count_admissions = |version| {
            world.get_table().members.values().filter(|it| it.join_version == version).count()
        };
        assert_eq!(count_admissions(join_version), right.len());
        assert_eq!(count_admissions(version + 1), left.len());
        let change_count = world.get_table().version - version;
        assert!(change_count <= 15, "{change_count} table changes");
        Ok(())
    });
    assert!(report.result.is_ok(), "{report}");
}

/// Above 100 nodes, each sends its reports through one controller member. Node `i` is on machine `i`.
const MEMBER_COUNT: usize = 120;

fn build_large_config() -> WorldConfig {
    let mut config = WorldConfig::new(1, MEMBER_COUNT);
    config.limits.journal_target_bytes = 64 << 20;
    config
}

fn assert_large_scenario(script: impl FnOnce(&mut World) -> Result<(), Violation>) {
    let report = run_scenario(build_large_config(), script);
    assert!(report.result.is_ok(), "{report}");
}

fn list_controller_nodes(world: &World) -> Vec<usize> {
    let controllers = &world.get_table().controllers;
    controllers.iter().map(|node_id| world.find_node(*node_id).unwrap()).collect()
}

/// Restarts every machine. `lasting_fault` begins while they are down.
fn restart_cluster(world: &mut World, lasting_fault: Fault) -> Result<(), Violation> {
    world.inject_all((0..MEMBER_COUNT).map(Fault::PowerLoss).chain([lasting_fault]))?;
    (0..MEMBER_COUNT).try_for_each(|machine| world.lift(&Fault::PowerLoss(machine)))
}

/// Waits until every node but `faulty_nodes` has joined, and every shard commits.
fn wait_until_active(world: &mut World, faulty_nodes: &[usize]) -> Result<(), Violation> {
    let is_active = |world: &World| {
        let has_joined = |node| world.get_status(node).is_some_and(|status| status.is_joined);
        (0..MEMBER_COUNT).filter(|node| !faulty_nodes.contains(node)).all(has_joined)
            && world.get_table().assignments.iter().all(|entry| entry.is_active())
    };
    for _ in 0..120 {
        world.run_for(Duration::from_millis(250))?;
        if is_active(world) {
            return Ok(());
        }
    }
    panic!("the cluster is not active 30 s after its restart");
}
