//! The `dashboard` subcommand: a web page and Prometheus metrics for the whole cluster.
//!
//! One thread polls the nodes. Requests read its last snapshot, so they cost the cluster nothing.

mod exposition;
mod plots;
mod server;
mod snapshot;
#[cfg(test)]
mod tests;
mod token;

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use seqmail::App;

use self::server::Server;
use self::snapshot::Recorder;
use self::token::Token;
use crate::arguments::{ClusterPath, parse_timeout};
use crate::status::Poller;
use crate::write_output;

#[derive(Debug, clap::Args)]
pub struct DashboardArguments {
    #[command(flatten)]
    cluster: ClusterPath,
    /// The socket to serve on. Each URL has an access token: $SEQMAIL_DASHBOARD_TOKEN, or a random one
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7600")]
    listen: SocketAddr,
    /// The time between updates
    #[arg(long, value_name = "SECONDS", default_value = "1", value_parser = parse_timeout)]
    interval: Duration,
    /// Also plot the recorded scalars of these runs, which may be running, finished or not yet launched
    #[arg(long = "compare", value_name = "RUN_DIRECTORY", num_args = 1..)]
    compared_runs: Vec<PathBuf>,
}

impl DashboardArguments {
    pub(crate) fn run(self, app: &App) -> Result<()> {
        let token = Token::load_or_generate()?;
        let mut poller = Poller::new(self.cluster)?;
        let listener = TcpListener::bind(self.listen).with_context(|| {
            format!("cannot listen on {}; choose another port with --listen", self.listen)
        })?;
        let url = format!("http://{}/{token}/", listener.local_addr()?);
        let mut recorder = Recorder::new(app, self.interval).compare_runs(self.compared_runs);
        // A wrong key is an error here. Later ones only appear on the page.
        let snapshot = recorder.build_snapshot(poller.poll_cluster()?);
        let server =
            Server::start(listener, token, snapshot).context("cannot start the HTTP server")?;
        write_output(format_args!("Dashboard: {url}\nMetrics:   {url}metrics\n"))?;
        let mut start_time = Instant::now();
        loop {
            thread::sleep(self.interval.saturating_sub(start_time.elapsed()));
            start_time = Instant::now();
            let snapshot = poller.poll_cluster().map(|poll| recorder.build_snapshot(poll));
            server.publish(snapshot.map(Arc::new).map_err(|error| error.to_string()));
        }
    }
}
