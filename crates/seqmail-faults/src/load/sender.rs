//! The pipelining client.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};
use std::{mem, thread};

use anyhow::{Result, bail};
use seqmail::{ClientError, ClusterFile, PendingSend, SessionError};

use super::roles::is_stopping;
use super::session::{CALL_TIMEOUT, Session, connect_client};
use crate::history::Outcome;
use crate::worker::{Message, choose_slow_worker, choose_worker, generate_nonce};

pub struct Sender<'a> {
    session: Session<'a>,
    rate: u32,
    /// The unresolved sends to each worker, whose outcomes are recorded in send order.
    queues: BTreeMap<u64, VecDeque<Unresolved>>,
    unresolved_bytes: usize,
}

impl<'a> Sender<'a> {
    pub fn new(session: Session<'a>, rate: u32) -> Self {
        Self { session, rate, queues: BTreeMap::new(), unresolved_bytes: 0 }
    }

    /// With `fencing`, it now and then connects to that cluster again under that name.
    pub fn run(mut self, fencing: Option<(&ClusterFile, &str)>) -> Result<()> {
        let mut last_tick = Instant::now();
        while !is_stopping() {
            thread::sleep(TICK_INTERVAL);
            let elapsed = mem::replace(&mut last_tick, Instant::now()).elapsed();
            let elapsed_s = elapsed.as_secs_f64().min(0.1);
            self.record_outcomes()?;
            if !self.session.receive_messages(Duration::ZERO)?.is_empty() && fastrand::bool() {
                self.session.acknowledge_messages(fastrand::u32(..64) == 0)?;
            }
            let count = (f64::from(self.rate) * elapsed_s + fastrand::f64()) as usize;
            self.start_sends((0..count).map(|_| draw_send()))?;
            if fastrand::f64() < elapsed_s / MEAN_BURST_INTERVAL_S {
                let key = choose_slow_worker();
                self.start_sends((0..BURST_COUNT).map(|_| (key, 0, 1500)))?;
            }
            if let Some((cluster, name)) = fencing
                && fastrand::f64() < elapsed_s / MEAN_FENCING_INTERVAL_S
            {
                self.fence_session(cluster, name)?;
            }
        }
        while !self.queues.is_empty() {
            thread::sleep(TICK_INTERVAL);
            self.record_outcomes()?;
        }
        Ok(())
    }

    /// Takes the key, hop count and padding bytes of each send. Skips those beyond the window.
    fn start_sends(&mut self, sends: impl Iterator<Item = (u64, u8, usize)>) -> Result<()> {
        let (mut messages, mut sizes) = (Vec::new(), Vec::new());
        for (key, hop_count, padding_bytes) in sends {
            let size = padding_bytes + SEND_OVERHEAD_BYTES;
            if self.unresolved_bytes + size <= WINDOW_BYTES {
                self.unresolved_bytes += size;
                let needs_reply = fastrand::u32(..4) == 0;
                let message = Message::new(generate_nonce(), hop_count, needs_reply, padding_bytes);
                messages.push((key, message));
                sizes.push(size);
            }
        }
        let sends = self.session.start_sends(&messages)?;
        for (((key, message), send), size) in messages.into_iter().zip(sends).zip(sizes) {
            let deadline = Some(Instant::now() + CALL_TIMEOUT);
            let unresolved = Unresolved { nonce: message.nonce, send, size, deadline };
            self.queues.entry(key).or_default().push_back(unresolved);
        }
        Ok(())
    }

    fn record_outcomes(&mut self) -> Result<()> {
        let now = Instant::now();
        for (&key, queue) in &mut self.queues {
            while let Some(first) = queue.front_mut()
                && (first.send.is_resolved() || first.deadline.take_if(|end| *end <= now).is_some())
            {
                let result = first.send.wait_timeout(Duration::ZERO);
                if self.session.record_outcome(key, first.nonce, result)? != Outcome::Unknown {
                    self.unresolved_bytes -= first.size;
                    queue.pop_front();
                }
            }
        }
        self.queues.retain(|_, queue| !queue.is_empty());
        Ok(())
    }

    /// The sends that the old session starts after the new one has connected must not arrive.
    fn fence_session(&mut self, cluster: &ClusterFile, name: &str) -> Result<()> {
        let (client, connected) = connect_client(cluster, name, None)?;
        self.start_sends((0..4).map(|_| draw_send()))?;
        let deadline = Instant::now() + CALL_TIMEOUT;
        for (key, queue) in mem::take(&mut self.queues) {
            for Unresolved { nonce, send, .. } in queue {
                let result = send.wait_timeout(deadline.saturating_duration_since(Instant::now()));
                match self.session.record_outcome(key, nonce, result) {
                    Ok(_) | Err(ClientError::Session(SessionError::Fenced { .. })) => {}
                    Err(error) => bail!(error),
                }
            }
        }
        self.session.writer.append(connected);
        (self.session.client, self.session.last_number, self.unresolved_bytes) = (client, 0, 0);
        Ok(())
    }
}

const TICK_INTERVAL: Duration = Duration::from_millis(5);
/// Below the client's own limit, at which `start_send` would block.
const WINDOW_BYTES: usize = 6 << 20;
const SEND_OVERHEAD_BYTES: usize = 256;
/// Four seconds of a slow worker's time, which overflows its backlog.
const BURST_COUNT: usize = 400;
const MEAN_BURST_INTERVAL_S: f64 = 6.0;
const MEAN_FENCING_INTERVAL_S: f64 = 4.0;

struct Unresolved {
    nonce: u64,
    send: PendingSend,
    size: usize,
    /// When to record the outcome as unknown. `None` once that has been done.
    deadline: Option<Instant>,
}

/// Returns a key, a hop count and a number of padding bytes.
fn draw_send() -> (u64, u8, usize) {
    match fastrand::u32(..10_000) {
        0 => (choose_worker(), 1, fastrand::usize(..1 << 20)),
        1..20 => (choose_worker(), 1, fastrand::usize(..32 << 10)),
        20..220 => (choose_slow_worker(), 0, 200),
        _ => (choose_worker(), fastrand::u8(1..=2), fastrand::usize(..400)),
    }
}
