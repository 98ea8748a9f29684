//! The `events` subcommand.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use seqmail::App;
use seqmail::events::EventHistory;

use super::{Monitor, Poller, Timeline};
use crate::arguments::ClusterPath;
use crate::write_output;

#[derive(Debug, clap::Args)]
pub struct EventsArguments {
    /// The cluster file
    #[arg(long, value_name = "FILE", env = "SEQMAIL_CLUSTER")]
    #[arg(required_unless_present = "data_directories")]
    cluster: Option<PathBuf>,
    /// Read this node's record instead of asking the cluster. Can be repeated
    #[arg(long = "data-dir", value_name = "DIRECTORY")]
    data_directories: Vec<PathBuf>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl EventsArguments {
    pub(crate) fn run(self, app: &App) -> Result<()> {
        let timeline = match self.cluster.filter(|_| self.data_directories.is_empty()) {
            Some(path) => {
                let mut monitor = Monitor::new(app);
                monitor.build_report(&Poller::new(ClusterPath { path })?.poll_cluster()?);
                monitor.timeline
            }
            None => {
                let mut history = EventHistory::default();
                for path in &self.data_directories {
                    history.merge(EventHistory::load(path)?);
                }
                Timeline::build([&history].into_iter(), &[], app)
            }
        };
        ensure!(
            timeline.since.is_some(),
            "no node of a created cluster is reachable; --data-dir reads a stopped node's events"
        );
        if self.json {
            return write_output(serde_json::to_string_pretty(&timeline)? + "\n");
        }
        write_output(timeline.format_lines(|machines| machines.join(", ")).join("\n") + "\n")
    }
}
