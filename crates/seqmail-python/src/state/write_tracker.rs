//! Lets a save compare only the written pages of a large array. Any doubt compares all of it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::process;
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};

use seqmail::TrackedBuffer;

use super::page_table::PageTable;
use crate::write_protection::get_inner_pages;

/// Comparing less is as quick as the system call.
const MIN_TRACKED_BYTES: usize = 64 << 10;
/// Each range adds two memory mappings, of which a process has at most 65,530 by default.
const MAX_RANGE_COUNT: usize = 8192;
/// A write fault costs as much as comparing several pages.
const MAX_WRITTEN_DIVISOR: usize = 4;
/// The saves without tracking after an attempt that has not paid off. It grows with each one.
const RETRY_INTERVALS: [u16; 5] = [8, 32, 128, 512, 2048];
/// A GPU writes to pinned memory without the page table.
const GPU_PATHS: [&str; 2] = ["/dev/nvidiactl", "/dev/kfd"];

#[derive(Default)]
pub struct WriteTracker {
    /// Where the memory was at the last save.
    extent: Range<usize>,
    /// While it has one, the copy equals every page of `extent` that has not been written since.
    registration_id: Option<u64>,
    skipped_save_count: u16,
    failure_count: u8,
}

struct Registry {
    page_table: PageTable,
    process_id: u32,
    registrations: Mutex<Registrations>,
}

/// A scan clears what it reports, so each page belongs to at most one tracker. Two actors can hold
/// one array, and an array can get the memory of one that another actor has dropped.
#[derive(Default)]
struct Registrations {
    /// The end and the id of each range, by its start.
    ranges: BTreeMap<usize, (usize, u64)>,
    last_id: u64,
}

impl WriteTracker {
    /// Makes `copy`, which only this function may change, equal to `memory`.
    #[inline]
    pub fn update_copy(tracker: &mut Option<Box<Self>>, copy: &mut TrackedBuffer, memory: &[u8]) {
        if memory.len() < MIN_TRACKED_BYTES {
            *tracker = None;
            return copy.assign(memory);
        }
        let start = memory.as_ptr().addr();
        let Some(ranges) =
            tracker.get_or_insert_default().find_changes(start..start + memory.len())
        else {
            return copy.assign(memory);
        };
        for range in ranges {
            copy.assign_range(range.start - start, &memory[range.start - start..range.end - start]);
        }
    }

    /// Returns the addresses that may have changed since the last call, or `None` for all.
    fn find_changes(&mut self, extent: Range<usize>) -> Option<Vec<Range<usize>>> {
        let registry = get_registry()?;
        let pages = get_inner_pages(&extent);
        if extent != self.extent {
            self.unregister_pages();
            self.extent = extent;
            return None;
        }
        let Some(id) = self.registration_id else {
            if self.skipped_save_count > 0 {
                self.skipped_save_count -= 1;
            } else {
                self.registration_id = registry.register_pages(&pages);
                if self.registration_id.is_none() {
                    self.postpone_tracking();
                }
            }
            return None;
        };
        let is_owner = registry.lock().ranges.get(&pages.start) == Some(&(pages.end, id));
        let ranges = is_owner.then(|| registry.page_table.take_written_ranges(&pages).ok());
        let is_sparse = |ranges: &Vec<Range<usize>>| {
            ranges.iter().map(Range::len).sum::<usize>() <= pages.len() / MAX_WRITTEN_DIVISOR
        };
        let Some(mut ranges) = ranges.flatten().filter(is_sparse) else {
            self.postpone_tracking();
            return None;
        };
        ranges.extend([extent.start..pages.start, pages.end..extent.end]);
        Some(ranges)
    }

    fn postpone_tracking(&mut self) {
        self.unregister_pages();
        let index = usize::from(self.failure_count).min(RETRY_INTERVALS.len() - 1);
        (self.skipped_save_count, self.failure_count) = (RETRY_INTERVALS[index], index as u8 + 1);
    }

    fn unregister_pages(&mut self) {
        let Some(id) = self.registration_id.take() else { return };
        let Some(registry) = get_registry() else { return };
        let (pages, mut registrations) = (get_inner_pages(&self.extent), registry.lock());
        if registrations.ranges.get(&pages.start) == Some(&(pages.end, id)) {
            registrations.ranges.remove(&pages.start);
            registry.page_table.unregister_pages(&pages);
        }
    }
}

impl Drop for WriteTracker {
    fn drop(&mut self) {
        self.unregister_pages();
    }
}

impl Registry {
    /// Takes `pages` from any other tracker. The caller must then compare all of them.
    fn register_pages(&self, pages: &Range<usize>) -> Option<u64> {
        let Registrations { ranges, last_id } = &mut *self.lock();
        while let Some((&start, &(end, _))) = ranges.range(..pages.end).next_back()
            && end > pages.start
        {
            ranges.remove(&start);
            self.page_table.unregister_pages(&(start..end));
        }
        if ranges.len() >= MAX_RANGE_COUNT {
            return None;
        }
        self.page_table.register_pages(pages).ok()?;
        self.page_table.take_written_ranges(pages).ok()?;
        *last_id += 1;
        ranges.insert(pages.start, (pages.end, *last_id));
        Some(*last_id)
    }

    fn lock(&self) -> MutexGuard<'_, Registrations> {
        self.registrations.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Returns `None` if this process cannot track writes.
fn get_registry() -> Option<&'static Registry> {
    static REGISTRY: LazyLock<Option<Registry>> = LazyLock::new(|| {
        let has_gpu = GPU_PATHS.iter().any(|path| Path::new(path).exists());
        let page_table = PageTable::open().ok().filter(|_| !has_gpu)?;
        Some(Registry { page_table, process_id: process::id(), registrations: Mutex::default() })
    });
    REGISTRY.as_ref().filter(|registry| registry.process_id == process::id())
}
