//! The loss of a rack, or of a fifth of the machines by name.

use std::time::Duration;

use seqmail_core::id::ShardId;
use seqmail_core::placement::{FailureDomains, Separation, ShardHealth, Table};
use seqmail_sim::{
    DiskImage, Fault, RackFault, SendOutcome, Violation, World, WorldConfig, run_scenario,
    wait_until_reported_redundant,
};

use super::support::{Outcome, Script};

const MAX_STALL: Duration = Duration::from_secs(2);

fn run_script(config: WorldConfig, script: impl FnOnce(&mut World) -> Result<(), Violation>) {
    let report = run_scenario(config, script);
    assert!(report.result.is_ok(), "{report}");
}

/// Fails `machines` under load, and returns the time until a message has passed from an actor of
/// each shard to one of another shard, and has been committed there.
fn measure_stall(
    world: &mut World,
    fault: RackFault,
    machines: &[usize],
) -> Result<Duration, Violation> {
    let shards = (0..world.get_table().shard_map.shard_count).map(ShardId);
    let actors: Vec<_> = shards.map(|shard| world.add_actor(shard)).collect();
    let send_round = |world: &mut World| -> Result<(), Violation> {
        let recipients = actors.iter().cycle().skip(actors.len() / 2 + 1);
        let client = world.get_client_actor(1);
        let count_delivered = |world: &World| {
            actors.iter().map(|it| world.get_pair_totals(*it, client).handled_count).sum::<usize>()
        };
        let expected_count = count_delivered(world) + actors.len();
        let messages: Vec<_> = (actors.iter().zip(recipients))
            .map(|(sender, recipient)| world.send(0, &[*sender, *recipient, client]))
            .collect();
        for _ in 0..1000 {
            world.run_for(Duration::from_millis(10))?;
            if count_delivered(world) >= expected_count {
                assert!(messages.iter().all(|it| world.get_outcome(*it) != SendOutcome::Refused));
                return Ok(());
            }
        }
        panic!("messages are undelivered 10 s after {fault:?} of {machines:?}");
    };
    send_round(world)?;
    let start = world.get_time();
    fault.inject(world, machines)?;
    send_round(world)?;
    Ok(world.get_time() - start)
}

#[test]
fn any_adjacent_fifth_stalls_actors_for_at_most_two_seconds() {
    for (machine_count, step) in [(20_usize, 1), (21, 4), (60, 12)] {
        let size = machine_count.div_ceil(5);
        for start in (0..=machine_count - size).step_by(step) {
            let fault = RackFault::ALL[start % RackFault::ALL.len()];
            run_script(WorldConfig::new(start as u64, machine_count), |world| {
                world.create_cluster()?;
                let stall = measure_stall(world, fault, &Vec::from_iter(start..start + size))?;
                println!("{machine_count} machines, {fault:?} from {start}: {stall:?}");
                assert!(stall <= MAX_STALL, "{stall:?} after {fault:?} from machine {start}");
                world.wait_until_delivered()
            });
        }
    }
}

#[test]
fn rack_of_the_controller_leader_stalls_actors_for_at_most_two_seconds() {
    for (fault, seed) in RackFault::ALL.into_iter().zip(0..) {
        // With three racks, two of them have two controller members.
        for rack_count in [3, 5] {
            let mut config = WorldConfig::new(seed, 20);
            config.racks = (0..20).map(|machine| machine % rack_count).collect();
            run_script(config, |world| {
                world.create_cluster()?;
                let rack = world.get_machine(world.find_leader().unwrap()) % rack_count;
                let machines = Vec::from_iter((rack..20).step_by(rack_count));
                let stall = measure_stall(world, fault, &machines)?;
                println!("{rack_count} racks, {fault:?}: {stall:?}");
                assert!(stall <= MAX_STALL, "{stall:?} after {fault:?} of {machines:?}");
                world.check_convergence()
            });
        }
    }
}

fn are_roles_separated(table: &Table) -> bool {
    let domains = FailureDomains::new(table);
    table.assignments.iter().all(|entry| {
        let is_independent =
            |node_id| domains.get_separation(node_id, entry.complete) == Separation::Independent;
        entry.get_health() == ShardHealth::Redundant
            && domains.get_separation(entry.complete[0], [entry.complete[1]])
                == Separation::Independent
            && entry.standby.is_some_and(is_independent)
            && entry.witnesses.has_current()
            && entry.witnesses.iter_all().all(is_independent)
    })
}

