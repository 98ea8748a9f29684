//! The TLS 1.3 record layer after the handshake (RFC 8446, section 5).
//!
//! rustls allocates and copies each record, so this layer encrypts and decrypts in the caller's
//! buffer instead. rustls still derives every key and nonce. See `journal/design/transport.md`.

use std::mem;

use rustls::client::ClientConnectionData;
use rustls::kernel::KernelConnection;
use rustls::quic::PacketKey;
use rustls::server::ServerConnectionData;
use rustls::{
    AlertDescription, ConnectionTrafficSecrets, ContentType, ExtractedSecrets, HandshakeType,
    Tls13CipherSuite,
};

/// The most plaintext in one record.
pub const RECORD_BYTES: usize = 16 << 10;
/// The most output of one `RecordLayer::seal_data` call: a key update and a full record.
pub const MAX_SEALED_BYTES: usize = 2 * OVERHEAD_BYTES + KEY_UPDATE.len() + RECORD_BYTES;

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
/// The header, the content type and the tag.
const OVERHEAD_BYTES: usize = HEADER_BYTES + 1 + TAG_BYTES;
/// Every encrypted record claims to be application data of TLS 1.2.
const HEADER_PREFIX: [u8; 3] = [23, 3, 3];
/// A `KeyUpdate` message that requests no update in return.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const FATAL_ALERT_LEVEL: u8 = 2;

pub struct RecordLayer {
    key_schedule: KeySchedule,
    suite: &'static Tls13CipherSuite,
    transmit_key: TrafficKey,
    receive_key: TrafficKey,
    /// The peer asked for a key update, which must precede the next application data.
    is_update_requested: bool,
    /// The start of a handshake message that continues in the next record.
    partial_message: Vec<u8>,
}

/// Derives the next traffic secret of either direction.
pub enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

/// After any error, the layer may only seal the alert.
#[derive(Debug, thiserror::Error)]
pub enum RecordError {
    #[error("the peer sent an invalid record ({0:?})")]
    Invalid(AlertDescription),
    /// Includes an alert from the peer.
    #[error(transparent)]
    Tls(#[from] rustls::Error),
}

impl RecordLayer {
    pub fn new(secrets: ExtractedSecrets, key_schedule: KeySchedule) -> Self {
        let suite = match &key_schedule {
            KeySchedule::Client(end) => end.negotiated_cipher_suite(),
            KeySchedule::Server(end) => end.negotiated_cipher_suite(),
        };
        let suite = suite.tls13().expect("only TLS 1.3 is enabled");
        Self {
            key_schedule,
            suite,
            transmit_key: TrafficKey::new(suite, secrets.tx),
            receive_key: TrafficKey::new(suite, secrets.rx),
            is_update_requested: false,
            partial_message: Vec::new(),
        }
    }

    /// Writes one record of application data to `output`, after a key update if one is due, and
    /// returns their length. `output` has at least `MAX_SEALED_BYTES` bytes. `fill` writes the
    /// plaintext to the start of its argument, which has `RECORD_BYTES`, and returns its length.
    pub fn seal_data<E: From<RecordError>>(
        &mut self,
        output: &mut [u8],
        fill: impl FnOnce(&mut [u8]) -> Result<usize, E>,
    ) -> Result<usize, E> {
        let update_bytes = self.seal_due_key_update(output)?;
        let output = &mut output[update_bytes..];
        let length = fill(&mut output[HEADER_BYTES..][..RECORD_BYTES])?;
        Ok(update_bytes + self.seal_in_place(ContentType::ApplicationData, length, output)?)
    }

    /// Writes one record with `content` to `output`, and returns its length.
    pub fn seal_content(
        &mut self,
        content_type: ContentType,
        content: &[u8],
        output: &mut [u8],
    ) -> Result<usize, RecordError> {
        output[HEADER_BYTES..][..content.len()].copy_from_slice(content);
        self.seal_in_place(content_type, content.len(), output)
    }

    /// Appends the record that reports `alert` to `output`.
    pub fn append_alert(&mut self, alert: AlertDescription, output: &mut Vec<u8>) {
        let mut record = [0; OVERHEAD_BYTES + 2];
        let content = [FATAL_ALERT_LEVEL, alert.into()];
        if self.seal_content(ContentType::Alert, &content, &mut record).is_ok() {
            output.extend_from_slice(&record);
        }
    }

    /// Decrypts the first record of `input` in place, if it is complete. Returns its length and its
    /// application data, which is empty for other content.
    pub fn open_record<'a>(
        &mut self,
        input: &'a mut [u8],
    ) -> Result<Option<(usize, &'a [u8])>, RecordError> {
        let Some(record_bytes) = get_record_length(input) else { return Ok(None) };
        if !input.starts_with(&HEADER_PREFIX) {
            return Err(RecordError::Invalid(AlertDescription::UnexpectedMessage));
        }
        // The limit on plaintext includes padding, and every enabled suite has the same tag length.
        if record_bytes > OVERHEAD_BYTES + RECORD_BYTES {
            return Err(RecordError::Invalid(AlertDescription::RecordOverflow));
        }
        let Some(record) = input.get_mut(..record_bytes) else { return Ok(None) };
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        let sequence_number = self.receive_key.take_sequence_number();
        let plaintext = (self.receive_key.cipher.decrypt_in_place(sequence_number, header, body))
            .map_err(|_| RecordError::Invalid(AlertDescription::BadRecordMac))?;

        // Zeros after the content type are padding. A record of only zeros has the invalid type 0.
        let content_bytes = plaintext.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        let content_type = plaintext.get(content_bytes).copied().unwrap_or(0);
        match (ContentType::from(content_type), &plaintext[..content_bytes]) {
            (ContentType::ApplicationData, data) if self.partial_message.is_empty() => {
                Ok(Some((record_bytes, data)))
            }
            (ContentType::Handshake, fragment @ [_, ..]) => {
                self.handle_handshake_fragment(fragment)?;
                Ok(Some((record_bytes, &[])))
            }
            (ContentType::Alert, &[_level, description]) => {
                Err(rustls::Error::AlertReceived(description.into()).into())
            }
            _ => Err(RecordError::Invalid(AlertDescription::UnexpectedMessage)),
        }
    }

