//! Changes of the voter set. All durations are virtual time.

use std::collections::BTreeSet;

use super::cluster::{Cluster, MACHINE_COUNT, create_ids, to_duration};
use super::failover::run_scenario;
use crate::id::NodeId;

const NEW_NODE: NodeId = NodeId(10);

fn replace_voter(cluster: &Cluster, replaced: NodeId) -> Vec<NodeId> {
    let remaining = cluster.get_ids().into_iter().filter(|&node| node != replaced);
    remaining.chain([NEW_NODE]).collect()
}

#[test]
fn wiped_voter_is_replaced_by_a_bare_majority() {
    run_scenario(&[3, 5], |mut cluster| {
        let mut nodes = cluster.get_ids();
        cluster.random.shuffle(&mut nodes);
        let voters = replace_voter(&cluster, nodes[0]);
        let (failed, running) = nodes.split_at(nodes.len() / 2);
        failed.iter().for_each(|&node| cluster.crash(node));
        cluster.restart(NEW_NODE);
        cluster.set_desired_voters(&voters);
        cluster.wait_until(to_duration(1500), |cluster| {
            running.iter().chain([&NEW_NODE]).all(|&node| cluster.is_converged(node, &voters))
        });
        cluster.crash(running[0]);
        cluster.commit_commands(1);
    });
}

/// Both nodes are on one machine, which is lost for good at some point of the move.
#[test]
fn quorum_survives_the_loss_of_a_voter_and_its_replacement() {
    run_scenario(&[3], |mut cluster| {
        let mut nodes = cluster.get_ids();
        cluster.random.shuffle(&mut nodes);
        let voters = replace_voter(&cluster, nodes[0]);
        cluster.restart(NEW_NODE);
        cluster.set_desired_voters(&voters);
        cluster.wait_until(to_duration(1500), |cluster| {
            nodes.iter().any(|&node| cluster.get_process(node).get_voters().contains(&NEW_NODE))
        });
        let delay = to_duration(cluster.random.u64(0..4));
        if !delay.is_zero() {
            cluster.run_for(delay);
        }
        cluster.crash(nodes[0]);
        cluster.crash(NEW_NODE);
        if cluster.random.bool() {
            cluster.crash_all();
            nodes[1..].iter().for_each(|&node| cluster.restart(node));
            cluster.set_lost_members(&[nodes[0], NEW_NODE]);
        }
        cluster.run_for(to_duration(3000));
        cluster.commit_commands(1);
        cluster.wait_until(to_duration(500), |cluster| {
            nodes[1..].iter().all(|&node| cluster.is_converged(node, &voters))
        });
    });
}

#[test]
fn simultaneous_moves_never_give_one_machine_two_votes_in_a_quorum() {
    run_scenario(&[3], |mut cluster| {
        let nodes = cluster.get_ids();
        let voters = Vec::from_iter(nodes.iter().map(|node| NodeId(node.0 + MACHINE_COUNT)));
        voters.iter().for_each(|&node| cluster.restart(node));
        cluster.set_desired_voters(&voters);
        cluster.wait_until(to_duration(3000), |cluster| {
            for &node in nodes.iter().chain(&voters) {
                for set in cluster.get_process(node).get_log().membership.get_voter_sets() {
                    let machines = BTreeSet::from_iter(set.iter().map(|id| id.0 % MACHINE_COUNT));
                    assert_eq!(machines.len(), set.len(), "voters {set:?}");
                }
            }
            voters.iter().all(|&node| cluster.is_converged(node, &voters))
        });
    });
}

#[test]
fn voter_stays_until_its_replacement_has_caught_up() {
    run_scenario(&[2, 3, 5], |mut cluster| {
        let original_voters = cluster.get_ids();
        let voters = replace_voter(&cluster, cluster.get_followers()[0]);
        cluster.set_desired_voters(&voters);
        cluster.run_for(to_duration(2000));
        let leader = cluster.get_process(cluster.get_leader());
        assert_eq!(leader.get_voters(), original_voters);
        assert!(leader.get_members().contains(&NEW_NODE));
        cluster.restart(NEW_NODE);
        cluster.wait_for_convergence(to_duration(500), &voters);
    });
}

