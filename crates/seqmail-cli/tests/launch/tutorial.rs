//! The commands of `docs/tutorial-rust.md`, with this program standing in for the example's binary.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;

use crate::harness::{APPLICATION_VARIABLE, Workspace};

pub fn commands_of_the_tutorial_give_its_results() {
    let page = include_str!("../../../../docs/tutorial-rust.md");
    let (_, section) = page.split_once("## Launch").unwrap();
    let script = section.split("```").find_map(|part| part.strip_prefix("sh\n")).unwrap();
    let workspace = Workspace::new();
    symlink(std::env::current_exe().unwrap(), workspace.get_path("diffusion")).unwrap();
    let mut command = Command::new("sh");
    command.args(["-ec", script]).current_dir(workspace.get_path(""));
    let output =
        command.env(APPLICATION_VARIABLE, "diffusion").env_remove("SLURM_JOB_ID").output().unwrap();
    assert!(output.status.success(), "{output:?}");

    let summary = section.lines().find(|line| line.starts_with("The run has finished")).unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains(summary), "{output:?}");
    let results = fs::read_to_string(workspace.get_path("run/results/temperatures.csv")).unwrap();
    let temperatures = results.lines().skip(1).map(|line| line.split_once(',').unwrap().1);
    let total_heat: f64 = temperatures.map(|text| text.parse::<f64>().unwrap()).sum();
    assert!((total_heat - 100.0).abs() < 1e-9, "{results}");
}
