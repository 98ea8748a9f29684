//! Relative timers whose actor moves between machines with clocks that are minutes apart.

use std::time::Duration;

use seqmail_core::id::{ActorId, ShardId};
use seqmail_sim::{Fault, Reaction, Violation, World, WorldConfig, assert_scenario};

use super::support::*;

const DELAY: Duration = Duration::from_secs(15);
const MAX_ERROR: Duration = Duration::from_millis(200);
const MINUTE_MICROS: i64 = 60_000_000;

/// Sets a timer on a machine whose clock is minutes ahead of, or behind, every other. The timer must
/// fire on time after `move_actor`.
fn check_delay_is_kept(move_actor: impl Fn(&mut World, ActorId) -> Result<(), Violation>) {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        let [actor, recipient] = [0, 1].map(|shard| world.add_actor(ShardId(shard)));
        let first_primary = world.get_primary(actor);
        let sign = if world.get_config().seed % 2 == 0 { 1 } else { -1 };
        for (rank, machine) in (1..).zip((0..5).filter(|machine| *machine != first_primary)) {
            world.inject(Fault::ClockStep(machine, sign * rank * 3 * MINUTE_MICROS))?;
        }
        world.run_for(seconds(6))?;
        let start = world.get_time();
        world.send_reaction(0, actor, Reaction::SendLater { recipient, delay: DELAY });
        world.run_for(seconds(2))?;
        move_actor(world, actor)?;
        let has_fired = |world: &World| world.get_pair_totals(actor, recipient).admitted_count > 0;
        world.run_for_at_most(start + DELAY + MAX_ERROR - world.get_time(), has_fired)?;
        let elapsed = world.get_time() - start;
        assert_ne!(world.get_primary(actor), first_primary);
        assert!(has_fired(world) && elapsed.abs_diff(DELAY) < MAX_ERROR, "after {elapsed:?}");
        world.check_convergence()
    });
}

#[test]
fn relative_timer_keeps_its_delay_through_two_failovers() {
    check_delay_is_kept(|world, actor| {
        for _ in 0..2 {
            world.inject(Fault::PowerLoss(world.get_primary(actor)))?;
            world.run_for(seconds(5))?;
        }
        Ok(())
    });
}

#[test]
fn relative_timer_keeps_its_delay_through_a_drain() {
    check_delay_is_kept(|world, actor| world.inject(Fault::Drain(world.get_primary(actor))));
}

#[test]
fn relative_timer_keeps_its_delay_when_its_machine_does_not_return_from_a_power_loss() {
    check_delay_is_kept(|world, actor| {
        let primary = world.get_primary(actor);
        world.inject_all((0..5).map(Fault::PowerLoss))?;
        world.run_for(seconds(1))?;
        let mut others = (0..5).filter(|machine| *machine != primary);
        others.try_for_each(|machine| world.lift(&Fault::PowerLoss(machine)))
    });
}

#[test]
fn relative_timer_waits_at_most_its_delay_on_a_clock_that_stepped_back_during_a_restart() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        let [actor, recipient] = [0, 1].map(|shard| world.add_actor(ShardId(shard)));
        world.send_reaction(0, actor, Reaction::SendLater { recipient, delay: seconds(3) });
        world.run_for(seconds(1))?;
        world.inject_all((0..5).map(Fault::PowerLoss))?;
        world.inject_all((0..5).map(|machine| Fault::ClockStep(machine, -10 * MINUTE_MICROS)))?;
        (0..5).try_for_each(|machine| world.lift(&Fault::PowerLoss(machine)))?;
        world.run_for(seconds(10))?;
        assert_eq!(world.get_pair_totals(actor, recipient).admitted_count, 1);
        world.check_convergence()
    });
}

#[test]
fn relative_timer_keeps_its_delay_when_the_clock_of_its_machine_jumps_ahead() {
    check_delay_is_kept(|world, actor| {
        let primary = world.get_primary(actor);
        world.inject(Fault::ClockStep(primary, 7 * MINUTE_MICROS))?;
        world.run_for(seconds(1))?;
        world.inject(Fault::PowerLoss(primary))
    });
}

