//! Seeded fault schedules. `CONSENSUS_SEEDS=START..END` selects other seeds than the default.

use std::hash::Hasher;
use std::ops::Range;
use std::panic;
use std::time::Duration;

use super::cluster::{Cluster, create_ids, to_duration};
use crate::consensus::Timeouts;
use crate::id::NodeId;

const DEFAULT_SEEDS: Range<u64> = 0..50;
const STEP_COUNT: usize = 600;
const MAX_STEP_MILLISECONDS: u64 = 100;
const CLUSTER_SIZE: usize = 7;
const GROUP_SIZES: [u64; 6] = [2, 3, 3, 4, 5, 5];

#[test]
fn random_faults_preserve_safety_and_liveness() {
    let seeds = std::env::var("CONSENSUS_SEEDS").map_or(DEFAULT_SEEDS, |text| {
        let (start, end) = text.split_once("..").expect("CONSENSUS_SEEDS is START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let failed_seeds: Vec<u64> =
        seeds.filter(|&seed| panic::catch_unwind(|| run_schedule(seed)).is_err()).collect();
    assert!(failed_seeds.is_empty(), "failed seeds: {failed_seeds:?}");
}

#[test]
fn seed_determines_every_output() {
    for seed in 0..5 {
        assert_eq!(run_schedule(seed), run_schedule(seed), "seed {seed}");
    }
    assert_ne!(run_schedule(0), run_schedule(1));
}

/// Returns a hash of all outputs.
fn run_schedule(seed: u64) -> u64 {
    let mut schedule = Schedule::new(seed);
    let has_random_timeouts = schedule.cluster.random.bool();
    let fault_percent = schedule.cluster.random.u8(3..30);
    for _ in 0..STEP_COUNT {
        if schedule.cluster.random.u8(..100) < fault_percent {
            schedule.inject_fault();
            if has_random_timeouts {
                schedule.randomize_timeouts();
            }
        }
        schedule.run_step();
    }
    schedule.repair_all();
    // Safety holds with any timeouts, but progress does not.
    schedule.cluster.timeouts = Timeouts::default();
    for node in schedule.nodes.clone() {
        schedule.cluster.call(node, |process, _| process.set_timeouts(Timeouts::default()));
    }
    // Long enough for replacing every voter.
    for _ in 0..200 {
        schedule.run_step();
    }
    let Schedule { mut cluster, desired_voters, .. } = schedule;
    cluster.wait_for_leader(to_duration(100), None);
    // A lost command would make this one diverge from the history.
    cluster.commit_commands(1);
    cluster.wait_for_convergence(to_duration(500), &desired_voters);
    cluster.trace.finish()
}

struct Schedule {
    cluster: Cluster,
    founders: Vec<NodeId>,
    /// The nodes that have not been lost.
    nodes: Vec<NodeId>,
    desired_voters: Vec<NodeId>,
    /// The one disk fault that has not been repaired.
    disk_fault: Option<DiskFault>,
}

#[derive(Clone, Copy)]
enum DiskFault {
    Rollback(NodeId),
    Loss(NodeId),
}

impl Schedule {
    fn new(seed: u64) -> Self {
        let mut cluster = Cluster::new(seed);
        let founders = create_ids(cluster.random.choice(GROUP_SIZES).unwrap());
        let mut schedule = Self {
            cluster,
            desired_voters: founders.clone(),
            founders,
            nodes: create_ids(CLUSTER_SIZE as u64),
            disk_fault: None,
        };
        for node in schedule.nodes.clone() {
            if schedule.founders.contains(&node) {
                schedule.cluster.found(node, &schedule.founders);
            } else {
                schedule.cluster.restart(node);
            }
        }
        schedule
    }

    fn run_step(&mut self) {
        let cluster = &mut self.cluster;
        // Bursts take the log past compaction, so that lagging members need snapshots.
        let command_count = if cluster.random.u8(..100) == 0 { 150 } else { 1 };
        for _ in 0..command_count {
            cluster.propose_command();
            if command_count > 1 {
                cluster.run_for(to_duration(4));
            }
        }
        let max_step = cluster.random.choice([2, 20, MAX_STEP_MILLISECONDS, MAX_STEP_MILLISECONDS]);
        let step = to_duration(cluster.random.u64(..max_step.unwrap()));
        cluster.run_for(step);
        let is_repaired = match self.disk_fault {
            Some(DiskFault::Rollback(node)) => {
                cluster.members[&node].process.as_ref().is_some_and(|member| {
                    // A poll can end the recovery before the member has its entries back.
                    !member.is_recovering && member.get_last_position() >= member.required_position
                })
            }
            Some(DiskFault::Loss(_)) => self.is_membership_converged(),
            None => false,
        };
        if is_repaired {
            self.disk_fault = None;
            self.cluster.set_lost_members(&[]);
        }
    }

    fn inject_fault(&mut self) {
        let cluster = &mut self.cluster;
        let leaders = cluster.select_running(|process| process.is_leader());
        let candidates = match cluster.random.u8(..4) {
            0 if !leaders.is_empty() => &leaders,
            1 => &self.nodes,
            _ => &self.desired_voters,
        };
        let node = *cluster.random.choice(candidates).unwrap();
        let other = *cluster.random.choice(&self.nodes).unwrap();
        match cluster.random.u8(..26) {
            0 => cluster.crash(node),
            1 => {
                cluster.crash(node);
                self.report_failure(node);
            }
            // A report may also be late or wrong.
            2 => self.report_failure(node),
            3..=5 => self.restart(node),
            6 => self.nodes.clone().into_iter().for_each(|node| self.restart(node)),
            7 => cluster.partition(&[node]),
            8 => cluster.partition(&[node, other]),
            9 => {
                cluster.blocked_links.insert((node, other));
            }
            10 => cluster.blocked_links.extend(self.nodes.iter().map(|&sender| (sender, node))),
            11 => cluster.blocked_links.clear(),
            12 => {
                cluster.loss_percent = cluster.random.u8(..30);
                cluster.duplicate_percent = cluster.random.u8(..10);
                cluster.latency_micros =
                    100..=cluster.random.choice([500, 20_000, 200_000]).unwrap();
                cluster.write_micros = 100..=cluster.random.choice([500, 20_000, 400_000]).unwrap();
            }
            13 => cluster.get_member_mut(node).is_paused = true,
            14 => cluster.get_member_mut(node).is_disk_hung = true,
            15 => cluster.call(node, |process, _| process.request_checkpoint()),
            16 | 17 => self.change_desired_voters(),
            18 | 19 => self.roll_back_disk(node),
            20 => self.lose_disk(node),
            21 => {
                if let Some(DiskFault::Loss(lost)) = self.disk_fault {
                    cluster.call(node, |process, _| process.set_lost_members(&[lost]));
                }
            }
            _ => self.repair_all(),
        }
    }

    /// Draws timeouts for one member, and for those that start next.
    fn randomize_timeouts(&mut self) {
        let random = &mut self.cluster.random;
        let change_percent = random.choice([0, 10, 30, 100]).unwrap();
        let timeouts = Timeouts::adjust_defaults(|default| match random.u8(..3) {
            _ if random.u8(..100) >= change_percent => default,
            0 => Duration::ZERO,
            1 => default * random.u32(..100) / 1000,
            _ => default * random.u32(..300) / 100,
        });
        let node = *random.choice(&self.nodes).unwrap();
        self.cluster.timeouts = timeouts;
        self.cluster.call(node, |process, _| process.set_timeouts(timeouts));
    }

    fn restart(&mut self, node: NodeId) {
        self.cluster.restart(node);
        let is_blank = self.cluster.get_process(node).get_state().is_none();
        if is_blank && self.founders.contains(&node) && self.cluster.random.bool() {
            self.repeat_creation(node);
        }
    }

    fn repeat_creation(&mut self, node: NodeId) {
        self.cluster.found(node, &self.founders);
        self.cluster.call(node, |process, _| process.start_recovery());
    }

    fn report_failure(&mut self, failed: NodeId) {
        for &node in &self.nodes {
            self.cluster.call(node, |process, now| process.handle_peer_failure(now, failed));
        }
    }

    fn change_desired_voters(&mut self) {
        let mut voters = self.nodes.clone();
        self.cluster.random.shuffle(&mut voters);
        voters.truncate(self.cluster.random.choice(GROUP_SIZES).unwrap() as usize);
        voters.sort_unstable();
        self.cluster.set_desired_voters(&voters);
        self.desired_voters = voters;
    }

    /// Drops the last writes of `node`, up to all of them.
    fn roll_back_disk(&mut self, node: NodeId) {
        if self.disk_fault.is_some() {
            return;
        }
        self.cluster.crash(node);
        let length = self.cluster.members[&node].disk.len();
        let lost_count = self.cluster.random.choice([3, 20, length, 2 * length]).unwrap();
        let old_length = length.saturating_sub(self.cluster.random.usize(..=lost_count));
        self.cluster.get_member_mut(node).disk.truncate(old_length);
        self.disk_fault = Some(DiskFault::Rollback(node));
        if self.cluster.random.bool() {
            self.restart(node);
        }
    }

    /// Replaces `node` by a blank one with a new id. The declaration follows later.
    fn lose_disk(&mut self, node: NodeId) {
        if self.disk_fault.is_some() {
            return;
        }
        self.cluster.crash(node);
        let replacement = NodeId(self.cluster.members.len() as u64 + 1);
        for nodes in [&mut self.nodes, &mut self.desired_voters] {
            if nodes.contains(&node) {
                nodes.retain(|&other| other != node);
                nodes.push(replacement);
            }
        }
        self.disk_fault = Some(DiskFault::Loss(node));
        self.cluster.set_desired_voters(&self.desired_voters);
        self.cluster.restart(replacement);
    }

    /// Returns whether the desired voters are the members, with no change in progress.
    fn is_membership_converged(&self) -> bool {
        self.desired_voters.iter().all(|&node| {
            self.cluster.is_converged(node, &self.desired_voters) && {
                let process = self.cluster.get_process(node);
                process.get_log().applied_index == process.get_last_position().index
            }
        }) && !self.cluster.select_running(|process| process.can_propose()).is_empty()
    }

    fn repair_all(&mut self) {
        let healthy = Cluster::new(0);
        self.cluster.blocked_links.clear();
        self.cluster.loss_percent = 0;
        self.cluster.latency_micros = healthy.latency_micros;
        self.cluster.write_micros = healthy.write_micros;
        if let Some(DiskFault::Loss(lost)) = self.disk_fault {
            self.cluster.set_lost_members(&[lost]);
        }
        for node in self.nodes.clone() {
            self.cluster.get_member_mut(node).is_disk_hung = false;
            self.cluster.resume(node);
            if self.cluster.members[&node].process.is_none() {
                self.restart(node);
            }
        }
        if self.nodes.iter().all(|&node| self.cluster.get_process(node).get_state().is_none()) {
            let mut founders = self.founders.clone();
            founders.retain(|node| self.nodes.contains(node));
            for node in founders {
                self.repeat_creation(node);
            }
        }
    }
}
