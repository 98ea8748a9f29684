//! Restarts with current, old and empty disks. All durations are virtual time.

use raft::StateRole;

use super::cluster::{Cluster, HashChain, create_ids, to_duration};
use super::failover::run_scenario;
use crate::consensus::Consensus;
use crate::consensus::log::RETAINED_ENTRY_COUNT;
use crate::id::NodeId;

/// Commits commands on a bare majority, then crashes one of its followers and makes its disk
/// forget them. Returns that follower, followed by the members that never had the commands.
fn create_stale_majority(cluster: &mut Cluster) -> Vec<NodeId> {
    let stale = cluster.get_followers()[..=cluster.members.len() / 2].to_vec();
    let old_disk = cluster.members[&stale[0]].disk.clone();
    cluster.partition(&stale[1..]);
    cluster.commit_commands(2);
    cluster.crash(stale[0]);
    cluster.get_member_mut(stale[0]).disk = old_disk;
    cluster.blocked_links.clear();
    stale
}

#[track_caller]
fn assert_no_election(cluster: &mut Cluster, duration: std::time::Duration) {
    let leaders = cluster.leaders_by_term.clone();
    cluster.run_for(duration);
    assert_eq!(cluster.leaders_by_term, leaders);
}

#[test]
fn follower_with_an_old_disk_catches_up_from_the_same_leader() {
    run_scenario(&[3, 5], |mut cluster| {
        let follower = cluster.get_followers()[0];
        cluster.crash(follower);
        cluster.get_member_mut(follower).disk.truncate(1);
        cluster.restart(follower);
        // The acknowledgements that the disk has forgotten must stop counting.
        cluster.wait_until(to_duration(110), |cluster| {
            let leader = cluster.get_process(cluster.get_leader());
            leader.node.raft.prs().get(follower.0).unwrap().matched == 0
        });
        assert_no_election(&mut cluster, to_duration(300));
        assert!(cluster.is_converged(follower, &cluster.get_ids()));
    });
}

#[test]
fn old_disk_does_not_commit_its_superseded_entries() {
    run_scenario(&[3], |mut cluster| {
        let former_leader = cluster.get_leader();
        cluster.partition(&[former_leader]);
        cluster.propose_command();
        cluster.wait_for_leader(to_duration(900), Some(former_leader));
        let old_disk = cluster.members[&former_leader].disk.clone();
        cluster.blocked_links.clear();
        cluster.wait_until(to_duration(300), |cluster| cluster.get_followers().len() == 2);
        cluster.run_for(to_duration(300));

        // The leader's match index now points at the entry that replaced the proposal.
        cluster.crash(former_leader);
        cluster.get_member_mut(former_leader).disk = old_disk;
        cluster.restart(former_leader);
        cluster.run_for(to_duration(400));
        assert_eq!(cluster.history.len(), 4);
        cluster.commit_commands(1);
        cluster.wait_for_convergence(to_duration(200), &cluster.get_ids());
    });
}

#[test]
fn old_disk_does_not_give_a_deposed_leader_a_majority() {
    run_scenario(&[3], |mut cluster| {
        let deposed = cluster.get_leader();
        let followers = cluster.get_followers();
        let old_disks = followers.iter().map(|node| (*node, cluster.members[node].disk.clone()));
        let old_disks = Vec::from_iter(old_disks);
        cluster.partition(&[deposed]);
        for follower in followers {
            cluster.call(follower, |process, now| process.handle_peer_failure(now, deposed));
        }
        let successor = cluster.wait_for_leader(to_duration(50), Some(deposed));
        cluster.commit_commands(1);

        let (voter, old_disk) = old_disks.into_iter().find(|(node, _)| *node != successor).unwrap();
        cluster.crash(voter);
        cluster.get_member_mut(voter).disk = old_disk;
        cluster.blocked_links.clear();
        cluster.partition(&[successor]);
        // No message in flight may tell the voter of the new term.
        cluster.run_for(to_duration(5));
        cluster.restart(voter);
        // The deposed leader holds an uncommitted proposal from `commit_commands`.
        assert!(cluster.get_process(deposed).is_leader());
        assert_no_election(&mut cluster, to_duration(10_000));
        assert_eq!(cluster.get_process(deposed).get_state(), Some(&cluster.history[3]));
    });
}

