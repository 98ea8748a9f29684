//! Journals on a shared file system are refused, and a full one delays the start. In a private mount
//! namespace, the program gets a mount table that lists its directories as Lustre, or a small tmpfs.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use nix::sys::stat::{major, minor};

use crate::harness::{HOSTS, Workspace, expect_exits};

const EXPECTED_ERROR: &str = "is on a shared file system (lustre), so its server would hold both";

pub fn launch_refuses_a_shared_file_system_unless_it_is_allowed() {
    let Some(workspace) = build_workspace() else { return };
    expect_exits(workspace.start_hosts(&HOSTS, ""), 1, EXPECTED_ERROR);
    workspace.start_launcher("--data-dir disks").expect_exit(1, EXPECTED_ERROR);
    // Neither default is taken: the run directory for a local cluster, or the temporary directory.
    let expected = "is on a local disk: pass --data-dir";
    workspace.start_launcher("").expect_exit(1, expected);
    let start_host =
        |host| workspace.start_launcher(&format!("--hosts {} --host {host}", HOSTS.join(",")));
    expect_exits(HOSTS.map(start_host).into(), 1, expected);

    let launchers = workspace.start_hosts(&HOSTS, "--allow-shared-file-system");
    launchers[0].wait_for_output("a fault of its server can lose accepted messages");
    workspace.expect_complete_run(launchers);
}

pub fn node_refuses_a_shared_file_system_unless_it_is_allowed() {
    let Some(workspace) = build_workspace() else { return };
    let [address, other] = [(); 2].map(|()| seqmail::testing::allocate_address());
    let command = format!("init --cluster cluster.toml --nodes {address},{other}");
    workspace.start_command(&command).expect_exit(0, "Wrote");
    let command = format!("node --cluster cluster.toml --address {address} --data-dir new/data");
    workspace.start_command(&command).expect_exit(1, EXPECTED_ERROR);
    assert!(!workspace.get_path("new").exists());
    let node = workspace.start_command(&format!("{command} --allow-shared-file-system"));
    node.wait_for_output("node started");
}

pub fn node_delays_its_start_while_no_segment_fits() {
    let mount_command = "mkdir -p data && mount -t tmpfs -o size=16m tmpfs data";
    let Some(workspace) = build_workspace_with_mount(mount_command) else { return };
    let [address, other] = [(); 2].map(|()| seqmail::testing::allocate_address());
    let command = format!("init --cluster cluster.toml --nodes {address},{other}");
    workspace.start_command(&command).expect_exit(0, "Wrote");
    let start = Instant::now();
    let node = workspace.start_command(&format!(
        "node --cluster cluster.toml --address {address} --data-dir data \
         --limit journal_segment_bytes=32MiB"
    ));
    node.wait_for_output("data has no space for a journal segment");
    node.wait_for_output("node started");
    assert!(start.elapsed() >= Duration::from_secs(5));
}

pub fn node_rejoins_on_a_completely_full_disk() {
    let mount_command = "if [ -d full ]; then mount -t tmpfs -o size=16m tmpfs full && \
                         cp -a data0/. full && ! cat /dev/zero > full/filler; fi";
    let Some(workspace) = build_workspace_with_mount(mount_command) else { return };
    let addresses = [(); 2].map(|()| seqmail::testing::allocate_address());
    let command = format!("init --cluster cluster.toml --nodes {}", addresses.join(","));
    workspace.start_command(&command).expect_exit(0, "Wrote");
    let start_node = |index: usize, directory: &str| {
        workspace.start_command(&format!(
            "node --cluster cluster.toml --address {} --machine host{index} --data-dir {directory} \
             --limit journal_segment_bytes=8MiB",
            addresses[index]
        ))
    };
    let (first_node, _other_node) = (start_node(0, "data0"), start_node(1, "data1"));
    workspace.start_command("create --cluster cluster.toml").expect_exit(0, "");
    drop(first_node);
    fs::create_dir(workspace.get_path("full")).unwrap();
    let node = start_node(0, "full");
    node.wait_for_output("full has no space for a journal segment");
    node.wait_for_output("is_joined=true");
}

/// Returns a workspace whose commands each run in a mount namespace, after `mount_command`.
fn build_workspace_with_mount(mount_command: &str) -> Option<Workspace> {
    let probe = Command::new("unshare").args(["--map-root-user", "--mount", "true"]).status();
    if !probe.is_ok_and(|status| status.success()) {
        eprintln!("skipped: this user cannot create a mount namespace");
        return None;
    }
    let workspace = Workspace::new();
    let script = format!(
        "#!/bin/sh\nexec unshare --map-root-user --mount sh -c \
         '{mount_command} && exec \"$@\"' sh '{}' \"$@\"\n",
        std::env::current_exe().unwrap().display()
    );
    workspace.install_program(script.as_bytes());
    Some(workspace)
}

fn build_workspace() -> Option<Workspace> {
    let workspace = build_workspace_with_mount("mount --bind mounts /proc/$$/mountinfo")?;
    let format_line = |path: &Path| {
        let device = path.metadata().unwrap().dev();
        format!("1 0 {}:{} / / rw - lustre server:/scratch rw\n", major(device), minor(device))
    };
    let paths = [workspace.get_path(""), std::env::temp_dir(), "/var/tmp".into()];
    fs::write(workspace.get_path("mounts"), paths.map(|path| format_line(&path)).concat()).unwrap();
    Some(workspace)
}
