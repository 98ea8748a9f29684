//! Suspends the actors whose handlers crash nodes, and tells their shards' replicas of each crash.
//!
//! Every node that knows of a crash journals it, and repeats it to the actor's current replicas until
//! the primary clears it. Replicas also exchange their entries with each probe, so a new primary has
//! them before its first turn, and a new replica before its first record.

use std::collections::BTreeMap;
use std::mem;
use std::num::NonZeroU64;
use std::time::Duration;

use super::Node;
use crate::crash_ledger::{CrashLedger, Verdict};
use crate::format::crash::{Crash, CrashMessage};
use crate::format::peer::PeerMessage;
use crate::id::{ActorId, Epoch, NodeId, RecordIndex, ShardId};
use crate::link::Sender;
use crate::placement::Table;
use crate::storage::Storage;
use crate::time::Instant;
use crate::turn::{RESAVE_SOURCE, TurnBatch, TurnOwner};

const REPEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A suspect that lives this long under one primary is cleared. The fatal message would have been
/// delivered again by then.
const PROBATION_DURATION: Duration = Duration::from_secs(20);
/// From this many crashes on, a suspect gets one message in each turn, so that the next names it.
const MIN_ISOLATING_CRASH_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct Crashes {
    code_id: String,
    ledger: CrashLedger,
    holds: BTreeMap<ActorId, Hold>,
    /// The suspects that have handled a source that they crashed on, with the record to commit.
    successes: BTreeMap<(ActorId, Option<NonZeroU64>), (TurnOwner, RecordIndex)>,
    /// The primary and the start of each.
    probations: BTreeMap<ActorId, (Epoch, Instant)>,
    /// This node's own, which the driver has yet to delete.
    own_cleared: Vec<Crash>,
    next_send_at: Instant,
    sent_table_version: u64,
}

/// A verdict that one run of a primary has applied. The next primary starts the delay again, which
/// gives a node that has just crashed the time to report it.
struct Hold {
    owner: TurnOwner,
    source: Option<NonZeroU64>,
    severity: Duration,
    /// `None` once the actor may run.
    release_at: Option<Instant>,
}

impl Crashes {
    pub fn recover(now: Instant, stored: CrashMessage) -> Self {
        let mut ledger = CrashLedger::default();
        for crash in stored.cleared {
            ledger.clear_crash(now, crash);
        }
        for crash in stored.crashes {
            ledger.add_crash(now, crash);
        }
        ledger.update_groups(now);
        Self { code_id: stored.code_id, ledger, ..Self::default() }
    }

    /// Discards the crashes of other code.
    pub fn set_code_id(&mut self, code_id: &str, storage: &mut Storage) {
        if self.code_id != code_id {
            let old = mem::replace(self, Self { code_id: code_id.to_owned(), ..Self::default() });
            if old.has_suspects() {
                self.store_ledger(storage);
            }
        }
    }

    pub fn store_ledger(&self, storage: &mut Storage) {
        storage.append_crashes(&self.build_message(|_| true));
    }

    pub fn send_shard_entries(
        &self,
        peer: NodeId,
        shard: ShardId,
        table: &Table,
        sender: &mut Sender,
    ) {
        let message = self.build_message(|crash| table.shard_map.get_shard(crash.actor) == shard);
        if !message.crashes.is_empty() || !message.cleared.is_empty() {
            sender.send(peer, PeerMessage::Crashes(message));
        }
    }

    fn build_message(&self, is_included: impl Fn(&&Crash) -> bool) -> CrashMessage {
        CrashMessage {
            code_id: self.code_id.clone(),
            crashes: self.ledger.iter_crashes().filter(&is_included).cloned().collect(),
            cleared: self.ledger.iter_cleared().filter(&is_included).cloned().collect(),
        }
    }

    #[inline]
    pub fn has_suspects(&self) -> bool {
        !self.ledger.is_empty()
    }

    /// Returns the suspects whose turns in `batch` have succeeded.
    #[cold]
    pub fn list_survivors(&self, batch: &mut TurnBatch) -> Vec<ActorId> {
        let successes = batch.get_turns().iter().filter(|turn| turn.error.is_none());
        successes.map(|turn| turn.get_actor()).filter(|id| self.ledger.is_suspect(*id)).collect()
    }

    /// Whether a node has ended in a turn that only loaded and saved `actor`.
    pub fn has_crashed_in_resave(&self, actor: ActorId) -> bool {
        self.ledger.iter_actor_crashes(actor).any(|crash| crash.source == Some(RESAVE_SOURCE))
    }

    fn has_crashed_on(&self, actor: ActorId, source: Option<NonZeroU64>) -> bool {
        self.ledger.iter_actor_crashes(actor).any(|crash| is_cleared_by(crash, source))
    }
}

/// Whether a committed turn of `source` shows that the crash was not the handler's doing. Turns of
/// other sources can commit before the fatal one in every attempt.
fn is_cleared_by(crash: &Crash, source: Option<NonZeroU64>) -> bool {
    crash.get_own_signal().is_none() && source.is_some() && crash.source == source
}

