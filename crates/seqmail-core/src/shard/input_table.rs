//! A shard's received messages, stored by recipient.
//!
//! An actor that gets several messages for each record has a *row*: blocks of one arena, to which its
//! messages are appended as their frames arrive. A turn then reads adjacent memory, and no frame
//! outlives its call. The table decides only where bytes are, so it takes no part in pair order.

mod arena;

use self::arena::{Arena, ArenaWriter, LINE_BYTES, SEGMENT_LINES};
use crate::id::Slot;
use crate::prefetch::prefetch_all;

/// A longer message stays in its section, where its recipients share it.
pub(super) const MAX_ROW_MESSAGE_BYTES: usize = MAX_MESSAGE_LINES * LINE_BYTES;
const MAX_MESSAGE_LINES: usize = 16;
const BLOCK_LINES: u32 = 32;
const BLOCK_BYTES: usize = BLOCK_LINES as usize * LINE_BYTES;

const _: () = assert!(SEGMENT_LINES.is_multiple_of(BLOCK_LINES as usize));

const ROW_FLAG: u32 = 1 << 31;
const STEP_ACTOR_FLAG: u32 = 1 << 30;
const LINE_MASK: u32 = (1 << 26) - 1;

#[derive(Default)]
pub(super) struct InputTable {
    arena: Arena,
    /// By slot. It is all that an arriving message reads of its recipient, so it must be small.
    cursors: Vec<Cursor>,
    blocks: Blocks,
}

/// Where a message is: an offset in its section's bytes, or lines of the table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Location(u32);

/// Two flags, and the row's next line. At the start of a block, the row has no open one.
#[derive(Clone, Copy)]
struct Cursor(u32);

#[derive(Default)]
struct Blocks {
    /// For each block, the lines that have been freed or skipped since it was opened.
    freed_line_counts: Vec<u8>,
    /// One bit for each block. The lowest is taken first, so that the arena can shrink after a burst.
    free_masks: Vec<u64>,
    /// The masks before this index are 0.
    first_mask_index: usize,
    max_count: usize,
}

/// Appends messages to rows.
pub(super) struct RowWriter<'a> {
    arena: ArenaWriter<'a>,
    cursors: &'a mut [Cursor],
    blocks: &'a mut Blocks,
}

impl Location {
    /// No section has 2 GiB.
    #[inline(always)]
    pub const fn from_offset(offset: u32) -> Self {
        Self(offset & !ROW_FLAG)
    }

    /// Returns `None` for a message in a row.
    #[inline(always)]
    pub fn get_offset(self) -> Option<u32> {
        (self.0 & ROW_FLAG == 0).then_some(self.0)
    }

    #[inline(always)]
    fn from_lines(first_line: u32, line_count: u32) -> Self {
        Self(ROW_FLAG | first_line << 4 | (line_count - 1))
    }

    /// Returns the first line and the number of lines.
    #[inline(always)]
    fn get_lines(self) -> (u32, u32) {
        (self.0 >> 4 & LINE_MASK, (self.0 & 15) + 1)
    }
}

impl Cursor {
    #[inline(always)]
    fn is_step_actor(self) -> bool {
        self.0 & STEP_ACTOR_FLAG != 0
    }

    #[inline(always)]
    fn get_line(self) -> u32 {
        self.0 & LINE_MASK
    }

    #[inline(always)]
    fn count_free_lines(self) -> u32 {
        self.0.wrapping_neg() % BLOCK_LINES
    }
}

impl InputTable {
    /// Beyond `max_bytes`, messages stay in their sections.
    pub fn set_max_bytes(&mut self, max_bytes: usize) {
        let max_count = (LINE_MASK / BLOCK_LINES) as usize;
        self.blocks.max_count = max_bytes.div_ceil(BLOCK_BYTES).min(max_count);
    }

    /// Adds the actor of the next slot, without a row.
    pub fn add_actor(&mut self, is_step_actor: bool) {
        self.cursors.push(Cursor(if is_step_actor { STEP_ACTOR_FLAG } else { 0 }));
    }

