//! Actors with exactly-once, ordered delivery across machine failures.
