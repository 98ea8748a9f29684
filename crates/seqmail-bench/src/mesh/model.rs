//! The model state: incompressible words that change on every tick.

use fastrand::Rng;
use seqmail::TrackedBuffer;

pub fn create_model(byte_count: u32, rng: &mut Rng) -> TrackedBuffer<u64> {
    (0..byte_count.div_ceil(8)).map(|_| rng.u64(..)).collect()
}

/// Changes `words` for one tick, and returns what to add to their checksum.
#[inline]
pub fn update_model(words: &mut TrackedBuffer<u64>, rng: &mut Rng) -> u64 {
    if words.len() <= MAX_REWRITTEN_WORDS {
        let words = words.get_range_mut(..).iter_mut().enumerate();
        return words
            .map(|(index, word)| replace_word(word, index, rng))
            .fold(0, u64::wrapping_add);
    }
    let indexes: [_; SCATTERED_WORDS] = std::array::from_fn(|_| rng.usize(..words.len()));
    // Each word is in another page. Reading them all first overlaps the cache misses.
    std::hint::black_box(indexes.iter().fold(0, |sum, index| sum ^ words[*index]));
    let changes = indexes.into_iter().map(|index| replace_word(&mut words[index], index, rng));
    changes.fold(0, u64::wrapping_add)
}

/// The checksum is a weighted sum, so an update costs as much as the words that it changes. It
/// exposes a changed byte range that the runtime did not record.
pub fn compute_model_checksum(words: &[u64]) -> u64 {
    let terms = words.iter().enumerate().map(|(index, word)| weigh_word(index, *word));
    terms.fold(0, u64::wrapping_add)
}

/// A state of up to 256 bytes changes completely; a larger one in 200 scattered bytes.
const MAX_REWRITTEN_WORDS: usize = 32;
const SCATTERED_WORDS: usize = 25;

#[inline]
fn replace_word(word: &mut u64, index: usize, rng: &mut Rng) -> u64 {
    let new_word = rng.u64(..);
    let old_word = std::mem::replace(word, new_word);
    weigh_word(index, new_word.wrapping_sub(old_word))
}

#[inline]
fn weigh_word(index: usize, word: u64) -> u64 {
    word.wrapping_mul(2 * index as u64 + 1)
}
