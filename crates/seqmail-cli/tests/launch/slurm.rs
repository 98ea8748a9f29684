//! Slurm's environment, with a mock `scontrol`. `scripts/test-slurm` uses the real one.

use std::os::unix::fs::symlink;

use crate::harness::{HOSTS, Workspace};

pub fn hosts_come_from_the_step() {
    let workspace = Workspace::new();
    // `scontrol show hostnames LIST` runs the shell script `show`, which prints the list.
    symlink("/bin/sh", workspace.get_path("scontrol")).unwrap();
    std::fs::write(workspace.get_path("show"), "echo \"$2\"").unwrap();
    let command = "launch --run-dir run --config config.toml --data-dir disks";
    let job = format!("SLURM_JOB_ID=1 PATH={}", workspace.get_path("").display());
    workspace.start_command(&format!("{job} {command}")).expect_exit(1, "start the command with");

    let start_task = |host: &str, task_count: usize| {
        let step =
            format!("SLURM_STEP_NODELIST={} SLURM_STEP_NUM_TASKS={task_count}", HOSTS.join(","));
        workspace.start_command(&format!("{job} {step} SLURMD_NODENAME={host} {command}"))
    };
    start_task(HOSTS[0], 6).expect_exit(1, "has 6 tasks on 3 nodes");
    workspace.expect_complete_run(HOSTS.map(|host| start_task(host, 3)).into());
}
