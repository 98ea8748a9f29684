//! Runs or skips the input hook's `wait_until`, and makes up for a skip that turns out wrong.

use std::cell::RefCell;
use std::time::Instant;

use anyhow::{Context, Result};
use seqmail::ActorId;

use super::recorder::run_skippable;
use super::{Run, poll_until};
use crate::launch::input_log::{CallDescription, LiveWait, WaitSkip};

type Condition = Box<dyn FnMut() -> Result<bool>>;

thread_local! {
    /// The conditions of the waits that were skipped provisionally since the thread's last message.
    static SKIPPED_CONDITIONS: RefCell<Vec<Option<Condition>>> = const { RefCell::new(Vec::new()) };
}

impl Run {
    /// Like [`Run::wait_until`], with the `describe_call` of [`Run::record_result`].
    /// `retained_condition` is a copy of `condition` that can be called after the return.
    pub fn wait_with_description(
        &self,
        describe_call: impl FnOnce(bool) -> CallDescription,
        condition: impl FnMut() -> Result<bool>,
        retained_condition: Option<Condition>,
    ) -> Result<()> {
        self.wait_for_replay("run.wait_until", true)?;
        self.lock_input().flush_sends()?;
        let recorder = &self.shared.recorder;
        let is_worker = recorder.update_log(|log| log.is_worker_thread());
        let start_wait = |description| recorder.update_log(|log| log.start_wait(&description));
        let wait = match is_worker.map(describe_call).and_then(start_wait) {
            Some(Some(wait)) => wait,
            None if !self.has_earlier_input() => return run_skippable(|| poll_until(condition)),
            _ => return Ok(()),
        };
        match self.poll_wait(&wait, is_worker == Some(true), condition) {
            Ok(None) => _ = recorder.update_log(|log| log.record_wait(&wait)),
            Ok(Some(WaitSkip::Certain)) => {}
            Ok(Some(WaitSkip::Provisional)) => {
                SKIPPED_CONDITIONS.with_borrow_mut(|list| list.push(retained_condition));
            }
            Err(error) => {
                recorder.update_log(|log| log.remove_wait(&wait));
                return Err(error);
            }
        }
        Ok(())
    }

    /// Call it before each message. A new one must not pass a wait that may have been open.
    pub(super) fn repeat_skipped_waits(&self, recipient: ActorId) -> Result<()> {
        let (conditions, recorder) = (SKIPPED_CONDITIONS.take(), &self.shared.recorder);
        if conditions.is_empty()
            || recorder.update_log(|log| log.is_next_message_repeated(recipient)) != Some(false)
        {
            return Ok(());
        }
        let repeat_wait = |condition: Option<Condition>| {
            let mut condition = condition.with_context(|| {
                format!(
                    "a new message to actor {recipient} follows a run.wait_until that was skipped, \
                     because it cannot be told from the ended waits of other threads. Launch again, \
                     with the earlier number of threads or a higher launch.client_timeout"
                )
            })?;
            poll_until(|| self.check_condition(&mut condition))
        };
        // A hook that catches the error cannot send either.
        conditions
            .into_iter()
            .try_for_each(repeat_wait)
            .inspect_err(|_| SKIPPED_CONDITIONS.set(vec![None]))
    }

    /// Returns `None` once `condition` holds.
    fn poll_wait(
        &self,
        wait: &LiveWait,
        is_worker: bool,
        mut condition: impl FnMut() -> Result<bool>,
    ) -> Result<Option<WaitSkip>> {
        let recorder = &self.shared.recorder;
        let timeout = self.config.get_launch_settings().client_timeout.0;
        let mut skip = recorder.update_log(|log| log.skip_wait(wait, None, timeout)).flatten();
        if skip.is_some() {
            return Ok(skip);
        } else if is_worker {
            recorder.sync_log()?;
        }
        let (mut progress, mut progress_time) = (None, Instant::now());
        poll_until(|| {
            if self.check_condition(&mut condition)? {
                return Ok(true);
            }
            recorder.update_log(|log| {
                if log.get_replay_progress() != progress {
                    (progress, progress_time) = (log.get_replay_progress(), Instant::now());
                }
                skip = log.skip_wait(wait, Some(progress_time.elapsed()), timeout);
            });
            Ok(skip.is_some())
        })?;
        Ok(skip)
    }

    fn check_condition(&self, condition: impl FnOnce() -> Result<bool>) -> Result<bool> {
        // After another thread's error, the input that the condition needs will never be sent.
        self.shared.recorder.update_log(|log| log.check_error()).transpose()?;
        run_skippable(condition)
    }
}
