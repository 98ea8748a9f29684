//! Which machines the nodes find slow, and in which resource.

use std::time::Duration;

use seqmail_core::format::peer::PeerMessage;
use seqmail_core::format::speed::SpeedMessage;
use seqmail_core::id::{ActorId, ShardId};
use seqmail_core::speed::SlowResource;
use seqmail_sim::{Fault, Reaction, Slowdown, World, WorldConfig, assert_scenario, run_scenario};

use super::support::*;

const MACHINE_COUNT: usize = 8;
const SLOW_MACHINE: usize = 5;
const MAX_REACTION_TIME: Duration = millis(2500);
const SLOWDOWNS: [(Slowdown, SlowResource); 5] = [
    (Slowdown::Cpu(3), SlowResource::Cpu),
    (Slowdown::Stops { stopped: millis(100), period: millis(200) }, SlowResource::Cpu),
    (Slowdown::Disk(millis(100)), SlowResource::Disk),
    // `fit_to_traffic` sets the rate.
    (Slowdown::Link(0), SlowResource::Network),
    (Slowdown::Loss(20), SlowResource::Network),
];

fn build_config(seed: u64) -> WorldConfig {
    WorldConfig::new(seed, MACHINE_COUNT)
}

/// Gives each machine an actor that sends to the next two machines' ten times a second.
fn start_ticks(world: &mut World) -> Outcome<Vec<ActorId>> {
    world.create_cluster()?;
    let nodes = 0..world.get_node_count();
    let actors: Vec<_> = nodes.map(|node| world.add_subject(|it| it[0] == node).actor).collect();
    for (index, actor) in actors.iter().enumerate() {
        let recipients = [1, 2].map(|offset| actors[(index + offset) % actors.len()]).into();
        let ticks = Reaction::Tick { recipients, period: millis(100), tick_count: 150 };
        world.submit_command(*actor, ticks);
    }
    world.run_for(seconds(2))?;
    Ok(actors)
}

/// Gives a slow link a third of the machine's traffic in each direction. That traffic first rises, since
/// a third of the heartbeats' bandwidth would not even carry the node's report in time.
fn fit_to_traffic(world: &mut World, slowdown: Slowdown, actors: &[ActorId]) -> Outcome<Slowdown> {
    let Slowdown::Link(_) = slowdown else { return Ok(slowdown) };
    let sender = world.add_subject(|nodes| nodes[0] == SLOW_MACHINE).actor;
    let ticks =
        Reaction::Tick { recipients: actors.repeat(12), period: millis(100), tick_count: 60 };
    world.submit_command(sender, ticks);
    world.take_traffic();
    world.run_for(seconds(1))?;
    Ok(Slowdown::Link(world.take_traffic().0[SLOW_MACHINE].byte_count as usize / 2 / 3))
}

/// Returns the reports that the first member of the controller holds, by node index.
fn list_slow_nodes(world: &World) -> Vec<(usize, SlowResource)> {
    let members = world.get_table().controllers.iter().filter_map(|id| world.find_node(*id));
    let member = members.filter(|member| *member != SLOW_MACHINE).min().unwrap();
    let reports = world.get_slow_nodes(member).unwrap().iter();
    reports.map(|(id, slowness)| (world.find_node(id).unwrap(), slowness.resource)).collect()
}

fn assert_nobody_is_slow(world: &mut World, duration: Duration) -> Outcome {
    world.run_for_at_most(duration, |world| !list_slow_nodes(world).is_empty())?;
    assert_eq!(list_slow_nodes(world), []);
    Ok(())
}

#[test]
fn the_controller_learns_of_a_slow_machine_and_of_its_recovery() {
    assert_controller_learns(&SLOWDOWNS[..4]);
}

#[test]
fn the_controller_learns_of_packet_loss_and_of_its_end() {
    assert_controller_learns(&SLOWDOWNS[4..]);
}

fn assert_controller_learns(slowdowns: &[(Slowdown, SlowResource)]) {
    for &(slowdown, resource) in slowdowns {
        assert_scenario(build_config, |world| {
            let actors = start_ticks(world)?;
            let slowdown = fit_to_traffic(world, slowdown, &actors)?;
            let fault = Fault::SlowMachine(SLOW_MACHINE, slowdown);
            world.inject(fault.clone())?;
            world.run_for_at_most(MAX_REACTION_TIME, |world| !list_slow_nodes(world).is_empty())?;
            let speed = world.get_status(SLOW_MACHINE).unwrap().metrics.speed;
            assert_eq!(
                list_slow_nodes(world),
                [(SLOW_MACHINE, resource)],
                "{slowdown:?}: {speed:?}"
            );
            world.run_for_at_most(seconds(3), |world| list_slow_nodes(world).len() > 1)?;
            let others = list_slow_nodes(world).into_iter().filter(|it| it.0 != SLOW_MACHINE);
            assert_eq!(others.collect::<Vec<_>>(), [], "{slowdown:?}");
            world.lift(&fault)?;
            world.run_for(seconds(4))?;
            assert_nobody_is_slow(world, seconds(1))?;
            world.check_convergence()
        });
    }
}

