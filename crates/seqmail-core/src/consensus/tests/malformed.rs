//! Fuzzing of both decoders. Input that decodes must not make `raft` panic either.

use bytes::Bytes;
use fastrand::Rng;

use super::cluster::{Cluster, HashChain, create_ids, to_duration};
use crate::consensus::format::{
    Body, Envelope, LogEntry, LogPosition, Payload, RaftMessage, Report, Snapshot,
};
use crate::consensus::membership::{Membership, MembershipChange};
use crate::consensus::{Consensus, Output, StateMachine};
use crate::format::encode_value;
use crate::id::{Incarnation, NodeId};

#[test]
fn inconsistent_messages_cause_no_panic_and_errors_have_no_effect() {
    for seed in 0..1000 {
        println!("seed {seed}");
        let mut cluster = Cluster::start(seed, 3);
        cluster.restart(NodeId(4));
        let node = NodeId(cluster.random.u64(1..=4));
        let mut process = cluster.get_member_mut(node).process.take().unwrap();
        let mut disk = cluster.members[&node].disk.clone();
        let (mut random, mut now) = (cluster.random, cluster.now);
        let mut pending_count = 0;
        for _ in 0..200 {
            now = now + to_duration(random.u64(..100));
            let mut message = Generator { random: &mut random, process: &process }.create_message();
            if random.u8(..5) == 0 {
                corrupt_bytes(&mut random, &mut message);
            }
            let before = (process.node.raft.hard_state(), process.get_deadline());
            if process.handle_message(now, NodeId(random.u64(..6)), &message).is_err() {
                assert_eq!((process.node.raft.hard_state(), process.get_deadline()), before);
                assert_eq!(process.poll_output(), None);
            }
            process.handle_time(now);
            while pending_count > 0 && random.u8(..3) > 0 {
                process.handle_persisted();
                pending_count -= 1;
            }
            while let Some(output) = process.poll_output() {
                if let Output::Persist { bytes, .. } = output {
                    disk.push(bytes.into());
                    pending_count += 1;
                }
            }
        }
        Consensus::<HashChain>::recover(node, &disk, seed, now).expect("the disk is consistent");
    }
}

#[test]
fn damaged_records_are_rejected_or_recovered_without_a_panic() {
    let mut cluster = Cluster::start(0, 3);
    cluster.set_desired_voters(&create_ids(4));
    cluster.run_for(to_duration(200));
    let original = cluster.members[&NodeId(1)].disk.clone();
    let random = &mut cluster.random;
    let mut error_count = 0;
    for _ in 0..20_000 {
        let mut disk = original.clone();
        let index = random.usize(..disk.len());
        let mut bytes = disk.remove(index).to_vec();
        if random.u8(..10) > 0 {
            corrupt_bytes(random, &mut bytes);
            disk.insert(index, bytes.into());
        }
        match Consensus::<HashChain>::recover(NodeId(1), &disk, 0, cluster.now) {
            Ok(mut process) => process.handle_time(cluster.now + to_duration(100)),
            Err(_) => error_count += 1,
        }
    }
    assert!(error_count > 0);
    assert!(Consensus::<HashChain>::recover(NodeId(1), &original[1..], 0, cluster.now).is_err());
}

fn corrupt_bytes(random: &mut Rng, bytes: &mut Vec<u8>) {
    let index = random.usize(..bytes.len());
    match random.u8(..4) {
        0 => bytes.truncate(index),
        1 => bytes.insert(index, random.u8(..)),
        2 => bytes[index] = random.u8(..4),
        _ => bytes[index] ^= 1 << random.u8(..8),
    }
}

/// Generates messages whose numbers are near those of the recipient, or extreme.
struct Generator<'a> {
    random: &'a mut Rng,
    process: &'a Consensus<HashChain>,
}

