//! Small models of the protocol, whose tests visit every reachable state with `stateright`.
//!
//! A model has no clock: any enabled action may come next, which covers every value of every timeout.

pub mod election;
pub mod generations;
pub mod handover;
pub mod recovery;
pub mod surveys;
