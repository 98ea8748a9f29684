//! Finds the messages of a consistent cut that a finished run must not leave unhandled.
//!
//! Input must be handled. A step that input or a finite model has made possible must run, or the
//! result would depend on timing. A model that could step without end stops at a common step.

mod graph;
mod wind_down;

use std::ops::Range;

use rustc_hash::FxHashMap;

use self::graph::{Graph, VoteQueue};
pub use self::wind_down::{WindDown, WindDownAction};
use super::{Auditor, DeliveryKind, Record};
use crate::id::{ActorId, CLIENT_GROUP};
use crate::turn::{Application, Vote, VoteStep};

/// A sender and a recipient.
type Pair = (ActorId, ActorId);

/// The votes of clocks and relays that may be input.
#[derive(Default)]
struct TargetSteps {
    /// For each pair, the step after that of its last such vote.
    end_steps: FxHashMap<Pair, u64>,
    /// `Graph::count_ambiguous_votes`. A further vote shows that feedback or a timer causes it.
    ambiguous_vote_counts: FxHashMap<ActorId, u64>,
}

/// Takes a cut's records in order.
pub struct BacklogCounter<'a> {
    application: &'a Application,
    auditor: Auditor,
    graph: Graph,
    /// By the graph's indexes: the sequence number of each pair's last message, and its step.
    last_messages: FxHashMap<(u32, u32), (u64, VoteStep)>,
}

/// The unhandled messages of a cut, without outputs.
pub struct Backlog {
    /// How many of them a finished run cannot have.
    pub message_count: u64,
    handled_count: u64,
    /// Ordinary messages and stale votes, which need no step.
    messages: Vec<Work>,
    graph: Graph,
}

/// What remains to be done for one pair.
#[derive(Clone)]
struct Work {
    pair: Pair,
    /// The recipient's steps if `needs_steps`, and otherwise sequence numbers.
    range: Range<u64>,
    needs_steps: bool,
    /// 0 if the run may end without this work.
    required_count: u64,
}

struct Plan {
    work: Vec<Work>,
    step_limit: u64,
    /// The work waits for a timer or a step that the cut cannot identify.
    needs_timers: bool,
}

/// The steps before `end_step` must run if `is_required`, and otherwise should.
struct Demand {
    end_step: u64,
    is_required: bool,
    /// Its only purpose is a common last step, so no voter may pass `end_step` for it.
    is_alignment: bool,
    /// The votes count as input unless their relay votes again when all timers run.
    needs_timers: bool,
}

impl<'a> BacklogCounter<'a> {
    pub fn new(application: &'a Application) -> Self {
        let (auditor, graph, last_messages) = Default::default();
        Self { application, auditor, graph, last_messages }
    }

    pub fn add_record(&mut self, record: &Record) {
        self.auditor.add_record(record);
        let (sender, payload) = match record {
            Record::Actor(actor) => return self.graph.add_actor(actor, self.application),
            Record::Sent { sender, payload, .. } | Record::Parked { sender, payload, .. } => {
                (self.graph.find_index(*sender), payload)
            }
        };
        let step = Vote::decode(payload).map_or(VoteStep::Any, |vote| vote.step);
        for delivery in record.get_deliveries().iter().filter(|it| it.kind != DeliveryKind::Close) {
            let pair = (sender, self.graph.find_index(delivery.recipient));
            let last = self.last_messages.entry(pair).or_insert((0, step));
            if delivery.sequence > last.0 {
                *last = (delivery.sequence, step);
            }
        }
    }

    pub fn finish(self) -> Backlog {
        let Self { application, auditor, mut graph, last_messages } = self;
        let mut messages = Vec::new();
        let report = auditor.finish_with(|sender, recipient, count| {
            if recipient.group == CLIENT_GROUP {
                return;
            }
            let indexes = (graph.find_index(sender), graph.find_index(recipient));
            let (sequence, step) = last_messages[&indexes];
            let required_count = if application.is_vote(sender.group, recipient.group) {
                count - graph.add_votes(indexes, count, sequence, step)
            } else {
                graph.add_messages(indexes.1);
                count
            };
            if required_count > 0 {
                let (pair, start) = ((sender, recipient), sequence + 1 - count);
                let range = start..start + required_count;
                messages.push(Work { pair, range, needs_steps: false, required_count });
            }
        });
        graph.analyze_actors(application);
        let handled_count = report.handled_count;
        let mut backlog = Backlog { message_count: 0, handled_count, messages, graph };
        backlog.message_count =
            backlog.build_plan(&TargetSteps::default()).count_required_messages();
        backlog
    }
}

