//! Exports generated outputs. An allocation above the limit aborts.

use std::alloc::System;
use std::collections::BTreeMap;
use std::fs::File;

use parquet::file::reader::SerializedFileReader;
use parquet::record::RowAccessor;
use seqmail::{ActorId, App, Checkpoint, ElementType, Received, RunDescription, StoredOutputs};
use seqmail_core::checkpoint::{ActorRecord, CheckpointWriter, Manifest, Record};
use seqmail_core::format::encode_value;
use seqmail_core::placement::ShardMap;

#[global_allocator]
static ALLOCATOR: cap::Cap<System> = cap::Cap::new(System, 160 << 20);

const ACTOR_COUNT: u64 = 1000;

/// Returns the first `checked_count` rows of the export of `row_count` outputs to `client_name`.
pub fn export_outputs(
    client_name: &str,
    row_count: u64,
    build_payload: impl Fn(u64) -> Vec<u8> + 'static,
    checked_count: usize,
) -> Vec<parquet::record::Row> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("checkpoint");
    let manifest = Manifest {
        held_senders: None,
        checkpoint_id: 1,
        created_at: 0,
        description: RunDescription { application_name: "memory".into(), ..Default::default() },
        shard_map: ShardMap { shard_count: 16, graphs: Default::default() },
    };
    let client = ActorRecord {
        id: ActorId::for_client(client_name),
        handled_total: row_count,
        state: Some(encode_value(&(client_name, 1_u64, 1_u64)).into()),
        ..Default::default()
    };
    let mut writer = CheckpointWriter::new(File::create(&path).unwrap(), &manifest).unwrap();
    writer.write_records(&encode_value(&Record::Actor(client))).unwrap();
    writer.finish().unwrap();

    let outputs = (0..row_count).map(move |index| {
        let sender = ActorId { group: 1, key: index % ACTOR_COUNT };
        Ok(Received { number: index + 1, sender, payload: build_payload(index).into() })
    });
    let stream = StoredOutputs { client_name: client_name.to_owned(), outputs: Box::new(outputs) };
    let app = App::new("memory", "1").register_output::<Counts>("counts");
    let checkpoint = Checkpoint::open(path).unwrap();
    let tables = checkpoint.export_results_with_outputs(&app, &directory, vec![stream]).unwrap();
    assert_eq!(tables[0].row_count, row_count);
    let file = File::open(directory.path().join(&tables[0].path)).unwrap();
    let rows = SerializedFileReader::new(file).unwrap().into_iter();
    rows.take(checked_count).map(Result::unwrap).collect()
}

pub type Counts = BTreeMap<String, BTreeMap<u8, BTreeMap<u8, BTreeMap<u8, u64>>>>;

/// The steps arrive in reverse order.
pub fn check_recording(row_count: u64) {
    let build_row = move |index: u64| {
        let step = (row_count - 1 - index) / ACTOR_COUNT;
        encode_value(&(step, "loss", ElementType::U64, &[0_usize; 0][..], &step.to_le_bytes()[..]))
    };
    for (index, row) in (0..).zip(export_outputs("recorder-loss", row_count, build_row, 5000)) {
        let step = row.get_long(0).unwrap() as u64;
        let cells = [step, row.get_ulong(1).unwrap(), row.get_ulong(2).unwrap()];
        assert_eq!(cells, [index / ACTOR_COUNT, index % ACTOR_COUNT, step]);
    }
}
