//! Image tests.
