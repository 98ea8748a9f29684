//! Tells `seqmail/_streams.py` whose random streams the running thread draws from.

use std::cell::Cell;

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyString, PyTuple};
use seqmail::ActorId;

use crate::interpreter::import_cached;
use crate::settings::run_with_settings;

enum Scope {
    /// The thread runs no actor's code.
    Process,
    /// The actor has never drawn a number, so that most turns create and save nothing.
    Unused {
        seed: u64,
        actor: ActorId,
    },
    Used(Py<PyAny>),
}

thread_local!(static SCOPE: Cell<Scope> = const { Cell::new(Scope::Process) });

thread_local!(static DRAW_COUNT: Cell<u64> = const { Cell::new(0) });

/// It changes whenever the thread uses a global generator, or creates one without a seed.
pub fn get_draw_count() -> u64 {
    DRAW_COUNT.get()
}

/// Takes back the last draw, whose numbers a generator's constructor has discarded.
#[pyfunction]
pub fn retract_draw() {
    DRAW_COUNT.set(DRAW_COUNT.get().saturating_sub(1));
}

/// Runs code of `actor`. Its first draw or library setting creates `streams`.
#[inline]
pub fn lend_streams<R>(
    py: Python<'_>,
    seed: u64,
    actor: ActorId,
    streams: &mut Option<Py<PyAny>>,
    run: impl FnOnce() -> PyResult<R>,
) -> PyResult<R> {
    let has_settings = match streams {
        Some(streams) => streams.bind(py).getattr(intern!(py, "settings"))?.is_truthy()?,
        None => false,
    };
    SCOPE.set(streams.take().map_or(Scope::Unused { seed, actor }, Scope::Used));
    let result = run_with_settings(py, has_settings, run);
    if let Scope::Used(used) = SCOPE.replace(Scope::Process) {
        *streams = Some(used);
    }
    result
}

/// Runs a call that may be repeated with new streams, so that the actor's own stay unchanged.
pub fn run_with_scratch_streams<R>(
    py: Python<'_>,
    run: impl FnOnce() -> PyResult<R>,
) -> PyResult<R> {
    let outer_scope = SCOPE.replace(Scope::Process);
    // A cached function may keep numbers that depend on the seed and the actor.
    let build_scope = || match &outer_scope {
        Scope::Process => Ok(Scope::Unused { seed: 0, actor: ActorId::default() }),
        &Scope::Unused { seed, actor } => Ok(Scope::Unused { seed, actor }),
        Scope::Used(streams) => {
            streams.call_method0(py, intern!(py, "build_unused_copy")).map(Scope::Used)
        }
    };
    let result = build_scope().and_then(|scope| {
        SCOPE.set(scope);
        run()
    });
    SCOPE.set(outer_scope);
    result
}

/// Returns the running actor's `Streams`, or `None` outside of a turn.
#[pyfunction]
#[pyo3(signature = (*, should_create = true))]
pub fn get_streams(py: Python<'_>, should_create: bool) -> PyResult<Option<Py<PyAny>>> {
    DRAW_COUNT.set(DRAW_COUNT.get() + u64::from(should_create));
    let streams = match SCOPE.replace(Scope::Process) {
        Scope::Process => return Ok(None),
        scope @ Scope::Unused { .. } if !should_create => {
            SCOPE.set(scope);
            return Ok(None);
        }
        Scope::Unused { seed, actor } => import_cached!(py, "seqmail._streams", "Streams")?
            .call1((seed, (actor.group, actor.key)))?
            .unbind(),
        Scope::Used(streams) => streams,
    };
    SCOPE.set(Scope::Used(streams.clone_ref(py)));
    Ok(Some(streams))
}

/// Calls the method `name` of the running actor's generator of `library`.
#[pyclass(module = "seqmail._native", frozen, subclass)]
pub struct StreamMethod {
    library: Py<PyAny>,
    name: Py<PyString>,
    /// A list with the generator of the process.
    target: Py<PyAny>,
}

#[pymethods]
impl StreamMethod {
    #[new]
    fn new(py: Python<'_>, library: Py<PyAny>, name: &str, target: Py<PyAny>) -> Self {
        Self { library, name: PyString::intern(py, name).unbind(), target }
    }

    #[pyo3(signature = (*arguments, **options))]
    fn __call__<'py>(
        &self,
        arguments: &Bound<'py, PyTuple>,
        options: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let py = arguments.py();
        let generator = match get_streams(py, true)? {
            Some(streams) => streams.bind(py).get_item(&self.library)?,
            None => self.target.bind(py).get_item(0)?,
        };
        generator.call_method(self.name.bind(py), arguments, options)
    }
}

/// Calls `function` with other streams, or for `None` with those of the process.
#[pyfunction]
pub fn call_with_streams<'py>(
    streams: Option<Py<PyAny>>,
    function: &Bound<'py, PyAny>,
) -> PyResult<Bound<'py, PyAny>> {
    let outer_scope = SCOPE.replace(streams.map_or(Scope::Process, Scope::Used));
    let result = function.call0();
    SCOPE.set(outer_scope);
    result
}

/// Like `call_with_streams`, as a context manager, which adds no frame to a recursion.
#[pyclass(module = "seqmail._native")]
pub struct StreamScope(Scope);

#[pymethods]
impl StreamScope {
    #[new]
    fn new(streams: Py<PyAny>) -> Self {
        Self(Scope::Used(streams))
    }

    fn __enter__(&mut self) {
        SCOPE.with(|scope| scope.swap(Cell::from_mut(&mut self.0)));
    }

    #[pyo3(signature = (*_arguments))]
    fn __exit__(&mut self, _arguments: &Bound<'_, PyTuple>) {
        self.__enter__();
    }
}

/// Gives the thread the streams of the process.
#[pyfunction]
pub fn clear_streams() {
    SCOPE.set(Scope::Process);
}
