//! Measures the terms of the cost per vote on this machine, and prints each profile's CPU floor.

mod cpu_time;
mod disk;
mod floor;
mod network;
mod processor;
mod report;

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Parser;

use cpu_time::LinearCost;
use disk::{DiskCost, DiskProbe};
use floor::CLUSTER_SIZE;
use processor::ColdMemory;

#[derive(Parser)]
#[command(about)]
struct Options {
    /// A directory on the disk to measure, with 512 MiB free
    #[arg(long, value_name = "DIR", default_value = ".")]
    data_dir: PathBuf,
    /// Also write a JSON line for each profile and repetition
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

/// One repetition's unit costs, in nanoseconds of CPU time.
struct Costs {
    tcp: LinearCost,
    cipher: f64,
    single_disk: DiskCost,
    /// With a writer for each node.
    shared_disk: DiskCost,
    crc: f64,
    warm_copy: f64,
    cold_copy: f64,
    dependent_miss: f64,
    /// The floor uses this one, because a runtime can prefetch.
    overlapped_miss: f64,
    wake_up: f64,
    generation: f64,
    vote_hash: f64,
}

const REPETITION_COUNT: usize = 3;

fn main() -> Result<()> {
    let options = Options::parse();
    let disk = DiskProbe::create(&options.data_dir, CLUSTER_SIZE)?;
    let output = (options.output.as_ref())
        .map(|path| File::create(path).with_context(|| format!("cannot create --output {path:?}")))
        .transpose()?;
    let memory = ColdMemory::allocate();
    let samples = (0..REPETITION_COUNT).map(|_| measure_costs(&disk, &memory));
    let samples = samples.collect::<Result<Vec<_>>>()?;
    report::print_tables(&samples);
    if let Some(mut output) = output {
        report::write_json_lines(&samples, &mut output)?;
    }
    Ok(())
}

fn measure_costs(disk: &DiskProbe, memory: &ColdMemory) -> Result<Costs> {
    Ok(Costs {
        tcp: network::measure_tcp()?,
        cipher: network::measure_cipher(),
        single_disk: disk.measure_writers(1)?,
        shared_disk: disk.measure_writers(CLUSTER_SIZE)?,
        crc: processor::measure_crc(),
        warm_copy: processor::measure_warm_copy(),
        cold_copy: memory.measure_copy(),
        dependent_miss: memory.measure_cache_miss::<1>(),
        overlapped_miss: memory.measure_cache_miss::<8>(),
        wake_up: processor::measure_wake_up(),
        generation: processor::measure_generation(),
        vote_hash: processor::measure_vote_hash(),
    })
}
