//! The operator's side of a recovery that needs a machine that is away.

use std::fs;
use std::process::Command;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use seqmail::testing::{TIMEOUT, allocate_address, wait_until};
use seqmail::{Address, Client, ClusterFile};
use seqmail_cli::local_cluster::ChildProcess;

use crate::application::{Module, build_app};
use crate::harness::{Workspace, start_ring};

pub fn awaited_machine_is_named_and_can_be_declared_lost() {
    let mut workspace = Workspace::new(3);
    let (client, dashboard) = (workspace.create_cluster(), workspace.start_dashboard());
    start_ring(&client);
    let handled_count = wait_for_steps(&client, 0);
    // Paused first, so that none sees the end of another.
    workspace.nodes.iter_mut().flatten().for_each(|node| node.set_paused(true).unwrap());
    workspace.nodes.fill_with(|| None);
    (0..2).for_each(|index| workspace.start_node(index));
    dashboard.wait_for_element("#findings", &["waits for host2: start it", "`declare-lost host2`"]);
    workspace.wait_for_verdict(&dashboard, "stalled on host2", 1);
    assert!(dashboard.fetch_metrics().contains("\nseqmail_awaited_nodes 1\n"));

    for (arguments, expected) in
        [("host2 host1", "host1 is not lost"), ("host2 host9", "\"host9\"")]
    {
        let output = workspace.run_command(&format!("declare-lost {arguments}"));
        assert_eq!(output.status.code(), Some(1));
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    }
    assert_eq!(client.get_status().unwrap().list_awaited_nodes().len(), 1);
    let output = workspace.run_command(&format!("declare-lost HOST2 {}", workspace.addresses[2]));
    assert_eq!(String::from_utf8_lossy(&output.stdout), "Machine host2 is declared lost.\n");
    let report = workspace.wait_for_verdict(&dashboard, "healthy", 0);
    assert_eq!(report["nodes"][2]["state"], "lost");
    dashboard.wait_for_element("#events", &["host2", "declared lost"]);
    assert!(get_handled_count(&client) >= handled_count);
    assert!(client.audit().unwrap().is_balanced());
}

pub fn three_copies_survive_two_lost_disks_and_status_counts_them() {
    let mut workspace = Workspace::new(5);
    let file = ClusterFile::generate(workspace.addresses.clone()).unwrap();
    file.save_new(&workspace.get_path(workspace.cluster_path)).unwrap();
    (0..5).for_each(|index| workspace.start_node(index));
    assert_eq!(workspace.run_command("create --copies 4").status.code(), Some(2));
    assert!(workspace.run_command("create --copies 3").status.success());
    let client = Client::connect_with_timeout(&file, &build_app(), "test", TIMEOUT).unwrap();
    start_ring(&client);
    let get_survived_count =
        |report: serde_json::Value| report["survives"]["machine_count"].clone();
    assert_eq!(get_survived_count(workspace.wait_for_status("healthy", 0)), 2);
    let node_id = client.get_status().unwrap().table.unwrap().controllers[0];
    assert!(client.drain(node_id).unwrap_err().to_string().contains("3 copies"));

    let handled_count = wait_for_steps(&client, 0);
    workspace.nodes[..2].iter_mut().flatten().for_each(|node| node.set_paused(true).unwrap());
    for index in 0..2 {
        workspace.nodes[index] = None;
        fs::remove_dir_all(workspace.get_path(&format!("data{index}"))).unwrap();
    }
    assert!(wait_for_steps(&client, 10) > handled_count);
    wait_until("status says that no further loss is survived", || {
        let output = workspace.run_command("status --json");
        String::from_utf8_lossy(&output.stdout).contains("survives 0 further").then_some(())
    });
    // With four machines every shard has its copies, and the controller still lacks a member.
    workspace.start_node(0);
    let waiting_client = Client::connect_anonymous(&file).unwrap();
    waiting_client.set_timeout(std::time::Duration::from_secs(1));
    wait_until("only the fifth machine is missing", || {
        let error = waiting_client.wait_until_redundant().unwrap_err();
        error.to_string().contains("survives 1 lost").then_some(())
    });
    workspace.start_node(1);
    client.wait_until_redundant().unwrap();
    assert_eq!(get_survived_count(workspace.wait_for_status("healthy", 0)), 2);
    assert!(client.audit().unwrap().is_balanced());
}

