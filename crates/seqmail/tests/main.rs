//! The integration tests, in one binary so that they link once. List each new file here.

mod actors;
mod batch_handlers;
mod bursts;
mod busy_recipients;
mod checkpoints;
mod client;
mod code_versions;
#[path = "compatibility/main.rs"]
mod compatibility;
mod creations;
mod cycle_allowances;
mod distant_client;
mod event_sourced;
mod export;
mod flow_control;
mod growth_bounds;
mod large_data;
mod many_timers;
mod node;
mod progress;
mod queued_messages;
mod recovery;
mod reductions;
mod refusal_retries;
mod removed_edges;
mod requests;
mod resource_bounds;
mod rewiring;
mod slow_batches;
mod step_actors;
mod step_adoption;
mod step_control;
mod unused_votes;
mod vote_numbering;
mod vote_steps;
mod worker_threads;
