//! Elections and stepping down. All durations are virtual time.

use super::cluster::{Cluster, create_ids, to_duration};
use crate::consensus::Output;
use crate::id::NodeId;

const SEED_COUNT: u64 = 50;

/// Runs `scenario` on started clusters of each size, for many seeds.
pub fn run_scenario(voter_counts: &[u64], scenario: impl Fn(Cluster)) {
    for &voter_count in voter_counts {
        for seed in 0..SEED_COUNT {
            println!("voter count {voter_count}, seed {seed}");
            scenario(Cluster::start(seed, voter_count));
        }
    }
}

#[test]
fn founders_elect_a_leader_once_a_majority_has_started() {
    for voter_count in [1, 2, 3, 5] {
        for seed in 0..SEED_COUNT {
            let mut cluster = Cluster::new(seed);
            let voters = create_ids(voter_count);
            let mut start_order = voters.clone();
            cluster.random.shuffle(&mut start_order);
            for (started_count, node) in (1..).zip(start_order) {
                let delay = to_duration(cluster.random.u64(..300));
                cluster.run_for(delay);
                cluster.found(node, &voters);
                if started_count > voter_count / 2 {
                    cluster.wait_for_leader(to_duration(100), None);
                }
            }
            cluster.commit_commands(1);
            cluster.wait_for_convergence(to_duration(200), &voters);
        }
    }
}

#[test]
fn silent_leader_is_replaced_within_the_detection_window() {
    run_scenario(&[3, 5], |mut cluster| {
        let leader = cluster.get_leader();
        let followers = cluster.get_followers();
        if followers.len() == 4 {
            cluster.crash(followers[0]);
        }
        cluster.propose_command();
        let delay = std::time::Duration::from_micros(cluster.random.u64(..3000));
        cluster.run_for(delay);
        cluster.crash(leader);
        cluster.wait_for_leader(to_duration(900), None);
    });
}

#[test]
fn reported_leader_failure_skips_the_election_timeout() {
    run_scenario(&[3, 5], |mut cluster| {
        let leader = cluster.get_leader();
        let mut followers = cluster.get_followers();
        cluster.random.shuffle(&mut followers);
        cluster.crash(leader);
        for follower in followers {
            let delay = to_duration(cluster.random.u64(..4));
            cluster.run_for(delay);
            cluster.call(follower, |process, now| process.handle_peer_failure(now, leader));
        }
        cluster.wait_for_leader(to_duration(40), None);
    });
}

#[test]
fn message_that_arrives_after_the_failure_report_does_not_renew_the_lease() {
    run_scenario(&[3, 5], |mut cluster| {
        let leader = cluster.get_leader();
        cluster.propose_command();
        cluster.crash(leader);
        for follower in cluster.get_followers() {
            cluster.call(follower, |process, now| process.handle_peer_failure(now, leader));
        }
        cluster.wait_for_leader(to_duration(40), None);
    });
}

#[test]
fn restarted_leader_is_replaced_without_a_failure_report() {
    run_scenario(&[2, 3, 5], |mut cluster| {
        cluster.restart(cluster.get_leader());
        cluster.wait_for_leader(to_duration(120), None);
    });
}

#[test]
fn disconnected_follower_does_not_disrupt_the_leader() {
    for (can_send, can_receive) in [(false, false), (true, false), (false, true)] {
        run_scenario(&[3, 5], |mut cluster| {
            let leaders = cluster.leaders_by_term.clone();
            let (leader, follower) = (cluster.get_leader(), cluster.get_followers()[0]);
            cluster.partition(&[follower]);
            cluster
                .blocked_links
                .retain(|&(sender, _)| if sender == follower { !can_send } else { !can_receive });
            cluster.call(follower, |process, now| process.handle_peer_failure(now, leader));
            cluster.run_for(to_duration(3000));
            cluster.blocked_links.clear();
            cluster.commit_commands(1);
            cluster.wait_for_convergence(to_duration(300), &cluster.get_ids());
            assert_eq!(cluster.leaders_by_term, leaders);
        });
    }
}

#[test]
fn leader_that_cannot_receive_steps_down() {
    run_scenario(&[3, 5], |mut cluster| {
        let leader = cluster.get_leader();
        let links = cluster.get_followers().into_iter().map(|follower| (follower, leader));
        cluster.blocked_links.extend(links);
        cluster.wait_for_leader(to_duration(900), Some(leader));
        assert!(!cluster.get_process(leader).is_leader());
    });
}

