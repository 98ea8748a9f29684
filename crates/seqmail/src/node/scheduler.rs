//! Decides how many threads run, and what each of them does. It has no threads or clock of its own.
//!
//! Normally one thread runs the loop: I/O passes and turns, alternately. The turns of an actor that
//! has stalled the loop run on other threads until one of them is quick again. Actors often block
//! together, so after a turn has blocked, the next few also start on threads of their own, and the
//! number of those can double with each period of the watchdog.
//!
//! While that thread is saturated, or cores are idle and many turns are ready, other threads borrow
//! shards (`lending.rs`).
//!
//! If handlers share a global lock, another thread does the I/O, and the loop exists only while turns
//! are ready. More threads than that would only contend for the lock.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use seqmail_core::id::{ActorId, GroupId};
use seqmail_core::node::ReadyWork;
use seqmail_core::turn::TurnBatch;

use super::thread_quotas::ThreadQuotas;
use super::watchdog::PERIOD;
use super::worker::Slice;

/// The most worker threads of one node. The last one runs no turns, so that I/O always continues.
/// One type's quota of them must cover 2,047 hung turns.
pub(super) const MAX_WORKER_COUNT: usize = 2304;

/// Known slow actors wait while this many threads are busy, not counting the overdue ones.
const MAX_ACTIVE_WORKER_COUNT: usize = 448;

/// The longest that a loop thread runs turns between two I/O passes. A turn that takes less is quick.
pub(super) const SLICE_DURATION: Duration = Duration::from_millis(1);

/// Known slow actors leave this many threads to the loop.
const RESERVED_WORKER_COUNT: usize = 64;

/// With shorter turns, more threads would mostly contend for the node's mutex.
const MIN_PARALLEL_TURN_DURATION: Duration = Duration::from_micros(50);

/// Without saturation, a round gets at most this many threads. Other nodes may run theirs at the same time.
const MAX_ROUND_LOAN_COUNT: usize = 4;

/// Each thread must get this much work, which repays its wake-up. A saturated node needs less.
const MIN_WORK_PER_THREAD: Duration = Duration::from_millis(1);
const MIN_SATURATED_WORK_PER_THREAD: Duration = Duration::from_micros(200);

/// A short slice with fewer turns is mostly overhead, or a pass over the arrivals.
const MIN_MEASURED_TURN_COUNT: u32 = 16;

/// The loop starts no turns while this many more threads compute than there are cores. Otherwise
/// the first turns of many CPU-bound actors would leave no CPU time for heartbeats.
const MAX_EXCESS_COMPUTING_COUNT: usize = 16;

/// Each turn that blocks unexpectedly has this many further turns offloaded from the loop.
const OFFLOADS_PER_STALL: usize = 3;

/// The most offloaded turns that have neither ended nor stalled, unless more turns have just blocked.
/// All of them might compute.
const MAX_OFFLOADED_COUNT: usize = 32;

/// Past this, slow actors are forgotten, so that those that never run again do not accumulate.
const MAX_SLOW_ACTOR_COUNT: usize = 1 << 16;

pub(super) type SlowActors = Arc<FxHashMap<ActorId, Workload>>;

pub(super) struct Scheduler {
    core_count: usize,
    has_global_lock: bool,
    /// One thread cannot keep up, and the machine has cores to spare.
    pub is_saturated: bool,
    /// From `spare_cores.rs`.
    pub has_spare_cores: bool,
    /// The recent time for each turn of a slice, with its start and its recording.
    turn_cost: Duration,
    /// Whether the last slice had turns of at least `MIN_PARALLEL_TURN_DURATION`.
    has_long_turns: bool,
    /// Dispatched, and not yet taken by a worker.
    tasks: VecDeque<Task>,
    /// Indexed by worker.
    roles: Vec<Option<Role>>,
    /// Indexed by worker: whether its task is one of the turns that get one thread per core.
    has_assigned_core: Vec<bool>,
    /// Indexed by worker: the group of its slow, offloaded or stalled turn.
    groups: Vec<Option<GroupId>>,
    quotas: ThreadQuotas<DeferredTurn>,
    /// The dispatched and running tasks of each role.
    role_counts: [usize; 8],
    /// This many more turns start outside the loop.
    pending_offload_count: usize,
    /// Whether a turn has ended since the last one blocked unexpectedly.
    has_turn_ended: bool,
    slow_actors: SlowActors,
    /// Started turns of slow actors that wait for a thread, for each workload.
    deferred_turns: [VecDeque<DeferredTurn>; 2],
}

type DeferredTurn = (Box<TurnBatch>, Workload);

pub(super) enum Task {
    Loop,
    Loans,
    SlowTurn(Box<TurnBatch>, Workload),
    OffloadedTurn(Box<TurnBatch>),
}

