//! The input hook's waits under its step limit. One that cannot end fails the launch with its cause.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use seqmail::{ActorId, BlockedWork, LimitOwner, PauseWait, StepCounts, StepError, WaitGoal};

use super::step_limits::LimitState;
use super::{Run, Shared, poll_with_client};
use crate::launch::hook_gate::exempt_current_thread;
use crate::launch::output_log::list_stream_names;

/// A send or a request that has waited for this long is checked for a deadlock.
pub(super) const WATCH_INTERVAL: Duration = Duration::from_secs(1);

impl Run {
    /// `is_held` says that the timers are held, and the run may be at `limits` already.
    pub(super) fn wait_for_pause(&self, limits: &StepCounts, is_held: bool) -> Result<BlockedWork> {
        let mut wait = self.shared.control_steps().start_wait(WaitGoal::Pause(limits.clone()));
        let (mut work, mut may_release) = (if is_held { wait.check_goal()? } else { None }, true);
        let work = loop {
            if let Some(work) = work {
                break work;
            } else if may_release && wait.is_lagging() {
                let mut input = self.lock_input();
                input.release_for_earlier_hook()?;
                may_release = input.pending_release.is_some();
            }
            work = self.poll_goal(&mut wait)?;
        };
        // A snapshot or a stop at this step precedes the messages of the pause.
        for owner in [LimitOwner::Snapshot, LimitOwner::Stop] {
            poll_with_client(self.get_live_client(), || {
                let others = self.shared.control_steps().with_owner(owner).get_step_limits()?;
                Ok(others.is_none_or(|it| it.iter().any(|(group, limit)| *limit > limits[group])))
            })?;
        }
        Ok(work)
    }

    pub(super) fn wait_for_messages(&self, earlier_work: &BlockedWork) -> Result<()> {
        self.flush_input()?;
        self.check_blocked_work(&self.wait_for_goal(WaitGoal::Messages)?, earlier_work)
    }

    pub(super) fn wait_for_goal(&self, goal: WaitGoal) -> Result<BlockedWork> {
        let mut wait = self.shared.control_steps().start_wait(goal);
        loop {
            if let Some(work) = self.poll_goal(&mut wait)? {
                return Ok(work);
            }
        }
    }

    /// Call while a thread waits. Fails if the pause holds an actor that the hook has sent a message.
    /// `wait` has the `marker_count` of its pause, since the hook's thread may end that at any time.
    pub(super) fn check_held_recipients<'a>(
        &'a self,
        wait: &mut Option<(PauseWait<'a>, u64)>,
    ) -> Result<()> {
        let LimitState { limits, pause, marker_count, .. } = self.shared.lock_limit().clone();
        let pause = pause.filter(|it| it.build_held_senders() != Arc::default());
        let Some((limits, earlier_work)) = limits.zip(pause) else { return Ok(()) };
        if self.count_skipped_markers() > 0
            || self.shared.recorder.is_closed.load(Ordering::Relaxed)
        {
            return Ok(());
        }
        wait.take_if(|(_, count)| *count != marker_count);
        // Unlike `Messages`, this goal changes no limit.
        let start_wait = || self.shared.control_steps().start_wait(WaitGoal::Steps(limits));
        let (wait, _) = wait.get_or_insert_with(|| (start_wait(), marker_count));
        wait.poll_goal()?;
        let is_current = |it: &LimitState| it.pause.is_some() && it.marker_count == marker_count;
        if wait.is_blocked()?
            && is_current(&self.shared.lock_limit())
            && let Some(backlog) = wait.get_backlog()
        {
            self.check_blocked_work(&backlog.into(), &earlier_work)?;
        }
        Ok(())
    }

    pub(super) fn start_send_watch(&self) -> Result<()> {
        // There is no launch to fail, and in a simulation the thread's calls would run handlers.
        if self.shared.launch.get().is_none() {
            return Ok(());
        }
        let shared = Arc::downgrade(&self.shared);
        let timeout = self.config.get_launch_settings().client_timeout.0;
        let builder = thread::Builder::new().name("seqmail-limit".to_owned());
        builder.spawn(move || watch_sends(&shared, timeout))?;
        Ok(())
    }

