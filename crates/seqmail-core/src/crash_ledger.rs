//! Decides from the crashes of nodes which actors to suspend, and for how long.
//!
//! A signal convicts the turn that raised it. Without one, only the repetition on one input is
//! evidence, and never proof, so the actor is retried. `journal/design/handler-crashes.md` has the
//! design.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::num::NonZeroU64;
use std::time::Duration;

use rustc_hash::FxBuildHasher;

use crate::format::crash::Crash;
use crate::id::{ActorId, GroupId, NodeId};
use crate::status::OUTSIDE_KILL_ERROR;
use crate::time::Instant;

/// After one signal, the cause may be memory that another handler has corrupted.
const MAX_SIGNAL_COUNT: usize = 2;
/// From this many crashes on one source, each doubles the delay before the next attempt.
const MIN_DELAYED_CRASH_COUNT: usize = 3;
const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_DOUBLING_COUNT: u32 = 16;
/// A group is delayed once a single node has crashed this often, in that many of its actors.
const MIN_GROUP_CRASH_COUNT: usize = 4;
const MIN_GROUP_ACTOR_COUNT: usize = 3;
const MAX_GROUP_DOUBLING_COUNT: u32 = 5;
/// More outside kills on one source count like any crash, or a handler that causes them would never fail.
const MAX_EXCUSED_KILL_COUNT: usize = 8;
/// For how long a crash counts against a group, and a cleared one without a signal is kept.
const RETENTION: Duration = Duration::from_secs(600);
const MAX_CRASH_COUNT: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct CrashLedger {
    /// Each with the time at which this node learned of it, in that order.
    crashes: BTreeMap<ActorId, Vec<(Crash, Instant)>>,
    crash_count: usize,
    /// By actor and incarnation.
    cleared: BTreeMap<(ActorId, u64), (Crash, Instant)>,
    group_verdicts: BTreeMap<GroupId, Verdict>,
}

/// Why an actor must not run now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Verdict {
    /// `None` until `resume`.
    pub max_delay: Option<Duration>,
    pub cause: String,
}

