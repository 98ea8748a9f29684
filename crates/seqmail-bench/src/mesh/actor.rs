//! The voter as a seqmail actor: messages, timers and measurements.

use std::cell::RefCell;
use std::time::Duration;

use fastrand::Rng;
use seqmail::{
    Actor, ActorId, App, Batch, CodecError, Context, Payload, Placement, State, Timer, TimerId,
};

use super::churn::ChurnActor;
use super::graph::find_descendants;
use super::handler::Batched;
use super::latency::{self, Bucket, Recorder, SampleKey};
use super::lock_step::{Cell, ValueSum};
use super::vote::VoteHeader;
use super::voter::{Header, VoteSink, Voter};
use super::workload::{Workload, read_clock, to_system_time};

/// Returns the application that every node of the `seqmail` binary runs.
pub fn build_app() -> App {
    App::new("seqmail-bench", env!("CARGO_PKG_VERSION"))
        .register::<VoterActor<false>>()
        .register::<VoterActor<true>>()
        .register_step_actor::<Cell>()
        .register_reduction::<ValueSum>()
        .register::<ChurnActor>()
        .register::<Batched<VoterActor<false>>>()
        .register::<Batched<VoterActor<true>>>()
        .register_step_actor::<Batched<Cell>>()
        .on_query(|_| postcard::to_stdvec(&latency::take_samples()).expect("integers serialize"))
}

/// Placement belongs to a group, so the same code is registered once for each kind.
pub struct VoterActor<const IS_GRAPH_PLACED: bool>(pub Voter);

/// A message that is not a vote.
pub enum Control {
    /// Starts or cancels the run. The client sends it to the first actor, and it spreads down a tree.
    SetWorkload(Workload),
    /// Answered by a `ProbeReply`.
    Probe,
}

impl Control {
    const MARKER: &[u8] = b"control:";

    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::SetWorkload(workload) => [Self::MARKER, bytemuck::bytes_of(workload)].concat(),
            Self::Probe => Self::MARKER.to_vec(),
        }
    }

    fn decode(message: &[u8]) -> Option<Self> {
        match message.strip_prefix(Self::MARKER)? {
            [] => Some(Self::Probe),
            body => bytemuck::checked::try_pod_read_unaligned(body).ok().map(Self::SetWorkload),
        }
    }
}

impl<const IS_GRAPH_PLACED: bool> Actor for VoterActor<IS_GRAPH_PLACED> {
    const GROUP: u16 = if IS_GRAPH_PLACED { 2 } else { 1 };
    const NAME: Option<&str> = Some(if IS_GRAPH_PLACED { "PlacedVoter" } else { "Voter" });
    const PLACEMENT: Placement = if IS_GRAPH_PLACED { Placement::Graph } else { Placement::Hash };
    // Its fixed layout loads for any values.
    const SHOULD_VERIFY_EVERY_SAVE: bool = false;
    type Message = [u8];

    fn create(key: u64) -> Self {
        Self(Voter::new(key as u32))
    }

    fn handle(&mut self, context: &mut Context, sender: ActorId, message: &[u8]) {
        self.handle_messages(context, &mut std::iter::once((sender, message)));
    }

    fn handle_batch(&mut self, context: &mut Context, batch: &mut Batch<'_, [u8]>) {
        self.handle_messages(context, batch);
    }

    fn handle_timer(&mut self, context: &mut Context, timer: Timer) {
        if timer.id == FORWARD_TIMER {
            return self.forward_workload(context);
        }
        SCRATCH.with_borrow_mut(|Scratch { rng, vote_buffer, .. }| {
            let is_typed = self.0.header.workload.is_typed();
            self.0.run_tick(&mut ContextSink { context, is_typed }, rng, vote_buffer);
        });
        self.schedule_tick(context);
    }
}

impl<const IS_GRAPH_PLACED: bool> State for VoterActor<IS_GRAPH_PLACED> {
    fn save(&self, buffer: &mut Vec<u8>) -> Result<(), CodecError> {
        self.0.save(buffer);
        Ok(())
    }

    fn load(bytes: &[u8]) -> Result<Self, CodecError> {
        Voter::load(bytes).map(Self)
    }
}

const TICK_TIMER: TimerId = 0;
const FORWARD_TIMER: TimerId = 1;
const FORWARD_RETRY_DELAY: Duration = Duration::from_millis(100);

