//! Links that need many failure timeouts for one shard's state.

use seqmail_core::id::ShardId;
use seqmail_sim::{
    Fault, Reaction, SendOutcome, World, WorldConfig, assert_scenario, run_scenario,
};

use super::support::*;

const BYTES_PER_SECOND: usize = 125_000;
/// It takes 8 s to cross a link.
const STATE_BYTES: usize = 1_000_000;

fn build_config(seed: u64) -> WorldConfig {
    let mut config = WorldConfig::new(seed, 4);
    config.workload.max_state_bytes = STATE_BYTES;
    config.workload.actor_count = 2;
    config
}

/// Gives a new actor of `shard` a large state, and does not wait for its commit.
fn store_state(world: &mut World, shard: ShardId) {
    let actor = world.add_actor(shard);
    world.send_reaction(0, actor, Reaction::Store(vec![2; STATE_BYTES]));
}

#[test]
fn restart_evicts_no_other_node() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        for shard in (0..32).step_by(5) {
            store_state(world, ShardId(shard));
        }
        world.wait_until_delivered()?;
        world.run_for(seconds(3))?;
        world.inject_all([Fault::SlowLinks(BYTES_PER_SECOND), Fault::Kill(0)])?;
        let start = world.get_time();
        world.run_for(millis(700))?;
        world.lift(&Fault::Kill(0))?;
        world.wait_until_redundant()?;
        assert!(world.get_time() - start > seconds(8), "no state was transferred");
        assert!((1..4).all(|node| get_join_version(world, node) == 1));
        world.check_convergence()
    });
}

#[test]
fn failover_does_not_wait_for_the_data_on_other_links() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let leader = world.find_leader().unwrap();
        let killed = (leader + 1) % 4;
        let survivors: Vec<_> = (0..4).filter(|node| *node != killed).collect();
        let shards = world.get_table().iter_assignments().map(|(shard, _)| shard);
        let mut shards: Vec<_> = shards.map(|shard| (world.get_replicas(shard), shard)).collect();
        shards.sort();
        shards.dedup_by_key(|([primary, backup, _], _)| (*primary, *backup));
        world.inject(Fault::SlowLinks(BYTES_PER_SECOND))?;
        for (replicas, shard) in shards {
            if !replicas[..2].contains(&Some(killed)) {
                store_state(world, shard);
            }
        }
        world.run_for(seconds(2))?;
        world.inject(Fault::Kill(killed))?;
        world.run_for(seconds(1))?;
        assert!(!is_up(world, killed));
        world.run_for(seconds(1))?;
        let statuses: Vec<_> =
            survivors.iter().filter_map(|node| world.get_status(*node)).collect();
        let mut shards = statuses.iter().flat_map(|status| &status.shards);
        assert!(shards.any(|shard| shard.uncommitted_records > 0), "no record is still in transit");
        assert!(statuses.iter().all(|status| status.table_version > 2));
        assert_eq!(world.find_leader(), Some(leader));
        world.check_convergence()?;
        assert!(survivors.iter().all(|node| get_join_version(world, *node) == 1));
        Ok(())
    });
}

#[test]
fn failed_node_is_evicted_in_the_middle_of_a_transfer() {
    for fault_index in 0..3 {
        assert_scenario(build_config, |world| {
            world.create_cluster()?;
            let subject = world.add_subject(|_| true);
            world.inject(Fault::SlowLinks(BYTES_PER_SECOND))?;
            store_state(world, subject.shard);
            world.run_for(seconds(2))?;
            let node = subject.backup;
            let others: Vec<_> = (0..4).filter(|other| *other != node).collect();
            world.inject(match fault_index {
                0 => Fault::Pause(node),
                1 => world.build_block(&others, &[node]),
                _ => world.build_block(&[node], &others),
            })?;
            assert!(world.run_for_at_most(seconds(3), |world| !is_up(world, node))?);
            world.check_convergence()?;
            assert!(others.iter().all(|node| get_join_version(world, *node) == 1));
            Ok(())
        });
    }
}

/// Resets each link of `node` every second until `is_done`, which takes a transfer of 8 s.
fn run_with_resets(world: &mut World, node: usize, is_done: impl Fn(&World) -> bool) -> Outcome {
    let mut reset_count = 0;
    while !world.run_for_at_most(seconds(1), &is_done)? {
        (0..4).filter(|peer| *peer != node).for_each(|peer| world.reset_link(node, peer));
        reset_count += 1;
        assert!(reset_count < 14, "the transfer does not resume");
    }
    assert!(reset_count >= 6, "{reset_count} resets interrupted the transfer");
    Ok(())
}

fn build_small_parts(seed: u64) -> WorldConfig {
    let mut config = build_config(seed);
    config.limits.part_bytes = 16 << 10;
    config
}

