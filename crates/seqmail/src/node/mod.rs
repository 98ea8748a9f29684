//! The node driver: the threads, sockets and files around the core's state machine.
//!
//! One thread normally does everything except the disk writes. `journal/design/handler-threads.md`
//! explains when there are more.

mod checkpoint_files;
mod cpu_sampler;
mod creation;
mod hang_monitor;
mod io_pass;
mod io_thread;
mod lending;
#[cfg(test)]
mod lending_tests;
mod limits;
mod loan_queue;
pub(crate) mod lock_wait;
pub(crate) mod numeric_environment;
mod options;
mod pool;
mod queries;
mod replay_checks;
mod runtime;
mod scheduler;
mod spare_cores;
mod state_loads;
mod thread_quotas;
mod turn_hold;
mod turn_markers;
mod turn_source;
mod unchecked_turns;
mod watchdog;
mod worker;

use std::io;
use std::path::PathBuf;
// `loan_queue` gets its locks from here, so that a model checker can replace them.
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{self, Arc};
use std::thread::{self, JoinHandle};

use seqmail_core::config::NodeConfig;
use seqmail_core::format::code::NodeCode;
use seqmail_core::id::Incarnation;
use seqmail_core::node::{Node as Core, RecoveryError};
use seqmail_core::turn::Application;

use self::cpu_sampler::run_cpu_sampler;
use self::creation::{apply_creation_record, create_creation_feed, record_creation};
use self::hang_monitor::{SAMPLE_INTERVAL, run_hang_monitor};
use self::io_pass::Io;
use self::io_thread::run_io_thread;
pub use self::options::NodeOptions;
use self::queries::{create_query_queue, serve_queries};
use self::replay_checks::{Replayer, send_samples};
use self::runtime::{Clock, Runtime};
pub use self::turn_hold::{enable_signal_checks, hold_turns, receive_pending_signals};
use self::turn_markers::TurnMarkers;
pub use self::turn_markers::record_outside_kill;
pub use self::unchecked_turns::TurnCheck;
use self::watchdog::run_watchdog;
use crate::checkpoint::describe_run;
use crate::code::add_parameters;
use crate::data_directory::{DataDirectory, DataDirectoryError, check_file_system};
use crate::disk::Disk;
use crate::events::{Location, Recorder};
use crate::state::has_event_log;
use crate::transport::{Pinger, Transport};
use crate::{App, ClusterFile, CodeUpgrade, CreationConflict, OtherCreation};

/// A running node. Dropping it stops it.
#[must_use = "dropping a Node stops it"]
pub struct Node {
    runtime: Arc<Runtime>,
    /// Ends when the node must stop.
    watchdog: Option<JoinHandle<()>>,
    /// Ends after the watchdog, once it has saved the last events.
    recorder: Option<JoinHandle<()>>,
    journal_bytes: Arc<AtomicU64>,
}

