//! Lets a program that runs again after a failure get the results of its earlier reads.

use std::panic::Location;
use std::sync::Arc;

use bytes::Bytes;
use seqmail_core::format::client::ReadKind;
use seqmail_core::format::{decode_value, encode_value};

use super::{Client, ClientError};
use crate::ActorId;

/// Observes a client's reads and requests. `launch` has one for its input hook.
pub trait CallRecorder: Send + Sync {
    /// Whether a read on the current thread goes through `record_read`.
    fn is_recording(&self) -> bool;

    /// Returns the result of `read`, or the one that was recorded for the same `arguments` and
    /// `location`, which is the caller's.
    fn record_read(
        &self,
        arguments: &[u8],
        location: &Location,
        read: &mut dyn FnMut() -> Result<Vec<u8>, ClientError>,
    ) -> Result<Vec<u8>, ClientError>;

    /// An error refuses the request.
    fn check_request(&self) -> Result<(), ClientError>;
}

impl Client {
    /// Passes every later read of actors, and every later request, through `recorder`.
    pub fn set_recorder(&mut self, recorder: Arc<dyn CallRecorder>) {
        self.recorder = Some(recorder);
    }

    #[track_caller]
    pub(super) fn read_values(
        &self,
        actors: Vec<ActorId>,
        kind: ReadKind,
    ) -> Result<Vec<Option<Bytes>>, ClientError> {
        let Some(recorder) = self.recorder.as_ref().filter(|recorder| recorder.is_recording())
        else {
            return self.fetch_values(actors, kind);
        };
        let mut fetched = None;
        let recorded = recorder.record_read(
            &encode_value(&(kind, &actors)),
            Location::caller(),
            &mut || Ok(encode_value(fetched.insert(self.fetch_values(actors.clone(), kind)?))),
        )?;
        fetched
            .map_or_else(|| decode_value(&recorded), Ok)
            .map_err(|error| ClientError::Recording(format!("a recorded read is invalid: {error}")))
    }
}
