//! Scripted scenarios. Each asserts that it reached the situation that it names, runs under all the
//! checkers for several timings, and ends with `check_convergence` unless the cluster must stop.

mod absent_machines;
mod addresses;
mod administration;
mod bad_links;
mod clocks;
mod creations;
mod disks;
mod flow_control;
mod forks;
mod generations;
mod handler_crashes;
mod handover;
mod interleavings;
mod isolation;
mod metrics;
mod moves;
mod overload;
mod ownership;
mod pipelining;
#[cfg(feature = "planted-bugs")]
mod planted_bugs;
mod racks;
mod reclamation;
mod regressions;
mod relief;
mod replaced_disks;
mod saturation;
mod schedule;
mod silence;
mod slow_disks;
mod slow_links;
mod slow_machines;
mod stale_disks;
mod standbys;
mod steps;
mod support;
mod surveys;
mod three_copies;
mod timer_throttle;
mod witnesses;
