//! Decides which of the input hook's calls are recorded for the next driver.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use anyhow::{Result, ensure};
use seqmail::{CallRecorder, ClientError};

use crate::launch::input_log::InputLog;
use crate::launch::outage::retry_storage_errors;

#[derive(Default)]
pub struct Recorder {
    /// `None` in a test of the hooks. It has its own lock, so that a read never waits for a send.
    log: Mutex<Option<InputLog>>,
    pub is_closed: AtomicBool,
}

impl Recorder {
    pub fn lock_log(&self) -> MutexGuard<'_, Option<InputLog>> {
        self.log.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn sync_log(&self) -> Result<()> {
        retry_storage_errors(|| self.lock_log().as_mut().map_or(Ok(()), InputLog::sync_file))
    }

    /// The outer error is that of the log.
    pub fn record_call<E>(
        &self,
        arguments: &[u8],
        compute: impl FnOnce() -> Result<Vec<u8>, E>,
    ) -> Result<Result<Vec<u8>, E>> {
        let mut guard = self.lock_log();
        let Some(log) = guard.as_mut().filter(|_| self.is_recording()) else {
            drop(guard);
            return Ok(run_skippable(compute));
        };
        let key = log.start_call(arguments);
        if let Some(value) = retry_storage_errors(|| log.find_value(key))? {
            return Ok(Ok(value));
        }
        drop(guard);
        Ok(run_skippable(compute).inspect(|value| {
            self.lock_log().iter_mut().for_each(|log| log.record_value(key, value));
        }))
    }
}

impl CallRecorder for Recorder {
    fn is_recording(&self) -> bool {
        !IS_SKIPPABLE.get() && !self.is_closed.load(Ordering::Relaxed)
    }

    fn record_read(
        &self,
        arguments: &[u8],
        read: &mut dyn FnMut() -> Result<Vec<u8>, ClientError>,
    ) -> Result<Vec<u8>, ClientError> {
        (self.record_call(arguments, read))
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

thread_local!(static IS_SKIPPABLE: Cell<bool> = const { Cell::new(false) });
