//! The header of a message to a Python actor. Votes, replies and outputs have none.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use serde::{Deserialize, Serialize};

use crate::address::Address;
use crate::errors::convert_error;
use crate::format::Encoded;
use crate::start::StartHeader;

/// Encoded with `postcard`, so the first byte is the variant, and a later format adds variants.
#[derive(Serialize, Deserialize)]
pub enum Header {
    /// The body has the recipient's message format.
    Message,
    /// The body is pickled.
    Request(seqmail::ReplyTo<[u8]>),
    Start(Box<StartHeader>),
}

impl Header {
    pub fn split_message(payload: &[u8]) -> PyResult<(Self, &[u8])> {
        postcard::take_from_bytes(payload).map_err(|_| {
            PyValueError::new_err(match payload {
                [kind @ 3..=u8::MAX, ..] => {
                    format!("a message has header kind {kind}, but this program reads kinds 0 to 2")
                }
                _ => format!("a message of {} bytes has no valid header", payload.len()),
            })
        })
    }

    pub fn build_message(&self, body: &[u8]) -> Vec<u8> {
        const MAX_HEADER_BYTES: usize = 32;
        let payload = Vec::with_capacity(MAX_HEADER_BYTES + body.len());
        let mut payload = postcard::to_extend(self, payload).expect("a header can be encoded");
        payload.extend_from_slice(body);
        payload
    }
}

pub fn add_message_header(body: &Encoded<'_>) -> Vec<u8> {
    body.read(|body| Header::Message.build_message(body))
}

/// Where to send the reply to one `Client.request`. An actor can answer at once, keep it in its
/// state and answer in a later turn, or pass it to another actor.
#[pyclass(module = "seqmail", frozen)]
pub struct ReplyTo(pub seqmail::ReplyTo<[u8]>);

#[pymethods]
impl ReplyTo {
    /// For `pickle`.
    #[new]
    fn new(encoding: &[u8]) -> PyResult<Self> {
        postcard::from_bytes(encoding).map(Self).map_err(convert_error)
    }

    /// The client that made the request.
    #[getter]
    fn client(&self) -> Address {
        Address(self.0.get_client())
    }

    fn __getnewargs__(&self) -> PyResult<(Vec<u8>,)> {
        Ok((postcard::to_stdvec(&self.0).map_err(convert_error)?,))
    }

    fn __repr__(&self) -> String {
        format!("{:?}", self.0)
    }
}