impl Backlog {
    fn build_plan(&self, target_steps: &TargetSteps) -> Plan {
        let mut needs_timers = false;
        let (mut work, mut step_limit, mut waiting) = (self.messages.clone(), 0, Vec::new());
        let is_finite = self.graph.find_finite_voters(&target_steps.ambiguous_vote_counts);
        for queue in &self.graph.queues {
            let (voter, recipient) = self.graph.get_ends(queue);
            let demand = self.find_demand(queue, target_steps, is_finite[queue.voter as usize]);
            let Some(demand) = demand.filter(|demand| demand.end_step > recipient.next_step) else {
                continue;
            };
            step_limit = step_limit.max(demand.end_step);
            needs_timers |= demand.needs_timers;
            waiting.extend((!demand.is_alignment).then_some(queue.recipient));
            work.push(Work {
                pair: (voter.id, recipient.id),
                range: recipient.next_step..demand.end_step,
                needs_steps: true,
                required_count: if demand.is_required { queue.count } else { 0 },
            });
        }
        // A voter with a higher step rate needs at least as many steps as its recipient.
        let step_counts =
            work.iter().filter(|it| it.needs_steps).map(|it| it.range.end - it.range.start);
        let (voter_limit, awaits_relay) =
            self.graph.trace_missing_votes(waiting, step_counts.min().unwrap_or(0));
        Plan {
            work,
            step_limit: step_limit.max(voter_limit),
            needs_timers: needs_timers || awaits_relay,
        }
    }

    /// Returns `None` for votes that may stay queued. `is_finite` applies to their voter.
    fn find_demand(
        &self,
        queue: &VoteQueue,
        target_steps: &TargetSteps,
        is_finite: bool,
    ) -> Option<Demand> {
        let (voter, recipient) = self.graph.get_ends(queue);
        let build_demand = |end_step, is_surplus| {
            let is_required = is_surplus || recipient.is_ready;
            (is_surplus || recipient.may_step || recipient.may_tick).then_some(Demand {
                end_step,
                is_required,
                is_alignment: false,
                needs_timers: false,
            })
        };
        let common_step = queue.end_step.min(voter.next_step);
        let build_alignment = |is_required| Demand {
            end_step: common_step,
            is_required,
            is_alignment: true,
            needs_timers: false,
        };
        if queue.is_discardable {
            // A timer may be about to set the voters.
            recipient.may_step.then(|| build_alignment(false))
        } else if voter.relays_input {
            build_demand(queue.end_step, true)
        } else if queue.is_from_step {
            let is_ahead = voter.has_stepped && voter.next_step > recipient.next_step;
            let is_surplus = is_ahead
                && queue.count > queue.delay.into()
                && (voter.base_step > recipient.next_step || !recipient.has_stepped);
            if is_finite && queue.is_named && !recipient.is_waiting_to_join() {
                build_demand(queue.end_step, is_surplus)
            } else if is_finite {
                build_demand(common_step, is_surplus).filter(|_| is_ahead)
            } else {
                let is_required = is_surplus && !recipient.has_stepped;
                let demand = build_alignment(is_required);
                (is_required || (is_ahead && recipient.can_catch_up)).then_some(demand)
            }
        } else {
            let pair = (voter.id, recipient.id);
            let target_step = target_steps.end_steps.get(&pair).copied().unwrap_or(0);
            let is_feedback = !voter.has_step_votes() && voter.base_step <= recipient.next_step;
            // A timer upstream does not make a relay a clock. A vote without new input does.
            let may_be_endless = voter.may_resume && !voter.awaits_room && recipient.has_stepped;
            let is_endless = may_be_endless && (voter.is_clock || queue.end_step > target_step);
            let may_be_input = !is_feedback && !is_endless;
            let is_surplus = queue.count > 1 && may_be_input;
            let may_step = recipient.may_step || (may_be_input && recipient.may_resume);
            let is_open = may_step && !is_finite;
            (is_surplus || may_step).then_some(Demand {
                end_step: queue.end_step.min(if is_open { target_step } else { u64::MAX }),
                is_required: is_surplus || recipient.is_ready,
                is_alignment: false,
                needs_timers: is_surplus && may_be_endless && !recipient.may_step,
            })
        }
    }

    /// Extends `target_steps` to all queued votes of clocks and relays.
    fn update_target_steps(&self, target_steps: &mut TargetSteps) {
        let queues = self.graph.queues.iter().filter(|it| !it.is_from_step && !it.is_discardable);
        target_steps.ambiguous_vote_counts = self.graph.count_ambiguous_votes();
        target_steps.end_steps.extend(queues.map(|queue| {
            let (voter, recipient) = self.graph.get_ends(queue);
            ((voter.id, recipient.id), queue.end_step)
        }));
    }
}

impl Plan {
    fn count_required_messages(&self) -> u64 {
        self.work.iter().map(|work| work.required_count).sum()
    }
}