#[test]
fn cluster_converges_to_new_labels_without_giving_up_a_copy() {
    for seed in 0..4 {
        let mut config = WorldConfig::new(seed, 16);
        // The nodes that are neighbors in the ring now will share a rack.
        config.racks = (0..16).map(|machine| machine % 4).collect();
        run_script(config, |world| {
            world.create_cluster()?;
            world.set_load(true);
            world.set_racks((0..16).map(|machine| machine / 4).collect());
            (0..16).try_for_each(|node| world.restart_with_timeouts(node, None))?;
            world.run_until("every node has its new label", |world| {
                let table = world.get_table();
                (0..16).all(|node| {
                    let node_id = world.get_node_id(node);
                    table.is_up(node_id)
                        && table.get_rack(node_id) == Some(&format!("rack{}", node / 4))
                })
            })?;
            assert_eq!(world.get_table().compute_failure_tolerance().critical_racks.len(), 4);
            world.wait_until_redundant()?;
            let mut checked_version = 0;
            world.run_until("the roles are separated", |world| {
                let table = world.get_table();
                if std::mem::replace(&mut checked_version, table.version) == table.version {
                    return false;
                }
                for entry in &table.assignments {
                    let mut holders = entry.complete.into_iter().chain(entry.witnesses.iter_all());
                    assert!(entry.witnesses.has_current() && holders.all(|id| table.is_up(id)));
                }
                are_roles_separated(table)
                    && table.compute_failure_tolerance().critical_racks.is_empty()
            })?;
            world.check_convergence()?;
            world.set_load(true);
            RackFault::Destruction.inject(world, &[0, 1, 2, 3])?;
            world.check_convergence()
        });
    }
}

/// Stops `stopped` for `duration`, and destroys `destroyed` as soon as a client would see the repair end.
fn assert_next_fault_is_survived(
    config: WorldConfig,
    stopped: &[usize],
    duration: Duration,
    choose_destroyed: impl FnOnce(&World) -> Vec<usize>,
) {
    run_script(config, |world| {
        world.create_cluster()?;
        world.set_operator(false);
        world.inject_all(stopped.iter().copied().map(Fault::Kill))?;
        world.run_load(duration)?;
        let destroyed = choose_destroyed(world);
        stopped.iter().try_for_each(|node| world.lift(&Fault::Kill(*node)))?;
        wait_until_reported_redundant(world)?;
        RackFault::Destruction.inject(world, &destroyed)?;
        world.check_convergence()
    });
}

/// With two racks, a failover promotes a standby in the rack of the other replica.
#[test]
fn small_rack_can_fail_once_redundancy_is_reported_after_a_failover() {
    for seed in 0..4 {
        let config = WorldConfig { racks: vec![0, 0, 0, 0, 1, 1], ..WorldConfig::new(seed, 6) };
        let stopped = [seed as usize];
        assert_next_fault_is_survived(config, &stopped, Duration::from_millis(200), |_| vec![4, 5]);
    }
}

#[test]
fn rack_with_the_controller_majority_can_fail_once_redundancy_is_reported_after_a_return() {
    for seed in 0..4 {
        let config = WorldConfig { racks: vec![0, 1, 2], ..WorldConfig::new(seed, 9) };
        assert_next_fault_is_survived(config, &[2, 5, 8], Duration::from_secs(4), |world| {
            let critical_racks = world.get_table().compute_failure_tolerance().critical_racks;
            if critical_racks == ["rack0"] { vec![0, 3, 6] } else { vec![1, 4, 7] }
        });
    }
}

#[test]
fn redundancy_is_reported_only_once_a_started_replacement_has_joined() {
    run_script(WorldConfig::new(0, 4), |world| {
        world.create_cluster()?;
        world.inject(Fault::Kill(3))?;
        world.run_for(Duration::from_secs(5))?;
        world.wipe_disk(3);
        world.lift(&Fault::Kill(3))?;
        wait_until_reported_redundant(world)?;
        assert_eq!(world.get_table().controllers.len(), 4);
        Ok(())
    });
}

