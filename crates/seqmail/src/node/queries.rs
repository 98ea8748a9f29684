//! Answers queries: resource usage, and the application's own diagnostics.

use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use rustix::time::{ClockId, clock_gettime};
use seqmail_core::format::client::RequestId;
use seqmail_core::id::ConnectionId;

use super::runtime::{Runtime, Stopped};
use crate::Usage;
use crate::app::QueryHandler;

/// Bounds the memory behind an `App::on_query` function that does not return.
const MAX_QUEUED_QUERY_COUNT: usize = 256;

pub(super) struct ApplicationQuery {
    pub connection: ConnectionId,
    pub request_id: RequestId,
    pub body: Vec<u8>,
}

pub(super) type QueryQueue = SyncSender<ApplicationQuery>;

pub(super) fn create_query_queue() -> (QueryQueue, Receiver<ApplicationQuery>) {
    sync_channel(MAX_QUEUED_QUERY_COUNT)
}

/// The body of the query thread. Returns when the node stops.
pub(super) fn serve_queries(
    runtime: &Runtime,
    queries: Receiver<ApplicationQuery>,
    handler: Option<QueryHandler>,
) -> Result<(), Stopped> {
    for ApplicationQuery { connection, request_id, body } in queries {
        let answer = (handler.as_ref())
            .and_then(|handler| catch_unwind(AssertUnwindSafe(|| handler(&body))).ok());
        let mut state = runtime.lock_state()?;
        state.core.answer_query(connection, request_id, answer.unwrap_or_default().into());
        runtime.interrupt_poll(&mut state);
    }
    Ok(())
}

pub(super) fn measure_usage(
    network_bytes_sent: u64,
    frames_sent: u64,
    disk_bytes_written: u64,
) -> Usage {
    // `getrusage` would report the launcher's peak if that is higher, because it survives `exec`.
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    Usage {
        cpu_time: clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default(),
        rss_bytes: parse_bytes(&status, "VmRSS:").unwrap_or(0),
        peak_rss_bytes: parse_bytes(&status, "VmHWM:").unwrap_or(0),
        network_bytes_sent,
        frames_sent,
        disk_bytes_written,
    }
}

fn parse_bytes(status: &str, label: &str) -> Option<u64> {
    let value = status.lines().find_map(|line| line.strip_prefix(label))?;
    Some(value.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
}
