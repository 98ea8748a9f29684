//! The `node` subcommand.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{io, process, thread};

use anyhow::Result;
use nix::sys::statvfs::statvfs;
use seqmail::{App, CodeUpgrade, DataDirectoryError, Node, NodeError, NodeOptions};

use crate::address_list::add_default_port;
use crate::arguments::{ClusterPath, ConfigPath};
use crate::config::parse_size;
use crate::launch::check_own_code;
use crate::process::detach_stdin;
use crate::program::report_error;

/// The exit status of a launch's node whose data directory refuses the program, so that a restart
/// cannot help: `EX_CONFIG` of `sysexits.h`.
pub const REFUSED_PROGRAM_EXIT_STATUS: i32 = 78;

const FREE_SPACE_TIMEOUT: Duration = Duration::from_secs(5);
const FREE_SPACE_POLL_INTERVAL: Duration = Duration::from_millis(100);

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
    /// The machine's rack, or another group that can fail together. A shard's copies are kept in
    /// different ones [default: kept a fifth of the cluster apart in the order of --machine]
    #[arg(long, value_name = "NAME")]
    rack: Option<String>,
    /// Change a buffer limit, as in actor_backlog_bytes=1MiB. Can be repeated
    #[arg(long = "limit", value_name = "NAME=SIZE", value_parser = parse_limit)]
    limits: Vec<(String, usize)>,
    /// Replace the code with that id, and run beside the nodes that still have it
    #[arg(long = "upgrade-from", value_name = "CODE")]
    replaced_code_id: Option<String>,
    /// Accept a --data-dir on NFS, Lustre or the like, where two journals are not two copies
    #[arg(long = "allow-shared-file-system")]
    allows_shared_file_system: bool,
    /// The parent process decides on upgrades, and has chosen the file system
    #[arg(long = "supervised", hide = true)]
    is_supervised: bool,
    /// A launch's record of the code that this process must have
    #[arg(long = "code-record", hide = true)]
    code_record_path: Option<PathBuf>,
    /// Exit when standard input closes, so that a launcher that dies leaves no process
    #[arg(long, hide = true)]
    exit_with_stdin: bool,
}

impl NodeArguments {
    pub(crate) fn is_launched(&self) -> bool {
        self.code_record_path.is_some()
    }

    /// Signals keep their default action: everything that was confirmed is already on disk.
    pub(crate) fn run(self, app: &App) -> Result<()> {
        if self.exit_with_stdin {
            let mut stdin = detach_stdin()?;
            thread::Builder::new().name("seqmail-stdin".to_owned()).spawn(move || {
                // A read error also means that the launcher is gone.
                let _ = io::copy(&mut stdin, &mut io::sink());
                process::exit(0)
            })?;
        }
        if let Some(path) = &self.code_record_path {
            check_own_code(app, path)?;
        }
        let mut options = NodeOptions {
            code_upgrade: match self.replaced_code_id {
                Some(id) => CodeUpgrade::From(id),
                None if self.is_supervised => CodeUpgrade::Supervised,
                None => CodeUpgrade::Refused,
            },
            allows_shared_file_system: self.allows_shared_file_system || self.is_supervised,
            address: self.address.as_deref().map(add_default_port),
            listen: self.listen,
            machine: self.machine,
            rack: self.rack,
            ..self.config.load()?.build_node_options(self.data_directory)?
        };
        for (name, bytes) in &self.limits {
            options.set_limit(name, *bytes)?;
        }
        // A launcher has its own backoff.
        if !self.is_supervised {
            wait_for_free_space(&options.data_directory, options.limits.journal_segment_bytes);
        }
        let node = match Node::start(app, &self.cluster.load()?, options) {
            Err(error) if self.is_supervised && is_program_refused(&error) => {
                report_error(error.into());
                process::exit(REFUSED_PROGRAM_EXIT_STATUS)
            }
            result => result?,
        };
        Ok(node.wait()?)
    }
}

fn is_program_refused(error: &NodeError) -> bool {
    use DataDirectoryError::{OtherApplication, OtherFormat, OtherPlacement, OtherVoterGroups};
    matches!(
        error,
        NodeError::DataDirectory(
            OtherApplication { .. }
                | OtherFormat { .. }
                | OtherPlacement { .. }
                | OtherVoterGroups { .. }
        )
    )
}

/// Limits how often a supervisor makes a node with a full disk join and fail again. The node still
/// starts after the timeout, because its existing segments may suffice.
fn wait_for_free_space(directory: &Path, required_bytes: usize) {
    let is_full = || {
        statvfs(directory).is_ok_and(|status| {
            status.blocks_available().saturating_mul(status.fragment_size()) < required_bytes as u64
        })
    };
    if is_full() {
        let directory = directory.display();
        tracing::warn!(
            "{directory} has no space for a journal segment; waiting {FREE_SPACE_TIMEOUT:?}"
        );
    }
    let start = Instant::now();
    while is_full() && start.elapsed() < FREE_SPACE_TIMEOUT {
        thread::sleep(FREE_SPACE_POLL_INTERVAL);
    }
}

fn parse_limit(text: &str) -> Result<(String, usize), String> {
    let (name, size) = text.split_once('=').ok_or("expected NAME=SIZE")?;
    Ok((name.to_owned(), parse_size(size)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn start_is_delayed_while_no_segment_fits() {
        let start = Instant::now();
        wait_for_free_space(&std::env::temp_dir(), usize::MAX);
        assert!(start.elapsed() >= FREE_SPACE_TIMEOUT);
    }
}
