//! The client. Every call that can block releases the interpreter's lock and ends on Ctrl-C.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use pyo3::PyClass;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyType};
use seqmail::{
    ActorId, App, ClientError, ClusterFile, SendMode, StartSends, StepControl, StepError,
};

use crate::address::{Address, extract_group, extract_keys};
use crate::application::{Application, Registry};
use crate::errors::{SeqmailError, convert_client_error, convert_error, emit_warning};
use crate::fingerprint::compute_fingerprint;
use crate::format::Format;
use crate::interpreter::{convert_seconds, import_cached, run_blocking};
use crate::message::Header;
use crate::pending::{PendingRequest, PendingSend, Received, check_signals};
use crate::process_local::ProcessLocal;
use crate::start::{ModelStart, build_start_message, convert_start_failure};
use crate::state::ActorState;
use crate::step_limit::StepLimit;
use crate::topology::Graph;

/// A connection to a cluster that follows failovers by itself. Threads can share it.
///
/// `name` is durable, and connecting fences any earlier client of that name. Without one, the
/// client can only read and administer. `timeout` limits each blocking call, in seconds.
#[pyclass(module = "seqmail", frozen)]
pub struct Client {
    /// `None` once it is closed.
    client: ProcessLocal<Mutex<Option<Arc<seqmail::Client>>>>,
    /// False for `Run.client`, whose connection the launch keeps using.
    is_owner: bool,
    registry: Arc<Registry>,
    app: App,
}

#[pymethods]
impl Client {
    #[new]
    #[pyo3(signature = (cluster_file, app, name = None, *, timeout = 30.0))]
    fn connect(
        cluster_file: PathBuf,
        app: &Bound<'_, PyAny>,
        name: Option<&str>,
        timeout: f64,
    ) -> PyResult<Self> {
        let application = Application::freeze(app)?;
        let Application { app: rust_app, registry } = application.get();
        let timeout = convert_seconds("timeout", timeout)?;
        let cluster = ClusterFile::load(&cluster_file).map_err(convert_error)?;
        let client = run_blocking(app.py(), || match name {
            Some(name) => seqmail::Client::connect_with_timeout(&cluster, rust_app, name, timeout),
            None => seqmail::Client::connect_anonymous(&cluster),
        })?;
        let client = client.map_err(convert_client_error)?;
        client.set_timeout(timeout);
        Ok(Self { is_owner: true, ..Self::new(Arc::new(client), registry.clone(), rust_app) })
    }

    /// The address that handlers see as the sender, or `None` without a name.
    #[getter]
    fn address(&self) -> PyResult<Option<Address>> {
        Ok(self.get_client()?.get_id().map(Address))
    }

    /// Sets the timeout of each blocking call that starts from now on.
    fn set_timeout(&self, timeout: f64) -> PyResult<()> {
        self.get_client()?.set_timeout(convert_seconds("timeout", timeout)?);
        Ok(())
    }

    /// Sets how long a send waits for room in the cluster before it is refused.
    fn set_backpressure_timeout(&self, timeout: f64) -> PyResult<()> {
        self.get_client()?.set_backpressure_timeout(convert_seconds("timeout", timeout)?);
        Ok(())
    }

    /// Returns once `message` is accepted: durable on two machines, and certain to be handled
    /// exactly once, after this client's earlier messages to `recipient`.
    fn send(&self, recipient: Address, message: &Bound<'_, PyAny>) -> PyResult<()> {
        PendingSend::wait(&self.queue_send(recipient, message, SendMode::Blocking)?, None)
    }

    /// Queues `message` without waiting for its outcome. Blocks while 8 MiB are unresolved.
    fn start_send<'py>(
        &self,
        recipient: Address,
        message: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PendingSend>> {
        self.queue_send(recipient, message, SendMode::Pipelined)
    }

    /// Sends `message` to the recipient's `handle_request`, and returns the reply.
    fn request<'py>(
        &self,
        recipient: Address,
        message: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyAny>> {
        PendingRequest::wait(&self.queue_request(recipient, message, SendMode::Blocking)?)
    }