#[test]
fn leader_hands_over_when_it_is_not_desired() {
    run_scenario(&[1, 2, 3, 5], |mut cluster| {
        let leader = cluster.get_leader();
        let voters = replace_voter(&cluster, leader);
        cluster.restart(NEW_NODE);
        cluster.set_desired_voters(&voters);
        cluster.wait_until(to_duration(600), |cluster| !cluster.get_process(leader).is_leader());
        cluster.wait_for_leader(to_duration(30), Some(leader));
        cluster.wait_for_convergence(to_duration(500), &voters);
    });
}

#[test]
fn removed_member_is_harmless_and_can_return() {
    for learns_of_removal in [false, true] {
        run_scenario(&[3, 5], |mut cluster| {
            let leaders = cluster.leaders_by_term.clone();
            let (all_nodes, removed) = (cluster.get_ids(), cluster.get_followers()[0]);
            let voters = Vec::from_iter(all_nodes.iter().copied().filter(|&node| node != removed));
            if !learns_of_removal {
                cluster.partition(&[removed]);
            }
            cluster.set_desired_voters(&voters);
            cluster.wait_for_convergence(to_duration(300), &voters);
            cluster.blocked_links.clear();
            cluster.run_for(to_duration(3000));
            cluster.commit_commands(1);
            cluster.set_desired_voters(&all_nodes);
            cluster.wait_for_convergence(to_duration(500), &all_nodes);
            assert_eq!(cluster.leaders_by_term, leaders);
        });
    }
}

#[test]
fn voters_are_added_under_continuous_proposals() {
    run_scenario(&[2], |mut cluster| {
        let voters = create_ids(5);
        voters[2..].iter().for_each(|&node| cluster.restart(node));
        cluster.set_desired_voters(&voters);
        cluster.wait_until(to_duration(1000), |cluster| {
            cluster.propose_command();
            cluster.get_process(voters[4]).get_voters() == voters
        });
    });
}

#[test]
fn removal_commits_only_once_the_remaining_voters_hold_it() {
    run_scenario(&[3], |mut cluster| {
        let leader = cluster.get_leader();
        let (removed, lagging) = (cluster.get_followers()[0], cluster.get_followers()[1]);
        let old_disk = cluster.members[&leader].disk.clone();
        let mut voters = [leader, lagging];
        voters.sort_unstable();
        cluster.partition(&[lagging]);
        cluster.commit_commands(1);
        cluster.set_desired_voters(&voters);
        cluster.run_for(to_duration(150));
        assert_eq!(cluster.get_process(removed).get_voters(), cluster.get_ids());

        cluster.crash(leader);
        cluster.get_member_mut(leader).disk = old_disk;
        cluster.blocked_links.clear();
        cluster.restart(leader);
        cluster.wait_for_convergence(to_duration(1000), &voters);
    });
}

#[test]
fn two_voters_wait_for_a_third_that_they_may_have_promoted() {
    run_scenario(&[2], |mut cluster| {
        let (leader, follower) = (cluster.get_leader(), cluster.get_followers()[0]);
        let old_disk = cluster.members[&leader].disk.clone();
        let voters = create_ids(3);
        cluster.restart(voters[2]);
        cluster.set_desired_voters(&voters);
        cluster.wait_until(to_duration(500), |cluster| {
            cluster.get_process(leader).get_voters() == voters
        });
        // The follower holds the promotion but never learns that it has committed.
        cluster.crash(follower);
        cluster.commit_commands(1);

        cluster.crash_all();
        cluster.get_member_mut(leader).disk = old_disk;
        cluster.restart(leader);
        cluster.restart(follower);
        cluster.run_for(to_duration(10_000));
        assert_eq!(cluster.get_process(follower).list_awaited_members(), voters[2..]);
        cluster.restart(voters[2]);
        cluster.commit_commands(1);
        cluster.wait_for_convergence(to_duration(500), &voters);
    });
}

