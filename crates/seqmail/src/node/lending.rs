//! The polling thread's side of the loans. `journal/design/parallel-rounds.md` has the measurements.
//!
//! After a flush that leaves many turns ready, it lends every ready shard to the queue and wakes the
//! workers once. It takes shards from that queue too, between its I/O passes.

use std::sync::Arc;
use std::time::Duration;

use seqmail_core::node::ShardLoan;

use super::loan_queue::LoanQueue;
use super::runtime::{Runtime, State};
use super::scheduler::SlowActors;
use super::worker::Slice;

/// A loan in the queue.
pub(super) struct LoanJob {
    pub loan: ShardLoan,
    pub slow_actors: SlowActors,
    /// For how long a worker has had it, and its last slice with a turn.
    pub duration: Duration,
    pub last_slice: Option<Slice>,
}

#[derive(Default)]
pub(super) struct Loans {
    pub queue: Arc<LoanQueue<LoanJob>>,
    /// The jobs that are in the queue or with a worker.
    job_count: usize,
    /// The time that workers have spent on the returned jobs, since the last I/O pass.
    pub worker_time: Duration,
}

impl Loans {
    #[inline]
    pub fn has_offered_job(&self) -> bool {
        self.job_count > 0 && self.queue.has_offered_item()
    }
}

impl State {
    /// Flushes the core with the shards that have returned, and lends those with ready turns.
    pub fn flush_core(&mut self, runtime: &Arc<Runtime>) {
        if self.loans.job_count > 0 {
            self.loans.queue.take_returned_items().into_iter().for_each(|job| self.end_loan(job));
        }
        self.core.flush();
        self.lend_shards(runtime);
    }

    /// Like `Core::try_partial_flush`.
    pub fn try_partial_flush(&mut self) -> bool {
        !(self.loans.job_count > 0 && self.loans.queue.has_returned_item())
            && self.core.try_partial_flush()
    }

    /// Takes a shard back from the queue, unless the core has a ready turn already.
    pub fn take_offered_shard(&mut self) {
        while self.loans.job_count > 0
            && !self.core.has_ready_turn()
            && let Some(job) = self.loans.queue.take_offered_item()
        {
            self.end_loan(job);
        }
    }

    fn end_loan(&mut self, job: LoanJob) {
        self.loans.job_count -= 1;
        self.loans.worker_time += job.duration;
        job.last_slice.iter().for_each(|slice| self.scheduler.record_slice(slice));
        self.core.end_loan(job.loan);
    }

    fn lend_shards(&mut self, runtime: &Arc<Runtime>) {
        let may_lend = self.scheduler.may_lend(self.core.is_step_rate_limited())
            && self.core.can_lend()
            && !self.unchecked_turns.has_check();
        if !may_lend {
            return;
        }
        let work = self.core.count_ready_work();
        let worker_count = self.scheduler.plan_loan_workers(work);
        // Behind other jobs, even a few turns need no wake-up.
        if worker_count == 0 && (work.turn_count == 0 || !self.loans.has_offered_job()) {
            return;
        }
        let jobs =
            Vec::from_iter(std::iter::from_fn(|| self.core.lend_shard()).map(|loan| LoanJob {
                loan,
                slow_actors: self.scheduler.get_slow_actors(),
                duration: Duration::ZERO,
                last_slice: None,
            }));
        self.loans.job_count += jobs.len();
        runtime.wake_watchdog_for_loans(self);
        let sleeping_count = self.loans.queue.offer_items(jobs);
        let awake_count = self.scheduler.get_loan_worker_count().saturating_sub(sleeping_count);
        let missing_count = worker_count.saturating_sub(awake_count);
        if missing_count > 0 {
            self.core.record_worker_wakeups(missing_count);
            let woken_count = self.loans.queue.wake_workers(missing_count);
            self.scheduler.add_loan_workers(missing_count - woken_count);
            runtime.wake_workers(self);
        }
    }
}
