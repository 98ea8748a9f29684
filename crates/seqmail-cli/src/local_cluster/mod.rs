//! A cluster of node processes on loopback, labelled as separate machines, with fault injection.

pub(crate) mod directory;
pub mod network;
mod signals;
mod tool;

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use seqmail::ClusterFile;

pub use crate::process::ChildProcess;
pub use crate::process::ports::{PortReservation, reserve_ports};
use crate::process::{CRASH_LOG_LINES, CommandLine, read_log_tail};
pub use directory::RunDirectory;
pub use signals::TerminationSignals;
pub use tool::run_tool;

type CommandHook = Box<dyn Fn(usize, &mut Command) + Send + Sync>;

#[derive(Clone, Debug)]
pub struct LocalClusterOptions {
    /// A program that has the `node` subcommand.
    pub program: CommandLine,
    pub node_count: usize,
    /// The last machine has fewer nodes if this does not divide `node_count`.
    pub nodes_per_machine: usize,
    /// The directory in which the cluster creates, and later removes, one subdirectory. The
    /// default is the first of `$TMPDIR`, `/var/tmp` and the working directory that is on a disk.
    pub parent_directory: Option<PathBuf>,
    /// A directory that keeps the nodes' logs. By default they are removed with the data.
    pub log_directory: Option<PathBuf>,
}

/// Running nodes, not yet created as a cluster: see `Client::create_cluster`.
///
/// Dropping it kills every node and removes its files. The nodes also end if this process is
/// killed. They do not receive the terminal's signals.
pub struct LocalCluster {
    // Declared first, so that the processes end before their directory is removed.
    nodes: Vec<LocalNode>,
    options: LocalClusterOptions,
    cluster_file: ClusterFile,
    directory: RunDirectory,
    command_hooks: Vec<CommandHook>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MachineState {
    Running,
    Paused,
    Killed,
}

impl LocalClusterOptions {
    /// Returns the options for one node on each machine, in the default directories.
    pub fn new(program: CommandLine, node_count: usize) -> Self {
        Self {
            program,
            node_count,
            nodes_per_machine: 1,
            parent_directory: None,
            log_directory: None,
        }
    }
}

impl LocalCluster {
    /// Starts every node, and returns without waiting for them to listen.
    pub fn start(options: LocalClusterOptions) -> Result<Self> {
        let mut cluster = Self::prepare(options, 0)?;
        (0..cluster.get_machine_count()).try_for_each(|machine| cluster.restart(machine))?;
        Ok(cluster)
    }

    /// Starts no node. The last `spare_count` nodes are left out of the cluster file, so starting
    /// one adds it to the cluster.
    pub fn prepare(options: LocalClusterOptions, spare_count: usize) -> Result<Self> {
        ensure!(options.nodes_per_machine > 0, "nodes_per_machine must be at least 1");
        let ports = reserve_ports(HOST, None, options.node_count)?;
        let directory = RunDirectory::create(options.parent_directory.as_deref())?;
        let log_directory = options.log_directory.as_deref().unwrap_or(directory.get_path());
        fs::create_dir_all(log_directory)
            .with_context(|| format!("cannot create {}", log_directory.display()))?;
        let nodes: Vec<_> = (ports.into_iter().enumerate())
            .map(|(index, port)| LocalNode {
                process: None,
                host: HOST,
                port,
                data_directory: directory.get_path().join(format!("node-{index}")),
                log_path: log_directory.join(format!("node-{index}.log")),
            })
            .collect();
        let listed_nodes = nodes.iter().take(nodes.len().saturating_sub(spare_count));
        let cluster_file =
            ClusterFile::generate(listed_nodes.map(|node| node.get_address()).collect())?;
        let cluster = Self { nodes, options, cluster_file, directory, command_hooks: Vec::new() };
        cluster.cluster_file.save_new(&cluster.get_cluster_file_path())?;
        Ok(cluster)
    }

