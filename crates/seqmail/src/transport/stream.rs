//! A connected socket with its TLS session.

use std::io::{self, Read, Write};

use bytes::{Buf, Bytes};
use mio::Token;
use mio::event::Event;
use mio::net::TcpStream;
use seqmail_core::io::{CloseReason, Frame};

use super::CloseOnFork;
use super::framing::{FrameDecoder, FrameList, FrameQueue};
use super::poller::Poller;
use super::records::{MAX_SEALED_BYTES, RECORD_BYTES};
use super::session::Session;
use super::socket_options::configure_socket;

/// The most bytes in one read or write, and so one connection's share of a scheduling round.
/// It holds the largest typical frame.
const BATCH_BYTES: usize = 640 << 10;
/// Holds an incomplete record. Only an oversized handshake message needs more.
const MAX_REMAINDER_BYTES: usize = 2 * RECORD_BYTES;

/// The buffers that one thread's streams share. The caller empties the public ones after each call.
pub struct Scratch {
    ciphertext: Box<[u8]>,
    pub received_frames: FrameList,
    /// Frames whose bytes have all been encrypted.
    pub spent_frames: Vec<Frame>,
}

impl Default for Scratch {
    fn default() -> Self {
        Self {
            ciphertext: vec![0; MAX_REMAINDER_BYTES + BATCH_BYTES].into(),
            received_frames: FrameList::default(),
            spent_frames: Vec::new(),
        }
    }
}

/// What the kernel has reported about a socket.
#[derive(Clone, Copy, Default)]
pub struct Readiness {
    is_readable: bool,
    is_writable: bool,
    has_ended: bool,
}

impl Readiness {
    pub fn merge(&mut self, other: Self) {
        self.is_readable |= other.is_readable;
        self.is_writable |= other.is_writable;
        self.has_ended |= other.has_ended;
    }
}

impl From<&Event> for Readiness {
    fn from(event: &Event) -> Self {
        let has_ended = event.is_read_closed() || event.is_error();
        Self { is_readable: event.is_readable(), is_writable: event.is_writable(), has_ended }
    }
}

pub struct Stream {
    socket: CloseOnFork<TcpStream>,
    session: Session,
    decoder: FrameDecoder,
    /// Received ciphertext that does not complete a record or handshake message.
    remainder: Vec<u8>,
    /// Ciphertext that the socket has not accepted.
    backlog: Bytes,
    is_deferrable: bool,
    has_received: bool,
    is_readable: bool,
    is_writable: bool,
    /// The end of the stream, or an error, waits behind the data and causes no further event.
    is_end_pending: bool,
    /// Reported once the data that arrived earlier is read: it may say why the peer closed.
    write_error: Option<io::Error>,
}

impl Stream {
    pub fn new(socket: CloseOnFork<TcpStream>, mut session: Session) -> Result<Self, CloseReason> {
        configure_socket(&socket).map_err(describe_error)?;
        let mut client_hello = Vec::new();
        session.decrypt(&mut [], &mut client_hello, |_| Ok(()))?;
        Ok(Self {
            socket,
            session,
            decoder: FrameDecoder::default(),
            remainder: Vec::new(),
            backlog: client_hello.into(),
            is_deferrable: false,
            has_received: false,
            is_readable: true,
            is_writable: true,
            is_end_pending: false,
            write_error: None,
        })
    }

    pub fn is_handshaking(&self) -> bool {
        !self.session.is_established()
    }

    /// Whether the peer has sent nothing so far.
    pub fn is_silent(&self) -> bool {
        !self.has_received && !self.is_readable
    }

    pub fn can_read(&self) -> bool {
        self.is_readable
    }

    pub fn can_write(&self, queue: &FrameQueue) -> bool {
        self.is_writable
            && self.write_error.is_none()
            && (!self.backlog.is_empty() || !(queue.is_empty() || self.is_handshaking()))
    }

    pub fn get_unsent_bytes(&self, queue: &FrameQueue) -> usize {
        self.backlog.len() + queue.get_length()
    }

    /// Returns the bytes that wait in the kernel.
    pub fn get_unread_bytes(&self) -> usize {
        rustix::io::ioctl_fionread(&*self.socket).unwrap_or(0) as usize
    }

