use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::{ActorImage, ChunkId, FragmentAssembler, ShardImage, ShardLog, StagedCopy, Update};
use crate::format::chunk::ChunkWriter;
use crate::format::codec::Reader;
use crate::format::message::Message;
use crate::format::patch::{PatchWriter, apply_patches};
use crate::format::tag::{DeliveryKind, DeliveryTag};
use crate::id::{ActorId, Epoch, Position, SequenceNumber, Slot};
use crate::turn::{Pacing, Timer, TurnContext};

const ACTOR_COUNT: u32 = 3;

#[derive(Clone, Debug)]
enum Step {
    Resize {
        slot: Slot,
        length: usize,
    },
    Write {
        slot: Slot,
        offset: usize,
        value: u8,
    },
    Receive {
        slot: Slot,
        senders: Vec<u64>,
    },
    Send {
        slot: Slot,
        recipients: Vec<u64>,
    },
    /// Always to the same recipients, in messages of `message_length` deliveries.
    Repeat {
        slot: Slot,
        message_length: usize,
    },
    SetTimer {
        slot: Slot,
        due: u64,
    },
    RemovePairs {
        slot: Slot,
        choice: usize,
    },
    Park,
    RenumberParked {
        sequence: u64,
    },
    ReleaseOldestChunk,
    Seal {
        is_new_epoch: bool,
        is_standby_updated: bool,
    },
}

fn generate_step() -> impl Strategy<Value = Step> {
    let generate_keys = || prop::collection::vec(0..70_u64, 1..40);
    let slots = || (0..ACTOR_COUNT).prop_map(Slot);
    prop_oneof![
        (slots(), prop_oneof![0..200_usize, 16_000..17_000_usize])
            .prop_map(|(slot, length)| Step::Resize { slot, length }),
        (slots(), any::<usize>(), 0..2_u8).prop_map(|(slot, offset, value)| Step::Write {
            slot,
            offset,
            value
        }),
        (slots(), generate_keys()).prop_map(|(slot, senders)| Step::Receive { slot, senders }),
        (slots(), generate_keys()).prop_map(|(slot, recipients)| Step::Send { slot, recipients }),
        (slots(), 1..8_usize)
            .prop_map(|(slot, message_length)| { Step::Repeat { slot, message_length } }),
        (slots(), any::<u64>()).prop_map(|(slot, due)| Step::SetTimer { slot, due }),
        (slots(), any::<usize>()).prop_map(|(slot, choice)| Step::RemovePairs { slot, choice }),
        Just(Step::Park),
        (1..100_000_u64).prop_map(|sequence| Step::RenumberParked { sequence }),
        Just(Step::ReleaseOldestChunk),
        any::<(bool, bool)>().prop_map(|(is_new_epoch, is_standby_updated)| Step::Seal {
            is_new_epoch,
            is_standby_updated
        }),
    ]
}

fn get_actor(key: u64) -> ActorId {
    ActorId { group: 1, key }
}

fn apply_in_fragments(image: &mut ShardImage, mut update: Update) {
    let mut assembler = FragmentAssembler::default();
    loop {
        let (header, body) = update.take_fragment(1000);
        if let Some(operations) = assembler.push(&header, body.concat().into()) {
            return image.apply_update(header.base, header.end, &operations).unwrap();
        }
    }
}

/// Lists the content without the code under test.
fn describe_image(image: &ShardImage) -> String {
    let describe_actor = |actor: &ActorImage| {
        let pairs: Vec<_> = actor.inbound.iter_pairs().chain(actor.outbound.iter_pairs()).collect();
        // A copy, so that the image keeps its unapplied patches.
        let state = actor.state.as_ref().map(|state| {
            let (bytes, patches) = state.get_parts();
            let (mut bytes, mut reader) = (bytes.to_vec(), Reader::new(patches));
            while !reader.is_empty() {
                apply_patches(&mut bytes, &mut reader).unwrap();
            }
            bytes
        });
        (
            actor.id,
            actor.sequence_floor,
            actor.accepted_total,
            actor.handled_total,
            pairs,
            actor.timers.list_timers(),
            state,
        )
    };
    let actors: Vec<_> = image.actors.iter().map(describe_actor).collect();
    let chunks: Vec<_> = image.iter_chunks().collect();
    format!("{:?}", (image.position, actors, chunks, image.outbox_bytes, image.inbox_bytes))
}

