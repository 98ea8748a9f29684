//! Answers queries: resource usage, and the application's own diagnostics.

use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use rustix::time::{ClockId, clock_gettime};
use seqmail_core::format::client::RequestId;
use seqmail_core::format::encode_value;
use seqmail_core::id::ConnectionId;

use super::NodeError;
use super::checkpoint_files::{FileQueue, FileServer, create_file_queue};
use super::replay_checks::Replayer;
use super::runtime::{Runtime, Stopped};
use super::state_loads::{StateQueue, StateWork, create_state_queue, serve_state_loads};
use crate::app::QueryHandlers;
use crate::{DiskSpace, ReplayChecks, Usage};

/// Bounds the memory behind an `App::on_query` function that does not return.
const MAX_QUEUED_QUERY_COUNT: usize = 256;

pub(super) struct ApplicationQuery {
    pub connection: ConnectionId,
    pub request_id: RequestId,
    pub body: Vec<u8>,
}

pub(super) struct QueryQueue {
    pub application: SyncSender<ApplicationQuery>,
    pub process_checks: SyncSender<ApplicationQuery>,
    pub files: FileQueue,
    pub states: StateQueue,
    pub replay_checks: ReplayChecks,
}

pub(super) type QueryReceivers = ([Receiver<ApplicationQuery>; 2], FileServer, Receiver<StateWork>);

pub(super) fn create_query_queue(replay_checks: ReplayChecks) -> (QueryQueue, QueryReceivers) {
    let [(application, queries), (process_checks, checks)] =
        [(); 2].map(|()| sync_channel(MAX_QUEUED_QUERY_COUNT));
    let ((files, file_server), (states, state_work)) = (create_file_queue(), create_state_queue());
    let queue = QueryQueue { application, process_checks, files, states, replay_checks };
    (queue, ([queries, checks], file_server, state_work))
}

/// The body of the query thread. Returns when the node stops.
pub(super) fn serve_queries(
    runtime: &Arc<Runtime>,
    ([queries, checks], file_server, state_work): QueryReceivers,
    QueryHandlers { application, process_check }: QueryHandlers,
    replayer: Replayer,
) -> Result<(), Stopped> {
    // An `App::on_query` function that does not return must not prevent a checkpoint.
    let check = move |_: &[u8]| encode_value(&process_check.as_ref().map_or(Ok(()), |run| run()));
    (runtime.spawn_thread("seqmail-check", |runtime| answer_queries(runtime, checks, check)))
        .map_err(|error| runtime.fail(NodeError::Start(error)))?;
    (runtime.spawn_thread("seqmail-files", |runtime| file_server.serve_files(runtime)))
        .map_err(|error| runtime.fail(NodeError::Start(error)))?;
    (runtime.spawn_thread("seqmail-states", move |runtime| {
        serve_state_loads(runtime, state_work, &replayer)
    }))
    .map_err(|error| runtime.fail(NodeError::Start(error)))?;
    answer_queries(runtime, queries, |body| {
        application.as_ref().map(|handler| handler(body)).unwrap_or_default()
    })
}

fn answer_queries(
    runtime: &Runtime,
    queries: Receiver<ApplicationQuery>,
    handler: impl Fn(&[u8]) -> Vec<u8>,
) -> Result<(), Stopped> {
    for ApplicationQuery { connection, request_id, body } in queries {
        let answer = catch_unwind(AssertUnwindSafe(|| handler(&body)));
        let mut state = runtime.lock_state()?;
        state.core.answer_query(connection, request_id, answer.unwrap_or_default().into());
        runtime.interrupt_poll(&mut state);
    }
    Ok(())
}

pub(super) fn measure_usage(
    network_bytes_sent: u64,
    disk_bytes_written: u64,
    data_directory: &Path,
) -> Usage {
    // `getrusage` would report the launcher's peak if that is higher, because it survives `exec`.
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    Usage {
        cpu_time: clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default(),
        rss_bytes: parse_bytes(&status, "VmRSS:").unwrap_or(0),
        peak_rss_bytes: parse_bytes(&status, "VmHWM:").unwrap_or(0),
        network_bytes_sent,
        disk_bytes_written,
        disk_space: rustix::fs::statvfs(data_directory).ok().map(|space| DiskSpace {
            total_bytes: space.f_blocks.saturating_mul(space.f_frsize),
            free_bytes: space.f_bavail.saturating_mul(space.f_frsize),
        }),
    }
}

fn parse_bytes(status: &str, label: &str) -> Option<u64> {
    let value = status.lines().find_map(|line| line.strip_prefix(label))?;
    Some(value.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
}
