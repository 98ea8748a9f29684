//! The subcommands of `seqmail-cli`, run through the `seqmail` binary as an operator would.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};

use seqmail::testing::{TestCluster, allocate_address, wait_until};
use seqmail::{Actor, ActorId, Address, App, ClusterFile, Context};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tempfile::TempDir;

/// A working directory in which the cluster file is `cluster.toml`, and the nodes started there.
struct Shell {
    nodes: BTreeMap<String, Child>,
    directory: TempDir,
}

impl Shell {
    fn new() -> Self {
        Self { nodes: BTreeMap::new(), directory: TempDir::new().unwrap() }
    }

    /// Also returns the addresses in the new cluster file.
    fn with_cluster_file() -> (Self, [String; 3]) {
        let (shell, addresses) = (Self::new(), [(); 3].map(|()| allocate_address()));
        shell.expect_success(&format!("init --nodes {}", addresses.join(",")));
        (shell, addresses)
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_seqmail"));
        command.args(arguments.split_whitespace()).current_dir(&self.directory);
        command.env("SEQMAIL_CLUSTER", "cluster.toml").env_remove("SEQMAIL_LOG");
        command
    }

    fn run_command(&self, arguments: &str) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    /// Returns the standard output.
    #[track_caller]
    fn expect_success(&self, arguments: &str) -> String {
        let output = self.run_command(arguments);
        assert!(output.status.success(), "`{arguments}` failed: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    fn expect_error(&self, arguments: &str, expected: &str) {
        let output = self.run_command(arguments);
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(matches!(output.status.code(), Some(1 | 2)), "`{arguments}`: {output:?}");
        assert!(stderr.contains(expected), "`{arguments}`: {expected:?} is not in {stderr:?}");
    }

    #[track_caller]
    fn expect_error_without_change(&self, arguments: &str, expected: &str) {
        let files = read_tree(self.directory.path());
        self.expect_error(arguments, expected);
        assert!(read_tree(self.directory.path()) == files, "`{arguments}` changed a file");
    }

    /// `name` is both the machine and the data directory. Returns once the node answers or joins.
    fn start_node(&mut self, name: &str, address: &str) {
        let arguments = format!(
            "node --exit-with-stdin --data-dir {name} --machine {name} --address {address}"
        );
        let child = self.build_command(&arguments).stdin(Stdio::piped()).spawn().unwrap();
        self.nodes.insert(name.to_owned(), child);
        self.wait_for_status(|status| matches!(get_node_state(status, address), "joining" | "up"));
    }

    /// `wait` closes the node's standard input.
    fn stop_node(&mut self, name: &str) {
        assert!(self.nodes.remove(name).unwrap().wait().unwrap().success());
    }

    #[track_caller]
    fn wait_for_status(&self, check: impl Fn(&Value) -> bool) -> Value {
        wait_until("the status is as expected", || {
            let output = self.run_command("status --json");
            let status: Value = serde_json::from_slice(&output.stdout).unwrap();
            let has_suspended = !status["suspended_actors"].as_array().unwrap().is_empty();
            let expected_exit_status = match status["verdict"]["state"].as_str().unwrap() {
                _ if status["is_serving"] != true || has_suspended => 1,
                "healthy" => 0,
                "behind" => 3,
                "degraded" => 4,
                state => panic!("a cluster that serves is {state}"),
            };
            assert_eq!(output.status.code(), Some(expected_exit_status));
            check(&status).then_some(status)
        })
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        for child in self.nodes.values_mut() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// Returns each file's content, and `None` for each directory.
fn read_tree(directory: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let mut tree = BTreeMap::new();
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            tree.extend(read_tree(&path));
        }
        tree.insert(path.clone(), fs::read(path).ok());
    }
    tree
}

fn get_node_state<'a>(status: &'a Value, address: &str) -> &'a str {
    let node = status["nodes"].as_array().unwrap().iter().find(|node| node["address"] == address);
    node.map_or("absent", |node| node["state"].as_str().unwrap())
}

fn is_redundant(status: &Value) -> bool {
    status["shard_counts"]["redundant"] == 24
}

