//! Converts the runtime's errors to the exceptions of `seqmail/_errors.py`.

use pyo3::exceptions::PyRuntimeWarning;
use pyo3::prelude::*;
use seqmail::{ActorId, CheckpointError, ClientError, SendError, SessionError, StepError};

use crate::address::Address;
use crate::interpreter::import_cached;

mod exceptions {
    pyo3::import_exception!(seqmail._errors, SeqmailError);
    pyo3::import_exception!(seqmail._errors, ClientError);
    pyo3::import_exception!(seqmail._errors, ClientTimeoutError);
    pyo3::import_exception!(seqmail._errors, FencedError);
    pyo3::import_exception!(seqmail._errors, MissingReplyError);
    pyo3::import_exception!(seqmail._errors, RefusedError);
    pyo3::import_exception!(seqmail._errors, StateError);
    pyo3::import_exception!(seqmail._errors, UnknownOutcomeError);
}

pub use exceptions::{
    ClientError as ClientException, MissingReplyError, RefusedError, SeqmailError, StateError,
    UnknownOutcomeError,
};

pub fn convert_client_error(error: ClientError) -> PyErr {
    let message = error.to_string();
    match error {
        ClientError::Timeout { .. } => exceptions::ClientTimeoutError::new_err(message),
        ClientError::Session(SessionError::Fenced { .. }) => {
            exceptions::FencedError::new_err(message)
        }
        _ => exceptions::ClientError::new_err(message),
    }
}

/// Keeps an exception that passed through Rust, and includes the causes of any other error.
pub fn convert_error(error: impl Into<anyhow::Error>) -> PyErr {
    let error = error.into();
    if let Some(CheckpointError::Client(error)) = error.downcast_ref() {
        return convert_client_error(error.clone());
    } else if let Some(StepError::Client(error) | StepError::Cut(CheckpointError::Client(error))) =
        error.downcast_ref()
    {
        return convert_client_error(error.clone());
    }
    error.downcast().unwrap_or_else(|error| SeqmailError::new_err(format!("{error:#}")))
}

/// Fails if the program's filters turn a `RuntimeWarning` into an exception.
pub fn emit_warning(py: Python<'_>, message: &str) -> PyResult<()> {
    let category = py.get_type::<PyRuntimeWarning>();
    import_cached!(py, "warnings", "warn")?.call1((message, category)).map(drop)
}

#[cold]
pub fn is_caused_by_refusal(py: Python<'_>, error: &PyErr) -> PyResult<bool> {
    import_cached!(py, "seqmail._errors", "is_caused_by_refusal")?
        .call1((error.value(py),))?
        .extract()
}

#[cold]
pub fn convert_refusals(py: Python<'_>, refusals: &[(ActorId, SendError)]) -> PyErr {
    let describe = |&(actor, error): &(ActorId, SendError)| {
        (Address(actor), error.to_string(), error.is_backlog())
    };
    let refusals: Vec<_> = refusals.iter().map(describe).collect();
    import_cached!(py, "seqmail._errors", "build_refused_error")
        .and_then(|build| build.call1((refusals,)))
        .map_or_else(|error| error, PyErr::from_value)
}
