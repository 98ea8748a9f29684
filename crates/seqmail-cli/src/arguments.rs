//! Arguments that several subcommands share.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use seqmail::{ActorId, App, Client, ClusterFile, ClusterStatus};

use crate::Config;
use crate::status::select_app;

pub(crate) const NO_TABLE_ERROR: &str = "no node of a created cluster is reachable; see `status`";

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct ClusterPath {
    /// The cluster file
    #[arg(long = "cluster", value_name = "FILE", env = "SEQMAIL_CLUSTER")]
    pub path: PathBuf,
}

impl ClusterPath {
    pub fn load(&self) -> Result<ClusterFile> {
        Ok(ClusterFile::load(&self.path)?)
    }

    /// Returns a client that works with any application.
    pub fn connect(&self, timeout: Duration) -> Result<Client> {
        let client = Client::connect_anonymous(&self.load()?)?;
        client.set_timeout(timeout);
        Ok(client)
    }
}

#[derive(Debug, clap::Args)]
pub struct CopiesArgument {
    /// The machines that hold each commit: 2, or 3 to survive two lost disks on 5 or more machines
    #[arg(long = "copies", value_name = "COUNT", default_value_t)]
    pub count: seqmail::CopyCount,
}

#[derive(Debug, clap::Args)]
pub(crate) struct ConfigPath {
    /// The configuration file
    #[arg(long = "config", value_name = "FILE")]
    config_path: Option<PathBuf>,
}

impl ConfigPath {
    pub fn is_given(&self) -> bool {
        self.config_path.is_some()
    }

    pub fn load(&self) -> Result<Config> {
        self.config_path.as_deref().map_or_else(|| Ok(Config::default()), Config::load)
    }
}

/// Parses `NAME/KEY` or `GROUP/KEY`. A name counts only if the nodes run `app`.
pub(crate) fn resolve_address(app: &App, cluster: &ClusterStatus, text: &str) -> Result<ActorId> {
    app.parse_address(text)?;
    select_app(app, cluster).parse_address(text).ok().with_context(|| {
        format!("the nodes do not run {}, so {text:?} needs a group number", app.get_identity())
    })
}

/// Parses a positive number of seconds, with or without the unit.
pub(crate) fn parse_timeout(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.trim().trim_end_matches('s').parse::<f64>().ok();
    (seconds.filter(|seconds| *seconds > 0.0 && *seconds <= 1e9).map(Duration::from_secs_f64))
        .ok_or("expected a positive number of seconds, at most 1e9")
}