#[test]
fn record_and_delta_resume_after_resets() {
    assert_scenario(build_small_parts, |world| {
        world.create_cluster()?;
        let subject = world.add_subject(|_| true);
        world.inject(Fault::SlowLinks(BYTES_PER_SECOND))?;
        store_state(world, subject.shard);
        world.run_for(millis(500))?;
        let get_status = |world: &World| world.get_subject_status(subject);
        run_with_resets(world, subject.primary, |world| {
            get_status(world).uncommitted_records == 0
        })?;
        world.run_for(millis(100))?;
        run_with_resets(world, subject.primary, |world| get_status(world).standby_lag.is_zero())?;
        world.check_convergence()
    });
}

#[test]
fn full_copy_resumes_after_resets() {
    assert_scenario(build_small_parts, |world| {
        world.create_cluster()?;
        let subject = world.add_subject(|_| true);
        store_state(world, subject.shard);
        world.wait_until_delivered()?;
        world.inject_all([Fault::SlowLinks(BYTES_PER_SECOND), Fault::Kill(subject.standby)])?;
        world.run_until("the standby is evicted", |world| !is_up(world, subject.standby))?;
        run_with_resets(world, subject.primary, |world| {
            world.get_assignment(subject.shard).is_standby_ready
        })?;
        world.check_convergence()
    });
}

#[test]
fn fetch_of_a_new_primary_resumes_after_resets() {
    assert_scenario(build_small_parts, |world| {
        world.create_cluster()?;
        let subject = world.add_subject(|_| true);
        let old_disk = world.copy_disk(subject.primary);
        store_state(world, subject.shard);
        world.wait_until_delivered()?;
        world.inject_all((0..4).map(Fault::PowerLoss))?;
        world.restore_disk(subject.primary, old_disk);
        world.inject(Fault::SlowLinks(BYTES_PER_SECOND))?;
        let epoch = world.get_assignment(subject.shard).epoch;
        (0..4).try_for_each(|machine| world.lift(&Fault::PowerLoss(machine)))?;
        world.run_until("a takeover starts", |world| {
            world.get_assignment(subject.shard).epoch > epoch
        })?;
        run_with_resets(world, subject.primary, |world| {
            world.get_assignment(subject.shard).is_active()
        })?;
        world.check_convergence()
    });
}

#[test]
fn client_transmits_a_long_send_once() {
    let build_config = |seed| {
        let mut config = WorldConfig::new(seed, 3);
        config.workload.max_payload_bytes = STATE_BYTES;
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let actor = world.add_actor(ShardId(0));
        world.inject(Fault::SlowLinks(BYTES_PER_SECOND))?;
        // The lengths are random. About one message in 300 takes 6 s on the link.
        for _ in 0..10_000 {
            world.take_traffic();
            let message = world.send(0, &[actor]);
            world.run_until("the send is accepted", |world| {
                world.get_outcome(message) == SendOutcome::Accepted
            })?;
            let byte_count = world.take_traffic().1.byte_count as usize;
            assert!(byte_count < STATE_BYTES + 50_000, "one send took {byte_count} bytes");
            if byte_count > 6 * BYTES_PER_SECOND {
                return Ok(());
            }
        }
        panic!("no message was long");
    });
}

#[test]
fn checkpoint_keeps_its_cut_while_one_part_takes_50_seconds() {
    let config = WorldConfig { has_shared_storage: false, ..build_config(0) };
    let report = run_scenario(config, |world| {
        world.create_cluster()?;
        (0..3).for_each(|_| store_state(world, ShardId(0)));
        world.wait_until_delivered()?;
        world.run_for(seconds(3))?;
        world.inject(Fault::SlowLinks(STATE_BYTES / 50))?;
        world.start_checkpoints();
        world.request_stop();
        world.run_for(seconds(100))?;
        assert!(!world.is_stopped(), "the links are not slow");
        // The client crashes at random, so it can need several attempts.
        world.run_for_at_most(seconds(900), |world| world.is_stopped())?;
        assert!(world.is_stopped(), "the checkpoint keeps starting again");
        Ok(())
    });
    assert!(report.result.is_ok(), "{report}");
}

#[test]
fn final_checkpoint_keeps_its_pause_while_parts_fill_every_link() {
    let config = WorldConfig { has_shared_storage: false, ..build_config(0) };
    let report = run_scenario(config, |world| {
        world.create_cluster()?;
        (0..32).for_each(|shard| store_state(world, ShardId(shard)));
        world.wait_until_delivered()?;
        world.run_for(seconds(3))?;
        // Even one part takes longer than the lease.
        world.inject(Fault::SlowLinks(STATE_BYTES / 12))?;
        world.start_checkpoints();
        world.request_stop();
        world.run_for(seconds(60))?;
        assert!(!world.is_stopped(), "the links are not slow");
        // The client crashes at random, so it can need several attempts.
        world.run_for_at_most(seconds(600), |world| world.is_stopped())?;
        assert!(world.is_stopped(), "the pause keeps expiring");
        Ok(())
    });
    assert!(report.result.is_ok(), "{report}");
}
