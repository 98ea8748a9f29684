//! A standby's deltas.

use std::collections::BTreeSet;
use std::time::Duration;

use seqmail_core::format::peer::{PeerMessage, ReplicationMessage};
use seqmail_core::id::ShardId;
use seqmail_sim::{
    CapturedMessage, Fault, Reaction, World, WorldConfig, assert_scenario, run_scenario,
};

use super::support::*;

#[test]
fn standby_is_not_probed_again_after_a_delta_that_took_long_to_send() {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        (config.limits.part_bytes, config.limits.repair_bytes_per_second) = (1 << 10, 8 << 10);
        config.workload.max_state_bytes = 64 << 10;
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let subject = world.add_subject_apart(&world.list_client_nodes());
        world.start_capture();
        let message = world.send_reaction(0, subject.actor, Reaction::Store(vec![1; 64 << 10]));
        world.run_until("the state is committed", |world| is_confirmed(world, message))?;
        world.run_for(seconds(6))?;
        assert!(world.get_subject_status(subject).standby_lag > seconds(4));
        world.run_for(seconds(10))?;
        assert!(world.get_subject_status(subject).standby_lag.is_zero());
        let is_probe = |captured: &CapturedMessage| {
            matches!(
                captured.message,
                PeerMessage::Replication { message: ReplicationMessage::Probe { .. }, .. }
            )
        };
        assert!(!world.iter_captured(subject.primary, subject.standby).any(is_probe));
        world.check_convergence()
    });
}

#[test]
fn standby_keeps_up_with_ten_times_the_repair_rate() {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        (config.limits.part_bytes, config.limits.repair_bytes_per_second) = (1 << 10, 8 << 10);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let shard = ShardId(0);
        let actors = [(); 5].map(|()| world.add_actor(shard));
        for index in 0..60 {
            let actor = actors[usize::from(index) % actors.len()];
            world.send_reaction(0, actor, Reaction::Store(vec![index; 16 << 10]));
            world.run_for(millis(200))?;
            let lag = world.get_shard_status(world.get_primary(actor), shard).unwrap().standby_lag;
            assert!(lag < seconds(2), "{index}: {lag:?}");
        }
        world.check_convergence()
    });
}

/// Gives each shard of one primary a state for a large delta, which takes half a second.
fn store_large_states(world: &mut World) -> Vec<Subject> {
    let primary = world.add_subject_apart(&world.list_client_nodes()).primary;
    let shards = world.get_status(primary).unwrap().shards;
    let subjects = Vec::from_iter(
        shards.iter().map(|status| world.add_subject_where(|_, shard| shard == status.shard)),
    );
    for subject in &subjects {
        world.send_reaction(0, subject.actor, Reaction::Store(vec![1; 32 << 10]));
    }
    subjects
}

fn build_large_state_config(seed: u64) -> WorldConfig {
    let mut config = build_five_machines(seed);
    (config.limits.part_bytes, config.limits.repair_bytes_per_second) = (1 << 10, 64 << 10);
    config.workload.max_state_bytes = 32 << 10;
    config
}

#[test]
fn node_sends_one_large_delta_at_a_time() {
    assert_scenario(build_large_state_config, |world| {
        world.create_cluster()?;
        let subjects = store_large_states(world);
        let (mut sending, mut finished) = (BTreeSet::new(), BTreeSet::new());
        for _ in 0..500 {
            world.start_capture();
            world.run_for(millis(20))?;
            for subject in &subjects {
                for captured in world.iter_captured(subject.primary, subject.standby) {
                    if let PeerMessage::Replication { shard, message, .. } = &captured.message
                        && let ReplicationMessage::Update(header, _) = message
                        && *shard == subject.shard
                    {
                        if !header.is_last {
                            sending.insert(*shard);
                        } else if sending.remove(shard) {
                            finished.insert(*shard);
                        }
                    }
                }
            }
            assert!(sending.len() <= 1, "the shards {sending:?} send deltas together");
        }
        assert_eq!(finished.len(), subjects.len());
        world.check_convergence()
    });
}

#[test]
fn silent_standby_does_not_stop_the_large_deltas_of_other_shards() {
    let build_config = |seed| {
        let mut config = build_large_state_config(seed);
        config.timeouts.failure = seconds(600);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let subjects = store_large_states(world);
        let Subject { primary, standby, .. } = subjects[0];
        world.run_for(millis(100))?;
        let block = world.build_block(&[primary], &[standby]);
        world.inject(block.clone())?;
        world.run_for(seconds(20))?;
        let others = subjects.iter().filter(|it| !it.list_replicas().contains(&standby));
        let lags = Vec::from_iter(others.map(|it| world.get_subject_status(*it).standby_lag));
        assert!(!lags.is_empty() && lags.iter().all(Duration::is_zero), "{lags:?}");
        world.lift(&block)?;
        world.check_convergence()
    });
}

