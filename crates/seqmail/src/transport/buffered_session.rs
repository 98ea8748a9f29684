//! A TLS session without a socket, for the tests and `fuzz/`.

use seqmail_core::io::CloseReason;

use super::session::Session;

/// A session with the buffers that a stream keeps for it.
pub struct BufferedSession {
    pub session: Session,
    remainder: Vec<u8>,
    pub response: Vec<u8>,
    pub plaintext: Vec<u8>,
}

impl BufferedSession {
    pub fn new(session: Session) -> Self {
        let mut buffered =
            Self { session, remainder: Vec::new(), response: Vec::new(), plaintext: Vec::new() };
        buffered.handle_read(&[]).expect("a new session accepts empty input");
        buffered
    }

    /// Takes `bytes` as one read from the socket.
    pub fn handle_read(&mut self, bytes: &[u8]) -> Result<(), CloseReason> {
        self.remainder.extend_from_slice(bytes);
        let length = self.session.decrypt(&mut self.remainder, &mut self.response, |data| {
            self.plaintext.extend_from_slice(data);
            Ok(())
        })?;
        self.remainder.drain(..length);
        Ok(())
    }
}
