//! The model state: incompressible words that change on every tick.

use std::ops::Deref;

use fastrand::Rng;
use seqmail::TrackedBuffer;
use smallvec::SmallVec;

/// A voter's model. A small one is inline, because the runtime prefetches an actor but not what it
/// points to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Model {
    /// At most one of the two has words.
    pub inline_words: SmallVec<[u64; MAX_REWRITTEN_WORDS]>,
    pub tracked_words: TrackedBuffer<u64>,
}

impl Model {
    pub fn new(words: TrackedBuffer<u64>) -> Self {
        match words.len() {
            ..=MAX_REWRITTEN_WORDS => {
                Self { inline_words: SmallVec::from_slice(&words), ..Self::default() }
            }
            _ => Self { tracked_words: words, ..Self::default() },
        }
    }

    /// Like `update_model`.
    #[inline]
    pub fn update_words(&mut self, rng: &mut Rng) -> u64 {
        match self.tracked_words.is_empty() {
            true => replace_words(&mut self.inline_words, rng),
            false => update_model(&mut self.tracked_words, rng),
        }
    }
}

impl Deref for Model {
    type Target = [u64];

    fn deref(&self) -> &[u64] {
        if self.tracked_words.is_empty() { &self.inline_words } else { &self.tracked_words }
    }
}

pub fn create_model(byte_count: u32, rng: &mut Rng) -> TrackedBuffer<u64> {
    (0..byte_count.div_ceil(8)).map(|_| rng.u64(..)).collect()
}

/// Changes `words` for one tick, and returns what to add to their checksum.
#[inline]
pub fn update_model(words: &mut TrackedBuffer<u64>, rng: &mut Rng) -> u64 {
    if words.len() <= MAX_REWRITTEN_WORDS {
        return replace_words(words.get_range_mut(..), rng);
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
fn replace_words(words: &mut [u64], rng: &mut Rng) -> u64 {
    let changes = words.iter_mut().enumerate().map(|(index, word)| replace_word(word, index, rng));
    changes.fold(0, u64::wrapping_add)
}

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
