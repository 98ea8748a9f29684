//! Tells an outage of the shared storage, which a run waits out, from a failure of the run.

use std::io::{self, ErrorKind};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;
use std::{process, thread};

use anyhow::Result;
use nix::errno::Errno;
use seqmail::{CheckpointError, Client, ClusterFile, ClusterFileError, FileError};

use crate::background_log::get_standard_error;

/// The exit status of a driver that an outage has ended: `EX_IOERR` of `sysexits.h`.
pub const OUTAGE_EXIT_STATUS: i32 = 74;

/// What this process has waited for since its last report.
static UNREPORTED_OUTAGE: Mutex<Option<String>> = Mutex::new(None);

/// Whether a file system was full or failed. Other errors, such as a wrong path, need a fix.
pub fn is_storage_error(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| {
        let error = match (cause.downcast_ref(), cause.downcast_ref()) {
            (Some(CheckpointError::Io(error)), _)
            | (Some(CheckpointError::File { error: FileError::Io(error), .. }), _)
            | (_, Some(ClusterFileError::Read { error, .. }))
            | (_, Some(ClusterFileError::ReadCreation { error, .. }))
            | (_, Some(ClusterFileError::Write { error, .. })) => Some(error),
            _ => cause.downcast_ref(),
        };
        error.is_some_and(|error: &io::Error| {
            // EIO has no kind of its own, and a wrapper keeps only the kind and the text.
            let text = error.to_string();
            OUTAGE_KINDS.contains(&error.kind())
                || OUTAGE_NUMBERS
                    .iter()
                    .any(|&number| text.ends_with(&io::Error::from(number).to_string()))
        })
    })
}

/// Repeats `operation` until it has a result other than a storage error. This keeps the driver, so
/// that the hooks need not run again.
pub fn retry_storage_errors<T>(mut operation: impl FnMut() -> Result<T>) -> Result<T> {
    let mut has_warned = false;
    loop {
        match operation() {
            Err(error) if is_storage_error(&error) => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!("{error:#}; retrying");
                }
                report_outage(format!("{error:#}"));
                thread::sleep(RETRY_DELAY);
            }
            result => return result,
        }
    }
}

/// Makes the verdict `stalled` for a few seconds, so repeat it while the outage lasts.
pub fn report_outage(message: String) {
    *UNREPORTED_OUTAGE.lock().unwrap_or_else(PoisonError::into_inner) = Some(message);
}

/// The reports go through the nodes, since no file may be writable.
pub fn start_outage_reporter(cluster: ClusterFile) -> io::Result<()> {
    let mut client = None;
    let send_reports = move || loop {
        thread::sleep(REPORT_INTERVAL);
        let message = UNREPORTED_OUTAGE.lock().unwrap_or_else(PoisonError::into_inner).take();
        let Some(message) = message else { continue };
        client = client.take().or_else(|| Client::connect_anonymous(&cluster).ok());
        client.iter().for_each(|client| client.report_storage_outage(&message));
    };
    thread::Builder::new().name("seqmail-outages".to_owned()).spawn(send_reports).map(drop)
}

/// Ends a driver in a way that its launcher does not count as a failure.
pub fn exit_after_outage(error: &anyhow::Error) -> ! {
    tracing::warn!("{error:#}; another driver will retry");
    get_standard_error().wait_until_written();
    process::exit(OUTAGE_EXIT_STATUS)
}

const OUTAGE_KINDS: [ErrorKind; 3] =
    [ErrorKind::StorageFull, ErrorKind::QuotaExceeded, ErrorKind::StaleNetworkFileHandle];
const OUTAGE_NUMBERS: [Errno; 4] = [Errno::EIO, Errno::ENOSPC, Errno::EDQUOT, Errno::ESTALE];
const RETRY_DELAY: Duration = Duration::from_millis(250);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_four_error_numbers_are_storage_errors() {
        for number in (-2..130).filter(|number| *number != 0) {
            let expected = OUTAGE_NUMBERS.contains(&Errno::from_raw(number));
            let error = io::Error::from_raw_os_error(number);
            // As the Parquet writer wraps it.
            let wrapped = io::Error::other(format!("cannot write a: External: {error}"));
            for error in [error, wrapped] {
                assert_eq!(is_storage_error(&error.into()), expected, "{number}");
            }
        }
    }
}
