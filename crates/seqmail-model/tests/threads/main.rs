//! The threaded code under `shuttle`, which explores its threads' interleavings and reports deadlocks.

mod job_pool;
#[path = "../../../seqmail-core/src/node/lendable.rs"]
mod lendable;
mod loan_queue;
mod loans;
#[path = "../../../seqmail/src/transport/job_pool.rs"]
mod pool;
#[path = "../../../seqmail/src/node/loan_queue.rs"]
mod queue;
mod sync {
    pub use shuttle::sync::{Arc, Condvar, Mutex, MutexGuard};
    pub use shuttle::thread;
}

use shuttle::scheduler::{PctScheduler, RandomScheduler};
use shuttle::{Config, Runner};

fn explore_schedules(test: fn()) {
    Runner::new(RandomScheduler::new_from_seed(1, 2000), Config::new()).run(test);
    Runner::new(PctScheduler::new_from_seed(1, 3, 2000), Config::new()).run(test);
}