    /// `hook` gets the machine and the command of each node that starts from now on.
    pub fn add_command_hook(&mut self, hook: impl Fn(usize, &mut Command) + Send + Sync + 'static) {
        self.command_hooks.push(Box::new(hook));
    }

    /// Writes a new cluster file with the same addresses, as another creation requires.
    pub fn replace_cluster_file(&mut self) -> Result<()> {
        let path = self.get_cluster_file_path();
        fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
        self.cluster_file = ClusterFile::generate(self.cluster_file.get_addresses().to_vec())?;
        Ok(self.cluster_file.save_new(&path)?)
    }

    /// Gives the machine's nodes another IP address from their next start, also in the cluster file.
    pub fn change_addresses(&mut self, machine: usize) -> Result<()> {
        let path = self.get_cluster_file_path();
        let mut text = fs::read_to_string(&path)?;
        let range = self.get_node_range(machine);
        for node in &mut self.nodes[range] {
            let previous = format!("{:?}", node.get_address());
            node.host = if node.host == HOST { ALTERNATE_HOST } else { HOST };
            text = text.replace(&previous, &format!("{:?}", node.get_address()));
        }
        // A client may start meanwhile.
        let temporary_path = path.with_extension("new");
        fs::copy(&path, &temporary_path)?;
        fs::write(&temporary_path, text)?;
        fs::rename(temporary_path, &path)?;
        self.cluster_file = ClusterFile::load(&path)?;
        Ok(())
    }

    pub fn get_cluster_file(&self) -> &ClusterFile {
        &self.cluster_file
    }

    pub fn get_cluster_file_path(&self) -> PathBuf {
        self.directory.get_path().join("cluster.toml")
    }

    /// Whether the data directories are on tmpfs, where `fsync` costs nothing.
    pub fn is_in_memory(&self) -> bool {
        directory::is_in_memory(self.directory.get_path())
    }

    /// Machines are numbered from 0. A method that takes a `machine` panics if it does not exist.
    pub fn get_machine_count(&self) -> usize {
        self.nodes.len().div_ceil(self.options.nodes_per_machine)
    }

    /// Returns the machine of the node that listens on `address`, or did before `change_addresses`.
    pub fn find_machine(&self, address: &str) -> Option<usize> {
        let port: u16 = address.rsplit_once(':')?.1.parse().ok()?;
        let index = self.nodes.iter().position(|node| node.port.get_port() == port)?;
        Some(index / self.options.nodes_per_machine)
    }

    pub fn get_addresses(&self, machine: usize) -> Vec<String> {
        let nodes = self.nodes[self.get_node_range(machine)].iter();
        nodes.map(|node| node.get_address()).collect()
    }

    pub fn get_data_directories(&self, machine: usize) -> Vec<PathBuf> {
        let nodes = self.nodes[self.get_node_range(machine)].iter();
        nodes.map(|node| node.data_directory.clone()).collect()
    }

    /// Empty while the machine is killed.
    pub fn list_process_ids(&self, machine: usize) -> Vec<u32> {
        let nodes = self.nodes[self.get_node_range(machine)].iter();
        nodes.filter_map(|node| Some(node.process.as_ref()?.get_id())).collect()
    }

    pub fn get_machine_state(&self, machine: usize) -> MachineState {
        match &self.nodes[self.get_node_range(machine).start].process {
            None => MachineState::Killed,
            Some(process) if process.is_paused() => MachineState::Paused,
            Some(_) => MachineState::Running,
        }
    }

    /// Kills the machine's nodes with SIGKILL, and waits until they have ended.
    pub fn kill(&mut self, machine: usize) {
        self.kill_nodes(self.get_node_range(machine));
    }

    /// Kills every node at once, so that none has time to react to the loss of another.
    pub fn kill_all(&mut self) {
        self.kill_nodes(0..self.nodes.len());
    }

