//! Finds the messages of a consistent cut that a finished run must not leave unhandled.

use rustc_hash::FxHashMap;

use super::{Auditor, Record};
use crate::id::{ActorId, CLIENT_GROUP};
use crate::turn::{Application, StepProgress};

/// Takes a cut's records in order.
#[derive(Default)]
pub struct BacklogCounter {
    auditor: Auditor,
    step_actors: FxHashMap<ActorId, StepActor>,
}

struct StepActor {
    next_step: u64,
    progress: StepProgress,
    /// Sorted.
    voters: Vec<ActorId>,
    /// The voters that have a queued vote.
    present_count: usize,
    /// One of them that is no step actor or has run more steps. Its vote is input, and not a result
    /// of the last step.
    input_voter: Option<ActorId>,
}

/// The queued messages, without outputs and without the votes for the step after an actor's last, or
/// for as many steps after it as their vote delay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    pub message_count: u64,
    /// The sender and recipient of one of them.
    pub example: Option<(ActorId, ActorId)>,
    /// The steps before this one would take the votes among them.
    pub step_limit: u64,
}

impl BacklogCounter {
    pub fn add_record(&mut self, record: &Record) {
        self.auditor.add_record(record);
        if let Record::Actor(actor) = record
            && (actor.step_progress.is_some() || !actor.voters.is_empty())
        {
            let voter_pairs =
                actor.inbound.iter().filter(|(peer, _)| actor.voters.binary_search(peer).is_ok());
            let next_step = match &actor.step_progress {
                Some(progress) => progress.next_step,
                None => voter_pairs.map(|(_, count)| *count).max().unwrap_or(0),
            };
            let (voters, progress) =
                (actor.voters.clone(), actor.step_progress.clone().unwrap_or_default());
            let step_actor =
                StepActor { next_step, progress, voters, present_count: 0, input_voter: None };
            self.step_actors.insert(actor.id, step_actor);
        }
    }

    pub fn finish(mut self, application: &Application) -> Backlog {
        let get_voter_groups = |actor: ActorId| {
            application.groups.get(&actor.group).map_or(&[][..], |group| &group.voter_groups)
        };
        let mut backlog = Backlog::default();
        self.auditor.finish_with(|sender, recipient, queued_count| {
            if recipient.group == CLIENT_GROUP {
                return;
            } else if !get_voter_groups(recipient).contains(&sender.group) {
                return backlog.add_messages((sender, recipient), queued_count, 0);
            }
            let voter = self.step_actors.get(&sender);
            let delay = voter.and_then(|voter| voter.progress.find_vote_delay(recipient.group));
            let (voter_step, mut next_step) = (voter.map_or(0, |voter| voter.next_step), 0);
            if let Some(actor) = self.step_actors.get_mut(&recipient) {
                next_step = actor.next_step;
                if actor.voters.binary_search(&sender).is_ok() {
                    actor.present_count += 1;
                    let is_input = get_voter_groups(sender).is_empty() || voter_step > next_step;
                    actor.input_voter = actor.input_voter.or(is_input.then_some(sender));
                }
            }
            let count = queued_count.saturating_sub(delay.unwrap_or(1));
            backlog.add_messages((sender, recipient), count, next_step.saturating_add(count));
        });
        for (&id, actor) in &self.step_actors {
            if let Some(voter) =
                actor.input_voter.filter(|_| actor.present_count == actor.voters.len())
            {
                backlog.add_messages((voter, id), 1, actor.next_step.saturating_add(1));
            }
        }
        backlog
    }
}

impl Backlog {
    fn add_messages(&mut self, pair: (ActorId, ActorId), count: u64, step_limit: u64) {
        if count > 0 {
            self.message_count += count;
            self.example.get_or_insert(pair);
            self.step_limit = self.step_limit.max(step_limit);
        }
    }
}
