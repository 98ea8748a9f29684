//! The nodes' measurements, compared with what the simulator made happen.

use seqmail_core::id::ShardId;
use seqmail_core::metrics::{
    Counters, Delay, DelayCause, MissingVote, NodeMetrics, Severity, resolve_conditional_delays,
};
use seqmail_sim::{Fault, Reaction, Slowdown, Violation, World, WorldConfig, assert_scenario};

use super::steps::{build_graph, get_vertex};
use super::support::*;

fn iter_metrics(world: &World) -> impl Iterator<Item = NodeMetrics> {
    (0..world.get_node_count()).filter_map(|node| Some(*world.get_status(node)?.metrics))
}

fn sum_counters(world: &World) -> Counters {
    let mut sum = Counters::default();
    iter_metrics(world).for_each(|node| sum.add_difference(&node.counters, &Counters::default()));
    sum
}

#[test]
fn messages_and_their_latencies_are_counted_once() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        let actor = world.add_subject_apart(&[]).actor;
        for _ in 0..10 {
            world.call_actor(actor)?;
        }
        let counters = sum_counters(world);
        assert_eq!((counters.sent_count, counters.handled_count), (20, 10));
        assert_eq!((counters.turn_count, counters.step_count), (10, 0));
        assert_eq!(counters.mailbox_latency.get_count(), 10);
        assert!(counters.commit_latency.get_count() >= 20);
        world.check_convergence()
    });
}

#[test]
fn a_crash_counts_as_failovers_and_a_drain_does_not() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        let count_primaries = |world: &World, node| world.get_status(node).unwrap().shards.len();
        world.inject(Fault::Drain(0))?;
        world.run_until("the node runs no shard", |world| count_primaries(world, 0) == 0)?;
        world.run_for(seconds(10))?;
        assert_eq!(sum_counters(world).failover_count, 0);
        let expected_count = count_primaries(world, 1) as u64;
        world.inject(Fault::Kill(1))?;
        world.run_for(seconds(10))?;
        assert_eq!(sum_counters(world).failover_count, expected_count);
        world.check_convergence()
    });
}

#[test]
fn the_origin_of_a_stall_ranks_before_the_voters_that_wait_for_it() {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        config.workload.step_graph = build_graph(&[&[3], &[0], &[1], &[2]], 40);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let [origin, successor] = [2, 3].map(|index| get_vertex(world, index));
        world.inject(Fault::FailingActor(origin))?;
        world.start_steps();
        world.run_for(seconds(3))?;
        let mut votes: Vec<_> = iter_metrics(world).flat_map(|node| node.missing_votes).collect();
        votes.sort_by_key(MissingVote::get_rank);
        assert_eq!(votes.len(), 3);
        assert_eq!((votes[0].voter, votes[0].waiter, votes[0].sequence), (origin, successor, 1));
        assert!(sum_counters(world).failed_turn_count >= 3);

        let cause = DelayCause::Vote { voter: origin, sequence: 1, waiter: successor };
        let find_worst_delay = |world: &World| {
            iter_metrics(world).flat_map(|node| node.delays).max_by_key(Delay::get_rank).unwrap()
        };
        assert_eq!(find_worst_delay(world).severity, Severity::Behind);
        world.run_for(seconds(10))?;
        let delay = find_worst_delay(world);
        assert_eq!((delay.cause, delay.severity), (cause, Severity::Stalled));
        assert_eq!(
            delay.node_id,
            Some(world.get_status(world.get_primary(origin)).unwrap().node_id)
        );
        world.check_convergence()
    });
}

#[test]
fn the_lag_of_a_standby_that_never_catches_up_does_not_restart_with_each_delta() {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        (config.limits.part_bytes, config.limits.repair_bytes_per_second) = (1 << 10, 8 << 10);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let actor = world.add_actor(ShardId(0));
        let get_lag = |world: &World| {
            world.get_shard_status(world.get_primary(actor), ShardId(0)).unwrap().standby_lag
        };
        // Each delta takes until the next write, whose credit lets it finish.
        for index in 0..60 {
            if index % 10 == 0 {
                world.send_reaction(0, actor, Reaction::Store(vec![index; 60_000]));
            }
            world.run_for(millis(500))?;
            assert!(index < 12 || get_lag(world) > seconds(3), "{index}: {:?}", get_lag(world));
        }
        world.run_until("the standby has caught up", |world| get_lag(world).is_zero())?;
        world.check_convergence()
    });
}

