//! Questions that a node's driver answers without the core.

use std::time::Duration;

use bytes::Bytes;
use seqmail_core::checkpoint::{Extent, SharedFile};
use seqmail_core::id::{ActorId, GroupId};
use serde::{Deserialize, Serialize};

use crate::events::EventCursor;
use crate::node::numeric_environment::NumericEnvironment;

pub(crate) const OUTAGE_RETENTION: Duration = Duration::from_secs(5);

/// The resources that a node has used since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// User and system time of the whole process.
    pub cpu_time: Duration,
    /// Of the whole process, now.
    pub rss_bytes: u64,
    /// Of the whole process.
    pub peak_rss_bytes: u64,
    pub network_bytes_sent: u64,
    pub disk_bytes_written: u64,
    /// Of the data directory's file system, now. `None` if it does not say.
    pub disk_space: Option<DiskSpace>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    pub total_bytes: u64,
    /// What an unprivileged process can still write.
    pub free_bytes: u64,
}

/// A read or a write of a checkpoint that has not returned for a long time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockedFile {
    pub path: String,
    pub duration: Duration,
}

/// The body of `Request::Query`, as `postcard`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Query {
    /// Answered by a `Usage` and an `Option<BlockedFile>`, as `postcard`.
    Usage,
    /// Answered by the bytes that the `App::on_query` function returns: none if there is no such
    /// function or if it panics.
    Application(Vec<u8>),
    /// Answered like `Usage`, with the `EventUpdate` since the cursor, and the message of a recent
    /// `StorageOutage`, as `postcard`.
    UsageAndEvents(Option<EventCursor>),
    /// Answered by the result of the `App::set_process_check` function, as `postcard`.
    ProcessCheck,
    /// Answered by no bytes. The node repeats the message for `OUTAGE_RETENTION`.
    StorageOutage(String),
    /// Answered by whether the node has read them without an error, as `postcard`.
    CheckExtents(SharedFile, Vec<Extent>),
    /// Answered by no bytes while the node has too many of them.
    State(StateQuery),
    /// Has the live actors save their event-sourced values as bytes, now and for a limited time.
    /// Answered by the number of those that have yet to, in an `Ok`, as `postcard`.
    ReplaceEvents,
}

/// A query that loads saved states.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum StateQuery {
    /// Answered by the node's incarnation and a `SampleResult`, as `postcard`.
    CheckReplay(SampleQuery),
    /// Answered by the result of loading the events that live actors have recorded, as `postcard`.
    CheckEvents,
    /// Answered by each state with plain values, or `None` if it does not load, as `postcard`.
    ConvertStates(Vec<(ActorId, Bytes)>),
}

/// A saved state of `group` with events of the function.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SampleQuery {
    pub group: GroupId,
    pub function_name: String,
    pub state: Bytes,
    pub environment: NumericEnvironment,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum SampleResult {
    Passed,
    Failed(String),
    /// The sample was not loaded, because of this difference.
    OtherEnvironment(String),
}
