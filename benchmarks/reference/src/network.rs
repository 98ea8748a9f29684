//! One TCP connection to every other node. Frames are encrypted and decrypted in place.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use mio::{Events, Interest, Poll, Token};

use crate::cipher::Cipher;
use crate::frame::{Frame, HEADER_BYTES, Header, Kind, MAX_BODY_BYTES};

/// How long a peer may take to start.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(120);
const CONNECT_INTERVAL: Duration = Duration::from_millis(20);

pub struct Network {
    pub index: usize,
    /// By peer. `None` for this node.
    links: Vec<Option<Link>>,
    poll: Poll,
    events: Events,
    cipher: Cipher,
    /// With the index of its sender, each frame that is not part of a message.
    pub received_frames: VecDeque<(usize, Frame)>,
    pub sent_bytes: u64,
}

struct Link {
    stream: mio::net::TcpStream,
    output_frames: VecDeque<Frame>,
    /// Of the first of `output_frames`.
    written_bytes: usize,
    input_header: [u8; HEADER_BYTES],
    /// `None` until `input_header` is complete.
    input_frame: Option<Frame>,
    /// Of the current frame, its header included.
    read_bytes: usize,
    sent_count: u64,
    received_count: u64,
    message: Vec<u8>,
    is_message_complete: bool,
}

impl Network {
    /// Dials the nodes before `index`, and accepts those after it.
    pub fn connect(index: usize, addresses: &[String]) -> Result<Self> {
        let listener = TcpListener::bind(&addresses[index])
            .with_context(|| format!("cannot listen on {}", addresses[index]))?;
        listener.set_nonblocking(true)?;
        let mut network = Self {
            index,
            links: addresses.iter().map(|_| None).collect(),
            poll: Poll::new()?,
            events: Events::with_capacity(addresses.len()),
            cipher: Cipher::new(),
            received_frames: VecDeque::new(),
            sent_bytes: 0,
        };
        for (peer, address) in addresses[..index].iter().enumerate() {
            let mut stream = retry_until_timeout(|| TcpStream::connect(address))
                .with_context(|| format!("cannot connect to node {peer} at {address}"))?;
            stream.write_all(&(index as u32).to_le_bytes())?;
            network.add_link(peer, stream)?;
        }
        for missing_count in (1..addresses.len() - index).rev() {
            let (mut stream, address) =
                retry_until_timeout(|| listener.accept()).with_context(|| {
                    format!("{missing_count} nodes did not connect to node {index}")
                })?;
            let mut peer = [0; 4];
            stream.set_read_timeout(Some(CONNECT_TIMEOUT))?;
            stream.read_exact(&mut peer).with_context(|| format!("{address} sent no index"))?;
            let peer = u32::from_le_bytes(peer) as usize;
            let is_expected = peer > index && matches!(network.links.get(peer), Some(None));
            ensure!(is_expected, "{address} has the repeated or invalid --index {peer}");
            network.add_link(peer, stream)?;
        }
        Ok(network)
    }

    pub fn get_node_count(&self) -> usize {
        self.links.len()
    }

    /// Never blocks: what the socket does not take is queued.
    pub fn send_frame(&mut self, peer: usize, mut frame: Frame) -> Result<()> {
        let Some(link) = &mut self.links[peer] else {
            self.received_frames.push_back((peer, frame));
            return Ok(());
        };
        let (header, body) = frame.get_wire_bytes().split_at_mut(HEADER_BYTES);
        self.cipher.seal_body(build_nonce(self.index, peer, &mut link.sent_count), header, body);
        self.sent_bytes += (header.len() + body.len()) as u64;
        link.output_frames.push_back(frame);
        if link.output_frames.len() == 1 {
            link.write_frames().with_context(|| format!("cannot send to node {peer}"))?;
        }
        Ok(())
    }

