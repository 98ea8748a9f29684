//! The output of `inspect`. Its field names are the `--json` keys.

use std::time::Duration;

use seqmail::{
    Activity, ActorFault, ActorId, ActorInspection, App, ClusterStatus, NodeId, Pacing, ShardId,
    StepInspection,
};
use serde::Serialize;
use serde_json::Value;

use crate::status::{SequenceGap, ShardState, describe_unknown_step, list_shard_states};

#[derive(Debug, Serialize)]
pub(super) struct ActorReport {
    pub actor: String,
    pub shard: ShardId,
    pub shard_state: ShardState,
    /// Addresses.
    pub primary: Option<String>,
    pub backup: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub second_backup: Option<String>,
    pub standby: Option<String>,
    #[serde(flatten)]
    pub details: Option<Details>,
}

#[derive(Debug, Serialize)]
pub(super) struct Details {
    pub activity: &'static str,
    pub running_seconds: Option<f64>,
    pub mailbox_count: u64,
    pub parked_count: u64,
    pub mailbox_age_seconds: Option<f64>,
    pub step: Option<Step>,
    pub timers: Vec<Timer>,
    pub accepted_total: u64,
    pub handled_total: u64,
    pub senders: Vec<Pair>,
    pub recipients: Vec<Pair>,
    /// The handler's whole error, if the actor is suspended, or why it runs no step.
    pub error: Option<String>,
    pub sequence_gaps: Vec<SequenceGap>,
    /// `None` until a turn is recorded.
    pub state_bytes: Option<usize>,
    pub state: Option<Value>,
    /// Why a saved state is not in `state`.
    pub state_error: Option<String>,
}

#[derive(Debug, Serialize)]
pub(super) struct Step {
    /// The number, from 1, of the votes that the next step takes. `None` without voters.
    pub next_sequence: Option<u64>,
    pub voter_count: usize,
    pub missing_voters: Vec<String>,
    pub wait_seconds: f64,
}

#[derive(Debug, Serialize)]
pub(super) struct Timer {
    pub id: u32,
    /// Since the Unix epoch.
    pub due_microseconds: u64,
    pub is_paced: bool,
}

#[derive(Debug, Serialize)]
pub(super) struct Pair {
    pub actor: String,
    /// Of the last message that was handled from a sender, or accepted for a recipient.
    pub sequence: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mailbox_count: Option<u32>,
}

impl ActorReport {
    /// Returns `None` if `cluster` has no table.
    pub fn locate(actor: ActorId, cluster: &ClusterStatus, app: &App) -> Option<Self> {
        let table = cluster.table.as_ref()?;
        let shard = table.shard_map.get_shard(actor);
        let assignment = table.get_assignment(shard)?;
        let find_address = |node: Option<NodeId>| Some(table.members.get(&node?)?.address.clone());
        Some(Self {
            actor: app.format_address(actor),
            shard,
            shard_state: list_shard_states(cluster)[shard.to_index()],
            primary: find_address(assignment.primary),
            backup: find_address(assignment.backup),
            second_backup: find_address(assignment.second_backup),
            standby: find_address(assignment.standby),
            details: None,
        })
    }
}

impl Details {
    pub fn build(
        actor: ActorId,
        inspection: ActorInspection,
        app: &App,
        format_check: Result<(), seqmail::FormatChange>,
    ) -> Self {
        let (activity, running_time) = match inspection.activity {
            Activity::Idle => ("idle", None),
            Activity::Queued => ("queued", None),
            Activity::Running(duration) => ("running", Some(duration)),
            Activity::WaitingForRoom => ("waiting_for_room", None),
            Activity::Suspended => ("suspended", None),
        };
        let build_pair = |actor, sequence, mailbox_count| {
            let actor = app.format_address(actor);
            Pair { actor, sequence, mailbox_count }
        };
        let state = inspection.state.as_ref().map(|bytes| match app.get_group(actor.group) {
            Some(_) => match format_check {
                Ok(()) => app.render_state(actor, bytes).map_err(|error| error.to_string()),
                Err(change) => Err(format!("this program has {change}")),
            },
            None => Err("only the program and version that runs this actor can show it".to_owned()),
        });
        let faults = inspection.faults.iter();
        Self {
            activity,
            running_seconds: running_time.as_ref().map(Duration::as_secs_f64),
            mailbox_count: inspection.mailbox_count,
            parked_count: inspection.parked_count,
            mailbox_age_seconds: inspection.mailbox_age.as_ref().map(Duration::as_secs_f64),
            step: inspection.step.as_ref().map(|step| build_step(step, app)),
            timers: (inspection.timers.iter())
                .map(|timer| Timer {
                    id: timer.id,
                    due_microseconds: timer.due,
                    is_paced: timer.pacing != Pacing::None,
                })
                .collect(),
            accepted_total: inspection.accepted_total,
            handled_total: inspection.handled_total,
            senders: (inspection.senders.iter())
                .map(|pair| build_pair(pair.sender, pair.sequence, Some(pair.mailbox_count)))
                .collect(),
            recipients: (inspection.recipients.iter())
                .map(|&(recipient, sequence)| build_pair(recipient, sequence, None))
                .collect(),
            error: faults.clone().find_map(|fault| match fault {
                ActorFault::Suspended { error, .. } => Some(error.clone()),
                ActorFault::UnknownStep { actor } => {
                    Some(describe_unknown_step(&app.format_address(*actor)))
                }
                ActorFault::SequenceGap { .. } => None,
            }),
            sequence_gaps: faults.filter_map(|fault| SequenceGap::from_fault(fault, app)).collect(),
            state_bytes: inspection.state.as_ref().map(|bytes| bytes.len()),
            state_error: state.as_ref().and_then(|state| state.as_ref().err().cloned()),
            state: state.and_then(Result::ok),
        }
    }
}

fn build_step(step: &StepInspection, app: &App) -> Step {
    Step {
        next_sequence: (!step.voters.is_empty()).then(|| step.next_step.saturating_add(1)),
        voter_count: step.voters.len(),
        missing_voters: step.missing_voters.iter().map(|id| app.format_address(*id)).collect(),
        wait_seconds: step.wait_time.as_secs_f64(),
    }
}