fn build_parked_chunk(sequence: u64) -> ChunkWriter {
    let mut chunk = ChunkWriter::default();
    let tag = DeliveryTag::new(get_actor(0), SequenceNumber(sequence), DeliveryKind::Next);
    chunk.write_message(Message { actor: get_actor(7), payload: &[] }, [tag]);
    chunk
}

fn record_step(log: &mut ShardLog, states: &mut [Vec<u8>], step: Step) {
    match step {
        Step::Resize { slot, length } => {
            states[slot].resize(length, 1);
            log.record_state(slot, &states[slot]);
        }
        Step::Write { slot, offset, value } => {
            let state = &mut states[slot];
            if let Some(index) = offset.checked_rem(state.len()) {
                state[index] = value;
            }
            log.record_state(slot, state);
            let saved = log.image.actors[slot].state.as_mut().unwrap();
            assert_eq!(saved.get_bytes(), *state);
        }
        Step::Receive { slot, senders } => {
            let indexes = senders.into_iter().map(get_actor).map(|sender| {
                let index = log.image.actors[slot].inbound.find_index(sender);
                index.unwrap_or_else(|| log.add_sender(slot, sender, SequenceNumber(0))) as u32
            });
            let indexes: Vec<_> = indexes.collect();
            log.record_receipts(slot, indexes.into_iter(), []);
        }
        Step::Send { slot, recipients } => {
            let mut context = TurnContext::default();
            Message { actor: get_actor(7), payload: &[42] }.write(&mut context.messages);
            context.send_ends = vec![(context.messages.len() as u32, recipients.len() as u32)];
            context.recipients = recipients.into_iter().map(get_actor).collect();
            log.record_sends(slot, &context);
        }
        Step::Repeat { slot, message_length } => {
            let other = ActorId { group: 2, key: 3 };
            let mut context = TurnContext::default();
            context.recipients = [0, 1, 2, 1 << 31, 4].map(get_actor).into();
            context.recipients.extend([other, ActorId { key: 4, ..other }]);
            for start in (0..7).step_by(message_length) {
                Message { actor: get_actor(7), payload: &[42] }.write(&mut context.messages);
                let end = (start + message_length).min(7);
                context.send_ends.push((context.messages.len() as u32, end as u32));
            }
            log.record_sends(slot, &context);
        }
        Step::SetTimer { slot, due } => {
            let timer = Timer {
                id: (due % 12) as u32,
                due,
                pacing: Pacing::None,
                delay: due.checked_sub(1 << 63),
            };
            log.record_timers(slot, [(timer.id, (due % 5 > 0).then_some(timer))].into_iter());
        }
        Step::RemovePairs { slot, choice } => {
            if let Some(index) = choice.checked_rem(log.image.actors[slot].inbound.get_length()) {
                log.remove_sender(slot, index);
            }
            if let Some(index) = choice.checked_rem(log.image.actors[slot].outbound.get_length()) {
                log.remove_recipients(slot, &[index], &[1]);
            }
        }
        Step::Park => {
            log.add_inbox_chunk(build_parked_chunk(1).finish().into());
        }
        Step::RenumberParked { sequence } => {
            let id = log.image.iter_chunks().map(|(id, _)| id).find(|id| !id.is_outbox());
            id.into_iter().for_each(|id| log.replace_deliveries(id, build_parked_chunk(sequence)));
        }
        Step::ReleaseOldestChunk => {
            let oldest: Option<ChunkId> = log.image.iter_chunks().map(|(id, _)| id).next();
            oldest.into_iter().for_each(|id| log.remove_chunk(id));
        }
        Step::Seal { .. } => {}
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn records_deltas_and_full_copies_reproduce_the_primary(steps in prop::collection::vec(generate_step(), 1..80)) {
        let mut log = ShardLog::default();
        let (mut backup, mut standby) = (ShardImage::default(), ShardImage::default());
        let mut states = vec![Vec::new(); ACTOR_COUNT as usize];
        let mut epoch = Epoch(1);
        for key in 0..ACTOR_COUNT {
            log.create_actor(get_actor(key.into()));
        }
        for step in steps {
            let Step::Seal { is_new_epoch, is_standby_updated } = step else {
                record_step(&mut log, &mut states, step);
                continue;
            };
            epoch.0 += u64::from(is_new_epoch);
            apply_in_fragments(&mut backup, log.seal_record(epoch));
            let expected = describe_image(&log.image);
            prop_assert_eq!(&describe_image(&backup), &expected);
            prop_assert!(backup.validate_chunks().is_ok());
            if is_standby_updated {
                // From the backup, as after a takeover.
                let delta = backup.start_transfer(standby.position).finish(&backup);
                apply_in_fragments(&mut standby, delta);
                prop_assert_eq!(&describe_image(&standby), &expected);
            }
            let mut copy = ShardImage::default();
            apply_in_fragments(&mut copy, log.build_transfer(Position::default()));
            prop_assert_eq!(&describe_image(&copy), &expected);
            let mut update = log.build_transfer(Position::default());
            let mut staged = StagedCopy::new(update.end);
            while update.get_length() > 0 {
                staged.push(&update.take_fragment(700).1.concat()).unwrap();
            }
            prop_assert_eq!(&describe_image(&staged.finish().unwrap()), &expected);
        }
    }

    #[test]
    fn send_patterns_do_not_change_a_record(steps in prop::collection::vec(generate_step(), 1..80)) {
        let [with_patterns, without_patterns] = [true, false].map(|has_patterns| {
            let (mut log, mut states) = (ShardLog::default(), vec![Vec::new(); ACTOR_COUNT as usize]);
            for key in 0..ACTOR_COUNT {
                log.create_actor(get_actor(key.into()));
            }
            for step in &steps {
                let repeat_count = if let Step::Repeat { .. } = step { 4 } else { 1 };
                for _ in 0..repeat_count {
                    for actor in log.image.actors.iter_mut().filter(|_| !has_patterns) {
                        actor.send_pattern = Default::default();
                    }
                    record_step(&mut log, &mut states, step.clone());
                }
            }
            log.seal_record(Epoch(1)).take_fragment(usize::MAX).1.concat()
        });
        prop_assert!(with_patterns == without_patterns);
    }

    #[test]
    fn malformed_update_leaves_the_image_empty(operations in prop::collection::vec(0..16_u8, 0..40)) {
        let mut image = ShardImage::default();
        let end = Position { epoch: Epoch(1), index: 1 };
        match image.apply_update(None, end, &operations.into()) {
            Ok(()) => prop_assert_eq!(image.position, end),
            Err(_) => prop_assert_eq!(describe_image(&image), describe_image(&ShardImage::default())),
        }
    }
}

#[test]
fn divergent_replica_gets_a_full_copy() {
    let mut log = ShardLog::default();
    log.seal_record(Epoch(1));
    log.seal_record(Epoch(2));
    log.seal_record(Epoch(2));
    let shared = Position { epoch: Epoch(1), index: 1 };
    assert_eq!(log.build_transfer(shared).base, Some(shared));
    assert_eq!(log.build_transfer(Position { epoch: Epoch(1), index: 2 }).base, None);
}

#[test]
fn record_and_delta_sizes_follow_the_change_and_not_the_state() {
    let mut log = ShardLog::default();
    let slot = log.create_actor(get_actor(0));
    let mut state = vec![3; 1 << 20];
    log.record_state(slot, &state);
    log.seal_record(Epoch(1));
    state[500_000] = 4;
    log.record_state(slot, &state);
    assert!(log.seal_record(Epoch(1)).get_length() < 32);
    let standby_position = log.image.position;
    state[900_000] = 4;
    log.record_state(slot, &state);
    log.seal_record(Epoch(1));
    assert!(log.build_transfer(standby_position).get_length() < 64);
}

/// Overwrites `byte_count` bytes of the only actor, in a record that `backup` applies too.
fn write_record(log: &mut ShardLog, backup: &mut ShardImage, state: &mut [u8], byte_count: usize) {
    let index = log.image.position.index as usize;
    let offset = index * 4099 % (state.len() - byte_count);
    state[offset..offset + byte_count].iter_mut().for_each(|byte| *byte = byte.wrapping_add(1));
    let mut buffer = Vec::new();
    let mut patches = PatchWriter::new(&mut buffer, state.len());
    patches.write(offset, &state[offset..offset + byte_count]);
    patches.finish();
    log.record_patches(Slot(0), &buffer);
    apply_in_fragments(backup, log.seal_record(Epoch(1)));
}

fn build_large_actor() -> (ShardLog, ShardImage, Vec<u8>) {
    let (mut log, mut backup, state) =
        (ShardLog::default(), ShardImage::default(), vec![0; 1 << 20]);
    let slot = log.create_actor(get_actor(0));
    log.record_state(slot, &state);
    apply_in_fragments(&mut backup, log.seal_record(Epoch(1)));
    (log, backup, state)
}

#[test]
fn primary_and_backup_keep_patches_for_the_standby_up_to_half_of_the_state() {
    for (record_count, expected_lengths) in [(400, 400_000..420_000), (800, 1 << 20..2 << 20)] {
        let (mut log, mut backup, mut state) = build_large_actor();
        let mut standby = ShardImage::default();
        apply_in_fragments(&mut standby, log.build_transfer(Position::default()));
        log.record_standby_index(Some(standby.position.get_record_index()));
        (0..record_count).for_each(|_| write_record(&mut log, &mut backup, &mut state, 1000));
        let [primary_delta, backup_delta] =
            [&log.image, &backup].map(|image| image.start_transfer(standby.position).finish(image));
        assert!(expected_lengths.contains(&primary_delta.get_length()));
        assert!(expected_lengths.contains(&backup_delta.get_length()));
        apply_in_fragments(&mut standby, backup_delta);
        assert!(standby.actors[0].state.as_mut().unwrap().get_bytes() == state);
    }
}

#[test]
fn patches_that_the_standby_has_are_dropped() {
    let (mut log, mut backup, mut state) = build_large_actor();
    let start_index = log.image.position.get_record_index();
    for _ in 0..50 {
        log.record_standby_index(Some(log.image.position.get_record_index()));
        write_record(&mut log, &mut backup, &mut state, 1000);
    }
    for image in [&log.image, &backup] {
        assert!(image.actors[0].state.as_ref().unwrap().get_patches_after(start_index).is_none());
    }
}

#[test]
fn state_is_not_copied_while_a_transfer_shares_it() {
    let (mut log, mut backup, mut state) = build_large_actor();
    let get_address =
        |log: &ShardLog| log.image.actors[0].state.as_ref().unwrap().get_parts().0.as_ptr();
    let (_transfer, address) = (log.build_transfer(Position::default()), get_address(&log));
    (0..400).for_each(|_| write_record(&mut log, &mut backup, &mut state, 1000));
    assert_eq!(get_address(&log), address);
}

#[test]
fn replica_shares_an_outbox_chunk_only_with_an_update_of_similar_length() {
    for (state_bytes, should_share) in [(1 << 10, true), (1 << 20, false)] {
        let (mut log, mut backup) = (ShardLog::default(), ShardImage::default());
        let slot = log.create_actor(get_actor(0));
        log.record_state(slot, &vec![1; state_bytes]);
        let message = Message { actor: get_actor(0), payload: &[2; 16 << 10] };
        log.insert_send(message, [DeliveryTag::default()].into_iter());
        let (header, parts) = log.seal_record(Epoch(1)).take_fragment(usize::MAX);
        let operations = bytes::Bytes::from(parts.concat());
        backup.apply_update(header.base, header.end, &operations).unwrap();
        assert_eq!(backup.iter_chunks().count(), 1);
        assert_eq!(!operations.is_unique(), should_share);
    }
}
