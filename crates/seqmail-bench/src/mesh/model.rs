//! The model state: incompressible words that change on every tick.

use fastrand::Rng;

/// Changes `words` for one tick, and returns what to add to their checksum.
pub fn update_model(words: &mut [u64], rng: &mut Rng) -> u64 {
    if words.len() <= MAX_REWRITTEN_WORDS {
        return randomize_model(words, rng);
    }
    (0..SCATTERED_WORDS).fold(0, |change, _| {
        let index = rng.usize(..words.len());
        change.wrapping_add(replace_word(words, index, rng))
    })
}

/// Replaces every word, and returns what to add to their checksum.
pub fn randomize_model(words: &mut [u64], rng: &mut Rng) -> u64 {
    (0..words.len()).fold(0, |change, index| change.wrapping_add(replace_word(words, index, rng)))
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
fn replace_word(words: &mut [u64], index: usize, rng: &mut Rng) -> u64 {
    let new_word = rng.u64(..);
    let old_word = std::mem::replace(&mut words[index], new_word);
    weigh_word(index, new_word.wrapping_sub(old_word))
}

#[inline]
fn weigh_word(index: usize, word: u64) -> u64 {
    word.wrapping_mul(2 * index as u64 + 1)
}
