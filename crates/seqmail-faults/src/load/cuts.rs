//! The client that takes audits and checkpoints. It decodes no state, so it serves both languages.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Result;
use seqmail::{ActorId, Address, CheckpointError, Client, ClientError};

use super::roles::{Role, is_stopping};
use super::session::retry_until;
use super::{CLIENTS, list_worker_ids};
use crate::cell::{CELL_COUNT, Cell};
use crate::history::{CutKind, HistoryWriter, Record, Totals};

pub fn run_checkpointer(
    client: &Client,
    directory: &Path,
    writer: &mut HistoryWriter,
) -> Result<()> {
    client.set_timeout(CUT_TIMEOUT);
    let directory = directory.join("checkpoints");
    let kinds = [CutKind::Audit, CutKind::Checkpoint, CutKind::Stop];
    for kind in kinds.into_iter().cycle() {
        let earlier = read_totals(client)?;
        let start_time = Instant::now() + Duration::from_millis(fastrand::u64(..MAX_INTERVAL_MS));
        while Instant::now() < start_time && !is_stopping() {
            thread::sleep(Duration::from_millis(10));
        }
        // Once the faults have ended, a cut must succeed.
        let is_last = is_stopping();
        // A fresh read is the tighter bound, but it delays the cut until every shard is available.
        let before = if fastrand::bool() { earlier } else { read_totals(client)? };
        let record = take_cut(client, &directory, kind, before)?;
        let is_complete = matches!(record, Record::Cut { .. });
        writer.append(record);
        writer.flush()?;
        while kind == CutKind::Stop && tolerate_faults(client.continue_run())?.is_none() {}
        if is_last && is_complete {
            break;
        }
    }
    Ok(())
}

const CUT_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_INTERVAL_MS: u64 = 6000;

fn take_cut(client: &Client, directory: &Path, kind: CutKind, before: Totals) -> Result<Record> {
    let checkpoint = match kind {
        CutKind::Audit => None,
        CutKind::Checkpoint => tolerate_faults(client.write_checkpoint(directory))?,
        CutKind::Stop => tolerate_faults(client.write_checkpoint_and_stop(directory))?,
    };
    let report = match (kind, &checkpoint) {
        (CutKind::Audit, _) => tolerate_faults(client.audit())?,
        (_, checkpoint) => checkpoint.as_ref().map(|checkpoint| checkpoint.audit()).transpose()?,
    };
    let Some(report) = report else { return Ok(Record::CutFailed) };
    if let Some(checkpoint) = checkpoint.filter(|_| report.mismatch_count == 0) {
        fs::remove_file(checkpoint.get_path())?;
    }
    Ok(Record::Cut {
        kind,
        before,
        totals: Totals { accepted: report.accepted_count, handled: report.handled_count },
        after: read_totals(client)?,
        mismatches: report.mismatches.iter().map(ToString::to_string).collect(),
    })
}

/// Returns `None` for the errors that a fault may cause.
pub fn tolerate_faults<T>(result: Result<T, CheckpointError>) -> Result<Option<T>> {
    match result {
        Err(CheckpointError::Client(ClientError::Timeout { .. })) => Ok(None),
        Err(CheckpointError::Unstable(_)) => Ok(None),
        result => Ok(Some(result?)),
    }
}

/// Sums the counters of every actor, named client and reply mailbox, by ordinary reads.
fn read_totals(client: &Client) -> Result<Totals> {
    let mut ids = list_worker_ids();
    ids.extend((0..CELL_COUNT).map(|key| ActorId::from(Address::<Cell>::new(key))));
    let clients =
        CLIENTS.iter().filter(|(_, role, _)| role.has_session() || *role == Role::Stepper);
    ids.extend(clients.map(|(name, ..)| ActorId::for_client(name)));
    let mut counts = retry_until(None, || client.get_many_pair_counts(&ids))?;
    // A restore to another number of shards gives a name another reply mailbox.
    let recipients = counts.iter().flat_map(|counts| &counts.accepted).map(|(peer, _)| *peer);
    let mailboxes = Vec::from_iter(&BTreeSet::from_iter(recipients) - &BTreeSet::from_iter(ids));
    counts.extend(retry_until(None, || client.get_many_pair_counts(&mailboxes))?);
    Ok(Totals {
        accepted: counts.iter().map(|counts| counts.accepted_total).sum(),
        handled: counts.iter().map(|counts| counts.handled_total).sum(),
    })
}
