//! A seeded, single-threaded, discrete-event simulator of a seqmail cluster.
//!
//! It runs the production `Node` and `ClientCore` on simulated networks, disks and clocks, and
//! checks every promise after every event. [`run_seed`] draws a cluster, a workload and faults from
//! one number; [`World`] runs a scripted scenario. `docs/internals/simulator.md` describes both.

mod checker;
mod checkpoint_process;
mod checkpoint_schedule;
mod client_process;
mod config;
mod cpu;
pub mod declaration_schedule;
mod disk;
mod fault_schedule;
mod history_schedule;
mod loans;
mod long_form_schedule;
mod network;
mod node_process;
mod payload;
mod rack_schedule;
mod random;
mod runner;
mod scale;
mod scheduler;
mod shared_file;
mod slow_link_schedule;
mod step_model;
mod step_schedule;
mod three_copy_schedule;
mod workload;
mod world;

pub use checker::history::{Attempt, PairTotals, SendOutcome};
pub use checker::{Property, Violation};
pub use checkpoint_schedule::run_checkpoint_seed;
pub use config::{NetworkConfig, ProcessConfig, WorkloadConfig, WorldConfig};
pub use disk::{DiskCondition, DiskImage};
pub use history_schedule::run_history_seed;
pub use long_form_schedule::run_long_form_seed;
pub use network::{HostId, Traffic};
pub use payload::MessageId;
pub use rack_schedule::{RackFault, run_rack_seed, wait_until_reported_redundant};
pub use runner::{SeedReport, assert_scenario, run_scenario, run_seed};
pub use scale::{Phase, PhaseCost, ScaleConfig, run_scale_scenario};
pub use step_model::{StepModel, run_step_model_seed};
pub use step_schedule::run_step_seed;
pub use three_copy_schedule::run_three_copy_seed;
pub use workload::Reaction;
pub use workload::steps::{StepGraph, Vertex};
pub use world::observation::CapturedMessage;
pub use world::pings::PingBehavior;
pub use world::{Fault, Slowdown, Totals, World};