/// The paused process stands for one that is overloaded, or reads a large journal.
pub fn no_declaration_is_advised_while_an_awaited_node_runs() {
    let mut workspace = Workspace::new(2);
    drop(workspace.create_cluster());
    workspace.nodes[1].as_mut().unwrap().set_paused(true).unwrap();
    workspace.nodes[0] = None;
    workspace.start_node(0);
    let wait_for_text = |expected: &str| {
        wait_until("status has the expected text", || {
            let output = String::from_utf8(workspace.run_command("status").stdout).unwrap();
            output.contains(expected).then_some(output)
        })
    };
    let output = wait_for_text("waits for host1");
    let expected = format!("declare no loss while a node runs at {}", workspace.addresses[1]);
    assert!(output.contains(&expected) && !output.contains("declare-lost"), "{output}");
    let process_id = workspace.nodes[1].as_ref().unwrap().get_id();
    kill(Pid::from_raw(process_id as i32), Signal::SIGKILL).unwrap();
    wait_for_text("`declare-lost host1`");
}

pub fn declaration_needs_every_silent_address_of_the_cluster_file() {
    let mut workspace = Workspace::new(2);
    drop(workspace.create_cluster());
    workspace.nodes.fill_with(|| None);
    let (path, added_address) = (workspace.get_path(workspace.cluster_path), allocate_address());
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, text.replace("addresses = [", &format!("addresses = [{added_address:?}, ")))
        .unwrap();
    workspace.start_node(0);
    let command = format!("declare-lost {added_address} host1");
    wait_until("status names both", || {
        let output = workspace.run_command("status --json");
        String::from_utf8_lossy(&output.stdout).contains(&command).then_some(())
    });
    wait_until("a declaration of one is refused", || {
        let output = workspace.run_command("declare-lost host1 --timeout 5");
        assert_eq!(output.status.code(), Some(1));
        let expected = format!("may be at {added_address}");
        String::from_utf8_lossy(&output.stderr).contains(&expected).then_some(())
    });
    wait_until("both are declared", || {
        workspace.run_command(&command).status.success().then_some(())
    });
}

/// The cluster file has gained the new address of host1, and still has its previous one.
pub fn previous_address_of_a_running_node_can_be_declared_lost() {
    let mut workspace = Workspace::new(3);
    drop(workspace.create_cluster());
    workspace.nodes.iter_mut().flatten().for_each(|node| node.set_paused(true).unwrap());
    workspace.nodes.fill_with(|| None);
    let (path, new_address) = (workspace.get_path(workspace.cluster_path), allocate_address());
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, text.replace("addresses = [", &format!("addresses = [{new_address:?}, ")))
        .unwrap();
    workspace.listen_addresses[1].clone_from(&new_address);
    let previous_address = std::mem::replace(&mut workspace.addresses[1], new_address);
    (0..2).for_each(|index| workspace.start_node(index));
    let command = format!("declare-lost {previous_address} host2");
    wait_until("status names the address and the machine", || {
        let output = workspace.run_command("status --json");
        String::from_utf8_lossy(&output.stdout).contains(&command).then_some(())
    });
    wait_until("both are declared", || {
        workspace.run_command(&command).status.success().then_some(())
    });
    let file = ClusterFile::load(&workspace.get_path(workspace.cluster_path)).unwrap();
    let client = Client::connect_with_timeout(&file, &build_app(), "test", TIMEOUT).unwrap();
    assert!(client.audit().unwrap().is_balanced());
}

pub fn one_node_of_a_running_machine_can_be_declared_lost() {
    let mut workspace = Workspace::new(3);
    let (client, address) = (workspace.create_cluster(), allocate_address());
    let node = workspace.start_command(&format!(
        "node --config config.toml --data-dir added --machine host0 --address {address}"
    ));
    let find_member = || {
        let table = client.get_status().ok()?.table?;
        table.members.values().find(|member| member.address == address).cloned()
    };
    wait_until("the node joins", find_member);
    drop(node);
    let output = workspace.run_command(&format!("declare-lost {address}"));
    assert!(output.status.success(), "{output:?}");
    wait_until("the table records the loss", || find_member().filter(|member| member.is_lost));
}

