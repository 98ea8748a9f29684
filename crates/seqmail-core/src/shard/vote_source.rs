//! Records which kind of turn has voted.

use super::ShardHost;
use crate::id::Slot;
use crate::image::ShardLog;
use crate::turn::{Turn, VoteSource};

impl ShardHost {
    #[inline]
    pub(super) fn record_vote_source(&self, slot: Slot, turn: &Turn, log: &mut ShardLog) {
        if let Some(vote_end) = turn.context.numbering.vote_end {
            log.record_vote_summary(slot, |summary| {
                summary.source = Some(match turn.timer {
                    Some(_) => VoteSource::Timer,
                    None if turn.is_step => VoteSource::Step,
                    None => VoteSource::Messages,
                });
                summary.vote_end = summary.vote_end.max(if turn.is_step { 0 } else { vote_end });
            });
        }
    }
}
