//! The client processes. Each runs until its standard input closes.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{io, thread};

use anyhow::{Result, bail};
use seqmail::{Address, Client, ClientError, ClusterFile, RequestError, SendFailure};

use super::cuts::run_checkpointer;
use super::sender::Sender;
use super::session::{CALL_TIMEOUT, Session, record_reads};
use super::stepper::run_stepper;
use crate::history::{HistoryWriter, Record};
use crate::worker::{Message, WORKER_COUNT, Worker, choose_worker, generate_nonce};

#[derive(clap::Args)]
pub struct ClientOptions {
    name: String,
    role: Role,
    cluster_path: PathBuf,
    history_directory: PathBuf,
    process_number: u32,
    rate: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Role {
    /// Consumes the `emit` stream.
    Auditor,
    /// Pipelines sends and receives replies.
    Sender,
    /// A sender that also connects again while its earlier session is still sending.
    Fencer,
    /// Calls `request`, and then reads the actor that replied.
    Requester,
    /// Reads without a name.
    Reader,
    /// Starts the step actors, and reads them.
    Stepper,
    /// Takes audits and checkpoints, without a name.
    Checkpointer,
}

impl Role {
    /// Whether the client records its sends and its stream.
    pub fn has_session(self) -> bool {
        !matches!(self, Self::Reader | Self::Stepper | Self::Checkpointer)
    }

    pub fn get_name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

pub fn run_client(options: &ClientOptions) -> Result<()> {
    let directory = &options.history_directory;
    let mut writer = HistoryWriter::create(directory, &options.name, options.process_number)?;
    thread::spawn(|| {
        // A read error also means that the supervisor has closed the pipe.
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        IS_STOPPING.store(true, Ordering::Relaxed);
    });
    let result = run_role(options, &mut writer);
    if let Err(error) = &result {
        writer.append(Record::Failed { reason: format!("{error:#}") });
    }
    writer.flush().and(result)
}

pub(super) fn is_stopping() -> bool {
    IS_STOPPING.load(Ordering::Relaxed)
}

static IS_STOPPING: AtomicBool = AtomicBool::new(false);

/// Requests go to the busiest workers.
const REQUESTED_WORKER_COUNT: u64 = 16;
const CALL_INTERVAL: Duration = Duration::from_millis(5);

fn run_role(options: &ClientOptions, writer: &mut HistoryWriter) -> Result<()> {
    let cluster = ClusterFile::load(&options.cluster_path)?;
    let name = &options.name;
    let connect = |writer| Session::connect(&cluster, name, writer, None);
    match options.role {
        Role::Auditor => run_auditor(connect(writer)?),
        Role::Sender => Sender::new(connect(writer)?, options.rate).run(None),
        Role::Fencer => Sender::new(connect(writer)?, options.rate).run(Some((&cluster, name))),
        Role::Requester => run_requester(connect(writer)?),
        Role::Reader => run_reader(&Client::connect_anonymous(&cluster)?, writer),
        Role::Stepper => run_stepper(&cluster, name, writer),
        Role::Checkpointer => {
            let client = Client::connect_anonymous(&cluster)?;
            run_checkpointer(&client, &options.history_directory, writer)
        }
    }
}

fn run_auditor(mut session: Session) -> Result<()> {
    while !is_stopping() {
        session.receive_messages(Duration::from_millis(100))?;
        if fastrand::u32(..16) == 0 {
            session.acknowledge_messages(fastrand::u32(..8) == 0)?;
        }
    }
    Ok(())
}

fn run_reader(client: &Client, writer: &mut HistoryWriter) -> Result<()> {
    client.set_timeout(CALL_TIMEOUT);
    while !is_stopping() {
        let keys: Vec<_> = (0..fastrand::usize(1..8)).map(|_| choose_worker()).collect();
        record_reads(client, writer, &keys)?;
        thread::sleep(CALL_INTERVAL);
    }
    // The supervisor reports a client that cannot reach every shard again.
    while !record_reads(client, writer, &Vec::from_iter(0..WORKER_COUNT))? {}
    Ok(())
}

fn run_requester(mut session: Session) -> Result<()> {
    // `request` acknowledges by itself.
    session.writer.append(Record::AcknowledgeStarted { number: u64::MAX });
    loop {
        // A lost reply looks like a timeout, so once the faults have ended, one must arrive.
        let is_last = is_stopping();
        let (key, nonce) = (fastrand::u64(..REQUESTED_WORKER_COUNT), generate_nonce());
        session.writer.append(Record::SendStarted { key, nonce });
        session.writer.flush()?;
        let build_message = |reply_to| {
            let mut message = Message::new(nonce, fastrand::u8(..2), true, 100);
            message.reply_to = Some(reply_to);
            message
        };
        let recipient = Address::<Worker>::new(key);
        let result = session.client.start_request(recipient, build_message).wait_for_message();
        match result {
            Ok(reply) => {
                session.record_outcome(key, nonce, Ok(()))?;
                session.record_message(&reply, Some(nonce))?;
                record_reads(&session.client, session.writer, &[key])?;
                if is_last {
                    return Ok(());
                }
            }
            Err(RequestError::Send(SendFailure::Unknown(send, _))) => {
                session.resolve_send(key, nonce, &send, None)?;
            }
            Err(RequestError::Send(failure)) => {
                session.record_outcome(key, nonce, Err(failure))?;
            }
            Err(RequestError::Reply(ClientError::Timeout { .. })) => {
                session.record_outcome(key, nonce, Ok(()))?;
            }
            Err(error) => bail!(error),
        }
        thread::sleep(CALL_INTERVAL);
    }
}
