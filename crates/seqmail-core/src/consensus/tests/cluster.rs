//! An in-memory cluster with simulated links and disks. It checks safety after every event.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{Hash, Hasher};
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHasher;
use serde::{Deserialize, Serialize};

use crate::consensus::{Consensus, Output, StateMachine, Timeouts};
use crate::format::{DecodeError, decode_value, encode_value};
use crate::id::NodeId;
use crate::time::Instant;

/// A hash chain of commands, so that equal states imply equal command sequences.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HashChain {
    pub command_count: usize,
    pub version: u64,
    hash: u64,
}

/// Node `n` runs on machine `n % MACHINE_COUNT`.
pub const MACHINE_COUNT: u64 = 5;

const TIMER_RESOLUTION: Duration = to_duration(2);

impl StateMachine for HashChain {
    fn get_join_version(&self, _: NodeId) -> u64 {
        0
    }

    /// A command that starts with a zero byte leaves the version unchanged.
    fn apply(&mut self, command: &[u8]) {
        let mut hasher = FxHasher::default();
        (self.hash, command).hash(&mut hasher);
        self.hash = hasher.finish();
        self.command_count += 1;
        self.version += u64::from(command.first() != Some(&0));
    }

    fn encode(&self) -> Vec<u8> {
        encode_value(self)
    }

    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_value(bytes)
    }

    fn get_version(&self) -> u64 {
        self.version
    }

    fn is_same_machine(&self, left: NodeId, right: NodeId) -> bool {
        left.0 % MACHINE_COUNT == right.0 % MACHINE_COUNT
    }
}

#[derive(Default)]
pub struct Member {
    pub process: Option<Consensus<HashChain>>,
    /// Every durable entry, so that a prefix is an old copy of the disk.
    pub disk: Vec<Bytes>,
    pub is_disk_hung: bool,
    /// How long each write waits while the disk completes those of other data.
    pub queue_delay: Duration,
    pub is_paused: bool,
    pub wakeup_count: usize,
    /// A zero timeout would otherwise stop the clock.
    next_timer_at: Instant,
    pending_writes: VecDeque<(Instant, Bytes)>,
    /// Messages that arrived during a pause.
    socket_buffer: Vec<(NodeId, Vec<u8>)>,
    /// The state that results from the outputs.
    reported_state: HashChain,
}

pub struct Cluster {
    pub now: Instant,
    pub random: fastrand::Rng,
    pub members: BTreeMap<NodeId, Member>,
    /// Directed (sender, recipient) pairs that lose every message.
    pub blocked_links: BTreeSet<(NodeId, NodeId)>,
    pub loss_percent: u8,
    pub duplicate_percent: u8,
    /// Drawn for each message, so messages are reordered.
    pub latency_micros: RangeInclusive<u64>,
    pub write_micros: RangeInclusive<u64>,
    /// What a member gets when it starts.
    pub timeouts: Timeouts,
    /// `history[n]` is the state after `n` commands.
    pub history: Vec<HashChain>,
    pub leaders_by_term: BTreeMap<u64, NodeId>,
    /// A hash of every output and its time.
    pub trace: FxHasher,
    desired_voters: Vec<NodeId>,
    lost_members: Vec<NodeId>,
    messages: BTreeMap<(Instant, u64), (NodeId, NodeId, Vec<u8>)>,
    sequence_number: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Deadline(NodeId),
    Write(NodeId),
    Delivery,
}

