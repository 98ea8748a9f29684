//! Tells the messages that wait for held steps from those that are only unhandled so far.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seqmail_core::id::CLIENT_GROUP;
use serde::{Deserialize, Serialize};

use crate::{Activity, ActorId, Backlog, Client, ClientError, RunLimits};

/// A handled message looks queued until its receipt is recorded, and room takes time to reach a sender.
const MIN_BLOCKED_TIME: Duration = Duration::from_secs(1);

/// What waits for room that only steps can make. It is stored in run directories.
#[doc(hidden)]
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BlockedWork {
    /// The sender, the recipient and the number of the last message.
    queues: BTreeSet<(ActorId, ActorId, u64)>,
    retrying_actors: BTreeSet<ActorId>,
}

impl BlockedWork {
    /// Returns an actor that has received a message or set a timer since `earlier`. Of the clients'
    /// messages, only those of a sender that `is_own` count, and without `earlier` nothing else does.
    pub fn find_new_recipient(
        &self,
        earlier: Option<&Self>,
        is_own: impl Fn(ActorId) -> bool,
    ) -> Option<ActorId> {
        let queues = self.queues.iter().filter(|queue @ (sender, ..)| match earlier {
            _ if sender.group == CLIENT_GROUP && !is_own(*sender) => false,
            Some(earlier) => !earlier.queues.contains(queue),
            None => sender.group == CLIENT_GROUP,
        });
        let timers = earlier.map(|it| self.retrying_actors.difference(&it.retrying_actors));
        queues
            .map(|(_, recipient, _)| recipient)
            .chain(timers.into_iter().flatten())
            .next()
            .copied()
    }
}

impl From<&Backlog> for BlockedWork {
    fn from(backlog: &Backlog) -> Self {
        let queues = backlog.last_sequences.iter();
        Self {
            queues: queues.map(|(&(sender, recipient), &last)| (sender, recipient, last)).collect(),
            retrying_actors: backlog.retrying_actors.iter().copied().collect(),
        }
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
        if stall_time < MIN_BLOCKED_TIME {
            return Ok(false);
        }
        let actors =
            backlog.iter_actors_with_messages().chain(backlog.iter_actors_with_steps(limits));
        let mut senders: BTreeMap<_, _> = actors.map(|actor| (actor, Vec::new())).collect();
        for queue in &backlog.messages {
            senders.entry(queue.recipient).or_default().push(queue.sender);
        }
        for (actor, senders) in senders {
            if !self.is_waiting_for_room(actor, &senders)? {
                return Ok(false);
            }
        }
        Ok(true)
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
