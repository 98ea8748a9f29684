//! Client calls that record themselves.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use seqmail::{
    ActorId, Address, Client, ClientError, ClusterFile, PendingSend, Received, SendFailure,
};

use crate::history::{HistoryWriter, Outcome, Record, read_clock_us};
use crate::worker::{Message, Output, Worker, build_app, generate_nonce};

/// Shorter than many failovers, so that calls time out and their outcomes are unknown at first.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Session<'a> {
    pub client: Client,
    pub writer: &'a mut HistoryWriter,
    /// The number of the last message that `receive_messages` recorded.
    pub last_number: u64,
}

impl<'a> Session<'a> {
    pub fn connect(
        cluster: &ClusterFile,
        name: &str,
        writer: &'a mut HistoryWriter,
        deadline: Option<Instant>,
    ) -> Result<Self> {
        let (client, record) = connect_client(cluster, name, deadline)?;
        writer.append(record);
        Ok(Self { client, writer, last_number: 0 })
    }

    pub fn start_sends(&mut self, sends: &[(u64, Message)]) -> Result<Vec<PendingSend>> {
        for (key, message) in sends {
            self.writer.append(Record::SendStarted { key: *key, nonce: message.nonce });
        }
        self.writer.flush()?;
        let start_send = |(key, message): &(u64, Message)| {
            self.client.start_send(Address::<Worker>::new(*key), message)
        };
        Ok(sends.iter().map(start_send).collect())
    }

    /// Fails if the session has ended.
    pub fn record_outcome(
        &mut self,
        key: u64,
        nonce: u64,
        result: Result<(), SendFailure>,
    ) -> Result<Outcome, ClientError> {
        let (outcome, error) = match result {
            Ok(()) => (Outcome::Accepted, None),
            Err(SendFailure::Refused(_)) => (Outcome::Refused, None),
            Err(SendFailure::NotSent(error)) => (Outcome::Refused, Some(error)),
            Err(SendFailure::Unknown(_, ClientError::Timeout { .. })) => (Outcome::Unknown, None),
            Err(SendFailure::Unknown(_, error)) => (Outcome::Unknown, Some(error)),
        };
        self.writer.append(Record::SendEnded { key, nonce, outcome });
        error.map_or(Ok(outcome), Err)
    }

    /// Waits for an outcome other than `Unknown`.
    pub fn resolve_send(
        &mut self,
        key: u64,
        nonce: u64,
        send: &PendingSend,
        deadline: Option<Instant>,
    ) -> Result<Outcome> {
        loop {
            let outcome = self.record_outcome(key, nonce, send.wait())?;
            if outcome != Outcome::Unknown {
                return Ok(outcome);
            }
            ensure!(is_before(deadline), "a send to worker {key} has no outcome");
        }
    }

    /// Sends messages that ask for a reply until one is accepted, and returns its nonce.
    pub fn send_probe(&mut self, key: u64, deadline: Option<Instant>) -> Result<u64> {
        loop {
            let nonce = generate_nonce();
            let sends = self.start_sends(&[(key, Message::new(nonce, 0, true, 0))])?;
            if self.resolve_send(key, nonce, &sends[0], deadline)? == Outcome::Accepted {
                return Ok(nonce);
            }
            ensure!(is_before(deadline), "every send to worker {key} is refused");
            thread::sleep(Duration::from_millis(10));
        }
    }

    /// Records and returns the messages that are waiting, or the first ones within `timeout`.
    pub fn receive_messages(&mut self, timeout: Duration) -> Result<Vec<Output>> {
        let mut outputs = Vec::new();
        while outputs.len() < 10_000
            && let timeout = if outputs.is_empty() { timeout } else { Duration::ZERO }
            && let Some(received) = self.client.receive_timeout(timeout)?
        {
            self.last_number = received.number;
            outputs.push(self.record_message(&received, None)?);
        }
        Ok(outputs)
    }

    pub fn record_message(
        &mut self,
        received: &Received,
        request_nonce: Option<u64>,
    ) -> Result<Output> {
        let (number, sender) = (received.number, received.sender);
        let output: Output = received.decode::<Output>()?;
        let record = Record::Received { number, sender, output: output.clone(), request_nonce };
        self.writer.append(record);
        Ok(output)
    }

    /// Acknowledges everything received, and waits for the commit if `should_wait`.
    pub fn acknowledge_messages(&mut self, should_wait: bool) -> Result<()> {
        let number = self.last_number;
        if number == 0 {
            return Ok(());
        }
        self.writer.append(Record::AcknowledgeStarted { number });
        self.writer.flush()?;
        if !should_wait {
            return Ok(self.client.start_acknowledge(number)?);
        }
        match self.client.acknowledge(number) {
            Ok(()) => self.writer.append(Record::Acknowledged { number }),
            Err(ClientError::Timeout { .. }) => {}
            Err(error) => bail!(error),
        }
        Ok(())
    }
}

/// Returns the client and its `Connected` record.
pub fn connect_client(
    cluster: &ClusterFile,
    name: &str,
    deadline: Option<Instant>,
) -> Result<(Client, Record)> {
    let app = build_app();
    let client = retry_until(deadline, || Client::connect(cluster, &app, name))?;
    let counts = retry_until(deadline, || client.get_pair_counts(ActorId::for_client(name)))?;
    client.set_timeout(CALL_TIMEOUT);
    Ok((client, Record::Connected { accepted_counts: counts.accepted }))
}

/// Returns false after a timeout.
pub fn record_reads(client: &Client, writer: &mut HistoryWriter, keys: &[u64]) -> Result<bool> {
    let addresses: Vec<_> = keys.iter().copied().map(Address::<Worker>::new).collect();
    let start_time_us = read_clock_us();
    let states = match client.read_many(&addresses) {
        Err(ClientError::Timeout { .. }) => return Ok(false),
        result => result?,
    };
    for (&key, state) in keys.iter().zip(states) {
        let (event_count, fingerprint) =
            state.map_or((0, 0), |state| (state.event_count, state.compute_fingerprint()));
        writer.append(Record::Read { key, start_time_us, event_count, fingerprint });
    }
    writer.flush().map(|()| true)
}

/// Repeats `call` while it times out, without end if `deadline` is `None`.
pub fn retry_until<T>(
    deadline: Option<Instant>,
    mut call: impl FnMut() -> Result<T, ClientError>,
) -> Result<T, ClientError> {
    loop {
        match call() {
            Err(ClientError::Timeout { .. }) if is_before(deadline) => {}
            result => return result,
        }
    }
}

fn is_before(deadline: Option<Instant>) -> bool {
    deadline.is_none_or(|deadline| Instant::now() < deadline)
}
