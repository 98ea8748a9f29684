//! One actor's state and logic. Time and sends are arguments, so tests run it without a cluster.

use std::ops::Range;

use bytemuck::{CheckedBitPattern, NoUninit, Pod, Zeroable};
use fastrand::Rng;
use seqmail::{CodecError, TrackedBuffer};
use smallvec::{SmallVec, smallvec};

use super::graph::compute_neighbors;
use super::irregular::RewiredLedger;
use super::ledger::{PeerMap, Tally};
use super::model::{Model, compute_model_checksum, create_model};
use super::vote::VoteHeader;
use super::workload::Workload;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Voter {
    pub header: Header,
    /// By recipient. Unless edges are rewired, the keys follow from the workload and are not saved.
    /// A rewired edge keeps its index and its count, and only the other keys stay sorted.
    pub sent: PeerMap<Tally>,
    /// By sender.
    pub received: PeerMap<Tally>,
    /// For each sender that this actor witnesses, when its last vote was handled.
    pub witnessed: PeerMap<u64, 4>,
    pub model: Model,
    /// `None` unless edges are rewired.
    pub rewired: Option<Box<RewiredLedger>>,
    /// The sender, tick and checksum of the votes that overtook the start message, which decides
    /// the ledger that each belongs in.
    early_votes: Vec<[u32; 3]>,
}

/// The fixed-size part of the state. The fields that change on every tick are last, next to the
/// model, so that a commit records few ranges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, NoUninit, CheckedBitPattern)]
#[repr(C)]
pub struct Header {
    pub workload: Workload,
    pub key: u32,
    pub witness_tag: u32,
    /// A bit for each child in the start tree that has not been sent the current workload.
    pub pending_children: u64,
    /// The nonces of the probes that this actor has answered.
    pub probes: Tally,
    pub refused_count: u64,
    /// The refusals of votes between two actors that are not slow.
    pub healthy_refused_count: u64,
    /// Unlike the histograms, this covers committed turns only, and survives a kill.
    pub max_latency: u64,
    /// The longest interval, in the measured window or the drain, between votes of one sender in
    /// `witnessed`.
    pub max_vote_gap: u64,
    /// Messages with a wrong checksum, sender or format.
    pub corrupt_count: u32,
    pub tick_count: u32,
    /// Votes that were handled during the measured window.
    pub measured_count: u64,
    pub model_checksum: u64,
}

/// Where a tick's votes go.
pub trait VoteSink {
    /// Sends `vote` to each of `recipients`, and returns those that were refused.
    fn send_vote(&mut self, recipients: &[u32], vote: &[u8]) -> Vec<u32>;
}

/// An actor's answer to a probe.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct ProbeReply {
    pub key: u32,
    pub nonce: u32,
    /// The actor's probe tally with `nonce` folded in.
    pub probes: Tally,
}

impl Voter {
    pub fn new(key: u32) -> Self {
        Self { header: Header { key, ..Header::default() }, ..Self::default() }
    }

    pub fn start(&mut self, workload: Workload, rng: &mut Rng) {
        let key = self.header.key;
        let neighbors = compute_neighbors(&workload, key);
        // The search starts at the actor's own key, which spreads the witnesses over the actors.
        let healthy_neighbors = neighbors
            .iter()
            .filter(|it| !workload.is_slow(**it) && !workload.is_rewired(key, **it));
        let witness = healthy_neighbors.min_by_key(|neighbor| neighbor.wrapping_sub(key));
        self.header.witness_tag = witness.copied().unwrap_or(key);
        self.header.workload = workload;
        self.sent = PeerMap {
            values: smallvec![Tally::default(); neighbors.len()],
            keys: neighbors.into(),
        };
        self.model = Model::new(create_model(workload.state_bytes, rng));
        self.header.model_checksum = compute_model_checksum(&self.model);
        self.rewired = (!workload.rewire_share.is_zero()).then(Box::default);
        for [sender, tick, checksum] in std::mem::take(&mut self.early_votes) {
            self.record_vote(VoteHeader { sender, tick, witness_tag: 0 }, checksum);
        }
    }

    /// Returns `None` after the last tick.
    pub fn get_next_due_time(&self) -> Option<u64> {
        let Header { workload, key, tick_count, .. } = &self.header;
        (*tick_count < workload.tick_count && workload.is_cancelled == 0)
            .then(|| workload.get_due_time(*tick_count) + workload.get_phase(*key))
    }

