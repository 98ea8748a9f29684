//! When each node failed. The table shows a failure only once the controller has a quorum, which
//! after the loss of most nodes is when they return.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use seqmail::events::{Event, EventKind, MemberChange, MemberEvent};

use super::timeline::get_start_time;

/// A node records that it runs once a second, so its downtime can be too long by about that.
const DOWNTIME_TOLERANCE: Duration = Duration::from_secs(2);

/// Returns `events` with one event for each failure: `Failed` with the whole `silence` if the table
/// has shown it, and `Unreachable` otherwise.
pub(super) fn resolve_failures(events: &[Event]) -> Vec<Event> {
    let (mut failures, mut others) = (Vec::<Event>::new(), Vec::new());
    let mut unreachable = BTreeMap::new();
    // The index in `failures` of each node that has not returned.
    let mut absent_nodes = BTreeMap::new();
    // Each unreachable period that has ended before its node's next failure, with that one's index.
    let mut ended_periods = Vec::new();
    for mut event in events.iter().cloned() {
        let member = match &mut event.kind {
            EventKind::Member(member) => member,
            &mut EventKind::Unreachable { node, duration, .. } => {
                let earlier = unreachable.insert(node.node_id, (event, duration));
                others.extend(earlier.map(|(event, _)| event));
                continue;
            }
            _ => {
                others.push(event);
                continue;
            }
        };
        let MemberEvent { change, node_id, downtime, .. } = *member;
        // A node that has missed an eviction, as its own, takes the return for a quick restart.
        if change != MemberChange::Failed && absent_nodes.contains_key(&node_id) {
            (member.recovery, event.is_ongoing) = (None, false);
        }
        if change == MemberChange::Failed || member.recovery.is_some() {
            let failed =
                MemberEvent { change: MemberChange::Failed, downtime: None, ..member.clone() };
            member.recovery = None;
            let mut failure = Event { kind: EventKind::Member(failed), ..event.clone() };
            event.is_ongoing = false;
            if let Some((period, duration)) = unreachable.remove(&node_id) {
                let silence = event.time.duration_since(period.time).unwrap_or_default();
                // A restarted node answers before it is admitted.
                if silence.saturating_sub(duration)
                    <= downtime.unwrap_or_default().max(DOWNTIME_TOLERANCE)
                {
                    extend_silence(&mut failure, period.time);
                } else {
                    ended_periods.push((period, duration, failures.len()));
                }
            }
            absent_nodes.insert(node_id, failures.len());
            failures.push(failure);
        }
        if change != MemberChange::Failed {
            let stopped_at = downtime.and_then(|downtime| event.time.checked_sub(downtime));
            // An old copy of a disk overstates the downtime, so a measured silence takes precedence.
            if let Some((index, stopped_at)) = absent_nodes.remove(&node_id).zip(stopped_at)
                && matches!(
                    failures[index].kind,
                    EventKind::Member(MemberEvent { silence: None, .. })
                )
            {
                extend_silence(&mut failures[index], stopped_at);
            }
            others.push(event);
        }
    }
    // A period also ends when its observer stops. It is then a part of the failure that overlaps it.
    for (period, duration, index) in ended_periods {
        let lead = get_start_time(&failures[index]).duration_since(period.time);
        others.extend(lead.is_ok_and(|lead| lead > duration).then_some(period));
    }
    others.extend(unreachable.into_values().map(|(event, _)| event));
    failures.append(&mut others);
    failures.sort_by_key(|event| event.time);
    failures
}

fn extend_silence(failure: &mut Event, silent_since: SystemTime) {
    if let EventKind::Member(MemberEvent { silence, .. }) = &mut failure.kind
        && let Ok(estimate) = failure.time.duration_since(silent_since)
        && silence.is_none_or(|measured| estimate.saturating_sub(measured) > DOWNTIME_TOLERANCE)
    {
        *silence = Some(estimate);
    }
}

#[cfg(test)]
mod tests {
    use seqmail::NodeId;
    use seqmail::events::{Membership, Recovery};

    use super::*;

    fn build_event(seconds: u64, kind: EventKind) -> Event {
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        Event { time, location: None, kind, is_ongoing: false }
    }

    /// Returns an eviction and a return at second 100.
    fn build_outage(downtime: Option<Duration>) -> [Event; 2] {
        [(MemberChange::Failed, None), (MemberChange::Restarted, downtime)].map(
            |(change, downtime)| {
                let member = MemberEvent {
                    change,
                    node_id: NodeId(1),
                    join_version: 1,
                    table_version: 1,
                    downtime,
                    silence: None,
                    recovery: Some(Recovery { shard_count: 1, outage: None, repair_time: None }),
                };
                build_event(100, EventKind::Member(member))
            },
        )
    }

    #[test]
    fn return_of_an_evicted_node_is_no_second_failure() {
        assert_eq!(resolve_failures(&build_outage(None)).len(), 2);
    }

    #[test]
    fn unreachable_period_within_a_downtime_is_no_second_failure() {
        let [node, observer] = [1, 2].map(|id| Membership { node_id: NodeId(id), join_version: 1 });
        let period = EventKind::Unreachable { node, duration: Duration::from_secs(7), observer };
        for (downtime_seconds, expected_count) in [(25, 2), (10, 3)] {
            let [failure, restart] = build_outage(Some(Duration::from_secs(downtime_seconds)));
            let events = [build_event(75, period.clone()), failure, restart];
            assert_eq!(resolve_failures(&events).len(), expected_count);
        }
    }
}
