//! Plants each kind of error in an in-memory mesh of the real voters.

use std::collections::{BTreeSet, VecDeque};

use clap::{Parser, ValueEnum};
use fastrand::Rng;

mod irregular;

use super::*;
use crate::mesh::model::Model;
use crate::mesh::vote::VoteHeader;
use crate::mesh::voter::{VoteSink, Voter};
use crate::mesh::workload::{EXACT_VOTES, Profile, Workload};
use crate::run::options::BenchOptions;

const TICK_COUNT: u32 = 32;

#[test]
fn faultless_run_is_verified() {
    for mut mesh in build_meshes() {
        assert_eq!(mesh.finish(), []);
        let (totals, _) = mesh.audit();
        let offered = mesh.workload.get_keys().map(|key| mesh.workload.count_offered_votes(key));
        assert_eq!((totals.sent, totals.handled), (offered.sum(), totals.sent));
    }
}

#[test]
fn recovery_from_the_latest_state_is_verified() {
    for mut mesh in build_meshes() {
        let voters = mesh.voters.clone();
        mesh.probe(0);
        mesh.restore(&mesh.save());
        assert_eq!(mesh.voters[1..], voters[1..]);
        mesh.probe(0);
        assert_eq!(mesh.finish(), []);
    }
}

#[test]
fn refused_votes_are_counted_and_stay_out_of_the_ledger() {
    for mut mesh in build_meshes() {
        let is_healthy = |key: &u32| !mesh.workload.is_slow(*key);
        let key = mesh.voters[0].sent.keys.iter().copied().find(is_healthy).unwrap();
        let senders = mesh.voters.iter().filter(|voter| voter.sent.get(key).is_some());
        let (healthy, slow): (Vec<_>, Vec<_>) =
            senders.map(|voter| voter.header.key).partition(is_healthy);
        let count_votes = |keys: Vec<u32>| -> u64 {
            keys.iter().map(|key| u64::from(mesh.workload.get_votes_per_neighbor(*key, 3))).sum()
        };
        let (healthy_count, slow_count) = (count_votes(healthy), count_votes(slow));
        mesh.network.refused_key = Some(key);
        mesh.run_tick();
        mesh.network.refused_key = None;
        assert_eq!(mesh.finish(), []);
        let Totals { refused, healthy_refused, .. } = mesh.audit().0;
        assert_eq!((refused, healthy_refused), (healthy_count + slow_count, healthy_count));
    }
}

#[test]
fn drop_is_caught() {
    for mut mesh in build_meshes() {
        let vote = mesh.network.votes.pop_front().unwrap();
        assert_eq!(mesh.finish(), [vote.build_count_violation(-1)]);
    }
}

#[test]
fn duplicate_is_caught() {
    for mut mesh in build_meshes() {
        let vote = mesh.network.votes[0].clone();
        mesh.network.votes.push_front(vote.clone());
        assert_eq!(mesh.finish(), [vote.build_count_violation(1)]);
    }
}

#[test]
fn duplicate_that_replaces_a_drop_is_caught() {
    for mut mesh in build_meshes() {
        let (vote, next_index) = mesh.queue_successor();
        mesh.network.votes[next_index] = vote.clone();
        assert_eq!(mesh.finish(), [vote.build_digest_violation()]);
    }
}

#[test]
fn swap_is_caught() {
    for mut mesh in build_meshes() {
        let (vote, next_index) = mesh.queue_successor();
        mesh.network.votes.swap(0, next_index);
        assert_eq!(mesh.finish(), [vote.build_digest_violation()]);
    }
}

#[test]
fn wrong_receiver_is_caught() {
    for mut mesh in build_meshes() {
        let vote = mesh.network.votes[0].clone();
        let (sender, neighbors) = (vote.sender, &mesh.voters[0].sent.keys);
        let recipient = mesh.workload.get_keys().rfind(|key| !neighbors.contains(key)).unwrap();
        mesh.network.votes[0].recipient = recipient;
        let unexpected = Violation::UnexpectedSender { sender, recipient };
        assert_eq!(mesh.finish(), [vote.build_count_violation(-1), unexpected]);
    }
}

