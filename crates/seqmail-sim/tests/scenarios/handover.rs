//! What a planned move costs, and the incoming primaries of portable shards.

use std::cell::Cell;

use seqmail_core::format::peer::LaneMessage;
use seqmail_core::id::ShardId;
use seqmail_core::metrics::Work;
use seqmail_sim::{Fault, Reaction, StepGraph, Vertex, World, WorldConfig, assert_scenario};

use super::steps::get_vertex;
use super::support::*;

const MACHINE_COUNT: usize = 7;

fn build_config(seed: u64) -> WorldConfig {
    let mut config = WorldConfig::new(seed, MACHINE_COUNT);
    config.timeouts.rebalance_delay = millis(100);
    config
}

/// Returns a subject whose home, `subject.primary`, is drained and has no copy.
fn add_displaced_subject(world: &mut World) -> Outcome<Subject> {
    let table = world.get_table();
    let controllers = table.controllers.iter().filter_map(|node_id| world.find_node(*node_id));
    let excluded = Vec::from_iter(controllers.chain(world.list_client_nodes()));
    let subject = world.add_subject(|[primary, ..]| !excluded.contains(&primary));
    world.call_actor(subject.actor)?;
    world.inject(Fault::Drain(subject.primary))?;
    let home = world.get_node_id(subject.primary);
    world.run_until("the shards leave", |world| {
        let mut replicas = world.get_table().assignments.iter().flat_map(|it| it.iter_replicas());
        replicas.all(|node_id| node_id != home)
    })?;
    world.wait_until_redundant()?;
    Ok(subject)
}

/// Ends the drain of the subject's home, and runs until a table names that node as the primary.
fn start_return(world: &mut World, subject: Subject) -> Outcome {
    world.lift(&Fault::Drain(subject.primary))?;
    world.run_until("the home is the primary", |world| {
        world.get_primary(subject.actor) == subject.primary
    })
}

fn list_epochs(world: &World) -> Vec<u64> {
    world.get_table().assignments.iter().map(|entry| entry.epoch.0).collect()
}

#[test]
fn portable_shards_return_in_one_takeover() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let subject = add_displaced_subject(world)?;
        let epochs = list_epochs(world);
        start_return(world, subject)?;
        assert!(world.get_assignment(subject.shard).has_incoming_primary());
        let (version, moved_epochs) = (world.get_table().version, list_epochs(world));
        world.run_for(seconds(3))?;
        assert_eq!(list_epochs(world), moved_epochs);
        assert!(epochs.iter().zip(moved_epochs).all(|(old, new)| new <= old + 1));
        // One change records the pairs, and one their standbys.
        assert!(world.get_table().version <= version + 2);
        world.check_convergence()
    });
}

#[test]
fn large_shard_moves_through_its_standby_until_it_has_shrunk() {
    let build_config = |seed| {
        let mut config = build_config(seed);
        config.limits.repair_bytes_per_second = 480 << 10;
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let subject = add_displaced_subject(world)?;
        for (byte_count, is_portable) in [(20 << 10, false), (1, true)] {
            world.send_reaction(0, subject.actor, Reaction::Store(vec![1; byte_count]));
            world.run_until("the table has the shard's size", |world| {
                world.get_assignment(subject.shard).is_portable() == is_portable
            })?;
            start_return(world, subject)?;
            assert_eq!(world.get_assignment(subject.shard).has_incoming_primary(), is_portable);
            world.inject(Fault::Drain(subject.primary))?;
            world.run_for(seconds(3))?;
        }
        world.check_convergence()
    });
}

#[test]
fn shard_stays_portable_while_its_outbox_waits_for_a_late_receiver() {
    const MAX_ACTOR_BYTES: u64 = 10 << 10;
    let build_config = |seed| {
        let mut config = build_config(seed);
        config.limits.repair_bytes_per_second = 48 * MAX_ACTOR_BYTES as usize;
        // Nothing is acknowledged before it is parked.
        config.timeouts.park_delay = seconds(60);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let sender = world.add_subject_apart_from_client();
        let recipient = world.add_subject(|[primary, ..]| primary != sender.primary).actor;
        let fault = Fault::SlowActor(recipient, seconds(8));
        world.inject(fault.clone())?;
        while world.get_subject_status(sender).outbox_bytes < 2 * MAX_ACTOR_BYTES {
            world.send_reaction(0, sender.actor, Reaction::Multicast(vec![vec![recipient]; 20]));
            world.run_for(millis(20))?;
        }
        world.run_for(seconds(3))?;
        assert!(world.get_subject_status(sender).outbox_bytes > MAX_ACTOR_BYTES);
        assert!(world.get_assignment(sender.shard).is_portable());
        world.lift(&fault)?;
        world.check_convergence()
    });
}

