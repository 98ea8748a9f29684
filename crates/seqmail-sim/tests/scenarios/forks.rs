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
