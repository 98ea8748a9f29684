use std::io::{Cursor, Seek};

use bytes::Bytes;

use super::DeliveryKind::{Close, First, Next};
use super::*;
use crate::format::client::SnapshotContent;
use crate::format::encode_value;
use crate::id::{ActorId, ShardId};
use crate::placement::ShardMap;

const SENDER: ActorId = ActorId { group: 1, key: 1 };
const RECIPIENT: ActorId = ActorId { group: 1, key: u64::MAX };
const IDLE: ActorId = ActorId { group: 2, key: 3 };
const CLIENT: ActorId = ActorId { group: 0, key: 4 };

/// A balanced cut, with parts that a test can damage.
struct Cut {
    sender: ActorRecord,
    recipient: ActorRecord,
    idle: ActorRecord,
    client: ActorRecord,
    messages: Vec<Record>,
}

fn build_sent(sender: ActorId, recipient: ActorId, sequence: u64, kind: DeliveryKind) -> Record {
    let deliveries = vec![Delivery { recipient, sequence, kind }];
    Record::Sent { sender, payload: Bytes::from_static(b"vote"), deliveries }
}

fn build_parked(sender: ActorId, recipient: ActorId, sequence: u64) -> Record {
    let delivery = Delivery { recipient, sequence, kind: Next };
    Record::Parked { sender, payload: Bytes::new(), deliveries: vec![delivery] }
}

impl Cut {
    /// `SENDER` has 3 handled and 4 queued messages for `RECIPIENT`, and 1 and 1 for `CLIENT`.
    /// `IDLE` has a reclaimed pair with 9 messages, and one to `RECIPIENT` that it closed after 2
    /// messages, of which 1 is queued, and then used again.
    fn new() -> Self {
        let build_actor = |id, (accepted_total, handled_total), inbound: &[_], outbound: &[_]| {
            let (inbound, outbound) = (inbound.to_vec(), outbound.to_vec());
            ActorRecord {
                id,
                accepted_total,
                handled_total,
                inbound,
                outbound,
                ..Default::default()
            }
        };
        Self {
            sender: build_actor(SENDER, (9, 9), &[], &[(RECIPIENT, 7), (CLIENT, 2)]),
            recipient: build_actor(RECIPIENT, (0, 4), &[(SENDER, 3), (IDLE, 1)], &[]),
            idle: ActorRecord {
                sequence_floor: 9,
                ..build_actor(IDLE, (12, 0), &[], &[(RECIPIENT, 10)])
            },
            client: build_actor(CLIENT, (0, 1), &[(SENDER, 1)], &[]),
            messages: vec![
                build_parked(SENDER, RECIPIENT, 3),
                build_parked(SENDER, RECIPIENT, 4),
                build_parked(SENDER, RECIPIENT, 5),
                build_sent(SENDER, RECIPIENT, 5, Next),
                build_sent(SENDER, RECIPIENT, 6, Next),
                build_sent(SENDER, RECIPIENT, 7, Next),
                build_parked(SENDER, CLIENT, 2),
                build_parked(IDLE, RECIPIENT, 2),
                build_sent(IDLE, RECIPIENT, 2, Close),
                build_sent(IDLE, RECIPIENT, 10, First),
                build_parked(IDLE, SENDER, 9),
            ],
        }
    }

    fn list_records(self) -> Vec<Record> {
        let actors = [self.sender, self.recipient, self.idle, self.client].map(Record::Actor);
        actors.into_iter().chain(self.messages).collect()
    }
}

fn audit_cut(damage: impl FnOnce(&mut Cut)) -> AuditReport {
    let (mut cut, mut auditor) = (Cut::new(), Auditor::default());
    damage(&mut cut);
    cut.list_records().iter().for_each(|record| auditor.add_record(record));
    auditor.finish()
}

fn write_file(blocks: &[&[Record]]) -> Vec<u8> {
    let shard_map = ShardMap { shard_count: 16, graphs: [(1, vec![ShardId(15)].into())].into() };
    let description = RunDescription::default();
    let manifest =
        Manifest { checkpoint_id: 1, created_at: 2, description, shard_map, held_senders: None };
    let mut writer = CheckpointWriter::new(Vec::new(), &manifest).unwrap();
    for block in blocks {
        writer.write_records(&block.iter().flat_map(encode_value).collect::<Vec<_>>()).unwrap();
    }
    writer.finish().unwrap()
}

