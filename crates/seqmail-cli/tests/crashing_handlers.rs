//! Handlers that end their node's process, on nodes that a supervisor restarts. This program is
//! also the application, so it has its own `main`.

mod trials;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{self, ExitCode};
use std::time::Duration;
use std::{fs, hint, thread};

use nix::sys::signal::{Signal, raise};
use seqmail::testing::{TIMEOUT, wait_until};
use seqmail::{Actor, ActorFault, ActorId, Address, App, Client, Context};
use seqmail_cli::CommandLine;
use seqmail_cli::local_cluster::{LocalCluster, LocalClusterOptions};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

const MACHINE_COUNT: usize = 4;
const GUILTY_KEY: u64 = 0;

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Action {
    Count,
    OverflowStack,
    Abort,
    /// Unlike the two above, it does not wait for `Run::permit_crashes`.
    AbortAtOnce,
    /// As the out-of-memory killer does.
    Kill,
    /// Writes its process id to the path with the extension `running`, and waits.
    Block,
}

/// The action is harmless unless the file exists.
type Command = (Action, PathBuf);

#[derive(Default, Serialize, Deserialize)]
struct Counter(u64);

impl Actor for Counter {
    const GROUP: u16 = 1;
    type Message = Command;

    fn create(_: u64) -> Self {
        Self(0)
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, (action, path): &Command) {
        if matches!(action, Action::OverflowStack | Action::Abort) {
            wait_for_permit(path);
        }
        while path.exists() {
            match action {
                Action::Count => break,
                Action::OverflowStack => self.0 += recurse(0),
                Action::Abort | Action::AbortAtOnce => process::abort(),
                Action::Kill => raise(Signal::SIGKILL).unwrap(),
                Action::Block => {
                    fs::write(path.with_extension("running"), process::id().to_string()).unwrap();
                    thread::sleep(Duration::from_millis(20));
                }
            }
        }
        self.0 += 1;
    }
}

fn wait_for_permit(path: &Path) {
    fs::write(path.with_extension("waiting"), process::id().to_string()).unwrap();
    while path.exists() && read_process_id(path, "permit") != Some(process::id() as i32) {
        thread::sleep(Duration::from_millis(10));
    }
}

fn read_process_id(path: &Path, extension: &str) -> Option<i32> {
    fs::read_to_string(path.with_extension(extension)).ok()?.parse().ok()
}

fn recurse(depth: u64) -> u64 {
    if hint::black_box(true) { hint::black_box(recurse(depth + 1)) + 1 } else { depth }
}

fn build_app() -> App {
    App::new("crashing-handlers", 1).register::<Counter>()
}

fn main() -> ExitCode {
    if std::env::args().nth(1).as_deref() == Some("node") {
        nix::sys::prctl::set_dumpable(false).unwrap();
        return seqmail_cli::run(build_app());
    }
    trials::run_tests![
        stack_overflow_suspends_only_its_actor,
        abort_suspends_only_its_actor,
        aborts_during_failovers_suspend_only_their_actor,
        killing_handler_is_suspended_and_retried,
        innocent_actor_finishes_after_repeated_kills,
        kills_from_outside_suspend_no_actor,
    ]
}

fn stack_overflow_suspends_only_its_actor() {
    check_signal(Action::OverflowStack);
}

fn abort_suspends_only_its_actor() {
    check_signal(Action::Abort);
}

fn aborts_during_failovers_suspend_only_their_actor() {
    let mut run = Run::start();
    run.send(GUILTY_KEY, Action::AbortAtOnce);
    let error = run.wait_for_suspension();
    assert!(error.contains("its handler crashed"), "{error}");
    // A node that gets no report in time still counts its own two crashes.
    assert!(run.crash_count <= 2 * MACHINE_COUNT, "{} crashes", run.crash_count);
}

