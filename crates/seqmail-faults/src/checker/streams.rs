//! The numbered stream of messages to each named client.

use std::collections::BTreeMap;
use std::mem;

use seqmail::ActorId;

use super::report::{Report, Violation};
use crate::history::{Entry, History, Record};
use crate::worker::Output;

pub struct Stream<'a> {
    pub client: ActorId,
    /// The sender and content of each message that any session received, without repetitions.
    pub messages: Vec<(ActorId, &'a Output)>,
    /// Whether the client calls `request`, which discards late replies and acknowledges by itself.
    pub has_hidden_messages: bool,
}

pub fn check_streams<'a>(history: &'a History, report: &mut Report) -> Vec<Stream<'a>> {
    history.iter().map(|(name, entries)| check_stream(name, entries, report)).collect()
}

fn check_stream<'a>(name: &str, entries: &'a [Entry], report: &mut Report) -> Stream<'a> {
    let (mut messages, mut output_indexes, mut reply_number) = (Vec::new(), BTreeMap::new(), 0);
    let (mut acknowledged, mut maybe_acknowledged) = (0, 0);
    let mut previous_number: Option<u64> = None;
    for entry in entries {
        match &entry.record {
            Record::Connected { .. } => previous_number = None,
            Record::AcknowledgeStarted { number } => {
                maybe_acknowledged = maybe_acknowledged.max(*number);
            }
            Record::Acknowledged { number } => acknowledged = acknowledged.max(*number),
            &Record::Received { number, sender, ref output, request_nonce: Some(expected) } => {
                // Replies have their own numbers, which the discarded ones take too. They continue in the next session.
                if number <= mem::replace(&mut reply_number, number) {
                    let detail = format_args!("{name} received reply {number} out of sequence");
                    report.add_violation(Violation::StreamNumbering, detail);
                }
                report.add_count("requests answered", 1);
                check_reply(name, output, expected, report);
                messages.push((sender, output));
            }
            &Record::Received { number, sender, ref output, request_nonce: None } => {
                let is_expected = match previous_number.replace(number) {
                    Some(previous) => number == previous + 1,
                    None => number > 0 && number - 1 <= maybe_acknowledged,
                };
                let index = *output_indexes.entry(number).or_insert(messages.len());
                let earlier = messages.get_mut(index).map(|it| mem::replace(it, (sender, output)));
                messages.extend(earlier.is_none().then_some((sender, output)));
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