    /// Changes the model and sends the next tick's votes, which it builds in `buffer`.
    #[inline]
    pub fn run_tick(&mut self, sink: &mut impl VoteSink, rng: &mut Rng, buffer: &mut Vec<u8>) {
        let Header { workload, key, tick_count: tick, witness_tag, .. } = self.header;
        let model_change = self.model.update_words(rng);
        self.header.model_checksum = self.header.model_checksum.wrapping_add(model_change);
        self.header.tick_count += 1;
        if !workload.rewire_share.is_zero() {
            workload.rewire_edges(key, tick, &mut self.sent.keys, rng);
        }

        let vote_header = VoteHeader { sender: key, tick, witness_tag: witness_tag as u8 };
        let neighbor_count = self.sent.keys.len();
        let group_size = if workload.has_shared_payload() { neighbor_count } else { 1 };
        for _ in 0..workload.get_votes_per_neighbor(key, tick) {
            for first in (0..neighbor_count).step_by(group_size) {
                let vote = resize_vote(buffer, workload.choose_payload_bytes(rng));
                let checksum = vote_header.write_vote(vote, rng, workload.is_exact());
                self.offer_vote(sink, first..first + group_size, vote, checksum);
            }
        }
        if workload.get_large_sender(tick) == Some(key) {
            let mut vote = vec![0; workload.large_bytes as usize];
            let checksum = vote_header.write_vote(&mut vote, rng, workload.is_exact());
            self.offer_vote(sink, 0..1, &vote, checksum);
        }
    }

    /// Sends `vote` to the neighbors at `indexes`, and enters the outcomes in the ledger.
    #[inline(always)]
    fn offer_vote(
        &mut self,
        sink: &mut impl VoteSink,
        indexes: Range<usize>,
        vote: &[u8],
        checksum: u32,
    ) {
        let recipients = &self.sent.keys[indexes.clone()];
        let refused = sink.send_vote(recipients, vote);
        let Header { workload, key, refused_count, healthy_refused_count, .. } = &mut self.header;
        for recipient in &refused {
            *refused_count += 1;
            *healthy_refused_count +=
                u64::from(!workload.is_slow(*key) && !workload.is_slow(*recipient));
        }
        if !workload.rewire_share.is_zero()
            && let Some(ledger) = &mut self.rewired
        {
            (recipients.iter())
                .filter(|it| workload.is_rewired(*key, **it) && !refused.contains(it))
                .for_each(|recipient| ledger.sent.add_vote(*recipient, checksum));
        }
        for (recipient, tally) in recipients.iter().zip(&mut self.sent.values[indexes]) {
            if refused.is_empty() || !refused.contains(recipient) {
                tally.fold(checksum);
            }
        }
    }

    /// Enters `message` in the ledger. Returns `None`, and changes nothing, unless it is an intact
    /// vote of `sender`.
    #[inline(always)]
    pub fn receive_vote(&mut self, sender: u64, message: &[u8]) -> Option<VoteHeader> {
        let (vote, checksum) = VoteHeader::read_vote(message)?;
        if u64::from(vote.sender) != sender {
            return None;
        }
        self.record_vote(vote, checksum);
        Some(vote)
    }

    #[inline(always)]
    fn record_vote(&mut self, vote: VoteHeader, checksum: u32) {
        let Header { workload, key, .. } = &self.header;
        if workload.is_started() && !workload.is_rewired(vote.sender, *key) {
            self.received.get_or_insert(vote.sender).fold(checksum);
        } else {
            self.record_early_or_rewired_vote(vote, checksum);
        }
    }

    #[cold]
    fn record_early_or_rewired_vote(&mut self, vote: VoteHeader, checksum: u32) {
        let Some(ledger) = &mut self.rewired else {
            return self.early_votes.push([vote.sender, vote.tick, checksum]);
        };
        ledger.handled.add_vote(self.header.key, checksum);
        if !ledger.recent_votes.record_vote(vote) {
            self.record_corrupt_message();
        }
    }

    pub fn record_corrupt_message(&mut self) {
        self.header.corrupt_count = self.header.corrupt_count.saturating_add(1);
    }

    #[inline]
    pub fn is_witness(&self, vote: VoteHeader) -> bool {
        vote.witness_tag == self.header.key as u8
            && !self.header.workload.is_rewired(vote.sender, self.header.key)
    }

    /// Notes that `vote` of a witnessed sender was handled at `now`, and returns the gap.
    ///
    /// A vote arrives only after its sender's commit, so the gap between two covers any time in
    /// which the sender committed nothing, even if it kept running turns. Skipped ticks are no gap.
    pub fn record_arrival(&mut self, vote: VoteHeader, now: u64) -> u64 {
        let previous = std::mem::replace(self.witnessed.get_or_insert(vote.sender), now);
        let gap_start = previous.max(self.header.workload.get_measured_window().start);
        let gap = now.saturating_sub(gap_start + self.header.workload.get_skipped_time(vote));
        self.header.max_vote_gap = self.header.max_vote_gap.max(gap);
        gap
    }

