//! Bounds what concurrent turns add to a full outbox.
//!
//! A turn may use the room that it has seen at its start, which other turns may have filled by its end.
//! Once such turns have added the limit again, further ones are undone. They run again without room,
//! and so wait for it or are refused.

use std::collections::VecDeque;

use crate::config::Limits;
use crate::id::Slot;
use crate::image::ShardLog;
use crate::turn::Turn;

use super::SendCredit;

#[derive(Default)]
pub(super) struct OutboxExcess {
    /// What has been added since a turn last ended with room.
    byte_count: usize,
    /// The first of `undone_slots` has exceeded the limit since then. It may once, so that none starves.
    has_exemption_ended: bool,
    /// The actors whose turns were undone, oldest first.
    undone_slots: VecDeque<Slot>,
}

impl OutboxExcess {
    /// Whether to undo those of a batch's `turns` that have used their room.
    #[inline]
    pub fn should_undo(&mut self, turns: &[Turn], limits: &Limits, log: &ShardLog) -> bool {
        if log.get_outbox_bytes() < limits.shard_outbox_bytes && self.undone_slots.is_empty() {
            (self.byte_count, self.has_exemption_ended) = (0, false);
            return false;
        }
        self.charge_turns(turns, limits, log)
    }

    #[cold]
    fn charge_turns(&mut self, turns: &[Turn], limits: &Limits, log: &ShardLog) -> bool {
        let has_slot = |slot: &Slot| turns.iter().any(|turn| turn.owner.slot == *slot);
        let sent_bytes = turns.iter().map(Turn::get_used_room_bytes).sum::<usize>();
        let (admission, shard) = (turns[0].context.get_admission(), turns[0].owner.shard);
        if SendCredit::new(admission, limits, shard, log).outbox_bytes > 0 {
            (self.byte_count, self.has_exemption_ended) = (0, false);
        } else if sent_bytes == 0 {
            return false;
        } else if self.byte_count < limits.shard_outbox_bytes {
            self.byte_count += sent_bytes;
        } else if !self.has_exemption_ended && self.undone_slots.front().is_some_and(has_slot) {
            self.has_exemption_ended = true;
        } else {
            let slot = turns[0].owner.slot;
            self.undone_slots.extend((!self.undone_slots.contains(&slot)).then_some(slot));
            return true;
        }
        self.undone_slots.retain(|slot| !has_slot(slot));
        false
    }
}
