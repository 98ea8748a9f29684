//! The vote mesh benchmark, its verifier and the seqmail binary.
