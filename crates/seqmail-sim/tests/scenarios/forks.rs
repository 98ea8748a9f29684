//! Faults between the confirmation of a restarted replica and the shard's next complete pair.

use seqmail_sim::{Fault, Reaction, WorldConfig, assert_scenario};

use super::support::*;

/// The confirmed copy ends in a record that never committed, so the other replica is behind the
/// fork and still has every commit.
#[test]
fn other_replica_continues_after_the_confirmed_disk_fails() {
    for is_wiped in [true, false] {
        assert_scenario(
            |seed| WorldConfig::new(seed, 8),
            |world| {
                world.create_cluster()?;
                let subject = world.add_subject_apart_from_client();
                world.call_actor(subject.actor)?;
                let copy = world.copy_disk(subject.primary);
                world.inject(Fault::Pause(subject.backup))?;
                let message = world.send_reaction(0, subject.actor, Reaction::Store(vec![1]));
                world.wait_for_attempt(message)?;
                world.run_for(millis(20))?;
                world.inject_all([subject.primary, subject.backup].map(Fault::PowerLoss))?;
                world.lift(&Fault::PowerLoss(subject.primary))?;
                world.run_until("the replica is confirmed", |world| {
                    !world.get_assignment(subject.shard).forks.is_empty()
                })?;
                world.inject(Fault::PowerLoss(subject.primary))?;
                if is_wiped {
                    world.wipe_disk(subject.primary);
                } else {
                    world.restore_disk(subject.primary, copy);
                }
                world.check_convergence()
            },
        );
    }
}

/// The generation's fork excludes the unrecorded epoch, whose records commit after it.
#[test]
fn client_keeps_a_message_that_was_streamed_in_an_unrecorded_epoch() {
    let build_config = |seed| {
        let mut config = WorldConfig::new(seed, 3);
        config.workload.acknowledgement_batch_bytes =
            Some(config.get_max_acknowledgement_batch_bytes());
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        // Under load, the client acknowledges only a full batch.
        world.set_load(true);
        let (client, client_host) = (world.get_client_actor(0), world.get_client_host(0));
        let shard = world.get_table().shard_map.get_shard(client);
        let [primary, backup, standby] = world.get_replicas(shard).map(Option::unwrap);
        let reconnect = |world: &mut seqmail_sim::World| {
            world.reset_connections(client_host, &[world.get_node_host(primary)], false);
            world.run_for(seconds(1))
        };
        let actor = world.add_actor(shard);
        world.send_and_wait(0, &[actor, client])?;
        world.run_for(seconds(1))?;
        world.inject(Fault::PowerLoss(backup))?;
        world.run_until("the primary has a new backup", |world| {
            let version = world.get_status(primary).map(|status| status.table_version);
            !is_up(world, backup) && version == Some(world.get_table().version)
        })?;
        world.inject(Fault::PowerLoss(standby))?;
        reconnect(world)?;
        world.wipe_disk(backup);
        world.lift_all()?;
        world.wait_until_redundant()?;
        reconnect(world)?;
        world.check_convergence()
    });
}