pub fn copy_of_a_data_directory_joins_only_after_its_original_stops() {
    let mut workspace = Workspace::new(3);
    let (client, address) = (workspace.create_cluster(), allocate_address());
    copy_disk(&workspace, &[workspace.nodes[0].as_ref().unwrap().get_id()], "data0");
    workspace.wait_for_status("healthy", 0);
    let _copy = workspace.start_command(&format!(
        "node --config config.toml --data-dir copy --machine host3 --address {address}"
    ));
    wait_until("a peer rejects the copy", || {
        let log = fs::read_to_string(workspace.get_path("node.log")).unwrap();
        log.contains("a copy of a running member's data directory").then_some(())
    });
    workspace.nodes[0] = None;
    wait_until("the copy joins", || {
        let table = client.get_status().ok()?.table?;
        table.members.values().any(|member| member.address == address).then_some(())
    });
    client.wait_until_redundant().unwrap();

    // The rejected original is at a listed address, and must not answer for the copy.
    let table = client.get_status().unwrap().table.unwrap();
    let nodes = client.get_status().unwrap().nodes;
    let is_member = |address| table.members.values().any(|member| &member.address == address);
    let original = nodes.iter().find(|node| !is_member(&node.address)).unwrap();
    workspace.start_node(0);
    wait_until("the original listens", || std::net::TcpStream::connect(&original.address).ok());
    client.wait_until_redundant().unwrap();
}

pub fn old_disk_is_reported_and_repaired() {
    let mut workspace = Workspace::new(3);
    let (client, dashboard) = (workspace.create_cluster(), workspace.start_dashboard());
    start_ring(&client);
    copy_disk(&workspace, &[workspace.nodes[0].as_ref().unwrap().get_id()], "data0");
    client.wait_until_redundant().unwrap();
    wait_for_steps(&client, 200);
    workspace.nodes[0] = None;
    restore_disk(&workspace, "data0");
    workspace.start_node(0);
    dashboard.wait_for_element("#events", &["host0", "disk that had lost synced writes"]);
    workspace.wait_for_verdict(&dashboard, "healthy", 0);
    dashboard
        .wait_for_element("#findings", &["host0 started on a disk that had lost synced writes"]);
}

pub fn returned_machine_with_lost_commits_fails_the_cluster() {
    let mut workspace = Workspace::new(3);
    let (client, dashboard) = (workspace.create_cluster(), workspace.start_dashboard());
    start_ring(&client);
    workspace.nodes[2] = None;
    workspace.wait_for_status("degraded", 4);
    copy_disk(&workspace, &[workspace.nodes[0].as_ref().unwrap().get_id()], "data0");
    wait_for_steps(&client, 20);
    drop(client);
    workspace.nodes.fill_with(|| None);
    restore_disk(&workspace, "data0");
    [0, 2].into_iter().for_each(|index| workspace.start_node(index));
    dashboard.wait_for_element("#findings", &["`declare-lost host1`"]);
    assert!(workspace.run_command("declare-lost host1").status.success());
    workspace.wait_for_status("healthy", 0);

    workspace.start_node(1);
    workspace.wait_for_verdict(&dashboard, "failed", 1);
    let parts = ["host1 has commits that the run's history lacks: shard ", " up to record "];
    dashboard.wait_for_element("#findings", &parts);
    dashboard.wait_for_element("#events", &parts);
    dashboard.wait_for_element("#findings", &["Generations 0 and ", "`discard-generation N`"]);

    let output = workspace.run_command("discard-generation 7");
    assert!(String::from_utf8_lossy(&output.stderr).contains("conflict with generation 7"));
    assert!(workspace.run_command("discard-generation 0").status.success());
    wait_until("the restarted node has joined", || {
        let output = workspace.run_command("status --json");
        if String::from_utf8_lossy(&output.stdout).contains("restart the node") {
            workspace.nodes[1] = None;
            workspace.start_node(1);
        }
        output.status.success().then_some(())
    });
    dashboard.wait_for_element("#findings", &["host1 has discarded commits"]);
}

