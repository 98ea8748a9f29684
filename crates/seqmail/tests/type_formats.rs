//! A program whose types would misread stored values is refused.

use std::process::Command;

use seqmail::testing::{TIMEOUT, TestCluster, read_faults, wait_until};
use seqmail::{
    Actor, ActorFault, ActorId, Address, App, Checkpoint, Client, Code, CodeUpgrade, Context,
    FormatKey, Node, NodeOptions,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

#[derive(Serialize, Deserialize)]
enum Original {
    Deposit(u32),
    Withdraw(u32),
}

#[derive(Serialize, Deserialize)]
enum Appended {
    Deposit(u32),
    Withdraw(u32),
    Charge(u32),
}

#[derive(Serialize, Deserialize)]
enum Inserted {
    Charge(u32),
    Deposit(u32),
    Withdraw(u32),
}

/// It is suspended by a `Withdraw`, which stays queued.
#[derive(Serialize, Deserialize)]
struct Account<B, M> {
    balance: B,
    #[serde(skip, default = "Option::default")]
    _message: Option<M>,
}

trait Value: Serialize + DeserializeOwned + Send + 'static {}

impl<T: Serialize + DeserializeOwned + Send + 'static> Value for T {}

impl<B: Value + From<u32>, M: Value> Actor for Account<B, M> {
    const GROUP: u16 = 1;
    type Message = M;

    fn create(_: u64) -> Self {
        Self { balance: 0.into(), _message: None }
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, message: &M) {
        let amount = serde_json::json!(message)["Deposit"].as_u64().expect("it is no deposit");
        self.balance = u32::try_from(amount).unwrap().into();
        context.emit("ledger", &amount).unwrap();
    }
}

fn build_app<B: Value + From<u32>, M: Value>() -> App {
    let code = Code::Declared(std::any::type_name::<(B, M)>().to_owned());
    App::new("accounts", 1).register::<Account<B, M>>().set_code(code)
}

const ACCOUNT: Address<Account<u32, Original>> = Address::new(0);

fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(build_app::<u32, Original>().register_output::<u64>("ledger"));
    let client = cluster.connect("test");
    client.send(ACCOUNT, &Original::Deposit(100)).unwrap();
    wait_until("the deposit is handled", || client.read(ACCOUNT).unwrap());
    cluster
}

#[track_caller]
fn check_error<T>(result: Result<T, impl ToString>, expected: &str) {
    let error = result.err().expect("the call must fail").to_string();
    assert!(error.contains(expected), "{error}");
}

fn wait_for_suspension(client: &Client) -> String {
    wait_until("the actor is suspended", || {
        read_faults(client).find_map(|fault| match fault {
            ActorFault::Suspended { error, .. } => Some(error),
            _ => None,
        })
    })
}

#[test]
fn checkpoint_refuses_only_the_changes_that_affect_its_values() {
    let (cluster, directory) = (start_cluster(), TempDir::new().unwrap());
    let client = cluster.connect("test");
    let checkpoint = client.write_checkpoint(directory.path()).unwrap();
    let (signed, expected) = (build_app::<i64, Original>(), ".balance was u32, and is i64");
    check_error(checkpoint.validate(&signed), expected);
    check_error(checkpoint.read_all::<Account<i64, Original>>(&signed), expected);
    check_error(checkpoint.export_results(&signed, directory.path().join("export")), expected);
    check_error(client.export_results(&signed, directory.path().join("export")), expected);
    check_error(client.check_format(&signed, FormatKey::State(1)), expected);
    let other_output = build_app::<u32, Original>().register_output::<i64>("ledger");
    check_error(checkpoint.validate(&other_output), "the outputs to client");
    checkpoint.validate(&build_app::<u32, Inserted>()).unwrap();

    client.send(ACCOUNT, &Original::Withdraw(130)).unwrap();
    wait_for_suspension(&client);
    let checkpoint = client.write_checkpoint(directory.path()).unwrap();
    let expected = "has the variant Charge where it had Deposit";
    check_error(checkpoint.validate(&build_app::<u32, Inserted>()), expected);
    let restored = TestCluster::restore(build_app::<u64, Appended>(), &checkpoint, 3);
    let account = restored.connect("test").read(Address::<Account<u64, Appended>>::new(0));
    assert_eq!(account.unwrap().unwrap().balance, 100);
}

#[test]
fn anonymous_client_does_not_misread_a_state() {
    let cluster = start_cluster();
    let client = Client::connect_anonymous(&cluster.file).unwrap();
    check_error(client.read(Address::<Account<i64, Original>>::new(0)), "was u32, and is i64");
    let widened = client.read(Address::<Account<u64, Original>>::new(0));
    assert_eq!(widened.unwrap().unwrap().balance, 100);
}

