//! A cluster inside a test's process, with real sockets and files, and with injected crashes.
//!
//! Its functions panic on an error, which fails the test.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU16, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use tempfile::TempDir;

pub use crate::memory_cluster::{ActorReplay, MemoryCluster, ReplayOutcome};
use crate::{
    ActorFault, ActorId, App, Checkpoint, Client, ClusterFile, Limits, Node, NodeOptions, Timeouts,
};

/// Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// A failover takes about half of it, so some nodes return before theirs and some after.
const MAX_DOWNTIME_MILLIS: u64 = 500;

/// Nodes on loopback, three by default, each labelled as its own machine. Dropping it stops them
/// and removes their files.
pub struct TestCluster {
    /// The application of the nodes that start from now on.
    pub app: App,
    pub file: ClusterFile,
    /// `None` while a node is stopped.
    pub nodes: Vec<Option<Node>>,
    /// Those of the nodes that start from now on.
    pub timeouts: Timeouts,
    limits: Limits,
    directory: TempDir,
}

impl TestCluster {
    /// Returns a cluster file and directories, without running nodes.
    pub fn prepare(app: App, limits: Limits) -> Self {
        Self::prepare_nodes(app, limits, 3)
    }

    pub fn prepare_nodes(app: App, limits: Limits, node_count: usize) -> Self {
        let addresses: Vec<_> = (0..node_count).map(|_| allocate_address()).collect();
        Self {
            app,
            nodes: addresses.iter().map(|_| None).collect(),
            file: ClusterFile::generate(addresses).unwrap(),
            limits: Limits { journal_segment_bytes: 1 << 20, ..limits },
            timeouts: Timeouts::default(),
            directory: TempDir::new().unwrap(),
        }
    }

    /// Starts the nodes, creates the cluster, and waits until it tolerates the loss of a node.
    pub fn start(app: App) -> Self {
        Self::start_with_limits(app, Limits::default())
    }

    pub fn start_with_limits(app: App, limits: Limits) -> Self {
        let mut cluster = Self::prepare(app, limits);
        cluster.start_all();
        Client::create_cluster(&cluster.file, TIMEOUT).unwrap();
        cluster.connect("creator").wait_until_redundant().unwrap();
        cluster
    }

    /// Returns a new cluster of `node_count` nodes that continues from `checkpoint`.
    pub fn restore(app: App, checkpoint: &Checkpoint, node_count: usize) -> Self {
        let mut cluster = Self::prepare_nodes(app, Limits::default(), node_count);
        cluster.start_all();
        Client::restore_cluster(&cluster.file, &cluster.app, checkpoint, TIMEOUT).unwrap();
        cluster
    }

    pub fn connect(&self, name: &str) -> Client {
        Client::connect_with_timeout(&self.file, &self.app, name, TIMEOUT).unwrap()
    }

    /// Returns the index of the node that runs `actor`.
    pub fn find_primary(&self, client: &Client, actor: ActorId) -> usize {
        let table = client.get_status().unwrap().table.unwrap();
        let primary =
            table.get_assignment(table.shard_map.get_shard(actor)).unwrap().primary.unwrap();
        let address = &table.members[&primary].address;
        self.file.get_addresses().iter().position(|listed| listed == address).unwrap()
    }

    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("node-{index}"))
    }

    pub fn build_options(&self, index: usize) -> NodeOptions {
        NodeOptions {
            address: Some(self.file.get_addresses()[index].clone()),
            machine: Some(format!("machine-{index}")),
            limits: self.limits.clone(),
            timeouts: self.timeouts.clone(),
            allows_shared_file_system: true,
            ..NodeOptions::new(self.get_data_directory(index))
        }
    }

    pub fn start_node(&mut self, index: usize) {
        let node = Node::start(&self.app, &self.file, self.build_options(index));
        self.nodes[index] = Some(node.unwrap());
    }

    /// Stops the node as a crash would. Fails if an error had stopped it.
    pub fn stop_node(&mut self, index: usize) {
        self.nodes[index].take().expect("the node is running").stop().unwrap();
    }

    /// Deletes a stopped node's data, as if its disk had been replaced.
    pub fn wipe_node(&self, index: usize) {
        assert!(self.nodes[index].is_none(), "node {index} is running");
        std::fs::remove_dir_all(self.get_data_directory(index)).unwrap();
    }

    /// Calls `test`, and meanwhile crashes and restarts one node after another, at least once.
    /// `seed` chooses the nodes and the delays. All nodes must be running, and they are afterwards.
    pub fn run_with_crashes<T: Send>(&mut self, seed: u64, test: impl FnOnce() -> T + Send) -> T {
        let mut random = fastrand::Rng::with_seed(seed);
        let client = Client::connect_anonymous(&self.file).unwrap();
        client.set_timeout(TIMEOUT);
        thread::scope(|scope| {
            let test = scope.spawn(test);
            // A short test gets its crash early, and a long one has time to progress.
            for max_millis in (1..).map(|crash_count: u64| (10 * crash_count.pow(2)).min(500)) {
                thread::sleep(Duration::from_millis(random.u64(..max_millis)));
                let index = random.usize(..self.nodes.len());
                self.stop_node(index);
                thread::sleep(Duration::from_millis(random.u64(..MAX_DOWNTIME_MILLIS)));
                self.start_node(index);
                client.wait_until_redundant().unwrap();
                if test.is_finished() {
                    break;
                }
            }
            test.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload))
        })
    }

    pub fn start_all(&mut self) {
        (0..self.nodes.len()).for_each(|index| self.start_node(index));
    }

    pub fn stop_all(&mut self) {
        (0..self.nodes.len()).for_each(|index| self.stop_node(index));
    }
}

/// Iterates over the faults that the nodes report now.
pub fn read_faults(client: &Client) -> impl Iterator<Item = ActorFault> {
    let nodes = client.get_status().unwrap().nodes.into_iter().flat_map(|node| node.status);
    nodes.flat_map(|node| node.shards).flat_map(|shard| shard.faults)
}

/// Polls `check` until it returns a value.
#[track_caller]
pub fn wait_until<T>(description: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = check() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        thread::sleep(Duration::from_millis(10));
    }
}

/// Each process has its own loopback address, and the ports are below the ephemeral range, so a
/// stopped node's port stays free.
pub fn allocate_address() -> String {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(9300);
    let host = Ipv4Addr::from_bits(0x7f40_0000 | (std::process::id() & 0x3f_ffff));
    format!("{host}:{}", NEXT_PORT.fetch_add(1, Ordering::Relaxed))
}
