//! Chooses the saves that are loaded again and compared before they commit. That takes several
//! times as long.

use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};

use pyo3::prelude::*;
use rustc_hash::FxHashSet;

use super::snapshot::Snapshot;
use crate::application::ActorType;
use crate::budget::Budget;
use crate::errors::StateError;
use crate::interpreter::import_cached;

/// `state` is the result of the `__getstate__` of `actor`.
/// `types` has the address of each class in the state that `pickle` handles. A class that has not
/// been loaded in this process yet is the likeliest cause of a failure.
#[inline]
pub fn verify_snapshot(
    [actor, state]: [&Bound<'_, PyAny>; 2],
    actor_type: &ActorType,
    snapshot: &Snapshot,
    types: &[usize],
    is_first_save: bool,
) -> PyResult<()> {
    static BUDGET: Budget = Budget::new(1000);
    let verify = || {
        load_and_inspect([actor, state], actor_type, snapshot).inspect_err(|_| {
            lock_history().failed_classes.insert(actor_type.class.as_ptr().addr());
        })?;
        lock_history().loaded_types.extend(types);
        Ok(())
    };
    let is_suspect = {
        let history = lock_history();
        history.failed_classes.contains(&actor_type.class.as_ptr().addr())
            || !types.iter().all(|address| history.loaded_types.contains(address))
    };
    match is_first_save || is_suspect || actor_type.should_verify_every_save {
        true => verify(),
        false => BUDGET.run_if_due(actor.py(), Budget::read_clock(), verify),
    }
}

#[derive(Default)]
struct History {
    loaded_types: FxHashSet<usize>,
    /// Actor classes with a failed verification, which the repeated turn must not escape.
    failed_classes: FxHashSet<usize>,
}

/// No Python code may run while it is locked.
#[inline]
fn lock_history() -> MutexGuard<'static, History> {
    static HISTORY: LazyLock<Mutex<History>> = LazyLock::new(Mutex::default);
    HISTORY.lock().unwrap_or_else(PoisonError::into_inner)
}

fn load_and_inspect(
    [actor, state]: [&Bound<'_, PyAny>; 2],
    actor_type: &ActorType,
    snapshot: &Snapshot,
) -> PyResult<()> {
    let py = actor.py();
    let loaded = snapshot.restore(actor_type.class.bind(py), Some([actor, state]));
    let (copy, _, _) = loaded.map_err(|cause| {
        import_cached!(py, "seqmail._save_errors", "explain_loading_error")
            .and_then(|explain| explain.call1((actor, cause.clone_ref(py).into_value(py))))
            .map_or_else(
                |_| StateError::new_err(format!("the state would not load again: {cause}")),
                PyErr::from_value,
            )
    })?;
    // An address is pickled as the opcode LONG1 and 5 to 7 bytes. Most states have no such bytes.
    if snapshot.pickle.windows(2).any(|bytes| matches!(bytes, [0x8a, 5..=7])) {
        import_cached!(py, "seqmail._save_errors", "check_id_keys")?.call1((actor, copy))?;
    }
    Ok(())
}