#[test]
fn wrong_receiver_among_the_neighbors_is_caught() {
    for mut mesh in build_meshes() {
        let (vote, other) = (mesh.network.votes[0].clone(), mesh.network.votes[1].clone());
        mesh.network.votes[0].recipient = other.recipient;
        assert_eq!(mesh.finish(), [vote.build_count_violation(-1), other.build_count_violation(1)]);
    }
}

#[test]
fn flipped_byte_is_caught() {
    for mut mesh in build_meshes() {
        let vote = &mut mesh.network.votes[0];
        *vote.bytes.last_mut().unwrap() ^= 0xff;
        let corrupt = Violation::CorruptMessages { actor: vote.recipient, count: 1 };
        let expected = [corrupt, vote.build_count_violation(-1)];
        assert_eq!(mesh.finish(), expected);
    }
}

/// The first two changes leave both of the checksum's sums as they are.
#[test]
fn every_change_of_a_payload_is_caught_in_a_run_with_faults() {
    let damages: [fn(&mut [[u8; 8]]); 3] = [
        |words| [4, 6].into_iter().for_each(|index| words[index][7] ^= 0x80),
        |words| {
            for (word, change) in words[5..].iter_mut().zip([1, -2, 1]) {
                *word = u64::from_le_bytes(*word).wrapping_add_signed(change).to_le_bytes();
            }
        },
        |words| words[8..].fill([0; 8]),
    ];
    for arguments in ["bench --fault kill@1", "bench --exact"] {
        let options = BenchOptions::parse_from(arguments.split(' '));
        let vote_flags = options.build_workload(8).unwrap().vote_flags;
        for (profile, damage) in Profile::value_variants()
            .iter()
            .flat_map(|profile| damages.map(|damage| (*profile, damage)))
        {
            let mut mesh = TestMesh::with_vote_flags(profile, 256, vote_flags);
            let vote = &mut mesh.network.votes[0];
            damage(vote.bytes.as_chunks_mut().0);
            let corrupt = Violation::CorruptMessages { actor: vote.recipient, count: 1 };
            let expected = [corrupt, vote.build_count_violation(-1)];
            assert_eq!(mesh.finish(), expected);
        }
    }
}

#[test]
fn run_without_faults_keeps_the_checksum() {
    assert!(!BenchOptions::parse_from(["bench"]).build_workload(8).unwrap().is_exact());
}

#[test]
fn wrong_sender_is_caught() {
    for mut mesh in build_meshes() {
        let vote = mesh.network.votes[0].clone();
        mesh.network.votes[0].sender += 1;
        let corrupt = Violation::CorruptMessages { actor: vote.recipient, count: 1 };
        assert_eq!(mesh.finish(), [corrupt, vote.build_count_violation(-1)]);
    }
}

/// The turn runs again, and sequence numbers discard its second vote as a duplicate. Every count
/// then agrees, and only the nonce differs.
#[test]
fn vote_that_escapes_from_a_rolled_back_turn_is_caught() {
    for mut mesh in build_meshes() {
        mesh.deliver_votes();
        let committed = mesh.voters[0].clone();
        mesh.voters[0].run_tick(&mut mesh.network, &mut mesh.rng, &mut Vec::new());
        let escaped = mesh.network.votes[0].clone();
        mesh.network.votes.clear();
        mesh.voters[0] = committed;
        mesh.run_tick();
        mesh.network.votes[0] = escaped.clone();
        assert_eq!(mesh.finish(), [escaped.build_digest_violation()]);
    }
}

#[test]
fn rollback_of_the_whole_cluster_is_caught() {
    // After the rollback the actor is probed no more, as often as before it, or more often.
    for probe_count in 0..3 {
        for mut mesh in build_meshes() {
            mesh.deliver_votes();
            let snapshot = mesh.save();
            mesh.run_tick();
            mesh.probe(0);
            mesh.network.votes.clear();
            mesh.restore(&snapshot);
            (0..probe_count).for_each(|_| mesh.probe(0));
            let violations = mesh.finish();
            assert_eq!(mesh.audit().1.count, 0, "the ledgers alone cannot show this rollback");
            assert!(
                matches!(violations[..], [Violation::ProbeContradicted { actor: FIRST_KEY, .. }]),
                "{violations:?}"
            );
        }
    }
}

#[test]
fn skipped_tick_is_caught() {
    for mut mesh in build_meshes() {
        mesh.voters[0].header.tick_count += 1;
        let violations = mesh.finish();
        assert!(matches!(violations[..], [Violation::OfferedCount { .. }]), "{violations:?}");
    }
}

