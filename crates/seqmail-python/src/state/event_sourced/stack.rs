//! The event-sourced values of several actors as one array, for one call of a handler.
//!
//! A stack starts as a copy. If the same values form one twice in a row, its rows become their
//! memory, and later stacks of them copy nothing.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicBool, Ordering};

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

use super::event::{Event, contains_view, select_row};
use super::memory::Memory;
use super::{EventCall, EventSourced};
use crate::errors::StateError;
use crate::settings::run_with_script_settings;

/// The `EventSourced` values of the actors of one handler call, with one row for each.
#[pyclass(module = "seqmail", frozen)]
pub struct EventSourcedStack {
    values: Vec<Py<EventSourced>>,
    memory: Py<Memory>,
    /// Whether `memory` is not the values' own.
    is_copy: bool,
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

    /// Calls the function for each actor, on a stack of one, as a load does. Each array of `event`
    /// has one row for each actor, and numbers apply to all. The first exception is raised at the end.
    #[pyo3(signature = (*event))]
    fn apply(&self, event: &Bound<'_, PyTuple>) -> PyResult<()> {
        self.check_unfinished()?;
        let (py, stack) = (event.py(), self.memory.bind(event.py()));
        let (arguments, event) = (event, Event::copy_arguments(event, Some(self.values.len()))?);
        let (row_bytes, mut bytes) = (self.values[0].get().get_byte_count(), Vec::new());
        let has_view = contains_view(arguments, &stack.get().get_extent());
        run_with_script_settings(py, |is_reproducible| {
            let apply_row = |(index, value): (usize, &Py<EventSourced>)| {
                event.encode_row(index, &mut bytes);
                let row = Bound::new(py, Memory::slice_row(stack, index, row_bytes))?;
                let call = EventCall {
                    arguments,
                    row_index: Some(index),
                    has_mutable_object: false,
                    may_alias_value: has_view
                        && contains_view(&select_row(arguments, index)?, &row.get().get_extent()),
                };
                value.get().apply_event(&row, &bytes, call, is_reproducible)
            };
            self.values.iter().enumerate().map(apply_row).reduce(Result::and).unwrap_or(Ok(()))
        })
    }

    /// Returns a stack of `values`, which belong to no actor, for a call without effects.
    #[staticmethod]
    fn _from_values(py: Python<'_>, values: Vec<Py<EventSourced>>) -> PyResult<Bound<'_, Self>> {
        if values.is_empty() || !values.iter().all(|it| it.get().is_stackable_with(values[0].get()))
        {
            return Err(PyValueError::new_err("values must share a function, a dtype and a shape"));
        }
        Self::gather(py, values)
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
        let rows: SmallVec<[_; 16]> =
            values.iter().map(|value| value.get().get_memory(py)).collect();
        let (memory, is_copy) = match (&rows[..], Memory::join_rows(&rows)) {
            ([row], _) => (row.clone().unbind(), false),
            (_, Some(memory)) => (Py::new(py, memory)?, false),
            (_, None) => (
                Py::new(py, Memory::concatenate(rows.iter().map(|row| row.get().get_bytes())))?,
                true,
            ),
        };
        Bound::new(py, Self { values, memory, is_copy, is_finished: AtomicBool::new(false) })
    }

    /// Fails after a change outside an event. Otherwise each value gets its row.
    pub fn finish(&self, py: Python<'_>) -> PyResult<()> {
        self.is_finished.store(true, Ordering::Relaxed);
        let (stack, row_bytes) = (self.memory.bind(py), self.values[0].get().get_byte_count());
        let addresses: SmallVec<[_; 16]> = self.values.iter().map(Py::as_ptr).collect();
        let stack_id = FxBuildHasher.hash_one(addresses);
        // An allocation lives as long as any of its rows, so members that vary must not move to it.
        let is_recurring =
            |value: &Py<EventSourced>| value.get().lock_content().stack_id == stack_id;
        let should_move = self.is_copy && self.values.iter().all(is_recurring);
        for (index, value) in self.values.iter().map(Py::get).enumerate() {
            let moved =
                should_move.then(|| Py::new(py, Memory::slice_row(stack, index, row_bytes)));
            let row = &stack.get().get_bytes()[index * row_bytes..][..row_bytes];
            let mut content = value.lock_content();
            value.check_bytes(&content.log, row)?;
            content.stack_id = stack_id;
            match moved.transpose()? {
                Some(memory) if !Memory::is_shared(py, &content.memory) => content.memory = memory,
                _ if self.is_copy => content.memory.get().assign_bytes(row),
                _ => {}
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
