//! The bytes of a vote.
//!
//! | Offset | Field |
//! |-|-|
//! | 0 | Checksum of the rest |
//! | 4 | Sender's key |
//! | 8 | Tick |
//! | 12 | Witness tag |
//! | 13 | Nonce: random bytes to the end |

use fastrand::Rng;

pub const MIN_VOTE_BYTES: usize = 16;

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
    pub fn write_vote(self, vote: &mut [u8], rng: &mut Rng) -> u32 {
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

    /// Returns the header and the checksum, or `None` unless `vote` is intact.
    #[inline(always)]
    pub fn read_vote(vote: &[u8]) -> Option<(Self, u32)> {
        let header: &[u8; MIN_VOTE_BYTES] = vote.first_chunk()?;
        let read_word = |index: usize| u32::from_le_bytes(header.as_chunks().0[index]);
        let checksum = read_word(0);
        let header = Self { sender: read_word(1), tick: read_word(2), witness_tag: header[12] };
        let mut sums = Checksum::new(header.sender, vote.len() - 8);
        vote[8..].as_chunks().0.iter().for_each(|word| sums.add_word(word));
        (sums.finish(&vote[8..]) == checksum).then_some((header, checksum))
    }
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
        for length in [MIN_VOTE_BYTES, 21, 200] {
            let mut vote = vec![0; length];
            let checksum = header.write_vote(&mut vote, &mut Rng::with_seed(1));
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
    fn every_swap_of_two_words_is_detected() {
        let mut vote = [0; 200];
        let header = VoteHeader { sender: 3, tick: 9, witness_tag: 200 };
        header.write_vote(&mut vote, &mut Rng::with_seed(1));
        for (first, second) in (0..25).flat_map(|second| (0..second).map(move |i| (i, second))) {
            let mut damaged = vote;
            damaged.as_chunks_mut::<8>().0.swap(first, second);
            assert_eq!(VoteHeader::read_vote(&damaged), None);
        }
    }
}
