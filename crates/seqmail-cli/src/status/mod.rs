//! The `status` subcommand, and the report that the dashboard shares with it.

mod actors;
mod delays;
mod events;
mod failure_times;
mod findings;
mod monitor;
mod poller;
mod report;
mod slow_machines;
mod step_limits;
#[cfg(test)]
mod tests;
mod text;
mod timeline;
mod tolerance;
mod verdict;

use std::io::{self, ErrorKind, Write};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use seqmail::App;
use terminal_size::{Height, Width, terminal_size_of};

pub(crate) use self::actors::{BlockingVoter, SlowActor, select_app};
pub use self::events::EventsArguments;
pub(crate) use self::monitor::{Monitor, Rates, Totals};
pub(crate) use self::poller::{Poll, Poller};
pub(crate) use self::report::{
    NodeLoad, NodeRow, Report, SequenceGap, ShardCounts, ShardState, describe_unknown_step,
    list_shard_states,
};
pub(crate) use self::slow_machines::{SlowMachine, SpeedRow, StepTimeline};
pub(crate) use self::timeline::{EventRow, Timeline};
pub(crate) use self::verdict::{Health, Verdict};
use crate::arguments::{ClusterPath, parse_timeout};
use crate::format::cut_line;
use crate::write_output;

#[derive(Debug, clap::Args)]
pub struct StatusArguments {
    #[command(flatten)]
    cluster: ClusterPath,
    /// Print one JSON object; with --watch, one line for each update
    #[arg(long)]
    json: bool,
    /// Update until interrupted, and add rates and latencies
    #[arg(long)]
    watch: bool,
    /// The time between updates
    #[arg(
        long, value_name = "SECONDS", default_value = "1", value_parser = parse_timeout,
        requires = "watch"
    )]
    interval: Duration,
}

impl StatusArguments {
    /// Returns the verdict's exit status. The verdicts of status 1 are errors.
    pub(crate) fn run(self, app: &App) -> Result<u8> {
        let mut poller = Poller::new(self.cluster.clone())?;
        let mut monitor = Monitor::new(app);
        if self.watch {
            return self.watch_cluster(&mut poller, &mut monitor).map(|()| 0);
        }
        let report = monitor.build_report(&poller.poll_cluster()?);
        if self.json {
            write_output(serde_json::to_string_pretty(&report)? + "\n")?;
        } else {
            write_output(&report)?;
        }
        let exit_status = report.verdict.state.get_exit_status();
        ensure!(exit_status != 1, "{}", report.verdict);
        Ok(exit_status)
    }

    /// Returns when the reader closes the pipe.
    fn watch_cluster(&self, poller: &mut Poller, monitor: &mut Monitor) -> Result<()> {
        let mut stdout = io::stdout();
        loop {
            let start_time = Instant::now();
            let report = monitor.build_report(&poller.poll_cluster()?);
            let text = match terminal_size_of(&stdout) {
                _ if self.json => serde_json::to_string(&report)? + "\n",
                Some((Width(width), Height(height))) => {
                    draw_screen(&report.format_screen(height.into()), width.into())
                }
                None => format!("{report}\n"),
            };
            match stdout.write_all(text.as_bytes()).and_then(|()| stdout.flush()) {
                Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
                result => result.context("cannot write to standard output")?,
            }
            thread::sleep(self.interval.saturating_sub(start_time.elapsed()));
        }
    }
}

/// Overwrites the screen without flicker, and sets no mode that an interrupt would leave behind.
fn draw_screen(lines: &[String], width: usize) -> String {
    let body: String =
        lines.iter().map(|line| format!("\x1b[2K{}\n", cut_line(line, width))).collect();
    format!("\x1b[H{body}\x1b[J")
}

/// Fails unless every shard commits.
pub(crate) fn check_serving(status: &seqmail::ClusterStatus) -> Result<()> {
    Report::build(status, &App::new("", "")).check_serving()
}