fn read_file(file: &[u8]) -> Result<Vec<Record>, FileError> {
    CheckpointReader::new(file)?.0.collect()
}

#[test]
fn audit_accounts_for_duplicates_closes_and_reclaimed_pairs() {
    let expected = AuditReport {
        actor_count: 3,
        client_count: 1,
        pair_count: 3,
        accepted_count: 21,
        handled_count: 14,
        queued_count: 7,
        queued_output_count: 1,
        ..AuditReport::default()
    };
    assert_eq!(audit_cut(|_| {}), expected);
}

#[test]
fn audit_names_each_planted_mismatch() {
    use Mismatch::*;
    type Damage = fn(&mut Cut);
    let (sender, recipient) = (SENDER, RECIPIENT);
    let cases: [(Damage, Mismatch); 14] = [
        (|cut| drop(cut.messages.remove(1)), Gap { sender, recipient, expected: 4, found: 5 }),
        (|cut| drop(cut.messages.remove(4)), Gap { sender, recipient, expected: 6, found: 7 }),
        (|cut| cut.messages.swap(4, 5), Gap { sender, recipient, expected: 6, found: 7 }),
        (
            |cut| drop(cut.messages.remove(5)),
            PairCounts { sender, recipient, accepted: 7, received: 6 },
        ),
        (
            |cut| cut.messages.push(build_sent(SENDER, RECIPIENT, 8, Next)),
            PairCounts { sender, recipient, accepted: 7, received: 8 },
        ),
        (
            |cut| cut.recipient.inbound[0].1 = 8,
            PairCounts { sender, recipient, accepted: 7, received: 8 },
        ),
        (|cut| cut.recipient.inbound[0].1 = 1, Gap { sender, recipient, expected: 2, found: 3 }),
        (
            |cut| cut.recipient.inbound[0].0 = CLIENT,
            Gap { sender, recipient, expected: 1, found: 5 },
        ),
        // The last message of a closed pair is lost.
        (
            |cut| drop(cut.messages.remove(7)),
            Gap { sender: IDLE, recipient, expected: 2, found: 10 },
        ),
        // The receiver of a reclaimed pair has handled fewer messages, and so has kept the pair.
        (
            |cut| cut.sender.inbound.push((IDLE, 7)),
            Gap { sender: IDLE, recipient: SENDER, expected: 8, found: 9 },
        ),
        (
            |cut| cut.idle.inbound.push((RECIPIENT, 1)),
            UnknownPair { sender: RECIPIENT, recipient: IDLE, received: 1 },
        ),
        // A message of a reclaimed pair was handled twice.
        (
            |cut| cut.sender.handled_total += 1,
            ClusterTotal { accepted: 21, handled: 15, queued: 7 },
        ),
        (|cut| cut.client.handled_total += 1, ActorTotal { actor: CLIENT, total: 2, pair_sum: 1 }),
        (|cut| cut.messages.push(Record::Actor(cut.idle.clone())), DuplicateActor(IDLE)),
    ];
    for (damage, expected) in cases {
        let report = audit_cut(damage);
        assert!(
            !report.is_balanced() && report.mismatches.contains(&expected),
            "{expected}: {report:?}"
        );
    }
}

#[test]
fn audit_finds_errors_that_cancel_in_the_totals() {
    let report = audit_cut(|cut| {
        cut.sender.outbound[0].1 += 1;
        cut.sender.outbound[1].1 -= 1;
    });
    assert!(matches!(
        report.mismatches[..],
        [Mismatch::PairCounts { .. }, Mismatch::PairCounts { .. }]
    ));
}

#[test]
fn file_returns_its_records_and_rejects_every_truncation_and_bit_flip() {
    let records = Cut::new().list_records();
    let mut file = write_file(&[&records[..3], &[], &records[3..]]);
    assert_eq!(read_file(&file).unwrap(), records);
    for offset in 0..file.len() {
        assert!(read_file(&file[..offset]).is_err(), "length {offset}");
        for bit in 0..8 {
            file[offset] ^= 1 << bit;
            assert!(read_file(&file).is_err(), "bit {bit} of byte {offset}");
            file[offset] ^= 1 << bit;
        }
    }
    file.push(0);
    assert!(read_file(&file).unwrap_err().to_string().ends_with("bytes follow the end"));
    file[8] = 9;
    assert!(matches!(read_file(&file), Err(FileError::Version(9))));
}

