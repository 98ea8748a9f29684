//! Sets the run's limits, and measures its backlog until `launch.finish_timeout`.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use seqmail::{App, Backlog, CheckpointError, Client, LimitOwner, RunLimits};

use super::Driver;
use crate::launch::outage::retry_storage_errors;
use crate::launch::run::poll_until;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What ends a run: a driver, or a simulation.
pub(in crate::launch) trait RunControl {
    fn get_client(&self) -> &Client;
    fn get_app(&self) -> &App;
    fn get_finish_timeout(&self) -> Duration;
    /// Returns the time since any fixed moment.
    fn get_time(&self) -> Duration;
    /// Sets the limits of `LimitOwner::Launch`.
    fn apply_limits(&self, limits: &RunLimits) -> Result<()>;
    /// Waits while an operator has stopped the cluster.
    fn wait_until_running(&self) -> Result<()>;
}

pub(super) struct BacklogPoller<'a> {
    control: &'a dyn RunControl,
    /// `None` until they are first set.
    limits: Option<RunLimits>,
    interval: Duration,
    /// Without the time for which an operator has stopped or limited the run.
    pub elapsed: Duration,
    /// The last `Backlog::handled_count`, and `elapsed` when it was first seen.
    progress: Option<(u64, Duration)>,
}

impl<'a> BacklogPoller<'a> {
    pub fn new(control: &'a dyn RunControl) -> Self {
        let (interval, elapsed) = (Duration::ZERO, Duration::ZERO);
        Self { control, limits: None, interval, elapsed, progress: None }
    }

    /// Lets the run continue under `limits` for an interval that grows, and then takes a cut.
    pub fn measure_backlog(&mut self, limits: &RunLimits) -> Result<Backlog> {
        if self.limits.as_ref() == Some(limits) {
            self.control.wait_until_running()?;
        } else {
            self.control.apply_limits(limits)?;
            self.limits = Some(limits.clone());
        }
        let (client, start_time) = (self.control.get_client(), self.control.get_time());
        client.sleep(self.interval)?;
        self.interval = (self.interval * 2).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        let backlog = client.measure_backlog(self.control.get_app())?;
        if client.get_run_limits(LimitOwner::Client)? == RunLimits::NONE {
            self.elapsed += self.control.get_time() - start_time;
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
        Ok(self.control.get_client().is_backlog_blocked(backlog, limits, self.get_stall_time())?)
    }
}

impl RunControl for Driver {
    fn get_client(&self) -> &Client {
        &self.client
    }

    fn get_app(&self) -> &App {
        &self.app
    }

    fn get_finish_timeout(&self) -> Duration {
        self.launch.config.get_launch_settings().finish_timeout.0
    }

    fn get_time(&self) -> Duration {
        static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
        ORIGIN.elapsed()
    }

    fn apply_limits(&self, limits: &RunLimits) -> Result<()> {
        self.set_run_limits(limits)
    }

    fn wait_until_running(&self) -> Result<()> {
        poll_until(|| self.wait_for_foreign_stop())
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