/// Why a turn is slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Workload {
    /// It sleeps or waits, so it needs a thread and no core.
    Blocking,
    Computing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    Loop,
    Loans,
    /// Runs one turn of an actor that is not known to be slow.
    Offloaded,
    Blocking,
    Computing,
    /// Asleep after computing. The loop does not wait for it, but its actor's next turn needs a core.
    Sleeping,
    /// Computing for so long that it may never return, so other turns do not wait for its core.
    Overdue,
    /// Blocking for that long, so other turns do not wait for its thread.
    OverdueBlocking,
}

impl Scheduler {
    /// Starts with one dispatched loop task.
    pub fn new(core_count: usize) -> Self {
        let mut scheduler = Self::without_tasks(core_count, false);
        scheduler.dispatch(Task::Loop);
        scheduler
    }

    /// Starts without a task: see `dispatch_loop`.
    pub fn with_global_lock() -> Self {
        Self::without_tasks(1, true)
    }

    #[inline]
    pub fn has_global_lock(&self) -> bool {
        self.has_global_lock
    }

    /// Whether a thread other than the polling one will start the ready turns.
    #[inline]
    pub fn has_loop_without_io(&self) -> bool {
        self.has_global_lock && self.get_count(Role::Loop) > 0
    }

    pub fn dispatch_loop(&mut self) {
        self.dispatch(Task::Loop);
    }

    /// Returns the number of threads that the dispatched and running tasks need.
    #[inline]
    pub fn get_busy_count(&self) -> usize {
        self.role_counts.iter().sum()
    }

    pub fn take_task(&mut self, worker: usize) -> Option<Task> {
        let task = self.tasks.pop_front()?;
        self.roles[worker] = Some(task.get_role());
        self.has_assigned_core[worker] = task.get_role() == Role::Computing;
        self.groups[worker] = task.get_group();
        Some(task)
    }

    pub fn end_task(&mut self, worker: usize) {
        if let Some(group) = self.groups[worker].take() {
            self.quotas.remove_thread(group);
        }
        for turn in self.quotas.release_turns(self.get_busy_count() - 1) {
            self.deferred_turns[turn.1.get_queue_index()].push_back(turn);
        }
        self.set_role(worker, None);
    }

    /// Whether the loop may start a turn, which might never return.
    #[inline]
    pub fn allows_loop_turns(&self) -> bool {
        let max_excess_count = if self.has_global_lock { 1 } else { MAX_EXCESS_COMPUTING_COUNT };
        self.get_busy_count() < MAX_WORKER_COUNT
            && self.get_count(Role::Computing) < self.core_count + max_excess_count
    }

    /// Returns `None` for an actor whose turns run in the loop.
    #[inline]
    fn get_workload(&self, actor: ActorId) -> Option<Workload> {
        if self.slow_actors.is_empty() { None } else { self.slow_actors.get(&actor).copied() }
    }

    #[inline]
    pub fn has_deferred_turn(&self) -> bool {
        self.deferred_turns.iter().any(|turns| !turns.is_empty())
    }

    pub fn get_slow_actors(&self) -> SlowActors {
        self.slow_actors.clone()
    }

    /// Takes a batch that starts with a slow actor, or whose type has no thread left, for another
    /// thread. Returns false for any other.
    #[inline]
    pub fn try_defer_turns(&mut self, batch: &mut TurnBatch) -> bool {
        let actor = batch.get_first_actor();
        (self.get_workload(actor))
            .or_else(|| self.is_quota_exhausted(actor.group).then_some(Workload::Blocking))
            .map(|workload| self.defer_turn(Box::new(std::mem::take(batch)), workload))
            .is_some()
    }

    /// Like `try_defer_turns`, for a batch that follows a blocked turn. Call `wake_workers` after it.
    #[inline]
    pub fn try_offload_turns(&mut self, batch: &mut TurnBatch) -> bool {
        if self.pending_offload_count == 0 {
            return false;
        }
        // The turns that have asked for it may have ended long ago.
        if self.get_count(Role::Offloaded) >= self.get_max_offloaded_count() {
            self.pending_offload_count = 0;
            return false;
        }
        self.pending_offload_count -= 1;
        self.dispatch(Task::OffloadedTurn(Box::new(std::mem::take(batch))));
        true
    }

    /// Whether turns may run under loans. Longer turns run in parallel even within one shard.
    #[inline]
    pub fn may_lend(&self, is_step_rate_limited: bool) -> bool {
        (self.is_saturated || (self.has_spare_cores && !is_step_rate_limited))
            && self.pending_offload_count == 0
            && !self.has_long_turns
            && !self.has_global_lock
            && self.allows_loop_turns()
            && !self.quotas.is_binding(self.get_busy_count())
    }

    #[cfg(test)]
    pub fn assume_idle_cores(&mut self, core_count: usize) {
        (self.core_count, self.has_spare_cores) = (core_count, true);
    }

