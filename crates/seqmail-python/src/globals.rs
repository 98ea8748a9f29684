//! Fails a turn that has changed a global, before its commit. `seqmail/_global_watch.py` is the
//! other half.

use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};

use pyo3::prelude::*;
use rustc_hash::FxHashSet;
use seqmail::{ActorId, TurnCheck};

use crate::budget::Budget;
use crate::change_detector::ChangeDetector;
use crate::errors::StateError;
use crate::interpreter::{attach_worker, import_cached};
use crate::write_protection::install_fault_handler;

#[derive(Default)]
struct Watch {
    /// It is compared after every turn.
    detector: Option<Py<ChangeDetector>>,
    /// Whether `detector` covers every global.
    is_complete: bool,
    /// The actors whose turn has started, and has not been followed by a check of every global.
    unchecked_actors: FxHashSet<ActorId>,
    /// Set by the first change. No rollback undoes that, so every later turn fails too.
    error: Option<String>,
    /// Whether a turn has failed with `error`.
    is_reported: bool,
}

/// Covers the globals that are too many or too slow for a check after every turn.
pub struct GlobalCheck;

impl TurnCheck for GlobalCheck {
    #[inline]
    fn is_pending(&self, actor: ActorId) -> bool {
        lock_watch().unchecked_actors.contains(&actor)
    }

    fn check_turns(&self, actors: &[ActorId]) -> Vec<Result<(), String>> {
        let result = attach_worker(check_all_groups);
        let mut watch = lock_watch();
        let get_result = |actor| {
            watch.unchecked_actors.remove(actor);
            watch.report_error().map_or(result.clone(), Err)
        };
        actors.iter().map(get_result).collect()
    }
}

/// Call it before any code of `actors` runs.
#[inline]
pub fn begin_turns(actors: &[ActorId]) -> PyResult<()> {
    install_fault_handler();
    let mut watch = lock_watch();
    watch.get_result()?;
    watch.unchecked_actors.extend(actors);
    Ok(())
}

/// Like `begin_turns`, for the load of a saved state. Only the commit of a turn fails after a change,
/// so a checkpoint can still replace the state's events, which their checksum verifies.
pub fn begin_load(actor: ActorId) {
    install_fault_handler();
    lock_watch().unchecked_actors.insert(actor);
}

/// Checks the globals that are quick to compare. If there are others, the turns stay pending.
#[inline]
pub fn check_globals(py: Python<'_>, actors: &[ActorId]) -> PyResult<()> {
    // A declared cache can differ after every turn.
    static BUDGET: Budget = Budget::new(100);
    if lock_watch().complete_turns(py, actors)? {
        return Ok(());
    }
    BUDGET.run_if_due(py, Budget::read_clock(), || {
        import_cached!(py, "seqmail._global_watch", "check_turn_group")?.call0().map(drop)
    })?;
    lock_watch().complete_turns(py, actors).map(drop)
}

/// For code that commits without a `GlobalCheck`, as a reduction's `combine` does.
pub fn check_globals_now(py: Python<'_>) -> Result<(), String> {
    let is_unchanged = {
        let watch = lock_watch();
        watch.is_complete && watch.is_unchanged(py)
    };
    if !is_unchanged {
        install_fault_handler();
        check_all_groups(py)?;
    }
    lock_watch().report_error().map_or(Ok(()), Err)
}

/// Runs before a checkpoint. No turn has committed with a changed global, so a change fails it only
/// until a turn has reported that.
pub fn check_all_globals() -> Result<(), String> {
    Python::attach(check_all_groups)?;
    let watch = lock_watch();
    watch.error.clone().filter(|_| !watch.is_reported).map_or(Ok(()), Err)
}

fn check_all_groups(py: Python<'_>) -> Result<(), String> {
    let check = import_cached!(py, "seqmail._global_watch", "check_all_groups");
    check.and_then(|check| check.call0()).map(drop).map_err(|error| error.to_string())
}

/// `is_complete` tells whether `detector` covers every global.
#[pyfunction]
pub fn watch_every_turn(detector: Option<Py<ChangeDetector>>, is_complete: bool) {
    // Dropping the old one can run finalizers, so that follows the unlock.
    let _old = {
        let mut watch = lock_watch();
        watch.is_complete = is_complete;
        std::mem::replace(&mut watch.detector, detector)
    };
}

/// Fails every turn that has not passed its check, and every later one of this process.
#[pyfunction]
pub fn fail_unchecked_turns(message: String) {
    lock_watch().error.get_or_insert(message);
}

impl Watch {
    /// Returns whether `detector` shows no change.
    #[inline]
    fn complete_turns(&mut self, py: Python<'_>, actors: &[ActorId]) -> PyResult<bool> {
        let result = self.get_result().map(|()| self.is_unchanged(py));
        if result.as_ref().map_or(true, |is_unchanged| *is_unchanged && self.is_complete) {
            for actor in actors {
                self.unchecked_actors.remove(actor);
            }
        }
        result
    }

    #[inline]
    fn is_unchanged(&self, py: Python<'_>) -> bool {
        self.detector.as_ref().is_some_and(|detector| !detector.get().has_changed(py))
    }

    #[inline]
    fn get_result(&mut self) -> PyResult<()> {
        self.report_error().map_or(Ok(()), |error| Err(StateError::new_err(error)))
    }

    #[inline]
    fn report_error(&mut self) -> Option<String> {
        self.is_reported |= self.error.is_some();
        self.error.clone()
    }
}

/// No Python code may run while it is locked.
#[inline]
fn lock_watch() -> MutexGuard<'static, Watch> {
    static WATCH: LazyLock<Mutex<Watch>> = LazyLock::new(Mutex::default);
    WATCH.lock().unwrap_or_else(PoisonError::into_inner)
}
