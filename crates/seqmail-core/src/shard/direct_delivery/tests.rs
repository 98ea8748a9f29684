//! Gives two shards the same sections. One keeps its votes in planes, and the other in mailboxes.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use fastrand::Rng;
use rustc_hash::FxHashMap;

use super::*;
use crate::config::Limits;
use crate::format::chunk::ChunkWriter;
use crate::format::data::visit_sections;
use crate::format::encode_value;
use crate::format::peer::{LaneAck, LaneMessage};
use crate::format::tag::DeliveryTag;
use crate::frame::FrameWriter;
use crate::id::{ActorId, Epoch, GroupId, Incarnation, NodeId, RecordIndex, ShardId};
use crate::image::ChunkId;
use crate::link::tests::build_links;
use crate::outbox::Outbox;
use crate::placement::ShardMap;
use crate::shard::SectionOrigin;
use crate::time::{Instant, Now};
use crate::turn::{
    Admission, Application, Behavior, Group, Messages, Placement, SaveFormat, Timer, TurnBatch,
    TurnContext, VoteStep,
};

const SHARD: ShardId = ShardId(0);
pub const CELL_GROUP: GroupId = 1;
pub const VOTER_GROUP: GroupId = 2;
const STARTER: ActorId = ActorId { group: 3, key: 0 };
const CELL_COUNT: u64 = 3;
const VOTER_COUNT: u64 = 5;
const STEP_COUNT: u64 = 80;
const WINDOW_BYTES: usize = 1 << 30;

/// Checks each step's input. Its state is a digest of all of them.
struct Cell(u64);

pub struct Shard {
    pub host: ShardHost,
    pub log: ShardLog,
    batch: TurnBatch,
    is_running: bool,
}

/// One of two nodes that both send every vote, as an old and a new primary do.
pub struct Source {
    outbox: Outbox,
    next_chunk: usize,
    byte_count: u64,
}

/// Each cell lacks one voter, and another after every 20 steps. All have voter 0.
fn iter_voters(cell: u64, step: u64) -> impl Iterator<Item = ActorId> {
    let keys =
        (0..VOTER_COUNT).filter(move |key| *key != 1 + (cell + step / 20) % (VOTER_COUNT - 1));
    keys.map(|key| ActorId { group: VOTER_GROUP, key })
}

fn encode_vote(voter: ActorId, step: u64) -> Vec<u8> {
    let mut payload = Vec::new();
    Vote { step: VoteStep::new(step, 2), value: Some(&[]) }.write_header(&mut payload);
    payload.extend([voter.key as u8, step as u8]);
    payload
}

impl Behavior for Cell {
    fn handle_messages(
        &mut self,
        context: &mut TurnContext,
        messages: &mut Messages<'_>,
    ) -> Result<(), String> {
        messages.for_each(drop);
        context.set_voters(iter_voters(context.get_actor().key, 0));
        Ok(())
    }

    fn handle_timer(&mut self, _: &mut TurnContext, _: Timer) -> Result<(), String> {
        unreachable!("a cell has no timer")
    }

    fn handle_step(
        &mut self,
        context: &mut TurnContext,
        votes: &mut Messages<'_>,
    ) -> Result<(), String> {
        let (key, step) = (context.get_actor().key, context.get_step().unwrap());
        let expected = iter_voters(key, step).map(|voter| (voter, encode_vote(voter, step)));
        if !votes.map(|vote| (vote.actor, vote.payload.to_vec())).eq(expected) {
            return Err(format!("step {step} has wrong votes"));
        }
        self.0 = self.0.wrapping_mul(31) + step;
        context.set_voters(iter_voters(key, step + 1));
        Ok(())
    }

    fn save_state(&mut self, buffer: &mut Vec<u8>) -> Result<SaveFormat, String> {
        buffer.extend(self.0.to_le_bytes());
        Ok(SaveFormat::Whole)
    }
}

