//! `start_model`: the messages that it sends, and the object that `handle_start` gets.

use numpy::{PyArray1, PyArrayMethods, PyReadonlyArray1};
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict};
use seqmail::{ActorId, SendFailure, StartError, StartFailure, StartPlan};
use seqmail_core::turn::{append_start_digest, split_start_digest};
use serde::{Deserialize, Serialize};

use crate::address::{extract_group, extract_keys};
use crate::application::{ActorType, Registry};
use crate::context::convert_step_rate;
use crate::errors::{convert_client_error, convert_refusals};
use crate::fingerprint::compute_fingerprint;
use crate::format::{Encoded, Format};
use crate::interpreter::{import_cached, run_blocking};
use crate::message::Header;
use crate::topology::Graph;

/// The body of its message has the pickled parameters.
#[derive(Serialize, Deserialize)]
pub struct StartHeader {
    pub start: seqmail::Start,
    weights: Option<Vec<f64>>,
}

/// The arguments of `start_model`, apart from the parameters.
pub struct ModelStart<'a, 'py> {
    pub actor_type: &'a Bound<'py, PyAny>,
    pub topology: &'a Bound<'py, PyAny>,
    pub voters: Option<&'a Bound<'py, PyDict>>,
    pub reductions: Option<Vec<Bound<'py, PyAny>>>,
    pub vote_delay: u64,
    pub step_rate: Option<&'a Bound<'py, PyAny>>,
}

impl<'py> ModelStart<'_, 'py> {
    /// Places the graph, and calls `send` with each actor and the header of its message.
    pub fn send_headers(
        self,
        registry: &Registry,
        (app, client): (&seqmail::App, &seqmail::Client),
        mut send: impl FnMut(ActorId, Header) -> PyResult<()>,
    ) -> PyResult<()> {
        let (py, group) = (self.topology.py(), extract_group(self.actor_type)?);
        let actor_type = registry.get_type(group)?;
        for method in ["handle_start", "handle_step"] {
            let has_step_handler = method == "handle_step" && actor_type.stack.is_some();
            if !has_step_handler && !actor_type.class.bind(py).hasattr(method)? {
                return Err(actor_type.build_handler_error(method));
            }
        }
        let (topology, graph) = convert_topology(self.topology)?;
        let convert_voters =
            |(class, edges)| Ok((extract_group(&class)?, convert_topology(&edges)?));
        let voters = self.voters.iter().flat_map(|voters| voters.iter()).map(convert_voters);
        let voters = voters.collect::<PyResult<Vec<_>>>()?;
        let info = app.get_group(group).expect("the registry has the group").clone();
        let mut plan = StartPlan::for_group(info, &graph.get().0)
            .add_keys(extract_keys(&topology.getattr("keys")?)?)
            .set_vote_delay(self.vote_delay)
            .set_step_period(convert_step_rate("step_rate", self.step_rate)?);
        for (group, (edges, graph)) in &voters {
            if !edges.getattr("_ids")?.is_none() {
                return Err(PyValueError::new_err("the edges of voters must be pairs of keys"));
            }
            plan = plan.add_voters(*group, &graph.get().0);
        }
        for reduction in self.reductions.iter().flatten() {
            plan = plan.add_reduction_group(registry.get_reduction(reduction)?.groups.reducers);
        }
        let starts =
            run_blocking(py, || plan.prepare_starts(client))?.map_err(|error| match error {
                StartError::Client(error) => convert_client_error(error),
                error => PyValueError::new_err(error.to_string()),
            })?;
        let has_weights = !topology.getattr("_weights")?.is_none();
        for (actor, start) in starts {
            let read_weights = || -> PyResult<_> {
                let weights = topology.call_method1("get_in_weights", (actor.key,))?;
                Ok(weights.extract::<PyReadonlyArray1<f64>>()?.to_vec()?)
            };
            let weights = has_weights.then(read_weights).transpose()?;
            send(actor, Header::Start(Box::new(StartHeader { start, weights })))?;
        }
        Ok(())
    }
}

impl StartHeader {
    /// Returns a `seqmail.Start`.
    pub fn build_argument<'py>(&self, py: Python<'py>, body: &[u8]) -> PyResult<Bound<'py, PyAny>> {
        let body = split_start_digest(body).map_or(body, |(body, _)| body);
        let [voters, recipients] = [&self.start.voter_keys, &self.start.recipient_keys]
            .map(|keys| PyArray1::from_iter(py, keys.iter().map(|key| *key as i64)));
        let weights = self.weights.as_ref().map(|weights| PyArray1::from_slice(py, weights));
        // An array of NumPy's own is saved faster than one whose memory Rust holds.
        let arguments = (
            voters.call_method0("copy")?,
            recipients.call_method0("copy")?,
            weights,
            Format::Pickle.decode(py, body)?,
        );
        import_cached!(py, "seqmail._start", "Start")?.call1(arguments)
    }

    /// `vote` is the result of `handle_start`. Returns `None` for an empty vote.
    pub fn encode_first_vote<'py>(
        &self,
        actor_type: &ActorType,
        vote: &Bound<'py, PyAny>,
    ) -> PyResult<Option<Encoded<'py>>> {
        let empty_vote =
            import_cached!(vote.py(), "seqmail._start", "Start")?.getattr("EMPTY_VOTE")?;
        if vote.is(empty_vote) || self.start.recipient_keys.is_empty() {
            return Ok(None);
        } else if vote.is_none() {
            return Err(PyTypeError::new_err(
                "handle_start must return the actor's first vote, or Start.EMPTY_VOTE, not None",
            ));
        }
        let own_format = actor_type.typed_vote_formats.get(&actor_type.info.id);
        own_format.unwrap_or(&actor_type.vote_format).encode(vote).map(Some)
    }
}

/// Returns a start message and its fingerprint. The actor compares that with a repetition's, since
/// pickles of equal parameters can differ.
pub fn build_start_message(
    py: Python<'_>,
    header: &Header,
    body: &[u8],
    parameter_digest: u64,
) -> PyResult<(Vec<u8>, u64)> {
    let identity = PyBytes::new(py, &header.build_message(&parameter_digest.to_le_bytes()));
    let (mut payload, fingerprint) = (header.build_message(body), compute_fingerprint(&identity)?);
    append_start_digest(&mut payload, fingerprint);
    Ok((payload, fingerprint))
}

/// The caller repeats the whole start, so one send's unknown outcome becomes its cause.
pub fn convert_start_failure(py: Python<'_>, failure: StartFailure) -> PyErr {
    match failure.failure {
        SendFailure::Refused(error) => convert_refusals(py, &[(failure.recipient, error)]),
        SendFailure::NotSent(cause) | SendFailure::Unknown(_, cause) => convert_client_error(cause),
    }
}

/// Returns a `seqmail.Topology`, and its graph.
fn convert_topology<'py>(
    edges: &Bound<'py, PyAny>,
) -> PyResult<(Bound<'py, PyAny>, Bound<'py, Graph>)> {
    let class = import_cached!(edges.py(), "seqmail._topology", "Topology")?;
    let topology = if edges.is_instance(class)? { edges.clone() } else { class.call1((edges,))? };
    let graph = topology.getattr("_graph")?.cast_into()?;
    Ok((topology, graph))
}
