//! The `audit` and `export` subcommands, which read a running cluster, a checkpoint or a run directory.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use seqmail::{App, AuditReport, Checkpoint, Client, ExportedTable, TableKind};

use crate::arguments::{ClusterPath, parse_timeout};
use crate::launch::output_log::Gaps;
use crate::launch::{LiveRun, Run, SavedRun};
use crate::write_output;

#[derive(Debug, clap::Args)]
pub struct AuditArguments {
    #[command(flatten)]
    source: SourceArguments,
    /// Also fail if a message is still queued for an actor
    #[arg(long)]
    drained: bool,
}

#[derive(Debug, clap::Args)]
pub struct ExportArguments {
    #[command(flatten)]
    source: SourceArguments,
    /// Leave out the stored outputs whose files are missing or damaged
    #[arg(long = "skip-lost-outputs", requires = "run_directory")]
    should_skip_lost_outputs: bool,
    /// The directory for `run.json` and the Parquet files
    output_directory: PathBuf,
}

#[derive(Debug, clap::Args)]
pub(crate) struct SourceArguments {
    /// The cluster file of a running cluster
    #[arg(
        long,
        value_name = "FILE",
        env = "SEQMAIL_CLUSTER",
        required_unless_present_any = ["checkpoint", "run_directory"]
    )]
    cluster: Option<PathBuf>,
    /// Read a checkpoint instead: a file, or a directory for its newest one
    #[arg(long, value_name = "PATH")]
    checkpoint: Option<PathBuf>,
    /// Read this `launch` directory instead, with its stored outputs: its running cluster, its final
    /// checkpoint, or the one of its checkpoints that --checkpoint names
    #[arg(long = "run-dir", value_name = "DIRECTORY")]
    run_directory: Option<PathBuf>,
    /// How long to wait for the cluster without progress
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_timeout)]
    timeout: Duration,
}

pub(crate) enum Source {
    Cluster(Client),
    Checkpoint(Checkpoint),
    Run(SavedRun),
    LiveRun(LiveRun),
}

impl AuditArguments {
    pub(crate) fn run(self, app: &App) -> Result<()> {
        let (report, omission) = match self.source.open()? {
            Source::Cluster(client) | Source::LiveRun(LiveRun { client, .. }) => {
                (client.audit()?, app.find_omitted_contribution(|| client.measure_backlog(app))?)
            }
            Source::Checkpoint(checkpoint) | Source::Run(SavedRun { checkpoint, .. }) => (
                checkpoint.audit()?,
                app.find_omitted_contribution(|| checkpoint.measure_backlog(app))?,
            ),
        };
        write_output(format_report(&report))?;
        ensure!(report.is_balanced(), "the audit found {} mismatches", report.mismatch_count);
        if let Some(description) = omission {
            anyhow::bail!(description);
        }
        let waiting_count = report.queued_count - report.queued_output_count;
        ensure!(
            !self.drained || waiting_count == 0,
            "{waiting_count} messages are still queued for actors"
        );
        write_output("Every accepted message is either handled or queued.\n")
    }
}

impl ExportArguments {
    pub(crate) fn run(self, app: &App) -> Result<()> {
        let directory = &self.output_directory;
        let gaps = if self.should_skip_lost_outputs { Gaps::Skipped } else { Gaps::Refused };
        let tables = match self.source.open()? {
            Source::Cluster(client) => client.export_results(app, directory)?,
            Source::Checkpoint(checkpoint) => checkpoint.export_results(app, directory)?,
            Source::LiveRun(run) => run.export_results(app, directory, gaps)?,
            Source::Run(run) => run.export_results(app, directory, gaps)?,
        };
        for ExportedTable { kind, name, path, row_count, acknowledged_count, render_error } in
            tables
        {
            let is_stored = name == Run::RESULTS_NAME || kind == TableKind::Recording;
            let path = directory.join(path);
            write_output(format_args!("Wrote {row_count} rows to {}.\n", path.display()))?;
            if acknowledged_count > 0 && is_stored && gaps == Gaps::Skipped {
                eprintln!("warning: {} lacks {acknowledged_count} lost outputs", path.display());
            } else if acknowledged_count > 0 {
                let advice = if is_stored { " `--run-dir` includes them." } else { "" };
                write_output(format_args!(
                    "The client has acknowledged {acknowledged_count} earlier messages, which the \
                     cluster no longer has.{advice}\n"
                ))?;
            }
            if let Some(error) = render_error {
                eprintln!("warning: rows of {} have only `encoded_hex`: {error}", path.display());
            }
        }
        write_output(format_args!("Wrote {}.\n", directory.join("run.json").display()))
    }
}

impl SourceArguments {
    pub fn open(self) -> Result<Source> {
        let report_checkpoint = |checkpoint: &Checkpoint| {
            write_output(format_args!("Reading {}.\n", checkpoint.get_path().display()))
        };
        if let Some(path) = self.run_directory {
            if self.checkpoint.is_none()
                && let Some(run) = LiveRun::connect(&path, self.timeout)?
            {
                return write_output("Reading the running cluster.\n")
                    .map(|()| Source::LiveRun(run));
            }
            let run = SavedRun::open(&path, self.checkpoint.as_deref())?;
            return report_checkpoint(&run.checkpoint).map(|()| Source::Run(run));
        } else if let Some(path) = self.checkpoint {
            let checkpoint = Checkpoint::open(path)?;
            return report_checkpoint(&checkpoint).map(|()| Source::Checkpoint(checkpoint));
        }
        let path = self.cluster.expect("clap requires one of the three");
        ClusterPath { path }.connect(self.timeout).map(Source::Cluster)
    }
}

fn format_report(report: &AuditReport) -> String {
    let AuditReport { actor_count, client_count, pair_count, queued_output_count, .. } = report;
    let AuditReport { accepted_count, handled_count, queued_count, .. } = report;
    let mut text = format!(
        "{actor_count} actors, {client_count} named clients, {pair_count} live pairs\n\
         accepted  {accepted_count}\n\
         handled   {handled_count}\n\
         queued    {queued_count} ({queued_output_count} for named clients)\n"
    );
    text.extend(report.mismatches.iter().map(|mismatch| format!("mismatch: {mismatch}\n")));
    text.extend(report.possible_losses.iter().map(|loss| format!("warning: {loss}\n")));
    text
}
