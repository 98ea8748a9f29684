//! A primary's records on their way to the backup, and its chunks that depend on holders.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::{Environment, LocalCopy};
use crate::id::{NodeId, Position};
use crate::image::{ChunkId, ShardLog, Update};
use crate::staging::{BatchId, ChunkShares, Manifest};
use crate::time::Instant;

/// Once half of the holders have answered, the others get as long again, and at least this long.
const MIN_STRAGGLER_TIMEOUT: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct StagedRecords {
    /// Sealed records that the backup has not been given, oldest first.
    held: VecDeque<HeldRecord>,
    /// The chunks whose shares are still needed, oldest first.
    chunks: VecDeque<StagedChunk>,
}

struct HeldRecord {
    update: Update,
    state: State,
}

enum State {
    /// Goes to the backup whole.
    Plain,
    Due {
        chunk: Bytes,
        sealed_at: Instant,
    },
    Sent(Box<SentShares>),
}

struct SentShares {
    batch: BatchId,
    chunk_length: usize,
    /// Sorted by holder.
    shares: Vec<SentShare>,
    inline: Bytes,
    pending_count: usize,
    sent_at: Instant,
    deadline: Instant,
}

struct SentShare {
    holder: NodeId,
    bytes: Bytes,
    is_pending: bool,
    is_durable: bool,
}

struct StagedChunk {
    position: Position,
    /// Those in the manifest, sorted.
    holders: Vec<NodeId>,
    sealed_at: Instant,
    has_lost_holder: bool,
    /// The record that removes the chunk or gives the backup all of it.
    release_index: Option<u64>,
}

impl StagedRecords {
    /// `chunk` is the record's outbox chunk, if it is to be staged.
    pub fn push_record(&mut self, now: Instant, update: Update, chunk: Option<Bytes>) {
        if chunk.is_some() {
            self.chunks.push_back(StagedChunk {
                position: update.end,
                holders: Vec::new(),
                sealed_at: now,
                has_lost_holder: false,
                release_index: None,
            });
        }
        let state = chunk.map_or(State::Plain, |chunk| State::Due { chunk, sealed_at: now });
        self.held.push_back(HeldRecord { update, state });
    }

    /// The backup will get a transfer instead, which has whole chunks.
    pub fn discard_records(&mut self) {
        self.held.clear();
    }

    pub fn iter_due(&self) -> impl Iterator<Item = (Position, &Bytes, Instant)> {
        self.held.iter().filter_map(|record| match &record.state {
            State::Due { chunk, sealed_at } => Some((record.update.end, chunk, *sealed_at)),
            _ => None,
        })
    }

    pub fn get_deadline(&self) -> Instant {
        match self.held.front().map(|record| &record.state) {
            Some(State::Sent(sent)) if sent.pending_count > 0 => sent.deadline,
            _ => Instant::NEVER,
        }
    }

    pub fn get_first_position(&self) -> Option<Position> {
        self.chunks.front().map(|chunk| chunk.position)
    }

    /// Records the shares of the oldest due record.
    pub fn mark_sent(
        &mut self,
        (batch, buffers): (BatchId, &[(NodeId, Bytes)]),
        ChunkShares { ranges, inline }: ChunkShares,
        environment: &Environment,
    ) {
        let mut records = self.held.iter_mut();
        let record = records.find(|record| matches!(record.state, State::Due { .. }));
        let record = record.expect("the shares are of a due record");
        let State::Due { chunk, .. } = &record.state else { return };
        let build_share = |(slot, range): (usize, _)| SentShare {
            holder: buffers[slot].0,
            bytes: buffers[slot].1.slice(range),
            is_pending: true,
            is_durable: false,
        };
        let mut shares: Vec<_> = ranges.into_iter().map(build_share).collect();
        shares.sort_by_key(|share| share.holder);
        record.state = State::Sent(Box::new(SentShares {
            batch,
            chunk_length: chunk.len(),
            pending_count: shares.len(),
            shares,
            inline,
            sent_at: environment.now,
            deadline: environment.now + environment.config.timeouts.failure / 4,
        }));
    }