fn list_late_delays(world: &World) -> Vec<Delay> {
    let mut nodes: Vec<_> = iter_metrics(world).collect();
    resolve_conditional_delays(&mut Vec::from_iter(&mut nodes));
    let delays = nodes.into_iter().flat_map(|node| node.delays);
    delays.filter(|delay| delay.severity > Severity::Normal).collect()
}

#[test]
fn a_long_stall_does_not_hide_the_next_one() {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        config.workload.step_graph = build_graph(&[&[1], &[0]], 40);
        config.workload.step_graph.vertices[1].step_time = millis(100);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let fault = Fault::FailingActor(get_vertex(world, 1));
        world.start_steps();
        for duration in [seconds(60), seconds(20)] {
            let step_count = sum_counters(world).step_count;
            world
                .run_until("steps run", |world| sum_counters(world).step_count > step_count + 6)?;
            world.inject(fault.clone())?;
            world.run_for(duration)?;
            let severities = list_late_delays(world).into_iter().map(|delay| delay.severity);
            assert_eq!(severities.max(), Some(Severity::Stalled));
            world.lift(&fault)?;
        }
        world.check_convergence()
    });
}

#[test]
fn commits_and_deliveries_stall_without_a_controller_quorum() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        world.run_load(seconds(1))?;
        // A random send that is refused could keep the client from sending anything else.
        world.wait_until_delivered()?;
        let survivors = world.list_client_nodes();
        let unreachable = world.add_subject_apart_from_client();
        let paused = [unreachable.primary, unreachable.backup];
        world.inject_all(paused.map(Fault::Pause))?;
        let message = world.send(0, &[unreachable.actor]);
        world.wait_for_outcome(message)?;
        let witness = (0..5).find(|node| !survivors.contains(node) && !paused.contains(node));
        world.inject(Fault::Pause(witness.unwrap()))?;
        world.run_load(seconds(15))?;
        let delays = survivors.map(|node| world.get_status(node).unwrap().metrics.delays).concat();
        let stalls = delays.iter().filter(|delay| delay.severity == Severity::Stalled);
        let causes: Vec<_> =
            stalls.map(|delay| DelayCause::NAMES[delay.cause.get_index()]).collect();
        assert!(causes.contains(&"commit") && causes.contains(&"outbox"), "{delays:?}");
        world.check_convergence()
    });
}

#[test]
fn silence_of_a_restarted_node_does_not_date_the_failure_of_its_old_process() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        let old_status = world.get_status(0).unwrap();
        world.inject(Fault::Kill(0))?;
        world.run_for(seconds(3))?;
        world.lift_all()?;
        world.run_for(seconds(3))?;
        world.wait_until_redundant()?;
        let new_status = world.get_status(0).unwrap();
        world.inject(Fault::Pause(0))?;
        world.run_until("the new process is silent", |world| {
            world.find_complete_silence(&new_status).is_some()
        })?;
        assert_eq!(world.find_complete_silence(&old_status), None);
        world.check_convergence()
    });
}

#[test]
fn slow_regular_steps_are_not_late() {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        // Each step of voter 1 takes longer than a stall.
        config.workload.step_graph = build_graph(&[&[0, 1], &[0]], 8);
        config.workload.step_graph.vertices[1].step_time = seconds(12);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.start_steps();
        world.run_for(seconds(40))?;
        let step_count = sum_counters(world).step_count;
        for _ in 0..30 {
            world.run_for(seconds(1))?;
            assert_eq!(list_late_delays(world), []);
        }
        assert!(sum_counters(world).step_count > step_count);
        world.check_convergence()
    });
}

#[test]
fn a_model_that_falls_behind_its_clock_is_behind() {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        // Voter 1 is the clock. The actor's own vote is always fresh.
        config.workload.step_graph = build_graph(&[&[0, 1], &[]], 400);
        config.workload.step_graph.vertices[0].step_time = millis(200);
        config.workload.step_graph.vertices[1].step_time = millis(20);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.start_steps();
        world.run_for(seconds(6))?;
        let [delay] = list_late_delays(world)[..] else { panic!("{:?}", list_late_delays(world)) };
        let expected = (DelayCause::Mailbox { actor: get_vertex(world, 0) }, Severity::Behind);
        assert_eq!((delay.cause, delay.severity), expected);
        assert!(delay.duration > seconds(5), "{delay:?}");
        world.check_convergence()
    });
}

