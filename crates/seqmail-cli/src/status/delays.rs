//! The cluster's worst delay of each cause.

use std::time::Duration;

use seqmail::metrics::{Delay, DelayCause, Severity, WorstDelays};
use seqmail::{App, ClusterStatus};
use serde::Serialize;

use super::actors::iter_metrics;
use crate::format::format_seconds;

/// The resolution of a printed time.
const MIN_BLAMED_STEP_DURATION: Duration = Duration::from_micros(100);

#[derive(Debug, Serialize)]
pub(crate) struct DelayRow {
    /// One of `DelayCause::NAMES`.
    pub cause: &'static str,
    pub seconds: f64,
    pub severity: Severity,
    pub actor: Option<String>,
    pub machine: Option<String>,
    pub text: String,
}

/// Returns the longest time for which work has waited. A long turn counts only as a stall.
pub(super) fn find_longest_delay(delays: &[Delay]) -> Option<&Delay> {
    let is_waiting = |delay: &&Delay| {
        !matches!(delay.cause, DelayCause::Turn { .. }) || delay.severity == Severity::Stalled
    };
    delays.iter().filter(is_waiting).max_by_key(|delay| delay.duration)
}

/// Returns the highest rank first.
pub(super) fn list_delays(cluster: &ClusterStatus, app: &App) -> Vec<DelayRow> {
    let mut worst = WorstDelays::default();
    for (_, metrics) in iter_metrics(cluster) {
        metrics.delays.iter().for_each(|delay| worst.insert(*delay));
    }
    let build_row = |delay: Delay| {
        let member = cluster.table.as_ref().and_then(|table| table.members.get(&delay.node_id?));
        let machine = member.map(|member| member.machine.clone());
        DelayRow {
            cause: DelayCause::NAMES[delay.cause.get_index()],
            seconds: delay.duration.as_secs_f64(),
            severity: delay.severity,
            actor: delay.cause.get_actor().map(|actor| app.format_address(actor)),
            text: describe_delay(&delay, machine.as_deref(), app),
            machine,
        }
    };
    worst.into_sorted().into_iter().map(build_row).collect()
}

/// Has no tense, so that it also describes a past event.
pub(super) fn describe_delay(delay: &Delay, machine: Option<&str>, app: &App) -> String {
    let location = machine.map(|machine| format!(" on {machine}")).unwrap_or_default();
    let locate = |actor| app.format_address(actor) + &location;
    let time = format_seconds(delay.duration.as_secs_f64());
    match delay.cause {
        DelayCause::Commit { shard } => format!("no commit of shard {shard}{location} for {time}"),
        DelayCause::Turn { actor } => format!("a turn of {} running for {time}", locate(actor)),
        DelayCause::Outbox { recipient } => {
            format!("a message to {} undelivered for {time}", locate(recipient))
        }
        DelayCause::Client { client } => {
            let client = app.format_address(client);
            format!("no acknowledgement from client {client} for {time}, with its senders waiting")
        }
        DelayCause::Voterless { actor } => format!(
            "no room for {time} at {}, which has no voters and keeps its votes until it calls \
             set_voters or skip_to_step",
            locate(actor)
        ),
        DelayCause::Cycle { actor } => format!(
            "no room for {time} at {}, which may be waiting for its own senders; unless other input \
             ends that, raise limits.shard_inbox_bytes",
            locate(actor)
        ),
        DelayCause::Room { actor } => {
            format!("no room for the sends of {} for {time}", locate(actor))
        }
        DelayCause::Vote { voter, sequence, waiter } => {
            let (voter, waiter) = (locate(voter), app.format_address(waiter));
            format!("no vote {sequence} from {voter} for {time}, with {waiter} waiting for it")
        }
        DelayCause::Mailbox { actor } => {
            format!("a message in the mailbox of {} for {time}", locate(actor))
        }
        // An earlier release has recorded the duration of any step.
        DelayCause::Rate { turn_duration, .. } if turn_duration < MIN_BLAMED_STEP_DURATION => {
            format!("{time} lost against the step rate, with no single step as its cause")
        }
        DelayCause::Rate { actor, turn_duration } => {
            let (actor, turn_time) = (locate(actor), format_seconds(turn_duration.as_secs_f64()));
            format!("{time} lost against the step rate, with a step of {actor} taking {turn_time}")
        }
        DelayCause::Timer { actor } => format!("a timer of {} overdue by {time}", locate(actor)),
    }
}
