//! The results of client calls that complete later.

use std::sync::{Arc, Mutex, PoisonError, Weak};

use pyo3::prelude::*;
use seqmail::{ActorId, ClientError, RequestError, SendFailure};

use crate::address::Address;
use crate::errors::{
    ClientException, MissingReplyError, RefusedError, UnknownOutcomeError, convert_client_error,
    convert_refusals,
};
use crate::format::Format;
use crate::interpreter::{convert_seconds, run_blocking};
use crate::process_local::ProcessLocal;

/// A send that has been started. Dropping it does not cancel the send.
#[pyclass(module = "seqmail", frozen)]
pub struct PendingSend {
    pub send: ProcessLocal<seqmail::PendingSend>,
    pub recipient: ActorId,
}

#[pymethods]
impl PendingSend {
    /// Returns once the message is accepted. It can be called again.
    #[pyo3(signature = (timeout = None))]
    pub fn wait(this: &Bound<'_, Self>, timeout: Option<f64>) -> PyResult<()> {
        let timeout = timeout.map(|seconds| convert_seconds("timeout", seconds)).transpose()?;
        let (send, recipient) = (this.get().send.get()?, this.get().recipient);
        let result = run_blocking(this.py(), || send.peek_outcome(timeout)).and_then(|outcome| {
            outcome.map_err(|failure| convert_failure(this, recipient, failure))
        });
        deliver_outcome(this, send, result)
    }

    /// Whether the outcome has arrived, so that `wait` does not block.
    #[getter]
    fn is_resolved(&self) -> PyResult<bool> {
        Ok(self.send.get()?.is_resolved())
    }
}

/// A request that has been started. Dropping it discards the reply.
#[pyclass(module = "seqmail", frozen)]
pub struct PendingRequest {
    pub request: ProcessLocal<seqmail::PendingRequest<[u8]>>,
    pub recipient: ActorId,
}

#[pymethods]
impl PendingRequest {
    /// Returns the reply. It can be called again after a timeout.
    pub fn wait<'py>(this: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        let (py, request, recipient) = (this.py(), this.get().request.get()?, this.get().recipient);
        let result = run_blocking(py, || request.peek_reply()).and_then(|reply| match reply {
            Ok(reply) => Format::Pickle.decode(py, &reply.payload),
            Err(RequestError::Send(failure)) => Err(convert_failure(this, recipient, failure)),
            Err(ref error @ RequestError::Reply(ref cause)) => {
                let error = MissingReplyError::new_err((error.to_string(), this.clone().unbind()));
                Err(add_cause(py, error, cause.clone()))
            }
        });
        deliver_outcome(this, request.get_send(), result)
    }
}

/// A message to a client's name.
#[pyclass(module = "seqmail", frozen)]
pub struct Received {
    message: seqmail::Received,
    /// The client that has returned it, until the caller has used it.
    origin: Mutex<Option<ProcessLocal<Weak<seqmail::Client>>>>,
}

impl Received {
    pub fn new(message: seqmail::Received, client: Option<&Arc<seqmail::Client>>) -> Self {
        Self { message, origin: Mutex::new(client.map(|it| ProcessLocal::new(Arc::downgrade(it)))) }
    }

    fn use_message(&self) -> &seqmail::Received {
        self.take_origin();
        &self.message
    }

    fn take_origin(&self) -> Option<ProcessLocal<Weak<seqmail::Client>>> {
        self.origin.lock().unwrap_or_else(PoisonError::into_inner).take()
    }
}

/// The interpreter runs signal handlers between a call and the assignment of its result. If one
/// raises, the result is dropped while that exception is set, and the client returns it again.
impl Drop for Received {
    fn drop(&mut self) {
        if let Some(origin) = self.take_origin()
            && Python::try_attach(PyErr::occurred) == Some(true)
            && let Some(client) = origin.get().ok().and_then(Weak::upgrade)
        {
            client.restore_message(self.message.clone());
        }
    }
}

#[pymethods]
impl Received {
    /// Counts the name's incoming messages from 1. A redelivered message keeps its number.
    #[getter]
    fn number(&self) -> u64 {
        self.use_message().number
    }

    #[getter]
    fn sender(&self) -> Address {
        Address(self.use_message().sender)
    }

    /// Unpickled on each access, so that a message that does not load can still be acknowledged.
    #[getter]
    fn value<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        Format::Pickle.decode(py, &self.use_message().payload)
    }
}

/// Runs the handlers of the signals that are due, and gives their exception the attribute
/// `pending`. The interpreter would run them right after the call, and discard its result.
pub fn check_signals<T>(pending: &Bound<'_, PyAny>, result: PyResult<T>) -> PyResult<T> {
    let py = pending.py();
    py.check_signals().and(result).inspect_err(|error| {
        if !error.is_instance_of::<ClientException>(py) && !error.is_instance_of::<RefusedError>(py)
        {
            // An immutable exception is still better than the error of this assignment.
            let _ = error.value(py).setattr("pending", pending);
        }
    })
}

/// A refusal counts as seen only if it is the exception that the caller gets.
fn deliver_outcome<T>(
    pending: &Bound<'_, PyAny>,
    send: &seqmail::PendingSend,
    result: PyResult<T>,
) -> PyResult<T> {
    check_signals(pending, result).inspect_err(|error| {
        if error.is_instance_of::<RefusedError>(pending.py()) {
            send.acknowledge_refusal();
        }
    })
}

fn convert_failure(pending: &Bound<'_, PyAny>, recipient: ActorId, failure: SendFailure) -> PyErr {
    let (py, message) = (pending.py(), failure.to_string());
    match failure {
        SendFailure::Refused(error) => convert_refusals(py, &[(recipient, error)]),
        SendFailure::NotSent(ClientError::Interrupted) => ClientException::new_err(message),
        SendFailure::NotSent(error) => convert_client_error(error),
        SendFailure::Unknown(_, cause) => {
            add_cause(py, UnknownOutcomeError::new_err((message, pending.clone().unbind())), cause)
        }
    }
}

fn add_cause(py: Python<'_>, error: PyErr, cause: ClientError) -> PyErr {
    error.set_cause(py, Some(convert_client_error(cause)));
    error
}