/// Returns a chunk that starts the cells, and one for each step. That of `close_step` also closes the
/// starter's pairs, whose index a voter's pair then takes. Voter 0 sends `burst_length` votes at once.
fn build_chunks(close_step: u64, burst_length: u64) -> Vec<Bytes> {
    let mut counts = FxHashMap::<_, u64>::default();
    let mut write_message = |chunk: &mut ChunkWriter, message: Message<'_>, cells: Vec<u64>| {
        let tags = cells.into_iter().map(|key| {
            let count = counts.entry((message.actor, key)).or_default();
            let kind = match *count {
                0 => DeliveryKind::First,
                _ if message.actor == STARTER => DeliveryKind::Close,
                _ => DeliveryKind::Next,
            };
            *count += u64::from(kind != DeliveryKind::Close);
            DeliveryTag::new(ActorId { group: CELL_GROUP, key }, SequenceNumber(*count), kind)
        });
        chunk.write_message(message, tags.collect::<Vec<_>>());
    };
    let build_chunk = |step: Option<u64>| {
        let mut chunk = ChunkWriter::default();
        for actor in (0..VOTER_COUNT).map(|key| ActorId { group: VOTER_GROUP, key }) {
            let Some(step) = step else { break };
            let count = match actor.key {
                0 => burst_length * u64::from(step % burst_length == 0),
                _ => 1,
            };
            for step in step..step + count {
                let cells =
                    (0..CELL_COUNT).filter(|cell| iter_voters(*cell, step).any(|it| it == actor));
                write_message(
                    &mut chunk,
                    Message { actor, payload: &encode_vote(actor, step) },
                    cells.collect(),
                );
            }
        }
        if step.is_none_or(|step| step == close_step) {
            let message = Message { actor: STARTER, payload: &encode_value(&0_u64) };
            write_message(&mut chunk, message, (0..CELL_COUNT).collect());
        }
        chunk.finish().into()
    };
    [None].into_iter().chain((0..STEP_COUNT).map(Some)).map(build_chunk).collect()
}

impl Shard {
    pub fn new() -> Self {
        let load = |_, state: Option<&[u8]>| {
            let digest = state.map_or(0, |bytes| u64::from_le_bytes(bytes.try_into().unwrap()));
            Ok(Box::new(Cell(digest)) as Box<dyn Behavior>)
        };
        let group = Group {
            placement: Placement::Hash,
            voter_groups: vec![VOTER_GROUP],
            typed_voter_groups: Vec::new(),
            is_reduction: false,
            load: Box::new(load),
            read_step_count: None,
            batch_handler: None,
        };
        let application =
            Application { version: String::new(), groups: [(CELL_GROUP, group)].into() };
        let mut log = ShardLog::default();
        let host = ShardHost::new(SHARD, Epoch(1), 0, Arc::new(application), Instant(0), &mut log);
        Self { host, log, batch: TurnBatch::default(), is_running: false }
    }

    /// Runs a pass, and then starts a turn or ends the running one. Returns false if none is ready.
    fn advance_turn(&mut self, admission: &Arc<Admission>, should_fail: bool) -> bool {
        let (Self { host, log, batch, is_running }, limits) = (self, &Limits::default());
        host.release_arrivals();
        host.deliver_arrivals(&mut 0, log);
        if std::mem::take(is_running) {
            batch.run(&host.application, &AtomicBool::new(false));
            assert_eq!(batch.get_turns()[0].error, None);
            match should_fail {
                true => host.discard_turn(&mut batch.get_turns()[0]),
                false => host.finish_turns(Now::default(), limits, log, batch, |_, _| {}),
            }
            return true;
        }
        loop {
            *is_running = host.start_turns(0, admission, limits, false, log, batch);
            let cohorts = host.cohorts.take_started();
            cohorts.iter().for_each(|id| _ = host.release_cohort(*id, 0, log));
            if *is_running || cohorts.is_empty() {
                return *is_running;
            }
        }
    }

    fn seal_record(&mut self) -> Vec<u8> {
        self.log.seal_record(Epoch(1)).take_fragment(usize::MAX).1.concat()
    }
}

impl Source {
    pub fn new() -> Self {
        let mut outbox = Outbox::new(&build_links().1);
        outbox.set_targets(1, [Some((NodeId(0), Epoch(1)))].into_iter());
        Self { outbox, next_chunk: 0, byte_count: 0 }
    }

