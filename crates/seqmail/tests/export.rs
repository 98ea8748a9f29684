//! Exports of Rust actors. The Python package's tests read exports with pandas.

use std::fs::{self, File};
use std::path::Path;

use parquet::file::reader::SerializedFileReader;
use seqmail::testing::{TestCluster, wait_until};
use seqmail::{
    Actor, ActorId, Address, App, Checkpoint, Context, ReplyTo, RunDescription, TrackedBuffer,
};
use seqmail_core::checkpoint::{
    ActorRecord, CheckpointWriter, Delivery, DeliveryKind, Manifest, Record,
};
use seqmail_core::format::encode_value;
use seqmail_core::placement::ShardMap;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tempfile::TempDir;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Module {
    actor_key: Option<u64>,
    label: String,
    pose: Pose,
    evidence: Vec<Vec<f32>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Pose {
    angle: f64,
}

#[derive(Serialize, Deserialize)]
enum Command {
    Set(Module),
    Emit(String, f64),
    Ask(ReplyTo<u8>),
}

impl Actor for Module {
    const GROUP: u16 = 1;
    const NAME: Option<&str> = Some("../Module");
    type Message = Command;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, command: &Command) {
        match command {
            Command::Set(module) => *self = module.clone(),
            Command::Emit(client, angle) => context.emit(client, &Pose { angle: *angle }).unwrap(),
            Command::Ask(reply_to) => context.reply(*reply_to, &0).unwrap(),
        }
    }
}

fn build_app() -> App {
    App::new("export test", "2.1").register::<Module>().register_output::<Pose>("poses")
}

fn read_rows(path: &Path) -> Vec<String> {
    let reader = SerializedFileReader::new(File::open(path).unwrap()).unwrap();
    reader.into_iter().map(|row| row.unwrap().to_string()).collect()
}

