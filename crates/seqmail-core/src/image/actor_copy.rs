//! Copies a shard's actors as of one record, in several passes, while turns continue.
//!
//! A node sends no heartbeat during a pass. An actor that changes before its pass is copied first.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use super::ShardImage;
use crate::checkpoint::ActorRecord;
use crate::format::client::SnapshotContent;
use crate::id::Slot;

/// Names a copy. Dropping it cancels the copy.
pub(super) struct CopyHandle(Arc<()>);

pub(super) struct ActorCopy {
    handle: Weak<()>,
    content: SnapshotContent,
    remaining_slots: Range<usize>,
    early_records: BTreeMap<Slot, ActorRecord>,
}

impl ShardImage {
    /// Until the copy ends, only the primary's `ShardLog` may change the image.
    pub(super) fn start_actor_copy(&mut self, content: SnapshotContent) -> CopyHandle {
        let handle = Arc::new(());
        self.actor_copies.push(ActorCopy {
            handle: Arc::downgrade(&handle),
            content,
            remaining_slots: 0..self.actors.len(),
            early_records: BTreeMap::new(),
        });
        CopyHandle(handle)
    }

    /// Calls `add_record` with up to `max_count` more actors. Returns `handle` if others remain.
    pub(super) fn continue_actor_copy(
        &mut self,
        handle: CopyHandle,
        max_count: usize,
        mut add_record: impl FnMut(ActorRecord),
    ) -> Option<CopyHandle> {
        let is_match = |copy: &&mut ActorCopy| copy.handle.as_ptr() == Arc::as_ptr(&handle.0);
        let copy =
            self.actor_copies.iter_mut().find(is_match).expect("the image has started the copy");
        for slot in copy.remaining_slots.by_ref().take(max_count).map(Slot::from_index) {
            let record = copy.early_records.remove(&slot);
            add_record(record.unwrap_or_else(|| self.actors[slot].build_record(copy.content)));
        }
        let handle = Some(handle).filter(|_| !copy.remaining_slots.is_empty());
        self.remove_ended_copies();
        handle
    }

    /// Call before the actor changes.
    #[cold]
    pub(super) fn copy_actor_early(&mut self, slot: Slot) {
        self.remove_ended_copies();
        for copy in
            self.actor_copies.iter_mut().filter(|it| it.remaining_slots.contains(&slot.to_index()))
        {
            let build_record = || self.actors[slot].build_record(copy.content);
            copy.early_records.entry(slot).or_insert_with(build_record);
        }
    }

    fn remove_ended_copies(&mut self) {
        self.actor_copies.retain(|copy| copy.handle.strong_count() > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::id::{ActorId, SequenceNumber};
    use crate::image::{ShardLog, ShardSnapshot};

    #[test]
    fn snapshot_in_several_passes_has_no_later_change() {
        let mut log = ShardLog::default();
        for key in 0..100 {
            let slot = log.create_actor(ActorId { group: 1, key });
            log.record_state(slot, &vec![1; 100 * key as usize]);
        }
        log.seal_record(Default::default());
        let [mut expected, mut snapshot] =
            [(); 2].map(|()| ShardSnapshot::start(&mut log, SnapshotContent::Everything));
        assert_eq!(expected.copy_actors(usize::MAX, &mut log), 100);
        for pass in 0..10 {
            let sender = ActorId { group: 2, key: pass };
            log.create_actor(sender);
            for slot in Slot::iter_range(pass as usize..100).step_by(7) {
                log.add_sender(slot, sender, SequenceNumber(5));
                log.record_state(slot, &[2; 5000]);
            }
            log.seal_record(Default::default());
            assert!(snapshot.is_copying());
            assert_eq!(snapshot.copy_actors(10, &mut log), 10);
        }
        assert!(log.image.actor_copies.is_empty());
        while !(snapshot.is_empty() && expected.is_empty()) {
            assert!(snapshot.take_part() == expected.take_part());
        }
    }
}
