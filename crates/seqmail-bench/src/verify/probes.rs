//! Checks that no probe reply is contradicted later.
//!
//! After a consistent rollback of the whole cluster, the actors run the lost ticks again and every
//! ledger agrees. But a probed actor has then lost a nonce that the client has seen.

use std::collections::BTreeMap;

use super::{Violation, Violations};
use crate::mesh::ledger::Tally;
use crate::mesh::voter::ProbeReply;

#[derive(Debug, Default)]
pub struct ProbeHistory {
    /// By actor: the tally in its latest reply.
    tallies: BTreeMap<u32, Tally>,
    reply_count: u64,
    violations: Violations,
}

impl ProbeHistory {
    /// Checks that `message` extends the actor's previous reply by exactly its own nonce.
    pub fn check_reply(&mut self, message: &[u8]) {
        self.reply_count += 1;
        let Ok(reply) = bytemuck::try_pod_read_unaligned::<ProbeReply>(message) else {
            return self.violations.push(Violation::MalformedReply { byte_count: message.len() });
        };
        self.tallies.entry(reply.key).or_default().fold(reply.nonce);
        self.check_state(reply.key, reply.probes);
    }

    /// Whether a state with the tally `probes` has answered a probe whose reply has not arrived.
    pub fn is_reply_outstanding(&self, actor: u32, probes: Tally) -> bool {
        probes.count > self.tallies.get(&actor).map_or(0, |tally| tally.count)
    }

    /// Checks the tally of a state that is as recent as the actor's latest reply.
    pub fn check_state(&mut self, actor: u32, actual: Tally) {
        // Adopting `actual` reports each rollback once, not once for every later reply.
        let expected = self.tallies.insert(actor, actual).unwrap_or_default();
        if actual != expected {
            self.violations.push(Violation::ProbeContradicted { actor, actual, expected });
        }
    }

    /// Returns the number of replies, and the violations.
    pub fn finish(self) -> (u64, Violations) {
        (self.reply_count, self.violations)
    }
}
