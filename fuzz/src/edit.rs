//! Changes to valid bytes.

use arbitrary::Arbitrary;
use seqmail_core::format::codec::{Reader, Writer};

#[derive(Arbitrary, Debug)]
pub struct Edit {
    /// Modulo the length.
    offset: u16,
    kind: EditKind,
}

#[derive(Arbitrary, Debug)]
enum EditKind {
    SetByte(u8),
    /// Reaches the neighboring index, epoch, shard or enum variant.
    AddToVarint(i8),
    /// Sets the varint to `u64::MAX` shifted right by this many bytes, modulo 8.
    SetVarintLimit(u8),
    ClearVarint,
    Insert(Vec<u8>),
    Remove(u8),
    Repeat(u8),
    Truncate,
}

impl Edit {
    pub fn apply(&self, bytes: &mut Vec<u8>) {
        self.apply_shifted(bytes, 0);
    }

    /// Moves the edit forward to the first offset at which it changes `bytes` into something that
    /// `is_valid`. Changes nothing if there is none nearby.
    pub fn apply_valid(&self, bytes: &mut Vec<u8>, is_valid: fn(&[u8]) -> bool) {
        const MAX_SHIFT: usize = 64;
        for shift in 0..bytes.len().min(MAX_SHIFT) {
            let mut edited = bytes.clone();
            self.apply_shifted(&mut edited, shift);
            if edited != *bytes && is_valid(&edited) {
                *bytes = edited;
                return;
            }
        }
    }

    fn apply_shifted(&self, bytes: &mut Vec<u8>, shift: usize) {
        let start = (usize::from(self.offset) + shift) % bytes.len().max(1);
        let get_end = |length: u8| bytes.len().min(start + usize::from(length));
        let replace_varint = |change: &dyn Fn(u64) -> u64| {
            let mut reader = Reader::with_offset(bytes, start);
            let mut replacement = Vec::new();
            replacement.write_varint(change(reader.read_varint().unwrap_or_default()));
            (reader.get_offset(), replacement)
        };
        let (end, replacement) = match self.kind {
            EditKind::SetByte(byte) => (get_end(1), vec![byte]),
            EditKind::AddToVarint(addend) => {
                replace_varint(&|value| value.wrapping_add_signed(i64::from(addend) % 5))
            }
            EditKind::SetVarintLimit(shift) => replace_varint(&|_| u64::MAX >> (shift % 8 * 8)),
            EditKind::ClearVarint => replace_varint(&|_| 0),
            EditKind::Insert(ref inserted) => (start, inserted.clone()),
            EditKind::Remove(length) => (get_end(length), Vec::new()),
            EditKind::Repeat(length) => (start, bytes[start..get_end(length)].to_vec()),
            EditKind::Truncate => (bytes.len(), Vec::new()),
        };
        bytes.splice(start..end, replacement);
    }
}

pub fn apply_edits(edits: &[Edit], mut bytes: Vec<u8>) -> Vec<u8> {
    edits.iter().for_each(|edit| edit.apply(&mut bytes));
    bytes
}