#[test]
fn equally_slow_machines_are_not_named() {
    for (slowdown, _) in &SLOWDOWNS[..3] {
        assert_scenario(build_config, |world| {
            start_ticks(world)?;
            world.inject_all((0..MACHINE_COUNT).map(|it| Fault::SlowMachine(it, *slowdown)))?;
            assert_nobody_is_slow(world, seconds(5))
        });
    }
}

#[test]
fn a_slow_machine_is_named_only_while_some_node_has_work() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.run_for(seconds(5))?;
        world.inject(Fault::SlowMachine(SLOW_MACHINE, Slowdown::Cpu(3)))?;
        assert_nobody_is_slow(world, seconds(5))?;
        let actor = world.add_subject_apart(&[SLOW_MACHINE]).actor;
        let ticks = Reaction::Tick { recipients: vec![], period: millis(100), tick_count: 80 };
        world.submit_command(actor, ticks);
        // Idle nodes first have to learn of the work.
        world.run_for(MAX_REACTION_TIME * 2)?;
        assert_eq!(list_slow_nodes(world), [(SLOW_MACHINE, SlowResource::Cpu)]);
        world.run_until("the verdict ends", |world| list_slow_nodes(world).is_empty())
    });
}

#[test]
fn neither_more_work_nor_one_short_pause_makes_a_machine_slow() {
    assert_scenario(build_config, |world| {
        let actors = start_ticks(world)?;
        world.inject(Fault::SlowActor(actors[SLOW_MACHINE], millis(90)))?;
        assert_nobody_is_slow(world, seconds(3))?;
        world.inject(Fault::Pause(SLOW_MACHINE))?;
        world.run_for(millis(450))?;
        world.lift_all()?;
        assert_nobody_is_slow(world, seconds(3))
    });
}

#[test]
fn a_machine_without_roles_is_still_measured() {
    assert_measured_without_roles(&[SLOWDOWNS[0], SLOWDOWNS[2]]);
}

#[test]
fn packet_loss_of_a_machine_without_roles_is_still_measured() {
    assert_measured_without_roles(&SLOWDOWNS[4..]);
}

fn assert_measured_without_roles(slowdowns: &[(Slowdown, SlowResource)]) {
    for &(slowdown, resource) in slowdowns {
        assert_scenario(build_config, |world| {
            start_ticks(world)?;
            world.inject(Fault::Drain(SLOW_MACHINE))?;
            world.run_until("the machine has no replica", |world| {
                let mut shards = (0..world.get_table().shard_map.shard_count).map(ShardId);
                shards.all(|shard| !world.get_replicas(shard).contains(&Some(SLOW_MACHINE)))
            })?;
            world.set_load(true);
            let fault = Fault::SlowMachine(SLOW_MACHINE, slowdown);
            world.inject(fault.clone())?;
            let expected = [(SLOW_MACHINE, resource)];
            world.run_for_at_most(seconds(5), |world| list_slow_nodes(world) == expected)?;
            assert_eq!(list_slow_nodes(world), expected);
            world.lift(&fault)?;
            world.run_for(seconds(4))?;
            assert_nobody_is_slow(world, seconds(1))
        });
    }
}

#[test]
fn the_messages_of_a_node_do_not_grow_with_the_cluster() {
    let report = run_scenario(WorldConfig::new(1, 60), |world| {
        start_ticks(world)?;
        world.start_capture();
        world.run_for(seconds(1))?;
        let nodes = 0..world.get_node_count();
        for source in nodes.clone() {
            let captured = nodes.clone().flat_map(|peer| world.iter_captured(source, peer));
            let (mut probe_count, mut report_count) = (0, 0);
            for message in captured.map(|captured| &captured.message) {
                match message {
                    PeerMessage::Speed(SpeedMessage::Probe { .. }) => probe_count += 1,
                    PeerMessage::Speed(
                        SpeedMessage::Report(_) | SpeedMessage::PartnerReport { .. },
                    ) => report_count += 1,
                    _ => {}
                }
            }
            assert!((15..=21).contains(&probe_count), "node {source} sent {probe_count} probes");
            assert_eq!(report_count, 0);
        }
        Ok(())
    });
    assert!(report.result.is_ok(), "{report}");
}