#[test]
fn incoming_primary_refuses_a_state_with_events_that_the_table_does_not_know_of() {
    const EVENTS: &[u8] = b"a state with events";
    let build_config = |seed| {
        let mut config = build_config(seed);
        config.process.state_filter = |state| state.windows(EVENTS.len()).any(|it| it == EVENTS);
        config
    };
    let refusal_count = Cell::new(0);
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let subject = add_displaced_subject(world)?;
        let message = world.send_reaction(0, subject.actor, Reaction::Store(EVENTS.into()));
        world.run_until("the state is committed", |world| is_confirmed(world, message))?;
        start_return(world, subject)?;
        // The primary's periodic check may have come first.
        if world.get_assignment(subject.shard).has_incoming_primary() {
            world.run_until("a pair is recorded", |it| {
                it.get_assignment(subject.shard).is_active()
            })?;
            let home = world.get_node_id(subject.primary);
            assert!(!world.get_assignment(subject.shard).complete.contains(&home));
            refusal_count.set(refusal_count.get() + 1);
        }
        world.run_until("the shard returns through its standby", |world| {
            let entry = world.get_assignment(subject.shard);
            entry.is_active() && entry.primary == Some(entry.home)
        })?;
        world.check_convergence()
    });
    assert!(refusal_count.get() > 0);
}

#[test]
fn incoming_primary_receives_messages_before_its_pair_is_recorded() {
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let subject = add_displaced_subject(world)?;
        let client_nodes = world.list_client_nodes();
        let sender = world.add_subject(|nodes| nodes[..2] == client_nodes).actor;
        let (recipients, period) = (vec![subject.actor], millis(1));
        world.submit_command(sender, Reaction::Tick { recipients, period, tick_count: 600 });
        start_return(world, subject)?;
        world.run_until("the new primary has a message", |world| {
            let status = world.get_shard_status(subject.primary, subject.shard);
            status.is_some_and(|it| it.mailbox_count > 0 || it.uncommitted_records > 1)
                || world.get_assignment(subject.shard).is_active()
        })?;
        assert!(!world.get_assignment(subject.shard).is_active());
        world.check_convergence()
    });
}

#[test]
fn lanes_rewind_if_their_sections_have_waited_too_long_for_a_takeover() {
    let build_config = |seed| {
        let mut config = build_config(seed);
        config.timeouts.failure = millis(400);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let subject = add_displaced_subject(world)?;
        let complete = world.get_assignment(subject.shard).complete;
        let complete = Vec::from_iter(complete.into_iter().filter_map(|id| world.find_node(id)));
        let sender = world.add_subject_where(|world, shard| {
            let entry = world.get_assignment(shard);
            let primary = world.get_replicas(shard)[0].unwrap();
            entry.primary == Some(entry.home) && !complete.contains(&primary)
        });
        let (recipients, period) = (vec![subject.actor], millis(20));
        world.submit_command(sender.actor, Reaction::Tick { recipients, period, tick_count: 200 });
        let block = world.build_block(&complete, &[subject.primary]);
        start_return(world, subject)?;
        world.inject(block.clone())?;
        world.start_capture();
        world.run_for(millis(700))?;
        assert!(world.get_assignment(subject.shard).has_incoming_primary());
        world.lift(&block)?;
        world.check_convergence()?;
        assert!(world.count_lane_messages(|it| matches!(it, LaneMessage::Rewind { .. })) > 0);
        Ok(())
    });
}

#[test]
fn shard_returns_to_its_complete_replicas_if_its_incoming_primary_or_its_source_fails() {
    for failing_index in 0..3 {
        assert_scenario(build_config, |world| {
            world.create_cluster()?;
            let subject = add_displaced_subject(world)?;
            start_return(world, subject)?;
            let complete = world.get_assignment(subject.shard).complete;
            let failing = match complete.get(failing_index) {
                Some(node_id) => world.find_node(*node_id).unwrap(),
                None => subject.primary,
            };
            world.destroy_machine(failing)?;
            world.call_actor(subject.actor)?;
            world.check_convergence()
        });
    }
}