/// Six machines without labels survive two adjacent ones. While one is down, some shards have no other witness.
#[test]
fn old_disks_of_a_replica_and_an_adjacent_witness_are_not_confirmed() {
    const CLIENT_COUNT: usize = 100;
    run_script(WorldConfig { client_count: CLIENT_COUNT, ..WorldConfig::new(0, 6) }, |world| {
        world.create_cluster()?;
        world.set_operator(false);
        world.inject(Fault::Kill(5))?;
        world.run_for(Duration::from_secs(5))?;
        assert_eq!(world.get_table().compute_failure_tolerance().adjacent_machine_count, 2);
        let (client, shard, adjacent, peer) = (0..CLIENT_COUNT)
            .find_map(|client| {
                let shard = world.get_table().shard_map.get_shard(world.get_client_actor(client));
                let [primary, backup, _] = world.get_replicas(shard);
                let witness = *world.list_witnesses(shard).first()?;
                let [replica, peer] = [[primary?, backup?], [backup?, primary?]]
                    .into_iter()
                    .find(|[replica, _]| replica.abs_diff(witness) == 1)?;
                Some((client, shard, [replica, witness], peer))
            })
            .expect("a client's shard has a witness next to a replica");
        let actor = world.add_actor(shard);
        world.send_and_wait(client, &[actor])?;
        let copies = adjacent.map(|node| world.copy_disk(node));
        // No other node learns of this commit.
        let others = (0..5).filter(|node| *node != peer);
        world
            .inject_all(others.clone().filter(|node| !adjacent.contains(node)).map(Fault::Pause))?;
        world.send_and_wait(client, &[actor])?;
        world.inject_all((0..6).map(Fault::PowerLoss))?;
        adjacent.into_iter().zip(copies).for_each(|(node, copy)| world.restore_disk(node, copy));
        // An election would otherwise wait for one of the two absent machines.
        world.lift(&Fault::Kill(5))?;
        for node in others.chain([5]) {
            world.lift(&Fault::Pause(node))?;
            world.lift(&Fault::PowerLoss(node))?;
        }
        world.run_for(Duration::from_secs(15))?;
        assert!(world.get_assignment(shard).is_halted);
        assert_eq!(world.get_assignment(shard).forks, []);
        world.check_convergence()
    });
}

/// The old disks and two members that have left the controller are four of its five former members.
#[test]
fn old_disks_of_a_rack_with_two_controller_members_do_not_elect_an_old_table() {
    for seed in 0..3 {
        let mut config = WorldConfig::new(seed, 12);
        config.racks = (0..12).map(|machine| machine / 4).collect();
        run_script(config, |world| {
            world.create_cluster()?;
            let controllers = world.get_table().controllers.clone();
            let members = Vec::from_iter(controllers.iter().filter_map(|id| world.find_node(*id)));
            let is_shared =
                |rack: &usize| members.iter().filter(|it| *it / 4 == *rack).count() == 2;
            let rack = (0..3).find(is_shared).unwrap();
            let machines = rack * 4..rack * 4 + 4;
            let former = Vec::from_iter(members.into_iter().filter(|it| it / 4 != rack).take(2));
            let copies = Vec::from_iter(machines.clone().map(|node| world.copy_disk(node)));
            world.inject_all(former.iter().copied().map(Fault::Kill))?;
            world.run_for(Duration::from_secs(4))?;
            assert_ne!(world.get_table().controllers, controllers);
            world.set_load(true);
            world.run_for(Duration::from_secs(1))?;
            world.inject_all((0..12).map(Fault::PowerLoss))?;
            machines.clone().zip(copies).for_each(|(node, copy)| world.restore_disk(node, copy));
            former.iter().try_for_each(|node| world.lift(&Fault::Kill(*node)))?;
            machines.chain(former).try_for_each(|node| world.lift(&Fault::PowerLoss(node)))?;
            world.run_for(Duration::from_secs(10))?;
            assert_eq!(world.find_leader(), None);
            world.check_convergence()
        });
    }
}

