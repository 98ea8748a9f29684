//! Edits selected frames, messages and journal entries on their way to a decoder.

use arbitrary::Arbitrary;
use bytes::Bytes;
use seqmail_core::format::client::{Request, Response};
use seqmail_core::format::codec::Writer;
use seqmail_core::format::handshake::Hello;
use seqmail_core::format::peer::{FrameHeader, PeerMessage, decode_frame};
use seqmail_core::format::{WIRE_VERSION, decode_value, encode_value};
use seqmail_core::fuzzing::is_consensus_message;

use crate::edit::Edit;

/// What a target edits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    Hello,
    Peer,
    Consensus,
    Request,
    Response,
    JournalEntry,
}

/// Waits for a byte string of one class, and edits it.
#[derive(Arbitrary, Debug)]
pub struct Mutation {
    /// Modulo the number of classes seen so far, so that rare messages are as likely as others.
    class_index: u8,
    /// Modulo 8.
    skip_count: u8,
    edit: Edit,
    more_edits: Vec<Edit>,
    mode: Mode,
}

#[derive(Arbitrary, Debug)]
enum Mode {
    /// Most such edits end at the first decoder.
    Raw,
    /// Each edit keeps the outermost encoding valid, and so reaches the code behind it.
    Decodable,
    /// Only the first edit applies, in the same way, so that the other fields stay plausible.
    SingleDecodable,
    /// Substitutes the earlier byte string of the class with this index, modulo their number.
    Replay(u8),
}

pub struct Interceptor {
    traffic: Traffic,
    /// Each with its first byte strings.
    classes: Vec<(Class, Vec<Vec<u8>>)>,
    mutations: Vec<Mutation>,
}

const MAX_REPLAYABLE_COUNT: usize = 32;

/// The part of a frame, and its leading enum discriminants.
type Class = (Part, [u8; 2]);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Whole,
    Header,
    Message,
    Body,
}

impl Interceptor {
    pub fn new(traffic: Traffic) -> Self {
        Self { traffic, classes: Vec::new(), mutations: Vec::new() }
    }

    pub fn add_mutation(&mut self, mutation: Mutation) {
        self.mutations.push(Mutation { skip_count: mutation.skip_count % 8, ..mutation });
    }

    /// `traffic` is `Peer` for every frame between nodes after their handshake.
    pub fn intercept(&mut self, traffic: Traffic, bytes: Bytes) -> Bytes {
        match (traffic, self.traffic) {
            (Traffic::Peer, Traffic::Peer | Traffic::Consensus) => self.intercept_peer_frame(bytes),
            _ if traffic != self.traffic => bytes,
            _ => self
                .edit((Part::Whole, [bytes.first().copied().unwrap_or(0), 0]), bytes.into())
                .into(),
        }
    }

    /// Edits the parts separately, so that an edit leaves the lengths around it valid.
    fn intercept_peer_frame(&mut self, frame: Bytes) -> Bytes {
        // An edited `Hello` can make a client's frames pass for a peer's.
        let Ok((header, floors, messages)) = decode_frame((&frame).into()) else {
            return frame.clone();
        };
        let is_general = self.traffic == Traffic::Peer;
        let (mut edited, mut floors) = (encode_value(&header), floors.to_vec());
        if is_general {
            edited = self.edit((Part::Header, [0, 0]), edited);
            floors = self.edit((Part::Header, [1, 0]), floors);
        }
        edited.write_bytes(&floors);
        for (message, body) in messages.flatten() {
            let (mut encoded, mut body) = (encode_value(&message), body.to_vec());
            let variant = match &message {
                PeerMessage::Replication { message, .. } => encode_value(message)[0],
                PeerMessage::Lane(_) | PeerMessage::Table(_) | PeerMessage::Evidence(_) => {
                    encoded[1]
                }
                // Most kinds of Raft message have a length of their own.
                PeerMessage::Consensus { .. } => (body.len().min(60) / 4) as u8,
                _ => 0,
            };
            let tags = [encoded[0], variant];
            if is_general {
                encoded = self.edit((Part::Message, tags), encoded);
            }
            if !body.is_empty() && is_general != matches!(message, PeerMessage::Consensus { .. }) {
                body = self.edit((Part::Body, tags), body);
            }
            edited.extend(encoded);
            edited.write_bytes(&body);
        }
        if is_general { self.edit((Part::Whole, [0, 0]), edited) } else { edited }.into()
    }

    fn edit(&mut self, class: Class, mut bytes: Vec<u8>) -> Vec<u8> {
        let index =
            self.classes.iter().position(|(other, _)| *other == class).unwrap_or_else(|| {
                self.classes.push((class, Vec::new()));
                self.classes.len() - 1
            });
        let (class_count, is_valid) = (self.classes.len(), self.get_validator(class.0));
        let history = &mut self.classes[index].1;
        if history.len() < MAX_REPLAYABLE_COUNT {
            history.push(bytes.clone());
        }
        let is_due = |mutation: &mut Mutation| {
            usize::from(mutation.class_index) % class_count == index
                && mutation
                    .skip_count
                    .checked_sub(1)
                    .map(|count| mutation.skip_count = count)
                    .is_none()
        };
        for Mutation { edit, more_edits, mode, .. } in self.mutations.extract_if(.., is_due) {
            let edits = [&edit].into_iter().chain(&more_edits);
            match mode {
                Mode::Raw => edits.for_each(|edit| edit.apply(&mut bytes)),
                Mode::Decodable => edits.for_each(|edit| edit.apply_valid(&mut bytes, is_valid)),
                Mode::SingleDecodable => edit.apply_valid(&mut bytes, is_valid),
                Mode::Replay(index) => {
                    bytes.clone_from(&history[usize::from(index) % history.len()])
                }
            }
        }
        bytes
    }

    /// Returns the first decoder of `part`. One that needs a node's state accepts anything.
    fn get_validator(&self, part: Part) -> fn(&[u8]) -> bool {
        match (self.traffic, part) {
            (_, Part::Header) => |bytes| decode_value::<FrameHeader>(bytes).is_ok(),
            (_, Part::Message) => |bytes| decode_value::<PeerMessage>(bytes).is_ok(),
            (Traffic::Peer, Part::Whole) => |bytes| is_peer_frame(&Bytes::copy_from_slice(bytes)),
            (Traffic::Peer | Traffic::JournalEntry, _) => |_| true,
            (Traffic::Consensus, _) => is_consensus_message,
            (Traffic::Request, _) => |bytes| decode_value::<Request>(bytes).is_ok(),
            (Traffic::Response, _) => |bytes| decode_value::<Response>(bytes).is_ok(),
            (Traffic::Hello, _) => |bytes| {
                let body = bytes.strip_prefix(&WIRE_VERSION.to_le_bytes());
                body.is_some_and(|body| decode_value::<Hello>(body).is_ok())
            },
        }
    }
}

pub fn is_peer_frame(frame: &Bytes) -> bool {
    decode_frame(frame.into()).is_ok_and(|(.., mut messages)| messages.all(|result| result.is_ok()))
}
