//! Repeats one actor's next turns on the calling thread, from a copy of its part of a cut.

use std::time::Duration;

use seqmail_core::checkpoint::{ActorRecord, CheckpointWriter, Manifest, Record};
use seqmail_core::format::client::SnapshotContent;
use seqmail_core::format::encode_value;
use tempfile::NamedTempFile;

use super::MemoryCluster;
use crate::checkpoint::check_application_name;
use crate::{ActorId, App, Checkpoint, CheckpointError, Client, ClientError, NodeOptions};

/// The timers that are due within this time fire.
const REPLAY_DURATION: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Ends the replay of an actor that gives itself work.
const MAX_TURN_COUNT: u64 = 100;

/// One actor with its state, its timers and its queued messages.
pub struct ActorReplay {
    actor: ActorId,
    manifest: Manifest,
    records: Vec<Record>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum ReplayOutcome {
    /// With the description that `status` would show.
    Failed(String),
    Succeeded {
        turn_count: u64,
    },
}

impl ActorReplay {
    /// Reads a consistent cut, which changes nothing in the cluster.
    pub fn from_cluster(client: &Client, actor: ActorId) -> Result<Self, CheckpointError> {
        let start = |manifest: &Manifest| Ok(Self::new(actor, manifest));
        let add_record = |replay: &mut Self, record: &Record| {
            replay.add_record(record);
            Ok(())
        };
        client.fold_snapshot("the replay's cut", SnapshotContent::Everything, start, add_record)
    }

    pub fn from_checkpoint(
        checkpoint: &Checkpoint,
        actor: ActorId,
    ) -> Result<Self, CheckpointError> {
        let mut replay = Self::new(actor, &checkpoint.manifest);
        checkpoint.visit_records(|record| {
            replay.add_record(&record);
            Ok(())
        })?;
        Ok(replay)
    }

    /// Runs the actor's turns with the code of `app`, until one fails or it has no more input. No
    /// other actor runs, and nothing that it sends is delivered to one.
    pub fn run_turns(&self, app: &App) -> Result<ReplayOutcome, CheckpointError> {
        check_application_name(app, &self.manifest.description)?;
        let file = NamedTempFile::new()?;
        let mut writer = CheckpointWriter::new(file.as_file(), &self.manifest)?;
        self.records.iter().try_for_each(|record| writer.write_records(&encode_value(record)))?;
        writer.finish()?;
        let cluster = MemoryCluster::create_nodes(app, &NodeOptions::new(""))?;
        cluster.simulator.lock_world()?.only_actor = Some(self.actor);
        let (checkpoint, timeout) = (Checkpoint::open(file.path())?, Client::DEFAULT_TIMEOUT);
        match Client::restore_cluster(&cluster.file, app, &checkpoint, timeout) {
            // The counters of the other actors are missing.
            Ok(()) | Err(CheckpointError::Unbalanced { .. }) => {}
            Err(error) => return Err(error),
        }
        let client = Client::connect_anonymous(&cluster.file)?;
        client.continue_run()?;
        // All queued messages first reach the mailbox, as they have in the run.
        client.sleep(REPLAY_DURATION)?;
        cluster.continue_turns()?;
        let end = cluster.get_elapsed() + REPLAY_DURATION;
        while cluster.get_elapsed() < end && cluster.get_batch_count()? < MAX_TURN_COUNT {
            match client.sleep(POLL_INTERVAL) {
                Err(ClientError::SimulatedFailure(text)) => return Ok(ReplayOutcome::Failed(text)),
                result => result?,
            }
        }
        cluster.simulator.lock_world()?.are_turns_held = true;
        // The runtime suspends an actor for a mistake of its voters without a turn.
        let mut suspensions = client.list_suspended_actors()?.into_iter();
        Ok(match suspensions.find(|(actor, _)| *actor == self.actor) {
            Some((_, error)) => ReplayOutcome::Failed(error),
            None => ReplayOutcome::Succeeded { turn_count: cluster.get_batch_count()? },
        })
    }

    fn new(actor: ActorId, manifest: &Manifest) -> Self {
        Self { actor, manifest: manifest.clone(), records: Vec::new() }
    }

    /// Of each sender, it keeps only the counter of its pair with the actor.
    fn add_record(&mut self, record: &Record) {
        let deliveries = record.get_deliveries().iter().filter(|it| it.recipient == self.actor);
        let deliveries: Vec<_> = deliveries.copied().collect();
        // A copy, since the original may share the buffer of a whole extent.
        let copy_payload = |payload: &[u8]| payload.to_vec().into();
        let record = match record {
            Record::Actor(actor) if actor.id == self.actor => record.clone(),
            Record::Actor(ActorRecord { id, outbound, .. }) => {
                let Some(&pair) = outbound.iter().find(|pair| pair.0 == self.actor) else { return };
                let (id, accepted_total, outbound) = (*id, pair.1, vec![pair]);
                Record::Actor(ActorRecord { id, accepted_total, outbound, ..Default::default() })
            }
            _ if deliveries.is_empty() => return,
            Record::Sent { sender, payload, .. } => {
                Record::Sent { sender: *sender, payload: copy_payload(payload), deliveries }
            }
            Record::Parked { sender, payload, .. } => {
                Record::Parked { sender: *sender, payload: copy_payload(payload), deliveries }
            }
        };
        self.records.push(record);
    }
}
