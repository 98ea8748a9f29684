//! Fails a fork whose changed parameters would apply to an actor from step 0.
//!
//! A snapshot can precede a start that the input hook makes before any wait (`start_phase.rs`). A
//! message to a step actor shows that at once. A start through another actor shows only in a later cut.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use anyhow::Result;
use seqmail::ActorId;
use serde::{Deserialize, Serialize};

use super::{Run, Shared};
use crate::launch::outage::retry_storage_errors;
use crate::launch::parameters::find_changed_parameter;
use crate::launch::shared_file::read_record;

#[derive(Default)]
pub(super) struct LateStarts {
    /// A parameter that differs from the origin's.
    changed_key: OnceLock<Option<String>>,
    /// The actors that are known to need no start. `None` before the first new message.
    started_actors: Mutex<Option<BTreeSet<ActorId>>>,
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
    /// Call before each input message.
    pub(super) fn check_start(&self, recipient: ActorId) -> Result<()> {
        let Shared { app, late_starts, recorder, .. } = &*self.shared;
        if self.get_fork_step().unwrap_or(0) == 0 {
            return Ok(());
        }
        let is_new = || !self.lock_input().skip_counts.contains_key(&recipient);
        if recorder.start_phase.follows_wait() {
            // An earlier driver has made the check before an accepted message.
            if !late_starts.is_checked.load(Ordering::Relaxed) && is_new() {
                self.check_indirect_starts()?;
            }
            late_starts.is_checked.store(true, Ordering::Relaxed);
            return Ok(());
        }
        let find_key = || find_changed_parameter(self.earlier_configs.last()?, &self.config);
        let Some(key) = late_starts.changed_key.get_or_init(find_key).as_ref().filter(|_| is_new())
        else {
            return Ok(());
        };
        let mut guard = late_starts.lock_started_actors();
        let has_steps =
            app.get_group(recipient.group).is_some_and(|it| !it.voter_groups.is_empty());
        let is_known = |actors: &BTreeSet<_>| !has_steps || actors.contains(&recipient);
        if guard.as_ref().is_some_and(is_known) {
            return Ok(());
        }
        let backlog = self.get_live_client().measure_backlog(app)?;
        let actors = backlog.started_actors.into_iter().map(|(actor, _)| actor).collect();
        let record = StartedActors { actors, changed_key: key.clone() };
        // The first record stays.
        if let Some((launch, path)) = self.shared.launch.get().zip(self.find_record_path()) {
            retry_storage_errors(|| launch.writer.publish_record(&path, &record).map(drop))?;
        }
        if is_known(guard.insert(record.actors)) {
            return Ok(());
        }
        Err(self.refuse_start(recipient, key))
    }

    /// Call before the first message that follows a wait, and before the run's results are final.
    pub(in crate::launch) fn check_indirect_starts(&self) -> Result<()> {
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

impl LateStarts {
    fn lock_started_actors(&self) -> MutexGuard<'_, Option<BTreeSet<ActorId>>> {
        self.started_actors.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
