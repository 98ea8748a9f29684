//! Compares what each sender sent to each recipient with what that recipient handled.

use std::cell::LazyCell;

use rustc_hash::{FxHashMap, FxHashSet};
use seqmail::ActorId;

use super::events::Log;
use super::report::{Report, Violation};
use super::streams::Stream;
use crate::history::Outcome;
use crate::worker::{Effect, Input, Output, get_worker_id};

/// Indexed by sender and recipient.
pub type Pairs = FxHashMap<(ActorId, ActorId), Pair>;

/// Messages are identified by their nonces.
#[derive(Default)]
pub struct Pair {
    pub sent: Vec<(u64, Outcome)>,
    pub handled: Vec<u64>,
}

/// Collects everything except the clients' sends.
pub fn collect_pairs(logs: &[Log], streams: &[Stream], report: &mut Report) -> Pairs {
    let mut pairs = Pairs::default();
    let mut hiding_clients = FxHashSet::default();
    for stream in streams {
        if stream.has_hidden_messages {
            hiding_clients.insert(stream.client);
        }
        for (sender, output) in &stream.messages {
            if let Output::Reply { nonce, .. } = output {
                pairs.entry((*sender, stream.client)).or_default().handled.push(*nonce);
            }
        }
    }
    for (worker, log) in (0..).map(get_worker_id).zip(logs) {
        for event in &log.events {
            if let Input::Message { sender, nonce, is_intact } = event.input {
                pairs.entry((sender, worker)).or_default().handled.push(nonce);
                if !is_intact {
                    let detail = format_args!("message {nonce} from {sender} to {worker}");
                    report.add_violation(Violation::Corrupted, detail);
                }
            }
            for effect in &event.effects {
                let Effect::Send { recipient, is_refused } = *effect else { continue };
                let outcome = match is_refused {
                    true => Outcome::Refused,
                    false if hiding_clients.contains(&recipient) => Outcome::Unknown,
                    false => Outcome::Accepted,
                };
                let name = if is_refused { "actor sends refused" } else { "actor sends accepted" };
                report.add_count(name, 1);
                pairs.entry((worker, recipient)).or_default().sent.push((event.nonce, outcome));
            }
        }
    }
    pairs
}

pub fn check_pairs(pairs: &Pairs, report: &mut Report) {
    let sent_nonces: LazyCell<FxHashSet<u64>, _> = LazyCell::new(|| {
        pairs.values().flat_map(|pair| &pair.sent).map(|(nonce, _)| *nonce).collect()
    });
    report.add_count("pairs", pairs.len());
    for ((sender, recipient), pair) in pairs {
        let indexes: FxHashMap<u64, usize> =
            pair.sent.iter().enumerate().map(|(index, (nonce, _))| (*nonce, index)).collect();
        let mut add_violation = |violation, nonce: u64| {
            let (index, count) = (indexes.get(&nonce), pair.sent.len());
            let detail =
                format_args!("message {nonce} from {sender} to {recipient}: {index:?} of {count}");
            report.add_violation(violation, detail);
        };
        let mut is_handled = vec![false; pair.sent.len()];
        let mut previous_index = None;
        for &nonce in &pair.handled {
            match indexes.get(&nonce).copied() {
                None if sent_nonces.contains(&nonce) => add_violation(Violation::Misrouted, nonce),
                None => add_violation(Violation::UncommittedTurn, nonce),
                Some(index) if is_handled[index] => add_violation(Violation::Duplicated, nonce),
                Some(index) => {
                    is_handled[index] = true;
                    if previous_index.replace(index) > Some(index) {
                        add_violation(Violation::Reordered, nonce);
                    }
                }
            }
        }
        for (&(nonce, outcome), is_handled) in pair.sent.iter().zip(is_handled) {
            match (outcome, is_handled) {
                (Outcome::Accepted, false) => add_violation(Violation::Lost, nonce),
                (Outcome::Refused, true) => add_violation(Violation::RefusedButDelivered, nonce),
                _ => {}
            }
        }
    }
}