pub fn launch_declares_a_host_lost_only_on_request_and_fails_if_it_had_commits() {
    let (workspace, hosts) = (prepare_launch("9800-9999"), HOSTS);
    let start_host_with =
        |index, listed: &[&str], options: &str| start_launcher(&workspace, index, listed, options);
    let start_host = |index, listed: &[&str]| start_host_with(index, listed, "");
    let mut launchers = Vec::from([0, 1, 2].map(|index| start_host(index, &hosts)));
    workspace.wait_for_status("healthy", 0);
    let cluster = ClusterFile::load(&workspace.get_path(workspace.cluster_path)).unwrap();
    let client = Client::connect_anonymous(&cluster).unwrap();
    wait_for_steps(&client, 20);
    launchers.pop();
    workspace.wait_for_status("degraded", 4);
    copy_disk(&workspace, &list_children(launchers[0].get_id()), "data0");
    wait_for_steps(&client, 20);
    launchers.clear();
    workspace.wait_for_status("failed", 1);
    restore_disk(&workspace, "data0");
    let listed = [hosts[0], hosts[2]];
    launchers.extend([0, 2].map(|index| start_host(index, &listed)));
    wait_until("the driver names the flag", || {
        let log = fs::read_to_string(workspace.get_path("launch.log")).unwrap();
        log.contains("`--declare-lost 127.0.0.3`").then_some(())
    });
    workspace.wait_for_status("stalled", 1);
    launchers.clear();
    let option = " --declare-lost 127.0.0.3";
    launchers.extend([0, 2].map(|index| start_host_with(index, &listed, option)));
    workspace.wait_for_events("", &["127.0.0.3: a node was declared lost"]);
    workspace.wait_for_status("healthy", 0);

    launchers.push(start_host(1, &hosts));
    for mut launcher in launchers {
        let status = wait_until("the launcher exits", || launcher.poll_exit().unwrap());
        assert_eq!(status.code(), Some(1));
    }
    let report = workspace.wait_for_status("failed", 1);
    let text = report["verdict"]["findings"][0]["text"].as_str().unwrap();
    assert!(text.contains("data is lost: machine 127.0.0.3 has commits"), "{text}");
    assert!(seqmail::Checkpoint::open(workspace.get_path("run/checkpoints")).is_err());
    let entries = fs::read_dir(workspace.get_path("data1")).unwrap().flatten();
    assert_eq!(entries.filter(|entry| entry.path().is_dir()).count(), 1);

    let finding = report["verdict"]["findings"][0].to_string();
    assert!(finding.contains("`--abandon 1`"), "{finding}");
    let _launchers = [0, 1, 2].map(|index| start_host_with(index, &hosts, " --abandon 1"));
    workspace.wait_for_status("healthy", 0);
}

/// Host 2 is declared lost and returns. A power loss without it must then wait for the user again.
pub fn declaration_of_a_launch_ends_when_its_host_returns() {
    let workspace = prepare_launch("9600-9799");
    let launchers = [0, 1, 2].map(|index| start_launcher(&workspace, index, &HOSTS, ""));
    workspace.wait_for_status("healthy", 0);
    launchers
        .iter()
        .flat_map(|it| list_children(it.get_id()))
        .for_each(|id| _ = kill(Pid::from_raw(id as i32), Signal::SIGSTOP));
    drop(launchers);
    let option = " --declare-lost 127.0.0.4";
    let launchers = [0, 1].map(|index| start_launcher(&workspace, index, &HOSTS[..2], option));
    workspace.wait_for_events("", &["127.0.0.4: a node was declared lost"]);
    let returned_launcher = start_launcher(&workspace, 2, &HOSTS, "");
    let cluster = ClusterFile::load(&workspace.get_path(workspace.cluster_path)).unwrap();
    let client = Client::connect_anonymous(&cluster).unwrap();
    wait_until("the host is in the controller", || {
        // The table lists the lost node as a member for a moment after the declaration.
        let status = client.get_status().ok()?;
        let table = status.table.as_ref().filter(|table| table.controllers.len() == 3)?;
        let has_returned = |id: &_| !table.is_lost(*id) && status.has_answer_from(*id);
        table.controllers.iter().all(has_returned).then_some(())
    });
    client.wait_until_redundant().unwrap();

    // The launchers that have the flag restart their nodes and the driver.
    let children = launchers.iter().flat_map(|launcher| list_children(launcher.get_id()));
    let children = Vec::from_iter(children.map(|id| Pid::from_raw(id as i32)));
    children.iter().for_each(|child| _ = kill(*child, Signal::SIGSTOP));
    drop(returned_launcher);
    fs::write(workspace.get_path("launch.log"), "").unwrap();
    children.iter().for_each(|child| _ = kill(*child, Signal::SIGKILL));
    wait_until("the driver asks for a new declaration", || {
        let log = fs::read_to_string(workspace.get_path("launch.log")).unwrap();
        assert!(!log.contains("declaring them lost"), "{log}");
        log.contains("`--declare-lost 127.0.0.4`").then_some(())
    });
}