    #[inline(always)]
    pub fn is_step_actor(&self, slot: Slot) -> bool {
        self.cursors[slot].is_step_actor()
    }

    #[inline]
    pub fn open_row(&mut self, slot: Slot) {
        self.cursors[slot].0 |= ROW_FLAG;
    }

    /// The row's messages stay valid until they are freed.
    pub fn close_row(&mut self, slot: Slot) {
        let cursor = &mut self.cursors[slot];
        self.blocks.close_block(*cursor);
        cursor.0 &= STEP_ACTOR_FLAG;
    }

    /// `message_count` is about the number of messages that will be appended.
    #[inline]
    pub fn start_writing(&mut self, message_count: usize) -> RowWriter<'_> {
        if size_of_val(&self.cursors[..]) <= message_count * LINE_BYTES {
            prefetch_all(&self.cursors);
        }
        let Self { arena, cursors, blocks } = self;
        RowWriter { arena: arena.start_writing(), cursors, blocks }
    }

    /// Returns the encoded message at `location`, which is in a row, and the rest of its last line.
    #[inline(always)]
    pub fn get_lines(&self, location: Location) -> &[u8] {
        let (first_line, line_count) = location.get_lines();
        self.arena.get_lines(first_line as usize, line_count as usize)
    }

    /// Call once for each message. It ignores one that is not in a row.
    #[inline(always)]
    pub fn free_message(&mut self, location: Location) {
        if location.get_offset().is_none() {
            let (first_line, line_count) = location.get_lines();
            self.blocks.free_lines(first_line, line_count);
        }
    }

    /// Frees the memory after the last block that is in use.
    pub fn shrink_arena(&mut self) {
        let Blocks { freed_line_counts, free_masks, first_mask_index, .. } = &mut self.blocks;
        while let Some(block) = freed_line_counts.len().checked_sub(1)
            && free_masks[block / 64] & 1 << (block % 64) != 0
        {
            free_masks[block / 64] ^= 1 << (block % 64);
            freed_line_counts.pop();
        }
        free_masks.truncate(freed_line_counts.len().div_ceil(64));
        *first_mask_index = 0;
        self.arena.truncate(freed_line_counts.len() * BLOCK_LINES as usize);
    }
}

impl RowWriter<'_> {
    #[inline(always)]
    pub fn is_step_actor(&self, slot: Slot) -> bool {
        self.cursors[slot].is_step_actor()
    }

    /// Appends the message that is the first `length` bytes of `source`. Returns `None` if the
    /// actor has no row, the message is too long or the table is full.
    #[inline(always)]
    pub fn append_message(&mut self, slot: Slot, source: &[u8], length: usize) -> Option<Location> {
        let cursor = &mut self.cursors[slot];
        if cursor.0 & ROW_FLAG == 0 || length > MAX_ROW_MESSAGE_BYTES {
            return None;
        }
        let line_count = length.div_ceil(LINE_BYTES) as u32;
        if cursor.count_free_lines() < line_count {
            let block = self.blocks.take_block(&mut self.arena)?;
            self.blocks.close_block(*cursor);
            cursor.0 = cursor.0 & !LINE_MASK | (block * BLOCK_LINES);
        }
        let first_line = cursor.get_line();
        cursor.0 += line_count;
        self.arena.write_lines(first_line as usize, line_count as usize, source);
        Some(Location::from_lines(first_line, line_count))
    }
}

impl Blocks {
    #[inline]
    fn take_block(&mut self, arena: &mut ArenaWriter<'_>) -> Option<u32> {
        while let Some(mask) = self.free_masks.get_mut(self.first_mask_index) {
            if *mask != 0 {
                let block = self.first_mask_index as u32 * 64 + mask.trailing_zeros();
                *mask &= *mask - 1;
                return Some(block);
            }
            self.first_mask_index += 1;
        }
        let block = self.freed_line_counts.len();
        (block < self.max_count).then(|| {
            arena.reserve_lines((block + 1) * BLOCK_LINES as usize);
            self.freed_line_counts.push(0);
            self.free_masks.resize(block / 64 + 1, 0);
            block as u32
        })
    }