    fn check_blocked_work(&self, work: &BlockedWork, earlier_work: &BlockedWork) -> Result<()> {
        let own_id = ActorId::for_client(&self.shared.input_name);
        let recipient = work.find_new_recipient(Some(earlier_work), |sender| sender == own_id);
        recipient.map_or(Ok(()), |id| {
            let actor = self.shared.app.format_address(id);
            Err(self.shared.fail_launch(StepError::BlockedMessage(actor).to_string()))
        })
    }

    fn poll_goal(&self, wait: &mut PauseWait) -> Result<Option<BlockedWork>> {
        let timeout = self.config.get_launch_settings().client_timeout.0;
        if let Some(work) = wait.poll_goal()? {
            return Ok(Some(work));
        }
        let advice = if wait.has_endless_messages(timeout) {
            "Raise that timeout, or continue an endless chain of messages from a paced timer"
        } else if wait.has_overdue_work(self.get_stall_timeout())
            || !wait.has_timers() && wait.has_lacked_input(self.get_stall_timeout())?
        {
            "All input of those steps must precede the wait"
        } else if wait.get_stall_time() >= self.get_stall_timeout()
            && wait.find_full_client()?.is_some_and(|id| !self.is_stored_client(id))
        {
            "A client without room has its outputs. Receive them first, or raise limits.client_backlog_bytes"
        } else {
            return Ok(None);
        };
        Err(self.shared.fail_launch(format!(
            "the hook has waited for its step limit for launch.client_timeout ({timeout:?}), and \
             {}. {advice}",
            wait.describe_obstacle()
        )))
    }

    /// Whether the driver stores the outputs to `client`, which wait during an outage of its files.
    fn is_stored_client(&self, client: ActorId) -> bool {
        list_stream_names(&self.shared.app).iter().any(|name| ActorId::for_client(name) == client)
    }
}

impl Shared {
    /// Polls `wait`, whose goal is `Steps`. Returns an actor whose input waits for later steps.
    pub(super) fn find_blocked_input(&self, wait: &mut PauseWait) -> Result<Option<ActorId>> {
        let own_id = ActorId::for_client(&self.input_name);
        match wait.poll_goal()?.and_then(|it| it.find_new_recipient(None, |id| id == own_id)) {
            Some(recipient) if wait.is_blocked()? => Ok(Some(recipient)),
            _ => Ok(None),
        }
    }

    /// Fails the launch if a send waits for room, and the steps that would make it are at the limit.
    fn check_send_wait(&self, timeout: Duration) -> Result<()> {
        let limits = self.lock_limit().limits.clone();
        let Some(limits) = limits else { return Ok(()) };
        let mut wait = self.control_steps().start_wait(WaitGoal::Steps(limits));
        while self.send_wait.has_lasted(WATCH_INTERVAL.max(wait.get_stall_time())) {
            if let Some(recipient) = self.find_blocked_input(&mut wait)?
                && self.send_wait.has_lasted(wait.get_stall_time())
            {
                return Err(self.fail_launch(format!(
                    "the hook's input for actor {} waits for room, which the steps cannot make \
                     because the hook holds them. Raise the limit before you send the input of \
                     later steps, and send none from on_fork",
                    self.app.format_address(recipient)
                )));
            } else if wait.has_overdue_work(timeout) && self.send_wait.has_lasted(timeout) {
                return Err(self.fail_launch(format!(
                    "the hook's input has waited for room under its step limit for \
                     launch.client_timeout ({timeout:?}), and {}",
                    wait.describe_obstacle()
                )));
            }
        }
        Ok(())
    }
}

fn watch_sends(shared: &Weak<Shared>, timeout: Duration) {
    exempt_current_thread();
    while let Some(result) = shared.upgrade().map(|shared| shared.check_send_wait(timeout)) {
        if let Err(error) = result {
            tracing::warn!("{error:#}");
        }
        thread::sleep(WATCH_INTERVAL);
    }
}
