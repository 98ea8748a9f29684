//! The calls whose results the next driver gets again: reads, records and waits.

use std::any::type_name;
use std::fmt::Display;
use std::panic::Location;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use seqmail::{Actor, ActorId, Address, GroupInfo, Payload};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::failure::{convert_to_stored_failure, decode_failure, encode_failure};
use super::recorder::run_skippable;
use super::step_waits::WATCH_INTERVAL;
use super::{HeldWait, ReplayStall, Run, poll_with_client};
use crate::launch::hook_gate::{run_call, run_hook};
use crate::launch::input_log::{CallKind, ValueType};

/// One read, record or wait of the input hook. See [`Run::with_key`].
#[must_use]
pub struct RecordedCall<'a> {
    run: &'a Run,
    key: Option<String>,
    value_type: Option<Arc<ValueType>>,
}

/// What identifies a record that has no key, apart from its position.
#[doc(hidden)]
pub struct RecordFunction {
    /// The next driver compares it, so it must not change when other code is edited.
    pub description: String,
    /// Equal only for the same function. Like `call_site`, it is compared only within one driver.
    pub identity: String,
    pub call_site: String,
}

impl RecordFunction {
    /// Omits the path, which changes when code moves. All closures have one name.
    #[track_caller]
    fn describe_function<F>(_: &F) -> Self {
        let path = type_name::<F>().trim_end_matches('>');
        let description = path.rsplit("::").next().unwrap_or(path).to_owned();
        let call_site = Location::caller().to_string();
        let is_named = !description.contains("{{closure}}") && size_of::<F>() == 0;
        let identity = if is_named { path.to_owned() } else { call_site.clone() };
        Self { description, identity, call_site }
    }
}

impl Run {
    /// For the input hook: like `Client::read`, but a hook that runs again gets the same state.
    pub fn read<A: Actor>(&self, address: Address<A>) -> Result<Option<A>> {
        self.start_call(None).read(address)
    }

    /// Like [`Run::read`], for many actors in parallel.
    pub fn read_many<A: Actor>(&self, addresses: &[Address<A>]) -> Result<Vec<Option<A>>> {
        self.start_call(None).read_many(addresses)
    }

    /// For the input hook: returns the result of `compute`, which may vary, as a sensor's does. If
    /// an earlier run of the hook has sent input after this point, it returns that run's result.
    ///
    /// An error is returned again too. In the first run as in later ones, it keeps only its messages, and the type of its root cause if that
    /// is an `io::Error` or a `ClientError::Timeout`.
    #[track_caller]
    pub fn record<T: Serialize + DeserializeOwned>(
        &self,
        compute: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        self.start_call(None).record(compute)
    }

    /// Like [`Run::record`], for a value that is already encoded.
    #[track_caller]
    pub fn record_bytes(&self, compute: impl FnOnce() -> Result<Vec<u8>>) -> Result<Vec<u8>> {
        self.start_call(None).record_bytes(compute)
    }

    /// For the input hook: waits until the input so far is accepted, and then until `condition`
    /// holds. Returns at once if an earlier run of the hook has sent input after its end. An error of
    /// `condition` is returned again, as by [`Run::record`].
    pub fn wait_until(&self, condition: impl FnMut() -> Result<bool>) -> Result<()> {
        self.start_call(None).wait_until(condition)
    }

    /// Identifies one read, record or wait by `key` instead of its position, as every thread but the
    /// hook's own must. The key must be unique in the run, and equal in each run of the hook.
    ///
    /// ```no_run
    /// # fn measure(run: &seqmail_cli::Run, sensor: u32, step: u64) -> anyhow::Result<u32> {
    /// run.with_key(format!("sensor {sensor}, step {step}")).record(|| Ok(std::process::id()))
    /// # }
    /// ```
    pub fn with_key(&self, key: impl Display) -> RecordedCall<'_> {
        self.start_call(Some(key.to_string()))
    }

    /// For an interpreter: like [`Run::with_key`], if there is a key.
    #[doc(hidden)]
    pub fn start_call(&self, key: Option<String>) -> RecordedCall<'_> {
        RecordedCall { run: self, key, value_type: None }
    }
}

