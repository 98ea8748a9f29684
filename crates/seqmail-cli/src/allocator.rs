//! The global allocator, and the free memory that a node keeps resident.
//!
//! In a virtual machine the first touch of a huge page can take 7 ms. A backlog that grows the heap
//! then slows the node, which grows the backlog. So a thread touches a reserve ahead of time, and
//! returns only the memory beyond it. `journal/design/memory-reserve.md` has the measurements.

use std::ffi::c_long;
use std::hint::black_box;
use std::time::Duration;
use std::{io, mem, thread};

/// It keeps the heap in huge pages and reuses large buffers. An application with its own global
/// allocator turns off this crate's default features.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The reserve is what the node journals in this time: a tick's buffers and a failover's backlog.
const RESERVE_DURATION: Duration = Duration::from_secs(4);
const MAX_RESERVE_BYTES: usize = 128 << 20;
/// Four fit one of the allocator's 32 MiB chunks, with their headers.
const BLOCK_BYTES: usize = (8 << 20) - (128 << 10);
/// A purge keeps up to this many more blocks, for the buffers that are free between two ticks.
const SPARE_BLOCK_COUNT: usize = 4;
const PAGE_BYTES: usize = 4096;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// After it has doubled, the reserve follows any higher demand for this many samples.
const SETTLING_SAMPLE_COUNT: u32 = 3;
const SAMPLES_PER_PURGE: u32 = 160;

/// Sizes the reserve from the journal's rate. A quiet node has none.
#[derive(Default)]
struct Reserve {
    block_count: usize,
    /// The highest demand since the last purge.
    peak_block_count: usize,
    last_sample_bytes: u64,
    settling_count: u32,
}

/// Keeps freed memory for longer than mimalloc's 1 s, because each burst of traffic would otherwise
/// fault it in again.
pub(crate) fn configure_allocator() {
    set_purge_delay(Duration::from_secs(10));
}

/// Starts the thread that keeps the reserve. `get_journal_bytes` returns the total written.
pub(crate) fn start_reserve(
    get_journal_bytes: impl Fn() -> u64 + Send + 'static,
) -> io::Result<()> {
    // mimalloc's own purge returns all free memory, even what the next tick needs.
    set_purge_delay(Duration::from_secs(24 * 3600));
    let keep_reserve = move || {
        let (mut reserve, mut total_bytes) = (Reserve::default(), get_journal_bytes());
        loop {
            for _ in 0..SAMPLES_PER_PURGE {
                thread::sleep(SAMPLE_INTERVAL);
                let previous_bytes = mem::replace(&mut total_bytes, get_journal_bytes());
                reserve.add_sample(total_bytes - previous_bytes).for_each(touch_block);
            }
            purge_free_memory(reserve.take_retained_count());
        }
    };
    thread::Builder::new().name("seqmail-memory".to_owned()).spawn(keep_reserve).map(drop)
}

impl Reserve {
    /// Returns the indexes of the blocks to add. A single large write adds none.
    fn add_sample(&mut self, byte_count: u64) -> std::ops::Range<usize> {
        let sustained_bytes = byte_count.min(mem::replace(&mut self.last_sample_bytes, byte_count));
        let demand = sustained_bytes as f64 * RESERVE_DURATION.div_duration_f64(SAMPLE_INTERVAL);
        let block_count = (demand as usize).min(MAX_RESERVE_BYTES) / BLOCK_BYTES;
        self.peak_block_count = self.peak_block_count.max(block_count);
        // Samples of a steady load differ with the phase of its ticks and checkpoints.
        if block_count > 2 * self.block_count {
            self.settling_count = SETTLING_SAMPLE_COUNT;
        }
        let previous_count = self.block_count;
        if self.settling_count > 0 {
            self.settling_count -= 1;
            self.block_count = previous_count.max(block_count);
        }
        previous_count..self.block_count
    }

    /// Returns how many blocks a purge must keep, and gives up those without recent demand.
    fn take_retained_count(&mut self) -> usize {
        self.block_count = self.block_count.min(mem::take(&mut self.peak_block_count));
        self.block_count + self.block_count.min(SPARE_BLOCK_COUNT)
    }
}

/// Leaves `retained_count` free blocks, all resident. A partly resident block would keep each page
/// that a backlog touches, so resident memory would grow with the longest stall so far.
fn purge_free_memory(retained_count: usize) {
    let retained_blocks = allocate_blocks(retained_count);
    mimalloc::collect(true);
    drop(retained_blocks);
    (0..retained_count).for_each(touch_block);
}

/// Makes the free block at `index` resident. The blocks before it are free again meanwhile.
fn touch_block(index: usize) {
    let mut block = allocate_blocks(index + 1).swap_remove(index);
    for page in block.spare_capacity_mut().chunks_mut(PAGE_BYTES) {
        black_box(page[0].write(0));
    }
}

/// The allocator returns its lowest free addresses, which the node's next buffers would get.
fn allocate_blocks(block_count: usize) -> Vec<Vec<u8>> {
    black_box((0..block_count).map(|_| Vec::with_capacity(BLOCK_BYTES)).collect())
}

fn set_purge_delay(delay: Duration) {
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_none() {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, delay.as_millis() as c_long);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn add_samples<const N: usize>(reserve: &mut Reserve, samples: [u64; N]) -> [usize; N] {
        samples.map(|byte_count| reserve.add_sample(byte_count).len())
    }

    #[test]
    fn purge_returns_the_memory_of_a_backlog() {
        const CHILD_VARIABLE: &str = "SEQMAIL_TEST_PURGE_CHILD";
        // Resident memory is measured in a process that runs no other test.
        if std::env::var_os(CHILD_VARIABLE).is_none() {
            let mut command = std::process::Command::new(std::env::current_exe().unwrap());
            command.args(["--exact", thread::current().name().unwrap()]).env(CHILD_VARIABLE, "1");
            let output = String::from_utf8(command.output().unwrap().stdout).unwrap();
            return assert!(output.contains("ok. 1 passed"), "{output}");
        }
        let measure_resident_mib = || {
            purge_free_memory(8);
            let status = std::fs::read_to_string("/proc/self/status").unwrap();
            let field = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
            field.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
        };
        set_purge_delay(Duration::from_secs(24 * 3600));
        let initial_mib = measure_resident_mib();
        (0..16).for_each(touch_block);
        let final_mib = measure_resident_mib();
        assert!(final_mib < initial_mib + 16, "grew from {initial_mib} to {final_mib} MiB");
    }

    #[test]
    fn a_quiet_node_and_a_single_large_write_get_no_reserve() {
        let mut reserve = Reserve::default();
        assert_eq!(add_samples(&mut reserve, [MIB / 4, MIB / 4, 64 * MIB, 0]), [0; 4]);
        assert_eq!(reserve.take_retained_count(), 0);
    }

    #[test]
    fn the_reserve_follows_a_sustained_rate_up_to_its_limit() {
        let mut reserve = Reserve::default();
        assert_eq!(
            add_samples(&mut reserve, [1, 2, 2, 2, 2, 3, 3].map(|size| size * MIB)),
            [0, 2, 2, 0, 0, 0, 0]
        );
        assert_eq!(add_samples(&mut reserve, [900 * MIB; 3]), [0, 12, 0]);
        assert_eq!(reserve.take_retained_count(), 16 + SPARE_BLOCK_COUNT);
        add_samples(&mut reserve, [MIB; 2]);
        assert_eq!(reserve.take_retained_count(), 2 + 2);
        add_samples(&mut reserve, [0; 2]);
        assert_eq!(reserve.take_retained_count(), 0);
    }
}
