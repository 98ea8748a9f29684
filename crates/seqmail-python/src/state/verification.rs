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
    snapshot: &mut Snapshot,
    types: &[usize],
    is_first_save: bool,
) -> PyResult<()> {
    static BUDGET: Budget = Budget::new(1000);
    let (py, class_address) = (actor.py(), actor_type.class.as_ptr().addr());
    let mut load = |should_compare: bool| {
        load_and_inspect(actor, should_compare.then_some(state), actor_type, snapshot).inspect_err(
            |_| {
                lock_history().failed_classes.insert(class_address);
            },
        )
    };
    let (has_failed, has_new_type, has_user_loading) = {
        let (history, mut addresses) = (lock_history(), types.iter().chain([&class_address]));
        (
            history.failed_classes.contains(&class_address),
            !addresses.clone().all(|address| history.loaded_types.contains(address)),
            addresses.any(|address| history.user_loaded_types.contains(address)),
        )
    };
    if has_new_type {
        load(true)?;
        let list_types = import_cached!(py, "seqmail._reducers", "list_user_loaded_types")?;
        let addresses: Vec<usize> = list_types.call1((&actor_type.class,))?.extract()?;
        let mut history = lock_history();
        history.user_loaded_types.extend(addresses);
        history.loaded_types.extend(types.iter().chain([&class_address]));
        return Ok(());
    }
    if is_first_save || has_failed || actor_type.should_verify_every_save == Some(true) {
        return load(true);
    }
    if has_user_loading && actor_type.should_verify_every_save.is_none() {
        load(false)?;
    }
    BUDGET.run_if_due(py, Budget::read_clock(), || load(true))
}

#[derive(Default)]
struct History {
    loaded_types: FxHashSet<usize>,
    /// Classes whose load runs the user's code, which may fail only for some values.
    user_loaded_types: FxHashSet<usize>,
    /// Actor classes with a failed verification, which the repeated turn must not escape.
    failed_classes: FxHashSet<usize>,
}

/// No Python code may run while it is locked.
#[inline]
fn lock_history() -> MutexGuard<'static, History> {
    static HISTORY: LazyLock<Mutex<History>> = LazyLock::new(Mutex::default);
    HISTORY.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Without `state`, it does not compare the copy.
fn load_and_inspect<'py>(
    actor: &Bound<'py, PyAny>,
    state: Option<&Bound<'py, PyAny>>,
    actor_type: &ActorType,
    snapshot: &mut Snapshot,
) -> PyResult<()> {
    let py = actor.py();
    let loaded = snapshot.restore(actor_type.class.bind(py), state.map(|state| [actor, state]));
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