    /// Draws a nonce and passes the reply to `send_reply`, which returns whether it was accepted.
    pub fn answer_probe(&mut self, rng: &mut Rng, send_reply: impl FnOnce(ProbeReply) -> bool) {
        let (nonce, mut probes) = (rng.u32(..), self.header.probes);
        probes.fold(nonce);
        if send_reply(ProbeReply { key: self.header.key, nonce, probes }) {
            self.header.probes = probes;
        }
    }

    /// Appends the state in the host's byte order. The arrays that can grow follow the others.
    #[inline]
    pub fn save(&self, buffer: &mut Vec<u8>) {
        let inline_words = &self.model.inline_words;
        let lengths = [self.received.keys.len(), self.witnessed.keys.len(), inline_words.len()];
        let lengths = lengths.map(|length| length as u64);
        buffer.extend_from_slice(bytemuck::bytes_of(&lengths));
        buffer.extend_from_slice(bytemuck::bytes_of(&self.header));
        buffer.extend_from_slice(bytemuck::cast_slice(inline_words));
        buffer.extend_from_slice(bytemuck::cast_slice(&self.sent.values));
        buffer.extend_from_slice(bytemuck::cast_slice(&self.received.values));
        buffer.extend_from_slice(bytemuck::cast_slice(&self.witnessed.values));
        self.model.tracked_words.write_to(buffer);
        buffer.extend_from_slice(bytemuck::cast_slice(&self.received.keys));
        buffer.extend_from_slice(bytemuck::cast_slice(&self.witnessed.keys));
        let workload = &self.header.workload;
        if !workload.is_started() {
            buffer.extend_from_slice(bytemuck::cast_slice(&self.early_votes));
        } else if !workload.rewire_share.is_zero() {
            buffer.extend_from_slice(bytemuck::cast_slice(&self.sent.keys));
            self.rewired.iter().for_each(|it| buffer.extend_from_slice(bytemuck::bytes_of(&**it)));
        }
    }

    pub fn load(mut bytes: &[u8]) -> Result<Self, CodecError> {
        let total_bytes = bytes.len();
        let voter = Self::read(&mut bytes).filter(|_| bytes.is_empty());
        voter.ok_or_else(|| CodecError::new(format!("malformed voter of {total_bytes} bytes")))
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        let [received_count, witnessed_count, word_count] = read_value::<[u64; 3]>(bytes)?;
        let header: Header = read_value(bytes)?;
        let workload = &header.workload;
        let mut voter = Self { header, ..Self::default() };
        voter.model.inline_words = read_array(bytes, word_count)?;
        voter.sent.values = read_array(bytes, workload.fan_out.into())?;
        voter.received.values = read_array(bytes, received_count)?;
        voter.witnessed.values = read_array(bytes, witnessed_count)?;
        voter.model.tracked_words = TrackedBuffer::read_from(bytes).ok()?;
        voter.received.keys = read_array(bytes, received_count)?;
        voter.witnessed.keys = read_array(bytes, witnessed_count)?;
        if !workload.is_started() {
            let count = bytes.len() / size_of::<[u32; 3]>();
            voter.early_votes = read_array::<_, 1>(bytes, count as u64)?.into_vec();
        } else if !workload.is_valid_for(header.key) {
            return None;
        } else if workload.rewire_share.is_zero() {
            voter.sent.keys = compute_neighbors(workload, header.key).into();
        } else {
            voter.sent.keys = read_array(bytes, workload.fan_out.into())?;
            voter.rewired = Some(Box::new(read_value(bytes)?));
        }
        Some(voter)
    }
}

#[inline(always)]
fn resize_vote(buffer: &mut Vec<u8>, vote_bytes: usize) -> &mut [u8] {
    if buffer.len() < vote_bytes {
        buffer.resize(vote_bytes, 0);
    }
    &mut buffer[..vote_bytes]
}

fn read_value<T: CheckedBitPattern>(bytes: &mut &[u8]) -> Option<T> {
    bytemuck::checked::try_pod_read_unaligned(bytes.split_off(..size_of::<T>())?).ok()
}

fn read_array<T: Pod, const N: usize>(bytes: &mut &[u8], count: u64) -> Option<SmallVec<[T; N]>> {
    let length = usize::try_from(count).ok()?.checked_mul(size_of::<T>())?;
    let items = bytes.split_off(..length)?.chunks_exact(size_of::<T>());
    Some(items.map(bytemuck::pod_read_unaligned).collect())
}