#[test]
fn whole_cluster_restart_needs_an_overlap_of_two_members() {
    run_scenario(&[2, 3, 4, 5], |mut cluster| {
        let mut voters = cluster.get_ids();
        cluster.random.shuffle(&mut voters);
        let required_count = [2, 3, 3, 4][voters.len() - 2];
        cluster.propose_command();
        cluster.crash_all();
        for &voter in &voters[..required_count - 1] {
            cluster.restart(voter);
        }
        assert_no_election(&mut cluster, to_duration(10_000));
        let mut expected = voters[required_count - 1..].to_vec();
        expected.sort_unstable();
        assert_eq!(cluster.get_process(voters[0]).list_awaited_members(), expected);
        cluster.restart(voters[required_count - 1]);
        cluster.wait_for_leader(to_duration(100), None);
        cluster.commit_commands(1);
        assert_eq!(cluster.get_process(voters[0]).list_awaited_members(), []);
    });
}

#[test]
fn whole_cluster_restart_tolerates_one_old_disk() {
    run_scenario(&[3, 5], |mut cluster| {
        let leader = cluster.get_leader();
        let stale = create_stale_majority(&mut cluster);
        cluster.crash_all();
        stale.iter().for_each(|&node| cluster.restart(node));
        assert_no_election(&mut cluster, to_duration(10_000));
        cluster.restart(leader);
        assert_eq!(cluster.wait_for_leader(to_duration(100), None), leader);
        cluster.commit_commands(1);
    });
}

/// The fourth supporter could otherwise complete a former leader's commit after its poll response.
#[test]
fn election_after_a_restart_needs_four_votes_and_not_only_four_poll_responses() {
    run_scenario(&[5], |mut cluster| {
        cluster.crash_all();
        create_ids(4).into_iter().for_each(|node| cluster.restart(node));
        let is_candidate = |process: &Consensus<_>| process.node.raft.state == StateRole::Candidate;
        cluster.wait_until(to_duration(200), |cluster| {
            !cluster.select_running(is_candidate).is_empty()
        });
        cluster.crash(cluster.select_running(|process| !is_candidate(process))[0]);
        assert_no_election(&mut cluster, to_duration(10_000));
    });
}

/// The fourth voter could otherwise elect a candidate that holds a forgotten vote.
#[test]
fn first_commit_after_a_restart_needs_four_acknowledgements() {
    run_scenario(&[5], |mut cluster| {
        cluster.crash_all();
        create_ids(4).into_iter().for_each(|node| cluster.restart(node));
        cluster.wait_until(to_duration(200), |cluster| cluster.get_followers().len() == 3);
        cluster.crash(cluster.get_followers()[0]);
        let leader = cluster.get_leader();
        cluster.call(leader, |process, _| process.propose(vec![1]));
        cluster.run_for(to_duration(10_000));
        assert_eq!(cluster.history.len(), 4);
    });
}

#[test]
fn leader_readmits_a_follower_if_the_running_voters_overlap_every_majority_twice() {
    run_scenario(&[2, 3, 4, 5], |mut cluster| {
        let followers = cluster.get_followers();
        let failed_count = usize::from(followers.len() >= 3);
        followers[..failed_count].iter().for_each(|&node| cluster.crash(node));
        followers[failed_count..].iter().for_each(|&node| cluster.restart(node));
        assert_no_election(&mut cluster, to_duration(300));
        let voters = cluster.get_ids();
        assert!(followers[failed_count..].iter().all(|&node| cluster.is_converged(node, &voters)));
    });
}