#[test]
fn removed_type_keeps_its_formats_through_restores() {
    let (cluster, directory) = (start_cluster(), TempDir::new().unwrap());
    cluster.connect("test").write_checkpoint(directory.path()).unwrap();
    for _ in 0..2 {
        let checkpoint = Checkpoint::open(directory.path()).unwrap();
        let restored = TestCluster::restore(App::new("accounts", 1), &checkpoint, 3);
        let checkpoint = restored.connect("test").write_checkpoint(directory.path()).unwrap();
        check_error(checkpoint.validate(&build_app::<i64, Original>()), "was u32, and is i64");
    }
}

#[test]
fn nodes_and_clients_refuse_a_changed_format_and_take_an_extended_one() {
    let mut cluster = start_cluster();
    let code_upgrade = CodeUpgrade::From(cluster.app.get_code().compute_version().unwrap().id);
    let options = NodeOptions { code_upgrade, ..cluster.build_options(0) };
    let (inserted, expected) = (build_app::<u32, Inserted>(), "the variant");
    check_error(Client::connect_with_timeout(&cluster.file, &inserted, "test", TIMEOUT), expected);
    cluster.stop_node(0);
    check_error(Node::start(&inserted, &cluster.file, options.clone()), expected);

    let appended = build_app::<u64, Appended>();
    cluster.nodes[0] = Some(Node::start(&appended, &cluster.file, options).unwrap());
    let client = cluster.connect("test");
    wait_until("every node is a member", || {
        let mut nodes = client.get_status().unwrap().nodes.into_iter();
        nodes.all(|node| node.status.is_some_and(|status| status.is_joined)).then_some(())
    });
}

#[test]
fn checkpoint_during_a_rolling_upgrade_has_the_newer_formats() {
    // At least one of them upgrades a node that does not have shard 0.
    for index in 0..2 {
        let (mut cluster, directory) = (start_cluster(), TempDir::new().unwrap());
        let code_upgrade = CodeUpgrade::From(cluster.app.get_code().compute_version().unwrap().id);
        let options = NodeOptions { code_upgrade, ..cluster.build_options(index) };
        cluster.stop_node(index);
        let widened = build_app::<u64, Original>();
        cluster.nodes[index] = Some(Node::start(&widened, &cluster.file, options).unwrap());
        let client = cluster.connect("test");
        wait_until("every node is a member", || {
            let mut nodes = client.get_status().unwrap().nodes.into_iter();
            nodes.all(|node| node.status.is_some_and(|status| status.is_joined)).then_some(())
        });
        let checkpoint = wait_until("the checkpoint refuses the earlier program", || {
            let checkpoint = client.write_checkpoint(directory.path()).unwrap();
            checkpoint.validate(&build_app::<u32, Original>()).is_err().then_some(checkpoint)
        });
        checkpoint.validate(&widened).unwrap();
    }
}

#[derive(Serialize, Deserialize)]
enum Phase {
    #[serde(skip)]
    #[allow(dead_code)]
    Updating,
    Training,
    Frozen,
}

#[test]
#[should_panic(expected = "move each skipped variant to the end of its enum")]
fn type_that_would_load_as_another_variant_is_not_registered() {
    build_app::<u32, Phase>();
}

#[derive(Serialize, Deserialize)]
struct Reporter;

impl Actor for Reporter {
    const GROUP: u16 = 1;
    type Message = ();

    fn create(_: u64) -> Self {
        Self
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, (): &()) {
        context.emit("test", &Phase::Training).unwrap();
    }
}

#[test]
fn output_that_would_load_as_another_variant_fails_its_turn() {
    let cluster = TestCluster::start(App::new("reports", 1).register::<Reporter>());
    let client = cluster.connect("test");
    client.send(Address::<Reporter>::new(0), &()).unwrap();
    assert!(wait_for_suspension(&client).contains("#[serde(skip)] precedes"));
}

/// With that feature, a state with two `Arc`s of one value compiles, and loads as two values.
#[test]
fn applications_do_not_inherit_the_rc_feature_of_serde() {
    let arguments = "tree --locked --offline -p seqmail-cli -e normal --prefix none -f {p}:{f}";
    let output = Command::new(env!("CARGO")).args(arguments.split(' ')).output().unwrap();
    let tree = String::from_utf8(output.stdout).unwrap();
    let line = tree.lines().find(|line| line.starts_with("serde v")).expect("cargo lists serde");
    assert!(!line.split([':', ',', ' ']).any(|feature| feature == "rc"), "{line}");
}
