//! The vote mesh without failure handling: a measured floor for the cost of `seqmail bench`.
//!
//! It runs the benchmark's own actor logic and verifier. A tick's states and payloads are
//! checksummed and synced on two nodes before any of its votes leaves, a third node gets the states
//! once a second, and every link is encrypted. See `benchmarks/README.md`.

mod cipher;
mod frame;
mod gather;
mod journal;
mod model;
mod network;
mod node;
mod options;
mod report;
mod routes;

use std::process::{Command, ExitCode};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use seqmail_bench::mesh::lock_step::Cell;
use seqmail_bench::mesh::voter::Voter;
use seqmail_bench::mesh::workload::{Workload, read_clock};
use seqmail_cli::local_cluster::{ChildProcess, reserve_ports};

use journal::Journal;
use model::MeshActor;
use network::Network;
use node::Node;
use options::Options;
use routes::Routes;

/// The node that chooses the start time, verifies the run and prints the report.
const COORDINATOR: usize = 0;
/// Microseconds for the start time to reach every node, and for the actors to be created.
const START_DELAY: u64 = 300_000;
const SUPERVISION_INTERVAL: Duration = Duration::from_millis(50);

fn main() -> ExitCode {
    let arguments = std::env::args_os().collect();
    ExitCode::from(seqmail_cli::parse_and_run(arguments, |options: Options| {
        let workload = options.build_workload()?;
        match options.index {
            None => run_local_nodes(&options),
            Some(index) if workload.is_ticking() => run_node::<Voter>(&options, workload, index),
            Some(index) => run_node::<Cell>(&options, workload, index),
        }
    }))
}

fn run_local_nodes(options: &Options) -> Result<u8> {
    let ports = reserve_ports("127.0.0.1", None, options.get_node_count())?;
    let addresses: Vec<_> = ports.iter().map(|it| format!("127.0.0.1:{}", it.get_port())).collect();
    let start_node = |index: usize| {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args_os().skip(1));
        command.args(["--index", &index.to_string(), "--addresses", &addresses.join(",")]);
        ChildProcess::spawn_with_own_output(command)
    };
    let nodes: Result<Vec<_>, _> = (0..addresses.len()).map(start_node).collect();
    let mut nodes = nodes.context("cannot start a node")?;
    loop {
        std::thread::sleep(SUPERVISION_INTERVAL);
        for (index, node) in nodes.iter_mut().enumerate() {
            match node.poll_exit()? {
                Some(status) if !status.success() => bail!("node {index} ended with {status}"),
                Some(_) if index == COORDINATOR => return Ok(0),
                _ => {}
            }
        }
    }
}

fn run_node<A: MeshActor>(options: &Options, mut workload: Workload, index: usize) -> Result<u8> {
    let node_count = options.get_node_count();
    ensure!(index < node_count, "--index {index} must be less than the {node_count} --addresses");
    let routes = Routes::compile(&workload, index, node_count);
    let journal = Journal::create(options.data_dir.as_deref())?;
    let mut network = Network::connect(index, &options.addresses)?;

    // All nodes must be ready, and must run the same workload.
    let own_workload = bytemuck::bytes_of(&workload).to_vec();
    let start_time = if index == COORDINATOR {
        for peer in 1..node_count {
            let is_same = network.receive_message(peer)? == own_workload;
            ensure!(is_same, "node {peer} was started with other options than node {index}");
        }
        let start_time = (read_clock() + START_DELAY).to_le_bytes();
        (1..node_count).try_for_each(|peer| network.send_message(peer, &start_time))?;
        start_time.to_vec()
    } else {
        network.send_message(COORDINATOR, &own_workload)?;
        network.receive_message(COORDINATOR)?
    };
    workload.start_time = u64::from_le_bytes(start_time[..].try_into()?);

    let own_report = Node::<A>::new(workload, &routes, &mut network, journal).run_mesh()?;
    if index != COORDINATOR {
        network.send_message(COORDINATOR, &postcard::to_stdvec(&own_report)?)?;
        return network.wait_until_closed().map(|()| 0);
    }
    let mut node_reports = vec![own_report];
    for peer in 1..node_count {
        node_reports.push(postcard::from_bytes(&network.receive_message(peer)?)?);
    }
    drop(network);
    let report = report::build_report::<A>(workload, &node_reports)?;
    match options.json {
        true => println!("{}", serde_json::to_string(&report)?),
        false => println!("{report}"),
    }
    Ok(u8::from(!report.verified))
}