impl CrashLedger {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.crashes.is_empty()
    }

    pub fn is_suspect(&self, actor: ActorId) -> bool {
        self.crashes.contains_key(&actor)
    }

    pub fn count_crashes(&self, actor: ActorId) -> usize {
        self.crashes.get(&actor).map_or(0, Vec::len)
    }

    pub fn iter_suspects(&self) -> impl Iterator<Item = ActorId> {
        self.crashes.keys().copied()
    }

    pub fn iter_crashes(&self) -> impl Iterator<Item = &Crash> {
        self.crashes.values().flatten().map(|(crash, _)| crash)
    }

    pub fn iter_cleared(&self) -> impl Iterator<Item = &Crash> {
        self.cleared.values().map(|(crash, _)| crash)
    }

    pub fn is_cleared(&self, crash: &Crash) -> bool {
        self.cleared.contains_key(&get_key(crash))
    }

    /// Returns whether it is new.
    pub fn add_crash(&mut self, now: Instant, crash: Crash) -> bool {
        if self.is_cleared(&crash) || self.crash_count == MAX_CRASH_COUNT {
            return false;
        }
        let entries = self.crashes.entry(crash.actor).or_default();
        let is_new = entries.iter().all(|(other, _)| other.incarnation != crash.incarnation);
        if is_new {
            entries.push((crash, now));
            self.crash_count += 1;
        }
        is_new
    }

    /// Returns whether it had not been cleared before.
    pub fn clear_crash(&mut self, now: Instant, crash: Crash) -> bool {
        if self.is_cleared(&crash) {
            return false;
        }
        if let Some(entries) = self.crashes.get_mut(&crash.actor) {
            let is_match = |(other, _): &mut (Crash, _)| other.incarnation == crash.incarnation;
            self.crash_count -= entries.extract_if(.., is_match).count();
            if entries.is_empty() {
                self.crashes.remove(&crash.actor);
            }
        }
        if self.cleared.len() == MAX_CRASH_COUNT {
            let oldest = self.cleared.iter().min_by_key(|(_, (_, cleared_at))| *cleared_at);
            self.cleared.remove(&oldest.map(|(key, _)| *key).expect("the map is full"));
        }
        self.cleared.insert(get_key(&crash), (crash, now));
        true
    }

    pub fn iter_actor_crashes(&self, actor: ActorId) -> impl Iterator<Item = &Crash> {
        self.crashes.get(&actor).into_iter().flatten().map(|(crash, _)| crash)
    }

    /// Call it after changes, and from time to time.
    pub fn update_groups(&mut self, now: Instant) {
        // A node that was down for long can still report a signal, which would need another `resume`.
        self.cleared.retain(|_, (crash, cleared_at)| {
            crash.get_own_signal().is_some() || now - *cleared_at < RETENTION
        });
        // By node, because a power loss ends one turn on each of many nodes.
        let mut by_node = BTreeMap::<(GroupId, NodeId), Vec<&Crash>>::new();
        let entries = self.crashes.values().flatten();
        let entries = entries.filter(|(crash, learned_at)| {
            now - *learned_at < RETENTION && !crash.is_outside_kill()
        });
        // The crash of a batch stays for a while, even if its actor is innocent.
        for (crash, _) in
            entries.filter(|(crash, _)| crash.signal.is_some() || crash.source.is_some())
        {
            by_node.entry((crash.actor.group, crash.node_id)).or_default().push(crash);
        }
        let verdicts = by_node.into_iter().filter_map(|((group, _), crashes)| {
            let incarnations: BTreeSet<_> =
                crashes.iter().map(|crash| crash.incarnation.0).collect();
            let actors: BTreeSet<_> = crashes.iter().map(|crash| crash.actor).collect();
            let excess_count = incarnations.len().checked_sub(MIN_GROUP_CRASH_COUNT)?;
            let last = crashes.iter().max_by_key(|crash| crash.signal.is_some())?;
            let cause = format!(
                "the node on {} has crashed {} times in the handlers of {} actors of this type, \
                 among them {} ({})",
                last.machine,
                incarnations.len(),
                actors.len(),
                last.actor,
                last.signal.as_deref().unwrap_or("killed, or exited"),
            );
            let max_delay = Some(compute_delay(excess_count, MAX_GROUP_DOUBLING_COUNT));
            (actors.len() >= MIN_GROUP_ACTOR_COUNT).then_some((group, Verdict { max_delay, cause }))
        });
        let mut verdicts: Vec<_> = verdicts.collect();
        verdicts.sort_by_key(|(_, verdict)| verdict.max_delay);
        self.group_verdicts = verdicts.into_iter().collect();
    }

    /// Returns the stricter of the verdicts on a turn's actor and on its group.
    pub fn get_verdict(&self, actor: ActorId, source: Option<NonZeroU64>) -> Option<Verdict> {
        let verdicts = self.group_verdicts.get(&actor.group).cloned().into_iter();
        verdicts.chain(self.judge_actor(actor, source)).max_by_key(Verdict::get_severity)
    }

    fn judge_actor(&self, actor: ActorId, source: Option<NonZeroU64>) -> Option<Verdict> {
        let crashes = || self.iter_actor_crashes(actor);
        let format_machines = || {
            let machines: BTreeSet<_> = crashes().map(|crash| crash.machine.as_str()).collect();
            Vec::from_iter(machines).join(", ")
        };
        let count = crashes().count();
        if let Some(signal) = crashes().filter_map(Crash::get_own_signal).nth(MAX_SIGNAL_COUNT - 1)
        {
            let machines = format_machines();
            let cause =
                format!("its handler crashed nodes {count} times with {signal}, on {machines}");
            return Some(Verdict { max_delay: None, cause });
        }
        let source = source?;
        let count_excess = |is_counted: fn(&&Crash) -> bool| {
            let crashes = || crashes().filter(is_counted);
            let repeat_count = crashes().filter(|crash| crash.source == Some(source)).count()
                + usize::from(crashes().any(|crash| crash.source.is_none()));
            repeat_count.checked_sub(MIN_DELAYED_CRASH_COUNT)
        };
        let excess_count = count_excess(|_| true)?;
        let machines = format_machines();
        let cause = if MIN_DELAYED_CRASH_COUNT + excess_count <= MAX_EXCUSED_KILL_COUNT
            && count_excess(|crash| !crash.is_outside_kill()).is_none()
        {
            format!("{OUTSIDE_KILL_ERROR} {count} times, on {machines}")
        } else {
            format!(
                "nodes ended {count} times during its turn, on {machines}; the handler may run out \
                 of memory, or kill or exit its process"
            )
        };
        Some(Verdict { max_delay: Some(compute_delay(excess_count, MAX_DOUBLING_COUNT)), cause })
    }
}

impl Verdict {
    pub fn get_severity(&self) -> Duration {
        self.max_delay.unwrap_or(Duration::MAX)
    }

