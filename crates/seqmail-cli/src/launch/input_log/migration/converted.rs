//! What differs while the hook repeats input of versions 1 to 3.
//!
//! Their calls have no keys, and their positions count the messages of all threads. So a call gets
//! the next value with its position and arguments, and is refused if another value fits too.

use std::collections::{HashMap, HashSet, VecDeque};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use seqmail::ActorId;
use serde::{Deserialize, Serialize};

use super::old_file::{build_path, read_result};
use crate::launch::input_log::file::{CallId, Position};
use crate::launch::input_log::{CallKind, CallResult, LiveCall, compute_digest};
use crate::launch::outage::retry_storage_errors;

/// A read or a record, whose value stays in its old file. Version 2 lacks the optional fields.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ConvertedCall {
    pub message_count: u64,
    pub set_digest: Option<u64>,
    pub argument_digest: u64,
    pub is_from_hook_thread: Option<bool>,
    pub value_digest: u64,
    pub file_number: u32,
    pub offset: u64,
}

#[derive(Default)]
pub struct ConvertedInput {
    /// That of the old files.
    directory: PathBuf,
    /// For each recipient, its accepted messages from files up to version 1, 2 and 3.
    accepted_counts: HashMap<ActorId, [u64; 3]>,
    /// Their sums, without those that the hook has repeated.
    remaining_counts: [u64; 3],
    /// By message count, and then by argument digest.
    calls: HashMap<u64, HashMap<u64, VecDeque<ConvertedCall>>>,
    argument_digests: HashSet<u64>,
    /// Of all threads' messages.
    position: Position,
    /// Since the last message, each with whether the hook's thread has taken it.
    taken_calls: Vec<(ConvertedCall, bool)>,
    has_worker_messages: bool,
    /// The hook's thread has skipped a wait in `skip_wait`, and has repeated no message since.
    has_unconfirmed_skip: bool,
    request_count: u64,
    version_1_request_counts: HashMap<ActorId, u64>,
}

impl ConvertedInput {
    pub fn add_accepted_message(&mut self, version: u8, recipient: ActorId, count: u64) {
        for index in usize::from(version.saturating_sub(1))..3 {
            let accepted_count = &mut self.accepted_counts.entry(recipient).or_default()[index];
            self.remaining_counts[index] += count.saturating_sub(*accepted_count);
            *accepted_count = count.max(*accepted_count);
        }
    }

    pub fn add_call(&mut self, call: ConvertedCall) {
        self.argument_digests.insert(call.argument_digest);
        let calls = self.calls.entry(call.message_count).or_default();
        calls.entry(call.argument_digest).or_default().push_back(call);
    }

    pub fn with_directory(self, directory: &Path) -> Self {
        Self { directory: directory.to_owned(), ..self }
    }

    /// Whether the hook has repeated all converted input.
    pub fn is_repeated(&self) -> bool {
        self.remaining_counts[2] == 0
    }

    /// Whether the message after `sent_count` was accepted before fingerprints were stored.
    pub fn has_payload_digest(&self, recipient: ActorId, sent_count: u64) -> bool {
        self.remaining_counts[1] > 0 && sent_count < self.get_accepted_counts(recipient)[1]
    }

    /// Returns the number of version 2, which has counted requests across recipients. In version 1,
    /// a request was not input: the error is a key under which to record its reply.
    pub fn start_request(
        &mut self,
        recipient: ActorId,
        sent_count: u64,
    ) -> Result<Option<u64>, String> {
        let [version_1_count, version_2_count, _] = self.get_accepted_counts(recipient);
        if self.remaining_counts[0] > 0 && !(version_1_count..version_2_count).contains(&sent_count)
        {
            let count = self.version_1_request_counts.entry(recipient).or_default();
            *count += 1;
            return Err(format!("<request {count} to {recipient}>"));
        }
        self.request_count += 1;
        Ok(self.has_payload_digest(recipient, sent_count).then_some(self.request_count - 1))
    }

    /// Returns whether the hook's thread skips a wait that has no key.
    pub fn skip_wait(&mut self) -> bool {
        let is_skipped = self.is_hook_thread_presumed_sender();
        self.has_unconfirmed_skip |= is_skipped;
        is_skipped
    }

    /// Whether `call` cannot run, because converted input may depend on its earlier result.
    pub fn may_have_result(&self, call: &LiveCall) -> bool {
        let has_no_key = matches!(call.id, CallId::Position(..));
        !self.is_repeated()
            && (self.argument_digests.contains(&get_old_digest(call))
                || (has_no_key && self.is_hook_thread_presumed_sender()))
    }