    /// Returns how many workers should share `work` with the polling thread.
    pub fn plan_loan_workers(&self, work: ReadyWork) -> usize {
        let idle_core_count = self.core_count.saturating_sub(1 + self.get_count(Role::Computing));
        let duration = self.turn_cost.saturating_mul(work.turn_count as u32);
        if self.is_saturated {
            let thread_count = duration.div_duration_f64(MIN_SATURATED_WORK_PER_THREAD) as usize;
            return thread_count.min(work.shard_count).min(idle_core_count);
        }
        let thread_count = duration.div_duration_f64(MIN_WORK_PER_THREAD) as usize;
        let max_count = idle_core_count.min(MAX_ROUND_LOAN_COUNT);
        thread_count.min(work.shard_count).saturating_sub(1).min(max_count)
    }

    /// Includes those that sleep in the queue of loans.
    pub fn get_loan_worker_count(&self) -> usize {
        self.get_count(Role::Loans)
    }

    pub fn is_loan_worker(&self, worker: usize) -> bool {
        self.roles[worker] == Some(Role::Loans)
    }

    pub fn add_loan_workers(&mut self, count: usize) {
        for _ in 0..count {
            if self.has_unreserved_worker() {
                self.dispatch(Task::Loans);
            }
        }
    }

    /// Like `handle_slice_end`, after a loan that may have stalled in a turn of `actor`.
    pub fn handle_loan_end(&mut self, worker: usize, actor: Option<ActorId>) -> bool {
        let is_loan_worker = self.is_loan_worker(worker);
        if let Some(actor) = actor.filter(|_| !is_loan_worker) {
            self.record_slow_actor(worker, actor);
        }
        is_loan_worker
    }

    /// Updates the estimates of the turns' duration.
    pub fn record_slice(&mut self, slice: &Slice) {
        self.has_long_turns = slice.mean_turn_duration >= MIN_PARALLEL_TURN_DURATION;
        if slice.turn_count >= MIN_MEASURED_TURN_COUNT || slice.duration >= SLICE_DURATION {
            // One preempted slice must not make a small round look large.
            let cost = (slice.duration / slice.turn_count)
                .min(self.turn_cost * 2 + Duration::from_micros(1));
            self.turn_cost = (self.turn_cost * 3 + cost) / 4;
        }
    }

    fn defer_turn(&mut self, turn: Box<TurnBatch>, workload: Workload) {
        self.deferred_turns[workload.get_queue_index()].push_back((turn, workload));
        self.dispatch_deferred_turns();
    }

    /// Adjusts the number of loop threads after `slice`. Returns whether `worker` stays in the loop; if
    /// not, it must end its task.
    pub fn handle_slice_end(&mut self, worker: usize, slice: &Slice, has_ready_turn: bool) -> bool {
        self.has_turn_ended = true;
        if self.roles[worker] != Some(Role::Loop) {
            self.record_slow_actor(worker, slice.last_actor);
            return false;
        }
        let loop_count = self.get_count(Role::Loop);
        self.record_slice(slice);
        if !self.has_long_turns {
            return loop_count == 1;
        }
        let has_idle_core = loop_count + self.get_count(Role::Computing) < self.core_count;
        if has_ready_turn && has_idle_core && self.has_unreserved_worker() {
            self.dispatch(Task::Loop);
        }
        true
    }

    pub fn handle_slow_turn_end(
        &mut self,
        worker: usize,
        actor: ActorId,
        duration: Duration,
        is_save_only: bool,
    ) {
        self.has_turn_ended = true;
        // The duration of a save says nothing about the actor's handlers.
        if is_save_only || self.roles[worker] == Some(Role::Offloaded) {
            return;
        }
        // Under a global lock, a computing turn too short to stall gains nothing from its own thread.
        let is_serialized = self.has_global_lock && self.roles[worker] == Some(Role::Computing);
        if duration < if is_serialized { PERIOD } else { SLICE_DURATION } {
            self.forget_slow_actor(actor);
        } else {
            self.record_slow_actor(worker, actor);
        }
    }

    /// Call before `handle_stall`, if `worker` is in a turn of `group`.
    pub fn record_stalled_group(&mut self, worker: usize, group: GroupId) {
        if self.groups[worker].is_none() {
            self.groups[worker] = Some(group);
            self.quotas.add_thread(group);
        }
    }

    /// Makes the next turn of `actor` start in the loop.
    pub fn forget_slow_actor(&mut self, actor: ActorId) {
        Arc::make_mut(&mut self.slow_actors).remove(&actor);
    }

    /// `worker` has been in one slice or slow turn for a watchdog period.
    pub fn handle_stall(&mut self, worker: usize, workload: Workload) {
        // Behind a turn that computes, a sleeping thread is most likely waiting for the lock.
        let is_contending = self.has_global_lock
            && self.get_count(Role::Computing)
                > usize::from(self.roles[worker] == Some(Role::Computing));
        let role = if is_contending { Role::Computing } else { workload.into() };
        let is_unexpected =
            matches!(self.roles[worker], Some(Role::Loop | Role::Loans | Role::Offloaded));
        self.set_role(worker, Some(role));
        if is_unexpected && role == Role::Blocking {
            self.add_offloads();
        }
    }

