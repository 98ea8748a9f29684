//! The costs that involve no device: checksums, copies, cache misses, wake-ups and the handler.

use std::hint::black_box;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::cpu_time::{measure_handoff, measure_operation};
use crate::floor::VOTE_BYTES;

/// Memory that is far larger than the caches. Its cache lines form one random linked cycle.
pub struct ColdMemory(Vec<u32>);

impl ColdMemory {
    pub fn allocate() -> Self {
        let mut lines: Vec<u32> = (0..COLD_BYTES as u32 / 4).step_by(WORDS_PER_LINE).collect();
        fastrand::shuffle(&mut lines);
        let mut words = vec![1; COLD_BYTES / 4];
        for (line, next_line) in lines.iter().zip(lines.iter().cycle().skip(1)) {
            words[*line as usize] = *next_line;
        }
        Self(words)
    }

    /// Per byte, from memory into the cache.
    pub fn measure_copy(&self) -> f64 {
        let mut destination = vec![0; WARM_BYTES / 4];
        let mut sources = self.0.chunks_exact(destination.len()).cycle();
        let cost = measure_operation(|| {
            black_box(&mut destination).copy_from_slice(sources.next().expect("a cycle"));
        });
        cost / WARM_BYTES as f64
    }

    /// Per load, the TLB miss included, with `CHAIN_COUNT` loads in progress at once.
    pub fn measure_cache_miss<const CHAIN_COUNT: usize>(&self) -> f64 {
        let line_count = self.0.len() / WORDS_PER_LINE;
        let mut indexes =
            [(); CHAIN_COUNT].map(|()| fastrand::usize(..line_count) * WORDS_PER_LINE);
        measure_repeatedly(|| indexes = black_box(indexes.map(|index| self.0[index] as usize)))
            / CHAIN_COUNT as f64
    }
}

/// Per byte, within the cache.
pub fn measure_warm_copy() -> f64 {
    // On AMD Zen 3, a copy is 25 times slower if the distance is 1 to 31 bytes modulo 4,096.
    let mut buffer = vec![1_u8; 2 * WARM_BYTES + 2048];
    measure_repeatedly(|| black_box(&mut buffer).copy_within(..WARM_BYTES, WARM_BYTES + 2048))
        / WARM_BYTES as f64
}

/// Per byte, with the journal's CRC-32C.
pub fn measure_crc() -> f64 {
    let bytes = vec![1; WARM_BYTES];
    measure_repeatedly(|| _ = black_box(crc_fast::crc32_iscsi(black_box(&bytes))))
        / WARM_BYTES as f64
}

/// Per wake-up of a sleeping thread, both threads together.
pub fn measure_wake_up() -> f64 {
    let is_notified = AtomicBool::new(false);
    measure_handoff(
        1000,
        |receiver| {
            is_notified.store(true, Ordering::Release);
            receiver.unpark();
        },
        || {
            while !is_notified.swap(false, Ordering::Acquire) {
                std::thread::park();
            }
        },
    )
}

/// Per byte, with the generator that the vote mesh uses for payloads and state.
pub fn measure_generation() -> f64 {
    let (mut rng, mut words) = (fastrand::Rng::new(), [0; VOTE_BYTES / 8]);
    measure_repeatedly(|| {
        words.fill_with(|| rng.u64(..));
        black_box(&words);
    }) / VOTE_BYTES as f64
}

/// Per vote, with the two sums that the vote mesh checks.
pub fn measure_vote_hash() -> f64 {
    let vote = [1_u64; VOTE_BYTES / 8];
    let add_word = |(sum, weighted_sum): (u64, u64), word: &u64| {
        (sum.wrapping_add(*word), weighted_sum.wrapping_add(sum))
    };
    measure_repeatedly(|| _ = black_box(black_box(&vote).iter().fold((0, 0), add_word)))
}

const WARM_BYTES: usize = 128 << 10;
const COLD_BYTES: usize = 1 << 30;
const WORDS_PER_LINE: usize = 16;
const CALLS_PER_CLOCK_READ: usize = 1000;

fn measure_repeatedly(mut operation: impl FnMut()) -> f64 {
    measure_operation(|| (0..CALLS_PER_CLOCK_READ).for_each(|_| operation()))
        / CALLS_PER_CLOCK_READ as f64
}
