//! The hooks of `launch`, and the object that they get.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::anyhow;
use pyo3::exceptions::PyOSError;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyType};
use seqmail::{ActorId, ClusterFile};
use seqmail_cli::{Config, Program, RecordFunction, RecordedCall};

use crate::address::{Address, extract_group, extract_keys};
use crate::application::{Application, Registry};
use crate::client::Client;
use crate::errors::{convert_client_error, convert_error};
use crate::fingerprint::compute_fingerprint;
use crate::forked_child::call_in_parent;
use crate::format::Format;
use crate::interpreter::{check_call_result, import_cached, run_blocking};
use crate::message::Header;
use crate::pending::{Received, check_signals};
use crate::process_local::ProcessLocal;
use crate::simulation::retain_exception;
use crate::start::{ModelStart, build_start_message};
use crate::state::ActorState;
use crate::step_limit::StepLimit;

#[pyfunction]
pub fn wrap_signal_action(number: i32) -> PyResult<()> {
    Ok(seqmail_cli::wrap_signal_action(number).map_err(std::io::Error::from)?)
}

/// Replaces `~` and `$VARIABLE` in a path of the configuration.
#[pyfunction]
pub fn expand_path(path: PathBuf) -> PyResult<PathBuf> {
    seqmail_cli::expand_path(path).map_err(|error| PyValueError::new_err(format!("{error:#}")))
}

/// A connection to a launched run.
#[pyclass(module = "seqmail", frozen)]
pub struct Run {
    run: seqmail_cli::Run,
    /// A clone, which keeps a forked process from closing the clients and joining their threads.
    _owner: ProcessLocal<seqmail_cli::Run>,
    registry: Arc<Registry>,
    /// The output that a signal handler's exception has kept `receive` from returning.
    interrupted_output: Mutex<Option<seqmail::Received>>,
}

impl Run {
    fn new(run: seqmail_cli::Run, registry: Arc<Registry>) -> Self {
        Self {
            _owner: ProcessLocal::new(run.clone()),
            run,
            registry,
            interrupted_output: Mutex::default(),
        }
    }

    fn start_call(&self, key: Option<CallKey>) -> RecordedCall<'_> {
        self.run.start_call(key.map(|CallKey(text)| text))
    }

    fn read_actors(
        &self,
        py: Python<'_>,
        group: u16,
        actor_keys: &[u64],
        key: Option<CallKey>,
    ) -> PyResult<Vec<Option<Py<PyAny>>>> {
        let actor_type = self.registry.get_type(group)?;
        let actors: Vec<_> = actor_keys.iter().map(|key| ActorId { group, key: *key }).collect();
        let read = || self.start_call(key).read_saved_states(&actor_type.info, &actors);
        let states = run_blocking(py, read)?
            .map_err(|error| error.downcast().map_or_else(convert_error, convert_client_error))?;
        ActorState::load_objects(py, actor_type, actor_keys, &states, |actor, bytes| {
            run_blocking(py, || self.start_call(None).convert_saved_state(actor, bytes))
        })
    }
}

/// The text of a call's `key`, which the input log stores.
struct CallKey(String);

impl<'py> FromPyObject<'_, 'py> for CallKey {
    type Error = PyErr;

    fn extract(key: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        import_cached!(key.py(), "seqmail._recording", "format_key")?
            .call1((key,))?
            .extract()
            .map(Self)
    }
}

/// The attribute `pending` of an exception that has interrupted `Run.request`.
#[pyclass(module = "seqmail", frozen)]
struct PendingReply {
    run: Py<Run>,
    reply: seqmail_cli::PendingReply,
}

#[pymethods]
impl PendingReply {
    /// Returns the reply.
    fn wait<'py>(this: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        let (py, Self { run, reply }) = (this.py(), this.get());
        let result = run_blocking(py, || run.get().run.wait_for_reply(reply))
            .and_then(|reply| Format::Pickle.decode(py, &reply.map_err(convert_error)?.payload));
        check_signals(this, result)
    }
}

