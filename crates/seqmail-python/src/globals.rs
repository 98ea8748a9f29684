//! Fails a turn that has changed a global. `seqmail/_global_watch.py` is the other half.

use pyo3::prelude::*;
use seqmail::ActorId;

use crate::address::Address;
use crate::budget::Budget;
use crate::interpreter::import_cached;

/// Large globals have their own budget, so that they do not delay the check of the small ones.
#[inline]
pub fn check_globals(py: Python<'_>, actor: ActorId) -> PyResult<()> {
    static BUDGETS: [Budget; 2] = [Budget::new(300), Budget::new(1000)];
    BUDGETS.iter().enumerate().try_for_each(|(tier, budget)| {
        budget.run_if_due(py, || {
            let check = import_cached!(py, "seqmail._global_watch", "check_globals")?;
            check.call1((Address(actor), tier)).map(drop)
        })
    })
}

/// A repeated turn may find the global already changed, so the actor fails as it did before.
pub fn raise_earlier_error(py: Python<'_>, actor: ActorId) -> PyResult<()> {
    let raise = import_cached!(py, "seqmail._global_watch", "raise_earlier_error")?;
    raise.call1((Address(actor),)).map(drop)
}