/// What a handler thread reuses between turns.
struct Scratch {
    /// Seeded by the operating system, so a turn that runs again never repeats a nonce.
    rng: Rng,
    vote_buffer: Vec<u8>,
    /// The healthy votes of the current batch, as runs of (due time, count).
    due_runs: Vec<(u64, u32)>,
    witnessed_votes: Vec<VoteHeader>,
    traced_votes: Vec<VoteHeader>,
    recorder: Recorder,
}

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::new(Scratch {
        rng: Rng::with_seed(getrandom::u64().expect("the operating system has a random source")),
        vote_buffer: Vec::new(),
        due_runs: Vec::new(),
        witnessed_votes: Vec::new(),
        traced_votes: Vec::new(),
        recorder: Recorder::register(),
    });
}

impl<const IS_GRAPH_PLACED: bool> VoterActor<IS_GRAPH_PLACED> {
    #[inline]
    fn handle_messages<'a>(
        &mut self,
        context: &mut Context,
        messages: &mut impl Iterator<Item = (ActorId, &'a [u8])>,
    ) {
        SCRATCH.with_borrow_mut(|scratch| {
            scratch.due_runs.clear();
            scratch.witnessed_votes.clear();
            scratch.traced_votes.clear();
            let is_slow = self.0.header.workload.is_slow(self.0.header.key);
            let mut vote_count = 0;
            #[expect(clippy::while_let_on_iterator, reason = "`&mut I` does not inline `next`")]
            while let Some((sender, message)) = messages.next() {
                let vote = match self.0.header.workload.is_typed() {
                    false => self.0.receive_vote(sender.key, message),
                    true => None,
                };
                // A vote can overtake the start message, which names the encoding.
                let Some(vote) = vote.or_else(|| self.receive_typed_vote(sender, message)) else {
                    self.handle_control(context, sender, message, &mut scratch.rng);
                    continue;
                };
                vote_count += 1;
                if is_slow {
                    self.block_on_vote();
                } else if self.0.header.workload.is_timed(vote.sender, message.len()) {
                    let workload = &self.0.header.workload;
                    let due_time =
                        workload.get_due_time(vote.tick) + workload.get_phase(vote.sender);
                    match scratch.due_runs.last_mut() {
                        Some((last, count)) if *last == due_time => *count += 1,
                        _ => scratch.due_runs.push((due_time, 1)),
                    }
                    if self.0.is_witness(vote) {
                        scratch.witnessed_votes.push(vote);
                    }
                    if self.0.header.workload.is_traced(vote.sender) {
                        scratch.traced_votes.push(vote);
                    }
                }
            }
            self.measure_batch(scratch, vote_count);
        });
    }

    /// Decodes as the runtime does for an actor whose `Message` is a `Vec<f32>`.
    #[inline(never)]
    fn receive_typed_vote(&mut self, sender: ActorId, message: &[u8]) -> Option<VoteHeader> {
        let Header { workload, .. } = &self.0.header;
        if workload.is_started() && !workload.is_typed() {
            return None;
        }
        let values = <Vec<f32>>::decode(message).ok()?;
        self.0.receive_vote(sender.key, bytemuck::cast_slice(&values))
    }

    #[inline]
    fn measure_batch(&mut self, scratch: &Scratch, vote_count: u64) {
        let Header { workload, key, max_latency, measured_count, .. } = &mut self.0.header;
        // A vote can overtake the start message. It is verified, but has no schedule to be timed by.
        if !workload.is_started() {
            return;
        }
        let (now, window) = (read_clock(), workload.get_measured_window());
        for &(due_time, count) in &scratch.due_runs {
            if let Some(offset) = due_time.checked_sub(window.start) {
                let latency = now.saturating_sub(due_time);
                *max_latency = latency.max(*max_latency);
                let bucket = Bucket::from_micros(latency);
                let second = (offset / 1_000_000) as u32;
                scratch.recorder.record(SampleKey::Latency { second, bucket }, count);
            }
        }
        if window.contains(&now) {
            *measured_count += vote_count;
        }
        let (recipient, min_stall) = (*key, 2 * workload.tick_period);
        for &VoteHeader { sender, tick, .. } in &scratch.traced_votes {
            let due_time = workload.get_due_time(tick);
            if due_time >= window.start && now > due_time + u64::from(workload.latency_limit) {
                let second = ((due_time - window.start) / 1_000_000) as u32;
                scratch.recorder.record(SampleKey::LateVote { second, sender, recipient }, 1);
            }
        }
        for vote in &scratch.witnessed_votes {
            let gap = self.0.record_arrival(*vote, now);
            if gap > min_stall {
                let decisecond = ((now - gap - window.start) / 100_000) as u32;
                let bucket = Bucket::from_micros(gap);
                scratch.recorder.record(SampleKey::Stall { decisecond, bucket }, 1);
            }
        }
    }

