//! Tells the messages that wait for held steps from those that are only unhandled so far.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use seqmail_core::id::CLIENT_GROUP;
use serde::{Deserialize, Serialize};

use crate::{Activity, ActorId, Backlog, Client, ClientError, HeldSenders, Queue, RunLimits};

/// A handled message looks queued until its receipt is recorded, and room takes time to reach a sender.
const MIN_BLOCKED_TIME: Duration = Duration::from_secs(1);

/// What waits for room that only steps can make. It is stored in run directories.
#[doc(hidden)]
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BlockedWork {
    /// The sender, the recipient and the number of the last message.
    queues: BTreeSet<(ActorId, ActorId, u64)>,
    retrying_actors: BTreeSet<ActorId>,
    /// See [`Backlog::retries`]. Empty in format version 4.
    #[serde(default)]
    retries: BTreeSet<(ActorId, ActorId)>,
}

/// The layout of [`BlockedWork`] in the input logs of format version 4.
#[doc(hidden)]
#[derive(Deserialize)]
pub struct BlockedWorkVersion4(BTreeSet<(ActorId, ActorId, u64)>, BTreeSet<ActorId>);

impl BlockedWork {
    /// Returns an actor that has received a message or set a timer since `earlier`. Of the clients'
    /// messages, only those of a sender that `is_own` count, and without `earlier` nothing else does.
    pub fn find_new_recipient(
        &self,
        earlier: Option<&Self>,
        is_own: impl Fn(ActorId) -> bool,
    ) -> Option<ActorId> {
        // They handle nothing of the pause, and run only after the restore of an older checkpoint.
        let mut earlier_relays = earlier.map(Self::list_relays).unwrap_or_default();
        // Format version 4 has not held these either, so they send until the hook's replay does.
        if let Some(earlier) = earlier.filter(|earlier| earlier.retries.is_empty()) {
            earlier_relays.extend(&earlier.retrying_actors);
        }
        let queues = self.queues.iter().filter(|queue @ (sender, ..)| match earlier {
            _ if sender.group == CLIENT_GROUP && !is_own(*sender) => false,
            Some(earlier) => !earlier.queues.contains(queue) && !earlier_relays.contains(sender),
            None => sender.group == CLIENT_GROUP,
        });
        let retries = self.retries.iter().filter(|retry @ (actor, _)| match earlier {
            Some(earlier) if earlier.retries.is_empty() => !earlier.retrying_actors.contains(actor),
            Some(earlier) => !earlier.retries.contains(retry),
            None => false,
        });
        queues.map(|queue| queue.1).chain(retries.map(|retry| retry.0)).next()
    }

    /// Like `find_new_recipient`, for the actors' messages and timers since the start of the pause
    /// that holds `held`.
    pub(super) fn find_caused_recipient(&self, held: &HeldSenders) -> Option<ActorId> {
        let HeldSenders { retries, relays } = &*self.build_held_senders();
        let relays =
            relays.iter().filter(|(relay, sum)| *sum > held.relays.get(relay).unwrap_or(&0));
        let retries =
            retries.iter().filter(|(actor, recipient)| !held.has_retry(*actor, *recipient));
        relays.map(|(relay, _)| *relay).chain(retries.map(|retry| retry.0)).next()
    }

    /// Returns what a pause with this work holds.
    pub fn build_held_senders(&self) -> Arc<HeldSenders> {
        let mut held = HeldSenders::default();
        held.retries
            .extend(self.retries.iter().map(|(actor, recipient)| (*actor, Some(*recipient))));
        if self.retries.is_empty() {
            held.retries.extend(self.retrying_actors.iter().map(|actor| (*actor, None)));
        }
        for (sender, recipient, sequence) in &self.queues {
            *held.relays.entry(*recipient).or_default() +=
                if sender.group == CLIENT_GROUP { 0 } else { *sequence };
        }
        Arc::new(held)
    }

    fn list_relays(&self) -> BTreeSet<ActorId> {
        self.queues.iter().map(|(_, recipient, _)| *recipient).collect()
    }
}

