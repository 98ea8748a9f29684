//! What `launch` refuses, and how it says so.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use nix::sys::signal::Signal;

use crate::application::{CHANGED_INPUT_FILE, CHANGED_SEED_FILE, HOLD_FILE, NO_INPUT_FILE};
use crate::harness::{HOSTS, Workspace, expect_exits};

pub fn local_run_finishes_and_is_never_repeated() {
    let workspace = Workspace::new();
    workspace.expect_complete_run(vec![workspace.start_launcher("")]);
    assert!(workspace.get_path("run/results/export/states/Recorder.parquet").is_file());
    let get_mode = |name| fs::metadata(workspace.get_path(name)).unwrap().permissions().mode();
    assert_eq!(["run", "run/cluster.toml"].map(|name| get_mode(name) & 0o777), [0o700, 0o600]);
    workspace.start_command("outcome --run-dir run").expect_exit(0, "has finished");
    workspace.start_launcher("").expect_exit(1, "has finished; pass another --run-dir");

    fs::remove_dir_all(workspace.get_path("run/launch-1")).unwrap();
    workspace.start_launcher("").expect_exit(1, "already contains");
}

pub fn error_of_one_host_reaches_hosts_that_start_later() {
    let workspace = Workspace::new();
    let mut launchers = vec![workspace.start_host(&HOSTS, HOSTS[0], "--interface missing0")];
    launchers[0].wait_for_output("missing0");
    launchers.extend(HOSTS[1..].iter().map(|host| workspace.start_host(&HOSTS, host, "")));
    expect_exits(launchers, 1, "host 127.0.0.2: interface \"missing0\" has no address");
    workspace.expect_complete_run(workspace.start_hosts(&HOSTS, "--interface lo"));
}

pub fn missing_host_is_named() {
    let workspace = Workspace::new();
    workspace.write_config("start_timeout = 0.2");
    let expected = "did not start within launch.start_timeout (200ms): 127.0.0.3,127.0.0.4";
    workspace.start_host(&HOSTS, HOSTS[0], "").expect_exit(1, expected);
}

pub fn changed_input_is_refused() {
    let workspace = Workspace::new();
    workspace.write_config("[application]\nrate = 1");
    let launchers = workspace.start_held_run(&HOSTS);
    launchers[0].signal_host(Signal::SIGINT);
    expect_exits(launchers, 75, "received SIGINT");
    workspace.remove_file(HOLD_FILE);

    workspace.write_config("[application]\nrate = 2");
    workspace.start_launcher("").expect_exit(1, "application.rate differs");
    workspace.write_config("[application]\nrate = 1");
    workspace.create_file(CHANGED_SEED_FILE);
    workspace.start_launcher("").expect_exit(1, "seed 1 differs");
    assert!(!workspace.get_path("run/launch-2").exists(), "nodes ran with the other values");
    workspace.remove_file(CHANGED_SEED_FILE);
    workspace.create_file(NO_INPUT_FILE);
    workspace.start_launcher("").expect_exit(1, "actor 1/0 26 fewer messages");
    workspace.remove_file(NO_INPUT_FILE);
    workspace.create_file(CHANGED_INPUT_FILE);
    workspace.start_launcher("").expect_exit(1, "the first 1 input messages to actor 1/0 differ");
    workspace.remove_file(CHANGED_INPUT_FILE);
    workspace.expect_complete_run(vec![workspace.start_launcher("")]);
}

pub fn bad_arguments_are_named() {
    let workspace = Workspace::new();
    for (config, arguments, expected_status, expected_text) in [
        ("", "--local 1", 2, "--local"),
        ("", "--hosts 127.0.0.2", 1, "at least 2 hosts"),
        ("", "--hosts 127.0.0.2,127.0.0.3", 1, "pass --host"),
        ("", "--hosts 127.0.0.2,127.0.0.3 --host 127.0.0.4", 1, "is not one of"),
        ("", "--hosts 127.0.0.2:7640,127.0.0.3", 1, "a host has no port"),
        ("port = 1", "", 1, "unknown field `port`"),
        ("", "--data-dir config.toml", 1, "cannot create directory"),
        ("disk_bytes_per_node = '1EiB'", "", 1, "MiB free, and 3 nodes need"),
        ("ports = '11998-11999'", "", 1, "of 3 ports could be reserved"),
    ] {
        workspace.write_config(config);
        workspace.start_launcher(arguments).expect_exit(expected_status, expected_text);
    }
    workspace.write_config("");
    workspace.expect_complete_run(vec![workspace.start_launcher("")]);
}
