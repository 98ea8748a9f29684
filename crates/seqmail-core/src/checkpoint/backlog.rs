//! What remains to be done in a consistent cut.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rustc_hash::FxHashMap;

use super::vote_graph::{LastVote, VoteGraph};
use super::{Auditor, DeliveryKind, Record};
use crate::id::{ActorId, CLIENT_GROUP, GroupId};
use crate::placement::{RunLimits, StepCounts};
use crate::turn::{Application, Pacing, Vote, VoteStep};

/// The unhandled messages of a cut, without outputs, and the turns that can still run.
#[derive(Clone, Debug, Default)]
pub struct Backlog {
    /// The messages that all actors and clients have handled since the start of the run.
    pub handled_count: u64,
    /// Ordinary messages, and votes for past steps. They need no step to be handled.
    pub messages: Vec<Queue>,
    /// By sender and recipient, the number of the last message of each queue in `messages`.
    pub last_sequences: BTreeMap<(ActorId, ActorId), u64>,
    /// For each named client, its outputs since the start of the run, acknowledged or queued.
    pub output_counts: BTreeMap<ActorId, u64>,
    /// The votes that a finished run must not have, unless it has stopped its steps.
    pub required_votes: Vec<Queue>,
    /// Contributions of actors that no reduction has as members. No finished run may have any.
    pub stray_contributions: Vec<Queue>,
    /// Those of them whose reduction has started without their block of keys. They are errors in any cut.
    pub omitted_contributions: Vec<Queue>,
    /// All votes for steps that have not run.
    pub vote_count: u64,
    /// Each actor whose next step has all its votes, with the number of that step.
    pub ready_steps: Vec<(ActorId, u64)>,
    /// The actors that have voters, or are beyond step 0, each with its `StepProgress::first_step`.
    pub started_actors: Vec<(ActorId, u64)>,
    /// The actors with a `wake_when_room` timer.
    pub retrying_actors: Vec<ActorId>,
    /// For each of those timers, its actor and the recipient that it waits for.
    pub retries: Vec<(ActorId, ActorId)>,
    /// Whether any actor has a timer.
    pub has_timers: bool,
    /// By type, the lowest and highest next step of the actors that have run a step since they
    /// were created or last skipped steps.
    pub next_steps: BTreeMap<GroupId, RangeInclusive<u64>>,
    /// By type, the step after the highest one that any actor has run, also a removed one.
    pub step_counts: StepCounts,
    /// One that keeps the run from being paused at [`BacklogCounter::with_step_limits`].
    pub lagging_actor: Option<LaggingActor>,
}

/// A step actor that is below its limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LaggingActor {
    pub cause: LagCause,
    pub actor: ActorId,
    pub step: u64,
}

/// A later variant is more likely to be an effect of another actor's lag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LagCause {
    /// The step has all its votes.
    Ready,
    /// The actor has never set voters, and has a timer.
    Starting,
    /// The step lacks the vote of this actor, which has no voters.
    Input(ActorId),
    /// The actor has no voters, and this actor's vote for a step below the limit.
    NoVoters(ActorId),
    /// The step lacks the vote of this actor, which is at its limit.
    Limit(ActorId),
    /// The step lacks the vote of this actor, which lags too.
    Vote(ActorId),
}

/// Queued messages of one pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Queue {
    pub sender: ActorId,
    pub recipient: ActorId,
    pub count: u64,
}

/// Takes a cut's records in order.
pub struct BacklogCounter<'a> {
    application: &'a Application,
    auditor: Auditor,
    graph: VoteGraph,
    /// By the graph's indexes of the voter and the recipient.
    last_votes: FxHashMap<(u32, u32), LastVote>,
    /// Of the stored messages that are no votes.
    last_sequences: FxHashMap<(ActorId, ActorId), u64>,
    step_limits: Option<&'a StepCounts>,
    backlog: Backlog,
}

impl Backlog {
    /// Iterates over the actors that have a message or a `wake_when_room` timer, with repetitions.
    pub fn iter_actors_with_messages(&self) -> impl Iterator<Item = ActorId> {
        let recipients = self.messages.iter().map(|queue| queue.recipient);
        recipients.chain(self.retrying_actors.iter().copied())
    }

    /// Iterates over the actors whose next step is ready and within `limits`.
    pub fn iter_actors_with_steps(&self, limits: &RunLimits) -> impl Iterator<Item = ActorId> {
        let steps = self.ready_steps.iter();
        steps.filter(|(actor, step)| limits.allows_step(actor.group, || *step)).map(|step| step.0)
    }

