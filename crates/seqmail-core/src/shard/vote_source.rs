//! Records which kind of turn has voted, and to which groups an actor has sent.

use super::ShardHost;
use crate::id::CLIENT_GROUP;
use crate::image::{ShardLog, Slot};
use crate::turn::{SendSource, Turn, VoteSource};

impl ShardHost {
    /// Call before the turn's receipts are recorded.
    #[inline]
    pub(super) fn record_vote_source(&self, slot: Slot, turn: &Turn, log: &mut ShardLog) {
        if let Some(vote_end) = turn.context.numbering.vote_end {
            log.record_vote_summary(slot, |summary| {
                summary.source = Some(match turn.timer {
                    Some(_) => VoteSource::Timer,
                    None if turn.is_step => VoteSource::Step,
                    None => VoteSource::Mixed,
                });
                summary.vote_end = summary.vote_end.max(if turn.is_step { 0 } else { vote_end });
            });
        }
        self.record_recipient_groups(slot, turn, log);
    }

    /// Records whether the sends to each group are votes, which later code may not know.
    #[inline]
    fn record_recipient_groups(&self, slot: Slot, turn: &Turn, log: &mut ShardLog) {
        let runs = turn.context.recipients.chunk_by(|left, right| left.group == right.group);
        for recipient_group in runs.map(|run| run[0].group).filter(|it| *it != CLIENT_GROUP) {
            let actor = &log.image.actors[slot as usize];
            let entries = &actor.get_vote_history().send_sources;
            if entries.iter().all(|entry| entry.recipient_group != recipient_group) {
                let entry = SendSource {
                    recipient_group,
                    source: VoteSource::Mixed,
                    sender_key: 0,
                    has_other_senders: false,
                    is_vote: self.application.is_vote(actor.id.group, recipient_group),
                    send_count: 0,
                };
                log.record_send_source(slot, entry);
            }
        }
        let (mailbox, actor) =
            (&self.cells[slot as usize].mailbox, &log.image.actors[slot as usize]);
        let mut senders = (mailbox.envelopes.range(..mailbox.handled_count as usize))
            .map(|envelope| actor.inbound.get_peer(envelope.pair_index as usize));
        if !actor.has_vote_history() && senders.any(|sender| sender.group != CLIENT_GROUP) {
            log.record_empty_history(slot);
        }
    }
}
