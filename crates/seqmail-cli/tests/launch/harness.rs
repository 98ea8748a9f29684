//! Launchers on loopback addresses that stand for hosts.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use seqmail::testing::{TIMEOUT, wait_until};
use seqmail::{Client, ClusterFile};
use seqmail_cli::local_cluster::ChildProcess;
use tempfile::{NamedTempFile, TempDir};

use crate::application::{ACTOR_COUNT, HALFWAY_FILE, HOLD_FILE, MESSAGE_COUNT, RESULT_FILE};

/// Makes this program act as the application that it names.
pub const APPLICATION_VARIABLE: &str = "SEQMAIL_TEST_APPLICATION";
/// If a workspace has this file, its commands run that instead of this program.
const PROGRAM_FILE: &str = "model";
pub const HOSTS: [&str; 3] = ["127.0.0.2", "127.0.0.3", "127.0.0.4"];
pub const OTHER_HOSTS: [&str; 4] = ["127.0.0.5", "127.0.0.6", "127.0.0.7", "127.0.0.8"];

/// A working directory with `config.toml`, the run directory `run`, and `disks`.
pub struct Workspace(TempDir);

pub struct Launcher {
    process: ChildProcess,
    log: NamedTempFile,
}

impl Workspace {
    pub fn new() -> Self {
        let workspace = Self(TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
        workspace.write_config("");
        workspace
    }

    /// Returns launchers whose input hook waits at the half, until `HOLD_FILE` is removed.
    pub fn start_held_run(&self, hosts: &[&str]) -> Vec<Launcher> {
        self.create_file(HOLD_FILE);
        let launchers = self.start_hosts(hosts, "");
        self.wait_for_driver();
        launchers
    }

    /// `text` continues the `[launch]` section.
    pub fn write_config(&self, text: &str) {
        let prefix = "[limits]\njournal_segment_bytes = '1MiB'\njournal_target_bytes = '8MiB'\n\
                      [launch]\ndriver_timeout = 2\nsuspension_timeout = 0.1\n";
        fs::write(self.get_path("config.toml"), prefix.to_owned() + text).unwrap();
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn create_file(&self, name: &str) {
        fs::write(self.get_path(name), "").unwrap();
    }

    pub fn remove_file(&self, name: &str) {
        fs::remove_file(self.get_path(name)).unwrap();
    }

    /// Replaces the file that the workspace's commands run, as a linker does.
    pub fn install_program(&self, bytes: &[u8]) {
        let source = self.get_path("linked");
        fs::write(&source, bytes).unwrap();
        // A file that this process has written may still be open in a child of another test.
        let status = Command::new("install").arg(&source).arg(self.get_path(PROGRAM_FILE)).status();
        assert!(status.unwrap().success());
        fs::remove_file(source).unwrap();
    }

    /// Leading `NAME=VALUE` words set environment variables, as in a shell.
    pub fn start_command(&self, arguments: &str) -> Launcher {
        let program = Some(self.get_path(PROGRAM_FILE)).filter(|path| path.exists());
        let mut command = Command::new(program.unwrap_or(std::env::current_exe().unwrap()));
        command
            .env(APPLICATION_VARIABLE, "recorder")
            .env_remove("SLURM_JOB_ID")
            .env_remove("SLURM_RESTART_COUNT")
            .env_remove("SEQMAIL_LOG");
        let words = arguments.split_whitespace();
        command.envs(words.clone().map_while(|word| word.split_once('=')));
        command.args(words.skip_while(|word| word.contains('='))).current_dir(&self.0);
        let log = NamedTempFile::new().unwrap();
        let output = File::options().append(true).open(&log).unwrap();
        Launcher { process: ChildProcess::spawn(command, output).unwrap(), log }
    }

    pub fn start_launcher(&self, arguments: &str) -> Launcher {
        self.start_command(&format!("launch --run-dir run --config config.toml {arguments}"))
    }

    pub fn start_host(&self, hosts: &[&str], host: &str, arguments: &str) -> Launcher {
        let hosts = hosts.join(",");
        self.start_launcher(&format!(
            "--hosts {hosts} --host {host} --data-dir disks/{host} {arguments}"
        ))
    }

    pub fn start_hosts(&self, hosts: &[&str], arguments: &str) -> Vec<Launcher> {
        hosts.iter().map(|host| self.start_host(hosts, host, arguments)).collect()
    }

    /// Waits until a live driver is at the half of the input, and returns its process.
    pub fn wait_for_driver(&self) -> Pid {
        let _ = fs::remove_file(self.get_path(HALFWAY_FILE));
        wait_until("a driver is at the half of the input", || {
            fs::read_to_string(self.get_path(HALFWAY_FILE)).ok()?.parse().ok().map(Pid::from_raw)
        })
    }

    /// Checks that every launcher finishes, and that each actor has each message once, in order.
    #[track_caller]
    pub fn expect_complete_run(&self, launchers: Vec<Launcher>) {
        expect_exits(launchers, 0, "The audit passed");
        let text = fs::read_to_string(self.get_path("run/results").join(RESULT_FILE)).unwrap();
        let expected = vec![(0..MESSAGE_COUNT).collect::<Vec<_>>(); ACTOR_COUNT as usize];
        assert_eq!(serde_json::from_str::<Vec<Vec<u64>>>(&text).unwrap(), expected);
    }

    pub fn wait_until_redundant(&self) {
        let cluster = ClusterFile::load(&self.get_path("run/cluster.toml")).unwrap();
        let client = Client::connect_anonymous(&cluster).unwrap();
        client.set_timeout(TIMEOUT);
        // Two machines count as redundant while the third is evicted and does not listen yet.
        wait_until("every node has joined", || {
            let mut nodes = client.get_status().ok()?.nodes.into_iter();
            nodes.all(|node| node.status.is_some_and(|status| status.is_joined)).then_some(())
        });
        client.wait_until_redundant().unwrap();
    }

    pub fn count_data_directories(&self, host: &str) -> usize {
        fs::read_dir(self.get_path("disks").join(host)).unwrap().count()
    }
}

impl Launcher {
    pub fn get_id(&self) -> Pid {
        Pid::from_raw(self.process.get_id() as i32)
    }

    /// Returns the nodes and the driver.
    pub fn list_children(&self) -> Vec<Pid> {
        let threads = fs::read_dir(format!("/proc/{}/task", self.get_id())).unwrap();
        let read = |thread: fs::DirEntry| fs::read_to_string(thread.path().join("children"));
        let text: String = threads.flatten().flat_map(read).collect();
        text.split_whitespace().map(|id| Pid::from_raw(id.parse().unwrap())).collect()
    }

    /// Signals the launcher and its children, as Slurm does.
    pub fn signal_host(&self, signal: Signal) {
        for id in self.list_children().into_iter().chain([self.get_id()]) {
            // A child may have exited since.
            let _ = kill(id, signal);
        }
    }

    pub fn wait_for_output(&self, expected: &str) {
        wait_until(&format!("the output has {expected:?}"), || {
            self.read_log().contains(expected).then_some(())
        });
    }

    #[track_caller]
    pub fn expect_exit(mut self, expected_status: i32, expected_text: &str) {
        let status = wait_until("the launcher exits", || self.process.poll_exit().unwrap());
        assert_eq!(status.code(), Some(expected_status));
        assert!(self.read_log().contains(expected_text), "the output lacks {expected_text:?}");
    }

    fn read_log(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }
}

impl Drop for Launcher {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("--- launcher {} ---\n{}", self.get_id(), self.read_log());
        }
        // Killing the launcher kills its children, a moment later. They hold ports and files.
        if self.process.poll_exit().unwrap().is_none() {
            self.process.set_paused(true).unwrap();
            let children = self.list_children();
            self.process.kill();
            let has_ended = |id: &Pid| {
                let status = fs::read_to_string(format!("/proc/{id}/status"));
                status.map_or(true, |text| {
                    text.contains("(zombie)") && text.contains("Threads:\t1\n")
                })
            };
            wait_until("the launcher's children end", || {
                children.iter().all(has_ended).then_some(())
            });
        }
    }
}

#[track_caller]
pub fn expect_exits(launchers: Vec<Launcher>, expected_status: i32, expected_text: &str) {
    for launcher in launchers {
        launcher.expect_exit(expected_status, expected_text);
    }
}

/// Returns the index of the launcher whose child is `driver`.
pub fn find_host(launchers: &[Launcher], driver: Pid) -> Option<usize> {
    launchers.iter().position(|launcher| launcher.list_children().contains(&driver))
}