    /// After the window the backlog drains at full speed, or verification would wait for minutes.
    #[cold]
    fn block_on_vote(&self) {
        let workload = &self.0.header.workload;
        if workload.is_cancelled == 0 && read_clock() < workload.get_measured_window().end {
            std::thread::sleep(Duration::from_micros(workload.slow_delay.into()));
        }
    }

    #[cold]
    fn handle_control(
        &mut self,
        context: &mut Context,
        sender: ActorId,
        message: &[u8],
        rng: &mut Rng,
    ) {
        match Control::decode(message) {
            Some(Control::Probe) => self.0.answer_probe(rng, |reply| {
                context.send_to(sender, bytemuck::bytes_of(&reply)).is_ok()
            }),
            Some(Control::SetWorkload(workload)) if workload.is_valid_for(self.0.header.key) => {
                if !self.0.header.workload.is_started() {
                    self.0.start(workload, rng);
                } else if workload.is_cancelled == 0 {
                    self.0.record_corrupt_message();
                }
                self.0.header.workload.is_cancelled |= workload.is_cancelled;
                self.0.header.pending_children = u64::MAX;
                self.schedule_tick(context);
                self.forward_workload(context);
            }
            _ => self.0.record_corrupt_message(),
        }
    }

    fn schedule_tick(&self, context: &mut Context) {
        match self.0.get_next_due_time() {
            // A due time in the past fires at once, so a late tick runs late and is never skipped.
            Some(due_time) => context.set_timer_at(TICK_TIMER, to_system_time(due_time)),
            None => context.cancel_timer(TICK_TIMER),
        }
    }

    fn forward_workload(&mut self, context: &mut Context) {
        let header = &mut self.0.header;
        let workload = header.workload;
        let (keys, stride) = find_descendants(workload.get_keys(), header.key);
        let get_bit = |child: u32| 1 << ((child - keys.start) / stride);
        let children = (keys.clone().step_by(stride as usize))
            .filter(|child| header.pending_children & get_bit(*child) != 0)
            .map(u64::from);
        let group = context.get_actor().group;
        let result =
            context.multicast_to(group, children, &Control::SetWorkload(workload).encode());
        header.pending_children = 0;
        if let Err(refusals) = result {
            for (child, _) in refusals.0 {
                header.pending_children |= get_bit(child.key as u32);
            }
            context.set_timer(FORWARD_TIMER, FORWARD_RETRY_DELAY);
        }
    }
}

struct ContextSink<'a, 'b> {
    context: &'a mut Context<'b>,
    is_typed: bool,
}

impl VoteSink for ContextSink<'_, '_> {
    #[inline(always)]
    fn send_vote(&mut self, recipients: &[u32], vote: &[u8]) -> Vec<u32> {
        if self.is_typed {
            self.send_typed_vote(recipients, vote)
        } else {
            self.send_bytes(recipients, vote)
        }
    }
}

impl ContextSink<'_, '_> {
    #[inline(never)]
    fn send_typed_vote(&mut self, recipients: &[u32], vote: &[u8]) -> Vec<u32> {
        let values: Vec<f32> = bytemuck::pod_collect_to_vec(vote);
        values.encode_with(|bytes| self.send_bytes(recipients, bytes)).expect("numbers serialize")
    }

    #[inline(always)]
    fn send_bytes(&mut self, recipients: &[u32], vote: &[u8]) -> Vec<u32> {
        let group = self.context.get_actor().group;
        match self.context.multicast_to(group, recipients.iter().map(|key| u64::from(*key)), vote) {
            Ok(()) => Vec::new(),
            Err(refusals) => refusals.0.iter().map(|(actor, _)| actor.key as u32).collect(),
        }
    }
}