impl Node {
    /// Adds the turns during which earlier processes on this disk ended. Call it after `set_code`.
    pub fn add_own_crashes(&mut self, crashes: Vec<Crash>) {
        let code_id = self.crashes.code_id.clone();
        let message = CrashMessage { code_id, crashes, cleared: Vec::new() };
        self.handle_crash_message(self.config.node_id, message);
    }

    /// Returns those of `add_own_crashes` that need not be stored any longer.
    pub fn take_cleared_crashes(&mut self) -> Vec<Crash> {
        mem::take(&mut self.crashes.own_cleared)
    }

    pub(super) fn handle_crash_message(&mut self, peer: NodeId, message: CrashMessage) {
        let CrashMessage { code_id, crashes, cleared } = message;
        if code_id != self.crashes.code_id {
            return;
        }
        let mut has_news = false;
        cleared.into_iter().for_each(|crash| has_news |= self.clear_crash(crash));
        let (now, ledger) = (self.now, &mut self.crashes.ledger);
        let (cleared, crashes): (Vec<_>, _) =
            crashes.into_iter().partition(|crash| ledger.is_cleared(crash));
        crashes.into_iter().for_each(|crash| has_news |= ledger.add_crash(now, crash));
        if has_news {
            ledger.update_groups(now);
            self.crashes.next_send_at = now;
            self.crashes.store_ledger(&mut self.storage);
        }
        if !cleared.is_empty() {
            let reply = CrashMessage { code_id, crashes: Vec::new(), cleared };
            self.links.sender.send(peer, PeerMessage::Crashes(reply));
        }
    }

    /// Returns whether a turn that has been started may run. If not, its actor is suspended.
    #[cold]
    pub(super) fn admit_turn(&mut self, batch: &mut TurnBatch) -> bool {
        let [turn] = batch.get_turns() else { unreachable!("suspects are not batched") };
        let (actor, owner, now) = (turn.get_actor(), turn.owner, self.now);
        let (host, _) = self.shards.get_host(owner.shard).expect("the host has started the turn");
        if self.crashes.ledger.count_crashes(actor) >= MIN_ISOLATING_CRASH_COUNT {
            host.isolate_message(turn);
        }
        let (source, turn) = (batch.get_source(), &mut batch.get_turns()[0]);
        let mut verdict = self.crashes.ledger.get_verdict(actor, source);
        if let Some(hold) = self.crashes.holds.get_mut(&actor)
            && hold.owner.primary_epoch == owner.primary_epoch
        {
            verdict.take_if(|verdict| verdict.get_severity() <= hold.severity);
            // Only `resume` ends a suspension before its time.
            if hold.release_at.take().is_some() {
                self.clear_crashes(actor, |_| true);
                return true;
            }
        }
        let Some(verdict) = verdict else {
            turn.should_save |= self.crashes.has_crashed_on(actor, source);
            return true;
        };
        let delay = verdict.choose_delay(actor, owner.primary_epoch.0);
        let release_at = Some(delay.map_or(Instant::NEVER, |delay| now + delay));
        let severity = verdict.get_severity();
        self.crashes.holds.insert(actor, Hold { owner, source, severity, release_at });
        self.crashes.probations.remove(&actor);
        let Verdict { cause: mut error, .. } = verdict;
        if let Some(delay) = delay {
            error += &format!(". It is retried after {delay:.1?}");
        }
        if self.crashes.ledger.is_suspect(actor) {
            tracing::error!(%actor, error, "suspended an actor");
        }
        host.suspend_turn(turn, error);
        false
    }

    /// Notes the progress of `suspects`, whose turns in `batch` have been finished.
    #[cold]
    pub(super) fn record_survivors(&mut self, suspects: Vec<ActorId>, batch: &mut TurnBatch) {
        let (source, turn) = (batch.get_source(), &batch.get_turns()[0]);
        for actor in suspects {
            let Some((_, log)) = self.shards.get_owner(turn.owner) else { return };
            if turn.should_save && self.crashes.has_crashed_on(actor, source) {
                log.request_commit();
                let index = log.get_covering_index();
                self.crashes.successes.entry((actor, source)).or_insert((turn.owner, index));
            }
            self.advance_probation(actor, turn.owner.primary_epoch);
        }
    }

    pub(super) fn process_crashes(&mut self) {
        self.clear_innocent_actors();
        self.release_actors();
        self.send_crashes();
    }

