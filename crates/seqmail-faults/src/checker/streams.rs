//! The numbered stream of messages to each named client.

use std::collections::BTreeMap;

use seqmail::ActorId;

use super::report::{Report, Violation};
use crate::history::{Entry, History, Record};
use crate::worker::Output;

pub struct Stream<'a> {
    pub client: ActorId,
    /// The sender and content of each number that any session received.
    pub messages: BTreeMap<u64, (ActorId, &'a Output)>,
    /// Whether the client calls `request`, which discards late replies and acknowledges by itself.
    pub has_hidden_messages: bool,
}

pub fn check_streams<'a>(history: &'a History, report: &mut Report) -> Vec<Stream<'a>> {
    history.iter().map(|(name, entries)| check_stream(name, entries, report)).collect()
}

fn check_stream<'a>(name: &str, entries: &'a [Entry], report: &mut Report) -> Stream<'a> {
    let mut messages = BTreeMap::new();
    let (mut acknowledged, mut maybe_acknowledged) = (0, 0);
    let mut previous_number: Option<u64> = None;
    for entry in entries {
        match &entry.record {
            Record::Connected { .. } => previous_number = None,
            Record::AcknowledgeStarted { number } => {
                maybe_acknowledged = maybe_acknowledged.max(*number);
            }
            Record::Acknowledged { number } => acknowledged = acknowledged.max(*number),
            &Record::Received { number, sender, ref output, request_nonce } => {
                let is_expected = match previous_number.replace(number) {
                    // Discarded replies take numbers too.
                    Some(previous) if request_nonce.is_some() || maybe_acknowledged == u64::MAX => {
                        number > previous
                    }
                    Some(previous) => number == previous + 1,
                    None => number > 0 && number - 1 <= maybe_acknowledged,
                };
                let earlier = messages.insert(number, (sender, output));
                report.add_count("stream messages redelivered", earlier.is_some().into());
                if !is_expected {
                    let detail = format_args!("{name} received number {number} out of sequence");
                    report.add_violation(Violation::StreamNumbering, detail);
                }
                if earlier.is_some_and(|earlier| earlier != (sender, output)) {
                    let detail = format_args!("{name} received two messages as number {number}");
                    report.add_violation(Violation::StreamNumbering, detail);
                }
                if number <= acknowledged {
                    let detail = format_args!("{name} received {number} after {acknowledged}");
                    report.add_violation(Violation::AcknowledgedButRedelivered, detail);
                }
                if let Some(expected) = request_nonce {
                    report.add_count("requests answered", 1);
                    check_reply(name, output, expected, report);
                }
            }
            _ => {}
        }
    }
    report.add_count("stream messages", messages.len());
    let has_hidden_messages = maybe_acknowledged == u64::MAX;
    Stream { client: ActorId::for_client(name), messages, has_hidden_messages }
}

fn check_reply(name: &str, output: &Output, expected: u64, report: &mut Report) {
    if !matches!(output, Output::Reply { request_nonce, .. } if *request_nonce == expected) {
        let detail = format_args!("request {expected} of {name} returned {output:?}");
        report.add_violation(Violation::WrongReply, detail);
    }
}