    /// Returns half to all of `max_delay`. Actors that were running together are retried at
    /// different times, so the next crash tells them apart.
    pub fn choose_delay(&self, actor: ActorId, seed: u64) -> Option<Duration> {
        let hash = FxBuildHasher.hash_one((seed, actor));
        let fraction = (hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as f64 / 65536.0;
        self.max_delay.map(|delay| delay.mul_f64(0.5 + fraction / 2.0))
    }
}

fn get_key(crash: &Crash) -> (ActorId, u64) {
    (crash.actor, crash.incarnation.0)
}

fn compute_delay(excess_count: usize, max_doubling_count: u32) -> Duration {
    MIN_RETRY_DELAY * (1 << (excess_count as u32).min(max_doubling_count))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::id::Incarnation;

    const NOW: Instant = Instant(0);
    const SOURCE: Option<NonZeroU64> = NonZeroU64::new(1);

    fn build_crash(key: u64, node: u64, incarnation: u64, signal: Option<&str>) -> Crash {
        Crash {
            actor: ActorId { group: 1, key },
            source: SOURCE,
            node_id: NodeId(node),
            incarnation: Incarnation(incarnation),
            machine: format!("host{node}"),
            signal: signal.map(str::to_owned),
        }
    }

    fn get_max_delay(ledger: &mut CrashLedger, key: u64) -> Option<Duration> {
        ledger.update_groups(NOW);
        ledger.get_verdict(ActorId { group: 1, key }, SOURCE).map(|verdict| verdict.get_severity())
    }

    #[test]
    fn two_signals_suspend_until_resume_and_a_repeated_report_counts_once() {
        let mut ledger = CrashLedger::default();
        assert!(ledger.add_crash(NOW, build_crash(7, 1, 1, Some("SIGSEGV"))));
        assert!(!ledger.add_crash(NOW, build_crash(7, 1, 1, Some("SIGSEGV"))));
        assert_eq!(get_max_delay(&mut ledger, 7), None);
        ledger.add_crash(NOW, build_crash(7, 2, 2, Some("SIGSEGV")));
        assert_eq!(get_max_delay(&mut ledger, 7), Some(Duration::MAX));
        assert_eq!(get_max_delay(&mut ledger, 8), None);
    }

    #[test]
    fn kills_only_delay_an_actor_and_a_cleared_crash_does_not_return() {
        let mut ledger = CrashLedger::default();
        let crashes = [1, 2, 3, 4, 5].map(|number| build_crash(7, number, number, None));
        for (crash, expected) in crashes.iter().zip([None, None, Some(2), Some(4), Some(8)]) {
            ledger.add_crash(NOW, crash.clone());
            assert_eq!(get_max_delay(&mut ledger, 7), expected.map(Duration::from_secs));
        }
        assert_eq!(ledger.get_verdict(crashes[0].actor, NonZeroU64::new(2)), None);
        assert!(crashes.iter().all(|crash| ledger.clear_crash(NOW, crash.clone())));
        assert!(!crashes.into_iter().any(|crash| ledger.add_crash(NOW, crash)));
        assert!(ledger.is_empty());
    }

    #[test]
    fn outside_kills_delay_no_group_and_are_excused_only_up_to_a_bound() {
        let mut ledger = CrashLedger::default();
        for count in 1..=12 {
            for key in 0..3 {
                ledger.add_crash(NOW, build_crash(key, 1, 3 * count + key, Some("SIGKILL")));
            }
            assert_eq!(get_max_delay(&mut ledger, 3), None);
            let verdict = ledger.get_verdict(ActorId { group: 1, key: 0 }, SOURCE);
            let is_excused = verdict.map(|verdict| verdict.cause.starts_with(OUTSIDE_KILL_ERROR));
            assert_eq!(is_excused, (count >= 3).then_some(count <= 8));
        }
    }

    #[test]
    fn a_group_is_delayed_by_repeated_crashes_of_one_node_and_not_by_a_power_loss() {
        let mut ledger = CrashLedger::default();
        for node in 1..=200 {
            ledger.add_crash(NOW, build_crash(node, node, node, None));
        }
        assert_eq!(get_max_delay(&mut ledger, 1000), None);
        for key in 201..=203 {
            ledger.add_crash(NOW, build_crash(key, 1, key, Some("SIGABRT")));
        }
        assert_eq!(get_max_delay(&mut ledger, 1000), Some(MIN_RETRY_DELAY));
        assert_eq!(ledger.get_verdict(ActorId { group: 2, key: 1000 }, SOURCE), None);
        ledger.update_groups(NOW + RETENTION);
        assert_eq!(ledger.get_verdict(ActorId { group: 1, key: 1000 }, SOURCE), None);
    }
}