#[test]
fn unfinished_missing_and_misplaced_actors_are_caught() {
    for mut mesh in build_meshes() {
        mesh.deliver_votes();
        mesh.voters[0] = Voter::new(FIRST_KEY);
        mesh.voters[1] = mesh.voters[2].clone();
        let expected = [
            Violation::NotStarted { actor: FIRST_KEY },
            Violation::WrongState { actor: FIRST_KEY + 1 },
            Violation::TickCount { actor: FIRST_KEY + 2, actual: 3, expected: TICK_COUNT },
        ];
        assert_eq!(mesh.audit().1.examples[..3], expected);
    }
}

#[test]
fn lost_model_change_is_caught() {
    for state_bytes in [256, 65_536] {
        let mut mesh = TestMesh::new(Profile::Random, state_bytes);
        let old_model = mesh.voters[0].model.clone();
        mesh.run_tick();
        let model = &mut mesh.voters[0].model;
        let changed: Vec<_> = (0..model.len()).filter(|i| model[*i] != old_model[*i]).collect();
        // Two of the scattered words can coincide.
        assert!((176..=256).contains(&(changed.len() * 8)), "{} words changed", changed.len());
        let mut words = model.to_vec();
        words[changed[0]] = old_model[changed[0]];
        *model = Model::new(words.into());
        assert_eq!(mesh.finish(), [Violation::CorruptModel { actor: FIRST_KEY }]);
    }
}

#[test]
fn vote_gap_excludes_the_warmup_and_survives_recovery() {
    let mut mesh = TestMesh::new(Profile::Random, 256);
    let window_start = mesh.workload.get_measured_window().start;
    mesh.voters[0].record_arrival(build_header(7, 0), window_start - 5000);
    mesh.voters[0].record_arrival(build_header(7, 0), window_start + 100);
    assert_eq!(mesh.audit().0.max_vote_gap, 100);
    mesh.restore(&mesh.save());
    // Another sender's votes do not hide the gap.
    mesh.voters[0].record_arrival(build_header(8, 0), window_start + 500);
    mesh.voters[0].record_arrival(build_header(7, 0), window_start + 1000);
    assert_eq!(mesh.audit().0.max_vote_gap, 900);
}

#[test]
fn every_sender_has_a_healthy_witness() {
    for mesh in build_meshes() {
        let witnessed = mesh.network.votes.iter().filter(|vote| {
            let recipient = &mesh.voters[(vote.recipient - FIRST_KEY) as usize];
            let (header, _) = VoteHeader::read_vote(&vote.bytes).unwrap();
            recipient.is_witness(header) && !mesh.workload.is_slow(vote.recipient)
        });
        let senders: BTreeSet<_> = witnessed.map(|vote| vote.sender).collect();
        assert_eq!(senders, mesh.workload.get_keys().collect());
    }
}

#[test]
fn damaged_state_never_panics_on_load() {
    let state = TestMesh::new(Profile::Sheet, 256).save().remove(0);
    assert!((0..state.len()).all(|length| Voter::load(&state[..length]).is_err()));
    assert!(Voter::load(&[state.as_slice(), &[0]].concat()).is_err());
    for bit in 0..state.len() * 8 {
        let mut damaged = state.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert_ne!(Voter::load(&damaged), Voter::load(&state));
    }
}

const FIRST_KEY: u32 = 1000;

struct TestMesh {
    workload: Workload,
    voters: Vec<Voter>,
    network: Network,
    history: ProbeHistory,
    rng: Rng,
}

#[derive(Default)]
struct Network {
    votes: VecDeque<Vote>,
    refused_key: Option<u32>,
}

#[derive(Clone)]
struct Vote {
    sender: u32,
    recipient: u32,
    bytes: Vec<u8>,
}

/// Returns two meshes of each profile, with the votes of its third tick in flight. The first of them
/// are from the first actor.
fn build_meshes() -> impl Iterator<Item = TestMesh> {
    let build =
        |profile| [0, EXACT_VOTES].map(|flags| TestMesh::with_vote_flags(profile, 256, flags));
    Profile::value_variants().iter().copied().flat_map(build)
}

fn build_header(sender: u32, tick: u32) -> VoteHeader {
    VoteHeader { sender, tick, witness_tag: 0 }
}