#[test]
fn live_cluster_and_checkpoint_export_the_same_exact_rows() {
    let (cluster, directory) = (TestCluster::start(build_app()), TempDir::new().unwrap());
    let (client, first) = (cluster.connect("poses"), Address::<Module>::new(1));
    let modules = [
        (u64::MAX, Some(u64::MAX - 1), "NaN", f64::NAN, vec![vec![0.5, f32::INFINITY], vec![]]),
        (1, None, "=007", 0.1 + 0.2, vec![]),
    ];
    for (key, actor_key, label, angle, evidence) in modules {
        let module = Module { actor_key, label: label.into(), pose: Pose { angle }, evidence };
        client.send(Address::<Module>::new(key), &Command::Set(module)).unwrap();
    }
    for angle in [1.0, 2.0] {
        client.send(first, &Command::Emit("poses".into(), angle)).unwrap();
    }
    client.acknowledge(client.receive().unwrap().number).unwrap();
    client.request(first, Command::Ask).unwrap();
    client.send(first, &Command::Emit("poses".into(), 3.0)).unwrap();
    client.send(first, &Command::Emit("undeclared".into(), 2.0)).unwrap();
    wait_until("every command is handled", || {
        let report = client.audit().unwrap();
        (report.queued_count == 3 && report.queued_output_count == 3).then_some(())
    });
    (0..2).for_each(|_| drop(client.receive().unwrap()));

    let (live, stored) = (directory.path().join("live"), directory.path().to_owned());
    let tables = client.export_results(&cluster.app, &live).unwrap();
    let checkpoint = client.write_checkpoint_and_stop(directory.path()).unwrap();
    drop(cluster);
    assert_eq!(checkpoint.export_results(&build_app(), &stored).unwrap(), tables);
    let expected_states = [
        r#"{actor_key: 1, actor_key_: null, evidence: [], label: "=007", pose.angle: 0.30000000000000004}"#,
        concat!(
            "{actor_key: 18446744073709551615, actor_key_: 18446744073709551614, ",
            r#"evidence: [[0.5, inf], []], label: "NaN", pose.angle: NaN}"#
        ),
    ];
    // Output 1 is acknowledged, and the reply takes no number.
    let expected_outputs = [
        r#"{output_number: 2, sender_type: "../Module", sender_key: 1, angle: 2.0}"#,
        r#"{output_number: 3, sender_type: "../Module", sender_key: 1, angle: 3.0}"#,
    ];
    for root in [&live, &stored] {
        assert_eq!(read_rows(&root.join("states/---Module.parquet")), expected_states);
        assert_eq!(read_rows(&root.join("outputs/poses.parquet")), expected_outputs);
        let key = ActorId::for_client("undeclared").key;
        let rows = read_rows(&root.join(format!("outputs/client-{key}.parquet")));
        assert!(rows[0].ends_with(r#"encoded_hex: "0000000000000040"}"#), "{rows:?}");
    }
    let summary: Value = serde_json::from_slice(&fs::read(live.join("run.json")).unwrap()).unwrap();
    assert_eq!(
        (&summary["application"], &summary["version"]),
        (&"export test".into(), &"2.1".into())
    );
    assert_eq!(summary["configuration"]["timeouts"]["failure"], 0.8);
    let poses = tables.iter().find(|table| table.name == "poses").unwrap();
    assert_eq!((poses.row_count, poses.acknowledged_count, &poses.render_error), (2, 1, &None));

    let error = checkpoint.export_results(&build_app(), &live).unwrap_err().to_string();
    assert!(error.ends_with("run.json exists, and an export never replaces it"), "{error}");
    assert_eq!(fs::read_dir(&live).unwrap().count(), 3);
}

#[test]
fn each_output_is_exported_once_wherever_it_is_stored() {
    let (sender, recipient) = (ActorId { group: 1, key: 7 }, ActorId::for_client("poses"));
    let get_payload = |sequence: u64| encode_value(&Pose { angle: sequence as f64 }).into();
    let get_delivery = |sequence| Delivery { recipient, sequence, kind: DeliveryKind::Next };
    let sent = (1..=4).map(|sequence| Record::Sent {
        sender,
        payload: get_payload(sequence),
        deliveries: vec![get_delivery(sequence)],
    });
    let client = ActorRecord {
        id: recipient,
        handled_total: 1,
        inbound: vec![(sender, 1)],
        ..Default::default()
    };
    let parked = (1..=2).map(|sequence| Record::Parked {
        sender,
        payload: get_payload(sequence),
        deliveries: vec![get_delivery(sequence)],
    });
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("checkpoint");
    let manifest = Manifest {
        held_senders: None,
        checkpoint_id: 1,
        created_at: 0,
        description: RunDescription {
            application_name: "export test".into(),
            ..Default::default()
        },
        shard_map: ShardMap { shard_count: 16, graphs: Default::default() },
    };
    let mut writer = CheckpointWriter::new(File::create(&path).unwrap(), &manifest).unwrap();
    for record in sent.chain([Record::Actor(client)]).chain(parked) {
        writer.write_records(&encode_value(&record)).unwrap();
    }
    writer.finish().unwrap();

    Checkpoint::open(path).unwrap().export_results(&build_app(), directory.path()).unwrap();
    let expected = [("2", 2), ("null", 3), ("null", 4)].map(|(number, angle)| {
        format!(r#"{{output_number: {number}, sender_type: "../Module", sender_key: 7, angle: {angle}.0}}"#)
    });
    assert_eq!(read_rows(&directory.path().join("outputs/poses.parquet")), expected);
}

#[derive(Default, Serialize, Deserialize)]
struct Tree {
    children: Vec<Tree>,
}

impl Actor for Tree {
    const GROUP: u16 = 2;
    type Message = u64;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, depth: &u64) {
        (0..*depth).for_each(|_| *self = Self { children: vec![std::mem::take(self)] });
    }
}

#[test]
fn very_deep_state_is_exported_as_its_bytes() {
    let cluster = TestCluster::start(build_app().register::<Tree>());
    let (client, directory) = (cluster.connect("poses"), TempDir::new().unwrap());
    for (key, depth) in [(0, 1), (1, 600)] {
        client.send(Address::<Tree>::new(key), &depth).unwrap();
    }
    wait_until("every message is handled", || {
        (client.audit().unwrap().queued_count == 0).then_some(())
    });
    let tables = client.export_results(&cluster.app, directory.path()).unwrap();
    let table = tables.iter().find(|table| table.name == "Tree").unwrap();
    assert!(table.render_error.as_ref().unwrap().contains("levels deep"));
    let rows = read_rows(&directory.path().join(&table.path));
    let is_encoded: Vec<_> = rows.iter().map(|row| row.contains("encoded_hex: \"")).collect();
    assert_eq!(is_encoded, [false, true], "{rows:?}");
}

#[derive(Default, Serialize, Deserialize)]
struct Buffers<Bytes, Floats> {
    bytes: Bytes,
    floats: Vec<Floats>,
    mixed: Vec<(String, Floats)>,
}

type Tracked = Buffers<TrackedBuffer<u8>, TrackedBuffer<f32>>;
type Plain = Buffers<Vec<u8>, Vec<f32>>;

impl<Bytes: FromIterator<u8>, Floats: FromIterator<f32>> Buffers<Bytes, Floats> {
    fn build(length: u64) -> Self {
        let build_floats = || (0..length).map(|index| 1.0 / index as f32).collect();
        Self {
            bytes: (0..length).map(|index| index as u8).collect(),
            floats: vec![build_floats(), build_floats()],
            mixed: vec![("label".into(), build_floats())],
        }
    }
}

impl Actor for Tracked {
    const GROUP: u16 = 3;
    const NAME: Option<&str> = Some("Tracked");
    type Message = ();

    fn create(key: u64) -> Self {
        Self::build(key)
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, _: &()) {}
}

impl Actor for Plain {
    const GROUP: u16 = 4;
    const NAME: Option<&str> = Some("Plain");
    type Message = ();

    fn create(key: u64) -> Self {
        Self::build(key)
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, _: &()) {}
}

#[test]
fn large_tracked_buffers_are_exported_like_vectors() {
    let cluster = TestCluster::start(build_app().register::<Tracked>().register::<Plain>());
    let (client, directory) = (cluster.connect("poses"), TempDir::new().unwrap());
    for key in [3, 40_001] {
        client.send(Address::<Tracked>::new(key), &()).unwrap();
        client.send(Address::<Plain>::new(key), &()).unwrap();
    }
    wait_until("every message is handled", || {
        (client.audit().unwrap().queued_count == 0).then_some(())
    });
    client.export_results(&cluster.app, directory.path()).unwrap();
    let [actual, expected] = ["Tracked", "Plain"]
        .map(|name| read_rows(&directory.path().join(format!("states/{name}.parquet"))));
    assert!(actual.len() == 2 && actual == expected);
}
