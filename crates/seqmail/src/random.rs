//! A random generator that is part of an actor's state.

use std::convert::Infallible;

use aws_lc_rs::digest;
use rand_core::{Rng, SeedableRng, TryRng};
use rand_pcg::Pcg64;
use serde::{Deserialize, Serialize};

use crate::ActorId;

/// One actor's stream of random numbers, for use with the `rand` crate. Not for cryptography.
///
/// Keep it in the actor's state. It then commits and rolls back with each turn, so the stream
/// depends only on the seed and the address, and not on placement, timing or faults.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Random(Pcg64);

impl Random {
    /// Streams of different seeds or actors are independent.
    pub fn new(seed: u64, actor: impl Into<ActorId>) -> Self {
        let actor = actor.into();
        let input = [seed, actor.group.into(), actor.key].map(u64::to_le_bytes);
        let hash = digest::digest(&digest::SHA256, input.as_flattened());
        Self(Pcg64::from_seed(hash.as_ref().try_into().expect("SHA-256 has 32 bytes")))
    }
}

impl TryRng for Random {
    type Error = Infallible;

    #[inline]
    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(self.0.next_u32())
    }

    #[inline]
    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(self.0.next_u64())
    }

    #[inline]
    fn try_fill_bytes(&mut self, output: &mut [u8]) -> Result<(), Infallible> {
        self.0.try_fill_bytes(output)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::State;

    #[test]
    fn a_loaded_generator_continues_its_stream() {
        let mut random = Random::new(1, ActorId { group: 1, key: 1 });
        let first_value = random.next_u64();
        let mut bytes = Vec::new();
        random.save(&mut bytes).unwrap();
        let second_value = random.next_u64();
        assert_ne!(second_value, first_value);
        assert_eq!(Random::load(&bytes).unwrap().next_u64(), second_value);
    }

    #[test]
    fn seed_group_and_key_each_select_a_stream() {
        let draw = |(seed, group, key)| Random::new(seed, ActorId { group, key }).next_u64();
        let values = [(1, 1, 1), (2, 1, 1), (1, 2, 1), (1, 1, 2), (1, 1, 1)].map(draw);
        assert_eq!(BTreeSet::from(values).len(), 4);
        assert_eq!(values[0], values[4]);
    }
}