#[test]
fn relative_timer_keeps_its_delay_when_the_clock_of_its_machine_jumps_back() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        let [actor, recipient] = [0, 1].map(|shard| world.add_actor(ShardId(shard)));
        world.send_reaction(0, actor, Reaction::SendLater { recipient, delay: DELAY });
        world.run_for(seconds(2))?;
        world.inject(Fault::ClockStep(world.get_primary(actor), -60 * MINUTE_MICROS))?;
        world.run_for(DELAY - seconds(2) - MAX_ERROR)?;
        assert_eq!(world.get_pair_totals(actor, recipient).admitted_count, 0);
        world.run_for(2 * MAX_ERROR)?;
        assert_eq!(world.get_pair_totals(actor, recipient).admitted_count, 1);
        world.check_convergence()
    });
}

#[test]
fn relative_timer_keeps_its_delay_when_the_backup_clock_jumps_just_before_a_failover() {
    for is_power_loss_total in [false, true] {
        check_delay_is_kept(|world, _| {
            let [primary, backup, _] = world.get_replicas(ShardId(0)).map(Option::unwrap);
            let failing = (0..5).filter(|machine| is_power_loss_total || *machine == primary);
            world.inject_all(failing.clone().map(Fault::PowerLoss))?;
            world.inject(Fault::ClockStep(backup, 60 * MINUTE_MICROS))?;
            let mut returning = failing.filter(|machine| *machine != primary);
            returning.try_for_each(|machine| world.lift(&Fault::PowerLoss(machine)))
        });
    }
}

#[test]
fn relative_timer_keeps_its_delay_when_one_clock_jumps_ahead_during_a_power_loss() {
    check_delay_is_kept(|world, actor| {
        let primary = world.get_primary(actor);
        world.inject_all((0..5).map(Fault::PowerLoss))?;
        world.inject(Fault::ClockStep(primary, 60 * MINUTE_MICROS))?;
        (0..5).try_for_each(|machine| world.lift(&Fault::PowerLoss(machine)))?;
        world.run_for(seconds(6))?;
        world.inject(Fault::PowerLoss(primary))
    });
}

#[test]
fn relative_timer_keeps_its_delay_when_all_other_clocks_jump_just_before_a_failover() {
    check_delay_is_kept(|world, actor| {
        let primary = world.get_primary(actor);
        world.inject(Fault::PowerLoss(primary))?;
        let others = (0..5).filter(|machine| *machine != primary);
        world.inject_all(others.map(|machine| Fault::ClockStep(machine, 60 * MINUTE_MICROS)))
    });
}

#[test]
fn relative_timer_keeps_its_delay_when_two_clocks_jump_ahead_during_a_power_loss() {
    check_delay_is_kept(|world, _| {
        let [primary, backup, _] = world.get_replicas(ShardId(0)).map(Option::unwrap);
        world.inject_all((0..5).map(Fault::PowerLoss))?;
        world
            .inject_all([primary, backup].map(|node| Fault::ClockStep(node, 60 * MINUTE_MICROS)))?;
        (0..5).try_for_each(|machine| world.lift(&Fault::PowerLoss(machine)))?;
        world.run_for(seconds(6))?;
        world.inject(Fault::PowerLoss(primary))
    });
}

#[test]
fn relative_timers_keep_their_delay_when_shards_move_within_a_machine_whose_clock_has_jumped() {
    let build_config = |seed| WorldConfig { node_counts: vec![3; 3], ..WorldConfig::new(seed, 3) };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let actors: Vec<_> = (0..72).map(|shard| world.add_actor(ShardId(shard))).collect();
        let recipient = world.add_actor(ShardId(0));
        for &actor in &actors {
            world.send_reaction(0, actor, Reaction::SendLater { recipient, delay: seconds(8) });
        }
        world.run_for(seconds(1))?;
        world.inject(Fault::ClockStep(1, 60 * MINUTE_MICROS))?;
        world.run_for(millis(500))?;
        world.inject(Fault::Drain(4))?;
        let count_fired = |world: &World| -> usize {
            actors.iter().map(|actor| world.get_pair_totals(*actor, recipient).admitted_count).sum()
        };
        world.run_for(seconds(6))?;
        assert!(actors.iter().all(|actor| world.get_primary(*actor) != 4));
        assert_eq!(count_fired(world), 0);
        world.run_for(seconds(1))?;
        assert_eq!(count_fired(world), 72);
        world.wait_until_delivered()
    });
}

