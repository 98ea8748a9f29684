//! The received and parked bytes that a shard's envelopes refer to.

use std::ops::Index;

use bytes::Bytes;
use slab::Slab;

use super::inbox::Origin;
use super::mailbox::SectionKey;
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Sections {
    sections: Slab<Section>,
    /// By key. It is all that a turn reads for each message, so it is kept apart.
    headers: Vec<SectionHeader>,
    /// Those whose last reference has just gone.
    finished: Vec<SectionKey>,
}

pub(super) struct Section {
    pub bytes: Bytes,
    pub origin: Origin,
    pub received_at: Instant,
}

#[derive(Clone, Copy, Default)]
struct SectionHeader {
    address: usize,
    length: u32,
    /// Envelopes, positions, deferred deliveries and duplicate holds.
    reference_count: u32,
}

impl Sections {
    pub fn get_vacant_key(&self) -> SectionKey {
        self.sections.vacant_key() as SectionKey
    }

    #[inline]
    pub fn insert(&mut self, section: Section, reference_count: u32) -> SectionKey {
        let (address, length) = (section.bytes.as_ptr().addr(), section.bytes.len() as u32);
        let key = self.sections.insert(section);
        self.headers.resize(self.headers.len().max(key + 1), SectionHeader::default());
        self.headers[key] = SectionHeader { address, length, reference_count };
        self.finished.extend((reference_count == 0).then_some(key as SectionKey));
        key as SectionKey
    }

    pub fn is_empty(&self) -> bool {
        self.sections.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Section> {
        self.sections.iter().map(|(_, section)| section)
    }

    /// Returns the address of the section's bytes for a prefetch, or 0 for an unknown key.
    #[inline(always)]
    pub fn get_address(&self, key: SectionKey) -> usize {
        self.headers.get(key as usize).map_or(0, |header| header.address)
    }

    /// Whether `bytes` are the section's own, and not a copy.
    #[inline(always)]
    pub fn has_bytes(&self, key: SectionKey, bytes: &[u8]) -> bool {
        let header = &self.headers[key as usize];
        header.address == bytes.as_ptr().addr() && header.length as usize == bytes.len()
    }

    #[inline(always)]
    pub fn add_references(&mut self, key: SectionKey, count: u32) {
        self.headers[key as usize].reference_count += count;
    }

    #[inline(always)]
    pub fn release(&mut self, key: SectionKey) {
        self.release_all([key].into_iter());
    }

    /// Like `release` for each of `keys`.
    #[inline(always)]
    pub fn release_all(&mut self, keys: impl Iterator<Item = SectionKey>) {
        let (headers, finished) = (&mut self.headers[..], &mut self.finished);
        keys.for_each(|key| {
            let count = &mut headers[key as usize].reference_count;
            *count -= 1;
            if *count == 0 {
                finished.push(key);
            }
        });
    }

    /// Removes a section that has no reference left.
    #[inline(always)]
    pub fn pop_finished(&mut self) -> Option<Section> {
        self.finished.pop().map(|key| self.sections.remove(key as usize))
    }
}

impl Index<usize> for Sections {
    type Output = Section;

    #[inline(always)]
    fn index(&self, key: usize) -> &Section {
        &self.sections[key]
    }
}