impl TestMesh {
    fn new(profile: Profile, state_bytes: u32) -> Self {
        Self::with_vote_flags(profile, state_bytes, 0)
    }

    fn with_vote_flags(profile: Profile, state_bytes: u32, vote_flags: u16) -> Self {
        Self::start(Workload {
            vote_flags,
            profile,
            state_bytes,
            tick_period: 100_000,
            first_key: FIRST_KEY,
            actor_count: 60,
            slow_actor_count: 4,
            fan_out: 8,
            payload_bytes: 200,
            warmup_tick_count: 1,
            tick_count: TICK_COUNT,
            ..Workload::default()
        })
    }

    fn start(workload: Workload) -> Self {
        let mut rng = Rng::with_seed(1);
        let mut voters: Vec<_> = workload.get_keys().map(Voter::new).collect();
        voters.iter_mut().for_each(|voter| voter.start(workload, &mut rng));
        let (network, history) = Default::default();
        let mut mesh = Self { workload, voters, network, history, rng };
        for _ in 0..3 {
            mesh.deliver_votes();
            mesh.run_tick();
        }
        mesh
    }

    fn run_tick(&mut self) {
        for voter in self.voters.iter_mut().filter(|voter| voter.get_next_due_time().is_some()) {
            voter.run_tick(&mut self.network, &mut self.rng, &mut Vec::new());
        }
    }

    fn deliver_votes(&mut self) {
        for vote in self.network.votes.drain(..) {
            let voter = &mut self.voters[(vote.recipient - FIRST_KEY) as usize];
            if voter.receive_vote(vote.sender.into(), &vote.bytes).is_none() {
                voter.record_corrupt_message();
            }
        }
    }

    /// Runs a tick, and returns the first vote in flight and the index of its pair's next one.
    fn queue_successor(&mut self) -> (Vote, usize) {
        let next_index = self.network.votes.len();
        self.run_tick();
        (self.network.votes[0].clone(), next_index)
    }

    fn probe(&mut self, index: usize) {
        self.voters[index].answer_probe(&mut self.rng, |reply| {
            self.history.check_reply(bytemuck::bytes_of(&reply));
            true
        });
    }

    fn save(&self) -> Vec<Vec<u8>> {
        let save_voter = |voter: &Voter| {
            let mut state = Vec::new();
            voter.save(&mut state);
            state
        };
        self.voters.iter().map(save_voter).collect()
    }

    fn restore(&mut self, states: &[Vec<u8>]) {
        self.voters = states.iter().map(|state| Voter::load(state).unwrap()).collect();
    }

    fn audit(&self) -> (Totals, Violations) {
        let mut audit = LedgerAudit::new(self.workload);
        self.save().iter().for_each(|state| audit.add_actor(Some(Voter::load(state).unwrap())));
        audit.finish()
    }

    /// Runs the remaining ticks without faults, and returns all violations.
    fn finish(&mut self) -> Vec<Violation> {
        (0..TICK_COUNT).for_each(|_| self.run_tick());
        self.deliver_votes();
        let mut history = std::mem::take(&mut self.history);
        self.voters.iter().for_each(|v| history.check_state(v.header.key, v.header.probes));
        let mut violations = self.audit().1;
        violations.append(history.finish().1);
        violations.examples
    }
}

impl VoteSink for Network {
    fn send_vote(&mut self, recipients: &[u32], vote: &[u8]) -> Vec<u32> {
        let sender = VoteHeader::read_vote(vote).unwrap().0.sender;
        let (refused, accepted): (Vec<u32>, Vec<u32>) =
            recipients.iter().partition(|key| Some(**key) == self.refused_key);
        let to_vote = |recipient| Vote { sender, recipient, bytes: vote.to_vec() };
        self.votes.extend(accepted.into_iter().map(to_vote));
        refused
    }
}

impl Vote {
    /// For a vote of the first actor, which is neither busy nor in the first burst.
    fn build_count_violation(&self, surplus: i32) -> Violation {
        let Self { sender, recipient, .. } = *self;
        let handled = TICK_COUNT.wrapping_add_signed(surplus);
        Violation::PairCount { sender, recipient, sent: TICK_COUNT, handled }
    }

    fn build_digest_violation(&self) -> Violation {
        Violation::PairDigest { sender: self.sender, recipient: self.recipient }
    }
}