    /// Waits for a socket, then writes queued frames and adds to `received_frames`.
    pub fn poll_sockets(&mut self, timeout: Option<Duration>) -> Result<()> {
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        for event in &self.events {
            let Token(peer) = event.token();
            let link = self.links[peer].as_mut().expect("each token belongs to a link");
            let describe_failure = || format!("the link to node {peer} failed");
            link.write_frames().with_context(describe_failure)?;
            while event.is_readable()
                && let Some(mut frame) = link.read_frame().with_context(describe_failure)?
            {
                let (header, body) = frame.get_wire_bytes().split_at_mut(HEADER_BYTES);
                let nonce = build_nonce(peer, self.index, &mut link.received_count);
                self.cipher.open_body(nonce, header, body).with_context(describe_failure)?;
                if frame.header.kind == Kind::Message {
                    link.message.extend_from_slice(frame.get_body());
                    link.is_message_complete = frame.header.is_last != 0;
                } else {
                    self.received_frames.push_back((peer, frame));
                }
            }
        }
        Ok(())
    }

    /// `peer` must have taken the previous message.
    pub fn send_message(&mut self, peer: usize, message: &[u8]) -> Result<()> {
        let mut parts = message.chunks(MAX_BODY_BYTES).peekable();
        while let Some(part) = parts.next() {
            let mut frame = Frame::new(Kind::Message, 0);
            frame.append_bytes(part);
            frame.header.is_last = parts.peek().is_none().into();
            self.send_frame(peer, frame)?;
        }
        Ok(())
    }

    pub fn receive_message(&mut self, peer: usize) -> Result<Vec<u8>> {
        loop {
            let link = self.links[peer].as_mut().expect("peer is another node");
            if std::mem::take(&mut link.is_message_complete) {
                return Ok(std::mem::take(&mut link.message));
            }
            self.poll_sockets(None)?;
        }
    }

    /// Keeps writing queued frames until a peer exits, which none does before all have finished.
    pub fn wait_until_closed(&mut self) -> Result<()> {
        loop {
            match self.poll_sockets(None) {
                Err(error) if error.is::<io::Error>() => return Ok(()),
                result => result?,
            }
        }
    }

    fn add_link(&mut self, peer: usize, stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        stream.set_nonblocking(true)?;
        let mut stream = mio::net::TcpStream::from_std(stream);
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(&mut stream, Token(peer), interest)?;
        self.links[peer] = Some(Link {
            stream,
            output_frames: VecDeque::new(),
            written_bytes: 0,
            input_header: [0; HEADER_BYTES],
            input_frame: None,
            read_bytes: 0,
            sent_count: 0,
            received_count: 0,
            message: Vec::new(),
            is_message_complete: false,
        });
        Ok(())
    }
}

impl Link {
    fn write_frames(&mut self) -> io::Result<()> {
        while let Some(frame) = self.output_frames.front_mut() {
            let rest = &frame.get_wire_bytes()[self.written_bytes..];
            match self.stream.write(rest) {
                Ok(byte_count) if byte_count < rest.len() => self.written_bytes += byte_count,
                Ok(_) => {
                    self.written_bytes = 0;
                    self.output_frames.pop_front();
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Returns `None` if the socket has no complete frame.
    fn read_frame(&mut self) -> Result<Option<Frame>> {
        loop {
            let bytes = self.input_frame.as_mut().map(Frame::get_wire_bytes);
            let bytes = bytes.unwrap_or(&mut self.input_header);
            match self.stream.read(&mut bytes[self.read_bytes..]) {
                Ok(0) => return Err(io::Error::from(ErrorKind::UnexpectedEof).into()),
                Ok(byte_count) => self.read_bytes += byte_count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
                Err(error) => return Err(error.into()),
            }
            if self.read_bytes < bytes.len() {
                continue;
            }
            if let Some(frame) = self.input_frame.take() {
                self.read_bytes = 0;
                return Ok(Some(frame));
            }
            let header = bytemuck::checked::try_pod_read_unaligned::<Header>(&self.input_header);
            let header = (header.ok().filter(|it| it.body_bytes as usize <= MAX_BODY_BYTES))
                .ok_or_else(|| anyhow!("the frame header {:?} is invalid", self.input_header))?;
            self.input_frame = Some(Frame::with_header(header));
        }
    }
}

/// A lost, repeated or reordered frame then fails its authentication.
fn build_nonce(source: usize, destination: usize, frame_count: &mut u64) -> [u8; 12] {
    *frame_count += 1;
    let link = (source << 16 | destination) as u32;
    bytemuck::cast([link, *frame_count as u32, (*frame_count >> 32) as u32].map(u32::to_le))
}

fn retry_until_timeout<T>(mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => std::thread::sleep(CONNECT_INTERVAL),
            result => return result,
        }
    }
}
