//! A run ends with every input handled once, whatever happens to its hosts.

use std::fs;

use nix::sys::signal::{Signal, kill};
use seqmail::testing::wait_until;

use crate::application::{EARLY_FINISH_FILE, HANDLER_BUG_FILE, HOLD_FILE, HOOK_BUG_FILE};
use crate::harness::{HOSTS, Launcher, OTHER_HOSTS, Workspace, expect_exits, find_host};

pub fn input_is_exactly_once_when_the_driver_host_dies() {
    let workspace = Workspace::new();
    let mut launchers = workspace.start_held_run(&HOSTS);
    drop(remove_driver_host(&workspace, &mut launchers));
    workspace.remove_file(HOLD_FILE);
    workspace.expect_complete_run(launchers);
}

pub fn run_with_three_copies_survives_two_lost_hosts() {
    let workspace = Workspace::new();
    let hosts = [&HOSTS[..], &OTHER_HOSTS[..2]].concat();
    (workspace.start_host(&hosts[..4], hosts[0], "--copies 3"))
        .expect_exit(1, "at least 5 machines");
    workspace.create_file(HOLD_FILE);
    let launchers = workspace.start_hosts(&hosts, "--copies 3");
    workspace.wait_for_driver();
    workspace.start_host(&hosts, hosts[0], "--copies 2").expect_exit(1, "has 3 copies");
    launchers[0].signal_host(Signal::SIGTERM);
    expect_exits(launchers, 75, "resumes the run from");

    // The restored cluster has three copies too.
    let mut launchers = workspace.start_held_run(&hosts);
    workspace.wait_until_redundant();
    let lost_launchers = launchers.split_off(3);
    lost_launchers.iter().for_each(|launcher| launcher.signal_host(Signal::SIGSTOP));
    lost_launchers.iter().for_each(|launcher| launcher.signal_host(Signal::SIGKILL));
    workspace.remove_file(HOLD_FILE);
    workspace.expect_complete_run(launchers);
}

pub fn paused_driver_is_replaced_and_does_no_harm() {
    let workspace = Workspace::new();
    let mut launchers = workspace.start_held_run(&HOSTS);
    let paused = remove_driver_host(&workspace, &mut launchers);
    paused.signal_host(Signal::SIGSTOP);
    wait_until("another host drives", || find_host(&launchers, workspace.wait_for_driver()));
    // The old driver wakes first, so it sends before its launcher can end it.
    workspace.remove_file(HOLD_FILE);
    paused.signal_host(Signal::SIGCONT);
    launchers.push(paused);
    workspace.expect_complete_run(launchers);
}

pub fn killed_node_and_killed_launcher_return() {
    let workspace = Workspace::new();
    // Below the default range, so that no other test takes a port while its launcher is down.
    workspace.write_config("ports = '11000-11399'");
    let mut launchers = workspace.start_held_run(&HOSTS);
    workspace.start_host(&HOSTS, HOSTS[0], "").expect_exit(1, "already running here");

    // The run can finish only if both return: the third host stays down.
    let driver = workspace.wait_for_driver();
    for node in launchers[0].list_children().into_iter().filter(|child| *child != driver) {
        kill(node, Signal::SIGKILL).unwrap();
    }
    launchers[0].wait_for_output("restarting in");
    drop(launchers.remove(1));
    launchers.insert(1, workspace.start_host(&HOSTS, HOSTS[1], ""));
    workspace.wait_until_redundant();
    drop(launchers.pop());
    workspace.remove_file(HOLD_FILE);
    workspace.expect_complete_run(launchers);
}

pub fn signal_writes_a_checkpoint_that_resumes_on_other_hosts() {
    let workspace = Workspace::new();
    let launchers = workspace.start_held_run(&HOSTS);
    launchers.iter().for_each(|launcher| launcher.signal_host(Signal::SIGTERM));
    expect_exits(launchers, 75, "resumes the run from");
    workspace.start_command("outcome --run-dir run").expect_exit(75, "received SIGTERM");
    assert_eq!(HOSTS.map(|host| workspace.count_data_directories(host)), [0; 3]);

    // One host gets the signal, after the driver's has died.
    let mut launchers = workspace.start_held_run(&OTHER_HOSTS);
    launchers.iter().for_each(|launcher| launcher.wait_for_output("launch-2"));
    drop(remove_driver_host(&workspace, &mut launchers));
    launchers[0].signal_host(Signal::SIGUSR1);
    expect_exits(launchers, 75, "resumes the run from");

    workspace.remove_file(HOLD_FILE);
    let launcher = workspace.start_launcher("--local 2 --nodes-per-machine 3");
    launcher.wait_for_output("on 6 nodes");
    workspace.expect_complete_run(vec![launcher]);
}

