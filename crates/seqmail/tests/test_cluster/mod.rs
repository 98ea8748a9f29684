//! A cluster of nodes inside the test's process, with real sockets and files.

#![allow(dead_code, reason = "each test program uses a part of this module")]

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use seqmail::{ActorId, App, Client, ClusterFile, Limits, Node, NodeOptions};
use tempfile::TempDir;

/// Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Three nodes, each labelled as its own machine.
pub struct TestCluster {
    pub app: App,
    pub file: ClusterFile,
    pub nodes: Vec<Option<Node>>,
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
            directory: TempDir::new().unwrap(),
        }
    }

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
            ..NodeOptions::new(self.get_data_directory(index))
        }
    }

    pub fn start_node(&mut self, index: usize) {
        let node = Node::start(&self.app, &self.file, self.build_options(index));
        self.nodes[index] = Some(node.unwrap());
    }

    /// Fails if an error had stopped the node.
    pub fn stop_node(&mut self, index: usize) {
        self.nodes[index].take().expect("the node is running").stop().unwrap();
    }

    pub fn start_all(&mut self) {
        (0..self.nodes.len()).for_each(|index| self.start_node(index));
    }

    pub fn stop_all(&mut self) {
        (0..self.nodes.len()).for_each(|index| self.stop_node(index));
    }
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
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Each process has its own loopback address, and the ports are below the ephemeral range, so a
/// stopped node's port stays free.
pub fn allocate_address() -> String {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(9300);
    let host = Ipv4Addr::from_bits(0x7f40_0000 | (std::process::id() & 0x3f_ffff));
    format!("{host}:{}", NEXT_PORT.fetch_add(1, Ordering::Relaxed))
}