#[test]
fn file_without_a_whole_block_is_rejected() {
    const END_BYTES: usize = 13;
    let records = Cut::new().list_records();
    let (short, long) = (write_file(&[&records[..4]]), write_file(&[&records[..4], &records[4..]]));
    let spliced = [&short[..short.len() - END_BYTES], &long[long.len() - END_BYTES..]].concat();
    assert!(matches!(read_file(&spliced), Err(FileError::Damaged { .. })));
}

/// A change of these bytes needs a new `FILE_VERSION`.
#[test]
fn encoding_is_stable() {
    let mut cut = Cut::new();
    let pacing = crate::turn::Pacing::Recipient(IDLE);
    cut.recipient.timers.push(crate::turn::Timer { id: 1, due: 2, pacing, delay: None });
    (cut.recipient.voters, cut.recipient.state) =
        (vec![SENDER], Some(Bytes::from_static(b"state")));
    cut.recipient.step_progress = Some(crate::turn::StepProgress {
        next_step: 5,
        first_step: 3,
        voters_step: 4,
        vote_leads: vec![crate::turn::VoteLead { group: 1, step_count: 2, is_declared: true }]
            .into(),
        step_period: 6,
    });
    let get_digest = |file: &[u8]| (file.len(), u64::from_le_bytes(*file.last_chunk().unwrap()));
    let file = write_file(&[&cut.list_records()]);
    let old_file = replace_version(file.clone(), 2);
    assert_eq!(get_digest(&old_file), (365, 8974172644025861289));
    assert_eq!(read_file(&old_file).unwrap(), read_file(&file).unwrap());

    let mut cut = Cut::new();
    let history = cut.recipient.vote_history.get_or_insert_default();
    history.summary.source = Some(crate::turn::VoteSource::ActorMessages(7));
    (history.summary.vote_end, history.summary.has_set_voters) = (8, true);
    history.initial_votes.add_votes((1, Some(2)), 3, 4, true);
    (history.voter_ends, history.base_counts) = ([(SENDER, 9)].into(), [(SENDER, 10)].into());
    let file = write_file(&[&cut.list_records()]);
    assert_eq!(get_digest(&replace_version(file.clone(), 3)), (368, 17382094725165778604));
    assert_eq!(get_digest(&replace_version(file, 4)), (369, 94635373148009976));
}

/// Converts the output of `write_file` to an earlier `version`, with new checksums.
fn replace_version(mut file: Vec<u8>, version: u32) -> Vec<u8> {
    let (manifest_length_offset, voter_groups_offset) = (13, 22);
    if version < 5 {
        // The manifest's last field is the held senders.
        let end = manifest_length_offset + 4 + usize::from(file[manifest_length_offset]);
        assert_eq!(file.remove(end - 1), 0);
        // The formats follow the voter groups.
        assert_eq!(file.remove(voter_groups_offset + 1), 0);
        file[manifest_length_offset] -= 2;
    }
    if version < 4 {
        assert_eq!(file.remove(voter_groups_offset), 0);
        file[manifest_length_offset] -= 1;
    }
    file[8..12].copy_from_slice(&version.to_le_bytes());
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc64Nvme);
    let (header, mut blocks) = file.split_at_mut(12);
    digest.update(header);
    while !blocks.is_empty() {
        let length = 5 + u32::from_le_bytes(*blocks[1..].first_chunk().unwrap()) as usize;
        digest.update(&blocks[..length]);
        blocks[length..length + 8].copy_from_slice(&digest.finalize().to_le_bytes());
        blocks = &mut blocks[length + 8..];
    }
    file
}

