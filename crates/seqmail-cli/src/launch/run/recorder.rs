//! Decides which of the input hook's calls go through the input log.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::{Result, ensure};
use seqmail::{CallGuard, ClientError};

use super::start_phase::StartPhase;
use crate::launch::hook_gate::{is_in_call, run_call};
use crate::launch::input_log::{CallKind, InputLog, LiveCall, ValueType};
use crate::launch::outage::retry_storage_errors;

#[derive(Default)]
pub struct Recorder {
    /// `None` in a test of the hooks. It has its own lock, so that a read never waits for a send.
    log: Mutex<Option<InputLog>>,
    pub is_closed: AtomicBool,
    pub start_phase: StartPhase,
}

impl Recorder {
    pub fn lock_log(&self) -> MutexGuard<'_, Option<InputLog>> {
        self.log.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether the input hook is running on this thread, or the run has no log and is open.
    pub fn is_hook_thread(&self) -> bool {
        !self.is_closed.load(Ordering::Relaxed)
            && self.lock_log().as_ref().is_none_or(InputLog::is_hook_thread)
    }

    /// Call it before each wait or read, and at the hook's end.
    pub fn record_wait(&self) {
        self.start_phase.record_wait(|| self.is_hook_thread());
    }

    pub fn sync_log(&self) -> Result<()> {
        retry_storage_errors(|| self.lock_log().as_mut().map_or(Ok(()), InputLog::sync_file))
    }

    /// Applies `update` to the log, if the current thread's calls are recorded.
    pub fn update_log<T>(&self, update: impl FnOnce(&mut InputLog) -> T) -> Option<T> {
        if is_skippable() || self.is_closed.load(Ordering::Relaxed) {
            return None;
        }
        self.lock_log().as_mut().map(update)
    }

    /// Like `update_log`, for the `start` of a call, which gets the key of its entry.
    pub fn start_call<T>(
        &self,
        key: Option<&str>,
        start: impl FnOnce(&mut InputLog, Option<&str>) -> T,
    ) -> Option<T> {
        self.update_log(|log| match key {
            Some(key) => {
                log.find_entry_key(key, IS_SKIPPABLE.get()).map(|key| start(log, Some(&key)))
            }
            None => (!IS_SKIPPABLE.get()).then(|| start(log, None)),
        })?
    }

    /// The outer error is that of the log. A failure that `encode_error` declines is not recorded.
    pub fn record_call<E>(
        &self,
        (kind, key, arguments): (CallKind, Option<&str>, &[u8]),
        value_type: Option<Arc<ValueType>>,
        compute: impl FnOnce() -> Result<Vec<u8>, E>,
        encode_error: impl FnOnce(&E) -> Option<Vec<u8>>,
        decode_error: impl FnOnce(&[u8]) -> E,
    ) -> Result<Result<Vec<u8>, E>> {
        let call = match self
            .start_call(key, |log, key| log.start_typed_call(kind, key, arguments, value_type))
            .transpose()?
        {
            Some(Ok(result)) => return Ok(result.map_err(|bytes| decode_error(&bytes))),
            Some(Err(call)) => call,
            None => return Ok(run_skippable(compute)),
        };
        let result = run_skippable(compute);
        self.end_call(call, result.as_deref(), encode_error);
        Ok(result)
    }

    pub fn end_call<E>(
        &self,
        call: LiveCall,
        result: Result<&[u8], &E>,
        encode_error: impl FnOnce(&E) -> Option<Vec<u8>>,
    ) {
        let failure = result.err().and_then(encode_error);
        self.update_log(|log| match result.ok().map(Ok).or(failure.as_deref().map(Err)) {
            Some(encoded) => log.record_result(call, encoded),
            None => log.discard_call(call),
        });
    }

    fn refuse_if_recording(&self, message: &str) -> Result<(), ClientError> {
        self.start_call(None, |_, _| Err(ClientError::Recording(message.to_owned())))
            .unwrap_or(Ok(()))
    }
}

impl CallGuard for Recorder {
    fn check_read(&self) -> Result<(), ClientError> {
        self.refuse_if_recording(
            "the input hook can run again, and a read through run.client would then return another \
             value. Use run.read, which is recorded, or for a progress report run.live_client (in \
             Rust, run.get_live_client()). Any other query belongs inside run.record",
        )
    }

    fn check_request(&self) -> Result<(), ClientError> {
        self.refuse_if_recording(
            "the input hook can run again and would repeat the request; use run.request, or make a \
             request that changes nothing inside run.record",
        )
    }

    /// A timeout would be stored as the call's result, and fail every later driver too. The driver's
    /// monitor detects a lost cluster.
    fn disables_read_timeout(&self) -> bool {
        IS_SKIPPABLE.get() && !self.is_closed.load(Ordering::Relaxed) && self.lock_log().is_some()
    }

    fn run_call(&self, call: &mut dyn FnMut()) {
        self.record_wait();
        run_call(call);
    }
}

/// Of `Run::get_live_client`, which refuses nothing.
pub struct LiveGuard(pub Arc<Recorder>);

impl CallGuard for LiveGuard {
    fn check_read(&self) -> Result<(), ClientError> {
        Ok(())
    }

    fn check_request(&self) -> Result<(), ClientError> {
        Ok(())
    }

    fn disables_read_timeout(&self) -> bool {
        self.0.disables_read_timeout()
    }

    fn run_call(&self, call: &mut dyn FnMut()) {
        // The run's own calls read too, and record their waits themselves. No input may depend on the
        // hook's read, so that ends the start phase and leaves `check_start` enabled.
        if !is_in_call() {
            self.0.start_phase.has_waited.store(true, Ordering::Relaxed);
        }
        run_call(call);
    }
}

/// Runs code that the next driver may skip, so its calls are not recorded.
pub fn run_skippable<T>(function: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IS_SKIPPABLE.set(self.0);
        }
    }
    let _restore = Restore(IS_SKIPPABLE.replace(true));
    function()
}

pub fn check_not_skippable() -> Result<()> {
    ensure!(
        !is_skippable(),
        "run.send, run.request and run.receive cannot be called inside run.record or \
         run.wait_until, because the next driver may skip that function"
    );
    Ok(())
}

pub fn is_rayon_thread() -> bool {
    rayon::current_thread_index().is_some()
}

/// Whether the current call is certainly within `run_skippable`. A thread of rayon that waits in
/// that function runs unrelated tasks meanwhile.
fn is_skippable() -> bool {
    IS_SKIPPABLE.get() && !is_rayon_thread()
}

thread_local!(static IS_SKIPPABLE: Cell<bool> = const { Cell::new(false) });