#[test]
fn voter_with_a_hung_disk_vouches_for_a_restarted_one_only_up_to_its_commits() {
    for has_old_disk in [false, true] {
        run_scenario(&[3], |mut cluster| {
            let leader = cluster.get_leader();
            let restarted = match has_old_disk {
                true => create_stale_majority(&mut cluster)[0],
                false => cluster.get_followers()[0],
            };
            let other = cluster.get_followers().into_iter().find(|&node| node != restarted);
            cluster.crash(restarted);
            cluster.blocked_links.extend([(leader, other.unwrap()), (leader, restarted)]);
            cluster.get_member_mut(leader).is_disk_hung = true;
            cluster.propose_command();
            cluster.run_for(to_duration(2500));
            cluster.blocked_links.clear();
            cluster.restart(restarted);
            if has_old_disk {
                assert_no_election(&mut cluster, to_duration(10_000));
                cluster.get_member_mut(leader).is_disk_hung = false;
            }
            cluster.commit_commands(1);
        });
    }
}

#[test]
fn bare_majority_elects_once_a_voter_is_declared_lost() {
    run_scenario(&[2, 3, 5], |mut cluster| {
        // Only the former leader knows that the last command has committed.
        cluster.commit_commands(1);
        let (leader, followers) = (cluster.get_leader(), cluster.get_followers());
        cluster.crash_all();
        followers.iter().take(3).for_each(|&node| cluster.restart(node));
        assert_no_election(&mut cluster, to_duration(10_000));
        assert!(cluster.get_process(followers[0]).list_awaited_members().contains(&leader));
        cluster.set_lost_members(&[leader]);
        cluster.wait_for_leader(to_duration(500), None);
        cluster.commit_commands(1);
    });
}

#[test]
fn survivor_of_two_voters_replaces_the_lost_one() {
    run_scenario(&[2], |mut cluster| {
        let mut nodes = cluster.get_ids();
        cluster.random.shuffle(&mut nodes);
        let voters = [nodes[0], NodeId(3)];
        cluster.crash(nodes[1]);
        if cluster.random.bool() {
            cluster.restart(nodes[0]);
        }
        cluster.set_lost_members(&nodes[1..]);
        cluster.commit_commands(1);
        cluster.restart(voters[1]);
        cluster.set_desired_voters(&voters);
        cluster.wait_for_convergence(to_duration(500), &voters);
    });
}

#[test]
fn declaration_has_no_effect_while_the_member_answers() {
    run_scenario(&[2], |mut cluster| {
        let (leader, follower) = (cluster.get_leader(), cluster.get_followers()[0]);
        cluster.set_lost_members(&[follower]);
        cluster.get_member_mut(follower).is_disk_hung = true;
        cluster.propose_command();
        cluster.run_for(to_duration(1500));
        assert_eq!(cluster.get_process(leader).get_state(), Some(&cluster.history[3]));
    });
}

#[test]
fn bare_majority_does_not_elect_behind_an_observed_version() {
    for restarts_all in [false, true] {
        run_scenario(&[3, 5], |mut cluster| {
            let leader = cluster.get_leader();
            let stale = create_stale_majority(&mut cluster);
            for node in cluster.get_ids() {
                if !stale.contains(&node) {
                    cluster.crash(node);
                } else if restarts_all || node == stale[0] {
                    cluster.restart(node);
                }
            }
            // The declaration is wrong, so only the observed version stops the election.
            cluster.set_lost_members(&[leader]);
            let version = cluster.history.last().unwrap().version;
            let observer = *cluster.random.choice(&stale).unwrap();
            cluster.call(observer, |process, _| process.observe_version(version));
            assert_no_election(&mut cluster, to_duration(5000));
            cluster.restart(leader);
            cluster.commit_commands(1);
        });
    }
}

