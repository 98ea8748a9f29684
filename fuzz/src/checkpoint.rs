//! The checkpoint file, and what an audit and a restore do with its records.

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use seqmail_core::checkpoint::{
    ActorRecord, Auditor, CheckpointReader, Delivery, DeliveryKind, Inventory, Manifest, Record,
    RunDescription,
};
use seqmail_core::format::encode_value;
use seqmail_core::fuzzing::import_and_snapshot;
use seqmail_core::id::{ActorId, ShardId};
use seqmail_core::placement::ShardMap;
use seqmail_core::turn::{Pacing, Timer};

use crate::edit::{Edit, apply_edits};
use crate::parse_input;

const HEADER: &[u8] = b"SEQMAILC\x05\0\0\0";

/// Edits a valid file: its bytes, then its manifest and its records under valid checksums.
pub fn fuzz_checkpoint_file(input: &[u8]) {
    let edits: Vec<Edit> = parse_input(input);
    let shard_map =
        ShardMap { shard_count: 16, graphs: [(1, vec![ShardId(15); 40].into())].into() };
    let description = RunDescription::default();
    let manifest = encode_value(&Manifest {
        checkpoint_id: 1,
        created_at: 2,
        description,
        shard_map,
        held_senders: None,
    });
    let records: Vec<_> = build_records().iter().flat_map(encode_value).collect();
    let valid_file = build_file(&manifest, &records);
    assert!(restore_file(&valid_file).is_some());
    let edited_file = apply_edits(&edits, valid_file.clone());
    assert!(restore_file(&edited_file).is_none() || edited_file == valid_file);
    restore_file(&build_file(&apply_edits(&edits, manifest.clone()), &records));
    restore_file(&build_file(&manifest, &apply_edits(&edits, records.clone())));
    // One detached state of 3 bytes, which belongs to a first record with an empty state.
    let actor = ActorRecord { state: Some(Bytes::new()), ..ActorRecord::default() };
    let section = [vec![1, 0, 3], encode_value(&Record::Actor(actor)), records].concat();
    assert!(restore_file(&build_extent_file(&manifest, &section, |block| block)).is_some());
    restore_file(&build_extent_file(&manifest, &section, |block| apply_edits(&edits, block)));
    restore_file(&build_extent_file(&manifest, &apply_edits(&edits, section), |block| block));
}

/// Returns `None` if the file is rejected.
fn restore_file(file: &[u8]) -> Option<()> {
    let (reader, manifest) = CheckpointReader::new(file).ok()?;
    let records = reader.collect::<Result<Vec<_>, _>>().ok()?;
    let (mut auditor, mut inventory) = (Auditor::default(), Inventory::default());
    records.iter().for_each(|record| auditor.add_record(record));
    let report = auditor.finish();
    records.iter().try_for_each(|record| inventory.add_record(record)).ok()?;
    let shard_map = inventory.resize_shard_map(&manifest.shard_map, 24, 16);
    assert!(shard_map.graphs.values().all(|graph| graph.iter().all(|shard| shard.0 < 24)));
    let mut auditor = Auditor::default();
    import_and_snapshot(&records).iter().for_each(|record| auditor.add_record(record));
    let copy_report = auditor.finish();
    assert_eq!(
        (copy_report.queued_count, copy_report.mismatch_count),
        (report.queued_count, report.mismatch_count)
    );
    Some(())
}

/// Follows `docs/internals/checkpoint-format.md`, and shares no code with the writer.
fn build_file(manifest: &[u8], records: &[u8]) -> Vec<u8> {
    build_blocks(manifest, (2, records), |_| {})
}

fn build_extent_file(
    manifest: &[u8],
    section: &[u8],
    edit_block: impl Fn(Vec<u8>) -> Vec<u8>,
) -> Vec<u8> {
    let fields =
        [0, section.len() + 19, section.len(), 3].map(|field| (field as u32).to_le_bytes());
    build_blocks(manifest, (4, &edit_block(fields.concat())), |file| {
        let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        digest.update(&[1, file.len() as u64].map(u64::to_le_bytes).concat());
        for part in [section, b"abc"] {
            digest.update(part);
            file.extend(part.iter().chain(&digest.finalize().to_le_bytes()));
        }
    })
}

fn build_blocks(
    manifest: &[u8],
    middle: (u8, &[u8]),
    append_extent: impl Fn(&mut Vec<u8>),
) -> Vec<u8> {
    let (mut file, mut digest) = (HEADER.to_vec(), Digest::new(CrcAlgorithm::Crc64Nvme));
    digest.update(HEADER);
    for (kind, content) in [(1, manifest), middle, (3, &[][..])] {
        let block = [&[kind], &(content.len() as u32).to_le_bytes()[..], content].concat();
        digest.update(&block);
        file.extend(block.into_iter().chain(digest.finalize().to_le_bytes()));
        if kind == 4 {
            append_extent(&mut file);
        }
    }
    file
}

fn build_records() -> Vec<Record> {
    let [sender, recipient] = [1, 1 << 40].map(|key| ActorId { group: 1, key });
    let payload = Bytes::from_static(b"payload");
    let build_delivery = |sequence, kind| Delivery { recipient, sequence, kind };
    let build_sent = |deliveries| Record::Sent { sender, payload: payload.clone(), deliveries };
    vec![
        Record::Actor(ActorRecord {
            id: sender,
            accepted_total: 4,
            sequence_floor: 5,
            outbound: vec![(recipient, 7)],
            timers: vec![Timer {
                id: 1,
                due: 2,
                pacing: Pacing::Recipient(recipient),
                delay: Some(3),
            }],
            state: Some(payload.clone()),
            ..ActorRecord::default()
        }),
        Record::Actor(ActorRecord {
            id: recipient,
            handled_total: 1,
            inbound: vec![(sender, 1), (recipient, 0)],
            voters: vec![sender, recipient],
            ..ActorRecord::default()
        }),
        build_sent(vec![build_delivery(2, DeliveryKind::Close)]),
        build_sent(vec![
            build_delivery(6, DeliveryKind::First),
            build_delivery(7, DeliveryKind::Next),
        ]),
        Record::Parked {
            sender,
            payload: payload.clone(),
            deliveries: vec![build_delivery(2, DeliveryKind::Next)],
        },
    ]
}