/// The two old disks are adjacent by name, or one was off while the cluster became redundant again.
#[test]
fn two_old_disks_without_labels_and_two_former_members_elect_no_leader() {
    for (old, is_first_off) in [([0, 1], false), ([0, 2], true)] {
        run_script(WorldConfig::new(0, 8), |world| {
            world.create_cluster()?;
            let former = [4, 6];
            let controllers = &world.get_table().controllers;
            assert!(
                old.iter().chain(&former).all(|it| controllers.contains(&world.get_node_id(*it)))
            );
            let copies = old.map(|node| world.copy_disk(node));
            kill_in_turn(world, former.into_iter().chain(is_first_off.then_some(old[0])))?;
            world.run_load(Duration::from_secs(3))?;
            let tolerance = world.get_table().compute_failure_tolerance();
            assert_eq!(tolerance.adjacent_machine_count, if is_first_off { 1 } else { 2 });
            world.inject_all((0..8).map(Fault::PowerLoss))?;
            old.into_iter().zip(copies).for_each(|(node, copy)| world.restore_disk(node, copy));
            for node in old.into_iter().chain(former) {
                world.lift(&Fault::Kill(node))?;
                world.lift(&Fault::PowerLoss(node))?;
            }
            let has_leader = |world: &World| world.find_leader().is_some();
            assert!(!world.run_for_at_most(Duration::from_secs(10), has_leader)?);
            world.check_convergence()
        });
    }
}

/// A rack of two beside one of ten is just large enough to count, and each change ends that.
#[test]
fn old_disks_of_a_small_rack_are_not_confirmed_after_the_members_change() {
    const CLIENT_COUNT: usize = 100;
    let changes: [fn(&mut World) -> Outcome; 3] = [
        |world| (12..14).try_for_each(|machine| world.add_node(machine).map(drop)),
        |world| world.inject(Fault::Drain(1)),
        |world| {
            world.set_racks(Vec::new());
            (0..2).try_for_each(|node| world.restart_with_timeouts(node, None))
        },
    ];
    for (change, seed) in changes.into_iter().zip(0..) {
        let mut config = WorldConfig { client_count: CLIENT_COUNT, ..WorldConfig::new(seed, 12) };
        config.racks = (0..14).map(|machine| usize::from(machine >= 2)).collect();
        run_script(config, |world| {
            world.create_cluster()?;
            assert_eq!(world.get_table().compute_failure_tolerance().critical_racks, ["rack1"]);
            let (client, shard, peer) = (0..CLIENT_COUNT)
                .find_map(|client| {
                    let shard =
                        world.get_table().shard_map.get_shard(world.get_client_actor(client));
                    let [primary, backup, _] = world.get_replicas(shard);
                    let has_witness = world.list_witnesses(shard).iter().any(|node| *node < 2);
                    let peer = primary.max(backup)?;
                    let is_voter = world.get_table().controllers.contains(&world.get_node_id(peer));
                    (has_witness && primary.min(backup)? < 2 && !is_voter)
                        .then_some((client, shard, peer))
                })
                .expect("a client's shard has a replica and a witness in the small rack");
            let actor = world.add_actor(shard);
            world.send_and_wait(client, &[actor])?;
            let copies = [0, 1].map(|node| world.copy_disk(node));
            // No other node learns of this commit.
            world.inject_all((2..12).filter(|node| *node != peer).map(Fault::Pause))?;
            world.send_and_wait(client, &[actor])?;
            world.inject_all((0..12).map(Fault::PowerLoss))?;
            (0..).zip(copies).for_each(|(node, copy)| world.restore_disk(node, copy));
            for node in (0..12).filter(|node| *node != peer) {
                world.lift(&Fault::Pause(node))?;
                world.lift(&Fault::PowerLoss(node))?;
            }
            world.run_until("the shard waits", |world| world.get_assignment(shard).is_halted)?;
            change(world)?;
            world.run_for(Duration::from_secs(5))?;
            assert_eq!(world.get_assignment(shard).forks, []);
            world.check_convergence()
        });
    }
}

/// Restarts the first `present_count` nodes after a total power loss, the first of them on `copies`.
fn assert_no_election_on_old_disks(
    world: &mut World,
    copies: Vec<DiskImage>,
    present_count: usize,
) -> Outcome {
    let tolerance = world.get_table().compute_failure_tolerance();
    assert!(!tolerance.critical_racks.contains(&"rack0".to_owned()));
    world.inject_all((0..world.get_node_count()).map(Fault::PowerLoss))?;
    (0..).zip(copies).for_each(|(node, copy)| world.restore_disk(node, copy));
    for node in 0..present_count {
        world.lift(&Fault::Kill(node))?;
        world.lift(&Fault::PowerLoss(node))?;
    }
    let has_leader = |world: &World| world.find_leader().is_some();
    let result = world.run_for_at_most(Duration::from_secs(10), has_leader);
    assert!(matches!(result, Ok(false)), "old disks have elected a leader: {result:?}");
    Ok(())
}

