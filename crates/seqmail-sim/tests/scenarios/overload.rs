//! Late answers from an overloaded machine or a congested link, which are not failures.

use seqmail_sim::{Fault, World, assert_scenario};

use crate::support::*;

fn assert_no_eviction(world: &World) {
    assert!((0..5).all(|node| is_up(world, node) && get_join_version(world, node) == 1));
}

fn inject_for(world: &mut World, fault: Fault, duration_ms: u64) -> Outcome {
    world.inject(fault.clone())?;
    world.run_for(millis(duration_ms))?;
    world.lift(&fault)
}

#[test]
fn node_whose_answers_come_later_and_later_is_not_evicted() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        world.run_load(millis(500))?;
        for pause_ms in [500, 700, 1000, 1400, 1400] {
            inject_for(world, Fault::Pause(2), pause_ms)?;
            world.run_for(millis(300))?;
        }
        assert_no_eviction(world);
        world.check_convergence()
    });
}

#[test]
fn links_that_stall_one_after_another_evict_no_node() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        world.run_load(millis(500))?;
        for peer in [0, 1, 3, 4] {
            inject_for(world, world.build_block(&[2], &[peer]), 2500)?;
        }
        world.run_for(millis(500))?;
        assert_no_eviction(world);
        world.check_convergence()
    });
}
