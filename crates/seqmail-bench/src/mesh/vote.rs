//! The bytes of a vote.
//!
//! | Offset | Field |
//! |-|-|
//! | 0 | Checksum of the rest |
//! | 4 | Sender's key |
//! | 8 | Tick |
//! | 12 | Witness tag |
//! | 13 | Nonce: random bytes to the end |
//!
//! The checksum is cheap, and misses some changes, such as the top bits of two words. In an *exact*
//! vote, which has the tick's top bit set, the nonce ends at offset 24. The other bytes follow from
//! the header and the nonce, and the receiver computes and compares each of them.

use fastrand::Rng;
use rapidhash::v3::{DEFAULT_RAPID_SECRETS, rapidhash_v3_inline};

pub const MIN_VOTE_BYTES: usize = 16;
const EXACT_FLAG: u32 = 1 << 31;
const EXACT_NONCE_END: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VoteHeader {
    pub sender: u32,
    pub tick: u32,
    /// A recipient whose key has this low byte times the sender's votes: see `record_arrival`.
    pub witness_tag: u8,
}

impl VoteHeader {
    /// Fills `vote`, which has at least `MIN_VOTE_BYTES`, and returns its checksum.
    #[inline(always)]
    pub fn write_vote(self, vote: &mut [u8], rng: &mut Rng, is_exact: bool) -> u32 {
        self.write_prefixed_vote(0, vote, rng, is_exact)
    }

    /// Returns the header and the checksum, or `None` unless `vote` is intact.
    #[inline(always)]
    pub fn read_vote(vote: &[u8]) -> Option<(Self, u32)> {
        Self::read_prefixed_vote(0, vote)
    }

    /// An exact vote also covers `prefix`, the 8 bytes that precede it in its message.
    #[inline(always)]
    pub fn write_prefixed_vote(
        self,
        prefix: u64,
        vote: &mut [u8],
        rng: &mut Rng,
        is_exact: bool,
    ) -> u32 {
        if is_exact {
            return self.write_exact_vote(prefix, vote, rng);
        }
        let mut sums = Checksum::new(self.sender, vote.len() - 8);
        let (words, tail) = vote.as_chunks_mut();
        // A copy stays in a register, where `Rng::fill` would store the generator for each word.
        let mut local_rng = rng.clone();
        let fields = u64::from(self.tick) | u64::from(self.witness_tag) << 32;
        words[1] = (local_rng.u64(..) << 40 | fields).to_le_bytes();
        sums.add_word(&words[1]);
        for word in &mut words[2..] {
            *word = local_rng.u64(..).to_le_bytes();
            sums.add_word(word);
        }
        local_rng.fill(tail);
        *rng = local_rng;
        let checksum = sums.finish(&vote[8..]);
        vote[..4].copy_from_slice(&checksum.to_le_bytes());
        vote[4..8].copy_from_slice(&self.sender.to_le_bytes());
        checksum
    }

    #[inline(always)]
    pub fn read_prefixed_vote(prefix: u64, vote: &[u8]) -> Option<(Self, u32)> {
        let header: &[u8; MIN_VOTE_BYTES] = vote.first_chunk()?;
        let read_word = |index: usize| u32::from_le_bytes(header.as_chunks().0[index]);
        let checksum = read_word(0);
        let header = Self { sender: read_word(1), tick: read_word(2), witness_tag: header[12] };
        // A vote can overtake the start message, so it names its own format.
        if header.tick & EXACT_FLAG != 0 {
            let header = Self { tick: header.tick ^ EXACT_FLAG, ..header };
            return is_exact_vote_intact(prefix, vote, checksum).then_some((header, checksum));
        }
        let mut sums = Checksum::new(header.sender, vote.len() - 8);
        vote[8..].as_chunks().0.iter().for_each(|word| sums.add_word(word));
        (sums.finish(&vote[8..]) == checksum).then_some((header, checksum))
    }

    #[cold]
    #[inline(never)]
    fn write_exact_vote(self, prefix: u64, vote: &mut [u8], rng: &mut Rng) -> u32 {
        let body_start = vote.len().min(EXACT_NONCE_END);
        let fields = u64::from(self.tick | EXACT_FLAG) | u64::from(self.witness_tag) << 32;
        vote[4..8].copy_from_slice(&self.sender.to_le_bytes());
        vote[body_start - 8..body_start].copy_from_slice(&rng.u64(..).to_le_bytes());
        vote[8..16].copy_from_slice(&(rng.u64(..) << 40 | fields).to_le_bytes());
        let seed = compute_seed(prefix, vote);
        let (words, tail) = vote[body_start..].as_chunks_mut();
        for (index, word) in words.iter_mut().enumerate() {
            *word = compute_word(seed, index).to_le_bytes();
        }
        let last_word = compute_word(seed, words.len()).to_le_bytes();
        tail.iter_mut().zip(last_word).for_each(|(byte, value)| *byte = value);
        vote[..4].copy_from_slice(&(seed as u32).to_le_bytes());
        seed as u32
    }
}

