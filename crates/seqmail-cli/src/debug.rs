//! The `debug` subcommand, which repeats an actor's failed turn in this process.

use anyhow::{Result, bail};
use seqmail::App;
use seqmail::testing::{ActorReplay, ReplayOutcome};

use crate::launch::{LiveRun, SavedRun};
use crate::results::{Source, SourceArguments};
use crate::write_output;

#[derive(Debug, clap::Args)]
pub struct DebugArguments {
    #[command(flatten)]
    source: SourceArguments,
    /// The actor, as NAME/KEY or GROUP/KEY
    address: String,
}

impl DebugArguments {
    pub(crate) fn run(self, app: &App) -> Result<()> {
        let actor = app.parse_address(&self.address)?;
        let replay = match self.source.open()? {
            Source::Cluster(client) | Source::LiveRun(LiveRun { client, .. }) => {
                ActorReplay::from_cluster(&client, actor)?
            }
            Source::Checkpoint(checkpoint) | Source::Run(SavedRun { checkpoint, .. }) => {
                ActorReplay::from_checkpoint(&checkpoint, actor)?
            }
        };
        let name = app.format_address(actor);
        match replay.run_turns(app)? {
            ReplayOutcome::Failed(error) => bail!("{error}"),
            ReplayOutcome::Succeeded { turn_count: 0 } => {
                bail!("actor {name} has no message, due timer or complete step to replay")
            }
            ReplayOutcome::Succeeded { turn_count } => write_output(format_args!(
                "Actor {name} has run {turn_count} turns without a failure. The run is unchanged.\n"
            )),
        }
    }
}
