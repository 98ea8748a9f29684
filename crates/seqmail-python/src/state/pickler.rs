//! A `pickle.Pickler` that each thread reuses, because creating one costs more than a small save.

use std::cell::Cell;
use std::ops::Range;

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyDict;

use super::collector::{Collector, Contents};
use super::snapshot::Snapshot;
use super::type_filter::add_type_filter;
use crate::interpreter::import_cached;

/// Clearing a pickler's memo takes as long as its largest save, so one that was large is dropped.
const MAX_REUSED_PICKLE_BYTES: usize = 16 << 10;

pub struct Pickler {
    collector: Py<Collector>,
    dump: Py<PyAny>,
    clear_memo: Py<PyAny>,
}

impl Pickler {
    /// `run` returns the result of `capture`.
    #[inline]
    pub fn with_thread_local(
        py: Python<'_>,
        run: impl FnOnce(&Self) -> PyResult<(usize, Contents)>,
    ) -> PyResult<Contents> {
        thread_local!(static IDLE: Cell<Option<Pickler>> = const { Cell::new(None) });
        let pickler = IDLE.take().map_or_else(|| Self::new(py), Ok)?;
        let (length, contents) = run(&pickler)?;
        if length <= MAX_REUSED_PICKLE_BYTES {
            IDLE.set(Some(pickler));
        }
        Ok(contents)
    }

    /// Updates `snapshot` to the `state` of `actor`, and returns its pickle's length and contents.
    #[inline]
    pub fn capture<'py>(
        &self,
        actor: &Bound<'py, PyAny>,
        [generator, streams]: [Option<&Bound<'py, PyAny>>; 2],
        state: &Bound<'py, PyAny>,
        snapshot: &mut Snapshot,
    ) -> PyResult<(usize, Contents)> {
        let py = actor.py();
        let mut roots = [actor.as_ptr().addr(), 0, 0, 0];
        if let Some(generator) = generator {
            let bit_generator = generator.getattr(intern!(py, "bit_generator"))?;
            roots[1..3]
                .copy_from_slice(&[generator.as_ptr().addr(), bit_generator.as_ptr().addr()]);
        }
        if let Some(streams) = streams
            && let Some(stream) = streams.cast::<PyDict>()?.get_item(intern!(py, "numpy"))?
        {
            roots[3] = stream.getattr(intern!(py, "_bit_generator"))?.as_ptr().addr();
        }
        self.collector.borrow_mut(py).roots = roots;
        if let Err(error) = self.dump.call1(py, (state,)) {
            let explain = import_cached!(py, "seqmail._save_errors", "explain_pickling_error")?;
            return Err(PyErr::from_value(explain.call1((actor, state, error.into_value(py)))?));
        }
        let contents = self.collector.borrow_mut(py).update_snapshot(py, snapshot)?;
        self.clear_memo.call0(py)?;
        Ok((snapshot.pickle.len(), contents))
    }

    /// Returns the memory that a save of `actor` would record, and changes no snapshot.
    pub fn list_extents(actor: &Bound<'_, PyAny>) -> PyResult<Vec<Range<usize>>> {
        let py = actor.py();
        let pickler = Self::new(py)?;
        pickler.collector.borrow_mut(py).roots[0] = actor.as_ptr().addr();
        pickler.dump.call1(py, (actor.call_method0(intern!(py, "__getstate__"))?,))?;
        Ok(pickler.collector.borrow(py).list_extents(py))
    }

    fn new(py: Python<'_>) -> PyResult<Self> {
        let collector = Py::new(py, Collector::default())?;
        let persistent_id = add_type_filter(&collector.bind(py).getattr("identify")?)?;
        let pickler_type = import_cached!(py, "seqmail._state", "StatePickler")?;
        let pickler = pickler_type.call1((&collector, persistent_id))?;
        // From Python 3.12 the garbage collector visits the memo, which holds dangling pointers
        // during `clear_memo`. A finalizer can start a collection then, or let another thread do so.
        #[allow(unsafe_code)]
        // SAFETY: a pickler supports garbage collection, and needs none, as it is in no cycle.
        unsafe {
            pyo3::ffi::PyObject_GC_UnTrack(pickler.as_ptr().cast());
        }
        let [dump, clear_memo] = ["dump", "clear_memo"].map(|name| pickler.getattr(name));
        Ok(Self { collector, dump: dump?.unbind(), clear_memo: clear_memo?.unbind() })
    }
}
