//! Discards a repetition of the message that has started an actor's steps, so that a caller can
//! repeat `start_model` after any failure. No handler sees it, since one would reset the state.

use crc_fast::{CrcAlgorithm, checksum};

use super::{InputBuffers, MAX_STEP, Messages, Turn, TurnContext};

/// Ends a payload whose previous 8 bytes are its digest. It is stored.
const DIGEST_SUFFIX: &[u8; 16] = b"\xffseqmail:start\x01\xff";

/// The running turn's start of the steps.
#[derive(Default)]
pub(crate) struct TurnStart {
    /// The encoded argument of `start_steps`, which identifies its message among those of the turn.
    argument: Option<Vec<u8>>,
    /// Of that message, once the handler has returned.
    pub digest: Option<u64>,
}

impl TurnStart {
    #[inline]
    pub(super) fn find_message(&mut self, messages: &Messages<'_>) {
        let Some(argument) = &self.argument else { return };
        let has_argument =
            |payload: &&[u8]| payload.windows(argument.len()).any(|it| it == argument);
        self.digest = messages.iter_taken_payloads().find(has_argument).map(compute_digest);
    }
}

impl TurnContext {
    /// Fails the turn if the actor's steps have been started. A later copy of the running message
    /// has no effect, if that message contains `argument`, which must not be empty.
    pub fn begin_start(&mut self, argument: Vec<u8>) {
        self.check_unstarted();
        self.start.argument = Some(argument);
        self.end_batch();
    }
}

impl Turn {
    /// Ends the selected messages before one with `start_digest`, or selects only that one.
    pub(crate) fn isolate_repeated_start(&mut self, start_digest: u64, buffers: &InputBuffers) {
        let is_start = |input: &(u32, u32)| {
            compute_digest(buffers.read_message(*input).payload) == start_digest
        };
        if start_digest > MAX_STEP
            && let Some(index) = self.inputs.iter().position(is_start)
        {
            self.inputs.truncate(index.max(1));
            self.is_repeated_start = index == 0;
        }
    }
}

/// Makes `digest` identify a start message, for an encoding in which equal values can differ.
pub fn append_start_digest(payload: &mut Vec<u8>, digest: u64) {
    payload.extend(digest.to_le_bytes());
    payload.extend(DIGEST_SUFFIX);
}

/// Undoes `append_start_digest`, if that has ended `payload`.
pub fn split_start_digest(payload: &[u8]) -> Option<(&[u8], u64)> {
    let (payload, digest) = payload.strip_suffix(DIGEST_SUFFIX)?.split_last_chunk()?;
    Some((payload, u64::from_le_bytes(*digest)))
}

fn compute_digest(payload: &[u8]) -> u64 {
    let digest = split_start_digest(payload).map(|(_, digest)| digest);
    digest.unwrap_or_else(|| checksum(CrcAlgorithm::Crc64Nvme, payload)) | 1 << 63
}