fn check_signal(action: Action) {
    let mut run = Run::start();
    // It is in a turn at every crash.
    let neighbor = run.find_neighbor();
    run.send(neighbor, Action::Block);
    run.wait_for_blocked_handler(None);
    for action in [Action::Count, action, Action::Count] {
        run.send(GUILTY_KEY, action);
    }
    run.permit_crashes();
    let error = run.wait_for_suspension();
    assert!(error.contains("its handler crashed") && error.contains("SIG"), "{error}");
    assert!(run.cluster.format_logs(1000).contains("ended in a handler of Counter/0"));
    assert!(run.crash_count <= MACHINE_COUNT, "{} crashes", run.crash_count);

    // The shard moves, also to a machine that has not crashed, and nothing crashes again.
    run.supervise_until("the cluster is redundant", |run| run.observer.wait_until_redundant().ok());
    let crash_count = run.crash_count;
    for _ in 0..2 {
        let machine = run.find_primary(GUILTY_KEY);
        run.cluster.restart(machine).unwrap();
        run.wait_for_suspension();
        run.supervise_until("it is redundant", |run| run.observer.wait_until_redundant().ok());
    }
    run.cluster.kill_all();
    (0..MACHINE_COUNT).for_each(|machine| run.cluster.restart(machine).unwrap());
    run.wait_for_suspension();
    assert_eq!(run.crash_count, crash_count);

    fs::remove_file(&run.path).unwrap();
    run.wait_for_count(neighbor, 1);
    run.client.resume(Address::<Counter>::new(GUILTY_KEY)).unwrap();
    run.wait_for_count(GUILTY_KEY, 3);
    // No node brings the crashes back.
    run.supervise_until("the cluster is redundant", |run| run.observer.wait_until_redundant().ok());
    let machine = run.find_primary(GUILTY_KEY);
    run.cluster.restart(machine).unwrap();
    run.send(GUILTY_KEY, Action::Count);
    run.wait_for_count(GUILTY_KEY, 4);
}

fn killing_handler_is_suspended_and_retried() {
    let mut run = Run::start();
    for action in [Action::Count, Action::Kill, Action::Count] {
        run.send(GUILTY_KEY, action);
    }
    let error = run.wait_for_suspension();
    assert!(error.contains("may run out of memory") && error.contains("retried"), "{error}");
    let neighbor = run.find_neighbor();
    run.send(neighbor, Action::Count);
    run.wait_for_count(neighbor, 1);
    fs::remove_file(&run.path).unwrap();
    run.wait_for_count(GUILTY_KEY, 3);
}

fn innocent_actor_finishes_after_repeated_kills() {
    let mut run = Run::start();
    run.send(1, Action::Block);
    let mut process_id = None;
    for _ in 0..4 {
        process_id = Some(run.wait_for_blocked_handler(process_id));
        let id = nix::unistd::Pid::from_raw(process_id.unwrap());
        nix::sys::signal::kill(id, Signal::SIGKILL).unwrap();
    }
    run.wait_for_blocked_handler(process_id);
    fs::remove_file(&run.path).unwrap();
    run.wait_for_count(1, 1);
    run.supervise_until("no actor is suspended", |run| run.get_errors().is_empty().then_some(()));
}

/// An expected failure: without a launcher, a node cannot tell these kills from those of `Action::Kill`.
fn kills_from_outside_suspend_no_actor() {
    const FAILURE: &str = "an innocent actor is suspended";
    let result = std::panic::catch_unwind(|| {
        let (mut run, mut process_id) = (Run::start(), None);
        run.send(1, Action::Block);
        for _ in 0..10 {
            let id = run.supervise_until("a new process blocks", |run| {
                assert!(run.get_errors().is_empty(), "{FAILURE}");
                run.read_blocked_process().filter(|id| Some(*id) != process_id)
            });
            nix::sys::signal::kill(nix::unistd::Pid::from_raw(id), Signal::SIGKILL).unwrap();
            process_id = Some(id);
        }
    });
    assert_eq!(*result.unwrap_err().downcast::<String>().unwrap(), FAILURE);
}

struct Run {
    client: Client,
    /// Has a short timeout, since nodes are restarted only between its calls.
    observer: Client,
    cluster: LocalCluster,
    crash_count: usize,
    path: PathBuf,
    _directory: TempDir,
}

impl Run {
    fn start() -> Self {
        let parent = Path::new(env!("CARGO_TARGET_TMPDIR"));
        let program = CommandLine::from_current_executable().unwrap();
        let options = LocalClusterOptions::new(program, MACHINE_COUNT);
        let options = LocalClusterOptions { parent_directory: Some(parent.into()), ..options };
        let cluster = LocalCluster::start(options).unwrap();
        let file = cluster.get_cluster_file();
        Client::create_cluster(file, TIMEOUT).unwrap();
        let [client, observer] = ["test", "observer"]
            .map(|name| Client::connect_with_timeout(file, &build_app(), name, TIMEOUT).unwrap());
        client.wait_until_redundant().unwrap();
        observer.set_timeout(Duration::from_millis(500));
        let directory = TempDir::new_in(parent).unwrap();
        let path = directory.path().join("bug");
        fs::write(&path, "").unwrap();
        Self { client, observer, cluster, crash_count: 0, path, _directory: directory }
    }

