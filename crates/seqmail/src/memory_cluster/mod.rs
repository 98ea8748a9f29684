//! A cluster without sockets, files or threads of its own, for a debugger and for unit tests.
//!
//! Its nodes and clients are the production state machines. A client call that would block runs
//! them instead, on the calling thread and in simulated time.

mod network;
mod replay;
mod tasks;
mod world;

use std::cell::Cell;
use std::ops::Deref;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use seqmail_core::time::Instant;

pub use self::replay::{ActorReplay, ReplayOutcome};
use self::tasks::Tasks;
use self::world::World;
use crate::client::ClientDriver;
use crate::{
    App, Checkpoint, CheckpointError, Client, ClientError, ClusterFile, NodeOptions, clock,
};

/// Connect ordinary [`Client`]s to [`MemoryCluster::get_file`]. Actors run only while one of their
/// calls blocks, and on that call's thread. Dropping the cluster ends its tasks.
///
/// The first failed turn fails the blocking call with [`ClientError::SimulatedFailure`]. No actor
/// then runs until [`MemoryCluster::continue_turns`], and reads still work.
pub struct MemoryCluster {
    file: ClusterFile,
    simulator: Arc<SimulatorState>,
}

/// A client's reference to its [`MemoryCluster`].
pub(crate) struct Simulator {
    state: Arc<SimulatorState>,
    /// Whether the client is one of [`MemoryCluster::get_hook_file`].
    is_hook_client: bool,
}

impl Deref for Simulator {
    type Target = SimulatorState;

    fn deref(&self) -> &SimulatorState {
        &self.state
    }
}

/// The state that a [`MemoryCluster`] shares with its clients.
pub(crate) struct SimulatorState {
    id: u64,
    world: Mutex<World>,
    tasks: Tasks,
    /// A copy of the world's, which a client reads under its own lock.
    time_micros: AtomicU64,
    failure_observer: Mutex<Option<fn(&str)>>,
}

static NEXT_ID: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static IS_IN_PASS: Cell<bool> = const { Cell::new(false) };
    static CURRENT_ID: Cell<Option<u64>> = const { Cell::new(None) };
}

impl MemoryCluster {
    /// Creates the cluster, with `checkpoint`'s actors if there is one. No actor runs before
    /// [`MemoryCluster::continue_turns`]. Of `options`, it uses the limits, timeouts and parameters.
    pub fn start(
        app: &App,
        options: &NodeOptions,
        checkpoint: Option<&Checkpoint>,
    ) -> Result<Self, CheckpointError> {
        let (cluster, timeout) = (Self::create_nodes(app, options)?, Client::DEFAULT_TIMEOUT);
        match checkpoint {
            Some(checkpoint) => Client::restore_cluster(&cluster.file, app, checkpoint, timeout)?,
            None => Client::create_cluster(&cluster.file, timeout)?,
        }
        Ok(cluster)
    }

    fn create_nodes(app: &App, options: &NodeOptions) -> std::io::Result<Self> {
        let addresses = (0..NODE_COUNT).map(|index| format!("memory-{index}:1")).collect();
        let file = ClusterFile::generate(addresses).map_err(std::io::Error::other)?;
        let simulator = Arc::new(SimulatorState {
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            world: Mutex::new(World::new(app, &file, options)),
            tasks: Tasks::default(),
            time_micros: AtomicU64::new(0),
            failure_observer: Mutex::default(),
        });
        let handle = Simulator { state: simulator.clone(), is_hook_client: false };
        Ok(Self { file: file.with_simulator(Arc::new(handle)), simulator })
    }

    pub fn get_file(&self) -> &ClusterFile {
        &self.file
    }

    /// Runs `task` on a thread that alternates with the callers' and runs no handler, so that it can
    /// block on the cluster. Its error is reported like a failed turn.
    pub fn spawn_task(&self, task: impl FnOnce() -> Result<(), String> + Send + 'static) {
        self.simulator.tasks.spawn_task(false, task);
    }

    /// Like [`MemoryCluster::spawn_task`], for the one task that may start threads. Until it ends, a
    /// call of a client of [`MemoryCluster::get_hook_file`] belongs to it, on any thread.
    #[doc(hidden)]
    pub fn spawn_hook(&self, task: impl FnOnce() -> Result<(), String> + Send + 'static) {
        self.simulator.tasks.spawn_task(true, task);
    }