    pub fn list_computing_workers(&self) -> Vec<usize> {
        let is_computing =
            |worker: &usize| matches!(self.roles[*worker], Some(Role::Computing | Role::Overdue));
        (0..self.roles.len()).filter(is_computing).collect()
    }

    /// All of `list_computing_workers` have been asleep for several periods, as has `worker`.
    pub fn handle_sleep(&mut self, worker: usize) {
        // A turn keeps an assigned core, since it may compute again. Under a global lock that is the
        // only core, and every turn that stalled during the sleep would count as contending.
        let keeps_core = self.has_assigned_core[worker] && !self.has_global_lock;
        if self.roles[worker] == Some(Role::Computing) && !keeps_core {
            self.set_role(worker, Some(Role::Sleeping));
        }
    }

    /// `worker` has been stalled for seconds.
    pub fn handle_overdue(&mut self, worker: usize) {
        match self.roles[worker] {
            Some(Role::Computing | Role::Sleeping) => self.set_role(worker, Some(Role::Overdue)),
            Some(Role::Blocking) => self.set_role(worker, Some(Role::OverdueBlocking)),
            _ => {}
        }
    }

    fn without_tasks(core_count: usize, has_global_lock: bool) -> Self {
        Self {
            core_count,
            has_global_lock,
            is_saturated: false,
            has_spare_cores: false,
            turn_cost: Duration::ZERO,
            has_long_turns: false,
            tasks: VecDeque::new(),
            roles: vec![None; MAX_WORKER_COUNT],
            has_assigned_core: vec![false; MAX_WORKER_COUNT],
            groups: vec![None; MAX_WORKER_COUNT],
            quotas: ThreadQuotas::new(MAX_WORKER_COUNT - RESERVED_WORKER_COUNT),
            role_counts: [0; 8],
            pending_offload_count: 0,
            has_turn_ended: true,
            slow_actors: SlowActors::default(),
            deferred_turns: Default::default(),
        }
    }

    fn get_max_offloaded_count(&self) -> usize {
        MAX_OFFLOADED_COUNT.max(self.get_count(Role::Blocking))
    }

    fn add_offloads(&mut self) {
        // A wait for a global lock also looks like blocking, and more threads would lengthen it.
        let max_count = match (self.has_global_lock, std::mem::take(&mut self.has_turn_ended)) {
            (false, _) => self.get_max_offloaded_count(),
            (true, false) => OFFLOADS_PER_STALL,
            (true, true) => 0,
        };
        self.pending_offload_count = (self.pending_offload_count + OFFLOADS_PER_STALL)
            .min(max_count.saturating_sub(self.get_count(Role::Offloaded)));
    }

    fn record_slow_actor(&mut self, worker: usize, actor: ActorId) {
        if self.slow_actors.len() >= MAX_SLOW_ACTOR_COUNT {
            self.slow_actors = SlowActors::default();
        }
        let is_blocking =
            matches!(self.roles[worker], Some(Role::Blocking | Role::OverdueBlocking));
        let workload = if is_blocking { Workload::Blocking } else { Workload::Computing };
        Arc::make_mut(&mut self.slow_actors).insert(actor, workload);
    }

    fn set_role(&mut self, worker: usize, role: Option<Role>) {
        let previous = std::mem::replace(&mut self.roles[worker], role);
        self.role_counts[previous.expect("the worker has a task") as usize] -= 1;
        if let Some(role) = role {
            self.role_counts[role as usize] += 1;
        }
        if self.get_count(Role::Loop) == 0 && !self.has_global_lock {
            self.dispatch(Task::Loop);
        }
        self.dispatch_deferred_turns();
        if previous == Some(Role::Computing) && role != previous && !self.has_assigned_core[worker]
        {
            self.dispatch_starved_turn();
        }
    }

    /// Turns that start in the loop can occupy every core indefinitely. So when one stops computing,
    /// a deferred turn replaces it, unless another already has an assigned core.
    fn dispatch_starved_turn(&mut self) {
        let index = Workload::Computing.get_queue_index();
        if self.deferred_turns[index].is_empty() || !self.has_unreserved_worker() {
            return;
        }
        let unassigned_count = (self.roles.iter().zip(&self.has_assigned_core))
            .filter(|&(role, is_assigned)| *role == Some(Role::Computing) && !is_assigned)
            .count();
        if unassigned_count == self.get_count(Role::Computing)
            && let Some(turn) = self.deferred_turns[index].pop_front()
        {
            self.dispatch_slow_turn(turn);
        }
    }

    fn dispatch_deferred_turns(&mut self) {
        for index in 0..self.deferred_turns.len() {
            while self.deferred_turns[index].front().is_some_and(|turn| self.has_capacity(turn.1))
                && let Some(turn) = self.deferred_turns[index].pop_front()
            {
                self.dispatch_slow_turn(turn);
            }
        }
    }