/// Vertex 1 of the graph `voters` is the clock, and vertex 0 is slow for a while.
fn check_backlog_is_late_at_any_trend(voters: &[&[usize]]) {
    for step_millis in [170, 198, 200, 202] {
        let build_config = |seed| {
            let mut config = build_five_machines(seed);
            config.workload.step_graph = build_graph(voters, 400);
            config.workload.step_graph.vertices[0].step_time = millis(step_millis);
            config.workload.step_graph.vertices[1].step_time = millis(200);
            config
        };
        assert_scenario(build_config, |world| {
            world.create_cluster()?;
            let actor = get_vertex(world, 0);
            let fault = Fault::SlowActor(actor, seconds(1));
            world.start_steps();
            world.run_for(seconds(1))?;
            world.inject(fault.clone())?;
            world.run_for(seconds(15))?;
            world.lift(&fault)?;
            for _ in 0..40 {
                world.run_for(seconds(1))?;
                let delays = list_late_delays(world);
                let [delay] = delays[..] else {
                    panic!("expected one late delay at {step_millis} ms: {delays:?}")
                };
                assert_eq!(delay.cause, DelayCause::Mailbox { actor });
                assert!(delay.duration > seconds(3), "{step_millis} ms: {delay:?}");
            }
            world.check_convergence()
        });
    }
}

#[test]
fn model_far_behind_its_clock_is_behind_at_any_trend_of_its_backlog() {
    check_backlog_is_late_at_any_trend(&[&[1], &[]]);
}

#[test]
fn second_layer_far_behind_its_clock_is_behind_at_any_trend_of_its_backlog() {
    check_backlog_is_late_at_any_trend(&[&[2], &[], &[1]]);
}

#[test]
fn model_that_keeps_up_with_its_later_clock_is_not_behind() {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        config.workload.step_graph = build_graph(&[&[1, 2], &[], &[]], 400);
        for clock in &mut config.workload.step_graph.vertices[1..] {
            clock.step_time = millis(200);
        }
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let fault = Fault::SlowActor(get_vertex(world, 2), seconds(3));
        world.start_steps();
        world.run_for(seconds(1))?;
        world.inject(fault.clone())?;
        world.run_for(seconds(2))?;
        world.lift(&fault)?;
        world.run_for(seconds(30))?;
        assert_no_late_delay(world, 10)?;
        world.check_convergence()
    });
}

fn assert_no_late_delay(world: &mut World, second_count: u64) -> Result<(), Violation> {
    let step_count = sum_counters(world).step_count;
    for _ in 0..second_count * 3 {
        world.run_for(millis(333))?;
        assert_eq!(list_late_delays(world), []);
    }
    assert!(sum_counters(world).step_count > step_count);
    Ok(())
}

/// Each actor votes only for the next one, at two steps a second.
fn build_rated_ring(seed: u64) -> WorldConfig {
    let mut config = build_five_machines(seed);
    config.workload.step_graph = build_graph(&[&[5], &[0], &[1], &[2], &[3], &[4]], 80);
    config.workload.step_graph.step_period = millis(500);
    config
}

#[test]
fn model_below_its_step_rate_stays_behind_and_names_its_slowest_actor() {
    assert_scenario(build_rated_ring, |world| {
        world.create_cluster()?;
        let slow_actor = get_vertex(world, 2);
        world.start_steps();
        world.run_for(seconds(3))?;
        assert_no_late_delay(world, 2)?;
        world.inject(Fault::SlowActor(slow_actor, seconds(4)))?;
        world.run_for(seconds(3))?;
        for elapsed_seconds in 4..40 {
            world.run_for(seconds(1))?;
            let worst = list_late_delays(world).into_iter().max_by_key(Delay::get_rank).unwrap();
            assert!(
                matches!(worst.cause, DelayCause::Rate { actor, .. } if actor == slow_actor),
                "{worst:?}"
            );
            assert!(
                worst.duration.abs_diff(seconds(elapsed_seconds) * 7 / 8) < seconds(2),
                "{worst:?}"
            );
        }
        world.check_convergence()
    });
}

#[test]
fn step_rate_that_a_slow_disk_costs_is_blamed_on_no_step() {
    assert_scenario(build_rated_ring, |world| {
        world.create_cluster()?;
        world.start_steps();
        let slowdown = Slowdown::Disk(millis(400));
        world.inject_all((0..5).map(|machine| Fault::SlowMachine(machine, slowdown)))?;
        world.run_for(seconds(15))?;
        let worst = list_late_delays(world).into_iter().max_by_key(Delay::get_rank).unwrap();
        assert!(matches!(worst.cause, DelayCause::Rate { .. }), "{worst:?}");
        assert_eq!((worst.cause.get_actor(), worst.node_id), (None, None));
        world.check_convergence()
    });
}

