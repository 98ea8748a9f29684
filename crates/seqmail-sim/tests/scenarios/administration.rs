//! Requests to the controller that arrive late, or whose client has gone.

use seqmail_core::format::client::Administration;
use seqmail_core::placement::{LimitOwner, RunLimits, RunPhase};
use seqmail_sim::{Fault, World, WorldConfig, assert_scenario};

use super::support::*;

#[test]
fn delayed_drain_request_does_not_undo_its_cancellation() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        let node_id = world.get_node_id(0);
        let is_draining = |world: &World| world.get_table().members[&node_id].is_draining;
        // The paused node keeps any request that it is sent, and the administrator tries another.
        for relay in 0..5 {
            world.inject_all([Fault::Pause(relay), Fault::Drain(0)])?;
            world.run_until("the drain starts", is_draining)?;
            world.lift(&Fault::Drain(0))?;
            world.run_until("the drain is cancelled", |world| !is_draining(world))?;
            world.lift(&Fault::Pause(relay))?;
            assert!(!world.run_for_at_most(seconds(2), is_draining)?, "the drain started again");
            world.wait_until_redundant()?;
        }
        world.check_convergence()
    });
}

#[test]
pub(super) fn expired_pause_keeps_the_step_limit() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        let limits = RunLimits { step_limits: Some([(1, 7)].into()), ..RunLimits::FROZEN };
        let owner = LimitOwner::Launch;
        let request =
            Administration::SetRunLimits(world.get_table().limits.with_limits(owner, &limits));
        world.apply_administration(request)?;
        let (expected, phase) = (world.get_table().run, RunPhase::Paused { renewal_count: 0 });
        world.apply_administration(Administration::SetRunPhase { expected, phase })?;
        assert!(!world.get_table().run.is_running());
        world.run_until("the pause expires", |world| world.get_table().run.is_running())?;
        assert_eq!(world.get_table().limits.combine_limits(), limits);
        let request = Administration::SetRunLimits(
            world.get_table().limits.with_limits(owner, &RunLimits::NONE),
        );
        world.apply_administration(request)?;
        world.check_convergence()
    });
}

#[test]
fn disk_replacement_after_a_power_loss_does_not_wait_for_a_drained_machine() {
    assert_scenario(
        |seed| WorldConfig::new(seed, 4),
        |world| {
            world.create_cluster()?;
            let drained_id = world.get_node_id(3);
            world.inject(Fault::Drain(3))?;
            world.run_for(seconds(10))?;
            world.unlist_node(3);
            let member = &world.get_table().members[&drained_id];
            assert!(member.is_up && member.is_draining);
            world.inject_all((0..4).map(Fault::PowerLoss))?;
            world.wipe_disk(0);
            (0..3).try_for_each(|machine| world.lift(&Fault::PowerLoss(machine)))?;
            world.run_until("the new disk joins", |world| is_up(world, 0))?;
            assert!(world.get_status(3).is_none(), "the drained machine is running");
            world.check_convergence()
        },
    );
}
