//! Roles leave a slow, draining or restarting machine, and come back.

use std::time::Duration;

use seqmail_core::id::NodeId;
use seqmail_core::placement::ShardHealth;
use seqmail_sim::{Fault, Reaction, Slowdown, World, WorldConfig, assert_scenario, run_scenario};

use super::support::*;

/// Each shard of a node has another backup, so one move each leaves the others balanced.
const MACHINE_COUNT: usize = 15;
const SLOWDOWNS: [Slowdown; 5] = [
    Slowdown::Cpu(3),
    Slowdown::Stops { stopped: millis(100), period: millis(200) },
    Slowdown::Disk(millis(100)),
    Slowdown::Link(10_000),
    Slowdown::Loss(20),
];

/// Creates a cluster in which an actor of each machine sends to two others.
fn start_load(world: &mut World) -> Outcome {
    world.create_cluster()?;
    let nodes = 0..world.get_node_count();
    let actors: Vec<_> = nodes.map(|node| world.add_subject(|it| it[0] == node).actor).collect();
    for (index, actor) in actors.iter().enumerate() {
        let recipients = [1, 2].map(|offset| actors[(index + offset) % actors.len()]).into();
        let ticks = Reaction::Tick { recipients, period: millis(100), tick_count: 250 };
        world.submit_command(*actor, ticks);
    }
    world.run_for(seconds(3))
}

/// Runs `script` for a few timings.
fn assert_under_load(script: impl Fn(&mut World) -> Outcome) {
    for seed in 0..2 {
        let report = run_scenario(WorldConfig::new(seed, MACHINE_COUNT), |world| {
            start_load(world)?;
            script(world)?;
            world.check_convergence()
        });
        assert!(report.result.is_ok(), "{report}");
    }
}

fn list_roles(world: &World) -> Vec<[Option<NodeId>; 3]> {
    world.get_table().assignments.iter().map(|it| [it.primary, it.backup, it.standby]).collect()
}

fn count_primaries(world: &World, node: usize) -> usize {
    list_roles(world).iter().filter(|it| it[0] == Some(world.get_node_id(node))).count()
}

fn has_role(world: &World, node: usize) -> bool {
    let mut holders = world
        .get_table()
        .assignments
        .iter()
        .flat_map(|it| it.iter_replicas().chain(it.witnesses.iter_all()));
    holders.any(|node_id| node_id == world.get_node_id(node))
}

fn is_redundant(world: &World) -> bool {
    world.get_table().assignments.iter().all(|it| it.get_health() == ShardHealth::Redundant)
}

/// Runs until `condition`. Returns the length of each interval in which some shard could not commit.
fn measure_pauses(world: &mut World, condition: impl Fn(&World) -> bool) -> Outcome<Vec<Duration>> {
    let is_active = |world: &World| world.get_table().assignments.iter().all(|it| it.is_active());
    let mut pauses = Vec::new();
    while !condition(world) {
        world.run_until("a shard moves", |world| condition(world) || !is_active(world))?;
        let start = world.get_time();
        world.run_until("all shards commit", is_active)?;
        pauses.extend(Some(world.get_time() - start).filter(|pause| !pause.is_zero()));
    }
    Ok(pauses)
}

#[test]
fn slow_machine_loses_its_roles_within_five_seconds_and_gets_them_back() {
    for slowdown in SLOWDOWNS {
        assert_under_load(|world| {
            let initial_roles = list_roles(world);
            // The leader has to decide on its own relief.
            let leader = world.find_leader().unwrap();
            let slow_node = (leader + world.get_config().seed as usize) % MACHINE_COUNT;
            let fault = Fault::SlowMachine(slow_node, slowdown);
            world.inject(fault.clone())?;
            let is_relieved = world.run_for_at_most(seconds(5), |it| !has_role(it, slow_node))?;
            assert!(is_relieved, "{slowdown:?}");
            world.run_for(seconds(5))?;
            assert!(!has_role(world, slow_node), "{slowdown:?}");
            world.lift(&fault)?;
            let is_back =
                world.run_for_at_most(seconds(60), |it| list_roles(it) == initial_roles)?;
            assert!(is_back, "{slowdown:?}");
            Ok(())
        });
    }
}