/// The driver's own calls time out before its monitor does.
pub fn failure_of_a_launch_names_the_awaited_host() {
    let workspace = prepare_launch("9400-9599");
    let launchers = [0, 1, 2].map(|index| start_launcher(&workspace, index, &HOSTS, ""));
    workspace.wait_for_status("healthy", 0);
    let children = launchers.iter().flat_map(|it| list_children(it.get_id()));
    children.for_each(|id| _ = kill(Pid::from_raw(id as i32), Signal::SIGSTOP));
    drop(launchers);
    let path = workspace.get_path("run/launch-1/config.toml");
    let config = fs::read_to_string(&path).unwrap();
    fs::write(path, config.replace("[launch]", "[launch]\nclient_timeout = 3")).unwrap();
    for mut launcher in [0, 1].map(|index| start_launcher(&workspace, index, &HOSTS[..2], "")) {
        wait_until("the launcher exits", || launcher.poll_exit().unwrap());
    }
    let outcome = fs::read_to_string(workspace.get_path("run/launch-1/outcome.json")).unwrap();
    assert!(outcome.contains("`--declare-lost 127.0.0.4`"), "{outcome}");
}

const HOSTS: [&str; 3] = ["127.0.0.2", "127.0.0.3", "127.0.0.4"];

/// `ports` must be below the default range, so that no other test takes one while its launcher is down.
fn prepare_launch(ports: &str) -> Workspace {
    let mut workspace = Workspace::new(0);
    workspace.cluster_path = "run/cluster.toml";
    let config = fs::read_to_string(workspace.get_path("config.toml")).unwrap();
    let config = format!("{config}[launch]\ndriver_timeout = 2\nports = '{ports}'\n");
    fs::write(workspace.get_path("config.toml"), config).unwrap();
    workspace
}

fn start_launcher(
    workspace: &Workspace,
    index: usize,
    listed: &[&str],
    options: &str,
) -> ChildProcess {
    workspace.start_command(&format!(
        "launch --run-dir run --config config.toml --hosts {} --host {} --data-dir data{index}{options}",
        listed.join(","),
        HOSTS[index]
    ))
}

fn get_handled_count(client: &Client) -> u64 {
    client.inspect(Address::<Module>::new(0)).unwrap().map_or(0, |actor| actor.handled_total)
}

/// Returns the committed count of one module, once it has grown by more than `step_count`.
fn wait_for_steps(client: &Client, step_count: u64) -> u64 {
    let min_count = get_handled_count(client) + step_count;
    wait_until("the ring runs", || {
        Some(get_handled_count(client)).filter(|count| *count > min_count)
    })
}

/// Pauses the processes for a consistent copy.
fn copy_disk(workspace: &Workspace, process_ids: &[u32], name: &str) {
    let send_signal = |signal| {
        // A driver may have exited since.
        process_ids.iter().for_each(|id| _ = kill(Pid::from_raw(*id as i32), signal));
    };
    send_signal(Signal::SIGSTOP);
    let paths = [name, "copy"].map(|name| workspace.get_path(name));
    assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    send_signal(Signal::SIGCONT);
}

fn restore_disk(workspace: &Workspace, name: &str) {
    fs::remove_dir_all(workspace.get_path(name)).unwrap();
    fs::rename(workspace.get_path("copy"), workspace.get_path(name)).unwrap();
}

fn list_children(process_id: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{process_id}/task")).unwrap().flatten();
    let text: String =
        threads.flat_map(|thread| fs::read_to_string(thread.path().join("children"))).collect();
    text.split_whitespace().map(|id| id.parse().unwrap()).collect()
}
