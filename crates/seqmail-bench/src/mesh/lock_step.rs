//! The `lock-step` profile: step actors that run as fast as their votes arrive.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use fastrand::Rng;
use seqmail::{Actor, ActorId, Context, Reduction, StepActor, Timer, TrackedBuffer, Votes};
use serde::{Deserialize, Serialize};

use super::command::Command;
use super::graph::compute_neighbors;
use super::meter::Meter;
use super::model::{create_model, update_model};
use super::vote::{MIN_VOTE_BYTES, VoteHeader};
use super::workload::{Workload, read_clock, to_system_time};

/// A vote is the cell's value, then the checksummed bytes of an ordinary vote.
pub const MIN_STEP_VOTE_BYTES: usize = size_of::<f64>() + MIN_VOTE_BYTES;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StepSettings {
    pub vote_delay: u32,
    /// In microseconds. 0 if the steps have no rate limit.
    pub step_period: u64,
    /// If present, each step also folds the sum of all cells' values of this many steps before.
    pub reduction_delay: Option<u32>,
}

/// The result of a cell's latest step, which determines its vote.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Output {
    pub value: f64,
    pub step_count: u32,
    /// Covers every earlier `value`.
    pub digest: u64,
}

/// The deterministic part of a cell, which the single-process reference runs too.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Computation {
    pub output: Output,
    pub model: TrackedBuffer<u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Cell {
    pub workload: Workload,
    pub settings: StepSettings,
    pub recipients: Vec<u32>,
    /// Empty from the first vote on.
    pub initial_voters: Vec<u32>,
    pub final_step_count: u32,
    /// Votes that were refused, or that had a wrong checksum, sender or step.
    pub error_count: u32,
    /// For each recipient. It exceeds the steps by the vote delay, until the window ends.
    pub vote_count: u32,
    /// The votes that wait for `Finish`.
    pub unsent_outputs: VecDeque<Output>,
    pub handled_count: u64,
    pub measured_step_count: u32,
    pub last_step_time: u64,
    pub meter: Meter,
    pub computation: Computation,
}

pub struct ValueSum;

impl Reduction for ValueSum {
    const GROUP: u16 = 5;
    type Contributor = Cell;
    type Recipient = Cell;
    type Value = f64;

    fn combine(left: f64, right: f64) -> f64 {
        left + right
    }
}

impl Default for StepSettings {
    fn default() -> Self {
        Self { vote_delay: 1, step_period: 0, reduction_delay: None }
    }
}

impl Output {
    /// The fold is chaotic, so a missing, repeated or reordered vote changes every later value.
    #[inline]
    pub fn fold_vote(&mut self, vote: Option<f64>) {
        let sum = self.value * 3.7 + vote.unwrap_or(std::f64::consts::FRAC_1_PI);
        self.value = sum - f64::from(sum as i32);
    }

    /// One vote in 16 is empty.
    #[inline]
    pub fn get_vote(&self) -> Option<f64> {
        (self.digest >> 60 != 1).then_some(self.value)
    }

    /// Makes `buffer` the vote of the cell `sender`, if that vote is not empty.
    #[inline]
    pub fn write_vote(&self, workload: &Workload, sender: u32, buffer: &mut Vec<u8>) {
        buffer.resize(workload.payload_bytes as usize, 0);
        let (value_bytes, rest) = buffer.split_at_mut(size_of::<f64>());
        value_bytes.copy_from_slice(&self.value.to_le_bytes());
        let header = VoteHeader { sender, tick: self.step_count, witness_tag: 0 };
        let mut rng = Rng::with_seed(self.digest);
        header.write_prefixed_vote(self.value.to_bits(), rest, &mut rng, workload.is_exact());
    }
}

impl Computation {
    pub fn new(workload: &Workload, key: u32) -> Self {
        let mut rng = Rng::with_seed(workload.seed ^ u64::from(key - workload.first_key) << 32);
        let model = create_model(workload.state_bytes, &mut rng);
        Self { output: Output { value: rng.f64(), ..Output::default() }, model }
    }

    #[inline]
    pub fn run_step(&mut self, votes: impl Iterator<Item = Option<f64>>) {
        votes.for_each(|vote| self.output.fold_vote(vote));
        let Output { value, step_count, digest } = &mut self.output;
        *digest = (*digest ^ value.to_bits()).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        *step_count += 1;
        update_model(&mut self.model, &mut Rng::with_seed(*digest));
    }

    pub fn is_bit_identical(&self, other: &Self) -> bool {
        let list_fields = |it: Output| (it.value.to_bits(), it.step_count, it.digest);
        list_fields(self.output) == list_fields(other.output) && self.model == other.model
    }
}

