//! One end of a TLS connection, over caller-owned buffers: rustls for the handshake, then
//! `RecordLayer`.

use std::mem;

use rustls::AlertDescription;
use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};
use seqmail_core::io::CloseReason;

use super::records::{KeySchedule, RecordError, RecordLayer, get_record_length};

pub enum Session {
    Handshaking(Box<Handshake>),
    Established(Box<RecordLayer>),
    Failed,
}

impl Session {
    pub fn new(connection: HandshakeConnection) -> Self {
        Self::Handshaking(Handshake { connection, offered_bytes: 0 }.into())
    }

    /// `None` until the handshake is complete, and after an error.
    pub fn get_record_layer(&mut self) -> Option<&mut RecordLayer> {
        match self {
            Self::Established(records) => Some(records),
            _ => None,
        }
    }

    pub fn is_established(&self) -> bool {
        matches!(self, Self::Established(_))
    }

    /// Decrypts the complete records of `input` in place and passes their plaintext to `consume`.
    /// Appends handshake messages to `output`, and after an error the alert that reports it.
    ///
    /// Returns the length of the processed prefix. The next `input` must start with the remainder.
    pub fn decrypt(
        &mut self,
        input: &mut [u8],
        output: &mut Vec<u8>,
        mut consume: impl FnMut(&[u8]) -> Result<(), CloseReason>,
    ) -> Result<usize, CloseReason> {
        let mut offset = 0;
        // Every error leaves the session failed.
        let mut records = match mem::replace(self, Self::Failed) {
            Self::Established(records) => records,
            Self::Handshaking(mut handshake) => {
                offset = handshake.process_input(input, output)?;
                if !handshake.is_complete() {
                    *self = Self::Handshaking(handshake);
                    return Ok(offset);
                }
                handshake.into_record_layer().map_err(classify_error)?.into()
            }
            Self::Failed => return Err(describe_failure("the session has already failed")),
        };
        while let Some((record_bytes, data)) =
            records.open_record(&mut input[offset..]).inspect_err(|error| {
                if let &RecordError::Invalid(alert) = error {
                    records.append_alert(alert, output);
                }
            })?
        {
            consume(data)?;
            offset += record_bytes;
        }
        *self = Self::Established(records);
        Ok(offset)
    }
}

pub enum HandshakeConnection {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

pub struct Handshake {
    connection: HandshakeConnection,
    /// The whole records at the start of the unprocessed input that rustls has already seen. It
    /// reassembles a fragmented message there, which overwrites their headers.
    offered_bytes: usize,
}

impl Handshake {
    /// Passes one record at a time, so that rustls reads nothing past the end of the handshake.
    fn process_input(
        &mut self,
        input: &mut [u8],
        output: &mut Vec<u8>,
    ) -> Result<usize, CloseReason> {
        let mut offset = 0;
        while !self.is_complete() {
            let start = offset + self.offered_bytes;
            let end = get_record_length(&input[start..])
                .map(|record_bytes| start + record_bytes)
                .filter(|&end| end <= input.len());
            // Without a complete record, rustls still checks the header, and starts a client.
            let input_end = end.unwrap_or(input.len());
            offset += self.process_records(&mut input[offset..input_end], output)?;
            self.offered_bytes = end.unwrap_or(start).saturating_sub(offset);
            if end.is_none() {
                break;
            }
        }
        Ok(offset)
    }

    fn process_records(
        &mut self,
        input: &mut [u8],
        output: &mut Vec<u8>,
    ) -> Result<usize, CloseReason> {
        let mut offset = 0;
        loop {
            let step = self.run_step(&mut input[offset..], output).inspect_err(|_| {
                // With the alert queued, rustls returns it before it looks at the input.
                if self.get_state().wants_write() {
                    let _ = self.run_step(&mut [], output);
                }
            })?;
            offset += step.discard;
            if step.is_idle {
                return Ok(offset);
            }
        }
    }

    fn run_step(&mut self, input: &mut [u8], output: &mut Vec<u8>) -> Result<Step, CloseReason> {
        match &mut self.connection {
            HandshakeConnection::Client(end) => {
                handle_status(end.process_tls_records(input), output)
            }
            HandshakeConnection::Server(end) => {
                handle_status(end.process_tls_records(input), output)
            }
        }
    }

    fn is_complete(&self) -> bool {
        !self.get_state().is_handshaking()
    }

    fn get_state(&self) -> &rustls::CommonState {
        match &self.connection {
            HandshakeConnection::Client(end) => end,
            HandshakeConnection::Server(end) => end,
        }
    }

    fn into_record_layer(self) -> Result<RecordLayer, rustls::Error> {
        Ok(match self.connection {
            HandshakeConnection::Client(end) => {
                let (secrets, end) = end.dangerous_into_kernel_connection()?;
                RecordLayer::new(secrets, KeySchedule::Client(end))
            }
            HandshakeConnection::Server(end) => {
                let (secrets, end) = end.dangerous_into_kernel_connection()?;
                RecordLayer::new(secrets, KeySchedule::Server(end))
            }
        })
    }
}

impl From<RecordError> for CloseReason {
    fn from(error: RecordError) -> Self {
        match error {
            RecordError::Invalid(_) => describe_failure(error),
            RecordError::Tls(error) => classify_error(error),
        }
    }
}

pub fn classify_error(error: rustls::Error) -> CloseReason {
    use AlertDescription::{BadCertificate, CertificateRequired, DecryptError, UnknownCA};
    // The `DecryptError` alert reports a bad handshake signature. Corruption is `BadRecordMac`.
    match error {
        rustls::Error::InvalidCertificate(_)
        | rustls::Error::NoCertificatesPresented
        | rustls::Error::AlertReceived(
            BadCertificate | CertificateRequired | DecryptError | UnknownCA,
        ) => {
            CloseReason::Unauthenticated(format!("the peer uses a different cluster key ({error})"))
        }
        _ => describe_failure(error),
    }
}

struct Step {
    /// The number of input bytes that rustls has finished with.
    discard: usize,
    /// No progress is possible without more input.
    is_idle: bool,
}

fn handle_status<Data>(
    status: UnbufferedStatus<'_, '_, Data>,
    output: &mut Vec<u8>,
) -> Result<Step, CloseReason> {
    let mut step = Step { discard: status.discard, is_idle: false };
    match status.state.map_err(classify_error)? {
        ConnectionState::EncodeTlsData(mut data) => {
            let start = output.len();
            // An empty buffer makes rustls report the size that it needs.
            if let Err(EncodeError::InsufficientSize(error)) = data.encode(&mut []) {
                output.resize(start + error.required_size, 0);
            }
            data.encode(&mut output[start..]).map_err(describe_failure)?;
        }
        ConnectionState::TransmitTlsData(data) => data.done(),
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => step.is_idle = true,
        state => {
            return Err(describe_failure(format_args!("the peer ended the handshake ({state:?})")));
        }
    }
    Ok(step)
}

fn describe_failure(error: impl std::fmt::Display) -> CloseReason {
    CloseReason::Failed(format!("TLS error: {error}"))
}