#[pymethods]
impl Run {
    /// Connects as `launch` does, for a test of the hooks. `config` is the text of a configuration
    /// file.
    #[new]
    #[pyo3(signature = (cluster_file, app, results_directory, config = ""))]
    fn connect(
        cluster_file: PathBuf,
        app: &Bound<'_, PyAny>,
        results_directory: PathBuf,
        config: &str,
    ) -> PyResult<Self> {
        let application = Application::freeze(app)?;
        let Application { app: rust_app, registry } = application.get();
        let run = run_blocking(app.py(), || {
            let (cluster, config) = (ClusterFile::load(&cluster_file)?, Config::parse(config)?);
            seqmail_cli::Run::connect(&cluster, rust_app, config, results_directory)
        })?;
        Ok(Self::new(run.map_err(convert_error)?, registry.clone()))
    }

    /// The name of `client`, for `Context.emit`.
    #[classattr]
    const CLIENT_NAME: &str = seqmail_cli::Run::CLIENT_NAME;

    /// The client name, for `Context.emit`, whose outputs `launch` stores and exports in any amount.
    #[classattr]
    const RESULTS_NAME: &str = seqmail_cli::Run::RESULTS_NAME;

    /// The sender of the input, and the client name, for `Context.emit`, of `receive`.
    #[classattr]
    const INPUT_NAME: &str = seqmail_cli::Run::INPUT_NAME;

    /// A client for `place_graph`, reads, queries and outputs. It refuses sends, which would be
    /// repeated when a hook runs again.
    ///
    /// In the start hook, it refuses reads and requests outside `record` and `wait_until`: use
    /// `read`, `request` or `live_client`.
    #[getter]
    fn client(&self) -> Client {
        Client::new(self.run.get_client().clone(), self.registry.clone(), self.run.get_app())
    }

    /// Like `client`, for the start hook's progress reports. Its calls are never recorded, so no
    /// input or result may depend on them, and its requests must change nothing.
    #[getter]
    fn live_client(&self) -> Client {
        Client::new(self.run.get_live_client().clone(), self.registry.clone(), self.run.get_app())
    }

    /// This driver's directory, which starts with the files of the previous driver and becomes
    /// `results` in the run directory. Its path differs for each driver.
    #[getter]
    fn results_directory(&self) -> &Path {
        self.run.get_results_directory()
    }

    /// Returns the `[application]` section of the configuration as an instance of the dataclass
    /// `parameter_type`. An unknown or missing key, or a value of another type, is an error.
    ///
    /// Fields may be TOML's types, `Path`, dataclasses, enums (given by value), `Literal`, `Any`, and
    /// unions and containers of those. A union takes the value's own type, or else a `Literal` or an
    /// enum that has the string, or else its first member that fits.
    fn parse_parameters<'py>(
        &self,
        parameter_type: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyAny>> {
        parse_parameters(self.run.get_config(), parameter_type)
    }