#[test]
fn each_hang_is_a_stall_and_the_early_votes_that_it_leaves_are_not_late() {
    assert_scenario(build_rated_ring, |world| {
        world.create_cluster()?;
        let actor = get_vertex(world, 2);
        world.start_steps();
        world.run_for(seconds(3))?;
        let fault = Fault::SlowActor(actor, seconds(12));
        world.inject(fault.clone())?;
        for duration in [millis(11_500), seconds(12)] {
            world.run_for(duration)?;
            let worst = list_late_delays(world).into_iter().max_by_key(Delay::get_rank).unwrap();
            assert_eq!(
                (worst.cause, worst.severity),
                (DelayCause::Turn { actor }, Severity::Stalled)
            );
        }
        world.lift(&fault)?;
        world.run_for(seconds(5))?;
        assert_no_late_delay(world, 15)?;
        world.check_convergence()
    });
}

#[test]
fn votes_that_were_sent_ahead_are_not_late() {
    for (step_period, step_time) in [(millis(200), millis(0)), (millis(0), millis(200))] {
        let build_config = |seed| {
            let mut config = build_five_machines(seed);
            config.workload.step_graph = build_graph(&[&[0, 1], &[]], 100);
            config.workload.step_graph.step_period = step_period;
            config.workload.step_graph.vertices[0].step_time = step_time;
            config
        };
        assert_scenario(build_config, |world| {
            world.create_cluster()?;
            world.start_steps();
            world.run_for(seconds(3))?;
            assert_no_late_delay(world, 15)?;
            world.check_convergence()
        });
    }
}

#[test]
fn paced_source_that_outruns_a_step_rate_is_not_late() {
    check_paced_source(29);
}

#[test]
fn paced_source_on_a_node_without_its_recipient_is_not_late() {
    check_paced_source(1);
}

fn check_paced_source(recipient_count: usize) {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        let mut voters = vec![&[0][..]; 1 + recipient_count];
        voters[0] = &[];
        config.workload.step_graph = build_graph(&voters, 200);
        config.workload.step_graph.step_period = millis(250);
        let limits = &mut config.limits;
        (limits.actor_backlog_bytes, limits.shard_inbox_bytes) = (1 << 10, 2 << 10);
        limits.shard_outbox_bytes = 2 << 10;
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        world.start_steps();
        world.run_for(seconds(3))?;
        assert_no_late_delay(world, 25)?;
        // This includes the moments between the end of a wait for room and the end of the turn.
        let end_time = world.get_time() + seconds(2);
        world.run_until("two seconds have passed", |world| {
            assert_eq!(list_late_delays(world), []);
            world.get_time() >= end_time
        })?;
        world.check_convergence()
    });
}

#[test]
fn backpressure_is_a_stall_only_if_the_recipient_makes_no_progress() {
    let build_config = |seed| {
        let mut config = build_five_machines(seed);
        let limits = &mut config.limits;
        (limits.actor_backlog_bytes, limits.client_backlog_bytes) = (8 << 10, 2 << 10);
        (limits.shard_outbox_bytes, limits.shard_inbox_bytes) = (8 << 10, 32 << 10);
        config
    };
    assert_scenario(build_config, |world| {
        world.create_cluster()?;
        let [sender, recipient] = [0, 1].map(|shard| world.add_actor(ShardId(shard)));
        let slowness = Fault::SlowActor(recipient, seconds(4));
        world.inject(slowness.clone())?;
        world.submit_command(sender, Reaction::Multicast(vec![vec![recipient]; 1500]));
        let is_long_wait = |delay: &Delay| {
            delay.cause == DelayCause::Room { actor: sender } && delay.duration > seconds(10)
        };
        let mut delays = Vec::new();
        for _ in 0..40 {
            world.run_for(seconds(1))?;
            delays.extend(list_late_delays(world));
        }
        assert!(delays.iter().any(is_long_wait), "{delays:?}");
        assert!(delays.iter().all(|delay| delay.severity == Severity::Behind), "{delays:?}");
        world.lift(&slowness)?;
        world.run_until("nothing is late", |world| list_late_delays(world).is_empty())?;

        let client = world.get_client_actor(1);
        world.inject(Fault::PauseClient(1))?;
        world.submit_command(sender, Reaction::Multicast(vec![vec![client]; 1500]));
        world.run_for(seconds(15))?;
        let worst = list_late_delays(world).into_iter().max_by_key(Delay::get_rank).unwrap();
        assert_eq!(
            (worst.cause, worst.severity),
            (DelayCause::Client { client }, Severity::Stalled)
        );
        world.lift(&Fault::PauseClient(1))?;
        world.run_until("nothing is late", |world| list_late_delays(world).is_empty())?;
        world.check_convergence()
    });
}