#[test]
fn init_accepts_a_list_as_typed_and_never_overwrites() {
    let shell = Shell::new();
    shell.expect_error_without_change("init --nodes 127.0.0.1", "at least 2");
    shell.expect_error_without_change("init --nodes 127.0.0.1,127.0.0.1:7640", "more than once");
    shell.expect_error_without_change("init --nodes 127.0.0.1,127.0.0.2:99999", "1 to 65535");
    shell.expect_error_without_change("init --nodes node1:4 node2:4", "MPICH");
    shell.expect_success("init --nodes 127.0.0.1, tcp://localhost:9 ::1,");
    let file = ClusterFile::load(&shell.get_path("cluster.toml")).unwrap();
    assert_eq!(file.get_addresses(), ["127.0.0.1:7640", "localhost:9", "[::1]:7640"]);
    shell.expect_error_without_change("init --nodes 127.0.0.1,127.0.0.2", "already exists");
}

#[test]
fn bad_arguments_change_nothing() {
    let (shell, _) = Shell::with_cluster_file();
    for (arguments, expected) in [
        ("node", "--data-dir"),
        ("node --data-dir data --machne a", "--machne"),
        ("node --data-dir data --cluster missing.toml", "cannot read cluster file missing.toml"),
        ("node --data-dir data --address 127.0.0.1:0", "1 to 65535"),
        ("node --data-dir data --listen 7640", "--listen"),
        ("node --data-dir data --machine=", "invalid machine"),
        ("create --timeout 0", "positive number of seconds"),
        ("status --interval 2", "--watch"),
        ("status --watch --interval 0", "positive number of seconds"),
        ("inspect 42", "expected NAME/KEY or GROUP/KEY"),
        ("inspect 1/42", "no node of a created cluster is reachable"),
        ("dashboard --listen 7600", "--listen"),
        ("resume", "ADDRESS"),
        ("resume 42", "expected NAME/KEY or GROUP/KEY"),
        ("journal verify --data-dir data", "cannot open data"),
        ("journal verify --data-dir .", "not a data directory"),
    ] {
        shell.expect_error_without_change(arguments, expected);
    }
}

#[test]
fn a_port_or_directory_in_use_changes_nothing() {
    let (mut shell, [first, second, third]) = Shell::with_cluster_file();
    // Closing it would not free the port at once: another test's child has it until its `exec`.
    let _listener = TcpListener::bind(&third).unwrap();
    let command = format!("node --data-dir a --address {third}");
    shell.expect_error_without_change(&command, "the port is already in use");
    shell.expect_error_without_change("node --data-dir .", "must be missing or empty");

    shell.start_node("a", &first);
    shell.expect_error_without_change(&format!("node --data-dir a --address {second}"), "in use");
    shell.expect_error_without_change("journal verify --data-dir a", "in use");
    shell.stop_node("a");

    let addresses = [allocate_address(), allocate_address()].join(",");
    shell.expect_success(&format!("init --cluster other.toml --nodes {addresses}"));
    shell.expect_error_without_change(
        "node --cluster other.toml --data-dir a",
        "belongs to cluster",
    );
}

#[test]
fn a_cluster_is_created_extended_drained_and_verified() {
    let (mut shell, addresses) = Shell::with_cluster_file();
    shell.expect_error("status", "no node is reachable");
    shell.start_node("a", &addresses[0]);
    shell.start_node("b", &addresses[1]);
    shell.expect_error("create --timeout 0.3", &addresses[2]);
    shell.start_node("c", &addresses[2]);
    wait_until("the nodes listen", || {
        addresses
            .iter()
            .try_for_each(|address| std::net::TcpStream::connect(address).ok().map(drop))
    });
    shell.expect_error("status", "run `create`");
    shell.expect_success("create");
    shell.wait_for_status(is_redundant);
    shell.expect_error("create", "already");
    shell.expect_error(&format!("drain {}", addresses[0]), "add a machine first");
    shell.expect_error("drain 127.0.0.1:1", "no member has the address");

    let added = allocate_address();
    shell.start_node("d", &added);
    shell.wait_for_status(|status| get_node_state(status, &added) == "up");
    shell.expect_success(&format!("drain {} --timeout 60", addresses[0]));
    shell.wait_for_status(|status| get_node_state(status, &addresses[0]) == "drained");
    shell.stop_node("a");
    shell.wait_for_status(is_redundant);
    assert!(shell.expect_success("journal verify --data-dir a").contains("intact"));

    shell.stop_node("c");
    shell.stop_node("d");
    // The error names only the first finding, which changes once the controller awaits c and d.
    let output = shell.run_command("status");
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("24 of 24 shards are not serving"));
    let mut files = read_tree(&shell.get_path("c")).into_iter();
    let (path, bytes) = files.find(|(path, _)| path.ends_with("segment-000000")).unwrap();
    let mut bytes = bytes.unwrap();
    bytes[..8192].fill(0x55);
    fs::write(path, bytes).unwrap();
    shell.expect_error("journal verify --data-dir c", "damaged");
}