    #[doc(hidden)]
    pub fn get_hook_file(&self) -> ClusterFile {
        let handle = Simulator { state: self.simulator.clone(), is_hook_client: true };
        self.file.clone().with_simulator(Arc::new(handle))
    }

    /// Returns the time until the next timer, or the end of a period for which a step waits.
    pub fn find_next_wakeup(&self) -> Result<Option<Duration>, ClientError> {
        self.simulator.find_next_wakeup()
    }

    /// Lets actors run, at the start or after a failed turn.
    pub fn continue_turns(&self) -> Result<(), ClientError> {
        self.simulator.lock_world().map(|mut world| world.are_turns_held = false)
    }

    pub fn are_turns_held(&self) -> Result<bool, ClientError> {
        Ok(self.simulator.lock_world()?.are_turns_held)
    }

    /// Returns how many single turns and batches have run.
    pub fn get_batch_count(&self) -> Result<u64, ClientError> {
        Ok(self.simulator.lock_world()?.batch_count)
    }

    /// Returns the simulated time since the start.
    pub fn get_elapsed(&self) -> Duration {
        self.simulator.get_time() - Instant(0)
    }

    /// For a language binding: returns a number that no other cluster of the process has.
    #[doc(hidden)]
    pub fn get_id(&self) -> u64 {
        self.simulator.id
    }

    /// Returns the id of the cluster that this thread runs, or else has last waited for.
    #[doc(hidden)]
    pub fn get_current_id() -> Option<u64> {
        CURRENT_ID.get()
    }

    /// For a language binding: `observer` gets the text of each failure, on the failing call's thread.
    #[doc(hidden)]
    pub fn set_failure_observer(&self, observer: fn(&str)) {
        *lock_mutex(&self.simulator.failure_observer) = Some(observer);
    }
}

impl Drop for MemoryCluster {
    fn drop(&mut self) {
        self.simulator.tasks.end_tasks();
    }
}

impl Simulator {
    /// Lets the cluster make some progress, in at most `timeout` of its time.
    pub fn wait_for_change(&self, timeout: Duration) -> Result<(), ClientError> {
        let (real_start, start) = (std::time::Instant::now(), self.get_time());
        let deadline = start + timeout;
        if !IS_IN_PASS.get() {
            CURRENT_ID.set(Some(self.id));
        }
        let may_be_helper = self.is_hook_client && !IS_IN_PASS.get();
        let result = match self.tasks.suspend_current_task(deadline, may_be_helper) {
            Some(result) => result,
            None => self.run_pass(deadline),
        };
        clock::record_simulated_wait(real_start, self.get_time() - start);
        result
    }
}

impl SimulatorState {
    pub fn get_time(&self) -> Instant {
        Instant(self.time_micros.load(Ordering::Relaxed))
    }

    pub fn add_client(&self, client: ClientDriver) -> Result<(), ClientError> {
        self.lock_world().map(|mut world| world.add_client(client))
    }

    pub fn find_next_wakeup(&self) -> Result<Option<Duration>, ClientError> {
        self.lock_world().map(|mut world| world.find_next_wakeup())
    }

    fn run_pass(&self, deadline: Instant) -> Result<(), ClientError> {
        let mut world = self.lock_world()?;
        if self.tasks.has_ended() {
            return Err(ClientError::Closed);
        }
        IS_IN_PASS.set(true);
        let pass = world.run_pass(deadline.min(self.tasks.get_deadline()));
        IS_IN_PASS.set(false);
        self.time_micros.store(pass.time.0, Ordering::Relaxed);
        drop(world);
        // A task must see each change, so it is resumed also after a failure.
        let task_error = self.tasks.resume_tasks(pass.time, pass.has_client_event);
        let Some(error) = pass.error.or(task_error) else { return Ok(()) };
        let observer = *lock_mutex(&self.failure_observer);
        observer.inspect(|observe| observe(&error));
        Err(ClientError::SimulatedFailure(error))
    }

    fn lock_world(&self) -> Result<MutexGuard<'_, World>, ClientError> {
        match IS_IN_PASS.get() {
            true => Err(ClientError::SimulatedFailure(
                "a handler, or a debugger that has stopped in one, cannot call the simulation"
                    .to_owned(),
            )),
            false => Ok(lock_mutex(&self.world)),
        }
    }
}

/// The fewest that a cluster can have.
const NODE_COUNT: usize = 2;

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
