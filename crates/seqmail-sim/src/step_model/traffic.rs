//! Upper bounds on what the actors of a `StepModel` send, for the `Bounded` check.

use std::collections::BTreeMap;

use seqmail_core::format::message::DELIVERY_OVERHEAD_BYTES;
use seqmail_core::id::ActorId;

use super::interpreter::{DRIVER, REDUCTION_GROUPS};
use super::program::{Action, Reduction, StepModel};

/// More than the cost of any message of a model, apart from its padding.
const UNPADDED_MESSAGE_BYTES: usize = 64 + DELIVERY_OVERHEAD_BYTES;

#[derive(Clone, Default)]
pub(crate) struct ModelTraffic {
    /// The cost of all messages of each (sender, recipient).
    pub pair_bytes: BTreeMap<(ActorId, ActorId), usize>,
    /// The most that each actor sends in one turn.
    pub max_turn_bytes: BTreeMap<ActorId, usize>,
    max_script_bytes: BTreeMap<ActorId, usize>,
}

impl ModelTraffic {
    pub fn new(model: &StepModel) -> Self {
        let max_message_bytes = UNPADDED_MESSAGE_BYTES + model.padding_bytes;
        let mut traffic = Self::default();
        let mut turns = Vec::new();
        for (recipient, command) in &model.inputs {
            traffic.add_turn(DRIVER, &[*recipient], max_message_bytes);
            turns.push((*recipient, command.script));
        }
        for cell in &model.cells {
            turns.extend(cell.step_scripts.iter().map(|script| (cell.actor, *script)));
        }
        while let Some((actor, script)) = turns.pop() {
            let (mut recipients, mut vote_delays) = (Vec::new(), BTreeMap::new());
            for action in &model.scripts[script] {
                match *action {
                    Action::SetVoteDelay { group, delay } => _ = vote_delays.insert(group, delay),
                    Action::SendVote { group, ref keys, .. } => {
                        for _ in 0..*vote_delays.get(&group).unwrap_or(&1) {
                            recipients.extend(keys.iter().map(|&key| ActorId { group, key }));
                        }
                    }
                    Action::Send { recipient, script } => {
                        recipients.push(recipient);
                        turns.push((recipient, script));
                    }
                    Action::SetPacedTimer { script, .. } => turns.push((actor, script)),
                    _ => {}
                }
            }
            traffic.add_turn(actor, &recipients, max_message_bytes);
        }
        if let Some(reduction) = &model.reduction {
            traffic.add_reduction(model, reduction.clone());
        }
        traffic.max_turn_bytes = traffic.max_script_bytes.clone();
        traffic
    }

    /// A relay's paced turn runs the scripts of all its `message_count` messages without a refusal.
    pub(super) fn record_batch(&mut self, actor: ActorId, message_count: usize) {
        let max_bytes = self.max_turn_bytes.entry(actor).or_default();
        *max_bytes = (*max_bytes).max(message_count * self.max_script_bytes[&actor]);
    }

    fn add_turn(&mut self, sender: ActorId, recipients: &[ActorId], message_bytes: usize) {
        for recipient in recipients {
            *self.pair_bytes.entry((sender, *recipient)).or_default() += message_bytes;
        }
        let max_bytes = self.max_script_bytes.entry(sender).or_default();
        *max_bytes = (*max_bytes).max(recipients.len() * message_bytes);
    }

    /// Assumes that in each step, each reducer sends to all reducers and recipients.
    fn add_reduction(&mut self, model: &StepModel, reduction: Reduction) {
        let Reduction { contributor_keys, recipient_keys, delay } = reduction;
        let [contributors, recipients] = [&contributor_keys, &recipient_keys]
            .map(|keys| Vec::from_iter(keys.iter().map(|key| model.cells[*key as usize].actor)));
        let plan = REDUCTION_GROUPS.plan_reducers(contributor_keys, recipient_keys, delay);
        let reducers = Vec::from_iter(plan.expect("the reduction is valid").iter().map(|it| it.0));
        let step_count = model.cells[0].step_scripts.len() + delay as usize;
        let mut add_sends = |senders: &[ActorId], recipients: &[ActorId], turn_count: usize| {
            for &sender in senders {
                for &recipient in recipients {
                    *self.pair_bytes.entry((sender, recipient)).or_default() +=
                        turn_count * UNPADDED_MESSAGE_BYTES;
                    *self.max_script_bytes.entry(sender).or_default() += UNPADDED_MESSAGE_BYTES;
                }
            }
        };
        add_sends(&[DRIVER], &reducers, 1);
        add_sends(&contributors, &reducers, step_count);
        add_sends(&reducers, &[&reducers[..], &recipients].concat(), step_count);
    }
}