fn kill_in_turn(world: &mut World, nodes: impl IntoIterator<Item = usize>) -> Outcome {
    nodes.into_iter().try_for_each(|node| {
        world.inject(Fault::Kill(node))?;
        world.run_for(Duration::from_secs(3))
    })
}

/// Node 2 leaves while rack 0 has two or all of three controller members, and keeps that log.
#[test]
fn old_disks_of_a_rack_that_had_a_majority_wait_for_the_other_racks() {
    for (racks, seed) in [vec![0, 0, 1, 2, 3, 4], vec![0, 0, 0, 1, 2, 3, 4]].into_iter().zip(0..) {
        let (machine_count, is_inside) = (racks.len(), racks[2] == 0);
        run_script(WorldConfig { racks, ..WorldConfig::new(seed, machine_count) }, |world| {
            world.create_cluster()?;
            let mut copies = Vec::from([0, 1].map(|node| world.copy_disk(node)));
            kill_in_turn(world, (3..machine_count).rev())?;
            assert_eq!(world.get_status(2).unwrap().controller_voters.len(), 3);
            kill_in_turn(world, [2])?;
            (3..machine_count).try_for_each(|node| world.lift(&Fault::Kill(node)))?;
            if is_inside {
                copies.push(world.copy_disk(2));
                world.lift(&Fault::Kill(2))?;
            }
            world.run_load(Duration::from_secs(8))?;
            assert_no_election_on_old_disks(world, copies, 3)?;
            assert_eq!(world.list_awaited_addresses(), (3..machine_count).collect());
            world.check_convergence()
        });
    }
}

#[test]
fn majority_rack_restarts_without_its_own_absent_machine_or_a_declared_one() {
    for racks in [vec![0; 6], vec![0, 0, 0, 0, 0, 1]] {
        let is_single_rack = racks[5] == 0;
        run_script(WorldConfig { racks, ..WorldConfig::new(0, 6) }, |world| {
            world.create_cluster()?;
            world.set_operator(!is_single_rack);
            world.run_load(Duration::from_secs(1))?;
            world.destroy_machine(5)?;
            world.inject_all((0..5).map(Fault::PowerLoss))?;
            world.check_convergence()
        });
    }
}

/// The old table has nodes 0 to 2 in three racks.
#[test]
fn old_disks_from_before_a_change_of_labels_elect_no_leader() {
    run_script(WorldConfig { racks: (0..7).collect(), ..WorldConfig::new(0, 5) }, |world| {
        world.create_cluster()?;
        let copies = Vec::from([0, 1, 2].map(|node| world.copy_disk(node)));
        kill_in_turn(world, [3])?;
        (5..7).try_for_each(|machine| world.add_node(machine).map(drop))?;
        world.set_racks(vec![0, 0, 0, 3, 4, 5, 6]);
        for node in [1, 2] {
            world.run_for(Duration::from_secs(3))?;
            world.restart_with_timeouts(node, None)?;
        }
        world.run_load(Duration::from_secs(10))?;
        assert_no_election_on_old_disks(world, copies, 4)?;
        world.check_convergence()
    });
}

/// The old table has all nodes in rack 0, and the newer one is only on machines that have left it.
#[test]
fn old_disks_from_before_a_rack_was_split_elect_no_leader() {
    run_script(WorldConfig { racks: vec![0; 9], ..WorldConfig::new(0, 5) }, |world| {
        world.create_cluster()?;
        (5..9).try_for_each(|machine| world.add_node(machine).map(drop))?;
        world.run_for(Duration::from_secs(5))?;
        let copies = Vec::from_iter((0..5).map(|node| world.copy_disk(node)));
        world.set_racks(vec![0, 0, 0, 0, 0, 1, 2, 3, 4]);
        for node in 5..9 {
            world.restart_with_timeouts(node, None)?;
            world.run_for(Duration::from_secs(3))?;
        }
        world.run_load(Duration::from_secs(10))?;
        assert_no_election_on_old_disks(world, copies, 5)?;
        assert_eq!(world.list_awaited_addresses(), (5..9).collect());
        world.check_convergence()
    });
}
