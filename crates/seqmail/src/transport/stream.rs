//! A connected socket with its TLS session.

use std::io::{self, Write};
use std::os::fd::AsRawFd;

use bytes::{Buf, Bytes};
use mio::Registry;
use mio::net::TcpStream;
use seqmail_core::io::CloseReason;

use super::framing::{FrameDecoder, FrameQueue};
use super::ring::{Operation, Ring};
use super::tls::{RECORD_BYTES, Session, get_ciphertext_bound};

/// The most bytes in one read or write, and so one connection's share of a scheduling round.
/// It holds the largest typical frame.
const BATCH_BYTES: usize = 640 << 10;
/// The kernel accepts no more bytes while this many are unsent, which bounds a new frame's wait.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 256 << 10;
/// Holds an incomplete record. Only an oversized handshake message needs more.
pub const MAX_REMAINDER_BYTES: usize = 2 * RECORD_BYTES;
pub const BUFFER_BYTES: usize = MAX_REMAINDER_BYTES + BATCH_BYTES;

pub struct Stream {
    socket: TcpStream,
    session: Session,
    decoder: FrameDecoder,
    /// Received ciphertext that does not complete a record or handshake message.
    remainder: Vec<u8>,
    /// Ciphertext that the socket has not accepted.
    backlog: Bytes,
    /// A completed receive that has not been decrypted.
    received: Option<(Box<[u8]>, io::Result<usize>)>,
    is_receiving: bool,
    is_sending: bool,
    /// Reported once the data that arrived earlier is read: it may say why the peer closed.
    write_error: Option<io::Error>,
}

impl Stream {
    pub fn new(
        mut socket: TcpStream,
        mut session: Session,
        registry: &Registry,
    ) -> Result<Self, CloseReason> {
        registry.deregister(&mut socket).map_err(describe_error)?;
        socket.set_nodelay(true).map_err(describe_error)?;
        // Some sandboxed kernels lack the option, and it affects only latency.
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
        let mut client_hello = Vec::new();
        session.decrypt(&mut [], &mut client_hello, |_| Ok(()))?;
        Ok(Self {
            socket,
            session,
            decoder: FrameDecoder::default(),
            remainder: Vec::new(),
            backlog: client_hello.into(),
            received: None,
            is_receiving: false,
            is_sending: false,
            write_error: None,
        })
    }

    pub fn is_handshaking(&self) -> bool {
        self.session.is_handshaking()
    }

    pub fn can_read(&self) -> bool {
        !self.is_receiving
    }

    pub fn can_write(&self, queue: &FrameQueue) -> bool {
        !self.is_sending
            && self.write_error.is_none()
            && (!self.backlog.is_empty() || !(queue.is_empty() || self.is_handshaking()))
    }

    /// Returns the number of bytes that the socket accepted.
    pub fn handle_completion(
        &mut self,
        operation: Operation,
        result: io::Result<usize>,
        ring: &mut Ring,
    ) -> usize {
        let Some(length) = operation.send_length else {
            (self.received, self.is_receiving) = (Some((operation.buffer, result)), false);
            return 0;
        };
        self.is_sending = false;
        let written_bytes = self.handle_write_result(result);
        if written_bytes < length {
            self.backlog =
                [&operation.buffer[written_bytes..length], &self.backlog].concat().into();
        }
        ring.release_buffer(operation.buffer);
        written_bytes
    }

    /// Appends the frames of the completed receive to `frames`, also ahead of an error, and queues
    /// the next receive.
    pub fn read_batch(
        &mut self,
        index: usize,
        ring: &mut Ring,
        frames: &mut Vec<Bytes>,
    ) -> Result<(), CloseReason> {
        if self.is_receiving {
            return Ok(());
        }
        let buffer = match self.received.take() {
            None => ring.take_buffer(),
            Some((mut buffer, Ok(length @ 1..))) => {
                let start = MAX_REMAINDER_BYTES - self.remainder.len();
                self.decrypt_input(&mut buffer[start..MAX_REMAINDER_BYTES + length], frames)?;
                buffer
            }
            Some((_, Ok(_))) => {
                let closed = || CloseReason::Failed("the peer closed the connection".into());
                return Err(self.write_error.take().map_or_else(closed, describe_error));
            }
            Some((buffer, Err(error))) if is_transient(&error) => buffer,
            Some((_, Err(error))) => return Err(describe_error(error)),
        };
        self.is_receiving = true;
        ring.queue_receive(index, self.socket.as_raw_fd(), buffer);
        Ok(())
    }

