//! Deterministic simulator for the seqmail protocol.