    /// For `on_continue` and `on_fork`: like `parse_parameters`, for the run that this one starts from.
    fn parse_previous_parameters<'py>(
        &self,
        parameter_type: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let config = (self.run.get_previous_config()).ok_or_else(|| {
            PyValueError::new_err("only on_continue and on_fork have previous parameters")
        })?;
        parse_parameters(config, parameter_type)
    }

    /// Supplies one input message, exactly once in the life of the run.
    ///
    /// The start hook runs again from its beginning after a failure or a checkpoint. It must send
    /// each recipient the same sequence every time, and those that were accepted before are skipped.
    fn send(&self, recipient: Address, message: &Bound<'_, PyAny>) -> PyResult<()> {
        let (Address(recipient), py) = (recipient, message.py());
        let actor_type = self.registry.get_type(recipient.group).ok();
        let actor_type = actor_type.filter(|actor_type| actor_type.has_message_handler);
        let (payload, fingerprint) = match actor_type.map(|actor_type| &actor_type.message_format) {
            Some(Format::Pickle) => {
                let payload = Header::Message.build_message(dump_input(message)?.as_bytes());
                (payload, Some(compute_fingerprint(message)?))
            }
            Some(format) if format.may_have_padding(py) => {
                let payload = self.registry.encode_message(recipient.group, message)?;
                let array = format.decode(py, Header::split_message(&payload)?.1)?;
                (payload, Some(compute_fingerprint(&array)?))
            }
            Some(_) => (self.registry.encode_message(recipient.group, message)?, None),
            None => {
                let payload = self.registry.encode_message(recipient.group, message)?;
                (payload, Some(compute_fingerprint(message)?))
            }
        };
        run_blocking(py, || self.run.send_with_fingerprint(recipient, &payload[..], fingerprint))?
            .map_err(convert_error)
    }

    /// Sends `build_message(parameters)`, for a message that depends on a key of `on_fork`. The hook
    /// must have paused the run. If the snapshot of `--from-step` has the message already,
    /// `parameters` has the values that those keys had then, so use it for nothing else.
    fn send_with_parameters(
        &self,
        recipient: Address,
        parameter_type: &Bound<'_, PyAny>,
        build_message: &Bound<'_, PyAny>,
    ) -> PyResult<()> {
        let config = self.run.get_message_config(recipient.0).map_err(convert_error)?;
        self.send(recipient, &build_message.call1((parse_parameters(config, parameter_type)?,))?)
    }

    /// Like `Client.start_model`, as input.
    #[pyo3(signature = (actor_type, topology, parameters = None, *, voters = None, reductions = None, vote_delay = 1, step_rate = None))]
    #[expect(clippy::too_many_arguments)]
    fn start_model<'py>(
        &self,
        actor_type: &Bound<'py, PyAny>,
        topology: &Bound<'py, PyAny>,
        parameters: Option<&Bound<'py, PyAny>>,
        voters: Option<&Bound<'py, PyDict>>,
        reductions: Option<Vec<Bound<'py, PyAny>>>,
        vote_delay: u64,
        step_rate: Option<&Bound<'py, PyAny>>,
    ) -> PyResult<()> {
        let (py, parameters) = (topology.py(), parameters.into_pyobject(topology.py())?);
        let start = ModelStart { actor_type, topology, voters, reductions, vote_delay, step_rate };
        let (body, digest) = (dump_input(&parameters)?, compute_fingerprint(&parameters)?);
        let run = &self.run;
        start.send_headers(
            &self.registry,
            (run.get_app(), run.get_client()),
            |recipient, header| {
                let (payload, fingerprint) =
                    build_start_message(py, &header, body.as_bytes(), digest)?;
                let send = || {
                    run.check_start(recipient)?;
                    run.send_with_fingerprint(recipient, &payload[..], Some(fingerprint))
                };
                run_blocking(py, send)?.map_err(convert_error)
            },
        )
    }

    /// Like `Client.start_reduction`, as input.
    #[pyo3(signature = (reduction, contributors, recipients = None, *, delay, key_limit = None))]
    fn start_reduction(
        &self,
        reduction: &Bound<'_, PyAny>,
        contributors: &Bound<'_, PyAny>,
        recipients: Option<&Bound<'_, PyAny>>,
        delay: u64,
        key_limit: Option<u64>,
    ) -> PyResult<()> {
        let plan = self.registry.get_reduction(reduction)?.build_plan(
            contributors,
            recipients,
            delay,
            key_limit,
        )?;
        run_blocking(reduction.py(), || self.run.start_reduction(&plan))?.map_err(convert_error)
    }

    /// For the start hook: lets only the steps before `step` run, and returns without waiting for
    /// them. `step` is a number, or a dictionary with one for each step actor class.
    fn set_step_limit(&self, py: Python<'_>, step: StepLimit) -> PyResult<()> {
        run_blocking(py, || self.run.set_step_limit(step.0))?.map_err(convert_error)
    }

    /// Like `set_step_limit`, and waits until the run is paused there. The messages that the hook
    /// sends until its next change of the limit are handled before that step.
    fn run_to_step(&self, py: Python<'_>, step: StepLimit) -> PyResult<()> {
        run_blocking(py, || self.run.run_to_step(step.0))?.map_err(convert_error)
    }

    /// Pauses the run at the highest step that any actor has reached, or with `each_type` any actor
    /// of the same class. Returns the highest.
    #[pyo3(signature = (*, each_type = false))]
    fn pause_steps(&self, py: Python<'_>, each_type: bool) -> PyResult<u64> {
        let pause = || if each_type { self.run.pause_each_type() } else { self.run.pause_steps() };
        run_blocking(py, pause)?.map_err(convert_error)
    }

    /// Runs to the limit plus `count`, and returns the highest step.
    #[pyo3(signature = (count = StepLimit(1.into())), text_signature = "($self, count=1)")]
    fn advance_steps(&self, py: Python<'_>, count: StepLimit) -> PyResult<u64> {
        run_blocking(py, || self.run.advance_steps(count.0))?.map_err(convert_error)
    }

    /// Removes the hook's step limit, and ends the hold of `on_continue`. In a pause or a hold, it
    /// first waits until the messages so far are handled.
    fn release_steps(&self, py: Python<'_>) -> PyResult<()> {
        run_blocking(py, || self.run.release_steps())?.map_err(convert_error)
    }

    /// Like `Client.request`, as input: the actor handles the request exactly once, in order with
    /// `send`, and a hook that runs again gets the same reply. It has no timeout.
    fn request<'py>(
        this: &Bound<'py, Self>,
        recipient: Address,
        message: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (Address(recipient), py) = (recipient, message.py());
        let Self { run, registry, .. } = this.get();
        registry.check_request_handler(recipient.group)?;
        let body = dump_input(message)?.as_bytes().to_vec();
        let build_message = |reply_to| Header::Request(reply_to).build_message(&body);
        let fingerprint = Some(compute_fingerprint(message)?);
        let mut reply = Ok(seqmail_cli::PendingReply::default());
        let signal_result = run_blocking(py, || {
            reply = run.start_request::<[u8], _, _>(recipient, build_message, fingerprint);
        });
        let reply = match reply {
            Ok(reply) => reply,
            Err(error) => return signal_result.and(Err(convert_error(error))),
        };
        let pending = Bound::new(py, PendingReply { run: this.clone().unbind(), reply })?;
        check_signals(&pending, signal_result)?;
        PendingReply::wait(&pending)
    }

    /// For the start hook: waits for the next output to `Run.INPUT_NAME`. A hook that runs again
    /// gets the same outputs in the same order, so its input may depend on them. Only the hook's
    /// own thread can call it.
    fn receive(&self, py: Python<'_>) -> PyResult<Received> {
        let lock_output = || self.interrupted_output.lock().unwrap_or_else(PoisonError::into_inner);
        let output = lock_output().take();
        let output = run_blocking(py, || output.map_or_else(|| self.run.receive(), Ok))?;
        let output = output.map_err(convert_error)?;
        py.check_signals().inspect_err(|_| *lock_output() = Some(output.clone()))?;
        Ok(Received::new(output, None))
    }

    /// For the start hook: like `Client.read`, but a hook that runs again gets the same state.
    ///
    /// `key` identifies the call instead of its position, and every thread but the hook's own must
    /// pass one. It is a string, an integer, an address or a tuple of those, unique in the run.
    #[pyo3(signature = (address, *, key = None))]
    fn read(
        &self,
        py: Python<'_>,
        address: Address,
        key: Option<CallKey>,
    ) -> PyResult<Option<Py<PyAny>>> {
        Ok(self.read_actors(py, address.0.group, &[address.0.key], key)?.pop().flatten())
    }

    /// Like `read`, for the actors with all `keys` in parallel.
    #[pyo3(signature = (actor_type, keys, *, key = None))]
    fn read_many(
        &self,
        actor_type: &Bound<'_, PyType>,
        keys: &Bound<'_, PyAny>,
        key: Option<CallKey>,
    ) -> PyResult<Vec<Option<Py<PyAny>>>> {
        self.read_actors(keys.py(), extract_group(actor_type)?, &extract_keys(keys)?, key)
    }

    /// For the start hook: returns a copy of `function()`, which may vary, as a sensor does. If an
    /// earlier run of the hook has sent input after this point, it returns that run's result, or
    /// raises a copy of its exception. See `read` for `key`.
    #[pyo3(signature = (function, *, key = None))]
    fn record<'py>(
        &self,
        py: Python<'py>,
        function: Py<PyAny>,
        key: Option<CallKey>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let compute = |py: Python<'_>| -> PyResult<_> {
            Ok(Format::Pickle.encode(&function.bind(py).call0()?)?.read(<[u8]>::to_vec))
        };
        let describe = py.import("seqmail._record_function")?.getattr("describe_function")?;
        let (description, identity, call_site) = describe.call1((&function,))?.extract()?;
        let result = py.detach(|| {
            self.start_call(key).record_result(
                &RecordFunction { description, identity, call_site },
                || Python::attach(compute),
                dump_exception,
                load_exception,
            )
        });
        Format::Pickle.decode(py, &result.map_err(convert_error)??)
    }

    /// For the start hook: waits until the input so far is accepted, and then until `condition()`
    /// is true. Returns at once if an earlier run of the hook has sent input after its end. An
    /// exception is raised again, as by `record`. See `read` for `key`.
    #[pyo3(signature = (condition, *, key = None))]
    fn wait_until(
        &self,
        py: Python<'_>,
        condition: Py<PyAny>,
        key: Option<CallKey>,
    ) -> PyResult<()> {
        let check = |py: Python<'_>| {
            py.check_signals()?;
            check_call_result("condition", condition.bind(py).call0()?)?.is_truthy()
        };
        let wait = || {
            self.start_call(key).wait_for_result(
                || Python::attach(check),
                dump_exception,
                load_exception,
            )
        };
        run_blocking(py, wait)?.map_err(convert_error)?
    }
}

