//! The event-sourced values of several actors as one array, for one call of a handler.

use std::sync::atomic::{AtomicBool, Ordering};

use pyo3::prelude::*;
use pyo3::types::PyTuple;
use smallvec::SmallVec;

use super::event::Event;
use super::memory::Memory;
use super::{EventSourced, apply_event};
use crate::errors::StateError;

/// The `EventSourced` values of the actors of one handler call, with one row for each.
#[pyclass(module = "seqmail", frozen)]
pub struct EventSourcedStack {
    values: Vec<Py<EventSourced>>,
    /// A copy of the values, unless there is only one.
    memory: Py<Memory>,
    is_finished: AtomicBool,
}

#[pymethods]
impl EventSourcedStack {
    /// A read-only view, which follows later events of this call.
    #[getter]
    fn value<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        self.check_unfinished()?;
        let array_type = self.values[0].get().array_type.stack_rows(self.values.len());
        Memory::create_view(self.memory.bind(py), &array_type, false)
    }

    #[getter]
    fn function<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        self.values[0].get().function(py)
    }

    /// Calls the function once, with the whole stack. Each array of `event` has one row for each
    /// actor, and numbers apply to all. A load repeats an actor's event on a stack of one.
    #[pyo3(signature = (*event))]
    fn apply(&self, event: &Bound<'_, PyTuple>) -> PyResult<()> {
        self.check_unfinished()?;
        let values: SmallVec<[_; 16]> = self.values.iter().map(Py::get).collect();
        let memory = self.memory.bind(event.py());
        apply_event(&values, memory, &Event::copy_arguments(event, Some(values.len()))?)
    }
}

impl EventSourcedStack {
    /// `finish` must follow, unless the actors of `values` are dropped.
    ///
    /// # Panics
    ///
    /// If `values` is empty, or its elements are not stackable with each other.
    pub fn gather(py: Python<'_>, values: Vec<Py<EventSourced>>) -> PyResult<Bound<'_, Self>> {
        assert!(values.iter().all(|value| value.get().is_stackable_with(values[0].get())));
        let memory = match &values[..] {
            [value] => value.get().memory.clone_ref(py),
            _ => {
                let rows = values.iter().map(|value| value.get().memory.get().get_bytes());
                Py::new(py, Memory::concatenate(rows))?
            }
        };
        Bound::new(py, Self { values, memory, is_finished: AtomicBool::new(false) })
    }

    /// Fails after a change outside an event. Otherwise each value gets its row.
    pub fn finish(&self) -> PyResult<()> {
        self.is_finished.store(true, Ordering::Relaxed);
        let row_bytes = self.values[0].get().get_byte_count();
        for (index, value) in self.values.iter().map(Py::get).enumerate() {
            let row = &self.memory.get().get_bytes()[index * row_bytes..][..row_bytes];
            value.check_bytes(row)?;
            if self.values.len() > 1 {
                value.memory.get().assign_bytes(row);
            }
        }
        Ok(())
    }

    fn check_unfinished(&self) -> PyResult<()> {
        match self.is_finished.load(Ordering::Relaxed) {
            true => Err(StateError::new_err(
                "an EventSourcedStack is used after its handler has returned",
            )),
            false => Ok(()),
        }
    }
}
