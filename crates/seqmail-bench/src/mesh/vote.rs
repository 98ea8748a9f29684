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
use rapidhash::v3::{DEFAULT_RAPID_SECRETS, rapidhash_v3_micro_inline};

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
        let (words, tail) = vote[8..].as_chunks_mut();
        // A copy stays in a register, where `Rng::fill` would store the generator for each word.
        let mut local_rng = rng.clone();
        for word in words {
            *word = local_rng.u64(..).to_le_bytes();
        }
        local_rng.fill(tail);
        *rng = local_rng;
        vote[4..8].copy_from_slice(&self.sender.to_le_bytes());
        vote[8..12].copy_from_slice(&self.tick.to_le_bytes());
        vote[12] = self.witness_tag;
        let checksum = compute_checksum(vote);
        vote[..4].copy_from_slice(&checksum.to_le_bytes());
        checksum
    }

    /// Returns the header and the checksum, or `None` unless `vote` is intact.
    #[inline(always)]
    pub fn read_vote(vote: &[u8]) -> Option<(Self, u32)> {
        let header: &[u8; MIN_VOTE_BYTES] = vote.first_chunk()?;
        let read_word = |index: usize| u32::from_le_bytes(header.as_chunks().0[index]);
        let checksum = read_word(0);
        let header = Self { sender: read_word(1), tick: read_word(2), witness_tag: header[12] };
        (compute_checksum(vote) == checksum).then_some((header, checksum))
    }
}

#[inline(always)]
fn compute_checksum(vote: &[u8]) -> u32 {
    rapidhash_v3_micro_inline::<true, false>(&vote[4..], &DEFAULT_RAPID_SECRETS) as u32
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
}