#[test]
fn records_that_a_shard_cannot_hold_are_rejected() {
    type Damage = fn(&mut Cut);
    let cases: [(Damage, &str); 4] = [
        (|cut| cut.recipient.inbound.push((SENDER, 1)), "a pair twice"),
        (|cut| cut.sender.outbound[0].1 = 1 << 46, "exceeds 46 bits"),
        (|cut| cut.recipient.voters = vec![CLIENT], "voters are not"),
        (|cut| cut.messages.push(build_parked(SENDER, IDLE, u64::MAX)), "exceeds 46 bits"),
    ];
    for (damage, expected) in cases {
        let mut cut = Cut::new();
        damage(&mut cut);
        let error = read_file(&write_file(&[&cut.list_records()])).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    let orphan = build_parked(SENDER, IDLE, 1);
    assert_eq!(Inventory::default().add_record(&orphan), Err(ValidationError::MissingActor(IDLE)));
}

#[test]
fn resized_graph_is_balanced_and_keeps_its_order() {
    // Only one key in ten has an actor, and those are adjacent.
    let (key_count, actor_count) = (48_000, 4_800);
    let mut shards: Vec<_> = (0..key_count).map(|key| ShardId((key * 7 % 24) as u16)).collect();
    shards.extend([3, 15].map(ShardId));
    let old = ShardMap { shard_count: 24, graphs: [(1, shards.clone().into())].into() };
    let mut inventory = Inventory::default();
    for key in 0..actor_count as u64 {
        let actor = ActorRecord { id: ActorId { group: 1, key }, ..Default::default() };
        inventory.add_record(&Record::Actor(actor)).unwrap();
    }
    assert_eq!(inventory.resize_shard_map(&old, 24, 2), old);
    for shard_count in [16, 40, 800] {
        let graph = &inventory.resize_shard_map(&old, shard_count, 2).graphs[&1];
        assert_eq!(graph[key_count..], shards[key_count..]);
        let mut moves: Vec<_> = shards.iter().zip(&graph[..actor_count]).collect();
        moves.sort();
        assert!(moves.is_sorted_by_key(|(_, new)| **new));
        let mut sizes = vec![0; shard_count.into()];
        moves.iter().for_each(|(_, new)| sizes[new.to_index()] += 1);
        assert!(
            sizes.iter().all(|size| *size == actor_count / usize::from(shard_count)),
            "{sizes:?}"
        );
    }
}

/// Returns a file with a block, two extents and another block, and its records and extents.
fn write_file_with_extents() -> (Vec<u8>, Vec<Record>, Vec<Extent>) {
    let build_actor = |key, state_bytes| {
        let state = Some(vec![key as u8; state_bytes].into());
        Record::Actor(ActorRecord { id: ActorId { group: 1, key }, state, ..Default::default() })
    };
    let records: Vec<_> = (1..)
        .zip([5, 1500, 10, 1500, 10, 5])
        .map(|(key, length)| build_actor(key, length))
        .collect();
    let (_, manifest) = CheckpointReader::new(&write_file(&[])[..]).unwrap();
    let mut writer = CheckpointWriter::new(Cursor::new(Vec::new()), &manifest).unwrap();
    writer.write_records(&encode_value(&records[0])).unwrap();
    let reserve_extent = |records: &[Record]| {
        let mut content = ExtentContent::default();
        records.iter().for_each(|record| content.add_record(record));
        (writer.reserve_extent(content.get_size(), 64).unwrap(), content)
    };
    let contents: Vec<_> = records[1..5].chunks(2).map(reserve_extent).collect();
    writer.write_records(&encode_value(&records[5])).unwrap();
    let mut file = writer.finish().unwrap();
    for (extent, content) in contents.iter().rev() {
        file.set_position(extent.offset);
        content.write(manifest.checkpoint_id, *extent, &mut file).unwrap();
    }
    (file.into_inner(), records, contents.into_iter().map(|(extent, _)| extent).collect())
}

#[test]
fn file_with_extents_rejects_every_changed_byte_truncation_and_swap() {
    let (file, records, extents) = write_file_with_extents();
    assert_eq!(read_file(&file).unwrap(), records);
    for index in 0..file.len() {
        let mut damaged = file.clone();
        damaged[index] ^= 0x10;
        assert!(read_file(&damaged).is_err() && read_file(&file[..index]).is_err(), "{index}");
    }
    let (mut swapped, length) = (file.clone(), extents[0].length as usize);
    let (first, second) = swapped.split_at_mut(extents[1].offset as usize);
    first[extents[0].offset as usize..][..length].swap_with_slice(&mut second[..length]);
    assert!(matches!(read_file(&swapped), Err(FileError::Damaged { .. })));
}

#[test]
fn records_of_an_extent_are_read_without_its_large_states() {
    let (file, _, extents) = write_file_with_extents();
    let mut input = Cursor::new(file);
    input.set_position(extents[0].offset);
    let records = read_extent(1, extents[0], SnapshotContent::Counters, &mut input).unwrap();
    let get_state_length = |record: &Record| match record {
        Record::Actor(actor) => actor.state.as_ref().map(Bytes::len),
        _ => None,
    };
    assert_eq!(records.iter().map(get_state_length).collect::<Vec<_>>(), [Some(0), Some(10)]);
    assert!(input.stream_position().unwrap() - extents[0].offset < 100);
}