#[test]
fn very_slow_machines_lose_their_shards_after_a_third_of_the_others_has_lost_some() {
    assert_under_load(|world| {
        let slow_nodes = (0..MACHINE_COUNT).step_by(3);
        world.inject_all(slow_nodes.map(|node| Fault::SlowMachine(node, Slowdown::Cpu(2))))?;
        world.run_for(seconds(8))?;
        let slower_nodes = [1, 7];
        world.inject_all(slower_nodes.map(|node| Fault::SlowMachine(node, Slowdown::Cpu(5))))?;
        let is_relieved = world.run_for_at_most(seconds(5), |it| {
            slower_nodes.iter().all(|node| count_primaries(it, *node) <= 2)
        })?;
        assert!(is_relieved, "{:?}", slower_nodes.map(|node| count_primaries(world, node)));
        world.lift_all()
    });
}

#[test]
fn nothing_moves_if_all_machines_are_equally_slow_or_none_is() {
    assert_under_load(|world| {
        let version = world.get_table().version;
        world.run_for(seconds(5))?;
        for slowdown in &SLOWDOWNS[..3] {
            world.inject_all((0..MACHINE_COUNT).map(|it| Fault::SlowMachine(it, *slowdown)))?;
            world.run_for(seconds(6))?;
            world.lift_all()?;
        }
        assert_eq!(world.get_table().version, version);
        Ok(())
    });
}

/// Otherwise the copies of each move could make a node slow, and so cause the next move forever.
#[test]
fn moves_in_an_idle_cluster_relieve_no_node() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 6),
        |world| {
            world.create_cluster()?;
            world.run_for(seconds(5))?;
            world.inject(Fault::SlowMachine(0, Slowdown::Disk(millis(300))))?;
            let has_relief =
                |world: &World| world.get_table().members.values().any(|it| it.relief.is_some());
            world.inject(Fault::Drain(1))?;
            assert!(!world.run_for_at_most(seconds(10), has_relief)?);
            assert!(!has_role(world, 1));
            world.lift(&Fault::Drain(1))?;
            assert!(!world.run_for_at_most(seconds(10), has_relief)?);
            world.check_convergence()
        },
    );
}

#[test]
fn drain_and_return_take_few_table_changes_and_short_pauses() {
    assert_under_load(|world| {
        let (initial_roles, version) = (list_roles(world), world.get_table().version);
        let is_controller = |node| world.get_table().controllers.contains(&world.get_node_id(node));
        let node = (0..MACHINE_COUNT).find(|node| !is_controller(*node)).unwrap();
        world.inject(Fault::Drain(node))?;
        let pauses = measure_pauses(world, |it| !has_role(it, node) && is_redundant(it))?;
        assert!(matches!(pauses[..], [pause] if pause <= millis(25)), "{pauses:?}");
        // The request with the move, the new pairs, and the filled standbys, with the witnesses' floors.
        let change_count = world.get_table().version - version;
        assert!(change_count <= 5, "{change_count}");
        let version = world.get_table().version;
        world.lift(&Fault::Drain(node))?;
        let is_back = |world: &World| list_roles(world) == initial_roles && is_redundant(world);
        let pauses = measure_pauses(world, is_back)?;
        assert!(matches!(pauses[..], [pause] if pause <= millis(25)), "{pauses:?}");
        // The node becomes the standby, and then the backup and the primary in one pause.
        let change_count = world.get_table().version - version;
        assert!(change_count <= 8, "{change_count}");
        Ok(())
    });
}

#[test]
fn rolling_restart_keeps_the_primaries_balanced() {
    assert_under_load(|world| {
        for node in 0..MACHINE_COUNT {
            let join_version = get_join_version(world, node);
            world.inject(Fault::Kill(node))?;
            world.run_for(millis(100))?;
            world.lift(&Fault::Kill(node))?;
            world.run_until("the node joins", |it| get_join_version(it, node) > join_version)?;
            world.wait_until_redundant()?;
            let counts: Vec<_> = (0..MACHINE_COUNT).map(|it| count_primaries(world, it)).collect();
            assert!(counts.iter().all(|count| *count <= 14), "{counts:?}");
        }
        Ok(())
    });
}