    /// Like `request`, without waiting.
    fn start_request<'py>(
        &self,
        recipient: Address,
        message: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PendingRequest>> {
        self.queue_request(recipient, message, SendMode::Pipelined)
    }

    /// Returns the next message to this client's name, such as an output of `Context.emit`. The
    /// name's next client gets it again unless it was acknowledged.
    fn receive(&self, py: Python<'_>) -> PyResult<Received> {
        self.take_message(py, None)?.map_err(convert_client_error)
    }

    /// Like `receive`, but returns `None` after `timeout` seconds.
    #[pyo3(signature = (timeout = 0.0))]
    fn poll(&self, py: Python<'_>, timeout: f64) -> PyResult<Option<Received>> {
        let timeout = convert_seconds("timeout", timeout)?;
        match self.take_message(py, Some(timeout))? {
            Err(ClientError::Timeout { .. }) => Ok(None),
            result => result.map(Some).map_err(convert_client_error),
        }
    }

    /// Removes the received messages up to `number` from the durable inbox. Without `wait`, they
    /// may come again after a crash.
    #[pyo3(signature = (number, *, wait = true))]
    fn acknowledge(&self, py: Python<'_>, number: u64, wait: bool) -> PyResult<()> {
        self.call(py, |client| match wait {
            true => client.acknowledge(number),
            false => client.start_acknowledge(number),
        })
    }

    /// Returns a copy of the actor as it last committed, or `None` if it has committed nothing.
    fn read(&self, py: Python<'_>, address: Address) -> PyResult<Option<Py<PyAny>>> {
        Ok(self.read_actors(py, address.0.group, &[address.0.key])?.pop().flatten())
    }

    /// Like `read`, for all `keys` in parallel. Together they are not one snapshot.
    fn read_many(
        &self,
        actor_type: &Bound<'_, PyType>,
        keys: &Bound<'_, PyAny>,
    ) -> PyResult<Vec<Option<Py<PyAny>>>> {
        self.read_actors(keys.py(), extract_group(actor_type)?, &extract_keys(keys)?)
    }

    /// Returns how many sends and requests to `recipient` this name has ever had accepted.
    fn get_accepted_count(&self, py: Python<'_>, recipient: Address) -> PyResult<u64> {
        self.call(py, |client| client.get_accepted_count(recipient.0))
    }