impl Generator<'_> {
    fn create_message(&mut self) -> Vec<u8> {
        let term = self.create_term();
        let own_incarnation = self.process.incarnation;
        let sent_at = self.process.now.0;
        let body = match self.random.u8(..13) {
            0 => Body::Poll { sent_at, report: self.create_report() },
            1 | 2 => Body::PollResponse {
                poller: own_incarnation,
                sent_at,
                report: self.create_report(),
            },
            3 => Body::Resignation { term, successor: Some(self.create_id()) },
            4 => Body::RecoveryComplete { member: own_incarnation },
            _ => Body::Raft { term, message: self.create_raft_message() },
        };
        let incarnation = Incarnation(self.random.u64(..8) / 7);
        encode_value(&Envelope {
            incarnation,
            is_recovering: self.random.u8(..8) == 0,
            join_version: u64::MAX,
            body,
        })
    }

    fn create_raft_message(&mut self) -> RaftMessage {
        let position = self.create_position();
        match self.random.u8(..9) {
            0 | 1 => RaftMessage::Append {
                previous: position,
                entries: (0..self.random.u8(..4)).map(|_| self.create_entry()).collect(),
                commit: self.create_position().index,
            },
            2 | 3 => RaftMessage::AppendResponse {
                index: position.index,
                rejection_hint: self.random.bool().then(|| self.create_position()),
            },
            4 => RaftMessage::Heartbeat { commit: position.index },
            5 => RaftMessage::HeartbeatResponse,
            6 => RaftMessage::Snapshot(self.create_snapshot()),
            7 => RaftMessage::VoteRequest { last: position },
            _ => RaftMessage::VoteResponse { is_granted: self.random.u8(..4) > 0 },
        }
    }

    fn create_snapshot(&mut self) -> Snapshot {
        let voters = Vec::from_iter((0..self.random.u8(..4)).map(|_| self.create_id()));
        let membership = Membership::new(voters, self.random.bool().then(|| self.create_id()));
        let state = HashChain::default().encode().into();
        Snapshot { position: self.create_position(), membership, state }
    }

    fn create_entry(&mut self) -> LogEntry {
        let payload = match self.random.u8(..4) {
            0 => Payload::Membership(MembershipChange::AddLearner(self.create_id())),
            1 => Payload::Membership(MembershipChange::Promote(self.create_id())),
            2 => Payload::Membership(match self.random.u8(..3) {
                0 => MembershipChange::Remove(self.create_id()),
                1 => MembershipChange::FinishReplacement,
                _ => MembershipChange::StartReplacement {
                    voter: self.create_id(),
                    learner: self.create_id(),
                },
            }),
            _ => Payload::Command(Bytes::new()),
        };
        LogEntry { term: self.create_term(), data: encode_value(&payload).into() }
    }

    fn create_report(&mut self) -> Report {
        Report {
            term: self.create_term(),
            last: self.create_position(),
            commit: self.create_position(),
            observed_version: 0,
            can_vote: self.random.u8(..3) > 0,
            is_disk_stalled: self.random.bool(),
            stable_voters_checksum: self.process.compute_stable_voters_checksum(),
            fence: None,
        }
    }

    fn create_position(&mut self) -> LogPosition {
        let last = self.process.get_last_position();
        let term =
            if self.random.bool() { self.perturb_number(last.term) } else { self.create_term() };
        LogPosition { term, index: self.perturb_number(last.index) }
    }

    fn create_term(&mut self) -> u64 {
        self.perturb_number(self.process.node.raft.term)
    }

    fn create_id(&mut self) -> NodeId {
        NodeId(self.random.u64(..6))
    }

    fn perturb_number(&mut self, number: u64) -> u64 {
        match self.random.u8(..20) {
            0 => self.random.choice([0, 1, u64::MAX - 1, u64::MAX]).unwrap(),
            1..=3 => number.saturating_sub(self.random.u64(1..4)),
            4 | 5 => number + self.random.u64(1..4),
            _ => number,
        }
    }
}