    fn has_capacity(&self, workload: Workload) -> bool {
        self.has_unreserved_worker()
            && match workload {
                Workload::Blocking => true,
                Workload::Computing => self.get_count(Role::Computing) < self.core_count,
            }
    }

    fn dispatch_slow_turn(&mut self, (batch, workload): DeferredTurn) {
        match find_group(&batch).filter(|group| self.is_quota_exhausted(*group)) {
            Some(group) => self.quotas.hold_turn(group, (batch, workload)),
            None => self.dispatch(Task::SlowTurn(batch, workload)),
        }
    }

    #[inline]
    fn is_quota_exhausted(&self, group: GroupId) -> bool {
        let busy_count = self.get_busy_count();
        self.quotas.is_binding(busy_count) && self.quotas.is_exhausted(group, busy_count)
    }

    fn dispatch(&mut self, task: Task) {
        self.role_counts[task.get_role() as usize] += 1;
        task.get_group().into_iter().for_each(|group| self.quotas.add_thread(group));
        match task {
            Task::Loop => self.tasks.push_front(task),
            Task::Loans | Task::SlowTurn(..) | Task::OffloadedTurn(_) => self.tasks.push_back(task),
        }
    }

    fn has_unreserved_worker(&self) -> bool {
        let overdue_count = self.get_count(Role::Overdue) + self.get_count(Role::OverdueBlocking);
        self.get_busy_count()
            < (MAX_ACTIVE_WORKER_COUNT + overdue_count)
                .min(MAX_WORKER_COUNT - RESERVED_WORKER_COUNT)
    }

    #[inline]
    fn get_count(&self, role: Role) -> usize {
        self.role_counts[role as usize]
    }
}

impl Task {
    fn get_role(&self) -> Role {
        match self {
            Self::Loop => Role::Loop,
            Self::Loans => Role::Loans,
            Self::SlowTurn(_, workload) => (*workload).into(),
            Self::OffloadedTurn(_) => Role::Offloaded,
        }
    }

    fn get_group(&self) -> Option<GroupId> {
        match self {
            Self::Loop | Self::Loans => None,
            Self::SlowTurn(batch, _) | Self::OffloadedTurn(batch) => find_group(batch),
        }
    }
}

impl Workload {
    /// The queues are served in this order.
    fn get_queue_index(self) -> usize {
        match self {
            Self::Computing => 0,
            Self::Blocking => 1,
        }
    }
}

fn find_group(batch: &TurnBatch) -> Option<GroupId> {
    batch.iter_actors().next().map(|actor| actor.group)
}