    /// Starts `reduction` for the actors with these keys. By default the recipients have those of the
    /// contributors. Their step `n + delay` gets the result of the contributors' step `n`. With
    /// `key_limit`, actors with lower keys can join, leave and connect through it.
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
        let (py, client) = (reduction.py(), self.get_client()?);
        client.check_sends_enabled().map_err(convert_client_error)?;
        let mut sends = StartSends::new(&client);
        let result = run_blocking(py, || {
            plan.iter_messages().try_for_each(|(id, payload)| sends.start_send(id, payload))?;
            sends.wait_for_all()
        });
        result?.map_err(|failure| convert_start_failure(py, failure))
    }

    /// Connects the actors of `topology` and starts their steps. Each one's `handle_start` gets
    /// `parameters`, and returns its first vote. `voters` maps other classes to edges from their keys.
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
        let body = Format::Pickle.encode(&parameters)?.read(<[u8]>::to_vec);
        // Only its bytes identify a value that has no fingerprint.
        let digest = compute_fingerprint(&parameters)
            .or_else(|_| compute_fingerprint(&PyBytes::new(py, &body)))?;
        let client = self.get_client()?;
        client.check_sends_enabled().map_err(convert_client_error)?;
        let mut sends = StartSends::new(&client);
        let convert_failure = |failure| convert_start_failure(py, failure);
        start.send_headers(&self.registry, (&self.app, &client), |recipient, header| {
            let (payload, _) = build_start_message(py, &header, &body, digest)?;
            run_blocking(py, || sends.start_send(recipient, &payload[..]))?.map_err(convert_failure)
        })?;
        run_blocking(py, || sends.wait_for_all())?.map_err(convert_failure)
    }

    /// Places the actors of `actor_type` so that neighbors share a node. `edges` is a
    /// `Topology`, or anything that makes one.
    fn place_graph(
        &self,
        actor_type: &Bound<'_, PyType>,
        edges: &Bound<'_, PyAny>,
    ) -> PyResult<()> {
        let py = edges.py();
        let info = &self.registry.get_type(extract_group(actor_type)?)?.info;
        let build_graph = import_cached!(py, "seqmail._topology", "build_placement_graph")?;
        let graph = build_graph.call1((edges,))?.cast_into::<Graph>()?;
        let edges = graph.get().0.iter_edges();
        self.call(py, |client| client.place_group_graph(info, edges))
    }

    /// Asks all nodes for their status, and waits about a second for silent ones. Returns one
    /// dictionary for each node, whose `status` and `usage` are `None` if it is unreachable.
    fn get_node_reports<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let convert_report = |node: seqmail::NodeReport| serde_json::json!({"address": node.address, "status": node.status, "usage": node.usage});
        let nodes = self.call(py, seqmail::Client::get_status)?.nodes.into_iter();
        let text = nodes.map(convert_report).collect::<serde_json::Value>().to_string();
        import_cached!(py, "json", "loads")?.call1((text,))
    }

    /// Returns the `host:port` of the node that runs `address`, or `None` while none does.
    fn find_node(&self, py: Python<'_>, address: Address) -> PyResult<Option<String>> {
        let table = self.call(py, seqmail::Client::get_status)?.table;
        Ok(table.and_then(|table| {
            let primary = table.get_assignment(table.shard_map.get_shard(address.0))?.primary?;
            Some(table.members.get(&primary)?.address.clone())
        }))
    }

    /// Returns the error of each suspended actor. Waits until every shard answers.
    fn get_failures(&self, py: Python<'_>) -> PyResult<BTreeMap<Address, String>> {
        let suspended = self.call(py, seqmail::Client::list_suspended_actors)?;
        Ok(suspended.into_iter().map(|(actor, error)| (Address(actor), error)).collect())
    }

    /// Lets a suspended actor run again, starting with the input on which it failed.
    fn resume(&self, py: Python<'_>, address: Address) -> PyResult<()> {
        self.call(py, |client| client.resume(address.0))
    }

    /// Waits until every shard has all of its replicas, so that another machine may fail.
    fn wait_until_redundant(&self, py: Python<'_>) -> PyResult<()> {
        self.call(py, seqmail::Client::wait_until_redundant)
    }

    /// Reconciles accepted and handled messages in a consistent cut, and returns their counts.
    /// Raises `SeqmailError` on any mismatch.
    fn audit(&self, py: Python<'_>) -> PyResult<BTreeMap<&'static str, u64>> {
        let client = self.get_client()?;
        let report = run_blocking(py, || client.audit())?.map_err(convert_error)?;
        if let Some(mismatch) = report.mismatches.first() {
            let count = report.mismatch_count;
            return Err(SeqmailError::new_err(format!(
                "{count} mismatches, the first: {mismatch}"
            )));
        }
        let measure_backlog = || client.measure_backlog(&self.app);
        let omission = run_blocking(py, || self.app.find_omitted_contribution(measure_backlog))?;
        if let Some(description) = omission.map_err(convert_error)? {
            return Err(SeqmailError::new_err(description));
        }
        report.possible_losses.iter().try_for_each(|loss| emit_warning(py, &loss.to_string()))?;
        Ok(BTreeMap::from([
            ("actors", report.actor_count),
            ("accepted", report.accepted_count),
            ("handled", report.handled_count),
            ("queued", report.queued_count),
        ]))
    }

    /// Lets only the steps before `step` run, and returns without waiting for them. `step` is a
    /// number, or a dictionary with one for each step actor class.
    fn set_step_limit(&self, py: Python<'_>, step: StepLimit) -> PyResult<()> {
        self.control_steps(py, |control| control.set_step_limit(step.0))
    }

    /// Like `set_step_limit`, and waits until the run is paused there. Messages that are sent
    /// until the next change of the limit are handled before that step.
    fn run_to_step(&self, py: Python<'_>, step: StepLimit) -> PyResult<()> {
        self.control_steps(py, |control| control.run_to_step(step.0))
    }

    /// Pauses the run at the highest step that any actor has reached, or with `each_type` any actor
    /// of the same class. Returns the highest.
    #[pyo3(signature = (*, each_type = false))]
    fn pause_steps(&self, py: Python<'_>, each_type: bool) -> PyResult<u64> {
        self.control_steps(py, |it| if each_type { it.pause_each_type() } else { it.pause_steps() })
    }

    /// Runs to the limit plus `count`, and returns the highest step.
    #[pyo3(signature = (count = StepLimit(1.into())), text_signature = "($self, count=1)")]
    fn advance_steps(&self, py: Python<'_>, count: StepLimit) -> PyResult<u64> {
        self.control_steps(py, |control| control.advance_steps(count.0))
    }

    /// Removes the clients' step limit. In a pause, it first waits until the messages are handled.
    fn release_steps(&self, py: Python<'_>) -> PyResult<()> {
        self.control_steps(py, |control| control.release_steps())
    }

    /// Adds a consistent checkpoint to `directory`, and returns its path. With `stop`, nothing is
    /// accepted, handled or emitted after it, until `continue_run`.
    #[pyo3(signature = (directory, *, stop = false))]
    fn write_checkpoint(
        &self,
        py: Python<'_>,
        directory: PathBuf,
        stop: bool,
    ) -> PyResult<PathBuf> {
        let client = self.get_client()?;
        let checkpoint = run_blocking(py, move || match stop {
            true => client.write_checkpoint_and_stop(directory),
            false => client.write_checkpoint(directory),
        })?;
        Ok(checkpoint.map_err(convert_error)?.get_path().to_owned())
    }

    /// Lets a cluster that was stopped after a checkpoint run again.
    fn continue_run(&self, py: Python<'_>) -> PyResult<()> {
        let client = self.get_client()?;
        run_blocking(py, move || client.continue_run())?.map_err(convert_error)
    }

    /// Writes the states and the unacknowledged outputs of a consistent cut to `directory`, and
    /// returns the paths of the files for `pandas.read_parquet`.
    fn export_results(&self, py: Python<'_>, directory: PathBuf) -> PyResult<Vec<PathBuf>> {
        let (client, app) = (self.get_client()?, self.registry.build_app()?);
        let tables = run_blocking(py, || client.export_results(&app, &directory))?;
        let mut paths = Vec::new();
        for table in tables.map_err(convert_error)? {
            let path = directory.join(&table.path);
            if let Some(error) = table.render_error {
                let path = path.display();
                emit_warning(py, &format!("rows of {path} have only `encoded_hex`: {error}"))?;
            }
            paths.push(path);
        }
        Ok(paths)
    }

    /// Waits up to a second for unresolved sends and acknowledgements, and disconnects.
    fn close(&self, py: Python<'_>) {
        let Ok(client) = self.client.get() else { return };
        let client = client.lock().unwrap_or_else(PoisonError::into_inner).take();
        py.detach(|| {
            if let Some(client) = client.filter(|_| self.is_owner) {
                client.close();
            }
        });
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, py: Python<'_>, _exception: &Bound<'_, PyAny>) {
        self.close(py);
    }
}

