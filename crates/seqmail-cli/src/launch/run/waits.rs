//! Runs or skips the input hook's `wait_until`.

use std::time::Instant;

use anyhow::Result;

use super::recorder::run_skippable;
use super::{Run, poll_until};
use crate::launch::input_log::{CallDescription, LiveWait};

impl Run {
    /// Like [`Run::wait_until`], with the `describe_call` of [`Run::record_result`].
    pub fn wait_with_description(
        &self,
        describe_call: impl FnOnce(bool) -> CallDescription,
        condition: impl FnMut() -> Result<bool>,
    ) -> Result<()> {
        self.wait_for_replay("run.wait_until", true)?;
        self.lock_input().flush_sends()?;
        let recorder = &self.shared.recorder;
        recorder.delay_wait();
        let is_worker = recorder.update_log(|log| log.is_worker_thread());
        let start_wait = |description| recorder.update_log(|log| log.start_wait(&description));
        let wait = match is_worker.map(describe_call).and_then(start_wait) {
            Some(Some(wait)) => wait,
            None if !self.has_earlier_input() => return run_skippable(|| poll_until(condition)),
            _ => return Ok(()),
        };
        match self.poll_wait(&wait, is_worker == Some(true), condition) {
            Ok(false) => _ = recorder.update_log(|log| log.record_wait(&wait)),
            Ok(true) => {}
            Err(error) => {
                recorder.update_log(|log| log.remove_wait(&wait));
                return Err(error);
            }
        }
        Ok(())
    }

    /// Returns true if the wait has been skipped, and false once `condition` holds.
    fn poll_wait(
        &self,
        wait: &LiveWait,
        is_worker: bool,
        mut condition: impl FnMut() -> Result<bool>,
    ) -> Result<bool> {
        let recorder = &self.shared.recorder;
        let timeout = self.config.get_launch_settings().client_timeout.0;
        if recorder.update_log(|log| log.skip_wait(wait, None, timeout)) == Some(true) {
            return Ok(true);
        } else if is_worker && !wait.is_presumed_ended() {
            recorder.sync_log()?;
        }
        let (mut progress, mut progress_time, mut is_skipped) = (None, Instant::now(), false);
        poll_until(|| {
            // After another thread's error, the input that the condition needs will never be sent.
            recorder.update_log(|log| log.check_error()).transpose()?;
            let result = run_skippable(&mut condition);
            // The condition of an ended wait may fail in a later state of the actors.
            if *result.as_ref().unwrap_or(&!wait.is_presumed_ended()) {
                return result;
            }
            recorder.update_log(|log| {
                if log.get_replay_progress() != progress {
                    (progress, progress_time) = (log.get_replay_progress(), Instant::now());
                }
                is_skipped = log.skip_wait(wait, Some(progress_time.elapsed()), timeout);
            });
            if is_skipped { Ok(true) } else { result }
        })?;
        Ok(is_skipped)
    }
}