/// Returns a shard with a timer to a machine whose clock is a minute off, and calls `disturb_move`.
fn check_timer_through_return(disturb_move: impl Fn(&mut World, Subject) -> Outcome) {
    let (delay, max_error) = (seconds(5), millis(200));
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let subject = add_displaced_subject(world)?;
        let sign = if world.get_config().seed % 2 == 0 { 1 } else { -1 };
        world.inject(Fault::ClockStep(subject.primary, sign * 60_000_000))?;
        let (recipient, start) = (world.add_actor(ShardId(0)), world.get_time());
        world.send_reaction(0, subject.actor, Reaction::SendLater { recipient, delay });
        world.run_for(seconds(1))?;
        start_return(world, subject)?;
        assert!(world.get_assignment(subject.shard).has_incoming_primary());
        let epoch = world.get_assignment(subject.shard).epoch;
        disturb_move(world, subject)?;
        world.run_until("the timer fires", |world| {
            world.get_pair_totals(subject.actor, recipient).admitted_count > 0
        })?;
        let elapsed = world.get_time() - start;
        assert!(elapsed.abs_diff(delay) < max_error, "after {elapsed:?}");
        assert_eq!(world.get_assignment(subject.shard).epoch, epoch, "the move was cancelled");
        world.check_convergence()
    });
}

#[test]
fn relative_timer_keeps_its_delay_on_a_primary_whose_clock_was_never_measured() {
    check_timer_through_return(|_, _| Ok(()));
}

#[test]
fn relative_timer_keeps_its_delay_if_all_clocks_jump_ahead_during_a_move() {
    for delay_micros in [0, 300, 600, 1000, 2000, 4000] {
        check_timer_through_return(|world, _| {
            world.run_for(millis(delay_micros) / 1000)?;
            world.inject_all((0..MACHINE_COUNT).map(|it| Fault::ClockStep(it, 30_000_000)))
        });
    }
}

#[test]
fn relative_timer_keeps_its_delay_if_the_clock_of_an_incoming_primary_steps() {
    check_timer_through_return(|world, subject| {
        (0..400).try_for_each(|index| {
            world.inject(Fault::ClockStep(subject.primary, [100_000, -100_000][index % 2]))?;
            world.run_for(millis(1) / 4)
        })
    });
}

#[test]
fn return_of_a_machine_adds_at_most_one_step_of_work() {
    const VERTEX_COUNT: usize = 210;
    const KINDS: [Work; 3] = [Work::StepRound, Work::SentDataFrame, Work::SentDelivery];
    let build_config = |seed| {
        let mut config = build_config(seed);
        let build_vertex = |index: usize| Vertex {
            voters: [1, 7, 23, 60].map(|offset| (index + offset) % VERTEX_COUNT).into(),
            step_time: millis(0),
        };
        let vertices = (0..VERTEX_COUNT).map(build_vertex).collect();
        let step_period = millis(50);
        config.workload.step_graph =
            StepGraph { vertices, step_count: 45, step_period, ..StepGraph::default() };
        config
    };
    let count_work_until = |world: &mut World, step_count| {
        let (voter, actor) = (get_vertex(world, 1), get_vertex(world, 0));
        world.run_until("the steps have run", |world| {
            world.get_pair_totals(voter, actor).handled_count >= step_count
        })?;
        let statuses = Vec::from_iter((0..MACHINE_COUNT).filter_map(|it| world.get_status(it)));
        let sum = |kind| statuses.iter().map(|it| it.metrics.work_counts[kind]).sum::<u64>();
        Outcome::Ok(KINDS.map(sum))
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let subject = add_displaced_subject(world)?;
        world.start_steps();
        let start = count_work_until(world, 10)?;
        start_return(world, subject)?;
        let (middle, end) = (count_work_until(world, 25)?, count_work_until(world, 40)?);
        for (index, kind) in KINDS.iter().enumerate() {
            let (with_move, without) = (middle[index] - start[index], end[index] - middle[index]);
            assert!(with_move <= without + without / 15, "{kind:?}: {with_move} and {without}");
        }
        world.check_convergence()
    });
}
