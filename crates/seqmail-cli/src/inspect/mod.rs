//! The `inspect` subcommand.

mod report;
#[cfg(test)]
mod tests;
mod text;

use std::time::Duration;

use anyhow::{Context, Result};
use seqmail::{App, Client};

use self::report::{ActorReport, Details};
use crate::arguments::{ClusterPath, NO_TABLE_ERROR, parse_timeout, resolve_address};
use crate::status::select_app;
use crate::write_output;

#[derive(Debug, clap::Args)]
pub struct InspectArguments {
    #[command(flatten)]
    cluster: ClusterPath,
    /// The actor, as NAME/KEY or GROUP/KEY
    address: String,
    /// Print one JSON object, with the whole state and every pair
    #[arg(long)]
    json: bool,
    /// How long to wait for the actor's shard
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = parse_timeout)]
    timeout: Duration,
}

impl InspectArguments {
    pub(crate) fn run(self, app: &App) -> Result<()> {
        let client = self.cluster.connect(self.timeout)?;
        let (report, result) = inspect_actor(&client, app, &self.address)?;
        if self.json {
            write_output(serde_json::to_string_pretty(&report)? + "\n")?;
        } else {
            write_output(&report)?;
        }
        result
    }
}

/// The inner result says why the report has only the actor's placement, which is still of use.
fn inspect_actor(client: &Client, app: &App, address: &str) -> Result<(ActorReport, Result<()>)> {
    let cluster = client.get_status()?;
    let actor = resolve_address(app, &cluster, address)?;
    let app = select_app(app, &cluster);
    let mut report = ActorReport::locate(actor, &cluster, &app).context(NO_TABLE_ERROR)?;
    app.get_group(actor.group).map(|group| client.check_placed(group)).transpose()?;
    let result =
        client.inspect(actor).context("the actor's shard did not answer").and_then(|found| {
            let mut inspection =
                found.with_context(|| format!("actor {} has never had a message", report.actor))?;
            // A node's replay does not depend on this process's CPU, libraries or hash seed.
            let converted =
                inspection.state.as_ref().and_then(|it| client.convert_saved_state(actor, it));
            inspection.state = converted.or(inspection.state);
            let format_check = client.check_format(&app, seqmail::FormatKey::State(actor.group));
            report.details = Some(Details::build(actor, inspection, &app, format_check));
            Ok(())
        });
    Ok((report, result))
}