    pub fn take_result(&mut self, call: &LiveCall, is_hook_thread: bool) -> Result<CallResult> {
        let Position { message_count, set_digest } = self.position;
        let calls = self.calls.entry(message_count).or_default();
        let calls = calls.entry(get_old_digest(call)).or_default();
        let index = calls.iter().position(|it| it.fits_call(set_digest, is_hook_thread));
        let Some(taken) = index.and_then(|index| calls.remove(index)) else {
            bail!(
                "{} after {message_count} input messages has no result in the input log of release \
                 {}. If no input or result depends on it, use run.live_client. {}",
                call.signature.kind.get_name(),
                self.get_release(),
                self.build_advice()
            );
        };
        self.taken_calls.push((taken, is_hook_thread));
        // The order of other threads' calls says nothing.
        if !is_hook_thread {
            self.check_unambiguous(taken, false)?;
        }
        let path = build_path(&self.directory, taken.file_number);
        retry_storage_errors(|| read_result(&path, taken.offset))
    }

    pub fn add_message(
        &mut self,
        recipient: ActorId,
        count: u64,
        is_hook_thread: bool,
    ) -> Result<()> {
        if self.is_repeated() {
            return Ok(());
        }
        self.check_leftover_calls()?;
        self.position.add_message(recipient, count);
        self.has_worker_messages |= !is_hook_thread;
        let accepted_counts = self.get_accepted_counts(recipient);
        self.has_unconfirmed_skip &= !is_hook_thread || count > accepted_counts[2];
        let release = self.get_release();
        for (remaining_count, accepted) in self.remaining_counts.iter_mut().zip(accepted_counts) {
            *remaining_count -= u64::from(count <= accepted);
        }
        ensure!(
            !self.has_unconfirmed_skip || !self.is_repeated(),
            "the input hook has skipped a run.wait_until that may have been open under release \
             {release}, which has recorded no waits. Give that wait a key, so that it is polled"
        );
        Ok(())
    }

    pub fn get_stall_advice(&self) -> &'static str {
        match self.is_repeated() {
            true => "",
            false => {
                ". Within an earlier release's input, each wait with a key is polled again, so its \
                 condition must stay true once it holds"
            }
        }
    }

    /// Leftover reads were progress reports, unless a call has taken a value that may be theirs.
    fn check_leftover_calls(&mut self) -> Result<()> {
        let mut checked = HashSet::new();
        for (taken, is_hook_thread) in std::mem::take(&mut self.taken_calls) {
            if checked.insert((taken.argument_digest, taken.value_digest, is_hook_thread)) {
                self.check_unambiguous(taken, is_hook_thread)?;
            }
        }
        let calls = self.calls.remove(&self.position.message_count).unwrap_or_default();
        ensure!(
            calls.get(&compute_digest(&[])).is_none_or(VecDeque::is_empty),
            "after {} input messages, the input hook makes fewer calls of run.record than under \
             release {}. {}",
            self.position.message_count,
            self.get_release(),
            self.build_advice()
        );
        Ok(())
    }

    fn check_unambiguous(&self, taken: ConvertedCall, is_hook_thread: bool) -> Result<()> {
        let is_alternative = |other: &ConvertedCall| {
            other.fits_call(self.position.set_digest, is_hook_thread)
                && other.value_digest != taken.value_digest
        };
        ensure!(
            !self.calls[&taken.message_count][&taken.argument_digest].iter().any(is_alternative),
            "after {} input messages, several different values in the input log of release {} fit \
             one call of run.read or run.record. {}",
            taken.message_count,
            self.get_release(),
            self.build_advice()
        );
        Ok(())
    }

    /// Versions 1 and 2 do not say which thread has sent their messages.
    fn is_hook_thread_presumed_sender(&self) -> bool {
        self.remaining_counts[1] > 0 && !self.has_worker_messages
    }

    fn get_accepted_counts(&self, recipient: ActorId) -> [u64; 3] {
        self.accepted_counts.get(&recipient).copied().unwrap_or_default()
    }

    /// Returns the release that has accepted the next input.
    fn get_release(&self) -> &'static str {
        RELEASES[self.remaining_counts.iter().position(|count| *count > 0).unwrap_or(2)]
    }

    fn build_advice(&self) -> String {
        let last_count = self.remaining_counts[2];
        let index = self.remaining_counts.iter().position(|count| *count == last_count);
        format!(
            "Nothing new has been sent. Repeat exactly the earlier reads and records, with run.read \
             and run.record, or finish the run with release {} as docs/upgrading.md describes",
            RELEASES[index.unwrap_or(2)]
        )
    }
}

impl ConvertedCall {
    fn fits_call(&self, set_digest: u64, is_hook_thread: bool) -> bool {
        self.set_digest.is_none_or(|digest| digest == set_digest)
            && self.is_from_hook_thread.is_none_or(|own| own == is_hook_thread)
    }
}

/// Versions 1 to 3 have stored no function of a record.
fn get_old_digest(call: &LiveCall) -> u64 {
    match call.signature.kind {
        CallKind::Record => compute_digest(&[]),
        _ => call.signature.argument_digest,
    }
}

/// For versions 1 to 3.
const RELEASES: [&str; 3] = ["1e97fc6", "606d2c2", "b49ea67"];