    pub fn set_deferrable(
        &mut self,
        poller: &Poller,
        token: Token,
        is_deferrable: bool,
    ) -> Result<(), CloseReason> {
        if std::mem::replace(&mut self.is_deferrable, is_deferrable) == is_deferrable {
            return Ok(());
        }
        poller.move_socket(&mut *self.socket, token, is_deferrable).map_err(describe_error)
    }

    pub fn add_readiness(&mut self, readiness: Readiness) {
        self.is_end_pending |= readiness.has_ended;
        self.is_readable |= readiness.is_readable || self.is_end_pending;
        self.is_writable |= readiness.is_writable;
    }

    /// Reads once, and adds the completed frames to `scratch`, also ahead of an error. Returns
    /// whether it has read bytes that end inside a frame or a record.
    pub fn read_batch(&mut self, scratch: &mut Scratch) -> Result<bool, CloseReason> {
        let start = self.remainder.len();
        let length = match self.socket.read(&mut scratch.ciphertext[start..]) {
            Ok(0) => return Err(CloseReason::Failed("the peer closed the connection".into())),
            Ok(length) => length,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(false),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                self.is_readable = false;
                return self.write_error.take().map(describe_error).map_or(Ok(false), Err);
            }
            Err(error) => return Err(describe_error(error)),
        };
        self.has_received = true;
        // A short read has emptied the socket (epoll(7)), so more data causes a new event. A FIN
        // that arrived before the last event does not, but that event reported it.
        self.is_readable = start + length == scratch.ciphertext.len() || self.is_end_pending;

        let input = &mut scratch.ciphertext[..start + length];
        input[..start].copy_from_slice(&self.remainder);
        let (mut response, frames) = (Vec::new(), &mut scratch.received_frames);
        let result = self
            .session
            .decrypt(input, &mut response, |plaintext| self.decoder.decode(plaintext, frames));
        self.decoder.finish_read(frames);
        if !response.is_empty() {
            self.backlog = [&self.backlog[..], &response].concat().into();
        }
        let processed_bytes = result.inspect_err(|_| {
            self.write_backlog(); // Ends with the alert, which tells the peer the reason.
        })?;
        let remainder = &input[processed_bytes..];
        if remainder.len() > MAX_REMAINDER_BYTES {
            return Err(CloseReason::Failed(format!(
                "a TLS handshake message exceeds the limit of {MAX_REMAINDER_BYTES} bytes"
            )));
        }
        self.remainder = remainder.to_vec();
        Ok(!remainder.is_empty() || self.decoder.has_partial_frame())
    }

    /// Writes once, and returns the number of bytes that the socket accepted.
    pub fn write_batch(
        &mut self,
        queue: &mut FrameQueue,
        scratch: &mut Scratch,
    ) -> Result<usize, CloseReason> {
        if !self.backlog.is_empty() {
            return Ok(self.write_backlog());
        }
        let Some(records) = self.session.get_record_layer() else { return Ok(0) };
        const { assert!(MAX_SEALED_BYTES <= MAX_REMAINDER_BYTES) };
        let mut length = 0;
        while length < BATCH_BYTES && !queue.is_empty() {
            let output = &mut scratch.ciphertext[length..];
            length += records.seal_data(output, |plaintext| {
                queue.pop_bytes(plaintext, &mut scratch.spent_frames)
            })?;
        }
        let written_bytes = self.write_socket(&scratch.ciphertext[..length]);
        if written_bytes < length {
            self.backlog = Bytes::copy_from_slice(&scratch.ciphertext[written_bytes..length]);
        }
        Ok(written_bytes)
    }

    fn write_backlog(&mut self) -> usize {
        let mut backlog = std::mem::take(&mut self.backlog);
        let written_bytes = self.write_socket(&backlog);
        if written_bytes < backlog.len() {
            backlog.advance(written_bytes);
            self.backlog = backlog;
        }
        written_bytes
    }

    fn write_socket(&mut self, bytes: &[u8]) -> usize {
        match self.socket.write(bytes) {
            Ok(length) => {
                // A short write has filled the socket, so free space causes a new event.
                self.is_writable = length == bytes.len();
                return length;
            }
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.is_writable = false,
            Err(error) => {
                self.write_error = Some(error);
                self.is_readable = true;
                self.is_end_pending = true;
            }
        }
        0
    }
}

pub fn describe_error(error: io::Error) -> CloseReason {
    CloseReason::Failed(error.to_string())
}