impl From<Workload> for Role {
    fn from(workload: Workload) -> Self {
        match workload {
            Workload::Blocking => Self::Blocking,
            Workload::Computing => Self::Computing,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ACTOR: ActorId = ActorId { group: 1, key: 7 };
    const SHORT: Duration = Duration::from_micros(1);
    const LONG: Duration = Duration::from_millis(10);

    fn build_slice(turn_duration: Duration) -> Slice {
        Slice {
            last_actor: ACTOR,
            turn_count: 100,
            duration: turn_duration * 100,
            mean_turn_duration: turn_duration,
            is_only_contended: false,
        }
    }

    fn start_scheduler(core_count: usize) -> Scheduler {
        let mut scheduler = Scheduler::new(core_count);
        take_loop_task(&mut scheduler, 0);
        scheduler
    }

    #[track_caller]
    fn take_loop_task(scheduler: &mut Scheduler, worker: usize) {
        assert!(matches!(scheduler.take_task(worker), Some(Task::Loop)));
    }

    /// Stalls each successive loop thread while turns are allowed, and returns how many stalled.
    fn stall_until_refused(scheduler: &mut Scheduler, workload: Workload) -> usize {
        let mut worker = 0;
        while scheduler.allows_loop_turns() {
            scheduler.handle_stall(worker, workload);
            worker += 1;
            take_loop_task(scheduler, worker);
        }
        worker
    }

    #[test]
    fn short_turns_stay_on_one_thread() {
        let mut scheduler = start_scheduler(8);
        assert!(scheduler.handle_slice_end(0, &build_slice(SHORT), true));
        assert_eq!(scheduler.get_busy_count(), 1);
    }

    #[test]
    fn long_turns_spread_over_the_cores_and_contract_again() {
        let mut scheduler = start_scheduler(2);
        for _ in 0..3 {
            assert!(scheduler.handle_slice_end(0, &build_slice(MIN_PARALLEL_TURN_DURATION), true));
        }
        assert_eq!(scheduler.get_busy_count(), 2);
        take_loop_task(&mut scheduler, 1);
        assert!(!scheduler.handle_slice_end(1, &build_slice(SHORT), true));
        scheduler.end_task(1);
        assert!(scheduler.handle_slice_end(0, &build_slice(SHORT), true));
        assert_eq!(scheduler.get_busy_count(), 1);
    }

    #[test]
    fn saturated_node_lends_shards_to_one_thread_for_each_other_core() {
        let mut scheduler = start_scheduler(4);
        assert!(!scheduler.may_lend(false));
        scheduler.is_saturated = true;
        (0..40).for_each(|_| scheduler.record_slice(&build_slice(SHORT)));
        for (shard_count, turn_count, expected) in [(8, 100, 0), (2, 1000, 2), (8, 1000, 3)] {
            let work = ReadyWork { shard_count, turn_count };
            assert_eq!(scheduler.plan_loan_workers(work), expected);
        }
        for (duration, expected) in [(SHORT, true), (MIN_PARALLEL_TURN_DURATION, false)] {
            scheduler.record_slice(&build_slice(duration));
            assert_eq!(scheduler.may_lend(true), expected);
        }
    }

    #[test]
    fn loan_worker_leaves_after_a_stall_and_its_actor_is_slow() {
        let mut scheduler = start_scheduler(4);
        scheduler.add_loan_workers(1);
        assert!(matches!(scheduler.take_task(1), Some(Task::Loans)));
        assert!(scheduler.handle_loan_end(1, Some(ACTOR)));
        assert_eq!(scheduler.get_workload(ACTOR), None);
        scheduler.handle_stall(1, Workload::Blocking);
        assert!(!scheduler.handle_loan_end(1, Some(ACTOR)));
        assert_eq!(scheduler.get_workload(ACTOR), Some(Workload::Blocking));
    }

    #[test]
    fn ready_turns_get_a_spare_core_for_each_millisecond_and_shard() {
        let mut scheduler = start_scheduler(32);
        for (is_spare, is_limited) in [(true, true), (false, false), (true, false)] {
            scheduler.has_spare_cores = is_spare;
            assert_eq!(scheduler.may_lend(is_limited), is_spare && !is_limited);
        }
        (0..40).for_each(|_| scheduler.record_slice(&build_slice(SHORT * 5)));
        // A preemption.
        scheduler.record_slice(&Slice { duration: LONG * 5, ..build_slice(SHORT * 5) });
        for (shard_count, turn_count, expected) in
            [(8, 0, 0), (8, 250, 0), (8, 500, 2), (1, 5000, 0), (2, 5000, 1), (8, 5000, 4)]
        {
            let work = ReadyWork { shard_count, turn_count };
            assert_eq!(scheduler.plan_loan_workers(work), expected, "{work:?}");
        }
    }

    #[test]
    fn an_actor_is_slow_from_a_stall_until_a_quick_turn() {
        let mut scheduler = start_scheduler(2);
        scheduler.handle_stall(0, Workload::Blocking);
        take_loop_task(&mut scheduler, 1);
        assert!(!scheduler.handle_slice_end(0, &build_slice(LONG), true));
        scheduler.end_task(0);
        for (duration, expected) in [(LONG, Some(Workload::Blocking)), (SHORT, None)] {
            scheduler.defer_turn(Box::default(), scheduler.get_workload(ACTOR).unwrap());
            assert!(matches!(scheduler.take_task(0), Some(Task::SlowTurn(..))));
            scheduler.handle_slow_turn_end(0, ACTOR, duration, false);
            scheduler.end_task(0);
            assert_eq!(scheduler.get_workload(ACTOR), expected);
        }
    }

    #[test]
    fn computing_turn_too_short_to_stall_is_quick_under_a_global_lock() {
        let mut scheduler = Scheduler::with_global_lock();
        for (workload, duration, expected) in [
            (Workload::Blocking, PERIOD / 2, Some(Workload::Blocking)),
            (Workload::Computing, PERIOD, Some(Workload::Computing)),
            (Workload::Computing, PERIOD / 2, None),
        ] {
            scheduler.defer_turn(Box::default(), workload);
            assert!(matches!(scheduler.take_task(0), Some(Task::SlowTurn(..))));
            scheduler.handle_slow_turn_end(0, ACTOR, duration, false);
            scheduler.end_task(0);
            assert_eq!(scheduler.get_workload(ACTOR), expected);
        }
    }

    #[test]
    fn actor_stays_slow_after_a_quick_save() {
        let mut scheduler = start_scheduler(1);
        for (duration, is_save_only) in [(LONG, false), (SHORT, true)] {
            scheduler.defer_turn(Box::default(), Workload::Computing);
            assert!(matches!(scheduler.take_task(1), Some(Task::SlowTurn(..))));
            scheduler.handle_slow_turn_end(1, ACTOR, duration, is_save_only);
            scheduler.end_task(1);
            assert_eq!(scheduler.get_workload(ACTOR), Some(Workload::Computing));
        }
    }

    #[test]
    fn actor_that_computes_and_then_sleeps_is_recorded_as_computing() {
        for is_overdue in [false, true] {
            let mut scheduler = start_scheduler(1);
            stall_until_refused(&mut scheduler, Workload::Computing);
            scheduler.handle_sleep(0);
            assert!(scheduler.allows_loop_turns());
            if is_overdue {
                scheduler.handle_overdue(0);
            }
            assert!(!scheduler.handle_slice_end(0, &build_slice(LONG), true));
            assert_eq!(scheduler.get_workload(ACTOR), Some(Workload::Computing));
        }
    }

    #[test]
    fn turn_keeps_its_assigned_core_while_it_sleeps() {
        let mut scheduler = start_scheduler(1);
        (0..2).for_each(|_| scheduler.defer_turn(Box::default(), Workload::Computing));
        assert!(scheduler.take_task(1).is_some());
        scheduler.handle_stall(1, Workload::Computing);
        scheduler.handle_sleep(1);
        assert!(scheduler.tasks.is_empty() && scheduler.allows_loop_turns());
        scheduler.handle_overdue(1);
        assert_eq!(scheduler.tasks.len(), 1);
    }

    #[test]
    fn sleeping_turn_frees_its_core_under_a_global_lock() {
        let mut scheduler = Scheduler::with_global_lock();
        (0..2).for_each(|_| scheduler.defer_turn(Box::default(), Workload::Computing));
        for worker in 0..2 {
            assert!(matches!(scheduler.take_task(worker), Some(Task::SlowTurn(..))));
            scheduler.handle_stall(worker, Workload::Computing);
            assert!(scheduler.tasks.is_empty());
            scheduler.handle_sleep(worker);
        }
        scheduler.dispatch_loop();
        take_loop_task(&mut scheduler, 2);
        scheduler.handle_stall(2, Workload::Blocking);
        assert!(!scheduler.handle_slice_end(2, &build_slice(LONG), true));
        assert_eq!(scheduler.get_workload(ACTOR), Some(Workload::Blocking));
        scheduler.handle_slow_turn_end(0, ACTOR, LONG, false);
        assert_eq!(scheduler.get_workload(ACTOR), Some(Workload::Computing));
    }

    #[test]
    fn deferred_turns_alternate_with_first_turns_that_occupy_every_core() {
        for mut scheduler in [Scheduler::new(1), Scheduler::with_global_lock()] {
            let (mut oldest_worker, mut next_worker) = (1, 1);
            for _ in 0..40 {
                assert!(scheduler.allows_loop_turns());
                while scheduler.allows_loop_turns() {
                    if scheduler.has_global_lock() {
                        scheduler.dispatch_loop();
                    }
                    take_loop_task(&mut scheduler, next_worker);
                    scheduler.handle_stall(next_worker, Workload::Computing);
                    next_worker += 1;
                }
                let loop_task = scheduler.tasks.pop_front();
                (0..2).for_each(|_| scheduler.defer_turn(Box::default(), Workload::Computing));
                assert!(scheduler.tasks.is_empty());
                scheduler.end_task(oldest_worker);
                assert!(matches!(scheduler.take_task(0), Some(Task::SlowTurn(..))));
                scheduler.end_task(oldest_worker + 1);
                scheduler.end_task(0);
                assert!(scheduler.has_global_lock() || scheduler.tasks.is_empty());
                while scheduler.take_task(0).is_some() {
                    assert!(scheduler.tasks.is_empty());
                    scheduler.end_task(0);
                }
                oldest_worker += 2;
                scheduler.tasks.extend(loop_task);
            }
        }
    }

    #[test]
    fn the_last_thread_runs_the_loop_without_turns() {
        let mut scheduler = start_scheduler(2);
        assert_eq!(stall_until_refused(&mut scheduler, Workload::Blocking), MAX_WORKER_COUNT - 1);
        scheduler.end_task(0);
        assert!(scheduler.allows_loop_turns());
    }

    #[test]
    fn first_turns_that_compute_are_limited_until_one_is_overdue() {
        let mut scheduler = start_scheduler(2);
        let stalled_count = stall_until_refused(&mut scheduler, Workload::Computing);
        assert_eq!(stalled_count, 2 + MAX_EXCESS_COMPUTING_COUNT);
        scheduler.handle_overdue(0);
        assert!(scheduler.allows_loop_turns());
    }

    #[test]
    fn computing_turns_get_one_thread_for_each_core() {
        let mut scheduler = start_scheduler(2);
        for _ in 0..10 {
            scheduler.defer_turn(Box::default(), Workload::Computing);
        }
        assert_eq!(scheduler.tasks.len(), 2);
        assert!(scheduler.take_task(1).is_some() && scheduler.take_task(2).is_some());
        scheduler.end_task(1);
        scheduler.handle_overdue(2);
        assert_eq!(scheduler.tasks.len(), 2);
    }

    #[test]
    fn threads_that_wait_for_a_global_lock_do_not_multiply() {
        let mut scheduler = Scheduler::with_global_lock();
        let workloads = [Workload::Blocking, Workload::Computing, Workload::Blocking];
        for (worker, workload) in workloads.into_iter().enumerate() {
            assert!(scheduler.allows_loop_turns() && !scheduler.has_loop_without_io());
            scheduler.dispatch_loop();
            take_loop_task(&mut scheduler, worker);
            scheduler.handle_stall(worker, workload);
        }
        assert!(!scheduler.allows_loop_turns());
        assert_eq!(scheduler.list_computing_workers(), [1, 2]);
        scheduler.handle_sleep(1);
        assert!(scheduler.allows_loop_turns());
    }

    #[test]
    fn blocking_turns_leave_threads_for_the_loop() {
        let mut scheduler = start_scheduler(2);
        for _ in 0..MAX_WORKER_COUNT {
            scheduler.defer_turn(Box::default(), Workload::Blocking);
        }
        assert_eq!(scheduler.get_busy_count(), MAX_ACTIVE_WORKER_COUNT);
        let mut worker = 1;
        while scheduler.take_task(worker).is_some() {
            scheduler.handle_overdue(worker);
            worker += 1;
        }
        assert_eq!(scheduler.get_busy_count(), MAX_WORKER_COUNT - RESERVED_WORKER_COUNT);
        assert!(scheduler.allows_loop_turns());
    }

    /// Returns the passes of the watchdog after which the turn behind the blocked ones starts.
    fn count_watchdog_passes(mut scheduler: Scheduler, blocked_count: usize) -> usize {
        let (mut started_count, mut pass_count) = (0, 0);
        loop {
            if scheduler.has_global_lock() {
                scheduler.dispatch_loop();
            }
            while scheduler.try_offload_turns(&mut TurnBatch::default()) {}
            let workers = started_count..started_count + scheduler.tasks.len();
            let max_count = 1 + MAX_OFFLOADED_COUNT.max(started_count);
            assert!(scheduler.allows_loop_turns() && workers.len() <= max_count);
            if workers.end > blocked_count {
                return pass_count;
            }
            (started_count, pass_count) = (workers.end, pass_count + 1);
            workers.clone().for_each(|worker| drop(scheduler.take_task(worker)));
            workers.for_each(|worker| scheduler.handle_stall(worker, Workload::Blocking));
        }
    }

    #[test]
    fn actors_that_block_together_share_the_passes_of_the_watchdog() {
        for (blocked_count, max_pass_count) in [(200, 6), (400, 7), (800, 8)] {
            assert!(count_watchdog_passes(Scheduler::new(2), blocked_count) <= max_pass_count);
        }
        assert!(count_watchdog_passes(Scheduler::with_global_lock(), 400) <= 102);
    }

    #[test]
    fn offloaded_turn_that_does_not_stall_returns_to_the_loop() {
        let mut scheduler = start_scheduler(2);
        scheduler.handle_stall(0, Workload::Blocking);
        take_loop_task(&mut scheduler, 1);
        for _ in 0..OFFLOADS_PER_STALL {
            assert!(scheduler.try_offload_turns(&mut TurnBatch::default()));
            assert!(matches!(scheduler.take_task(2), Some(Task::OffloadedTurn(_))));
            scheduler.handle_slow_turn_end(2, ACTOR, SLICE_DURATION, false);
            scheduler.end_task(2);
        }
        assert!(!scheduler.try_offload_turns(&mut TurnBatch::default()));
        assert_eq!(scheduler.get_workload(ACTOR), None);
    }

    #[test]
    fn quick_and_slow_turns_run_beside_1500_hung_ones() {
        let mut scheduler = start_scheduler(2);
        for worker in 0..1500 {
            scheduler.handle_stall(worker, Workload::Blocking);
            scheduler.handle_overdue(worker);
            take_loop_task(&mut scheduler, worker + 1);
            assert!(scheduler.allows_loop_turns(), "hung turns have taken every thread");
        }
        scheduler.defer_turn(Box::default(), Workload::Computing);
        assert!(matches!(scheduler.take_task(1501), Some(Task::SlowTurn(..))));
    }

    #[test]
    fn healthy_actor_runs_beside_2047_hung_turns_of_its_type() {
        let mut scheduler = start_scheduler(2);
        for worker in 0..2047 {
            scheduler.record_stalled_group(worker, ACTOR.group);
            scheduler.handle_stall(worker, Workload::Blocking);
            scheduler.handle_overdue(worker);
            take_loop_task(&mut scheduler, worker + 1);
            assert!(
                !scheduler.is_quota_exhausted(ACTOR.group),
                "{worker} hung turns stop their type"
            );
        }
    }

    #[test]
    fn burst_of_blocked_turns_that_has_ended_offloads_few_later_ones() {
        let mut scheduler = start_scheduler(2);
        for worker in 0..500 {
            scheduler.handle_stall(worker, Workload::Blocking);
            take_loop_task(&mut scheduler, worker + 1);
        }
        (0..500).for_each(|worker| scheduler.end_task(worker));
        while scheduler.try_offload_turns(&mut TurnBatch::default()) {}
        assert_eq!(scheduler.tasks.len(), MAX_OFFLOADED_COUNT);
    }
}