/// Why a node did not start, or stopped by itself.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum NodeError {
    #[error("invalid {name} {value}: {reason}")]
    InvalidOption { name: &'static str, value: String, reason: &'static str },
    #[error("unknown limit {name:?}; expected one of {}", limits::format_limit_names())]
    UnknownLimit { name: String },
    #[error("unknown timeout {name:?}; expected one of {}", limits::format_timeout_names())]
    UnknownTimeout { name: String },
    #[error("no address in the cluster file belongs to this host; set the node's address")]
    NoLocalAddress,
    #[error(
        "address {address} does not belong to this host; if it is forwarded here, set the listen \
         address too"
    )]
    ForeignAddress { address: String },
    #[error("cannot resolve address {address}: {error}")]
    Resolve { address: String, error: io::Error },
    /// The message names the socket address.
    #[error(transparent)]
    Bind(io::Error),
    #[error(transparent)]
    DataDirectory(#[from] DataDirectoryError),
    #[error("cannot recover from data directory {path}: {error}")]
    Recovery { path: PathBuf, error: RecoveryError },
    #[error("cannot use data directory {path}: {error}")]
    OtherCreation { path: PathBuf, error: OtherCreation },
    #[error(transparent)]
    CreationConflict(#[from] CreationConflict),
    /// The operating system refused a thread, a file descriptor or random bytes.
    #[error("cannot start the node: {0}")]
    Start(io::Error),
    #[error("the node stopped after a disk error: {0}")]
    Disk(io::Error),
    #[error("the node stopped after a polling error: {0}")]
    Network(io::Error),
    /// A bug in seqmail. A panic in a handler only fails its turn.
    #[error("the node stopped after an internal panic: {0}")]
    Panicked(String),
}

impl Node {
    /// Recovers from the data directory and starts the node's threads. The node joins the cluster
    /// in the background, or waits for `Client::create_cluster`.
    ///
    /// An invalid option or a port in use leaves the data directory untouched.
    pub fn start(
        app: &App,
        cluster: &ClusterFile,
        mut options: NodeOptions,
    ) -> Result<Self, NodeError> {
        // A handler may change the working directory.
        options.data_directory =
            std::path::absolute(&options.data_directory).map_err(NodeError::Start)?;
        options.validate_limits()?;
        let machine = options.resolve_machine()?;
        let rack = options.resolve_rack()?;
        let address = options.resolve_address(cluster)?;
        let listener =
            options.bind_listener(&cluster.get_redirects().get_current_address(&address))?;
        let socket_address = listener.local_addr().map_err(NodeError::Start)?;
        let transport = Transport::new(cluster, Some(listener)).map_err(NodeError::Start)?;
        let incarnation = getrandom::u64().map_err(|error| NodeError::Start(error.into()))?;
        let code = app.get_code().compute_version().map_err(NodeError::Start)?;
        let code = add_parameters(code, &options.parameters);

        check_file_system(&options.data_directory, options.allows_shared_file_system)?;
        let mut directory = DataDirectory::open(&options.data_directory, cluster.get_cluster_id())?;
        let code_history = directory.check_program(app, &code, &options.code_upgrade)?;
        let config = NodeConfig {
            cluster_id: cluster.get_cluster_id(),
            node_id: directory.get_node_id(),
            incarnation: Incarnation(incarnation),
            address: address.clone(),
            machine: machine.clone(),
            rack,
            seed_addresses: cluster.get_addresses().to_vec(),
            limits: options.limits.clone(),
            timeouts: options.timeouts.clone(),
            controller_timeouts: seqmail_core::consensus::Timeouts::for_failure_timeout(
                options.timeouts.failure,
            ),
        };
        let (replayer, samples) = Replayer::new(app, Incarnation(incarnation));
        let application = Arc::new(app.build_checked_application(Some(&replayer.checks)));
        let location = Location { machine: machine.clone(), address: address.clone() };
        let (mut core, clock) =
            recover_core(config, &application, &mut directory, options.data_directory.clone())?;
        core.set_recovery_duration(std::time::Duration::from_micros(clock.get_monotonic().0));
        let creation_record = cluster.get_creation_record().clone();
        apply_creation_record(&mut core, &creation_record, &options.data_directory)?;
        let code_history = directory.record_program(app, &core, &code, code_history)?;
        core.set_description(describe_run(app, &options, &code_history, directory.get_formats()));
        tracing::info!(node_id = %directory.get_node_id(), address, machine, code = code.id, "node started");
        let replaced_id = match options.code_upgrade {
            CodeUpgrade::From(id) => Some(id),
            CodeUpgrade::Refused | CodeUpgrade::Supervised => None,
        };
        let (path, node_id) = (&options.data_directory, directory.get_node_id());
        let (markers, crashes) =
            TurnMarkers::open(path, &code.id, node_id, Incarnation(incarnation), &machine)
                .map_err(NodeError::Start)?;
        for crash in &crashes {
            let (actor, signal) = (app.format_address(crash.actor), crash.signal.as_deref());
            tracing::warn!(signal, "an earlier process of this node ended in a handler of {actor}");
        }
        let (is_graph_placed, voter_groups) =
            (directory.get_placements(), directory.get_voter_groups());
        core.set_code(NodeCode { version: code, replaced_id, is_graph_placed, voter_groups });
        core.add_own_crashes(crashes);
        core.set_state_filter(has_event_log);
        core.set_table_observer(replayer.build_table_observer(node_id));

        let path = options.data_directory.clone();
        let (recorder, table_feed) =
            Recorder::open(path, directory.get_node_id(), incarnation, location);
        let waker = transport.get_waker();
        // If the wake-up fails, the completion is seen at the core's next deadline.
        let wake = move || drop(waker.wake());
        let disk = Disk::start(directory, options.limits.journal_segment_bytes, wake)
            .map_err(NodeError::Start)?;
        let journal_bytes = disk.share_bytes_written();
        let (query_queue, queries) = create_query_queue(replayer.checks.clone());
        let (creation_feed, creation_ids) = create_creation_feed();
        let path = options.data_directory;
        let redirects = cluster.get_redirects().clone();
        let pinger = Pinger::start(socket_address, Incarnation(incarnation), redirects);
        if let Err(error) = &pinger {
            tracing::warn!(%error, "cannot answer pings on UDP {socket_address}, so a failure of this node takes longer to detect");
        }
        let io = Io::new(
            transport,
            pinger.ok(),
            disk,
            path.clone(),
            query_queue,
            table_feed,
            creation_feed,
        );
        let runtime = Runtime::new(core, application, io, markers, clock, app);
        let runtime = Arc::new(runtime.map_err(NodeError::Start)?);

        // From here on, an error drops `node`, which ends the threads that have started.
        let mut node =
            Self { runtime: runtime.clone(), watchdog: None, recorder: None, journal_bytes };
        let (handler, environment) = (app.query_handler.clone(), replayer.environment.clone());
        (runtime.spawn_thread("seqmail-query", |runtime| {
            serve_queries(runtime, queries, handler, replayer)
        }))
        .map_err(NodeError::Start)?;
        let (weak_runtime, cluster) = (Arc::downgrade(&runtime), cluster.clone());
        (thread::Builder::new().name("seqmail-replay".to_owned()))
            .spawn(move || send_samples(&weak_runtime, &cluster, node_id, &environment, &samples))
            .map_err(NodeError::Start)?;
        (runtime.spawn_thread("seqmail-creation", move |runtime| {
            record_creation(runtime, &creation_ids, &creation_record, &path)
        }))
        .map_err(NodeError::Start)?;
        let recorder = runtime.spawn_thread("seqmail-events", |runtime| {
            recorder.run(|sampler| Some(sampler.take_sample(&runtime.lock_state().ok()?.core)));
            Ok(())
        });
        node.recorder = Some(recorder.map_err(NodeError::Start)?);
        runtime.spawn_thread("seqmail-cpu", run_cpu_sampler).map_err(NodeError::Start)?;
        let weak_runtime = Arc::downgrade(&runtime);
        (thread::Builder::new().name("seqmail-hang".to_owned()))
            .spawn(move || run_hang_monitor(&weak_runtime, SAMPLE_INTERVAL))
            .map_err(NodeError::Start)?;
        let watchdog = runtime.spawn_thread("seqmail-watchdog", run_watchdog);
        node.watchdog = Some(watchdog.map_err(NodeError::Start)?);
        if app.has_global_lock {
            runtime.spawn_thread("seqmail-io", run_io_thread).map_err(NodeError::Start)?;
        }
        if let Ok(mut state) = runtime.lock_state() {
            runtime.spawn_worker(&mut state).map_err(NodeError::Start)?;
        }
        Ok(node)
    }

    /// Returns a function that reads how many bytes the node has written to its journal.
    pub fn watch_journal_bytes(&self) -> impl Fn() -> u64 + Send + 'static {
        let journal_bytes = Arc::clone(&self.journal_bytes);
        move || journal_bytes.load(Ordering::Relaxed)
    }

    /// Blocks until an error stops the node.
    pub fn wait(mut self) -> Result<(), NodeError> {
        self.join_threads()
    }

    /// Stops the node as a crash would: its shards fail over, and turns that have not committed run
    /// again elsewhere. On return, the port and the data directory are free. A handler that is
    /// still running keeps its thread, and has no effect.
    ///
    /// Returns the error that had already stopped the node, if any.
    pub fn stop(mut self) -> Result<(), NodeError> {
        self.runtime.request_stop();
        self.join_threads()
    }

    fn join_threads(&mut self) -> Result<(), NodeError> {
        if let Some(watchdog) = self.watchdog.take() {
            // `spawn_thread` has turned any panic into the node's error.
            let _: thread::Result<()> = watchdog.join();
        }
        // The watchdog has done this, unless it panicked or never started.
        self.runtime.shut_down();
        let _ = self.recorder.take().map(JoinHandle::join);
        self.runtime.take_result()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.runtime.request_stop();
        // The error was logged when it occurred.
        let _ = self.join_threads();
    }
}

/// A damaged journal is kept aside, and the node starts empty: the other replicas have its data.
fn recover_core(
    mut config: NodeConfig,
    application: &Arc<Application>,
    directory: &mut DataDirectory,
    path: PathBuf,
) -> Result<(Core, Clock), NodeError> {
    let segments = directory.open_segments().map_err(DataDirectoryError::from)?;
    let clock = Clock::start();
    let result = match Core::recover(config.clone(), application.clone(), segments, clock.get_now())
    {
        Err(error) if error.is_damage() => {
            let kept_at = directory.quarantine()?;
            let kept_at = kept_at.display();
            tracing::error!(%error, %kept_at, "the journal is damaged; rejoining as an empty node");
            config.node_id = directory.get_node_id();
            Core::recover(config, application.clone(), Vec::new(), clock.get_now())
        }
        result => result,
    };
    result.map(|core| (core, clock)).map_err(|error| NodeError::Recovery { path, error })
}
