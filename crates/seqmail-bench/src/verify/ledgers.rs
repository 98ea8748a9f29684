//! Checks every actor, and compares both ends of every pair.

use super::{Violation, Violations};
use crate::mesh::churn::VoteSum;
use crate::mesh::ledger::{PeerMap, Tally};
use crate::mesh::meter::Meter;
use crate::mesh::model::compute_model_checksum;
use crate::mesh::voter::Voter;
use crate::mesh::workload::Workload;

/// One reading of all actors. It keeps their ledgers only, 12 bytes for each end of a pair.
pub struct LedgerAudit {
    workload: Workload,
    /// In key order.
    ledgers: Vec<ActorLedgers>,
    /// The votes on rewired edges.
    sent: VoteSum,
    handled: VoteSum,
    totals: Totals,
    violations: Violations,
}

/// Sums and maxima of the actors' counters.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Totals {
    pub sent: u64,
    pub handled: u64,
    pub refused: u64,
    pub healthy_refused: u64,
    /// Votes that were handled during the measured window.
    pub measured: u64,
    pub max_latency: u64,
    pub max_vote_gap: u64,
    pub refused_to_slow: u64,
    /// The steps of all actors during the measured window.
    pub measured_steps: u64,
    /// The smallest accepted fraction of any one sender's votes, to the actor with the most senders
    /// and to any slow actor.
    pub worst_share_to_hottest: Option<f64>,
    pub worst_share_to_slow: Option<f64>,
}

impl Totals {
    pub fn add_meter(&mut self, meter: Meter) {
        self.measured += meter.measured_count;
        self.max_latency = self.max_latency.max(meter.max_latency);
    }
}

impl LedgerAudit {
    pub fn new(workload: Workload) -> Self {
        let ledgers = Vec::with_capacity(workload.actor_count as usize);
        let (sent, handled, totals, violations) = Default::default();
        Self { workload, ledgers, sent, handled, totals, violations }
    }

    /// Adds the state that was read for the next key.
    pub fn add_actor(&mut self, voter: Option<Voter>) {
        let actor = self.workload.first_key + self.ledgers.len() as u32;
        let mut voter = voter.unwrap_or_else(|| Voter::new(actor));
        self.check_actor(actor, &voter);
        self.totals.sent += voter.sent.count_votes();
        self.totals.handled += voter.received.count_votes();
        self.totals.refused += voter.header.refused_count;
        self.totals.healthy_refused += voter.header.healthy_refused_count;
        self.totals.max_latency = self.totals.max_latency.max(voter.header.max_latency);
        self.totals.measured += voter.header.measured_count;
        self.totals.max_vote_gap = self.totals.max_vote_gap.max(voter.header.max_vote_gap);
        if let Some(ledger) = voter.rewired {
            self.sent.add_sum(ledger.sent);
            self.handled.add_sum(ledger.handled);
            self.totals.handled += ledger.handled.count;
            let fixed = voter.sent.iter().filter(|it| !self.workload.is_rewired(actor, it.0));
            let (keys, values) = fixed.unzip();
            voter.sent = PeerMap { keys, values };
        }
        self.ledgers.push(ActorLedgers { sent: voter.sent, received: voter.received });
    }

    /// A reading that was taken before the mesh had drained has violations too.
    pub fn finish(mut self) -> (Totals, Violations) {
        assert_eq!(self.ledgers.len(), self.workload.actor_count as usize, "an actor was not read");
        self.measure_fairness();
        let get_ledgers =
            |key: u32| self.ledgers.get(key.checked_sub(self.workload.first_key)? as usize);
        for (key, ledgers) in self.workload.get_keys().zip(&self.ledgers) {
            for (recipient, sent) in ledgers.sent.iter() {
                let handled = get_ledgers(recipient).and_then(|other| other.received.get(key));
                let (sender, handled) = (key, handled.unwrap_or_default());
                if sent.count != handled.count {
                    let (sent, handled) = (sent.count, handled.count);
                    self.violations.push(Violation::PairCount { sender, recipient, sent, handled });
                } else if sent.digest != handled.digest {
                    self.violations.push(Violation::PairDigest { sender, recipient });
                }
            }
            for &sender in &ledgers.received.keys {
                if get_ledgers(sender).and_then(|other| other.sent.get(key)).is_none() {
                    self.violations.push(Violation::UnexpectedSender { sender, recipient: key });
                }
            }
        }
        if self.sent != self.handled {
            let (sent, handled) = (self.sent.count, self.handled.count);
            self.violations.push(Violation::VoteSums { sent, handled });
        }
        (self.totals, self.violations)
    }

    fn measure_fairness(&mut self) {
        let Self { workload, ledgers, totals, .. } = self;
        let keyed = || workload.get_keys().zip(&*ledgers);
        let hottest = keyed().max_by_key(|(_, ledgers)| ledgers.received.keys.len()).map(|it| it.0);
        for (sender, ledgers) in keyed() {
            let ordinary_count = workload.count_votes_per_neighbor(sender);
            for (index, (recipient, sent)) in ledgers.sent.iter().enumerate() {
                let large_count = if index == 0 { workload.count_large_votes(sender) } else { 0 };
                let (offered, accepted) = (ordinary_count + large_count, u64::from(sent.count));
                let share = accepted as f64 / offered as f64;
                let lower =
                    |worst: &mut Option<f64>| *worst = Some(share.min(worst.unwrap_or(1.0)));
                if Some(recipient) == hottest {
                    lower(&mut totals.worst_share_to_hottest);
                }
                if workload.is_slow(recipient) {
                    lower(&mut totals.worst_share_to_slow);
                    totals.refused_to_slow += offered.saturating_sub(accepted);
                }
            }
        }
    }

    fn check_actor(&mut self, actor: u32, voter: &Voter) {
        let header = &voter.header;
        if !header.workload.is_started() {
            return self.violations.push(Violation::NotStarted { actor });
        }
        if header.key != actor || header.workload != self.workload {
            return self.violations.push(Violation::WrongState { actor });
        }
        if header.corrupt_count > 0 {
            self.violations.push(Violation::CorruptMessages { actor, count: header.corrupt_count });
        }
        if compute_model_checksum(&voter.model) != header.model_checksum {
            self.violations.push(Violation::CorruptModel { actor });
        }
        let (actual, expected) = (header.tick_count, self.workload.tick_count);
        if actual != expected {
            return self.violations.push(Violation::TickCount { actor, actual, expected });
        }
        let actual = voter.sent.count_votes() + header.refused_count;
        let expected = self.workload.count_offered_votes(actor);
        if actual != expected {
            self.violations.push(Violation::OfferedCount { actor, actual, expected });
        }
    }
}

struct ActorLedgers {
    sent: PeerMap<Tally>,
    received: PeerMap<Tally>,
}