    /// Whether no turn can run under `limits`, apart from those of timers.
    pub fn is_idle(&self, limits: &RunLimits) -> bool {
        self.iter_actors_with_messages().chain(self.iter_actors_with_steps(limits)).next().is_none()
    }

    /// Whether a run that does not stop its steps may finish at this cut.
    pub fn is_drained(&self) -> bool {
        self.is_idle(&RunLimits::NONE) && self.required_votes.is_empty()
    }

    /// Returns the step limits that let each type reach its highest step, and no further.
    pub fn get_highest_steps(&self) -> BTreeMap<GroupId, u64> {
        self.next_steps.iter().map(|(group, steps)| (*group, *steps.end())).collect()
    }
}

impl<'a> BacklogCounter<'a> {
    pub fn new(application: &'a Application) -> Self {
        let (auditor, graph, last_votes, last_sequences, backlog) = Default::default();
        Self { application, auditor, graph, last_votes, last_sequences, step_limits: None, backlog }
    }

    /// Has [`Backlog::lagging_actor`] computed.
    pub fn with_step_limits(self, step_limits: Option<&'a StepCounts>) -> Self {
        Self { step_limits, ..self }
    }

    pub fn add_record(&mut self, record: &Record) {
        self.auditor.add_record(record);
        let (sender, payload) = match record {
            Record::Actor(actor) => {
                self.backlog.has_timers |= !actor.timers.is_empty();
                let retry_count = self.backlog.retries.len();
                for timer in &actor.timers {
                    if let Pacing::Recipient(recipient) = timer.pacing {
                        self.backlog.retries.push((actor.id, recipient));
                    }
                }
                if self.backlog.retries.len() > retry_count {
                    self.backlog.retrying_actors.push(actor.id);
                }
                if actor.id.group == CLIENT_GROUP {
                    self.backlog.output_counts.insert(actor.id, actor.handled_total);
                }
                return self.graph.add_actor(actor);
            }
            Record::Sent { sender, payload, .. } | Record::Parked { sender, payload, .. } => {
                (*sender, payload)
            }
        };
        let step = Vote::decode(payload).map_or(VoteStep::Counted, |vote| vote.step);
        for delivery in record.get_deliveries() {
            if delivery.kind == DeliveryKind::Close {
                continue;
            } else if !self.application.is_vote(sender.group, delivery.recipient.group) {
                let last = self.last_sequences.entry((sender, delivery.recipient)).or_default();
                *last = delivery.sequence.max(*last);
            } else {
                let pair = self.graph.find_pair(sender, delivery.recipient);
                let vote = LastVote { sequence: delivery.sequence, step };
                let last_vote = self.last_votes.entry(pair).or_insert(vote);
                if vote.sequence > last_vote.sequence {
                    *last_vote = vote;
                }
            }
        }
    }

    pub fn finish(self) -> Backlog {
        let Self {
            application,
            auditor,
            mut graph,
            last_votes,
            last_sequences,
            step_limits,
            mut backlog,
        } = self;
        let report = auditor.finish_with(|sender, recipient, mut count| {
            let mut last_sequence = last_sequences.get(&(sender, recipient)).copied();
            if application.is_vote(sender.group, recipient.group) {
                let pair = graph.find_pair(sender, recipient);
                let vote_count = graph.add_votes(pair, count, last_votes[&pair]);
                last_sequence = Some(last_votes[&pair].sequence);
                backlog.vote_count += vote_count;
                count -= vote_count;
            }
            if recipient.group == CLIENT_GROUP {
                *backlog.output_counts.entry(recipient).or_default() += count;
            } else if count > 0 {
                backlog.last_sequences.extend(last_sequence.map(|it| ((sender, recipient), it)));
                backlog.messages.push(Queue { sender, recipient, count });
            }
        });
        let stray_contributions = graph.list_stray_contributions(application);
        Backlog {
            handled_count: report.handled_count,
            required_votes: graph.list_required_votes(application),
            omitted_contributions: graph.list_omitted_contributions(&stray_contributions),
            stray_contributions,
            started_actors: graph.list_started_actors(),
            ready_steps: graph.list_ready_steps(),
            next_steps: graph.find_next_steps(),
            step_counts: graph.count_steps(),
            lagging_actor: step_limits.and_then(|it| graph.find_lagging_actor(application, it)),
            ..backlog
        }
    }
}