#[test]
fn command_that_keeps_the_version_does_not_cover_a_newer_one() {
    let mut cluster = Cluster::start(0, 3);
    let leader = cluster.get_leader();
    cluster.call(leader, |process, _| process.propose(vec![1]));
    cluster.call(leader, |process, _| process.propose(vec![0]));
    let log = cluster.get_process(leader).get_log();
    assert!(log.covers_version(4));
    assert!(!log.covers_version(5));
}

#[test]
fn blank_founder_votes_as_a_recovering_member_and_catches_up() {
    run_scenario(&[3], |mut cluster| {
        let (leader, blank) = (cluster.get_leader(), cluster.get_followers()[0]);
        cluster.crash(leader);
        cluster.crash(blank);
        cluster.get_member_mut(blank).disk.clear();
        cluster.restart(blank);
        cluster.call(blank, |process, _| process.request_checkpoint());
        assert_no_election(&mut cluster, to_duration(5000));
        cluster.restart(blank);
        assert_eq!(cluster.get_process(blank).get_state(), None);
        cluster.restart(leader);
        cluster.wait_for_convergence(to_duration(500), &create_ids(3));
    });
}

#[test]
fn vote_of_a_blank_member_survives_a_restart_and_the_founding() {
    let mut cluster = Cluster::new(0);
    let voters = create_ids(2);
    cluster.found(voters[0], &voters);
    cluster.restart(voters[1]);
    cluster.wait_until(to_duration(100), |cluster| cluster.get_process(voters[0]).is_leader());
    cluster.partition(&voters[1..]);
    let expected = (cluster.get_process(voters[0]).node.raft.term, voters[0].0);
    cluster.crash(voters[0]);
    cluster.crash(voters[1]);
    cluster.run_for(to_duration(10));
    cluster.restart(voters[1]);
    assert_eq!(cluster.get_process(voters[1]).get_state(), None);
    let founding_index = cluster.members[&voters[1]].disk.len();
    cluster.found(voters[1], &voters);
    cluster.run_for(to_duration(10));
    let entries = &cluster.members[&voters[1]].disk[..=founding_index];
    let recovered = Consensus::<HashChain>::recover(voters[1], entries, 0, cluster.now).unwrap();
    assert!(recovered.get_state().is_some());
    assert_eq!((recovered.node.raft.term, recovered.node.raft.vote), expected);
}

#[test]
fn snapshot_is_retried_after_loss() {
    run_scenario(&[3], |mut cluster| {
        let (leader, follower) = (cluster.get_leader(), cluster.get_followers()[0]);
        cluster.partition(&[follower]);
        cluster.commit_commands(2 * RETAINED_ENTRY_COUNT as usize);
        // The follower's response to a heartbeat triggers the snapshot.
        cluster.blocked_links.clear();
        cluster.wait_until(to_duration(200), |cluster| {
            let progress = cluster.get_process(leader).node.raft.prs().get(follower.0).unwrap();
            progress.state == raft::ProgressState::Snapshot
        });
        // It arrives during a pause whose socket buffer is never read.
        cluster.get_member_mut(follower).is_paused = true;
        cluster.run_for(to_duration(1));
        cluster.get_member_mut(follower).is_paused = false;
        assert!(!cluster.is_converged(follower, &create_ids(3)));
        cluster.wait_for_convergence(to_duration(600), &create_ids(3));
    });
}

#[test]
fn checkpoint_replaces_earlier_entries() {
    let mut cluster = Cluster::start(0, 3);
    let leader = cluster.get_leader();
    cluster.commit_commands(300);
    cluster.run_for(to_duration(10));
    cluster.propose_command();
    let checkpoint_index = cluster.members[&leader].disk.len() + 1;
    cluster.call(leader, |process, _| process.request_checkpoint());
    cluster.commit_commands(2);
    cluster.run_for(to_duration(10));

    let entries = &cluster.members[&leader].disk[checkpoint_index..];
    assert!(entries.iter().all(|entry| entry.len() < 100));
    let recovered = Consensus::recover(leader, entries, 1, cluster.now).unwrap();
    assert_eq!(recovered.get_state(), cluster.history.last());
}