impl Client {
    pub fn new(client: Arc<seqmail::Client>, registry: Arc<Registry>, app: &App) -> Self {
        Self {
            client: ProcessLocal::new(Mutex::new(Some(client))),
            is_owner: false,
            registry,
            app: app.clone(),
        }
    }

    fn get_client(&self) -> PyResult<Arc<seqmail::Client>> {
        let client = self.client.get()?.lock().unwrap_or_else(PoisonError::into_inner).clone();
        client.ok_or(ClientError::Closed).map_err(convert_client_error)
    }

    fn control_steps<R: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(StepControl<'_>) -> Result<R, StepError> + Send,
    ) -> PyResult<R> {
        let client = self.get_client()?;
        run_blocking(py, move || call(client.control_steps(&self.app)))?.map_err(convert_error)
    }

    fn call<R: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(&seqmail::Client) -> Result<R, ClientError> + Send,
    ) -> PyResult<R> {
        let client = self.get_client()?;
        run_blocking(py, move || call(&client))?.map_err(convert_client_error)
    }

    fn queue_send<'py>(
        &self,
        Address(recipient): Address,
        message: &Bound<'py, PyAny>,
        mode: SendMode,
    ) -> PyResult<Bound<'py, PendingSend>> {
        let payload = self.registry.encode_message(recipient.group, message)?;
        self.start_pending_call(message.py(), |client| {
            client.check_sends_enabled()?;
            let send = client.start_send_with_mode(recipient, &payload[..], mode);
            Ok(PendingSend { send: ProcessLocal::new(send), recipient })
        })
    }

    fn queue_request<'py>(
        &self,
        Address(recipient): Address,
        message: &Bound<'py, PyAny>,
        mode: SendMode,
    ) -> PyResult<Bound<'py, PendingRequest>> {
        self.registry.check_request_handler(recipient.group)?;
        let body = Format::Pickle.encode(message)?.read(<[u8]>::to_vec);
        let build_message = |reply_to| Header::Request(reply_to).build_message(&body);
        self.start_pending_call(message.py(), |client| {
            let request =
                client.start_request_with_mode::<[u8], _, _>(recipient, build_message, mode);
            Ok(PendingRequest { request: ProcessLocal::new(request), recipient })
        })
    }

    /// An interrupt gets the result of `start` as `pending`, which tells whether it was sent.
    fn start_pending_call<'py, P: PyClass + Into<PyClassInitializer<P>> + Send>(
        &self,
        py: Python<'py>,
        start: impl FnOnce(&seqmail::Client) -> Result<P, ClientError> + Send,
    ) -> PyResult<Bound<'py, P>> {
        let (client, mut pending) = (self.get_client()?, Err(ClientError::Interrupted));
        let signal_result = run_blocking(py, || pending = start(&client));
        let pending = Bound::new(py, pending.map_err(convert_client_error)?)?;
        check_signals(pending.as_any(), signal_result).map(|()| pending)
    }

    /// Takes the message only after the signal handlers have run, and keeps the interpreter's lock
    /// from then on. Their exception would otherwise replace it.
    fn take_message(
        &self,
        py: Python<'_>,
        timeout: Option<Duration>,
    ) -> PyResult<Result<Received, ClientError>> {
        let (client, start) = (self.get_client()?, Instant::now());
        loop {
            if let Err(error) = run_blocking(py, || client.wait_until_receivable(start, timeout))? {
                return Ok(Err(error));
            }
            py.check_signals()?;
            if let Some(message) = client.try_receive_if_unlocked() {
                return Ok(Ok(Received::new(message, Some(&client))));
            }
        }
    }

    fn read_actors(
        &self,
        py: Python<'_>,
        group: u16,
        keys: &[u64],
    ) -> PyResult<Vec<Option<Py<PyAny>>>> {
        let actor_type = self.registry.get_type(group)?;
        let states = self.call(py, |client| {
            client.check_placed(&actor_type.info)?;
            client.read_saved_states(keys.iter().map(|key| ActorId { group, key: *key }))
        })?;
        ActorState::load_objects(py, actor_type, keys, &states, |actor, bytes| {
            self.call(py, |client| Ok(client.convert_saved_state(actor, bytes)))
        })
    }
}