    /// Skips the lines that the row has left in its open block.
    #[inline(always)]
    fn close_block(&mut self, cursor: Cursor) {
        if let line_count @ 1.. = cursor.count_free_lines() {
            self.free_lines(cursor.get_line(), line_count);
        }
    }

    #[inline(always)]
    fn free_lines(&mut self, first_line: u32, line_count: u32) {
        let block = (first_line / BLOCK_LINES) as usize;
        let freed_count = &mut self.freed_line_counts[block];
        *freed_count += line_count as u8;
        if u32::from(*freed_count) >= BLOCK_LINES {
            assert_eq!(
                u32::from(*freed_count),
                BLOCK_LINES,
                "block {block} has a line freed twice"
            );
            *freed_count = 0;
            self.free_masks[block / 64] |= 1 << (block % 64);
            self.first_mask_index = self.first_mask_index.min(block / 64);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn build_table(actor_count: u32, max_bytes: usize) -> InputTable {
        let mut table = InputTable::default();
        table.set_max_bytes(max_bytes);
        for slot in (0..actor_count).map(Slot) {
            table.add_actor(slot.0 % 2 == 0);
            table.open_row(slot);
        }
        table
    }

    fn append_message(table: &mut InputTable, slot: Slot, message: &[u8]) -> Option<Location> {
        table.start_writing(1).append_message(slot, message, message.len())
    }

    #[test]
    fn interleaved_messages_are_adjacent_in_their_rows() {
        let mut table = build_table(2, 1 << 20);
        let locations = [0, 1, 0, 1].map(|slot| append_message(&mut table, Slot(slot), &[7; 208]));
        let expected = [0, 32, 4, 36].map(|line| Some(Location::from_lines(line, 4)));
        assert_eq!(locations, expected);
    }

    #[test]
    fn message_is_refused_without_a_row_or_a_block_and_if_it_is_long() {
        let mut table = build_table(3, BLOCK_BYTES);
        table.close_row(Slot(2));
        assert_eq!(append_message(&mut table, Slot(2), &[0; 8]), None);
        assert_eq!(append_message(&mut table, Slot(0), &[0; MAX_ROW_MESSAGE_BYTES + 1]), None);
        let location = append_message(&mut table, Slot(0), &[0; MAX_ROW_MESSAGE_BYTES]).unwrap();
        table.close_row(Slot(0));
        assert_eq!(append_message(&mut table, Slot(1), &[0; 8]), None);
        table.free_message(location);
        assert!(append_message(&mut table, Slot(1), &[0; 8]).is_some());
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

        #[test]
        fn messages_stay_intact_until_they_are_freed_and_no_block_leaks(
            operations in prop::collection::vec((0..10_u8, 0..4_u32, 8..=1100_usize), 0..600),
            block_count in 1..100_usize,
        ) {
            let mut table = build_table(4, block_count * BLOCK_BYTES);
            let mut stored = Vec::<(Location, Vec<u8>)>::new();
            for (number, (kind, slot, length)) in operations.into_iter().enumerate() {
                match kind {
                    0 => (table.close_row(Slot(slot)), table.open_row(Slot(slot))).0,
                    1 => table.shrink_arena(),
                    2..5 if !stored.is_empty() => {
                        table.free_message(stored.swap_remove(length % stored.len()).0)
                    }
                    _ => {
                        let message: Vec<_> = (number..).take(length).map(|it| it as u8).collect();
                        let location = append_message(&mut table, Slot(slot), &message);
                        stored.extend(location.map(|location| (location, message)));
                    }
                }
                for (location, message) in &stored {
                    prop_assert!(table.get_lines(*location).starts_with(message));
                }
                prop_assert!(table.arena.get_line_count() < block_count * BLOCK_LINES as usize + SEGMENT_LINES);
            }
            stored.into_iter().for_each(|(location, _)| table.free_message(location));
            (0..4).for_each(|slot| table.close_row(Slot(slot)));
            table.shrink_arena();
            prop_assert_eq!(table.arena.get_line_count(), 0);
        }
    }
}
