//! Only one incarnation of an actor commits.

use seqmail_core::id::ShardId;
use seqmail_sim::{Fault, assert_scenario};

use super::support::*;

#[test]
fn nodes_that_boot_together_with_different_tables_activate_an_actor_once() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        let subject = world.add_subject(|_| true);
        let senders =
            [0, 1, 2, 3, 4].map(|node| world.add_subject(|[primary, ..]| primary == node));
        // The old primary keeps a table in which it still owns the actor.
        world.inject(Fault::PowerLoss(subject.primary))?;
        world.wait_for_takeover(subject)?;
        world.run_for(millis(100))?;
        let others = (0..5).filter(|machine| *machine != subject.primary);
        others.map(Fault::PowerLoss).try_for_each(|fault| world.inject(fault))?;
        let mut messages = Vec::new();
        for (client, sender) in
            [0, 1].into_iter().flat_map(|client| senders.map(|sender| (client, sender)))
        {
            messages.push(world.send(client, &[sender.actor, subject.actor]));
        }
        assert!(world.list_attempts(messages[0]).is_empty());
        world.lift_all()?;
        let get_version = |node| world.get_status(node).unwrap().table_version;
        assert!(get_version(subject.primary) < get_version(subject.backup));
        world.run_load(seconds(1))?;
        world.check_convergence()?;
        assert!(messages.iter().all(|message| is_confirmed(world, *message)));
        Ok(())
    });
}

#[test]
fn sends_during_creation_activate_an_actor_once() {
    assert_scenario(build_five_machines, |world| {
        world.start_creation()?;
        let actor = world.add_actor(ShardId(0));
        let messages = [0, 1].map(|client| world.send(client, &[actor]));
        assert!((0..5).all(|node| world.get_status(node).unwrap().table_version == 0));
        world.finish_creation()?;
        world.check_convergence()?;
        assert_eq!(messages.map(|message| world.list_attempts(message).len()), [1, 1]);
        Ok(())
    });
}

#[test]
fn owner_that_is_paused_in_a_handler_commits_nothing_after_the_takeover() {
    // The old owner learns the new table as soon as it wakes, or only much later.
    for is_cut_off in [false, true] {
        assert_scenario(build_five_machines, |world| {
            world.create_cluster()?;
            let subject = world.add_subject_apart(&world.list_client_nodes());
            let slow = Fault::SlowActor(subject.actor, millis(50));
            world.inject(slow.clone())?;
            let request = world.send(0, &[subject.actor, world.get_client_actor(0)]);
            let stale_reply = world.wait_for_attempt(request)?.unwrap();
            world.inject(Fault::Pause(subject.primary))?;
            if is_cut_off {
                world.inject(world.build_block(&[0, 1, 2, 3, 4], &[subject.primary]))?;
            }
            world.run_until("the new owner replies", |world| is_confirmed(world, request))?;
            world.start_capture();
            world.lift(&Fault::Pause(subject.primary))?;
            world.run_for(millis(500))?;
            if is_cut_off {
                assert_eq!(world.list_durable_machines(stale_reply), [subject.primary]);
            }
            let client_node = world.list_client_nodes()[0];
            assert_eq!(world.count_transmissions(subject.primary, client_node, stale_reply), 0);
            assert!(!world.has_acknowledged(subject, client_node));
            world.check_convergence()?;
            assert_eq!(
                list_handlers(world, request),
                [(subject.primary, false), (subject.backup, true)]
            );
            assert!(!world.list_durable_machines(stale_reply).contains(&subject.backup));
            Ok(())
        });
    }
}

#[test]
pub(super) fn replaced_primary_serves_no_read() {
    assert_scenario(build_five_machines, |world| {
        world.create_cluster()?;
        let subject = world.add_subject_apart(&world.list_client_nodes());
        world.call_actor(subject.actor)?;
        world.start_read(1, subject.actor);
        world.run_for(seconds(1))?;
        // Client 1 keeps the old table, and can reach the old primary alone.
        let others = (0..5).filter(|node| *node != subject.primary);
        let sources = others.map(|node| world.get_node_host(node)).collect();
        world.inject(Fault::Block { sources, destinations: vec![world.get_client_host(1)] })?;
        world.isolate_node(subject.primary)?;
        world.wait_for_takeover(subject)?;
        world.call_actor(subject.actor)?;
        assert_eq!(world.get_subject_status(subject).uncommitted_records, 0);
        world.start_read(1, subject.actor);
        world.run_for(seconds(1))?;
        assert!(
            world.get_subject_status(subject).uncommitted_records > 0 && !world.is_client_idle(1)
        );
        world.check_convergence()
    });
}
