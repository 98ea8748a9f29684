//! Fails a fork whose changed parameters would apply to an actor from step 0.
//!
//! A snapshot can precede a start that the input hook makes before any wait (`start_phase.rs`). Only
//! `start_model` shows that at once. Whether another message has started an actor shows in a later cut.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, OnceLock, PoisonError};

use anyhow::Result;
use seqmail::ActorId;
use serde::{Deserialize, Serialize};

use super::Run;
use crate::launch::outage::retry_storage_errors;
use crate::launch::parameters::find_changed_parameter;
use crate::launch::shared_file::read_record;

#[derive(Default)]
pub(super) struct LateStarts {
    /// A parameter that differs from the origin's.
    changed_key: OnceLock<Option<String>>,
    /// Whether this driver has published `StartedActors`. It is locked meanwhile.
    has_record: Mutex<bool>,
    /// Whether a message has followed a wait. It may start actors at step 0 on purpose.
    is_checked: AtomicBool,
}

/// The actors that had started before the fork's first new message, if no wait precedes that.
#[derive(Serialize, Deserialize)]
struct StartedActors {
    actors: BTreeSet<ActorId>,
    changed_key: String,
}

impl Run {
    /// For an interpreter: call it before each message of [`Run::start_model`].
    #[doc(hidden)]
    pub fn check_start(&self, recipient: ActorId) -> Result<()> {
        self.find_affected_key(recipient)
            .map_or(Ok(()), |key| Err(self.refuse_start(recipient, key)))
    }

    /// Call before each input message.
    pub(super) fn track_starts(&self, recipient: ActorId) -> Result<()> {
        let starts = &self.shared.late_starts;
        if let Some(key) = self.find_affected_key(recipient) {
            let mut has_record = starts.has_record.lock().unwrap_or_else(PoisonError::into_inner);
            if !*has_record {
                self.publish_started_actors(key)?;
            }
            *has_record = true;
        } else if !starts.is_checked.load(Ordering::Relaxed)
            && self.get_fork_step().is_some()
            && self.shared.recorder.start_phase.follows_wait()
        {
            // An earlier driver has made the check before an accepted message.
            if self.is_new_message(recipient) {
                self.check_late_starts()?;
            }
            starts.is_checked.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Call before the first message that follows a wait, and before the run's results are final.
    pub(in crate::launch) fn check_late_starts(&self) -> Result<()> {
        let is_checked = self.shared.late_starts.is_checked.load(Ordering::Relaxed);
        let Some(path) = self.find_record_path().filter(|_| !is_checked) else { return Ok(()) };
        let record = retry_storage_errors(|| read_record::<StartedActors>(&path))?;
        let Some(StartedActors { actors, changed_key }) = record else { return Ok(()) };
        let started_actors =
            self.get_live_client().measure_backlog(&self.shared.app)?.started_actors;
        let is_late = |(actor, first_step): &(_, u64)| *first_step == 0 && !actors.contains(actor);
        // The hook may have gone on, if this is another thread.
        match started_actors.into_iter().find(is_late) {
            Some((actor, _)) if !self.shared.late_starts.is_checked.load(Ordering::Relaxed) => {
                Err(self.refuse_start(actor, &changed_key))
            }
            _ => Ok(()),
        }
    }

    /// Returns a changed parameter, if the next message to `recipient` is new in a fork and precedes any wait.
    fn find_affected_key(&self, recipient: ActorId) -> Option<&str> {
        self.get_fork_step()
            .filter(|step| *step > 0 && !self.shared.recorder.start_phase.follows_wait())?;
        let find_key = || find_changed_parameter(self.earlier_configs.last()?, &self.config);
        let key = self.shared.late_starts.changed_key.get_or_init(find_key).as_deref();
        key.filter(|_| self.is_new_message(recipient))
    }

    fn is_new_message(&self, recipient: ActorId) -> bool {
        !self.lock_input().skip_counts.contains_key(&recipient)
    }

    /// The first driver's record stays.
    fn publish_started_actors(&self, changed_key: &str) -> Result<()> {
        let Some((launch, path)) = self.shared.launch.get().zip(self.find_record_path()) else {
            return Ok(());
        };
        let backlog = self.get_live_client().measure_backlog(&self.shared.app)?;
        let actors = backlog.started_actors.into_iter().map(|(actor, _)| actor).collect();
        let record = StartedActors { actors, changed_key: changed_key.to_owned() };
        retry_storage_errors(|| launch.writer.publish_record(&path, &record).map(drop))
    }

    fn find_record_path(&self) -> Option<PathBuf> {
        Some(self.find_fork_record_path()?.with_extension("started.json"))
    }

    fn refuse_start(&self, actor: ActorId, changed_key: &str) -> anyhow::Error {
        self.shared.fail_launch(format!(
            "the snapshot of step {} precedes the start of actor {}, which would have the new \
             application.{changed_key} from step 0. Call run.pause_steps before the hook's first \
             message and run.release_steps after its last start, and run the origin again",
            self.get_fork_step().unwrap_or(0),
            self.shared.app.format_address(actor)
        ))
    }
}