    fn seal_in_place(
        &mut self,
        content_type: ContentType,
        content_bytes: usize,
        output: &mut [u8],
    ) -> Result<usize, RecordError> {
        let record = &mut output[..OVERHEAD_BYTES + content_bytes];
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        header[..3].copy_from_slice(&HEADER_PREFIX);
        header[3..].copy_from_slice(&(body.len() as u16).to_be_bytes());
        let (plaintext, tag) = body.split_at_mut(content_bytes + 1);
        plaintext[content_bytes] = content_type.into();
        let sequence_number = self.transmit_key.take_sequence_number();
        let cipher = &self.transmit_key.cipher;
        tag.copy_from_slice(cipher.encrypt_in_place(sequence_number, header, plaintext)?.as_ref());
        Ok(record.len())
    }

    fn seal_due_key_update(&mut self, output: &mut [u8]) -> Result<usize, RecordError> {
        // A key's last record is kept for the update, or for an alert.
        let is_key_exhausted =
            self.transmit_key.sequence_number + 1 >= self.suite.common.confidentiality_limit;
        if !mem::take(&mut self.is_update_requested) && !is_key_exhausted {
            return Ok(0);
        }
        let length = self.seal_content(ContentType::Handshake, &KEY_UPDATE, output)?;
        let secrets = match &mut self.key_schedule {
            KeySchedule::Client(end) => end.update_tx_secret()?,
            KeySchedule::Server(end) => end.update_tx_secret()?,
        };
        self.transmit_key = TrafficKey::new(self.suite, secrets);
        Ok(length)
    }

    fn handle_handshake_fragment(&mut self, fragment: &[u8]) -> Result<(), RecordError> {
        let messages = [&mem::take(&mut self.partial_message), fragment].concat();
        let mut remainder = &messages[..];
        while let [message_type, high, middle, low, ref tail @ ..] = *remainder {
            let length = u32::from_be_bytes([0, high, middle, low]) as usize;
            if length > RECORD_BYTES {
                return Err(RecordError::Invalid(AlertDescription::DecodeError));
            }
            let Some((body, tail)) = tail.split_at_checked(length) else { break };
            match (HandshakeType::from(message_type), &self.key_schedule) {
                // Sessions are never resumed.
                (HandshakeType::NewSessionTicket, KeySchedule::Client(_)) => {}
                // A key update must end its record.
                (HandshakeType::KeyUpdate, _) if tail.is_empty() => self.handle_key_update(body)?,
                _ => return Err(RecordError::Invalid(AlertDescription::UnexpectedMessage)),
            }
            remainder = tail;
        }
        self.partial_message = remainder.to_vec();
        Ok(())
    }

    fn handle_key_update(&mut self, body: &[u8]) -> Result<(), RecordError> {
        self.is_update_requested |= match body {
            [0] => false,
            [1] => true,
            [_] => return Err(RecordError::Invalid(AlertDescription::IllegalParameter)),
            _ => return Err(RecordError::Invalid(AlertDescription::DecodeError)),
        };
        let secrets = match &mut self.key_schedule {
            KeySchedule::Client(end) => end.update_rx_secret()?,
            KeySchedule::Server(end) => end.update_rx_secret()?,
        };
        self.receive_key = TrafficKey::new(self.suite, secrets);
        Ok(())
    }
}

/// The length, header included, of the first record of `input`, if its header is complete.
pub fn get_record_length(input: &[u8]) -> Option<usize> {
    let &[.., high, low] = input.first_chunk::<HEADER_BYTES>()?;
    Some(HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])))
}

struct TrafficKey {
    /// QUIC protects a packet exactly as TLS does a record (RFC 9001, section 5.3): the nonce is
    /// the IV XOR the number, and the header is the associated data. This is the only interface of
    /// rustls that encrypts in place, and it covers both cipher libraries.
    cipher: Box<dyn PacketKey>,
    sequence_number: u64,
}

impl TrafficKey {
    fn new(
        suite: &Tls13CipherSuite,
        (sequence_number, secrets): (u64, ConnectionTrafficSecrets),
    ) -> Self {
        use ConnectionTrafficSecrets::{Aes128Gcm, Aes256Gcm, Chacha20Poly1305};
        let (Aes128Gcm { key, iv } | Aes256Gcm { key, iv } | Chacha20Poly1305 { key, iv }) =
            secrets
        else {
            unreachable!("{suite:?} is not enabled")
        };
        let algorithm = suite.quic.expect("every enabled suite supports QUIC");
        Self { cipher: algorithm.packet_key(key, iv), sequence_number }
    }

    fn take_sequence_number(&mut self) -> u64 {
        let next = self.sequence_number.checked_add(1).expect("fewer than 2^64 records");
        mem::replace(&mut self.sequence_number, next)
    }
}
