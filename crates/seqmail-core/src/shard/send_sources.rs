//! Records what has caused a turn's sends, by which the finish distinguishes input from feedback.

use smallvec::{SmallVec, smallvec};

use super::ShardHost;
use crate::id::{ActorId, CLIENT_GROUP, GroupId};
use crate::image::{ShardLog, Slot};
use crate::turn::{SendSource, Turn, VoteSource};

/// Each kind of input of a turn, with the key of its last sender.
type TurnSources = SmallVec<[(VoteSource, u64); 2]>;

impl ShardHost {
    /// Call before the turn's receipts are recorded.
    #[inline]
    pub(super) fn record_vote_source(&self, slot: Slot, turn: &Turn, log: &mut ShardLog) {
        let mut groups = SmallVec::<[GroupId; 4]>::new();
        for recipients in turn.context.recipients.chunk_by(|left, right| left.group == right.group)
        {
            let group = recipients[0].group;
            if group != CLIENT_GROUP && !groups.contains(&group) {
                groups.push(group);
            }
        }
        if groups.is_empty() {
            if !log.image.actors[slot as usize].has_vote_history()
                && self.iter_senders(slot, log).any(|sender| sender.group != CLIENT_GROUP)
            {
                log.record_empty_history(slot);
            }
            return;
        }
        let sources = self.list_turn_sources(slot, turn, log);
        log.record_vote_summary(slot, |summary| {
            if let Some(vote_end) = turn.context.numbering.vote_end {
                summary.source = match select_sources(&sources, |it| summary.source == Some(it))[..]
                {
                    [(source, _)] => Some(source),
                    _ => Some(VoteSource::Mixed),
                };
                summary.vote_end = summary.vote_end.max(if turn.is_step { 0 } else { vote_end });
            }
        });
        for group in groups {
            self.record_group_sources(slot, group, &sources, turn, log);
            if !turn.is_step {
                self.record_non_step_sends(slot, group, turn, log);
            }
        }
    }

    /// Counts the ordinary messages that an actor with a step handler sends outside its steps.
    fn record_non_step_sends(
        &self,
        slot: Slot,
        recipient_group: GroupId,
        turn: &Turn,
        log: &mut ShardLog,
    ) {
        let (actor, application) = (&log.image.actors[slot as usize], &self.application);
        if application.get_voter_groups(actor.id.group).is_empty()
            || application.is_vote(actor.id.group, recipient_group)
        {
            return;
        }
        let old_count = (actor.get_vote_history().send_sources.iter())
            .find(|entry| entry.get_key() == (recipient_group, VoteSource::Mixed))
            .map_or(0, |entry| entry.send_count);
        let entry = SendSource {
            recipient_group,
            source: VoteSource::Mixed,
            sender_key: 0,
            has_other_senders: false,
            is_vote: false,
            send_count: old_count.saturating_add(compute_fan_out(turn, recipient_group, 1)),
        };
        log.record_send_source(slot, entry);
    }

    fn record_group_sources(
        &self,
        slot: Slot,
        recipient_group: GroupId,
        sources: &TurnSources,
        turn: &Turn,
        log: &mut ShardLog,
    ) {
        let id = log.image.actors[slot as usize].id;
        let find_entry = |log: &ShardLog, source| {
            let entries = &log.image.actors[slot as usize].get_vote_history().send_sources;
            entries.iter().copied().find(|entry| entry.get_key() == (recipient_group, source))
        };
        for (source, sender_key) in select_sources(sources, |it| find_entry(log, it).is_some()) {
            let old_entry = find_entry(log, source);
            let is_other_sender = |sender: ActorId| {
                source == VoteSource::ActorMessages(sender.group) && sender.key != sender_key
            };
            let is_in_turn = |sender| self.iter_senders(slot, log).any(|other| other == sender);
            let current_entry = old_entry.filter(|it| it.get_sender().is_none_or(is_in_turn));
            let mut entry = current_entry.unwrap_or_else(|| SendSource {
                recipient_group,
                source,
                sender_key,
                has_other_senders: old_entry.is_some()
                    || self.iter_senders(slot, log).any(is_other_sender),
                is_vote: self.application.is_vote(id.group, recipient_group),
                send_count: old_entry.map_or(0, |it| it.send_count),
            });
            if let VoteSource::ActorMessages(group) = source {
                let senders = self.iter_senders(slot, log).filter(|sender| sender.group == group);
                let fan_out = compute_fan_out(turn, recipient_group, senders.count());
                entry.send_count = entry.send_count.max(fan_out);
            }
            // A series of messages to itself has the cause of its first.
            let is_continuation = recipient_group == id.group && entry.get_sender() == Some(id);
            if old_entry != Some(entry) && !is_continuation {
                log.record_send_source(slot, entry);
            }
        }
    }

    fn list_turn_sources(&self, slot: Slot, turn: &Turn, log: &ShardLog) -> TurnSources {
        if turn.timer.is_some() {
            return smallvec![(VoteSource::Timer, 0)];
        } else if turn.is_step {
            return smallvec![(VoteSource::Step, 0)];
        }
        let mut sources = TurnSources::new();
        for ActorId { group, key } in self.iter_senders(slot, log).rev() {
            let (source, key) = match group {
                CLIENT_GROUP => (VoteSource::ClientMessages, 0),
                _ => (VoteSource::ActorMessages(group), key),
            };
            if sources.iter().all(|(other, _)| *other != source) {
                sources.push((source, key));
            }
        }
        sources
    }

    /// Returns the sender of each message that the turn has handled.
    fn iter_senders(&self, slot: Slot, log: &ShardLog) -> impl DoubleEndedIterator<Item = ActorId> {
        let (mailbox, actor) =
            (&self.cells[slot as usize].mailbox, &log.image.actors[slot as usize]);
        (mailbox.envelopes.range(..mailbox.handled_count as usize))
            .map(|envelope| actor.inbound.get_peer(envelope.pair_index as usize))
    }
}

/// Returns the turn's most sends to one actor of `group`, divided by `message_count` and rounded up.
fn compute_fan_out(turn: &Turn, group: GroupId, message_count: usize) -> u32 {
    let keys = turn.context.recipients.iter().filter(|it| it.group == group).map(|it| it.key);
    if turn.context.recipients.len() <= message_count || keys.clone().is_sorted_by(u64::lt) {
        return 1;
    }
    let mut keys: SmallVec<[u64; 32]> = keys.collect();
    keys.sort_unstable();
    let count = keys.chunk_by(u64::eq).map(<[u64]>::len).max().unwrap_or(0);
    count.div_ceil(message_count).try_into().unwrap_or(u32::MAX)
}

/// Returns the `sources` that are known to cause such a send, or all if none is. So an unrelated
/// message has no effect, whether or not it shares a turn with the cause.
fn select_sources(sources: &TurnSources, is_known: impl Fn(VoteSource) -> bool) -> TurnSources {
    let has_known = sources.len() > 1 && sources.iter().any(|(source, _)| is_known(*source));
    sources.iter().copied().filter(|(source, _)| !has_known || is_known(*source)).collect()
}