    /// Stops the machine's running nodes with SIGSTOP.
    pub fn pause(&mut self, machine: usize) -> Result<()> {
        self.set_paused(machine, true)
    }

    pub fn resume(&mut self, machine: usize) -> Result<()> {
        self.set_paused(machine, false)
    }

    /// Kills the machine's nodes and deletes their data directories.
    pub fn wipe(&mut self, machine: usize) -> Result<()> {
        self.kill(machine);
        let nodes = self.nodes[self.get_node_range(machine)].iter();
        for path in nodes.map(|node| &node.data_directory).filter(|path| path.exists()) {
            fs::remove_dir_all(path)
                .with_context(|| format!("cannot remove {}", path.display()))?;
        }
        Ok(())
    }

    /// Kills the machine's nodes if they run, and starts them on the same addresses and disks.
    pub fn restart(&mut self, machine: usize) -> Result<()> {
        self.kill(machine);
        for index in self.get_node_range(machine) {
            let node = &self.nodes[index];
            let mut command = self.options.program.build_node_command(
                &self.get_cluster_file_path(),
                &node.data_directory,
                &node.get_address(),
                &format!("machine-{machine}"),
            );
            self.command_hooks.iter().for_each(|hook| hook(machine, &mut command));
            self.nodes[index].process =
                Some(ChildProcess::spawn_with_log(command, &node.log_path)?);
        }
        Ok(())
    }

    /// Fails, with the end of the node's log, if a node has exited without being killed here.
    pub fn check_processes(&mut self) -> Result<()> {
        for (index, node) in self.nodes.iter_mut().enumerate() {
            if let Some(process) = &mut node.process
                && let Some(status) = process.poll_exit()?
            {
                let log = read_log_tail(&node.log_path, CRASH_LOG_LINES);
                bail!("node {index} ended unexpectedly ({status}). Its log ends with:\n{log}");
            }
        }
        Ok(())
    }

    /// Whether one of the machine's nodes has exited without being killed here.
    pub fn has_exited(&mut self, machine: usize) -> Result<bool> {
        let range = self.get_node_range(machine);
        for process in self.nodes[range].iter_mut().filter_map(|node| node.process.as_mut()) {
            if process.poll_exit()?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the last `line_count` lines of each node's log, under a heading for each node.
    pub fn format_logs(&self, line_count: usize) -> String {
        let format_log = |(index, node): (usize, &LocalNode)| {
            let (address, log) = (node.get_address(), read_log_tail(&node.log_path, line_count));
            format!("--- node {index} ({address}) ---\n{log}\n")
        };
        self.nodes.iter().enumerate().map(format_log).collect()
    }

    fn get_node_range(&self, machine: usize) -> Range<usize> {
        assert!(machine < self.get_machine_count(), "machine {machine} does not exist");
        let first_index = machine * self.options.nodes_per_machine;
        first_index..self.nodes.len().min(first_index + self.options.nodes_per_machine)
    }

    fn set_paused(&mut self, machine: usize, is_paused: bool) -> Result<()> {
        let range = self.get_node_range(machine);
        (self.nodes[range].iter_mut().filter_map(|node| node.process.as_mut()))
            .filter(|process| process.is_paused() != is_paused)
            .try_for_each(|process| process.set_paused(is_paused))
            .with_context(|| format!("cannot signal machine {machine}"))
    }

    fn kill_nodes(&mut self, range: Range<usize>) {
        ChildProcess::kill_all(self.nodes[range].iter_mut().filter_map(|node| node.process.take()));
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.kill_all();
    }
}

const HOST: &str = "127.0.0.1";
const ALTERNATE_HOST: &str = "127.0.0.2";

struct LocalNode {
    process: Option<ChildProcess>,
    host: &'static str,
    port: PortReservation,
    data_directory: PathBuf,
    log_path: PathBuf,
}

impl LocalNode {
    fn get_address(&self) -> String {
        format!("{}:{}", self.host, self.port.get_port())
    }
}