#[test]
fn learner_with_the_longest_log_completes_its_own_promotion() {
    run_scenario(&[2], |mut cluster| {
        let (leader, follower) = (cluster.get_leader(), cluster.get_followers()[0]);
        let voters = create_ids(3);
        cluster.restart(voters[2]);
        cluster.set_desired_voters(&voters);
        cluster.wait_until(to_duration(500), |cluster| {
            cluster.get_process(leader).build_quorum().list_voters().len() == 3
        });
        cluster.blocked_links.extend([(follower, leader), (voters[2], leader)]);
        cluster.run_for(to_duration(10));
        let old_disk = cluster.members[&leader].disk.clone();
        cluster.crash(follower);
        cluster.call(leader, |process, _| process.propose(vec![1]));
        cluster.run_for(to_duration(10));

        cluster.crash_all();
        cluster.get_member_mut(leader).disk = old_disk;
        cluster.blocked_links.clear();
        voters.iter().for_each(|&node| cluster.restart(node));
        assert_eq!(cluster.wait_for_leader(to_duration(300), None), voters[2]);
        cluster.wait_for_convergence(to_duration(200), &voters);
    });
}

/// The former voter has missed its removal, and keeps polling the learner. Each campaign of the
/// learner would interrupt the survivor's wait for the declaration, which reaches the learner first.
#[test]
fn polls_of_a_former_voter_do_not_make_a_learner_campaign() {
    for is_former_voter_a_learner in [false, true] {
        run_scenario(&[4], |mut cluster| {
            let lost = cluster.get_leader();
            let [survivor, learner, former_voter] = cluster.get_followers()[..] else { panic!() };
            let mut voters = vec![lost, survivor];
            voters.sort_unstable();
            cluster.partition(&[former_voter]);
            cluster.set_desired_voters(&voters);
            cluster.wait_for_convergence(to_duration(1000), &voters);
            for node in
                is_former_voter_a_learner.then_some(former_voter).into_iter().chain([learner])
            {
                voters.push(node);
                cluster.set_desired_voters(&voters);
                cluster.wait_until(to_duration(500), |cluster| {
                    cluster.get_process(lost).get_members().contains(&node)
                });
            }
            // Prevents the promotion.
            cluster.set_desired_voters(&[]);
            cluster.run_for(to_duration(500));
            assert!(cluster.get_process(learner).get_log().membership.learners.contains(&learner));
            assert!(cluster.get_process(former_voter).get_voters().contains(&learner));

            let leaders = cluster.leaders_by_term.clone();
            cluster.crash_all();
            cluster.blocked_links.clear();
            [survivor, learner, former_voter].into_iter().for_each(|node| cluster.restart(node));
            cluster.call(learner, |process, _| process.set_lost_members(&[lost]));
            cluster.run_for(to_duration(3000));
            assert_eq!(cluster.leaders_by_term, leaders);
            assert_eq!(cluster.get_process(survivor).list_awaited_members(), [lost]);
            cluster.set_lost_members(&[lost]);
            assert_eq!(cluster.wait_for_leader(to_duration(1000), None), survivor);
            cluster.commit_commands(1);
        });
    }
}

/// The leader has heard from the silent voter recently, and that voter has the whole log.
#[test]
fn group_does_not_shrink_onto_a_voter_that_has_just_gone_silent() {
    run_scenario(&[3], |mut cluster| {
        let (leader, silent) = (cluster.get_leader(), cluster.get_followers()[0]);
        let mut voters = [leader, silent];
        voters.sort_unstable();
        cluster.commit_commands(1);
        cluster.run_for(to_duration(200));
        cluster.partition(&[silent]);
        cluster.set_desired_voters(&voters);
        cluster.run_for(to_duration(2000));
        cluster.commit_commands(1);
        cluster.blocked_links.clear();
        cluster.wait_for_convergence(to_duration(1000), &voters);
    });
}