impl RecordedCall<'_> {
    /// See [`Run::read`].
    pub fn read<A: Actor>(self, address: Address<A>) -> Result<Option<A>> {
        Ok(self.read_many(&[address])?.pop().flatten())
    }

    /// See [`Run::read_many`].
    pub fn read_many<A: Actor>(self, addresses: &[Address<A>]) -> Result<Vec<Option<A>>> {
        let actors: Vec<_> = addresses.iter().map(|address| ActorId::from(*address)).collect();
        let client = self.run.get_live_client();
        let states = self.read_saved_states(&GroupInfo::of::<A>(), &actors)?;
        Ok(client.load_states(addresses, states)?)
    }

    /// For an interpreter: see `Client::convert_saved_state`. Its result needs no record.
    #[doc(hidden)]
    pub fn convert_saved_state(self, actor: ActorId, saved_state: &[u8]) -> Option<Vec<u8>> {
        self.run.get_live_client().convert_saved_state(actor, saved_state).map(Vec::from)
    }

    /// For an interpreter: like `Client::read_saved_states`, for `actors` of `group`.
    #[doc(hidden)]
    pub fn read_saved_states(
        self,
        group: &GroupInfo,
        actors: &[ActorId],
    ) -> Result<Vec<Option<Vec<u8>>>> {
        let client = self.run.get_live_client();
        let is_recorded = self.run.shared.recorder.update_log(|_| ()).is_some();
        let read = || {
            client.check_placed(group)?;
            self.run.shared.recorder.record_wait();
            // A later driver may have another CPU or event function.
            let states = match is_recorded {
                true => client.read_plain_states(actors)?,
                false => client.read_saved_states(actors.iter().copied())?,
            };
            let states: Vec<_> = states.iter().map(|state| state.as_deref().map(Bytes)).collect();
            Ok(postcard::to_stdvec(&states)?)
        };
        let arguments = postcard::to_stdvec(&(STATE_READ_TAG, actors))?;
        let call = (CallKind::Read, self.key.as_deref(), &arguments[..]);
        let recorder = &self.run.shared.recorder;
        // An error is no result of the actors.
        let encoded =
            run_call(|| recorder.record_call(call, None, read, |_| None, decode_failure))??;
        let states: Vec<Option<&[u8]>> =
            postcard::from_bytes(&encoded).context("a recorded read is invalid")?;
        Ok(states.into_iter().map(|state| state.map(<[u8]>::to_vec)).collect())
    }

    /// See [`Run::record`].
    #[track_caller]
    pub fn record<T: Serialize + DeserializeOwned>(
        self,
        compute: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        seqmail::check_unregistered_type::<T>();
        let function = RecordFunction::describe_function(&compute);
        let encode = || Ok(compute()?.encode_with(<[u8]>::to_vec)?);
        let call = Self { value_type: Some(ValueType::of::<T>()?), ..self };
        Ok(T::decode(&call.record_function(&function, encode)?)?)
    }

    /// See [`Run::record_bytes`].
    #[track_caller]
    pub fn record_bytes(self, compute: impl FnOnce() -> Result<Vec<u8>>) -> Result<Vec<u8>> {
        self.record_function(&RecordFunction::describe_function(&compute), compute)
    }

    fn record_function(
        self,
        function: &RecordFunction,
        compute: impl FnOnce() -> Result<Vec<u8>>,
    ) -> Result<Vec<u8>> {
        self.record_result(function, compute, |error| Some(encode_failure(error)), decode_failure)?
            .map_err(convert_to_stored_failure)
    }

    /// For an interpreter: like `record_bytes`, for any error type. An error that `encode_error`
    /// declines is not recorded. The outer error is that of the record.
    #[doc(hidden)]
    pub fn record_result<E>(
        self,
        function: &RecordFunction,
        compute: impl FnOnce() -> Result<Vec<u8>, E>,
        encode_error: impl FnOnce(&E) -> Option<Vec<u8>>,
        decode_error: impl FnOnce(&[u8]) -> E,
    ) -> Result<Result<Vec<u8>, E>> {
        let (recorder, mut arguments) = (&self.run.shared.recorder, &[][..]);
        if self.key.is_none() {
            arguments = function.description.as_bytes();
            recorder
                .update_log(|log| {
                    log.check_record_site(arguments, &function.identity, &function.call_site)
                })
                .transpose()?;
        }
        let call = (CallKind::Record, self.key.as_deref(), arguments);
        run_call(|| {
            recorder.record_call(
                call,
                self.value_type,
                || run_hook(compute),
                encode_error,
                decode_error,
            )
        })
    }

    /// See [`Run::wait_until`].
    pub fn wait_until(self, condition: impl FnMut() -> Result<bool>) -> Result<()> {
        self.wait_for_result(condition, |error| Some(encode_failure(error)), decode_failure)?
            .map_err(convert_to_stored_failure)
    }

    /// For an interpreter: like `wait_until`, with the errors of `record_result`.
    #[doc(hidden)]
    pub fn wait_for_result<E>(
        self,
        condition: impl FnMut() -> Result<bool, E>,
        encode_error: impl FnOnce(&E) -> Option<Vec<u8>>,
        decode_error: impl FnOnce(&[u8]) -> E,
    ) -> Result<Result<(), E>> {
        run_call(|| {
            let (run, recorder) = (self.run, &self.run.shared.recorder);
            run.end_held_part()?;
            let call = match recorder
                .start_call(self.key.as_deref(), |log, key| log.start_wait(key))
                .transpose()?
            {
                Some(Ok(result)) => {
                    return Ok(result.map(drop).map_err(|bytes| decode_error(&bytes)));
                }
                Some(Err(call)) => call,
                // A test of the hooks has no log.
                None if run.has_earlier_input() && recorder.lock_log().is_none() => {
                    return Ok(Ok(()));
                }
                None => return run.poll_condition(condition),
            };
            let result = run.poll_condition(condition);
            match &result {
                Ok(result) => {
                    recorder.end_call(call, result.as_ref().map(|()| &[][..]), encode_error)
                }
                Err(_) => drop(recorder.update_log(|log| log.discard_call(call))),
            }
            result
        })
    }
}

