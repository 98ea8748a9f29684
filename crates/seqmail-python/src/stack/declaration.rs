//! A class's `handle_steps`, and the sampled check that its rows are independent.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use pyo3::exceptions::PyRuntimeError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyString;
use seqmail_core::turn::SPLIT_REQUEST;

use super::StackContext;
use crate::budget::Budget;
use crate::format::Format;
use crate::interpreter::import_cached;

pub struct StackDeclaration {
    /// The `StackDeclaration` of `seqmail/_stacks.py`.
    declaration: Py<PyAny>,
    actor_class: Py<PyAny>,
    /// No Python code may run while it is locked.
    handler: Mutex<Handler>,
    state_class: Py<PyAny>,
    /// The stacked attributes.
    pub names: Vec<Py<PyString>>,
    /// Its result may depend on the stacked attributes, so every save must call it.
    pub has_own_getstate: bool,
    should_pad_votes: bool,
    check_budget: Budget,
    /// For `check-reloads`, which repeats the call of one actor.
    should_record_calls: bool,
    needs_single_rows: AtomicBool,
    has_reported_failure: AtomicBool,
}

/// The method as of the last `update_handler`.
struct Handler {
    function: Py<PyAny>,
    reset_count: u64,
    /// Set once it has mixed rows. Smaller stacks would hide that, so every later call fails.
    row_error: Option<String>,
}

static RESET_COUNT: AtomicU64 = AtomicU64::new(0);

/// Has every class checked anew. A new simulation may follow an edit of any function.
#[pyfunction]
pub fn reset_row_checks() {
    RESET_COUNT.fetch_add(1, Ordering::Relaxed);
}

impl StackDeclaration {
    pub fn new(declaration: Bound<'_, PyAny>) -> PyResult<Option<Self>> {
        if declaration.is_none() {
            return Ok(None);
        }
        let names: Vec<String> = declaration.getattr("names")?.extract()?;
        let names = names.iter().map(|name| PyString::intern(declaration.py(), name).unbind());
        let function = declaration.py().None();
        Ok(Some(Self {
            actor_class: declaration.getattr("actor_class")?.unbind(),
            handler: Mutex::new(Handler { function, reset_count: 0, row_error: None }),
            state_class: declaration.getattr("state_class")?.unbind(),
            names: names.collect(),
            has_own_getstate: declaration.getattr("has_own_getstate")?.extract()?,
            should_pad_votes: declaration.getattr("should_pad_votes")?.extract()?,
            check_budget: Budget::new(100),
            should_record_calls: std::env::var_os("SEQMAIL_CALL_RECORDING").is_some(),
            needs_single_rows: AtomicBool::new(false),
            has_reported_failure: AtomicBool::new(false),
            declaration: declaration.unbind(),
        }))
    }

    /// Looks up `handle_steps`, which the user of a simulation may have replaced.
    pub fn update_handler(&self, py: Python<'_>) -> PyResult<()> {
        let function = self.actor_class.bind(py).getattr(intern!(py, "handle_steps"))?;
        let reset_count = RESET_COUNT.load(Ordering::Relaxed);
        let was_reset = self.lock_handler().reset_count != reset_count;
        // Each lookup of a classmethod creates an object.
        if was_reset || function.ne(self.get_handler(py))? {
            let handler = Handler { function: function.unbind(), reset_count, row_error: None };
            let _old = std::mem::replace(&mut *self.lock_handler(), handler);
            self.needs_single_rows.store(false, Ordering::Relaxed);
            self.check_budget.reset();
        }
        Ok(())
    }

    /// Whether the handler's results have depended on the number of rows.
    pub fn needs_single_rows(&self) -> bool {
        self.needs_single_rows.load(Ordering::Relaxed)
    }

    /// How many of `member_count` actors get their own call at `step`, so that it can be recorded.
    /// The row check needs real stacks, starting with the initial states. Their interval is odd,
    /// since models often act on every second or tenth step.
    pub fn count_recorded_members(&self, step: u64, member_count: usize) -> usize {
        match (self.should_record_calls, step % 3) {
            (false, _) => 0,
            (true, 0) if member_count > 2 => member_count / 4,
            (true, _) => member_count,
        }
    }

    /// Takes and returns the number and the bytes of an actor's votes that are not empty. The result
    /// depends on no other actor, so neither does the rounding of a sum over the padded votes.
    #[inline]
    pub fn pad_vote_size(&self, format: &Format, size: (usize, usize)) -> (usize, usize) {
        match format.get_value_bytes().filter(|_| self.should_pad_votes) {
            Some(value_bytes) => {
                let width = size.0.next_power_of_two();
                (width, width * value_bytes)
            }
            None => size,
        }
    }

    /// Returns an object with an empty slot for each of `names`.
    pub fn create_state<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        self.state_class.bind(py).call0()
    }

    pub fn call_handler<'py>(
        &self,
        context: &Bound<'py, StackContext>,
        state: &Bound<'py, PyAny>,
        votes: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (py, mut checked_result) = (context.py(), None);
        self.check_row_error()?;
        if self.should_record_calls && context.len()? == 1 {
            let record = import_cached!(py, "seqmail._stack_records", "call_and_record")?;
            return record.call1((&self.declaration, context, state, votes));
        }
        if context.len()? > 1 {
            if self.needs_single_rows() {
                return Err(build_row_count_error());
            }
            self.check_budget.run_if_due(py, Budget::read_clock(), || {
                let check = import_cached!(py, "seqmail._row_check", "call_and_check_rows")?;
                let (result, error, needs_single_rows): (_, Option<String>, bool) =
                    check.call1((&self.declaration, context, state, votes))?.extract()?;
                checked_result = Some(result);
                if let Some(error) = error {
                    self.lock_handler().row_error.get_or_insert(error);
                }
                if needs_single_rows {
                    self.needs_single_rows.store(true, Ordering::Relaxed);
                    return Err(build_row_count_error());
                }
                self.check_row_error()
            })?;
        }
        checked_result.map_or_else(|| self.get_handler(py).call1((context, state, votes)), Ok)
    }

    /// No actor is suspended for an error that needs several actors, so only the log shows it.
    #[cold]
    pub fn report_failure(&self, py: Python<'_>, actor_count: usize, error: PyErr) -> String {
        let description = format!("handle_steps failed for {actor_count} actors: {error}");
        crate::simulation::retain_exception(py, &description, &error);
        if !self.has_reported_failure.swap(true, Ordering::Relaxed) {
            import_cached!(py, "seqmail._stacks", "report_stack_failure")
                .and_then(|report| {
                    report.call1((self.get_handler(py), actor_count, error.into_value(py)))
                })
                .map_or_else(|error| error.write_unraisable(py, None), drop);
        }
        description
    }

    fn check_row_error(&self) -> PyResult<()> {
        let error = self.lock_handler().row_error.clone();
        error.map_or(Ok(()), |error| Err(PyRuntimeError::new_err(error)))
    }

    fn get_handler<'py>(&self, py: Python<'py>) -> Bound<'py, PyAny> {
        self.lock_handler().function.bind(py).clone()
    }

    fn lock_handler(&self) -> MutexGuard<'_, Handler> {
        self.handler.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn build_row_count_error() -> PyErr {
    PyRuntimeError::new_err(format!(
        "the results of handle_steps depend on the number of actors, so {SPLIT_REQUEST}"
    ))
}
