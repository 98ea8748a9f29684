//! The end of a run: waits until nothing is in flight, and records what is left in the cluster.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use seqmail::{Actor, ActorId, Address, Client, ClusterFile};

use super::Load;
use super::session::{Session, retry_until};
use crate::history::{HistoryWriter, Record};
use crate::worker::{WORKER_COUNT, Worker};

pub fn record_final_state(
    load: &mut Load,
    check_abort: &mut dyn FnMut() -> Result<()>,
) -> Result<()> {
    let cluster = &ClusterFile::load(&load.cluster_path)?;
    let timeout = load.options.get_settle_timeout();
    let deadline = Instant::now() + timeout;
    let clients = load.clients.iter().filter(|client| client.role.has_session());
    let mut writers = clients
        .map(|client| {
            let writer = HistoryWriter::create(&load.directory, client.name, client.process_count)?;
            Ok((client.name, writer))
        })
        .collect::<Result<Vec<_>>>()?;
    // Connecting fences the sends of killed clients that are still on their way.
    let (mut sessions, mut client_send_count) = (Vec::new(), 0);
    for (name, writer) in &mut writers {
        let (id, mut session) =
            (ActorId::for_client(name), Session::connect(cluster, name, writer, Some(deadline))?);
        // The number of the reply shows how long the stream is, even if the rest is consumed.
        session.send_probe(0, Some(deadline))?;
        let counts = retry_until(Some(deadline), || session.client.get_pair_counts(id))?;
        client_send_count += counts.accepted.iter().map(|(_, count)| count).sum::<u64>();
        sessions.push((id, session));
    }

    let client = Client::connect_anonymous(cluster)?;
    let (mut states, mut is_settled) = (Vec::new(), false);
    while !is_settled && (states.is_empty() || Instant::now() < deadline) {
        check_abort()?;
        thread::sleep(QUIET_PERIOD);
        for (_, session) in &mut sessions {
            drain_inbox(session)?;
        }
        let previous_count = count_events(&states);
        states = read_states(&client, deadline).context("cannot read the final states")?;
        // The reads are not a snapshot, but two equal rounds are.
        is_settled = count_events(&states) == previous_count
            && is_idle(&states, client_send_count)
            && sessions.iter().all(|(id, session)| is_inbox_complete(&states, *id, session));
    }
    for (key, state) in (0..).zip(states) {
        load.writer.append(Record::FinalState { key, state: Box::new(state) });
    }
    // A message that should not exist may follow the expected ones.
    thread::sleep(QUIET_PERIOD);
    sessions.iter_mut().try_for_each(|(_, session)| drain_inbox(session))?;
    ensure!(is_settled, "messages or timers are outstanding {timeout:?} after the clients stopped");
    Ok(())
}

/// Longer than the delay with which a turn without sends is recorded.
const QUIET_PERIOD: Duration = Duration::from_millis(300);

fn drain_inbox(session: &mut Session) -> Result<()> {
    while !session.receive_messages(Duration::from_millis(10))?.is_empty() {
        session.acknowledge_messages(false)?;
    }
    session.writer.flush()
}

fn read_states(client: &Client, deadline: Instant) -> Result<Vec<Worker>> {
    let addresses: Vec<_> = (0..WORKER_COUNT).map(Address::<Worker>::new).collect();
    let states = retry_until(Some(deadline), || client.read_many(&addresses))?;
    Ok((0..).zip(states).map(|(key, state)| state.unwrap_or_else(|| Worker::create(key))).collect())
}

fn count_events(states: &[Worker]) -> u64 {
    states.iter().map(|state| state.event_count).sum()
}

fn is_idle(states: &[Worker], client_send_count: u64) -> bool {
    let send_count: u64 = states.iter().map(|state| state.worker_send_count).sum();
    let handled_count: u64 = states.iter().map(|state| state.handled_count).sum();
    handled_count >= send_count + client_send_count
        && states.iter().all(|state| state.timers.is_empty())
}

fn is_inbox_complete(states: &[Worker], id: ActorId, session: &Session) -> bool {
    let sent_count: u64 =
        states.iter().filter_map(|state| state.client_send_counts.get(&id.key)).sum();
    session.last_number >= sent_count
}
