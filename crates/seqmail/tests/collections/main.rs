//! Each per-actor and per-message collection takes linear work, counted in bytes and not in time.

mod workloads;

use std::alloc::System;

use seqmail::Client;

use self::workloads::{WORKLOADS, Workload, start_cluster};

/// Its total is of the whole process, so this program has one test. It also bounds the peak.
#[global_allocator]
static ALLOCATOR: cap::Cap<System> = cap::Cap::new(System, usize::MAX);

const SIZE_FACTORS: [u64; 3] = [1, 10, 100];
const QUANTITIES: [&str; 3] = ["allocated", "transmitted", "written"];
/// Of the bytes for each entry, from one count to the next. Quadratic work makes it 10, and a
/// failover in the larger run can repeat all of the work.
const MAX_GROWTH_FACTOR: f64 = 5.0;

fn count_bytes(client: &Client) -> [u64; 3] {
    let usages = client.get_status().unwrap().nodes.into_iter().flat_map(|node| node.usage);
    usages.fold([ALLOCATOR.total_allocated() as u64, 0, 0], |[allocated, sent, written], usage| {
        [allocated, sent + usage.network_bytes_sent, written + usage.disk_bytes_written]
    })
}

fn measure_entry_bytes(workload: Workload, count: u64) -> [f64; 3] {
    let (_cluster, client) = start_cluster();
    let start = count_bytes(&client);
    workload(&client, count);
    let end = count_bytes(&client);
    std::array::from_fn(|index| (end[index] as f64 - start[index] as f64) / count as f64)
}

#[test]
fn bytes_for_each_entry_do_not_grow_with_the_collection() {
    let mut superlinear = Vec::new();
    for (name, usual_count, workload) in WORKLOADS {
        let counts = SIZE_FACTORS.map(|factor| factor * usual_count);
        let rows = counts.map(|count| measure_entry_bytes(workload, count));
        for (index, quantity) in QUANTITIES.into_iter().enumerate() {
            let bytes = rows.map(|row| row[index]);
            println!("{name}: {bytes:.0?} bytes {quantity} for each of {counts:?} entries");
            if bytes.windows(2).any(|pair| pair[1] > pair[0] * MAX_GROWTH_FACTOR) {
                superlinear.push((name, quantity));
            }
        }
    }
    assert_eq!(superlinear, []);
}
