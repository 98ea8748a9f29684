//! Slurm's environment, with a mock `scontrol`. `scripts/test-slurm` uses the real one.

use std::os::unix::fs::symlink;

use seqmail::{Client, ClusterFile};

use crate::application::HOLD_FILE;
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

pub fn racks_come_from_the_host_list_or_else_the_topology() {
    for (attribute, expected) in [("", "leaf7"), (",rack=R1", "r1")] {
        // The second host has both leaf switches, which joins the racks of the others.
        let mut leaves = ["leaf7", "leaf[7-8]", "leaf8"].into_iter();
        let workspace = Workspace::new();
        workspace.create_file(HOLD_FILE);
        let list = HOSTS.map(|host| format!("{host}{attribute}")).join(",");
        let launchers = HOSTS.map(|host| {
            let leaf = leaves.next().unwrap();
            workspace.start_command(&format!(
                "SLURM_TOPOLOGY_ADDR=core.{leaf}.{host} SLURM_TOPOLOGY_ADDR_PATTERN=switch.switch.node \
                 launch --run-dir run --config config.toml --data-dir disks --hosts {list} --host {host}"
            ))
        });
        workspace.wait_for_driver();
        let cluster = ClusterFile::load(&workspace.get_path("run/cluster.toml")).unwrap();
        let status = Client::connect_anonymous(&cluster).unwrap().get_status().unwrap();
        let members = status.table.unwrap().members.into_values();
        let racks: Vec<_> = members.map(|member| member.rack.unwrap()).collect();
        assert_eq!(racks, [expected; 3]);
        workspace.remove_file(HOLD_FILE);
        workspace.expect_complete_run(launchers.into());
    }
}
