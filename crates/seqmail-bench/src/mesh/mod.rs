//! The vote mesh: the application that runs on the nodes.

pub mod actor;
pub mod churn;
pub mod command;
pub mod graph;
pub mod handler;
pub mod irregular;
pub mod latency;
pub mod ledger;
pub mod lock_step;
pub mod meter;
pub mod model;
pub mod vote;
pub mod voter;
pub mod workload;
