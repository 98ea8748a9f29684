//! Decides which of the input hook's calls are recorded for the next driver.

use std::cell::Cell;
use std::panic::Location;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use anyhow::{Result, ensure};
use seqmail::{CallRecorder, ClientError};

use super::failure::{decode_failure, encode_failure};
use super::stack::compute_stack_digest;
use crate::launch::input_log::{CallDescription, CallKind, InputLog};
use crate::launch::outage::retry_storage_errors;

#[derive(Default)]
pub struct Recorder {
    /// `None` in a test of the hooks. It has its own lock, so that a read never waits for a send.
    log: Mutex<Option<InputLog>>,
    pub is_closed: AtomicBool,
    /// Describes the current thread's read, if its call site is not in Rust.
    pub site_source: OnceLock<fn(bool) -> CallDescription>,
}

impl Recorder {
    pub fn lock_log(&self) -> MutexGuard<'_, Option<InputLog>> {
        self.log.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn sync_log(&self) -> Result<()> {
        retry_storage_errors(|| self.lock_log().as_mut().map_or(Ok(()), InputLog::sync_file))
    }

    /// Applies `update` to the log, if the current thread's calls are recorded.
    pub fn update_log<T>(&self, update: impl FnOnce(&mut InputLog) -> T) -> Option<T> {
        self.lock_log().as_mut().filter(|_| self.is_recording()).map(update)
    }

    /// Slows down a replay that must show which reads run by the clock.
    pub fn delay_wait(&self) {
        std::thread::sleep(self.update_log(InputLog::take_wait_delay).unwrap_or_default());
    }

    /// The outer error is that of the log. A failure that `encode_error` declines is not recorded.
    pub fn record_call<E>(
        &self,
        (kind, arguments): (CallKind, &[u8]),
        describe_call: impl FnOnce(bool) -> CallDescription,
        compute: impl FnOnce() -> Result<Vec<u8>, E>,
        encode_error: impl FnOnce(&E) -> Option<Vec<u8>>,
        decode_error: impl FnOnce(&[u8]) -> E,
    ) -> Result<Result<Vec<u8>, E>> {
        let Some(description) = self.update_log(|log| log.is_worker_thread()).map(describe_call)
        else {
            return Ok(run_skippable(compute));
        };
        let call = self.update_log(|log| log.start_call(kind, arguments, &description));
        let call = match call.transpose()? {
            Some(Ok(result)) => return Ok(result.map_err(|bytes| decode_error(&bytes))),
            Some(Err(call)) => call,
            None => return Ok(run_skippable(compute)),
        };
        let result = run_skippable(compute);
        let failure = result.as_ref().err().and_then(encode_error);
        if let Some(encoded) = result.as_deref().ok().map(Ok).or(failure.as_deref().map(Err)) {
            self.update_log(|log| log.record_result(call, encoded));
        }
        Ok(result)
    }
}

impl CallRecorder for Recorder {
    fn is_recording(&self) -> bool {
        !IS_SKIPPABLE.get() && !self.is_closed.load(Ordering::Relaxed)
    }

    fn record_read(
        &self,
        arguments: &[u8],
        location: &Location,
        read: &mut dyn FnMut() -> Result<Vec<u8>, ClientError>,
    ) -> Result<Vec<u8>, ClientError> {
        // Only a timeout can be repeated.
        let encode_error = |error: &ClientError| {
            matches!(error, ClientError::Timeout { .. })
                .then(|| encode_failure(&error.clone().into()))
        };
        let decode_error = |bytes: &[u8]| {
            (decode_failure(bytes).downcast())
                .unwrap_or_else(|error| ClientError::Recording(error.to_string()))
        };
        let describe_call = |is_worker| match self.site_source.get() {
            Some(describe_read) => describe_read(is_worker),
            None => {
                let role = if HAS_SENT.get() { "sender" } else { "observer" };
                let thread = if is_worker { role } else { "" }.to_owned();
                let site = location.to_string();
                let stack_digest = if is_worker { None } else { compute_stack_digest() };
                CallDescription { site, thread, stack_digest, ..Default::default() }
            }
        };
        (self.record_call(
            (CallKind::Read, arguments),
            describe_call,
            read,
            encode_error,
            decode_error,
        ))
        .unwrap_or_else(|error| Err(ClientError::Recording(format!("{error:#}"))))
    }

    fn check_request(&self) -> Result<(), ClientError> {
        if self.is_recording() && self.lock_log().is_some() {
            return Err(ClientError::Recording(
                "the input hook can run again and would repeat the request; use run.request, or \
                 make a request that changes nothing inside run.record"
                    .to_owned(),
            ));
        }
        Ok(())
    }
}

/// Describes a call from Rust that takes a function of type `F`.
#[track_caller]
pub fn describe_rust_call<F>(_function: &F) -> impl FnOnce(bool) -> CallDescription + use<F> {
    let location = Location::caller();
    move |is_worker| {
        // Unlike `location`, it survives an edit of other code.
        let task = if is_worker { std::any::type_name::<F>() } else { "" }.to_owned();
        let site = location.to_string();
        let (function, thread) = (site.clone(), task.clone());
        CallDescription { function, site, thread, task, ..Default::default() }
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
        !IS_SKIPPABLE.get(),
        "run.send, run.request and run.receive cannot be called inside run.record or \
         run.wait_until, because the next driver may skip that function"
    );
    Ok(())
}

thread_local!(pub static HAS_SENT: Cell<bool> = const { Cell::new(false) });
thread_local!(static IS_SKIPPABLE: Cell<bool> = const { Cell::new(false) });