#[test]
fn leader_with_a_hung_disk_steps_down() {
    run_scenario(&[3, 5], |mut cluster| {
        let leader = cluster.get_leader();
        cluster.get_member_mut(leader).is_disk_hung = true;
        cluster.propose_command();
        let successor = cluster.wait_for_leader(to_duration(1200), Some(leader));
        cluster.run_for(to_duration(5000));
        assert_eq!(cluster.get_leader(), successor);
    });
}

#[test]
fn slow_disks_do_not_prevent_an_election_or_depose_the_leader() {
    run_scenario(&[3, 5], |mut cluster| {
        cluster.write_micros = 700_000..=900_000;
        cluster.crash(cluster.get_leader());
        cluster.wait_for_leader(to_duration(5000), None);
        let leaders = cluster.leaders_by_term.clone();
        cluster.commit_commands(5);
        assert_eq!(cluster.leaders_by_term, leaders);
    });
}

#[test]
fn long_write_queues_do_not_prevent_an_election_or_depose_the_leader() {
    run_scenario(&[3, 5], |mut cluster| {
        cluster.crash(cluster.get_leader());
        for member in cluster.members.values_mut() {
            member.queue_delay = to_duration(cluster.random.u64(8000..16_000));
        }
        let leader = cluster.wait_for_leader(to_duration(120_000), None);
        let (leaders, length) = (cluster.leaders_by_term.clone(), cluster.history.len());
        cluster.wait_until(to_duration(60_000), |cluster| {
            cluster.propose_command();
            cluster.history.len() >= length + 3
        });
        assert_eq!((cluster.get_leader(), cluster.leaders_by_term), (leader, leaders));
    });
}

#[test]
fn leader_with_the_only_long_write_queue_steps_down() {
    run_scenario(&[3, 5], |mut cluster| {
        let leader = cluster.get_leader();
        cluster.get_member_mut(leader).queue_delay = to_duration(10_000);
        cluster.propose_command();
        cluster.wait_for_leader(to_duration(1200), Some(leader));
    });
}

#[test]
fn paused_member_resumes_without_a_burst_or_an_election() {
    run_scenario(&[3, 5], |mut cluster| {
        let paused = cluster.get_leader();
        cluster.get_member_mut(paused).is_paused = true;
        cluster.run_for(to_duration(10_000));
        let leaders = cluster.leaders_by_term.clone();

        let (now, peer_count) = (cluster.now, cluster.members.len() - 1);
        let process = cluster.get_member_mut(paused).process.as_mut().unwrap();
        process.handle_time(now);
        let sends = process.outputs.iter().filter(|output| matches!(output, Output::Send { .. }));
        assert_eq!(sends.count(), peer_count);
        assert!(!process.is_leader());

        cluster.resume(paused);
        cluster.run_for(to_duration(2000));
        assert_eq!(cluster.leaders_by_term, leaders);
        assert_eq!(cluster.get_process(paused).get_leader(), Some(cluster.get_leader()));
    });
}

#[test]
fn idle_members_rarely_wake_and_never_write() {
    let mut cluster = Cluster::start(0, 5);
    let (follower, isolated) = (cluster.get_followers()[0], cluster.get_followers()[1]);
    let blank = NodeId(6);
    cluster.restart(blank);
    cluster.partition(&[isolated]);
    let disk_length = cluster.members[&follower].disk.len();
    cluster.members.values_mut().for_each(|member| member.wakeup_count = 0);
    cluster.run_for(to_duration(10_000));
    assert_eq!(cluster.members[&follower].wakeup_count, 100);
    assert!(cluster.members[&isolated].wakeup_count <= 110);
    assert_eq!(cluster.members[&blank].wakeup_count, 0);
    assert_eq!(cluster.members[&follower].disk.len(), disk_length);
}

#[test]
fn leader_commits_although_round_trips_exceed_the_quorum_timeout() {
    for latency_micros in [400_000, 1_000_000] {
        run_scenario(&[3, 5], |mut cluster| {
            let former_leader = cluster.get_leader();
            cluster.latency_micros = latency_micros..=latency_micros + 10_000;
            cluster.crash(former_leader);
            let leader = cluster.wait_for_leader(to_duration(30_000), Some(former_leader));
            let term_count = cluster.leaders_by_term.len();
            cluster.commit_commands(1);
            cluster.run_for(to_duration(5000));
            assert_eq!((cluster.get_leader(), cluster.leaders_by_term.len()), (leader, term_count));
        });
    }
}