pub fn killed_run_continues_only_on_its_own_disks() {
    let workspace = Workspace::new();
    workspace.write_config("checkpoint_interval = 0.2\nports = '11400-11799'");
    drop(workspace.start_held_run(&HOSTS));
    workspace.start_command("outcome --run-dir run").expect_exit(3, "hosts were killed");
    expect_exits(workspace.start_hosts(&OTHER_HOSTS, ""), 1, "--abandon 1");

    let launchers = workspace.start_hosts(&HOSTS, "");
    let driver_host =
        wait_until("a host drives", || find_host(&launchers, workspace.wait_for_driver()));
    launchers[driver_host].wait_for_output("wrote");
    drop(launchers);
    fs::remove_dir_all(workspace.get_path("disks")).unwrap();
    expect_exits(workspace.start_hosts(&HOSTS, ""), 1, "of all nodes are empty");
    expect_exits(workspace.start_hosts(&OTHER_HOSTS, ""), 1, "--abandon 1");

    workspace.remove_file(HOLD_FILE);
    let launcher = workspace.start_launcher("--abandon 1");
    launcher.wait_for_output("restored");
    workspace.expect_complete_run(vec![launcher]);
}

pub fn abandoned_launch_does_not_keep_its_host_list() {
    let workspace = Workspace::new();
    drop(workspace.start_held_run(&HOSTS));
    workspace.remove_file(HOLD_FILE);
    let hosts = [HOSTS[0], HOSTS[1], OTHER_HOSTS[0]];
    // A host with journals of launch 1 publishes the plan.
    let mut launchers = vec![workspace.start_host(&hosts, hosts[0], "--abandon 1")];
    launchers[0].wait_for_output("launch-2");
    launchers
        .extend(hosts[1..].iter().map(|host| workspace.start_host(&hosts, host, "--abandon 1")));
    workspace.expect_complete_run(launchers);
}

pub fn failed_checkpoint_keeps_the_disks_for_the_next_launch() {
    let workspace = Workspace::new();
    workspace.write_config("ports = '10600-10999'");
    let launchers = workspace.start_held_run(&HOSTS);
    workspace.create_file("run/checkpoints");
    launchers[0].signal_host(Signal::SIGTERM);
    expect_exits(launchers, 1, "No checkpoint was written");
    workspace.remove_file("run/checkpoints");
    workspace.start_launcher("").expect_exit(1, "--abandon 1");

    // One of the hosts does not return.
    let launchers = workspace.start_hosts(&HOSTS[..2], &format!("--declare-lost {}", HOSTS[2]));
    workspace.wait_for_driver();
    workspace.remove_file(HOLD_FILE);
    workspace.expect_complete_run(launchers);
    assert!(!workspace.get_path("run/launch-2/cluster.toml").exists(), "the cluster is new");
}

pub fn failing_handler_ends_the_launch_and_resumes_after_a_fix() {
    expect_failure_until_fixed(
        HANDLER_BUG_FILE,
        "Recorder/7 is suspended: the handler panicked: planted",
    );
}

pub fn run_with_a_suspended_actor_does_not_finish() {
    let workspace = Workspace::new();
    workspace.create_file(HANDLER_BUG_FILE);
    workspace.create_file(EARLY_FINISH_FILE);
    workspace.start_launcher("").expect_exit(1, "Recorder/7 is suspended");
}

pub fn failing_hook_ends_every_launcher_with_its_message() {
    expect_failure_until_fixed(HOOK_BUG_FILE, "3 times: the input hook failed: planted hook bug");
}

fn expect_failure_until_fixed(bug_file: &str, expected_message: &str) {
    let workspace = Workspace::new();
    workspace.create_file(bug_file);
    expect_exits(workspace.start_hosts(&HOSTS, ""), 1, expected_message);
    workspace.remove_file(bug_file);
    workspace.expect_complete_run(workspace.start_hosts(&OTHER_HOSTS, ""));
}

/// Dropping the result kills the host.
fn remove_driver_host(workspace: &Workspace, launchers: &mut Vec<Launcher>) -> Launcher {
    launchers
        .remove(wait_until("a host drives", || find_host(launchers, workspace.wait_for_driver())))
}
