//! The client that starts the step actors and reads them.

use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use seqmail::{Actor, Address, Client, ClusterFile};

use super::roles::is_stopping;
use super::session::retry_until;
use crate::cell::{CELL_COUNT, Cell, list_neighbors};
use crate::history::{HistoryWriter, Record};
use crate::worker::build_app;

pub fn run_stepper(cluster: &ClusterFile, name: &str, writer: &mut HistoryWriter) -> Result<()> {
    let client = retry_until(None, || Client::connect(cluster, &build_app(), name))?;
    let edges = (0..CELL_COUNT).flat_map(|key| list_neighbors(key).map(|other| (key, other)));
    retry_until(None, || client.place_graph::<Cell>(edges.clone()))?;
    let addresses: Vec<_> = (0..CELL_COUNT).map(Address::<Cell>::new).collect();
    let mut sends = Vec::new();
    for &address in &addresses {
        if retry_until(None, || client.get_accepted_count(address))? == 0 {
            sends.push(client.start_send(address, &()));
        }
    }
    for send in sends {
        let result = send.wait_timeout(START_TIMEOUT);
        ensure!(result.is_ok(), "a cell's first message was not accepted: {result:?}");
    }
    let mut record_cells = || -> Result<Vec<u64>> {
        thread::sleep(READ_INTERVAL);
        let states = retry_until(None, || client.read_many(&addresses))?;
        let cells: Vec<_> = (0..)
            .zip(states)
            .map(|(key, state)| state.unwrap_or_else(|| Cell::create(key)))
            .map(|cell| (cell.step_count, cell.compute_fingerprint()))
            .collect();
        let step_counts = cells.iter().map(|(step_count, _)| *step_count).collect();
        writer.append(Record::CellsRead { cells });
        writer.flush().map(|()| step_counts)
    };
    while !is_stopping() {
        record_cells()?;
    }
    // A lost vote or timer stops every cell, and the supervisor then reports this client.
    let last_step = record_cells()?.into_iter().max();
    while record_cells()?.into_iter().min() <= last_step {}
    Ok(())
}

const START_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
const READ_INTERVAL: Duration = Duration::from_millis(100);
