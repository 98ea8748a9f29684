//! Rebuilds one replica in two passes over its journal entries.

use bytes::Bytes;

use super::{EntryHeader, Pin, is_self_contained};
use crate::format::DecodeError;
use crate::id::Position;
use crate::image::{ShardImage, StagedCopy};
use crate::journal::Lsn;

#[derive(Default)]
pub(super) struct ShardReplay {
    /// The last whole checkpoint. A replica that was removed can have entries and no checkpoint.
    pin: Option<Pin>,
    /// In the first pass, a checkpoint that lacks its last fragment, with its position.
    partial_checkpoint: Option<(Position, Pin)>,
    /// In the second pass, the checkpoint of `pin` until its last fragment.
    staged_copy: Option<StagedCopy>,
    /// The updates that were appended while `staged_copy` was written. They follow it.
    waiting_updates: Vec<StoredUpdate>,
    image: ShardImage,
}

struct StoredUpdate {
    base: Option<Position>,
    end: Position,
    operations: Bytes,
}

impl ShardReplay {
    /// Takes an entry of the first pass.
    pub fn index_entry(&mut self, lsn: Lsn, header: &EntryHeader, body: &[u8]) {
        match *header {
            EntryHeader::Update { base, .. } if is_self_contained(base) => {
                self.pin = Some(Pin { lsn, checkpoint_bytes: body.len() });
            }
            EntryHeader::Checkpoint { fragment, .. } => {
                if fragment.is_first {
                    self.partial_checkpoint =
                        Some((fragment.end, Pin { lsn, checkpoint_bytes: 0 }));
                }
                let partial = self.partial_checkpoint.take();
                let Some((end, mut pin)) = partial.filter(|(end, _)| *end == fragment.end) else {
                    return;
                };
                pin.checkpoint_bytes += body.len();
                match fragment.is_last {
                    true => self.pin = Some(pin),
                    false => self.partial_checkpoint = Some((end, pin)),
                }
            }
            _ => {}
        }
    }

    /// Takes an entry of the second pass.
    pub fn apply_entry(
        &mut self,
        lsn: Lsn,
        header: &EntryHeader,
        body: &[u8],
    ) -> Result<(), DecodeError> {
        let Some(pin) = self.pin.as_ref().filter(|pin| pin.lsn <= lsn) else { return Ok(()) };
        match *header {
            // The copy keeps the update's chunks from pinning a whole batch.
            EntryHeader::Update { base, end, .. } => {
                let operations = Bytes::copy_from_slice(body);
                self.waiting_updates.push(StoredUpdate { base, end, operations });
            }
            EntryHeader::Checkpoint { fragment, .. } => {
                if lsn == pin.lsn {
                    self.staged_copy = Some(StagedCopy::new(fragment.end));
                }
                self.staged_copy.iter_mut().try_for_each(|staged| staged.push(body))?;
                if let Some(staged) = self.staged_copy.take_if(|_| fragment.is_last) {
                    self.image = staged.finish()?;
                }
            }
            _ => {}
        }
        if self.staged_copy.is_some() {
            return Ok(());
        }
        for StoredUpdate { base, end, operations } in self.waiting_updates.drain(..) {
            if !self.image.is_base(base) {
                return Err(DecodeError("an update does not follow the previous one"));
            }
            self.image.apply_update(base, end, &operations)?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Option<(Pin, ShardImage)> {
        self.image.detach_chunks();
        Some((self.pin?, self.image))
    }
}
