//! Edits selected frames, messages and journal entries on their way to a decoder.

use arbitrary::Arbitrary;
use bytes::Bytes;
use seqmail_core::format::codec::Writer;
use seqmail_core::format::encode_value;
use seqmail_core::format::peer::{PeerMessage, decode_frame};

use crate::edit::{Edit, apply_edits};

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
}

pub struct Interceptor {
    traffic: Traffic,
    classes: Vec<Class>,
    mutations: Vec<Mutation>,
}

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
        let Ok((header, messages)) = decode_frame(&frame) else { return frame.clone() };
        let is_general = self.traffic == Traffic::Peer;
        let mut edited = encode_value(&header);
        if is_general {
            edited = self.edit((Part::Header, [0, 0]), edited);
        }
        for (message, body) in messages.flatten() {
            let (mut encoded, mut body) = (encode_value(&message), Vec::from(body));
            let variant = match &message {
                PeerMessage::Replication { message, .. } => encode_value(message)[0],
                PeerMessage::Lane(_) | PeerMessage::Table(_) => encoded[1],
                // Most kinds of Raft message have a length of their own.
                PeerMessage::Consensus => (body.len().min(60) / 4) as u8,
                _ => 0,
            };
            let tags = [encoded[0], variant];
            if is_general {
                encoded = self.edit((Part::Message, tags), encoded);
            }
            if !body.is_empty() && is_general != matches!(message, PeerMessage::Consensus) {
                body = self.edit((Part::Body, tags), body);
            }
            edited.extend(encoded);
            edited.write_bytes(&body);
        }
        if is_general { self.edit((Part::Whole, [0, 0]), edited) } else { edited }.into()
    }

    fn edit(&mut self, class: Class, mut bytes: Vec<u8>) -> Vec<u8> {
        if !self.classes.contains(&class) {
            self.classes.push(class);
        }
        let is_due = |mutation: &mut Mutation| {
            self.classes[usize::from(mutation.class_index) % self.classes.len()] == class
                && mutation
                    .skip_count
                    .checked_sub(1)
                    .map(|count| mutation.skip_count = count)
                    .is_none()
        };
        for mutation in self.mutations.extract_if(.., is_due) {
            mutation.edit.apply(&mut bytes);
            bytes = apply_edits(&mutation.more_edits, bytes);
        }
        bytes
    }
}
