//! Finds the node's late work on request. Nothing is maintained for it on the message path.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Node;
use crate::config::Timeouts;
use crate::id::{ActorId, Incarnation, NodeId, ShardId};
use crate::metrics::{Delay, DelayCause, DelayCondition, Severity, WorstDelays};
use crate::shard::{DelayContext, SendCredit, may_have_consumer};

/// A node is normally evicted well within this multiple of `Timeouts::failure`.
const UNREACHABLE_FACTOR: u32 = 4;
/// The precision of a failure's time in the history.
const MIN_SILENCE_TOLERANCE: Duration = Duration::from_secs(2);

impl Node {
    /// Returns `Counters::turn_count` without visiting any actor.
    pub fn get_turn_count(&self) -> u64 {
        self.meter.counters.turn_count
    }

    /// Returns for how long `peer` has owed this node an echo, if it does.
    pub fn get_peer_silence(&self, peer: NodeId) -> Option<Duration> {
        Some(self.now - self.links.observe_peer(peer).unanswered_since?)
    }

    /// Returns the silence of `peer` only if this node has observed its start. After this node's own
    /// start or pause, `get_peer_silence` is a lower bound. So it is once a later process than
    /// `incarnation` has answered.
    pub fn get_complete_peer_silence(
        &self,
        peer: NodeId,
        incarnation: Incarnation,
    ) -> Option<Duration> {
        let link =
            self.links.get_link(peer).filter(|it| it.last_incarnation == Some(incarnation))?;
        let max_silence = self.now - link.last_alive_at?;
        let tolerance = self.config.timeouts.failure.max(MIN_SILENCE_TOLERANCE);
        self.get_peer_silence(peer)
            .filter(|silence| max_silence.saturating_sub(*silence) <= tolerance)
    }

    /// Returns the worst delay of each cause, highest rank first, and then the worst of each condition
    /// and group that is late if the condition holds. Visits every actor.
    pub(super) fn list_delays(&self) -> (Vec<Delay>, Vec<(DelayCondition, Delay)>) {
        let table = self.tables.table.as_ref().filter(|_| !self.is_run_held());
        let Some((table, admission)) = table.zip(self.admission.as_ref()) else {
            return Default::default();
        };
        let (now, timeouts) = (self.get_now(), &self.config.timeouts);
        // The time for which the run was stopped is no delay, except for a timer's schedule.
        let running_time = now.monotonic - self.run_changed_at;
        let (mut worst, mut conditional) =
            (WorstDelays::default(), BTreeMap::<_, WorstDelays>::new());
        let mut add_delay =
            |cause: DelayCause, duration: Duration, idle_time: Duration, condition| {
                let is_timer = matches!(cause, DelayCause::Timer { .. });
                let duration = if is_timer { duration } else { duration.min(running_time) };
                let severity = assess_delay(cause, duration, idle_time.min(running_time), timeouts);
                let delay = Delay { cause, duration, severity, node_id: None };
                match condition {
                    None => worst.insert(delay),
                    Some(_) if severity == Severity::Normal => {}
                    Some(condition) => {
                        let group = cause.get_delayed_actor().map(|actor| actor.group);
                        conditional.entry((group, condition)).or_default().insert(delay)
                    }
                }
            };
        let (application, stall_timeout) = (&*self.application, timeouts.stall);
        let groups = application.groups.keys().copied();
        let consumed_groups = &groups.filter(|it| may_have_consumer(*it, application)).collect();
        for local in self.shards.iter() {
            let Some(host) = &local.host else { continue };
            let log = &local.replica.copy.log;
            let credit = SendCredit::new(admission, &self.config.limits, local.id, log);
            let context = DelayContext { now, credit, application, consumed_groups, stall_timeout };
            host.visit_delays(context, log, &mut add_delay);
            if let Some(since) = local.replica.get_uncommitted_since() {
                let duration = now.monotonic - since;
                add_delay(DelayCause::Commit { shard: local.id }, duration, duration, None);
            }
        }
        let add_outbox_delay = &mut |cause, age, idle_time| add_delay(cause, age, idle_time, None);
        self.outbox.visit_delays(now.monotonic, timeouts.park_delay, application, add_outbox_delay);
        let locate = |delay: Delay| {
            let find_primary =
                |actor| table.get_assignment(table.shard_map.get_shard(actor))?.primary;
            let node_id = match delay.cause {
                DelayCause::Commit { shard } => self.find_commit_blocker(shard),
                cause => cause.get_actor().and_then(find_primary),
            };
            Delay { node_id, ..delay }
        };
        let conditional = conditional.into_iter().flat_map(|((_, condition), worst)| {
            worst
                .into_sorted()
                .into_iter()
                .map(move |delay| (DelayCondition::clone(&condition), locate(delay)))
        });
        (worst.into_sorted().into_iter().map(locate).collect(), conditional.collect())
    }

    /// Iterates over the recipients whose messages this node's outboxes hold, with repetitions.
    pub fn iter_held_recipients(&self) -> impl Iterator<Item = ActorId> {
        self.outbox.iter_held_recipients()
    }

    /// Whether a queue has grown beyond the limits without a confirmed cycle.
    pub fn has_uncertain_growth(&self) -> bool {
        let mut hosts = self.shards.iter().filter_map(|local| local.host.as_ref());
        hosts.any(|host| host.has_uncertain_growth())
    }

    /// Returns the stall of this node's shards, if a pause of its process for `duration` is one.
    pub fn assess_pause(&self, duration: Duration) -> Option<Delay> {
        let local = self.shards.iter().find(|local| local.host.is_some())?;
        let cause = DelayCause::Commit { shard: local.id };
        let severity = assess_delay(cause, duration, duration, &self.config.timeouts);
        let delay = Delay { cause, duration, severity, node_id: Some(self.config.node_id) };
        (severity == Severity::Stalled && !self.is_run_held()).then_some(delay)
    }

    /// Iterates over the partners that have long been silent and are not evicted, as happens
    /// without a controller quorum, each with the length of its silence.
    pub fn iter_unreachable_partners(&self) -> impl Iterator<Item = (NodeId, Duration)> {
        let members = self.tables.table.iter().flat_map(|table| &table.members);
        let partners = members.filter(|(id, member)| {
            self.is_joined && member.is_up && self.links.sender.is_partner(**id)
        });
        (partners.filter_map(|(id, _)| Some((*id, self.get_peer_silence(*id)?))))
            .filter(|(_, silence)| *silence / UNREACHABLE_FACTOR >= self.config.timeouts.failure)
    }

    /// Returns a silent replica of `shard`, or else its primary.
    fn find_commit_blocker(&self, shard: ShardId) -> Option<NodeId> {
        let assignment = self.tables.table.as_ref()?.get_assignment(shard)?;
        let is_silent =
            |id: &NodeId| self.get_peer_silence(*id) > Some(self.config.timeouts.failure);
        assignment.iter_replicas().find(is_silent).or(assignment.primary)
    }
}

/// `idle_time` is for how long the delayed work has made no progress.
fn assess_delay(
    cause: DelayCause,
    duration: Duration,
    idle_time: Duration,
    timeouts: &Timeouts,
) -> Severity {
    match cause {
        _ if idle_time >= timeouts.stall => Severity::Stalled,
        // A long turn is not late. The messages and timers that wait for it are.
        DelayCause::Turn { .. } => Severity::Normal,
        _ if duration >= timeouts.behind => Severity::Behind,
        _ => Severity::Normal,
    }
}