    fn send(&self, key: u64, action: Action) {
        drop(self.client.start_send(Address::<Counter>::new(key), &(action, self.path.clone())));
    }

    /// Restarts the nodes that exit meanwhile.
    #[track_caller]
    fn supervise_until<T>(&mut self, description: &str, check: impl Fn(&Self) -> Option<T>) -> T {
        wait_until(description, || {
            for machine in 0..MACHINE_COUNT {
                if self.cluster.has_exited(machine).unwrap() {
                    self.crash_count += 1;
                    self.cluster.restart(machine).unwrap();
                }
            }
            check(self)
        })
    }

    /// Lets the newest turn crash, until the actor is suspended. Each crashed node rejoins before the
    /// next crash, so `crash_count` does not depend on whether a restart is faster than a failover.
    fn permit_crashes(&mut self) {
        let [waiting, permit] = ["waiting", "permit"].map(|name| self.path.with_extension(name));
        while self.supervise_until("a turn waits, or the actor is suspended", |run| {
            run.observer.wait_until_redundant().ok()?;
            if run.get_errors().contains_key(&GUILTY_KEY) {
                return Some(false);
            }
            fs::rename(&waiting, &permit).is_ok().then_some(true)
        }) {
            self.supervise_until("the permitted process has exited", |run| {
                let id = nix::unistd::Pid::from_raw(read_process_id(&run.path, "permit")?);
                nix::sys::signal::kill(id, None).err()
            });
            assert!(self.crash_count <= MACHINE_COUNT, "{} crashes", self.crash_count);
        }
    }

    fn get_errors(&self) -> BTreeMap<u64, String> {
        let nodes = self.observer.get_status().into_iter().flat_map(|status| status.nodes);
        let shards = nodes.flat_map(|node| node.status).flat_map(|status| status.shards);
        let describe = |fault| match fault {
            ActorFault::Suspended { actor, error } => (actor.key, error),
            fault => panic!("{fault:?}"),
        };
        shards.flat_map(|shard| shard.faults).map(describe).collect()
    }

    #[track_caller]
    fn wait_for_suspension(&mut self) -> String {
        self.supervise_until("only the guilty actor is suspended", |run| {
            let mut errors = run.get_errors();
            errors.remove(&GUILTY_KEY).filter(|_| errors.is_empty())
        })
    }

    #[track_caller]
    fn wait_for_count(&mut self, key: u64, expected: u64) {
        let count = self.supervise_until("the actor has handled its messages", |run| {
            let counter = run.observer.read(Address::<Counter>::new(key)).ok()??;
            (counter.0 >= expected).then_some(counter.0)
        });
        assert_eq!(count, expected);
    }

    /// Returns the id of a process other than `old_id` that runs `Action::Block`.
    #[track_caller]
    fn wait_for_blocked_handler(&mut self, old_id: Option<i32>) -> i32 {
        self.supervise_until("a new process blocks", |run| {
            run.read_blocked_process().filter(|id| Some(*id) != old_id)
        })
    }

    fn read_blocked_process(&self) -> Option<i32> {
        read_process_id(&self.path, "running")
    }

    /// Returns another key in the shard of `GUILTY_KEY`.
    fn find_neighbor(&mut self) -> u64 {
        let table =
            self.supervise_until("a node answers", |run| run.observer.get_status().ok()?.table);
        let get_shard = |key| table.shard_map.get_shard(Address::<Counter>::new(key).into());
        (1..).find(|key| get_shard(*key) == get_shard(GUILTY_KEY)).unwrap()
    }

    fn find_primary(&mut self, key: u64) -> usize {
        self.supervise_until("the shard has a primary", |run| {
            let table = run.observer.get_status().ok()?.table?;
            let shard = table.shard_map.get_shard(Address::<Counter>::new(key).into());
            run.cluster.find_machine(&table.members[&table.get_assignment(shard)?.primary?].address)
        })
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("{}", self.cluster.format_logs(40));
        }
    }
}
