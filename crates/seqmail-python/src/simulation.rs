//! The native half of `seqmail.testing.Simulation`.

use std::cell::RefCell;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use pyo3::exceptions::PyBaseException;
use pyo3::prelude::*;
use seqmail::Checkpoint;
use seqmail::testing::MemoryCluster;
use seqmail_cli::{Config, Program};

use crate::application::Application;
use crate::client::Client;
use crate::errors::{SeqmailError, convert_error};
use crate::interpreter::{convert_seconds, run_blocking};
use crate::pending::Received;
use crate::process_local::ProcessLocal;
use crate::run::Hooks;

#[pyclass(module = "seqmail._native", frozen)]
pub struct Simulation {
    /// `None` once it is closed.
    simulation: ProcessLocal<Mutex<Option<Arc<seqmail_cli::Simulation>>>>,
    application: Py<Application>,
}

static OPEN_SIMULATION_COUNT: AtomicUsize = AtomicUsize::new(0);
/// The runtime passes on only the text of an exception. This is the last one, with that text.
static LAST_EXCEPTION: Mutex<Option<(String, PyErr)>> = Mutex::new(None);

thread_local!(static UNRAISED_FAILURE: RefCell<Option<PyErr>> = const { RefCell::new(None) });

#[pymethods]
impl Simulation {
    #[new]
    fn new(
        application: Bound<'_, Application>,
        hooks: Hooks,
        config: &str,
        overrides: Vec<String>,
        checkpoint: Option<PathBuf>,
        results_directory: PathBuf,
    ) -> PyResult<Self> {
        let Application { app, registry } = application.get();
        let program = hooks.add_to_program(Program::new(app.clone()), registry);
        let simulation = run_blocking(application.py(), || {
            let config = Config::parse(config)?.apply_overrides(&overrides)?;
            let checkpoint = checkpoint.map(Checkpoint::open).transpose()?;
            seqmail_cli::Simulation::create(program, config, checkpoint.as_ref(), results_directory)
        })?;
        let simulation = Arc::new(simulation.map_err(convert_error)?);
        simulation.get_cluster().set_failure_observer(observe_failure);
        OPEN_SIMULATION_COUNT.fetch_add(1, Ordering::Relaxed);
        let simulation = ProcessLocal::new(Mutex::new(Some(simulation)));
        Ok(Self { simulation, application: application.unbind() })
    }

    fn get_id(&self) -> PyResult<u64> {
        Ok(self.get_simulation()?.get_cluster().get_id())
    }

    /// Returns the id of the simulation that this thread runs, or else has last waited for.
    #[staticmethod]
    fn get_current_id() -> Option<u64> {
        MemoryCluster::get_current_id()
    }

    fn create_client(&self) -> PyResult<Client> {
        let Application { app, registry } = self.application.get();
        Ok(Client::new(self.get_simulation()?.get_client().clone(), registry.clone(), app))
    }

    fn wait_for_start(&self, py: Python<'_>) -> PyResult<()> {
        self.call(py, seqmail_cli::Simulation::wait_for_start)
    }

    fn continue_turns(&self, py: Python<'_>) -> PyResult<()> {
        self.call(py, |simulation| simulation.control_steps().map(drop))
    }

    fn run_for(&self, py: Python<'_>, seconds: f64) -> PyResult<()> {
        let duration = convert_seconds("seconds", seconds)?;
        self.call(py, |simulation| simulation.run_for(duration))
    }

    fn wait_until_idle(&self, py: Python<'_>) -> PyResult<()> {
        self.call(py, seqmail_cli::Simulation::wait_until_idle)
    }

    fn finish(&self, py: Python<'_>) -> PyResult<()> {
        self.call(py, seqmail_cli::Simulation::finish)
    }

    fn list_outputs(&self, py: Python<'_>) -> PyResult<Vec<Received>> {
        let outputs = self.call(py, seqmail_cli::Simulation::list_outputs)?;
        Ok(outputs.into_iter().map(|output| Received::new(output, None)).collect())
    }

    fn export_results(&self, py: Python<'_>, directory: PathBuf) -> PyResult<Vec<PathBuf>> {
        let tables = self.call(py, |simulation| simulation.export_results(&directory))?;
        Ok(tables.into_iter().map(|table| directory.join(table.path)).collect())
    }

    fn close(&self, py: Python<'_>) {
        let Ok(simulation) = self.simulation.get() else { return };
        let simulation = lock_mutex(simulation).take();
        if let Some(simulation) = simulation {
            // The input hook needs the interpreter to return.
            py.detach(|| drop(simulation));
            OPEN_SIMULATION_COUNT.fetch_sub(1, Ordering::Relaxed);
            let _exception = lock_mutex(&LAST_EXCEPTION).take();
        }
    }
}

impl Simulation {
    fn get_simulation(&self) -> PyResult<Arc<seqmail_cli::Simulation>> {
        let simulation = lock_mutex(self.simulation.get()?).clone();
        simulation.ok_or_else(|| SeqmailError::new_err("the simulation is closed"))
    }

    fn call<R: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(&seqmail_cli::Simulation) -> anyhow::Result<R> + Send,
    ) -> PyResult<R> {
        let simulation = self.get_simulation()?;
        let result = run_blocking(py, move || call(&simulation))?;
        result.map_err(|error| {
            take_exception(&format!("{error:#}")).unwrap_or_else(|| convert_error(error))
        })
    }
}

/// Lets a simulation raise `exception` for a failure whose description contains `text`.
#[cold]
pub fn retain_exception(py: Python<'_>, text: &str, exception: &PyErr) {
    if OPEN_SIMULATION_COUNT.load(Ordering::Relaxed) > 0 {
        let entry = (text.to_owned(), exception.clone_ref(py));
        // Dropping it can run finalizers, so that follows the unlock.
        let _old = lock_mutex(&LAST_EXCEPTION).replace(entry);
    }
}

/// Calls `function`, and returns its result and the last exception of a handler meanwhile.
#[pyfunction]
pub fn capture_handler_exception<'py>(
    function: &Bound<'py, PyAny>,
) -> PyResult<(Bound<'py, PyAny>, Option<Py<PyBaseException>>)> {
    OPEN_SIMULATION_COUNT.fetch_add(1, Ordering::Relaxed);
    let result = function.call0();
    OPEN_SIMULATION_COUNT.fetch_sub(1, Ordering::Relaxed);
    let entry = lock_mutex(&LAST_EXCEPTION).take();
    Ok((result?, entry.map(|(_, exception)| exception.into_value(function.py()))))
}

/// Raises the failure that a simulation has reported during this thread's last blocking call.
pub fn check_simulated_failure() -> PyResult<()> {
    UNRAISED_FAILURE.take().map_or(Ok(()), Err)
}

fn observe_failure(description: &str) {
    let exception = take_exception(description);
    let exception = exception.unwrap_or_else(|| SeqmailError::new_err(description.to_owned()));
    UNRAISED_FAILURE.with_borrow_mut(|failure| _ = failure.get_or_insert(exception));
}

fn take_exception(description: &str) -> Option<PyErr> {
    let entry = lock_mutex(&LAST_EXCEPTION).take_if(|(text, _)| description.contains(&**text));
    let (text, exception) = entry?;
    // The lines before the traceback name the actor, the step and the input.
    let note = text.split("Traceback (most recent call last)").next().unwrap_or_default().trim();
    if !note.is_empty() {
        // The exception is still right without it.
        let _ = Python::attach(|py| exception.add_note(py, note));
    }
    Some(exception)
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