    /// `input` starts with room for the remainder.
    fn decrypt_input(
        &mut self,
        input: &mut [u8],
        frames: &mut Vec<Bytes>,
    ) -> Result<(), CloseReason> {
        input[..self.remainder.len()].copy_from_slice(&self.remainder);
        let mut response = Vec::new();
        let result = self
            .session
            .decrypt(input, &mut response, |plaintext| self.decoder.decode(plaintext, frames));
        if !response.is_empty() {
            self.backlog = [&self.backlog[..], &response].concat().into();
        }
        let processed_bytes = result.inspect_err(|_| {
            if !self.is_sending {
                // Ends with the alert, which tells the peer the reason.
                let _ = self.socket.write(&self.backlog);
            }
        })?;
        let remainder = &input[processed_bytes..];
        if remainder.len() > MAX_REMAINDER_BYTES {
            return Err(CloseReason::Failed(format!(
                "a TLS handshake message exceeds the limit of {MAX_REMAINDER_BYTES} bytes"
            )));
        }
        self.remainder = remainder.to_vec();
        Ok(())
    }

    /// Queues one send.
    pub fn write_batch(
        &mut self,
        index: usize,
        queue: &mut FrameQueue,
        plaintext: &mut Vec<u8>,
        ring: &mut Ring,
    ) -> Result<(), CloseReason> {
        let mut buffer = ring.take_buffer();
        let length = self.fill_buffer(queue, plaintext, &mut buffer)?;
        self.is_sending = true;
        ring.queue_send(index, self.socket.as_raw_fd(), buffer, length);
        Ok(())
    }

    /// Writes what the socket takes without blocking, and returns its length.
    pub fn write_before_close(
        &mut self,
        queue: &mut FrameQueue,
        plaintext: &mut Vec<u8>,
        ring: &mut Ring,
    ) -> usize {
        let (mut buffer, mut total_bytes) = (ring.take_buffer(), 0);
        while self.can_write(queue)
            && let Ok(length) = self.fill_buffer(queue, plaintext, &mut buffer)
        {
            let written_bytes = self.socket.write(&buffer[..length]).unwrap_or(0);
            total_bytes += written_bytes;
            if written_bytes < length {
                break;
            }
        }
        ring.release_buffer(buffer);
        total_bytes
    }

    fn fill_buffer(
        &mut self,
        queue: &mut FrameQueue,
        plaintext: &mut Vec<u8>,
        buffer: &mut [u8],
    ) -> Result<usize, CloseReason> {
        if !self.backlog.is_empty() {
            let length = self.backlog.len().min(buffer.len());
            self.backlog.copy_to_slice(&mut buffer[..length]);
            return Ok(length);
        }
        const {
            assert!(
                get_ciphertext_bound(BATCH_BYTES + RECORD_BYTES)
                    <= BATCH_BYTES + MAX_REMAINDER_BYTES
            )
        };
        let mut length = 0;
        while length < BATCH_BYTES && !queue.is_empty() {
            let max_bytes = (BATCH_BYTES - length).next_multiple_of(RECORD_BYTES);
            length += queue.pop_chunk(max_bytes, plaintext, |chunk| {
                self.session.encrypt(chunk, &mut self.remainder, &mut buffer[length..])
            })?;
        }
        Ok(length)
    }

    /// A socket that fails a write also ends its outstanding receive.
    fn handle_write_result(&mut self, result: io::Result<usize>) -> usize {
        result.unwrap_or_else(|error| {
            self.write_error = Some(error).filter(|error| !is_transient(error));
            0
        })
    }
}

/// The kernel cancels the operations of a thread that exits.
fn is_transient(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EINTR | libc::EAGAIN | libc::ECANCELED))
}

pub fn describe_error(error: io::Error) -> CloseReason {
    CloseReason::Failed(error.to_string())
}