    pub fn send_chunks(
        &mut self,
        peer: NodeId,
        chunks: &[Bytes],
        shard_map: &ShardMap,
        shards: &mut [Shard],
    ) {
        let (now, mut acks) = (Instant(0), Vec::new());
        for chunk in chunks {
            self.next_chunk += 1;
            let id = ChunkId { index: RecordIndex(self.next_chunk as u64), ordinal: 0 };
            self.outbox.add_chunk(now, (ShardId(1), id), chunk, shard_map);
        }
        self.outbox.start_sweep(now, |_| 0);
        while let Some(mut data) = self.outbox.poll_data() {
            for opening in data.lane_openings.drain(..) {
                let LaneMessage::Open { lane_id, .. } = opening else { unreachable!() };
                shards
                    .iter_mut()
                    .for_each(|it| it.host.open_lane(peer, Incarnation(1), lane_id, WINDOW_BYTES));
            }
            let mut frame = FrameWriter::default();
            data.write_body(&mut frame);
            let body = frame.finish().into_bytes();
            let origin = SectionOrigin { peer, table_version: 1, received_at: now };
            let visited = visit_sections(&body, |section| {
                self.byte_count += u64::from(section.header.cost);
                acks.push(LaneAck {
                    shard: SHARD,
                    lane_id: section.header.lane_id,
                    message_number: section.message_number,
                    byte_count: self.byte_count,
                    window_bytes: WINDOW_BYTES as u64,
                });
                for Shard { host, log, .. } in &mut *shards {
                    host.receive_section(origin, section.clone(), &body, log);
                }
            });
            visited.unwrap();
        }
        for ack in acks {
            self.outbox.handle_message(
                now,
                NodeId(0),
                LaneMessage::Ack([ack].into_iter().collect()),
            );
        }
    }
}

/// Returns the number of votes that the dense shard has taken through links.
fn run_random_history(seed: u64) -> u64 {
    let rng = &mut Rng::with_seed(seed);
    let burst_length = [1, 1, 16][rng.usize(..3)];
    let chunks = build_chunks(rng.u64(8..STEP_COUNT), burst_length);
    let shard_map = ShardMap { shard_count: 1, graphs: Default::default() };
    let (groups, run_limits) = Default::default();
    let admission =
        Arc::new(Admission { version: 0, shard_map, groups, backlogs: None, run_limits });
    let (mut sources, mut shards) = ([Source::new(), Source::new()], [Shard::new(), Shard::new()]);
    let (source_count, max_lead) = (rng.usize(1..=2), rng.u64(2..10));
    let spill_share = [0.0, 0.03][rng.usize(..2)];
    let count_steps = |shard: &Shard| {
        let steps = shard.log.image.iter_actors().map(|actor| actor.estimate_next_step().0);
        steps.min().unwrap_or(0)
    };
    for _ in 0..20_000 {
        let [dense, general] = &mut shards;
        general.host.spill_all_planes(&mut general.log);
        if rng.f64() < spill_share {
            dense.host.spill_all_planes(&mut dense.log);
        }
        let step_count = count_steps(dense);
        if step_count == STEP_COUNT {
            assert_eq!(general.host.work_counts[Work::PlaneStep], 0);
            return dense.host.work_counts[Work::DirectDelivery];
        } else if rng.u8(..4) == 0 {
            // The second source is rare, and starts after the chunks whose receipts are recorded.
            let index = usize::from(rng.u8(..8) == 0) % source_count;
            let recorded_end = (step_count - step_count % burst_length) as usize;
            let start = sources[index].next_chunk.max(recorded_end + usize::from(recorded_end > 0));
            let end = (start + rng.usize(1..3)).min((step_count + max_lead) as usize);
            sources[index].next_chunk = start;
            let chunks = &chunks[start..end.clamp(start, chunks.len())];
            sources[index].send_chunks(
                NodeId(index as u64 + 1),
                chunks,
                &admission.shard_map,
                &mut shards,
            );
        } else {
            let should_fail = rng.u8(..20) == 0;
            let results = [&mut *dense, general].map(|shard| {
                let has_turn = shard.advance_turn(&admission, should_fail);
                assert!(shard.host.gaps.is_empty());
                (has_turn, shard.seal_record())
            });
            assert_eq!(results[0], results[1], "seed {seed}, after {step_count} steps");
        }
    }
    panic!("seed {seed} is stuck after {} steps", count_steps(&shards[0]));
}

#[test]
fn planes_and_mailboxes_give_the_same_inputs_and_records() {
    let linked_count: u64 = (0..100).map(run_random_history).sum();
    let vote_count = 100 * STEP_COUNT * CELL_COUNT * (VOTER_COUNT - 1);
    assert!(linked_count > vote_count / 8, "{linked_count} of {vote_count} votes were linked");
}

#[test]
#[cfg(feature = "planted-bugs")]
fn planted_bugs_are_caught() {
    use crate::planted_bugs::PlantedBug;
    for bug in [
        PlantedBug::DuplicateReplacesVote,
        PlantedBug::LinkOutlastsSpill,
        PlantedBug::PlanesOutlastPairMove,
    ] {
        bug.assert_caught_by(planes_and_mailboxes_give_the_same_inputs_and_records);
    }
}
