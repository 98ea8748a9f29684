//! Sets the run's limits, and measures its backlog until `launch.finish_timeout`.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use seqmail::{Backlog, CheckpointError, Client, LimitOwner, RunLimits};

use super::Driver;
use crate::launch::outage::retry_storage_errors;
use crate::launch::run::poll_until;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct BacklogPoller<'a> {
    driver: &'a Driver,
    /// `None` until they are first set.
    limits: Option<RunLimits>,
    interval: Duration,
    /// Without the time for which an operator has stopped or limited the run.
    pub elapsed: Duration,
    /// The last `Backlog::handled_count`, and `elapsed` when it was first seen.
    progress: Option<(u64, Duration)>,
}

impl<'a> BacklogPoller<'a> {
    pub fn new(driver: &'a Driver) -> Self {
        let (interval, elapsed) = (Duration::ZERO, Duration::ZERO);
        Self { driver, limits: None, interval, elapsed, progress: None }
    }

    /// Lets the run continue under `limits` for an interval that grows, and then takes a cut.
    pub fn measure_backlog(&mut self, limits: &RunLimits) -> Result<Backlog> {
        if self.limits.as_ref() == Some(limits) {
            poll_until(|| self.driver.wait_for_foreign_stop())?;
        } else {
            self.driver.set_run_limits(limits)?;
            self.limits = Some(limits.clone());
        }
        let start_time = Instant::now();
        thread::sleep(self.interval);
        self.interval = (self.interval * 2).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        let backlog = self.driver.client.measure_backlog(&self.driver.app)?;
        if self.driver.client.get_run_limits(LimitOwner::Client)? == RunLimits::NONE {
            self.elapsed += start_time.elapsed();
        }
        self.progress.take_if(|(count, _)| *count != backlog.handled_count);
        self.progress.get_or_insert((backlog.handled_count, self.elapsed));
        Ok(backlog)
    }

    /// Returns for how long the cuts have shown no newly handled message.
    pub fn get_stall_time(&self) -> Duration {
        self.progress.map_or(Duration::ZERO, |(_, time)| self.elapsed - time)
    }

    /// Whether all that remains of `backlog`, the last cut, waits for room.
    pub fn is_blocked(&self, backlog: &Backlog) -> Result<bool> {
        let Some(limits) = &self.limits else { return Ok(false) };
        Ok(self.driver.client.is_backlog_blocked(backlog, limits, self.get_stall_time())?)
    }
}

impl Driver {
    /// Also ends this driver's own stop of the cluster.
    pub(super) fn set_run_limits(&self, limits: &RunLimits) -> Result<()> {
        self.change_run_state(|client| {
            client.set_run_limits(LimitOwner::Launch, limits)?;
            client.continue_run()
        })
    }

    /// Fails if this driver has been replaced, or another thread has ended the launch.
    fn change_run_state(
        &self,
        change: impl FnOnce(&Client) -> Result<(), CheckpointError>,
    ) -> Result<()> {
        // Another thread ends a launch that is asked to stop.
        poll_until(|| self.wait_for_foreign_stop())?;
        let _guard = self.lock_ending();
        retry_storage_errors(|| self.launch.directory.check_storage())?;
        ensure!(!self.launch.directory.has_ended()?, "the launch has ended");
        change(&self.client)?;
        self.clear_own_stop()
    }
}
