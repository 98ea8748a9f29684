//! The clients' sends: their outcomes, and how later sessions resolve the unknown ones.

use rustc_hash::{FxHashMap, FxHashSet};
use seqmail::ActorId;

use super::deliveries::Pairs;
use super::report::{Report, Violation};
use crate::history::{Entry, History, Outcome, Record};
use crate::worker::get_worker_id;

/// Fills in the sent side of each pair whose sender is a client.
pub fn add_client_sends(history: &History, pairs: &mut Pairs, report: &mut Report) {
    for (name, entries) in history {
        let client = ActorId::for_client(name);
        let handled: FxHashSet<(ActorId, u64)> = (pairs.iter())
            .filter(|((sender, _), _)| *sender == client)
            .flat_map(|((_, recipient), pair)| pair.handled.iter().map(|n| (*recipient, *n)))
            .collect();
        // What a session must be told, given what became of the earlier sessions' sends.
        let mut expected_counts = FxHashMap::default();
        for session in entries.chunk_by(|_, next| !matches!(next.record, Record::Connected { .. }))
        {
            if let Record::Connected { accepted_counts } = &session[0].record {
                report.add_count("client sessions", 1);
                check_accepted_counts(name, accepted_counts, &expected_counts, report);
            }
            for (recipient, sends) in collect_sends(session, report) {
                let mut first_missing = None;
                for &(nonce, outcome) in &sends {
                    let is_handled = handled.contains(&(recipient, nonce));
                    report.add_count(describe_send(outcome, is_handled), 1);
                    if is_handled || outcome == Outcome::Accepted {
                        *expected_counts.entry(recipient).or_default() += 1;
                        if let Some(missing) = first_missing.take() {
                            let detail = format_args!("{name} to {recipient}: message {missing}");
                            report.add_violation(Violation::SendGap, detail);
                        }
                    } else if outcome == Outcome::Unknown {
                        first_missing.get_or_insert(nonce);
                    }
                }
                pairs.entry((client, recipient)).or_default().sent.extend(sends);
            }
        }
    }
}

/// Returns the last known outcome of each send of one session, by recipient and in send order.
fn collect_sends(
    session: &[Entry],
    report: &mut Report,
) -> FxHashMap<ActorId, Vec<(u64, Outcome)>> {
    let mut sends: FxHashMap<_, Vec<_>> = FxHashMap::default();
    let mut indexes = FxHashMap::default();
    for entry in session {
        match entry.record {
            Record::SendStarted { key, nonce } => {
                let list = sends.entry(get_worker_id(key)).or_default();
                indexes.insert((key, nonce), list.len());
                list.push((nonce, Outcome::Unknown));
            }
            Record::SendEnded { outcome: Outcome::Unknown, .. } => {
                report.add_count("client sends reported as unknown", 1);
            }
            Record::SendEnded { key, nonce, outcome } => {
                let Some(&index) = indexes.get(&(key, nonce)) else {
                    let detail = format_args!("message {nonce} has an outcome and no start");
                    report.add_violation(Violation::IncompleteHistory, detail);
                    continue;
                };
                let later_sends = &mut sends.entry(get_worker_id(key)).or_default()[index..];
                match (later_sends[0].1, outcome) {
                    // A refusal extends to the sends that started before it was returned.
                    (Outcome::Unknown, Outcome::Refused) => {
                        later_sends.iter_mut().for_each(|send| send.1 = Outcome::Refused);
                    }
                    (Outcome::Refused, Outcome::Accepted) => {
                        let detail = format_args!("message {nonce} to {key} follows a refusal");
                        report.add_violation(Violation::SendGap, detail);
                        later_sends[0].1 = outcome;
                    }
                    _ => later_sends[0].1 = outcome,
                }
            }
            _ => {}
        }
    }
    sends
}

fn check_accepted_counts(
    name: &str,
    counts: &[(ActorId, u64)],
    expected_counts: &FxHashMap<ActorId, u64>,
    report: &mut Report,
) {
    let counts: FxHashMap<_, _> = counts.iter().copied().collect();
    for recipient in counts.keys().chain(expected_counts.keys()).collect::<FxHashSet<_>>() {
        let [count, expected] =
            [&counts, expected_counts].map(|map| *map.get(recipient).unwrap_or(&0));
        if count != expected {
            let detail = format_args!("{name} to {recipient}: {count}, expected {expected}");
            report.add_violation(Violation::WrongAcceptedCount, detail);
        }
    }
}

fn describe_send(outcome: Outcome, is_handled: bool) -> &'static str {
    match outcome {
        Outcome::Accepted => "client sends accepted",
        Outcome::Refused => "client sends refused",
        Outcome::Unknown if is_handled => "client sends unresolved in their session, delivered",
        Outcome::Unknown => "client sends unresolved in their session, not delivered",
    }
}
