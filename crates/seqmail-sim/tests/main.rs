//! The integration tests, in one binary so that they link once. List each new file here.

mod beyond_guarantee;
mod checkpoints;
mod drain;
mod rebalancing;
mod scale;
#[path = "scenarios/main.rs"]
mod scenarios;
mod seeds;
