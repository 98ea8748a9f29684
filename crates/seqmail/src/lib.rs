//! Actors with exactly-once, ordered delivery across machine failures.
//!
//! Implement [`Actor`], register the type in an [`App`], run a [`Node`] on each machine, and send
//! to it through a [`Client`]. `docs/actors.md` has a complete program.

mod actor;
mod address;
mod app;
mod canonical_encoding;
mod checkpoint;
mod client;
mod clock;
mod cluster_file;
mod code;
mod codec;
mod context;
mod creation_record;
mod data_directory;
mod disk;
mod dynamic;
pub mod events;
mod export;
mod group;
mod memory_cluster;
mod node;
mod overflow_checks;
mod packed_array;
mod query;
mod random;
mod recorder;
mod reduction;
mod render;
mod reply;
mod rewiring;
mod schema;
mod start;
mod state;
mod step;
pub mod testing;
mod thread_failure;
mod topology;
mod transport;
mod turn;
mod typed_vote;

pub use seqmail_core::checkpoint::{
    AuditReport, Backlog, FileError, Mismatch, Queue, RunDescription, ValidationError,
};
pub use seqmail_core::client::{CreationConflict, CreationError, NodeFailure, SessionError};
pub use seqmail_core::config::{Limits, Timeouts};
pub use seqmail_core::format::client::PairCounts;
pub use seqmail_core::format::code::CodeVersion;
pub use seqmail_core::id::{ActorId, NodeId, ShardId};
pub use seqmail_core::inspection::{Activity, ActorInspection, InboundPair, StepInspection};
pub use seqmail_core::journal::{Damage, JournalError, JournalSummary};
pub use seqmail_core::metrics;
pub use seqmail_core::node::RecoveryError;
pub use seqmail_core::placement::{
    Assignment, CopyCount, CopyCountError, FailureTolerance, GenesisError, HeldSenders, LimitOwner,
    Member, RunLimits, RunPhase, RunState, ShardHealth, StepCounts, Table,
};
pub use seqmail_core::reduction::{
    BLOCK_LENGTH as REDUCTION_BLOCK_LENGTH, CombineFunction, ReductionError, ReductionGroups,
};
pub use seqmail_core::status::{
    ActorFault, LinkTraffic, NodeStatus, ShardStatus, find_cause_line, summarize_error,
};
#[doc(hidden)]
pub use seqmail_core::turn::Schema;
pub use seqmail_core::turn::{
    FormatChange, FormatKey, MAX_VOTE_DELAY, Pacing, Placement, SaveFormat, SendError, TimerId,
};

pub use actor::{Actor, Batch};
pub use address::Address;
pub use app::{App, RegistrationError};
pub use checkpoint::{Checkpoint, CheckpointError, ClientSession, accept_own_link};
pub use client::{
    Advance, BlockedWork, BlockedWorkVersion4, CallGuard, Client, ClientError, ClusterStatus,
    GraphError, NodeReport, PauseWait, PendingRequest, PendingSend, Received, RequestError,
    RestoreOptions, SendFailure, SendMode, StepControl, StepError, StepLimit, WaitGoal,
    run_interruptibly,
};
pub use cluster_file::{ClusterFile, ClusterFileError};
pub use code::{Code, CodeUpgrade};
pub use codec::{CodecError, Payload, State};
pub use context::{Context, Refusals, Timer};
pub use creation_record::OtherCreation;
pub use data_directory::{
    DataDirectoryError, check_file_system, find_shared_file_system, verify_journal,
};
pub use dynamic::{ActorLoader, DynamicActor, DynamicTurn};
pub use export::{ExportedTable, StoredOutputs, TableKind};
pub use group::{AddressError, GroupInfo};
pub use node::lock_wait::{begin_lock_wait, record_lock_wait};
pub use node::{Node, NodeError, NodeOptions, TurnCheck};
#[doc(hidden)]
pub use node::{enable_signal_checks, hold_turns, receive_pending_signals, record_outside_kill};
pub use query::{BlockedFile, DiskSpace, Usage};
pub use random::Random;
pub use recorder::{Element, ElementType, Number, RecordedArray, RecordedRow, Recorder, RowWriter};
pub use reduction::{Reduction, ReductionPlan};
pub use reply::ReplyTo;
#[doc(hidden)]
pub use rewiring::apply_recipient_changes;
#[doc(hidden)]
pub use schema::check_unregistered_type;
pub use start::{Start, StartError, StartFailure, StartPlan, StartSends};
pub use state::{EventFunction, EventSourced, StateSaver, TrackedBuffer, load_state};
#[doc(hidden)]
pub use state::{EventLog, EventStart, ReplayChecks, ReplaySample, SavedValue};
pub use step::{StepActor, Votes};
pub use topology::{EdgeColumn, EdgeListOptions, EdgeSink, RowOptions, Topology, TopologyError};
pub use turn::{MessageTurn, StepTurn, TimerTurn, Turn};
pub use typed_vote::Voter;

/// Private decoders, for `fuzz/`.
#[cfg(feature = "fuzzing")]
#[doc(hidden)]
pub mod fuzzing {
    pub use crate::transport::buffered_session::BufferedSession;
    pub use crate::transport::framing::FrameDecoder;
    pub use crate::transport::tls::{TlsConfig, generate_credentials};
}