    pub fn handle_ack(&mut self, now: Instant, holder: NodeId, batch: BatchId) {
        for sent in self.iter_sent().filter(|sent| sent.batch == batch) {
            sent.finish_share(now, holder, true);
        }
    }

    /// The holder may have lost its disk, so the backup must get what it held.
    pub fn handle_lost_holder(&mut self, now: Instant, holder: NodeId) {
        self.iter_sent().for_each(|sent| sent.finish_share(now, holder, false));
        for chunk in &mut self.chunks {
            chunk.has_lost_holder |= chunk.holders.binary_search(&holder).is_ok();
        }
    }

    /// Returns the next record for the backup.
    ///
    /// A manifest also waits for the primary's own fsync. Otherwise a power loss that destroys one
    /// holder could leave the backup with a record whose payloads exist nowhere.
    pub fn pop_record(
        &mut self,
        copy: &LocalCopy,
        environment: &mut Environment,
    ) -> Option<Update> {
        let record = self.held.front_mut()?;
        match &mut record.state {
            State::Plain => {}
            State::Due { .. } => return None,
            State::Sent(sent) => {
                if environment.now >= sent.deadline {
                    for share in sent.shares.iter_mut().filter(|share| share.is_pending) {
                        environment.lagging_holders.insert(share.holder, sent.batch);
                        share.is_pending = false;
                    }
                    sent.pending_count = 0;
                }
                if sent.pending_count > 0 || copy.durable < record.update.end {
                    return None;
                }
            }
        }
        let HeldRecord { update, state } = self.held.pop_front()?;
        let State::Sent(sent) = state else { return Some(update) };
        let (durable, fallback): (Vec<_>, Vec<_>) =
            sent.shares.into_iter().partition(|share| share.is_durable);
        let holders: Vec<_> = durable.iter().map(|share| share.holder).collect();
        let mut parts = vec![Manifest::encode_header(update.end, &holders), sent.inline];
        parts.extend(fallback.into_iter().map(|share| share.bytes));
        if let Some(chunk) = self.chunks.iter_mut().find(|chunk| chunk.position == update.end) {
            chunk.holders = holders;
        }
        Some(update.replace_outbox_chunk(sent.chunk_length, parts))
    }

    /// Gives the backup each whole chunk that is old or has lost a holder, and returns their ids.
    pub fn release_chunks(
        &mut self,
        now: Instant,
        max_age: Duration,
        log: &mut ShardLog,
    ) -> Vec<ChunkId> {
        let mut rewritten = Vec::new();
        for chunk in self.chunks.iter_mut().filter(|chunk| chunk.release_index.is_none()) {
            let id = ChunkId { index: chunk.position.index, ordinal: 0 };
            if let Some(bytes) = log.image.get_original_chunk(id).cloned() {
                let is_due = chunk.has_lost_holder || now - chunk.sealed_at > max_age;
                if !is_due || id.index > log.commit_index {
                    continue;
                }
                log.request_commit();
                log.put_chunk(id, bytes);
                rewritten.push(id);
            }
            chunk.release_index = Some(log.image.position.index + u64::from(log.has_open_record()));
        }
        while (self.chunks.front().and_then(|chunk| chunk.release_index))
            .is_some_and(|index| index <= log.commit_index)
        {
            self.chunks.pop_front();
        }
        rewritten
    }

    fn iter_sent(&mut self) -> impl Iterator<Item = &mut SentShares> {
        self.held.iter_mut().filter_map(|record| match &mut record.state {
            State::Sent(sent) => Some(&mut **sent),
            _ => None,
        })
    }
}

impl SentShares {
    fn finish_share(&mut self, now: Instant, holder: NodeId, is_durable: bool) {
        let Ok(index) = self.shares.binary_search_by_key(&holder, |share| share.holder) else {
            return;
        };
        self.shares[index].is_durable = is_durable;
        if std::mem::take(&mut self.shares[index].is_pending) {
            self.pending_count -= 1;
            if self.pending_count == self.shares.len() / 2 {
                let timeout = (now - self.sent_at).max(MIN_STRAGGLER_TIMEOUT);
                self.deadline = self.deadline.min(now + timeout);
            }
        }
    }
}