#[test]
fn relative_timer_keeps_its_delay_when_a_new_backup_has_a_slow_clock() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        let subject = world.add_subject(|_| true);
        let others = (0..5).filter(|machine| !subject.list_replicas().contains(machine));
        world.inject_all(others.map(|machine| Fault::ClockStep(machine, -5 * MINUTE_MICROS)))?;
        world.run_for(seconds(6))?;
        let (actor, recipient) = (subject.actor, world.add_actor(subject.shard));
        world.send_reaction(0, actor, Reaction::SendLater { recipient, delay: DELAY });
        world.run_for(seconds(5))?;
        world.inject_all([subject.primary, subject.standby].map(Fault::Kill))?;
        world.run_for(DELAY - seconds(5) + MAX_ERROR)?;
        assert_eq!(world.get_primary(actor), subject.backup);
        assert_eq!(world.get_pair_totals(actor, recipient).admitted_count, 1);
        world.check_convergence()
    });
}

#[test]
fn relative_timer_is_not_early_when_a_clock_jumps_beside_the_new_disk_of_two_machines() {
    assert_scenario(
        |seed| seqmail_sim::WorldConfig::new(seed, 2),
        |world| {
            world.create_cluster()?;
            let [actor, recipient] = [0, 1].map(|shard| world.add_actor(ShardId(shard)));
            world.send_reaction(0, actor, Reaction::SendLater { recipient, delay: DELAY });
            world.run_for(seconds(1))?;
            world.inject_all((0..2).map(Fault::PowerLoss))?;
            world.inject(Fault::ClockStep(0, 60 * MINUTE_MICROS))?;
            world.wipe_disk(1);
            (0..2).try_for_each(|machine| world.lift(&Fault::PowerLoss(machine)))?;
            world.run_for(seconds(10))?;
            assert_eq!(world.get_pair_totals(actor, recipient).admitted_count, 0);
            world.run_for(DELAY)?;
            assert_eq!(world.get_pair_totals(actor, recipient).admitted_count, 1);
            world.check_convergence()
        },
    );
}

/// A limit: such a jump looks exactly like a long outage.
#[test]
fn relative_timer_fires_once_by_the_clocks_when_all_jump_ahead_during_a_power_loss() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        let [actor, recipient] = [0, 1].map(|shard| world.add_actor(ShardId(shard)));
        world.send_reaction(0, actor, Reaction::SendLater { recipient, delay: DELAY });
        world.run_for(seconds(1))?;
        world.inject_all((0..5).map(Fault::PowerLoss))?;
        world.inject_all((0..5).map(|machine| Fault::ClockStep(machine, MINUTE_MICROS)))?;
        (0..5).try_for_each(|machine| world.lift(&Fault::PowerLoss(machine)))?;
        world.run_for(seconds(10))?;
        let sent_count = world.get_pair_totals(actor, recipient).admitted_count;
        assert_eq!(sent_count, 1);
        Ok(())
    });
}

/// A limit: no shard has measured the clock of the new node, which is the only correct one.
#[test]
fn relative_timer_fires_once_by_the_clocks_when_two_jump_ahead_beside_a_new_disk() {
    assert_scenario(
        |seed| seqmail_sim::WorldConfig::new(seed, 3),
        |world| {
            world.create_cluster()?;
            let [actor, recipient] = [0, 1].map(|shard| world.add_actor(ShardId(shard)));
            world.send_reaction(0, actor, Reaction::SendLater { recipient, delay: DELAY });
            world.run_for(seconds(1))?;
            world.inject_all((0..3).map(Fault::PowerLoss))?;
            world
                .inject_all([0, 2].map(|machine| Fault::ClockStep(machine, 60 * MINUTE_MICROS)))?;
            world.wipe_disk(1);
            (0..3).try_for_each(|machine| world.lift(&Fault::PowerLoss(machine)))?;
            world.run_for(seconds(10))?;
            let sent_count = world.get_pair_totals(actor, recipient).admitted_count;
            assert_eq!(sent_count, 1);
            Ok(())
        },
    );
}
