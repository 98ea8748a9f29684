//! Loads an edge list with 25 edges for each actor, and places it on a local cluster.
//! Usage: `cargo bench -p seqmail --bench topology -- [ACTOR_COUNT]`

use std::fs;
use std::io::{BufWriter, Write};
use std::time::Instant;

use rustix::time::{ClockId, clock_gettime};
use seqmail::testing::TestCluster;
use seqmail::{Actor, ActorId, App, Context, EdgeListOptions, Placement, Topology};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

const DEGREE: u64 = 25;

type RowFormat = fn(u64, u64) -> String;

#[derive(Serialize, Deserialize)]
struct Module;

impl Actor for Module {
    const GROUP: u16 = 1;
    const PLACEMENT: Placement = Placement::Graph;
    type Message = ();

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, (): &()) {}
}

fn main() {
    let actor_count = std::env::args().find_map(|text| text.parse().ok()).unwrap_or(300_000_u64);
    // A ring, with keys and rows in an order that hides its locality.
    let get_key = move |index: u64| index % actor_count * 7919 % actor_count;
    let edges = (1..=DEGREE).flat_map(|distance| {
        (0..actor_count).map(move |index| (get_key(index), get_key(index + distance)))
    });
    let expected = measure("from code", || Topology::from_edges(edges.clone()).unwrap());
    assert_eq!(expected.get_edge_count() as u64, actor_count * DEGREE);

    let formats: [(&str, RowFormat); 2] = [
        ("CSV", |source, target| format!("{source},{target}")),
        ("floats", |source, target| format!("{:.18e} {:.18e}", source as f64, target as f64)),
    ];
    let options = EdgeListOptions { has_header: Some(false), ..Default::default() };
    for (name, format_row) in formats {
        let mut writer = BufWriter::new(NamedTempFile::new().unwrap());
        edges.clone().for_each(|(source, target)| {
            writeln!(writer, "{}", format_row(source, target)).unwrap()
        });
        let file = writer.into_inner().unwrap();
        let label = format!("{name}, {} MB", fs::metadata(&file).unwrap().len() / 1_000_000);
        assert_eq!(
            measure(&label, || Topology::load_with_options(&file, &options).unwrap()),
            expected
        );
    }
    let symmetric = measure("to_symmetric", || expected.to_symmetric().unwrap());
    assert_eq!(symmetric.get_edge_count(), 2 * expected.get_edge_count());
    drop(symmetric);
    let cluster = TestCluster::start(App::new("topology", 1).register::<Module>());
    let client = cluster.connect("bench");
    measure("place_graph", || client.place_graph::<Module>(expected.iter_edges()).unwrap());
}

/// Prints the times and the growth of the resident memory at its peak.
fn measure<T>(label: &str, operation: impl FnOnce() -> T) -> T {
    let get_cpu_seconds = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    fs::write("/proc/self/clear_refs", "5").unwrap();
    let (start_time, start_seconds, start_mib) =
        (Instant::now(), get_cpu_seconds(), read_peak_mib());
    let result = operation();
    println!(
        "{label:20} {:6.2} s CPU {:6.2} s elapsed {:6} MiB",
        get_cpu_seconds() - start_seconds,
        start_time.elapsed().as_secs_f64(),
        read_peak_mib().saturating_sub(start_mib)
    );
    result
}

fn read_peak_mib() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    value.trim_end_matches("kB").trim().parse::<u64>().unwrap() / 1024
}