/// Returns the `errno` of an `OSError` or its direct cause, from which `launch` recognizes an outage.
fn find_error_number(py: Python<'_>, error: &PyErr) -> Option<i32> {
    let errors = [Some(error.clone_ref(py)), error.cause(py)].into_iter().flatten();
    (errors.filter(|error| error.is_instance_of::<PyOSError>(py)))
        .find_map(|error| error.value(py).getattr("errno").ok()?.extract().ok())
}

fn dump_exception(error: &PyErr) -> Option<Vec<u8>> {
    Python::attach(|py| {
        let dump = import_cached!(py, "seqmail._recording", "dump_exception").ok()?;
        dump.call1((error.value(py),)).ok()?.extract().ok()?
    })
}

fn load_exception(bytes: &[u8]) -> PyErr {
    Python::attach(|py| {
        Format::Pickle.decode(py, bytes).map_or_else(|error| error, PyErr::from_value)
    })
}

fn dump_input<'py>(message: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyBytes>> {
    Ok(import_cached!(message.py(), "seqmail._input", "dump_input")?
        .call1((message,))?
        .cast_into()?)
}

#[derive(FromPyObject)]
pub struct Hooks {
    on_start: Option<Py<PyAny>>,
    on_continue: Option<Py<PyAny>>,
    on_fork: Option<Py<PyAny>>,
    fork_keys: Vec<String>,
    finish_when: Option<Py<PyAny>>,
    should_stop_steps: bool,
    on_finish: Option<Py<PyAny>>,
}

