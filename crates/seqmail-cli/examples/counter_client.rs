//! Adds 5 to counter 42 of `counter.rs`, and prints the total.
//! Usage: `counter_client CLUSTER_FILE`

#[expect(dead_code, reason = "the node's `main` is not called")]
#[path = "counter.rs"]
mod counter;

use anyhow::{Context, Result};
use seqmail::{Address, Client, ClusterFile};

fn main() -> Result<()> {
    let path = std::env::args_os().nth(1).context("usage: counter_client CLUSTER_FILE")?;
    let cluster = ClusterFile::load(path.as_ref())?;
    let client = Client::connect(&cluster, &counter::build_app(), "example")?;
    let total = client.request(Address::<counter::Counter>::new(42), |reply_to| (5, reply_to))?;
    println!("total: {total}");
    Ok(())
}