/// Returns each cell's voters, in ascending order. A cell that no other votes for votes for itself.
pub fn compute_voters(workload: &Workload) -> Vec<Vec<u32>> {
    let mut voters = vec![Vec::new(); workload.actor_count as usize];
    for key in workload.get_keys() {
        for neighbor in compute_neighbors(workload, key) {
            voters[(neighbor - workload.first_key) as usize].push(key);
        }
    }
    for (key, voters) in workload.get_keys().zip(&mut voters) {
        if voters.is_empty() {
            voters.push(key);
        }
    }
    voters
}

impl Actor for Cell {
    const GROUP: u16 = 3;
    type Message = Command;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &Command) {
        let key = context.get_key() as u32;
        match command {
            Command::Start { workload, voters, settings } => {
                (self.workload, self.settings) = (*workload, *settings);
                self.computation = Computation::new(workload, key);
                self.recipients = compute_neighbors(workload, key);
                self.recipients.extend(voters.contains(&key).then_some(key));
                self.initial_voters = voters.clone();
            }
            Command::Finish { step_count } => self.final_step_count = *step_count,
            Command::Cancel => self.workload.is_cancelled = 1,
        }
        context.set_paced_timer_at(0, to_system_time(self.workload.start_time));
    }

    fn handle_timer(&mut self, context: &mut Context, _: Timer) {
        if self.vote_count == 0 {
            let (group, keys) = (context.get_actor().group, mem::take(&mut self.initial_voters));
            let sum = self.settings.reduction_delay.map(|_| ValueSum::get_voter(context.get_key()));
            context.set_voters(
                keys.into_iter().map(|key| ActorId { group, key: key.into() }).chain(sum),
            );
            context.set_step_period(Duration::from_micros(self.settings.step_period));
            context.set_vote_delay_to(group, self.settings.vote_delay.into());
            self.vote_count = self.settings.vote_delay;
            self.send_vote(context, self.computation.output);
        }
        self.send_due_votes(context, read_clock());
    }
}

impl StepActor for Cell {
    type Vote = [u8];

    fn handle_step(&mut self, context: &mut Context, votes: &mut Votes<'_, [u8]>) {
        let step =
            (self.computation.output.step_count + 1).saturating_sub(self.settings.vote_delay);
        let (has_reduction, mut vote_count) = (self.settings.reduction_delay.is_some(), 0);
        if has_reduction {
            self.computation.output.fold_vote(context.get_result::<ValueSum>());
        }
        self.computation.run_step(votes.map(|(voter, vote)| {
            vote_count += 1;
            let value = read_vote(vote?, voter.key, step);
            self.error_count += u32::from(value.is_none());
            value
        }));
        if has_reduction {
            let result =
                context.contribute::<ValueSum>(self.computation.output.get_vote().as_ref());
            self.error_count += u32::from(result.is_err());
        }
        let now = read_clock();
        let previous_time = mem::replace(&mut self.last_step_time, now);
        self.handled_count += u64::from(vote_count);
        self.meter.record_votes(&self.workload, previous_time, now, vote_count);
        self.measured_step_count += u32::from(self.workload.get_measured_window().contains(&now));
        self.unsent_outputs.push_back(self.computation.output);
        self.send_due_votes(context, now);
    }
}

impl Cell {
    fn send_due_votes(&mut self, context: &mut Context, now: u64) {
        let is_running = now < self.workload.get_measured_window().end;
        while (is_running || self.vote_count < self.final_step_count)
            && self.workload.is_cancelled == 0
            && let Some(output) = self.unsent_outputs.pop_front()
        {
            self.vote_count += 1;
            self.send_vote(context, output);
        }
    }

    fn send_vote(&mut self, context: &mut Context, output: Output) {
        thread_local! {
            static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
        }
        let (group, keys) =
            (context.get_actor().group, self.recipients.iter().map(|key| u64::from(*key)));
        // A step can have to send the votes of earlier steps first.
        let step = (!self.unsent_outputs.is_empty()).then(|| u64::from(self.vote_count) - 1);
        let result = match output.get_vote() {
            None => context.send_vote_for_step_to(step, group, keys, None),
            Some(_) => BUFFER.with_borrow_mut(|buffer| {
                output.write_vote(&self.workload, context.get_key() as u32, buffer);
                context.send_vote_for_step_to(step, group, keys, Some(buffer))
            }),
        };
        self.error_count += result.err().map_or(0, |refusals| refusals.0.len() as u32);
    }
}

/// Returns `None` unless `vote` is an intact vote of `voter` after `step` steps.
#[inline]
pub fn read_vote(vote: &[u8], voter: u64, step: u32) -> Option<f64> {
    let (value, rest) = vote.split_first_chunk()?;
    let (header, _) = VoteHeader::read_prefixed_vote(u64::from_le_bytes(*value), rest)?;
    (u64::from(header.sender) == voter && header.tick == step).then(|| f64::from_le_bytes(*value))
}