impl Hooks {
    pub fn add_to_program(self, mut program: Program, registry: &Arc<Registry>) -> Program {
        if let Some(hook) = self.on_start {
            program = program.on_start(wrap_hook(hook, registry.clone(), |_| Ok(())));
        }
        if let Some(hook) = self.on_continue {
            program = program.on_continue(wrap_hook(hook, registry.clone(), |_| Ok(())));
        }
        if let Some(hook) = self.on_fork {
            program =
                program.on_fork(self.fork_keys, wrap_hook(hook, registry.clone(), |_| Ok(())));
        }
        if let Some(hook) = self.finish_when {
            program = program.finish_when(wrap_hook(hook, registry.clone(), |end| end.is_truthy()));
        }
        if self.should_stop_steps {
            program = program.stop_steps_at_finish();
        }
        if let Some(hook) = self.on_finish {
            program = program.on_finish(wrap_hook(hook, registry.clone(), |_| Ok(())));
        }
        program
    }
}

fn parse_parameters<'py>(
    config: &Config,
    parameter_type: &Bound<'py, PyAny>,
) -> PyResult<Bound<'py, PyAny>> {
    import_cached!(parameter_type.py(), "seqmail._parameters", "parse_parameters")?.call1((
        config.get_text(),
        parameter_type,
        config.get_fork_keys(),
    ))
}

/// An exception becomes an error that holds its traceback.
fn wrap_hook<T>(
    hook: Py<PyAny>,
    registry: Arc<Registry>,
    convert: fn(Bound<'_, PyAny>) -> PyResult<T>,
) -> impl Fn(&seqmail_cli::Run) -> anyhow::Result<T> {
    move |run| {
        Python::attach(|py| {
            let run = Run::new(run.clone(), registry.clone());
            let convert = |result| convert(check_call_result("a hook", result)?);
            call_in_parent(py, || hook.bind(py).call1((run,))).and_then(convert).or_else(|error| {
                let format_traceback = import_cached!(py, "seqmail._failures", "format_traceback")?;
                let error_number = find_error_number(py, &error);
                let traceback =
                    format_traceback.call1((error.clone_ref(py).into_value(py),))?.to_string();
                retain_exception(py, &traceback, &error);
                Err(match error_number {
                    Some(number) => {
                        anyhow!(io::Error::from_raw_os_error(number)).context(traceback)
                    }
                    None => anyhow!(traceback),
                })
            })
        })
    }
}