#[test]
fn status_names_a_suspended_actor_and_resume_runs_it() {
    static IS_BROKEN: AtomicBool = AtomicBool::new(true);

    #[derive(Serialize, Deserialize)]
    struct Fragile;

    impl Actor for Fragile {
        const GROUP: u16 = 7;
        type Message = ();

        fn create(_: u64) -> Self {
            Self
        }

        fn handle(&mut self, context: &mut Context, sender: ActorId, (): &()) {
            assert!(!IS_BROKEN.load(Ordering::SeqCst), "planted failure");
            context.send_to(sender, &context.get_key()).unwrap();
        }
    }

    let cluster = TestCluster::start(App::new("fragile", 1).register::<Fragile>());
    let (shell, client) = (Shell::new(), cluster.connect("test"));
    cluster.file.save_new(&shell.get_path("cluster.toml")).unwrap();
    for key in [41, 42] {
        client.send(Address::<Fragile>::new(key), &()).unwrap();
    }
    shell.wait_for_status(|status| status["suspended_actors"].as_array().unwrap().len() == 2);
    let text = String::from_utf8(shell.run_command("status").stdout).unwrap();
    assert!(text.contains("suspended actor 7/42: the handler panicked: planted failure"), "{text}");

    let text = shell.expect_success("inspect 7/42");
    assert!(text.ends_with("error:\n  the handler panicked: planted failure\n"), "{text}");

    IS_BROKEN.store(false, Ordering::SeqCst);
    shell.expect_error("resume 7/41 7/43", "7/43");
    for (arguments, key) in [("resume 7/42", 42), ("resume --all", 41)] {
        assert_eq!(shell.expect_success(arguments), format!("Resumed actor 7/{key}.\n"));
        assert_eq!(client.receive().unwrap().decode::<u64>(), Ok(key));
    }
}

#[test]
fn resume_all_fails_while_a_shard_does_not_answer() {
    let (mut cluster, shell) = (TestCluster::start(App::new("idle", 1)), Shell::new());
    cluster.file.save_new(&shell.get_path("cluster.toml")).unwrap();
    assert_eq!(shell.expect_success("resume --all"), "No actor is suspended.\n");
    // A restarted node alone runs no shard.
    cluster.stop_all();
    cluster.start_node(0);
    shell.expect_error("resume --all --timeout 5", "actors may still be suspended");
}

#[test]
fn watch_and_dashboard_keep_reporting_after_a_node_stops() {
    let mut cluster = TestCluster::start(App::new("idle", 1));
    let mut shell = Shell::new();
    cluster.file.save_new(&shell.get_path("cluster.toml")).unwrap();
    let mut start_command = |arguments: &str| {
        let mut child = shell.build_command(arguments).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
        shell.nodes.insert(arguments.to_owned(), child);
        lines
    };
    let watch_arguments = "status --watch --json --interval 0.1";
    let mut updates = start_command(watch_arguments);
    let line = start_command("dashboard --listen 127.0.0.1:0 --interval 0.1").next().unwrap();
    let (address, root) = line.trim_start_matches("Dashboard: http://").split_once('/').unwrap();
    shell.expect_error(&format!("dashboard --listen {address}"), "choose another port");

    cluster.stop_node(0);
    let stopped = &cluster.file.get_addresses()[0];
    wait_until("the watch shows the failovers and rates", || {
        let status: Value = serde_json::from_str(&updates.next().unwrap()).unwrap();
        let has_failovers = status["totals"]["failover_count"].as_u64() >= Some(8);
        (has_failovers && status["rates"]["handled_per_second"] == 0.0).then_some(())
    });
    wait_until("the metrics show the stopped node", || {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(format!("GET /{root}metrics HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
        let text = std::io::read_to_string(stream).unwrap();
        text.contains(&format!("seqmail_node_up{{node=\"{stopped}\"}} 0")).then_some(())
    });
    drop(updates);
    shell.stop_node(watch_arguments);
}