impl Run {
    /// The inner error is that of `condition`.
    fn poll_condition<E>(
        &self,
        mut condition: impl FnMut() -> Result<bool, E>,
    ) -> Result<Result<(), E>> {
        let (recorder, name) = (&self.shared.recorder, CallKind::Wait.get_name());
        self.wait_for_replay(name, true)?;
        self.flush_input()?;
        let (mut stall, mut result) = (ReplayStall::default(), Ok(false));
        let mut held_wait = HeldWait::default();
        let (start_time, mut pause_wait) = (Instant::now(), None);
        poll_with_client(self.get_live_client(), || {
            // After another thread's error, the input that the condition needs will never be sent.
            recorder.update_log(|log| log.check_error()).transpose()?;
            result = run_skippable(|| run_hook(&mut condition));
            let is_open = matches!(result, Ok(false));
            if is_open {
                self.lock_input().release_for_earlier_hook()?;
                self.check_held_wait(name, &mut held_wait)?;
                if start_time.elapsed() >= WATCH_INTERVAL {
                    self.check_held_recipients(&mut pause_wait)?;
                }
            }
            if is_open && recorder.update_log(|log| log.has_unrecorded_waits()) == Some(true) {
                self.check_stall(name, &mut stall)?;
            }
            Ok(!is_open)
        })?;
        Ok(result.map(drop))
    }
}

/// The first byte of a read's stored arguments.
const STATE_READ_TAG: u8 = 0;

/// Encoded with one copy, unlike a slice.
struct Bytes<'a>(&'a [u8]);

impl Serialize for Bytes<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}