/// Above 100 unfinished shards, other reports are paced.
#[test]
fn many_machines_of_a_large_cluster_move_with_a_short_pause() {
    let mut config = WorldConfig::new(1, 120);
    config.limits.journal_target_bytes = 64 << 20;
    let report = run_scenario(config, |world| {
        world.create_cluster()?;
        world.wait_until_redundant()?;
        let is_controller = |node| world.get_table().controllers.contains(&world.get_node_id(node));
        let nodes: Vec<_> = (1..120).step_by(15).filter(|node| !is_controller(*node)).collect();
        world.inject_all(nodes.iter().copied().map(Fault::Drain))?;
        let is_drained = |world: &World| {
            let mut pairs = world.get_table().assignments.iter().flat_map(|entry| entry.complete);
            pairs.all(|node_id| nodes.iter().all(|node| world.get_node_id(*node) != node_id))
        };
        let pauses = measure_pauses(world, is_drained)?;
        assert!(pauses.iter().all(|pause| *pause <= millis(50)), "{pauses:?}");
        Ok(())
    });
    assert!(report.result.is_ok(), "{report}");
}

#[test]
fn any_three_slow_machines_of_seven_lose_at_least_half_of_their_shards() {
    let disk = Slowdown::Disk(millis(60));
    for (seed, nodes) in (0..).zip([[0, 1, 2], [0, 1, 4], [0, 2, 4], [2, 5, 6]]) {
        for slowdowns in
            [[disk; 3], [SLOWDOWNS[0], disk, SLOWDOWNS[1]], [SLOWDOWNS[4], disk, SLOWDOWNS[2]]]
        {
            let report = run_scenario(WorldConfig::new(seed, 7), |world| {
                start_load(world)?;
                world.inject_all(
                    nodes.into_iter().zip(slowdowns).map(|(node, it)| Fault::SlowMachine(node, it)),
                )?;
                let count_all = |world: &World| nodes.map(|node| count_primaries(world, node));
                let is_relieved = |world: &World| count_all(world).iter().all(|count| *count <= 4);
                world.run_for_at_most(seconds(8), is_relieved)?;
                assert!(is_relieved(world), "{slowdowns:?} on {nodes:?}: {:?}", count_all(world));
                world.lift_all()?;
                world.check_convergence()
            });
            assert!(report.result.is_ok(), "{report}");
        }
    }
}

/// An expected failure: the node looks repaired whenever its shards have left. All links are equal,
/// and only these shards together fill one.
#[test]
#[should_panic(expected = "the node has been relieved three times")]
fn shards_do_not_keep_returning_to_a_node_whose_link_they_fill() {
    let (machine_count, period, tick_count) = (9, millis(300), 600);
    for seed in 0..4 {
        let report = run_scenario(WorldConfig::new(seed, machine_count), |world| {
            world.create_cluster()?;
            let slowdown = Slowdown::Link(100_000);
            world.inject_all((0..machine_count).map(|it| Fault::SlowMachine(it, slowdown)))?;
            world.run_for(seconds(3))?;
            let recipients: Vec<_> = (1..machine_count)
                .map(|node| world.add_subject(|it| it[0] == node).actor)
                .collect();
            for status in world.get_status(0).unwrap().shards {
                let (sender, recipients) = (world.add_actor(status.shard), recipients.clone());
                world.submit_command(sender, Reaction::Tick { recipients, period, tick_count });
            }
            let is_relieved =
                |world: &World| world.get_table().members[&world.get_node_id(0)].relief.is_some();
            let mut relief_count = 0;
            for _ in 0..tick_count {
                let was_relieved = is_relieved(world);
                world.run_for(period)?;
                relief_count += usize::from(!was_relieved && is_relieved(world));
                assert!(relief_count < 3, "the node has been relieved three times");
            }
            world.check_convergence()
        });
        assert!(report.result.is_ok(), "{report}");
    }
}
