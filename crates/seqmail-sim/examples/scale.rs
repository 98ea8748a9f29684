//! Measures the control plane of a large simulated cluster:
//! `cargo run --release -p seqmail-sim --example scale -- --machines 200`.

use std::cell::Cell;
use std::time::{Duration, Instant};

use clap::Parser;
use seqmail_sim::{PhaseCost, ScaleConfig, Traffic, Violation, run_scale_scenario};

#[derive(Parser)]
#[command(about = "Creates, loads, damages and restarts a large simulated cluster")]
struct Arguments {
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u16).range(6..=4000))]
    machines: u16,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=2))]
    nodes_per_machine: u16,
    /// The keys of the graph map for each node.
    #[arg(long, default_value_t = 750)]
    keys_per_node: usize,
    /// The time over which the machines start after the loss of all power.
    #[arg(long, default_value_t = 30)]
    boot_seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> Result<(), Violation> {
    let Arguments { machines, nodes_per_machine, keys_per_node, boot_seconds, seed } =
        Arguments::parse();
    let (machine_count, nodes_per_machine) = (machines.into(), nodes_per_machine.into());
    let config = ScaleConfig {
        seed,
        machine_count,
        nodes_per_machine,
        graph_key_count: keys_per_node * machine_count * nodes_per_machine,
        boot_time: Duration::from_secs(boot_seconds),
    };
    println!("Traffic is frames/KiB/connections, sent and received.");
    let (mut event_time, longest_event) = (Instant::now(), Cell::new(Duration::ZERO));
    let on_event = || {
        let elapsed = std::mem::replace(&mut event_time, Instant::now()).elapsed();
        longest_event.set(longest_event.get().max(elapsed));
    };
    run_scale_scenario(config, on_event, |cost| print_cost(&cost, longest_event.take()))
}

/// `longest_event` is real time, and includes the checkers.
fn print_cost(cost: &PhaseCost, longest_event: Duration) {
    let [median, busiest, clients] = [cost.median_node, cost.busiest_node, cost.clients].map(
        |Traffic { frame_count, byte_count, connection_count }| {
            format!("{frame_count}/{}/{connection_count}", byte_count >> 10)
        },
    );
    println!(
        "{:<15} active {:>6.2?}, settled {:>6.2?}, {:>4} tables; median node {median}, busiest \
         {busiest}, clients {clients}; longest event {longest_event:.0?}",
        format!("{:?}", cost.phase),
        cost.active_after,
        cost.last_change_after,
        cost.table_change_count,
    );
}
