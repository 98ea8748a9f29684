//! Measures what a per-actor or per-message collection costs as it grows.
//!
//! Usage: actor_collections KIND COUNT. Three nodes run in this process.

#[path = "../tests/collections/workloads.rs"]
mod workloads;

use std::time::Instant;
use std::{env, fs};

use self::workloads::{WORKLOADS, start_cluster};

fn main() {
    let kinds = WORKLOADS.map(|(kind, ..)| kind).join("|");
    let [_, kind, count] = &env::args().collect::<Vec<_>>()[..] else {
        return eprintln!("usage: actor_collections {kinds} COUNT");
    };
    let count: u64 = count.parse().expect("COUNT is a number");
    let Some((.., workload)) = WORKLOADS.into_iter().find(|(name, ..)| name == kind) else {
        return eprintln!("KIND is one of {kinds}");
    };
    let (_cluster, client) = start_cluster();
    let (start_time, start_ticks) = (Instant::now(), read_cpu_ticks());
    workload(&client, count);
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak_memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim();
    let (elapsed, cpu_seconds) = (start_time.elapsed(), (read_cpu_ticks() - start_ticks) / 100.0);
    println!("{count} {kind}: {elapsed:.2?}, {cpu_seconds} CPU seconds, peak memory {peak_memory}");
    let nodes = client.get_status().unwrap().nodes.into_iter().flat_map(|node| node.status);
    println!("{} failovers", nodes.map(|node| node.metrics.counters.failover_count).sum::<u64>());
}

fn read_cpu_ticks() -> f64 {
    let fields = fs::read_to_string("/proc/self/stat").unwrap();
    fields.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap()).sum()
}
