//! The vote mesh: the application that runs on the nodes.

pub mod actor;
pub mod graph;
pub mod latency;
pub mod ledger;
pub mod model;
pub mod vote;
pub mod voter;
pub mod workload;