pub const fn to_duration(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub fn create_ids(count: u64) -> Vec<NodeId> {
    (1..=count).map(NodeId).collect()
}

impl Cluster {
    /// Creates a cluster with no members, round trips of up to 1 ms and writes of up to 2 ms.
    pub fn new(seed: u64) -> Self {
        Self {
            now: Instant(0),
            random: fastrand::Rng::with_seed(seed),
            members: BTreeMap::new(),
            blocked_links: BTreeSet::new(),
            loss_percent: 0,
            duplicate_percent: 0,
            latency_micros: 100..=500,
            write_micros: 500..=2000,
            timeouts: Timeouts::default(),
            history: vec![HashChain::default()],
            leaders_by_term: BTreeMap::new(),
            trace: FxHasher::default(),
            desired_voters: Vec::new(),
            lost_members: Vec::new(),
            messages: BTreeMap::new(),
            sequence_number: 0,
        }
    }

    /// Creates a cluster in which every voter has applied three commands.
    pub fn start(seed: u64, voter_count: u64) -> Self {
        let mut cluster = Self::new(seed);
        let voters = create_ids(voter_count);
        for &voter in &voters {
            cluster.found(voter, &voters);
        }
        cluster.commit_commands(3);
        let idle_time = to_duration(cluster.random.u64(200..300));
        cluster.run_for(idle_time);
        cluster
    }

    pub fn found(&mut self, node: NodeId, voters: &[NodeId]) {
        let seed = self.random.u64(..);
        let mut process = Consensus::found(node, voters, HashChain::default(), seed, self.now);
        if let Some(blank) = self.members.get(&node).and_then(|member| member.process.as_ref()) {
            process.inherit_vote(blank);
            self.crash(node);
        }
        self.install(node, process);
    }

    /// Starts `node` from its disk, which is empty for a new node.
    pub fn restart(&mut self, node: NodeId) {
        self.crash(node);
        let seed = self.random.u64(..);
        let process = Consensus::recover(node, &self.members[&node].disk, seed, self.now);
        self.install(node, process.expect("recovery accepts what was persisted"));
    }

    /// Ends the process. A random prefix of its unconfirmed writes reaches the disk.
    pub fn crash(&mut self, node: NodeId) {
        let member = self.members.entry(node).or_default();
        let mut disk = std::mem::take(&mut member.disk);
        let durable_count = self.random.usize(..=member.pending_writes.len());
        disk.extend(member.pending_writes.drain(..durable_count).map(|(_, bytes)| bytes));
        *member = Member { disk, ..Member::default() };
    }

    pub fn crash_all(&mut self) {
        self.get_ids().into_iter().for_each(|node| self.crash(node));
    }

    pub fn resume(&mut self, node: NodeId) {
        let member = self.get_member_mut(node);
        member.is_paused = false;
        for (sender, message) in std::mem::take(&mut member.socket_buffer) {
            self.deliver(sender, node, message);
        }
    }

    /// Blocks both directions between `side` and all other nodes.
    pub fn partition(&mut self, side: &[NodeId]) {
        for other in self.get_ids().into_iter().filter(|node| !side.contains(node)) {
            self.blocked_links.extend(side.iter().flat_map(|&node| [(node, other), (other, node)]));
        }
    }

    pub fn set_desired_voters(&mut self, voters: &[NodeId]) {
        self.desired_voters = voters.to_vec();
        for process in self.members.values_mut().filter_map(|member| member.process.as_mut()) {
            process.set_desired_voters(voters);
        }
    }

    pub fn set_lost_members(&mut self, members: &[NodeId]) {
        self.lost_members = members.to_vec();
        for process in self.members.values_mut().filter_map(|member| member.process.as_mut()) {
            process.set_lost_members(members);
        }
    }

    /// Proposes a unique command at every member that can propose. Returns whether any could.
    pub fn propose_command(&mut self) -> bool {
        let proposers = self.select_running(Consensus::can_propose);
        for &proposer in &proposers {
            self.sequence_number += 1;
            let command = [&[1], &self.sequence_number.to_le_bytes()[..]].concat();
            self.call(proposer, |process, _| process.propose(command));
        }
        !proposers.is_empty()
    }

    #[track_caller]
    pub fn commit_commands(&mut self, count: usize) {
        let expected_length = self.history.len() + count;
        self.wait_until(to_duration(10_000 + 10 * count as u64), |cluster| {
            if cluster.history.len() < expected_length {
                cluster.propose_command();
            }
            cluster.history.len() >= expected_length
        });
    }

    /// Returns the member that can propose, as soon as there is one other than `former_leader`.
    #[track_caller]
    pub fn wait_for_leader(&mut self, timeout: Duration, former_leader: Option<NodeId>) -> NodeId {
        let find_leader = |cluster: &Self| {
            let proposers = cluster.select_running(Consensus::can_propose);
            proposers.into_iter().find(|&node| Some(node) != former_leader)
        };
        self.wait_until(timeout, |cluster| find_leader(cluster).is_some());
        find_leader(self).unwrap()
    }

    /// Waits until exactly `voters` are the members, and each has recovered and is up to date.
    #[track_caller]
    pub fn wait_for_convergence(&mut self, timeout: Duration, voters: &[NodeId]) {
        self.wait_until(timeout, |cluster| {
            voters.iter().all(|&node| cluster.is_converged(node, voters))
        });
    }

    pub fn is_converged(&self, node: NodeId, voters: &[NodeId]) -> bool {
        self.members[&node].process.as_ref().is_some_and(|process| {
            process.get_voters() == voters
                && process.get_members() == voters
                && !process.is_recovering
                && process.get_state() == self.history.last()
        })
    }

    #[track_caller]
    pub fn wait_until(&mut self, timeout: Duration, mut is_done: impl FnMut(&mut Self) -> bool) {
        let end = self.now + timeout;
        while !is_done(self) {
            assert!(self.run_event(end), "timeout of {timeout:?} expired\n{}", self.describe());
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.run_event(end) {}
    }

    pub fn get_ids(&self) -> Vec<NodeId> {
        self.members.keys().copied().collect()
    }

    pub fn get_member_mut(&mut self, node: NodeId) -> &mut Member {
        self.members.get_mut(&node).unwrap()
    }

    pub fn get_process(&self, node: NodeId) -> &Consensus<HashChain> {
        self.members[&node].process.as_ref().unwrap()
    }

    #[track_caller]
    pub fn get_leader(&self) -> NodeId {
        let leaders = self.select_running(Consensus::is_leader);
        assert_eq!(leaders.len(), 1, "leader count\n{}", self.describe());
        leaders[0]
    }

    pub fn get_followers(&self) -> Vec<NodeId> {
        self.select_running(|process| !process.is_leader())
    }

    pub fn select_running(&self, predicate: impl Fn(&Consensus<HashChain>) -> bool) -> Vec<NodeId> {
        let is_selected =
            |member: &Member| !member.is_paused && member.process.as_ref().is_some_and(&predicate);
        self.members.iter().filter(|(_, member)| is_selected(member)).map(|(&id, _)| id).collect()
    }

    /// Runs `action` on `node` if it is running, then carries out and checks its outputs.
    pub fn call(&mut self, node: NodeId, action: impl FnOnce(&mut Consensus<HashChain>, Instant)) {
        let member = self.members.get_mut(&node).unwrap();
        let Some(process) = member.process.as_mut().filter(|_| !member.is_paused) else { return };
        if !member.queue_delay.is_zero() && !member.is_disk_hung {
            process.set_disk_progress_time(self.now);
        }
        action(process, self.now);
        // These members are the whole cluster, so a survey has nobody else to ask.
        process.set_survey_coverage(crate::consensus::quorum::SurveyCoverage::Complete);
        let state = process.get_state().copied();
        if process.is_leader() {
            let leader = *self.leaders_by_term.entry(process.node.raft.term).or_insert(node);
            assert_eq!(leader, node, "two leaders in one term");
        }
        for output in Vec::from_iter(std::iter::from_fn(|| process.poll_output())) {
            (self.now.0, node, &output).hash(&mut self.trace);
            self.execute_output(node, output, state);
        }
        assert_eq!(state.unwrap_or_default(), self.members[&node].reported_state);
    }

    fn install(&mut self, node: NodeId, mut process: Consensus<HashChain>) {
        process.set_desired_voters(&self.desired_voters);
        process.set_lost_members(&self.lost_members);
        process.set_timeouts(self.timeouts);
        self.members.entry(node).or_default().process = Some(process);
        self.call(node, |_, _| {});
    }

    fn execute_output(&mut self, node: NodeId, output: Output, state: Option<HashChain>) {
        let member = self.members.get_mut(&node).unwrap();
        match output {
            Output::Send { recipient, message } => return self.send(node, recipient, &message),
            Output::Persist { bytes, is_checkpoint } => {
                let is_first = member.disk.is_empty() && member.pending_writes.is_empty();
                assert!(is_checkpoint || !is_first, "the first Persist is not a checkpoint");
                let durable_at = Instant(self.now.0 + self.random.u64(self.write_micros.clone()))
                    + member.queue_delay;
                return member.pending_writes.push_back((durable_at, bytes.into()));
            }
            Output::Applied { command } => member.reported_state.apply(&command),
            Output::Restored => member.reported_state = state.unwrap(),
        }
        let state = member.reported_state;
        if state.command_count == self.history.len() {
            self.history.push(state);
        }
        let expected = self.history.get(state.command_count);
        assert_eq!(Some(&state), expected, "node {} diverged\n{}", node.0, self.describe());
    }

    fn send(&mut self, sender: NodeId, recipient: NodeId, message: &[u8]) {
        if self.blocked_links.contains(&(sender, recipient))
            || self.random.u8(..100) < self.loss_percent
        {
            return;
        }
        for _ in 0..=usize::from(self.random.u8(..100) < self.duplicate_percent) {
            let arrival = Instant(self.now.0 + self.random.u64(self.latency_micros.clone()));
            self.sequence_number += 1;
            let key = (arrival, self.sequence_number);
            self.messages.insert(key, (sender, recipient, message.to_vec()));
        }
    }

    fn deliver(&mut self, sender: NodeId, recipient: NodeId, message: Vec<u8>) {
        match self.members.get_mut(&recipient) {
            Some(member) if member.is_paused => member.socket_buffer.push((sender, message)),
            Some(member) => {
                member.wakeup_count += 1;
                self.call(recipient, |process, now| {
                    process
                        .handle_message(now, sender, &message)
                        .expect("a peer's message is valid");
                });
            }
            None => {}
        }
    }

    /// Runs the next event, or advances the time to `end` and returns false if there is none by then.
    fn run_event(&mut self, end: Instant) -> bool {
        let delivery = self.messages.keys().next().map(|&(time, _)| (time, Event::Delivery));
        let mut next = delivery.unwrap_or((Instant::NEVER, Event::Delivery));
        for (&node, member) in self.members.iter().filter(|(_, member)| !member.is_paused) {
            if let Some(process) = &member.process {
                let deadline = process.get_deadline().max(member.next_timer_at);
                next = next.min((deadline, Event::Deadline(node)));
            }
            if let (Some(write), false) = (member.pending_writes.front(), member.is_disk_hung) {
                next = next.min((write.0, Event::Write(node)));
            }
        }
        let (time, event) = next;
        self.now = self.now.max(time.min(end));
        match event {
            _ if time > end => return false,
            Event::Deadline(node) => {
                let member = self.members.get_mut(&node).unwrap();
                member.wakeup_count += 1;
                member.next_timer_at = self.now + TIMER_RESOLUTION;
                self.call(node, |process, now| {
                    process.handle_time(now);
                    let has_interval = process.is_leader() && !process.timeouts.heartbeat.is_zero();
                    assert!(process.get_deadline() > now || !has_interval);
                });
            }
            Event::Write(node) => {
                let member = self.get_member_mut(node);
                let (_, bytes) = member.pending_writes.pop_front().unwrap();
                member.disk.push(bytes);
                self.call(node, |process, _| process.handle_persisted());
            }
            Event::Delivery => {
                let (_, (sender, recipient, message)) = self.messages.pop_first().unwrap();
                self.deliver(sender, recipient, message);
            }
        }
        true
    }

    fn describe(&self) -> String {
        let mut text = format!("{:?}, desired voters {:?}\n", self.now, self.desired_voters);
        for process in self.members.values().filter_map(|member| member.process.as_ref()) {
            let raft = &process.node.raft;
            text += &format!(
                "node {}: {:?} in term {}, last {:?}, commit {}, recovering {}, {:?}\n",
                raft.id,
                raft.state,
                raft.term,
                process.get_last_position(),
                raft.raft_log.committed,
                process.is_recovering,
                process.get_log().membership,
            );
        }
        text
    }
}
