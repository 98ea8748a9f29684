//! Waits until the accepted messages are handled, once the finish condition holds.

use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use seqmail::{CheckpointError, Client, ClusterStatus, WindDown, WindDownAction};

use super::Driver;
use crate::launch::monitor::describe_faults;
use crate::launch::outage::retry_storage_errors;
use crate::launch::records::{Outcome, Status, StopRequest};
use crate::launch::run::poll_until;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Driver {
    /// Leaves every timer and step held. The inner error is the request that fails the launch, if
    /// the backlog has made no progress for `launch.client_timeout`.
    pub(super) fn drain_messages(&self) -> Result<Result<WindDown, StopRequest>> {
        let timeout = self.launch.config.get_launch_settings().client_timeout.0;
        let mut wind_down = WindDown::new(timeout);
        let (mut interval, mut run_time) = (MIN_POLL_INTERVAL, Duration::ZERO);
        loop {
            self.change_phase(|client| client.wind_down_run(0))?;
            let backlog = self.client.measure_backlog(&self.app)?;
            let has_long_turn = has_long_turn(&self.client.get_status()?);
            wind_down.sample_states(&backlog, run_time, |actor| {
                let state = self.client.inspect(actor)?.and_then(|inspection| inspection.state);
                anyhow::Ok(state.map_or(0, |bytes| bytes.len() as u64))
            })?;
            match wind_down.choose_action(&backlog, run_time, has_long_turn) {
                WindDownAction::Continue { step_limit: Some(limit) } => {
                    self.change_phase(|client| client.wind_down_run(limit))?;
                }
                WindDownAction::Continue { step_limit: None } => {
                    self.change_phase(Client::cancel_wind_down)?;
                }
                WindDownAction::Finish => break,
                WindDownAction::Fail { message_count, sender, recipient } => {
                    let [sender, recipient] =
                        [sender, recipient].map(|id| self.app.format_address(id));
                    let reason = format!(
                        "the finish condition holds, but {message_count} accepted messages are \
                         unhandled, such as one from {sender} to {recipient}, and their number has \
                         not fallen for launch.client_timeout ({timeout:?}). Check that no voter \
                         votes for steps that never run, and that every chain of messages ends. \
                         If these votes are the lead of a closed loop, let its last steps send nothing"
                    );
                    return Ok(Err(StopRequest { status: Status::Failed, reason }));
                }
            }
            thread::sleep(interval);
            run_time += interval;
            interval = (interval * 2).min(MAX_POLL_INTERVAL);
        }
        // An actor can be suspended without a backlog. The monitor fails the launch meanwhile.
        poll_until(|| Ok(describe_faults(&self.client.get_status()?, &self.app).is_empty()))?;
        Ok(Ok(wind_down))
    }

    /// Fails if this driver has been replaced, or another thread has ended the launch.
    pub(super) fn change_phase(
        &self,
        change: impl FnOnce(&Client) -> Result<(), CheckpointError>,
    ) -> Result<()> {
        // Another thread ends a launch that is asked to stop.
        poll_until(|| self.wait_for_foreign_stop())?;
        let _guard = self.lock_ending();
        retry_storage_errors(|| self.launch.directory.check_storage())?;
        ensure!(self.launch.directory.read::<Outcome>()?.is_none(), "the launch has ended");
        change(&self.client)?;
        self.clear_own_stop()
    }
}

fn has_long_turn(status: &ClusterStatus) -> bool {
    let nodes = status.nodes.iter().flat_map(|node| &node.status);
    nodes.flat_map(|node| &node.metrics.slow_turns).any(|turn| turn.is_running)
}