    /// A turn that has not committed proves nothing: it may precede the fatal one in every attempt.
    fn clear_innocent_actors(&mut self) {
        let mut committed = Vec::new();
        self.crashes.successes.retain(|key, (owner, index)| {
            let is_running = self.shards.get_owner(*owner).is_some();
            let is_committed = is_running
                .then(|| self.shards[owner.shard].replica.get_commit_index().covers(*index));
            committed.extend((is_committed == Some(true)).then_some(*key));
            is_committed == Some(false)
        });
        for (actor, source) in committed {
            self.clear_crashes(actor, |crash| is_cleared_by(crash, source));
        }
        let Crashes { ledger, probations, .. } = &mut self.crashes;
        probations.retain(|actor, _| ledger.is_suspect(*actor));
        let Some(table) = &self.tables.table else { return };
        let idle_actors = ledger.iter_suspects().filter_map(|actor| {
            let (host, _) = self.shards.get_host(table.shard_map.get_shard(actor))?;
            host.is_actor_idle(actor).then_some((actor, host.primary_epoch))
        });
        for (actor, primary_epoch) in idle_actors.collect::<Vec<_>>() {
            self.advance_probation(actor, primary_epoch);
        }
    }

    /// Call it while the suspect is between turns, and not suspended.
    fn advance_probation(&mut self, actor: ActorId, primary_epoch: Epoch) {
        let now = self.now;
        let probation = self.crashes.probations.entry(actor).or_insert((primary_epoch, now));
        if probation.0 != primary_epoch {
            *probation = (primary_epoch, now);
        } else if now - probation.1 >= PROBATION_DURATION {
            self.clear_crashes(actor, |_| true);
        }
    }

    fn release_actors(&mut self) {
        let Crashes { ledger, holds, .. } = &mut self.crashes;
        holds.retain(|actor, hold| {
            let Some((host, _)) = self.shards.get_owner(hold.owner) else { return false };
            let severity =
                ledger.get_verdict(*actor, hold.source).map(|verdict| verdict.get_severity());
            // Some of the crashes may have been cleared elsewhere.
            let is_obsolete = severity < Some(hold.severity);
            if hold.release_at.take_if(|time| is_obsolete || *time <= self.now).is_some() {
                host.end_suspension(hold.owner.slot);
            }
            hold.severity = hold.severity.min(severity.unwrap_or_default());
            severity.is_some()
        });
    }

    fn send_crashes(&mut self) {
        let (Some(table), crashes) = (&self.tables.table, &mut self.crashes) else { return };
        let now = self.now;
        let is_table_new =
            mem::replace(&mut crashes.sent_table_version, table.version) != table.version;
        if now < crashes.next_send_at && !is_table_new {
            return;
        }
        crashes.next_send_at = now + REPEAT_INTERVAL;
        crashes.ledger.update_groups(now);
        let (code_id, crashes) = (crashes.code_id.clone(), crashes.ledger.iter_crashes().cloned());
        let message = CrashMessage { code_id, crashes: crashes.collect(), cleared: Vec::new() };
        self.send_to_replicas(message);
    }

    /// Sends each entry of `message` to its actor's replicas, and a cleared one also to its node.
    fn send_to_replicas(&mut self, message: CrashMessage) {
        let Some(table) = &self.tables.table else { return };
        let list_recipients = |crash: &Crash, extra: Option<NodeId>| {
            let assignment = table.get_assignment(table.shard_map.get_shard(crash.actor));
            let replicas = assignment.into_iter().flat_map(|entry| entry.iter_replicas());
            let mut peers: Vec<_> = replicas.chain(extra).collect();
            peers.retain(|peer| *peer != self.config.node_id && table.is_up(*peer));
            peers.sort_unstable();
            peers.dedup();
            peers
        };
        let mut messages = BTreeMap::<NodeId, CrashMessage>::new();
        let CrashMessage { code_id, crashes, cleared } = message;
        for crash in crashes {
            for peer in list_recipients(&crash, None) {
                messages.entry(peer).or_default().crashes.push(crash.clone());
            }
        }
        for crash in cleared {
            for peer in list_recipients(&crash, Some(crash.node_id)) {
                messages.entry(peer).or_default().cleared.push(crash.clone());
            }
        }
        for (peer, message) in messages {
            let message = CrashMessage { code_id: code_id.clone(), ..message };
            self.links.sender.send(peer, PeerMessage::Crashes(message));
        }
    }

    /// Journals and sends the change at once, so that it precedes the actor's next record everywhere.
    fn clear_crashes(&mut self, actor: ActorId, is_cleared: impl Fn(&Crash) -> bool) {
        let crashes =
            self.crashes.ledger.iter_actor_crashes(actor).filter(|crash| is_cleared(crash));
        let (code_id, cleared) = (self.crashes.code_id.clone(), crashes.cloned().collect());
        let message = CrashMessage { code_id, crashes: Vec::new(), cleared };
        self.handle_crash_message(self.config.node_id, message.clone());
        self.send_to_replicas(message);
    }

    /// Returns whether the ledger has changed.
    fn clear_crash(&mut self, crash: Crash) -> bool {
        if crash.node_id == self.config.node_id {
            self.crashes.own_cleared.push(crash.clone());
        }
        self.crashes.ledger.clear_crash(self.now, crash)
    }
}