#[cold]
#[inline(never)]
fn is_exact_vote_intact(prefix: u64, vote: &[u8], checksum: u32) -> bool {
    let seed = compute_seed(prefix, vote);
    let (words, tail) = vote[vote.len().min(EXACT_NONCE_END)..].as_chunks();
    let last_word = compute_word(seed, words.len()).to_le_bytes();
    checksum == seed as u32
        && (words.iter().enumerate())
            .all(|(index, word)| u64::from_le_bytes(*word) == compute_word(seed, index))
        && tail.iter().zip(last_word).all(|(byte, expected)| *byte == expected)
}

/// Hashes all that an exact vote's checksum and body follow from.
#[inline(always)]
fn compute_seed(prefix: u64, vote: &[u8]) -> u64 {
    let read_word =
        |end: usize| u64::from_le_bytes(*vote[..end].last_chunk().expect("end is at least 8"));
    let sender = u32::from_le_bytes(vote.as_chunks().0[1]);
    let sender_and_length = u64::from(sender) | (vote.len() as u64) << 32;
    let input =
        [prefix, sender_and_length, read_word(16), read_word(vote.len().min(EXACT_NONCE_END))];
    rapidhash_v3_inline::<true, false, false>(bytemuck::bytes_of(&input), &DEFAULT_RAPID_SECRETS)
}

/// A bijection of `seed`, so that no word of one vote passes in another.
#[inline(always)]
fn compute_word(seed: u64, index: usize) -> u64 {
    (seed ^ (index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

/// Fletcher's two sums over 64-bit words, mixed down to 32 bits. The second sum depends on each
/// word's position.
struct Checksum {
    sum: u64,
    weighted_sum: u64,
}

impl Checksum {
    #[inline(always)]
    fn new(sender: u32, body_length: usize) -> Self {
        Self { sum: sender.into(), weighted_sum: body_length as u64 }
    }

    #[inline(always)]
    fn add_word(&mut self, word: &[u8; 8]) {
        self.sum = self.sum.wrapping_add(u64::from_le_bytes(*word));
        self.weighted_sum = self.weighted_sum.wrapping_add(self.sum);
    }

    /// The whole words of `body` have been added.
    #[inline(always)]
    fn finish(mut self, body: &[u8]) -> u32 {
        if !body.len().is_multiple_of(8) {
            body.last_chunk().into_iter().for_each(|word| self.add_word(word));
        }
        let product = u128::from(self.sum ^ 0x9e37_79b9_7f4a_7c15)
            * u128::from(self.weighted_sum ^ 0xbf58_476d_1ce4_e5b9);
        let folded = product as u64 ^ (product >> 64) as u64;
        (folded ^ folded >> 32) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flipped_bit_and_truncation_is_detected() {
        let header = VoteHeader { sender: 3, tick: 9, witness_tag: 200 };
        let lengths = [MIN_VOTE_BYTES, 21, 27, 200];
        for (length, is_exact) in lengths.into_iter().flat_map(|each| [(each, false), (each, true)])
        {
            let mut vote = vec![0; length];
            let checksum = header.write_vote(&mut vote, &mut Rng::with_seed(1), is_exact);
            assert_eq!(VoteHeader::read_vote(&vote), Some((header, checksum)));
            for bit in 0..length * 8 {
                let mut damaged = vote.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                assert_eq!(VoteHeader::read_vote(&damaged), None);
                assert_eq!(VoteHeader::read_vote(&vote[..bit / 8]), None);
            }
        }
    }

    #[test]
    fn exact_vote_detects_every_two_flipped_bits() {
        let header = VoteHeader { sender: 3, tick: 9, witness_tag: 200 };
        for length in [MIN_VOTE_BYTES, 27, 200] {
            let mut vote = vec![0; length];
            header.write_vote(&mut vote, &mut Rng::with_seed(1), true);
            for bits in (0..length * 8).flat_map(|second| (0..second).map(move |i| [i, second])) {
                let mut damaged = vote.clone();
                bits.iter().for_each(|bit| damaged[bit / 8] ^= 1 << (bit % 8));
                assert_eq!(
                    VoteHeader::read_vote(&damaged),
                    None,
                    "bits {bits:?} of {length} bytes"
                );
            }
        }
    }

    #[test]
    fn exact_vote_detects_every_flipped_bit_of_its_prefix() {
        let header = VoteHeader { sender: 3, tick: 9, witness_tag: 0 };
        let (prefix, mut vote) = (0.3_f64.to_bits(), [0; MIN_VOTE_BYTES]);
        let checksum = header.write_prefixed_vote(prefix, &mut vote, &mut Rng::with_seed(1), true);
        assert_eq!(VoteHeader::read_prefixed_vote(prefix, &vote), Some((header, checksum)));
        for bit in 0..64 {
            assert_eq!(VoteHeader::read_prefixed_vote(prefix ^ 1 << bit, &vote), None);
        }
    }

    #[test]
    fn every_swap_of_two_words_is_detected() {
        let mut vote = [0; 200];
        let header = VoteHeader { sender: 3, tick: 9, witness_tag: 200 };
        header.write_vote(&mut vote, &mut Rng::with_seed(1), false);
        for (first, second) in (0..25).flat_map(|second| (0..second).map(move |i| (i, second))) {
            let mut damaged = vote;
            damaged.as_chunks_mut::<8>().0.swap(first, second);
            assert_eq!(VoteHeader::read_vote(&damaged), None);
        }
    }
}
