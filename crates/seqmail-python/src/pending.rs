//! The results of client calls that complete later.

use pyo3::prelude::*;
use seqmail::{ActorId, RequestError, SendFailure};

use crate::address::Address;
use crate::errors::{UnknownOutcomeError, convert_client_error, convert_refusals};
use crate::format::Format;
use crate::interpreter::{convert_seconds, run_blocking};

/// A send that has been started. Dropping it does not cancel the send.
#[pyclass(module = "seqmail", frozen)]
pub struct PendingSend {
    pub send: seqmail::PendingSend,
    pub recipient: ActorId,
}

#[pymethods]
impl PendingSend {
    /// Returns once the message is accepted. It can be called again.
    #[pyo3(signature = (timeout = None))]
    pub fn wait(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<()> {
        let timeout = timeout.map(|seconds| convert_seconds("timeout", seconds)).transpose()?;
        let wait =
            || timeout.map_or_else(|| self.send.wait(), |limit| self.send.wait_timeout(limit));
        run_blocking(py, wait)?.map_err(|failure| convert_failure(py, self.recipient, failure))
    }

    /// Whether the outcome has arrived, so that `wait` does not block.
    #[getter]
    fn is_resolved(&self) -> bool {
        self.send.is_resolved()
    }
}

/// A request that has been started. Dropping it discards the reply.
#[pyclass(module = "seqmail", frozen)]
pub struct PendingRequest {
    pub request: seqmail::PendingRequest<[u8]>,
    pub recipient: ActorId,
}

#[pymethods]
impl PendingRequest {
    /// Returns the reply. It can be called again after a timeout.
    pub fn wait<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        match run_blocking(py, || self.request.wait_for_message())? {
            Ok(reply) => Format::Pickle.decode(py, &reply.payload),
            Err(RequestError::Send(failure)) => Err(convert_failure(py, self.recipient, failure)),
            Err(RequestError::Reply(error)) => Err(convert_client_error(error)),
        }
    }
}

/// A message to a client's name.
#[pyclass(module = "seqmail", frozen)]
pub struct Received(pub seqmail::Received);

#[pymethods]
impl Received {
    /// Counts the name's incoming messages from 1. A redelivered message keeps its number.
    #[getter]
    fn number(&self) -> u64 {
        self.0.number
    }

    #[getter]
    fn sender(&self) -> Address {
        Address(self.0.sender)
    }

    /// Unpickled on each access, so that a message that does not load can still be acknowledged.
    #[getter]
    fn value<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        Format::Pickle.decode(py, &self.0.payload)
    }
}

fn convert_failure(py: Python<'_>, recipient: ActorId, failure: SendFailure) -> PyErr {
    let message = failure.to_string();
    match failure {
        SendFailure::Refused(error) => convert_refusals(py, &[(recipient, error)]),
        SendFailure::NotSent(error) => convert_client_error(error),
        SendFailure::Unknown(send, cause) => {
            let error = UnknownOutcomeError::new_err((message, PendingSend { send, recipient }));
            error.set_cause(py, Some(convert_client_error(cause)));
            error
        }
    }
}
