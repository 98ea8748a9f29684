//! The `node` subcommand.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::{io, process, thread};

use anyhow::Result;
use seqmail::{App, Node, NodeOptions};

use crate::address_list::add_default_port;
use crate::arguments::{ClusterPath, ConfigPath};
use crate::config::parse_size;

#[derive(Debug, clap::Args)]
pub struct NodeArguments {
    #[command(flatten)]
    cluster: ClusterPath,
    #[command(flatten)]
    config: ConfigPath,
    /// This node's journal. Created if it is missing
    #[arg(long = "data-dir", value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// Where peers reach this node. An address that is not in the cluster file adds a node
    /// [default: the first listed address that belongs to this host]
    #[arg(long, value_name = "HOST[:PORT]")]
    address: Option<String>,
    /// The socket to bind [default: --address; for a host name, its port on every interface]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The failure domain. Nodes that can fail together must have the same one [default: the host
    /// name]
    #[arg(long, value_name = "NAME")]
    machine: Option<String>,
    /// Change a buffer limit, as in actor_backlog_bytes=1MiB. Can be repeated
    #[arg(long = "limit", value_name = "NAME=SIZE", value_parser = parse_limit)]
    limits: Vec<(String, usize)>,
    /// Exit when standard input closes, so that a launcher that dies leaves no process
    #[arg(long, hide = true)]
    exit_with_stdin: bool,
}

impl NodeArguments {
    /// Signals keep their default action: everything that was confirmed is already on disk.
    pub(crate) fn run(self, app: &App) -> Result<()> {
        if self.exit_with_stdin {
            thread::Builder::new().name("seqmail-stdin".to_owned()).spawn(|| {
                // A read error also means that the launcher is gone.
                let _ = io::copy(&mut io::stdin(), &mut io::sink());
                process::exit(0)
            })?;
        }
        let mut options = NodeOptions {
            address: self.address.as_deref().map(add_default_port),
            listen: self.listen,
            machine: self.machine,
            ..self.config.load()?.build_node_options(self.data_directory)?
        };
        for (name, bytes) in &self.limits {
            options.set_limit(name, *bytes)?;
        }
        Ok(Node::start(app, &self.cluster.load()?, options)?.wait()?)
    }
}

fn parse_limit(text: &str) -> Result<(String, usize), String> {
    let (name, size) = text.split_once('=').ok_or("expected NAME=SIZE")?;
    Ok((name.to_owned(), parse_size(size)?))
}