#[test]
fn node_with_a_slower_replay_keeps_its_shards_after_a_power_loss() {
    let build_config =
        |seed| WorldConfig { reported_recovery_duration: seconds(10), ..build_five_machines(seed) };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let actor = world.add_actor(ShardId(0));
        let primary = world.get_primary(actor);
        world.inject_all((0..5).map(Fault::PowerLoss))?;
        (0..5)
            .filter(|machine| *machine != primary)
            .try_for_each(|machine| world.lift(&Fault::PowerLoss(machine)))?;
        world.run_for(seconds(8))?;
        assert_eq!(world.get_primary(actor), primary);
        world.lift(&Fault::PowerLoss(primary))?;
        world.check_convergence()
    });
}

const JOURNAL_TARGET_BYTES: usize = 1 << 20;
/// A delta of this size is sent as a full copy.
const FULL_COPY_BYTES: usize = 17 << 20;

fn build_full_copy_config(seed: u64) -> WorldConfig {
    let mut config = build_five_machines(seed);
    (config.limits.part_bytes, config.limits.repair_bytes_per_second) = (32 << 10, 2 << 20);
    config.limits.journal_target_bytes = JOURNAL_TARGET_BYTES;
    config.workload.max_state_bytes = FULL_COPY_BYTES;
    // As without a controller quorum, no new epoch discards the copy.
    config.timeouts.failure = seconds(600);
    config
}

/// Returns the subject whose standby receives the copy, and one whose commits that node journals.
fn start_full_copy(world: &mut World) -> Outcome<[Subject; 2]> {
    world.create_cluster()?;
    let client_nodes = world.list_client_nodes();
    let subject = world.add_subject_apart(&client_nodes);
    let writer = world.add_subject(|nodes| {
        nodes[..2].contains(&subject.standby) && !nodes[..2].contains(&subject.primary)
    });
    world.start_capture();
    world.send_reaction(0, subject.actor, Reaction::Store(vec![1; FULL_COPY_BYTES]));
    world.run_until("a full copy has started", |world| {
        world.iter_captured(subject.primary, subject.standby).any(|captured| {
            matches!(&captured.message, PeerMessage::Replication {
                message: ReplicationMessage::Update(header, _), ..
            } if header.base.is_none() && !header.is_first && !header.is_last)
        })
    })?;
    Ok([subject, writer])
}

fn commit_state(world: &mut World, writer: Subject, fill_byte: u8) -> Outcome {
    let message = world.send_reaction(0, writer.actor, Reaction::Store(vec![fill_byte; 32 << 10]));
    world.run_until("the state is committed", |world| is_confirmed(world, message))
}

/// An expected failure: the copy's first fragment pins every later record.
#[test]
#[should_panic(expected = "the journal is not truncated")]
fn slow_full_copy_does_not_block_truncation() {
    const BYTES_PER_SECOND: usize = 256 << 10;
    let mut config = build_full_copy_config(0);
    config.limits.repair_bytes_per_second = BYTES_PER_SECOND;
    let report = run_scenario(config, |world| {
        let [subject, writer] = start_full_copy(world)?;
        let start_time = world.get_time();
        for index in 0..=u8::MAX {
            commit_state(world, writer, index)?;
        }
        assert!(!world.get_subject_status(subject).standby_lag.is_zero(), "the copy has ended");
        let copied_bytes =
            BYTES_PER_SECOND * (1 + (world.get_time() - start_time).as_secs() as usize);
        let byte_count = world.get_status(subject.standby).unwrap().journal_bytes as usize;
        assert!(
            byte_count < 3 * JOURNAL_TARGET_BYTES + 2 * copied_bytes,
            "the journal is not truncated: {byte_count} bytes, of which the copy has {copied_bytes}"
        );
        Ok(())
    });
    assert!(report.result.is_ok(), "{report}");
}

#[test]
fn stalled_full_copy_does_not_block_truncation_and_starts_again() {
    for (seed, is_link_reset) in [(0, false), (1, true)] {
        let report = run_scenario(build_full_copy_config(seed), |world| {
            let [subject, writer] = start_full_copy(world)?;
            // The capture shows a fragment when it is sent, and the block would keep it from arriving.
            world.run_for(millis(20))?;
            let block = world.build_block(&[subject.primary], &[subject.standby]);
            world.inject(block.clone())?;
            for index in 0..200 {
                commit_state(world, writer, index)?;
                let byte_count = world.get_status(subject.standby).unwrap().journal_bytes as usize;
                assert!(byte_count < 3 * JOURNAL_TARGET_BYTES, "{index}: {byte_count}");
            }
            if is_link_reset {
                world.reset_link(subject.primary, subject.standby);
            }
            let epoch = world.get_assignment(subject.shard).epoch;
            world.lift(&block)?;
            world.run_until("the standby has caught up", |world| {
                world.get_subject_status(subject).standby_lag.is_zero()
            })?;
            assert_eq!(world.get_assignment(subject.shard).epoch, epoch);
            world.check_convergence()
        });
        assert!(report.result.is_ok(), "{report}");
    }
}
