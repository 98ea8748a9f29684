//! The reducers that serve an actor.

/// The actors whose keys have the same quotient by this number share their reducers.
pub const BLOCK_LENGTH: u64 = 256;

/// Returns the key of the reducer that takes the contributions of the actor `key`.
pub fn get_combiner_key(key: u64) -> u64 {
    key / BLOCK_LENGTH * 2
}

/// Returns the key of the reducer that sends the results to the actor `key`.
pub fn get_distributor_key(key: u64) -> u64 {
    get_combiner_key(key) + 1
}

pub(crate) fn is_combiner_key(reducer_key: u64) -> bool {
    reducer_key.is_multiple_of(2)
}
