//! Shows a check each member and each variant of a value, without encoding it.

use seqmail_core::format::ValueSink;
use serde::Serialize;

use super::TRACING;
use crate::CodecError;

/// The error of a check, for which `postcard::Error` has no field.
#[derive(Default)]
pub(super) struct Failure(Option<CodecError>);

impl Failure {
    pub fn end_walk(&mut self, error: CodecError) -> postcard::Result<()> {
        self.0 = Some(error);
        Err(postcard::Error::SerdeSerCustom)
    }
}

/// It omits the elements of a `TrackedBuffer` and an `EventSourced`, and leaves errors other than
/// the check's to the encoding.
pub(super) fn walk_value<T: Serialize>(
    value: &T,
    mut check: impl ValueSink + Into<Failure>,
) -> Result<(), CodecError> {
    let _ = TRACING.set(&(), || check.visit_member(value));
    check.into().0.map_or(Ok(()), Err)
}