impl From<&Backlog> for BlockedWork {
    fn from(backlog: &Backlog) -> Self {
        let build_queue = |queue: &Queue| {
            let sequence = backlog.last_sequences.get(&(queue.sender, queue.recipient))?;
            Some((queue.sender, queue.recipient, *sequence))
        };
        Self {
            queues: backlog.messages.iter().filter_map(build_queue).collect(),
            retrying_actors: backlog.retrying_actors.iter().copied().collect(),
            retries: backlog.retries.iter().copied().collect(),
        }
    }
}

impl From<BlockedWorkVersion4> for BlockedWork {
    fn from(BlockedWorkVersion4(queues, retrying_actors): BlockedWorkVersion4) -> Self {
        Self { queues, retrying_actors, retries: BTreeSet::new() }
    }
}

impl Client {
    /// Whether all that `limits` allows of `backlog` waits for room. `stall_time` is for how long the
    /// cuts have shown no newly handled message.
    #[doc(hidden)]
    pub fn is_backlog_blocked(
        &self,
        backlog: &Backlog,
        limits: &RunLimits,
        stall_time: Duration,
    ) -> Result<bool, ClientError> {
        let retries = backlog.retries.iter().filter(|retry| limits.allows_retry(retry.0, retry.1));
        let actors = retries.map(|retry| retry.0).chain(backlog.iter_actors_with_steps(limits));
        let mut senders: BTreeMap<_, _> = actors.map(|actor| (actor, Vec::new())).collect();
        for queue in backlog.messages.iter().filter(|it| limits.allows_messages(it.recipient)) {
            senders.entry(queue.recipient).or_default().push(queue.sender);
        }
        if senders.is_empty() || stall_time < MIN_BLOCKED_TIME {
            return Ok(senders.is_empty());
        }
        for (actor, senders) in senders {
            if !self.is_waiting_for_room(actor, &senders)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns a client without room, to which an actor of `backlog` sends that `limits` does not hold.
    pub(super) fn find_full_client(
        &self,
        backlog: &Backlog,
        limits: &RunLimits,
    ) -> Result<Option<ActorId>, ClientError> {
        let is_held =
            |actor: &ActorId| !limits.allows_messages(*actor) || !limits.allows_retries(*actor);
        let actors: BTreeSet<_> =
            backlog.iter_actors_with_messages().filter(|it| !is_held(it)).collect();
        for &client in backlog.output_counts.keys().filter(|_| !actors.is_empty()) {
            if let Some(inspection) = self.inspect(client)?.filter(|it| it.is_full_client)
                && inspection.senders.iter().any(|pair| actors.contains(&pair.sender))
            {
                return Ok(Some(client));
            }
        }
        Ok(None)
    }

    /// A held step or timer also counts as waiting. So if `senders` have messages for the actor,
    /// one of those must have arrived.
    fn is_waiting_for_room(
        &self,
        actor: ActorId,
        senders: &[ActorId],
    ) -> Result<bool, ClientError> {
        let Some(inspection) = self.inspect(actor)? else { return Ok(false) };
        let has_message = |sender: &ActorId| {
            let index = inspection.senders.binary_search_by_key(sender, |pair| pair.sender);
            index.is_ok_and(|index| inspection.senders[index].mailbox_count > 0)
        };
        Ok(inspection.activity == Activity::WaitingForRoom
            && (senders.is_empty() || senders.iter().any(has_message)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn further_message_of_a_retrying_actor_is_new_except_in_a_pause_of_version_4() {
        let [sensor, relay] = [1, 2].map(|group| ActorId { group, key: 0 });
        let build_work = |sequence| BlockedWork {
            queues: [(sensor, relay, sequence)].into(),
            retrying_actors: [sensor].into(),
            retries: [(sensor, relay)].into(),
        };
        let find_recipient = |earlier| build_work(9).find_new_recipient(Some(&earlier), |_| true);
        assert_eq!(find_recipient(build_work(5)), Some(relay));
        let BlockedWork { queues, retrying_actors, .. } = build_work(5);
        assert_eq!(find_recipient(BlockedWorkVersion4(queues, retrying_actors).into()), None);
    }
}
