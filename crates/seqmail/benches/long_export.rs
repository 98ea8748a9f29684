//! Exports 100 million recorded rows within the heap limit of the test `export_memory`. It needs 5 GB in `TMPDIR`.

#[path = "../tests/export_memory/support.rs"]
mod support;

use std::time::Instant;

const ROW_COUNT: u64 = 100_000_000;

fn main() {
    let start_time = Instant::now();
    support::check_recording(ROW_COUNT);
    println!("exported {ROW_COUNT} rows in {:.0?}", start_time.elapsed());
}
