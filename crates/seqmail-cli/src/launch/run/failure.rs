//! The error of a recorded call, which the next driver returns again.

use std::io::{self, ErrorKind};
use std::time::Duration;

use anyhow::anyhow;
use seqmail::ClientError;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Failure {
    /// Innermost first.
    contexts: Vec<String>,
    cause: Cause,
}

#[derive(Serialize, Deserialize)]
enum Cause {
    Message(String),
    Timeout {
        operation: String,
        timeout: Duration,
        cause: String,
    },
    OsError(i32),
    /// With an index into `ERROR_KINDS`.
    Io(usize, String),
}

/// Stored by index, so only append.
const ERROR_KINDS: [ErrorKind; 39] = [
    ErrorKind::Other,
    ErrorKind::TimedOut,
    ErrorKind::WouldBlock,
    ErrorKind::Interrupted,
    ErrorKind::UnexpectedEof,
    ErrorKind::InvalidData,
    ErrorKind::InvalidInput,
    ErrorKind::NotFound,
    ErrorKind::PermissionDenied,
    ErrorKind::ConnectionRefused,
    ErrorKind::ConnectionReset,
    ErrorKind::BrokenPipe,
    ErrorKind::HostUnreachable,
    ErrorKind::NetworkUnreachable,
    ErrorKind::ConnectionAborted,
    ErrorKind::NotConnected,
    ErrorKind::AddrInUse,
    ErrorKind::AddrNotAvailable,
    ErrorKind::NetworkDown,
    ErrorKind::AlreadyExists,
    ErrorKind::NotADirectory,
    ErrorKind::IsADirectory,
    ErrorKind::DirectoryNotEmpty,
    ErrorKind::ReadOnlyFilesystem,
    ErrorKind::StaleNetworkFileHandle,
    ErrorKind::WriteZero,
    ErrorKind::StorageFull,
    ErrorKind::NotSeekable,
    ErrorKind::QuotaExceeded,
    ErrorKind::FileTooLarge,
    ErrorKind::ResourceBusy,
    ErrorKind::ExecutableFileBusy,
    ErrorKind::Deadlock,
    ErrorKind::CrossesDevices,
    ErrorKind::TooManyLinks,
    ErrorKind::InvalidFilename,
    ErrorKind::ArgumentListTooLong,
    ErrorKind::Unsupported,
    ErrorKind::OutOfMemory,
];

pub fn encode_failure(error: &anyhow::Error) -> Vec<u8> {
    let root = error.root_cause();
    let cause = match (root.downcast_ref(), root.downcast_ref::<io::Error>()) {
        (Some(ClientError::Timeout { operation, timeout, cause }), _) => {
            let (operation, cause) = ((*operation).to_owned(), cause.clone());
            Cause::Timeout { operation, timeout: *timeout, cause }
        }
        (_, Some(error)) => {
            let index = ERROR_KINDS.iter().position(|kind| *kind == error.kind()).unwrap_or(0);
            error.raw_os_error().map_or_else(|| Cause::Io(index, error.to_string()), Cause::OsError)
        }
        _ => Cause::Message(root.to_string()),
    };
    let contexts = error.chain().rev().skip(1).map(ToString::to_string).collect();
    postcard::to_stdvec(&Failure { contexts, cause }).expect("a failure can be encoded")
}

/// Returns what the next driver gets for `error`, so that the first one takes the same branch.
pub fn convert_to_stored_failure(error: anyhow::Error) -> anyhow::Error {
    decode_failure(&encode_failure(&error))
}

pub fn decode_failure(bytes: &[u8]) -> anyhow::Error {
    let Ok(Failure { contexts, cause }) = postcard::from_bytes(bytes) else {
        return anyhow!("a recorded failure is invalid");
    };
    let error = match cause {
        Cause::Message(message) => anyhow!(message),
        Cause::Timeout { operation, timeout, cause } => {
            ClientError::Timeout { operation: operation.leak(), timeout, cause }.into()
        }
        Cause::OsError(number) => io::Error::from_raw_os_error(number).into(),
        Cause::Io(index, message) => {
            io::Error::new(*ERROR_KINDS.get(index).unwrap_or(&ErrorKind::Other), message).into()
        }
    };
    contexts.into_iter().fold(error, anyhow::Error::context)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failure_keeps_its_messages_and_the_type_of_a_timeout() {
        let timeout =
            ClientError::Timeout { operation: "read", timeout: Duration::ZERO, cause: "a".into() };
        let errors = [
            anyhow!("a"),
            timeout.into(),
            io::Error::from_raw_os_error(2).into(),
            io::Error::new(ErrorKind::TimedOut, "a").into(),
            io::Error::new(ErrorKind::NotConnected, "a").into(),
            io::Error::from(ErrorKind::OutOfMemory).into(),
        ];
        let describe = |error: &anyhow::Error| {
            let kind = error.downcast_ref().map(io::Error::kind);
            (format!("{error:#}"), error.downcast_ref::<ClientError>().cloned(), kind)
        };
        for error in errors.map(|error| error.context("b").context("c")) {
            assert_eq!(describe(&decode_failure(&encode_failure(&error))), describe(&error));
        }
    }
}
