//! The command line. Flags mean what they do for `seqmail bench`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Parser, value_parser};
use seqmail_bench::mesh::vote::MIN_VOTE_BYTES;
use seqmail_bench::mesh::workload::{Profile, Workload};
use seqmail_bench::run::options::{BenchOptions, parse_seconds};

/// Run, measure and verify the vote mesh without failure handling
#[derive(Parser)]
pub struct Options {
    /// Any profile but `skewed` and `churn`
    #[arg(long, value_enum, default_value_t)]
    profile: Profile,
    /// Local node processes to start
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u16).range(2..=4096))]
    nodes: u16,
    /// Actors in the mesh [default: 1,500 for each node]
    #[arg(long, value_parser = value_parser!(u32).range(2..=100_000_000))]
    actors: Option<u32>,
    /// Length of the measured window
    #[arg(long, value_name = "SECONDS", default_value = "20", value_parser = parse_seconds)]
    duration: Duration,
    /// Verified but unmeasured load before the window [default: as for `seqmail bench`]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    warmup: Option<Duration>,
    /// Chooses the graph
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Ticks per second
    #[arg(long, default_value_t = 10.0)]
    rate: f64,
    /// Size of a vote
    #[arg(long, default_value_t = 200,
          value_parser = value_parser!(u32).range(MIN_VOTE_BYTES as i64..=MAX_PAYLOAD_BYTES))]
    payload_bytes: u32,
    /// Neighbors that each actor sends to
    #[arg(long, default_value_t = 25, value_parser = value_parser!(u32).range(1..=MAX_FAN_OUT))]
    fan_out: u32,
    /// Where to create the journals [default: as for `seqmail bench`]
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// Run only this node of --addresses, instead of --nodes local ones. Node 0 prints the report
    #[arg(long, requires = "addresses")]
    pub index: Option<usize>,
    /// The address of every node. The links are not authenticated, so use a private network
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', requires = "index")]
    pub addresses: Vec<String>,
    /// Print the report as one JSON object
    #[arg(long)]
    pub json: bool,
}

/// A payload and a state must each fit in a frame.
const MAX_PAYLOAD_BYTES: i64 = 64 << 10;
const MAX_FAN_OUT: i64 = 1000;

impl Options {
    pub fn get_node_count(&self) -> usize {
        if self.index.is_some() { self.addresses.len() } else { self.nodes.into() }
    }

    /// The caller sets `start_time`.
    pub fn build_workload(&self) -> Result<Workload> {
        let Self { profile, actors, duration, warmup, seed, rate, payload_bytes, fan_out, .. } =
            *self;
        ensure!(
            !matches!(profile, Profile::Skewed | Profile::Churn),
            "--profile {profile} has no fixed routes: use random, sheet, distinct or lock-step"
        );
        let node_count = self.get_node_count();
        ensure!(node_count >= 2, "--addresses must name at least 2 nodes");
        let defaults = BenchOptions::parse_from(["bench"]);
        let options = BenchOptions {
            profile,
            actors,
            duration,
            warmup,
            seed,
            rate,
            payload_bytes,
            fan_out,
            ..defaults
        };
        let workload = options.build_workload(node_count)?;
        ensure!(
            workload.actor_count as usize >= node_count,
            "--actors {} must be at least the number of nodes, {node_count}",
            workload.actor_count
        );
        Ok(workload)
    }
}
