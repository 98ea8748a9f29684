//! Long entries, which a write takes from their own buffers.

use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate::journal::Damage;
use crate::journal::batch::HEADER_BYTES;
use crate::journal::body::{
    FRAGMENT_PREFIX_BYTES, MIN_PADDED_BYTES, PADDED_OVERHEAD_BYTES, compute_checksum,
};

/// Stores every queued entry as the disk thread does. Returns the number of bytes that were copied.
fn store_slices(disk: &mut MemoryDisk, journal: &mut Journal) -> usize {
    let mut copied_bytes = 0;
    while let Some(write) = journal.poll_write() {
        disk.store_sectors(&write, |_| false);
        let mut allocation = vec![0xee; write.get_length() + SECTOR_BYTES];
        let start = allocation.as_ptr().addr().wrapping_neg() % SECTOR_BYTES;
        let buffer_range = allocation.as_ptr_range();
        let mut offset = write.offset as usize;
        for slice in write.encode_slices(&mut allocation[start..]) {
            assert_eq!((slice.as_ptr().addr() % SECTOR_BYTES, slice.len() % SECTOR_BYTES), (0, 0));
            disk.files[write.segment as usize][offset..][..slice.len()].copy_from_slice(&slice);
            offset += slice.len();
            copied_bytes += if buffer_range.contains(&slice.as_ptr()) { slice.len() } else { 0 };
        }
        assert_eq!(offset, write.offset as usize + write.get_length());
        journal.handle_synced();
    }
    copied_bytes
}

proptest! {
    #![proptest_config(build_proptest_config(300))]

    #[test]
    fn entries_of_any_parts_and_addresses_are_recovered(
        entries in vec((vec((0..600_usize, prop_oneof![0..1100_usize, 15_000..40_000_usize]), 0..4), any::<bool>()), 1..8),
        segment_blocks in 4..40_usize,
    ) {
        let (mut disk, mut journal) = MemoryDisk::create(segment_blocks);
        let (source, mut expected) = (build_entry(0, 41_000), Entries::new());
        for (ranges, has_checksum) in entries {
            let parts: Vec<_> = ranges.iter().map(|&(start, length)| source.slice(start..start + length)).collect();
            let checksum = has_checksum.then(|| compute_checksum(&parts));
            expected.push((journal.append_with_checksum(parts.clone(), checksum), parts.concat().into()));
        }
        store_slices(&mut disk, &mut journal);
        prop_assert!(disk.recover_entries().unwrap() == expected);
    }
}

#[test]
fn a_long_part_is_copied_neither_by_its_write_nor_by_recovery() {
    let (mut disk, mut journal) = MemoryDisk::create(512);
    journal.append([Bytes::from("header"), build_entry(0, 1 << 20).slice(7..)]);
    assert!(store_slices(&mut disk, &mut journal) < 2 * BLOCK_BYTES);
    let files = disk.read_files();
    let (_, entries) = Journal::recover(NODE_ID, BLOCK_BYTES, files.clone()).unwrap();
    assert!(files[0].as_ptr_range().contains(&entries[0].1.as_ptr()));
}

#[test]
fn a_bit_flip_in_any_byte_of_a_padded_fragment_is_damage() {
    let (mut disk, mut journal) = MemoryDisk::create(6);
    for entry in [build_entry(0, MIN_PADDED_BYTES), build_entry(1, 10)] {
        journal.append([entry]);
        store_slices(&mut disk, &mut journal);
    }
    let expected = Damage::CorruptBatch { number: 0, segment: 0, offset: 0 };
    for index in 0..FRAGMENT_PREFIX_BYTES + PADDED_OVERHEAD_BYTES + MIN_PADDED_BYTES {
        let bit_count = if index < 12 { 8 } else { 1 };
        for bit in 0..bit_count {
            let mut disk = disk.clone();
            disk.files[0][HEADER_BYTES + index] ^= 1 << bit;
            assert_eq!(disk.recover_entries(), Err(expected.into()), "byte {index}, bit {bit}");
        }
    }
}
