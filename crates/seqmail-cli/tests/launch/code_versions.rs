//! A run keeps the executable that it started with, unless the user changes it deliberately.

use std::fs;

use nix::sys::signal::{Signal, kill};

use crate::application::{
    ACTOR_COUNT, BUILD_MARKER, HANDLER_BUG_FILE, HOLD_FILE, MESSAGE_COUNT, RESULT_FILE,
};
use crate::harness::{HOSTS, Launcher, Workspace, expect_exits};

pub fn rebuilt_executable_reaches_no_node_driver_or_host_of_a_running_launch() {
    let workspace = build_workspace();
    workspace.write_config("ports = '10200-10399'");
    let mut launchers = workspace.start_held_run(&HOSTS);
    build_program(&workspace, b'1');
    for child in launchers.iter().flat_map(Launcher::list_children) {
        kill(child, Signal::SIGKILL).unwrap();
    }
    drop(launchers.pop());
    launchers.push(workspace.start_host(&HOSTS, HOSTS[2], ""));
    launchers[2].wait_for_output("differs in the executable, but the run keeps its code");
    workspace.wait_until_redundant();
    workspace.remove_file(HOLD_FILE);
    workspace.expect_complete_run(launchers);
    assert_eq!(read_code_history(&workspace).len(), 1);
}

pub fn interrupted_run_refuses_other_code_and_keeps_its_own_when_requeued() {
    let workspace = build_workspace();
    workspace.write_config("[application]\nrate = 1");
    interrupt_run(&workspace, workspace.start_held_run(&HOSTS));
    build_program(&workspace, b'1');
    // The failure of a refused launch must not count as one that waits for a fix.
    for _ in 0..2 {
        expect_exits(workspace.start_hosts(&HOSTS, ""), 1, "differs in the executable from code");
    }
    interrupt_run(&workspace, workspace.start_hosts(&HOSTS, "--keep-code"));
    workspace.remove_file(HOLD_FILE);
    workspace.write_config("[application]\nrate = 2");
    let command = "SLURM_RESTART_COUNT=1 launch --run-dir run --config config.toml";
    workspace.expect_complete_run(vec![workspace.start_command(command)]);
    assert_eq!(read_code_history(&workspace).len(), 1);
}

pub fn killed_run_is_upgraded_on_its_own_disks() {
    let workspace = build_workspace();
    workspace.write_config("ports = '10400-10599'");
    drop(workspace.start_held_run(&HOSTS));
    workspace.remove_file(HOLD_FILE);
    build_program(&workspace, b'1');
    let old_line = read_code_history(&workspace).remove(0);
    let old_id = old_line.strip_prefix("From launch 1: code ").unwrap();
    expect_upgraded_run(&workspace, &format!("--upgrade-from {old_id}"));
}

pub fn fix_after_a_failed_handler_is_recorded() {
    let workspace = build_workspace();
    workspace.create_file(HANDLER_BUG_FILE);
    expect_exits(workspace.start_hosts(&HOSTS, ""), 1, "Recorder/7 is suspended");
    workspace.remove_file(HANDLER_BUG_FILE);
    build_program(&workspace, b'1');
    expect_upgraded_run(&workspace, "");
}

pub fn hosts_with_different_executables_are_named() {
    let workspace = build_workspace();
    let mut launchers = vec![workspace.start_host(&HOSTS, HOSTS[0], "")];
    seqmail::testing::wait_until("the first host has registered", || {
        workspace.get_path("run/launch-1/hosts/127.0.0.2.json").exists().then_some(())
    });
    build_program(&workspace, b'1');
    launchers.extend(HOSTS[1..].iter().map(|host| workspace.start_host(&HOSTS, host, "")));
    expect_exits(launchers, 1, "differs in the executable from that of host 127.0.0.2");
}

fn build_workspace() -> Workspace {
    let workspace = Workspace::new();
    build_program(&workspace, b'0');
    workspace
}

/// Replaces the workspace's program with a copy that has another last byte of `BUILD_MARKER`.
fn build_program(workspace: &Workspace, digit: u8) {
    let mut bytes = fs::read(std::env::current_exe().unwrap()).unwrap();
    let offset = bytes.windows(BUILD_MARKER.len()).position(|window| window == BUILD_MARKER);
    bytes[offset.unwrap() + BUILD_MARKER.len() - 1] = digit;
    workspace.install_program(&bytes);
}

fn interrupt_run(workspace: &Workspace, launchers: Vec<Launcher>) {
    workspace.wait_for_driver();
    launchers[0].signal_host(Signal::SIGTERM);
    expect_exits(launchers, 75, "received SIGTERM");
}

/// The new code adds `MESSAGE_COUNT` to what it records.
fn expect_upgraded_run(workspace: &Workspace, arguments: &str) {
    expect_exits(workspace.start_hosts(&HOSTS, arguments), 0, "The audit passed");
    let text = fs::read_to_string(workspace.get_path("run/results").join(RESULT_FILE)).unwrap();
    let received: Vec<Vec<u64>> = serde_json::from_str(&text).unwrap();
    assert_eq!(received.len() as u64, ACTOR_COUNT);
    for values in &received {
        assert!(values.iter().map(|value| value % MESSAGE_COUNT).eq(0..MESSAGE_COUNT));
        assert!(values.is_sorted(), "the old code ran after the new: {values:?}");
    }
    assert_eq!(received[7].last(), Some(&(2 * MESSAGE_COUNT - 1)));
    let history = read_code_history(workspace);
    assert!(matches!(&history[..], [_, line] if line.ends_with("changed in the executable")));
}

fn read_code_history(workspace: &Workspace) -> Vec<String> {
    let text = fs::read_to_string(workspace.get_path("run/results/code.txt")).unwrap();
    text.lines().map(str::to_owned).collect()
}
